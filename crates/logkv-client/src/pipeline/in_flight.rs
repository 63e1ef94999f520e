//! The requests that one node has been sent and has not answered.

use slab::Slab;

use super::PendingRequest;

/// An ID is a sequence number above a 32-bit slot index. The sequence number makes a late response
/// to a removed request miss the request that has its slot now.
#[derive(Default)]
pub(super) struct InFlightRequests {
    slots: Slab<(u64, PendingRequest)>,
    sequence: u32,
}

impl InFlightRequests {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn has_request(&self, predicate: impl Fn(&PendingRequest) -> bool) -> bool {
        self.slots.iter().any(|(_, (_, request))| predicate(request))
    }

    pub fn insert_request(&mut self, request: PendingRequest) -> &(u64, PendingRequest) {
        self.sequence = self.sequence.wrapping_add(1);
        let slot = self.slots.vacant_entry();
        let id = u64::from(self.sequence) << 32 | slot.key() as u64;
        slot.insert((id, request))
    }

    pub fn remove_request(&mut self, id: u64) -> Option<PendingRequest> {
        let index = id as u32 as usize;
        (self.slots.get(index)?.0 == id).then(|| self.slots.remove(index).1)
    }

    /// Removes the requests that match `predicate`, and records that their outcome is unknown.
    pub fn abandon_requests(
        &mut self,
        predicate: impl Fn(&PendingRequest) -> bool,
    ) -> Vec<PendingRequest> {
        let matches = self.slots.iter().filter(|(_, (_, request))| predicate(request));
        let indexes: Vec<usize> = matches.map(|(index, _)| index).collect();
        let mut requests: Vec<_> =
            indexes.iter().map(|&index| self.slots.remove(index).1).collect();
        requests.iter_mut().for_each(PendingRequest::record_unknown_outcome);
        if self.slots.len() < self.slots.capacity() / 8 {
            self.slots.shrink_to_fit();
        }
        requests
    }
}
