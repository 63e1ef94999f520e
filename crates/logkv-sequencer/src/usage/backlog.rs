//! Reads the segments that earlier terms have left uncounted.

use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use logkv_log::format::{Epoch, Position, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_runtime::Environment;
use logkv_storage::BucketError;

use super::repair::is_damage;
use super::write_sums::WriteSums;
use crate::commit::SegmentWrites;

/// The bucket client limits how many are in flight. The rest keep it busy while one is slow.
const MAX_STARTED_READS: usize = 1024;
const CONCURRENT_LOSS_CHECKS: usize = 32;
/// A term that ends soon has still recorded some progress.
const BATCH_DURATION: Duration = Duration::from_secs(1);

/// Its reads continue while a batch is being recorded.
pub(super) struct Backlog(BoxStream<'static, Result<SegmentWrites, BucketError>>);

/// Returns the segment that `error` reports as missing or corrupt, or else `error`.
fn find_damaged_position(error: &BucketError) -> Result<Position, BucketError> {
    error.get_damaged_name().and_then(Position::parse_object_name).ok_or_else(|| error.clone())
}

/// Returns the log before the first readable segment from `start` on, or else `end`.
pub(super) async fn find_loss_end(
    reader: &LogReader,
    mut start: Position,
    end: SegmentLink,
) -> Result<SegmentLink, BucketError> {
    let positions = loop {
        match reader.list_positions(start, end.end).await {
            Ok(positions) => break positions,
            Err(error) => start = find_damaged_position(&error)?,
        }
    };
    let reads = stream::iter(positions).map(|position| reader.read_segment_at(position));
    let mut segments = reads.buffered(CONCURRENT_LOSS_CHECKS);
    while let Some(outcome) = segments.next().await {
        match outcome {
            Err(error) if is_damage(&error) => {}
            outcome => return Ok(outcome?.header.previous),
        }
    }
    Ok(end)
}

impl Backlog {
    /// Prepares to read the segments from `start` to `end`, exclusive. The reads fail at the first damaged one.
    pub async fn open(
        environment: &Environment,
        reader: &LogReader,
        [start, mut end]: [Position; 2],
    ) -> Result<Self, BucketError> {
        let mut damage = None;
        let positions = loop {
            match reader.list_positions(start, end).await {
                Ok(positions) => break positions,
                // The first segment of an epoch records the end of the previous one, which a listing also shows.
                Err(error) => {
                    let Epoch(epoch) = find_damaged_position(&error)?.epoch;
                    end = reader.find_durable_end(start, Epoch(epoch - 1)).await?;
                    damage = Some(Err(error));
                }
            }
        };
        let (environment, reader) = (environment.clone(), reader.clone());
        let start_read = move |position| {
            let reader = reader.clone();
            environment.spawn_background_task(async move {
                Ok(SegmentWrites::new(&reader.read_segment_at(position).await?))
            })
        };
        let reads = stream::iter(positions).map(start_read).buffered(MAX_STARTED_READS);
        Ok(Self(reads.chain(stream::iter(damage)).boxed()))
    }

    /// Adds the next segments to `sums`. After an error, `sums` has those before the failed read.
    pub async fn read_batch(
        &mut self,
        environment: &Environment,
        sums: &mut WriteSums,
    ) -> Result<(), BucketError> {
        let deadline = environment.get_instant() + BATCH_DURATION;
        while let Some(writes) = self.0.try_next().await? {
            sums.add_segment(environment, writes);
            if environment.get_instant() >= deadline {
                break;
            }
        }
        Ok(())
    }
}
