//! Ending the predecessors' epochs.
//!
//! An epoch ends at its lowest seal. The old sequencer commits only a contiguous prefix, and its PUT
//! of that slot fails, so nothing that it uploads later is ever acknowledged or read.

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use logkv_storage::{BucketClient, BucketError, CreateOutcome};

use crate::format::{Epoch, Position, SEAL};
use crate::reader::LogReader;
use crate::state::LogState;

const INITIAL_SEAL_COUNT: u64 = 4;
/// Above the upload window, so that sealing outruns a predecessor that is still writing.
const MAX_SEAL_COUNT: u64 = 512;

/// Seals every epoch below `epoch`, which this process has claimed, and returns the state at the end
/// of the log.
pub(super) async fn recover_log(
    bucket: &BucketClient,
    reader: &LogReader,
    epoch: Epoch,
    known_state: Option<LogState>,
) -> Result<LogState, BucketError> {
    // This lists the checkpoints after the claim, so no slot that is sealed below was deleted.
    let mut state = reader.load_state(known_state, true).await?;
    loop {
        let durable_end =
            reader.find_durable_end(state.committed.head.end, Epoch(epoch.0 - 1)).await?;
        let later_epochs = (durable_end.epoch.0 + 1..epoch.0).map(Epoch);
        let (sealed_end, are_later_epochs_empty, ()) = futures::try_join!(
            seal_epoch(bucket, durable_end),
            try_join_all(later_epochs.map(|epoch| seal_slot(bucket, epoch.get_position(0)))),
            reader.advance_state(&mut state, durable_end),
        )?;
        if are_later_epochs_empty.into_iter().all(|is_empty| is_empty) {
            reader.advance_state(&mut state, sealed_end).await?;
            return Ok(state);
        }
    }
}

/// Returns the lowest seal from `end` on, below which every slot holds a segment.
async fn seal_epoch(bucket: &BucketClient, mut end: Position) -> Result<Position, BucketError> {
    if end == Position::default() {
        return Ok(end);
    }
    let mut seal_count = INITIAL_SEAL_COUNT;
    loop {
        let positions = (end.slot..end.slot + seal_count).map(|slot| end.epoch.get_position(slot));
        let mut outcomes: FuturesOrdered<_> =
            positions.map(|position| seal_slot(bucket, position)).collect();
        while let Some(is_sealed) = outcomes.next().await {
            if is_sealed? {
                return Ok(end);
            }
            end = end.get_next();
        }
        seal_count = (seal_count * 16).min(MAX_SEAL_COUNT);
    }
}

/// Returns whether `position` holds a seal, as opposed to a segment.
async fn seal_slot(bucket: &BucketClient, position: Position) -> Result<bool, BucketError> {
    let outcome = bucket.create(&position.get_object_name(), Bytes::from_static(SEAL)).await?;
    Ok(outcome == CreateOutcome::Created)
}
