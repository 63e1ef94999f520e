//! The choice of the next flush and compaction, as pure functions of sizes and times.
//!
//! Deltas are merged in tiers: four neighbors that hold a similar number of flushes become one. A merge
//! rewrites only entries, unless a tenant's transactions are spread over too many source groups. An
//! image ends the window when the deltas outweigh the last one, or when retention needs a snapshot.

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
/// Sources are rewritten from this many groups on, if they fit in this many files. The first rule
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

/// Returns whether a shard's committed tail has reached its share of the flush thresholds.
pub fn is_tail_full(
    record_count: u64,
    size_bytes: u64,
    range: HashRange,
    config: &IndexConfig,
) -> bool {
    let share = ((range.last.0 - range.first.0) as f64 / u64::MAX as f64).max(MIN_FLUSH_SHARE);
    record_count > 0
        && (record_count as f64 >= config.flush_record_count as f64 * share
            || size_bytes as f64 >= config.flush_size_bytes as f64 * share)
}

/// Returns the longest time from a shard's transaction to the start of the image that covers it.
pub fn get_snapshot_interval(
    retention: Duration,
    range: HashRange,
    config: &IndexConfig,
) -> Duration {
    // Spreading the shards' deadlines keeps their images from being built all at once.
    let stagger = 1.0 - 0.3 * (range.first.0 as f64 / u64::MAX as f64);
    config.min_snapshot_interval.max(retention.mul_f64(SNAPSHOT_INTERVAL_SHARE)).mul_f64(stagger)
}

/// Returns whether the window with `deltas` should end with a new image.
pub fn is_image_due(
    image_size_bytes: u64,
    deltas: &[DeltaSummary],
    snapshot_interval: Duration,
    now: Timestamp,
    config: &IndexConfig,
) -> bool {
    let delta_size_bytes: u64 = deltas.iter().map(|delta| delta.size_bytes).sum();
    let limit_bytes =
        config.min_window_size_bytes.max(image_size_bytes * DELTA_BYTES_PER_IMAGE_BYTE);
    deltas.first().is_some_and(|first| {
        // An empty delta has its indexer's wall time, which may have been far in the future.
        let distance = (now - first.first_commit_time).max(first.first_commit_time - now);
        distance >= snapshot_interval || delta_size_bytes >= limit_bytes
    })
}

/// Returns the oldest merge that is due among `deltas`.
pub fn plan_merge(deltas: &[DeltaSummary], config: &IndexConfig) -> Option<MergePlan> {
    let get_tier = |delta: &DeltaSummary| delta.flush_count.max(1).ilog(FAN_IN as u64);
    let (mut end, mut oldest) = (deltas.len(), None);
    while let Some(tier) = deltas[..end].last().map(get_tier) {
        // Earlier deltas of a lower tier are included, so that none is stranded between larger ones.
        let count = deltas[..end].iter().rev().take_while(|delta| get_tier(delta) <= tier).count();
        oldest = (count >= FAN_IN).then_some(end - count..end).or(oldest);
        end -= count;
    }
    let inputs = &deltas[oldest.clone()?];
    let group_count: usize = inputs.iter().map(|delta| delta.source_group_count).sum();
    let size_bytes: u64 = inputs.iter().map(|delta| delta.size_bytes).sum();
    let rewrites_sources = REWRITE_RULES.iter().any(|(min_group_count, max_file_count)| {
        group_count >= *min_group_count
            && size_bytes <= config.file_size_bytes as u64 * max_file_count
    });
    Some(MergePlan { deltas: oldest?, rewrites_sources })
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
    use super::*;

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
            while let Some(plan) = plan_merge(&deltas, &config) {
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
