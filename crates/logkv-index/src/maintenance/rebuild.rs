//! Recreating every shard's layers and manifest from its snapshots and the retained log.
//!
//! The snapshots become the images, and the log between them becomes the deltas. The new manifest ends
//! at the shard's watermark and is committed under the shard's generation, like a compaction's. If the
//! shard's indexer has committed meanwhile, the sequencer refuses it, and the next round catches up.
//! Each snapshot is first compared with the log, and a new one replaces the first that differs and all later ones.
//! After a commit with an unknown outcome, the next round starts the shard again with new layers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{join_all, try_join_all};
use logkv_log::audit::RetainedLog;
use logkv_log::format::{Position, Segment};
use logkv_log::shard::{ManifestCommit, ShardId, ShardState, SnapshotReference};
use logkv_log::state::{Checkpoint, ControlState, TimeChunk};
use logkv_protocol::{Error, ErrorCode, Result, Timestamp, Txid};
use logkv_storage::{BucketError, Priority};
use serde::Serialize;

use super::Progress;
use super::digests::verify_image;
use crate::indexer::{Jobs, LayerWriter, ManifestEdit, commit_until_resolved};
use crate::manifest::{Manifest, RunMeta, WindowMeta};
use crate::shard::ReadError;
use crate::{IndexContext, IndexLog};

const MAX_ROUNDS: usize = 30;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the memory of a batch of segments that are almost empty.
const MAX_SEGMENTS_PER_BATCH: usize = 20_000;

/// The result of [`rebuild_index`].
#[derive(Debug, Default, Serialize)]
pub struct RebuildReport {
    /// The shards that got a new manifest.
    pub shard_count: u64,
    /// The segments that were read.
    pub segment_count: u64,
    /// Their bytes.
    pub log_size_bytes: u64,
}

struct ShardRebuild {
    writer: LayerWriter,
    /// What the manifest must reach.
    state: ShardState,
    manifest: Manifest,
    /// The snapshots that are images of `manifest`, or were before they expired.
    snapshot_names: BTreeSet<String>,
    /// No earlier segment has a transaction above the manifest's watermark.
    next_position: Position,
    /// The image that takes the place of the shard's snapshots from its txid on.
    replacement: Option<SnapshotReference>,
}

/// What a rebuild does about the contents of snapshots.
#[derive(Clone, Copy, PartialEq)]
enum SnapshotPolicy {
    /// A copy keeps its source's.
    Trust,
    Replace,
}

/// Returns the snapshots that end a window. Release 0.4 could commit several at one txid, of which the last stays.
pub fn iterate_snapshots(state: &ShardState) -> impl Iterator<Item = &SnapshotReference> {
    let groups = state.snapshots.chunk_by(|a, b| a.get_txid() == b.get_txid());
    groups.flat_map(|group| &group[group.len() - 1].snapshot)
}

impl ShardRebuild {
    /// Starts at the shard's oldest snapshot, which covers all of its deleted segments.
    async fn start(
        context: &Arc<IndexContext>,
        state: &ShardState,
        policy: SnapshotPolicy,
    ) -> Result<Self, BucketError> {
        let (mut manifest, mut snapshot_names) = (Manifest::default(), BTreeSet::new());
        if let Some(base) = state.snapshots.first().and_then(|coverage| coverage.snapshot.as_ref())
        {
            manifest.open_window.image = RunMeta::read(&context.bucket, &base.name).await?;
            if policy != SnapshotPolicy::Trust {
                verify_image(context, &manifest.open_window.image, None, state.range).await?;
            }
            snapshot_names.insert(base.name.clone());
        }
        Ok(Self::new(context, state, manifest, snapshot_names))
    }

    /// Continues `manifest`, which is the shard's in `checkpoint` without its newest runs.
    async fn continue_manifest(
        context: &Arc<IndexContext>,
        checkpoint: &Checkpoint,
        state: &ShardState,
        manifest: Manifest,
    ) -> Result<Self, BucketError> {
        let watermark = manifest.get_watermark();
        let mut times = checkpoint.times.clone();
        let floor_time = checkpoint.control.get_floor().commit_time;
        let next_position = loop {
            let first = times.get_first_entry();
            if watermark == state.watermark || first.last_txid <= watermark {
                break times.find_by_txid(watermark).unwrap_or_default().position;
            } else if first.commit_time <= floor_time {
                break Position::default();
            }
            times = TimeChunk::read(&context.bucket, Timestamp(first.commit_time.0 - 1)).await?;
        };
        let snapshot_names =
            iterate_snapshots(state).map(|snapshot| snapshot.name.clone()).collect();
        Ok(Self { next_position, ..Self::new(context, state, manifest, snapshot_names) })
    }

    fn new(
        context: &Arc<IndexContext>,
        state: &ShardState,
        manifest: Manifest,
        snapshot_names: BTreeSet<String>,
    ) -> Self {
        let ShardState { id: shard_id, range, generation, .. } = *state;
        Self {
            writer: LayerWriter::new(context, shard_id, range, generation),
            state: state.clone(),
            manifest,
            snapshot_names,
            next_position: Position::default(),
            replacement: None,
        }
    }

    /// Returns whether the work so far can be extended to `state`.
    fn can_reach(&self, state: &ShardState) -> bool {
        let watermark = self.manifest.get_watermark();
        let base = state.snapshots.first().and_then(|coverage| coverage.snapshot.as_ref());
        let is_usable = |snapshot: &SnapshotReference| {
            snapshot.txid >= watermark || self.snapshot_names.contains(&snapshot.name)
        };
        let has_snapshots = match &self.replacement {
            Some(replacement) => base.is_none_or(|base| base.txid <= replacement.txid),
            None => iterate_snapshots(state).all(is_usable),
        };
        // The objects of an ended generation may have been collected.
        state.generation == self.writer.generation
            && base.is_none_or(|base| base.txid <= watermark)
            && has_snapshots
    }

    /// Extends the manifest by `segments`, which hold the rest of the log up to `end_txid`.
    async fn add_segments(
        &mut self,
        segments: &[Segment],
        end_txid: Txid,
        floor_txid: Txid,
        policy: SnapshotPolicy,
    ) -> Result<(), BucketError> {
        let (bucket, end_txid) = (&self.writer.context.bucket, end_txid.min(self.state.watermark));
        let mut edit = ManifestEdit::new(&self.writer, self.manifest.clone());
        for snapshot in iterate_snapshots(&self.state) {
            if self.replacement.is_none()
                && snapshot.txid <= end_txid
                && self.snapshot_names.insert(snapshot.name.clone())
            {
                extend_window(&self.writer, &mut edit, segments, snapshot.txid).await?;
                let window = &edit.manifest.open_window;
                let image = load_image(&self.writer, window, snapshot, policy).await?;
                let name = image.description_name.clone().filter(|name| *name != snapshot.name);
                self.replacement = name.map(|name| SnapshotReference { name, txid: snapshot.txid });
                edit.close_window(image);
                edit.group_closed_windows(floor_txid);
            }
        }
        extend_window(&self.writer, &mut edit, segments, end_txid).await?;
        edit.upload_objects().await?;
        let consumed =
            segments.iter().rfind(|segment| segment.header.get_link().last_txid <= end_txid);
        let next_position = consumed.map(|segment| segment.header.position.get_next());
        self.next_position = self.next_position.max(next_position.unwrap_or_default());
        self.manifest = edit.manifest;
        // The rest are a copy's layers from its source, which its retained and its later bases may reference.
        edit.dropped_names.retain(|name| self.writer.has_created(name));
        bucket.delete(&edit.dropped_names).await
    }

    /// Drops the windows before the shard's oldest snapshot, whose images its indexer may have deleted.
    async fn drop_expired_windows(&mut self) -> Result<(), BucketError> {
        let base = self.state.snapshots.first().and_then(|coverage| coverage.snapshot.as_ref());
        let base_txid = base.map_or(Txid::ZERO, |snapshot| snapshot.txid);
        loop {
            let mut edit = ManifestEdit::new(&self.writer, self.manifest.clone());
            edit.drop_expired_window(base_txid).await?;
            if edit.manifest == self.manifest {
                return Ok(());
            }
            // The dropped objects include snapshots, so they are left to the collector.
            self.manifest = edit.manifest;
        }
    }

    async fn commit_manifest(&self, log: &dyn IndexLog) -> Result<()> {
        let mut edit = ManifestEdit::new(&self.writer, self.manifest.clone());
        let commit = edit.prepare_commit(self.state.manifest_name.clone()).await;
        let snapshot = self.replacement.clone();
        let commit = ManifestCommit { snapshot, ..commit.map_err(convert_bucket_error)? };
        let outcome = commit_until_resolved(&self.writer.context, log, commit).await;
        outcome
            .inspect_err(|error| tracing::debug!(%self.state.id, %error, "the shard has changed"))
    }
}

/// Returns the image that ends `window`: that of `snapshot`, or else its replacement.
async fn load_image(
    writer: &LayerWriter,
    window: &WindowMeta,
    snapshot: &SnapshotReference,
    policy: SnapshotPolicy,
) -> Result<Arc<RunMeta>, BucketError> {
    let read_image = async {
        let image = RunMeta::read(&writer.context.bucket, &snapshot.name).await?;
        if policy != SnapshotPolicy::Trust {
            verify_image(&writer.context, &image, Some(window), writer.range).await?;
        }
        Ok(image)
    };
    match (read_image.await, policy) {
        (Err(error @ BucketError::Corrupt { .. }), SnapshotPolicy::Replace) => {
            tracing::warn!(%writer.shard_id, %error, "replacing a snapshot and all later ones");
            Jobs::new(writer).build_image(window).await
        }
        (outcome, _) => outcome,
    }
}

/// Adds a delta that ends at `through_txid`, unless the manifest reaches it, and runs the due merges.
async fn extend_window(
    writer: &LayerWriter,
    edit: &mut ManifestEdit<'_>,
    segments: &[Segment],
    through_txid: Txid,
) -> Result<(), BucketError> {
    let watermark = edit.manifest.get_watermark();
    if through_txid <= watermark {
        return Ok(());
    }
    let is_included = |segment: &&Segment| {
        (watermark.0 + 1..=through_txid.0).contains(&segment.header.get_link().last_txid.0)
    };
    let slices = segments.iter().filter(is_included).map(|segment| segment.get_slice(writer.range));
    let time = writer.context.environment.get_wall_time().into();
    edit.add_flush(slices.collect(), through_txid, time).await;
    edit.upload_objects().await?;
    Jobs::new(writer).finish_merges(edit).await
}

struct Rebuild<'a> {
    context: &'a Arc<IndexContext>,
    retained_log: RetainedLog,
    policy: SnapshotPolicy,
    pending: BTreeMap<ShardId, ShardRebuild>,
    finished: BTreeSet<ShardId>,
    report: RebuildReport,
    progress: Progress<'a>,
}

impl Rebuild<'_> {
    fn list_unfinished_shards<'a>(&self, control: &'a ControlState) -> Vec<&'a ShardState> {
        let indexed = control.shards.iter().filter(|state| state.manifest_name.is_some());
        indexed.filter(|state| !self.finished.contains(&state.id)).collect()
    }

    /// Brings every unfinished shard's manifest to its watermark in `control`.
    async fn build_manifests(&mut self, control: &ControlState) -> Result<(), BucketError> {
        let mut previous = std::mem::take(&mut self.pending);
        for state in self.list_unfinished_shards(control) {
            let shard = match previous.remove(&state.id).filter(|shard| shard.can_reach(state)) {
                Some(shard) => ShardRebuild { state: state.clone(), ..shard },
                None => ShardRebuild::start(self.context, state, self.policy).await?,
            };
            self.pending.insert(state.id, shard);
        }
        let lagging = || {
            self.pending
                .values()
                .filter(|shard| shard.manifest.get_watermark() < shard.state.watermark)
        };
        let end_txid = lagging().map(|shard| shard.state.watermark).max().unwrap_or_default();
        let mut batch = Vec::new();
        if let Some(start) = lagging().map(|shard| shard.next_position).min() {
            batch =
                self.read_log(start.max(control.get_retained_start()), end_txid, control).await?;
        }
        self.add_batch(&batch, Txid::MAX, control).await?;
        for shard in self.pending.values_mut() {
            shard.drop_expired_windows().await?;
        }
        Ok(())
    }

    /// Indexes the log from `start` to `end_txid` in batches, and returns the last, incomplete one.
    async fn read_log(
        &mut self,
        start: Position,
        end_txid: Txid,
        control: &ControlState,
    ) -> Result<Vec<Segment>, BucketError> {
        let end = self.retained_log.find_end(start).await?;
        let mut segments = self.retained_log.read_segments(start, end).await?;
        let (mut batch, mut size_bytes) = (Vec::new(), 0);
        let mut last_txid = control.get_deletion_boundary().unwrap_or_default().last_txid;
        while last_txid < end_txid {
            let Some(segment) = segments.try_next().await? else {
                return Err(BucketError::NotFound(end.get_object_name()));
            };
            (last_txid, size_bytes) =
                (segment.header.get_link().last_txid, size_bytes + segment.bytes.len() as u64);
            self.report.segment_count += 1;
            self.report.log_size_bytes += segment.bytes.len() as u64;
            (self.progress)("txids", last_txid.0.min(end_txid.0), end_txid.0);
            batch.push(segment);
            if size_bytes >= self.context.config.flush_size_bytes / 2
                || batch.len() == MAX_SEGMENTS_PER_BATCH
            {
                self.add_batch(&std::mem::take(&mut batch), last_txid, control).await?;
                size_bytes = 0;
            }
        }
        Ok(batch)
    }

    async fn add_batch(
        &mut self,
        segments: &[Segment],
        end_txid: Txid,
        control: &ControlState,
    ) -> Result<(), BucketError> {
        let floor_txid = control.get_floor().last_txid;
        let additions: Vec<_> = self
            .pending
            .values_mut()
            .map(|shard| shard.add_segments(segments, end_txid, floor_txid, self.policy))
            .collect();
        // A failure leaves the others half done, so none of them is continued.
        try_join_all(additions).await.inspect_err(|_| self.pending.clear())?;
        self.context.cache.evict_objects();
        Ok(())
    }

    async fn commit_manifests(&mut self, log: &dyn IndexLog) {
        let commits: Vec<_> =
            self.pending.values().map(|shard| shard.commit_manifest(log)).collect();
        let outcomes = join_all(commits).await;
        for ((id, shard), outcome) in std::mem::take(&mut self.pending).into_iter().zip(outcomes) {
            match outcome.map_err(|error| error.get_code()) {
                Ok(()) => self.finished.extend([id]),
                // Its layers may belong to the indexer, which references and deletes them.
                Err(ErrorCode::OutcomeUnknown) => {}
                Err(_) => self.pending.extend([(id, shard)]),
            }
        }
    }
}

/// Replaces every shard's index, and archives the time index again. It reads nothing under `index/`.
pub async fn rebuild_index(
    context: &Arc<IndexContext>,
    log: &dyn IndexLog,
    progress: Progress<'_>,
) -> Result<RebuildReport> {
    // An indexer takes the new layers for leaks, and a renewal of its generation would discard them.
    let send_reports = async {
        loop {
            log.report_rebuild().await;
            context.environment.sleep(REPORT_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        outcome = send_reports => outcome,
        // An indexer repeats such an upload for as long as it takes.
        error = context.bucket.wait_for_refused_upload() => Err(convert_bucket_error(error)),
        outcome = run_rounds(context, log, progress) => outcome,
    }
}

/// Builds the layers of a copy's shards from its own log, and puts their manifests into `checkpoint`.
///
/// `manifests` has each shard to rebuild, with the part of its manifest that the copy holds. Without that, the
/// copy holds the shard's snapshots.
pub async fn rebuild_copied_shards(
    context: &Arc<IndexContext>,
    retained_log: RetainedLog,
    checkpoint: &mut Checkpoint,
    mut manifests: BTreeMap<ShardId, Option<Manifest>>,
    progress: Progress<'_>,
) -> Result<(), BucketError> {
    let (pending, finished, report) = Default::default();
    let policy = SnapshotPolicy::Trust;
    let mut rebuild =
        Rebuild { context, retained_log, policy, pending, finished, report, progress };
    for state in &checkpoint.control.shards {
        match manifests.remove(&state.id) {
            None => rebuild.finished.extend([state.id]),
            Some(None) => {}
            Some(Some(manifest)) => {
                let shard = ShardRebuild::continue_manifest(context, checkpoint, state, manifest);
                rebuild.pending.insert(state.id, shard.await?);
            }
        }
    }
    let control = &mut checkpoint.control;
    rebuild.build_manifests(control).await?;
    for state in &mut control.shards {
        if let Some(shard) = rebuild.pending.remove(&state.id) {
            let commit =
                ManifestEdit::new(&shard.writer, shard.manifest).prepare_commit(None).await?;
            (state.manifest_name, state.summary) = (Some(commit.manifest_name), commit.summary);
        }
    }
    Ok(())
}

async fn run_rounds(
    context: &Arc<IndexContext>,
    log: &dyn IndexLog,
    progress: Progress<'_>,
) -> Result<RebuildReport> {
    let retained_log = RetainedLog::open(context.bucket.with_priority(Priority::CatchUp))
        .await
        .map_err(convert_bucket_error)?;
    let (pending, finished, report) = Default::default();
    let policy = SnapshotPolicy::Replace;
    let mut rebuild =
        Rebuild { context, retained_log, policy, pending, finished, report, progress };
    let (mut previous_error, mut has_time_index, mut unfinished_count) = (None, false, 0);
    for _ in 0..MAX_ROUNDS {
        let control = log.get_control_state().await?;
        let round = async {
            if !has_time_index {
                rebuild
                    .retained_log
                    .restore_time_index(&rebuild.retained_log.read_state().await?)
                    .await?;
                has_time_index = true;
            }
            rebuild.build_manifests(&control).await
        };
        match round.await {
            Ok(()) => rebuild.commit_manifests(log).await,
            // The object may have expired since `control`, in which case the next round skips it.
            Err(error @ BucketError::NotFound(_)) if previous_error.as_ref() != Some(&error) => {
                previous_error = Some(error);
                continue;
            }
            Err(error) => return Err(convert_bucket_error(error)),
        }
        unfinished_count = rebuild.list_unfinished_shards(&control).len();
        if unfinished_count == 0 {
            return Ok(RebuildReport {
                shard_count: rebuild.finished.len() as u64,
                ..rebuild.report
            });
        }
    }
    Err(Error::unavailable(format!(
        "{unfinished_count} shards changed before their new index was committed, in each of {MAX_ROUNDS} rounds; \
         reduce the writes or stop the compute nodes, and run the command again"
    )))
}

/// Keeps the whole message, since the caller is an operator with access to the bucket.
fn convert_bucket_error(error: BucketError) -> Error {
    let message = error.to_string();
    Error::new(Error::from(ReadError::from(error)).get_code(), message)
}
