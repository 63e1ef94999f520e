//! Writing checkpoints, and starting the deletions that each one allows.

mod deletion;
mod expired_names;
mod late_uploads;
mod series;
mod watermarks;
mod zonal_leftovers;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_log::format::{CHECKPOINT_PREFIX, Position};
use logkv_log::state::{Checkpoint, ControlRecord, TimeChunk};
use logkv_runtime::{Backoff, Instant, Problem};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError};

use self::deletion::SegmentDeleter;
use self::series::CheckpointSeries;
use super::clock_readings::create_and_read_clock;
use crate::commit::ActiveLog;
use crate::config::MAINTENANCE_INTERVAL;

const MAX_DELETION_RETRY_DELAY: Duration = Duration::from_secs(30);

struct CheckpointWriter {
    log: Arc<ActiveLog>,
    bucket: BucketClient,
    /// The end of the last checkpoint whose pass completed, and of the last that was attempted.
    checkpoint_end: Position,
    attempted_end: Position,
    series: CheckpointSeries,
    deleter: SegmentDeleter,
    /// Checkpoints continue while deletions fail, but nothing is deleted before this instant.
    deletion_instant: Instant,
    deletion_backoff: Backoff,
    deletion_problem: Problem,
}

pub async fn run_checkpoints(log: &Arc<ActiveLog>) {
    let (environment, bucket) = (&log.process.environment, &log.process.bucket);
    let mut writer = CheckpointWriter {
        log: log.clone(),
        bucket: bucket.clone(),
        checkpoint_end: Position::default(),
        attempted_end: Position::default(),
        series: CheckpointSeries::new(bucket, CHECKPOINT_PREFIX),
        deleter: SegmentDeleter::new(
            &create_deletion_client(log),
            log.process.copy_record.lock().is_some(),
        ),
        deletion_instant: Instant::default(),
        deletion_backoff: Backoff::new(MAINTENANCE_INTERVAL, MAX_DELETION_RETRY_DELAY),
        deletion_problem: environment.create_problem("segment_deletion"),
    };
    let (term_log, deleted_end) = (log.clone(), writer.deleter.deleted_end.subscribe());
    log.term.spawn(async move { late_uploads::delete_late_uploads(&term_log, deleted_end).await });
    log.term.spawn(zonal_leftovers::delete_zonal_leftovers(log.clone()));
    log.term.spawn(watermarks::write_watermark_hints(log.clone()));
    let problem = environment.create_problem("checkpoint");
    loop {
        problem.record_outcome("cannot write a checkpoint", &writer.run_pass().await);
        environment.sleep(MAINTENANCE_INTERVAL).await;
    }
}

/// Returns a client that repeats a deletion only while the term lasts. If the root is emptied and filled with a
/// copy, that may need the expired segments again.
fn create_deletion_client(log: &ActiveLog) -> BucketClient {
    let term = log.term.clone();
    log.process.bucket.clone().with_deletion_guard(move || {
        let term = term.clone();
        Box::pin(async move { term.confirm_leadership().await })
    })
}

impl CheckpointWriter {
    async fn run_pass(&mut self) -> Result<(), BucketError> {
        if self.log.get_head().link.end == self.checkpoint_end {
            return Ok(());
        }
        self.series.list_earlier_checkpoints().await?;
        self.log.term.continuity.confirm_log().await;
        let checkpoint = self.log.read_state(|view| view.state.create_checkpoint());
        let (end, bytes) = (checkpoint.head.end, Bytes::from(checkpoint.encode()));
        self.log.wait_until_stored(end).await;
        let name = self.series.register_checkpoint(end);
        // An earlier attempt may have created the object, whose time is then not the present.
        if std::mem::replace(&mut self.attempted_end, end) == end {
            self.bucket.create(&name, bytes.clone()).await?;
        } else {
            create_and_read_clock(&self.log, &name, bytes.clone()).await?;
        }
        // A successor that claims after this probe finds the checkpoint, so it never seals a slot
        // that is deleted below. One that claimed before it may still need every segment.
        self.log.term.confirm_leadership().await;
        self.archive_times(&checkpoint).await?;
        let environment = self.bucket.get_environment();
        if environment.get_instant() < self.deletion_instant {
            return Ok(());
        }
        let outcome = futures::try_join!(
            self.series.replace_older(&name, bytes.clone()),
            self.deleter.delete_segments(&self.log.process.reader, &checkpoint, bytes),
        );
        let context = "cannot delete old checkpoints and expired segments, so the bucket grows";
        self.deletion_problem.record_outcome(context, &outcome);
        if let Ok(((), is_complete)) = outcome {
            self.deletion_backoff.reset();
            if is_complete {
                self.checkpoint_end = end;
            }
        } else {
            let delay = self.deletion_backoff.take_delay(environment);
            self.deletion_instant = environment.get_instant() + delay;
        }
        Ok(())
    }

    async fn archive_times(&self, checkpoint: &Checkpoint) -> Result<(), BucketError> {
        let entry_count = self.log.process.config.time_chunk_entry_count;
        if let Some(chunk) =
            checkpoint.times.copy_oldest(entry_count, checkpoint.get_request_commit_horizon())
        {
            let time = chunk.get_last_time();
            self.bucket.create(&TimeChunk::get_object_name(time), chunk.encode().into()).await?;
            drop(self.log.propose_record(ControlRecord::ArchiveTimes(time)));
        }
        Ok(())
    }
}
