//! The limit on a client's retries, as a share of its requests. It does no I/O.
//!
//! Retrying every refusal would multiply an overload, and keep it going after its cause has ended. A fixed
//! number of retries would fail most requests of a busy client in a fault that lasts a second.

use std::time::Duration;

use logkv_runtime::Instant;

/// The incomplete requests that may be retried without a share of the [`RetryBudget`].
pub(crate) const MAX_UNBUDGETED_RETRIES: usize = 1024;
/// The retries that each new request earns.
const RETRIES_PER_REQUEST: f64 = 0.2;
/// The mean time after which an unused retry expires.
const RETRY_LIFETIME: Duration = Duration::from_secs(30);
/// See [`RetryBudget::start_shedding`].
const SHEDDING_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RetryBudget {
    retry_count: f64,
    update_instant: Instant,
    shedding_end: Instant,
}

impl RetryBudget {
    pub fn record_requests(&mut self, request_count: usize, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.update_instant, now);
        self.retry_count *= (-elapsed.div_duration_f64(RETRY_LIFETIME)).exp();
        self.retry_count += RETRIES_PER_REQUEST * request_count as f64;
    }

    /// Records that more than [`MAX_UNBUDGETED_RETRIES`] requests are throttled. Some fail in any case, and
    /// a retry that succeeded after seconds would only take the place of a new request.
    pub fn start_shedding(&mut self, now: Instant) {
        self.shedding_end = now + SHEDDING_DURATION;
    }

    /// Returns whether throttled requests fail without a retry.
    pub fn is_shedding(&self, now: Instant) -> bool {
        now < self.shedding_end
    }

    pub fn try_take_retry(&mut self) -> bool {
        let is_allowed = self.retry_count >= 1.0;
        self.retry_count -= f64::from(is_allowed);
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_fault_is_retried_in_full_and_a_long_one_for_a_fifth_of_the_requests() {
        let (mut budget, mut now) = (RetryBudget::default(), Instant::default());
        let mut run_seconds = |second_count, failure_count| {
            let run_second = |_| {
                now = now + Duration::from_secs(1);
                budget.record_requests(10_000, now);
                (0..failure_count).filter(|_| budget.try_take_retry()).count()
            };
            (0..second_count).map(run_second).min()
        };
        run_seconds(3600, 0);
        assert_eq!(run_seconds(5, 10_000), Some(10_000));
        assert_eq!(run_seconds(5, 10_000), Some(2000));
    }
}
