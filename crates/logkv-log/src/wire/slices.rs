//! Slices that are named instead of sent, and the requests for their bytes (journal/catch-up.md).

use bytes::Bytes;
use logkv_protocol::{HashRange, Txid};
use serde::{Deserialize, Serialize};

use crate::format::{Position, Segment, SegmentHeader, SegmentLink};
use crate::record::iterate_transactions;

/// Where a slice starts in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SliceLocation {
    pub position: Position,
    /// From the start of the object.
    pub offset: u32,
}

impl SliceLocation {
    pub fn new(header: &SegmentHeader, range: HashRange) -> Self {
        Self { position: header.position, offset: header.find_slice(range).start as u32 }
    }
}

/// Identifies the bytes of a slice. Only the holder of an epoch fills its slots, so equal references name equal
/// bytes, whichever sequencer has sent them. They sort in log order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SliceReference {
    /// The last txid before the segment.
    pub previous_txid: Txid,
    pub location: SliceLocation,
    pub size_bytes: u32,
    /// The wrapping sum of the transactions' checksums.
    pub checksum: u64,
}

impl SliceReference {
    pub fn new(header: &SegmentHeader, range: HashRange) -> Self {
        let checksums = header.iterate_entries(range).map(|entry| entry.checksum);
        Self {
            previous_txid: header.previous.last_txid,
            location: SliceLocation::new(header, range),
            size_bytes: header.find_slice(range).len() as u32,
            checksum: checksums.fold(0, u64::wrapping_add),
        }
    }

    /// Returns the named range of `segment` without copying it, unless the segment is too short.
    pub fn find_bytes(&self, segment: &Segment) -> Option<Bytes> {
        let start = self.location.offset as usize;
        let range = start..start + self.size_bytes as usize;
        (range.end <= segment.bytes.len()).then(|| segment.bytes.slice(range))
    }

    /// Returns whether `bytes` are intact and are the named slice.
    pub fn matches_bytes(&self, bytes: &[u8]) -> bool {
        let checksum = iterate_transactions(bytes).try_fold(0u64, |sum, transaction| {
            let transaction = transaction.ok()?;
            transaction.verify_checksum().ok()?;
            Some(sum.wrapping_add(transaction.get_checksum()))
        });
        bytes.len() == self.size_bytes as usize && checksum == Some(self.checksum)
    }
}

/// Asks for the tenants of `range` in a committed segment, whose header the caller does not have.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartitionQuery {
    pub position: Position,
    pub range: HashRange,
    /// Whether the segment is near the end of the log.
    pub is_recent: bool,
}

/// What the answer to a [`PartitionQuery`] has of the segment's header.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartitionSummary {
    /// The log before and after the segment.
    pub previous: SegmentLink,
    pub link: SegmentLink,
    pub reference: SliceReference,
}

impl PartitionSummary {
    pub fn new(header: &SegmentHeader, range: HashRange) -> Self {
        let reference = SliceReference::new(header, range);
        Self { previous: header.previous, link: header.get_link(), reference }
    }
}

/// Asks for a committed slice. The ID is unique within the connection.
pub type SliceRequest = (u64, SliceReference);

/// Answers the request with that ID, in any order. The payload is the slice, if that was found.
pub type SliceReply = (u64, SliceOutcome);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SliceOutcome {
    Found,
    /// The segment is missing or corrupt, which says nothing about the server.
    Damaged,
    /// The server cannot send slices now.
    Unavailable,
}
