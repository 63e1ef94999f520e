//! Ends the generations that a discarded part of the log has granted.
//!
//! The copy may hold their layers, and the collector deletes only those of a generation that the log has ended.

use futures::TryStreamExt;
use logkv_log::copy::CopyBase;
use logkv_log::format::{Position, SegmentHeader};
use logkv_log::reader::LogReader;
use logkv_log::shard::NodeId;
use logkv_log::state::{Checkpoint, ControlRecord, ControlState};
use logkv_protocol::Txid;
use logkv_storage::{BucketClient, BucketError};

/// Applies the records of `header` that grant generations.
fn apply_grants(control: &mut ControlState, header: &SegmentHeader) -> Result<(), BucketError> {
    for record in &header.control_records {
        if matches!(record, ControlRecord::AssignIndexer(..) | ControlRecord::SplitShard(..)) {
            control
                .apply_record(record, header.commit_time, Txid::MAX)
                .map_err(|cause| BucketError::corrupt(&header.position.get_object_name(), cause))?;
        }
    }
    Ok(())
}

/// Returns the control state of `base`, with the shards and generations at `end`.
async fn read_generations(
    bucket: &BucketClient,
    reader: &LogReader,
    base: &CopyBase,
    end: Position,
) -> Result<ControlState, BucketError> {
    let Checkpoint { head, mut control, .. } = bucket.get_stored(&base.name).await?;
    if end > head.end {
        let mut headers = reader.read_headers(head.end, end).await?;
        while let Some(header) = headers.try_next().await? {
            apply_grants(&mut control, &header)?;
        }
    }
    Ok(control)
}

/// Adds grants to the promotion's `header`, which continues `kept_base`, until they exceed every generation of the
/// copied log, which continues `newest_base` up to `end`. No node has their indexer's ID, so the next sequencer
/// assigns another.
pub(super) async fn end_discarded_generations(
    bucket: &BucketClient,
    header: &mut SegmentHeader,
    [kept_base, newest_base]: [&CopyBase; 2],
    end: Position,
) -> Result<(), BucketError> {
    let reader = LogReader::new(bucket.clone(), header.store_id);
    let mut kept = read_generations(bucket, &reader, kept_base, header.previous.end).await?;
    apply_grants(&mut kept, header)?;
    let discarded = match read_generations(bucket, &reader, newest_base, end).await {
        // The promotion may be meant to discard the damage.
        Err(error @ (BucketError::NotFound(_) | BucketError::Corrupt { .. })) => {
            tracing::warn!(%error, "cannot read the discarded log, so its layers may remain");
            return Ok(());
        }
        outcome => outcome?,
    };
    let [kept_serial, discarded_serial] = [&kept, &discarded]
        .map(|control| control.shards.iter().map(|shard| shard.generation.0).max().unwrap_or(0));
    if let Some(shard) = kept.shards.first().filter(|_| discarded_serial > kept_serial) {
        let grant = |_| ControlRecord::AssignIndexer(shard.id, NodeId(0));
        header.control_records.extend((kept_serial..=discarded_serial).map(grant));
    }
    Ok(())
}
