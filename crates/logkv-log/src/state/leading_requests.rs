//! The segments with a *leading* request ID: one from beyond a clock step that the commit clock holds back.
//!
//! A successor finds every other ID by the commit time of its segment. These segments are named in each
//! checkpoint instead, and so are not deleted, until the request horizon has passed their IDs.
//!
//! If the step was wrong, that takes as long as the step was large. So the checkpoint keeps only
//! the IDs of a segment that the retention has passed, as [`ExpiredRequests`].

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::limits::MAX_REQUEST_ID_LEAD;
use logkv_protocol::{HashRange, Timestamp, Txid};
use serde::{Deserialize, Serialize};

use super::{ControlRecord, ControlState, TimeEntry};
use crate::format::{Position, RequestIdentity, SegmentHeader};

/// If the step was wrong, an ID may delay the deletion of the log by its lead. One that leads by more must not.
const MAX_LEAD: Duration = Duration::from_secs(2 * 3600);
/// Bounds the headers that a recovery reads. The segments in flight add little to it.
const MAX_SEGMENT_COUNT: usize = 4096;
/// About half of the request table at peak traffic.
const MAX_REQUEST_COUNT: usize = 1 << 22;
/// Bounds their part of a checkpoint to 1.2 MB, apart from the writes in flight that lead by over [`MAX_LEAD`].
const MAX_EXPIRED_REQUEST_COUNT: usize = 1 << 16;
/// IDs that lead by over [`MAX_LEAD`] may be kept for months, so they leave half of each bound to later steps.
const LARGE_LEAD_DIVISOR: usize = 2;

/// The creation time and the key of a request.
type RequestKey = (Timestamp, u64);

/// The leading IDs whose writes or refusals are older than the retention. They have expired, whatever their time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExpiredRequests(Arc<BTreeSet<RequestKey>>);

impl ExpiredRequests {
    /// Returns whether it has the ID of `request`.
    pub fn contains_request(&self, request: &RequestIdentity) -> bool {
        self.0.contains(&(request.creation_time, request.key))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes the IDs that were created before `horizon`.
    pub(super) fn remove_before(&mut self, horizon: Timestamp) {
        while self.0.first().is_some_and(|(creation_time, _)| *creation_time < horizon) {
            Arc::make_mut(&mut self.0).pop_first();
        }
    }
}

#[derive(Clone, Debug)]
struct LeadingSegment {
    entry: TimeEntry,
    previous_txid: Txid,
    max_creation_time: Timestamp,
    requests: Vec<RequestKey>,
}

/// The segments with request IDs that lead the commit clock.
#[derive(Clone, Debug, Default)]
pub struct LeadingRequests {
    /// In log order.
    segments: VecDeque<LeadingSegment>,
    request_count: usize,
    /// The size of the [`ExpiredRequests`] after the last release, or `None` before the first.
    expired_count: Option<usize>,
}

impl LeadingRequests {
    /// Returns whether another ID, which leads the commit clock by `lead`, is within the bounds.
    pub fn has_capacity(&self, lead: Duration) -> bool {
        if lead <= MAX_LEAD {
            return self.segments.len() < MAX_SEGMENT_COUNT
                && self.request_count < MAX_REQUEST_COUNT;
        }
        self.expired_count.is_some_and(|expired_count| {
            self.segments.len() < MAX_SEGMENT_COUNT / LARGE_LEAD_DIVISOR
                && self.request_count + expired_count
                    < MAX_EXPIRED_REQUEST_COUNT / LARGE_LEAD_DIVISOR
        })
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
        let requests = writes.chain(refusals).filter(|request| request.creation_time > max_time);
        let requests = Vec::from_iter(requests.map(|request| (request.creation_time, request.key)));
        if let Some(&(max_creation_time, _)) = requests.iter().max() {
            self.request_count += requests.len();
            self.segments.push_back(LeadingSegment {
                entry: TimeEntry { position, commit_time, last_txid: header.get_link().last_txid },
                previous_txid: header.previous.last_txid,
                max_creation_time,
                requests,
            });
        }
    }

    /// Removes the segments whose IDs were all created before `horizon`.
    pub(super) fn expire_segments(&mut self, horizon: Timestamp) {
        self.segments.retain(|segment| segment.max_creation_time >= horizon);
        self.request_count = self.segments.iter().map(|segment| segment.requests.len()).sum();
    }

    /// Moves the IDs of the segments that `control` no longer retains to `expired`, as far as they fit or lead by over
    /// [`MAX_LEAD`].
    pub(super) fn release_segments(
        &mut self,
        control: &ControlState,
        expired: &mut ExpiredRequests,
    ) {
        while let Some(segment) = self.segments.pop_front_if(|segment| {
            segment.entry.position < control.get_retained_start()
                && (expired.0.len() + segment.requests.len() <= MAX_EXPIRED_REQUEST_COUNT
                    || segment.max_creation_time - segment.entry.commit_time > MAX_LEAD)
        }) {
            self.request_count -= segment.requests.len();
            Arc::make_mut(&mut expired.0).extend(segment.requests);
        }
        self.expired_count = Some(expired.0.len());
    }

    /// Returns the latest creation time of an ID that keeps a segment below `retained_start` in the bucket.
    pub fn find_blocking_time(&self, retained_start: Position) -> Option<Timestamp> {
        let segments =
            self.segments.iter().take_while(|segment| segment.entry.position < retained_start);
        segments.map(|segment| segment.max_creation_time).max()
    }
}
