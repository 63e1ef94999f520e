//! The names and the uploads of one generation's objects.

use std::sync::Arc;

use logkv_log::shard::{Generation, ShardId};
use logkv_protocol::HashRange;
use logkv_storage::{CreateOutcome, Priority};

use crate::IndexContext;
use crate::layer::NewFile;

/// The prefix of what can be rebuilt: deltas, closed windows and manifests.
pub(super) const INDEX_PREFIX: &str = "index/";
/// The prefix of images, which are the only copy of the state that deleted segments wrote.
pub(super) const SNAPSHOT_PREFIX: &str = "snapshots/";

/// Parses `<prefix>/<shard>/<generation>-<nonce>...`. Any other name is foreign, and is never deleted.
pub(super) fn parse_object_name(name: &str) -> Option<(ShardId, Generation)> {
    let (shard, file_name) = name.split_once('/')?.1.split_once('/')?;
    let (generation, suffix) = file_name.split_once('-').filter(|_| !file_name.contains('/'))?;
    u64::from_str_radix(suffix.get(..16)?, 16).ok()?;
    Some((ShardId(shard.parse().ok()?), Generation(generation.parse().ok()?)))
}

#[derive(Clone)]
pub(crate) struct LayerWriter {
    pub context: Arc<IndexContext>,
    pub shard_id: ShardId,
    pub range: HashRange,
    pub generation: Generation,
}

impl LayerWriter {
    /// Returns the start of a name that was never used, so that a delayed DELETE cannot match it.
    pub(super) fn create_name(&self, prefix: &str) -> String {
        let nonce = self.context.environment.get_random_u64();
        format!("{prefix}{}/{}-{nonce:016x}", self.shard_id, self.generation.0)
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
