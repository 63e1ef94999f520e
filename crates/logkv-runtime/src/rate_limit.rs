//! A limit on the rate of requests, by the generic cell rate algorithm. It does no I/O.
//!
//! A request that is admitted may overdraw the burst. Otherwise a transaction of more mutations than
//! a tenant's rate would never commit.

use std::time::Duration;

use crate::Instant;

/// A client may use this much of its rate at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

fn compute_duration(cost: u64, rate_per_s: u64) -> Duration {
    Duration::from_nanos((cost * 1_000_000_000).div_ceil(rate_per_s))
}

/// The use of one client's limit.
#[derive(Clone, Copy, Default)]
pub struct RateLimiter {
    /// When the admitted requests would end at exactly the rate.
    schedule_end: Instant,
}

impl RateLimiter {
    /// Admits a request of `cost` under `rate_per_s`, or returns the time until one is admitted.
    pub fn admit_request(
        &mut self,
        cost: u64,
        rate_per_s: u64,
        now: Instant,
    ) -> Result<(), Duration> {
        if rate_per_s == 0 {
            return Err(BURST_DURATION);
        }
        let backlog = self.schedule_end - now;
        if backlog >= BURST_DURATION {
            return Err(backlog - BURST_DURATION + Duration::from_millis(1));
        }
        self.schedule_end = now + backlog + compute_duration(cost, rate_per_s);
        Ok(())
    }

    /// Makes `cost` available again, up to the burst. `rate_per_s` must not be 0.
    pub fn refund_cost(&mut self, cost: u64, rate_per_s: u64) {
        let refund = compute_duration(cost, rate_per_s);
        self.schedule_end =
            Instant::from_origin(self.schedule_end.since_origin().saturating_sub(refund));
    }

    /// Returns whether it acts like a new limiter from `now` on.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.schedule_end <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_is_one_second_of_the_rate() {
        for rate_per_s in [0, 1, 3, 1000] {
            let (mut limiter, now) = (RateLimiter::default(), Instant::default());
            let admit = |_: &u64| limiter.admit_request(1, rate_per_s, now).is_ok();
            assert_eq!((0..2000).filter(admit).count() as u64, rate_per_s);
        }
    }

    #[test]
    fn request_above_the_burst_is_admitted_and_delays_the_next() {
        let (mut limiter, now) = (RateLimiter::default(), Instant::default());
        assert_eq!(limiter.admit_request(1000, 100, now), Ok(()));
        let delay = limiter.admit_request(1, 100, now).unwrap_err();
        assert_eq!(delay.as_secs(), 9);
        assert_eq!(limiter.admit_request(1, 100, now + delay), Ok(()));
    }
}
