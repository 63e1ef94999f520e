//! Finds objects that something else has deleted from a continuous copy, whose follower never reads them again.
//!
//! It looks up what a cluster needs for the newest state. Only `logkv verify` reads the contents and the history.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_index::{CONCURRENT_SHARDS, Manifest};
use logkv_log::copy::CopyRecord;
use logkv_log::format::{EpochClaim, LOG_PREFIX, Position, StoreDescriptor};
use logkv_log::reader::LogReader;
use logkv_log::shard::ShardState;
use logkv_log::state::Checkpoint;
use logkv_storage::{BucketClient, BucketError, ObjectInfo, Priority};

use super::CopyError;
use super::rounds::CopyRun;

const CONCURRENT_OBJECT_CHECKS: usize = 32;

impl CopyRun<'_> {
    /// Returns the error for a missing or corrupt object of the newest base, or of the log after it.
    pub async fn find_copy_damage(&self) -> Result<Option<BucketError>, CopyError> {
        let bucket = self.transfers.destination.with_priority(Priority::Background);
        loop {
            let record = self.records.get_record();
            match check_record(&bucket, &record).await {
                Err(error) if error.get_damaged_name().is_some() => {
                    // A record gives up a base before its objects are deleted.
                    if self.records.confirm_ownership().await?.oldest_index <= record.index {
                        return Ok(Some(error));
                    }
                }
                outcome => return Ok(outcome.map(|()| None)?),
            }
        }
    }
}

async fn check_record(bucket: &BucketClient, record: &CopyRecord) -> Result<(), BucketError> {
    let Some(base) = &record.base else { return Ok(()) };
    let base: Checkpoint = bucket.get_stored(&base.name).await?;
    StoreDescriptor::read(bucket).await?;
    EpochClaim::read(bucket, record.head.end.epoch).await?;
    let reader = LogReader::new(bucket.clone(), record.store_id);
    let later_positions = reader.list_positions(base.head.end, record.head.end).await?;
    let positions = base.list_required_segments(base.get_recent_request_time());
    check_segments(bucket, positions.into_iter().chain(later_positions).collect()).await?;
    check_layers(bucket, &base).await
}

/// Reads the manifests of `base`, and looks up the objects that they name.
pub(crate) async fn check_layers(
    bucket: &BucketClient,
    base: &Checkpoint,
) -> Result<(), BucketError> {
    let shards = stream::iter(base.control.shards.iter().map(Ok));
    shards.try_for_each_concurrent(CONCURRENT_SHARDS, |shard| check_shard(bucket, shard)).await
}

async fn check_segments(
    bucket: &BucketClient,
    mut positions: BTreeSet<Position>,
) -> Result<(), BucketError> {
    let (Some(first), Some(last)) = (positions.first(), positions.last()) else { return Ok(()) };
    let start_after =
        first.get_previous().map_or(first.epoch.get_log_prefix(), Position::get_object_name);
    let last_name = last.get_object_name();
    let is_included = |object: &ObjectInfo| object.name <= last_name;
    for object in bucket.list_while(LOG_PREFIX, &start_after, is_included).await? {
        if let Some(position) = Position::parse_object_name(&object.name) {
            positions.remove(&position);
        }
    }
    // A listing may omit objects.
    for position in positions {
        require_object(bucket, &position.get_object_name()).await?;
    }
    Ok(())
}

async fn check_shard(bucket: &BucketClient, shard: &ShardState) -> Result<(), BucketError> {
    let manifest = Manifest::read(bucket, shard.manifest_name.as_deref(), None).await?;
    let closed_names = manifest.closed_windows.iter().map(|closed| &closed.name);
    let names = Vec::from_iter(manifest.open_window.iterate_object_names().chain(closed_names));
    let checks = stream::iter(names).map(async |name| require_object(bucket, name).await);
    checks.buffer_unordered(CONCURRENT_OBJECT_CHECKS).try_collect().await
}

/// Fails if the object `name` is absent. The 404 of a HEAD has no error code and may be a proxy's, so a GET confirms it.
async fn require_object(bucket: &BucketClient, name: &str) -> Result<(), BucketError> {
    if !bucket.has_object(name).await? {
        bucket.get_range(name, 0..1).await?;
    }
    Ok(())
}
