//! The segments that hold each shard's unindexed transactions.

use std::collections::VecDeque;
use std::sync::Arc;

use logkv_protocol::{HashRange, Timestamp, Txid};

use crate::format::SegmentHeader;

/// The size of a tail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TailSize {
    /// Puts and deletes.
    pub record_count: u64,
    /// Encoded transactions.
    pub size_bytes: u64,
}

impl TailSize {
    /// Adds `other`.
    pub fn add(&mut self, other: Self) {
        self.record_count += other.record_count;
        self.size_bytes += other.size_bytes;
    }

    /// Returns the higher of the two shares of `limit`.
    pub fn get_share(self, limit: Self) -> f64 {
        let record_share = self.record_count as f64 / limit.record_count as f64;
        record_share.max(self.size_bytes as f64 / limit.size_bytes as f64)
    }

    /// Subtracts `other`, which was added before.
    pub fn subtract_size(&mut self, other: Self) {
        self.record_count -= other.record_count;
        self.size_bytes -= other.size_bytes;
    }
}

#[derive(Clone, Debug)]
struct TailSegment {
    header: Arc<SegmentHeader>,
    /// These two repeat the header's, which would be a cache miss for each shard at each commit.
    last_txid: Txid,
    commit_time: Timestamp,
    size: TailSize,
    checksum_sum: u64,
}

/// One shard's slices above its watermark, including uncommitted ones on the active sequencer.
#[derive(Clone, Debug, Default)]
pub struct ShardTail {
    /// In log order.
    segments: VecDeque<TailSegment>,
    size: TailSize,
}

impl ShardTail {
    /// Adds the slice of `header` for `range`, if it has one.
    pub(super) fn append_segment(&mut self, header: &Arc<SegmentHeader>, range: HashRange) {
        let size_bytes = header.find_slice(range).len() as u64;
        if size_bytes == 0 {
            return;
        }
        let (mut size, mut checksum_sum) = (TailSize { record_count: 0, size_bytes }, 0u64);
        for entry in header.iterate_entries(range) {
            size.record_count += u64::from(entry.change_count);
            checksum_sum = checksum_sum.wrapping_add(entry.checksum);
        }
        let (last_txid, commit_time, header) =
            (header.get_link().last_txid, header.commit_time, header.clone());
        self.segments.push_back(TailSegment { header, last_txid, commit_time, size, checksum_sum });
        self.size.add(size);
    }

    /// Removes the slices up to `watermark`.
    pub(super) fn trim_through(&mut self, watermark: Txid) {
        while let Some(segment) =
            self.segments.pop_front_if(|segment| segment.last_txid <= watermark)
        {
            self.size.subtract_size(segment.size);
        }
    }

    /// Returns the size.
    pub fn get_size(&self) -> TailSize {
        self.size
    }

    /// Returns the number of segments that hold a slice.
    pub fn get_segment_count(&self) -> usize {
        self.segments.len()
    }

    /// Returns the commit time of the oldest slice.
    pub fn get_oldest_time(&self) -> Option<Timestamp> {
        self.segments.front().map(|segment| segment.commit_time)
    }

    /// Returns the end of the newest segment that has a slice and ends at or below `txid`.
    pub fn find_last_txid(&self, txid: Txid) -> Option<Txid> {
        // `txid` is the committed one, so only the segments in flight precede the match.
        self.segments.iter().map(|segment| segment.last_txid).rfind(|last_txid| *last_txid <= txid)
    }

    /// Returns the segments that have a slice and end above `txid`.
    pub fn iterate_headers(&self, txid: Txid) -> impl Iterator<Item = &Arc<SegmentHeader>> {
        self.segments.range(self.find_index(txid)..).map(|segment| &segment.header)
    }

    /// Returns the wrapping sum of the checksums of the slices in `(after, through]`.
    pub fn sum_checksums(&self, after: Txid, through: Txid) -> u64 {
        let segments =
            self.segments.range(self.find_index(after)..self.find_index(through.max(after)));
        segments.fold(0, |sum, segment| sum.wrapping_add(segment.checksum_sum))
    }

    /// Returns whether a segment with a slice has txids both up to `txid` and above it.
    pub fn is_inside_segment(&self, txid: Txid) -> bool {
        self.iterate_headers(txid).next().is_some_and(|header| header.previous.last_txid < txid)
    }

    fn find_index(&self, txid: Txid) -> usize {
        self.segments.partition_point(|segment| segment.last_txid <= txid)
    }
}
