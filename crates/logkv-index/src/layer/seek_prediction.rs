//! The targets of a scan's next long seeks, and fetching their blocks concurrently.
//!
//! A scan seeks past the keys that a delimiter collapses, and past a key's other versions. If such a *row* extends
//! beyond its block, it has that block's last key, so the footer shows where the seek will go.

use futures::future::join_all;
use itertools::Itertools;
use logkv_protocol::Txid;
use logkv_storage::{BucketError, Priority};

use super::{KeyFileIndex, KeySearch, Run};
use crate::Direction;

/// A sort key and a txid.
pub(crate) type SeekTarget = (Vec<u8>, Txid);

impl KeySearch<'_> {
    /// Returns the targets of the seeks for the next rows that end a block of `run`. `collapse_key` returns the
    /// prefix that stands for a sort key, if one does. The scan enters `live_block_count` blocks of each prefix.
    pub async fn predict_seeks(
        &self,
        run: &Run,
        collapse_key: &(impl Fn(&[u8]) -> Option<&[u8]> + Sync),
        live_block_count: usize,
    ) -> Result<Vec<SeekTarget>, BucketError> {
        let get_last_prefix = |index: usize| collapse_key(&run.meta.key_files[index].last_entry.0);
        let is_entered = |index: &usize| {
            *index == 0
                || live_block_count > 0
                || get_last_prefix(*index)
                    .is_none_or(|prefix| get_last_prefix(index - 1) != Some(prefix))
        };
        let file_indexes: Vec<_> = self.list_file_indexes(run).await.filter(is_entered).collect();
        let (direction, mut targets) = (self.direction, Vec::new());
        for (_, file_index) in self.load_files(run, file_indexes.into_iter()).await?.files {
            let KeyFileIndex::Versions(index) = &*file_index else { continue };
            let block_indexes =
                direction.order_items(file_index.find_blocks(self.sort_keys.clone()).await);
            let blocks =
                block_indexes.map(|block_index| (block_index, index.get_last_key(block_index)));
            let blocks = blocks.filter(|(_, key)| self.sort_keys.contains(key));
            for (row, blocks) in &blocks.chunk_by(|(_, key)| collapse_key(key).ok_or(*key)) {
                match row {
                    Ok(prefix) => {
                        let liveness = file_index.get_liveness();
                        let blocks =
                            blocks.filter(|(index, _)| liveness.is_block_live(*index, self.at));
                        let keys = blocks.take(live_block_count).map(|(_, key)| key.to_vec());
                        let keys = keys.chain([direction.get_prefix_end(prefix)]);
                        targets.extend(keys.map(|key| (key, self.at)));
                    }
                    Err(key) => {
                        let end_txid =
                            if direction == Direction::Forward { Txid::ZERO } else { Txid::MAX };
                        targets.extend([self.at, end_txid].map(|txid| (key.to_vec(), txid)));
                    }
                }
                if targets.len() >= self.block_count {
                    return Ok(targets);
                }
            }
        }
        Ok(targets)
    }
}

impl Run {
    /// Caches the blocks of `targets`, which are in key order. A failure is left to the seek that needs the block.
    pub async fn prefetch_targets(&self, targets: &[SeekTarget]) {
        let mut located_targets = Vec::new();
        for (key, txid) in targets {
            located_targets.push((self.find_key_file((key, *txid)).await, (&key[..], *txid)));
        }
        let mut prefetches = Vec::new();
        for targets in Vec::from_iter(located_targets.chunk_by(|a, b| a.0 == b.0)) {
            prefetches.push(async {
                let file = self.key_files.get(targets[0].0)?;
                let index = file.load_index(Priority::Foreground).await.ok()?;
                let mut block_indexes = Vec::new();
                for (_, position) in targets.iter() {
                    block_indexes.push(index.find_block(*position).await);
                }
                block_indexes.dedup();
                block_indexes.retain(|block_index| index.is_block_cacheable(*block_index));
                file.start_shared_fetches(&index, block_indexes.iter().copied());
                let load_block =
                    |block_index| file.load_block(&index, block_index, Priority::Foreground);
                let loads: Vec<_> = block_indexes.into_iter().map(load_block).collect();
                Some(join_all(loads).await)
            });
        }
        join_all(prefetches).await;
    }
}
