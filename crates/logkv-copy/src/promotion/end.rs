//! The only segment of a promotion's epoch, whose link fixes the end of the copied log.
//!
//! A seal could not end the log below a segment that the copy already has, nor inside one.

mod generations;
mod truncation;

use std::sync::Arc;

use futures::TryStreamExt;
use logkv_log::copy::{CopyBase, CopyRecord};
use logkv_log::format::{
    Epoch, EpochClaim, PendingTransaction, Position, Segment, SegmentHeader, SegmentLink,
};
use logkv_log::reader::LogReader;
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_protocol::{Timestamp, Txid};
use logkv_storage::{BucketClient, BucketError, CreateOutcome, allow_absence};

use self::generations::end_discarded_generations;
use self::truncation::truncate_segment;
use super::transfer::advance_readable_head;
use crate::CopyError;

/// The arguments of [`Segment::build`].
type SegmentContents = (SegmentHeader, Vec<PendingTransaction>);

/// Returns the base from which the log can end at `txid`.
pub(super) async fn find_base(
    bucket: &BucketClient,
    record: &CopyRecord,
    txid: Txid,
) -> Result<CopyBase, CopyError> {
    let base = record.find_recovery_point(bucket, txid).await?;
    if base.head.last_txid > txid {
        return Err(CopyError::Refused(format!(
            "--through {txid} is below txid {}, the oldest state that the copy retains",
            base.head.last_txid
        )));
    }
    Ok(base)
}

/// Returns the positions from `start` to `end`, exclusive. If damage prevents that, it returns those of the intact log
/// after `start`, provided that this reaches `through_txid`.
pub(super) async fn list_positions_through(
    bucket: &BucketClient,
    store_id: u128,
    start: SegmentLink,
    end: Position,
    through_txid: Option<Txid>,
) -> Result<impl Iterator<Item = Position> + use<>, BucketError> {
    let reader = LogReader::new(bucket.clone(), store_id);
    // That search goes backwards, through the first slot of each epoch.
    match (reader.list_positions(start.end, end).await, through_txid) {
        (Err(error), Some(txid)) if error.get_damaged_name().is_some() => {
            let mut head = start;
            advance_readable_head(bucket, store_id, &mut head, None).await?;
            if head.last_txid < txid {
                return Err(error);
            }
            reader.list_positions(start.end, head.end).await
        }
        (outcome, _) => outcome,
    }
}

/// Fails if the log cannot end at `txid`, as far as the recorded part of the copy shows.
pub(super) async fn check_through_txid(
    bucket: &BucketClient,
    record: &CopyRecord,
    txid: Txid,
) -> Result<(), CopyError> {
    if txid <= record.head.last_txid {
        let position = record.head.end.epoch.get_next().get_position(0);
        build_segment_through(bucket, record, record.head.end, position, txid).await?;
    }
    Ok(())
}

/// Returns whether the promoted copy of `record` ends where `--through txid` would end it.
pub(super) async fn has_end_at(
    bucket: &BucketClient,
    record: &CopyRecord,
    txid: Txid,
) -> Result<bool, CopyError> {
    if record.head.last_txid.0 != txid.0 + 1 {
        return Ok(record.head.last_txid == txid);
    }
    // A write is kept with its event.
    let reader = LogReader::new(bucket.clone(), record.store_id);
    let epoch = record.head.end.epoch;
    let header = reader.read_header(epoch.get_position(0)).await?;
    Ok(header.control_records.contains(&create_revocation(epoch, txid)))
}

/// Returns the error of a run that can read segments which the claim or the segment of another run excludes.
pub(super) fn create_exclusion_error(last_txid: Txid) -> CopyError {
    CopyError::Refused(format!(
        "another run has ended the copy's log at txid {last_txid}, but the source has later segments; \
         promote a new copy in an empty root, or pass --through {last_txid} to discard those"
    ))
}

/// Fails if `header`, the segment of a promotion, excludes a segment up to `head`.
pub(super) fn require_inclusion(
    header: &SegmentHeader,
    head: SegmentLink,
) -> Result<(), CopyError> {
    match header.previous.end < head.end {
        true => Err(create_exclusion_error(header.get_link().last_txid)),
        false => Ok(()),
    }
}

/// Returns the segment with which an earlier run has ended the log of the copy of `record`.
pub(super) async fn find_recorded_end(
    bucket: &BucketClient,
    record: &CopyRecord,
) -> Result<Option<Arc<SegmentHeader>>, BucketError> {
    let claim = EpochClaim::find_newest(bucket, record.head.end.epoch).await?;
    let Some(claim) = claim.filter(|claim| claim.claimant_id == record.copy_id) else {
        return Ok(None);
    };
    let reader = LogReader::new(bucket.clone(), record.store_id);
    allow_absence(reader.read_header(claim.epoch.get_position(0)).await)
}

fn create_revocation(epoch: Epoch, txid: Txid) -> ControlRecord {
    ControlRecord::ChangeSettings(SettingsChange::revoke_discarded_tokens(epoch, txid))
}

/// Ends the copied log, which reaches at least `head`, at `through_txid` or else at its first missing segment.
/// `source_end` is that of the store's log, if a fence for this copy has fixed it.
/// Returns the header of slot 0 of `epoch`, which may be that of another run.
pub(super) async fn record_end(
    bucket: &BucketClient,
    record: &CopyRecord,
    mut head: SegmentLink,
    epoch: Epoch,
    through_txid: Option<Txid>,
    source_end: Option<Position>,
) -> Result<Arc<SegmentHeader>, CopyError> {
    let (reader, position) =
        (LogReader::new(bucket.clone(), record.store_id), epoch.get_position(0));
    let end = reader.find_durable_end(head.end, Epoch(epoch.0 - 1)).await?;
    let (mut header, transactions) = if let Some(txid) = through_txid {
        let (mut header, transactions) =
            build_segment_through(bucket, record, end, position, txid).await?;
        let bases = [&find_base(bucket, record, txid).await?, record.require_base()?];
        end_discarded_generations(bucket, &mut header, bases, end).await?;
        header.control_records.push(create_revocation(epoch, txid));
        (header, transactions)
    } else {
        if let Some(last) = end.get_previous().filter(|_| end != head.end) {
            head = reader.read_header(last).await?.get_link();
        }
        build_empty_segment(record.store_id, position, head)
    };
    if through_txid.is_some() || source_end.is_none_or(|source_end| source_end > end) {
        header.control_records.push(ControlRecord::LOSS_MARKER);
    }
    let (name, segment) = (position.get_object_name(), Segment::build(header, &transactions));
    Ok(match bucket.create(&name, segment.bytes).await? {
        CreateOutcome::Created => segment.header,
        CreateOutcome::Occupied(bytes) => SegmentHeader::parse(&name, &bytes)?.into(),
    })
}

fn create_header(
    store_id: u128,
    position: Position,
    previous: SegmentLink,
    commit_time: Timestamp,
) -> SegmentHeader {
    let mut header = SegmentHeader::new(store_id, position, previous, commit_time);
    header.committed_end = previous.end;
    header
}

fn build_empty_segment(
    store_id: u128,
    position: Position,
    previous: SegmentLink,
) -> SegmentContents {
    let commit_time = Timestamp(previous.commit_time.0 + 1);
    (create_header(store_id, position, previous, commit_time), Vec::new())
}

/// Returns the segment at `position` that replaces the one with `txid`, which is below `end`.
async fn build_segment_through(
    bucket: &BucketClient,
    record: &CopyRecord,
    end: Position,
    position: Position,
    txid: Txid,
) -> Result<SegmentContents, CopyError> {
    let reader = LogReader::new(bucket.clone(), record.store_id);
    let mut head = find_base(bucket, record, txid).await?.head;
    if head.last_txid == txid {
        return Ok(build_empty_segment(record.store_id, position, head));
    }
    let mut headers = reader.read_in_order(
        list_positions_through(bucket, record.store_id, head, end, Some(txid)).await?,
    );
    while let Some(header) = headers.try_next().await? {
        if header.get_base_txid() >= txid {
            break;
        }
        head = header.get_link();
        if head.last_txid >= txid {
            let (mut kept, transactions) =
                truncate_segment(&reader.read_segment(&header).await?, position, txid);
            if kept.get_base_txid().0 + (transactions.len() as u64) < head.last_txid.0 {
                kept.control_records.push(ControlRecord::CUT_MARKER);
            }
            return Ok((kept, transactions));
        }
    }
    Err(CopyError::Refused(format!(
        "the copy has no transaction with txid {txid}; its last one before that has txid {}",
        head.last_txid
    )))
}
