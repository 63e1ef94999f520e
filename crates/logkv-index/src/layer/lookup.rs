//! The lookup of one key in the runs of a window whose footers are cached. It does no I/O.
//!
//! Each step returns the version, or the bytes that the next step needs: a block, and then possibly a value in a
//! source file. The steps are futures only so that several can overlap their processor's cache misses.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use logkv_protocol::Txid;
use logkv_runtime::{prefetch_value, wait_for_prefetch};
use logkv_storage::{CachedObject, Priority};
use xxhash_rust::xxh3::xxh3_64;

use super::source::Check;
use super::{Block, KeyFileIndex, Run, SortKey, StoredValue, prefetch_extents};
use crate::shard::VisibleVersion;

/// What the caller of a [`KeyLookup`] does next.
pub(crate) enum LookupStep<'a> {
    /// The key's version, unless no run has one.
    End(Option<VisibleVersion>),
    /// These bytes go to [`KeyLookup::resume_lookup`].
    Read(&'a Arc<CachedObject>, Range<u64>),
    /// A footer is not cached, or some bytes are invalid. [`Run::find_version`] handles both.
    Abandon,
}

/// The bytes of the last [`LookupStep::Read`].
enum PendingBytes {
    Block { file_index: usize, index: Arc<KeyFileIndex>, block_index: usize },
    Value { txid: Txid, check: Check },
}

pub(crate) struct KeyLookup {
    sort_key: SortKey,
    key_hash: u64,
    at: Txid,
    /// The runs from this index on have no version of the key, apart from that of `pending_bytes`.
    run_index: usize,
    pending_bytes: Option<PendingBytes>,
}

/// Loads the bits of `key_hash` in the cached filters of `runs` into the processor's cache.
pub(crate) async fn prefetch_filters(runs: &[Arc<Run>], position: (&[u8], Txid), key_hash: u64) {
    for run in runs.iter().filter(|run| run.is_visible(position.1)) {
        if let Some(file) = run.key_files.get(run.search_key_files(position))
            && let Some(index) = &*file.find_cached_index()
        {
            index.get_filter().prefetch_group(key_hash);
        }
    }
    wait_for_prefetch().await;
}

impl Run {
    /// Like [`Self::may_contain`], but returns `None` if the filter is not cached.
    pub fn check_cached_filter(&self, position: (&[u8], Txid), key_hash: u64) -> Option<bool> {
        match self.key_files.get(self.search_key_files(position)) {
            Some(file) => {
                Some(file.find_cached_index().as_ref()?.get_filter().may_contain(key_hash))
            }
            None => Some(false),
        }
    }
}

impl KeyLookup {
    pub fn new(sort_key: SortKey, at: Txid) -> Self {
        Self { key_hash: xxh3_64(&sort_key), sort_key, at, run_index: 0, pending_bytes: None }
    }

    /// Takes the first step in `runs`, which are in txid order and the same in every step.
    pub async fn start_lookup<'a>(&mut self, runs: &'a [Arc<Run>]) -> LookupStep<'a> {
        self.run_index = runs.len();
        prefetch_filters(runs, (&self.sort_key, self.at), self.key_hash).await;
        self.search_runs(runs, None).await.unwrap_or(LookupStep::Abandon)
    }

    /// Takes the step after a [`LookupStep::Read`] that has returned `bytes`.
    pub async fn resume_lookup<'a>(
        &mut self,
        runs: &'a [Arc<Run>],
        bytes: Bytes,
    ) -> LookupStep<'a> {
        let step = match self.pending_bytes.take().expect("the last step must be a read") {
            PendingBytes::Value { txid, check } => {
                check.is_valid(&bytes).then(|| LookupStep::End(Some((txid, Some(bytes)))))
            }
            PendingBytes::Block { file_index, index, block_index } => {
                let file = &runs[self.run_index].key_files[file_index];
                match file.accept_block(&index, block_index, &bytes, Priority::Foreground) {
                    None => None,
                    block => self.search_runs(runs, block).await,
                }
            }
        };
        step.unwrap_or(LookupStep::Abandon)
    }

    /// Searches `block`, which is of the run at `run_index`, and then the older runs.
    async fn search_runs<'a>(
        &mut self,
        runs: &'a [Arc<Run>],
        mut block: Option<Arc<Block>>,
    ) -> Option<LookupStep<'a>> {
        let position = (&*self.sort_key, self.at);
        loop {
            if let Some(block) = block.take()
                && let Some((txid, value)) =
                    runs[self.run_index].search_block(&block, position).await.ok()?
            {
                return Some(match value {
                    None => LookupStep::End(Some((txid, None))),
                    Some(StoredValue::Loaded(value)) => LookupStep::End(Some((txid, Some(value)))),
                    Some(StoredValue::InSource(read)) => {
                        prefetch_extents([read].into_iter()).await;
                        self.pending_bytes = Some(PendingBytes::Value { txid, check: read.check });
                        LookupStep::Read(&read.source.object, read.extent.get_range())
                    }
                });
            }
            let Some(run_index) = self.run_index.checked_sub(1) else {
                return Some(LookupStep::End(None));
            };
            self.run_index = run_index;
            let run = &runs[run_index];
            if !run.is_visible(self.at) || !run.check_cached_filter(position, self.key_hash)? {
                continue;
            }
            let file_index = run.search_key_files(position);
            let file = &run.key_files[file_index];
            let index = Option::clone(&file.find_cached_index())?;
            prefetch_value(&*file.object);
            let block_index = index.find_block(position).await;
            block = file.find_loaded_block(&index, block_index).await;
            if block.is_none() {
                let range = index.get_block_range(block_index)?;
                self.pending_bytes = Some(PendingBytes::Block { file_index, index, block_index });
                return Some(LookupStep::Read(&file.object, range));
            }
        }
    }
}
