//! The lookup of one key in the runs of a window whose footers are cached. It does no I/O.
//!
//! Each step returns the version, or the bytes that the next step needs: a block, and then possibly a value in a
//! source file. The steps are futures only so that several can overlap their processor's cache misses.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join;
use logkv_protocol::Txid;
use logkv_runtime::{prefetch_value, wait_for_prefetches};
use logkv_storage::{CachedObject, Priority};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::key_file::KeyFile;
use super::source::Check;
use super::{KeyFileIndex, Run, SortKey, StoredValue, StoredVersion, prefetch_extents};
use crate::shard::VisibleVersion;

const TYPICAL_RUN_COUNT: usize = 12;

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
    Block { file_index: usize, index: Arc<KeyFileIndex>, block_index: usize, is_cacheable: bool },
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

/// Loads the bits of `key_hash` in the cached filters of `runs` into the processor's cache. Each turn loads, for all
/// runs at once, what the next one follows.
pub(crate) async fn prefetch_filters(runs: &[Arc<Run>], position: (&[u8], Txid), key_hash: u64) {
    let runs = || runs.iter().filter(|run| run.is_visible(position.1));
    wait_for_prefetches(|| runs().for_each(|run| run.prefetch_file_bounds())).await;
    let files: SmallVec<[_; TYPICAL_RUN_COUNT]> =
        runs().filter_map(|run| run.key_files.get(run.search_key_files(position))).collect();
    let load_files = |prefetch: fn(&KeyFile)| {
        wait_for_prefetches(|| files.iter().for_each(|file| prefetch(file)))
    };
    load_files(prefetch_value).await;
    load_files(KeyFile::prefetch_footer_slot).await;
    load_files(|file| file.find_cached_index().iter().for_each(|index| prefetch_value(&**index)))
        .await;
    let prefetch_group = |file: &&KeyFile| {
        file.find_cached_index()
            .iter()
            .for_each(|index| index.get_filter().prefetch_group(key_hash));
    };
    wait_for_prefetches(|| files.iter().for_each(prefetch_group)).await;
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

    /// Speeds up [`Self::resume_lookup`].
    pub fn prefetch_footer(&self) {
        if let Some(PendingBytes::Block { index, .. }) = &self.pending_bytes {
            prefetch_value(&**index);
        }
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
            PendingBytes::Block { file_index, index, block_index, is_cacheable } => {
                let (run, position) = (&runs[self.run_index], (&*self.sort_key, self.at));
                let Some(block) = index.decode_block(block_index, &bytes) else {
                    return LookupStep::Abandon;
                };
                let entry_index = block.find_entry(0..block.get_entry_count(), position);
                let Ok(version) = run.read_version(&block, entry_index, position) else {
                    return LookupStep::Abandon;
                };
                if is_cacheable {
                    run.key_files[file_index].cache_block(
                        block_index,
                        &block.into(),
                        Priority::Foreground,
                    );
                }
                self.search_runs(runs, version).await
            }
        };
        step.unwrap_or(LookupStep::Abandon)
    }

    /// Continues with `version`, which is of the run at `run_index`, or else with the older runs.
    async fn search_runs<'a>(
        &mut self,
        runs: &'a [Arc<Run>],
        mut version: Option<StoredVersion<'a>>,
    ) -> Option<LookupStep<'a>> {
        let position = (&*self.sort_key, self.at);
        loop {
            if let Some((txid, value)) = version {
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
            let (block_index, ()) =
                join(index.find_block(position), file.object.prefetch_location()).await;
            let Some(block) = file.find_loaded_block(&index, block_index).await else {
                let (range, is_cacheable) =
                    (index.get_block_range(block_index)?, index.is_block_cacheable(block_index));
                self.pending_bytes =
                    Some(PendingBytes::Block { file_index, index, block_index, is_cacheable });
                return Some(LookupStep::Read(&file.object, range));
            };
            version =
                run.read_version(&block, block.find_first_entry(position).await, position).ok()?;
        }
    }
}
