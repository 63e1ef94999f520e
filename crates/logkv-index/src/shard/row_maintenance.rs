//! Keeps a replica's rows in the row cache consistent with its tail.

use logkv_log::record::iterate_transactions;
use logkv_protocol::{Tenant, Txid};
use smallvec::SmallVec;

use super::partitions::{Contents, Partition};
use super::{ShardIndex, VisibleVersion};
use crate::memory::{MAX_SMALL_VALUE_BYTES, RowKey, compute_row_weight};

/// The keys whose rows are prefetched together.
const BATCH_KEY_COUNT: usize = 32;

impl ShardIndex {
    /// Ends the rows of the keys in `slice`, which is in the tail and not committed yet.
    pub(super) fn end_rows(&self, slice: &[u8]) {
        let mut changes = iterate_transactions(slice).flatten().flat_map(|view| {
            let (tenant, txid) = (view.get_tenant(), view.get_txid());
            view.iterate_changes()
                .map(move |change| (self.create_row_key(tenant, change.key), txid))
        });
        loop {
            let batch: SmallVec<[_; BATCH_KEY_COUNT]> =
                changes.by_ref().take(BATCH_KEY_COUNT).collect();
            if batch.is_empty() {
                return;
            }
            self.context.rows.prefetch_rows(batch.iter().map(|(key, _)| key.hash), false);
            batch.iter().for_each(|(key, txid)| self.context.rows.record_version(key, *txid));
        }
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
                    && let (Some(version), next_txid) =
                        contents.tail.find_versions_around(&key, watermark)
                {
                    self.cache_version(&contents, &key, (&version, next_txid), 0);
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
        // The lock keeps the watermark from changing, and so the tail from being trimmed past `at`.
        let has_later_versions =
            contents.view.as_ref().is_some_and(|view| view.manifest.get_watermark() <= at);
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
