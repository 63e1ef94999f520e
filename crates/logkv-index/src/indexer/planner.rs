//! The choice of the next flush and compaction, as pure functions of sizes and times.
//!
//! Deltas are merged in tiers: four neighbors that hold a similar number of flushes become one. A merge
//! rewrites only entries, unless a tenant's transactions are spread over too many source groups. An
//! image ends the window when the deltas outweigh the last one, or when retention needs a snapshot.
//!
//! A state that is on disk also gets state runs; see [`super::state_planner`].

use std::ops::Range;
use std::time::Duration;

use logkv_protocol::{HashRange, Timestamp};

use crate::IndexConfig;

const FAN_IN: usize = 4;
/// Images then add at most a third to the stored deltas.
const DELTA_BYTES_PER_IMAGE_BYTE: u64 = 3;
/// Leaves time, within a tenth of the retention, for the floor's steps and the deletion.
const SNAPSHOT_INTERVAL_SHARE: f64 = 0.07;
/// A shard with many siblings still flushes at least this share of the store-wide thresholds.
const MIN_FLUSH_SHARE: f64 = 1.0 / 1024.0;
const MAX_WIDE_SHARD_COUNT: u64 = 64;
/// This fraction of the flush interval exceeds the time of a commit, and is the least time between overdue flushes.
const OVERDUE_FLUSH_DIVISOR: u32 = 5;
/// From this fraction of a full tail on, the flush interval is shorter by up to this share.
const LARGE_TAIL_DIVISOR: u64 = 4;
const FLUSH_INTERVAL_SPREAD: f64 = 0.2;
/// Sources are rewritten from this many groups on, if that many fit in this many files. The first rule
/// joins small files. The second makes a small tenant's history contiguous over gigabytes of log.
const REWRITE_RULES: [(usize, u64); 2] = [(16, 2), (64, 128)];

/// What the planner knows of a delta.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeltaSummary {
    /// The commit time of its first transaction.
    pub first_commit_time: Timestamp,
    /// The flushes that were merged into it.
    pub flush_count: u64,
    /// The size of its files.
    pub size_bytes: u64,
    /// The sets of source files that were written together. A replay reads from each.
    pub source_group_count: usize,
}

/// One merge of neighboring deltas.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MergePlan {
    /// Indexes into the deltas.
    pub deltas: Range<usize>,
    /// Whether the transactions are copied into one source group.
    pub rewrites_sources: bool,
}

/// Returns the multiple of the flush thresholds that applies to a shard. A flush costs the same requests
/// however small it is, so each of over [`MAX_WIDE_SHARD_COUNT`] shards flushes half as often.
pub(crate) fn get_flush_factor(range: HashRange) -> u32 {
    if range.last.0 - range.first.0 < u64::MAX / MAX_WIDE_SHARD_COUNT { 2 } else { 1 }
}

/// Returns whether a shard's committed tail has reached its share of the flush thresholds.
pub fn is_tail_full(
    record_count: u64,
    size_bytes: u64,
    range: HashRange,
    config: &IndexConfig,
) -> bool {
    let share = ((range.last.0 - range.first.0) as f64 / u64::MAX as f64).max(MIN_FLUSH_SHARE);
    let share = share * f64::from(get_flush_factor(range));
    record_count > 0
        && (record_count as f64 >= config.flush_record_count as f64 * share
            || size_bytes as f64 >= config.flush_size_bytes as f64 * share)
}

/// Returns the age at which a tail that is not full is flushed. Those of large tails differ between shards, whose
/// flushes would otherwise stay in phase and wait for the disk together.
pub(crate) fn get_flush_interval(
    record_count: u64,
    size_bytes: u64,
    range: HashRange,
    config: &IndexConfig,
) -> Duration {
    let interval = config.flush_interval * get_flush_factor(range);
    let is_large = is_tail_full(
        record_count * LARGE_TAIL_DIVISOR,
        size_bytes * LARGE_TAIL_DIVISOR,
        range,
        config,
    );
    let phase = if is_large { range.first.0 as f64 / u64::MAX as f64 } else { 0.0 };
    interval - interval.mul_f64(FLUSH_INTERVAL_SPREAD * phase)
}

/// Returns whether a tail must be flushed before `interval` has passed. That is so if the previous flush, `elapsed`
/// ago, left old slices: its replica lagged, or another node was the indexer. `age` is that of the oldest slice.
pub(crate) fn is_flush_overdue(age: Duration, elapsed: Duration, interval: Duration) -> bool {
    let margin = interval / OVERDUE_FLUSH_DIVISOR;
    elapsed >= margin && age.saturating_sub(margin) >= interval
}

/// The times at which a shard starts the images that retention needs.
#[derive(Clone, Copy, Debug)]
pub struct SnapshotSchedule {
    /// The longest time from a transaction to the start of the image that covers it.
    pub(super) interval: Duration,
    /// Spreads the shards' images evenly over the interval.
    phase: Duration,
}

impl SnapshotSchedule {
    /// Returns the schedule of the shard with `range`.
    pub fn new(retention: Duration, range: HashRange, config: &IndexConfig) -> Self {
        let interval = config.min_snapshot_interval.max(retention.mul_f64(SNAPSHOT_INTERVAL_SHARE));
        Self { interval, phase: interval.mul_f64(range.first.0 as f64 / u64::MAX as f64) }
    }

    pub(super) fn is_due(self, commit_time: Timestamp, now: Timestamp) -> bool {
        let get_period =
            |time: Timestamp| u128::from((time + self.phase).0) / self.interval.as_micros().max(1);
        // The least age keeps a fast clock from causing an image after every flush. An empty delta
        // has its indexer's wall time, which may have been far in the future.
        get_period(now) > get_period(commit_time) && now - commit_time >= self.interval / 4
            || commit_time - now >= self.interval
    }
}

/// Returns whether the window with `deltas` should end with a new image.
pub fn is_image_due(
    image_size_bytes: u64,
    closed_size_bytes: u64,
    deltas: &[DeltaSummary],
    schedule: SnapshotSchedule,
    now: Timestamp,
    config: &IndexConfig,
) -> bool {
    let delta_size_bytes: u64 = deltas.iter().map(|delta| delta.size_bytes).sum();
    // A full bucket has no space for an image, and can delete only closed windows. So a shard's first
    // windows double in size, and about half of its history is always in closed ones.
    let min_size_bytes =
        closed_size_bytes.max(config.first_window_size_bytes).min(config.min_window_size_bytes);
    let limit_bytes = min_size_bytes.max(image_size_bytes * DELTA_BYTES_PER_IMAGE_BYTE);
    deltas.first().is_some_and(|first| {
        schedule.is_due(first.first_commit_time, now) || delta_size_bytes >= limit_bytes
    })
}

/// Returns whether a merge of `inputs` copies their transactions.
fn should_rewrite_sources(
    inputs: &[DeltaSummary],
    is_pinned_on_disk: bool,
    config: &IndexConfig,
) -> bool {
    let DeltaSummary { size_bytes, source_group_count, .. } = summarize_merge(inputs, false);
    // Every replica would write the copy to its disk, so that waits until a state run has made it history.
    (!is_pinned_on_disk || size_bytes <= config.flush_file_size_bytes as u64)
        && REWRITE_RULES.iter().any(|(min_group_count, max_file_count)| {
            let file_count = max_file_count * (source_group_count / min_group_count) as u64;
            file_count > 0 && size_bytes <= config.file_size_bytes as u64 * file_count
        })
}

/// Returns the oldest merge that is due among `deltas`. With `is_pinned_on_disk`, they follow the state runs.
pub fn plan_merge(
    deltas: &[DeltaSummary],
    is_pinned_on_disk: bool,
    config: &IndexConfig,
) -> Option<MergePlan> {
    let get_tier = |delta: &DeltaSummary| delta.flush_count.max(1).ilog(FAN_IN as u64);
    let (mut end, mut oldest) = (deltas.len(), None);
    while let Some(tier) = deltas[..end].last().map(get_tier) {
        // Earlier deltas of a lower tier are included, so that none is stranded between larger ones.
        let count = deltas[..end].iter().rev().take_while(|delta| get_tier(delta) <= tier).count();
        oldest = (count >= FAN_IN).then_some(end - count..end).or(oldest);
        end -= count;
    }
    let rewrites_sources = |range: &Range<usize>| {
        should_rewrite_sources(&deltas[range.clone()], is_pinned_on_disk, config)
    };
    let find_deferred_rewrite =
        || (0..deltas.len()).map(|index| index..index + 1).find(rewrites_sources);
    let deltas = oldest.or_else(find_deferred_rewrite)?;
    Some(MergePlan { rewrites_sources: rewrites_sources(&deltas), deltas })
}

/// Returns the summary of the merge of `inputs`.
pub fn summarize_merge(inputs: &[DeltaSummary], rewrites_sources: bool) -> DeltaSummary {
    let group_count = inputs.iter().map(|delta| delta.source_group_count).sum();
    DeltaSummary {
        first_commit_time: inputs.first().map(|delta| delta.first_commit_time).unwrap_or_default(),
        flush_count: inputs.iter().map(|delta| delta.flush_count).sum(),
        size_bytes: inputs.iter().map(|delta| delta.size_bytes).sum(),
        source_group_count: if rewrites_sources { 1 } else { group_count },
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use logkv_protocol::TenantHash;

    use super::*;

    #[test]
    fn images_of_shards_are_spread_and_each_is_due_within_the_interval() {
        let (config, commit_time) = (IndexConfig::default(), Timestamp(1_800_000_000_000_000));
        let get_delay_s = |shard_index: u64| {
            let range = HashRange { first: TenantHash(shard_index << 60), ..HashRange::ALL };
            let schedule = SnapshotSchedule::new(Duration::from_secs(30), range, &config);
            let is_due =
                |s: &u64| schedule.is_due(commit_time, commit_time + Duration::from_secs(*s));
            (0..=config.min_snapshot_interval.as_secs()).find(is_due).unwrap()
        };
        let delays_s: BTreeSet<_> = (0..16).map(get_delay_s).collect();
        assert!(delays_s.len() >= 12, "{delays_s:?}");
    }

    #[test]
    fn only_large_tails_have_different_flush_intervals() {
        let config = IndexConfig::default();
        for (record_count, expected_count) in [(1000, 1), (10_000, 16)] {
            let intervals = BTreeSet::from_iter((0..16).map(|index: u64| {
                let [first, last] = [index << 60, index << 60 | u64::MAX >> 4].map(TenantHash);
                get_flush_interval(record_count, 0, HashRange { first, last }, &config)
            }));
            assert_eq!(
                (intervals.len(), intervals.last()),
                (expected_count, Some(&config.flush_interval))
            );
        }
    }

    #[test]
    fn delta_count_and_rewrites_grow_logarithmically() {
        let (config, mut deltas) = (IndexConfig::default(), Vec::new());
        let (mut entry_rewrite_count, mut source_rewrite_count) = (0, 0);
        for _ in 0..4096 {
            let (flush_count, size_bytes, source_group_count) = (1, 2 << 20, 1);
            deltas.push(DeltaSummary {
                flush_count,
                size_bytes,
                source_group_count,
                ..Default::default()
            });
            while let Some(plan) = plan_merge(&deltas, false, &config) {
                let merged = summarize_merge(&deltas[plan.deltas.clone()], plan.rewrites_sources);
                deltas.splice(plan.deltas, [merged]);
                entry_rewrite_count += merged.flush_count;
                source_rewrite_count += merged.flush_count * u64::from(plan.rewrites_sources);
            }
            assert!(deltas.len() <= 18, "{} deltas", deltas.len());
        }
        assert_eq!((entry_rewrite_count, source_rewrite_count), (6 * 4096, 2 * 4096));
    }
}
