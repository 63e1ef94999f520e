//! Copies the part of the source's log that the copy lacks.
//!
//! The error of a transfer does not say which bucket has failed. So a forced run never gives up a segment because of
//! one: it reads the source alone as far as that is possible, and must then copy all of that.
//!
//! A run opens the copy only if that has the whole sealed log, or if [`LogTransfer::finish_log`] has tried the next
//! segment for the whole timeout. That final reading and its seals need only the segments and the claims.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use logkv_log::copy::CopyRecord;
use logkv_log::format::{Epoch, EpochClaim, Position, SEAL, SegmentLink, has_later_log};
use logkv_log::reader::LogReader;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError, CreateOutcome, allow_absence};

use super::PromotionOptions;
use super::access::{OUTAGE_TIMEOUT, SourceAccess};
use super::claims::create_substitute;
use super::end::create_exclusion_error;
use super::source::{Source, end_source_log};
use crate::{CopyError, copy_log};

const CONCURRENT_SEGMENT_READS: usize = 32;
/// A reading that has not ended after this many segments of one epoch looks for a limit.
const SEGMENTS_PER_LIMIT_SEARCH: u64 = 256;
/// For the reads that only help to find an epoch's mode, beside one that has the whole timeout of an outage.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const DAMAGE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What is known of the end of the source's log.
#[derive(Clone, Copy)]
enum LogEnd {
    Sealed(Position),
    AtLeast(Position),
}

pub(super) struct LogTransfer<'a> {
    destination: &'a BucketClient,
    store_id: u128,
    is_forced: bool,
    /// Whether the run discards the log after a txid.
    is_truncating: bool,
    /// The copy's log is contiguous up to here.
    pub head: SegmentLink,
    /// The source does not deliver the segment after this one, as the final reading has shown.
    last_readable_head: Option<SegmentLink>,
}

impl<'a> LogTransfer<'a> {
    pub fn new(
        destination: &'a BucketClient,
        record: &CopyRecord,
        options: &PromotionOptions,
    ) -> Self {
        let (store_id, is_forced) = (record.store_id, options.is_forced);
        let (is_truncating, head) = (options.through_txid.is_some(), record.head);
        Self { destination, store_id, is_forced, is_truncating, head, last_readable_head: None }
    }

    /// Skips what a follower or a backup has recorded as copied.
    pub fn apply_record(&mut self, record: &CopyRecord) {
        if record.head.end > self.head.end {
            self.head = record.head;
        }
    }

    /// Extends the copy's log to `source_head`, before the fence. A forced run that lacks it, or cannot reach it,
    /// copies what the source lets it read.
    pub async fn extend_log(
        &mut self,
        source: &mut SourceAccess,
        source_head: Option<SegmentLink>,
    ) -> Result<(), CopyError> {
        if let Some(bucket) = source.get_bucket().filter(|_| !self.is_forced) {
            self.require_claims(bucket).await?;
        }
        if self.try_copy_through(source, source_head).await? {
            return Ok(());
        }
        let mut head = self.head;
        let advance_head = async |bucket: &BucketClient| {
            Ok(advance_readable_head(bucket, self.store_id, &mut head, None).await?)
        };
        // No final reading follows for `--through`.
        let is_readable = source.run_step_as(self.is_truncating, advance_head).await?.is_some();
        self.copy_readable_log(source, head, source_head, is_readable).await
    }

    /// Copies the rest of the log, which ends at `sealed_head` if this run has sealed it below `terminal_epoch`.
    pub async fn finish_log(
        &mut self,
        source: &mut Source<'_>,
        terminal_epoch: Option<Epoch>,
        sealed_head: Option<SegmentLink>,
    ) -> Result<(), CopyError> {
        let access = &mut source.access;
        if self.try_copy_through(access, sealed_head).await? {
            return Ok(());
        }
        let mut head = self.head;
        let end = match sealed_head {
            Some(sealed) => LogEnd::Sealed(sealed.end),
            None => LogEnd::AtLeast(source.listed_end),
        };
        let mut is_readable = self.read_final_log(access, &mut head, end, terminal_epoch).await?;
        let damaged_position = source.damaged_name.as_deref().and_then(Position::parse_object_name);
        // Only seals stop the uploads in flight. Without listings the slot might be that of a lost or expired
        // segment, so the run does not report these as a fence.
        while let Some(epoch) = terminal_epoch
            && sealed_head.is_none()
            && is_readable
            && head.end.epoch < epoch
            && damaged_position.is_none_or(|position| position < head.end)
        {
            let end = head.end;
            let seal = async |bucket: &BucketClient| {
                let reader = LogReader::new(bucket.clone(), self.store_id).without_zonal_reads();
                probe_mode(&reader, end).await;
                Ok(end_source_log(&reader, end, epoch).await?)
            };
            let outcome = access.run_required_step(seal).await?;
            let log_end = outcome.flatten().map_or(LogEnd::AtLeast(end), LogEnd::Sealed);
            is_readable = self.read_final_log(access, &mut head, log_end, terminal_epoch).await?;
            // Otherwise a later epoch has started meanwhile.
            if outcome != Some(None) || head.end == end {
                break;
            }
        }
        self.last_readable_head = Some(head);
        self.copy_readable_log(access, head, sealed_head, is_readable).await
    }

    /// Returns whether a log that ends at `head` has every segment that the source delivers.
    pub fn is_complete(&self, head: SegmentLink, sealed_head: Option<SegmentLink>) -> bool {
        [sealed_head, self.last_readable_head].iter().flatten().any(|last| last.end <= head.end)
    }

    /// Moves `head` as far as the source delivers its log, with the whole timeout for each failure. Returns whether
    /// it has ended at an answer of the source.
    async fn read_final_log(
        &self,
        source: &mut SourceAccess,
        head: &mut SegmentLink,
        mut end: LogEnd,
        terminal_epoch: Option<Epoch>,
    ) -> Result<bool, CopyError> {
        let read_log = async |bucket: &BucketClient| {
            let (mut idle_time, mut is_first_pass) = (Duration::ZERO, true);
            loop {
                let start = head.end;
                let has_damage =
                    advance_readable_head(bucket, self.store_id, head, terminal_epoch).await?;
                if head.end > start {
                    idle_time = Duration::ZERO;
                }
                // A failing server or proxy may also answer 404, or with other bytes.
                let is_incomplete = match &mut end {
                    LogEnd::Sealed(end) => head.end < *end,
                    LogEnd::AtLeast(end) => {
                        // A source that takes writes would otherwise keep the reading going.
                        if std::mem::take(&mut is_first_pass)
                            && let Some(later) =
                                find_later_segment(bucket, self.store_id, head.end).await
                        {
                            *end = later.get_next().max(*end);
                        }
                        has_damage || head.end < *end
                    }
                };
                if !is_incomplete || idle_time >= OUTAGE_TIMEOUT {
                    return Ok(());
                }
                bucket.get_environment().sleep(DAMAGE_RETRY_INTERVAL).await;
                idle_time += DAMAGE_RETRY_INTERVAL;
            }
        };
        Ok(source.run_required_step(read_log).await?.is_some())
    }

    /// Copies the log up to `head`, after which the source has delivered no segment. `is_readable` says that it
    /// has answered the request for the next one.
    async fn copy_readable_log(
        &mut self,
        source: &mut SourceAccess,
        head: SegmentLink,
        source_head: Option<SegmentLink>,
        is_readable: bool,
    ) -> Result<(), CopyError> {
        // A source that has served no object would only cost another timeout.
        let may_show_expiry = is_readable || source_head.is_some() || !source.has_failing_gets;
        if may_show_expiry && source_head.is_none_or(|target| head.end < target.end) {
            let is_retained =
                self.require_retained_log(source, head, source_head.is_some()).await?;
            if is_readable && !is_retained && source.is_original {
                self.require_last_segment(source, head).await?;
            }
        }
        if let Some(target) = source_head.filter(|target| head.end < target.end) {
            source.error.get_or_insert(CopyError::Refused(format!(
                "the source's segment after txid {} is lost or corrupt; its log has txid {}",
                head.last_txid, target.last_txid
            )));
        }
        self.copy_through(source.get_required_bucket().as_ref(), head, true).await
    }

    /// Returns whether it has copied the log up to `source_head`. Only a forced run continues without that.
    async fn try_copy_through(
        &mut self,
        source: &mut SourceAccess,
        source_head: Option<SegmentLink>,
    ) -> Result<bool, CopyError> {
        let Some(target) = source_head else { return Ok(false) };
        match self.copy_through(source.get_bucket(), target, false).await {
            Err(error) if !self.is_forced => {
                self.require_retained_log(source, self.head, true).await?;
                Err(error)
            }
            outcome => Ok(outcome.is_ok()),
        }
    }

    async fn copy_through(
        &mut self,
        source: Option<&BucketClient>,
        target: SegmentLink,
        replaces_unreadable_claims: bool,
    ) -> Result<(), CopyError> {
        if target.end <= self.head.end {
            return Ok(());
        }
        let bucket = source.expect("`target` was read from the source");
        let (start, end) = (self.head, target.end);
        let transfer = copy_log(
            bucket,
            self.destination,
            self.store_id,
            start,
            end,
            replaces_unreadable_claims,
        );
        self.head = match transfer.await {
            // An earlier forced run has claimed an epoch of the source's in the copy.
            Err(CopyError::Opened) => match self.find_copied_head().await? {
                head if self.is_truncating => head,
                head => return Err(create_exclusion_error(head.last_txid)),
            },
            outcome => outcome?,
        };
        Ok(())
    }

    /// Fails if a claim of the log after the head is damaged in `source` and absent from the copy. Tokens and cursors
    /// name their epoch's claimant, which a substitute lacks.
    async fn require_claims(&self, source: &BucketClient) -> Result<(), CopyError> {
        let mut epoch = self.head.end.epoch;
        while has_later_log(source, epoch).await? {
            epoch = epoch.get_next();
            let Err(error) = EpochClaim::read(source, epoch).await else { continue };
            let Some(name) = error.get_damaged_name() else { return Err(error.into()) };
            if !self.destination.has_object(name).await? {
                return Err(CopyError::Refused(format!(
                    "the source's {name} is missing or corrupt; restore it, or pass --force, which \
                     may end the tokens and cursors of epoch {epoch}"
                )));
            }
        }
        Ok(())
    }

    /// Returns the end of the copy's log below the claim of a promotion.
    async fn find_copied_head(&self) -> Result<SegmentLink, BucketError> {
        let (reader, start) =
            (LogReader::new(self.destination.clone(), self.store_id), self.head.end);
        let claim = EpochClaim::find_newest(self.destination, start.epoch).await?;
        let epoch = claim.map_or(0, |claim| claim.promotion_epoch.0.saturating_sub(1));
        let end = reader.find_durable_end(start, Epoch(epoch)).await?;
        match end.get_previous().filter(|_| end != start) {
            Some(last) => Ok(reader.read_header(last).await?.get_link()),
            None => Ok(self.head),
        }
    }

    /// Fails if the segments after `head` have expired. The source's index has their writes, so they are not lost.
    /// `has_gap` says that the source is known to have a later segment. Returns whether it has read the checkpoint.
    async fn require_retained_log(
        &self,
        source: &mut SourceAccess,
        head: SegmentLink,
        has_gap: bool,
    ) -> Result<bool, CopyError> {
        let read_start = async |bucket: &BucketClient| {
            let reader = LogReader::new(bucket.clone(), self.store_id);
            Ok(reader.read_newest_checkpoint().await?.control.get_retained_start())
        };
        let start = source.run_step_as(has_gap, read_start).await?;
        if start.is_none_or(|start| start <= head.end) {
            return Ok(start.is_some());
        }
        let (name, txid) = (head.end.get_object_name(), head.last_txid);
        Err(CopyError::Refused(format!(
            "the source has expired its segments from {name} on, which the copy needs; promote a new \
             copy in an empty root, or pass --through {txid} to discard the later transactions"
        )))
    }

    /// Fails if the segments after `head` may have expired, for a source whose checkpoint is unreadable. Segments expire
    /// in order and only below a checkpoint, so either the segment of `head` or a listing can exclude that.
    async fn require_last_segment(
        &self,
        source: &mut SourceAccess,
        head: SegmentLink,
    ) -> Result<(), CopyError> {
        let Some(last) = head.end.get_previous() else { return Ok(()) };
        let name = last.get_object_name();
        let is_absent = async |bucket: &BucketClient| {
            match LogReader::new(bucket.clone(), self.store_id).has_segment(last).await {
                // Only the checkpoint has the mode of an epoch whose first segment has expired.
                Err(_) => Ok(allow_absence(bucket.get_range(&name, 0..1).await)?.is_none()),
                Ok(has_segment) => Ok(!has_segment),
            }
        };
        let has_later_checkpoint = async |bucket: &BucketClient| {
            Ok(LogReader::new(bucket.clone(), self.store_id).has_checkpoint_above(head.end).await?)
        };
        if source.run_required_step(is_absent).await? != Some(true)
            || source.run_step(has_later_checkpoint).await? == Some(false)
        {
            return Ok(());
        }
        Err(CopyError::Refused(format!(
            "the source lacks {name}, and its checkpoint is unreadable, so it may have expired segments \
             that the copy needs; repeat the command once it serves listings and checkpoints, or pass \
             --through {} to discard any later transactions",
            head.last_txid
        )))
    }

    /// Copies the claims between the head and `terminal_epoch`. The claims of the promotion then have the same
    /// epoch in both buckets.
    pub async fn copy_claims(
        &self,
        source: &mut SourceAccess,
        terminal_epoch: Epoch,
    ) -> Result<(), CopyError> {
        for epoch in (self.head.end.epoch.0 + 1..terminal_epoch.0).map(Epoch) {
            let name = EpochClaim::get_object_name(epoch);
            let read_claim =
                async |bucket: &BucketClient| Ok(allow_absence(bucket.get(&name, 0).await)?);
            let Some(bytes) = source.run_step(read_claim).await? else { break };
            // A run that could not read this claim has created a second terminal one. It would fence the copy.
            let is_terminal = |bytes: &Bytes| {
                EpochClaim::decode(&name, bytes).is_ok_and(|claim| claim.is_terminal())
            };
            if bytes.as_ref().is_some_and(is_terminal) {
                break;
            }
            let is_corrupt = |bytes: &Bytes| {
                matches!(EpochClaim::decode(&name, bytes), Err(BucketError::Corrupt { .. }))
            };
            let has_claim = match bytes.filter(|bytes| !is_corrupt(bytes)) {
                Some(bytes) => {
                    self.destination.create(&name, bytes).await? == CreateOutcome::Created
                }
                // The epoch has no segment, so the source's log adds nothing to the substitute.
                None => {
                    let bucket = self.destination;
                    create_substitute(bucket, bucket, self.store_id, epoch).await?.promotion_epoch
                        < epoch
                }
            };
            // A forced run has claimed the epoch.
            if !has_claim {
                break;
            }
        }
        Ok(())
    }
}

/// Reads the segment before `end`. If that is an object of its own, `reader` then needs neither the epoch's first
/// segment nor a checkpoint to know that the epoch is a standard one.
pub(super) async fn probe_mode(reader: &LogReader, end: Position) {
    if let Some(last) = end.get_previous() {
        let environment = reader.get_bucket().get_environment();
        drop(environment.timeout(PROBE_TIMEOUT, reader.read_header(last)).await);
    }
}

/// Returns a position that the committed log, which reaches `start`, had not reached before this call.
async fn find_free_slot(reader: &LogReader, start: Position) -> Result<Position, BucketError> {
    let (mut distance, mut was_absent) = (CONCURRENT_SEGMENT_READS as u64, false);
    loop {
        let position = start.epoch.get_position(start.slot + distance);
        let is_absent = !reader.has_segment(position).await?;
        // One absent object may be a wrong answer.
        if is_absent && was_absent {
            return Ok(position);
        }
        (distance, was_absent) = (distance + if is_absent { 1 } else { distance / 2 }, is_absent);
    }
}

/// Returns the last readable segment among the slots that follow `end`.
async fn find_later_segment(
    bucket: &BucketClient,
    store_id: u128,
    end: Position,
) -> Option<Position> {
    let reader = LogReader::new(bucket.clone(), store_id).without_zonal_reads();
    let slots = (end.slot + 1..).take(CONCURRENT_SEGMENT_READS);
    let headers =
        join_all(slots.map(|slot| reader.read_header(end.epoch.get_position(slot)))).await;
    headers.into_iter().flatten().map(|header| header.position).next_back()
}

/// Returns whether neither `position` nor slot 0 of its epoch is an object, while no checkpoint can be read to tell
/// whether the epoch is fast.
async fn is_absent_in_unknown_mode(reader: &LogReader, position: Position) -> bool {
    let is_absent = async |position: Position| {
        let (bucket, name) = (reader.get_bucket(), position.get_object_name());
        let read = bucket.get_environment().timeout(PROBE_TIMEOUT, bucket.get_range(&name, 0..1));
        matches!(read.await, Ok(Err(BucketError::NotFound(_))))
    };
    is_absent(position.epoch.get_position(0)).await
        && is_absent(position).await
        && reader.find_fast_epoch(position.epoch).await.is_err()
}

/// Moves `head` over the intact segments that continue it. It needs no listing and no checkpoint, and with
/// `terminal_epoch` no claim. Returns whether the object after `head` is corrupt.
pub(crate) async fn advance_readable_head(
    bucket: &BucketClient,
    store_id: u128,
    head: &mut SegmentLink,
    terminal_epoch: Option<Epoch>,
) -> Result<bool, BucketError> {
    // A segment in a zonal bucket need not be committed.
    let reader = LogReader::new(bucket.clone(), store_id).without_zonal_reads();
    let mut start = head.end;
    let mut has_damage = false;
    loop {
        let epoch = start.epoch;
        let reads = (start.slot..).map(|slot| reader.read_segment_at(epoch.get_position(slot)));
        let mut segments = stream::iter(reads).buffered(CONCURRENT_SEGMENT_READS);
        let (mut has_object, mut limit) = (false, None);
        while let Some(outcome) = segments.next().await {
            has_object |= !matches!(outcome, Err(BucketError::NotFound(_)));
            match outcome {
                Ok(segment) if segment.header.previous == *head => {
                    (*head, has_damage) = (segment.header.get_link(), false);
                    // A source that takes writes may extend its log faster than it is read.
                    if limit.is_none()
                        && (head.end.slot - start.slot).is_multiple_of(SEGMENTS_PER_LIMIT_SEARCH)
                    {
                        limit = find_free_slot(&reader, head.end).await.ok();
                    }
                    if limit.is_some_and(|limit| head.end >= limit) {
                        break;
                    }
                }
                Ok(_) | Err(BucketError::NotFound(_)) => break,
                // A seal is not a valid segment either.
                Err(BucketError::Corrupt { name, .. }) => {
                    drop(segments);
                    let bytes = bucket.get_range(&name, 0..SEAL.len() as u64 + 1).await;
                    has_damage |= allow_absence(bytes)?.is_none_or(|bytes| bytes != SEAL);
                    break;
                }
                Err(error) => {
                    drop(segments);
                    let position = head.end.max(start);
                    if !is_absent_in_unknown_mode(&reader, position).await {
                        return Err(error);
                    }
                    break;
                }
            }
        }
        // Either a claim or a first slot shows that an epoch exists. The 404 of a HEAD may have any cause.
        let name = EpochClaim::get_object_name(epoch);
        if epoch > head.end.epoch
            && !has_object
            && match terminal_epoch {
                Some(terminal_epoch) => epoch >= terminal_epoch,
                None => allow_absence(bucket.get(&name, 0).await)?.is_none(),
            }
        {
            return Ok(has_damage);
        }
        start = epoch.get_next().get_position(0);
    }
}
