//! Deleting the expired segments and time chunks that a checkpoint no longer needs.
//!
//! The checkpoint is first copied to [`BOUNDARY_PREFIX`], and gets its terminator there when the deletion
//! is complete. A successor continues from the newest such checkpoint, and so lists no deleted name.

use bytes::Bytes;
use logkv_protocol::Timestamp;
use logkv_storage::{BucketClient, BucketError};

use super::series::CheckpointSeries;
use crate::format::{
    BOUNDARY_PREFIX, LOG_PREFIX, Position, SEAL, TIME_INDEX_PREFIX, is_log_object,
};
use crate::state::{Checkpoint, TimeChunk};

/// Bounds the memory of one deletion pass.
const MAX_DELETIONS_PER_PASS: usize = 100_000;

pub struct SegmentDeleter {
    bucket: BucketClient,
    boundaries: CheckpointSeries,
    /// Every segment below this position has been deleted.
    deleted_end: Position,
    /// Every time chunk that ends before this time has been deleted.
    deleted_time: Timestamp,
}

impl SegmentDeleter {
    pub fn new(bucket: &BucketClient) -> Self {
        Self {
            bucket: bucket.clone(),
            boundaries: CheckpointSeries::new(bucket, BOUNDARY_PREFIX),
            deleted_end: Position::default(),
            deleted_time: Timestamp::default(),
        }
    }

    /// Deletes what `checkpoint`, whose encoding is `bytes`, does not need. Returns whether nothing remains.
    pub async fn delete_segments(
        &mut self,
        checkpoint: &Checkpoint,
        bytes: Bytes,
    ) -> Result<bool, BucketError> {
        if let Some(completed) = self.boundaries.list_earlier_checkpoints().await? {
            self.deleted_end = completed.get_deletion_end();
            self.deleted_time = completed.control.get_floor().commit_time;
        }
        let end = checkpoint.get_deletion_end();
        if end <= self.deleted_end {
            return Ok(true);
        }
        let name = self.boundaries.register_checkpoint(checkpoint.head.end);
        self.bucket.create(&name, bytes.clone()).await?;
        let floor_time = checkpoint.control.get_floor().commit_time;
        let ((mut names, listed_end), chunk_names) =
            futures::try_join!(self.list_segments(end), self.list_time_chunks(floor_time))?;
        names.extend(chunk_names);
        names.retain(|name| is_log_object(name));
        self.bucket.delete(&names).await?;
        if listed_end == end {
            self.boundaries.replace_older(&name, bytes).await?;
        }
        (self.deleted_end, self.deleted_time) = (listed_end, floor_time);
        Ok(listed_end == end)
    }

    /// Returns the names below `end` except for seals, and the position up to which they are complete.
    async fn list_segments(&self, end: Position) -> Result<(Vec<String>, Position), BucketError> {
        // Only the end of an epoch has seals and late uploads, which need a listing.
        if self.deleted_end.epoch == end.epoch {
            let end_slot = end.slot.min(self.deleted_end.slot + MAX_DELETIONS_PER_PASS as u64);
            let positions =
                (self.deleted_end.slot..end_slot).map(|slot| end.epoch.get_position(slot));
            return Ok((
                positions.map(Position::get_object_name).collect(),
                end.epoch.get_position(end_slot),
            ));
        }
        let start_after = match self.deleted_end.get_previous() {
            Some(position) => position.get_object_name(),
            None => self.deleted_end.epoch.get_log_prefix(),
        };
        let (mut listed_end, mut object_count) = (end, 0);
        let listing = self.bucket.list_while(LOG_PREFIX, &start_after, |object| {
            let Some(position) = Position::parse_object_name(&object.name) else { return true };
            object_count += 1;
            if object_count > MAX_DELETIONS_PER_PASS {
                listed_end = end.min(position);
            }
            position < listed_end
        });
        // Seals are never deleted: they fence a predecessor however long it is paused.
        let objects = listing.await?.into_iter();
        let segments = objects.filter(|object| object.size_bytes != SEAL.len() as u64);
        Ok((segments.map(|object| object.name).collect(), listed_end))
    }

    async fn list_time_chunks(&self, floor_time: Timestamp) -> Result<Vec<String>, BucketError> {
        let [start_after, end_name] =
            [Timestamp(self.deleted_time.0.saturating_sub(1)), floor_time]
                .map(TimeChunk::get_object_name);
        let listing = self
            .bucket
            .list_while(TIME_INDEX_PREFIX, &start_after, |object| object.name < end_name);
        Ok(listing.await?.into_iter().map(|object| object.name).collect())
    }
}
