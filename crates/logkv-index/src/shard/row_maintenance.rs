//! Keeps a replica's rows in the row cache consistent with its tail.

use logkv_log::record::iterate_transactions;
use logkv_protocol::Txid;
use smallvec::SmallVec;

use super::partitions::{Contents, Partition};
use super::{ShardIndex, VisibleVersion};
use crate::memory::RowKey;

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

    /// Replaces the ended rows of the keys with `hashes`, before those leave the tail at `watermark`.
    /// The next read of such a key would otherwise search the layers.
    pub(super) fn renew_rows(&self, partition: &Partition, hashes: &[u64], watermark: Txid) {
        let rows = &self.context.rows;
        for batch in hashes.chunks(BATCH_KEY_COUNT) {
            rows.prefetch_rows(batch.iter().copied(), false);
            let ended: SmallVec<[_; BATCH_KEY_COUNT]> =
                batch.iter().copied().filter(|hash| rows.has_ended_row(*hash, watermark)).collect();
            if let Some(contents) = partition.read_if_indexed() {
                ended.iter().for_each(|hash| _ = contents.tail.prefetch_version(*hash, watermark));
            }
            for hash in ended {
                if let Some(contents) = partition.read_if_indexed()
                    && let Some(key) = contents.tail.find_row_key(hash)
                    && let (Some(version), next_txid) =
                        contents.tail.find_versions_around(&key, watermark)
                {
                    self.cache_version(&contents, &key, &version, next_txid);
                }
            }
        }
    }

    /// Caches `version` if it is current. `next_txid` is from `_contents`, which is still locked.
    pub(crate) fn cache_version(
        &self,
        _contents: &Contents,
        key: &RowKey<'_>,
        version: &VisibleVersion,
        next_txid: Txid,
    ) {
        if next_txid > self.get_applied_txid() {
            self.context.rows.insert_version(key, version, next_txid);
        }
    }
}
