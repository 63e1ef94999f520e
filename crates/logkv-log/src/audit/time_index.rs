//! Finds the times that the archived time index does not resolve, and archives them again.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_protocol::Timestamp;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, Priority};

use super::{CONCURRENT_SEGMENT_READS, RetainedLog};
use crate::format::{SegmentLink, TIME_INDEX_PREFIX, is_log_object};
use crate::state::{Checkpoint, TimeChunk, TimeEntry};

const RESTORED_CHUNK_ENTRY_COUNT: usize = 8192;

/// The chunks in the bucket.
#[derive(Default)]
pub(super) struct Archive {
    /// The first and the last entry of each intact chunk, in name order.
    spans: Vec<(TimeEntry, TimeEntry)>,
    /// Of all chunks.
    names: BTreeSet<String>,
    /// By name, the errors of the chunks that cannot be decoded.
    corrupt_chunks: Vec<(String, BucketError)>,
}

impl Archive {
    /// Returns the entry before each interval from `floor` to `end_time` that no lookup resolves, and
    /// the interval's exclusive end. A lookup reads only the first chunk that ends after its time.
    fn find_gaps(&self, floor: TimeEntry, end_time: Timestamp) -> Vec<(TimeEntry, Timestamp)> {
        let (mut resolved, mut gaps) = (floor, Vec::new());
        for (first, last) in self.spans.iter().filter(|span| span.1.commit_time > floor.commit_time)
        {
            gaps.push((resolved, first.commit_time.min(end_time)));
            resolved = *last;
        }
        gaps.push((resolved, end_time));
        gaps.retain(|(start, end_time)| start.commit_time < *end_time);
        gaps
    }
}

impl RetainedLog {
    pub(super) async fn read_archive(&self) -> Result<Archive, BucketError> {
        let names = self.bucket.list_names(TIME_INDEX_PREFIX, "", is_log_object).await?;
        let read_chunk = |name: String| async move {
            let chunk = self.bucket.get_stored::<TimeChunk>(&name).await;
            (name, chunk.map(|chunk| (chunk.get_first_entry(), chunk.get_last_entry())))
        };
        let mut reads = stream::iter(names).map(read_chunk).buffered(CONCURRENT_SEGMENT_READS);
        let mut archive = Archive::default();
        while let Some((name, outcome)) = reads.next().await {
            match outcome {
                Ok(span) => archive.spans.push(span),
                Err(error @ BucketError::Corrupt { .. }) => {
                    archive.corrupt_chunks.push((name.clone(), error))
                }
                Err(BucketError::NotFound(_)) => continue,
                Err(error) => return Err(error),
            }
            archive.names.insert(name);
        }
        Ok(archive)
    }

    /// Returns an error for each chunk that is corrupt, or that `state` needs and the bucket lacks. A
    /// chunk that has expired since `state` is among them.
    pub async fn find_time_index_damage(
        &self,
        state: &Checkpoint,
    ) -> Result<Vec<BucketError>, BucketError> {
        let archive = self.read_archive().await?;
        let end_time = state.times.get_first_entry().commit_time;
        let gaps = archive.find_gaps(state.control.get_floor(), end_time).into_iter();
        let missing_names = gaps.map(|(_, end_time)| TimeChunk::get_object_name(end_time));
        let missing_names = missing_names.filter(|name| !archive.names.contains(name));
        let mut errors: Vec<_> = missing_names.map(BucketError::NotFound).collect();
        errors.extend(archive.corrupt_chunks.into_iter().map(|(_, error)| error));
        Ok(errors)
    }

    /// Archives the entries that `state` needs and no intact chunk has, and then deletes the corrupt chunks.
    pub async fn restore_time_index(&self, state: &Checkpoint) -> Result<(), BucketError> {
        let archive = self.read_archive().await?;
        let end_time = state.times.get_first_entry().commit_time;
        for (start, end_time) in archive.find_gaps(state.control.get_floor(), end_time) {
            self.fill_gap(start, end_time, state.head, &archive.names).await?;
        }
        let names: Vec<_> = archive.corrupt_chunks.into_iter().map(|(name, _)| name).collect();
        self.bucket.delete(&names).await
    }

    /// Archives the entries from `start` to `end_time`. No object is overwritten, so a chunk whose name
    /// is in `occupied_names` is extended to the next segment.
    async fn fill_gap(
        &self,
        start: TimeEntry,
        end_time: Timestamp,
        head: SegmentLink,
        occupied_names: &BTreeSet<String>,
    ) -> Result<(), BucketError> {
        // The header reads are not polled during an upload, and hold the permits of their priority.
        let bucket = self.bucket.with_priority(Priority::Foreground);
        let mut chunk = TimeChunk::from_entry(start);
        let mut headers = self.reader.read_headers(start.position.get_next(), head.end).await?;
        while let Some(header) = headers.try_next().await? {
            let SegmentLink { commit_time, last_txid, .. } = header.get_link();
            let entry = TimeEntry { position: header.position, commit_time, last_txid };
            let is_full = chunk.push_entry(entry) >= RESTORED_CHUNK_ENTRY_COUNT;
            let (name, is_last) =
                (TimeChunk::get_object_name(commit_time), commit_time >= end_time);
            if (is_full || is_last) && !occupied_names.contains(&name) {
                bucket.create(&name, chunk.encode().into()).await?;
                if is_last {
                    return Ok(());
                }
                chunk = TimeChunk::from_entry(entry);
            }
        }
        let cause = "the log has no later segment whose commit time could name its replacement";
        Err(BucketError::corrupt(&TimeChunk::get_object_name(end_time), cause))
    }
}
