//! Hands an epoch off when its holder's processor delays the clients (journal/gray-failures.md).
//!
//! A handoff stops all requests for about a second, and an idle standby shows no delay however slow its
//! machine is. So the holder's delay must be long in itself, and not only longer than the standby's.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_runtime::{DELAY_WINDOW, Delay};

use super::term::Term;
use crate::process::Process;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// On a busy host, the holder's own threads make it stall more often than an idle standby.
const MIN_STALLED_PERCENT: u8 = 25;
/// A shorter mean delay is within the clients' usual latency.
const MIN_DELAY: Duration = Duration::from_millis(10);
/// How long the holder must be slow. A single pause has left [`DELAY_WINDOW`] by then.
const MIN_SLOW_TIME: Duration = Duration::from_secs(4);
/// In this first part of a term, the epoch returns to a standby that has handed it off for being slow only
/// if the holder was healthy at first, and then has [`MIN_RETURN_DELAY`]. Otherwise the cause is probably
/// the load, which a handoff would only move.
const RETURN_HOLD_TIME: Duration = Duration::from_secs(600);
const MIN_RETURN_DELAY: Duration = Duration::from_millis(40);

/// The holder's delays in one term. It does no I/O.
#[derive(Default)]
struct HolderDelays {
    term_age: Duration,
    delay: Delay,
    /// The term's age since which every check has found the holder slow.
    slow_since: Option<Duration>,
    was_healthy: bool,
}

impl HolderDelays {
    fn record_delay(&mut self, term_age: Duration, delay: Delay) {
        (self.term_age, self.delay) = (term_age, delay);
        self.was_healthy |= !delay.is_stalling() && term_age >= DELAY_WINDOW;
        let is_slow = delay.stalled_percent >= MIN_STALLED_PERCENT && delay.mean >= MIN_DELAY;
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(term_age));
    }

    /// Returns whether a standby with `standby_delay` should take the epoch.
    fn should_hand_off(&self, standby_delay: Delay, was_slow_holder: bool) -> bool {
        let may_return = self.term_age >= RETURN_HOLD_TIME
            || self.was_healthy && self.delay.mean >= MIN_RETURN_DELAY;
        self.slow_since.is_some_and(|since| self.term_age - since >= MIN_SLOW_TIME)
            && (may_return || !was_slow_holder)
            && !standby_delay.is_stalling()
            && self.delay.is_far_above(standby_delay.mean)
    }
}

pub async fn hand_off_when_slow(process: Arc<Process>, term: Arc<Term>) {
    let environment = &process.environment;
    let (start, mut delays) = (environment.get_instant(), HolderDelays::default());
    process.was_slow_holder.store(false, Relaxed);
    loop {
        environment.sleep(CHECK_INTERVAL).await;
        let now = environment.get_instant();
        let delay = process.processor_delay.measure_delay(now);
        delays.record_delay(now - start, delay);
        let mut standbys = term.handoff.standby_reports.list_recent_reports(now).into_iter();
        let successor = standbys.find(|standby| {
            standby.problems.is_empty()
                && delays.should_hand_off(standby.processor_delay, standby.was_slow_holder)
        });
        if let Some(standby) = successor.filter(|_| term.handoff.has_loaded_standby()) {
            tracing::warn!(%term.epoch, ?delay.mean, standby.address, "handing off, since the processor is slow");
            metrics::counter!("logkv_sequencer_slow_handoffs_total").increment(1);
            process.was_slow_holder.store(true, Relaxed);
            return term.handoff.request.cancel();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the second of the handoff to an idle standby, if the holder has `delay_ms` from `start_s`.
    fn find_handoff_s(start_s: u64, delay_ms: u64, was_slow_holder: bool) -> Option<u64> {
        let mut delays = HolderDelays::default();
        (0..1000).find(|&second| {
            let slow = Delay { mean: Duration::from_millis(delay_ms), stalled_percent: 50 };
            let delay = if second >= start_s { slow } else { Delay::default() };
            delays.record_delay(Duration::from_secs(second), delay);
            delays.should_hand_off(Delay::default(), was_slow_holder)
        })
    }

    #[test]
    fn frequent_short_stalls_cause_no_handoff() {
        assert_eq!(find_handoff_s(10, 4, false), None);
        assert_eq!(find_handoff_s(10, 20, false), Some(14));
    }

    #[test]
    fn epoch_returns_soon_only_for_a_new_and_severe_fault() {
        assert_eq!(find_handoff_s(10, 70, true), Some(14));
        assert_eq!(find_handoff_s(10, 20, true), Some(600));
        assert_eq!(find_handoff_s(0, 70, true), Some(600));
    }
}
