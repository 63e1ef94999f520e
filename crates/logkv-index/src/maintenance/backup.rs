//! Copies a running store, as of one position of its log (journal/tenant-operations.md).
//!
//! Objects are immutable, but the cluster deletes them. So each *round* reads the newest state, and copies
//! what that needs and the destination lacks. A round that finds nothing deleted is the last. If
//! layers keep being replaced before they are copied, the copy gets its own, built from its log. No process
//! opens the copy until it is verified; see [`super::backup_runs`].
//!
//! An operator may complete the copy of an earlier run and start it while this one is paused. Layers and
//! segments beyond a seal do no harm there. Claims, manifests and time chunks do, and so are ordered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::audit::RetainedLog;
use logkv_log::format::{
    BOUNDARY_PREFIX, CHECKPOINT_PREFIX, CLAIM_PREFIX, EpochClaim, Position, SEAL, Segment,
    SegmentHeader, StoreDescriptor, TIME_INDEX_PREFIX, is_log_object,
};
use logkv_log::reader::SEGMENT_SIZE_HINT_BYTES;
use logkv_log::shard::{ShardId, ShardState};
use logkv_log::state::{Checkpoint, TimeChunk};
use logkv_storage::envelope::Stored;
use logkv_storage::{
    BucketClient, BucketError, CreateOutcome, ObjectInfo, Priority, TransferWindow,
};
use parking_lot::Mutex;
use serde::Serialize;

use super::backup_runs::BackupRun;
use super::digests::verify_values;
use super::rebuild::{iterate_snapshots, rebuild_copied_shards};
use super::verify::CONCURRENT_SHARDS;
use super::{Progress, verify_store};
use crate::IndexContext;
use crate::indexer::{LayerWriter, ManifestEdit};
use crate::layer::Run;
use crate::manifest::{ClosedWindow, Manifest, RunMeta};

const MAX_ROUNDS: u64 = 50;
/// The rounds that need the source's own layers. The second shows whether a missing one is lost.
const LAYER_COPY_ROUNDS: u64 = 2;
const CONCURRENT_COPY_COUNT: usize = 512;

/// The result of [`back_up_store`].
#[derive(Debug, Default, Serialize)]
pub struct BackupReport {
    /// The copy holds the log up to this txid, inclusive.
    pub txid: u64,
    /// The objects that this run has copied.
    pub object_count: u64,
    /// Their bytes.
    pub size_bytes: u64,
    /// Above 1 if the cluster deleted objects before they were copied.
    pub round_count: u64,
}

/// The shards whose layers were not copied. See [`rebuild_copied_shards`].
type IncompleteShards = BTreeMap<ShardId, Option<Manifest>>;

struct Backup<'a> {
    source: &'a BucketClient,
    destination: &'a BucketClient,
    /// Whether an earlier run has left objects in `destination`.
    is_resumed: bool,
    /// Counts each object as at least a full segment, and so also limits the requests.
    window: TransferWindow,
    /// Except for segments. A window or a list of them is here only with all that it references.
    copied_names: Mutex<BTreeSet<String>>,
    /// The manifests that this round has read, by name. They are stored after its segments.
    manifests: Mutex<BTreeMap<String, Bytes>>,
    /// The objects that this round needed and did not find.
    missing_names: Mutex<BTreeSet<String>>,
    report: Mutex<BackupReport>,
    progress: Progress<'a>,
}

/// Copies the store in `source` to the bucket of `copy`, which is empty or holds an incomplete copy of it, and
/// verifies the copy.
pub async fn back_up_store(
    source: &BucketClient,
    copy: &Arc<IndexContext>,
    progress: Progress<'_>,
) -> Result<BackupReport, BucketError> {
    let (store, descriptor, ()) = futures::try_join!(
        StoreDescriptor::read(source),
        source.get(StoreDescriptor::OBJECT_NAME, 0),
        StoreDescriptor::require_complete(source),
    )?;
    let (destination, log) = (&copy.bucket, RetainedLog::new(source.clone(), store.store_id));
    let mut run = BackupRun::start(destination, &log, store.store_id).await?;
    let (copied_names, manifests, missing_names, report) = Default::default();
    let backup = Backup {
        source,
        destination,
        is_resumed: run.is_resumed(),
        window: TransferWindow::with_minimum_size(source.get_environment()),
        copied_names,
        manifests,
        missing_names,
        report,
        progress,
    };
    loop {
        let (mut state, shards) = backup.run_rounds(&log, &mut run).await?;
        let complete_indexes = async {
            if !shards.is_empty() {
                let log =
                    RetainedLog::new(destination.with_priority(Priority::CatchUp), store.store_id);
                rebuild_copied_shards(copy, log, &mut state.control, shards, progress).await?;
            }
            drop_damaged_state_runs(copy, &mut state.control.shards).await
        };
        tokio::select! {
            biased;
            error = destination.wait_for_refused_upload() => return Err(error),
            outcome = complete_indexes => outcome?,
        }
        if !run.confirm_ownership().await? {
            continue;
        }
        replace_checkpoints(destination, &state).await?;
        create_object(destination, StoreDescriptor::OBJECT_NAME, descriptor.clone()).await?;
        let verification = verify_copy(copy, &state, progress).await;
        // The objects of a later run fail the verification.
        if run.confirm_ownership().await? {
            verification?;
            let txid = state.head.last_txid.0;
            if run.complete_copy(txid).await? {
                return Ok(BackupReport { txid, ..backup.report.into_inner() });
            }
        }
    }
}

/// Gives each of the copy's `shards` whose state runs are incomplete or corrupt a manifest without them.
async fn drop_damaged_state_runs(
    copy: &Arc<IndexContext>,
    shards: &mut [ShardState],
) -> Result<(), BucketError> {
    let check_shard = async |shard: &mut ShardState| {
        let name = shard.manifest_name.as_deref();
        let (manifest, damage) = Manifest::read_intact_parts(&copy.bucket, name, None).await?;
        let verify_run = async |meta| verify_values(&Run::open(copy, meta), shard.range).await;
        let checks: Vec<_> = manifest.state_runs.iter().map(verify_run).collect();
        let Some(error) = damage.or(try_join_all(checks).await.err()) else { return Ok(()) };
        if error.get_damaged_name().is_none() {
            return Err(error);
        }
        tracing::warn!(%shard.id, %error, "the copy omits the state runs");
        let writer = LayerWriter::new(copy, shard.id, shard.range, shard.generation);
        let commit =
            ManifestEdit::new(&writer, manifest.omit_state_runs()).prepare_commit(None).await;
        (shard.manifest_name, shard.summary) = (Some(commit.manifest_name), commit.summary);
        Ok(())
    };
    let checks: Vec<_> = shards.iter_mut().map(check_shard).collect();
    stream::iter(checks).buffer_unordered(CONCURRENT_SHARDS).try_collect().await
}

/// Stores `state`, and deletes the checkpoints of earlier runs.
async fn replace_checkpoints(bucket: &BucketClient, state: &Checkpoint) -> Result<(), BucketError> {
    for prefix in [CHECKPOINT_PREFIX, BOUNDARY_PREFIX] {
        let name = state.head.end.get_descending_name(prefix);
        bucket.create(&name, state.encode().into()).await?;
        bucket.delete(&bucket.list_names(prefix, &name, is_log_object).await?).await?;
    }
    Ok(())
}

/// Fails unless the copy is intact, and its log ends exactly where that of `state` does.
async fn verify_copy(
    copy: &Arc<IndexContext>,
    state: &Checkpoint,
    progress: Progress<'_>,
) -> Result<(), BucketError> {
    let mut problems = verify_store(copy, progress).await?.problems;
    if problems.is_empty() {
        let actual = RetainedLog::open(copy.bucket.clone()).await?.read_state().await?.head;
        if actual == state.head {
            return Ok(());
        }
        problems.push(format!("its log ends at {actual:?}; expected {:?}", state.head));
    }
    Err(BucketError::Refused(format!("the copy is damaged: {}", problems.join("; "))))
}

/// No run replaces an object of the copy, so a corrupt one would fail every later run too.
fn verify_log_object(name: &str, bytes: &Bytes) -> Result<(), BucketError> {
    if Position::parse_object_name(name).is_some() {
        Segment::verify_bytes(SegmentHeader::parse(name, bytes)?.into(), bytes.clone())?;
    } else if name.starts_with(CLAIM_PREFIX) {
        EpochClaim::decode(name, bytes)?;
    } else if name.starts_with(TIME_INDEX_PREFIX) {
        TimeChunk::decode(name, bytes)?;
    }
    Ok(())
}

async fn create_object(bucket: &BucketClient, name: &str, bytes: Bytes) -> Result<(), BucketError> {
    match bucket.create(name, bytes).await? {
        CreateOutcome::Created => Ok(()),
        CreateOutcome::Occupied(_) => Err(BucketError::Refused(format!(
            "the destination holds {name} of another store; expected an empty root"
        ))),
    }
}

/// Returns the size of each of the log's objects under `prefix`, by name, up to `last_name`.
async fn list_log_objects(
    bucket: &BucketClient,
    prefix: &str,
    last_name: &str,
) -> Result<BTreeMap<String, u64>, BucketError> {
    let objects = bucket.list_while(prefix, "", |object| *object.name <= *last_name).await?;
    let objects = objects.into_iter().filter(|object| is_log_object(&object.name));
    Ok(objects.map(|object| (object.name, object.size_bytes)).collect())
}

impl Backup<'_> {
    /// Returns the state whose objects are all in the destination, apart from the layers of some shards.
    async fn run_rounds(
        &self,
        log: &RetainedLog,
        run: &mut BackupRun<'_>,
    ) -> Result<(Checkpoint, IncompleteShards), BucketError> {
        let (mut known_state, mut copied_end, mut previous_names) =
            (None, Position::default(), BTreeSet::new());
        for round_count in 1..=MAX_ROUNDS {
            self.report.lock().round_count = round_count;
            // The sequencer may replace the checkpoint while it is being read.
            known_state = self.record_absence(log.update_state(known_state.take()).await)?;
            if !run.confirm_ownership().await? {
                continue;
            }
            if let Some(state) = known_state.as_ref().map(|state| state.create_checkpoint()) {
                // Manifests are deleted within seconds, so the log does not compete with them.
                let copy_index = async |shard: &ShardState| {
                    let outcome = self.copy_index(shard, round_count > LAYER_COPY_ROUNDS).await;
                    self.record_absence(outcome)
                };
                let shards = try_join_all(state.control.shards.iter().map(copy_index)).await?;
                self.record_absence(self.copy_log(log, run, &state, &mut copied_end).await)?;
                let manifests = std::mem::take(&mut *self.manifests.lock());
                if self.missing_names.lock().is_empty() {
                    self.store_manifests(manifests).await?;
                    return Ok((state, shards.into_iter().flatten().flatten().collect()));
                }
            }
            let names = std::mem::take(&mut *self.missing_names.lock());
            // This state was read after the object was gone, and still needs it.
            if let Some(name) = names.intersection(&previous_names).next() {
                return Err(BucketError::NotFound(name.clone()));
            }
            previous_names = names;
        }
        Err(BucketError::Transient(format!(
            "the cluster deleted objects before they were copied, in each of {MAX_ROUNDS} rounds"
        )))
    }

    /// Turns a missing object into `None`, and into the need for another round.
    fn record_absence<T>(&self, outcome: Result<T, BucketError>) -> Result<Option<T>, BucketError> {
        if let Err(BucketError::NotFound(name)) = outcome {
            self.missing_names.lock().insert(name);
            return Ok(None);
        }
        outcome.map(Some)
    }

    /// Copies the index of `shard`. If a part is gone and `may_rebuild`, it copies what a rebuild needs
    /// instead, and returns the entry of [`IncompleteShards`].
    async fn copy_index(
        &self,
        shard: &ShardState,
        may_rebuild: bool,
    ) -> Result<Option<(ShardId, Option<Manifest>)>, BucketError> {
        let Some(name) = &shard.manifest_name else { return Ok(None) };
        let mut usable_manifest = None;
        let copy_manifest = async {
            let (manifest, description) = futures::join!(
                Manifest::read_intact_parts(self.source, Some(name), None),
                self.source.get(name, 0)
            );
            let (manifest, _) = manifest?;
            let (open_window, state_runs) = futures::join!(
                self.copy_runs(manifest.open_window.iterate_runs().collect()),
                self.copy_runs(manifest.state_runs.iter().collect())
            );
            // The copy drops those that are incomplete.
            state_runs.or_else(|error| error.get_damaged_name().map(drop).ok_or(error))?;
            self.copy_run(&manifest.open_window.image).await?;
            // Newest first, because the oldest may expire meanwhile.
            for closed in manifest.closed_windows.iter().rev() {
                self.copy_closed_window(closed).await?;
            }
            usable_manifest = Some(manifest);
            self.manifests.lock().insert(name.clone(), description?);
            open_window
        };
        match copy_manifest.await {
            Err(BucketError::NotFound(_)) if may_rebuild => {}
            outcome => return outcome.map(|()| None),
        }
        if usable_manifest.is_none() {
            for snapshot in iterate_snapshots(shard) {
                self.copy_run(&*RunMeta::read(self.source, &snapshot.name).await?).await?;
            }
        }
        Ok(Some((shard.id, usable_manifest)))
    }

    async fn store_manifests(&self, manifests: BTreeMap<String, Bytes>) -> Result<(), BucketError> {
        let destination = &self.destination.with_priority(Priority::Foreground);
        let uploads = stream::iter(manifests).map(|(name, bytes)| async move {
            let size_bytes = bytes.len() as u64;
            create_object(destination, &name, bytes).await.map(|()| self.record_copy(size_bytes))
        });
        uploads.buffer_unordered(CONCURRENT_COPY_COUNT).try_collect().await
    }

    async fn copy_closed_window(&self, closed: &ClosedWindow) -> Result<(), BucketError> {
        if self.copied_names.lock().contains(&closed.name) {
            return Ok(());
        }
        if closed.level == 0 {
            self.copy_runs(closed.read_window(self.source).await?.iterate_runs().collect()).await?;
        } else {
            for entry in closed.read_list(self.source).await?.iter().rev() {
                Box::pin(self.copy_closed_window(entry)).await?;
            }
        }
        self.copy_once(&closed.name, 0).await
    }

    /// A run that a merge has replaced does not stop the others, which later rounds need too.
    async fn copy_runs(&self, runs: Vec<&Arc<RunMeta>>) -> Result<(), BucketError> {
        let copies = runs.into_iter().map(|run| self.copy_run(run));
        futures::future::join_all(copies).await.into_iter().collect()
    }

    async fn copy_run(&self, run: &RunMeta) -> Result<(), BucketError> {
        let files = run.iterate_files().map(|(_, object)| (&object.name, object.size_bytes));
        self.copy_all(files.chain(run.description_name.iter().map(|name| (name, 0)))).await
    }

    /// Copies the claims, the time index, and the segments from `copied_end` on, which it advances.
    async fn copy_log(
        &self,
        log: &RetainedLog,
        run: &BackupRun<'_>,
        state: &Checkpoint,
        copied_end: &mut Position,
    ) -> Result<(), BucketError> {
        self.copy_claims(run, state).await?;
        // Before the oldest chunk expires, unless the destination can become a store meanwhile.
        if !run.is_resumed() {
            self.copy_time_index(log, state).await?;
        }
        let copy_segment = async |position: Position| {
            self.copy_object(position.get_object_name(), 0).await.map(|()| position.get_next())
        };
        let positions = stream::iter(log.list_retained_positions(state, *copied_end).await?);
        let mut ends = positions.map(copy_segment).buffered(CONCURRENT_COPY_COUNT);
        while let Some(end) = ends.try_next().await? {
            *copied_end = end;
        }
        if run.is_resumed() {
            // A sequencer that starts on the copy after this check finds the whole log of `state`.
            run.require_incomplete().await?;
            self.copy_time_index(log, state).await?;
        }
        Ok(())
    }

    /// A resumed run creates the missing claims in order, so that the first claim of the copy's own sequencer
    /// stops it before it has written to a later epoch.
    async fn copy_claims(
        &self,
        run: &BackupRun<'_>,
        state: &Checkpoint,
    ) -> Result<(), BucketError> {
        let last_name = EpochClaim::get_object_name(state.head.end.epoch);
        let names = list_log_objects(self.source, CLAIM_PREFIX, &last_name).await?;
        if !run.is_resumed() {
            return self.copy_all(names.iter().map(|(name, size_bytes)| (name, *size_bytes))).await;
        }
        let copied_names = list_log_objects(self.destination, CLAIM_PREFIX, &last_name).await?;
        run.require_incomplete().await?;
        for name in names.into_keys().filter(|name| !copied_names.contains_key(name)) {
            self.transfer_object(name, 0).await?;
        }
        Ok(())
    }

    async fn copy_time_index(
        &self,
        log: &RetainedLog,
        state: &Checkpoint,
    ) -> Result<(), BucketError> {
        let last_name = TimeChunk::get_object_name(state.head.commit_time);
        let chunks = list_log_objects(self.source, TIME_INDEX_PREFIX, &last_name).await?;
        self.copy_all(chunks.iter().map(|(name, size_bytes)| (name, *size_bytes))).await?;
        // A listing omits a chunk that is lost, or that has expired since `state`.
        log.find_time_index_damage(state).await?.into_iter().next().map_or(Ok(()), Err)
    }

    async fn copy_all(
        &self,
        objects: impl Iterator<Item = (&String, u64)>,
    ) -> Result<(), BucketError> {
        let copies =
            stream::iter(objects).map(|(name, size_bytes)| self.copy_once(name, size_bytes));
        copies.buffer_unordered(CONCURRENT_COPY_COUNT).try_collect().await
    }

    async fn copy_once(&self, name: &str, size_bytes: u64) -> Result<(), BucketError> {
        if !self.copied_names.lock().contains(name) {
            self.copy_object(name.into(), size_bytes).await?;
            self.copied_names.lock().insert(name.into());
        }
        Ok(())
    }

    async fn copy_object(&self, name: String, size_bytes: u64) -> Result<(), BucketError> {
        let size_bytes = size_bytes.max(SEGMENT_SIZE_HINT_BYTES);
        let transfer = async {
            // A seal is not the source's object, and fails the transfer.
            let is_copy = |object: ObjectInfo| object.size_bytes != SEAL.len() as u64;
            if self.is_resumed && self.destination.head(&name).await.is_ok_and(is_copy) {
                return Ok(());
            }
            self.transfer_object(name, size_bytes).await
        };
        self.window.run_transfer(size_bytes as usize, transfer).await
    }

    async fn transfer_object(&self, name: String, size_bytes: u64) -> Result<(), BucketError> {
        // The highest priority would duplicate each slow transfer, on a link that is already full.
        let [source, destination] = [self.source, self.destination]
            .map(|bucket| bucket.with_priority(Priority::Foreground));
        let copy = self.source.get_environment().spawn_task(async move {
            let bytes = source.get(&name, size_bytes).await?;
            verify_log_object(&name, &bytes)?;
            create_object(&destination, &name, bytes.clone()).await.map(|()| bytes.len() as u64)
        });
        copy.await.map(|size_bytes| self.record_copy(size_bytes))
    }

    fn record_copy(&self, size_bytes: u64) {
        let mut report = self.report.lock();
        report.object_count += 1;
        report.size_bytes += size_bytes;
        (self.progress)("objects", report.object_count, report.object_count);
    }
}
