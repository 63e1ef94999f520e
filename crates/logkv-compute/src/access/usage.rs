//! What each tenant has recently used of this node, and how much it may use at a given queue delay.
//!
//! Usage is the cost of the requests that were served, in gets, and decays over about 3 s. The limit
//! starts at the heaviest tenant's usage and halves with each [`HALVING_DELAY`], so a longer queue
//! refuses more tenants, the heaviest first, and a short one refuses none. A refused tenant's usage
//! decays to the limit, so all that ask for more than their share get the same.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use logkv_protocol::TenantHash;

/// The period of [`TenantUsages::decay_counters`].
pub(super) const DECAY_INTERVAL: Duration = Duration::from_millis(100);
const HALVING_DELAY: Duration = Duration::from_millis(3);
const COUNTER_BITS: u32 = 17;
/// A counter loses this fraction in each interval. It is also the count of one get, so that rounding
/// does not erase a rare request.
const DECAY_DIVISOR: u32 = 32;
/// Counting costs two atomic additions per request, so it stops this long after the last congestion.
const TRACKED_INTERVAL_COUNT: u32 = 50;
/// The limit is never below this share of the mean usage. It is below 1, so that tenants with equal
/// usage can be refused.
const MIN_SHARE_OF_MEAN: f64 = 0.9;

/// The usage from which a tenant is refused.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct UsageLimit(pub(super) u32);

impl UsageLimit {
    pub const NONE: Self = Self(u32::MAX);
}

pub(crate) struct TenantUsages {
    /// A count-min sketch: a tenant adds to two counters, and its usage is the lower.
    counters: Box<[AtomicU32]>,
    /// The intervals for which usage is still counted. Invariant: at 0, every counter is about 0.
    tracked_interval_count: AtomicU32,
    /// Of the counters that were not 0 at the last decay.
    max_usage: AtomicU32,
    mean_usage: AtomicU32,
}

impl Default for TenantUsages {
    fn default() -> Self {
        Self {
            counters: (0..1 << COUNTER_BITS).map(|_| AtomicU32::new(0)).collect(),
            tracked_interval_count: 0.into(),
            max_usage: 0.into(),
            mean_usage: 0.into(),
        }
    }
}

impl TenantUsages {
    /// Counts usage for the next [`TRACKED_INTERVAL_COUNT`] intervals.
    pub fn start_tracking(&self) {
        // Every request loads this, so it is written only when it changes.
        if self.tracked_interval_count.load(Relaxed) != TRACKED_INTERVAL_COUNT {
            self.tracked_interval_count.store(TRACKED_INTERVAL_COUNT, Relaxed);
        }
    }

    /// Adds `cost`, in gets, to the usage of the tenant with `hash`.
    pub fn add_usage(&self, hash: TenantHash, cost: usize) {
        if cost > 0 && self.tracked_interval_count.load(Relaxed) > 0 {
            for counter in self.get_counters(hash) {
                counter.fetch_add(cost as u32 * DECAY_DIVISOR, Relaxed);
            }
        }
    }

    pub fn is_over_limit(&self, hash: TenantHash, limit: UsageLimit) -> bool {
        limit != UsageLimit::NONE
            && self.get_counters(hash).iter().all(|counter| counter.load(Relaxed) >= limit.0)
    }

    /// Returns the limit for a request that has waited for `delay`. Up to `target_delay` there is none.
    pub fn compute_limit(&self, delay: Duration, target_delay: Duration) -> UsageLimit {
        let max_usage = f64::from(self.max_usage.load(Relaxed));
        if delay <= target_delay || max_usage == 0.0 {
            return UsageLimit::NONE;
        }
        let halving_count = (delay - target_delay).div_duration_f64(HALVING_DELAY);
        let min_limit = f64::from(self.mean_usage.load(Relaxed)) * MIN_SHARE_OF_MEAN;
        UsageLimit((max_usage / halving_count.exp2()).max(min_limit).ceil() as u32)
    }

    pub(super) fn decay_counters(&self) {
        let decrement = |count: u32| count.checked_sub(1);
        let Ok(interval_count) =
            self.tracked_interval_count.fetch_update(Relaxed, Relaxed, decrement)
        else {
            return;
        };
        let divisor = if interval_count == 1 { 1 } else { DECAY_DIVISOR };
        let (mut max_usage, mut usage_sum, mut used_count) = (0, 0, 0);
        for counter in &self.counters {
            let usage = counter.load(Relaxed);
            if usage > 0 {
                let decrease = usage.div_ceil(divisor);
                counter.fetch_sub(decrease, Relaxed);
                max_usage = max_usage.max(usage - decrease);
                usage_sum += u64::from(usage - decrease);
                used_count += 1;
            }
        }
        self.max_usage.store(max_usage, Relaxed);
        self.mean_usage.store((usage_sum / used_count.max(1)) as u32, Relaxed);
    }

    fn get_counters(&self, hash: TenantHash) -> [&AtomicU32; 2] {
        [hash.0, hash.0 >> COUNTER_BITS]
            .map(|bits| &self.counters[bits as usize % (1 << COUNTER_BITS)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET_DELAY: Duration = Duration::from_millis(5);

    /// Offers `offered_counts` gets from each tenant every millisecond, for 20 s, to a queue that serves
    /// `capacity` of them in that time. Returns each tenant's mean served count over the second half.
    fn simulate_queue(offered_counts: &[u32], capacity: u32) -> Vec<f64> {
        let (usages, mut queued_count) = (TenantUsages::default(), 0_u32);
        let mut served_counts = vec![0.0; offered_counts.len()];
        for time_ms in 0..20_000 {
            usages.start_tracking();
            let limit = usages
                .compute_limit(Duration::from_millis(1) * queued_count / capacity, TARGET_DELAY);
            for (index, &offered_count) in offered_counts.iter().enumerate() {
                let hash = TenantHash::from_name(&index.to_le_bytes());
                let admitted =
                    (0..offered_count).take_while(|_| !usages.is_over_limit(hash, limit));
                let admitted_count = admitted.map(|_| usages.add_usage(hash, 1)).count() as u32;
                queued_count += admitted_count;
                if time_ms >= 10_000 {
                    served_counts[index] += f64::from(admitted_count) / 10_000.0;
                }
            }
            queued_count = queued_count.saturating_sub(capacity);
            if time_ms % 100 == 0 {
                usages.decay_counters();
            }
        }
        assert!(queued_count < 12 * capacity, "{queued_count} requests are queued");
        served_counts
    }

    #[test]
    fn capacity_is_used_and_divided_almost_max_min_fairly() {
        for (offered_counts, expected_counts) in [
            ([1000, 5, 10, 15], [70.0, 5.0, 10.0, 15.0]),
            ([400, 100, 50, 10], [30.0, 30.0, 30.0, 10.0]),
            ([60, 60, 60, 60], [25.0; 4]),
        ] {
            let served_counts = simulate_queue(&offered_counts, 100);
            assert!(served_counts.iter().sum::<f64>() > 99.0, "{served_counts:?}");
            for (index, expected_count) in expected_counts.into_iter().enumerate() {
                // A tenant below its share loses nothing. The others' shares are approximate.
                let is_below_share = expected_count == f64::from(offered_counts[index]);
                let tolerance = if is_below_share { 1e-6 } else { 0.12 };
                assert!(
                    (served_counts[index] / expected_count - 1.0).abs() < tolerance,
                    "{offered_counts:?} got {served_counts:?}; expected {expected_counts:?}"
                );
            }
        }
    }

    #[test]
    fn tenant_whose_flood_has_ended_is_served_again_during_the_congestion() {
        let (usages, former, current) = (TenantUsages::default(), TenantHash(1), TenantHash(2));
        usages.start_tracking();
        usages.add_usage(former, 10_000);
        for _ in 0..100 {
            usages.start_tracking();
            usages.add_usage(current, 100);
            usages.decay_counters();
        }
        let limit = usages.compute_limit(Duration::from_secs(1), TARGET_DELAY);
        assert!(usages.is_over_limit(current, limit) && !usages.is_over_limit(former, limit));
    }

    #[test]
    fn usage_is_forgotten_after_the_congestion() {
        let (usages, hash) = (TenantUsages::default(), TenantHash(1));
        usages.start_tracking();
        usages.add_usage(hash, 1000);
        usages.decay_counters();
        assert!(
            usages.is_over_limit(hash, usages.compute_limit(Duration::from_secs(1), TARGET_DELAY))
        );
        (1..TRACKED_INTERVAL_COUNT).for_each(|_| usages.decay_counters());
        usages.add_usage(hash, 1000);
        assert!(!usages.is_over_limit(hash, UsageLimit(1)));
    }
}
