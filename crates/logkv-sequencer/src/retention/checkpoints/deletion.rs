//! Deleting the expired segments and time chunks that a checkpoint no longer needs.
//!
//! The checkpoint is first copied to [`BOUNDARY_PREFIX`], and gets its terminator there when the deletion
//! is complete. A successor continues from the newest such checkpoint. In an opened copy it also replaces the bases.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use logkv_log::copy::{COPY_BASE_PREFIX, CopyBase};
use logkv_log::deletion_queue::DeletionQueue;
use logkv_log::format::{BOUNDARY_PREFIX, EpochEnd, Position, TIME_INDEX_PREFIX, is_log_object};
use logkv_log::reader::LogReader;
use logkv_log::state::{Checkpoint, TimeChunk};
use logkv_protocol::Timestamp;
use logkv_storage::{BucketClient, BucketError, Priority};
use tokio::sync::watch;

use super::expired_names::ExpiredNames;
use super::series::CheckpointSeries;

/// A longer deletion continues after the next checkpoint.
const MAX_PASS_DURATION: Duration = Duration::from_secs(10);

/// The deletion that one boundary allows. It may take many passes.
struct Deletion {
    boundary_name: String,
    boundary_bytes: Bytes,
    end: Position,
    floor_time: Timestamp,
    segment_names: ExpiredNames,
}

pub struct SegmentDeleter {
    bucket: BucketClient,
    boundaries: CheckpointSeries,
    /// Every segment below this position has been deleted.
    pub deleted_end: watch::Sender<Position>,
    /// Every time chunk that ends before this time has been deleted.
    deleted_time: Timestamp,
    deletion: Option<Deletion>,
    queue: DeletionQueue,
    /// The ends of the expired epochs that have no [`EpochEnd`] yet.
    unrecorded_ends: Vec<Position>,
    /// Whether the store is an opened copy whose bases this term has not listed.
    may_have_bases: bool,
}

impl SegmentDeleter {
    pub fn new(bucket: &BucketClient, is_copy: bool) -> Self {
        Self {
            // The highest priority would duplicate each slow or throttled request.
            bucket: bucket.with_priority(Priority::Background),
            boundaries: CheckpointSeries::new(bucket, BOUNDARY_PREFIX),
            deleted_end: watch::Sender::default(),
            deleted_time: Timestamp::default(),
            deletion: None,
            queue: DeletionQueue::default(),
            unrecorded_ends: Vec::new(),
            may_have_bases: is_copy,
        }
    }

    /// Deletes what `checkpoint`, whose encoding is `bytes`, does not need. Returns whether nothing remains.
    pub async fn delete_segments(
        &mut self,
        reader: &LogReader,
        checkpoint: &Checkpoint,
        bytes: Bytes,
    ) -> Result<bool, BucketError> {
        if let Some(completed) = self.boundaries.list_earlier_checkpoints().await?
            && !self.is_boundary_corrupt(&completed).await
        {
            self.deleted_end.send_replace(completed.get_deletion_end());
            self.deleted_time = completed.control.get_floor().commit_time;
        }
        let end = checkpoint.get_deletion_end();
        if self.deletion.is_none() && end > *self.deleted_end.borrow() {
            self.deletion = Some(self.start_deletion(reader, checkpoint, bytes).await?);
        }
        if self.may_have_bases && self.deletion.is_some() {
            self.queue.add_names(self.list_bases(checkpoint).await?);
            self.may_have_bases = false;
        }
        let environment = self.bucket.get_environment();
        let deadline = environment.get_instant() + MAX_PASS_DURATION;
        while let Some(deletion) = &mut self.deletion
            && environment.get_instant() < deadline
        {
            if !self.queue.is_empty() {
                self.queue.delete_step(&self.bucket).await?;
            } else if let Some(names) = deletion.segment_names.take_names(&self.bucket).await? {
                self.queue.add_names(names);
            } else {
                let bytes = deletion.boundary_bytes.clone();
                self.boundaries.replace_older(&deletion.boundary_name, bytes).await?;
                self.deleted_end.send_replace(deletion.end);
                self.deleted_time = deletion.floor_time;
                self.deletion = None;
            }
        }
        Ok(end <= *self.deleted_end.borrow())
    }

    /// `completed` was read from its terminator. A repeat of its deletion replaces the boundary itself.
    async fn is_boundary_corrupt(&self, completed: &Checkpoint) -> bool {
        let name = completed.head.end.get_descending_name(BOUNDARY_PREFIX);
        let outcome = self.bucket.get_stored::<Checkpoint>(&name).await;
        matches!(outcome, Err(BucketError::Corrupt { .. }))
    }

    async fn start_deletion(
        &mut self,
        reader: &LogReader,
        checkpoint: &Checkpoint,
        boundary_bytes: Bytes,
    ) -> Result<Deletion, BucketError> {
        let boundary_name = self.boundaries.register_checkpoint(checkpoint.head.end);
        let bucket = self.bucket.with_priority(Priority::Control);
        bucket.create(&boundary_name, boundary_bytes.clone()).await?;
        let (end, floor_time) =
            (checkpoint.get_deletion_end(), checkpoint.control.get_floor().commit_time);
        let start = *self.deleted_end.borrow();
        let (segment_names, chunk_names) = futures::try_join!(
            ExpiredNames::find(&self.bucket, reader, start, end),
            self.list_time_chunks(floor_time)
        )?;
        self.unrecorded_ends.extend(&segment_names.epoch_ends);
        self.record_epoch_ends().await;
        self.queue.add_names(chunk_names.into_iter().filter(|name| is_log_object(name)));
        Ok(Deletion { boundary_name, boundary_bytes, end, floor_time, segment_names })
    }

    /// Without these objects a node relies on the seals. So they neither hold up a deletion nor take the
    /// reserve of a full bucket. The next deletion repeats those that were omitted.
    async fn record_epoch_ends(&mut self) {
        if self.bucket.get_bucket().is_full() {
            return;
        }
        let create_object = async |end: &Position| EpochEnd(*end).create_object(&self.bucket).await;
        match try_join_all(self.unrecorded_ends.iter().map(create_object)).await {
            Ok(_) => self.unrecorded_ends.clear(),
            Err(error) => tracing::warn!(%error, "cannot record the end of an expired epoch"),
        }
    }

    /// A base has the prefixes of bulk deletes, which must leave the bucket with their keys. Once the bucket is a
    /// copy again, no base ends below the epoch of `checkpoint`, so a paused sequencer deletes none of those.
    async fn list_bases(&self, checkpoint: &Checkpoint) -> Result<Vec<String>, BucketError> {
        let epoch_start = checkpoint.head.end.epoch.get_position(0);
        let start_after = epoch_start.get_descending_name(COPY_BASE_PREFIX);
        self.bucket.list_names(COPY_BASE_PREFIX, &start_after, CopyBase::is_object_name).await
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
