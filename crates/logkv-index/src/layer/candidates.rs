//! The search for the keys that may have a value at a txid, which reads only blocks that have such a key.
//!
//! A key with a value is a put whose lifetime contains the txid and which no newer run shadows, or a survivor of a
//! shadowed range. So the search visits the runs from the newest, and each narrows the ranges left for the older ones.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use logkv_protocol::Txid;
use logkv_storage::{BucketError, Priority};

use super::key_file::KeyFile;
use super::{Block, KeyFileIndex, Run};
use crate::Direction;

/// Bounds the footers that one search loads of a run, each of which may have several hundred KiB.
const MAX_FILE_COUNT: usize = 16;

/// Disjoint ranges of sort keys, in the order of the search.
type KeyRanges = Arc<[Range<Vec<u8>>]>;

/// The part of a scan that lies ahead.
pub(crate) struct KeySearch<'a> {
    pub sort_keys: Range<&'a [u8]>,
    pub direction: Direction,
    pub at: Txid,
    /// The most blocks to select of each run. At least 2, because the first may have no key in `sort_keys`.
    pub block_count: usize,
    pub priority: Priority,
}

/// The next key files of a run, in the order of the search.
#[derive(Default)]
pub(super) struct NextFiles<'a> {
    pub files: Vec<(&'a KeyFile, Arc<KeyFileIndex>)>,
    /// The key beyond which the run has further files.
    limit_key: Option<&'a [u8]>,
}

/// A block of entries, or of survivors.
struct BlockReference<'a> {
    file: &'a KeyFile,
    index: &'a KeyFileIndex,
    block_index: usize,
}

impl PartialEq for BlockReference<'_> {
    fn eq(&self, other: &Self) -> bool {
        (self.file.id, self.block_index) == (other.file.id, other.block_index)
    }
}

fn borrow_range(range: &Range<Vec<u8>>) -> Range<&[u8]> {
    &range.start..&range.end
}

/// Returns the first of `ranges` that a scan has not left when it is at `sort_key`.
fn find_range<'a>(
    ranges: &'a KeyRanges,
    sort_key: &[u8],
    direction: Direction,
) -> Option<Range<&'a [u8]>> {
    let is_passed = |range: &Range<Vec<u8>>| {
        !direction.is_before(sort_key, direction.order_boundaries(borrow_range(range)).1)
    };
    ranges.get(ranges.partition_point(is_passed)).map(borrow_range)
}

impl KeySearch<'_> {
    /// Returns the indexes of the key files of `run` that may have a key of the search, in its order.
    pub(super) async fn list_file_indexes(&self, run: &Run) -> impl Iterator<Item = usize> + use<> {
        let start = run.find_key_file((self.sort_keys.start, Txid::MAX)).await;
        let end = run.find_key_file((self.sort_keys.end, Txid::MAX)).await + 1;
        self.direction.order_items(start..end.min(run.key_files.len()))
    }

    /// Loads the footers of the first of `file_indexes` concurrently.
    pub(super) async fn load_files<'a>(
        &self,
        run: &'a Run,
        mut file_indexes: impl Iterator<Item = usize>,
    ) -> Result<NextFiles<'a>, BucketError> {
        let file_count = (self.block_count / 2).clamp(1, MAX_FILE_COUNT);
        let files: Vec<_> =
            file_indexes.by_ref().take(file_count).map(|index| &run.key_files[index]).collect();
        let limit_key = file_indexes.next().map(|index| {
            let lower_index = index - usize::from(self.direction == Direction::Forward);
            &*run.meta.key_files[lower_index].last_entry.0
        });
        let loads: Vec<_> = files.iter().map(|file| file.load_index(self.priority)).collect();
        let indexes = try_join_all(loads).await?;
        Ok(NextFiles { files: files.into_iter().zip(indexes).collect(), limit_key })
    }

    /// Returns the live blocks in `ranges`: up to `block_count`, and one more if there is one.
    async fn select_live_blocks<'a>(
        &self,
        files: &'a NextFiles<'_>,
        ranges: &KeyRanges,
    ) -> Vec<BlockReference<'a>> {
        let mut blocks = Vec::new();
        for (file, index) in &files.files {
            for range in ranges.iter() {
                let block_indexes = index.find_blocks(borrow_range(range)).await;
                for block_index in self.direction.order_items(block_indexes) {
                    let block = BlockReference { file, index, block_index };
                    if index.get_liveness().is_block_live(block_index, self.at)
                        && blocks.last() != Some(&block)
                    {
                        blocks.push(block);
                        if blocks.len() > self.block_count {
                            return blocks;
                        }
                    }
                }
            }
        }
        blocks
    }

    /// Returns the parts of `ranges` that `files` do not shadow, and the blocks with the other parts' survivors.
    /// Both end at the first of those blocks that exceeds `block_count`.
    fn subtract_shadowed_ranges<'a>(
        &self,
        files: &'a NextFiles<'_>,
        ranges: &KeyRanges,
    ) -> (KeyRanges, Vec<BlockReference<'a>>) {
        let (direction, mut remainders, mut blocks) = (self.direction, Vec::new(), Vec::new());
        let mut add_remainder = |start: &[u8], end: &[u8]| {
            if direction.compare_keys(start, end).is_lt() {
                remainders.push(start.min(end).to_vec()..start.max(end).to_vec());
            }
        };
        'ranges: for range in ranges.iter().map(borrow_range) {
            let (mut start, end) = direction.order_boundaries(range.clone());
            for (file, index) in &files.files {
                let liveness = index.get_liveness();
                let shadowed_ranges =
                    direction.order_items(liveness.find_shadowed_ranges(&range).iter());
                for shadowed in shadowed_ranges.filter(|shadowed| shadowed.txid <= self.at) {
                    let (near, far) = direction.order_boundaries(liveness.get_keys(shadowed));
                    add_remainder(start, near);
                    start = direction.select_last(start, far);
                    let block = shadowed.survivor_block_index.map(|block_index| BlockReference {
                        file,
                        index,
                        block_index: block_index as usize,
                    });
                    blocks.extend(block.filter(|block| blocks.last() != Some(block)));
                    if blocks.len() > self.block_count {
                        break 'ranges;
                    }
                }
            }
            add_remainder(start, end);
        }
        (remainders.into(), blocks)
    }

    /// Returns the candidates of `runs`, which are those of a window from the newest on. It waits twice: for all
    /// footers, and for all blocks.
    pub async fn find_candidates<'a>(
        &self,
        runs: &[&'a Run],
    ) -> Result<Candidates<'a>, BucketError> {
        assert!(self.block_count >= 2, "block_count is {}; expected at least 2", self.block_count);
        let load_files = async |run: &'a Run| match run.is_whole_state() {
            true => Ok(NextFiles::default()),
            false => self.load_files(run, self.list_file_indexes(run).await).await,
        };
        let loads: Vec<_> = runs.iter().map(|run| load_files(run)).collect();
        let run_files = try_join_all(loads).await?;
        let all_keys: KeyRanges =
            Arc::new([self.sort_keys.start.to_vec()..self.sort_keys.end.to_vec()]);
        // Each applies to the runs that end at or below its txid. Those of a window may overlap in txids.
        let mut unshadowed_ranges = vec![(Txid::MAX, all_keys)];
        let (mut dense_runs, mut loads) = (Vec::new(), Vec::new());
        for (run, files) in runs.iter().zip(&run_files) {
            let count =
                unshadowed_ranges.partition_point(|(txid, _)| run.meta.through_txid <= *txid);
            let ranges = unshadowed_ranges[count - 1].1.clone();
            let has_liveness =
                files.files.iter().any(|(_, index)| index.get_liveness().is_recorded());
            if !has_liveness && (run.is_whole_state() || run.meta.is_state_run()) {
                dense_runs.push((*run, ranges.clone()));
                continue;
            }
            let live_blocks = self.select_live_blocks(files, &ranges).await;
            let (remainders, survivor_blocks) = self.subtract_shadowed_ranges(files, &ranges);
            loads.push(self.load_source(live_blocks, false, ranges.clone()));
            loads.push(self.load_source(survivor_blocks, true, ranges));
            unshadowed_ranges.truncate(count);
            unshadowed_ranges.push((run.meta.after_txid, remainders));
        }
        let mut sources = try_join_all(loads).await?;
        sources.retain(|source| !source.blocks.is_empty());
        let limit_keys = run_files.iter().filter_map(|files| files.limit_key);
        let limit_keys = limit_keys.chain(sources.iter().filter_map(KeySource::get_limit_key));
        let limit_key = limit_keys.reduce(|a, b| self.direction.select_first(a, b)).map(Vec::from);
        Ok(Candidates { direction: self.direction, sources, dense_runs, limit_key })
    }

    async fn load_source(
        &self,
        mut references: Vec<BlockReference<'_>>,
        has_survivors: bool,
        ranges: KeyRanges,
    ) -> Result<KeySource, BucketError> {
        let is_truncated = references.len() > self.block_count;
        references.truncate(self.block_count);
        for blocks in references.chunk_by(|a, b| a.file.id == b.file.id).filter(|_| !has_survivors)
        {
            let block_indexes = blocks.iter().map(|block| block.block_index);
            blocks[0].file.start_shared_fetches(blocks[0].index, block_indexes);
        }
        let mut loads = Vec::new();
        for BlockReference { file, index, block_index } in references {
            loads.push(async move {
                match has_survivors {
                    true => file.load_survivor_block(index, block_index, self.priority).await,
                    false => file.load_block(index, block_index, self.priority).await,
                }
            });
        }
        let (blocks, Self { direction, at, .. }) = (try_join_all(loads).await?, self);
        Ok(KeySource {
            blocks,
            is_truncated,
            ranges,
            direction: *direction,
            at: *at,
            next_entry: None,
        })
    }
}

/// The index of a block in a [`KeySource`], and of an entry in that block.
type EntryIndex = (usize, usize);

/// The selected blocks of one run's entries, or of its survivors.
struct KeySource {
    /// In the order of the search.
    blocks: Vec<Arc<Block>>,
    /// Whether the run has further such blocks.
    is_truncated: bool,
    /// Those that no newer run shadows.
    ranges: KeyRanges,
    direction: Direction,
    at: Txid,
    /// The candidate that was found last.
    next_entry: Option<EntryIndex>,
}

impl KeySource {
    fn get_key(&self, (block_index, entry_index): EntryIndex) -> &[u8] {
        self.blocks[block_index].get_position(entry_index).0
    }

    fn get_far_key<'a>(&self, block: &'a Block) -> &'a [u8] {
        let is_forward = self.direction == Direction::Forward;
        block.get_position(if is_forward { block.get_entry_count() - 1 } else { 0 }).0
    }

    fn get_limit_key(&self) -> Option<&[u8]> {
        self.blocks.last().filter(|_| self.is_truncated).map(|block| self.get_far_key(block))
    }

    /// Returns whether an entry is a put in `ranges`, and its key's newest version in the block at `at`.
    fn is_candidate(&self, block: &Block, entry_index: usize) -> bool {
        let (sort_key, txid) = block.get_position(entry_index);
        let is_replaced = || {
            let newer = entry_index.checked_sub(1).map(|index| block.get_position(index));
            newer.is_some_and(|(key, txid)| txid <= self.at && key == sort_key)
        };
        txid <= self.at
            && !block.get_entry(entry_index).is_deleted()
            && !is_replaced()
            && find_range(&self.ranges, sort_key, self.direction)
                .is_some_and(|range| range.contains(&sort_key))
    }

    /// Returns the candidates from `sort_key` on.
    fn iterate_candidates(&self, sort_key: &[u8]) -> impl Iterator<Item = EntryIndex> {
        let direction = self.direction;
        let is_passed =
            |block: &Arc<Block>| direction.compare_keys(self.get_far_key(block), sort_key).is_lt();
        (self.blocks.partition_point(is_passed)..self.blocks.len()).flat_map(move |block_index| {
            let block = &*self.blocks[block_index];
            let all = 0..block.get_entry_count();
            let entry_indexes = match direction {
                Direction::Forward => block.find_entry(all.clone(), (sort_key, Txid::MAX))..all.end,
                Direction::Reverse => 0..block.find_entry(all, (sort_key, Txid::ZERO)),
            };
            let entry_indexes = direction.order_items(entry_indexes);
            entry_indexes
                .filter(|index| self.is_candidate(block, *index))
                .map(move |index| (block_index, index))
        })
    }

    /// Sets `next_entry` to the first candidate from `sort_key` on, and returns whether there is one.
    fn advance_to(&mut self, sort_key: &[u8]) -> bool {
        let is_passed = |entry| self.direction.compare_keys(self.get_key(entry), sort_key).is_lt();
        if self.next_entry.is_none_or(is_passed) {
            let next_entry = self.iterate_candidates(sort_key).next();
            self.next_entry = next_entry;
        }
        self.next_entry.is_some()
    }
}

/// A superset of the keys that have a value in the runs, from a search's start through `limit_key`.
pub(crate) struct Candidates<'a> {
    direction: Direction,
    sources: Vec<KeySource>,
    /// The runs that have nothing but candidates, each with the ranges that no newer run shadows.
    dense_runs: Vec<(&'a Run, KeyRanges)>,
    /// The last candidate, or `None` if the search has reached its end.
    limit_key: Option<Vec<u8>>,
}

impl Candidates<'_> {
    pub fn get_block_count(&self) -> usize {
        self.sources.iter().map(|source| source.blocks.len()).sum()
    }

    /// Returns whether `sort_key` is beyond the keys that were searched.
    pub fn ends_before(&self, sort_key: &[u8]) -> bool {
        self.limit_key
            .as_ref()
            .is_some_and(|key| self.direction.compare_keys(key, sort_key).is_lt())
    }

    /// Returns a boundary before which no key from `sort_key` on is a candidate, or `None` if none at all is.
    /// `get_next_key` returns a run's first key from `sort_key` on. `sort_key` must not move backward between calls.
    pub fn find_next_boundary<'a>(
        &mut self,
        sort_key: &[u8],
        get_next_key: impl Fn(&Run) -> Option<&'a [u8]>,
    ) -> Option<Vec<u8>> {
        let direction = self.direction;
        self.sources.retain_mut(|source| source.advance_to(sort_key));
        let keys =
            self.sources.iter().filter_map(|source| Some(source.get_key(source.next_entry?)));
        let key = keys.chain(self.limit_key.as_deref()).reduce(|a, b| direction.select_first(a, b));
        let dense_boundaries = self.dense_runs.iter().filter_map(|(run, ranges)| {
            let key = get_next_key(run)?;
            Some(match find_range(ranges, key, direction)? {
                range if range.contains(&key) => direction.get_boundary_before(key.to_vec()),
                range => direction.order_boundaries(range).0.to_vec(),
            })
        });
        let boundary = key.map(|key| direction.get_boundary_before(key.to_vec()));
        dense_boundaries.chain(boundary).min_by(|a, b| direction.compare_keys(a, b))
    }

    /// Returns the next `count` candidates from `sort_key` on, without those of the dense runs.
    pub fn list_keys(&self, sort_key: &[u8], count: usize) -> Vec<Vec<u8>> {
        let keys = self
            .sources
            .iter()
            .map(|source| source.iterate_candidates(sort_key).map(|entry| source.get_key(entry)));
        let keys = keys.kmerge_by(|a, b| self.direction.compare_keys(a, b).is_lt());
        let keys = keys.take_while(|key| !self.ends_before(key)).chain(self.limit_key.as_deref());
        keys.dedup().take(count).map(Vec::from).collect()
    }
}

impl Run {
    /// Returns whether it is an image or a base, whose entries all have a value and shadow nothing.
    fn is_whole_state(&self) -> bool {
        self.meta.flush_count == 0 && self.meta.after_txid == Txid::ZERO
    }
}
