//! Which tenants write the most, and the limits that operators set on them. It does no I/O.

use std::time::Duration;

use logkv_protocol::{Error, Tenant, TenantHash};
use logkv_runtime::{HashMap, Instant};

use crate::state::{StoreSettings, TailSize};

const COUNTER_COUNT: usize = 1 << 16;
const DECAY_INTERVAL: Duration = Duration::from_millis(250);
/// A record counts as one unit plus one for each of these.
const BYTES_PER_UNIT: u64 = 2048;
/// Keeps the counters of rare writers from rounding to zero.
const UNIT: u64 = 64;
const MIN_WEIGHT: f64 = 0.25;
/// A tenant may exceed its limit by the writes of this time.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// A tenant's weight is the square root of the share of recent writes that came from tenants who wrote
/// no more than it did. The heaviest has 1, whatever the distribution. Only accepted writes count, so a
/// tenant that is refused becomes lighter until it gets its share.
pub(super) struct TenantWeights {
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

struct Quota {
    name: String,
    writes_per_s: u64,
    /// When the accepted writes will have been paid for at that rate.
    paid_instant: Instant,
}

/// The `writes_per_s` of each tenant that has one. Each put or delete counts.
#[derive(Default)]
pub(super) struct WriteQuotas(HashMap<TenantHash, Vec<Quota>>);

impl WriteQuotas {
    pub fn update_limits(&mut self, settings: &StoreSettings) {
        let mut previous = std::mem::take(self);
        for (name, limits) in &settings.tenant_limits {
            let Some(writes_per_s) = limits.writes_per_s else { continue };
            let tenant = Tenant { hash: TenantHash::from_name(name.as_bytes()), name };
            let kept = previous.find_quota(tenant).filter(|old| old.writes_per_s == writes_per_s);
            let paid_instant = kept.map(|old| old.paid_instant).unwrap_or_default();
            let quota = Quota { name: name.clone(), writes_per_s, paid_instant };
            self.0.entry(tenant.hash).or_default().push(quota);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn find_quota(&mut self, tenant: Tenant<'_>) -> Option<&mut Quota> {
        self.0.get_mut(&tenant.hash)?.iter_mut().find(|quota| quota.name == tenant.name)
    }

    /// Charges `write_count` writes, unless the tenant has used up its burst.
    pub fn charge_writes(
        &mut self,
        tenant: Tenant<'_>,
        write_count: u64,
        now: Instant,
    ) -> Result<(), Error> {
        let Some(Quota { writes_per_s, paid_instant, .. }) = self.find_quota(tenant) else {
            return Ok(());
        };
        let debt = *paid_instant - now;
        if *writes_per_s == 0 || debt >= BURST_DURATION {
            let message = format!("tenant {tenant} is over its writes_per_s of {writes_per_s}");
            let excess = debt.saturating_sub(BURST_DURATION);
            return Err(Error::throttled(message, excess + BURST_DURATION / 2));
        }
        *paid_instant = now + debt + Duration::from_secs(write_count).div_f64(*writes_per_s as f64);
        Ok(())
    }
}
