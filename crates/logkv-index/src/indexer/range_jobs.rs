//! Builds an image or a state run by key range, in parallel (journal/compaction-by-range.md).
//!
//! All ranges have the same txid, and their files are concatenated in key order. The first ranges of a base can be
//! committed before the others are built, in place of the old base's files with the same keys:
//!
//! ```text
//! keys           a....f g....m n....z
//! partial base   ######                 (0, 90]
//! old base              ###### ######   (0, 50]
//! deltas         ###### ###### ######   (50, 90] and later
//! ```
//!
//! The overlays and the deltas stay until the last range. Where the partial base has replaced a version, they have
//! the newer one or the delete too, so the window answers as before from txid 90 on.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream};
use logkv_protocol::{TenantHash, Txid};
use logkv_storage::BucketError;
use parking_lot::Mutex;

use super::CompactedSizes;
use super::compaction::{Compaction, RangeOutput};
use super::live_size::RowSampler;
use super::median::MedianFinder;
use super::range_plan::RangePlan;
use crate::layer::{KeyRange, check_digest};
use crate::manifest::{RunMeta, STATE_RUN_KIND};

const MAX_CONCURRENT_RANGES: usize = 4;
/// Each commit of a partial base costs a manifest, so it has at least this fraction of the ranges.
const MAX_PARTIAL_COMMIT_COUNT: usize = 8;

/// The first files of a new base, and the files of the old base that they do not replace.
pub(crate) struct BaseParts {
    pub new_part: Arc<RunMeta>,
    pub old_part: Arc<RunMeta>,
}

/// Holds the newest parts of a running job until the indexer commits them.
pub(super) type BasePartsSlot = Arc<Mutex<Option<BaseParts>>>;

impl Compaction {
    /// Builds the state at the end of `runs`, which are a window. Also returns the hash that divides it evenly.
    pub async fn build_image(
        mut self,
        runs: Vec<Arc<RunMeta>>,
    ) -> Result<(Arc<RunMeta>, Option<TenantHash>), BucketError> {
        self.output.through_txid = runs[runs.len() - 1].through_txid;
        let plan = Arc::new(RangePlan::new(&self.writer, &[], &runs, false));
        let outcome = self.copy_ranges(&plan, None).await;
        if outcome.is_ok() {
            let value_files = std::mem::take(&mut *plan.value_files.lock()).into_iter();
            let sources = value_files.collect::<Option<_>>();
            self.output.sources = sources.expect("each range must finish its value files");
        }
        let median_hash = outcome.clone().unwrap_or_default();
        Ok((self.finish_output(outcome.map(drop), Some("snapshot")).await?, median_hash))
    }

    /// Builds the state run that replaces `runs`, which are consecutive in the current state. If it replaces a base,
    /// `parts_slot` receives the ranges that can be committed.
    pub async fn build_state_run(
        mut self,
        runs: Vec<Arc<RunMeta>>,
        parts_slot: Option<BasePartsSlot>,
    ) -> Result<Arc<RunMeta>, BucketError> {
        let plan = Arc::new(RangePlan::new(&self.writer, &self.older_runs, &runs, true));
        self.output = plan.partial_base.as_deref().cloned().unwrap_or_default();
        self.output.after_txid = runs[0].after_txid;
        self.output.through_txid = runs[runs.len() - 1].through_txid;
        assert!(
            plan.partial_base.iter().all(|run| run.through_txid == self.output.through_txid),
            "the inputs must end at the txid of the partial base"
        );
        self.sampler = Some(RowSampler::default());
        let outcome = self.copy_ranges(&plan, parts_slot).await;
        self.finish_output(outcome.map(drop), Some(STATE_RUN_KIND)).await
    }

    /// Appends the files of every range to the output. Returns the hash that divides an image or a base evenly.
    async fn copy_ranges(
        &mut self,
        plan: &Arc<RangePlan>,
        parts_slot: Option<BasePartsSlot>,
    ) -> Result<Option<TenantHash>, BucketError> {
        let (context, range_count) = (self.writer.context.clone(), plan.key_ranges.len());
        let ranges: Vec<_> = (0..range_count).map(|index| self.start_range(index)).collect();
        let start_task = |(index, range): (usize, Self)| {
            let (context, plan) = (context.clone(), plan.clone());
            context.environment.clone().spawn_background_task(async move {
                let _permit = context.range_permits.acquire().await;
                range.copy_range(&plan, &plan.key_ranges[index]).boxed().await
            })
        };
        let tasks = ranges.into_iter().enumerate().map(start_task);
        let mut outputs = stream::iter(tasks).buffered(MAX_CONCURRENT_RANGES).enumerate().boxed();
        let mut sizes = CompactedSizes::new(self.output.through_txid);
        let mut input_digests = vec![0u64; plan.inputs.len()];
        while let Some((index, output)) = outputs.next().await {
            let output = output?;
            for (sum, digest) in input_digests.iter_mut().zip(&output.input_digests) {
                *sum = sum.wrapping_add(*digest);
            }
            self.append_range(output, &mut sizes);
            if let (Some(slot), Some(base_index)) = (&parts_slot, plan.old_base_index)
                && (index + 1).is_multiple_of(range_count.div_ceil(MAX_PARTIAL_COMMIT_COUNT))
                && let Some(parts) = self.divide_base(
                    (&plan.inputs[base_index].meta, input_digests[base_index]),
                    &plan.key_ranges[index],
                )
            {
                self.writer.release_uploads(&parts.new_part);
                *slot.lock() = Some(parts);
            }
        }
        for (run, digest) in plan.inputs.iter().zip(input_digests) {
            check_digest(&run.meta, digest)?;
        }
        let mut median = MedianFinder::default();
        sizes.iterate_tenants().for_each(|(hash, size_bytes)| median.add_tenant(hash, size_bytes));
        if self.output.after_txid == Txid::ZERO {
            *self.writer.compacted_sizes.lock() = Some(sizes);
        }
        Ok(median.find_median_hash())
    }

    fn append_range(&mut self, range: RangeOutput, sizes: &mut CompactedSizes) {
        let key_files = &mut self.output.key_files;
        assert!(
            (key_files.last().zip(range.run.key_files.first()))
                .is_none_or(|(last, first)| last.last_entry.0 < first.last_entry.0),
            "the files of a range must follow those of the earlier ranges"
        );
        key_files.extend(range.run.key_files);
        self.output.digest = self.output.digest.wrapping_add(range.run.digest);
        self.sampler.iter_mut().for_each(|sampler| sampler.append_samples(&range.sampler));
        sizes.append_sizes(range.sizes);
    }

    /// Returns the parts after the range with `keys`, unless one would be empty or the old base would be unchanged.
    /// `replaced_digest` is that of the old base's entries up to there.
    fn divide_base(
        &self,
        (old_base, replaced_digest): (&RunMeta, u64),
        keys: &KeyRange,
    ) -> Option<BaseParts> {
        let replaced_count = keys.find_ending_files(old_base).end;
        if !(1..old_base.key_files.len()).contains(&replaced_count)
            || self.output.key_files.is_empty()
        {
            return None;
        }
        assert_eq!(
            Some(&old_base.key_files[replaced_count - 1].last_entry.0),
            keys.through_key.as_ref(),
            "a range must end with a file of the old base"
        );
        let old_part = RunMeta {
            through_txid: old_base.through_txid,
            key_files: old_base.key_files[replaced_count..].to_vec(),
            digest: old_base.digest.wrapping_sub(replaced_digest),
            ..RunMeta::default()
        };
        Some(BaseParts { new_part: self.output.clone().into(), old_part: old_part.into() })
    }
}
