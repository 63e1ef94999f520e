//! The limits on reads and watches: each tenant's own, and fair sharing when the node is overloaded.
//!
//! Every read adds its cost to its tenant's usage, which restarts each interval. The node is
//! overloaded while batches of reads wait too long for a thread. The controller then lowers one cap
//! on the usage of all tenants until the wait is short again, so the heaviest are refused first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use logkv_protocol::{Error, Result, Tenant, TenantHash};
use logkv_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::node::NodeState;

const INTERVAL: Duration = Duration::from_millis(100);
/// Tenants whose hashes collide share a counter.
const USAGE_COUNTER_COUNT: usize = 16 << 10;
/// An interval is congested if nearly all its batches wait longer than this for a thread. A stalled
/// thread delays only some, and refusing reads would not help them.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(5);
/// A burst, such as the backlog after a handoff, is over before this many intervals.
const MIN_CONGESTED_INTERVALS: u32 = 30;
const MIN_DELAYED_PERCENT: u64 = 80;
/// Usage up to this, in gets per interval, is never refused.
const MIN_USAGE_CAP: u32 = 8;
/// A tenant with a rate limit may use this much of it at once.
const RATE_BURST: Duration = Duration::from_secs(1);
const MAX_WAITING_REQUESTS: usize = 64 << 10;
const MAX_WATCHES_PER_NODE: u64 = 1_000_000;

pub(crate) struct Admission {
    usages: Box<[AtomicU32]>,
    /// `u32::MAX` unless the node is overloaded.
    usage_cap: AtomicU32,
    delayed_batch_count: AtomicU64,
    batch_count: AtomicU64,
    /// For each tenant with a rate limit, when its reads so far would end at exactly that rate.
    rate_schedules: Mutex<BTreeMap<TenantHash, Instant>>,
    watch_counts: Arc<Mutex<WatchCounts>>,
    /// One permit for each pipelined request that has a task of its own.
    pub waiting_requests: Arc<Semaphore>,
}

#[derive(Default)]
struct WatchCounts {
    total: u64,
    by_tenant: BTreeMap<TenantHash, u64>,
}

/// Counts as one open watch until it is dropped.
pub(crate) struct WatchPermit(Arc<Mutex<WatchCounts>>, TenantHash);

impl Drop for WatchPermit {
    fn drop(&mut self) {
        let mut counts = self.0.lock();
        counts.total -= 1;
        if *counts.by_tenant.entry(self.1).and_modify(|count| *count -= 1).or_default() == 0 {
            counts.by_tenant.remove(&self.1);
        }
    }
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            usages: (0..USAGE_COUNTER_COUNT).map(|_| AtomicU32::new(0)).collect(),
            usage_cap: u32::MAX.into(),
            delayed_batch_count: 0.into(),
            batch_count: 0.into(),
            rate_schedules: Mutex::default(),
            watch_counts: Arc::default(),
            waiting_requests: Arc::new(Semaphore::new(MAX_WAITING_REQUESTS)),
        }
    }
}

impl Admission {
    pub fn is_overloaded(&self) -> bool {
        self.usage_cap.load(Relaxed) != u32::MAX
    }

    pub fn get_watch_count(&self) -> u64 {
        self.watch_counts.lock().total
    }

    /// Records how long a batch of reads waited for a thread.
    pub fn record_queue_delay(&self, delay: Duration) {
        self.batch_count.fetch_add(1, Relaxed);
        if delay > MAX_QUEUE_DELAY {
            self.delayed_batch_count.fetch_add(1, Relaxed);
        }
    }

    /// Adds `cost`, in gets, to the usage of the tenant with `hash`.
    pub fn add_usage(&self, hash: TenantHash, cost: usize) {
        self.get_usage(hash).fetch_add(cost as u32, Relaxed);
    }

    /// Returns the time after which to ask again, if the tenant has used its share.
    pub fn get_retry_delay(&self, hash: TenantHash) -> Option<Duration> {
        let cap = self.usage_cap.load(Relaxed);
        (cap != u32::MAX && self.get_usage(hash).load(Relaxed) >= cap).then_some(INTERVAL)
    }

    fn get_usage(&self, hash: TenantHash) -> &AtomicU32 {
        &self.usages[hash.0 as usize % USAGE_COUNTER_COUNT]
    }

    /// Starts an interval. `congested_count` counts the consecutive congested ones.
    fn adjust_usage_cap(&self, congested_count: &mut u32) {
        let batch_count = self.batch_count.swap(0, Relaxed).max(1);
        let delayed_percent = 100 * self.delayed_batch_count.swap(0, Relaxed) / batch_count;
        *congested_count =
            if delayed_percent >= MIN_DELAYED_PERCENT { *congested_count + 1 } else { 0 };
        let used = self.usages.iter().filter(|usage| usage.load(Relaxed) > 0);
        let max_usage = used.map(|usage| usage.swap(0, Relaxed)).max().unwrap_or(0);
        let cap = self.usage_cap.load(Relaxed);
        let min_count = if self.is_overloaded() { 1 } else { MIN_CONGESTED_INTERVALS };
        let next_cap = if *congested_count >= min_count {
            (cap.min(max_usage) / 3 * 2).max(MIN_USAGE_CAP)
        } else if max_usage >= cap {
            cap.saturating_add(cap / 8)
        } else {
            u32::MAX
        };
        self.usage_cap.store(next_cap, Relaxed);
    }
}

pub(crate) async fn run_admission_controller(state: Arc<NodeState>) {
    let mut congested_count = 0;
    loop {
        state.environment.sleep(INTERVAL).await;
        state.admission.adjust_usage_cap(&mut congested_count);
    }
}

impl NodeState {
    /// Admits one read that this node serves.
    pub fn admit_read(&self, tenant: Tenant<'_>) -> Result<()> {
        if let Some(delay) = self.admission.get_retry_delay(tenant.hash) {
            let message = format!("the node is overloaded and tenant {tenant} has used its share");
            return Err(Error::throttled(message, delay));
        }
        self.admission.add_usage(tenant.hash, 1);
        let view = self.log.get_view();
        match view.settings.tenant_limits.get(tenant.name).and_then(|limits| limits.reads_per_s) {
            Some(reads_per_s) => self.apply_rate_limit(tenant, reads_per_s),
            None => Ok(()),
        }
    }

    fn apply_rate_limit(&self, tenant: Tenant<'_>, reads_per_s: u64) -> Result<()> {
        let now = self.environment.get_instant();
        let period =
            Duration::try_from_secs_f64(1.0 / reads_per_s as f64).unwrap_or(2 * RATE_BURST);
        let mut schedules = self.admission.rate_schedules.lock();
        let schedule = schedules.entry(tenant.hash).or_default();
        let end = now.max(*schedule) + period;
        if end - now > RATE_BURST {
            let message = format!("tenant {tenant} is over its limit of {reads_per_s} reads/s");
            return Err(Error::throttled(
                message,
                end - now - RATE_BURST + Duration::from_millis(1),
            ));
        }
        *schedule = end;
        Ok(())
    }

    /// Admits one watch. A forwarded one was counted against its tenant by the first node.
    pub fn admit_watch(&self, tenant: Tenant<'_>, is_forwarded: bool) -> Result<WatchPermit> {
        let view = self.log.get_view();
        let limits = view.settings.tenant_limits.get(tenant.name).filter(|_| !is_forwarded);
        let hash = if is_forwarded { TenantHash::default() } else { tenant.hash };
        let mut counts = self.admission.watch_counts.lock();
        let count = counts.by_tenant.get(&hash).copied().unwrap_or(0);
        let message = match limits.and_then(|limits| limits.watch_count) {
            Some(limit) if count >= limit => {
                format!("tenant {tenant} is at its limit of {limit} watches")
            }
            _ if counts.total >= MAX_WATCHES_PER_NODE => {
                format!("the node is at its limit of {MAX_WATCHES_PER_NODE} watches")
            }
            _ => {
                counts.total += 1;
                counts.by_tenant.insert(hash, count + 1);
                return Ok(WatchPermit(self.admission.watch_counts.clone(), hash));
            }
        };
        Err(Error::throttled(message, Duration::from_secs(1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAVY: TenantHash = TenantHash(1);
    const LIGHT: TenantHash = TenantHash(2);

    /// Runs one interval, and returns the admitted reads of each tenant.
    fn run_interval(admission: &Admission, congested_count: &mut u32, delay_ms: u64) -> [usize; 2] {
        let admitted = [(HEAVY, 10_000), (LIGHT, 5)].map(|(hash, offered_count)| {
            let admitted = (0..offered_count).filter(|_| admission.get_retry_delay(hash).is_none());
            admitted.map(|_| admission.add_usage(hash, 1)).count()
        });
        admission.record_queue_delay(Duration::from_millis(delay_ms));
        admission.adjust_usage_cap(congested_count);
        admitted
    }

    #[test]
    fn overload_refuses_only_the_heavy_tenant_and_ends() {
        let (admission, mut count) = (Admission::default(), 0);
        for _ in 0..MIN_CONGESTED_INTERVALS {
            assert_eq!(run_interval(&admission, &mut count, 50), [10_000, 5]);
        }
        for _ in 0..30 {
            let [heavy_count, light_count] = run_interval(&admission, &mut count, 50);
            assert!(heavy_count < 10_000 && light_count == 5, "{heavy_count}, {light_count}");
        }
        for _ in 0..100 {
            run_interval(&admission, &mut count, 0);
        }
        assert!(!admission.is_overloaded());
    }
}
