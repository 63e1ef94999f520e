//! The names and the uploads of one generation's objects.

use std::collections::BTreeSet;
use std::sync::Arc;

use logkv_log::shard::{Generation, ShardId};
use logkv_protocol::HashRange;
use logkv_storage::{CreateOutcome, Priority};
use parking_lot::Mutex;

use crate::IndexContext;
use crate::layer::NewFile;

/// The prefix of what can be rebuilt: deltas, closed windows and manifests.
pub(super) const INDEX_PREFIX: &str = "index/";
/// The prefix of images, which are the only copy of the state that deleted segments wrote.
pub(super) const SNAPSHOT_PREFIX: &str = "snapshots/";

/// Parses `<prefix>/<shard>/<generation>-<nonce>...`. Any other name is foreign, and is never deleted.
pub(super) fn parse_object_name(name: &str) -> Option<(ShardId, Generation)> {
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

#[derive(Clone)]
pub(crate) struct LayerWriter {
    pub context: Arc<IndexContext>,
    pub shard_id: ShardId,
    pub range: HashRange,
    pub generation: Generation,
    /// Those that were in use when the last audit started, and all later ones.
    recent_nonces: Arc<Mutex<BTreeSet<u64>>>,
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
            recent_nonces: Arc::default(),
        }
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

    /// Returns the start of a name that was never used, so that a delayed DELETE cannot match it.
    pub(super) fn create_name(&self, prefix: &str) -> String {
        let nonce = self.context.environment.get_random_u64();
        self.recent_nonces.lock().insert(nonce);
        format!("{}{nonce:016x}", self.get_name_prefix(prefix))
    }

    /// Uploads a manifest or another description.
    pub(super) async fn upload_description(
        &self,
        NewFile { name, bytes }: NewFile,
        priority: Priority,
    ) {
        metrics::counter!("logkv_index_bytes_total").increment(bytes.len() as u64);
        let bucket = self.context.bucket.with_priority(priority);
        let outcome =
            self.context.monitor_request(bucket.create_until_resolved(&name, bytes)).await;
        assert!(outcome == CreateOutcome::Created, "{name} has 64 random bits, so it must be new");
    }

    /// Uploads a layer file, and keeps it in this node's cache.
    pub(super) async fn upload_file(self, file: NewFile, priority: Priority) {
        let payload = file.bytes.clone();
        let object = self.context.get_object(&file.name, payload.len() as u64);
        let insert = self.context.environment.run_blocking(move || object.insert(&payload));
        futures::join!(self.upload_description(file, priority), insert);
    }
}
