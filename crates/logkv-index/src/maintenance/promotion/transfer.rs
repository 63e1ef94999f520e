//! Copies the part of the source's log that the copy lacks.
//!
//! The error of a transfer does not say which bucket has failed. So a forced run never gives up a segment because of
//! one: it reads the source alone as far as that is possible, and must then copy all of that.

use bytes::Bytes;
use futures::{StreamExt, stream};
use logkv_log::copy::CopyRecord;
use logkv_log::format::{Epoch, EpochClaim, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError, CreateOutcome, allow_absence};

use super::PromotionOptions;
use super::access::SourceAccess;
use super::claims::create_substitute;
use crate::maintenance::{CopyError, copy_log};

const CONCURRENT_SEGMENT_READS: usize = 32;

pub(super) struct LogTransfer<'a> {
    destination: &'a BucketClient,
    store_id: u128,
    is_forced: bool,
    /// The copy's log is contiguous up to here.
    pub head: SegmentLink,
}

impl<'a> LogTransfer<'a> {
    pub fn new(
        destination: &'a BucketClient,
        record: &CopyRecord,
        options: &PromotionOptions,
    ) -> Self {
        let (store_id, is_forced) = (record.store_id, options.is_forced);
        Self { destination, store_id, is_forced, head: record.head }
    }

    /// Skips what a follower or a backup has recorded as copied.
    pub fn apply_record(&mut self, record: &CopyRecord) {
        if record.head.end > self.head.end {
            self.head = record.head;
        }
    }

    /// Extends the copy's log to `source_head`. A forced run that lacks it, or cannot reach it, copies all that
    /// the source lets it read.
    pub async fn extend_log(
        &mut self,
        source: &mut SourceAccess,
        source_head: Option<SegmentLink>,
    ) -> Result<(), CopyError> {
        if let Some(target) = source_head {
            match self.copy_through(source, target).await {
                Ok(()) => return Ok(()),
                Err(error) if !self.is_forced => {
                    self.require_retained_log(source, self.head).await?;
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        let readable_head = self.find_readable_head(source, source_head).await?;
        match self.copy_through(source, readable_head).await {
            // An earlier forced run has claimed an epoch of the source's in the copy.
            Err(CopyError::Opened) => Ok(()),
            outcome => outcome,
        }
    }

    /// Returns the last segment up to which the source delivers its log, without a request to the destination.
    async fn find_readable_head(
        &self,
        source: &mut SourceAccess,
        source_head: Option<SegmentLink>,
    ) -> Result<SegmentLink, CopyError> {
        let mut head = self.head;
        let read_log = async |source: &mut SourceAccess, head: &mut SegmentLink| {
            let advance_head = async |bucket: &BucketClient| {
                Ok(advance_readable_head(bucket, self.store_id, head).await?)
            };
            source.run_step(advance_head).await.map(|outcome| outcome.is_some())
        };
        let is_complete = read_log(source, &mut head).await?;
        if source_head.is_some_and(|target| head.end >= target.end) {
            return Ok(head);
        }
        // An answer shows that the outage has ended.
        if self.require_retained_log(source, head).await? && !is_complete {
            read_log(source, &mut head).await?;
        }
        if let Some(target) = source_head.filter(|target| head.end < target.end) {
            source.error.get_or_insert(CopyError::Refused(format!(
                "the source's segment after txid {} is lost or corrupt; its log has txid {}",
                head.last_txid, target.last_txid
            )));
        }
        Ok(head)
    }

    async fn copy_through(
        &mut self,
        source: &SourceAccess,
        target: SegmentLink,
    ) -> Result<(), CopyError> {
        if target.end > self.head.end {
            let bucket = source.get_bucket().expect("`target` was read from the source");
            self.head =
                copy_log(bucket, self.destination, self.store_id, self.head, target.end).await?;
        }
        Ok(())
    }

    /// Fails if the segments after `head` have expired. The source's index has their writes, so they are not lost.
    /// Returns whether the source has answered.
    async fn require_retained_log(
        &self,
        source: &mut SourceAccess,
        head: SegmentLink,
    ) -> Result<bool, CopyError> {
        let read_start = async |bucket: &BucketClient| {
            let reader = LogReader::new(bucket.clone(), self.store_id);
            Ok(reader.read_newest_checkpoint().await?.control.get_retained_start())
        };
        let start = source.run_step(read_start).await?;
        if start.is_none_or(|start| start <= head.end) {
            return Ok(start.is_some());
        }
        let (name, txid) = (head.end.get_object_name(), head.last_txid);
        Err(CopyError::Refused(format!(
            "the source has expired its segments from {name} on, which the copy needs; promote a new \
             copy in an empty root, or pass --through {txid} to discard the later transactions"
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

/// Moves `head` over the intact segments that continue it. It needs no listing and no checkpoint.
async fn advance_readable_head(
    bucket: &BucketClient,
    store_id: u128,
    head: &mut SegmentLink,
) -> Result<(), BucketError> {
    let (reader, mut start) = (LogReader::new(bucket.clone(), store_id), head.end);
    loop {
        let epoch = start.epoch;
        let reads = (start.slot..).map(|slot| reader.read_segment_at(epoch.get_position(slot)));
        let mut segments = stream::iter(reads).buffered(CONCURRENT_SEGMENT_READS);
        while let Some(outcome) = segments.next().await {
            match outcome {
                Ok(segment) if segment.header.previous == *head => {
                    *head = segment.header.get_link()
                }
                Err(error) if error.get_damaged_name().is_none() => return Err(error),
                // A seal is not a valid segment either.
                _ => break,
            }
        }
        if !bucket.has_object(&EpochClaim::get_object_name(epoch.get_next())).await? {
            return Ok(());
        }
        start = epoch.get_next().get_position(0);
    }
}
