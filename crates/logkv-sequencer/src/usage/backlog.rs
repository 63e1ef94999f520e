//! Reads the segments that earlier terms have left uncounted.

use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use logkv_log::format::Position;
use logkv_log::reader::LogReader;
use logkv_runtime::Environment;
use logkv_storage::BucketError;

use super::write_sums::WriteSums;
use crate::commit::SegmentWrites;

/// The bucket client limits how many are in flight. The rest keep it busy while one is slow.
const MAX_STARTED_READS: usize = 1024;
/// A term that ends soon has still recorded some progress.
const BATCH_DURATION: Duration = Duration::from_secs(1);

/// Its reads continue while a batch is being recorded.
pub(super) struct Backlog(BoxStream<'static, Result<SegmentWrites, BucketError>>);

impl Backlog {
    /// Prepares to read the segments from `start` to `end`, exclusive.
    pub async fn open(
        environment: &Environment,
        reader: &LogReader,
        [start, end]: [Position; 2],
    ) -> Result<Self, BucketError> {
        let positions = reader.list_positions(start, end).await?;
        let (environment, reader) = (environment.clone(), reader.clone());
        let start_read = move |position| {
            let reader = reader.clone();
            environment.spawn_background_task(async move {
                Ok(SegmentWrites::new(&reader.read_segment_at(position).await?))
            })
        };
        Ok(Self(stream::iter(positions).map(start_read).buffered(MAX_STARTED_READS).boxed()))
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
