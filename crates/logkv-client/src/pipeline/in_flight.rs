//! The requests that one node has been sent and has not answered.

use logkv_protocol::v1::request::Operation;
use logkv_runtime::{Instant, SlotTable};

use super::PendingRequest;

/// An ID is a sequence number above a 32-bit slot index. The sequence number makes a late response
/// to a removed request miss the request that has its slot now.
#[derive(Default)]
pub(super) struct InFlightRequests {
    slots: SlotTable<(u64, PendingRequest)>,
    sequence: u32,
    /// No request has an earlier deadline.
    min_deadline: Instant,
}

impl InFlightRequests {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Returns whether a deadline is at or before `instant`. It seldom visits the requests.
    pub fn has_deadline_until(&mut self, instant: Instant) -> bool {
        if self.min_deadline <= instant {
            let deadlines = self.slots.iterate_values().map(|(_, (_, request))| request.deadline);
            let Some(min_deadline) = deadlines.min() else { return false };
            self.min_deadline = min_deadline;
        }
        self.min_deadline <= instant
    }

    /// Like [`Self::abandon_requests`], for those whose deadline is at or before `now`.
    pub fn abandon_expired_requests(&mut self, now: Instant) -> Vec<PendingRequest> {
        self.slots.release_slots();
        if !self.has_deadline_until(now) {
            return Vec::new();
        }
        self.abandon_requests(|request| request.deadline <= now)
    }

    /// Calls `send` with the request's ID.
    pub fn insert_request(&mut self, request: PendingRequest, send: impl FnOnce(u64, &Operation)) {
        self.sequence = self.sequence.wrapping_add(1);
        self.min_deadline = self.min_deadline.min(request.deadline);
        let id = u64::from(self.sequence) << 32 | self.slots.get_next_index() as u64;
        send(id, &request.operation);
        self.slots.insert((id, request));
    }

    /// Starts loading a request, which for a write has long left the processor's cache.
    pub fn prefetch_request(&self, id: u64) {
        self.slots.prefetch_slot(id as u32 as usize);
    }

    pub fn remove_request(&mut self, id: u64) -> Option<PendingRequest> {
        let index = id as u32 as usize;
        if self.slots.get(index)?.0 == id { Some(self.slots.remove(index)?.1) } else { None }
    }

    /// Removes the requests that match `predicate`, and records that their outcome is unknown.
    pub fn abandon_requests(
        &mut self,
        predicate: impl Fn(&PendingRequest) -> bool,
    ) -> Vec<PendingRequest> {
        let matches = self.slots.iterate_values().filter(|(_, (_, request))| predicate(request));
        let indexes: Vec<usize> = matches.map(|(index, _)| index).collect();
        let mut requests: Vec<_> =
            indexes.iter().filter_map(|&index| Some(self.slots.remove(index)?.1)).collect();
        requests.iter_mut().for_each(PendingRequest::record_unknown_outcome);
        requests
    }
}
