//! The store-wide deletion of objects that no manifest references.
//!
//! An indexer deletes what it wrote and replaced. What remains is from ended generations: uploads that
//! were never committed, and files that the shards of a split shared.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::shard::ShardState;
use logkv_log::state::ControlState;
use logkv_storage::{BucketClient, BucketError, Priority};

use super::{INDEX_PREFIX, IndexLog, SNAPSHOT_PREFIX, parse_generation};
use crate::IndexContext;
use crate::manifest::{Manifest, WindowMeta};

const CONCURRENT_SHARD_READS: usize = 32;
const INTERVAL_SHARE_OF_RETENTION: f64 = 0.01;
const MAX_INTERVAL: Duration = Duration::from_secs(6 * 3600);

/// Deletes unreferenced objects of ended generations. Any number of nodes may run it.
pub async fn run_garbage_collector(context: Arc<IndexContext>, log: Arc<dyn IndexLog>) {
    let bucket = context.bucket.with_priority(Priority::Background);
    loop {
        let interval = log.get_retention().mul_f64(INTERVAL_SHARE_OF_RETENTION);
        context
            .environment
            .sleep(interval.clamp(context.config.deletion_delay * 3, MAX_INTERVAL))
            .await;
        let Ok(state) = log.get_control_state().await else { continue };
        let collect = async {
            let names = find_garbage(&bucket, &state).await?;
            context.environment.sleep(context.config.deletion_delay).await;
            bucket.delete(&names).await
        };
        if let Err(error) = collect.await {
            tracing::warn!(%error, "cannot collect garbage");
        }
    }
}

/// A manifest after `state` references only objects of `state` or of a generation that is not ended
/// in it, so the result stays garbage however old `state` is.
async fn find_garbage(
    bucket: &BucketClient,
    state: &ControlState,
) -> Result<Vec<String>, BucketError> {
    let reads: Vec<_> = state.shards.iter().map(|shard| list_references(bucket, shard)).collect();
    let references: Vec<BTreeSet<String>> =
        stream::iter(reads).buffered(CONCURRENT_SHARD_READS).try_collect().await?;
    let references: BTreeSet<String> = references.into_iter().flatten().collect();
    let mut names = Vec::new();
    for prefix in [INDEX_PREFIX, SNAPSHOT_PREFIX] {
        names.extend(
            bucket.list_while(prefix, "", |_| true).await?.into_iter().map(|object| object.name),
        );
    }
    names.retain(|name| {
        !references.contains(name)
            && parse_generation(name)
                .is_some_and(|generation| state.has_generation_ended(generation))
    });
    Ok(names)
}

async fn list_references(
    bucket: &BucketClient,
    shard: &ShardState,
) -> Result<BTreeSet<String>, BucketError> {
    let Some(manifest_name) = &shard.manifest_name else { return Ok(BTreeSet::new()) };
    let manifest: Manifest = bucket.get_stored(manifest_name).await?;
    let mut names = manifest.open_window.list_object_names();
    names.insert(manifest_name.clone());
    for closed in manifest.closed_windows {
        names.extend(bucket.get_stored::<WindowMeta>(&closed.name).await?.list_object_names());
        names.insert(closed.name);
    }
    Ok(names)
}
