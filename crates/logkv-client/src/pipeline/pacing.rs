//! Lets the batches to a busy node grow. It does no I/O.
//!
//! A batch costs a node two packets, a wakeup and a submission to its disk, which is as much as ten requests. So while
//! an earlier batch is unanswered, a small one waits for an interval after the last, which follows the node's queueing
//! delay. That delay falls as the batches grow, and an idle or distant node has none (journal/batch-size.md).

use std::time::Duration;

use logkv_runtime::Instant;

/// A timer may be this late, so a shorter delay starts none.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// It gives the longest interval, of 8 ms.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(5);
/// A request waits for half of the interval on average, so at most as long as it queues at the node.
const INTERVAL_FACTOR: u32 = 2;
/// A batch of this many requests gains little from more.
const MAX_HELD_REQUESTS: usize = 64;
/// Each sample moves the median by this much towards itself, so a few slow reads do not change it.
const MEDIAN_STEP: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(super) struct BatchPacer {
    /// The median of the recent delays above the shortest. Invariant: at most [`MAX_QUEUEING_DELAY`].
    queueing_delay: Duration,
    send_instant: Instant,
}

impl BatchPacer {
    pub fn record_batch(&mut self, now: Instant) {
        self.send_instant = now;
    }

    /// Records that the first response to a batch took `sample` longer than the fastest one.
    pub fn record_queueing_delay(&mut self, sample: Duration) {
        let min_delay = self.queueing_delay.saturating_sub(MEDIAN_STEP);
        let max_delay = (self.queueing_delay + MEDIAN_STEP).min(MAX_QUEUEING_DELAY);
        self.queueing_delay = sample.clamp(min_delay, max_delay);
    }

    /// Returns when `request_count` unsent requests must be sent, unless that is at once.
    pub fn find_send_instant(&self, request_count: usize, now: Instant) -> Option<Instant> {
        let interval = self.queueing_delay.saturating_sub(TIMER_RESOLUTION) * INTERVAL_FACTOR;
        let instant = self.send_instant + interval;
        ((1..MAX_HELD_REQUESTS).contains(&request_count) && now < instant).then_some(instant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how long `request_count` requests wait directly after a batch, once `samples_ms` were repeated.
    fn measure_hold_ms(samples_ms: &[u64], request_count: usize) -> Option<u128> {
        let (mut pacer, now) = (BatchPacer::default(), Instant::default());
        for sample_ms in samples_ms.iter().cycle().take(999) {
            pacer.record_queueing_delay(Duration::from_millis(*sample_ms));
        }
        pacer.record_batch(now);
        pacer.find_send_instant(request_count, now).map(|instant| (instant - now).as_millis())
    }

    #[test]
    fn small_batch_waits_for_the_median_queueing_delay_up_to_a_limit() {
        assert_eq!(measure_hold_ms(&[3], 1), Some(4));
        assert_eq!(measure_hold_ms(&[500], 1), Some(8));
        assert_eq!(measure_hold_ms(&[500], MAX_HELD_REQUESTS), None);
        assert_eq!(measure_hold_ms(&[1], 1), None);
        assert_eq!(measure_hold_ms(&[0, 0, 500], 1), None);
    }
}
