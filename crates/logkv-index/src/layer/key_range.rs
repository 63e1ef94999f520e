//! The sort keys that one part of a compaction covers.

use std::ops::Range;

use bytes::Bytes;
use logkv_protocol::Txid;

use super::KeyFileIndex;
use crate::manifest::RunMeta;

/// The default has every key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct KeyRange {
    /// Exclusive.
    pub after_key: Option<Bytes>,
    /// Inclusive.
    pub through_key: Option<Bytes>,
}

impl KeyRange {
    pub fn starts_after(&self, sort_key: &[u8]) -> bool {
        self.after_key.as_ref().is_some_and(|key| *sort_key <= **key)
    }

    pub fn ends_before(&self, sort_key: &[u8]) -> bool {
        self.through_key.as_ref().is_some_and(|key| **key < *sort_key)
    }

    /// Returns the indexes of the key files of `run` whose last key is in the range.
    pub fn find_ending_files(&self, run: &RunMeta) -> Range<usize> {
        let files = &run.key_files;
        files.partition_point(|file| self.starts_after(&file.last_entry.0))
            ..files.partition_point(|file| !self.ends_before(&file.last_entry.0))
    }

    /// Returns the indexes of the key files of `run` that may have a key of the range.
    pub(super) fn find_files(&self, run: &RunMeta) -> Range<usize> {
        let Range { start, end } = self.find_ending_files(run);
        // Only in a delta may the versions of one key continue in the next file.
        let last_key = run.key_files[..end].last().map(|file| &file.last_entry.0);
        let is_complete = run.flush_count == 0 && last_key == self.through_key.as_ref();
        start..run.key_files.len().min(end + usize::from(!is_complete))
    }

    /// Returns the indexes of the blocks that may have a key of the range.
    pub(super) async fn find_blocks(&self, index: &KeyFileIndex) -> Range<usize> {
        let mut block_indexes = 0..index.get_block_count();
        if let Some(key) = &self.after_key {
            block_indexes.start = index.find_block((key, Txid::ZERO)).await;
        }
        if let Some(key) = &self.through_key {
            let last_index = index.find_block((key, Txid::ZERO)).await;
            block_indexes.end = block_indexes.end.min(last_index + 1);
        }
        block_indexes
    }
}
