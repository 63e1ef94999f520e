//! The check of a whole store.
//!
//! 1. Each delta's entries equal the changes of its transactions, and each image equals the state at
//!    the end of the window before it. Each state run ends in the state that the open window has there.
//! 2. The retained log is an unbroken chain of checksums, and each delta's transactions are the log's.
//! 3. The time index resolves every time from the retention floor on, and no manifest ends beyond the log.
//!
//! A running cluster deletes objects meanwhile. A missing object is therefore a problem only if the
//! next manifest or the next deletion boundary still needs it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::find_bucket_defect;
use logkv_log::shard::{ShardId, ShardState};
use logkv_log::state::{Checkpoint, TimeChunk};
use logkv_log::usage::UsageTotals;
use logkv_protocol::{HashRange, Txid};
use logkv_storage::{BucketClient, BucketError, Priority};
use serde::Serialize;

use super::digests::{compute_state_digest, verify_delta, verify_image, verify_values};
use super::rebuild::iterate_snapshots;
use super::verify_log::verify_log;
use super::verify_state::DeltaSum;
use super::{Part, Progress, Verification, VerifyState, find_lost_segment_if_listable};
use crate::IndexContext;
use crate::indexer::verify_description;
use crate::layer::Run;
use crate::manifest::{ClosedWindow, Manifest, RunMeta, WindowMeta};

/// The number of shards whose objects a command reads at once.
pub const CONCURRENT_SHARDS: usize = 16;
/// After this many rounds, the newest deltas of a shard are skipped if they are replaced before they are read.
const MAX_ROUNDS: usize = 10;
/// The check fails if manifests, images or closed windows still go missing after this many.
const MAX_ROUNDS_WITH_SKIPS: usize = 20;

/// The result of [`verify_store`].
#[derive(Debug, Default, Serialize)]
pub struct VerifyReport {
    /// The segments that were read.
    pub segment_count: u64,
    /// Their bytes.
    pub log_size_bytes: u64,
    /// The last txid of the last segment that is intact.
    pub verified_txid: u64,
    /// The images that are intact.
    pub image_count: u64,
    /// The deltas that are intact.
    pub delta_count: u64,
    /// Those deltas whose segments are retained, and that equal them.
    pub compared_delta_count: u64,
    /// `false` in one of several parts, which has only its share of the log.
    pub is_log_compared: bool,
    /// The newest deltas that the cluster replaced before they were read, and that are not checked.
    pub skipped_delta_count: u64,
    /// Whether the bucket's create-if-absent was tested, which needs permission and space to write.
    pub is_create_tested: bool,
    /// What is missing, corrupt or different. Empty for an intact store.
    pub problems: Vec<String>,
}

/// What is known of one shard, which later rounds do not read again.
struct ShardAudit {
    context: Arc<IndexContext>,
    verification: Arc<Verification>,
    state: ShardState,
    /// Each intact delta, by its txid range.
    deltas: BTreeMap<(Txid, Txid), DeltaSum>,
    /// Where the deltas of all parts start and end.
    delta_txids: BTreeSet<Txid>,
    /// The txid of each intact image.
    images: BTreeSet<Txid>,
    errors: Vec<BucketError>,
    /// The errors of the round before.
    previous_errors: Vec<BucketError>,
    /// Those of `errors` that concern a state run or a delta of the open window, which may be replaced at any time.
    open_delta_errors: Vec<BucketError>,
    skipped_delta_count: u64,
}

impl ShardAudit {
    fn new(
        context: &Arc<IndexContext>,
        verification: &Arc<Verification>,
        state: &ShardState,
    ) -> Self {
        let (deltas, images, errors, previous_errors) = Default::default();
        Self {
            context: context.clone(),
            state: state.clone(),
            deltas,
            delta_txids: BTreeSet::new(),
            images,
            verification: verification.clone(),
            errors,
            previous_errors,
            open_delta_errors: Vec::new(),
            skipped_delta_count: 0,
        }
    }

    /// Returns whether the manifest of `state` may explain an object that was missing.
    fn needs_another_round(&self, state: &ShardState) -> bool {
        state.manifest_name != self.state.manifest_name
            && self.errors.iter().any(|error| self.is_new_absence(error))
    }

    fn is_new_absence(&self, error: &BucketError) -> bool {
        matches!(error, BucketError::NotFound(_)) && !self.previous_errors.contains(error)
    }

    /// Forgets the deltas of the open window that went missing in this round.
    fn skip_replaced_deltas(&mut self) {
        let (skipped, errors): (Vec<_>, _) =
            std::mem::take(&mut self.errors).into_iter().partition(|error| {
                self.is_new_absence(error) && self.open_delta_errors.contains(error)
            });
        (self.errors, self.skipped_delta_count) = (errors, skipped.len() as u64);
    }

    async fn run_round(mut self) -> Self {
        self.previous_errors = std::mem::take(&mut self.errors);
        self.open_delta_errors.clear();
        if let Err(error) = self.verify_manifest().await {
            self.errors.push(error);
        }
        self
    }

    async fn verify_manifest(&mut self) -> Result<(), BucketError> {
        let (bucket, name) = (
            self.context.bucket.with_priority(Priority::Background),
            self.state.manifest_name.clone(),
        );
        let manifest = Manifest::read(&bucket, name.as_deref(), None).await?;
        let (verified_txid, mut closed_windows) =
            self.list_unverified_windows(&bucket, &manifest).await?;
        let snapshots = iterate_snapshots(&self.state).cloned();
        let mut snapshots: Vec<_> =
            snapshots.filter(|snapshot| snapshot.txid >= verified_txid).collect();
        // Newest first, because the open window's files are the first to be replaced.
        let mut window = Some(manifest.open_window.clone());
        while let Some(current) = window {
            window = match closed_windows.pop() {
                Some(closed) => Some(closed.read_window(&bucket).await?),
                None => None,
            };
            snapshots
                .retain(|snapshot| Some(&snapshot.name) != current.image.description_name.as_ref());
            let is_open = current.image.through_txid == manifest.get_image_txid();
            self.verify_window(&current, window.as_ref(), is_open).await;
            if is_open {
                self.verify_state_runs(&manifest).await;
            }
        }
        let cause = match snapshots.first() {
            Some(snapshot) => format!("it does not reference the snapshot {}", snapshot.name),
            None if manifest.get_watermark() == self.state.watermark => return Ok(()),
            None => format!(
                "it ends at txid {}; expected {}",
                manifest.get_watermark(),
                self.state.watermark
            ),
        };
        Err(BucketError::corrupt(&name.unwrap_or_default(), cause))
    }

    async fn verify_window(
        &mut self,
        window: &WindowMeta,
        previous: Option<&WindowMeta>,
        is_open: bool,
    ) {
        let (verification, ShardState { id: shard_id, range, .. }) =
            (self.verification.clone(), &self.state);
        let (shard_id, range) = (*shard_id, *range);
        self.delta_txids.extend(window.iterate_runs().map(|run| run.through_txid));
        for delta in window.deltas.iter().rev().filter(|delta| verification.is_own_run(delta)) {
            let txids = (delta.after_txid, delta.through_txid);
            self.deltas.extend(verification.find_delta_sum(delta, range).map(|sum| (txids, sum)));
            if self.deltas.contains_key(&txids) || verification.is_verified(delta, range) {
                continue;
            }
            match verify_delta(&Run::open(&self.context, delta), range).await {
                Ok(checksum_sum) => {
                    let sum = DeltaSum { shard_id, range, txids, checksum_sum };
                    verification.record_run(delta, range, Some(sum));
                    self.deltas.insert(txids, sum);
                }
                Err(error) => {
                    self.open_delta_errors.extend(is_open.then(|| error.clone()));
                    self.errors.push(error);
                }
            }
        }
        let image = &window.image;
        if image.description_name.is_some() && verification.is_own_run(image) {
            if !verification.is_verified(image, range)
                && let Err(error) = self.verify_snapshot(image, previous).await
            {
                self.errors.push(error);
            } else {
                verification.record_run(image, range, None);
                self.images.insert(image.through_txid);
            }
        }
        self.context.cache.evict_objects();
    }

    async fn verify_state_runs(&mut self, manifest: &Manifest) {
        let (verification, range) = (self.verification.clone(), self.state.range);
        for run in manifest.iterate_state_runs() {
            if !verification.is_own_run(run) || verification.is_verified(run, range) {
                continue;
            }
            if let Err(error) = self.verify_state_run(manifest, run).await {
                self.open_delta_errors.push(error.clone());
                return self.errors.push(error);
            }
            verification.record_run(run, range, None);
        }
    }

    async fn verify_state_run(
        &self,
        manifest: &Manifest,
        meta: &Arc<RunMeta>,
    ) -> Result<(), BucketError> {
        let (range, open_run) = (self.state.range, |meta| Run::open(&self.context, meta));
        verify_description(&self.context, meta).await?;
        verify_values(&open_run(meta), range).await?;
        // The earlier state runs are complete only together with the partial base.
        if manifest.get_partial_txid() > Some(meta.through_txid) {
            return Ok(());
        }
        let window = manifest.list_runs_through(meta.through_txid);
        let runs: Vec<_> = window.iter().map(open_run).collect();
        let history = manifest.open_window.iterate_runs();
        let history: Vec<_> =
            history.filter(|run| run.through_txid <= meta.through_txid).map(open_run).collect();
        if compute_state_digest(&history, range).await?
            != compute_state_digest(&runs, range).await?
        {
            return Err(meta.describe_corruption("its state run differs from the open window"));
        }
        Ok(())
    }

    async fn verify_snapshot(
        &self,
        image: &Arc<RunMeta>,
        previous: Option<&WindowMeta>,
    ) -> Result<(), BucketError> {
        let name = image.description_name.as_deref().unwrap_or_default();
        if RunMeta::read(&self.context.bucket, name).await? != *image {
            return Err(BucketError::corrupt(name, "it differs from the image in the manifest"));
        }
        verify_image(&self.context, image, previous, self.state.range).await
    }

    /// Returns the end of the newest verified window of `manifest`, and the closed windows after it, oldest first.
    async fn list_unverified_windows(
        &self,
        bucket: &BucketClient,
        manifest: &Manifest,
    ) -> Result<(Txid, Vec<ClosedWindow>), BucketError> {
        let (mut pending, mut windows) = (manifest.closed_windows.clone(), Vec::new());
        let mut verified_txid = Txid::ZERO;
        while let Some(closed) = pending.pop() {
            if self.verification.is_window_verified(bucket, &closed, self.state.range).await? {
                verified_txid = closed.end_txid;
                break;
            }
            match closed.level {
                0 => windows.push(closed),
                _ => pending.extend(closed.read_list(bucket).await?),
            }
        }
        windows.reverse();
        Ok((verified_txid, windows))
    }
}

/// Records an error that is a finding, and returns one that only says the bucket is unusable.
fn record_problem(report: &mut VerifyReport, error: BucketError) -> Result<(), BucketError> {
    if !matches!(error, BucketError::NotFound(_) | BucketError::Corrupt { .. }) {
        return Err(error);
    }
    let problem = error.to_string();
    report.problems.extend((!report.problems.contains(&problem)).then_some(problem));
    Ok(())
}

/// Reads the whole log and the whole index. Fails only if the bucket does.
pub async fn verify_store(
    context: &Arc<IndexContext>,
    progress: Progress<'_>,
) -> Result<VerifyReport, BucketError> {
    verify_part(context, &Verification::new(Part::WHOLE, VerifyState::default()).into(), progress)
        .await
}

/// Like [`verify_store`], for what the part of `verification` has not read yet.
pub async fn verify_part(
    context: &Arc<IndexContext>,
    verification: &Arc<Verification>,
    progress: Progress<'_>,
) -> Result<VerifyReport, BucketError> {
    let log = RetainedLog::open(context.bucket.with_priority(Priority::CatchUp)).await?;
    let mut report = VerifyReport::default();
    verification.state.lock().is_complete = false;
    let has_metadata = verification.part.number == 1;
    let check_metadata = async {
        if has_metadata {
            verify_metadata(&context.bucket, &log, &mut report).await
        } else {
            Ok(())
        }
    };
    let audit = async { Ok(audit_shards(context, &log, verification, progress).await) };
    let (audits, state) = match futures::try_join!(check_metadata, audit)?.1 {
        Ok(outcome) => outcome,
        Err(error) => return record_problem(&mut report, error).map(|()| report),
    };
    if has_metadata {
        let outcome = verify_time_index(&log, &state, &mut report).await;
        outcome.or_else(|error| record_problem(&mut report, error))?;
        if let Some(end) = state.control.usage.archive {
            let outcome = UsageTotals::verify_archives(&context.bucket, end).await;
            outcome.or_else(|error| record_problem(&mut report, error))?;
        }
        let outcome = log.require_deletion_checkpoint(&state).await;
        outcome.or_else(|error| record_problem(&mut report, error))?;
    }
    let audits = audits.into_values().collect();
    let report =
        compare_with_log(context, &log, &state, verification, audits, report, progress).await?;
    verification.state.lock().is_complete = report.problems.is_empty();
    Ok(report)
}

/// Reads the objects of the state run `meta` in `range`, unless `verification` has read them.
pub async fn verify_state_run(
    context: &Arc<IndexContext>,
    meta: &Arc<RunMeta>,
    range: HashRange,
    verification: &Verification,
) -> Result<(), BucketError> {
    if verification.is_verified(meta, range) {
        return Ok(());
    }
    verify_description(context, meta).await?;
    verify_values(&Run::open(context, meta), range).await?;
    // Its comparison with the open window would read all of that again.
    if verification.is_incremental() {
        verification.record_run(meta, range, None);
    }
    Ok(())
}

/// Reads the segments and the layers of `state` that `verification` has not read. None may be deleted meanwhile.
pub async fn verify_state(
    context: &Arc<IndexContext>,
    log: &RetainedLog,
    state: &Checkpoint,
    verification: &Arc<Verification>,
    progress: Progress<'_>,
) -> Result<VerifyReport, BucketError> {
    let shards = state.control.shards.iter();
    let audits = shards.map(|shard| ShardAudit::new(context, verification, shard)).collect();
    let audits = run_audits(audits, progress).await;
    compare_with_log(context, log, state, verification, audits, VerifyReport::default(), progress)
        .await
}

/// Checks the bucket, the claims and the checkpoints, and that the log has not lost its last segments.
async fn verify_metadata(
    bucket: &BucketClient,
    log: &RetainedLog,
    report: &mut VerifyReport,
) -> Result<(), BucketError> {
    let (defect, errors, loss, copy_loss) = futures::join!(
        find_bucket_defect(bucket),
        log.find_corrupt_metadata(),
        find_lost_segment_if_listable(bucket),
        require_copied_head(bucket, log),
    );
    match defect {
        Err(error @ (BucketError::Refused(_) | BucketError::Full(_))) => {
            tracing::warn!(%error, "cannot test the bucket")
        }
        outcome => {
            report.is_create_tested = true;
            report.problems.extend(outcome?);
        }
    }
    let mut errors = errors?.into_iter().chain(loss.unwrap_or_else(Some)).chain(copy_loss.err());
    errors.try_for_each(|error| record_problem(report, error))
}

/// Fails if `bucket` holds a copy whose log ends before the head in its newest record.
async fn require_copied_head(bucket: &BucketClient, log: &RetainedLog) -> Result<(), BucketError> {
    let record = CopyRecord::read_newest(bucket).await?;
    let Some(record) = record.filter(|record| record.status != CopyStatus::Opened) else {
        return Ok(());
    };
    let end = log.read_head().await?.end;
    let cause = format!("it is missing, but the copy has reached txid {}", record.head.last_txid);
    (record.head.end <= end)
        .then_some(())
        .ok_or(BucketError::corrupt(&end.get_object_name(), cause))
}

/// Reads the log of `state`, and adds the findings of that and of `audits` to `report`.
async fn compare_with_log(
    context: &IndexContext,
    log: &RetainedLog,
    state: &Checkpoint,
    verification: &Verification,
    audits: Vec<ShardAudit>,
    mut report: VerifyReport,
    progress: Progress<'_>,
) -> Result<VerifyReport, BucketError> {
    let deltas = || audits.iter().flat_map(|audit| audit.deltas.values());
    for audit in &audits {
        let mut known = verification.state.lock();
        let marks = &mut known.log_sums.entry(audit.state.range).or_default().marks;
        audit.delta_txids.iter().for_each(|txid| _ = marks.entry(*txid).or_default());
    }
    let outcome = verify_log(&context.environment, log, state, verification, progress).await;
    let known = verification.get_state();
    let link = if outcome.is_ok() { state.head } else { known.log_link.unwrap_or_default() };
    outcome.or_else(|error| record_problem(&mut report, error))?;
    (report.segment_count, report.log_size_bytes) = (known.segment_count, known.log_size_bytes);
    (report.verified_txid, report.is_log_compared) =
        (link.last_txid.0, verification.part == Part::WHOLE);
    if report.is_log_compared {
        let (equal_count, problems) = VerifyState::compare_sums(&[known], deltas());
        report.compared_delta_count = equal_count;
        report.problems.extend(problems);
    }
    for audit in audits {
        report.image_count += audit.images.len() as u64;
        report.delta_count += audit.deltas.len() as u64;
        report.skipped_delta_count += audit.skipped_delta_count;
        audit.errors.into_iter().try_for_each(|error| record_problem(&mut report, error))?;
    }
    Ok(report)
}

/// Runs one round of each of `audits`.
async fn run_audits(audits: Vec<ShardAudit>, progress: Progress<'_>) -> Vec<ShardAudit> {
    let (total_count, mut finished) = (audits.len() as u64, Vec::new());
    let start_round =
        |audit: ShardAudit| audit.context.environment.clone().spawn_task(audit.run_round());
    let mut rounds = stream::iter(audits).map(start_round).buffer_unordered(CONCURRENT_SHARDS);
    progress("shards", 0, total_count);
    while let Some(audit) = rounds.next().await {
        finished.push(audit);
        progress("shards", finished.len() as u64, total_count);
    }
    finished
}

/// Returns each shard's findings, and a state that is at least as new as all of them.
async fn audit_shards(
    context: &Arc<IndexContext>,
    log: &RetainedLog,
    verification: &Arc<Verification>,
    progress: Progress<'_>,
) -> Result<(BTreeMap<ShardId, ShardAudit>, Checkpoint), BucketError> {
    let mut audits = BTreeMap::<ShardId, ShardAudit>::new();
    let mut known_state = None;
    for round_count in 0.. {
        // A manifest is deleted seconds after its successor, so each round reads only the new segments.
        known_state = log.update_state(known_state).await.ok();
        let state = match &known_state {
            Some(state) => state.committed.clone(),
            None => log.read_state().await?,
        };
        let mut pending = Vec::new();
        audits.retain(|id, _| state.control.find_shard(*id).is_some());
        for shard in &state.control.shards {
            if round_count >= MAX_ROUNDS
                && let Some(audit) =
                    audits.get_mut(&shard.id).filter(|audit| audit.needs_another_round(shard))
            {
                audit.skip_replaced_deltas();
            }
            if audits.get(&shard.id).is_none_or(|audit| audit.needs_another_round(shard)) {
                let audit = audits
                    .remove(&shard.id)
                    .unwrap_or_else(|| ShardAudit::new(context, verification, shard));
                pending.push(ShardAudit { state: shard.clone(), ..audit });
            }
        }
        if pending.is_empty() {
            return Ok((audits, state));
        }
        if round_count == MAX_ROUNDS_WITH_SKIPS {
            break;
        }
        let finished = run_audits(pending, progress).await;
        audits.extend(finished.into_iter().map(|audit| (audit.state.id, audit)));
    }
    Err(BucketError::Transient(format!(
        "the cluster replaced layers faster than they were read, in each of {MAX_ROUNDS_WITH_SKIPS} rounds"
    )))
}

/// Records the damage that the state after the check does not explain by an expiry.
async fn verify_time_index(
    log: &RetainedLog,
    state: &Checkpoint,
    report: &mut VerifyReport,
) -> Result<(), BucketError> {
    let errors = log.find_time_index_damage(state).await?;
    if errors.is_empty() {
        return Ok(());
    }
    let floor_time = log.read_state().await?.control.get_floor().commit_time;
    let floor_name = TimeChunk::get_object_name(floor_time);
    let has_expired =
        |error: &_| matches!(error, BucketError::NotFound(name) if *name <= floor_name);
    let mut errors = errors.into_iter().filter(|error| !has_expired(error));
    errors.try_for_each(|error| record_problem(report, error))
}
