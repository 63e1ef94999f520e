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
    /// Calls `visit` for each change in `slices`, once its row is prefetched.
    fn visit_rows<'a>(
        &self,
        slices: impl Iterator<Item = &'a [u8]>,
        mut visit: impl FnMut(&RowKey<'_>, Txid),
    ) {
        let transactions = slices.flat_map(|slice| iterate_transactions(slice).flatten());
        let mut changes = transactions.flat_map(|view| {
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
            batch.iter().for_each(|(key, txid)| visit(key, *txid));
        }
    }

    /// Ends the rows of the keys in `slice`, which is in the tail and not committed yet.
    pub(super) fn end_rows(&self, slice: &[u8]) {
        self.visit_rows([slice].into_iter(), |key, txid| {
            self.context.rows.record_version(key, txid)
        });
    }

    /// Replaces the rows that `slices` ended, before those leave the tail at `watermark`. The next
    /// read of such a key would otherwise search the layers.
    pub(super) fn renew_rows<'a>(
        &self,
        partition: &Partition,
        slices: impl Iterator<Item = &'a [u8]>,
        watermark: Txid,
    ) {
        self.visit_rows(slices, |key, txid| {
            if self.context.rows.has_older_row(key, txid)
                && let Some(contents) = partition.read_if_indexed()
                && let (Some(version), next_txid) =
                    contents.tail.find_versions_around(key, watermark)
            {
                self.cache_version(&contents, key, &version, next_txid);
            }
        });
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
