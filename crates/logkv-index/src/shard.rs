//! One replica's index: the tail, the manifest, and the task that switches manifests.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::shard::{ShardId, ShardState};
use logkv_protocol::{Error, HashRange, Result, Txid};
use logkv_runtime::{Backoff, Task};
use logkv_storage::{BucketError, Priority};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use tokio::sync::watch;

use crate::IndexContext;
use crate::manifest::Manifest;
use crate::tail::Tail;
use crate::view::{ReadError, View};

const CONCURRENT_PREFETCHES: usize = 8;
/// A manifest is switched to after this long even if its files are not cached, to bound the tail.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a read that found an object missing waits for the manifest that replaced it.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(3);
const TENANTS_TRIMMED_PER_LOCK: usize = 32;

/// Invariant: the tail holds every appended transaction above the view's watermark.
pub(crate) struct Contents {
    pub tail: Tail,
    /// `None` until the first manifest is loaded.
    pub view: Option<Arc<View>>,
}

impl Contents {
    pub fn get_view(&self) -> Result<Arc<View>, ReadError> {
        self.view.clone().ok_or(ReadError::NotLoaded)
    }
}

/// The index of one shard on one node. Its write methods mirror [`logkv_log::shard::ShardSink`].
pub struct ShardIndex {
    pub(crate) context: Arc<IndexContext>,
    pub(crate) id: ShardId,
    pub(crate) range: HashRange,
    pub(crate) contents: RwLock<Contents>,
    /// The newest committed state.
    pub(crate) state: watch::Sender<ShardState>,
    /// Changes with the view. The value is whether its current state is cached.
    view_signal: watch::Sender<bool>,
    /// The manifest of the last attempt to load one, and why that failed.
    last_load: Mutex<(Option<String>, Option<BucketError>)>,
    /// The manifest that this node's indexer is committing, which saves reading it back.
    pub(crate) own_manifest: Mutex<Option<(String, Manifest)>>,
    applied_txid: AtomicU64,
    loader: OnceLock<Task>,
}

impl ShardIndex {
    /// Creates an index whose tail starts above `state.watermark`, and starts loading its manifest.
    pub fn new(context: Arc<IndexContext>, state: &ShardState) -> Arc<Self> {
        let index = Arc::new(Self {
            contents: RwLock::new(Contents { tail: Tail::new(&context.environment), view: None }),
            id: state.id,
            range: state.range,
            state: watch::Sender::new(state.clone()),
            view_signal: watch::Sender::new(false),
            last_load: Mutex::default(),
            own_manifest: Mutex::default(),
            applied_txid: state.watermark.0.into(),
            loader: OnceLock::new(),
            context,
        });
        let loader = run_loader(Arc::downgrade(&index), index.state.subscribe());
        index.loader.get_or_init(|| index.context.environment.spawn_task(loader));
        index
    }

    /// Returns the shard's tenants.
    pub fn get_range(&self) -> HashRange {
        self.range
    }

    /// Returns the highest txid that reads may name.
    pub fn get_applied_txid(&self) -> Txid {
        Txid(self.applied_txid.load(Ordering::Acquire))
    }

    /// Returns whether the current state is on the local disk, as far as the cache has room.
    pub fn is_warm(&self) -> bool {
        *self.view_signal.borrow()
    }

    /// Returns the manifest that reads use or cannot load. Once the log has replaced it, its objects
    /// may be deleted.
    pub fn get_manifest_name(&self) -> Option<String> {
        self.last_load.lock().0.clone()
    }

    /// Indexes a verified slice.
    pub fn append_slice(&self, slice: Bytes) {
        self.contents.write().tail.append_slice(slice);
    }

    /// Makes the transactions up to `txid` readable.
    pub fn commit(&self, txid: Txid) {
        self.applied_txid.fetch_max(txid.0, Ordering::AcqRel);
    }

    /// Removes the transactions above the applied txid.
    pub fn discard_uncommitted(&self) {
        self.contents.write().tail.discard_after(self.get_applied_txid());
    }

    /// Starts switching to the manifest of `state`.
    pub fn update_state(&self, state: &ShardState) {
        self.state.send_replace(state.clone());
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

    async fn retry_failed_read<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        mut error: ReadError,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let mut views = self.view_signal.subscribe();
        while error.is_retryable() {
            error = match read().await {
                Ok(output) => return Ok(output),
                Err(error) => error,
            };
            if !error.is_retryable() {
                break;
            }
            if self.context.environment.timeout(MANIFEST_TIMEOUT, views.changed()).await.is_err() {
                match self.last_load.lock().1.clone() {
                    Some(load_error) => return Err(Error::from(ReadError::Bucket(load_error))),
                    None if matches!(error, ReadError::NotLoaded) => {}
                    None => break,
                }
            }
        }
        Err(error.into())
    }

    pub(crate) async fn read_manifest(&self, name: Option<&str>) -> Result<Manifest, BucketError> {
        let own = self
            .own_manifest
            .lock()
            .clone()
            .filter(|(own_name, _)| Some(own_name.as_str()) == name);
        match (own, name) {
            (Some((_, manifest)), _) => Ok(manifest),
            (None, Some(name)) => {
                self.context.bucket.with_priority(Priority::Foreground).get_stored(name).await
            }
            (None, None) => Ok(Manifest::default()),
        }
    }

    /// Switches to the manifest `name`. A warm replica caches the new files first, so that it stays warm.
    async fn switch_manifest(&self, name: Option<String>) -> Result<Arc<View>, BucketError> {
        let previous = self.contents.read().view.clone();
        if let Some(previous) = previous.as_ref().filter(|view| view.name == name) {
            return Ok(previous.clone());
        }
        let manifest = self.read_manifest(name.as_deref()).await?;
        let view = Arc::new(View::open(&self.context, name, manifest, previous.as_deref()));
        view.open_window.iterate_objects(self.range).for_each(|object| object.set_resident(true));
        if self.is_warm() {
            // A failure is left to the reads that need the file, which report it.
            drop(
                self.context
                    .environment
                    .timeout(PREFETCH_TIMEOUT, self.prefetch_files(&view))
                    .await,
            );
        }
        self.contents.write().view = Some(view.clone());
        self.view_signal.send_modify(|_| {});
        if let Some(previous) = previous {
            self.release_files(&previous, &view);
        }
        Ok(view)
    }

    async fn prefetch_files(&self, view: &View) -> Result<(), BucketError> {
        if !self.context.config.prefetches_current_state {
            return Ok(());
        }
        let objects: Vec<_> = view
            .open_window
            .iterate_objects(self.range)
            .filter(|object| !object.is_complete())
            .cloned()
            .collect();
        let prefetches = stream::iter(objects).map(|object| {
            let cache = self.context.cache.clone();
            async move {
                if cache.has_room(object.get_size()) {
                    object.prefetch(Priority::Background).await
                } else {
                    Ok(())
                }
            }
        });
        prefetches.buffer_unordered(CONCURRENT_PREFETCHES).try_collect::<()>().await?;
        if self.context.cache.has_room(0) {
            for run in &view.open_window.runs {
                run.load_indexes(self.range).await?;
            }
        }
        Ok(())
    }

    /// Lets the cache evict the files that left the current state.
    fn release_files(&self, previous: &View, view: &View) {
        let current: BTreeSet<_> =
            view.open_window.iterate_objects(self.range).map(|object| object.get_name()).collect();
        let is_window_closed = previous.get_image_txid() != view.get_image_txid();
        for object in previous
            .open_window
            .iterate_objects(self.range)
            .filter(|object| !current.contains(object.get_name()))
        {
            if is_window_closed { object.set_resident(false) } else { object.set_obsolete() }
        }
    }

    /// Removes the tail up to `watermark`, in steps that let readers in between. Blocks.
    fn trim_tail(&self, watermark: Txid) {
        let tenants: Vec<Box<str>> =
            self.contents.read().tail.iterate_tenants().map(Box::from).collect();
        for names in tenants.chunks(TENANTS_TRIMMED_PER_LOCK) {
            let mut contents = self.contents.write();
            names.iter().for_each(|name| contents.tail.trim_tenant(name, watermark));
            RwLockWriteGuard::unlock_fair(contents);
        }
        let _slices = self.contents.write().tail.take_slices(watermark);
    }
}

impl Drop for ShardIndex {
    fn drop(&mut self) {
        let view = self.contents.get_mut().view.take();
        view.iter()
            .flat_map(|view| view.open_window.iterate_objects(self.range))
            .for_each(|object| object.set_resident(false));
    }
}

async fn run_loader(index: Weak<ShardIndex>, mut states: watch::Receiver<ShardState>) {
    let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
    let mut _warm_up = None;
    while let Some(shard) = index.upgrade() {
        let environment = shard.context.environment.clone();
        let name = states.borrow_and_update().manifest_name.clone();
        let outcome = shard.switch_manifest(name.clone()).await;
        *shard.last_load.lock() = (name, outcome.as_ref().err().cloned());
        let view = match outcome {
            Ok(view) => view,
            Err(error) => {
                tracing::warn!(%shard.id, %error, "cannot load the manifest");
                drop(shard);
                backoff.wait(&environment).await;
                continue;
            }
        };
        let (trimmed, watermark) = (shard.clone(), view.manifest.watermark);
        environment
            .run_blocking(move || {
                trimmed.trim_tail(watermark);
                trimmed.context.cache.evict_objects()
            })
            .await;
        // Fetches that are in flight continue, so restarting it with each manifest loses nothing.
        let warm_up = async move {
            if let Err(error) = shard.prefetch_files(&view).await {
                tracing::warn!(%shard.id, %error, "cannot prefetch the current state");
            }
            shard.view_signal.send_if_modified(|is_warm| !std::mem::replace(is_warm, true));
        };
        _warm_up = Some(environment.spawn_task(warm_up));
        if states.changed().await.is_err() {
            return;
        }
    }
}
