//! One replica's index: the tail and the manifest.

mod bucket_monitor;
mod dead_ranges;
mod hot_keys;
mod large_tenant;
mod loader;
mod partitions;
mod progress;
mod row_maintenance;
mod state_damage;
mod state_lag;
mod substitutes;
mod tail;
mod view;

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use logkv_log::shard::{ShardId, ShardState};
use logkv_protocol::{Error, HashRange, Result, Tenant, Txid};
use logkv_runtime::{Instant, Task};
use logkv_storage::{BucketError, Priority, Residency};
use parking_lot::{Mutex, RwLockReadGuard};
use tokio::sync::watch;

pub(crate) use self::bucket_monitor::BucketMonitor;
pub(crate) use self::dead_ranges::{DeadRange, LiveSpan};
pub use self::hot_keys::{HotKey, HotKeyList};
pub use self::loader::LoadProgress;
use self::partitions::{Contents, Partitions};
use self::progress::FeedProgress;
pub(crate) use self::state_lag::{OVERDUE_LAG, StateLagTable, measure_state_lag};
pub(crate) use self::tail::{TailSize, VisibleVersion};
pub(crate) use self::view::{ReadError, View, Window};
use crate::IndexContext;
use crate::indexer::CompactedSizes;
use crate::indexer::planner::is_tail_full;
use crate::manifest::Manifest;
use crate::memory::{LeafTenant, RowKey};

/// How long a read that found an object missing waits for the manifest that replaced it.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Ends the retries of a read whose object is missing from every manifest of a busy shard.
const MAX_READ_ATTEMPTS: usize = 4;

/// The index of one shard on one node. Its write methods mirror [`logkv_log::shard::ShardSink`], and
/// panic if a call breaks that contract.
pub struct ShardIndex {
    pub(crate) context: Arc<IndexContext>,
    /// For the tasks that a read starts.
    pub(crate) handle: Weak<Self>,
    pub(crate) id: ShardId,
    pub(crate) range: HashRange,
    pub(crate) partitions: Partitions,
    /// The newest committed state.
    pub(crate) state: watch::Sender<ShardState>,
    /// Changes with the view. The value is whether its current state is cached.
    view_signal: watch::Sender<bool>,
    /// The manifest of the last attempt to load one, and why that failed.
    last_load: Mutex<(Option<String>, Option<BucketError>)>,
    /// Since when the loader has been trying to load a manifest, while it is.
    load_start: Mutex<Option<Instant>>,
    /// The manifest that this node's indexer is committing, which saves reading it back.
    pub(crate) own_manifest: Mutex<Option<(String, Manifest)>>,
    /// The last file of a state run that a read found missing or corrupt.
    pub(crate) damaged_state_name: Mutex<Option<String>>,
    /// Those of the last image or base that this node's indexer has built.
    pub(crate) compacted_sizes: Arc<Mutex<Option<CompactedSizes>>>,
    loader_signals: Arc<loader::LoaderSignals>,
    /// Held by the one scan that extends an unfinished dead range, whose work the others then skip.
    pub(crate) dead_range_lock: tokio::sync::Mutex<()>,
    /// See [`RowKey`].
    seed: u64,
    progress: FeedProgress,
    loader: OnceLock<Task>,
}

impl ShardIndex {
    /// Creates an index whose tail starts above `state.watermark`, and starts loading its manifest.
    pub fn new(context: Arc<IndexContext>, state: &ShardState) -> Arc<Self> {
        let seed = context.environment.get_random_u64();

        let index = Arc::new_cyclic(|handle| Self {
            handle: handle.clone(),
            partitions: Partitions::new(state.range, seed),
            loader_signals: loader::LoaderSignals::new(context.environment.get_instant()),
            dead_range_lock: tokio::sync::Mutex::default(),
            seed,
            id: state.id,
            range: state.range,
            state: watch::Sender::new(state.clone()),
            view_signal: watch::Sender::new(false),
            last_load: Mutex::default(),
            load_start: Mutex::default(),
            own_manifest: Mutex::default(),
            damaged_state_name: Mutex::default(),
            compacted_sizes: Arc::default(),
            progress: FeedProgress::new(state.watermark),
            loader: OnceLock::new(),
            context,
        });
        let loader = loader::run_loader(Arc::downgrade(&index), index.state.subscribe());
        index.loader.get_or_init(|| index.context.environment.spawn_task(loader));
        index
    }

    /// Returns the shard's tenants.
    pub fn get_range(&self) -> HashRange {
        self.range
    }

    /// Returns the highest txid that reads may name.
    pub fn get_applied_txid(&self) -> Txid {
        self.progress.get_applied_txid()
    }

    /// Returns whether the current state is on the local disk, as far as the cache has capacity.
    pub fn is_warm(&self) -> bool {
        *self.view_signal.borrow()
    }

    /// Returns the manifest that reads use or cannot load. Once the log has replaced it, its objects
    /// may be deleted.
    pub fn get_manifest_name(&self) -> Option<String> {
        self.last_load.lock().0.clone()
    }

    /// Returns since when the replica has been waiting for a manifest, if it is.
    pub fn get_load_start(&self) -> Option<Instant> {
        *self.load_start.lock()
    }

    /// Returns the records and the bytes of the tail that the committed manifest would replace.
    pub fn measure_flushed_tail(&self) -> (u64, u64) {
        let watermark = self.state.borrow().watermark;
        let size = self.partitions.measure_slices(Txid::ZERO, watermark);
        (size.record_count, size.size_bytes)
    }

    /// Returns whether that part of the tail is as large as a whole flush.
    pub fn has_full_flushed_tail(&self) -> bool {
        let (record_count, size_bytes) = self.measure_flushed_tail();
        is_tail_full(record_count, size_bytes, self.range, &self.context.config)
    }

    /// Returns an upper bound on the key bytes that the tail above the committed watermark copies into its index.
    pub fn measure_tail_keys(&self) -> u64 {
        let watermark = self.state.borrow().watermark;
        self.partitions.measure_slices(watermark, Txid::MAX).key_bytes
    }

    /// Indexes a verified slice.
    pub fn append_slice(&self, slice: Bytes) {
        let after_txid = self.progress.get_end_txid();
        // Release 0.4 could commit a watermark inside a segment, without any of that segment's transactions.
        let may_overlap = after_txid == self.progress.start_txid;
        let last_txid = self.partitions.append_slice(&slice, after_txid, may_overlap);
        self.progress.record_slice(last_txid);
        self.record_changes(&slice);
    }

    /// Makes the transactions up to `txid` readable.
    pub fn commit_through(&self, txid: Txid) {
        self.progress.commit_through(txid);
    }

    /// Like [`Self::commit_through`], but `txid` may be below an earlier one.
    pub fn mark_durable(&self, txid: Txid) {
        self.progress.mark_durable(txid);
    }

    /// Removes the transactions above the applied txid.
    pub fn discard_uncommitted(&self) {
        self.progress.discard_uncommitted();
        for partition in self.partitions.iterate_partitions() {
            partition.write_unindexed().tail.discard_after(self.get_applied_txid());
        }
    }

    /// Starts switching to the manifest of `state`, unless its watermark is lower. A deposed sequencer
    /// may send such a state, and the tail does not reach back to it.
    pub fn update_state(&self, state: &ShardState) {
        let (watermark, applied_txid) = (state.watermark, self.get_applied_txid());
        assert_eq!(state.id, self.id, "the state must be of this shard");
        assert!(
            watermark <= applied_txid,
            "the watermark is {watermark}; expected at most {applied_txid}"
        );
        if watermark >= self.state.borrow().watermark {
            self.state.send_replace(state.clone());
            self.progress.trim_segment_ends(watermark);
        }
    }

    /// Returns the lowest txid at which a flush that has the transaction `txid` may end.
    pub(crate) fn find_segment_end(&self, txid: Txid) -> Option<Txid> {
        self.progress.find_segment_end(txid)
    }

    /// Locks the partition of `tenant` for a get or a scan.
    pub(crate) fn read_partition(
        &self,
        tenant: Tenant<'_>,
    ) -> impl Future<Output = RwLockReadGuard<'_, Contents>> {
        self.partitions.get_partition(tenant.hash).wait_for_read(&self.context.environment)
    }

    pub(crate) fn create_row_key<'a>(&self, tenant: Tenant<'a>, key: &'a [u8]) -> RowKey<'a> {
        RowKey::new(self.seed, tenant, key)
    }

    pub(crate) fn create_leaf_tenant<'a>(&self, tenant: Tenant<'a>) -> LeafTenant<'a> {
        LeafTenant::new(self.seed, tenant)
    }

    /// Runs `read`, again with each new manifest while it finds an object missing: the old manifest's
    /// objects may have been deleted.
    pub(crate) async fn retry_read<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        match read().await {
            Ok(output) => Ok(output),
            Err(error) => Box::pin(self.retry_failed_read(error, read)).await,
        }
    }

    /// Called when an object is missing, since the bucket does not keep those of substitutes.
    fn discard_substitutes(&self) {
        if self.partitions.get_view().is_some_and(|view| view.has_substitutes()) {
            self.loader_signals.missing_object.notify_one();
        }
    }

    async fn retry_failed_read<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        error: ReadError,
        read: impl Fn() -> F,
    ) -> Result<T> {
        match self.bypass_state_damage(Err(error), &read).await {
            Err(error) if error.is_retryable() => {}
            outcome => return Ok(outcome?),
        }
        let mut views = self.view_signal.subscribe();
        for _ in 0..MAX_READ_ATTEMPTS {
            let error = match self.bypass_state_damage(read().await, &read).await {
                Err(error) if error.is_retryable() => error,
                outcome => return Ok(outcome?),
            };
            self.discard_substitutes();
            if self.context.environment.timeout(MANIFEST_TIMEOUT, views.changed()).await.is_ok() {
                continue;
            }
            if let Some(load_error) = self.last_load.lock().1.clone() {
                return Err(ReadError::Bucket(load_error).into());
            }
            let name = self.partitions.get_view().map(|view| view.name.clone());
            if name.as_ref() == Some(&self.state.borrow().manifest_name) {
                return Err(error.into());
            }
        }
        // An object is missing only if the manifest that the read used is still the view's.
        views.mark_unchanged();
        let has_substitutes = self.partitions.get_view().is_some_and(|view| view.has_substitutes());
        match self.bypass_state_damage(read().await, &read).await {
            Err(error)
                if error.is_retryable()
                    && (has_substitutes || views.has_changed().unwrap_or(true)) =>
            {
                Err(Error::unavailable(
                    "compactions replaced the layers during each attempt at the read",
                ))
            }
            outcome => Ok(outcome?),
        }
    }

    /// Reads the manifest of `state`, unless this node has it already.
    pub(crate) async fn read_manifest(&self, state: &ShardState) -> Result<Manifest, BucketError> {
        let name = state.manifest_name.as_deref();
        let own =
            self.own_manifest.lock().clone().filter(|(own_name, _)| Some(&**own_name) == name);
        let view = self.partitions.get_view();
        match (own, view) {
            (Some((_, manifest)), _) => Ok(manifest),
            (_, Some(view)) if view.name.as_deref() == name => Ok(view.manifest.clone()),
            (_, view) => {
                let bucket = self.context.bucket.with_priority(Priority::Flush);
                let read = Manifest::read_committed(
                    &bucket,
                    state,
                    view.as_ref().map(|view| &view.manifest),
                    true,
                );
                self.context.monitor_request(read).await
            }
        }
    }
}

impl Drop for ShardIndex {
    fn drop(&mut self) {
        self.update_state_lag(None);
        let view = self.partitions.get_view();
        let runs = view.iter().flat_map(|view| view.iterate_current_runs());
        runs.flat_map(|run| run.iterate_objects(self.range))
            .for_each(|object| object.set_residency(Residency::History));
    }
}
