//! The sequencer's periodic work: checkpoints, the retention floor, and deleting expired segments.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_protocol::Timestamp;
use logkv_runtime::Instant;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError};

use super::times::find_time_entry;
use crate::format::{
    BOUNDARY_PREFIX, CHECKPOINT_PREFIX, LOG_PREFIX, Position, SEAL, TIME_INDEX_PREFIX,
};
use crate::sequencer::active::ActiveSequencer;
use crate::state::{Checkpoint, ControlRecord, TimeChunk};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// The floor moves in steps of this share of the retention, or of the interval if that is longer.
const FLOOR_STEP_SHARE: f64 = 0.004;
/// Each floor record is a segment that expires in turn, so an idle store writes them only this often.
const IDLE_FLOOR_INTERVAL: Duration = Duration::from_secs(15);
/// The bucket's clock is read again when the wall clock moves this far against the monotonic one.
const CLOCK_STEP_THRESHOLD: Duration = Duration::from_secs(1);
/// Bounds the memory of one deletion pass.
const MAX_DELETIONS_PER_PASS: usize = 100_000;

struct Maintenance {
    active: Arc<ActiveSequencer>,
    bucket: BucketClient,
    /// The end of the last checkpoint whose pass completed, and of the last that was attempted.
    checkpoint_end: Position,
    attempted_end: Position,
    /// Every segment up to this one has been deleted.
    deleted_position: Position,
    /// The wall time at the monotonic clock's origin, when the bucket's clock was last read.
    wall_origin: Timestamp,
}

pub async fn run_maintenance(active: Arc<ActiveSequencer>) {
    let environment = active.process.environment.clone();
    let (bucket, wall_origin) = (active.process.bucket.clone(), get_wall_origin(&active));
    let (checkpoint_end, attempted_end, deleted_position) = Default::default();
    let mut maintenance = Maintenance {
        active: active.clone(),
        bucket,
        checkpoint_end,
        attempted_end,
        deleted_position,
        wall_origin,
    };
    let advance_floors = async {
        let mut floor_instant = Instant::default();
        loop {
            if let Err(error) = advance_floor(&active, &mut floor_instant).await {
                tracing::warn!(%error, "cannot advance the retention floor");
            }
            environment.sleep(MAINTENANCE_INTERVAL).await;
        }
    };
    let write_checkpoints = async {
        loop {
            if let Err(error) = maintenance.run_pass().await {
                tracing::warn!(%error, "cannot write a checkpoint or delete segments");
            }
            environment.sleep(MAINTENANCE_INTERVAL).await;
        }
    };
    futures::join!(advance_floors, write_checkpoints);
}

fn get_wall_origin(active: &ActiveSequencer) -> Timestamp {
    let environment = &active.process.environment;
    Timestamp::from(environment.get_wall_time()) - environment.get_instant().since_origin()
}

/// Proposes a higher floor if one is due. `floor_instant` is when that last happened.
async fn advance_floor(
    active: &Arc<ActiveSequencer>,
    floor_instant: &mut Instant,
) -> Result<(), BucketError> {
    let environment = &active.process.environment;
    let now = environment.get_instant();
    let bucket_time = active.clock.lock().get_bucket_time(now);
    let earlier_time = bucket_time.min(environment.get_wall_time().into());
    let (floor, retention) = {
        let control = &active.appender.lock().proposed_control;
        (control.get_floor(), control.settings.retention)
    };
    // Rounding down makes the steps, and so the number of floor records, independent of the write rate.
    let step_us = retention.mul_f64(FLOOR_STEP_SHARE).as_micros().max(1) as u64;
    let time = Timestamp((earlier_time - retention).0 / step_us * step_us);
    if let Some(entry) =
        find_time_entry(active, time).await?.filter(|entry| entry.position > floor.position)
        && (entry.last_txid > floor.last_txid || now - *floor_instant >= IDLE_FLOOR_INTERVAL)
        && active.appender.lock().proposed_control.settings.retention == retention
    {
        *floor_instant = now;
        drop(active.propose_record(ControlRecord::AdvanceFloor(entry)));
    }
    Ok(())
}

impl Maintenance {
    async fn run_pass(&mut self) -> Result<(), BucketError> {
        let step_us = get_wall_origin(&self.active).0.abs_diff(self.wall_origin.0);
        // Both of this host's clocks may have stood still, which only a caller's clock reveals.
        let is_suspect = std::mem::take(&mut self.active.appender.lock().is_clock_suspect);
        if is_suspect || step_us > CLOCK_STEP_THRESHOLD.as_micros() as u64 {
            let random_bits = self.active.process.environment.get_random_u64();
            let name = format!("checkpoints/probes/{random_bits:x}");
            self.create_and_read_clock(&name, Bytes::new()).await?;
            self.bucket.delete(&[name]).await?;
        }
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
            self.create_and_read_clock(&name, bytes.clone()).await?;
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

    async fn create_and_read_clock(&mut self, name: &str, bytes: Bytes) -> Result<(), BucketError> {
        let environment = &self.active.process.environment;
        let start = environment.get_instant();
        self.bucket.create(name, bytes).await?;
        let end = environment.get_instant();
        let time = self.bucket.head(name).await?.last_modified.into();
        self.active.clock.lock().record_reading(time, start..end);
        self.wall_origin = get_wall_origin(&self.active);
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
