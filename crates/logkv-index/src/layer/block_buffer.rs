//! The consecutive blocks of a state run that a cursor has fetched with one read.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use logkv_protocol::Txid;
use logkv_storage::{BucketError, Priority, READ_AHEAD_BYTES};

use super::key_file::KeyFile;
use super::state_index::StateIndex;
use super::{Block, KeyFileIndex, Run, SortKey};
use crate::Direction;
use crate::memory::FileId;

/// How far a cursor is expected to move from its first position.
#[derive(Clone)]
pub(super) struct ReadExtent {
    pub direction: Direction,
    pub entry_count: u64,
    /// It stops earlier at the first entry beyond this sort key.
    pub end: SortKey,
}

impl ReadExtent {
    /// Returns the last block that a cursor reaches from `block_index` if it stops only after `entry_count`.
    fn find_last_block(&self, index: &StateIndex, block_index: usize) -> usize {
        let get_rank = |block_index| index.get_block_start(block_index).1;
        index.find_block_by_rank(match self.direction {
            Direction::Forward => get_rank(block_index + 1).saturating_add(self.entry_count) - 1,
            Direction::Reverse => get_rank(block_index).saturating_sub(self.entry_count),
        })
    }

    /// Returns the number of blocks that a cursor visits from `block_index` on.
    async fn count_blocks(&self, index: &StateIndex, block_index: usize) -> usize {
        // The first entry beyond `end` may be in the neighbor of its block.
        let end_index = index.find_block(&self.end).await;
        let end_distance = match self.direction {
            Direction::Forward => (end_index + 1).saturating_sub(block_index),
            Direction::Reverse => (block_index + 1).saturating_sub(end_index),
        };
        1 + end_distance.min(self.find_last_block(index, block_index).abs_diff(block_index))
    }

    /// Moves `end` to where `entry_count` entries of `base` from `start` on end, if that is nearer.
    pub async fn limit_to_base(&mut self, base: &Run, start: &[u8]) -> Result<(), BucketError> {
        if let Some(file) = base.key_files.get(base.find_key_file((start, Txid::MAX)).await)
            && let KeyFileIndex::State(index) = &*file.load_index(Priority::Foreground).await?
            && let last_index = self.find_last_block(index, index.find_block(start).await)
            && let end_index @ 1.. = last_index + usize::from(self.direction == Direction::Forward)
            && let Some(end) = index.get_separator(end_index)
            && self.direction.compare_keys(&end, &self.end).is_lt()
        {
            self.end = end;
        }
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct BlockBuffer {
    /// Decides the first read of each file.
    extent: Option<ReadExtent>,
    file_id: Option<FileId>,
    block_indexes: Range<usize>,
    /// The blocks that the last read would have had without the limit on its size.
    planned_count: usize,
    /// Parallel to `block_indexes`. Each is verified and compressed.
    blocks: Vec<Bytes>,
    /// Whether another cursor has just read them, which makes them worth their memory.
    is_repeated: bool,
}

impl BlockBuffer {
    pub fn new(extent: ReadExtent) -> Self {
        Self { extent: Some(extent), ..Self::default() }
    }

    pub async fn load_block(
        &mut self,
        file: &KeyFile,
        index: &KeyFileIndex,
        block_index: usize,
        priority: Priority,
    ) -> Result<Arc<Block>, BucketError> {
        if let Some(block) = file.find_cached_block(block_index) {
            return Ok(block);
        }
        if self.file_id != Some(file.id) || !self.block_indexes.contains(&block_index) {
            let (planned_count, direction) = self.plan_read(file.id, index, block_index).await;
            let block_indexes = select_blocks(index, (block_index, planned_count), direction);
            let range = file.locate_blocks(index, &block_indexes)?;
            let verify = |bytes| index.verify_blocks(block_indexes.clone(), &bytes);
            let blocks = file.object.read(range, priority, verify).await?;
            *self = Self {
                extent: self.extent.take(),
                file_id: Some(file.id),
                block_indexes,
                planned_count,
                blocks,
                is_repeated: file.context.parts.record_range_read(file.id, block_index),
            };
        }
        let block = file.decode_block(&self.blocks[block_index - self.block_indexes.start])?.into();
        if self.is_repeated || index.is_block_cacheable(block_index) {
            file.cache_block(block_index, &block, priority);
        }
        Ok(block)
    }

    /// Returns how many blocks to read from `block_index` on, and on which side. A read that continues the last
    /// one has twice its blocks.
    async fn plan_read(
        &self,
        file_id: FileId,
        index: &KeyFileIndex,
        block_index: usize,
    ) -> (usize, Direction) {
        let (next_index, doubled_count) = (block_index + 1, self.planned_count.saturating_mul(2));
        let is_same_file = self.file_id == Some(file_id);
        if !is_same_file && let (Some(extent), KeyFileIndex::State(index)) = (&self.extent, index) {
            (extent.count_blocks(index, block_index).await, extent.direction)
        } else if block_index == if is_same_file { self.block_indexes.end } else { 0 } {
            (doubled_count, Direction::Forward)
        } else if is_same_file && next_index == self.block_indexes.start {
            (doubled_count, Direction::Reverse)
        } else {
            // The entry that a seek finds may start the next block.
            (2, Direction::Forward)
        }
    }
}

/// Returns the block at `block_index`, and as many of `block_count` from it on as one read should have.
fn select_blocks(
    index: &KeyFileIndex,
    (block_index, block_count): (usize, usize),
    direction: Direction,
) -> Range<usize> {
    let create_range = |count| match direction {
        Direction::Forward => Some(block_index..block_index + count),
        // A seek in reverse first finds the entry after its target, which may start the next block.
        Direction::Reverse => Some(
            (block_index + 1).checked_sub(count)?..index.get_block_count().min(block_index + 2),
        ),
    };
    let is_within_limit = |block_indexes: &Range<usize>| {
        let range = index.get_byte_range(block_indexes);
        range.is_some_and(|range| range.end - range.start <= READ_AHEAD_BYTES)
    };
    let candidates = (1..=block_count).map_while(create_range).take_while(is_within_limit);
    candidates.last().unwrap_or(block_index..block_index + 1)
}
