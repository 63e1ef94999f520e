//! Finds how far a bucket's request limit is above the budget that any bucket allows. It does no I/O.
//!
//! S3's limit is per prefix and grows with use, so no constant is right. The factor on the budget grows
//! while misses exhaust the rate, and falls when the bucket throttles. Throttling also hits the log's
//! uploads and the lease probes, so as in CUBIC the growth restarts slowly: the rate that was throttled is
//! reached again after about 20 s, at 4% a second.

use std::time::Duration;

use logkv_runtime::Instant;

const MAX_GROWTH_PER_S: f64 = 0.25;
/// How fast the growth returns after throttling.
const GROWTH_PER_S_SQUARED: f64 = 0.002;
/// A rate that is not used is forgotten, since other nodes may have taken it.
const DECAY_PER_S: f64 = 0.02;
const DECREASE_FACTOR: f64 = 0.7;
/// Throttling within this time of a decrease belongs to the same congestion event.
const DECREASE_INTERVAL: Duration = Duration::from_secs(1);
/// Demand that is seen once counts for at most this long.
const MAX_DEMAND_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct RateProbe {
    /// The natural logarithm of the factor. Invariant: at least 0.
    exponent: f64,
    update_time: Instant,
    decrease_time: Option<Instant>,
}

impl RateProbe {
    /// Returns the factor on the budget, which is at least 1.
    pub fn get_factor(&self, now: Instant) -> f64 {
        self.get_exponent(now).exp()
    }

    fn get_exponent(&self, now: Instant) -> f64 {
        (self.exponent - (now - self.update_time).as_secs_f64() * DECAY_PER_S).max(0.0)
    }

    pub fn record_exhaustion(&mut self, now: Instant) {
        let growth_per_s = self.decrease_time.map_or(MAX_GROWTH_PER_S, |time| {
            MAX_GROWTH_PER_S.min(DECAY_PER_S + (now - time).as_secs_f64() * GROWTH_PER_S_SQUARED)
        });
        let growth = (now - self.update_time).min(MAX_DEMAND_INTERVAL).as_secs_f64() * growth_per_s;
        (self.exponent, self.update_time) = (self.get_exponent(now) + growth, now);
    }

    pub fn record_throttling(&mut self, now: Instant) {
        if self.decrease_time.is_none_or(|time| now - time > DECREASE_INTERVAL) {
            self.exponent = (self.get_exponent(now) + DECREASE_FACTOR.ln()).max(0.0);
            (self.update_time, self.decrease_time) = (now, Some(now));
        }
    }
}
