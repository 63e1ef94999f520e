//! The compactions of one shard that are in flight.
//!
//! The merges' txid ranges are disjoint. A new merge takes only deltas above every running job, so a merge
//! of large deltas never keeps the small, recent ones from being merged.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use logkv_protocol::{TenantHash, Timestamp, Txid};
use logkv_runtime::{Backoff, Instant, Problem, Task};
use logkv_storage::BucketError;

use super::compaction::Compaction;
use super::planner::{self, DeltaSummary};
use super::range_jobs::BasePartsSlot;
use super::state_jobs::StateJobs;
use super::writer::{INDEX_PREFIX, SNAPSHOT_PREFIX, parse_nonce};
use super::{LayerWriter, ManifestEdit};
use crate::manifest::{Manifest, RunMeta, WindowMeta};
use crate::shard::{OVERDUE_LAG, measure_state_lag};

/// No state run competes with an image for a full bucket's space for this long. It exceeds the jobs' backoff.
const STATE_RUN_RETRY_DELAY: Duration = Duration::from_secs(300);

struct Job<T = Arc<RunMeta>> {
    /// What the names of its outputs start with.
    name_prefix: String,
    task: Task<Result<T, BucketError>>,
}

pub(crate) struct Jobs {
    writer: LayerWriter,
    /// Each with the end of its txid range, in txid order.
    merges: Vec<(Txid, Job)>,
    /// The end of the image that is due. No merge crosses it, and none starts below it unless `merges_before_image`.
    image_txid: Option<Txid>,
    image: Option<Job<(Arc<RunMeta>, Option<TenantHash>)>>,
    /// Whether that image waits for the merges that its base has made due, since a closed window gets none. It stops
    /// waiting once the next state run is overdue.
    merges_before_image: bool,
    /// Like `image_txid`, for a state run. It never runs beside the image, whose inputs it would replace.
    state_txid: Option<Txid>,
    state_run: Option<Job>,
    /// The finished ranges of `state_run`.
    base_parts: BasePartsSlot,
    state_jobs: StateJobs,
    /// A missing or corrupt object. While a state run has it, the next base is built from the open window.
    pub damaged_name: Option<String>,
    state_retry_instant: Instant,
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
            state_txid: None,
            state_run: None,
            base_parts: BasePartsSlot::default(),
            damaged_name: None,
            state_jobs: StateJobs::new(writer),
            merges_before_image: false,
            state_retry_instant: retry_instant,
            retry_instant,
            backoff,
        }
    }

    /// Makes an image at `txid` due unless one is, and ends the backoff by `latest_instant`.
    pub fn demand_image(&mut self, txid: Txid, latest_instant: Instant) {
        self.image_txid.get_or_insert(txid);
        self.merges_before_image = false;
        self.retry_instant = self.retry_instant.min(latest_instant);
    }

    /// Returns whether an image or a state run is being built.
    pub fn is_rewriting_state(&self) -> bool {
        self.image.is_some() || self.state_run.is_some()
    }

    /// Returns the nonces in the names that the running jobs upload.
    pub fn list_nonces(&self) -> BTreeSet<u64> {
        let merge_prefixes = self.merges.iter().map(|(_, job)| &job.name_prefix);
        let prefixes = merge_prefixes.chain(self.image.iter().map(|job| &job.name_prefix));
        let prefixes = prefixes.chain(self.state_run.iter().map(|job| &job.name_prefix));
        prefixes.filter_map(|prefix| parse_nonce(prefix)).collect()
    }

    /// Returns whether no failure delays the next state run.
    pub fn can_build_state_run(&self) -> bool {
        self.writer.context.environment.get_instant()
            >= self.retry_instant.max(self.state_retry_instant)
    }

    fn is_state_run_overdue(&self, manifest: &Manifest) -> bool {
        let LayerWriter { context, range, .. } = &self.writer;
        let runs = manifest.iterate_state_window().map(|run| &**run);
        self.image_txid.is_some() && measure_state_lag(runs, *range, &context.config) >= OVERDUE_LAG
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

    /// Runs `compact` in the background. Its output is named under `prefix`, and is cached if `is_current`.
    fn start_job<T: Send + 'static, F: Future<Output = Result<T, BucketError>> + Send + 'static>(
        &self,
        prefix: &str,
        is_current: bool,
        compact: impl FnOnce(Compaction) -> F,
    ) -> Job<T> {
        let (name_prefix, writer) = (self.writer.create_name(prefix), self.writer.start_scope());
        let work = compact(Compaction::new(&writer, name_prefix.clone(), is_current));
        let work = async move { writer.run_until_full(work).await? };
        Job { name_prefix, task: self.writer.context.environment.spawn_background_task(work) }
    }

    /// Starts the merges that are due. None crosses the end of a state run or of the due image.
    pub fn start_merges(&mut self, manifest: &Manifest) {
        let (deltas, image_txid) = (&manifest.open_window.deltas, self.image_txid);
        let is_mergeable = |delta: &Arc<RunMeta>, _: &Arc<RunMeta>| {
            Some(delta.through_txid) != image_txid
                && manifest.state_runs.iter().all(|run| run.through_txid != delta.through_txid)
        };
        while !self.is_waiting_to_retry() {
            let merge_txid = self.merges.last().map(|(txid, _)| *txid);
            let image_txid = image_txid.filter(|_| !self.merges_before_image);
            let busy_txid =
                merge_txid.max(image_txid).max(self.state_txid).max(manifest.get_partial_txid());
            let busy_count = deltas.partition_point(|delta| Some(delta.through_txid) <= busy_txid);
            let merge = deltas[busy_count..].chunk_by(is_mergeable).find_map(|deltas| {
                let last_state_run = manifest.state_runs.last();
                let plan = planner::plan_merge(
                    &self.summarize_deltas(deltas),
                    last_state_run.is_some_and(|run| run.through_txid <= deltas[0].after_txid),
                    &self.writer.context.config,
                )?;
                Some((deltas[plan.deltas].to_vec(), plan.rewrites_sources))
            });
            let Some((inputs, rewrites_sources)) = merge else { return };
            let through_txid = inputs[inputs.len() - 1].through_txid;
            let is_current = through_txid > manifest.get_state_txid();
            let older_runs = manifest.list_runs_through(inputs[0].after_txid);
            let job = self.start_job(INDEX_PREFIX, is_current, |compaction| {
                compaction.with_older_runs(older_runs).merge_deltas(inputs, rewrites_sources)
            });
            self.merges.push((through_txid, job));
        }
    }

    /// Starts the state run that is due, or else the image, once no merge would replace the files that it reads.
    /// A partial base is continued first. Only a store with `allows_partial_base` gets one.
    pub fn start_rewrite(
        &mut self,
        manifest: &Manifest,
        retention: Duration,
        store_time: Timestamp,
        is_bucket_full: bool,
        allows_partial_base: bool,
    ) {
        let window = &manifest.open_window;
        let LayerWriter { context, range, .. } = &self.writer;
        if self.is_rewriting_state() {
            return;
        }
        if self.is_waiting_to_retry() {
            return self.state_jobs.end_turn();
        }
        // The image blocks the state runs, and its merges read history, which may take many times as long.
        if self.merges_before_image && self.is_state_run_overdue(manifest) {
            self.merges_before_image = false;
            self.merges.retain(|(txid, _)| Some(*txid) > self.image_txid);
        }
        self.damaged_name = self.damaged_name.take().or(self.state_jobs.damaged_name.take());
        let mut state_names =
            manifest.iterate_state_runs().flat_map(|run| run.iterate_object_names());
        self.damaged_name.take_if(|damaged| state_names.all(|name| name != damaged));
        let intact_manifest = self.damaged_name.as_ref().map(|_| manifest.omit_state_runs());
        let manifest = intact_manifest.as_ref().unwrap_or(manifest);
        let is_due = || {
            let deltas = self.summarize_deltas(&window.deltas);
            let schedule = planner::SnapshotSchedule::new(retention, *range, &context.config);
            planner::is_image_due(
                window.image.get_size(*range),
                manifest.closed_windows.iter().map(|closed| closed.size_bytes).sum(),
                &deltas,
                schedule,
                store_time,
                &context.config,
            )
        };
        let is_allowed = !is_bucket_full && self.can_build_state_run();
        let partial_txid = manifest.get_partial_txid().filter(|_| is_allowed);
        let image_txid = (self.image_txid)
            .or_else(|| (partial_txid.is_none() && is_due()).then(|| window.get_end_txid()));
        let end_txid = partial_txid.or(image_txid).unwrap_or(window.get_end_txid());
        let runs = manifest.iterate_state_window().filter(|run| run.through_txid <= end_txid);
        let mut runs: Vec<_> = runs.cloned().collect();
        let is_image_due = image_txid > Some(manifest.get_base_txid());
        let plan = || match intact_manifest.is_some() || partial_txid.is_some() {
            true => Some(0),
            false => self.state_jobs.plan_state_run(manifest, &runs, is_image_due),
        };
        let kept_count = is_allowed.then(plan).flatten();
        if !is_allowed {
            self.state_jobs.clear_excess();
        }
        // The inputs are chosen when the turn comes, so they include the flushes until then.
        match kept_count.is_some() || image_txid.is_some() && !manifest.state_runs.is_empty() {
            true if !self.state_jobs.poll_turn(kept_count > Some(0)) => return,
            true => {}
            false => self.state_jobs.end_turn(),
        }
        (self.image_txid, self.state_txid) = (image_txid, kept_count.map(|_| end_txid));
        if let Some(kept_count) = kept_count {
            if kept_count == 0 {
                self.state_jobs.clear_excess();
            }
            let sizes: Vec<_> = runs.iter().map(|run| run.get_size(*range)).collect();
            let (shard_id, state_run_count) = (self.writer.shard_id, manifest.state_runs.len());
            tracing::info!(%shard_id, ?sizes, state_run_count, kept_count, is_image_due, "building a state run");
            let inputs = runs.split_off(kept_count);
            assert!(
                inputs.len() > 1 || !inputs[0].is_state_run(),
                "a state run must replace more than one state run, or it frees nothing"
            );
            self.base_parts = BasePartsSlot::default();
            let parts_slot = allows_partial_base.then(|| self.base_parts.clone());
            self.state_run = Some(self.start_job(INDEX_PREFIX, true, |compaction| {
                compaction.with_older_runs(runs).build_state_run(inputs, parts_slot)
            }));
        } else if self.image_txid.is_some() && self.merges.iter().all(|(txid, _)| *txid > end_txid)
        {
            self.merges_before_image = false;
            let is_current = manifest.get_base_txid() < end_txid;
            self.image =
                Some(self.start_job(SNAPSHOT_PREFIX, is_current, |compaction| {
                    compaction.build_image(runs)
                }));
        }
    }

    /// Adds the outputs of the finished jobs to `edit`, and returns the error of a failed one.
    pub fn apply_finished_jobs(&mut self, edit: &mut ManifestEdit<'_>) -> Result<(), BucketError> {
        let mut outcomes = Vec::new();
        let environment = &self.writer.context.environment;
        let state_retry_instant = environment.get_instant() + STATE_RUN_RETRY_DELAY;
        let output = self.state_run.as_mut().and_then(|job| (&mut job.task).now_or_never());
        // The finished ranges of a failed job stay too.
        if let Some(parts) = self.base_parts.lock().take() {
            edit.add_partial_base(parts);
        }
        if let Some(output) = output {
            self.merges_before_image = self.image_txid == self.state_txid;
            (self.state_run, self.state_txid) = (None, None);
            self.state_jobs.end_turn();
            self.state_jobs.discard_estimate();
            if output.is_ok() {
                tracing::info!(shard_id = %self.writer.shard_id, "built a state run");
            }
            if let Err(BucketError::Full(_)) = output {
                self.state_retry_instant = state_retry_instant;
            }
            outcomes.push(output.map(|run| edit.add_state_run(run)));
        }
        // The state run reads the inputs of the merges below it, which their commits would delete.
        self.merges.retain_mut(|(txid, job)| {
            let is_deferred = Some(*txid) <= self.state_txid;
            let outcome = if is_deferred { None } else { (&mut job.task).now_or_never() };
            outcome
                .map(|output| outcomes.push(output.map(|run| edit.replace_deltas(run))))
                .is_none()
        });
        if let Some(output) = self.image.as_mut().and_then(|job| (&mut job.task).now_or_never()) {
            (self.image, self.image_txid) = (None, None);
            self.state_jobs.end_turn();
            // The open window has all that the state runs have.
            if let Err(BucketError::Full(_)) = output {
                edit.drop_state_runs();
                self.state_retry_instant = state_retry_instant;
            }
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
        let outcome = outcomes.into_iter().collect::<Result<(), _>>();
        outcome.inspect_err(|error| {
            self.damaged_name =
                self.damaged_name.take().or(error.get_damaged_name().map(String::from));
            self.merges_before_image = false;
            self.retry_instant = environment.get_instant() + self.backoff.take_delay(environment)
        })
    }

    /// Builds the image at the end of `window`.
    pub async fn build_image(self, window: &WindowMeta) -> Result<Arc<RunMeta>, BucketError> {
        let runs = window.iterate_runs().cloned().collect();
        let job = self.start_job(SNAPSHOT_PREFIX, false, |compaction| compaction.build_image(runs));
        job.task.await.map(|(image, _)| image)
    }

    /// Runs merges until the planner has none left.
    pub async fn finish_merges(&mut self, edit: &mut ManifestEdit<'_>) -> Result<(), BucketError> {
        self.start_merges(&edit.manifest);
        while let Some((_, job)) = self.merges.pop() {
            edit.replace_deltas(job.task.await?);
            self.start_merges(&edit.manifest);
        }
        Ok(())
    }
}
