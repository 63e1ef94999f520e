//! The two sides that a pass compares: the names in the bucket, and those that a manifest references.

use futures::{StreamExt, TryStreamExt, stream};
use logkv_storage::{BucketClient, BucketError};
use xxhash_rust::xxh3::xxh3_64;

use super::writer::{INDEX_PREFIX, SNAPSHOT_PREFIX};
use crate::manifest::{ClosedWindow, Manifest};

pub(super) const CONCURRENT_READS: usize = 64;
/// Bounds the names in memory.
const OBJECTS_PER_LISTING: usize = 100_000;

/// Returns the hash that [`list_references`] lists. A collision of two hashes only keeps an object that could be deleted.
pub fn hash_name(name: &String) -> u64 {
    xxh3_64(name.as_bytes())
}

/// Returns the prefixes of all that manifests reference.
pub fn iterate_layer_prefixes() -> impl Iterator<Item = String> {
    // A shard's directory starts with a digit, unlike `snapshots/log/`.
    (1..=9).map(|digit| format!("{SNAPSHOT_PREFIX}{digit}")).chain([INDEX_PREFIX.into()])
}

/// Returns the next names under `prefix`, and advances `start_after`. That is `None` after the last.
pub(super) async fn list_next_names(
    bucket: &BucketClient,
    prefix: &str,
    start_after: &mut Option<String>,
) -> Result<Vec<String>, BucketError> {
    let (mut ranks, previous) = (0..OBJECTS_PER_LISTING, start_after.take().unwrap_or_default());
    let objects = bucket.list_while(prefix, &previous, |_| ranks.next().is_some()).await?;
    *start_after = objects.get(OBJECTS_PER_LISTING - 1).map(|object| object.name.clone());
    Ok(objects.into_iter().map(|object| object.name).collect())
}

/// Returns the hashes of the names that `manifest` references, directly or through its closed windows.
pub async fn list_references(
    bucket: &BucketClient,
    manifest: &Manifest,
) -> Result<Vec<u64>, BucketError> {
    let windows = manifest.list_closed_windows(bucket).await?;
    let reads: Vec<_> =
        windows.iter().map(|closed| list_window_references(bucket, closed)).collect();
    let mut hashes: Vec<_> = stream::iter(reads).buffered(CONCURRENT_READS).try_concat().await?;
    let runs = manifest.iterate_runs();
    hashes.extend(runs.flat_map(|run| run.iterate_object_names()).map(hash_name));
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
