//! The limit on the misses of history in flight that leaves the request threads to latest reads and writes. It does
//! no I/O.
//!
//! Such a miss takes a request thread as long as dozens of cached gets. The node's other defenses against overload
//! act on tenants, so they would refuse a dashboard's tenant its writes too.

use std::time::Duration;

use logkv_runtime::Instant;

const INTERVAL: Duration = Duration::from_millis(50);
/// Busier request threads delay a get by milliseconds.
const MAX_UTILIZATION: f64 = 0.7;
const DECREASE_FACTOR: f64 = 0.8;
/// Doubles the limit about as fast as the request rate can double.
const INCREASE_FACTOR: f64 = 1.05;
/// About 800 misses a second, which continue however busy the node is.
const MIN_MISS_COUNT: f64 = 64.0;

#[derive(Default)]
pub(super) struct MissLimit {
    /// `None` while the request threads have capacity for all misses that the bucket allows.
    miss_count: Option<f64>,
    interval_start: Instant,
    /// The request threads' mean busy time at `interval_start`.
    busy_time: Duration,
}

impl MissLimit {
    /// Returns the limit, up to `max_count`. `measure_load` returns the request threads' mean busy time and the
    /// number of misses in flight.
    pub fn update_limit(
        &mut self,
        now: Instant,
        max_count: usize,
        measure_load: impl FnOnce() -> (Duration, usize),
    ) -> usize {
        let elapsed = now - self.interval_start;
        if elapsed >= INTERVAL {
            let (busy_time, held_count) = measure_load();
            let utilization = busy_time.saturating_sub(self.busy_time).div_duration_f64(elapsed);
            self.miss_count = if utilization > MAX_UTILIZATION {
                let miss_count = self.miss_count.unwrap_or(f64::MAX).min(held_count as f64);
                Some(MIN_MISS_COUNT.max(miss_count * DECREASE_FACTOR))
            } else {
                let factor = INCREASE_FACTOR.powf(elapsed.div_duration_f64(INTERVAL));
                self.miss_count
                    .map(|count| count * factor)
                    .filter(|count| *count < max_count as f64)
            };
            (self.interval_start, self.busy_time) = (now, busy_time);
        }
        self.miss_count.map_or(max_count, |count| max_count.min(count as usize))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_take_only_the_time_that_other_requests_leave_and_never_stop() {
        let (mut limit, mut now, mut busy_time) =
            (MissLimit::default(), Instant::default(), Duration::ZERO);
        let mut miss_count = 2000;
        // Each miss in flight keeps the threads busy for a thousandth of the time.
        for (other_utilization, expected) in
            [(0.2, 390..=530), (0.9, 64..=64), (0.0, 550..=740), (-2.0, 2000..=2000)]
        {
            for _ in 0..200 {
                let utilization = (other_utilization + miss_count as f64 / 1000.0).clamp(0.0, 1.0);
                (now, busy_time) = (now + INTERVAL, busy_time + INTERVAL.mul_f64(utilization));
                miss_count = limit.update_limit(now, 2000, || (busy_time, miss_count));
            }
            assert!(expected.contains(&miss_count), "{miss_count} beside {other_utilization}");
        }
    }
}
