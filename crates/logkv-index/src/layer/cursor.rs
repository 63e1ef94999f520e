//! Iteration over a run's entries. An entry's *rank* is the number of entries before it in its run.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use logkv_protocol::Txid;
use logkv_runtime::{interleave, prefetch_value, try_without_waiting};
use logkv_storage::{BucketError, Priority};

use super::block_buffer::{BlockBuffer, ReadExtent};
use super::entry::{Entry, compare_positions};
use super::key_file::KeyFile;
use super::{Block, KeyFileIndex, Run, SortKey, StoredVersion};
use crate::Direction;

/// Most seeks move a short way, which is cheaper by stepping than by searching.
const LINEAR_SEEK_STEPS: usize = 2;
/// The entries that are loaded into the processor's cache from a search's result on.
const PREFETCHED_ENTRY_COUNT: usize = 4;

pub(crate) struct RunCursor<'a> {
    pub run: &'a Run,
    priority: Priority,
    file_index: usize,
    block_index: usize,
    entry_index: usize,
    /// The number of entries before the block in its file.
    block_rank: u64,
    /// `None` at the end.
    block: Option<Arc<Block>>,
    /// Whether it has moved from one block to the next. A short scan may do that once, so it reads ahead
    /// only from the second time.
    is_sequential: bool,
    /// Only a state run uses it.
    buffer: Option<Box<BlockBuffer>>,
}

impl<'a> RunCursor<'a> {
    /// Has no entry until a position is loaded.
    pub fn new(run: &'a Run, priority: Priority) -> Self {
        let (file_index, block_index, entry_index, block_rank, block, is_sequential) =
            Default::default();
        Self {
            run,
            priority,
            file_index,
            block_index,
            entry_index,
            block_rank,
            block,
            is_sequential,
            buffer: None,
        }
    }

    /// Makes the first read of each state run fetch what a page needs: `row_count` rows from the sort key `start`
    /// on, up to `end`. The base's footer tells at which key that many rows end.
    pub async fn plan_page(
        cursors: &mut [Self],
        (start, end): (&[u8], SortKey),
        row_count: usize,
        direction: Direction,
    ) -> Result<(), BucketError> {
        // The merge also passes the row after the page.
        let mut extent =
            ReadExtent { direction, entry_count: row_count.saturating_add(2) as u64, end };
        for run in cursors.iter().map(|cursor| cursor.run) {
            if run.is_state_run && run.meta.after_txid == Txid::ZERO {
                try_without_waiting(extent.limit_to_base(run, start)).await.transpose()?;
            }
        }
        for cursor in cursors.iter_mut().filter(|cursor| cursor.run.is_state_run) {
            cursor.buffer = Some(Box::new(BlockBuffer::new(extent.clone())));
        }
        Ok(())
    }

    /// Starts at the first entry that is not before `position`.
    pub async fn open(
        run: &'a Run,
        position: (&[u8], Txid),
        priority: Priority,
    ) -> Result<Self, BucketError> {
        let mut cursor = Self::new(run, priority);
        cursor.load_position(position, Direction::Forward).await?;
        Ok(cursor)
    }

    /// Moves each of `cursors` to its first entry that is not before `position`, or in reverse to its
    /// last entry that is. The blocks that are not cached are fetched concurrently.
    pub async fn load_positions(
        cursors: &mut [Self],
        position: (&[u8], Txid),
        direction: Direction,
    ) -> Result<(), BucketError> {
        let attempts =
            interleave(cursors.iter_mut().map(|cursor| cursor.load_position(position, direction)));
        let mut loads = Vec::new();
        for (outcome, cursor) in attempts.await.into_iter().zip(cursors) {
            match outcome {
                Some(outcome) => outcome?,
                None => loads.push(cursor.load_position(position, direction)),
            }
        }
        try_join_all(loads).await.map(drop)
    }

    /// Starts loading the next `count` entries of the block into the processor's cache.
    pub fn prefetch_entries(&self, count: usize, direction: Direction) {
        self.block
            .iter()
            .for_each(|block| block.prefetch_entries(self.entry_index, count, direction));
    }

    pub fn get_entry(&self) -> Option<Entry<'_>> {
        Some(self.block.as_ref()?.get_entry(self.entry_index))
    }

    /// Returns the txid and the value of the current entry.
    pub fn get_version(&self) -> Result<Option<StoredVersion<'a>>, BucketError> {
        let Some(block) = &self.block else { return Ok(None) };
        let entry = block.get_entry(self.entry_index);
        Ok(Some((entry.txid, self.run.locate_block_value(block, &entry)?)))
    }

    pub fn get_position(&self) -> Option<(&[u8], Txid)> {
        Some(self.block.as_ref()?.get_position(self.entry_index))
    }

    pub fn get_rank(&self) -> u64 {
        let files = self.run.meta.key_files.iter().take(self.file_index);
        let file_rank: u64 = files.map(|file| file.entry_count).sum();
        file_rank + self.block.as_ref().map_or(0, |_| self.block_rank + self.entry_index as u64)
    }

    /// Moves forward to the first entry that is not before `position`.
    pub async fn seek_to(&mut self, position: (&[u8], Txid)) -> Result<(), BucketError> {
        if !self.seek_in_block(position, Direction::Forward) {
            Box::pin(self.load_position(position, Direction::Forward)).await?;
        }
        Ok(())
    }

    /// Moves backward to the first entry that is not before `position`. The current entry is not.
    pub async fn rewind_to(&mut self, position: (&[u8], Txid)) -> Result<(), BucketError> {
        match self.search_backward(self.entry_index, position) {
            0 => Box::pin(self.load_first_entry(position, Direction::Reverse)).await?,
            index => self.entry_index = index,
        }
        Ok(())
    }

    /// Returns how many of the block's first `entry_count` entries are before `position`.
    fn search_backward(&self, entry_count: usize, position: (&[u8], Txid)) -> usize {
        let Some(block) = &self.block else { return 0 };
        let nearby_start = entry_count.saturating_sub(1 + LINEAR_SEEK_STEPS);
        (nearby_start..entry_count)
            .rfind(|index| compare_positions(block.get_position(*index), position).is_lt())
            .map_or_else(|| block.find_entry(0..nearby_start, position), |index| index + 1)
    }

    /// Moves in `direction` to the entry that [`Self::load_positions`] selects, unless it is past it.
    /// Returns false and does not move if that entry is in another block.
    pub fn seek_in_block(&mut self, position: (&[u8], Txid), direction: Direction) -> bool {
        let Some(block) = &self.block else { return true };
        if direction == Direction::Reverse {
            let index = self.search_backward(self.entry_index + 1, position).checked_sub(1);
            self.entry_index = index.unwrap_or(self.entry_index);
            return index.is_some();
        }
        let entry_count = block.get_entry_count();
        let mut nearby =
            self.entry_index..entry_count.min(self.entry_index + 1 + LINEAR_SEEK_STEPS);
        let index =
            nearby.find(|index| compare_positions(block.get_position(*index), position).is_ge());
        let index = index.unwrap_or_else(|| block.find_entry(nearby.end..entry_count, position));
        if index < entry_count {
            self.entry_index = index;
        }
        index < entry_count
    }

    /// Moves to the next entry.
    pub async fn advance_position(&mut self) -> Result<(), BucketError> {
        self.entry_index += 1;
        if self.block.as_ref().is_some_and(|block| self.entry_index == block.get_entry_count()) {
            Box::pin(self.load_next_block()).await?;
        }
        Ok(())
    }

    /// Moves to the previous entry, and returns false if there is none.
    pub async fn move_backward(&mut self) -> Result<bool, BucketError> {
        if self.block.is_some() && self.entry_index > 0 {
            self.entry_index -= 1;
            return Ok(true);
        }
        let Some(rank) = self.get_rank().checked_sub(1) else { return Ok(false) };
        Box::pin(self.move_to_rank(rank)).await.map(|()| true)
    }

    /// Moves to the entry with `rank`, or to the end.
    pub async fn move_to_rank(&mut self, mut rank: u64) -> Result<(), BucketError> {
        (self.block, self.file_index) = (None, 0);
        for (file, meta) in self.run.key_files.iter().zip(&self.run.meta.key_files) {
            if rank < meta.entry_count {
                let index = file.load_index(self.priority).await?;
                self.block_index = index.find_block_by_rank(rank);
                let block = self.load_block(file, &index).await?;
                self.block_rank = index.get_start_rank(self.block_index);
                self.entry_index = (rank.saturating_sub(self.block_rank) as usize)
                    .min(block.get_entry_count() - 1);
                self.block = Some(block);
                break;
            }
            (rank, self.file_index) = (rank - meta.entry_count, self.file_index + 1);
        }
        Ok(())
    }

    /// Returns the highest txid among the entries with `ranks`. Only the blocks at both ends are read.
    pub async fn find_max_txid(&mut self, mut ranks: Range<u64>) -> Result<Txid, BucketError> {
        let (run, mut max_txid, mut file_end) = (self.run, Txid::ZERO, 0);
        for (file, meta) in run.key_files.iter().zip(&run.meta.key_files) {
            let file_start = file_end;
            file_end += meta.entry_count;
            if ranks.start == file_start && file_end <= ranks.end {
                (ranks.start, max_txid) = (file_end, max_txid.max(meta.max_txid));
            }
            if ranks.is_empty() || file_end <= ranks.start {
                continue;
            }
            let index = file.load_index(self.priority).await?;
            while ranks.start < file_end.min(ranks.end) {
                let block_index = index.find_block_by_rank(ranks.start - file_start);
                file.locate_blocks(&index, &(block_index..block_index + 1))?;
                let (blocks, blocks_txid) = index.get_max_txid(block_index);
                let [start, end] = [blocks.start, blocks.end]
                    .map(|block_index| file_start + index.get_start_rank(block_index));
                if ranks.start == start && start < end && end <= ranks.end {
                    (ranks.start, max_txid) = (end, max_txid.max(blocks_txid));
                } else {
                    self.move_to_rank(ranks.start).await?;
                    for txid in self.iterate_txids().take((ranks.end - ranks.start) as usize) {
                        (ranks.start, max_txid) = (ranks.start + 1, max_txid.max(txid));
                    }
                }
            }
        }
        Ok(max_txid)
    }

    /// Returns the txids from the current entry to the end of its block.
    fn iterate_txids(&self) -> impl Iterator<Item = Txid> {
        self.block.iter().flat_map(|block| {
            (self.entry_index..block.get_entry_count()).map(|index| block.get_position(index).1)
        })
    }

    /// Loads the block at `block_index` of `file`.
    async fn load_block(
        &mut self,
        file: &KeyFile,
        index: &KeyFileIndex,
    ) -> Result<Arc<Block>, BucketError> {
        if let KeyFileIndex::Versions(_) = index {
            return file.load_block(index, self.block_index, self.priority).await;
        }
        let is_first = (self.file_index, self.block_index) == (0, 0);
        if let Some(block) = self.run.first_block.get().filter(|_| is_first) {
            return Ok(block.clone());
        }
        let buffer = self.buffer.get_or_insert_default();
        let block =
            Box::pin(buffer.load_block(file, index, self.block_index, self.priority)).await?;
        Ok(if is_first { self.run.first_block.get_or_init(|| block).clone() } else { block })
    }

    async fn load_next_block(&mut self) -> Result<(), BucketError> {
        (self.block, self.entry_index) = (None, 0);
        self.block_index += 1;
        while let Some(file) = self.run.key_files.get(self.file_index) {
            let index = file.load_index(self.priority).await?;
            if self.block_index < index.get_block_count() {
                if std::mem::replace(&mut self.is_sequential, true) {
                    file.start_read_ahead(&index, self.block_index, Direction::Forward);
                }
                self.block = Some(self.load_block(file, &index).await?);
                self.block_rank = index.get_start_rank(self.block_index);
                break;
            }
            (self.file_index, self.block_index) = (self.file_index + 1, 0);
        }
        Ok(())
    }

    /// Moves one cursor for [`Self::load_positions`]. It does not depend on the cursor's state, so it
    /// can be repeated after a cancellation.
    async fn load_position(
        &mut self,
        position: (&[u8], Txid),
        direction: Direction,
    ) -> Result<(), BucketError> {
        self.load_first_entry(position, direction).await?;
        if direction == Direction::Reverse && !self.move_backward().await? {
            self.block = None;
        }
        self.prefetch_entries(PREFETCHED_ENTRY_COUNT, direction);
        Ok(())
    }

    /// Moves to the first entry that is not before `position`, and reads ahead in `direction`.
    async fn load_first_entry(
        &mut self,
        position: (&[u8], Txid),
        direction: Direction,
    ) -> Result<(), BucketError> {
        let had_block = self.block.is_some();
        (self.block, self.entry_index) = (None, 0);
        self.file_index = self.run.find_key_file(position).await;
        let Some(file) = self.run.key_files.get(self.file_index) else { return Ok(()) };
        let index = file.load_index(self.priority).await?;
        let previous_index =
            std::mem::replace(&mut self.block_index, index.find_block(position).await);
        // In reverse, the entry to move to precedes the one that is found, so it may be one block earlier.
        let adjacent_index = match direction {
            Direction::Forward => Some(previous_index + 1).filter(|next| self.block_index == *next),
            Direction::Reverse => previous_index
                .checked_sub(1)
                .filter(|next| (*next..=previous_index).contains(&self.block_index)),
        };
        if let Some(block_index) = adjacent_index.filter(|_| had_block)
            && std::mem::replace(&mut self.is_sequential, true)
        {
            file.start_read_ahead(&index, block_index, direction);
        }
        if let KeyFileIndex::Versions(index) = &*index {
            prefetch_value(&index.blocks[self.block_index.saturating_sub(1)..self.block_index]);
        }
        let block = self.load_block(file, &index).await?;
        self.entry_index = block.find_first_entry(position).await;
        if self.entry_index == block.get_entry_count() {
            return Box::pin(self.load_next_block()).await;
        }
        (self.block, self.block_rank) = (Some(block), index.get_start_rank(self.block_index));
        Ok(())
    }
}
