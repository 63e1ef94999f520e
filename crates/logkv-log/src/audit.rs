//! Reads every retained segment, for the commands that verify a store or rebuild its derived objects.

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError, Priority};

use crate::format::{
    BOUNDARY_PREFIX, CHECKPOINT_PREFIX, Epoch, EpochClaim, LOG_PREFIX, Position, Segment,
    SegmentLink, StoreDescriptor, TIME_INDEX_PREFIX, is_log_object,
};
use crate::reader::LogReader;
use crate::state::{Checkpoint, LogState, TimeChunk, TimeEntry};

const CONCURRENT_SEGMENT_READS: usize = 64;
/// A running sequencer deletes a checkpoint when it writes the next.
const MAX_STATE_ATTEMPTS: usize = 4;
const RESTORED_CHUNK_ENTRY_COUNT: usize = 8192;

/// The log of one store, read from the bucket alone.
pub struct RetainedLog {
    bucket: BucketClient,
    reader: LogReader,
}

impl RetainedLog {
    /// Opens the store in `bucket`.
    pub async fn open(bucket: BucketClient) -> Result<Self, BucketError> {
        let store_id = StoreDescriptor::read(&bucket).await?.store_id;
        Ok(Self::new(bucket, store_id))
    }

    /// Like [`Self::open`], for a caller that knows `store_id`.
    pub fn new(bucket: BucketClient, store_id: u128) -> Self {
        Self { reader: LogReader::new(bucket.clone(), store_id), bucket }
    }

    /// Returns the state at the end of the durable log.
    pub async fn read_state(&self) -> Result<Checkpoint, BucketError> {
        for _ in 1..MAX_STATE_ATTEMPTS {
            match self.read_state_once().await {
                Err(BucketError::NotFound(_)) => {}
                outcome => return outcome,
            }
        }
        self.read_state_once().await
    }

    async fn read_state_once(&self) -> Result<Checkpoint, BucketError> {
        Ok(self.update_state(None).await?.committed)
    }

    /// Returns the state at the end of the durable log, reading only what `known_state` lacks.
    pub async fn update_state(
        &self,
        known_state: Option<LogState>,
    ) -> Result<LogState, BucketError> {
        let mut state = self.reader.load_state(known_state, false).await?;
        let end = self.find_end(state.committed.head.end).await?;
        self.reader.advance_state(&mut state, end).await?;
        Ok(state)
    }

    /// Returns the end of the durable log, which is known to reach `start`.
    pub async fn find_end(&self, start: Position) -> Result<Position, BucketError> {
        let claim = EpochClaim::find_newest(&self.bucket, Epoch(0)).await?;
        self.reader.find_verified_end(start, claim.map_or(start.epoch, |claim| claim.epoch)).await
    }

    /// Returns the positions from `start` on of the segments that `state` needs or retains.
    pub async fn list_retained_positions(
        &self,
        state: &Checkpoint,
        start: Position,
    ) -> Result<impl Iterator<Item = Position> + use<>, BucketError> {
        self.reader.list_positions(start.max(state.get_deletion_end()), state.head.end).await
    }

    /// Returns the segments from `start` to `end`, exclusive. Each is checked against its checksums
    /// and against the checksum of its predecessor.
    pub async fn read_segments(
        &self,
        start: Position,
        end: Position,
    ) -> Result<BoxStream<'static, Result<Segment, BucketError>>, BucketError> {
        let (reader, environment) = (self.reader.clone(), self.bucket.get_environment().clone());
        // Tasks, so that the requests in flight complete while the caller works on earlier segments.
        let start_read = move |position| {
            let reader = reader.clone();
            environment.spawn_task(async move { reader.read_segment_at(position).await })
        };
        let mut previous = None::<SegmentLink>;
        let check_link = move |segment: Result<Segment, BucketError>| {
            let header = &segment.as_ref().map_err(BucketError::clone)?.header;
            match previous.replace(header.get_link()) {
                Some(expected) if expected != header.previous => {
                    let cause = format!("it follows {:?}; expected {expected:?}", header.previous);
                    Err(BucketError::corrupt(&header.position.get_object_name(), cause))
                }
                _ => segment,
            }
        };
        let positions =
            futures::stream::iter(self.reader.list_positions(start.min(end), end).await?);
        Ok(positions.map(start_read).buffered(CONCURRENT_SEGMENT_READS).map(check_link).boxed())
    }

    /// Returns the checkpoints and the chunks of the time index that cannot be decoded, and the first
    /// missing claim.
    pub async fn find_corrupt_metadata(&self) -> Result<Vec<BucketError>, BucketError> {
        let mut errors = self.find_corrupt_objects::<Checkpoint>(BOUNDARY_PREFIX).await?;
        errors.extend(self.find_corrupt_derived_objects().await?);
        errors.extend(self.find_missing_claim().await?.map(BucketError::NotFound));
        Ok(errors)
    }

    /// Claims are dense, and each is created before the other objects of its epoch.
    async fn find_missing_claim(&self) -> Result<Option<String>, BucketError> {
        let mut epoch = Epoch(1);
        for name in EpochClaim::list_names(&self.bucket, Epoch(0)).await? {
            if name != EpochClaim::get_object_name(epoch) {
                return Ok(Some(EpochClaim::get_object_name(epoch)));
            }
            epoch = epoch.get_next();
        }
        let (name, start_after) = (EpochClaim::get_object_name(epoch), epoch.get_log_prefix());
        if self.bucket.find_first(LOG_PREFIX, &start_after, is_log_object).await?.is_none() {
            return Ok(None);
        }
        match self.bucket.head(&name).await {
            Err(BucketError::NotFound(_)) => Ok(Some(name)),
            outcome => outcome.map(|_| None),
        }
    }

    async fn find_corrupt_derived_objects(&self) -> Result<Vec<BucketError>, BucketError> {
        let mut errors = self.find_corrupt_objects::<Checkpoint>(CHECKPOINT_PREFIX).await?;
        errors.extend(self.find_corrupt_objects::<TimeChunk>(TIME_INDEX_PREFIX).await?);
        Ok(errors)
    }

    async fn find_corrupt_objects<T: Stored>(
        &self,
        prefix: &str,
    ) -> Result<Vec<BucketError>, BucketError> {
        let mut objects = self.bucket.list_while(prefix, "", |_| true).await?;
        objects.retain(|object| is_log_object(&object.name));
        let check_object = |name: String| async move {
            match self.bucket.get_stored::<T>(&name).await {
                Ok(_) | Err(BucketError::NotFound(_)) => Ok(None),
                Err(error @ BucketError::Corrupt { .. }) => Ok(Some(error)),
                Err(error) => Err(error),
            }
        };
        let checks = futures::stream::iter(objects).map(|object| check_object(object.name));
        let errors: Vec<_> = checks.buffered(CONCURRENT_SEGMENT_READS).try_collect().await?;
        Ok(errors.into_iter().flatten().collect())
    }

    /// Deletes the objects under `checkpoints/` that cannot be decoded, since they would keep a
    /// sequencer from starting. Returns their number.
    pub async fn delete_corrupt_checkpoints(&self) -> Result<usize, BucketError> {
        let get_name = |error| match error {
            BucketError::Corrupt { name, .. } => Some(name),
            _ => None,
        };
        let names: Vec<_> =
            self.find_corrupt_derived_objects().await?.into_iter().flat_map(get_name).collect();
        self.bucket.delete(&names).await.map(|()| names.len())
    }

    /// Archives the time index from the deletion boundary to the entries that `state` holds.
    ///
    /// A lookup takes the first chunk that ends after its time, and that chunk starts at or before the
    /// time. So these chunks need not end where the remaining ones of the sequencer do.
    pub async fn restore_time_index(&self, state: &Checkpoint) -> Result<(), BucketError> {
        let end = state.times.get_first_entry().position.get_next();
        let start = state.control.get_retained_start();
        let mut chunk =
            TimeChunk::from_entry(state.control.get_deletion_boundary().unwrap_or_default());
        if state.times.get_first_entry().position <= state.control.get_floor().position {
            return Ok(());
        }
        let mut headers = self.reader.read_headers(start, end).await?;
        while let Some(header) = headers.try_next().await? {
            let SegmentLink { commit_time, last_txid, end: next, .. } = header.get_link();
            let entry = TimeEntry { position: header.position, commit_time, last_txid };
            if chunk.push_entry(entry) == RESTORED_CHUNK_ENTRY_COUNT || next == end {
                // The header reads are not polled meanwhile, and hold the permits of their priority.
                (self.bucket.with_priority(Priority::Foreground))
                    .create(&TimeChunk::get_object_name(commit_time), chunk.encode().into())
                    .await?;
                chunk = TimeChunk::from_entry(entry);
            }
        }
        Ok(())
    }
}
