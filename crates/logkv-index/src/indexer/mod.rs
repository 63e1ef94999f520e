//! The one node per shard that writes layers and commits manifests.
//!
//! Flushes run in the indexer's own loop. One merge and one image run beside it on background threads,
//! and their results join the next commit, so neither delays a flush.

mod collector;
mod compaction;
mod planner;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use logkv_log::record::iterate_transactions;
use logkv_log::shard::{Generation, IndexSummary, ManifestCommit, SnapshotReference};
use logkv_log::state::ControlState;
use logkv_protocol::{ErrorCode, Result, Timestamp, Txid};
use logkv_runtime::{Instant, Task};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, CreateOutcome, Priority};

pub use self::collector::run_garbage_collector;
use self::compaction::Compaction;
use crate::layer::{FileSink, NewFile, build_delta};
use crate::manifest::{ClosedWindow, Manifest, RunMeta, WindowMeta};
use crate::{IndexContext, ShardIndex};

const INDEX_PREFIX: &str = "index/";
const SNAPSHOT_PREFIX: &str = "snapshots/";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A shard with many siblings still flushes at least this share of the store-wide thresholds.
const MIN_FLUSH_SHARE: f64 = 1.0 / 1024.0;

/// What an indexer needs of the log.
#[async_trait]
pub trait IndexLog: Send + Sync {
    /// Commits a manifest. After `unavailable` the outcome is unknown, and the call may be repeated.
    async fn commit_manifest(&self, commit: ManifestCommit) -> Result<()>;
    /// Returns the control state at one committed position.
    async fn get_control_state(&self) -> Result<ControlState>;
    /// Returns a committed retention floor.
    fn get_floor_txid(&self) -> Txid;
    /// Returns the store's retention.
    fn get_retention(&self) -> Duration;
}

/// Parses `<prefix>/<shard>/<generation>-...`.
fn parse_generation(name: &str) -> Option<Generation> {
    let (shard, file_name) = name.split_once('/')?.1.split_once('/')?;
    shard.parse::<u64>().ok()?;
    file_name.split_once('-')?.0.parse().ok().map(Generation)
}

async fn upload_object(context: &IndexContext, name: &str, bytes: Bytes, priority: Priority) {
    metrics::counter!("logkv_index_bytes_total").increment(bytes.len() as u64);
    let outcome = context.bucket.with_priority(priority).create_until_resolved(name, bytes).await;
    assert_eq!(outcome, CreateOutcome::Created, "{name} has 64 random bits, so it must be new");
}

/// Uploads a layer file, and keeps it in this node's cache.
async fn upload_file(
    context: Arc<IndexContext>,
    NewFile { name, bytes }: NewFile,
    priority: Priority,
) {
    let (object, payload) = (context.cache.get_object(&name, bytes.len() as u64), bytes.clone());
    let insert = context.environment.run_blocking(move || object.insert(&payload));
    futures::join!(upload_object(&context, &name, bytes, priority), insert);
}

type Job = Option<Task<Result<RunMeta, BucketError>>>;

/// One commit that is being prepared.
#[derive(Default)]
struct Edit {
    files: Vec<NewFile>,
    descriptions: Vec<NewFile>,
    flushed_checksum: u64,
    snapshot: Option<SnapshotReference>,
    /// The objects of expired windows.
    expired_names: BTreeSet<String>,
}

struct Indexer {
    shard: Arc<ShardIndex>,
    context: Arc<IndexContext>,
    log: Arc<dyn IndexLog>,
    generation: Generation,
    /// The committed manifest.
    name: Option<String>,
    manifest: Manifest,
    merge: Job,
    image: Job,
    /// The end of the image that is being built. No merge may cross it.
    image_txid: Txid,
    /// When the tail was last empty or flushed.
    flush_instant: Instant,
    /// Objects that a committed manifest dropped, and when they may be deleted.
    deletions: VecDeque<(Instant, Vec<String>)>,
    deletion: Option<Task>,
}

/// Indexes `shard` under `generation` until the future is dropped.
pub async fn run_indexer(shard: Arc<ShardIndex>, generation: Generation, log: Arc<dyn IndexLog>) {
    let context = shard.context.clone();
    loop {
        let name = shard.state.borrow().manifest_name.clone();
        let run = async {
            let manifest =
                shard.read_manifest(name.as_deref()).await.map_err(|error| error.to_string())?;
            let (merge, image, image_txid, deletions, deletion) = Default::default();
            let (shard, context, log) = (shard.clone(), context.clone(), log.clone());
            let flush_instant = context.environment.get_instant();
            let mut indexer = Indexer {
                shard,
                context,
                log,
                generation,
                name,
                manifest,
                merge,
                image,
                image_txid,
                flush_instant,
                deletions,
                deletion,
            };
            loop {
                indexer.run_step().await?;
            }
        };
        let Err::<std::convert::Infallible, String>(error) = run.await;
        tracing::warn!(%shard.id, error, "restarting the indexer");
        context.environment.sleep(RETRY_DELAY).await;
    }
}

impl Indexer {
    async fn run_step(&mut self) -> Result<(), String> {
        let (mut manifest, mut edit) = (self.manifest.clone(), Edit::default());
        self.apply_finished_jobs(&mut manifest, &mut edit).map_err(|error| error.to_string())?;
        self.drop_expired_windows(&mut manifest, &mut edit)
            .await
            .map_err(|error| error.to_string())?;
        self.flush_tail(&mut manifest, &mut edit).await;
        if manifest == self.manifest {
            self.context.environment.sleep(POLL_INTERVAL).await;
        } else {
            self.commit_manifest(manifest, edit).await?;
        }
        self.start_jobs();
        self.start_deletion();
        Ok(())
    }

    fn create_name(&self, prefix: &str) -> String {
        format!(
            "{prefix}{}/{}-{:016x}",
            self.shard.id,
            self.generation.0,
            self.context.environment.get_random_u64()
        )
    }

    async fn flush_tail(&mut self, manifest: &mut Manifest, edit: &mut Edit) {
        let (config, now, applied_txid) = (
            &self.context.config,
            self.context.environment.get_instant(),
            self.shard.get_applied_txid(),
        );
        let (mut slices, mut record_count, mut size_bytes) = (Vec::new(), 0, 0);
        let mut through_txid = manifest.watermark;
        for slice in self
            .shard
            .contents
            .read()
            .tail
            .iterate_slices()
            .filter(|slice| slice.last_txid > manifest.watermark)
        {
            if slice.last_txid > applied_txid {
                break;
            }
            slices.push(slice.bytes.clone());
            (record_count, size_bytes, through_txid) =
                (record_count + slice.record_count, size_bytes + slice.bytes.len(), applied_txid);
        }
        let share = ((self.shard.range.last.0 - self.shard.range.first.0) as f64 / u64::MAX as f64)
            .max(MIN_FLUSH_SHARE);
        let is_large = record_count as f64 >= config.flush_record_count as f64 * share
            || size_bytes as f64 >= config.flush_size_bytes as f64 * share;
        if slices.is_empty() {
            self.flush_instant = now;
        }
        if slices.is_empty() || !(is_large || now - self.flush_instant >= config.flush_interval) {
            return;
        }
        self.flush_instant = now;
        let mut run = RunMeta {
            after_txid: manifest.watermark,
            through_txid,
            flush_count: 1,
            ..RunMeta::default()
        };
        let (context, mut sink) =
            (self.context.clone(), FileSink::new(self.create_name(INDEX_PREFIX)));
        let build = move || {
            let transactions: Vec<_> =
                slices.iter().flat_map(|slice| iterate_transactions(slice).flatten()).collect();
            let checksum =
                transactions.iter().fold(0u64, |sum, view| sum.wrapping_add(view.get_checksum()));
            build_delta(
                transactions,
                context.config.flush_file_size_bytes,
                &context.config,
                &mut run,
                &mut sink,
            );
            (run, sink.files, checksum)
        };
        let (run, files, checksum) = self.context.environment.run_blocking(build).await;
        (manifest.watermark, edit.files, edit.flushed_checksum) = (through_txid, files, checksum);
        manifest.open_window.deltas.push(run);
    }

    fn start_jobs(&mut self) {
        let (window, range, environment) =
            (&self.manifest.open_window, self.shard.range, &self.context.environment);
        let create_compaction = |prefix| {
            Compaction::new(self.context.clone(), range, FileSink::new(self.create_name(prefix)))
        };
        let now = Timestamp::from(environment.get_wall_time());
        let is_image_due = self.image.is_none()
            && planner::is_image_due(
                window,
                range,
                &self.context.config,
                self.log.get_retention(),
                now,
            );
        // A merge that is in flight would replace, and delete, files that the image reads.
        if is_image_due && self.merge.is_none() {
            let job = create_compaction(SNAPSHOT_PREFIX)
                .build_image(window.iterate_runs().cloned().collect());
            (self.image, self.image_txid) =
                (Some(environment.spawn_background_task(job)), self.manifest.watermark);
        }
        // The image reads the deltas below its txid, so they stay as they are until it is done.
        let first_index =
            window.deltas.partition_point(|delta| delta.through_txid <= self.image_txid);
        if self.merge.is_none()
            && let Some(plan) =
                planner::plan_merge(&window.deltas, first_index, &self.context.config)
        {
            let compaction = Compaction::new(
                self.context.clone(),
                range,
                FileSink::new(self.create_name(INDEX_PREFIX)),
            );
            self.merge = Some(environment.spawn_background_task(
                compaction.merge_deltas(window.deltas[plan.deltas].to_vec(), plan.rewrites_sources),
            ));
        }
    }

    /// Applies at most one result, so that a commit either replaces files or closes a window.
    fn apply_finished_jobs(
        &mut self,
        manifest: &mut Manifest,
        edit: &mut Edit,
    ) -> Result<(), BucketError> {
        let take_output = |job: &mut Job| job.as_mut()?.now_or_never().inspect(|_| *job = None);
        let window = &mut manifest.open_window;
        if let Some(merged) = take_output(&mut self.merge).transpose()? {
            let start =
                window.deltas.partition_point(|delta| delta.through_txid <= merged.after_txid);
            let end =
                window.deltas.partition_point(|delta| delta.through_txid <= merged.through_txid);
            window.deltas.splice(start..end, [merged]);
        } else if let Some(image) = take_output(&mut self.image).transpose()? {
            let (snapshot_name, end_txid) =
                (self.create_name(SNAPSHOT_PREFIX) + ".snapshot", image.through_txid);
            edit.descriptions
                .push(NewFile { name: snapshot_name.clone(), bytes: image.encode().into() });
            edit.snapshot = Some(SnapshotReference { name: snapshot_name.clone(), txid: end_txid });
            let deltas = window
                .deltas
                .split_off(window.deltas.partition_point(|delta| delta.through_txid <= end_txid));
            let closed = std::mem::replace(
                window,
                WindowMeta { image, snapshot_name: Some(snapshot_name), deltas },
            );
            let (name, size_bytes) = (
                self.create_name(INDEX_PREFIX) + ".window",
                closed.iterate_runs().map(|run| run.get_size(self.shard.range)).sum(),
            );
            edit.descriptions.push(NewFile { name: name.clone(), bytes: closed.encode().into() });
            manifest.closed_windows.push(ClosedWindow {
                name,
                image_txid: closed.image.through_txid,
                end_txid,
                size_bytes,
            });
        }
        Ok(())
    }

    /// Drops the oldest committed window if the next one's image is at or below the floor.
    async fn drop_expired_windows(
        &self,
        manifest: &mut Manifest,
        edit: &mut Edit,
    ) -> Result<(), BucketError> {
        if self
            .manifest
            .closed_windows
            .first()
            .is_some_and(|window| window.end_txid <= self.log.get_floor_txid())
        {
            let ClosedWindow { name, .. } = manifest.closed_windows.remove(0);
            let window: WindowMeta =
                self.context.bucket.with_priority(Priority::Foreground).get_stored(&name).await?;
            edit.expired_names = window.list_object_names();
            edit.expired_names.insert(name);
        }
        Ok(())
    }

    async fn commit_manifest(&mut self, manifest: Manifest, mut edit: Edit) -> Result<(), String> {
        let name = self.create_name(INDEX_PREFIX) + ".manifest";
        edit.descriptions.push(NewFile { name: name.clone(), bytes: manifest.encode().into() });
        let files = edit
            .files
            .into_iter()
            .map(|file| upload_file(self.context.clone(), file, Priority::Foreground));
        let descriptions = edit.descriptions.iter().map(|file| {
            upload_object(&self.context, &file.name, file.bytes.clone(), Priority::Foreground)
        });
        futures::join!(join_all(files), join_all(descriptions));
        *self.shard.own_manifest.lock() = Some((name.clone(), manifest.clone()));
        let commit = ManifestCommit {
            shard_id: self.shard.id,
            generation: self.generation,
            previous_manifest_name: self.name.clone(),
            manifest_name: name.clone(),
            watermark: manifest.watermark,
            flushed_checksum: edit.flushed_checksum,
            summary: self.summarize_manifest(&manifest),
            snapshot: edit.snapshot.clone(),
        };
        // Until the outcome is known, the uploads may be referenced, so none of them is deleted.
        while let Err(error) = self.log.commit_manifest(commit.clone()).await {
            if error.get_code() != ErrorCode::Unavailable {
                return Err(error.to_string());
            }
            self.context.environment.sleep(POLL_INTERVAL).await;
        }
        let mut names = edit.expired_names;
        names.extend(self.name.replace(name));
        let previous = std::mem::replace(&mut self.manifest, manifest);
        // A closed window keeps the files of the previous open one.
        if edit.snapshot.is_none() {
            let current = self.manifest.open_window.list_object_names();
            names.extend(
                previous
                    .open_window
                    .list_object_names()
                    .into_iter()
                    .filter(|name| !current.contains(name)),
            );
        }
        // Another shard may share the objects of an earlier generation.
        let names =
            names.into_iter().filter(|name| parse_generation(name) == Some(self.generation));
        self.deletions.push_back((
            self.context.environment.get_instant() + self.context.config.deletion_delay,
            names.collect(),
        ));
        Ok(())
    }

    fn summarize_manifest(&self, manifest: &Manifest) -> IndexSummary {
        let (window, range) = (&manifest.open_window, self.shard.range);
        let open_size_bytes: u64 = window.iterate_runs().map(|run| run.get_size(range)).sum();
        let files: Vec<_> =
            window.image.key_files.iter().filter(|file| file.tenants.overlaps(range)).collect();
        // The split goes after the tenant in the middle, unless that tenant reaches to the end.
        let median_hash =
            files.get(files.len().saturating_sub(1) / 2).map(|file| file.tenants.last);
        let last_hash = files.last().map(|file| file.tenants.last.min(range.last));
        IndexSummary {
            unmerged_delta_count: window.deltas.len() as u64,
            live_size_bytes: window.image.get_size(range),
            stored_size_bytes: open_size_bytes
                + manifest.closed_windows.iter().map(|window| window.size_bytes).sum::<u64>(),
            median_hash: median_hash
                .filter(|hash| range.first <= *hash && Some(*hash) < last_hash)
                .map(|hash| logkv_protocol::TenantHash(hash.0 + 1)),
        }
    }

    fn start_deletion(&mut self) {
        let now = self.context.environment.get_instant();
        if self.deletion.as_mut().is_some_and(|task| task.now_or_never().is_none()) {
            return;
        }
        let due =
            std::iter::from_fn(|| self.deletions.pop_front_if(|(instant, _)| *instant <= now));
        let names: Vec<String> = due.flat_map(|(_, names)| names).collect();
        let bucket = self.context.bucket.with_priority(Priority::Background);
        self.deletion = (!names.is_empty()).then(|| {
            self.context.environment.spawn_task(async move {
                while let Err(error) = bucket.delete(&names).await {
                    tracing::warn!(%error, "cannot delete replaced layers");
                    bucket.get_environment().sleep(RETRY_DELAY).await;
                }
            })
        });
    }
}
