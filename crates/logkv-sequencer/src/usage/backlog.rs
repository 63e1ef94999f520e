//! Reads the segments that earlier terms have left uncounted.

use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use logkv_log::format::{Epoch, Position, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_log::usage::UsageRows;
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
const SALVAGE_RETRY_DELAY: Duration = Duration::from_secs(1);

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

fn read_writes(
    environment: Environment,
    reader: LogReader,
    positions: impl Iterator<Item = Position>,
) -> impl Stream<Item = Result<SegmentWrites, BucketError>> {
    let start_read = move |position| {
        let reader = reader.clone();
        environment.spawn_background_task(async move {
            Ok(SegmentWrites::new(&reader.read_segment_at(position).await?))
        })
    };
    stream::iter(positions).map(start_read).buffered(MAX_STARTED_READS)
}

/// Returns the writes of the readable segments from `start` to `end`, exclusive. It retries every error but damage.
pub(super) async fn salvage_writes(
    environment: &Environment,
    reader: &LogReader,
    [mut start, end]: [Position; 2],
) -> UsageRows {
    let mut rows = UsageRows::new(environment);
    while let Err(error) =
        add_readable_writes(environment, reader, &mut start, end, &mut rows).await
    {
        tracing::debug!(%error, "cannot read the uncounted segments");
        environment.sleep(SALVAGE_RETRY_DELAY).await;
    }
    rows
}

/// Advances `start` past each segment that it adds to `rows`.
async fn add_readable_writes(
    environment: &Environment,
    reader: &LogReader,
    start: &mut Position,
    mut end: Position,
    rows: &mut UsageRows,
) -> Result<(), BucketError> {
    let mut ranges = Vec::new();
    while *start < end {
        match reader.list_positions(*start, end).await {
            Ok(positions) => {
                ranges.push(positions);
                break;
            }
            Err(error) => {
                let position = find_damaged_position(&error)?;
                ranges.push(reader.list_positions(position, end).await?);
                end = reader.find_durable_end(*start, Epoch(position.epoch.0 - 1)).await?;
            }
        }
    }
    for positions in ranges.into_iter().rev() {
        let mut reads = read_writes(environment.clone(), reader.clone(), positions).boxed();
        while let Some(outcome) = reads.next().await {
            let mut writes = match outcome {
                Err(error) if is_damage(&error) => continue,
                outcome => outcome?,
            };
            writes.events.drain_into(rows);
            *start = writes.link.end;
        }
    }
    Ok(())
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
        let reads = read_writes(environment.clone(), reader.clone(), positions);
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
