//! The names and the uploads of one generation's objects.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_log::reserve::release_shared_reserve;
use logkv_log::shard::{Generation, ShardId};
use logkv_protocol::HashRange;
use logkv_storage::{BucketClient, BucketError, CreateOutcome, Priority, Residency};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::CompactedSizes;
use crate::IndexContext;
use crate::layer::NewFile;
use crate::manifest::RunMeta;

/// The prefix of what can be rebuilt: deltas, closed windows and manifests.
pub(super) const INDEX_PREFIX: &str = "index/";
/// The prefix of images, which are the only copy of the state that deleted segments wrote.
pub(super) const SNAPSHOT_PREFIX: &str = "snapshots/";
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Parses `<prefix>/<shard>/<generation>-<nonce>...`. Any other name is foreign, and is never deleted.
pub fn parse_object_name(name: &str) -> Option<(ShardId, Generation)> {
    parse_name_parts(name).map(|(shard_id, generation, _)| (shard_id, generation))
}

/// Returns the nonce, which the files of one flush or compaction share.
pub(super) fn parse_nonce(name: &str) -> Option<u64> {
    parse_name_parts(name).map(|(.., nonce)| nonce)
}

fn parse_name_parts(name: &str) -> Option<(ShardId, Generation, u64)> {
    let (shard, file_name) = name.split_once('/')?.1.split_once('/')?;
    let (generation, suffix) = file_name.split_once('-').filter(|_| !file_name.contains('/'))?;
    let nonce = u64::from_str_radix(suffix.get(..16)?, 16).ok()?;
    Some((ShardId(shard.parse().ok()?), Generation(generation.parse().ok()?), nonce))
}

/// The uploads of one flush or compaction, which no commit has named.
#[derive(Default)]
struct UploadScope {
    /// Each with its size.
    objects: Mutex<Vec<(String, u64)>>,
    /// Set when one does not fit in the bucket.
    error: SetOnce<BucketError>,
    /// Whether they may use the shared half of the reserve.
    may_use_reserve: bool,
}

#[derive(Clone)]
pub(crate) struct LayerWriter {
    pub context: Arc<IndexContext>,
    pub shard_id: ShardId,
    pub range: HashRange,
    pub generation: Generation,
    /// Those of the last image or base.
    pub compacted_sizes: Arc<Mutex<Option<CompactedSizes>>>,
    /// Those that were in use when the last audit started, and all later ones.
    recent_nonces: Arc<Mutex<BTreeSet<u64>>>,
    scope: Option<Arc<UploadScope>>,
}

impl LayerWriter {
    pub fn new(
        context: &Arc<IndexContext>,
        shard_id: ShardId,
        range: HashRange,
        generation: Generation,
    ) -> Self {
        Self {
            context: context.clone(),
            shard_id,
            range,
            generation,
            compacted_sizes: Arc::default(),
            recent_nonces: Arc::default(),
            scope: None,
        }
    }

    pub fn with_compacted_sizes(self, compacted_sizes: Arc<Mutex<Option<CompactedSizes>>>) -> Self {
        Self { compacted_sizes, ..self }
    }

    /// Returns what all of the generation's names under `prefix` start with.
    pub(super) fn get_name_prefix(&self, prefix: &str) -> String {
        format!("{prefix}{}/{}-", self.shard_id, self.generation.0)
    }

    pub(super) fn replace_recent_nonces(&self, nonces: BTreeSet<u64>) {
        *self.recent_nonces.lock() = nonces;
    }

    /// Returns whether `name` is an index object whose nonce is not recent.
    pub(super) fn is_old_object(&self, name: &str) -> bool {
        parse_nonce(name).is_some_and(|nonce| !self.recent_nonces.lock().contains(&nonce))
    }

    /// Returns whether this writer has created `name`. It forgets its names only through an audit.
    pub fn has_created(&self, name: &str) -> bool {
        parse_name_parts(name).is_some_and(|(shard_id, generation, nonce)| {
            (shard_id, generation) == (self.shard_id, self.generation)
                && self.recent_nonces.lock().contains(&nonce)
        })
    }

    /// Returns the start of a name that was never used, so that a delayed DELETE cannot match it.
    pub(super) fn create_name(&self, prefix: &str) -> String {
        let nonce = self.context.environment.get_random_u64();
        self.recent_nonces.lock().insert(nonce);
        format!("{}{nonce:016x}", self.get_name_prefix(prefix))
    }

    /// Returns a writer whose uploads can be abandoned together.
    pub(super) fn start_scope(&self) -> Self {
        Self { scope: Some(Arc::default()), ..self.clone() }
    }

    /// Like [`Self::start_scope`], for uploads that let history be deleted.
    pub(super) fn start_reserve_scope(&self) -> Self {
        let scope = UploadScope { may_use_reserve: true, ..UploadScope::default() };
        Self { scope: Some(scope.into()), ..self.clone() }
    }

    /// Runs `work`, which uploads in this writer's scope and commits nothing. If the bucket is full, deletes
    /// those uploads and fails: waiting for space would hold up the commits that free it.
    pub(super) async fn run_until_full<F: Future>(
        &self,
        work: F,
    ) -> Result<F::Output, BucketError> {
        let scope = self.scope.as_ref().expect("the writer must have a scope");
        let error = tokio::select! {
            biased;
            output = work => return Ok(output),
            error = scope.error.wait() => error.clone(),
        };
        self.delete_uploads().await;
        Err(error)
    }

    /// Removes the objects of `run` from this writer's scope, before a commit names them.
    pub(super) fn release_uploads(&self, run: &RunMeta) {
        let names: BTreeSet<_> = run.iterate_object_names().collect();
        if let Some(scope) = &self.scope {
            scope.objects.lock().retain(|(name, _)| !names.contains(name));
        }
    }

    /// Deletes the uploads of this writer's scope. The audit finds whatever remains.
    pub(super) async fn delete_uploads(&self) {
        let take_objects = |scope: &Arc<UploadScope>| std::mem::take(&mut *scope.objects.lock());
        let mut names = Vec::new();
        for (name, size_bytes) in self.scope.as_ref().map(take_objects).unwrap_or_default() {
            self.context.get_object(&name, size_bytes).set_residency(Residency::Obsolete);
            names.push(name);
        }
        drop(self.context.bucket.with_priority(Priority::Background).delete(&names).await);
    }

    /// Repeats an upload until its outcome is definite.
    async fn create_object(
        &self,
        bucket: &BucketClient,
        name: &str,
        bytes: Bytes,
    ) -> CreateOutcome {
        // History is deleted only after a snapshot, and after a manifest that is not part of a flush.
        let may_use_reserve = name.starts_with(SNAPSHOT_PREFIX)
            || self.scope.as_ref().is_some_and(|scope| scope.may_use_reserve)
            || self.scope.is_none()
                && [".manifest", ".window", ".windows"].iter().any(|kind| name.ends_with(kind));
        loop {
            match bucket.create(name, bytes.clone()).await {
                Ok(outcome) => return outcome,
                Err(BucketError::Full(_))
                    if may_use_reserve
                        && release_shared_reserve(bucket, bytes.len()).await == Ok(true) =>
                {
                    continue;
                }
                Err(error @ BucketError::Full(_)) => {
                    self.scope.iter().for_each(|scope| drop(scope.error.set(error.clone())))
                }
                Err(error) => tracing::warn!(name, %error, "retrying an upload"),
            }
            self.context.environment.sleep(RETRY_DELAY).await;
            // The refusal may be that of another upload.
            tokio::select! {
                biased;
                _ = bucket.wait_for_refused_upload() => {}
                outcome = bucket.create_until_resolved(name, bytes.clone()) => return outcome,
            }
        }
    }

    /// Uploads a description, or a layer file that only history needs.
    pub(super) async fn upload_uncached(
        &self,
        NewFile { name, bytes }: NewFile,
        priority: Priority,
    ) {
        metrics::counter!("logkv_index_bytes_total").increment(bytes.len() as u64);
        if let Some(scope) = &self.scope {
            scope.objects.lock().push((name.clone(), bytes.len() as u64));
        }
        let bucket = self.context.bucket.with_priority(priority);
        let outcome = self.context.monitor_request(self.create_object(&bucket, &name, bytes)).await;
        assert!(outcome == CreateOutcome::Created, "{name} has 64 random bits, so it must be new");
    }

    /// Uploads a layer file, and keeps it in this node's cache.
    pub(super) async fn upload_file(self, file: NewFile, priority: Priority) {
        let payload = file.bytes.clone();
        // Without a handle, the cache would take it for an object that the bucket has deleted.
        let object = self.context.get_object(&file.name, payload.len() as u64);
        futures::join!(
            self.upload_uncached(file, priority),
            object.insert_in_turn(payload, priority)
        );
    }
}
