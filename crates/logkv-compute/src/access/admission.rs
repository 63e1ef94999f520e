//! The limits on requests and watches: each tenant's own, and fair sharing when the node is overloaded.
//!
//! Each pipeline measures how long its requests wait. Other requests have a task each, so their delay
//! is that of a timer. A long delay sets a limit on each tenant's usage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use logkv_log::activity::ActivitySampler;
use logkv_protocol::limits::MAX_PAGE_ROWS;
use logkv_protocol::{Error, Result, Tenant, TenantHash};
use logkv_runtime::{Environment, Instant, get_wake_interval};
use parking_lot::Mutex;

use super::overload::{OverloadDetector, TARGET_DELAY};
use super::tenant_limits::RateQuotas;
use super::usage::{DECAY_INTERVAL, TenantUsages, UsageLimit};
use crate::memory::{FairSemaphore, MemoryLimits, MemoryPools};

/// A replay loses nothing by waiting, so it yields at a shorter delay than other requests.
const REPLAY_TARGET_DELAY: Duration = Duration::from_millis(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// See [`Admission::record_recovery`].
const RECOVERY_TIME: Duration = Duration::from_secs(3);
/// `logkv_node_overloaded` is 1 for this many intervals after a refusal.
const REPORTED_INTERVAL_COUNT: u64 = 20;
/// A tenant's half is four of the largest transactions.
const MAX_CONDITION_READS: usize = 8000;
const MAX_BATCH_TURNS: usize = 8;
/// A tenant's half is two of the largest pages.
const READ_TURN_ROWS_PER_THREAD: usize = 4 * MAX_PAGE_ROWS as usize;
const MAX_FORWARDED_LISTINGS: usize = 32;
const MAX_PENDING_FENCES: usize = 128;
/// They share the queues of one tenant, so a listing waits for at most this many others.
const MAX_TOKEN_LISTINGS: usize = 16;
const MAX_WATCHES_PER_NODE: u64 = 1_000_000;
/// A tenant gets nine tenths of the watches that the others leave.
const WATCH_SHARE_MULTIPLE: u64 = 9;

pub(crate) struct Admission {
    usages: TenantUsages,
    /// For requests that are not pipelined. It is [`UsageLimit::NONE`] unless the node is overloaded.
    task_limit: AtomicU32,
    /// For replays, which wait instead of failing and so need no evidence of overload.
    replay_limit: AtomicU32,
    /// Whether a request was refused in this interval.
    has_refused: AtomicBool,
    intervals_since_refusal: AtomicU64,
    /// No queue counts as overloaded before this many milliseconds from the clock's origin.
    recovery_end_ms: AtomicU64,
    /// For the tenants with a `reads_per_s`.
    pub(super) read_limiters: Mutex<RateQuotas>,
    pub(super) fence_limiters: Mutex<RateQuotas>,
    pub(super) watch_counts: Arc<Mutex<WatchCounts>>,
    /// One permit for each pipelined request that has a task of its own, and more for a scan.
    pub waiting_requests: FairSemaphore,
    /// The same for the requests of other nodes. Those in `waiting_requests` wait for such requests, so
    /// two nodes with one semaphore each could deadlock.
    pub forwarded_requests: FairSemaphore,
    /// The same for the reads of many rows that wait for the disk in their batch.
    pub disk_pages: FairSemaphore,
    /// One permit for each key of the transactions that are reading their conditions and adds.
    pub condition_reads: FairSemaphore,
    /// One permit for each pipeline that decodes and validates a large batch, or waits for a thread to run a backlog.
    pub batch_turns: FairSemaphore,
    /// One permit for each row of the scans, diffs and batch gets whose tasks wait for a thread.
    pub read_turns: FairSemaphore,
    /// One permit for each connection of a tenant listing to another node. Each token has a share.
    pub forwarded_listings: FairSemaphore,
    /// One permit for each fence that waits for its commit. Each token has a share.
    pub bulk_fences: FairSemaphore,
    /// The scans of the catalog of tokens, by the tenant whose tokens they list.
    pub token_listings: FairSemaphore,
    /// Whether the process has allocated more than its hard limit.
    pub is_memory_exhausted: AtomicBool,
    pub memory: MemoryPools,
    pub(super) activity: Arc<ActivitySampler>,
}

#[derive(Default)]
pub(super) struct WatchCounts {
    total: u64,
    by_tenant: BTreeMap<WatchOwner, u64>,
}

/// A tenant's stored name, and whether the watch is exempt from its `watch_count`.
type WatchOwner = (Arc<str>, bool);

impl WatchCounts {
    pub fn count_watches(&self, owner: &WatchOwner) -> u64 {
        self.by_tenant.get(owner).copied().unwrap_or(0)
    }

    /// Counts one more watch, or returns why its tenant may not have it.
    pub fn add_watch(&mut self, owner @ (name, _): &WatchOwner) -> Result<(), String> {
        let count =
            self.count_watches(&(name.clone(), false)) + self.count_watches(&(name.clone(), true));
        if count >= WATCH_SHARE_MULTIPLE * (MAX_WATCHES_PER_NODE - self.total) {
            return Err(format!(
                "the tenant's {count} watches fill its share of the node's {MAX_WATCHES_PER_NODE}"
            ));
        }
        self.total += 1;
        *self.by_tenant.entry(owner.clone()).or_default() += 1;
        Ok(())
    }
}

/// Counts as one open watch until it is dropped.
pub(crate) struct WatchPermit(pub(super) Arc<Mutex<WatchCounts>>, pub(super) WatchOwner);

impl Drop for WatchPermit {
    fn drop(&mut self) {
        let mut counts = self.0.lock();
        counts.total -= 1;
        if *counts.by_tenant.entry(self.1.clone()).and_modify(|count| *count -= 1).or_default() == 0
        {
            counts.by_tenant.remove(&self.1);
        }
    }
}

impl Admission {
    pub fn new(max_waiting_requests: usize, activity: Arc<ActivitySampler>) -> Self {
        Self {
            activity,
            usages: TenantUsages::default(),
            task_limit: UsageLimit::NONE.0.into(),
            replay_limit: UsageLimit::NONE.0.into(),
            has_refused: false.into(),
            intervals_since_refusal: REPORTED_INTERVAL_COUNT.into(),
            recovery_end_ms: 0.into(),
            read_limiters: Mutex::default(),
            fence_limiters: Mutex::default(),
            watch_counts: Arc::default(),
            waiting_requests: FairSemaphore::new(max_waiting_requests),
            forwarded_requests: FairSemaphore::new(max_waiting_requests),
            disk_pages: FairSemaphore::new(max_waiting_requests),
            condition_reads: FairSemaphore::new(MAX_CONDITION_READS),
            batch_turns: FairSemaphore::new(MAX_BATCH_TURNS),
            read_turns: FairSemaphore::new_adaptive(READ_TURN_ROWS_PER_THREAD),
            forwarded_listings: FairSemaphore::new(MAX_FORWARDED_LISTINGS),
            token_listings: FairSemaphore::new(MAX_TOKEN_LISTINGS),
            bulk_fences: FairSemaphore::new(MAX_PENDING_FENCES),
            is_memory_exhausted: false.into(),
            memory: MemoryPools::new(MemoryLimits::new(0).pool_size_bytes),
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.intervals_since_refusal.load(Relaxed) < REPORTED_INTERVAL_COUNT
    }

    pub fn get_watch_count(&self) -> u64 {
        self.watch_counts.lock().total
    }

    /// Records that the node is loading its state, or serving the reads that have waited for that. The delay
    /// ends by itself, so refusals would only turn it into failures.
    pub fn record_recovery(&self, now: Instant) {
        self.recovery_end_ms
            .store((now + RECOVERY_TIME).since_origin().as_millis() as u64, Relaxed);
    }

    fn is_recovering(&self, now: Instant) -> bool {
        (now.since_origin().as_millis() as u64) < self.recovery_end_ms.load(Relaxed)
    }

    /// Returns the limit for a request that has waited for `delay`. Up to `target_delay` there is none.
    pub fn compute_limit(
        &self,
        now: Instant,
        delay: Duration,
        target_delay: Duration,
    ) -> UsageLimit {
        if delay <= target_delay / 2 || self.is_recovering(now) {
            return UsageLimit::NONE;
        }
        self.usages.start_tracking();
        self.usages.compute_limit(delay, target_delay)
    }

    /// Adds `cost` to the usage of the tenant with `hash`, and returns true, unless that has reached `limit`.
    pub fn try_admit_request(&self, hash: TenantHash, cost: usize, limit: UsageLimit) -> bool {
        let is_admitted = !self.usages.is_over_limit(hash, limit);
        if is_admitted {
            self.add_usage(hash, cost);
        }
        is_admitted
    }

    /// Counts the refusal of one request for each of the tenants' `hashes`, and returns their error.
    pub fn refuse_requests(&self, hashes: impl IntoIterator<Item = TenantHash>) -> Error {
        hashes.into_iter().for_each(|hash| self.activity.count_refusal(Tenant { hash, name: "" }));
        if !self.has_refused.load(Relaxed) {
            self.has_refused.store(true, Relaxed);
        }
        Error::throttled("the node is overloaded; the tenant has used its share", RETRY_DELAY)
    }

    /// Admits or refuses a request of `cost` that has a task of its own.
    pub fn admit_task(&self, hash: TenantHash, cost: usize) -> Result<()> {
        match self.try_admit_request(hash, cost, UsageLimit(self.task_limit.load(Relaxed))) {
            true => Ok(()),
            false => Err(self.refuse_requests([hash])),
        }
    }

    /// Adds `cost`, in gets, to the usage of the tenant with `hash`.
    pub fn add_usage(&self, hash: TenantHash, cost: usize) {
        self.usages.add_usage(hash, cost);
    }

    /// Returns the time after which a replay asks again, if its tenant has used its share.
    pub fn get_retry_delay(&self, hash: TenantHash) -> Option<Duration> {
        let limit = UsageLimit(self.replay_limit.load(Relaxed));
        self.usages.is_over_limit(hash, limit).then_some(RETRY_DELAY)
    }

    /// Starts an interval, whose timer was late by `delay`.
    fn update_limits(&self, detector: &mut OverloadDetector, now: Instant, delay: Duration) {
        self.usages.decay_counters();
        if delay > REPLAY_TARGET_DELAY {
            self.usages.start_tracking();
        }
        let task_limit = match !self.is_recovering(now) && detector.record_delay(now, delay) {
            true => self.compute_limit(now, delay, TARGET_DELAY),
            false => UsageLimit::NONE,
        };
        self.task_limit.store(task_limit.0, Relaxed);
        self.replay_limit.store(self.usages.compute_limit(delay, REPLAY_TARGET_DELAY).0, Relaxed);
        match self.has_refused.swap(false, Relaxed) {
            true => self.intervals_since_refusal.store(0, Relaxed),
            false => drop(self.intervals_since_refusal.fetch_add(1, Relaxed)),
        }
    }
}

pub(crate) async fn run_admission_controller(environment: &Environment, admission: &Admission) {
    admission.read_turns.set_limit(READ_TURN_ROWS_PER_THREAD * environment.get_thread_count());
    let mut detector = OverloadDetector::default();
    loop {
        let deadline = environment.get_instant() + DECAY_INTERVAL;
        environment.sleep_until(deadline).await;
        let now = environment.get_instant();
        let delay = (now - deadline).saturating_sub(get_wake_interval());
        admission.update_limits(&mut detector, now, delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAVY: TenantHash = TenantHash(1 << 20 | 1);
    const LIGHT: TenantHash = TenantHash(2 << 20 | 2);

    #[test]
    fn each_tenant_leaves_a_tenth_of_the_free_watches() {
        let mut counts = WatchCounts::default();
        let owners = [("heavy".into(), false), ("heavy".into(), true), ("light".into(), true)];
        let fill_share = |owner| std::iter::from_fn(|| counts.add_watch(&owner).ok()).count();
        assert_eq!(owners.map(fill_share), [900_000, 0, 90_000]);
    }

    #[tokio::test]
    async fn late_timers_delay_heavy_replays_at_once_and_refuse_heavy_tasks_later() {
        let environment =
            logkv_runtime::testing::TestNetwork::new(1).create_host("node").get_environment();
        let (admission, mut detector) = (
            Admission::new(1, ActivitySampler::new(environment).into()),
            OverloadDetector::default(),
        );
        let mut now = Instant::default();
        let mut run_intervals = |interval_count, delay_ms| {
            for _ in 0..interval_count {
                admission.admit_task(HEAVY, 10_000).ok();
                admission.admit_task(LIGHT, 5).unwrap();
                now = now + DECAY_INTERVAL;
                admission.update_limits(&mut detector, now, Duration::from_millis(delay_ms));
            }
            assert_eq!(admission.get_retry_delay(LIGHT), None);
            (admission.get_retry_delay(HEAVY).is_some(), admission.is_overloaded())
        };
        assert_eq!(run_intervals(3, 50), (true, false));
        assert_eq!(run_intervals(40, 50), (true, true));
        assert_eq!(run_intervals(40, 0), (false, false));
    }
}
