//! The one node per shard that writes layers and commits manifests.
//!
//! Flushes run in the indexer's own loop. Compactions run beside it on background threads, and
//! their results join the next commit, so they never delay a flush, not even by failing.

mod audit;
mod collector;
mod compacted_sizes;
mod compaction;
mod delta_values;
mod edit;
mod jobs;
mod live_size;
mod median;
pub mod planner;
mod range_jobs;
mod range_plan;
pub(crate) mod references;
mod schedule;
mod stalls;
mod state_jobs;
pub mod state_planner;
pub(crate) mod writer;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use logkv_feed::LogClient;
use logkv_log::deletion_queue::DeletionQueue;
use logkv_log::shard::{Generation, ManifestCommit, ShardId, ShardState};
use logkv_log::state::ControlState;
use logkv_protocol::{Error, ErrorCode, Result, Timestamp, Txid};
use logkv_runtime::{Backoff, Instant, Task};
use logkv_storage::BucketError;
use logkv_storage::envelope::FormatVersion;

use self::audit::{Audit, KnownObjects};
pub use self::collector::run_garbage_collector;
pub(crate) use self::compacted_sizes::CompactedSizes;
pub(crate) use self::edit::ManifestEdit;
pub(crate) use self::jobs::Jobs;
pub(crate) use self::live_size::verify_description;
pub use self::schedule::PassSchedule;
use self::stalls::StallMonitor;
pub(crate) use self::state_jobs::StateRunScheduler;
pub(crate) use self::writer::LayerWriter;
use self::writer::parse_object_name;
use crate::manifest::Manifest;
use crate::shard::TailSize;
use crate::{IndexContext, ShardIndex};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// In a full bucket, a flush leaves the space for this long to an image that would free more.
const MAX_FLUSH_DEFERRAL: Duration = Duration::from_secs(60);
/// The first flush of a part of an expired tail has this size, or one segment's slice.
const MIN_PARTIAL_FLUSH_BYTES: u64 = 256 << 10;
/// Two such images and a partial flush fit in the shared half of the reserve.
const MAX_RESERVE_IMAGE_BYTES: u64 = 768 << 10;
/// A lag from this one on is committed without another change, once it has fallen by a step.
const MIN_CORRECTED_LAG_PERCENT: u8 = 50;
const LAG_STEP_PERCENT: u8 = 10;
const DELETION_BACKOFF: Backoff = Backoff::new(RETRY_DELAY, Duration::from_secs(30));

pub(crate) const MANIFEST_PREFIX: &str = writer::INDEX_PREFIX;

/// Returns whether an indexer or a rebuild has written `name` as a manifest.
pub(crate) fn is_manifest_name(name: &str) -> bool {
    name.ends_with(".manifest") && parse_object_name(name).is_some()
}

/// What an indexer needs of the log.
#[async_trait]
pub trait IndexLog: Send + Sync {
    /// Commits a manifest. See [`LogClient::commit_manifest`] for the errors.
    async fn commit_manifest(&self, commit: ManifestCommit) -> Result<()>;
    /// Returns the control state at one committed position.
    async fn get_control_state(&self) -> Result<ControlState>;
    /// See [`LogClient::get_current_control_state`].
    async fn get_current_control_state(&self) -> Result<ControlState>;
    /// Waits until the bucket is found to hold this log. It precedes each deletion of committed objects,
    /// because a bucket that was restored meanwhile references them again.
    async fn confirm_log(&self);
    /// Waits until the standard bucket alone holds the committed log. It precedes the manifest of each flush, since
    /// one that ends beyond that log proves the loss of segments.
    async fn wait_until_stored(&self) {}
    /// See [`LogClient::renew_generation`].
    async fn renew_generation(&self, shard_id: ShardId, generation: Generation) -> Result<()>;
    /// See [`LogClient::report_rebuild`].
    async fn report_rebuild(&self);
    /// Returns a committed retention floor.
    fn get_floor_txid(&self) -> Txid;
    /// Returns the format version that the store has enabled.
    fn get_format_version(&self) -> FormatVersion;
    /// Returns the store's retention.
    fn get_retention(&self) -> Duration;
    /// Returns the time on the clock of the commit times, which this host's wall clock need not match.
    fn get_store_time(&self) -> Timestamp;
}

#[async_trait]
impl IndexLog for LogClient {
    async fn commit_manifest(&self, commit: ManifestCommit) -> Result<()> {
        LogClient::commit_manifest(self, commit).await
    }

    async fn get_control_state(&self) -> Result<ControlState> {
        LogClient::get_control_state(self).await
    }

    async fn get_current_control_state(&self) -> Result<ControlState> {
        LogClient::get_current_control_state(self).await
    }

    async fn confirm_log(&self) {
        // Each failure is a timeout.
        while LogClient::confirm_log(self).await.is_err() {}
    }

    async fn wait_until_stored(&self) {
        // Each failure is a timeout.
        while LogClient::wait_until_stored(self).await.is_err() {}
    }

    async fn renew_generation(&self, shard_id: ShardId, generation: Generation) -> Result<()> {
        LogClient::renew_generation(self, shard_id, generation).await
    }

    async fn report_rebuild(&self) {
        // The next report replaces one that has timed out.
        drop(LogClient::report_rebuild(self).await);
    }

    fn get_floor_txid(&self) -> Txid {
        LogClient::get_floor_txid(self)
    }

    fn get_format_version(&self) -> FormatVersion {
        self.get_view().settings.format_version
    }

    fn get_retention(&self) -> Duration {
        self.get_view().settings.retention
    }

    fn get_store_time(&self) -> Timestamp {
        LogClient::get_store_time(self)
    }
}

/// Indexes `shard` under `generation` until the future is dropped.
pub async fn run_indexer(shard: Arc<ShardIndex>, generation: Generation, log: Arc<dyn IndexLog>) {
    let context = shard.context.clone();
    let writer = LayerWriter::new(&context, shard.id, shard.range, generation)
        .with_compacted_sizes(shard.compacted_sizes.clone());
    let mut audit = Audit::new(&writer, log.clone());
    let mut stalls = StallMonitor::new(&writer);
    let mut deletions = Deletions { log: log.clone(), pending: VecDeque::new(), task: None };
    // A restart repeats the refused flush at once. After another interval, a rebuild could precede it again.
    let flush_instant = context.environment.get_instant();
    // The state of a replica that lags may precede its own assignment, and other commits.
    let mut known_state =
        Some(shard.state.borrow().clone()).filter(|it| it.generation >= generation);
    loop {
        let run = async {
            let state = match known_state.take() {
                Some(state) => Some(state),
                None => log.get_current_control_state().await?.find_shard(shard.id).cloned(),
            };
            let Some(state) = state.filter(|state| state.generation <= generation) else {
                // No commit can succeed, and the collector deletes what this generation left.
                return std::future::pending().await;
            };
            let manifest = shard.read_manifest(&state).await?;
            let indexer = Indexer::new(&shard, &writer, &*log, &state, manifest, flush_instant);
            Ok(indexer.run(&mut deletions, &mut audit, &mut stalls).await)
        };
        let error = run
            .await
            .unwrap_or_else(|error: Box<dyn std::error::Error + Send + Sync>| error.to_string());
        tracing::warn!(%shard.id, error, "restarting the indexer");
        deletions.start_due_deletion(&context);
        context.environment.sleep(RETRY_DELAY).await;
    }
}

struct Indexer<'a> {
    shard: &'a ShardIndex,
    writer: &'a LayerWriter,
    log: &'a dyn IndexLog,
    /// The committed manifest.
    name: Option<String>,
    manifest: Manifest,
    jobs: Jobs,
    /// When the tail was last empty or flushed.
    flush_instant: Instant,
    /// Whether the last flush left a part of the tail that was due.
    has_remainder: bool,
    /// Whether to flush even an empty tail. The delta starts the deadline of the next snapshot.
    needs_snapshot: bool,
    /// No window expires before this, after a failure to read one.
    expiry_instant: Instant,
    /// Whether the last flush did not fit in the bucket.
    is_bucket_full: bool,
    /// Set while the bucket is full and the open window has expired. No flush starts before it.
    deferral_end: Option<Instant>,
    /// The size of the next flush of a part of an expired tail.
    partial_flush_bytes: u64,
    /// That of the committed summary.
    lag_percent: u8,
    /// That of a job or an expiry in the last step.
    last_error: Option<BucketError>,
}

impl<'a> Indexer<'a> {
    fn new(
        shard: &'a ShardIndex,
        writer: &'a LayerWriter,
        log: &'a dyn IndexLog,
        state: &ShardState,
        manifest: Manifest,
        flush_instant: Instant,
    ) -> Self {
        // A shard that stays idle after a split needs a snapshot of its own. Until then it holds back
        // the deletion of its sibling's segments, or of its sibling's part of the parent's image.
        let window = &manifest.open_window;
        let is_covered = state.snapshots.last().is_some_and(|last| last.covered_txid == Txid::MAX);
        let is_shared = manifest.has_shared_state(shard.range);
        let (now, mut jobs) = (writer.context.environment.get_instant(), Jobs::new(writer));
        jobs.median_hash = state.summary.median_hash;
        Self {
            needs_snapshot: window.deltas.is_empty() && (!is_covered || is_shared),
            name: state.manifest_name.clone(),
            jobs,
            flush_instant,
            expiry_instant: now,
            has_remainder: false,
            is_bucket_full: false,
            deferral_end: None,
            partial_flush_bytes: MIN_PARTIAL_FLUSH_BYTES,
            lag_percent: state.summary.state_lag_percent,
            last_error: None,
            shard,
            writer,
            log,
            manifest,
        }
    }

    /// Runs until its manifest is no longer the shard's, and returns why.
    async fn run(
        mut self,
        deletions: &mut Deletions,
        audit: &mut Audit,
        stalls: &mut StallMonitor,
    ) -> String {
        loop {
            if let Err(error) = self.run_step(deletions).await {
                return error;
            }
            if let Some(error) = self.last_error.take() {
                stalls.record_failure(error);
            }
            stalls.update_problem(
                &self.manifest,
                self.lag_percent,
                self.log.get_retention(),
                self.log.get_store_time(),
            );
            if let Err(error) = audit.take_outcome()
                && self.is_manifest_replaced()
            {
                return error;
            }
            audit.start_due_task(self.jobs.is_rewriting_state(), || KnownObjects {
                manifest: self.manifest.clone(),
                names: deletions.iterate_names().chain(&self.name).cloned().collect(),
                nonces: self.jobs.list_nonces(),
            });
            if let Some(name) = self.shard.damaged_state_name.lock().take() {
                self.jobs.damaged_name.get_or_insert(name);
            }
            self.jobs.start_merges(&self.manifest);
            // Its output would replace the files that are being loaded.
            if self.shard.is_warm() {
                self.jobs.start_rewrite(
                    &self.manifest,
                    self.log.get_retention(),
                    self.log.get_store_time(),
                    self.is_bucket_full,
                    self.log.get_format_version() >= FormatVersion::V6,
                );
            }
            deletions.start_due_deletion(&self.writer.context);
        }
    }

    async fn run_step(&mut self, deletions: &mut Deletions) -> Result<(), String> {
        let environment = &self.writer.context.environment;
        let needed_snapshot = self.needs_snapshot;
        let partial_end = self.find_partial_flush_end();
        let flush = if self.defer_flush() { None } else { self.take_due_slices(partial_end) };
        // The jobs count their outputs as committed from here on, so every path commits `edit` or ends the indexer.
        let mut edit = ManifestEdit::new(self.writer, self.manifest.clone());
        // A flush that may fail must not delay the changes that free space.
        if flush.is_none() || !self.is_bucket_full {
            self.apply_maintenance(&mut edit).await?;
        }
        if let Some((slices, through_txid)) = flush {
            let writer = match partial_end {
                Some(_) if self.can_image_fit_in_reserve() => self.writer.start_reserve_scope(),
                _ => self.writer.start_scope(),
            };
            let mut flush_edit = edit.start_extension(&writer);
            let upload_flush = writer.run_until_full(async {
                let context = &self.writer.context;
                let size_bytes = slices.iter().map(Bytes::len).sum::<usize>();
                let permit_count = size_bytes.min(context.config.flush_memory_bytes as usize);
                let add_flush = async {
                    let permit = context.flush_bytes.acquire_many(permit_count as u32).await;
                    flush_edit.add_flush(slices, through_txid, self.log.get_store_time()).await;
                    permit
                };
                let (_permit, ()) = futures::join!(add_flush, self.log.wait_until_stored());
                flush_edit.prepare_commit(self.name.clone()).await
            });
            let (upload, outcome) = futures::join!(edit.upload_objects(), upload_flush);
            self.is_bucket_full = outcome.is_err() || partial_end.is_some();
            self.partial_flush_bytes = match (partial_end, &outcome) {
                (None, _) => MIN_PARTIAL_FLUSH_BYTES,
                (Some(_), Ok(_)) => 2 * self.partial_flush_bytes,
                (Some(_), Err(_)) => MIN_PARTIAL_FLUSH_BYTES.max(self.partial_flush_bytes / 2),
            };
            match outcome {
                Ok(commit) => {
                    return self.commit_edit(flush_edit, upload.and(commit), deletions).await;
                }
                Err(error) => tracing::warn!(%self.shard.id, %error, "cannot flush"),
            }
            (self.flush_instant, self.needs_snapshot) =
                (environment.get_instant(), needed_snapshot);
        }
        if edit.manifest == self.manifest && !self.has_lag_fallen() {
            environment.sleep(self.scale_interval(POLL_INTERVAL)).await;
            return Ok(());
        }
        let commit = edit.prepare_commit(self.name.clone()).await;
        self.commit_edit(edit, commit, deletions).await
    }

    /// Returns 0 while no state run can be built, since slower writes would not end that.
    fn compute_lag_percent(&self, manifest: &Manifest) -> u8 {
        let is_building = self.shard.is_warm()
            && !self.is_bucket_full
            && self.writer.context.cache.is_state_on_disk()
            && self.jobs.can_build_state_run();
        if is_building { self.shard.compute_lag_percent(manifest) } else { 0 }
    }

    /// A shard whose writes are refused has no flush that would correct its lag.
    fn has_lag_fallen(&self) -> bool {
        self.lag_percent >= MIN_CORRECTED_LAG_PERCENT
            && self.compute_lag_percent(&self.manifest) <= self.lag_percent - LAG_STEP_PERCENT
    }

    /// Demands an image if only that keeps an expired window in a full bucket. Returns whether the flush waits.
    fn defer_flush(&mut self) -> bool {
        let now = self.writer.context.environment.get_instant();
        let (window, watermark) = (&self.manifest.open_window, self.manifest.get_watermark());
        if !self.is_bucket_full || window.deltas.is_empty() || self.log.get_floor_txid() < watermark
        {
            self.deferral_end = None;
            return false;
        }
        let is_deferred = now < *self.deferral_end.get_or_insert(now + MAX_FLUSH_DEFERRAL);
        if is_deferred {
            self.jobs.demand_image(watermark, now + RETRY_DELAY);
        }
        is_deferred
    }

    /// Returns the end of the expired part of the tail to flush, if the whole tail does not fit in the bucket.
    /// Its image then lets its segments be deleted, which makes space for a larger part.
    fn find_partial_flush_end(&self) -> Option<Txid> {
        let end_txid = self.is_bucket_full.then(|| self.find_part_end(self.partial_flush_bytes))?;
        end_txid.filter(|txid| *txid <= self.log.get_floor_txid())
    }

    /// Returns the end of the first segments that hold `size_bytes` of the tail, unless it has no others.
    fn find_part_end(&self, size_bytes: u64) -> Option<Txid> {
        let (watermark, applied_txid) =
            (self.manifest.get_watermark(), self.shard.get_applied_txid());
        let mut sizes = BTreeMap::<Txid, u64>::new();
        for partition in self.shard.partitions.iterate_partitions() {
            for slice in partition.read_unindexed().tail.iterate_slices(watermark, applied_txid) {
                *sizes.entry(slice.last_txid).or_default() += slice.bytes.len() as u64;
            }
        }
        let mut total_bytes = 0;
        let (txid, _) = sizes.iter().find(|(_, slice_bytes)| {
            total_bytes += **slice_bytes;
            total_bytes >= size_bytes
        })?;
        let end_txid = self.shard.find_segment_end(*txid)?;
        let is_partial = sizes.last_key_value().is_some_and(|(last_txid, _)| end_txid < *last_txid);
        is_partial.then_some(end_txid)
    }

    /// Otherwise a partial flush would take the reserve from the other shards, and free nothing.
    fn can_image_fit_in_reserve(&self) -> bool {
        let window = &self.manifest.open_window;
        window.deltas.is_empty()
            && window.image.get_size(self.shard.range) <= MAX_RESERVE_IMAGE_BYTES
    }

    /// Adds the expiry of a window, and the outputs of the finished jobs.
    async fn apply_maintenance(&mut self, edit: &mut ManifestEdit<'_>) -> Result<(), String> {
        let environment = &self.writer.context.environment;
        let (floor_txid, mut outcome) = (self.log.get_floor_txid(), Ok(()));
        if environment.get_instant() >= self.expiry_instant {
            outcome = edit.drop_expired_window(floor_txid).await;
        }
        if let Err(error) = outcome.and(self.jobs.apply_finished_jobs(edit)) {
            tracing::warn!(%self.shard.id, %error, "cannot compact or expire layers");
            self.expiry_instant = environment.get_instant() + RETRY_DELAY;
            if self.is_manifest_replaced() {
                return Err(error.to_string());
            }
            self.last_error = Some(error);
        }
        edit.group_closed_windows(floor_txid);
        Ok(())
    }

    /// A rebuild may have replaced the manifest, and with it the objects that a task could not read.
    fn is_manifest_replaced(&self) -> bool {
        let state = self.shard.state.borrow();
        state.manifest_name != self.name && state.watermark >= self.manifest.get_watermark()
    }

    fn scale_interval(&self, interval: Duration) -> Duration {
        interval * planner::get_flush_factor(self.shard.range)
    }

    /// Returns the committed tail, up to `partial_end` and the size of one flush, and its end, if it should be
    /// flushed now.
    fn take_due_slices(&mut self, partial_end: Option<Txid>) -> Option<(Vec<Bytes>, Txid)> {
        let (context, applied_txid) =
            (&self.writer.context, partial_end.unwrap_or(self.shard.get_applied_txid()));
        let (now, watermark) = (context.environment.get_instant(), self.manifest.get_watermark());
        let TailSize { record_count, size_bytes, .. } =
            self.shard.partitions.measure_slices(watermark, applied_txid);
        let oldest_time = self.shard.partitions.find_oldest_time(watermark, applied_txid);
        let age = oldest_time.map(|time| self.log.get_store_time() - time).unwrap_or_default();
        if record_count == 0 && !self.needs_snapshot {
            self.flush_instant = now;
        }
        let elapsed = now - self.flush_instant;
        let interval = planner::get_flush_interval(
            record_count,
            size_bytes,
            self.shard.range,
            &context.config,
        );
        let is_due = elapsed >= interval
            || !self.is_bucket_full
                && (self.has_remainder
                    || planner::is_flush_overdue(age, elapsed, interval)
                    || planner::is_tail_full(
                        record_count,
                        size_bytes,
                        self.shard.range,
                        &context.config,
                    ));
        if !is_due || applied_txid <= watermark {
            return None;
        }
        (self.flush_instant, self.needs_snapshot) = (now, false);
        let max_size_bytes = u64::from(context.config.flush_memory_bytes / 2);
        let part_end = (size_bytes > max_size_bytes).then(|| self.find_part_end(max_size_bytes));
        let end_txid = part_end.flatten().map_or(applied_txid, |txid| txid.min(applied_txid));
        self.has_remainder = end_txid < applied_txid;
        let mut slices = Vec::new();
        for partition in self.shard.partitions.iterate_partitions() {
            let tail = &partition.read_unindexed().tail;
            slices
                .extend(tail.iterate_slices(watermark, end_txid).map(|slice| slice.bytes.clone()));
        }
        Some((slices, end_txid))
    }

    /// `commit` is the outcome of [`ManifestEdit::prepare_commit`].
    async fn commit_edit(
        &mut self,
        edit: ManifestEdit<'_>,
        commit: Result<ManifestCommit, BucketError>,
        deletions: &mut Deletions,
    ) -> Result<(), String> {
        debug_assert!(commit.is_ok(), "the jobs must keep the manifest valid: {commit:?}");
        let mut commit =
            commit.map_err(|error| format!("the next manifest is invalid: {error}"))?;
        commit.summary.median_hash = commit.summary.median_hash.or(self.jobs.median_hash);
        self.lag_percent = self.compute_lag_percent(&edit.manifest);
        commit.summary.state_lag_percent = self.lag_percent;
        let name = commit.manifest_name.clone();
        *self.shard.own_manifest.lock() = Some((name.clone(), edit.manifest.clone()));
        commit_until_resolved(&self.writer.context, self.log, commit)
            .await
            .map_err(|error| error.to_string())?;
        self.manifest = edit.manifest;
        // An image keeps the base that ends with it, even one that was built before a split.
        self.needs_snapshot |= self.manifest.open_window.deltas.is_empty()
            && self.manifest.has_shared_state(self.shard.range);
        // The objects of a shard that was split may also be in its other half's manifest.
        let names = edit.dropped_names.into_iter().chain(self.name.replace(name));
        let is_own =
            |name: &String| parse_object_name(name).is_some_and(|(id, _)| id == self.shard.id);
        deletions.add_names(&self.writer.context, names.filter(is_own).collect());
        Ok(())
    }
}

/// Repeats a commit until it is accepted or refused. Until then its uploads may be referenced, so
/// none of them may be deleted. The refusal of a repetition is `outcome_unknown`, since an earlier
/// call may have committed a manifest that has been replaced since.
pub(crate) async fn commit_until_resolved(
    context: &IndexContext,
    log: &dyn IndexLog,
    commit: ManifestCommit,
) -> Result<()> {
    let mut is_repeated = false;
    loop {
        let Err(error) = log.commit_manifest(commit.clone()).await else { return Ok(()) };
        match error.get_code() {
            ErrorCode::Unavailable | ErrorCode::OutcomeUnknown => is_repeated = true,
            _ if is_repeated => return Err(Error::new(ErrorCode::OutcomeUnknown, &error.message)),
            _ => return Err(error),
        }
        context.environment.sleep(POLL_INTERVAL).await;
    }
}

/// The objects that committed manifests dropped.
struct Deletions {
    log: Arc<dyn IndexLog>,
    /// With the time at which they may be deleted, in that order.
    pending: VecDeque<(Instant, Vec<String>)>,
    /// With the names that it deletes.
    task: Option<(Task, Vec<String>)>,
}

impl Deletions {
    fn iterate_names(&self) -> impl Iterator<Item = &String> {
        let pending_names = self.pending.iter().flat_map(|(_, names)| names);
        pending_names.chain(self.task.iter().flat_map(|(_, names)| names))
    }

    fn add_names(&mut self, context: &IndexContext, names: Vec<String>) {
        self.pending
            .push_back((context.environment.get_instant() + context.config.deletion_delay, names));
    }

    fn start_due_deletion(&mut self, context: &IndexContext) {
        if self.task.as_mut().is_some_and(|(task, _)| task.now_or_never().is_none()) {
            return;
        }
        let now = context.environment.get_instant();
        let due = std::iter::from_fn(|| self.pending.pop_front_if(|(instant, _)| *instant <= now));
        let names: Vec<String> = due.flat_map(|(_, names)| names).collect();
        self.task = (!names.is_empty()).then(|| {
            let bucket = collector::create_deletion_client(context, self.log.clone());
            let (log, mut queue) = (self.log.clone(), DeletionQueue::default());
            queue.add_names(names.clone());
            let task = context.environment.spawn_task(async move {
                let (environment, mut backoff) = (bucket.get_environment(), DELETION_BACKOFF);
                let problem = environment.create_problem("layer_deletion");
                while !queue.is_empty() {
                    log.confirm_log().await;
                    let Err(error) = queue.delete_step(&bucket).await else { continue };
                    problem.set_message(format_args!("cannot delete replaced layers: {error}"));
                    backoff.wait_for_delay(environment).await;
                }
            });
            (task, names)
        });
    }
}
