//! How a merge avoids keys that have no value, and waiting for one seek after another.
//!
//! Neither costs an ordinary page anything: each starts once the merge has met the case, and then grows geometrically.

use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use logkv_storage::BucketError;

use super::{Deletes, KeyMerger, Step, get_position};
use crate::Direction;
use crate::layer::{Candidates, KeySearch, Run};

/// A search for candidates costs about as much as merging this many keys.
const KEYS_PER_SEARCH: usize = 32;
/// The same for a seek to the next candidate.
const KEYS_PER_SEEK: usize = 8;
/// The first and the largest number of blocks that a search or a prefetch loads of each run.
const MIN_BLOCK_COUNT: usize = 4;
const MAX_BLOCK_COUNT: usize = 256;
const BLOCK_COUNT_GROWTH: usize = 4;

fn grow_block_count(block_count: &mut usize) -> usize {
    *block_count = (*block_count * BLOCK_COUNT_GROWTH).clamp(MIN_BLOCK_COUNT, MAX_BLOCK_COUNT);
    *block_count
}

#[derive(Default)]
pub(super) struct SkipState<'a> {
    /// The dead keys of the runs that the merge has examined, less what seeks to its rows would have cost.
    wasted_key_count: usize,
    /// That from which it searches.
    search_threshold: usize,
    candidates: Option<Box<Candidates<'a>>>,
    /// Of the last search.
    search_block_count: usize,
    /// Of the last prefetch.
    prefetch_block_count: usize,
    /// The sort key up to which the blocks of seeks were prefetched.
    prefetch_end: Option<Vec<u8>>,
}

impl SkipState<'_> {
    /// A merge with a small `work_limit` searches earlier.
    pub fn new(work_limit: usize) -> Self {
        Self { search_threshold: (work_limit / 32).clamp(1, KEYS_PER_SEARCH), ..Self::default() }
    }

    pub fn record_dead_key(&mut self) {
        self.wasted_key_count = (self.wasted_key_count + 1).min(self.get_max_wasted_count());
    }

    pub fn record_row(&mut self) {
        self.wasted_key_count = self.wasted_key_count.saturating_sub(KEYS_PER_SEEK);
    }

    /// From this count, a search stays due after one row, and not after two adjacent ones.
    fn get_max_wasted_count(&self) -> usize {
        self.search_threshold + KEYS_PER_SEEK
    }

    /// Returns whether the merge should look for a later candidate than `sort_key`.
    pub fn should_skip(&mut self, sort_key: &[u8]) -> bool {
        self.candidates.take_if(|candidates| candidates.ends_before(sort_key));
        self.candidates.is_some() || self.wasted_key_count >= self.search_threshold
    }

    /// A seek beyond the candidates has left some unused, so the next search is small again.
    pub fn record_seek(&mut self, boundary: &[u8]) {
        if self.candidates.take_if(|candidates| candidates.ends_before(boundary)).is_some() {
            self.search_block_count = 0;
        }
    }
}

pub(super) enum Skip<'a> {
    /// The key at the position is a candidate.
    Stayed,
    Moved,
    Ended(Step<'a>),
}

impl<'a> KeyMerger<'a> {
    /// Returns the sort key of the boundary at which the merge ends or pauses.
    fn get_end_boundary(&self) -> Vec<u8> {
        let prefix_end = self.direction.get_prefix_end(&self.prefix[self.key_offset..]);
        let ends = self.end.into_iter().chain(self.tail_end.as_deref());
        let end = ends.fold(&*prefix_end, |a, b| self.direction.select_first(a, b));
        [&self.prefix[..self.key_offset], end].concat()
    }

    fn create_search<'b>(&self, [start, end]: [&'b [u8]; 2], block_count: usize) -> KeySearch<'b> {
        let Self { direction, at, .. } = *self;
        let sort_keys = if direction == Direction::Forward { start..end } else { end..start };
        KeySearch { sort_keys, direction, at, block_count, priority: self.options.priority }
    }

    /// Moves from the key at `position` to the next one that may have a value, and adds the others to `deletes`.
    pub(super) async fn skip_dead_keys(
        &mut self,
        deletes: &mut Deletes,
    ) -> Result<Skip<'a>, BucketError> {
        let (direction, key_offset) = (self.direction, self.key_offset);
        let mut candidates = match self.skips.candidates.take() {
            Some(candidates) => candidates,
            None => Box::new(Box::pin(self.search_candidates()).await?),
        };
        let get_next_key = |run: &Run| {
            let cursor = self.cursors.iter().find(|cursor| std::ptr::eq(cursor.run, run));
            cursor.map(|cursor| get_position(cursor).0)
        };
        let boundary = candidates.find_next_boundary(&self.position, get_next_key);
        self.skips.candidates = Some(candidates);
        let end = self.get_end_boundary();
        let boundary =
            &direction.select_first(boundary.as_ref().unwrap_or(&end), &end)[key_offset..];
        let mut tail_rows =
            self.tail_rows.iter().take_while(|(key, _)| direction.is_before(key, boundary));
        let tail_row = tail_rows.find(|(_, (_, value))| value.is_some());
        let tail_boundary = tail_row.map(|(key, _)| direction.get_boundary_before(key.clone()));
        let boundary = tail_boundary.as_deref().unwrap_or(boundary);
        if !direction.is_before(&self.position[key_offset..], boundary) {
            return Ok(Skip::Stayed);
        }
        self.skips.wasted_key_count = self.skips.get_max_wasted_count();
        deletes.add_key(&self.position, self.get_layer_txid());
        while let Some((_, (txid, _))) =
            self.tail_rows.pop_front_if(|(key, _)| direction.is_before(key, boundary))
        {
            deletes.add_key(&self.position, txid);
        }
        if *boundary == end[key_offset..] {
            self.cursors.clear();
            return Ok(Skip::Ended(self.tail_end.clone().map_or(Step::End, Step::Pause)));
        }
        self.seek_to(boundary).await?;
        Ok(Skip::Moved)
    }

    async fn search_candidates(&mut self) -> Result<Candidates<'a>, BucketError> {
        let start = self.direction.get_boundary_before(self.position.to_vec());
        let (end, block_count) =
            (self.get_end_boundary(), grow_block_count(&mut self.skips.search_block_count));
        let runs: Vec<_> = self.window.iterate_runs(self.at).collect();
        let candidates =
            self.create_search([&start, &end], block_count).find_candidates(&runs).await?;
        self.remaining_work = self.remaining_work.saturating_sub(candidates.get_block_count());
        self.check_deadline();
        Ok(candidates)
    }

    /// Fetches the blocks of the next seeks concurrently, after a long one has waited.
    pub(super) async fn prefetch_seeks(&mut self) -> Result<(), BucketError> {
        let (direction, at, end) = (self.direction, self.at, self.get_end_boundary());
        let is_ahead = |key: &[u8]| direction.compare_keys(&self.position, key).is_lt();
        if !is_ahead(&end) || self.skips.prefetch_end.as_deref().is_some_and(is_ahead) {
            return Ok(());
        }
        let is_sparse = self.skips.wasted_key_count >= self.skips.search_threshold;
        let live_block_count = if is_sparse { MIN_BLOCK_COUNT } else { 0 };
        let count = grow_block_count(&mut self.skips.prefetch_block_count)
            .min(self.row_limit.saturating_mul(2 + live_block_count));
        let target_lists = match &self.skips.candidates {
            Some(candidates) if self.options.delimiter.is_empty() => {
                let keys = candidates.list_keys(&self.position, count);
                vec![keys.into_iter().map(|key| (key, at)).collect()]
            }
            _ => {
                let search = self.create_search([&self.position, &end], count);
                let collapse_key = create_key_collapser(self.prefix.len(), self.options.delimiter);
                let mut predictions = Vec::new();
                for cursor in &self.cursors {
                    predictions.push(search.predict_seeks(
                        cursor.run,
                        &collapse_key,
                        live_block_count,
                    ));
                }
                try_join_all(predictions).await?
            }
        };
        let list_ends = target_lists.iter().filter_map(|targets| targets.last()).cloned();
        let list_ends: Vec<_> = list_ends.collect();
        let targets =
            target_lists.into_iter().kmerge_by(|a, b| direction.compare_keys(&a.0, &b.0).is_lt());
        let targets: Vec<_> = targets.dedup().take(count).collect();
        let ends = list_ends.into_iter().chain(targets.last().cloned()).map(|(key, _)| key);
        self.skips.prefetch_end = ends.min_by(|a, b| direction.compare_keys(a, b));
        let prefetches: Vec<_> =
            self.cursors.iter().map(|cursor| cursor.run.prefetch_targets(&targets)).collect();
        join_all(prefetches).await;
        self.check_deadline();
        Ok(())
    }
}

/// Returns a function that cuts a key after the first `delimiter` that follows its first `prefix_length` bytes.
pub(in crate::read) fn create_key_collapser(
    prefix_length: usize,
    delimiter: &str,
) -> impl Fn(&[u8]) -> Option<&[u8]> + Sync {
    move |key| {
        let suffix = key.get(prefix_length..).filter(|_| !delimiter.is_empty())?;
        let index = memchr::memmem::find(suffix, delimiter.as_bytes())?;
        Some(&key[..prefix_length + index + delimiter.len()])
    }
}
