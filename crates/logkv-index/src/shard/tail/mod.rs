//! The transactions above the watermark, indexed in memory.
//!
//! Slices may be indexed before they are committed. Versions above the committed txid
//! are invisible to every read, so a commit changes nothing here. Values stay in the slices. A hash
//! table serves gets, and a sorted set per tenant serves scans.

mod indexing;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, Range, Sub};
use std::sync::Arc;

use bytes::Bytes;
use logkv_log::record::{TransactionView, iterate_transactions};
use logkv_log::timer::{Timer, TimerTenant};
use logkv_protocol::{Tenant, Timestamp, Txid};
use logkv_runtime::{PrefetchTable, prefetch_value};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::indexing::Removal;
use super::dead_ranges::{DeadRange, DeadRanges};
use crate::layer::{SortKey, parse_sort_key};
use crate::memory::{OrderedKey, RowKey};
use crate::{Direction, NewTimers};

/// More would exceed the misses that a processor can have in flight.
const MAX_PREFETCHED_KEYS: usize = 16;

/// Bytes of one slice, which is named by its wrapping sequence number.
#[derive(Clone, Copy, Debug)]
struct SliceRange {
    slice_number: u32,
    offset: u32,
    length: u32,
}

#[derive(Clone, Copy, Debug)]
struct TailVersion {
    txid: Txid,
    /// `None` for a delete.
    value: Option<SliceRange>,
}

struct TailKey {
    /// See [`Tail::compute_tenant_hash`].
    tenant_hash: u64,
    /// See [`RowKey::encode`].
    encoded_key: Arc<[u8]>,
    /// Invariant: not empty, and in txid order.
    versions: SmallVec<[TailVersion; 1]>,
}

impl TailKey {
    fn count_visible_versions(&self, at: Txid) -> usize {
        match self.versions.last() {
            Some(newest) if newest.txid > at => count_through(&self.versions, at),
            _ => self.versions.len(),
        }
    }
}

struct TenantTail {
    /// The stored name. A typical one is prefetched with the table's slot.
    name: SmallVec<[u8; 40]>,
    encoded_keys: BTreeSet<OrderedKey>,
    /// In txid order.
    transactions: VecDeque<(Txid, SliceRange)>,
}

/// Sums over consecutive slices.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct TailSize {
    pub record_count: u64,
    pub size_bytes: u64,
    /// An upper bound on the bytes that the index copies. It includes the unindexed slices, since any read can
    /// index those.
    pub key_bytes: u64,
}

impl TailSize {
    /// Applies `combine` to each field of both.
    pub fn combine_with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            record_count: combine(self.record_count, other.record_count),
            size_bytes: combine(self.size_bytes, other.size_bytes),
            key_bytes: combine(self.key_bytes, other.key_bytes),
        }
    }
}

pub(crate) struct TailSlice {
    pub bytes: Bytes,
    /// It orders the slice only against the ends of segments, since one segment's slices are in hash order.
    pub last_txid: Txid,
    record_count: u64,
    /// [`Tail::appended_size`] before this slice.
    preceding_size: TailSize,
    /// The hash of each record's key, once the slice is indexed. `bytes` have left the processor's
    /// cache when it is trimmed, and each record in them would be a dependent miss.
    pub key_hashes: SmallVec<[u64; 6]>,
}

impl TailSlice {
    /// Returns the commit time of the slice's segment.
    pub fn get_commit_time(&self) -> Timestamp {
        let view = iterate_transactions(&self.bytes).flatten().next();
        view.expect("a slice of the tail has a record").get_commit_time()
    }
}

pub(crate) struct Tail {
    seed: u64,
    /// In log order.
    slices: VecDeque<TailSlice>,
    first_slice_number: u32,
    /// `keys` and `tenants` describe this many of the first slices.
    indexed_slice_count: usize,
    unindexed_record_count: u64,
    /// Of every slice that was appended and not discarded.
    appended_size: TailSize,
    /// By [`RowKey::hash`].
    keys: PrefetchTable<TailKey>,
    /// By [`Self::compute_tenant_hash`].
    tenants: PrefetchTable<TenantTail>,
    pub dead_ranges: DeadRanges,
    /// By tenant, since they were last taken.
    pub new_timers: BTreeMap<String, NewTimers>,
}

/// A key's newest version at some txid: its txid, and its value unless it is a delete.
pub(crate) type VisibleVersion = (Txid, Option<Bytes>);

fn count_through(versions: &[TailVersion], txid: Txid) -> usize {
    versions.partition_point(|version| version.txid <= txid)
}

impl Tail {
    /// Creates a tail for the keys that are hashed with `seed`.
    pub fn new(seed: u64) -> Self {
        let (slices, first_slice_number, keys, tenants, dead_ranges) = Default::default();
        let (indexed_slice_count, unindexed_record_count) = (0, 0);
        Self {
            seed,
            slices,
            first_slice_number,
            indexed_slice_count,
            unindexed_record_count,
            appended_size: TailSize::default(),
            keys,
            tenants,
            dead_ranges,
            new_timers: BTreeMap::new(),
        }
    }

    /// Returns the slices in `(after, through]`, both of which are ends of segments.
    pub fn iterate_slices(&self, after: Txid, through: Txid) -> impl Iterator<Item = &TailSlice> {
        let start = self.slices.partition_point(|slice| slice.last_txid <= after);
        self.slices.range(start..).take_while(move |slice| slice.last_txid <= through)
    }

    /// Returns the size of [`Self::iterate_slices`], without visiting each.
    pub fn measure_slices(&self, after: Txid, through: Txid) -> TailSize {
        let [start, end] = [after, after.max(through)].map(|txid| {
            let next_slice = self.iterate_slices(txid, Txid::MAX).next();
            next_slice.map_or(self.appended_size, |slice| slice.preceding_size)
        });
        end.combine_with(start, u64::sub)
    }

    pub fn iterate_tenants(&self) -> impl Iterator<Item = &str> {
        let names = self.tenants.iterate_items().map(|(_, item)| str::from_utf8(&item.name));
        names.map(|name| name.expect("a name is copied from a string"))
    }

    /// Unlike a [`Tenant`]'s own hash, it has a random seed, and differs between incarnations.
    fn compute_tenant_hash(&self, name: &str) -> u64 {
        xxh3_64_with_seed(name.as_bytes(), self.seed)
    }

    fn find_tenant(&self, name: &str) -> Option<&TenantTail> {
        self.tenants
            .find_item(self.compute_tenant_hash(name), |item| *item.name == *name.as_bytes())
    }

    fn find_key(&self, key: &RowKey<'_>) -> Option<&TailKey> {
        self.keys.find_item(key.hash, |item| key.matches(&item.encoded_key))
    }

    /// Returns the records that lookups do not find until [`Self::index_slices`].
    pub(super) fn get_unindexed_record_count(&self) -> u64 {
        self.unindexed_record_count
    }

    /// Adds a slice of a segment that ends above `after_txid`, without indexing it.
    pub(super) fn append_slice(&mut self, bytes: Bytes, after_txid: Txid) {
        let (mut last_txid, mut record_count) = (Txid(after_txid.0 + 1), 0);
        let preceding_size = self.appended_size;
        for view in iterate_transactions(&bytes).flatten() {
            let (tenant, txid) = (view.get_tenant(), view.get_txid());
            for change in view.iterate_changes() {
                self.appended_size.key_bytes += change.key.len() as u64;
                if change.value.is_some() {
                    self.dead_ranges.remove_key(tenant, change.key);
                }
            }
            if view.has_timers() {
                self.record_new_timers(view);
            }
            record_count += view.get_record_count() as u64;
            last_txid = last_txid.max(txid);
        }
        if record_count > 0 {
            self.unindexed_record_count += record_count;
            self.appended_size.record_count += record_count;
            self.appended_size.size_bytes += bytes.len() as u64;
            self.slices.push_back(TailSlice {
                bytes,
                last_txid,
                record_count,
                preceding_size,
                key_hashes: SmallVec::new(),
            });
        }
    }

    fn record_new_timers(&mut self, view: TransactionView<'_>) {
        let (owner, last_txid) = (view.get_tenant(), view.get_txid());
        let timer_tenant = TimerTenant::new(owner);
        for (key, value) in view.iterate_timer_changes() {
            self.appended_size.key_bytes += key.len() as u64;
            if value.is_none() {
                continue;
            }
            self.dead_ranges.remove_key(timer_tenant.as_tenant(), key.as_bytes());
            let Some(Timer { time: first_time, .. }) = Timer::decode(&key) else { continue };
            let timers = NewTimers { first_time, last_txid };
            self.new_timers.entry(owner.name.into()).or_insert(timers).merge_with(timers);
        }
    }

    /// Removes the slices above `txid`, which is the end of a segment.
    pub fn discard_after(&mut self, txid: Txid) {
        while let Some(slice) = self.slices.pop_back_if(|slice| slice.last_txid > txid) {
            let is_indexed = self.indexed_slice_count > self.slices.len();
            self.appended_size = slice.preceding_size;
            self.remove_slice(&slice, is_indexed, Removal::After(txid));
        }
    }

    /// Removes and returns the first slice, if it is at or below `watermark`.
    pub fn pop_flushed_slice(&mut self, watermark: Txid) -> Option<TailSlice> {
        let slice = self.slices.pop_front_if(|slice| slice.last_txid <= watermark)?;
        self.first_slice_number = self.first_slice_number.wrapping_add(1);
        self.remove_slice(&slice, self.indexed_slice_count > 0, Removal::Through(watermark));
        Some(slice)
    }

    fn find_key_by_hash(&self, hash: u64) -> Option<&TailKey> {
        self.keys.find_item(hash, |_| true)
    }

    /// Returns a key that has `hash`.
    pub fn find_row_key(&self, hash: u64) -> Option<RowKey<'_>> {
        Some(RowKey::decode(hash, &self.find_key_by_hash(hash)?.encoded_key))
    }

    pub fn find_version(&self, key: &RowKey<'_>, at: Txid) -> Option<VisibleVersion> {
        self.find_versions_around(key, at).0
    }

    /// Returns the version of `key` at `at`, and the txid of the one after it or [`Txid::MAX`].
    pub fn find_versions_around(
        &self,
        key: &RowKey<'_>,
        at: Txid,
    ) -> (Option<VisibleVersion>, Txid) {
        let item = self.find_key(key);
        let versions = item.map_or(&[][..], |item| &item.versions);
        let count = item.map_or(0, |item| item.count_visible_versions(at));
        let convert_version = |version: &TailVersion| {
            (version.txid, version.value.map(|range| self.get_bytes(range)))
        };
        let next_txid = versions.get(count).map_or(Txid::MAX, |next| next.txid);
        (versions[..count].last().map(convert_version), next_txid)
    }

    /// Speeds up the next lookup of the key with `hash`, also that of [`Self::prefetch_version`].
    pub fn prefetch_key(&self, hash: u64) {
        self.keys.prefetch_slots(hash);
    }

    /// Speeds up the lookups of the first few of a tenant's `keys`, which are from [`Self::iterate_keys`].
    pub fn prefetch_keys<'a>(&self, tenant: Tenant<'_>, keys: impl Iterator<Item = &'a [u8]>) {
        let keys: SmallVec<[_; MAX_PREFETCHED_KEYS]> =
            keys.take(MAX_PREFETCHED_KEYS).inspect(|key| prefetch_value(*key)).collect();
        keys.iter().for_each(|key| self.prefetch_key(RowKey::new(self.seed, tenant, key).hash));
    }

    /// Starts loading the key with `hash` and its value at `at`, and returns whether there is such a key.
    pub fn prefetch_version(&self, hash: u64, at: Txid) -> bool {
        let Some(item) = self.find_key_by_hash(hash) else { return false };
        prefetch_value(&*item.encoded_key);
        let version = item.versions[..item.count_visible_versions(at)].last();
        if let Some(range) = version.and_then(|version| version.value) {
            let (slice, range) = self.locate_bytes(range);
            prefetch_value(&slice[range]);
        }
        true
    }

    /// Returns a tenant's keys from the boundary `start` on.
    pub fn iterate_keys(
        &self,
        tenant: Tenant<'_>,
        start: &[u8],
        direction: Direction,
    ) -> impl Iterator<Item = &[u8]> + Clone {
        let keys = self.find_tenant(tenant.name).map(|tenant_tail| {
            let start = OrderedKey::from_row_key(&RowKey::new(self.seed, tenant, start));
            direction.order_items(tenant_tail.encoded_keys.range(match direction {
                Direction::Forward => (Bound::Included(start), Bound::Unbounded),
                Direction::Reverse => (Bound::Unbounded, Bound::Excluded(start)),
            }))
        });
        let key_offset = tenant.name.len() + 1;
        keys.into_iter().flatten().map(move |key| &key.encoded_key[key_offset..])
    }

    /// Returns whether `key` has a version with a value above `txid`.
    pub fn has_put_after(&self, tenant: Tenant<'_>, key: &[u8], txid: Txid) -> bool {
        let item = self.find_key(&RowKey::new(self.seed, tenant, key));
        let versions = item.iter().flat_map(|item| item.versions.iter().rev());
        versions.take_while(|version| version.txid > txid).any(|version| version.value.is_some())
    }

    /// Records `range`, which a scan found at or above `watermark`, up to its first key that was put since.
    pub fn record_dead_range(
        &mut self,
        tenant: Tenant<'_>,
        start: &[u8],
        mut range: DeadRange,
        watermark: Txid,
    ) {
        let end = parse_sort_key(&range.end).1;
        let put_key = self
            .iterate_keys(tenant, start, Direction::Forward)
            .take_while(|key| *key < end)
            .find(|key| self.has_put_after(tenant, key, range.txid));
        if let Some(key) = put_key {
            (range.end, range.is_unfinished) = (SortKey::new(tenant, key), false);
        }
        self.dead_ranges.insert_range(SortKey::new(tenant, start), range, watermark);
    }

    pub fn get_key_count(&self, tenant: &str) -> usize {
        self.find_tenant(tenant).map_or(0, |tenant_tail| tenant_tail.encoded_keys.len())
    }

    /// Returns the highest txid of a tenant, up to `at`.
    pub fn find_last_txid(&self, tenant: &str, at: Txid) -> Option<Txid> {
        let transactions = self.find_tenant(tenant)?.transactions.iter();
        transactions.rev().map(|(txid, _)| *txid).find(|txid| *txid <= at)
    }

    /// Returns a tenant's encoded transactions in `(after, through]`, in txid order.
    pub fn iterate_transactions(
        &self,
        tenant: &str,
        (after, through): (Txid, Txid),
    ) -> impl DoubleEndedIterator<Item = (Txid, Bytes)> {
        let transactions = self.find_tenant(tenant).map(|TenantTail { transactions, .. }| {
            let find_end = |last: Txid| transactions.partition_point(|(txid, _)| *txid <= last);
            transactions.range(find_end(after)..find_end(through.max(after)))
        });
        transactions.into_iter().flatten().map(|(txid, range)| (*txid, self.get_bytes(*range)))
    }

    fn get_bytes(&self, range: SliceRange) -> Bytes {
        let (slice, range) = self.locate_bytes(range);
        slice.slice(range)
    }

    fn locate_bytes(&self, range: SliceRange) -> (&Bytes, Range<usize>) {
        let SliceRange { slice_number, offset, length } = range;
        let slice = &self.slices[slice_number.wrapping_sub(self.first_slice_number) as usize];
        (&slice.bytes, offset as usize..(offset + length) as usize)
    }
}
