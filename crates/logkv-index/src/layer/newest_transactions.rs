//! The search of a delta for the newest transactions that change a key or a prefix.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use futures::future::try_join_all;
use logkv_protocol::Txid;
use logkv_storage::{BucketError, Priority};
use xxhash_rust::xxh3::xxh3_64;

use super::{Entry, ExtentRead, Run, RunCursor};

const PRIORITY: Priority = Priority::Foreground;
/// The most blocks that a search of a prefix fetches at once.
const MAX_CONCURRENT_BLOCKS: usize = 32;

/// The newest transactions that a search has found so far.
pub(crate) struct NewestTransactions<'a> {
    run: &'a Run,
    /// Those that may be added. Its start rises once `reads` is full.
    txids: RangeInclusive<Txid>,
    limit: usize,
    /// Invariant: at most `limit`.
    pub reads: BTreeMap<Txid, ExtentRead<'a>>,
}

impl<'a> NewestTransactions<'a> {
    /// Starts a search for the newest `limit` transactions of the delta `run` in `txids`.
    pub fn new(run: &'a Run, txids: RangeInclusive<Txid>, limit: usize) -> Self {
        assert!(limit > 0, "limit must be positive");
        Self { run, txids, limit, reads: BTreeMap::new() }
    }

    /// Returns the txid above which a finished search has found every match.
    pub fn get_complete_txid(&self) -> Txid {
        Txid(self.txids.start().0 - 1)
    }

    fn add_entry(&mut self, entry: &Entry<'_>) -> Result<(), BucketError> {
        if self.txids.contains(&entry.txid) {
            self.reads.insert(entry.txid, self.run.locate_transaction(entry)?);
            if self.reads.len() > self.limit {
                self.reads.pop_first();
            }
            if self.reads.len() == self.limit
                && let Some(oldest_txid) = self.reads.keys().next()
            {
                self.txids = *oldest_txid..=*self.txids.end();
            }
        }
        Ok(())
    }

    /// Finds the versions of the key with `sort_key`, which are adjacent and in descending order.
    pub async fn search_key(&mut self, sort_key: &[u8]) -> Result<(), BucketError> {
        let position = (sort_key, *self.txids.end());
        if !self.run.may_contain(position, xxh3_64(sort_key), PRIORITY).await? {
            return Ok(());
        }
        let mut cursor = RunCursor::open(self.run, position, PRIORITY).await?;
        while self.reads.len() < self.limit
            && let Some(entry) = cursor.get_entry()
            && (entry.sort_key == sort_key && self.txids.contains(&entry.txid))
        {
            self.add_entry(&entry)?;
            cursor.advance_position().await?;
        }
        Ok(())
    }

    /// Examines the blocks of the sort keys in `start..end` in the order of their highest txids, until the others
    /// have only older entries. Returns false if that takes more than about `max_block_count` blocks.
    pub async fn search_range(
        &mut self,
        (start, end): (&[u8], &[u8]),
        max_block_count: usize,
    ) -> Result<bool, BucketError> {
        let (run, low, high) = (self.run, (start, Txid(u64::MAX)), (end, Txid(u64::MAX)));
        let files = run.key_files.iter().take(run.find_key_file(high).await + 1);
        let files: Vec<_> = files.skip(run.find_key_file(low).await).collect();
        let loads: Vec<_> = files.iter().map(|file| file.load_index(PRIORITY)).collect();
        let (indexes, mut blocks) = (try_join_all(loads).await?, Vec::new());
        for (file_index, index) in indexes.iter().enumerate() {
            let block_end = index.get_block_count().min(index.find_block(high).await + 1);
            let describe_block = |block| (Reverse(index.get_max_txid(block).1), file_index, block);
            blocks.extend((index.find_block(low).await..block_end).map(describe_block));
        }
        if blocks.len() > max_block_count {
            blocks.select_nth_unstable(max_block_count);
            blocks.truncate(max_block_count + 1);
        }
        blocks.sort_unstable();
        let mut examined_count = 0;
        loop {
            let is_needed =
                |(max_txid, ..): &&(Reverse<Txid>, _, _)| max_txid.0 >= *self.txids.start();
            let needed = blocks[examined_count..].iter().take_while(is_needed);
            let batch_length = (2 * examined_count).clamp(1, MAX_CONCURRENT_BLOCKS);
            let loads: Vec<_> = (needed.take(batch_length))
                .map(|&(_, file, block)| files[file].load_block(&indexes[file], block, PRIORITY))
                .collect();
            examined_count += loads.len();
            if loads.is_empty() || examined_count > max_block_count {
                return Ok(loads.is_empty());
            }
            for block in try_join_all(loads).await? {
                for index in 0..block.get_entry_count() {
                    let (sort_key, txid) = block.get_position(index);
                    if self.txids.contains(&txid) && (start..end).contains(&sort_key) {
                        self.add_entry(&block.get_entry(index))?;
                    }
                }
            }
            tokio::task::yield_now().await;
        }
    }
}
