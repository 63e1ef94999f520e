//! Which tenants write the most. It does no I/O.

use std::time::Duration;

use logkv_log::state::TailSize;
use logkv_protocol::TenantHash;
use logkv_runtime::Instant;

const COUNTER_COUNT: usize = 1 << 16;
const DECAY_INTERVAL: Duration = Duration::from_millis(250);
/// A record counts as one unit plus one for each of these.
const BYTES_PER_UNIT: u64 = 2048;
/// Keeps the counters of rare writers from rounding to zero.
const UNIT: u64 = 64;
const MIN_WEIGHT: f64 = 0.25;

/// A tenant's weight is the square root of the share of recent writes that came from tenants who wrote
/// no more than it did. The heaviest has 1, whatever the distribution. Only accepted writes count, so a
/// tenant that is refused becomes lighter until it gets its share.
pub struct TenantWeights {
    /// By tenant hash. They lose an eighth in each interval.
    counters: Box<[u32]>,
    /// By the binary length of a counter.
    weights: [f64; 33],
    decay_instant: Instant,
}

impl Default for TenantWeights {
    fn default() -> Self {
        let (counters, decay_instant) = (vec![0; COUNTER_COUNT].into(), Instant::default());
        Self { counters, weights: [1.0; 33], decay_instant }
    }
}

fn get_class(counter: u32) -> usize {
    (u32::BITS - counter.leading_zeros()) as usize
}

impl TenantWeights {
    pub fn get_weight(&self, tenant: TenantHash) -> f64 {
        self.weights[get_class(self.counters[tenant.0 as usize % COUNTER_COUNT])]
    }

    pub fn record_write(&mut self, tenant: TenantHash, size: TailSize, now: Instant) {
        let cost = UNIT * size.record_count + UNIT * size.size_bytes / BYTES_PER_UNIT;
        let counter = &mut self.counters[tenant.0 as usize % COUNTER_COUNT];
        *counter = counter.saturating_add(cost as u32);
        if now >= self.decay_instant {
            self.decay_instant = now + DECAY_INTERVAL;
            self.decay_counters();
        }
    }

    fn decay_counters(&mut self) {
        let mut sums = [0u64; 33];
        for counter in self.counters.iter_mut().filter(|counter| **counter > 0) {
            *counter -= counter.div_ceil(8);
            sums[get_class(*counter)] += u64::from(*counter);
        }
        let (total, mut lighter_sum) = (sums.iter().sum::<u64>().max(1), 0);
        for (weight, sum) in self.weights.iter_mut().zip(sums) {
            lighter_sum += sum;
            *weight = (lighter_sum as f64 / total as f64).sqrt().max(MIN_WEIGHT);
        }
    }
}
