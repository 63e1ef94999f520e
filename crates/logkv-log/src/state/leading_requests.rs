//! The segments with a *leading* request ID: one from beyond a clock step that the commit clock holds back.
//!
//! A successor finds every other ID by the commit time of its segment. These segments are named in each
//! checkpoint instead, and so are not deleted, until the request horizon has passed their IDs.

use std::collections::VecDeque;
use std::time::Duration;

use logkv_protocol::limits::MAX_REQUEST_ID_LEAD;
use logkv_protocol::{HashRange, Timestamp, Txid};

use super::{ControlRecord, TimeEntry};
use crate::format::{Position, SegmentHeader};

/// If the step was wrong, an ID delays the deletion of the log by its lead.
const MAX_LEAD: Duration = Duration::from_secs(2 * 3600);
/// Bounds the headers that a recovery reads. The segments in flight add little to it.
const MAX_SEGMENT_COUNT: usize = 4096;
/// About half of the request table at peak traffic.
const MAX_REQUEST_COUNT: usize = 1 << 22;

#[derive(Debug)]
struct LeadingSegment {
    entry: TimeEntry,
    previous_txid: Txid,
    max_creation_time: Timestamp,
    request_count: usize,
}

/// The segments with request IDs that lead the commit clock.
#[derive(Debug, Default)]
pub struct LeadingRequests {
    /// In log order.
    segments: VecDeque<LeadingSegment>,
    request_count: usize,
}

impl LeadingRequests {
    /// Returns whether another ID, which leads the commit clock by `lead`, is within the bounds.
    pub fn has_capacity(&self, lead: Duration) -> bool {
        lead <= MAX_LEAD
            && self.segments.len() < MAX_SEGMENT_COUNT
            && self.request_count < MAX_REQUEST_COUNT
    }

    /// Returns the entry of the segment with `txid`, which the recent time index may no longer have.
    pub fn find_by_txid(&self, txid: Txid) -> Option<TimeEntry> {
        let index = self.segments.partition_point(|segment| segment.entry.last_txid < txid);
        let segment = self.segments.get(index)?;
        (segment.previous_txid < txid).then_some(segment.entry)
    }

    pub(super) fn iterate_positions(&self) -> impl Iterator<Item = Position> {
        self.segments.iter().map(|segment| segment.entry.position)
    }

    /// Adds `header` if one of its writes or refusals has a leading ID.
    pub(super) fn append_segment(&mut self, header: &SegmentHeader) {
        let writes = header.iterate_entries(HashRange::ALL).map(|entry| entry.request);
        let refusals = header.control_records.iter().filter_map(|record| match *record {
            ControlRecord::RefuseRequest(request, _) => Some(request),
            _ => None,
        });
        let SegmentHeader { position, commit_time, .. } = *header;
        let max_time = commit_time + MAX_REQUEST_ID_LEAD;
        let (request_count, max_creation_time) = (writes.chain(refusals))
            .filter(|request| request.creation_time > max_time)
            .fold((0, max_time), |(count, time), request| {
                (count + 1, time.max(request.creation_time))
            });
        if request_count > 0 {
            self.request_count += request_count;
            self.segments.push_back(LeadingSegment {
                entry: TimeEntry { position, commit_time, last_txid: header.get_link().last_txid },
                previous_txid: header.previous.last_txid,
                max_creation_time,
                request_count,
            });
        }
    }

    /// Removes the segments whose IDs were all created before `horizon`.
    pub(super) fn expire_segments(&mut self, horizon: Timestamp) {
        self.segments.retain(|segment| segment.max_creation_time >= horizon);
        self.request_count = self.segments.iter().map(|segment| segment.request_count).sum();
    }
}
