//! The only segment of a promotion's epoch, whose link fixes the end of the copied log.
//!
//! A seal could not end the log below a segment that the copy already has, nor inside one.

use std::sync::Arc;

use futures::TryStreamExt;
use logkv_log::copy::{CopyBase, CopyRecord};
use logkv_log::format::{Epoch, PendingTransaction, Position, Segment, SegmentHeader, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_log::state::{ControlRecord, SettingsChange, TenantChange};
use logkv_protocol::{HashRange, Timestamp, Txid};
use logkv_storage::{BucketClient, CreateOutcome};

use crate::maintenance::CopyError;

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

/// Ends the copied log, which reaches at least `head`, at `through_txid` or else at its first missing segment.
/// Returns the header of slot 0 of `epoch`, which may be that of another run.
pub(super) async fn record_end(
    bucket: &BucketClient,
    record: &CopyRecord,
    mut head: SegmentLink,
    epoch: Epoch,
    through_txid: Option<Txid>,
) -> Result<Arc<SegmentHeader>, CopyError> {
    let (reader, position) =
        (LogReader::new(bucket.clone(), record.store_id), epoch.get_position(0));
    let end = reader.find_durable_end(head.end, Epoch(epoch.0 - 1)).await?;
    let segment = if let Some(txid) = through_txid {
        build_segment_through(bucket, record, end, position, txid).await?
    } else {
        if let Some(last) = end.get_previous().filter(|_| end != head.end) {
            head = reader.read_header(last).await?.get_link();
        }
        build_empty_segment(record.store_id, position, head)
    };
    let name = position.get_object_name();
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

fn build_empty_segment(store_id: u128, position: Position, previous: SegmentLink) -> Segment {
    let commit_time = Timestamp(previous.commit_time.0 + 1);
    Segment::build(create_header(store_id, position, previous, commit_time), &[])
}

/// Returns the segment at `position` that replaces the one with `txid`, which is below `end`.
async fn build_segment_through(
    bucket: &BucketClient,
    record: &CopyRecord,
    end: Position,
    position: Position,
    txid: Txid,
) -> Result<Segment, CopyError> {
    let reader = LogReader::new(bucket.clone(), record.store_id);
    let mut head = find_base(bucket, record, txid).await?.head;
    if head.last_txid == txid {
        return Ok(build_empty_segment(record.store_id, position, head));
    }
    let mut headers = reader.read_headers(head.end, end).await?;
    while let Some(header) = headers.try_next().await? {
        if header.get_base_txid() >= txid {
            break;
        }
        head = header.get_link();
        if head.last_txid >= txid {
            return Ok(truncate_segment(&reader.read_segment(&header).await?, position, txid));
        }
    }
    Err(CopyError::Refused(format!(
        "the copy has no transaction with txid {txid}; its last one before that has txid {}",
        head.last_txid
    )))
}

/// Returns a segment at `position` with the transactions of `original` up to `txid`.
fn truncate_segment(original: &Segment, position: Position, txid: Txid) -> Segment {
    let SegmentHeader { store_id, previous, commit_time, .. } = *original.header;
    let mut header = create_header(store_id, position, previous, commit_time);
    header.control_records = select_records(&original.header.control_records, txid);
    let (body, mut start_offset) = (original.get_slice(HashRange::ALL), 0);
    let mut transactions = std::collections::BTreeMap::new();
    for entry in original.header.iterate_entries(HashRange::ALL) {
        let end_offset = entry.end_offset as usize;
        let record = body.slice(std::mem::replace(&mut start_offset, end_offset)..end_offset);
        let transaction =
            PendingTransaction { record, tenant_hash: entry.tenant_hash, request: entry.request };
        transactions.insert(original.header.get_txid(&entry), transaction);
    }
    transactions.retain(|transaction_txid, _| *transaction_txid <= txid);
    let segment = Segment::build(header, &Vec::from_iter(transactions.into_values()));
    assert_eq!(segment.header.get_link().last_txid, txid, "the segment must end at txid");
    segment
}

/// A segment's records take effect after its transactions, and so after `txid`. This keeps those on which the
/// transactions up to `txid` depend: their gap, their clock, and what precedes or belongs to a tenant's deletion.
fn select_records(records: &[ControlRecord], txid: Txid) -> Vec<ControlRecord> {
    use ControlRecord::{ChangeSettings, RecordClock};
    use SettingsChange::{ChangeTenant, SkipTxids};
    let is_kept_deletion = |record: &ControlRecord| matches!(record, ChangeSettings(ChangeTenant(_, TenantChange::Delete(other))) if *other <= txid);
    // The revocation of the tenant's tokens follows its deletion.
    let prefix_length = records.iter().rposition(is_kept_deletion).map_or(0, |index| index + 2);
    let is_kept = |(index, record): &(usize, &ControlRecord)| {
        *index < prefix_length || matches!(record, ChangeSettings(SkipTxids(_)) | RecordClock(_))
    };
    records.iter().enumerate().filter(is_kept).map(|(_, record)| record.clone()).collect()
}
