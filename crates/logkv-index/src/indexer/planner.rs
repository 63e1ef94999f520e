//! The choice of the next compaction, as a pure function of a window's metadata.
//!
//! Deltas are merged in tiers: [`FAN_IN`] neighbors that hold a similar number of flushes become one.
//! A merge rewrites only entries, unless that would leave many small source files. An image ends the
//! window when the deltas outweigh the last one, or when retention needs a snapshot.

use std::ops::Range;
use std::time::Duration;

use logkv_protocol::{HashRange, Timestamp};

use crate::IndexConfig;
use crate::manifest::{RunMeta, WindowMeta};

const FAN_IN: usize = 4;
/// Images then add at most a third to the stored deltas.
const DELTA_BYTES_PER_IMAGE_BYTE: u64 = 3;
/// Leaves room, within a tenth of the retention, for the floor's steps and the deletion.
const SNAPSHOT_INTERVAL_SHARE: f64 = 0.07;
/// Sources are rewritten if there are at least this many and they fit in a few files.
const MIN_REWRITTEN_SOURCES: usize = 16;
const MAX_REWRITTEN_FILES: u64 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct MergePlan {
    /// Indexes into the window's deltas.
    pub deltas: Range<usize>,
    pub rewrites_sources: bool,
}

/// Returns whether the window should end with a new image.
pub(super) fn is_image_due(
    window: &WindowMeta,
    range: HashRange,
    config: &IndexConfig,
    retention: Duration,
    now: Timestamp,
) -> bool {
    let Some(first) = window.deltas.iter().find(|delta| !delta.key_files.is_empty()) else {
        return false;
    };
    // Spreading the shards' deadlines keeps their images from being built all at once.
    let stagger = 1.0 - 0.3 * (range.first.0 as f64 / u64::MAX as f64);
    let interval = config
        .min_snapshot_interval
        .max(retention.mul_f64(SNAPSHOT_INTERVAL_SHARE))
        .mul_f64(stagger);
    let delta_size_bytes: u64 = window.deltas.iter().map(|delta| delta.get_size(range)).sum();
    let size_limit_bytes =
        config.min_window_size_bytes.max(window.image.get_size(range) * DELTA_BYTES_PER_IMAGE_BYTE);
    now - first.first_commit_time >= interval || delta_size_bytes >= size_limit_bytes
}

/// Returns the next merge among `deltas[first_index..]`.
pub(super) fn plan_merge(
    deltas: &[RunMeta],
    first_index: usize,
    config: &IndexConfig,
) -> Option<MergePlan> {
    let get_tier = |delta: &RunMeta| delta.flush_count.max(1).ilog(FAN_IN as u64);
    let mut end = deltas.len();
    while end > first_index {
        let tier = get_tier(&deltas[end - 1]);
        // Later deltas of a lower tier are included, so that none is stranded between larger ones.
        let start = end
            - deltas[first_index..end]
                .iter()
                .rev()
                .take_while(|delta| get_tier(delta) <= tier)
                .count();
        if end - start >= FAN_IN {
            let sources = || deltas[start..end].iter().flat_map(|delta| &delta.sources);
            let source_size_bytes: u64 = sources().map(|source| source.object.size_bytes).sum();
            let rewrites_sources = sources().count() >= MIN_REWRITTEN_SOURCES
                && source_size_bytes <= config.file_size_bytes as u64 * MAX_REWRITTEN_FILES;
            return Some(MergePlan { deltas: start..end, rewrites_sources });
        }
        end = start;
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delta_count_and_rewrites_grow_logarithmically() {
        let (config, mut deltas, mut rewritten_flush_count) =
            (IndexConfig::default(), Vec::new(), 0);
        for _ in 0..4096 {
            deltas.push(RunMeta { flush_count: 1, ..RunMeta::default() });
            while let Some(plan) = plan_merge(&deltas, 0, &config) {
                let flush_count =
                    deltas[plan.deltas.clone()].iter().map(|delta| delta.flush_count).sum();
                deltas.splice(plan.deltas, [RunMeta { flush_count, ..RunMeta::default() }]);
                rewritten_flush_count += flush_count;
            }
            assert!(deltas.len() <= 18, "{} deltas", deltas.len());
        }
        assert_eq!(rewritten_flush_count, 6 * 4096);
    }
}
