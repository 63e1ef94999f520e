//! The consecutive blocks of a state run that a cursor has fetched with one read.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use logkv_storage::{BucketError, Priority, READ_AHEAD_BYTES};

use super::key_file::KeyFile;
use super::{Block, KeyFileIndex};
use crate::Direction;
use crate::memory::FileId;

#[derive(Default)]
pub(super) struct BlockBuffer {
    /// The entries that the first read fetches beyond its block, and on which side.
    first_read: Option<(u64, Direction)>,
    file_id: Option<FileId>,
    block_indexes: Range<usize>,
    /// The blocks that the last read would have had without the limit on its size.
    planned_count: usize,
    /// Parallel to `block_indexes`. Each is verified and compressed.
    blocks: Vec<Bytes>,
}

impl BlockBuffer {
    pub fn new(entry_count: u64, direction: Direction) -> Self {
        Self { first_read: Some((entry_count, direction)), ..Self::default() }
    }

    pub async fn load_block(
        &mut self,
        file: &KeyFile,
        index: &KeyFileIndex,
        block_index: usize,
        priority: Priority,
    ) -> Result<Arc<Block>, BucketError> {
        if let Some(block) = file.find_cached_block(index, block_index) {
            return Ok(block);
        }
        if self.file_id != Some(file.id) || !self.block_indexes.contains(&block_index) {
            let (planned_count, direction) = self.plan_read(file.id, index, block_index);
            let block_indexes = select_blocks(index, (block_index, planned_count), direction);
            let range = file.locate_blocks(index, &block_indexes)?;
            let verify = |bytes| index.verify_blocks(block_indexes.clone(), &bytes);
            let blocks = file.object.read(range, priority, verify).await?;
            *self = Self {
                first_read: None,
                file_id: Some(file.id),
                block_indexes,
                planned_count,
                blocks,
            };
        }
        let block = file.decode_block(&self.blocks[block_index - self.block_indexes.start])?.into();
        file.cache_block(index, block_index, &block, priority);
        Ok(block)
    }

    /// Returns how many blocks to read from `block_index` on, and on which side. A read that continues the last
    /// one has twice its blocks, and one after a seek has a single block.
    fn plan_read(
        &self,
        file_id: FileId,
        index: &KeyFileIndex,
        block_index: usize,
    ) -> (usize, Direction) {
        let (next_index, doubled_count) = (block_index + 1, self.planned_count.saturating_mul(2));
        let is_same_file = self.file_id == Some(file_id);
        match self.first_read {
            Some((entry_count, Direction::Forward)) => {
                let end_rank = index.get_start_rank(next_index).saturating_add(entry_count);
                let last_index = index.find_block_by_rank(end_rank.saturating_sub(1));
                (last_index.saturating_sub(block_index) + 1, Direction::Forward)
            }
            Some((entry_count, Direction::Reverse)) => {
                let rank = index.get_start_rank(block_index).saturating_sub(entry_count);
                (next_index.saturating_sub(index.find_block_by_rank(rank)), Direction::Reverse)
            }
            None if block_index == if is_same_file { self.block_indexes.end } else { 0 } => {
                (doubled_count, Direction::Forward)
            }
            None if is_same_file && next_index == self.block_indexes.start => {
                (doubled_count, Direction::Reverse)
            }
            None => (1, Direction::Forward),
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
