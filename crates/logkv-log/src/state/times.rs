//! The index from commit times to txids.
//!
//! It has an entry per segment. Recent entries are in memory and in each checkpoint. Older ones are
//! archived in chunks that are named by their last commit time, so a lookup costs one LIST and one
//! GET however old the store is.

use std::collections::VecDeque;
use std::time::Duration;

use logkv_protocol::{Timestamp, Txid};
use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::{BucketClient, BucketError};
use serde::{Deserialize, Serialize};

use crate::format::{Position, SegmentLink, TIME_INDEX_PREFIX, is_log_object, legacy};

/// One segment in the time index. The default stands for the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeEntry {
    /// The segment.
    pub position: Position,
    /// Its commit time.
    pub commit_time: Timestamp,
    /// The highest txid up to and including the segment.
    pub last_txid: Txid,
}

impl TimeEntry {
    /// Returns whether the segment may be part of the log that ends at `head`.
    pub fn is_within(self, head: SegmentLink) -> bool {
        self.position < head.end && self.last_txid <= head.last_txid
    }
}

/// The entries of consecutive segments. Neighboring chunks share one entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimeChunk {
    /// Invariant: not empty, and strictly increasing in position and commit time.
    pub(super) entries: VecDeque<TimeEntry>,
}

impl Stored for TimeChunk {
    const MAGIC: [u8; 4] = *b"LKTI";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn decode_postcard_body(_: FormatVersion, body: &[u8]) -> Result<Self, String> {
        legacy::decode_time_chunk(body)
    }

    fn matches_name(&self, name: &str) -> bool {
        name == Self::get_object_name(self.get_last_time())
    }
}

impl Default for TimeChunk {
    fn default() -> Self {
        Self { entries: [TimeEntry::default()].into() }
    }
}

impl TimeChunk {
    /// Starts a chunk with the last entry of the previous one.
    pub fn from_entry(entry: TimeEntry) -> Self {
        Self { entries: [entry].into() }
    }

    /// Adds the entry of the next segment, and returns the number of entries.
    pub fn push_entry(&mut self, entry: TimeEntry) -> usize {
        self.entries.push_back(entry);
        self.entries.len()
    }

    /// Returns the oldest entry.
    pub fn get_first_entry(&self) -> TimeEntry {
        self.entries.front().copied().unwrap_or_default()
    }

    /// Returns the newest entry.
    pub fn get_last_entry(&self) -> TimeEntry {
        self.entries.back().copied().unwrap_or_default()
    }

    /// Returns the name that a chunk which ends at `time` has.
    pub fn get_object_name(time: Timestamp) -> String {
        format!("{TIME_INDEX_PREFIX}{:020}", time.0)
    }

    /// Reads the archived chunk that resolves `time`. Fails with the name of a chunk that is missing.
    pub async fn read(bucket: &BucketClient, time: Timestamp) -> Result<Self, BucketError> {
        let start_after = Self::get_object_name(time);
        let Some(object) =
            bucket.find_first(TIME_INDEX_PREFIX, &start_after, is_log_object).await?
        else {
            return Err(BucketError::NotFound(format!("{TIME_INDEX_PREFIX}* for time {time}")));
        };
        let chunk: Self = bucket.get_stored(&object.name).await?;
        match chunk.get_first_entry().commit_time {
            start_time if start_time <= time => Ok(chunk),
            start_time => Err(BucketError::NotFound(Self::get_object_name(start_time))),
        }
    }

    /// Returns the names of the archived chunks that cover more than `min_span` after `time`, oldest first.
    pub async fn list_long_chunks(
        bucket: &BucketClient,
        mut time: Timestamp,
        min_span: Duration,
    ) -> Result<Vec<String>, BucketError> {
        let start_after = Self::get_object_name(time);
        let names = bucket.list_names(TIME_INDEX_PREFIX, &start_after, is_log_object).await?;
        let select_name = |name: String| {
            let end_time = Timestamp(name.strip_prefix(TIME_INDEX_PREFIX)?.parse().ok()?);
            (end_time - std::mem::replace(&mut time, end_time) > min_span).then_some(name)
        };
        Ok(names.into_iter().filter_map(select_name).collect())
    }

    /// Returns the commit time of the last entry.
    pub fn get_last_time(&self) -> Timestamp {
        self.get_last_entry().commit_time
    }

    /// Returns the last entry at or before `time`, or `None` if an earlier chunk has it.
    pub fn find_by_time(&self, time: Timestamp) -> Option<TimeEntry> {
        let index = self.entries.partition_point(|entry| entry.commit_time <= time);
        Some(self.entries[index.checked_sub(1)?])
    }

    /// Returns the first entry after `time`.
    pub fn find_after(&self, time: Timestamp) -> Option<TimeEntry> {
        self.entries.get(self.entries.partition_point(|entry| entry.commit_time <= time)).copied()
    }

    /// Returns the entry of the segment that holds `txid`, which is within this chunk.
    pub fn find_by_txid(&self, txid: Txid) -> Option<TimeEntry> {
        self.entries.get(self.entries.partition_point(|entry| entry.last_txid < txid)).copied()
    }

    /// Returns the first entry at or after `position`.
    pub(super) fn find_by_position(&self, position: Position) -> Option<TimeEntry> {
        self.entries.get(self.entries.partition_point(|entry| entry.position < position)).copied()
    }

    /// Returns the entries above `txid`, without those of the segments that assign no txid.
    pub fn iterate_writes_after(&self, mut txid: Txid) -> impl Iterator<Item = TimeEntry> {
        let index = self.entries.partition_point(|entry| entry.last_txid <= txid);
        (self.entries.range(index..).copied())
            .filter(move |entry| std::mem::replace(&mut txid, entry.last_txid) < entry.last_txid)
    }

    /// Returns the first `entry_count` entries, if all were committed before `horizon`.
    pub fn copy_oldest(&self, entry_count: usize, horizon: Timestamp) -> Option<Self> {
        self.entries.get(entry_count).filter(|entry| entry.commit_time < horizon)?;
        Some(Self { entries: self.entries.range(..entry_count).copied().collect() })
    }

    /// Removes the entries that no time from `time` on resolves to.
    pub fn trim_before(&mut self, time: Timestamp) {
        let index = self.entries.partition_point(|entry| entry.commit_time <= time);
        self.entries.drain(..index.saturating_sub(1));
    }
}
