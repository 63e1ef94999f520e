//! Copies the objects to which the sequencer has moved the older parts of its state.

use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::format::{Position, TIME_INDEX_PREFIX, is_log_object};
use logkv_log::state::{Checkpoint, TimeChunk};
use logkv_log::usage::UsageTotals;
use logkv_protocol::Timestamp;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, ObjectInfo, Priority};

use super::CopyError;
use super::transfer::Transfers;

const CONCURRENT_CHUNK_COUNT: usize = 64;
const CONCURRENT_USAGE_ARCHIVES: usize = 8;

pub(super) struct ArchiveCopier {
    /// The copy's chunks resolve the retained times below this one.
    resolved_time: Timestamp,
    /// The copy has this archive of the usage, and those of the hours before it.
    usage_archive: Option<Position>,
}

impl ArchiveCopier {
    /// Starts with the archives of `base`.
    pub fn new(base: &Checkpoint) -> Self {
        Self {
            resolved_time: base.times.get_first_entry().commit_time,
            usage_archive: base.control.usage.archive,
        }
    }

    /// Returns whether `state` has an earlier archive of the usage than the copy, as after a promotion.
    pub fn is_earlier(&self, state: &Checkpoint) -> bool {
        state.control.usage.archive < self.usage_archive
    }

    async fn copy_usage(
        &mut self,
        transfers: &Transfers<'_>,
        archive: Option<Position>,
    ) -> Result<(), CopyError> {
        let Some(end) = archive.filter(|_| archive != self.usage_archive) else { return Ok(()) };
        let is_new = |end: &Position| Some(*end) > self.usage_archive;
        let source = &transfers.source.with_priority(Priority::Foreground);
        let (totals, bytes) = UsageTotals::read_object(source, end).await?;
        transfers.store_object(&UsageTotals::get_object_name(end), bytes).await?;
        let copy_hour = |end| async move {
            match UsageTotals::read_object(source, end).await {
                Ok((_, bytes)) => {
                    transfers.store_object(&UsageTotals::get_object_name(end), bytes).await?;
                }
                // Nothing but the periods that start or end with it needs the archive of an hour.
                Err(error @ (BucketError::NotFound(_) | BucketError::Corrupt { .. })) => {
                    tracing::warn!(%error, "the copy lacks an hour's usage, as its source does")
                }
                Err(error) => return Err(error.into()),
            }
            Ok::<_, CopyError>(())
        };
        let copies = Vec::from_iter(totals.hour_ends.into_values().filter(is_new).map(copy_hour));
        let mut copies = stream::iter(copies).buffer_unordered(CONCURRENT_USAGE_ARCHIVES);
        while copies.try_next().await?.is_some() {}
        self.usage_archive = archive;
        Ok(())
    }

    /// Copies the archives of `state`, whose log the copy must have: no time may resolve to a txid that it lacks.
    pub async fn copy_archives(
        &mut self,
        transfers: &Transfers<'_>,
        state: &Checkpoint,
    ) -> Result<(), CopyError> {
        self.copy_usage(transfers, state.control.usage.archive).await?;
        let end_time = state.times.get_first_entry().commit_time;
        self.resolved_time = self.resolved_time.max(state.control.get_floor().commit_time);
        if self.resolved_time >= end_time {
            return Ok(());
        }
        let source = transfers.source.with_priority(Priority::Foreground);
        let [start_after, last_name] =
            [self.resolved_time, state.head.commit_time].map(TimeChunk::get_object_name);
        let mut objects = (source)
            .list_while(TIME_INDEX_PREFIX, &start_after, |object| object.name <= last_name)
            .await?;
        objects.retain(|object| is_log_object(&object.name));
        let copy_chunk = async |ObjectInfo { name, size_bytes, .. }| {
            let bytes = source.get(&name, size_bytes).await?;
            let chunk = TimeChunk::decode(&name, &bytes)?;
            transfers.store_object(&name, bytes).await?;
            Ok::<_, CopyError>(chunk.get_first_entry().commit_time..chunk.get_last_time())
        };
        let mut spans = stream::iter(objects).map(copy_chunk).buffered(CONCURRENT_CHUNK_COUNT);
        while self.resolved_time < end_time {
            let span = spans.try_next().await?.unwrap_or(end_time..end_time);
            // A listing omits a chunk that is lost, or that has expired since `state`.
            if span.start > self.resolved_time {
                return Err(BucketError::NotFound(TimeChunk::get_object_name(span.start)).into());
            }
            self.resolved_time = span.end;
        }
        Ok(())
    }
}
