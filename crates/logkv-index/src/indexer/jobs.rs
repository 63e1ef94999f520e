//! The compactions of one shard that are in flight.
//!
//! Their txid ranges are disjoint. A new merge takes only deltas above every running job, so a merge
//! of large deltas never keeps the small, recent ones from being merged.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use logkv_protocol::{TenantHash, Txid};
use logkv_runtime::{Backoff, Instant, Problem, Task};
use logkv_storage::BucketError;

use super::compaction::Compaction;
use super::planner::{self, DeltaSummary};
use super::writer::{INDEX_PREFIX, SNAPSHOT_PREFIX, parse_nonce};
use super::{LayerWriter, ManifestEdit};
use crate::manifest::{Manifest, RunMeta, WindowMeta};

struct Job<T = Arc<RunMeta>> {
    /// What the names of its outputs start with.
    name_prefix: String,
    task: Task<Result<T, BucketError>>,
}

pub(crate) struct Jobs {
    writer: LayerWriter,
    /// Each with the end of its txid range, in txid order.
    merges: Vec<(Txid, Job)>,
    /// The end of the image that is due. No merge starts at or below it.
    image_txid: Option<Txid>,
    image: Option<Job<(Arc<RunMeta>, Option<TenantHash>)>>,
    /// That of the last image, which unlike a manifest's may be inside a file.
    pub median_hash: Option<TenantHash>,
    /// No job starts before this, after one has failed.
    retry_instant: Instant,
    backoff: Backoff,
    problem: Problem,
}

impl Jobs {
    pub fn new(writer: &LayerWriter) -> Self {
        let (merges, image_txid, image, retry_instant) = Default::default();
        let backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
        let problem = writer.context.environment.create_problem("bucket_full");
        Self {
            writer: writer.clone(),
            problem,
            median_hash: None,
            merges,
            image_txid,
            image,
            retry_instant,
            backoff,
        }
    }

    /// Makes an image at `txid` due unless one is, and ends the backoff by `latest_instant`.
    pub fn demand_image(&mut self, txid: Txid, latest_instant: Instant) {
        self.image_txid.get_or_insert(txid);
        self.retry_instant = self.retry_instant.min(latest_instant);
    }

    pub fn is_building_image(&self) -> bool {
        self.image.is_some()
    }

    /// Returns the nonces in the names that the running jobs upload.
    pub fn list_nonces(&self) -> BTreeSet<u64> {
        let merge_prefixes = self.merges.iter().map(|(_, job)| &job.name_prefix);
        let prefixes = merge_prefixes.chain(self.image.iter().map(|job| &job.name_prefix));
        prefixes.filter_map(|prefix| parse_nonce(prefix)).collect()
    }

    fn is_waiting_to_retry(&self) -> bool {
        self.writer.context.environment.get_instant() < self.retry_instant
    }

    fn summarize_deltas(&self, deltas: &[Arc<RunMeta>]) -> Vec<DeltaSummary> {
        let summarize = |delta: &Arc<RunMeta>| DeltaSummary {
            first_commit_time: delta.first_commit_time,
            flush_count: delta.flush_count,
            size_bytes: delta.get_size(self.writer.range),
            source_group_count: delta
                .sources
                .chunk_by(|a, b| a.through_txid == b.through_txid)
                .count(),
        };
        deltas.iter().map(summarize).collect()
    }

    pub fn start_merges(&mut self, window: &WindowMeta) {
        while !self.is_waiting_to_retry() {
            let busy_txid = self.merges.last().map(|(txid, _)| *txid).max(self.image_txid);
            let busy_count =
                window.deltas.partition_point(|delta| Some(delta.through_txid) <= busy_txid);
            let (deltas, context) = (&window.deltas[busy_count..], &self.writer.context);
            let Some(plan) = planner::plan_merge(&self.summarize_deltas(deltas), &context.config)
            else {
                return;
            };
            let through_txid = deltas[plan.deltas.end - 1].through_txid;
            let name_prefix = self.writer.create_name(INDEX_PREFIX);
            let writer = self.writer.start_scope();
            let merge = Compaction::new(&writer, name_prefix.clone())
                .merge_deltas(deltas[plan.deltas].to_vec(), plan.rewrites_sources);
            let task = context
                .environment
                .spawn_background_task(async move { writer.run_until_full(merge).await? });
            self.merges.push((through_txid, Job { name_prefix, task }));
        }
    }

    /// Starts an image if one is due and no merge would replace, and delete, the files that it reads.
    pub fn start_image(&mut self, manifest: &Manifest, retention: Duration) {
        let window = &manifest.open_window;
        let LayerWriter { context, range, .. } = &self.writer;
        if self.image.is_some() || self.is_waiting_to_retry() {
            return;
        }
        let is_due = || {
            let (deltas, now) =
                (self.summarize_deltas(&window.deltas), context.environment.get_wall_time().into());
            let schedule = planner::SnapshotSchedule::new(retention, *range, &context.config);
            planner::is_image_due(
                window.image.get_size(*range),
                manifest.closed_windows.iter().map(|closed| closed.size_bytes).sum(),
                &deltas,
                schedule,
                now,
                &context.config,
            )
        };
        self.image_txid = self.image_txid.or_else(|| is_due().then(|| window.get_end_txid()));
        if let Some(image_txid) = self.image_txid
            && self.merges.iter().all(|(txid, _)| *txid > image_txid)
        {
            let runs = window.iterate_runs().filter(|run| run.through_txid <= image_txid);
            let name_prefix = self.writer.create_name(SNAPSHOT_PREFIX);
            let writer = self.writer.start_scope();
            let image =
                Compaction::new(&writer, name_prefix.clone()).build_image(runs.cloned().collect());
            let task = context
                .environment
                .spawn_background_task(async move { writer.run_until_full(image).await? });
            self.image = Some(Job { name_prefix, task });
        }
    }

    /// Adds the outputs of the finished jobs to `edit`, and returns the error of a failed one.
    pub fn apply_finished_jobs(&mut self, edit: &mut ManifestEdit<'_>) -> Result<(), BucketError> {
        let mut outcomes = Vec::new();
        self.merges.retain_mut(|(_, job)| {
            let outcome = (&mut job.task).now_or_never();
            outcome
                .map(|output| outcomes.push(output.map(|run| edit.replace_deltas(run))))
                .is_none()
        });
        if let Some(output) = self.image.as_mut().and_then(|job| (&mut job.task).now_or_never()) {
            (self.image, self.image_txid) = (None, None);
            match &output {
                Err(BucketError::Full(_)) => self.problem.set_message(format_args!(
                    "the bucket has no space for the next snapshot of shard {}; if a shorter retention \
                     frees none, add capacity",
                    self.writer.shard_id
                )),
                _ => self.problem.clear_message(),
            }
            outcomes.push(output.map(|(image, median_hash)| {
                self.median_hash = median_hash;
                edit.close_window(image)
            }));
        }
        let environment = &self.writer.context.environment;
        let outcome = outcomes.into_iter().collect::<Result<(), _>>();
        outcome.inspect_err(|_| {
            self.retry_instant = environment.get_instant() + self.backoff.take_delay(environment)
        })
    }

    /// Runs merges until the planner has none left.
    pub async fn finish_merges(&mut self, edit: &mut ManifestEdit<'_>) -> Result<(), BucketError> {
        self.start_merges(&edit.manifest.open_window);
        while let Some((_, job)) = self.merges.pop() {
            edit.replace_deltas(job.task.await?);
            self.start_merges(&edit.manifest.open_window);
        }
        Ok(())
    }
}
