//! The versions that are read most often, each with the txids at which it is visible.
//!
//! A hit needs neither the tail nor its lock, and touches one set of the table and one row. A batch
//! prefetches both, which the caches of libraries do not allow (journal/row-cache.md).
//!
//! Invariant: of the versions that a replica has appended, none is between a row's `txid` and its
//! `next_txid`. The replica inserts a current row while it holds the lock of the tail from which it took
//! `next_txid`, and lowers `next_txid` after it adds a version to the tail, before that is committed.
//!
//! A row earns *credits* when it is read, and pays for its size whenever eviction passes it. A way without
//! a row is a *ghost*, which collects the credits of a key's misses. A full cache admits a row only if
//! those pay for one pass.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use bytes::{Buf, Bytes};
use logkv_protocol::Txid;
use logkv_runtime::{prefetch_memory, prefetch_value};
use parking_lot::Mutex;
use triomphe::ThinArc;

use super::RowKey;
use crate::shard::VisibleVersion;

/// A larger value is read from its layer, at a cost that is small beside that of sending it.
const MAX_VALUE_BYTES: usize = 16 << 10;
/// A set then fills one cache line.
const WAY_COUNT: usize = 5;
/// The table has a way for each row of this size, and a row pays a credit for each multiple of it.
const SMALL_ROW_BYTES: u64 = 256;
/// Fewer credits reach a slightly higher hit ratio, but take longer to follow a change of the traffic.
const CREDITS_PER_READ: u8 = 4;
/// The cache is full with less than this share free, so that one eviction does not suspend the admission.
const FREE_SHARE_DIVISOR: u64 = 64;
/// Sets are allocated in groups when they are first used, so an idle node has none.
const SETS_PER_GROUP: usize = 1024;

struct RowHeader {
    seed: u64,
    /// The txid of the version, or for an absent key one from which it is known to be absent.
    txid: Txid,
    /// The txid of the key's next version. It changes under the set's lock.
    next_txid: AtomicU64,
    key_length: u16,
    has_value: bool,
}

/// The header, the encoded key and the value, in one allocation.
#[derive(Clone)]
struct Row(ThinArc<RowHeader, u8>);

impl Row {
    fn get_header(&self) -> &RowHeader {
        &self.0.header.header
    }

    fn matches(&self, key: &RowKey<'_>) -> bool {
        let RowHeader { seed, key_length, .. } = *self.get_header();
        seed == key.seed && key.matches(&self.0.slice[..usize::from(key_length)])
    }

    fn get_weight(&self) -> u64 {
        compute_weight(self.0.slice.len())
    }

    fn into_version(self) -> VisibleVersion {
        let RowHeader { txid, key_length, has_value, .. } = *self.get_header();
        let value = has_value.then(|| {
            let mut bytes = Bytes::from_owner(self);
            bytes.advance(usize::from(key_length));
            bytes
        });
        (txid, value)
    }
}

/// Returns the memory of a row with `length` bytes of key and value. The allocator rounds a size up by an
/// eighth on average.
fn compute_weight(length: usize) -> u64 {
    (size_of::<([usize; 2], RowHeader)>() + length) as u64 * 9 / 8
}

/// Returns the credits that a pass of the eviction takes from a row with `weight`.
fn compute_cost(weight: u64) -> u8 {
    weight.div_ceil(SMALL_ROW_BYTES).try_into().unwrap_or(u8::MAX)
}

impl AsRef<[u8]> for Row {
    fn as_ref(&self) -> &[u8] {
        &self.0.slice
    }
}

#[derive(Default)]
struct Ways {
    rows: [Option<Row>; WAY_COUNT],
    /// The low byte of the hash of each row or ghost.
    tags: [u8; WAY_COUNT],
    credits: [u8; WAY_COUNT],
    /// Ways with equal credits are replaced in turn, from this one.
    next_way: u8,
}

impl Ways {
    /// Returns the rows that may have `hash`, without touching them.
    fn iterate_candidates(&self, hash: u64) -> impl Iterator<Item = (usize, &Row)> {
        let ways = (0..WAY_COUNT).filter(move |way| self.tags[*way] == hash as u8);
        ways.filter_map(|way| Some((way, self.rows[way].as_ref()?)))
    }

    fn find_row(
        &self,
        key: &RowKey<'_>,
        is_selected: impl Fn(&RowHeader) -> bool,
    ) -> Option<(usize, &Row)> {
        let mut candidates = self.iterate_candidates(key.hash);
        candidates.find(|(_, row)| is_selected(row.get_header()) && row.matches(key))
    }

    fn record_read(&mut self, way: usize) {
        self.credits[way] = self.credits[way].saturating_add(CREDITS_PER_READ);
    }

    /// Returns the way of the ghost of `hash`, and the row that a new ghost replaced.
    fn record_miss(&mut self, hash: u64) -> (usize, Option<Row>) {
        let is_ghost = |way: &usize| self.rows[*way].is_none() && self.tags[*way] == hash as u8;
        if let Some(way) = (0..WAY_COUNT).find(is_ghost) {
            self.record_read(way);
            return (way, None);
        }
        let way = (0..WAY_COUNT)
            .map(|offset| (offset + usize::from(self.next_way)) % WAY_COUNT)
            .min_by_key(|way| (self.rows[*way].is_some(), self.credits[*way]))
            .expect("a set has ways");
        (self.tags[way], self.credits[way], self.next_way) = (hash as u8, 0, way as u8 + 1);
        if self.rows[way].is_some() {
            // Small rows fill the table before the capacity, so that no pass takes their credits.
            self.credits = self.credits.map(|credits| credits.saturating_sub(1));
        }
        (way, self.rows[way].take())
    }
}

#[derive(Default)]
#[repr(align(64))]
struct Set(Mutex<Ways>);

/// A set-associative table. It stays within its capacity by a generalized CLOCK algorithm.
pub(crate) struct RowCache {
    groups: Box<[OnceLock<Box<[Set]>>]>,
    set_count: usize,
    /// Without the table.
    capacity_bytes: AtomicU64,
    counters: Counters,
}

/// On a cache line of their own, since every lookup reads the other fields.
#[derive(Default)]
#[repr(align(64))]
struct Counters {
    size_bytes: AtomicU64,
    /// The set that eviction visits next.
    clock_index: AtomicUsize,
}

impl RowCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let set_count = (capacity_bytes / SMALL_ROW_BYTES) as usize / WAY_COUNT + 1;
        let cache = Self {
            groups: (0..set_count.div_ceil(SETS_PER_GROUP)).map(|_| OnceLock::new()).collect(),
            capacity_bytes: 0.into(),
            counters: Counters::default(),
            set_count,
        };
        cache.set_capacity(capacity_bytes);
        cache
    }

    /// The table keeps its size.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        let table_bytes = (self.set_count * size_of::<Set>()) as u64;
        self.capacity_bytes.store(capacity_bytes.saturating_sub(table_bytes), Relaxed);
        self.evict_rows();
    }

    pub fn get_size(&self) -> u64 {
        self.counters.size_bytes.load(Relaxed)
    }

    fn get_set_index(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.set_count as u128) >> 64) as usize
    }

    fn get_set(&self, index: usize) -> Option<&Mutex<Ways>> {
        Some(&self.groups[index / SETS_PER_GROUP].get()?[index % SETS_PER_GROUP].0)
    }

    fn find_set(&self, hash: u64) -> Option<&Mutex<Ways>> {
        self.get_set(self.get_set_index(hash))
    }

    /// Loads the rows with `hashes` into the processor's cache, with their values if `has_values`.
    /// Each pass starts the loads that the next one needs.
    pub fn prefetch_rows(&self, hashes: impl Iterator<Item = u64> + Clone, has_values: bool) {
        let sets = hashes.filter_map(|hash| Some((self.find_set(hash)?, hash)));
        sets.clone().for_each(|(set, _)| prefetch_value(set));
        let prefetch_candidates = |get_size: fn(&Row) -> usize| {
            for (set, hash) in sets.clone() {
                for (_, row) in set.lock().iterate_candidates(hash) {
                    prefetch_memory(row.0.heap_ptr(), get_size(row));
                }
            }
        };
        prefetch_candidates(|_| 2 * size_of::<Set>());
        if has_values {
            // The value of a row that has ended is seldom read.
            prefetch_candidates(|row| match Txid(row.get_header().next_txid.load(Relaxed)) {
                Txid::MAX => size_of_val(&*row.0),
                _ => 0,
            });
        }
    }

    /// Returns the row of `key`, if it is the version at `at`.
    pub fn find_version(&self, key: &RowKey<'_>, at: Txid) -> Option<VisibleVersion> {
        self.use_row(key, at, Row::clone).map(Row::into_version)
    }

    /// Like [`Self::find_version`], without a reference count. Returns whether it called `use_version`.
    pub fn borrow_version(
        &self,
        key: &RowKey<'_>,
        at: Txid,
        use_version: impl FnOnce(Option<(Txid, &[u8])>),
    ) -> bool {
        let use_row = |row: &Row| {
            let RowHeader { txid, key_length, has_value, .. } = *row.get_header();
            use_version(has_value.then(|| (txid, &row.0.slice[usize::from(key_length)..])));
        };
        self.use_row(key, at, use_row).is_some()
    }

    fn use_row<T>(&self, key: &RowKey<'_>, at: Txid, use_row: impl FnOnce(&Row) -> T) -> Option<T> {
        let mut ways = self.find_set(key.hash)?.lock();
        let is_visible =
            |header: &RowHeader| (header.txid.0..header.next_txid.load(Relaxed)).contains(&at.0);
        let (way, row) = ways.find_row(key, is_visible)?;
        let output = use_row(row);
        ways.record_read(way);
        Some(output)
    }

    /// Returns whether a row that may have `hash` has a later version at or below `txid`.
    pub fn has_ended_row(&self, hash: u64, txid: Txid) -> bool {
        let has_ended = |(_, row): (_, &Row)| row.get_header().next_txid.load(Relaxed) <= txid.0;
        self.find_set(hash).is_some_and(|set| set.lock().iterate_candidates(hash).any(has_ended))
    }

    /// Ends the row of `key` at `txid`, which has a later version.
    pub fn record_version(&self, key: &RowKey<'_>, txid: Txid) {
        let Some(set) = self.find_set(key.hash) else { return };
        if let Some((_, row)) = set.lock().find_row(key, |_| true) {
            row.get_header().next_txid.fetch_min(txid.0, Relaxed);
        }
    }

    /// Offers `version`, which is visible below `next_txid`, as the only row of `key`.
    pub fn insert_version(&self, key: &RowKey<'_>, version: &VisibleVersion, next_txid: Txid) {
        self.insert_row(key, version, next_txid, |_| true);
    }

    /// Offers `version`, which is visible through the committed txid `at`, beside the other rows of `key`.
    pub fn insert_past_version(&self, key: &RowKey<'_>, version: &VisibleVersion, at: Txid) {
        self.insert_row(key, version, Txid(at.0 + 1), |header| header.txid == version.0);
    }

    fn insert_row(
        &self,
        key: &RowKey<'_>,
        (txid, value): &VisibleVersion,
        next_txid: Txid,
        is_replaced: impl Fn(&RowHeader) -> bool,
    ) {
        let suffix = value.as_deref().unwrap_or_default();
        if suffix.len() > MAX_VALUE_BYTES {
            return;
        }
        let (encoded_key, index) = (key.encode(), self.get_set_index(key.hash));
        let weight = compute_weight(encoded_key.len() + suffix.len());
        let create_group =
            || (0..SETS_PER_GROUP.min(self.set_count)).map(|_| Set::default()).collect();
        let group = self.groups[index / SETS_PER_GROUP].get_or_init(create_group);
        let mut ways = group[index % SETS_PER_GROUP].0.lock();
        let way = match ways.find_row(key, is_replaced) {
            Some((way, _)) => way,
            None => {
                let (way, evicted) = ways.record_miss(key.hash);
                self.release_row(evicted);
                let capacity_bytes = self.capacity_bytes.load(Relaxed);
                let limit_bytes = capacity_bytes - capacity_bytes / FREE_SHARE_DIVISOR;
                if self.get_size() + weight > limit_bytes
                    && ways.credits[way] < compute_cost(weight)
                {
                    return;
                }
                way
            }
        };
        let header = RowHeader {
            seed: key.seed,
            txid: *txid,
            next_txid: next_txid.0.into(),
            key_length: encoded_key.len() as u16,
            has_value: value.is_some(),
        };
        let row = Row(ThinArc::from_header_and_slice(header, &[&encoded_key, suffix].concat()));
        // Adding first keeps the counter from going below zero.
        self.counters.size_bytes.fetch_add(weight, Relaxed);
        let previous = ways.rows[way].replace(row);
        drop(ways);
        self.release_row(previous);
        self.evict_rows();
    }

    /// Removes the rows of each tenant whose stored name `is_removed`.
    pub fn remove_tenants(&self, is_removed: impl Fn(&str) -> bool) {
        for set in (0..self.set_count).filter_map(|index| self.get_set(index)) {
            for row in &mut set.lock().rows {
                let is_match =
                    |row: &mut Row| is_removed(RowKey::decode(0, 0, &row.0.slice).tenant);
                self.release_row(row.take_if(is_match));
            }
        }
    }

    fn release_row(&self, row: Option<Row>) {
        if let Some(row) = row {
            self.counters.size_bytes.fetch_sub(row.get_weight(), Relaxed);
        }
    }

    /// Removes the rows that cannot pay for a pass, until the rest are within the capacity.
    fn evict_rows(&self) {
        while self.get_size() > self.capacity_bytes.load(Relaxed) {
            let index = self.counters.clock_index.fetch_add(1, Relaxed) % self.set_count;
            let Some(set) = self.get_set(index) else { continue };
            let Ways { rows, credits, .. } = &mut *set.lock();
            for (row, credits) in rows.iter_mut().zip(credits) {
                match row.as_ref().map(|row| compute_cost(row.get_weight())) {
                    None => *credits /= 2,
                    Some(cost) if cost <= *credits => *credits -= cost,
                    Some(_) => self.release_row(row.take()),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::Tenant;

    use super::*;

    fn create_key(seed: u64, key: &[u8]) -> RowKey<'_> {
        RowKey::new(seed, Tenant::parse("acme").unwrap(), key)
    }

    #[test]
    fn row_is_visible_from_its_txid_until_the_next_version() {
        let (cache, key) = (RowCache::new(1 << 20), create_key(1, b"a"));
        let version = (Txid(5), Some(Bytes::from("five")));
        cache.insert_version(&key, &version, Txid::MAX);
        cache.record_version(&key, Txid(9));
        cache.record_version(&key, Txid(12));
        let found = [4, 5, 8, 9, 12].map(|at| cache.find_version(&key, Txid(at)));
        assert_eq!(found, [None, Some(version.clone()), Some(version), None, None]);
        assert_eq!(cache.find_version(&RowKey { seed: 2, ..key }, Txid(5)), None);
        assert_eq!(cache.find_version(&RowKey { key: b"b", ..key }, Txid(5)), None);
    }

    #[test]
    fn removal_of_a_tenant_frees_only_its_rows() {
        let (cache, key) = (RowCache::new(1 << 20), create_key(1, b"a"));
        let (successor_key, version) = (RowKey { tenant: "acme.1", ..key }, (Txid(5), None));
        cache.insert_version(&successor_key, &version, Txid::MAX);
        let size_bytes = cache.get_size();
        cache.insert_version(&key, &version, Txid::MAX);
        cache.remove_tenants(|name| name == "acme");
        let found = [key, successor_key].map(|key| cache.find_version(&key, Txid(5)).is_some());
        assert_eq!((found, cache.get_size()), ([false, true], size_bytes));
    }

    #[test]
    fn past_rows_of_one_key_answer_only_the_txids_that_reads_have_covered() {
        let (cache, key) = (RowCache::new(1 << 20), create_key(1, b"a"));
        for (txid, at) in [(2, 3), (6, 6), (2, 4)] {
            cache.insert_past_version(&key, &(Txid(txid), None), Txid(at));
        }
        let find_txid = |at| cache.find_version(&key, Txid(at)).map_or(0, |(txid, _)| txid.0);
        assert_eq!([1, 2, 3, 4, 5, 6, 7].map(find_txid), [0, 2, 2, 2, 0, 6, 0]);
    }

    #[test]
    fn frequent_keys_survive_single_reads_and_are_replaced_by_new_frequent_keys() {
        for value_size_bytes in [16, 1000] {
            let cache = RowCache::new(1 << 20);
            let version = (Txid(1), Some(vec![7; value_size_bytes].into()));
            let read_key = |index: &u32| {
                let bytes = index.to_le_bytes();
                let is_hit = cache.find_version(&create_key(1, &bytes), Txid(1)).is_some();
                if !is_hit {
                    cache.insert_version(&create_key(1, &bytes), &version, Txid::MAX);
                }
                is_hit
            };
            let mut single_reads = 1_000_000..;
            for first_index in (0..6000).step_by(600) {
                let mut hit_count = 0;
                for _ in 0..100 {
                    assert_eq!(single_reads.by_ref().take(1000).filter(read_key).count(), 0);
                    hit_count = (first_index..first_index + 600).filter(read_key).count();
                }
                assert!(
                    hit_count > 580,
                    "{hit_count} hits from {first_index}, {value_size_bytes} B"
                );
            }
        }
    }

    #[test]
    fn eviction_keeps_the_capacity_and_a_row_that_is_read() {
        assert_eq!(size_of::<Set>(), 64);
        for value_size_bytes in [0, 1000, MAX_VALUE_BYTES] {
            let (cache, hot_key) = (RowCache::new(1 << 20), create_key(1, b"hot"));
            let version = (Txid(1), Some(vec![7; value_size_bytes].into()));
            cache.insert_version(&hot_key, &version, Txid::MAX);
            for index in 0..20_000u32 {
                assert!(cache.find_version(&hot_key, Txid(1)).is_some(), "after {index} rows");
                cache.insert_version(&create_key(1, &index.to_le_bytes()), &version, Txid::MAX);
                assert!(cache.get_size() <= 1 << 20);
            }
        }
    }
}
