//! Finds how far a bucket's request limit is above the budget that any bucket allows. It does no I/O.
//!
//! S3's limit is per prefix and grows with use, so no constant is right. The factor on the budget doubles
//! every 0.7 s while misses exhaust the rate, and falls when the bucket throttles. Throttling also hits the log's
//! uploads and the lease probes, so as in CUBIC the growth restarts slowly: the rate that was throttled is
//! reached again after about 20 s, at 4% a second.

use std::time::Duration;

use logkv_runtime::Instant;

/// Of the factor's natural logarithm. Faster growth exceeds a bucket's limit so far that queued misses stall.
const MAX_GROWTH_PER_S: f64 = 1.0;
/// How fast the growth returns after throttling.
const GROWTH_PER_S_SQUARED: f64 = 0.002;
/// A rate that is not used is forgotten, since other nodes may have taken it.
const DECAY_PER_S: f64 = 0.02;
/// Of the factor's recent mean, which is what the bucket has counted.
const DECREASE_FACTOR: f64 = 0.7;
/// Throttling within this time of a decrease belongs to the same congestion event.
const DECREASE_INTERVAL: Duration = Duration::from_secs(1);
/// Demand that is seen once counts for at most this long.
const MAX_DEMAND_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct RateProbe {
    /// The natural logarithm of the factor. Invariant: at least 0.
    exponent: f64,
    /// The moving average, over [`DECREASE_INTERVAL`], of the factor less 1.
    mean_excess: f64,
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
        self.advance_time(now);
        self.exponent += growth;
    }

    fn advance_time(&mut self, now: Instant) {
        let weight = 1.0 - (-(now - self.update_time).div_duration_f64(DECREASE_INTERVAL)).exp();
        (self.exponent, self.update_time) = (self.get_exponent(now), now);
        self.mean_excess += (self.exponent.exp_m1() - self.mean_excess) * weight;
    }

    pub fn record_throttling(&mut self, now: Instant) {
        if self.decrease_time.is_none_or(|time| now - time > DECREASE_INTERVAL) {
            self.advance_time(now);
            let exponent = self.exponent.min(self.mean_excess.ln_1p());
            (self.exponent, self.decrease_time) =
                ((exponent + DECREASE_FACTOR.ln()).max(0.0), Some(now));
        }
    }
}
