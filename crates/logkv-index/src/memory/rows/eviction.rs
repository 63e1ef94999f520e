//! Admission and eviction of rows, and the sweep that ages them (journal/row-admission.md).
//!
//! A full cache admits a row in place of the lowest score among a sample of rows, if its own is higher. A key
//! that is refused or evicted keeps its count in a ghost. Misses are the clock: a cache that always hits does
//! not age.

use std::sync::atomic::Ordering::Relaxed;

use logkv_protocol::Txid;

use super::RowCache;
use super::row::{Row, compute_row_weight};
use super::table::{RowSummary, Ways};
use super::usage::{
    PASSES_PER_HALVING, PassStatistics, Usage, compute_miss_cost, compute_size_score,
};
use crate::memory::RowKey;
use crate::shard::VisibleVersion;

/// They have about 25 rows. A larger sample saves less than 1% of the misses.
const SAMPLED_SET_COUNT: usize = 4;
/// For each miss, the sweep visits rows of this many times the missed size.
const SWEPT_BYTES_PER_MISSED_BYTE: f32 = 2.0;
/// But a few large values must not age the small rows faster than their disk time justifies.
const MAX_SWEPT_ROWS_PER_DISK_READ: f32 = 8.0;
/// The sweep runs for at least this many rows, so that the processor prefetches its sets.
const MIN_ROWS_PER_SWEEP: usize = 64;
/// Bounds the delay of the read that runs the sweep.
const MAX_ROWS_PER_SWEEP: usize = 4096;
/// The cache is full with less than this share free, so that one eviction does not suspend the admission.
const FREE_SHARE_DIVISOR: u64 = 32;
/// No row takes more than this share of the capacity.
const MAX_ROW_SHARE_DIVISOR: u64 = 4;
/// The rows for each set, below which the table shrinks and above which it grows. A set that overflows loses
/// a row that would soon be evicted anyway.
const SET_LOADS: (usize, usize) = (2, 7);
/// Until the cache is full, nearly every row should find a way.
const SET_LOADS_UNTIL_FULL: (usize, usize) = (0, 4);
/// Even more so while the table is below this share of the capacity.
const SMALL_TABLE_SET_LOADS: (usize, usize) = (0, 1);
const SMALL_TABLE_SHARE_DIVISOR: u64 = 32;

#[derive(Default)]
pub(super) struct Sweep {
    next_set_index: usize,
    pass_count: u32,
    statistics: PassStatistics,
}

impl RowCache {
    /// Counts `read_count` reads of `key`, and inserts its `version` if that is worth the memory. Either way, it
    /// removes a row of `key` that `is_replaced`.
    pub(super) fn offer_row(
        &self,
        key: &RowKey<'_>,
        (version, next_txid): (&VisibleVersion, Txid),
        read_count: u8,
        is_replaced: impl Fn(&Row) -> bool,
    ) {
        let take_replaced = |ways: &mut Ways| {
            let (row, summary) = ways.take_row(ways.find_row(key, &is_replaced)?.0)?;
            self.release_row(row);
            Some(summary.usage)
        };
        let previous_usage = take_replaced(&mut self.table.lock_set(key.hash));
        let mut usage =
            previous_usage.unwrap_or_else(|| Usage::new(self.ghosts.take_count(key.hash)));
        usage.add_reads(read_count);
        let weight = compute_row_weight(key, version);
        let summary =
            RowSummary { tag: key.hash as u8, size_score: compute_size_score(weight), usage };
        let is_miss = previous_usage.is_none() && read_count > 0;
        if self.reserve_memory(weight, summary, is_miss) {
            let row = Row::new(key, version, next_txid);
            let mut ways = self.table.lock_set(key.hash);
            // Another thread may have inserted one meanwhile.
            let other_usage = take_replaced(&mut ways).unwrap_or_default();
            let usage = std::cmp::max_by_key(other_usage, usage, |usage| usage.get_read_count());
            self.insert_row(&mut ways, row, RowSummary { usage, ..summary });
        } else {
            self.ghosts.insert_ghost(key.hash, usage.get_read_count());
        }
        if previous_usage.is_none() {
            self.maintain_table();
        }
    }

    /// Returns whether it admits a row with `weight` whatever its score.
    pub fn has_free_memory(&self, weight: u64) -> bool {
        let capacity_bytes = self.capacity_bytes.load(Relaxed);
        self.get_size() + weight <= capacity_bytes - capacity_bytes / FREE_SHARE_DIVISOR
    }

    /// Evicts rows with lower scores than `summary` until `weight` more bytes fit, and returns whether they do.
    fn reserve_memory(&self, weight: u64, summary: RowSummary, is_miss: bool) -> bool {
        let capacity_bytes = self.capacity_bytes.load(Relaxed);
        let excess_bytes = (self.get_size() + weight).saturating_sub(capacity_bytes);
        let is_full = !self.has_free_memory(weight);
        if is_full && is_miss {
            self.record_miss(weight);
        }
        // Most of the excess over a lowered capacity is left to the caller of `set_capacity`.
        weight <= capacity_bytes / MAX_ROW_SHARE_DIVISOR
            && (!is_full || self.evict_rows(excess_bytes.min(2 * weight), self.get_score(summary)))
    }

    fn record_miss(&self, weight: u64) {
        let mean_weight = self.get_size() as f32 / self.get_row_count() as f32;
        let visit_count = (SWEPT_BYTES_PER_MISSED_BYTE * weight as f32 / mean_weight)
            .min(MAX_SWEPT_ROWS_PER_DISK_READ * compute_miss_cost(weight));
        self.state.due_visit_count.fetch_add(visit_count.ceil() as usize, Relaxed);
        self.state.miss_count.fetch_add(1, Relaxed);
    }

    fn insert_row(&self, ways: &mut Ways, row: Row, summary: RowSummary) {
        let way = ways.find_free_way().or_else(|| Some(self.find_lowest_score(ways)?.1));
        let way = way.expect("a set without a free way has a row");
        if let Some(victim) = ways.take_row(way) {
            self.evict_row(victim);
        }
        self.state.row_bytes.fetch_add(row.get_weight(), Relaxed);
        self.state.row_count.fetch_add(1, Relaxed);
        ways.set_row(way, row, summary);
    }

    fn get_score(&self, summary: RowSummary) -> u16 {
        u16::from(self.scores.get_score(summary.usage)) + u16::from(summary.size_score)
    }

    /// Returns the lowest score of a set's rows, and its way.
    fn find_lowest_score(&self, ways: &mut Ways) -> Option<(u16, usize)> {
        ways.iterate_summaries().map(|(way, summary)| (self.get_score(*summary), way)).min()
    }

    /// Returns the lowest score in the next sample, and the index of its set.
    fn sample_rows(&self) -> Option<(u16, usize)> {
        let start = self.state.sample_count.fetch_add(SAMPLED_SET_COUNT, Relaxed);
        let set_count = self.table.get_set_count();
        let indexes = (start..start + SAMPLED_SET_COUNT).map(|index| index % set_count);
        indexes.clone().for_each(|index| self.table.prefetch_set_at(index));
        let sample_set =
            |index| Some((self.find_lowest_score(&mut self.table.lock_set_at(index))?.0, index));
        indexes.filter_map(sample_set).min()
    }

    /// Frees `size_bytes`, if the first sample has a row below `score_limit`. Returns whether it has.
    pub(super) fn evict_rows(&self, size_bytes: u64, score_limit: u16) -> bool {
        let mut freed_bytes = 0;
        while self.get_row_count() > 0 {
            let Some((score, index)) = self.sample_rows() else {
                self.maintain_table();
                continue;
            };
            if freed_bytes == 0 && score >= score_limit {
                return false;
            }
            if size_bytes > 0 {
                let mut ways = self.table.lock_set_at(index);
                let victim =
                    self.find_lowest_score(&mut ways).and_then(|(_, way)| ways.take_row(way));
                drop(ways);
                freed_bytes += victim.map_or(0, |victim| self.evict_row(victim));
            }
            if freed_bytes >= size_bytes {
                return true;
            }
        }
        false
    }

    /// Replaces a row that has left the table with a ghost, and returns its weight.
    fn evict_row(&self, (row, summary): (Row, RowSummary)) -> u64 {
        self.ghosts.insert_ghost(row.get_hash(), summary.usage.get_read_count());
        self.release_row(row)
    }

    /// Frees a row that has left the table, and returns its weight.
    pub(super) fn release_row(&self, row: Row) -> u64 {
        self.state.row_bytes.fetch_sub(row.get_weight(), Relaxed);
        self.state.row_count.fetch_sub(1, Relaxed);
        row.get_weight()
    }

    /// Resizes the table and advances the sweep, unless another thread does.
    pub(super) fn maintain_table(&self) {
        let Some(mut sweep) = self.state.sweep.try_lock() else { return };
        let is_small =
            self.table.get_size() < self.capacity_bytes.load(Relaxed) / SMALL_TABLE_SHARE_DIVISOR;
        let (min_load, max_load) = match self.get_miss_count() {
            0 if is_small => SMALL_TABLE_SET_LOADS,
            0 => SET_LOADS_UNTIL_FULL,
            _ => SET_LOADS,
        };
        let (row_count, set_count) = (self.get_row_count(), self.table.get_set_count());
        if row_count > set_count * max_load {
            self.table.add_set();
        } else if row_count < (set_count - 1) * min_load {
            self.table.remove_set().into_iter().for_each(|victim| _ = self.evict_row(victim));
        }
        if self.state.due_visit_count.load(Relaxed) >= MIN_ROWS_PER_SWEEP.min(set_count) {
            let mut visit_count =
                self.state.due_visit_count.swap(0, Relaxed).min(MAX_ROWS_PER_SWEEP);
            while visit_count > 0 {
                visit_count = visit_count.saturating_sub(self.sweep_set(&mut sweep).max(1));
            }
        }
    }

    /// Visits the next set, and returns the number of its rows.
    fn sweep_set(&self, sweep: &mut Sweep) -> usize {
        let is_halving = |sweep: &Sweep| (sweep.pass_count + 1).is_multiple_of(PASSES_PER_HALVING);
        if sweep.next_set_index >= self.table.get_set_count() {
            self.scores.update_scores(&sweep.statistics);
            sweep.statistics.decay_sums();
            (sweep.next_set_index, sweep.pass_count) =
                (0, (sweep.pass_count + 1) % PASSES_PER_HALVING);
            // Before the rows, which ghosts with whole counts would otherwise replace.
            if is_halving(sweep) {
                self.ghosts.halve_counts();
            }
        }
        let mut row_count = 0;
        for (_, summary) in self.table.lock_set_at(sweep.next_set_index).iterate_summaries() {
            sweep.statistics.add_row(summary.usage);
            summary.usage.end_pass(is_halving(sweep));
            row_count += 1;
        }
        sweep.next_set_index += 1;
        row_count
    }
}
