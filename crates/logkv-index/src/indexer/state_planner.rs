//! The choice of the next state run, as pure functions of sizes (journal/state-layout.md).
//!
//! A shard's *excess* is what a replica pins beyond the live rows, as a share of those. A base removes it. Only
//! bytes count, which bounds the bytes written for each byte of log.

use crate::IndexConfig;

/// An overlay is due when the deltas reach this share of the live rows. Each of their rows costs a scan one read.
const OVERLAY_SHARE: f64 = 0.16;
/// The excess at which a base is due, which bounds the disk space.
const BASE_EXCESS: f64 = 0.47;
/// From this excess on, the base is too near for an overlay to repay its cost.
const MAX_OVERLAY_EXCESS: f64 = 0.39;
/// The same, for one that rewrites other overlays.
const MAX_MERGE_EXCESS: f64 = 0.3;
/// While fewer rows of the state runs are replaced, an overlay removes nearly as much excess as a base.
const MAX_REPLACED_SHARE: f64 = 0.15;
/// Each overlay costs a scan one read.
const MAX_OVERLAY_COUNT: usize = 2;
/// Overlays of new keys that would merge into this share of the base are merged with it.
const MAX_OVERLAY_SHARE: f64 = 0.6;
/// The least excess of a base that is built early.
const MIN_EARLY_EXCESS: f64 = 0.2;
/// The bases of a node's shards are spread over at least this share of their period.
const MIN_SPREAD_SHARE: f64 = 0.8;
/// A run has at least this many files, unless they would be smaller than a flush's. A replica needs space for
/// a few beyond its current state.
const MIN_FILE_COUNT: u64 = 48;

/// What the planner knows of a shard's current state.
#[derive(Clone, Debug, Default)]
pub struct StateSummary {
    /// Of the base, then of the overlays.
    pub state_run_sizes: Vec<u64>,
    /// Of the runs after them.
    pub later_size_bytes: u64,
    /// The entries of those runs.
    pub later_entry_count: u64,
    /// The estimated size of the live rows, apart from the new keys of the later runs.
    pub live_size_bytes: u64,
    /// The part of that which the later runs have not changed.
    pub unchanged_size_bytes: u64,
}

impl StateSummary {
    /// Returns the excess, or 0 if it is too small for a state run.
    pub fn get_excess(&self, config: &IndexConfig) -> f64 {
        let size_bytes = self.state_run_sizes.iter().sum::<u64>() + self.later_size_bytes;
        let excess_bytes = size_bytes.saturating_sub(self.live_size_bytes);
        match excess_bytes >= config.min_state_run_bytes {
            true => excess_bytes as f64 / self.live_size_bytes.max(1) as f64,
            false => 0.0,
        }
    }

    /// Returns whether its next state run is so late that it should not wait for another shard's.
    pub fn is_overdue(&self, config: &IndexConfig) -> bool {
        self.get_excess(config) >= BASE_EXCESS + OVERLAY_SHARE / 2.0
            || self.later_size_bytes as f64 >= self.live_size_bytes as f64 * 2.0 * OVERLAY_SHARE
    }

    /// Returns the excess for [`find_early_base`], in which new keys do not count.
    pub fn get_lasting_excess(&self, config: &IndexConfig) -> f64 {
        let replaced_bytes = self.state_run_sizes.iter().sum::<u64>() - self.unchanged_size_bytes;
        self.get_excess(config)
            .min(replaced_bytes as f64 / self.live_size_bytes.max(1) as f64 + OVERLAY_SHARE)
    }
}

/// Returns whether state runs would save disk reads on a node whose replicas pin `pinned_size_bytes`. They start
/// once most of those bytes are on disk, and continue while any are, because they shrink what is pinned.
pub fn is_state_on_disk(
    pinned_size_bytes: u64,
    memory_size_bytes: u64,
    has_state_runs: bool,
) -> bool {
    pinned_size_bytes / if has_state_runs { 1 } else { 2 } > memory_size_bytes
}

/// Returns how many state runs stay, if a new one is due. It replaces the others and the later runs.
pub fn plan_state_run(state: &StateSummary, config: &IndexConfig) -> Option<usize> {
    let (excess, later_bytes) = (state.get_excess(config), state.later_size_bytes);
    let is_full = excess >= BASE_EXCESS;
    let state_bytes = state.state_run_sizes.iter().sum::<u64>() as f64;
    if is_full && state.unchanged_size_bytes as f64 <= state_bytes * (1.0 - MAX_REPLACED_SHARE) {
        return Some(0);
    }
    let (base_bytes, overlay_sizes) = state.state_run_sizes.split_first()?;
    // A read for each of such values costs little more than their transfer.
    let has_large_values =
        later_bytes > state.later_entry_count * config.state_inline_value_bytes as u64;
    if has_large_values && !is_full
        || later_bytes < config.min_state_run_bytes.max(1)
        || (later_bytes as f64) < state.live_size_bytes as f64 * OVERLAY_SHARE
    {
        return None;
    }
    if overlay_sizes.len() < MAX_OVERLAY_COUNT {
        return (is_full || excess < MAX_OVERLAY_EXCESS).then_some(state.state_run_sizes.len());
    }
    let newer_bytes = later_bytes + overlay_sizes[1..].iter().sum::<u64>();
    let kept_count =
        if (overlay_sizes[0] + newer_bytes) as f64 >= *base_bytes as f64 * MAX_OVERLAY_SHARE {
            0
        } else if newer_bytes < overlay_sizes[0] {
            2
        } else {
            1
        };
    (kept_count == 0 || is_full || excess < MAX_MERGE_EXCESS).then_some(kept_count)
}

/// Returns the number of key ranges for an image or a state run whose inputs have `size_bytes`.
pub fn count_key_ranges(size_bytes: u64, config: &IndexConfig) -> usize {
    (size_bytes as f64 / config.key_range_bytes as f64).round().max(1.0) as usize
}

/// Returns the size of the files of a state run whose inputs have `size_bytes`. Each of its `range_count` key ranges
/// ends with a file of half that size, on average.
pub fn get_file_size(size_bytes: u64, range_count: usize, config: &IndexConfig) -> usize {
    ((size_bytes / (MIN_FILE_COUNT - MIN_FILE_COUNT.min(range_count as u64) / 2)) as usize)
        .max(config.flush_file_size_bytes)
        .min(config.file_size_bytes)
}

/// Returns the shard whose base should be built now, because the bases of `shards` would otherwise be due
/// together. Each has its excess and its live size.
pub fn find_early_base<T: Copy>(mut shards: Vec<(T, f64, u64)>) -> Option<T> {
    shards.sort_by(|a, b| b.1.total_cmp(&a.1));
    let total_bytes: u64 = shards.iter().map(|(.., size_bytes)| size_bytes).sum();
    let mut earlier_bytes = 0;
    let is_crowded = shards.iter().any(|(_, excess, size_bytes)| {
        let delay_share = earlier_bytes as f64 / total_bytes.max(1) as f64 * MIN_SPREAD_SHARE;
        earlier_bytes += size_bytes;
        *excess >= BASE_EXCESS * (1.0 - delay_share)
    });
    let (shard, excess, _) = *shards.first()?;
    (is_crowded && excess >= MIN_EARLY_EXCESS).then_some(shard)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIVE_BYTES: u64 = 1 << 34;

    fn create_state() -> StateSummary {
        StateSummary {
            state_run_sizes: vec![LIVE_BYTES],
            live_size_bytes: LIVE_BYTES,
            ..StateSummary::default()
        }
    }

    #[test]
    fn state_runs_bound_space_and_writes_at_any_flush_size_skew_and_row_size() {
        let config = IndexConfig::default();
        for (flush_bytes, versions_per_key, row_bytes, is_insert) in [
            (1 << 28, 1, 1000, false),
            (1 << 22, 1, 1000, false),
            (1 << 28, 2, 1000, false),
            (1 << 22, 4, 100, false),
            (1 << 22, 50, 1000, false),
            (1 << 24, 1, 1 << 20, false),
            (1 << 24, 1, 1000, true),
        ] {
            let (mut state, mut written_bytes, log_bytes) = (create_state(), 0, 20 * LIVE_BYTES);
            for _ in 0..log_bytes / flush_bytes {
                state.later_size_bytes += flush_bytes;
                state.later_entry_count += flush_bytes / row_bytes;
                let replaced_bytes =
                    state.later_size_bytes / versions_per_key * u64::from(!is_insert);
                state.unchanged_size_bytes = state.live_size_bytes - replaced_bytes;
                assert!(state.get_excess(&config) <= 0.5, "{state:?}");
                if let Some(kept_count) = plan_state_run(&state, &config) {
                    let new_bytes = std::mem::take(&mut state.later_size_bytes) / versions_per_key;
                    state.later_entry_count = 0;
                    state.live_size_bytes += new_bytes * u64::from(is_insert);
                    let sizes = &mut state.state_run_sizes;
                    let input_bytes = sizes.drain(kept_count..).sum::<u64>() + new_bytes;
                    sizes.push(input_bytes.min(state.live_size_bytes));
                    written_bytes += sizes[kept_count];
                }
                assert!(state.state_run_sizes.len() <= 1 + MAX_OVERLAY_COUNT);
            }
            let limit_bytes = if is_insert { log_bytes / 2 * 7 } else { 3 * log_bytes };
            assert!(written_bytes <= limit_bytes, "{written_bytes} bytes for {log_bytes}");
        }
    }

    #[test]
    fn backlog_of_new_keys_gets_an_overlay_and_one_of_overwrites_a_base() {
        for (unchanged_size_bytes, expected) in [(LIVE_BYTES, 1), (LIVE_BYTES / 2, 0)] {
            let (later_size_bytes, later_entry_count) = (LIVE_BYTES, LIVE_BYTES / 1000);
            let state = StateSummary {
                later_size_bytes,
                later_entry_count,
                unchanged_size_bytes,
                ..create_state()
            };
            assert_eq!(plan_state_run(&state, &IndexConfig::default()), Some(expected));
        }
    }

    #[test]
    fn bases_of_shards_that_were_loaded_together_are_spread() {
        let (mut excesses, mut base_steps) = ([0.0; 5], Vec::new());
        for step in 0..1000 {
            excesses.iter_mut().for_each(|excess| *excess += BASE_EXCESS / 100.0);
            let shards = (0..5).map(|index| (index, excesses[index], LIVE_BYTES));
            if let Some(index) = find_early_base(shards.collect()) {
                excesses[index] = 0.0;
                base_steps.push(step);
            }
        }
        assert!(base_steps.len() <= 55, "{base_steps:?}");
        assert!(base_steps.is_sorted_by(|a, b| a + 8 <= *b), "{base_steps:?}");
    }
}
