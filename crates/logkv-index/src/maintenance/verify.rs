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

use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::audit::RetainedLog;
use logkv_log::format::{Position, Segment, find_bucket_defect};
use logkv_log::shard::{ShardId, ShardState};
use logkv_log::state::{Checkpoint, TimeChunk};
use logkv_protocol::{HashRange, Txid};
use logkv_storage::{BucketError, Priority};
use serde::Serialize;

use super::digests::{compute_state_digest, verify_delta, verify_values};
use super::{Progress, find_lost_segment_if_listable};
use crate::IndexContext;
use crate::layer::Run;
use crate::manifest::{Manifest, RunMeta, WindowMeta};

pub(super) const CONCURRENT_SHARDS: usize = 16;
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
    state: ShardState,
    /// The sum of the checksums of each intact delta's transactions, by its txid range.
    deltas: BTreeMap<(Txid, Txid), u64>,
    /// The txid of each intact image.
    images: BTreeSet<Txid>,
    /// The description of each intact state run.
    state_run_names: BTreeSet<Option<String>>,
    errors: Vec<BucketError>,
    /// The errors of the round before.
    previous_errors: Vec<BucketError>,
    /// Those of `errors` that concern a state run or a delta of the open window, which may be replaced at any time.
    open_delta_errors: Vec<BucketError>,
    skipped_delta_count: u64,
}

impl ShardAudit {
    fn new(context: &Arc<IndexContext>, state: &ShardState) -> Self {
        let (deltas, images, errors, previous_errors) = Default::default();
        Self {
            context: context.clone(),
            state: state.clone(),
            deltas,
            images,
            state_run_names: BTreeSet::new(),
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
        let mut closed_windows = manifest.list_closed_windows(&bucket).await?;
        closed_windows.retain(|closed| closed.level == 0);
        closed_windows.sort_unstable_by_key(|closed| closed.image_txid);
        let mut snapshots: Vec<_> =
            self.state.snapshots.iter().flat_map(|coverage| coverage.snapshot.clone()).collect();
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
        for delta in window.deltas.iter().rev() {
            let txids = (delta.after_txid, delta.through_txid);
            if !self.deltas.contains_key(&txids) {
                match verify_delta(&Run::open(&self.context, delta), self.state.range).await {
                    Ok(checksum_sum) => self.deltas.extend([(txids, checksum_sum)]),
                    Err(error) => {
                        self.open_delta_errors.extend(is_open.then(|| error.clone()));
                        self.errors.push(error);
                    }
                }
            }
        }
        if window.image.description_name.is_some()
            && !self.images.contains(&window.image.through_txid)
        {
            match self.verify_snapshot(&window.image, previous).await {
                Ok(()) => self.images.extend([window.image.through_txid]),
                Err(error) => self.errors.push(error),
            }
        }
        self.context.cache.evict_objects();
    }

    async fn verify_state_runs(&mut self, manifest: &Manifest) {
        for (index, run) in manifest.state_runs.iter().enumerate() {
            if !self.state_run_names.contains(&run.description_name)
                && let Err(error) = self.verify_state_run(manifest, index).await
            {
                self.open_delta_errors.push(error.clone());
                return self.errors.push(error);
            }
            self.state_run_names.insert(run.description_name.clone());
        }
    }

    async fn verify_state_run(&self, manifest: &Manifest, index: usize) -> Result<(), BucketError> {
        let (meta, range) = (&manifest.state_runs[index], self.state.range);
        let open_run = |meta| Run::open(&self.context, meta);
        let runs: Vec<_> = manifest.state_runs[..=index].iter().map(open_run).collect();
        verify_values(&runs[index], range).await?;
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
        let (name, range) =
            (image.description_name.as_deref().unwrap_or_default(), self.state.range);
        if RunMeta::read(&self.context.bucket, name).await? != *image {
            return Err(BucketError::corrupt(name, "it differs from the image in the manifest"));
        }
        let run = [Run::open(&self.context, image)];
        verify_values(&run[0], range).await?;
        let Some(previous) = previous else { return Ok(()) };
        let inputs: Vec<_> =
            previous.iterate_runs().map(|meta| Run::open(&self.context, meta)).collect();
        if compute_state_digest(&inputs, range).await? != compute_state_digest(&run, range).await? {
            return Err(BucketError::corrupt(
                name,
                "it differs from the state at the end of the previous window",
            ));
        }
        Ok(())
    }
}

/// The sums of the log's checksums in one shard's range, at the txids where its deltas start and end.
struct RunningSums {
    range: HashRange,
    total: u64,
    /// `None` until the pass has reached the txid.
    marks: BTreeMap<Txid, Option<u64>>,
}

impl RunningSums {
    fn new(audit: &ShardAudit) -> Self {
        let txids = audit.deltas.keys().flat_map(|(after, through)| [*after, *through]);
        Self { range: audit.state.range, total: 0, marks: txids.map(|txid| (txid, None)).collect() }
    }

    fn add_segment(&mut self, Segment { header, .. }: &Segment) {
        self.set_mark(header.previous.last_txid);
        let checksums = header.iterate_entries(self.range).map(|entry| entry.checksum);
        self.total = checksums.fold(self.total, u64::wrapping_add);
        self.set_mark(header.get_link().last_txid);
    }

    fn set_mark(&mut self, txid: Txid) {
        self.marks.entry(txid).and_modify(|mark| *mark = Some(self.total));
    }

    fn find_sum(&self, (after, through): (Txid, Txid)) -> Option<u64> {
        Some(self.marks[&through]?.wrapping_sub(self.marks[&after]?))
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
    let log = RetainedLog::open(context.bucket.with_priority(Priority::CatchUp)).await?;
    let mut report = VerifyReport::default();
    match find_bucket_defect(&context.bucket).await {
        Err(error @ (BucketError::Refused(_) | BucketError::Full(_))) => {
            tracing::warn!(%error, "cannot test the bucket")
        }
        outcome => {
            report.is_create_tested = true;
            report.problems.extend(outcome?);
        }
    }
    log.find_corrupt_metadata()
        .await?
        .into_iter()
        .try_for_each(|error| record_problem(&mut report, error))?;
    if let Some(error) = find_lost_segment_if_listable(&context.bucket).await.unwrap_or_else(Some) {
        record_problem(&mut report, error)?;
    }
    let (audits, state) = match audit_shards(context, &log, progress).await {
        Ok(outcome) => outcome,
        Err(error) => return record_problem(&mut report, error).map(|()| report),
    };
    if let Err(error) = verify_time_index(&log, &state, &mut report).await {
        record_problem(&mut report, error)?;
    }
    if let Err(error) = log.require_deletion_checkpoint(&state).await {
        record_problem(&mut report, error)?;
    }
    let mut sums: Vec<_> = audits.values().map(RunningSums::new).collect();
    if let Err(error) = verify_log(&log, &state, &mut sums, &mut report, progress).await {
        record_problem(&mut report, error)?;
    }
    for (audit, sums) in audits.into_values().zip(sums) {
        report.image_count += audit.images.len() as u64;
        report.delta_count += audit.deltas.len() as u64;
        report.skipped_delta_count += audit.skipped_delta_count;
        for (txids @ (after, through), checksum_sum) in audit.deltas {
            match sums.find_sum(txids) {
                Some(expected) if expected != checksum_sum => report.problems.push(format!(
                    "shard {}'s delta for txids ({after}, {through}] differs from the log",
                    audit.state.id
                )),
                expected => report.compared_delta_count += u64::from(expected.is_some()),
            }
        }
        audit.errors.into_iter().try_for_each(|error| record_problem(&mut report, error))?;
    }
    Ok(report)
}

/// Returns each shard's findings, and a state that is at least as new as all of them.
async fn audit_shards(
    context: &Arc<IndexContext>,
    log: &RetainedLog,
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
                let audit =
                    audits.remove(&shard.id).unwrap_or_else(|| ShardAudit::new(context, shard));
                pending.push(ShardAudit { state: shard.clone(), ..audit });
            }
        }
        if pending.is_empty() {
            return Ok((audits, state));
        }
        if round_count == MAX_ROUNDS_WITH_SKIPS {
            break;
        }
        let start_round = |audit: ShardAudit| context.environment.spawn_task(audit.run_round());
        let mut rounds = stream::iter(pending).map(start_round).buffer_unordered(CONCURRENT_SHARDS);
        while let Some(audit) = rounds.next().await {
            audits.insert(audit.state.id, audit);
            progress("shards", audits.len() as u64, state.control.shards.len() as u64);
        }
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

/// Reads the log up to the head of `state`, and starts again further on if its start is deleted.
async fn verify_log(
    log: &RetainedLog,
    state: &Checkpoint,
    sums: &mut [RunningSums],
    report: &mut VerifyReport,
    progress: Progress<'_>,
) -> Result<(), BucketError> {
    let (mut start, mut last_link) = (state.get_deletion_end(), None);
    loop {
        let pass = async {
            let mut segments = log.read_segments(start, state.head.end).await?;
            while let Some(segment) = segments.try_next().await? {
                sums.iter_mut().for_each(|sums| sums.add_segment(&segment));
                report.segment_count += 1;
                report.log_size_bytes += segment.bytes.len() as u64;
                report.verified_txid = last_link.insert(segment.header.get_link()).last_txid.0;
                progress("txids", report.verified_txid, state.head.last_txid.0);
            }
            Ok(())
        };
        let Err(error) = pass.await else { break };
        let BucketError::NotFound(name) = &error else { return Err(error) };
        start = log.read_state().await?.get_deletion_end();
        if Position::parse_object_name(name).is_none_or(|position| position >= start) {
            return Err(error);
        }
        sums.iter_mut().flat_map(|sums| sums.marks.values_mut()).for_each(|mark| *mark = None);
        last_link = None;
    }
    if let Some(link) = last_link.filter(|link| *link != state.head) {
        let cause = format!("the log ends with {link:?}; its checkpoint expects {:?}", state.head);
        return Err(BucketError::corrupt(&state.head.end.epoch.get_log_prefix(), cause));
    }
    report.verified_txid = state.head.last_txid.0;
    Ok(())
}
