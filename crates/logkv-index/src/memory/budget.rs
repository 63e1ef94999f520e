//! The division of a node's memory. Each cache may use what those before it leave:
//!
//! 1. Whole objects. If the state is on disk, these are only key files: any other has cold rows beside its hot ones.
//! 2. Footers, since a get checks one of each run.
//! 3. Decoded blocks.
//! 4. Leaves.
//! 5. Rows. Past rows get a share that follows their hits, or what the current rows do not use.
//!
//! If the state is on disk, a part keeps its memory only while it is read about as often as rows of its size
//! would be. The rows' misses are the clock for that.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use logkv_runtime::{Instant, Task};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::PastRowCache;
use crate::IndexContext;
use crate::indexer::state_planner::is_state_on_disk;

/// The memory is divided again whenever the caches were offered this share of it, which stays free.
const STEP_SHARE_DIVISOR: u64 = 256;
const MAX_FOOTER_SHARE: f64 = 0.7;
const MAX_BLOCK_SHARE: f64 = 0.3;
const MAX_LEAF_SHARE: f64 = 0.125;
/// With the state in memory, current rows save only CPU time.
const MIN_PAST_SHARE_IN_MEMORY: f64 = 0.15;
/// Enough for the hits that show a demand for more.
const MIN_PAST_SHARE_ON_DISK: f64 = 0.01;
/// A *period* has one miss of the current rows, or hit of the past rows, for this much memory.
const BYTES_PER_PERIOD_READ: u64 = 16 << 10;
/// A cache with few rows needs more reads for its shares to mean anything.
const MIN_PERIOD_READS: u64 = 4096;
/// A footer costs more to load than a block.
const PERIODS_PER_FOOTER_EXPIRY: u64 = 8;
/// A leaf is as large as a row, and the least valuable row is read about once in this many.
const PERIODS_PER_LEAF_EXPIRY: u64 = 32;
/// Above the soft limit, the rows shrink at the rate at which they would release all memory in this time.
const ROW_RELEASE_TIME: Duration = Duration::from_secs(300);

/// Tells the task when to divide the memory again.
pub(crate) struct DivisionTrigger {
    signal: Notify,
    offered_bytes: AtomicU64,
    step_bytes: u64,
}

impl DivisionTrigger {
    /// Records that a cache was offered an item of `size_bytes`.
    pub fn record_offer(&self, size_bytes: u64) {
        if self.offered_bytes.fetch_add(size_bytes, Relaxed) + size_bytes >= self.step_bytes {
            self.offered_bytes.store(0, Relaxed);
            self.signal.notify_one();
        }
    }
}

pub(crate) struct MemoryBudget {
    pub trigger: Arc<DivisionTrigger>,
    total_bytes: u64,
    period: Mutex<Period>,
    /// Of the last [`IndexContext::limit_memory`].
    limit_instant: Mutex<Instant>,
    task: OnceLock<Task>,
}

impl MemoryBudget {
    pub fn new(total_bytes: u64) -> Self {
        let step_bytes = total_bytes / STEP_SHARE_DIVISOR;
        let trigger =
            DivisionTrigger { signal: Notify::new(), offered_bytes: 0.into(), step_bytes };
        Self {
            trigger: trigger.into(),
            total_bytes,
            period: Mutex::default(),
            limit_instant: Mutex::default(),
            task: OnceLock::new(),
        }
    }
}

#[derive(Default)]
struct Period {
    index: u64,
    /// The counters at its start.
    miss_count: u64,
    past_hit_count: u64,
    /// The moving average of the past rows' share of the reads in a period.
    past_share: f64,
}

fn compute_share(size_bytes: u64, share: f64) -> u64 {
    (size_bytes as f64 * share) as u64
}

/// Returns what the rows keep of their `limit_bytes` after `elapsed` above the soft limit.
///
/// An evicted row leaves its page allocated, so the excess would remain until nearly all rows had gone. Their
/// misses would then prolong the backlog that had caused it (journal/memory-bound.md).
fn compute_protected_size(limit_bytes: u64, total_bytes: u64, elapsed: Duration) -> u64 {
    limit_bytes
        .saturating_sub(compute_share(total_bytes, elapsed.div_duration_f64(ROW_RELEASE_TIME)))
}

/// Returns what the caches may hold beside `other_bytes`. Only the hard one of `limits` takes `protected_bytes`.
fn compute_cache_limit(other_bytes: u64, protected_bytes: u64, limits: RangeInclusive<u64>) -> u64 {
    let (soft_bytes, hard_bytes) = limits.into_inner();
    protected_bytes
        .clamp(soft_bytes.saturating_sub(other_bytes), hard_bytes.saturating_sub(other_bytes))
}

async fn run_divider(context: Weak<IndexContext>, trigger: Arc<DivisionTrigger>) {
    loop {
        trigger.signal.notified().await;
        let Some(context) = context.upgrade() else { return };
        let environment = context.environment.clone();
        environment.run_blocking(move || context.divide_memory()).await;
    }
}

impl IndexContext {
    pub(crate) fn start_memory_division(self: &Arc<Self>) {
        self.divide_memory();
        let divider = run_divider(Arc::downgrade(self), self.memory.trigger.clone());
        self.memory.task.get_or_init(|| self.environment.spawn_task(divider));
    }

    /// Follows a change of the bytes that a replica pins.
    pub(crate) fn update_state_location(&self, has_state_runs: bool) {
        let cache = &self.cache;
        cache.set_state_on_disk(is_state_on_disk(
            cache.get_demanded_size(),
            cache.get_memory_capacity(),
            has_state_runs || cache.is_state_on_disk(),
        ));
        self.memory.trigger.signal.notify_one();
    }

    /// Shrinks the caches while the process's `allocated_bytes` exceed its soft and hard `limits`, down to
    /// [`crate::IndexConfig::memory_size_bytes`], or lets them grow again. Blocks.
    pub fn limit_memory(&self, allocated_bytes: u64, limits: RangeInclusive<u64>) {
        let borrowed_bytes = self.get_memory_size().saturating_sub(self.config.memory_size_bytes);
        let cached_bytes = self.cache.get_statistics().memory_size_bytes + borrowed_bytes;
        let (previous_bytes, now) = (self.cache.get_memory_limit(), self.environment.get_instant());
        let elapsed = now - std::mem::replace(&mut *self.memory.limit_instant.lock(), now);
        let protected_bytes = match self.cache.is_state_on_disk() {
            true => compute_protected_size(previous_bytes, self.memory.total_bytes, elapsed),
            false => 0,
        };
        let other_bytes = allocated_bytes.saturating_sub(cached_bytes);
        self.cache.set_memory_limit(compute_cache_limit(other_bytes, protected_bytes, limits));
        if self.cache.get_memory_limit() != previous_bytes {
            self.memory.trigger.signal.notify_one();
        }
    }

    /// Returns the memory that the caches of the index use.
    pub fn get_memory_size(&self) -> u64 {
        self.list_cache_sizes().iter().map(|(_, size_bytes)| size_bytes).sum()
    }

    /// Returns the name and the memory of each cache of the index.
    pub fn list_cache_sizes(&self) -> [(&'static str, u64); 5] {
        [
            ("footers", self.parts.footers.get_size()),
            ("blocks", self.parts.blocks.get_size()),
            ("leaves", self.leaves.get_size()),
            ("rows", self.rows.get_size()),
            ("past_rows", self.past_rows.rows.get_size()),
        ]
    }

    /// Returns how many reads have found no current row while the rows' memory was full.
    pub fn get_row_miss_count(&self) -> u64 {
        self.rows.get_miss_count()
    }

    /// Returns how many pages of scans have needed no merge.
    pub fn get_cached_scan_count(&self) -> u64 {
        self.leaves.hit_count.load(Relaxed)
    }

    /// Sets the capacity of each cache. Blocks while they evict.
    fn divide_memory(&self) {
        let (cache, parts, is_on_disk) = (&self.cache, &self.parts, self.cache.is_state_on_disk());
        let past_share = self.advance_period(is_on_disk);
        let mut free_bytes =
            self.config.memory_size_bytes.saturating_sub(self.memory.trigger.step_bytes);
        if is_on_disk {
            cache.evict_from_memory();
            free_bytes +=
                cache.get_memory_limit().saturating_sub(cache.get_statistics().memory_size_bytes);
        }
        for (parts, share) in [(&parts.footers, MAX_FOOTER_SHARE), (&parts.blocks, MAX_BLOCK_SHARE)]
        {
            parts.set_capacity(compute_share(free_bytes, share));
            free_bytes = free_bytes.saturating_sub(parts.get_size());
        }
        self.leaves.set_capacity(compute_share(free_bytes, MAX_LEAF_SHARE));
        free_bytes = free_bytes.saturating_sub(self.leaves.get_size());
        let min_share = if is_on_disk { MIN_PAST_SHARE_ON_DISK } else { MIN_PAST_SHARE_IN_MEMORY };
        let past_bytes = compute_share(free_bytes, past_share.max(min_share));
        let unused_bytes = free_bytes.saturating_sub(self.rows.get_size());
        let max_past_bytes = compute_share(free_bytes, PastRowCache::MAX_SHARE);
        self.past_rows.rows.set_capacity(unused_bytes.clamp(past_bytes, max_past_bytes));
        self.rows.set_capacity(free_bytes - past_bytes);
    }

    /// Starts the next period if that is due, and returns the past rows' share.
    fn advance_period(&self, is_on_disk: bool) -> f64 {
        let mut period = self.memory.period.lock();
        let (miss_count, past_hit_count) =
            (self.rows.get_miss_count(), self.past_rows.get_hit_count());
        let new_hit_count = past_hit_count - period.past_hit_count;
        let read_count = miss_count - period.miss_count + new_hit_count;
        if read_count >= (self.memory.total_bytes / BYTES_PER_PERIOD_READ).max(MIN_PERIOD_READS) {
            let share = new_hit_count as f64 / read_count as f64;
            let past_share = period.past_share.midpoint(share.min(PastRowCache::MAX_SHARE));
            *period = Period { index: period.index + 1, miss_count, past_hit_count, past_share };
            let is_scarce = is_on_disk && share < 0.5;
            self.parts.set_memory_scarce(is_scarce);
            if is_scarce {
                self.parts.remove_idle_blocks();
            }
            if is_scarce && period.index.is_multiple_of(PERIODS_PER_FOOTER_EXPIRY) {
                self.parts.remove_idle_footers();
            }
            if is_scarce && period.index.is_multiple_of(PERIODS_PER_LEAF_EXPIRY) {
                self.leaves.remove_idle_leaves();
            }
        }
        period.past_share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_whose_eviction_frees_no_page_yield_slowly_below_the_hard_limit() {
        const MIB: u64 = 1 << 20;
        let compute_limit_mib = |allocated_mib: u64, duration_s: u64| {
            let shrink_limit = |limit_bytes: u64, _| {
                let protected_bytes =
                    compute_protected_size(limit_bytes, 1500 * MIB, Duration::from_millis(100));
                let other_bytes = allocated_mib * MIB - limit_bytes;
                compute_cache_limit(other_bytes, protected_bytes, 2500 * MIB..=3300 * MIB)
            };
            (0..10 * duration_s).fold(1000 * MIB, shrink_limit) / MIB
        };
        assert_eq!(compute_limit_mib(2500, 10), 1000);
        assert_eq!(compute_limit_mib(3200, 10), 950);
        assert_eq!(compute_limit_mib(2600, 300), 0);
        assert_eq!(compute_limit_mib(3400, 1), 0);
    }
}
