//! How the claimant of an epoch ends the earlier ones.

use std::ops::Range;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use logkv_storage::{BucketClient, BucketError, CreateOutcome};

use crate::fast_log::recovery::end_fast_epoch;
use crate::format::{Epoch, Position, SEAL};
use crate::reader::LogReader;

const INITIAL_SEAL_COUNT: usize = 4;
/// Above the upload window, so that sealing outruns a predecessor that is still writing.
const MAX_SEAL_COUNT: usize = 512;

/// The search for an epoch's end: the lowest seal below which every slot holds a segment.
///
/// Each round writes seals into consecutive slots in parallel. Rounds grow, so that they outrun a
/// predecessor that is still writing. It does no I/O, so the model checks drive it too.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SealSearch {
    first_slot: u64,
    /// Whether each slot of this round holds a seal, once that is known.
    outcomes: Vec<Option<bool>>,
    max_round_size: usize,
}

impl SealSearch {
    /// Starts at `first_slot`, below which every slot holds a segment.
    pub fn new(first_slot: u64, round_size: usize, max_round_size: usize) -> Self {
        Self { first_slot, outcomes: vec![None; round_size], max_round_size }
    }

    /// Returns the slots of the current round.
    pub fn get_round(&self) -> Range<u64> {
        self.first_slot..self.first_slot + self.outcomes.len() as u64
    }

    /// Records what `slot` holds after the attempt to seal it. Returns the epoch's end if that is now
    /// known. Starts the next round if this one found only segments.
    pub fn record_outcome(&mut self, slot: u64, is_sealed: bool) -> Option<u64> {
        self.outcomes[(slot - self.first_slot) as usize] = Some(is_sealed);
        let Some(index) = self.outcomes.iter().position(|outcome| *outcome != Some(false)) else {
            let round_size = (self.outcomes.len() * 16).min(self.max_round_size);
            *self = Self::new(self.get_round().end, round_size, self.max_round_size);
            return None;
        };
        self.outcomes[index].map(|_| self.first_slot + index as u64)
    }
}

/// Ends the epochs from that of `durable_end` up to `claimed_epoch`, exclusive, and returns the end of the log.
/// Returns `None` if a later epoch than that of `durable_end` has a segment by now.
pub async fn end_log(
    reader: &LogReader,
    durable_end: Position,
    claimed_epoch: Epoch,
) -> Result<Option<Position>, BucketError> {
    let bucket = reader.get_bucket();
    let end = async {
        if durable_end.slot > 0
            && let Some(fast_epoch) = reader.find_fast_epoch(durable_end.epoch).await?
        {
            return Box::pin(end_fast_epoch(reader, &fast_epoch, durable_end)).await;
        }
        seal_epoch(bucket, durable_end).await
    };
    let later_epochs = (durable_end.epoch.0 + 1..claimed_epoch.0).map(Epoch);
    let (sealed_end, are_later_epochs_empty) = futures::try_join!(
        end,
        try_join_all(later_epochs.map(|epoch| seal_slot(bucket, epoch.get_position(0)))),
    )?;
    Ok(are_later_epochs_empty.into_iter().all(|is_empty| is_empty).then_some(sealed_end))
}

/// Returns the lowest seal from `end` on, below which every slot holds a segment.
async fn seal_epoch(bucket: &BucketClient, end: Position) -> Result<Position, BucketError> {
    if end == Position::default() {
        return Ok(end);
    }
    let mut search = SealSearch::new(end.slot, INITIAL_SEAL_COUNT, MAX_SEAL_COUNT);
    loop {
        let seal =
            |slot| async move { (slot, seal_slot(bucket, end.epoch.get_position(slot)).await) };
        let mut outcomes: FuturesUnordered<_> = search.get_round().map(seal).collect();
        while let Some((slot, is_sealed)) = outcomes.next().await {
            if let Some(slot) = search.record_outcome(slot, is_sealed?) {
                return Ok(end.epoch.get_position(slot));
            }
        }
    }
}

/// Returns whether `position` holds a seal, as opposed to a segment.
pub async fn seal_slot(bucket: &BucketClient, position: Position) -> Result<bool, BucketError> {
    let outcome = bucket.create(&position.get_object_name(), Bytes::from_static(SEAL)).await?;
    Ok(outcome == CreateOutcome::Created)
}
