//! The task that switches a replica to each new manifest and keeps its current state cached.
//!
//! A warm replica stays warm. It downloads a new flush before it trims the tail, and it keeps reading
//! a compaction's inputs until it has downloaded the output.
//!
//! A cold replica serves what has arrived, and its misses fetch the rest (journal/download-queue.md).

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use logkv_log::shard::ShardState;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::{HashRange, Txid};
use logkv_runtime::{Backoff, Instant};
use logkv_storage::{
    BucketError, CacheQuota, CachedObject, Residency, Urgency, mark_snapshot_as_old,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::partitions::{Contents, Partition};
use super::{ShardIndex, View, Window};
use crate::IndexContext;
use crate::layer::Run;
use crate::memory::FileId;

/// A manifest is switched to after this long even if its files are not cached, to bound the tail. With a short
/// tail, it is twice as long.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(3);
const PREFETCH_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A missing manifest has been replaced, and the feed sends its successor within this time. If none comes, the name is
/// still the current one, and an operator may have restored the object.
const MISSING_MANIFEST_DELAY: Duration = Duration::from_secs(4);
/// How often substitutes are replaced by the files that have arrived.
const SUBSTITUTION_INTERVAL: Duration = Duration::from_millis(200);
/// Substitutes are dropped after this many prefetches that have found no space.
const MAX_IDLE_PASSES: u32 = 25;
/// An idle shard checks this often that its files are still cached and within its quota.
const RESIDENCY_INTERVAL: Duration = Duration::from_secs(10);
/// The files of older closed windows are left to the cache's own eviction.
const MAX_TRACKED_WINDOWS: usize = 8;

/// A snapshot is *old* once it has been below the watermark for this long. Merges and images soon replace the
/// files of a younger one, most of whose reads the current state answers.
const OLD_SNAPSHOT_AGE: Duration = Duration::from_secs(20);

/// The files that an image or a state run has made history, by the txid at which that ends.
type ClosedFiles = VecDeque<(Txid, Vec<Arc<CachedObject>>)>;

/// How a replica pins its files.
struct Pinning {
    quota: CacheQuota,
    /// An unassigned replica closes seconds after its last request, long before a large state has loaded.
    skips_prefetch: AtomicBool,
}

/// What the node tells a replica's loader.
#[derive(Default)]
pub(super) struct LoaderSignals {
    /// An object of a substitute run may have been deleted.
    pub missing_object: Notify,
    has_warm_peer: AtomicBool,
    is_unassigned: AtomicBool,
    peer_changes: Notify,
    start_instant: Instant,
    /// The recent watermarks, each with the time from which the snapshots below it are old.
    watermarks: Mutex<VecDeque<(Instant, Txid)>>,
}

impl LoaderSignals {
    pub fn new(start_instant: Instant) -> Arc<Self> {
        Arc::new(Self { start_instant, ..Self::default() })
    }
}

/// How much of its current state a replica has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LoadProgress {
    /// The bytes that a complete replica pins.
    pub size_bytes: u64,
    /// The part of those that is on the disk or in memory.
    pub cached_bytes: u64,
}

pub(super) async fn run_loader(index: Weak<ShardIndex>, mut states: watch::Receiver<ShardState>) {
    let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
    let (mut closed_files, mut allows_substitutes) = (ClosedFiles::new(), true);
    let create_pinning = |shard: Arc<ShardIndex>| Pinning {
        quota: shard.context.cache.create_quota(),
        skips_prefetch: false.into(),
    };
    let Some(pinning) = index.upgrade().map(create_pinning) else { return };
    let (mut idle_pass_count, mut last_missing_bytes) = (0, 0u64);
    while let Some(shard) = index.upgrade() {
        let (context, range) = (shard.context.clone(), shard.range);
        let state = states.borrow_and_update().clone();
        shard.load_start.lock().get_or_insert(context.environment.get_instant());
        let outcome =
            shard.switch_manifest(&state, allows_substitutes, &pinning, &mut closed_files).await;
        shard.load_start.lock().take_if(|_| outcome.is_ok());
        *shard.last_load.lock() = (state.manifest_name.clone(), outcome.as_ref().err().cloned());
        let (id, signals, is_warm) = (shard.id, shard.loader_signals.clone(), shard.is_warm());
        // The task must not keep the shard alive while it waits.
        drop(shard);
        let view = match outcome {
            Ok(view) => view,
            Err(error) => {
                tracing::warn!(%id, %error, "cannot load the manifest");
                let delay = match error {
                    BucketError::NotFound(_) => MISSING_MANIFEST_DELAY,
                    _ => backoff.take_delay(&context.environment),
                };
                let new_manifest = states.wait_for(|new| new.manifest_name != state.manifest_name);
                drop(context.environment.timeout(delay, new_manifest).await);
                continue;
            }
        };
        backoff.reset();
        let cold_urgency = match signals.has_warm_peer.load(Relaxed) {
            true => Urgency::Replication,
            false => Urgency::Unserved,
        };
        let (environment, window) = (&context.environment, &*view.target_window);
        let count_cached = || {
            iterate_objects_by_priority(window, range).filter(|object| object.is_complete()).count()
        };
        let initial_count = count_cached();
        let missing_bytes = window.runs.iter().map(|run| run.get_missing_size(range)).sum();
        if std::mem::replace(&mut last_missing_bytes, missing_bytes) > missing_bytes
            || !view.has_substitutes()
        {
            idle_pass_count = 0;
        }
        // Prefetches stay queued, so restarting it loses nothing. It returns whether substitutes may remain.
        let warm_up = async {
            if pinning.skips_prefetch.load(Relaxed) {
                environment.sleep(RESIDENCY_INTERVAL).await;
                return true;
            }
            if let Err(error) =
                prefetch_files(&context, window, range, (!is_warm).then_some(cold_urgency)).await
            {
                tracing::warn!(%id, %error, "cannot prefetch the current state");
                if matches!(error, BucketError::Transient(_)) {
                    environment.sleep(PREFETCH_RETRY_DELAY).await;
                    return true;
                }
            }
            // A restart finds the files on the disk.
            for object in
                Vec::from_iter(iterate_objects_by_priority(window, range).filter(|_| !is_warm))
            {
                object.load_into_memory().await;
            }
            if let Some(shard) = index.upgrade() {
                shard.view_signal.send_if_modified(|is_warm| !std::mem::replace(is_warm, true));
            }
            if !view.has_substitutes() {
                environment.sleep(RESIDENCY_INTERVAL).await;
            } else if count_cached() <= initial_count {
                environment.sleep(SUBSTITUTION_INTERVAL).await;
                // The substitutes may take the space of the files that replace them.
                idle_pass_count += 1;
                return idle_pass_count < MAX_IDLE_PASSES;
            }
            true
        };
        let wait_for_file = async {
            environment.sleep(SUBSTITUTION_INTERVAL).await;
            while count_cached() <= initial_count {
                environment.sleep(SUBSTITUTION_INTERVAL).await;
            }
        };
        allows_substitutes = tokio::select! {
            biased;
            () = signals.missing_object.notified() => false,
            // It must queue its downloads even if the next manifest is already committed.
            allows_substitutes = warm_up => allows_substitutes,
            Ok(()) = states.changed() => true,
            () = signals.peer_changes.notified(), if !is_warm => true,
            () = wait_for_file, if view.has_substitutes() => true,
        };
    }
}

/// Caches the pinned files of `window`, and their indexes. Without an `urgency`, they are compactions' outputs.
async fn prefetch_files(
    context: &Arc<IndexContext>,
    window: &Window,
    range: HashRange,
    urgency: Option<Urgency>,
) -> Result<(), BucketError> {
    if !context.config.prefetches_current_state {
        return Ok(());
    }
    let deltas = window.runs.iter().filter(|run| run.meta.flush_count > 0);
    let delta_names: BTreeSet<_> =
        deltas.flat_map(|run| run.iterate_objects(range)).map(|object| object.get_name()).collect();
    let get_urgency =
        |name| if delta_names.contains(name) { Urgency::Merge } else { Urgency::Rewrite };
    let prefetches: Vec<_> = iterate_objects_by_priority(window, range)
        .filter(|object| !object.is_complete() && object.get_residency() == Residency::Pinned)
        .map(|object| {
            object.prefetch_object(urgency.unwrap_or_else(|| get_urgency(object.get_name())))
        })
        .collect();
    let errors = join_all(prefetches).await.into_iter().filter_map(Result::err);
    // A damaged file must not hide one that can still be downloaded.
    errors.max_by_key(|error| matches!(error, BucketError::Transient(_))).map_or(Ok(()), Err)?;
    for run in &window.runs {
        if context.parts.has_capacity() {
            run.load_indexes(range).await?;
        }
    }
    Ok(())
}

/// Returns the key files of the deltas and the image first, and newer runs first.
fn iterate_objects_by_priority(
    window: &Window,
    range: HashRange,
) -> impl Iterator<Item = &Arc<CachedObject>> {
    let runs = |is_state_run| {
        window.runs.iter().rev().filter(move |run| run.meta.is_state_run() == is_state_run)
    };
    let sources =
        runs(false).flat_map(move |run| run.iterate_sources(range)).map(|source| &source.object);
    let state_objects = runs(true).flat_map(move |run| run.iterate_objects(range));
    runs(false)
        .flat_map(move |run| run.iterate_key_objects(range))
        .chain(sources)
        .chain(state_objects)
}

impl ShardIndex {
    /// Records whether another node has a warm replica of the shard. The shards without one are downloaded first.
    pub fn set_warm_peer(&self, has_warm_peer: bool) {
        if self.loader_signals.has_warm_peer.swap(has_warm_peer, Relaxed) != has_warm_peer {
            self.loader_signals.peer_changes.notify_one();
        }
    }

    /// Records whether the shard is assigned to this node, and not only needed by a request.
    pub fn set_assigned(&self, is_assigned: bool) {
        if self.loader_signals.is_unassigned.swap(!is_assigned, Relaxed) == is_assigned {
            self.loader_signals.peer_changes.notify_one();
        }
    }

    /// Returns whether the replica is cold, and probably will not be by the time that a read times out.
    pub fn is_warm_soon(&self) -> bool {
        self.context.environment.get_instant()
            < self.loader_signals.start_instant + AVAILABILITY_TIMEOUT
            && !self.is_warm()
            && self.context.cache.has_state_in_memory()
    }

    /// Lets the misses of the task's read store pieces of history, if `at` is old.
    pub(crate) fn classify_snapshot(&self, at: Txid) {
        let now = self.context.environment.get_instant();
        let watermarks = self.loader_signals.watermarks.lock();
        if watermarks.iter().any(|(instant, watermark)| *instant <= now && at < *watermark) {
            mark_snapshot_as_old();
        }
    }

    fn record_watermark(&self, watermark: Txid) {
        let now = self.context.environment.get_instant();
        let mut watermarks = self.loader_signals.watermarks.lock();
        while watermarks.get(1).is_some_and(|(instant, _)| *instant <= now) {
            watermarks.pop_front();
        }
        if watermarks.back().is_none_or(|(_, last)| *last < watermark) {
            watermarks.push_back((now + OLD_SNAPSHOT_AGE, watermark));
        }
    }

    /// Returns zeros until the first manifest is loaded.
    pub fn measure_load_progress(&self) -> LoadProgress {
        let (view, mut progress) = (self.partitions.get_view(), LoadProgress::default());
        for object in view
            .iter()
            .flat_map(|view| iterate_objects_by_priority(&view.target_window, self.range))
        {
            progress.size_bytes += object.get_size();
            progress.cached_bytes += object.get_cached_size();
        }
        progress
    }

    async fn switch_manifest(
        self: &Arc<Self>,
        state: &ShardState,
        allows_substitutes: bool,
        pinning: &Pinning,
        closed_files: &mut ClosedFiles,
    ) -> Result<Arc<View>, BucketError> {
        let (name, previous) = (state.manifest_name.clone(), self.partitions.get_view());
        if let Some(view) =
            previous.as_ref().filter(|view| view.name == name && !view.has_substitutes())
        {
            self.pin_files(&view.target_window, pinning);
            return Ok(view.clone());
        }
        let manifest = self.read_manifest(state).await?;
        let mut view = View::open(&self.context, name, manifest, previous.as_deref());
        self.pin_files(&view.target_window, pinning);
        if let Some(previous) = previous.as_ref().filter(|_| allows_substitutes && self.is_warm()) {
            view.open_window =
                Arc::new(view.target_window.substitute_runs(&previous.open_window, self.range));
            let is_flush =
                |run: &&Arc<Run>| run.meta.through_txid > previous.manifest.get_watermark();
            let runs = view.open_window.runs.iter().filter(is_flush).cloned().collect();
            let is_new = |run: &&Arc<Run>| {
                previous.open_window.runs.iter().all(|old| !Arc::ptr_eq(old, run))
            };
            let new_runs = view.open_window.runs.iter().filter(is_new).cloned().collect();
            let prefetch = async {
                prefetch_files(&self.context, &Window::new(runs), self.range, Some(Urgency::Flush))
                    .await?;
                prefetch_files(&self.context, &Window::new(new_runs), self.range, None).await
            };
            // A failure is left to the reads that need the file, which report it.
            let (environment, mut prefetch) = (&self.context.environment, std::pin::pin!(prefetch));
            if environment.timeout(PREFETCH_TIMEOUT, &mut prefetch).await.is_err()
                && !self.has_full_flushed_tail()
            {
                drop(environment.timeout(PREFETCH_TIMEOUT, prefetch).await);
            }
        }
        let view = Arc::new(view);
        self.partitions.set_view(&view);
        self.record_watermark(view.manifest.get_watermark());
        self.update_state_lag(Some(&view.open_window));
        self.view_signal.send_modify(|_| {});
        let obsolete = previous.map(|previous| self.release_files(&previous, &view, closed_files));
        let (shard, watermark) = (self.clone(), view.manifest.get_watermark());
        let clean_up = move || {
            for partition in shard.partitions.iterate_partitions() {
                shard.trim_tail(partition, watermark);
            }
            for object in obsolete.unwrap_or_default() {
                object.set_residency(Residency::Obsolete);
                shard.context.parts.remove_file(FileId::from_name(object.get_name()));
            }
            shard.context.cache.evict_objects();
        };
        self.context.environment.run_blocking(clean_up).await;
        self.trim_key_files(&view.open_window).await;
        Ok(view)
    }

    /// Leaves in memory only the keys of the tenants that this replica is asked for, if rows need the rest.
    async fn trim_key_files(&self, window: &Window) {
        if !self.context.parts.is_memory_scarce() {
            return;
        }
        let Some(range) = self.partitions.take_read_range() else { return };
        for run in &window.runs {
            run.trim_key_files(range).await;
        }
    }

    fn iterate_current_objects<'a>(
        &self,
        view: &'a View,
    ) -> impl Iterator<Item = &'a Arc<CachedObject>> + use<'a> {
        let range = self.range;
        view.iterate_current_runs().flat_map(move |run| run.iterate_objects(range))
    }

    /// Pins the first files of `window`, up to the replica's share of the cache.
    fn pin_files(&self, window: &Window, pinning: &Pinning) {
        let objects = || iterate_objects_by_priority(window, self.range);
        let quota_bytes =
            pinning.quota.request_bytes(objects().map(|object| object.get_size()).sum());
        let skips_prefetch = self.loader_signals.is_unassigned.load(Relaxed)
            && !self.is_warm()
            && !self.context.cache.has_state_in_memory();
        pinning.skips_prefetch.store(skips_prefetch, Relaxed);
        self.context.update_state_location(window.runs[0].meta.is_state_run());
        let mut size_bytes = 0;
        for object in objects() {
            size_bytes += object.get_size();
            let is_pinned = size_bytes <= quota_bytes
                && !skips_prefetch
                && self.context.config.prefetches_current_state;
            object.set_shard_id(Some(self.id.0));
            object.set_residency(if is_pinned { Residency::Pinned } else { Residency::Current });
        }
    }

    /// Lets the cache evict the files that left the current state, and returns those that no read
    /// needs any more.
    fn release_files(
        &self,
        previous: &View,
        view: &View,
        closed_files: &mut ClosedFiles,
    ) -> Vec<Arc<CachedObject>> {
        let mut seen: BTreeSet<_> = self.iterate_current_objects(view).map(Arc::as_ptr).collect();
        let (mut closed, mut obsolete, state_txid) =
            (Vec::new(), Vec::new(), view.manifest.get_state_txid());
        for run in previous.iterate_current_runs() {
            let objects =
                run.iterate_objects(self.range).filter(|object| seen.insert(Arc::as_ptr(object)));
            let is_closed = run.meta.through_txid <= state_txid && !run.meta.is_state_run();
            if is_closed { &mut closed } else { &mut obsolete }.extend(objects.cloned());
        }
        closed.iter().chain(&obsolete).for_each(|object| object.set_shard_id(None));
        closed.iter().for_each(|object| object.set_residency(Residency::History));
        closed_files.extend((!closed.is_empty()).then_some((state_txid, closed)));
        let merged = self.list_merged_history(previous, view);
        if !merged.is_empty() {
            let addresses: BTreeSet<_> = merged.iter().map(Arc::as_ptr).collect();
            for (_, objects) in closed_files.iter_mut() {
                objects.retain(|object| !addresses.contains(&Arc::as_ptr(object)));
            }
            obsolete.extend(merged);
        }
        let oldest_txid = view.manifest.get_oldest_txid();
        while let Some((_, objects)) = closed_files.pop_front_if(|(end, _)| *end <= oldest_txid) {
            obsolete.extend(objects);
        }
        closed_files.drain(..closed_files.len().saturating_sub(MAX_TRACKED_WINDOWS));
        obsolete
    }

    /// Returns the files of history that a merge has replaced. They would take the disk from older history.
    fn list_merged_history(&self, previous: &View, view: &View) -> Vec<Arc<CachedObject>> {
        let (runs, range) = (view.target_window.get_history(), self.range);
        let (image_txid, state_txid) =
            (view.manifest.get_image_txid(), view.manifest.get_state_txid());
        let is_merged = |run: &&Arc<Run>| {
            image_txid <= run.meta.after_txid
                && run.meta.through_txid <= state_txid
                && runs.iter().all(|other| other.meta != run.meta)
        };
        // A merge may be committed with the state run above it, whose inputs then stay as substitutes.
        let substitutes = previous.open_window.runs.iter().filter(|run| run.meta.flush_count > 0);
        let inputs =
            previous.target_window.get_history()[1..].iter().chain(substitutes).filter(is_merged);
        let mut objects =
            Vec::from_iter(inputs.flat_map(|run| run.iterate_objects(range)).cloned());
        if !objects.is_empty() {
            let kept_runs = runs.iter().chain(view.iterate_current_runs());
            let kept_objects = kept_runs.flat_map(|run| run.iterate_objects(range));
            let addresses: BTreeSet<_> = kept_objects.map(Arc::as_ptr).collect();
            objects.retain(|object| !addresses.contains(&Arc::as_ptr(object)));
        }
        objects
    }

    /// Removes the tail up to `watermark`, a slice at a time so that readers run in between. Blocks.
    fn trim_tail(&self, partition: &Partition, watermark: Txid) {
        let list_hashes = |contents: &Contents| {
            let slices = contents.tail.iterate_slices(Txid::ZERO, watermark);
            slices.flat_map(|slice| slice.key_hashes.iter().copied()).collect()
        };
        let hashes: Vec<u64> =
            partition.read_if_indexed().as_deref().map(list_hashes).unwrap_or_default();
        self.renew_rows(partition, &hashes, watermark);
        let pop_slice = || partition.write_unindexed().tail.pop_flushed_slice(watermark);
        // Each is freed after the lock is released.
        std::iter::from_fn(pop_slice).for_each(drop);
    }
}
