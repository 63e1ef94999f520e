//! Fetching the blocks that a scan is about to read.

use std::ops::Range;

use itertools::Itertools;
use logkv_protocol::Txid;
use logkv_storage::{BucketError, Priority, READ_AHEAD_BYTES};

use super::key_file::KeyFile;
use super::source::MAX_UNCACHED_GAP_BYTES;
use super::{KeyFileIndex, Run};
use crate::Direction;

impl KeyFile {
    /// Starts one request for each group of neighbors among those of `block_indexes` that are not cached.
    pub(super) fn start_shared_fetches(
        &self,
        index: &KeyFileIndex,
        block_indexes: impl Iterator<Item = usize>,
    ) {
        if self.object.is_complete() {
            return;
        }
        let missing = block_indexes.filter(|block| self.find_cached_block(*block).is_none());
        let ranges =
            missing.sorted().filter_map(|block| Some((index.get_block_range(block)?, false)));
        let groups = ranges.coalesce(|group, next| {
            let is_neighbor = next.0.start <= group.0.end + MAX_UNCACHED_GAP_BYTES
                && next.0.end <= group.0.start + READ_AHEAD_BYTES;
            if is_neighbor { Ok((group.0.start..next.0.end, true)) } else { Err((group, next)) }
        });
        for (range, _) in groups.filter(|(_, is_shared)| *is_shared) {
            self.object.start_read_ahead(range, 0);
        }
    }
}

impl Run {
    /// Starts caching up to `size_bytes` of the blocks between two sort keys, from the side at which
    /// a scan in `direction` enters them. Waits only for footers.
    pub async fn prefetch_blocks(
        &self,
        (start, end): (&[u8], &[u8]),
        direction: Direction,
        mut size_bytes: u64,
    ) -> Result<(), BucketError> {
        let (start, end) = ((start, Txid::MAX), (end, Txid::MAX));
        let files = self.key_files.iter().take(self.find_key_file(end).await + 1);
        for file in direction.order_items(files.skip(self.find_key_file(start).await)) {
            if size_bytes == 0 {
                break;
            }
            let index = file.load_index(Priority::Foreground).await?;
            let block_end = index.get_block_count().min(index.find_block(end).await + 1);
            let range = index.get_byte_range(&(index.find_block(start).await..block_end));
            let Some(Range { start: low, end: high }) = range else { continue };
            let (first_offset, end_offset) = match direction {
                Direction::Forward => (low, high.min(low + size_bytes)),
                Direction::Reverse => (low.max(high.saturating_sub(size_bytes)), high),
            };
            size_bytes -= end_offset.saturating_sub(first_offset);
            if file.object.is_complete() {
                continue;
            }
            let parts = first_offset / READ_AHEAD_BYTES..end_offset.div_ceil(READ_AHEAD_BYTES);
            for part in direction.order_items(parts) {
                let offset = low.max(part * READ_AHEAD_BYTES);
                file.object.start_read_ahead(offset..(part + 1) * READ_AHEAD_BYTES, 0);
            }
        }
        Ok(())
    }
}
