//! A shard's tail, divided by tenant hash so that each part has its own lock.
//!
//! A batch of reads touches most shards, so with one lock per shard every worker thread would wait
//! behind each append and each trim (journal/tail-locks.md).
//!
//! Clients read each tenant from one replica, so a partition that nobody reads is indexed only on demand.
//!
//! Invariant: no background task locks a partition, since every read of its tenants would wait for that task's core.

use std::ops::Add;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use logkv_log::record::iterate_transactions;
use logkv_protocol::{HashRange, TenantHash, Timestamp, Txid};
use logkv_runtime::{Environment, is_background_task};
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::state_damage::select_view;
use super::tail::{Tail, TailSize};
use super::{ReadError, View};

const PARTITION_COUNT: u64 = 16;
/// Keeps the lock about as briefly as a reader spins before it sleeps.
const MAX_RECORDS_PER_LOCK: usize = 16;
/// About 30 µs, in which a holder that has a core releases the lock.
const MAX_SPIN_COUNT: usize = 1000;
const READ_RETRY_DELAY: Duration = Duration::from_micros(100);
/// A read makes a partition index this many of the following slices when they arrive.
const EAGER_SLICES_PER_READ: u32 = 256;
const MAX_EAGER_SLICES: u32 = 4096;
/// Bounds the indexing that one read waits for to a few milliseconds.
const MAX_UNINDEXED_RECORDS: u64 = 4096;
/// Fewer reads do not show which partitions are read.
const MIN_SAMPLED_READS: u64 = 512;
/// The partitions at either end that have less than this share of the reads count as not read.
const UNREAD_SHARE_DIVISOR: u64 = 64;

/// Invariant: the tail holds every appended transaction of its tenants above the view's watermark.
pub(crate) struct Contents {
    pub tail: Tail,
    /// `None` until the first manifest is loaded.
    pub view: Option<Arc<View>>,
}

impl Contents {
    fn is_indexed(&self) -> bool {
        self.tail.get_unindexed_record_count() == 0
    }

    /// Returns whether the tail has every version above `at`. The lock keeps the watermark from changing, and so
    /// the tail from being trimmed past `at`.
    pub fn has_versions_after(&self, at: Txid) -> bool {
        self.view.as_ref().is_some_and(|view| view.watermark <= at)
    }

    pub fn get_view(&self) -> Result<Arc<View>, ReadError> {
        self.view.as_ref().map(select_view).ok_or(ReadError::NotLoaded)
    }
}

fn spin_for_lock<T>(try_lock: impl Fn() -> Option<T>) -> Option<T> {
    (0..MAX_SPIN_COUNT).find_map(|_| {
        try_lock().or_else(|| {
            std::hint::spin_loop();
            None
        })
    })
}

#[repr(align(64))]
pub(crate) struct Partition {
    contents: RwLock<Contents>,
    /// The coming slices that are indexed when they arrive.
    eager_slice_count: AtomicU32,
    /// Whether the last read spun in vain. The next ones then do not spin, since the holder has no core.
    is_stalled: AtomicBool,
    /// Halved by each [`Partitions::take_read_range`].
    read_count: AtomicU64,
    /// Whether one of its tenants may have a leaf. It is set under the lock, which orders it with the appends.
    pub has_leaves: AtomicBool,
}

impl Partition {
    fn get_lock(&self) -> &RwLock<Contents> {
        debug_assert!(!is_background_task(), "a background task must not lock a partition");
        &self.contents
    }

    /// Locks the partition with every slice indexed.
    pub fn read(&self) -> RwLockReadGuard<'_, Contents> {
        self.record_read();
        self.read_if_indexed().unwrap_or_else(|| RwLockWriteGuard::downgrade(self.write()))
    }

    /// Like [`Self::read`], without blocking the thread. A holder may have lost its core for
    /// milliseconds, and a blocked thread would delay the reads of all other partitions too.
    pub async fn wait_for_read(&self, environment: &Environment) -> RwLockReadGuard<'_, Contents> {
        self.record_read();
        self.read_count.fetch_add(1, Relaxed);
        let try_lock = || {
            if let contents = self.get_lock().try_read()?
                && contents.is_indexed()
            {
                return Some(contents);
            }
            let mut contents = self.get_lock().try_write()?;
            contents.tail.index_slices();
            Some(RwLockWriteGuard::downgrade(contents))
        };
        let acquire_lock = || {
            let was_stalled = self.is_stalled.load(Relaxed);
            let contents = if was_stalled { try_lock() } else { spin_for_lock(try_lock) };
            if was_stalled != contents.is_none() {
                self.is_stalled.store(contents.is_none(), Relaxed);
            }
            contents
        };
        loop {
            if let Some(contents) = acquire_lock() {
                return contents;
            }
            environment.sleep(READ_RETRY_DELAY).await;
        }
    }

    fn record_read(&self) {
        if self.eager_slice_count.load(Relaxed) + EAGER_SLICES_PER_READ <= MAX_EAGER_SLICES {
            self.eager_slice_count.fetch_add(EAGER_SLICES_PER_READ, Relaxed);
        }
    }

    /// Like [`Self::read`], unless that would index slices.
    pub fn read_if_indexed(&self) -> Option<RwLockReadGuard<'_, Contents>> {
        Some(self.get_lock().read()).filter(|contents| contents.is_indexed())
    }

    /// Like [`Self::read`], unless that would index slices or wait.
    pub fn try_read(&self) -> Option<RwLockReadGuard<'_, Contents>> {
        self.get_lock().try_read().filter(|contents| contents.is_indexed())
    }

    /// Like [`Self::read`], for a change.
    pub fn write(&self) -> RwLockWriteGuard<'_, Contents> {
        let mut contents = self.write_unindexed();
        contents.tail.index_slices();
        contents
    }

    /// For a change that looks up no key and no tenant in the tail. A writer that sleeps for the lock
    /// excludes readers until it has a core again, so it spins first.
    pub fn write_unindexed(&self) -> RwLockWriteGuard<'_, Contents> {
        spin_for_lock(|| self.get_lock().try_write()).unwrap_or_else(|| self.get_lock().write())
    }

    /// For a read that looks up no key and no tenant in the tail.
    pub fn read_unindexed(&self) -> RwLockReadGuard<'_, Contents> {
        self.get_lock().read()
    }

    fn append_slice(&self, slice: Bytes, after_txid: Txid) {
        let is_eager = self
            .eager_slice_count
            .try_update(Relaxed, Relaxed, |count| count.checked_sub(1))
            .is_ok();
        let tail = &mut self.write_unindexed().tail;
        tail.append_slice(slice, after_txid);
        tail.index_oldest_slices(if is_eager { 0 } else { MAX_UNINDEXED_RECORDS });
    }
}

pub(crate) struct Partitions {
    range: HashRange,
    hashes_per_partition: u64,
    /// In hash order.
    partitions: Box<[Partition]>,
    view: ArcSwapOption<View>,
}

impl Partitions {
    pub fn new(range: HashRange, seed: u64) -> Self {
        let create_partition = |_| Partition {
            contents: RwLock::new(Contents { tail: Tail::new(seed), view: None }),
            eager_slice_count: 0.into(),
            is_stalled: false.into(),
            read_count: 0.into(),
            has_leaves: false.into(),
        };
        Self {
            range,
            hashes_per_partition: (range.last.0 - range.first.0) / PARTITION_COUNT + 1,
            partitions: (0..PARTITION_COUNT).map(create_partition).collect(),
            view: <_>::default(),
        }
    }

    fn get_index(&self, hash: TenantHash) -> usize {
        (hash.0.saturating_sub(self.range.first.0) / self.hashes_per_partition)
            .min(PARTITION_COUNT - 1) as usize
    }

    /// Returns the partition of the tenants with `hash`.
    pub fn get_partition(&self, hash: TenantHash) -> &Partition {
        &self.partitions[self.get_index(hash)]
    }

    pub fn iterate_partitions(&self) -> impl Iterator<Item = &Partition> {
        self.partitions.iter()
    }

    /// Returns the size of the slices in `(after, through]`, both of which are ends of segments.
    pub fn measure_slices(&self, after: Txid, through: Txid) -> TailSize {
        self.iterate_partitions().fold(TailSize::default(), |sum, partition| {
            sum.combine_with(
                partition.read_unindexed().tail.measure_slices(after, through),
                u64::add,
            )
        })
    }

    /// Returns the commit time of the first slice in `(after, through]`.
    pub fn find_oldest_time(&self, after: Txid, through: Txid) -> Option<Timestamp> {
        let times = self.iterate_partitions().filter_map(|partition| {
            let contents = partition.read_unindexed();
            let slice = contents.tail.iterate_slices(after, through).next()?;
            Some(slice.get_commit_time())
        });
        times.min()
    }

    /// Returns the tenants that have had nearly all of the recent gets and scans, and ages the counts of those.
    pub fn take_read_range(&self) -> Option<HashRange> {
        let counts = Vec::from_iter(
            self.partitions.iter().map(|partition| partition.read_count.load(Relaxed)),
        );
        let total_count =
            Some(counts.iter().sum::<u64>()).filter(|count| *count >= MIN_SAMPLED_READS)?;
        for (partition, count) in self.partitions.iter().zip(&counts) {
            partition.read_count.fetch_sub(count / 2, Relaxed);
        }
        let find_start = |rank: u64| {
            let sums = counts.iter().scan(0, |sum, count| {
                *sum += count;
                Some(*sum)
            });
            self.range.first.0
                + sums.take_while(|sum| *sum < rank).count() as u64 * self.hashes_per_partition
        };
        let unread_count = total_count / UNREAD_SHARE_DIVISOR;
        let last =
            find_start(total_count - unread_count).saturating_add(self.hashes_per_partition - 1);
        Some(HashRange { first: TenantHash(find_start(unread_count)), last: TenantHash(last) })
    }

    /// Returns the view that was set last in every partition. It takes no lock.
    pub fn get_view(&self) -> Option<Arc<View>> {
        self.view.load().as_ref().map(select_view)
    }

    /// The caller may trim the tails to the view's watermark afterwards.
    pub fn set_view(&self, view: &Arc<View>) {
        self.partitions
            .iter()
            .for_each(|partition| partition.write_unindexed().view = Some(view.clone()));
        self.view.store(Some(view.clone()));
    }

    /// Appends the parts of `slice` to their partitions, and returns its highest txid. Its transactions
    /// must be in hash order, of this shard, and above `after_txid`. With `may_overlap`, only one must be above it.
    pub fn append_slice(&self, slice: &Bytes, after_txid: Txid, may_overlap: bool) -> Txid {
        let (mut hashes, mut last_txid) = (self.range, after_txid);
        let mut transactions = iterate_transactions(slice).flatten().peekable();
        let (mut start, mut end, mut record_count) = (0, 0, 0);
        while let Some(transaction) = transactions.next() {
            let (hash, txid) = (transaction.get_tenant_hash(), transaction.get_txid());
            assert!(hashes.contains(hash), "a slice has {hash:?}; expected one in {hashes:?}");
            assert!(
                may_overlap || txid > after_txid,
                "a slice has txid {txid}; expected one above {after_txid}"
            );
            (hashes.first, last_txid) = (hash, last_txid.max(txid));
            let index = self.get_index(hash);
            end += transaction.as_bytes().len();
            record_count += transaction.get_record_count();
            let next_index = transactions.peek().map(|next| self.get_index(next.get_tenant_hash()));
            if next_index != Some(index) || record_count >= MAX_RECORDS_PER_LOCK {
                self.partitions[index].append_slice(slice.slice(start..end), after_txid);
                (start, record_count) = (end, 0);
            }
        }
        assert_eq!(end, slice.len(), "a slice must consist of whole transactions");
        assert!(end == 0 || last_txid > after_txid, "a slice must have a txid above {after_txid}");
        last_txid
    }
}
