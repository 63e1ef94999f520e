//! Writing checkpoints, and deleting the expired segments that they no longer need.

use std::sync::Arc;

use bytes::Bytes;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError};

use super::MAINTENANCE_INTERVAL;
use super::clock_readings::create_and_read_clock;
use crate::format::{
    BOUNDARY_PREFIX, CHECKPOINT_PREFIX, LOG_PREFIX, Position, SEAL, TIME_INDEX_PREFIX,
};
use crate::sequencer::active::ActiveSequencer;
use crate::state::{Checkpoint, ControlRecord, TimeChunk};

/// Bounds the memory of one deletion pass.
const MAX_DELETIONS_PER_PASS: usize = 100_000;

struct CheckpointWriter {
    active: Arc<ActiveSequencer>,
    bucket: BucketClient,
    /// The end of the last checkpoint whose pass completed, and of the last that was attempted.
    checkpoint_end: Position,
    attempted_end: Position,
    /// Every segment up to this one has been deleted.
    deleted_position: Position,
}

pub async fn run_checkpoints(active: &Arc<ActiveSequencer>) {
    let (checkpoint_end, attempted_end, deleted_position) = Default::default();
    let mut writer = CheckpointWriter {
        active: active.clone(),
        bucket: active.process.bucket.clone(),
        checkpoint_end,
        attempted_end,
        deleted_position,
    };
    loop {
        if let Err(error) = writer.run_pass().await {
            tracing::warn!(%error, "cannot write a checkpoint or delete segments");
        }
        active.process.environment.sleep(MAINTENANCE_INTERVAL).await;
    }
}

impl CheckpointWriter {
    async fn run_pass(&mut self) -> Result<(), BucketError> {
        if self.active.head.borrow().end == self.checkpoint_end {
            return Ok(());
        }
        let checkpoint = self.active.appender.lock().state.create_checkpoint();
        let (end, bytes) = (checkpoint.head.end, Bytes::from(checkpoint.encode()));
        let name = end.get_descending_name(CHECKPOINT_PREFIX);
        // An earlier attempt may have created the object, whose time is then not the present.
        if std::mem::replace(&mut self.attempted_end, end) == end {
            self.bucket.create(&name, bytes.clone()).await?;
        } else {
            create_and_read_clock(&self.active, &name, bytes.clone()).await?;
        }
        // A successor that claims after this probe finds the checkpoint, so it never seals a slot
        // that is deleted below. One that claimed before it may still need every segment.
        self.active.term.confirm_leadership().await;
        self.delete_older_checkpoints(CHECKPOINT_PREFIX, end).await?;
        self.archive_times(&checkpoint).await?;
        if self.delete_segments(&checkpoint, bytes).await? {
            self.checkpoint_end = end;
        }
        Ok(())
    }

    async fn delete_older_checkpoints(
        &self,
        prefix: &str,
        end: Position,
    ) -> Result<(), BucketError> {
        let older =
            self.bucket.list_while(prefix, &end.get_descending_name(prefix), |_| true).await?;
        self.bucket.delete(&older.into_iter().map(|object| object.name).collect::<Vec<_>>()).await
    }

    async fn archive_times(&self, checkpoint: &Checkpoint) -> Result<(), BucketError> {
        let entry_count = self.active.process.config.time_chunk_entry_count;
        if let Some(chunk) =
            checkpoint.times.copy_oldest(entry_count, checkpoint.get_request_commit_horizon())
        {
            let time = chunk.get_last_time();
            self.bucket.create(&TimeChunk::get_object_name(time), chunk.encode().into()).await?;
            drop(self.active.propose_record(ControlRecord::ArchiveTimes(time)));
        }
        Ok(())
    }

    /// Deletes expired segments that `checkpoint` does not need. Returns whether none remains.
    async fn delete_segments(
        &mut self,
        checkpoint: &Checkpoint,
        bytes: Bytes,
    ) -> Result<bool, BucketError> {
        let Some(boundary) = checkpoint.control.get_deletion_boundary() else { return Ok(true) };
        let required =
            checkpoint.list_required_segments(checkpoint.request_horizon).first().copied();
        let end = boundary.position.get_next().min(required.unwrap_or(checkpoint.head.end));
        if end <= self.deleted_position.get_next() {
            return Ok(true);
        }
        self.bucket
            .create(&checkpoint.head.end.get_descending_name(BOUNDARY_PREFIX), bytes)
            .await?;
        let (start_after, end_name, mut count) =
            (self.deleted_position.get_object_name(), end.get_object_name(), 0);
        let objects = self.bucket.list_while(LOG_PREFIX, &start_after, |object| {
            count += 1;
            object.name < end_name && count <= MAX_DELETIONS_PER_PASS
        });
        let objects = objects.await?;
        let last_position =
            objects.last().and_then(|object| Position::parse_object_name(&object.name));
        // Seals are never deleted: they fence a predecessor however long it is paused.
        let segments = objects.into_iter().filter(|object| object.size_bytes != SEAL.len() as u64);
        let mut names: Vec<_> = segments.map(|object| object.name).collect();
        let floor_name = TimeChunk::get_object_name(checkpoint.control.get_floor().commit_time);
        let chunks = self
            .bucket
            .list_while(TIME_INDEX_PREFIX, "", |object| object.name < floor_name)
            .await?;
        names.extend(chunks.into_iter().map(|object| object.name));
        self.bucket.delete(&names).await?;
        self.delete_older_checkpoints(BOUNDARY_PREFIX, checkpoint.head.end).await?;
        self.deleted_position = last_position.unwrap_or(self.deleted_position);
        Ok(count <= MAX_DELETIONS_PER_PASS)
    }
}
