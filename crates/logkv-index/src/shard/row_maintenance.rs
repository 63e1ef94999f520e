//! Keeps a replica's rows and leaves consistent with its tail.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use logkv_log::record::iterate_transactions;
use logkv_protocol::{Tenant, Txid};
use parking_lot::RwLockReadGuard;
use smallvec::SmallVec;

use super::partitions::{Contents, Partition};
use super::{ShardIndex, VisibleVersion};
use crate::Direction;
use crate::memory::{MAX_SMALL_VALUE_BYTES, RowKey, compute_row_weight};

/// The keys whose rows are prefetched together.
const BATCH_KEY_COUNT: usize = 32;
/// A range in which the tail has this many keys without a value, as at a queue's head, changes too fast for a leaf.
const MAX_UNLISTED_TAIL_KEYS: usize = 32;

impl ShardIndex {
    /// Ends the rows of the keys in `slice`, which is in the tail and not committed yet, and adds its new keys to
    /// the leaves.
    pub(super) fn record_changes(&self, slice: &[u8]) {
        let (rows, applied_txid) = (&self.context.rows, self.get_applied_txid());
        let mut changes = iterate_transactions(slice).flatten().flat_map(|view| {
            let (tenant, txid) = (view.get_tenant(), view.get_txid());
            view.iterate_changes().map(move |change| {
                (self.create_row_key(tenant, change.key), tenant, txid, change.value.is_some())
            })
        });
        loop {
            let batch: SmallVec<[_; BATCH_KEY_COUNT]> =
                changes.by_ref().take(BATCH_KEY_COUNT).collect();
            if batch.is_empty() {
                return;
            }
            rows.prefetch_rows(batch.iter().map(|(key, ..)| key.hash), false);
            for (key, tenant, txid, is_put) in &batch {
                // No leaf starts above the applied txid, so each has a key that has a value there.
                let is_listed = rows.record_version(key, (*txid, *is_put), applied_txid);
                if *is_put && !is_listed {
                    self.add_leaf_key(*tenant, key.key);
                }
            }
        }
    }

    fn add_leaf_key(&self, tenant: Tenant<'_>, key: &[u8]) {
        if self.partitions.get_partition(tenant.hash).has_leaves.load(Relaxed)
            && self.context.leaves.add_key(self.create_leaf_tenant(tenant), key)
        {
            self.context.memory.trigger.record_offer(key.len() as u64);
        }
    }

    /// Offers the leaves `range`, in which only `keys` have a value at `at`. They are in ascending order. Returns
    /// false if the tail cannot tell the later puts, or has too many other keys.
    pub(crate) fn offer_range(
        &self,
        tenant: Tenant<'_>,
        range: Range<&[u8]>,
        keys: Vec<&[u8]>,
        at: Txid,
    ) -> bool {
        let Some(contents) = self.lock_tail_after(tenant, at) else { return false };
        let unlisted_keys = (contents.tail.iterate_keys(tenant, range.start, Direction::Forward))
            .take_while(|key| *key < range.end)
            .filter(|key| keys.binary_search(key).is_err());
        let mut added_keys = Vec::from_iter(unlisted_keys.take(MAX_UNLISTED_TAIL_KEYS));
        if added_keys.len() == MAX_UNLISTED_TAIL_KEYS {
            return false;
        }
        added_keys.retain(|key| contents.tail.has_put_after(tenant, key, at));
        let keys = Vec::from_iter(itertools::merge(keys, added_keys));
        self.partitions.get_partition(tenant.hash).has_leaves.store(true, Relaxed);
        let size_bytes =
            self.context.leaves.insert_range(self.create_leaf_tenant(tenant), range, &keys, at);
        self.context.memory.trigger.record_offer(size_bytes);
        true
    }

    /// Locks the tail of `tenant`, if that needs no wait and the tail has every version above `at`.
    pub(crate) fn lock_tail_after(
        &self,
        tenant: Tenant<'_>,
        at: Txid,
    ) -> Option<RwLockReadGuard<'_, Contents>> {
        let contents = self.partitions.get_partition(tenant.hash).try_read();
        contents.filter(|contents| contents.has_versions_after(at))
    }

    /// Returns the version of `key` at `at` if it is in the tail, and offers it with `read_count` reads.
    pub(crate) fn read_tail_version(
        &self,
        contents: &Contents,
        key: &RowKey<'_>,
        at: Txid,
        read_count: u8,
    ) -> Option<VisibleVersion> {
        let (version, next_txid) = contents.tail.find_versions_around(key, at);
        version
            .inspect(|version| self.cache_version(contents, key, (version, next_txid), read_count))
    }

    /// Offers the new versions of the keys with `hashes` that have been read, before those leave the tail at
    /// `watermark`. The next read of such a key would otherwise search the layers.
    pub(super) fn renew_rows(&self, partition: &Partition, hashes: &[u64], watermark: Txid) {
        let (rows, is_on_disk) = (&self.context.rows, self.context.cache.is_state_on_disk());
        // A ghost's new value may be small enough for a row.
        let is_offered = |hash: &u64| {
            rows.has_ended_row(*hash, watermark) || is_on_disk && rows.has_ghost(*hash)
        };
        for batch in hashes.chunks(BATCH_KEY_COUNT) {
            if is_on_disk {
                batch.iter().for_each(|hash| rows.prefetch_ghost(*hash));
            }
            rows.prefetch_rows(batch.iter().copied(), false);
            let offered: SmallVec<[_; BATCH_KEY_COUNT]> =
                batch.iter().copied().filter(is_offered).collect();
            if let Some(contents) = partition.read_if_indexed() {
                offered.iter().for_each(|hash| contents.tail.prefetch_key(*hash));
                offered
                    .iter()
                    .for_each(|hash| _ = contents.tail.prefetch_version(*hash, watermark));
            }
            for hash in offered {
                if let Some(contents) = partition.read_if_indexed()
                    && let Some(key) = contents.tail.find_row_key(hash)
                {
                    self.read_tail_version(&contents, &key, watermark, 0);
                }
            }
        }
    }

    /// Offers the row cache `version`, which a read has found in the layers at `at`. Returns false if `at` is
    /// too old to tell whether it is current.
    pub(crate) fn offer_version(
        &self,
        key: &RowKey<'_>,
        tenant: Tenant<'_>,
        version: &VisibleVersion,
        at: Txid,
    ) -> bool {
        let Some(contents) = self.partitions.get_partition(tenant.hash).try_read() else {
            return true;
        };
        let has_later_versions = contents.has_versions_after(at);
        if has_later_versions {
            let (_, next_txid) = contents.tail.find_versions_around(key, at);
            self.cache_version(&contents, key, (version, next_txid), 1);
        }
        has_later_versions
    }

    /// Counts `read_count` reads of `version` and offers it, if it is current. `next_txid` is from `_contents`,
    /// which is still locked.
    pub(crate) fn cache_version(
        &self,
        _contents: &Contents,
        key: &RowKey<'_>,
        (version, next_txid): (&VisibleVersion, Txid),
        read_count: u8,
    ) {
        let (context, is_on_disk) = (&self.context, self.context.cache.is_state_on_disk());
        let is_small = version.1.as_ref().is_none_or(|value| value.len() <= MAX_SMALL_VALUE_BYTES);
        if next_txid > self.get_applied_txid() && (is_small || is_on_disk) {
            context.rows.insert_version(key, version, next_txid, read_count);
            context.memory.trigger.record_offer(compute_row_weight(key, version));
        }
    }
}
