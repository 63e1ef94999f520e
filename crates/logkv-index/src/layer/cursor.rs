//! Forward iteration over a run's entries.

use logkv_protocol::Txid;
use logkv_storage::{BucketError, Priority};

use super::entry::{Entry, compare_positions};
use super::key_file::Loaded;
use super::{Block, Run};

/// Most seeks move a short way, which is cheaper by stepping than by searching.
const LINEAR_SEEK_STEPS: usize = 2;

pub(crate) struct RunCursor<'a> {
    pub run: &'a Run,
    priority: Priority,
    file_index: usize,
    block_index: usize,
    entry_index: usize,
    /// `None` at the end.
    block: Option<Loaded<'a, Block>>,
}

impl<'a> RunCursor<'a> {
    /// Starts at the first entry that is not before `position`.
    pub async fn open(
        run: &'a Run,
        position: (&[u8], Txid),
        priority: Priority,
    ) -> Result<Self, BucketError> {
        let mut cursor =
            Self { run, priority, file_index: 0, block_index: 0, entry_index: 0, block: None };
        cursor.load_position(position).await?;
        Ok(cursor)
    }

    pub fn get_entry(&self) -> Option<Entry<'_>> {
        Some(self.block.as_ref()?.get_entry(self.entry_index))
    }

    pub fn get_position(&self) -> Option<(&[u8], Txid)> {
        Some(self.block.as_ref()?.get_position(self.entry_index))
    }

    /// Moves forward to the first entry that is not before `position`.
    pub async fn seek(&mut self, position: (&[u8], Txid)) -> Result<(), BucketError> {
        let Some(block) = &self.block else { return Ok(()) };
        let entry_count = block.get_entry_count();
        let mut nearby =
            self.entry_index..entry_count.min(self.entry_index + 1 + LINEAR_SEEK_STEPS);
        let index =
            nearby.find(|index| compare_positions(block.get_position(*index), position).is_ge());
        self.entry_index = index.unwrap_or_else(|| block.find_entry(nearby.end, position));
        if self.entry_index == entry_count {
            Box::pin(self.load_position(position)).await?;
        }
        Ok(())
    }

    /// Moves to the next entry.
    pub async fn advance(&mut self) -> Result<(), BucketError> {
        self.entry_index += 1;
        if self.block.as_ref().is_some_and(|block| self.entry_index == block.get_entry_count()) {
            Box::pin(self.load_next_block()).await?;
        }
        Ok(())
    }

    async fn load_next_block(&mut self) -> Result<(), BucketError> {
        (self.block, self.entry_index) = (None, 0);
        self.block_index += 1;
        while let Some(file) = self.run.key_files.get(self.file_index) {
            let index = file.load_index(self.priority).await?;
            if self.block_index < index.blocks.len() {
                self.block = Some(file.load_block(&index, self.block_index, self.priority).await?);
                break;
            }
            (self.file_index, self.block_index) = (self.file_index + 1, 0);
        }
        Ok(())
    }

    async fn load_position(&mut self, position: (&[u8], Txid)) -> Result<(), BucketError> {
        (self.block, self.file_index) = (None, self.run.find_key_file(position));
        let Some(file) = self.run.key_files.get(self.file_index) else { return Ok(()) };
        let index = file.load_index(self.priority).await?;
        self.block_index = index.find_block(position);
        let block = file.load_block(&index, self.block_index, self.priority).await?;
        self.entry_index = block.find_entry(0, position).min(block.get_entry_count() - 1);
        self.block = Some(block);
        Ok(())
    }
}
