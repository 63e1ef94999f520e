//! Decides whether a queue is overloaded, from the time that requests wait in it. It does no I/O.
//!
//! The backlog after a handoff or a failover drains by itself, and refusing it would turn a delay into
//! failures. So a queue is overloaded only once its delay is long and still rising, or has not fallen
//! for seconds. Refusals then hold the delay just above the target, and the overload ends when it
//! is usually below.

use std::time::Duration;

use logkv_runtime::Instant;

/// The delays of one interval are averaged.
const INTERVAL: Duration = Duration::from_millis(100);
/// An interval with a longer mean delay is congested, and an overloaded queue refuses no request that
/// has waited less. Scheduling noise must stay below it, or an idle node would refuse its heaviest tenant.
pub(super) const TARGET_DELAY: Duration = Duration::from_millis(20);
/// After this many congested intervals, a delay that is not falling is overload.
const PERSISTENT_INTERVAL_COUNT: u32 = 30;
/// A delay above this that has risen for [`RISING_INTERVAL_COUNT`] intervals is overload. A burst
/// shorter than this, such as the reads that waited for a handoff, cannot cause it.
const MAX_BURST_DELAY: Duration = Duration::from_millis(1500);
const RISING_INTERVAL_COUNT: u32 = 3;
/// Overload ends after this many intervals within the target delay. Each other one cancels two.
const RECOVERY_INTERVAL_COUNT: u32 = 15;

#[derive(Default)]
pub(crate) struct OverloadDetector {
    interval_start: Instant,
    delay_sum: Duration,
    sample_count: u32,
    /// The mean of the previous interval.
    previous_delay: Duration,
    /// The moving average over about ten intervals, which a falling delay is below.
    average_delay: Duration,
    /// The consecutive intervals that were congested, and those whose delay rose.
    congested_count: u32,
    rising_count: u32,
    /// The intervals within the target delay that would end the overload, or 0 if there is none.
    remaining_count: u32,
}

impl OverloadDetector {
    /// Records that a request has waited for `delay`, and returns whether the queue is overloaded.
    pub fn record_delay(&mut self, now: Instant, delay: Duration) -> bool {
        if now - self.interval_start >= INTERVAL {
            self.finish_interval(now);
        }
        self.delay_sum += delay;
        self.sample_count += 1;
        self.is_overloaded()
    }

    fn is_overloaded(&self) -> bool {
        self.remaining_count > 0
    }

    fn finish_interval(&mut self, now: Instant) {
        let delay = self.delay_sum / self.sample_count.max(1);
        let count_if = |condition: bool, count: u32| if condition { count + 1 } else { 0 };
        self.congested_count = count_if(delay > TARGET_DELAY, self.congested_count);
        self.rising_count = count_if(delay > self.previous_delay, self.rising_count);
        if (self.congested_count >= PERSISTENT_INTERVAL_COUNT && delay >= self.average_delay)
            || (self.rising_count >= RISING_INTERVAL_COUNT && self.previous_delay > MAX_BURST_DELAY)
        {
            self.remaining_count = RECOVERY_INTERVAL_COUNT;
        } else if self.remaining_count > 0 && delay > TARGET_DELAY {
            self.remaining_count = RECOVERY_INTERVAL_COUNT.min(self.remaining_count + 2);
        } else {
            // A queue without samples was empty.
            let interval_count = (now - self.interval_start).div_duration_f64(INTERVAL) as u32;
            self.remaining_count = self.remaining_count.saturating_sub(interval_count);
        }
        self.average_delay = (self.average_delay * 9 + delay) / 10;
        (self.interval_start, self.previous_delay) = (now, delay);
        (self.delay_sum, self.sample_count) = (Duration::ZERO, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_instant(time_ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(time_ms))
    }

    /// Returns the first time in 20 s at which the delays of `get_delay_ms` are overload.
    fn find_overload_ms(get_delay_ms: fn(u64) -> u64) -> Option<u64> {
        let mut detector = OverloadDetector::default();
        (0..20_000).step_by(10).find(|&time_ms| {
            let delay = Duration::from_millis(get_delay_ms(time_ms));
            detector.record_delay(create_instant(time_ms), delay)
        })
    }

    #[test]
    fn rising_or_standing_delay_is_overload() {
        assert_eq!(find_overload_ms(|time_ms| time_ms), Some(1700));
        assert_eq!(find_overload_ms(|_| 30), Some(3000));
    }

    #[test]
    fn short_delay_stall_and_draining_backlog_are_not_overload() {
        assert_eq!(find_overload_ms(|_| 15), None);
        assert_eq!(find_overload_ms(|time_ms| if time_ms % 2000 < 100 { 3000 } else { 1 }), None);
        let get_backlog_delay_ms = |time_ms: u64| time_ms.min(1500_u64.saturating_sub(time_ms / 4));
        assert_eq!(find_overload_ms(get_backlog_delay_ms), None);
    }

    #[test]
    fn overload_lasts_while_the_delay_is_usually_above_the_target() {
        let (mut detector, mut time_ms) = (OverloadDetector::default(), 0);
        let mut run_intervals = |interval_count, delays_ms: &[u64]| {
            let mut is_overloaded = false;
            for delay_ms in delays_ms.iter().cycle().take(interval_count) {
                time_ms += 100;
                let delay = Duration::from_millis(*delay_ms);
                is_overloaded = detector.record_delay(create_instant(time_ms), delay);
            }
            is_overloaded
        };
        assert!(run_intervals(40, &[30]));
        assert!(run_intervals(100, &[25, 15]));
        assert!(!run_intervals(20, &[15, 8]));
        assert!(run_intervals(40, &[30]));
        assert!(!run_intervals(40, &[100, 1, 1, 1, 1, 1, 1, 1]));
    }
}
