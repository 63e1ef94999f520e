//! Hands an epoch off when its holder's processor is far slower than a standby's (journal/gray-failures.md).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_runtime::DELAY_WINDOW;

use super::term::Term;
use crate::process::Process;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// On a busy host, the holder's own threads make it stall more often than an idle standby.
const MIN_STALLED_PERCENT: u8 = 25;
/// How long the holder must stall that often. A single pause has left [`DELAY_WINDOW`] by then.
const MIN_SLOW_TIME: Duration = Duration::from_secs(4);
/// The same if the predecessor was slow too, and this term has been slow from its start. The cause is then
/// probably the load, which a handoff would only move.
const MIN_INHERITED_SLOW_TIME: Duration = Duration::from_secs(600);

pub async fn hand_off_when_slow(process: Arc<Process>, term: Arc<Term>) {
    let environment = &process.environment;
    let (start, mut slow_start, mut was_healthy) = (environment.get_instant(), None, false);
    process.was_slow_holder.store(false, Relaxed);
    loop {
        environment.sleep(CHECK_INTERVAL).await;
        let now = environment.get_instant();
        let delay = process.processor_delay.measure_delay(now);
        was_healthy |= !delay.is_stalling() && now - start >= DELAY_WINDOW;
        slow_start =
            (delay.stalled_percent >= MIN_STALLED_PERCENT).then(|| slow_start.unwrap_or(now));
        let Some(slow_start) = slow_start else { continue };
        let mut standbys = term.handoff.standby_reports.list_recent_reports(now).into_iter();
        let successor = standbys.find(|standby| {
            let is_inherited = standby.was_slow_holder && !was_healthy;
            now - slow_start >= if is_inherited { MIN_INHERITED_SLOW_TIME } else { MIN_SLOW_TIME }
                && standby.problems.is_empty()
                && !standby.processor_delay.is_stalling()
                && delay.is_far_above(standby.processor_delay.mean)
        });
        if let Some(standby) = successor.filter(|_| term.handoff.has_loaded_standby()) {
            tracing::warn!(%term.epoch, ?delay.mean, standby.address, "handing off, since the processor is slow");
            metrics::counter!("logkv_sequencer_slow_handoffs_total").increment(1);
            process.was_slow_holder.store(true, Relaxed);
            return term.handoff.request.cancel();
        }
    }
}
