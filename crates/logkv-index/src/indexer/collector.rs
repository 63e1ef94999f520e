//! The store-wide deletion of objects that no manifest references.
//!
//! An indexer deletes what it replaces in its own shard's directory. What remains is from ended
//! generations: uploads that were never committed, and files that the shards of a split shared.
//!
//! On a versioned bucket a listing crosses the delete marker of every replaced layer. So only a
//! collector's first pass lists everything, and later ones list the directories that can have new garbage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::shard::{Generation, ShardId};
use logkv_log::state::ControlState;
use logkv_runtime::Backoff;
use logkv_storage::{BucketClient, BucketError, Priority};
use xxhash_rust::xxh3::xxh3_64;

use super::IndexLog;
use super::writer::{INDEX_PREFIX, SNAPSHOT_PREFIX, parse_object_name};
use crate::IndexContext;
use crate::manifest::{ClosedWindow, Manifest};

const CONCURRENT_READS: usize = 64;
const INTERVAL_SHARE_OF_RETENTION: f64 = 0.01;
const MAX_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// Each attempt reads the description of every window.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
/// Bounds the names in memory.
const OBJECTS_PER_LISTING: usize = 100_000;

/// What a completed pass has seen.
struct Collection {
    generations: BTreeMap<ShardId, Generation>,
    /// The shards that were split, and whose directories still have referenced objects.
    split_shard_ids: BTreeSet<ShardId>,
}

impl Collection {
    /// Returns the directories that can have new garbage once the shards have `generations`, or `None`
    /// if a shard was split.
    fn list_changed_directories(
        &self,
        generations: &BTreeMap<ShardId, Generation>,
    ) -> Option<Vec<String>> {
        generations.keys().eq(self.generations.keys()).then(|| {
            let changed_ids =
                generations.keys().filter(|id| self.generations[id] != generations[id]);
            changed_ids.chain(&self.split_shard_ids).map(|id| format!("{id}/")).collect()
        })
    }
}

/// Deletes unreferenced objects of ended generations. Any number of nodes may run it.
pub async fn run_garbage_collector(context: Arc<IndexContext>, log: Arc<dyn IndexLog>) {
    let (environment, deletion_delay) = (&context.environment, context.config.deletion_delay);
    let mut last_instant = environment.get_instant();
    let mut collection = None;
    let problem = environment.create_problem("garbage_collection");
    let mut backoff = Backoff::new(deletion_delay, MAX_RETRY_DELAY);
    loop {
        environment.sleep(deletion_delay * 3).await;
        let interval = log.get_retention().mul_f64(INTERVAL_SHARE_OF_RETENTION).min(MAX_INTERVAL);
        if environment.get_instant() - last_instant < interval {
            continue;
        }
        let Ok(state) = log.get_control_state().await else { continue };
        let outcome = collect_garbage(&context, &*log, &state, &mut collection).await;
        problem.record_outcome("cannot delete unreferenced index objects", &outcome);
        if outcome.is_ok() {
            last_instant = environment.get_instant();
            backoff.reset();
        } else {
            environment.sleep(backoff.take_delay(environment).min(interval)).await;
        }
    }
}

/// A manifest after `state` references only objects of `state` or of a generation that is not ended
/// in it, so an object stays garbage however old `state` is.
async fn collect_garbage(
    context: &IndexContext,
    log: &dyn IndexLog,
    state: &ControlState,
    collection: &mut Option<Collection>,
) -> Result<(), BucketError> {
    let generations = state.shards.iter().map(|shard| (shard.id, shard.generation)).collect();
    let changed = collection.as_ref().and_then(|last| last.list_changed_directories(&generations));
    // A shard's directory starts with a digit, unlike `snapshots/log/`.
    let directories = changed.unwrap_or_else(|| ('1'..='9').map(String::from).collect());
    if directories.is_empty() {
        return Ok(());
    }
    let mut split_shard_ids = BTreeSet::new();
    let bucket = context.bucket.with_priority(Priority::Background);
    let references = list_references(&bucket, state).await?;
    let is_garbage = |name: &String| {
        parse_object_name(name)
            .is_some_and(|(_, generation)| state.has_generation_ended(generation))
            && references.binary_search(&hash_name(name)).is_err()
    };
    context.environment.sleep(context.config.deletion_delay).await;
    let get_prefixes =
        |directory| [INDEX_PREFIX, SNAPSHOT_PREFIX].map(|root| format!("{root}{directory}"));
    for prefix in directories.into_iter().flat_map(get_prefixes) {
        let mut start_after = Some(String::new());
        while let Some(previous) = start_after {
            let mut ranks = 0..OBJECTS_PER_LISTING;
            let objects = bucket.list_while(&prefix, &previous, |_| ranks.next().is_some()).await?;
            start_after = objects.get(OBJECTS_PER_LISTING - 1).map(|object| object.name.clone());
            let (garbage_names, kept_names): (Vec<_>, Vec<_>) =
                objects.into_iter().map(|object| object.name).partition(is_garbage);
            let owner_ids = kept_names.iter().filter_map(|name| Some(parse_object_name(name)?.0));
            split_shard_ids.extend(owner_ids.filter(|id| state.find_shard(*id).is_none()));
            log.confirm_log().await;
            bucket.delete(&garbage_names).await?;
        }
    }
    *collection = Some(Collection { generations, split_shard_ids });
    Ok(())
}

/// A collision of two hashes only keeps an object that could be deleted.
fn hash_name(name: &String) -> u64 {
    xxh3_64(name.as_bytes())
}

/// Returns the sorted hashes of the names that `state` references.
async fn list_references(
    bucket: &BucketClient,
    state: &ControlState,
) -> Result<Vec<u64>, BucketError> {
    // The manifests are read first, because they are deleted seconds after they are replaced.
    let reads: Vec<_> =
        state.shards.iter().map(|shard| Manifest::read_committed(bucket, shard, None)).collect();
    let manifests: Vec<_> = stream::iter(reads).buffered(CONCURRENT_READS).try_collect().await?;
    let mut hashes: Vec<_> =
        state.shards.iter().flat_map(|shard| &shard.manifest_name).map(hash_name).collect();
    for manifest in &manifests {
        hashes.extend(manifest.open_window.iterate_object_names().map(hash_name));
        let windows = manifest.list_closed_windows(bucket).await?;
        let reads: Vec<_> =
            windows.iter().map(|closed| list_window_references(bucket, closed)).collect();
        hashes.extend(stream::iter(reads).buffered(CONCURRENT_READS).try_concat().await?);
    }
    hashes.sort_unstable();
    Ok(hashes)
}

async fn list_window_references(
    bucket: &BucketClient,
    closed: &ClosedWindow,
) -> Result<Vec<u64>, BucketError> {
    let mut hashes = vec![hash_name(&closed.name)];
    if closed.level == 0 {
        hashes.extend(closed.read_window(bucket).await?.iterate_object_names().map(hash_name));
    }
    Ok(hashes)
}
