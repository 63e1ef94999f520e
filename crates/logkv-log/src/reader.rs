//! Reads the committed log from the bucket alone.
//!
//! A segment in the contiguous prefix of its epoch is below that epoch's lowest seal, whenever the
//! seal is written. So the durable end of the log can be found without a sequencer. In a fast epoch, the contiguous
//! packs or the end record take that role, so the standard bucket alone is a valid, slightly older store.

mod locations;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{OptionFuture, try_join_all};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use logkv_protocol::{HashRange, Timestamp};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError, ObjectInfo, Priority};
use tokio::sync::Semaphore;

use self::locations::Locations;
use crate::copy::{COPY_BASE_PREFIX, CopyRecord};
use crate::fast_log::pack_cache::SegmentPart;
use crate::format::{
    BOUNDARY_PREFIX, CHECKPOINT_PREFIX, Epoch, LOG_PREFIX, Position, SEAL, Segment, SegmentHeader,
    SegmentLink, get_terminator_name, is_log_object,
};
use crate::state::{Checkpoint, LogState};

/// The size of a full segment, for the timeout and the window of a read that precedes its header.
pub const SEGMENT_SIZE_HINT_BYTES: u64 = 1 << 20;
/// Describes an object of the log whose upload has succeeded, and that has not expired.
pub const LOST_OBJECT_CAUSE: &str = "it was uploaded, but is missing. Objects were deleted, or the bucket was replaced by an older copy";
const CONCURRENT_HEADER_READS: usize = 512;
/// Each takes two requests.
const CONCURRENT_SEGMENT_CHECKS: usize = 128;

/// What a [`LogReader`] reads in the zonal buckets.
#[derive(Clone, Copy, Default, PartialEq)]
enum ZonalReads {
    Nothing,
    /// The segments that the caller knows to be committed, and that are not packed yet.
    #[default]
    CommittedSegments,
    /// Those, and the end of the log.
    End,
}

/// Reads one store's segments and checkpoints.
#[derive(Clone)]
pub struct LogReader {
    bucket: BucketClient,
    store_id: u128,
    header_permits: Option<Arc<Semaphore>>,
    /// The checkpoints that it treats as absent.
    ignored_names: Arc<[String]>,
    zonal_reads: ZonalReads,
    locations: Arc<Locations>,
}

impl LogReader {
    /// Creates a reader that refuses segments of any store but `store_id`.
    pub fn new(bucket: BucketClient, store_id: u128) -> Self {
        let (header_permits, ignored_names, zonal_reads, locations) = Default::default();
        Self { bucket, store_id, header_permits, ignored_names, zonal_reads, locations }
    }

    /// Returns the standard bucket.
    pub fn get_bucket(&self) -> &BucketClient {
        &self.bucket
    }

    /// Returns the ID of its store.
    pub fn get_store_id(&self) -> u128 {
        self.store_id
    }

    /// Returns a reader whose requests have `priority`. It shares this one's packs.
    pub fn with_priority(&self, priority: Priority) -> Self {
        Self { bucket: self.bucket.with_priority(priority), ..self.clone() }
    }

    /// Returns a reader whose searches for the end of the log continue in the zonal buckets, and so include every
    /// acknowledged write. They fail if those cannot decide.
    pub fn with_zonal_end(&self) -> Self {
        Self { zonal_reads: ZonalReads::End, ..self.clone() }
    }

    /// Returns a reader that uses only the standard bucket. Each segment that it finds in a fast epoch is committed,
    /// so it may try any position.
    pub fn without_zonal_reads(&self) -> Self {
        Self { zonal_reads: ZonalReads::Nothing, ..self.clone() }
    }

    /// Returns a reader whose bulk reads of headers each take one of `permits`, until those are closed.
    pub fn with_header_permits(&self, permits: Arc<Semaphore>) -> Self {
        Self { header_permits: Some(permits), ..self.clone() }
    }

    /// Returns a reader that treats the checkpoints `names` as absent.
    pub(crate) fn without_checkpoints(&self, names: &[String]) -> Self {
        Self { ignored_names: names.into(), ..self.clone() }
    }

    /// Reads the header of the segment at `position`.
    pub async fn read_header(&self, position: Position) -> Result<Arc<SegmentHeader>, BucketError> {
        let decode = |bytes: Bytes| self.parse_header(position, &bytes);
        self.read_part(position, SegmentPart::Header, decode).await
    }

    /// Reads and verifies the segment at `position`.
    pub async fn read_segment_at(&self, position: Position) -> Result<Segment, BucketError> {
        let decode = |bytes| self.parse_segment(position, bytes);
        self.read_part(position, SegmentPart::Whole(SEGMENT_SIZE_HINT_BYTES), decode).await
    }

    /// Verifies that `bytes` are the segment at `position`.
    pub fn parse_segment(&self, position: Position, bytes: Bytes) -> Result<Segment, BucketError> {
        Segment::verify_bytes(self.parse_header(position, &bytes)?, bytes)
    }

    fn parse_header(
        &self,
        position: Position,
        bytes: &[u8],
    ) -> Result<Arc<SegmentHeader>, BucketError> {
        let name = position.get_object_name();
        let header = SegmentHeader::parse(&name, bytes)?;
        if (header.store_id, header.position) != (self.store_id, position) {
            let cause = format!("it is {:?} of store {:x}", header.position, header.store_id);
            return Err(BucketError::corrupt(&name, cause));
        }
        Ok(Arc::new(header))
    }

    /// Reads and verifies the segment that `header` describes.
    pub async fn read_segment(&self, header: &Arc<SegmentHeader>) -> Result<Segment, BucketError> {
        let part = SegmentPart::Whole(header.get_segment_size() as u64);
        let decode = |bytes| Segment::verify_bytes(header.clone(), bytes);
        self.read_part(header.position, part, decode).await
    }

    /// Reads and verifies the transactions that the tenants in `range` have in that segment.
    pub async fn read_slice(
        &self,
        header: &SegmentHeader,
        range: HashRange,
    ) -> Result<Bytes, BucketError> {
        let part = SegmentPart::Transactions(header.find_slice(range));
        let decode = |bytes: Bytes| header.verify_slice(range, &bytes).map(|()| bytes);
        self.read_part(header.position, part, decode).await
    }

    /// Returns the headers from `start` to `end`, exclusive, where `end` is known to be in the log.
    pub async fn read_headers(
        &self,
        start: Position,
        end: Position,
    ) -> Result<impl Stream<Item = Result<Arc<SegmentHeader>, BucketError>> + use<>, BucketError>
    {
        Ok(self.read_in_order(self.list_positions(start, end).await?))
    }

    /// Returns the positions of those headers.
    pub async fn list_positions(
        &self,
        start: Position,
        mut end: Position,
    ) -> Result<impl Iterator<Item = Position> + Clone + use<>, BucketError> {
        let mut epochs = Vec::new();
        while end.epoch > start.epoch {
            epochs.push((end.epoch, 0..end.slot));
            // A header is valid only if it follows an earlier position, so this loop ends.
            end = self.read_header(end.epoch.get_position(0)).await?.previous.end;
        }
        epochs.push((start.epoch, start.slot..end.slot));
        let positions = epochs.into_iter().rev();
        Ok(positions.flat_map(|(epoch, slots)| slots.map(move |slot| epoch.get_position(slot))))
    }

    /// Returns the headers at `positions`, which are known to be in the log.
    pub fn read_in_order<I: IntoIterator<Item = Position>>(
        &self,
        positions: I,
    ) -> impl Stream<Item = Result<Arc<SegmentHeader>, BucketError>> + use<I> {
        let reader = self.clone();
        let read = move |position| {
            let reader = reader.clone();
            async move {
                let permits = reader.header_permits.as_deref();
                let _permit = OptionFuture::from(permits.map(Semaphore::acquire)).await;
                reader.read_header(position).await
            }
        };
        stream::iter(positions).map(read).buffered(CONCURRENT_HEADER_READS)
    }

    /// Applies the segments from the head of `state` to `end`, exclusive.
    pub async fn advance_state(
        &self,
        state: &mut LogState,
        end: Position,
    ) -> Result<(), BucketError> {
        if end > state.committed.head.end {
            let mut headers = self.read_headers(state.committed.head.end, end).await?;
            while let Some(header) = headers.try_next().await? {
                state.apply_segment(&header)?;
            }
            self.learn_modes(&state.committed);
        }
        Ok(())
    }

    /// Returns `known_state` if it is at least as new as the newest checkpoint, and otherwise the
    /// state at that checkpoint. No segment above the result was deleted before this call. With
    /// `includes_requests` it holds the recent request IDs.
    pub async fn load_state(
        &self,
        known_state: Option<LogState>,
        includes_requests: bool,
    ) -> Result<LogState, BucketError> {
        let Some((prefix, newest)) = self.find_newest_checkpoint().await? else {
            return Ok(known_state.unwrap_or_default());
        };
        let is_current =
            |state: &LogState| state.committed.head.end.get_descending_name(prefix) <= newest.name;
        match known_state.filter(is_current) {
            Some(state) => {
                self.learn_modes(&state.committed);
                Ok(state)
            }
            None => {
                self.restore_state(self.read_checkpoint(&newest).await?, includes_requests).await
            }
        }
    }

    /// Returns the state at the newest checkpoint, with the recent request IDs. While it reads the headers,
    /// it creates that checkpoint's terminator if it is missing.
    pub async fn load_standby_state(&self) -> Result<LogState, BucketError> {
        let Some((_, newest)) = self.find_newest_checkpoint().await? else {
            return Ok(LogState::default());
        };
        let checkpoint = self.read_checkpoint(&newest).await?;
        // An error only makes the listings of the next takeover slower.
        let terminator = self.create_missing_terminator(checkpoint.head.end);
        futures::join!(terminator, self.restore_state(checkpoint, true)).1
    }

    /// Returns whether a checkpoint is above `end`. Otherwise no segment from `end` on has expired.
    pub async fn has_checkpoint_above(&self, end: Position) -> Result<bool, BucketError> {
        let newest = self.find_newest_checkpoint().await?;
        Ok(newest.is_some_and(|(prefix, newest)| newest.name < end.get_descending_name(prefix)))
    }

    async fn find_newest_checkpoint(
        &self,
    ) -> Result<Option<(&'static str, ObjectInfo)>, BucketError> {
        if let Some(newest) = self.find_first_checkpoint(CHECKPOINT_PREFIX).await? {
            return Ok(Some((CHECKPOINT_PREFIX, newest)));
        }
        let (boundary, record) = futures::try_join!(
            self.find_first_checkpoint(BOUNDARY_PREFIX),
            CopyRecord::read_newest(&self.bucket)
        )?;
        match (boundary, record.and_then(|record| record.base)) {
            (Some(newest), _) => Ok(Some((BOUNDARY_PREFIX, newest))),
            (None, Some(base)) => Ok(Some((COPY_BASE_PREFIX, self.bucket.head(&base.name).await?))),
            (None, None) => Ok(None),
        }
    }

    async fn find_first_checkpoint(&self, prefix: &str) -> Result<Option<ObjectInfo>, BucketError> {
        let mut start_after = String::new();
        loop {
            match self.bucket.find_first(prefix, &start_after, is_log_object).await? {
                Some(object) if self.ignored_names.contains(&object.name) => {
                    start_after = object.name
                }
                object => return Ok(object),
            }
        }
    }

    /// Returns whether the segment at `position` was never copied. A copy receives its segments out of order.
    async fn is_uncopied(&self, position: Position) -> Result<bool, BucketError> {
        let (record, newest) = futures::try_join!(
            CopyRecord::read_newest(&self.bucket),
            self.find_newest_checkpoint()
        )?;
        Ok(record.is_some_and(|record| record.head.end <= position)
            && newest.is_none_or(|(prefix, _)| prefix == COPY_BASE_PREFIX))
    }

    /// Returns the newest checkpoint, or the state at the start of the log if there is none.
    pub async fn read_newest_checkpoint(&self) -> Result<Checkpoint, BucketError> {
        match self.find_newest_checkpoint().await? {
            Some((_, newest)) => self.read_checkpoint(&newest).await,
            None => Ok(Checkpoint::default()),
        }
    }

    async fn read_checkpoint(&self, object: &ObjectInfo) -> Result<Checkpoint, BucketError> {
        let bytes = self.bucket.get(&object.name, object.size_bytes).await?;
        Checkpoint::decode(&object.name, &bytes).inspect(|checkpoint| self.learn_modes(checkpoint))
    }

    /// Returns the end of the log at the newest checkpoint.
    pub async fn find_checkpoint_end(&self) -> Result<Position, BucketError> {
        let Some((prefix, newest)) = self.find_newest_checkpoint().await? else {
            return Ok(Position::default());
        };
        match Position::parse_descending_name(&newest.name, prefix) {
            Some(position) => Ok(position),
            None => Ok(self.read_checkpoint(&newest).await?.head.end),
        }
    }

    /// Creates the terminator of the checkpoint at `end`, unless it has one. Release 0.1 wrote
    /// no terminators. It fails if no checkpoint is at `end`.
    async fn create_missing_terminator(&self, end: Position) -> Result<(), BucketError> {
        let name = end.get_descending_name(CHECKPOINT_PREFIX);
        // A listing would cross the delete markers of a checkpoint that has just been replaced.
        if self.bucket.has_object(&get_terminator_name(&name)).await? {
            return Ok(());
        }
        let bytes = self.bucket.get(&name, self.bucket.head(&name).await?.size_bytes).await?;
        self.bucket.create(&get_terminator_name(&name), bytes).await.map(drop)
    }

    /// Fails unless the log in the bucket includes `head`, which the caller knows to be committed.
    pub async fn verify_head(&self, head: SegmentLink) -> Result<(), BucketError> {
        let Some(position) = head.end.get_previous() else { return Ok(()) };
        let is_included = match self.read_header(position).await {
            // The header may come from an earlier read of its pack.
            Ok(header) if self.is_known_to_be_packed(position) => {
                header.get_link() == head
                    && (self.has_segment(position).await? || self.has_expired(position).await?)
            }
            Ok(header) => header.get_link() == head,
            // A paused claimant may have sealed the slot after the segment's deletion.
            Err(BucketError::Corrupt { .. }) => {
                !self.has_segment(position).await? && self.has_expired(position).await?
            }
            Err(BucketError::NotFound(_)) => self.has_expired(position).await?,
            Err(error) => return Err(error),
        };
        if is_included {
            return Ok(());
        }
        let cause = format!(
            "it was committed with txid {}, but is missing or has other contents. Objects were \
             deleted, or the bucket was replaced by an older copy",
            head.last_txid
        );
        Err(BucketError::corrupt(&position.get_object_name(), cause))
    }

    /// Fails unless the segment at `position`, whose upload has succeeded, is in the bucket or has expired.
    pub async fn require_segment(&self, position: Position) -> Result<(), BucketError> {
        if self.has_segment(position).await? || self.has_expired(position).await? {
            return Ok(());
        }
        Err(BucketError::corrupt(&position.get_object_name(), LOST_OBJECT_CAUSE))
    }

    /// Fails if a segment is missing between the newest checkpoint and `end`, which is known to be in the log.
    /// No process could start without it.
    pub async fn verify_segments_after_checkpoint(&self, end: Position) -> Result<(), BucketError> {
        let start = self.find_checkpoint_end().await?;
        if start >= end {
            return Ok(());
        }
        let positions: Vec<_> = self.list_positions(start, end).await?.collect();
        let epochs = positions.chunk_by(|left, right| left.epoch == right.epoch);
        let verify_epoch = async |positions: &[Position]| {
            let mut remaining = positions;
            while let Some(first) = remaining.first() {
                let listed_end = self.find_epoch_end(*first).await?;
                remaining = &remaining[remaining.partition_point(|each| *each < listed_end)..];
                // A listing omits a segment that has expired since, that the server hides, or that is not packed yet.
                let is_fast = self.is_known_to_be_fast(first.epoch);
                let check_count = if is_fast { CONCURRENT_SEGMENT_CHECKS } else { 1 };
                let unlisted;
                (unlisted, remaining) = remaining.split_at(remaining.len().min(check_count));
                try_join_all(unlisted.iter().map(|position| self.require_segment(*position)))
                    .await?;
            }
            Ok(())
        };
        try_join_all(epochs.map(verify_epoch)).await.map(drop)
    }

    /// Like [`Self::verify_segments_after_checkpoint`], but lists nothing unless a segment is missing. It reads
    /// backwards from `end`, until it finds a checkpoint or reaches `retained_start`.
    pub async fn verify_segments_without_listing(
        &self,
        retained_start: Position,
        mut end: Position,
    ) -> Result<(), BucketError> {
        let check_segment = |position: Position| async move {
            let name = position.get_next().get_descending_name(CHECKPOINT_PREFIX);
            futures::join!(self.bucket.has_object(&name), self.require_segment(position))
        };
        while end > retained_start {
            let epoch = end.epoch;
            let first_slot = retained_start.max(epoch.get_position(0)).slot;
            let positions = (first_slot..end.slot).rev().map(move |slot| epoch.get_position(slot));
            let mut checks =
                stream::iter(positions).map(check_segment).buffered(CONCURRENT_SEGMENT_CHECKS);
            while let Some((has_checkpoint, presence)) = checks.next().await {
                if has_checkpoint? {
                    return Ok(());
                }
                presence?;
            }
            if epoch == retained_start.epoch {
                break;
            }
            end = self.read_header(epoch.get_position(0)).await?.previous.end;
        }
        Ok(())
    }

    /// Returns whether the newest checkpoint allows the deletion of the segment at `position`.
    pub async fn has_expired(&self, position: Position) -> Result<bool, BucketError> {
        let Some((_, newest)) = self.find_newest_checkpoint().await? else { return Ok(false) };
        Ok(position < self.read_checkpoint(&newest).await?.control.get_retained_start())
    }

    /// Returns the state at `checkpoint`. With `includes_requests` it holds the recent request IDs.
    pub async fn restore_state(
        &self,
        checkpoint: Checkpoint,
        includes_requests: bool,
    ) -> Result<LogState, BucketError> {
        let request_time = match includes_requests {
            true => checkpoint.get_recent_request_time(),
            false => Timestamp(u64::MAX),
        };
        let positions = checkpoint.list_required_segments(request_time);
        let mut headers = self.read_in_order(positions);
        let mut state = LogState::from_checkpoint(checkpoint, request_time);
        while let Some(header) = headers.try_next().await? {
            state.restore_segment(&header);
        }
        Ok(state)
    }

    /// Returns the end of the contiguous durable log, given that it reaches `start` and that no epoch
    /// above `newest_epoch` has a segment.
    pub async fn find_durable_end(
        &self,
        start: Position,
        newest_epoch: Epoch,
    ) -> Result<Position, BucketError> {
        for epoch in (start.epoch.0 + 1..=newest_epoch.0).rev().map(Epoch) {
            let end = self.find_epoch_end(epoch.get_position(0)).await?;
            if end.slot > 0 {
                return Ok(end);
            }
        }
        self.find_epoch_end(start).await
    }

    /// Like [`Self::find_durable_end`], but fails if a later segment proves that the bucket has lost
    /// a committed one.
    pub async fn find_verified_end(
        &self,
        start: Position,
        newest_epoch: Epoch,
    ) -> Result<Position, BucketError> {
        let (end, last) = futures::try_join!(
            self.find_durable_end(start, newest_epoch),
            self.find_last_segment(start, newest_epoch),
        )?;
        let Some(last) = last.filter(|last| *last > end) else { return Ok(end) };
        let committed_end = match self.read_header(last).await {
            // An object beyond the log that cannot be read proves nothing.
            Err(BucketError::NotFound(_) | BucketError::Corrupt { .. }) => return Ok(end),
            outcome => outcome?.committed_end,
        };
        if committed_end <= end {
            return Ok(end);
        }
        // The writer may have committed more since the first listing.
        let mut end = self.find_durable_end(end, newest_epoch).await?;
        while committed_end > end && !self.is_uncopied(end).await? {
            // A follower may have stored and recorded the segment at `end` since the last listing.
            let listed_end = self.find_durable_end(end, newest_epoch).await?;
            if listed_end == end {
                let missing = end.max(committed_end.epoch.get_position(0));
                let cause = format!(
                    "it is missing, but {} records it as committed",
                    last.get_object_name()
                );
                return Err(BucketError::corrupt(&missing.get_object_name(), cause));
            }
            end = listed_end;
        }
        Ok(end)
    }

    /// Fails if a listing has hidden a segment that follows `end`, from [`Self::find_durable_end`].
    pub async fn require_listed_end(
        &self,
        end: Position,
        newest_epoch: Epoch,
    ) -> Result<(), BucketError> {
        let positions = BTreeSet::from([end, end.max(newest_epoch.get_position(0))]);
        let checks =
            positions.iter().map(|position| self.require_listed(position.get_object_name()));
        try_join_all(checks).await.map(drop)
    }

    /// Fails if `name` exists but the listing of its directory omits it. MinIO lists nothing under
    /// `a/` while the object `a` exists, which would pass for the end of the log.
    pub(crate) async fn require_listed(&self, name: String) -> Result<(), BucketError> {
        let is_stored = || self.bucket.has_object(&name);
        let directory = name.trim_end_matches(|character: char| character.is_ascii_digit());
        let start_after = &name[..name.len() - 1];
        // It may be deleted between the first two requests.
        if is_stored().await?
            && self.bucket.find_first(directory, start_after, is_log_object).await?.is_none()
            && is_stored().await?
        {
            let cause = format!(
                "the listing of {directory} omits it; on MinIO, move the object {} elsewhere",
                directory.trim_end_matches('/')
            );
            return Err(BucketError::corrupt(&name, cause));
        }
        Ok(())
    }

    /// Returns the highest position above `start`, up to `newest_epoch`, that holds a segment.
    async fn find_last_segment(
        &self,
        start: Position,
        newest_epoch: Epoch,
    ) -> Result<Option<Position>, BucketError> {
        let (start_after, mut last) = (start.get_object_name(), None);
        let listing = self.bucket.list_while(LOG_PREFIX, &start_after, |object| {
            let Some(position) = Position::parse_object_name(&object.name) else { return true };
            if position.epoch <= newest_epoch && object.size_bytes != SEAL.len() as u64 {
                last = Some(position);
            }
            position.epoch <= newest_epoch
        });
        listing.await?;
        Ok(last)
    }
}
