//! Reads every retained segment, for the commands that verify a store or rebuild its derived objects.

mod time_index;

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError, TransferWindow};

use crate::copy::CopyRecord;
use crate::fast_log::{END_PREFIX, EndRecord};
use crate::format::{
    BOUNDARY_PREFIX, CHECKPOINT_PREFIX, CLAIM_PREFIX, Epoch, EpochClaim, LOG_PREFIX, Position,
    Segment, SegmentLink, StoreDescriptor, is_log_object,
};
use crate::reader::{LogReader, SEGMENT_SIZE_HINT_BYTES};
use crate::state::{Checkpoint, LogState, TxidGap};

const CONCURRENT_SEGMENT_READS: usize = 64;
/// A running sequencer deletes a checkpoint when it writes the next, and later the segments after it.
const MAX_STATE_ATTEMPTS: usize = 4;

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
        Self::from_reader(LogReader::new(bucket, store_id))
    }

    /// Reads the log as `reader` does.
    pub fn from_reader(reader: LogReader) -> Self {
        Self { bucket: reader.get_bucket().clone(), reader }
    }

    /// See [`LogReader::with_zonal_end`].
    pub fn with_zonal_end(&self) -> Self {
        Self::from_reader(self.reader.with_zonal_end())
    }

    /// Returns the reader of its segments.
    pub fn get_reader(&self) -> &LogReader {
        &self.reader
    }

    /// Returns the state at the end of the durable log.
    pub async fn read_state(&self) -> Result<Checkpoint, BucketError> {
        Ok(retry_replaced_checkpoint(|| self.update_state(None)).await?.committed)
    }

    /// Returns the end of the durable log, without the segments that restore its state.
    pub async fn read_head(&self) -> Result<SegmentLink, BucketError> {
        Ok(self.read_head_and_gaps().await?.0)
    }

    /// Returns whether the log continues the prefix that ends at `head`, or that has expired.
    pub async fn has_prefix(&self, head: SegmentLink) -> Result<bool, BucketError> {
        match self.reader.verify_head(head).await {
            Err(BucketError::Corrupt { .. }) => Ok(false),
            Err(error) => Err(error),
            Ok(()) => Ok(!self.is_discarded(head.end).await?),
        }
    }

    /// Returns whether a promotion has ended the log below `end`. The bucket keeps such segments until they expire.
    async fn is_discarded(&self, end: Position) -> Result<bool, BucketError> {
        if !self.bucket.has_object(&EpochClaim::get_object_name(end.epoch.get_next())).await? {
            return Ok(false);
        }
        let mut claim = EpochClaim::find_newest(&self.bucket, end.epoch).await?.unwrap_or_default();
        while claim.promotion_epoch > end.epoch {
            let epoch = claim.promotion_epoch;
            match self.reader.read_header(epoch.get_position(0)).await {
                Ok(header) if header.previous.end < end => return Ok(true),
                // It has expired, or the claim is a terminal one, whose epoch has at most a seal.
                Ok(_) | Err(BucketError::NotFound(_) | BucketError::Corrupt { .. }) => {}
                Err(error) => return Err(error),
            }
            claim = EpochClaim::read(&self.bucket, Epoch(epoch.0 - 1)).await?;
            claim.promotion_epoch = claim.promotion_epoch.min(claim.epoch);
        }
        Ok(false)
    }

    /// Like [`Self::read_head`], with the gaps in the txids that the newest checkpoint records.
    pub async fn read_head_and_gaps(&self) -> Result<(SegmentLink, Vec<TxidGap>), BucketError> {
        retry_replaced_checkpoint(|| async {
            let Checkpoint { head, control, .. } = self.reader.read_newest_checkpoint().await?;
            let end = self.find_end(head.end).await?;
            let head = match end.get_previous().filter(|_| end != head.end) {
                Some(position) => self.reader.read_header(position).await?.get_link(),
                None => head,
            };
            Ok((head, control.settings.txid_gaps.values().copied().collect()))
        })
        .await
    }

    /// Returns the state at the end of the durable log, reading only what `known_state` lacks.
    pub async fn update_state(
        &self,
        known_state: Option<LogState>,
    ) -> Result<LogState, BucketError> {
        // A copy's manifests change with its base, and not through its log.
        let known_state = known_state.filter(|state| state.committed.control.copy_id.is_none());
        let mut state = self.reader.load_state(known_state, false).await?;
        let end = self.find_end(state.committed.head.end).await?;
        self.reader.advance_state(&mut state, end).await?;
        Ok(state)
    }

    /// Returns the end of the durable log, which is known to reach `start`. Fails with
    /// [`BucketError::NotFound`] if the segments from `start` on have expired meanwhile.
    pub async fn find_end(&self, start: Position) -> Result<Position, BucketError> {
        let claim = EpochClaim::find_newest_listed(&self.bucket, Epoch(0)).await?;
        let claimed_epoch = claim.as_ref().map_or(Epoch(0), |claim| claim.epoch);
        let newest_epoch = claim.map_or(start.epoch, |claim| claim.epoch);
        let end = match self.reader.find_verified_end(start, newest_epoch).await {
            Err(BucketError::Corrupt { .. }) if self.reader.has_expired(start).await? => {
                return Err(BucketError::NotFound(start.get_object_name()));
            }
            outcome => outcome?,
        };
        // In a listing, an expired segment looks like the end of the log.
        if self.reader.has_checkpoint_above(end).await? && self.reader.has_expired(end).await? {
            return Err(BucketError::NotFound(end.get_object_name()));
        }
        futures::try_join!(
            self.reader.require_listed(EpochClaim::get_object_name(claimed_epoch.get_next())),
            self.reader.require_listed_end(end, newest_epoch),
        )?;
        Ok(end)
    }

    /// Returns the positions from `start` on of the segments that `state` needs or retains.
    pub async fn list_retained_positions(
        &self,
        state: &Checkpoint,
        start: Position,
    ) -> Result<impl Iterator<Item = Position> + use<>, BucketError> {
        self.reader.list_positions(start.max(state.get_deletion_end()), state.head.end).await
    }

    /// Returns the end of the log before the first of those segments.
    pub async fn read_start(&self, state: &Checkpoint) -> Result<SegmentLink, BucketError> {
        match self.list_retained_positions(state, Position::default()).await?.next() {
            Some(position) => Ok(self.reader.read_header(position).await?.previous),
            None => Ok(state.head),
        }
    }

    /// Returns the segments from `start` to `end`, exclusive. Each is checked against its checksums
    /// and against the checksum of its predecessor.
    pub async fn read_segments(
        &self,
        start: Position,
        end: Position,
    ) -> Result<BoxStream<'static, Result<Segment, BucketError>>, BucketError> {
        let (reader, environment) = (self.reader.clone(), self.bucket.get_environment().clone());
        let window = Arc::new(TransferWindow::with_minimum_size(&environment));
        // Tasks, so that the requests in flight complete while the caller works on earlier segments.
        let start_read = move |position| {
            let (reader, window) = (reader.clone(), window.clone());
            environment.spawn_task(async move {
                window
                    .run_transfer(
                        SEGMENT_SIZE_HINT_BYTES as usize,
                        reader.read_segment_at(position),
                    )
                    .await
            })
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

    /// Returns the checkpoints, claims and end records that cannot be decoded, and the first missing claim.
    pub async fn find_corrupt_metadata(&self) -> Result<Vec<BucketError>, BucketError> {
        let mut errors = self.find_corrupt_objects::<Checkpoint>(BOUNDARY_PREFIX).await?;
        errors.extend(self.find_corrupt_objects::<Checkpoint>(CHECKPOINT_PREFIX).await?);
        errors.extend(self.find_corrupt_objects::<EpochClaim>(CLAIM_PREFIX).await?);
        errors.extend(self.find_corrupt_objects::<EndRecord>(END_PREFIX).await?);
        errors.extend(self.find_missing_claim().await?.map(BucketError::NotFound));
        Ok(errors)
    }

    /// Like [`Self::require_deletion_checkpoint`], but also fails if such a checkpoint cannot be decoded.
    pub async fn verify_deletion_checkpoints(&self, state: &Checkpoint) -> Result<(), BucketError> {
        match self.find_corrupt_objects::<Checkpoint>(BOUNDARY_PREFIX).await?.pop() {
            Some(error) => Err(error),
            None => self.require_deletion_checkpoint(state).await,
        }
    }

    /// Fails if segments of `state` have been deleted, and the checkpoint that replaces them is missing.
    pub async fn require_deletion_checkpoint(&self, state: &Checkpoint) -> Result<(), BucketError> {
        let has_checkpoint = async || {
            let object = self.bucket.find_first(BOUNDARY_PREFIX, "", is_log_object).await?;
            // The base of a copy serves the same purpose.
            Ok::<_, BucketError>(
                object.is_some() || CopyRecord::find_newest(&self.bucket).await?.is_some(),
            )
        };
        let check_first_segment = async {
            let mut positions =
                self.reader.list_positions(Position::default(), state.head.end).await?;
            let name = positions.next().unwrap_or_default().get_object_name();
            self.bucket.head(&name).await
        };
        if state.get_deletion_end() == Position::default() || has_checkpoint().await? {
            return Ok(());
        }
        match check_first_segment.await {
            // The first deletion may have started since the first listing.
            Err(BucketError::NotFound(_)) if has_checkpoint().await? => Ok(()),
            Err(BucketError::NotFound(_)) => {
                let cause = "it lacks the checkpoint that replaces the expired segments; the next \
                             sequencer that takes over writes one";
                Err(BucketError::corrupt(BOUNDARY_PREFIX, cause))
            }
            outcome => outcome.map(drop),
        }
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
        Ok((!self.bucket.has_object(&name).await?).then_some(name))
    }

    async fn find_corrupt_objects<T: Stored>(
        &self,
        prefix: &str,
    ) -> Result<Vec<BucketError>, BucketError> {
        let is_metadata = |name: &str| {
            is_log_object(name)
                && EndRecord::parse_object_name(name).is_none_or(|(_, is_record)| is_record)
        };
        let names = self.bucket.list_names(prefix, "", is_metadata).await?;
        let check_object = |name: String| async move {
            match self.bucket.get_stored::<T>(&name).await {
                Ok(_) | Err(BucketError::NotFound(_)) => Ok(None),
                Err(error @ BucketError::Corrupt { .. }) => Ok(Some(error)),
                Err(error) => Err(error),
            }
        };
        let checks = futures::stream::iter(names).map(check_object);
        let errors: Vec<_> = checks.buffered(CONCURRENT_SEGMENT_READS).try_collect().await?;
        Ok(errors.into_iter().flatten().collect())
    }

    /// Deletes the checkpoints that would keep a sequencer from starting: those that cannot be decoded,
    /// and the late uploads of deposed sequencers, whose segments may have expired. Returns their number.
    /// It deletes none unless the other objects restore a state that is as new.
    pub async fn delete_corrupt_checkpoints(&self) -> Result<usize, BucketError> {
        let get_name = |error| match error {
            BucketError::Corrupt { name, .. } => Some(name),
            _ => None,
        };
        // A chunk of a newer format ends the repair before it has changed anything.
        self.read_archive().await?;
        let errors = self.find_corrupt_objects::<Checkpoint>(CHECKPOINT_PREFIX).await?;
        let mut names: Vec<_> = errors.into_iter().flat_map(get_name).collect();
        names.extend(self.list_superseded_checkpoints().await?);
        names.sort_unstable();
        names.dedup();
        let Some(newest_name) = names.first() else { return Ok(0) };
        let reader = self.reader.without_checkpoints(&names);
        let end = Self::from_reader(reader).read_state().await?.head.end;
        if end.get_descending_name(CHECKPOINT_PREFIX) > *newest_name {
            let cause = format!("it is missing, but {newest_name} records it as committed");
            return Err(BucketError::corrupt(&end.get_object_name(), cause));
        }
        self.bucket.delete(&names).await.map(|()| names.len())
    }

    /// Returns the checkpoints that are older than that of the last deletion of segments.
    async fn list_superseded_checkpoints(&self) -> Result<Vec<String>, BucketError> {
        let Some(boundary) = self.bucket.find_first(BOUNDARY_PREFIX, "", is_log_object).await?
        else {
            return Ok(Vec::new());
        };
        let start_after = boundary.name.replace(BOUNDARY_PREFIX, CHECKPOINT_PREFIX);
        self.bucket.list_names(CHECKPOINT_PREFIX, &start_after, is_log_object).await
    }
}

async fn retry_replaced_checkpoint<T, F: Future<Output = Result<T, BucketError>>>(
    read: impl Fn() -> F,
) -> Result<T, BucketError> {
    for _ in 1..MAX_STATE_ATTEMPTS {
        match read().await {
            Err(BucketError::NotFound(_)) => {}
            outcome => return outcome,
        }
    }
    read().await
}
