//! The search of a delta for the next key that changed in a txid range.
//!
//! Every key file and every block records its highest txid, so those with only older entries are
//! not read.

use std::ops::RangeInclusive;

use logkv_protocol::Txid;
use logkv_storage::{BucketError, Priority};

use super::Run;

/// Before every version of a key, since versions are in descending order.
const NEWEST_TXID: Txid = Txid(u64::MAX);

impl Run {
    /// Returns a sort key in `start..end` such that no key from `start` up to it, exclusive, has a
    /// version in `txids`, or `None` if no key in `start..end` has one.
    ///
    /// It is the first changed key, unless `may_continue` ends the search. That is called after
    /// each block, with the number of its entries.
    pub async fn find_changed_key(
        &self,
        (start, end): (&[u8], &[u8]),
        txids: &RangeInclusive<Txid>,
        mut may_continue: impl FnMut(usize) -> bool,
    ) -> Result<Option<Vec<u8>>, BucketError> {
        let (start, end) = ((start, NEWEST_TXID), (end, NEWEST_TXID));
        let files = self.key_files.iter().zip(&self.meta.key_files);
        let files =
            files.take(self.find_key_file(end).await + 1).skip(self.find_key_file(start).await);
        for (file, _) in files.filter(|(_, meta)| meta.max_txid >= *txids.start()) {
            let index = file.load_index(Priority::Foreground).await?;
            let block_end = index.get_block_count().min(index.find_block(end).await + 1);
            for block_index in index.find_block(start).await..block_end {
                if index.get_max_txid(block_index).1 < *txids.start() {
                    continue;
                }
                let block = file.load_block(&index, block_index, Priority::Foreground).await?;
                let entry_indexes = block.find_first_entry(start).await..block.get_entry_count();
                let mut positions = entry_indexes.clone().map(|index| block.get_position(index));
                let mut found = positions.find(|(_, txid)| txids.contains(txid));
                if found.is_none() && !may_continue(entry_indexes.len()) {
                    found = entry_indexes.last().map(|index| block.get_position(index));
                }
                if let Some((sort_key, _)) = found {
                    return Ok((sort_key < end.0).then(|| sort_key.to_vec()));
                }
            }
        }
        Ok(None)
    }
}
