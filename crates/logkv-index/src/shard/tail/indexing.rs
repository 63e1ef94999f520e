//! Adds slices to the tail's tables, and removes them.
//!
//! Every table entry has left the processor's cache by its next use. So each step first prefetches the slots of a
//! whole slice, then what those point to, and only then changes them.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use logkv_log::record::{TransactionView, iterate_transactions};
use logkv_log::timer::TimerTenant;
use logkv_protocol::{Tenant, Txid};
use logkv_runtime::prefetch_value;
use smallvec::SmallVec;

use super::{SliceRange, Tail, TailKey, TailSlice, TailVersion, TenantTail, count_through};
use crate::memory::{OrderedKey, RowKey};

/// A slice of small transactions has at most this many.
type Hashes = SmallVec<[u64; 16]>;

/// The versions that [`Tail::remove_versions`] removes.
#[derive(Clone, Copy)]
pub(super) enum Removal {
    Through(Txid),
    After(Txid),
}

impl Removal {
    /// Returns the indexes to remove from `length` items, given how to count those up to a txid.
    fn get_range(self, length: usize, count_through: impl Fn(Txid) -> usize) -> Range<usize> {
        match self {
            Self::Through(txid) => 0..count_through(txid),
            Self::After(txid) => count_through(txid)..length,
        }
    }
}

impl Tail {
    pub(in crate::shard) fn index_slices(&mut self) {
        self.index_oldest_slices(0);
    }

    /// Indexes slices until at most `max_record_count` records are not indexed.
    pub(in crate::shard) fn index_oldest_slices(&mut self, max_record_count: u64) {
        let mut slices = std::mem::take(&mut self.slices);
        while self.unindexed_record_count > max_record_count {
            let index = self.indexed_slice_count;
            let TailSlice { bytes, key_hashes, record_count, .. } = &mut slices[index];
            self.indexed_slice_count += 1;
            self.unindexed_record_count -= *record_count;
            let slice_number = self.first_slice_number.wrapping_add(index as u32);
            let locate = |part: &[u8]| SliceRange {
                slice_number,
                offset: (part.as_ptr().addr() - bytes.as_ptr().addr()) as u32,
                length: part.len() as u32,
            };
            self.prefetch_additions(bytes);
            iterate_transactions(bytes)
                .flatten()
                .for_each(|view| self.add_transaction(view, locate, key_hashes));
        }
        self.slices = slices;
    }

    fn prefetch_additions(&self, slice: &[u8]) {
        let (mut tenant_hashes, mut key_hashes) = (Hashes::new(), Hashes::new());
        for view in iterate_transactions(slice).flatten() {
            let tenant = view.get_tenant();
            let changes = view.iterate_changes();
            tenant_hashes.push(self.compute_tenant_hash(tenant.name));
            key_hashes
                .extend(changes.map(|change| RowKey::new(self.seed, tenant, change.key).hash));
        }
        tenant_hashes.iter().for_each(|hash| self.tenants.prefetch_slots(*hash));
        key_hashes.iter().for_each(|hash| self.keys.prefetch_slots(*hash));
        for tenant in
            tenant_hashes.iter().filter_map(|hash| self.tenants.find_item(*hash, |_| true))
        {
            tenant.transactions.back().inspect(|last| prefetch_value(*last));
        }
        for item in key_hashes.iter().filter_map(|hash| self.find_key_by_hash(*hash)) {
            prefetch_value(&*item.encoded_key);
            item.versions.last().inspect(|last| prefetch_value(*last));
        }
    }

    fn add_transaction(
        &mut self,
        view: TransactionView<'_>,
        locate: impl Fn(&[u8]) -> SliceRange,
        key_hashes: &mut impl Extend<u64>,
    ) {
        let (tenant, txid) = (view.get_tenant(), view.get_txid());
        let create_version = |value: Option<&[u8]>| TailVersion { txid, value: value.map(&locate) };
        if view.has_timers() {
            let timers =
                view.iterate_timer_changes().map(|(key, value)| (key, create_version(value)));
            self.add_versions(TimerTenant::new(tenant).as_tenant(), timers, key_hashes, None);
            // An expiry whose versions were all replaced is in no history.
            if view.iterate_changes().next().is_none() {
                return;
            }
        }
        let changes =
            view.iterate_changes().map(|change| (change.key, create_version(change.value)));
        self.add_versions(tenant, changes, key_hashes, Some((txid, locate(view.as_bytes()))));
    }

    fn add_versions(
        &mut self,
        tenant: Tenant<'_>,
        versions: impl Iterator<Item = (impl AsRef<[u8]>, TailVersion)>,
        key_hashes: &mut impl Extend<u64>,
        transaction: Option<(Txid, SliceRange)>,
    ) {
        let tenant_hash = self.compute_tenant_hash(tenant.name);
        let create_tenant = || TenantTail {
            name: SmallVec::from_slice(tenant.name.as_bytes()),
            encoded_keys: BTreeSet::new(),
            transactions: VecDeque::new(),
        };
        let is_match = |item: &TenantTail| *item.name == *tenant.name.as_bytes();
        let tenant_tail = self.tenants.find_or_insert_item(tenant_hash, is_match, create_tenant);
        tenant_tail.transactions.extend(transaction);
        for (key, version) in versions {
            let key = RowKey::new(self.seed, tenant, key.as_ref());
            key_hashes.extend([key.hash]);
            let create_key = || {
                let encoded_key: Arc<[u8]> = key.encode()[..].into();
                tenant_tail.encoded_keys.insert(OrderedKey::new(key.key, encoded_key.clone()));
                TailKey { tenant_hash, encoded_key, versions: SmallVec::new() }
            };
            let is_match = |item: &TailKey| key.matches(&item.encoded_key);
            self.keys.find_or_insert_item(key.hash, is_match, create_key).versions.push(version);
        }
    }

    pub(super) fn remove_slice(&mut self, slice: &TailSlice, is_indexed: bool, removal: Removal) {
        if !is_indexed {
            self.unindexed_record_count -= slice.record_count;
            return;
        }
        self.indexed_slice_count -= 1;
        // A trim removes this one next.
        let next_hashes = self.slices.front().into_iter().flat_map(|next| &next.key_hashes);
        next_hashes.for_each(|hash| self.keys.prefetch_slots(*hash));
        for item in slice.key_hashes.iter().filter_map(|hash| self.find_key_by_hash(*hash)) {
            prefetch_value(&*item.encoded_key);
            item.versions.first().inspect(|first| prefetch_value(*first));
            self.tenants.prefetch_slots(item.tenant_hash);
        }
        slice.key_hashes.iter().for_each(|hash| self.remove_versions(*hash, removal));
    }

    /// Applies `removal` to the keys with `hash` and to their tenants. Each key loses all those versions
    /// at once, so a read between two calls never finds an old version without the newer ones.
    /// Every transaction has a key, so none is left without its slice.
    fn remove_versions(&mut self, hash: u64, removal: Removal) {
        let get_range = |TailKey { versions, .. }: &TailKey| {
            removal.get_range(versions.len(), |txid| count_through(versions, txid))
        };
        while let Some(index) = self.keys.find_index(hash, |item| !get_range(item).is_empty()) {
            let item = self.keys.get_item_mut(index);
            item.versions.drain(get_range(item));
            let RowKey { tenant, key, .. } = RowKey::decode(hash, &item.encoded_key);
            let tenant_index = (self.tenants)
                .find_index(item.tenant_hash, |other| *other.name == *tenant.as_bytes())
                .expect("a tenant stays while it has a key");
            let TenantTail { encoded_keys, transactions, .. } =
                self.tenants.get_item_mut(tenant_index);
            // After a tenant's first key, nothing is left to remove, and no search is needed.
            let count = |txid| match transactions.front() {
                Some((first, _)) if *first > txid => 0,
                _ => transactions.partition_point(|(other, _)| *other <= txid),
            };
            transactions.drain(removal.get_range(transactions.len(), count));
            if item.versions.is_empty() {
                encoded_keys.remove(&OrderedKey::new(key, item.encoded_key.clone()));
                self.keys.remove_item(index);
            }
            if encoded_keys.is_empty() {
                self.tenants.remove_item(tenant_index);
            }
        }
    }
}
