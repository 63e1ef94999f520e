//! The versions that save the most disk time for their size, each with the txids at which it is visible.
//!
//! A hit needs neither the tail nor its lock, and touches one set of the table and one row. A batch
//! prefetches both, which the caches of libraries do not allow (journal/row-cache.md).
//!
//! Invariant: of the versions that a replica has appended, none is between a row's `txid` and its
//! `next_txid`. The replica inserts a current row while it holds the lock of the tail from which it took
//! `next_txid`, and lowers `next_txid` after it adds a version to the tail, before that is committed.

mod eviction;
mod ghosts;
mod lazy_array;
mod row;
mod table;
#[cfg(test)]
mod tests;
mod usage;

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use logkv_protocol::Txid;
use parking_lot::Mutex;

use self::eviction::Sweep;
use self::ghosts::GhostTable;
use self::row::Row;
pub(crate) use self::row::compute_row_weight;
use self::table::RowTable;
use self::usage::{MAX_READ_COUNT, UsageScores};
use super::RowKey;
use crate::shard::VisibleVersion;

/// A larger value is not copied under a lock, and is read from a layer in memory as fast as from a row.
pub(crate) const MAX_SMALL_VALUE_BYTES: usize = 16 << 10;
/// A row's header and a typical key.
const ROW_START_BYTES: usize = 128;
/// The table of the smallest rows takes this share of the memory.
const TABLE_SHARE_DIVISOR: u64 = 6;
/// The ghosts then cover about ten times the rows of 1 KiB that fit.
const GHOST_SHARE_DIVISOR: u64 = 96;

pub(crate) struct RowCache {
    table: RowTable,
    ghosts: GhostTable,
    scores: UsageScores,
    capacity_bytes: AtomicU64,
    state: MutableState,
}

/// On cache lines of its own, since every lookup reads the other fields.
#[derive(Default)]
#[repr(align(128))]
struct MutableState {
    /// The weight of the rows.
    row_bytes: AtomicU64,
    row_count: AtomicUsize,
    /// The reads that have missed a full cache.
    miss_count: AtomicU64,
    /// The rows that the sweep has yet to visit because of them.
    due_visit_count: AtomicUsize,
    /// The sets that have been sampled for eviction.
    sample_count: AtomicUsize,
    /// Also held to resize the table, or to prevent that.
    sweep: Mutex<Sweep>,
}

impl RowCache {
    /// Creates a cache whose capacity is 0, and will be at most `max_capacity_bytes`.
    pub fn new(max_capacity_bytes: u64) -> Self {
        Self {
            table: RowTable::new(max_capacity_bytes / TABLE_SHARE_DIVISOR),
            ghosts: GhostTable::new(max_capacity_bytes / GHOST_SHARE_DIVISOR),
            scores: UsageScores::new(),
            capacity_bytes: 0.into(),
            state: MutableState::default(),
        }
    }

    /// Sets the limit of [`Self::get_size`], and evicts the excess.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.capacity_bytes.store(capacity_bytes, Relaxed);
        self.evict_rows(self.get_size().saturating_sub(capacity_bytes), u16::MAX);
        self.maintain_table();
    }

    /// Returns the memory of the rows, the table and the ghosts.
    pub fn get_size(&self) -> u64 {
        self.state.row_bytes.load(Relaxed) + self.table.get_size() + self.ghosts.get_size()
    }

    pub fn get_row_count(&self) -> usize {
        self.state.row_count.load(Relaxed)
    }

    /// Returns how many reads have missed while the cache was full.
    pub fn get_miss_count(&self) -> u64 {
        self.state.miss_count.load(Relaxed)
    }

    /// Loads the rows with `hashes` into the processor's cache, with their values if `has_values`.
    /// Each pass starts the loads that the next one needs.
    pub fn prefetch_rows(&self, hashes: impl Iterator<Item = u64> + Clone, has_values: bool) {
        hashes.clone().for_each(|hash| self.table.prefetch_set(hash));
        let prefetch_candidates = |get_size: fn(&Row) -> usize| {
            for hash in hashes.clone() {
                for (_, row) in self.table.lock_set(hash).iterate_candidates(hash) {
                    row.prefetch_bytes(get_size(row));
                }
            }
        };
        prefetch_candidates(|_| ROW_START_BYTES);
        if has_values {
            // The value of a row that has ended is seldom read.
            prefetch_candidates(|row| match row.get_next_txid() {
                Txid::MAX => row.get_size().min(MAX_SMALL_VALUE_BYTES),
                _ => 0,
            });
        }
    }

    /// Returns the row of `key`, if it is the version at `at`.
    pub fn find_version(&self, key: &RowKey<'_>, at: Txid) -> Option<VisibleVersion> {
        self.read_version(key, at, 1)
    }

    /// Like [`Self::find_version`], and counts as `read_count` reads.
    pub fn read_version(
        &self,
        key: &RowKey<'_>,
        at: Txid,
        read_count: u8,
    ) -> Option<VisibleVersion> {
        self.use_row(key, read_count, |row| row.is_visible(at), Row::clone).map(Row::into_version)
    }

    /// Like [`Self::find_version`] for a small row, without a reference count. Returns whether it called
    /// `use_version`.
    pub fn borrow_version(
        &self,
        key: &RowKey<'_>,
        at: Txid,
        use_version: impl FnOnce(Option<(Txid, &[u8])>),
    ) -> bool {
        let is_selected = |row: &Row| {
            row.is_visible(at) && row.get_value().map_or(0, <[u8]>::len) <= MAX_SMALL_VALUE_BYTES
        };
        let use_row = |row: &Row| use_version(row.get_value().map(|value| (row.get_txid(), value)));
        self.use_row(key, 1, is_selected, use_row).is_some()
    }

    fn use_row<T>(
        &self,
        key: &RowKey<'_>,
        read_count: u8,
        is_selected: impl Fn(&Row) -> bool,
        use_row: impl FnOnce(&Row) -> T,
    ) -> Option<T> {
        let mut ways = self.table.lock_set(key.hash);
        let (way, row) = ways.find_row(key, is_selected)?;
        let output = use_row(row);
        ways.summaries[way].usage.add_reads(read_count);
        Some(output)
    }

    /// Returns whether a row with `hash` has a later version at or below `txid`.
    pub fn has_ended_row(&self, hash: u64, txid: Txid) -> bool {
        let has_ended = |(_, row): (_, &Row)| row.get_hash() == hash && row.get_next_txid() <= txid;
        self.table.lock_set(hash).iterate_candidates(hash).any(has_ended)
    }

    /// Speeds up [`Self::insert_version`].
    pub fn prefetch_offer(&self, hash: u64) {
        self.table.prefetch_set(hash);
        self.ghosts.prefetch_ghost(hash);
    }

    /// Speeds up [`Self::has_ghost`].
    pub fn prefetch_ghost(&self, hash: u64) {
        self.ghosts.prefetch_ghost(hash);
    }

    /// Returns whether a key that may have `hash` has been read, and has no row.
    pub fn has_ghost(&self, hash: u64) -> bool {
        self.ghosts.contains_ghost(hash)
    }

    /// Makes the next row of the key with `hash` start with at least `read_count` reads.
    pub fn raise_ghost_count(&self, hash: u64, read_count: u8) {
        let read_count = self.ghosts.take_count(hash).max(read_count.min(MAX_READ_COUNT));
        self.ghosts.insert_ghost(hash, read_count);
    }

    /// Ends the row of `key` at `txid`, which has a later version and is above `applied_txid`. Returns whether the
    /// row proves that `key` has a value at `applied_txid`.
    pub fn record_version(
        &self,
        key: &RowKey<'_>,
        (txid, is_put): (Txid, bool),
        applied_txid: Txid,
    ) -> bool {
        let ways = self.table.lock_set(key.hash);
        let row = ways.find_row(key, |_| true).map(|(_, row)| row);
        row.inspect(|row| row.record_version(txid, is_put))
            .is_some_and(|row| row.proves_value(applied_txid))
    }

    /// Counts `read_count` reads of `key`, and offers `version`, which is visible below `next_txid`, as its
    /// only row.
    pub fn insert_version(
        &self,
        key: &RowKey<'_>,
        version: &VisibleVersion,
        next_txid: Txid,
        read_count: u8,
    ) {
        self.offer_row(key, (version, next_txid), read_count, |_| true);
    }

    /// Counts a read, and offers `version`, which is visible through the committed txid `at`, beside the other
    /// rows of `key`.
    pub fn insert_past_version(&self, key: &RowKey<'_>, version: &VisibleVersion, at: Txid) {
        self.offer_row(key, (version, Txid(at.0 + 1)), 1, |row| row.get_txid() == version.0);
    }

    /// Calls `visit_key` under a lock, with the key and the read count of each row whose count `is_selected` and
    /// whose key has not been deleted. A concurrent change may make it skip or repeat a row.
    pub fn visit_live_keys(
        &self,
        is_selected: impl Fn(u8) -> bool,
        mut visit_key: impl FnMut(RowKey<'_>, u8),
    ) {
        for index in 0..self.table.get_set_count() {
            let ways = self.table.lock_set_at(index);
            for (row, summary) in ways.rows.iter().zip(ways.summaries) {
                let read_count = summary.usage.get_read_count();
                if let Some(row) = row
                    .as_ref()
                    .filter(|row| is_selected(read_count) && row.proves_value(Txid::MAX))
                {
                    visit_key(row.get_key(), read_count);
                }
            }
        }
    }

    /// Removes the rows of each tenant whose stored name `is_removed`.
    pub fn remove_tenants(&self, is_removed: impl Fn(&str) -> bool) {
        let _sweep = self.state.sweep.lock();
        for index in 0..self.table.get_set_count() {
            for row in &mut self.table.lock_set_at(index).rows {
                if let Some(row) = row.take_if(|row| is_removed(row.get_key().tenant)) {
                    self.release_row(row);
                }
            }
        }
    }
}
