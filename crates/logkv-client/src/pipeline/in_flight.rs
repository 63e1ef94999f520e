//! The requests that one node has been sent and has not answered.

use std::time::Duration;

use logkv_protocol::v1::request::Operation;
use logkv_runtime::{Instant, SlotTable};

use super::PendingRequest;

/// The slots that share a bound on their deadlines. An outage leaves hundreds of thousands of requests
/// in flight, and visiting all of them at each tick would delay the new ones.
const CHUNK_SLOT_COUNT: usize = 256;
const NO_DEADLINE: Instant = Instant::from_origin(Duration::MAX);

/// An ID is a sequence number above a 32-bit slot index. The sequence number makes a late response
/// to a removed request miss the request that has its slot now.
#[derive(Default)]
pub(super) struct InFlightRequests {
    slots: SlotTable<(u64, PendingRequest)>,
    sequence: u32,
    /// For each chunk of slots. No request in it has an earlier deadline.
    min_deadlines: Vec<Instant>,
}

impl InFlightRequests {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Returns whether a deadline is at or before `instant`. It seldom visits the requests.
    pub fn has_deadline_until(&mut self, instant: Instant) -> bool {
        (0..self.min_deadlines.len()).any(|chunk| self.has_chunk_deadline_until(chunk, instant))
    }

    fn has_chunk_deadline_until(&mut self, chunk: usize, instant: Instant) -> bool {
        if self.min_deadlines[chunk] <= instant {
            let deadlines = self.iterate_chunk(chunk).map(|(_, request)| request.deadline);
            self.min_deadlines[chunk] = deadlines.min().unwrap_or(NO_DEADLINE);
        }
        self.min_deadlines[chunk] <= instant
    }

    fn iterate_chunk(&self, chunk: usize) -> impl Iterator<Item = (usize, &PendingRequest)> {
        let indexes = chunk * CHUNK_SLOT_COUNT..(chunk + 1) * CHUNK_SLOT_COUNT;
        indexes.filter_map(|index| Some((index, &self.slots.get(index)?.1)))
    }

    /// Like [`Self::abandon_requests`], for those whose deadline is at or before `now`.
    pub fn abandon_expired_requests(&mut self, now: Instant) -> Vec<PendingRequest> {
        self.slots.release_slots();
        let chunks = 0..self.min_deadlines.len();
        let chunks: Vec<_> =
            chunks.filter(|chunk| self.has_chunk_deadline_until(*chunk, now)).collect();
        self.abandon_in_chunks(chunks, |request| request.deadline <= now)
    }

    pub fn get_next_sequence(&self) -> u32 {
        self.sequence.wrapping_add(1)
    }

    pub fn get_sequence(id: u64) -> u32 {
        (id >> 32) as u32
    }

    /// Calls `send` with the request's ID.
    pub fn insert_request(&mut self, request: PendingRequest, send: impl FnOnce(u64, &Operation)) {
        self.sequence = self.get_next_sequence();
        let index = self.slots.get_next_index();
        match self.min_deadlines.get_mut(index / CHUNK_SLOT_COUNT) {
            Some(min_deadline) => *min_deadline = request.deadline.min(*min_deadline),
            None => self.min_deadlines.push(request.deadline),
        }
        let id = u64::from(self.sequence) << 32 | index as u64;
        send(id, &request.operation);
        self.slots.insert((id, request));
    }

    /// Starts loading a request, which for a write has long left the processor's cache.
    pub fn prefetch_request(&self, id: u64) {
        self.slots.prefetch_slot(id as u32 as usize);
    }

    pub fn find_request(&self, id: u64) -> Option<&PendingRequest> {
        let (slot_id, request) = self.slots.get(id as u32 as usize)?;
        (*slot_id == id).then_some(request)
    }

    pub fn remove_request(&mut self, id: u64) -> Option<PendingRequest> {
        self.find_request(id)?;
        Some(self.slots.remove(id as u32 as usize)?.1)
    }

    /// Removes the requests that match `predicate`, and records that their outcome is unknown.
    pub fn abandon_requests(
        &mut self,
        predicate: impl Fn(&PendingRequest) -> bool,
    ) -> Vec<PendingRequest> {
        self.abandon_in_chunks(0..self.min_deadlines.len(), predicate)
    }

    fn abandon_in_chunks(
        &mut self,
        chunks: impl IntoIterator<Item = usize>,
        predicate: impl Fn(&PendingRequest) -> bool,
    ) -> Vec<PendingRequest> {
        let requests = chunks.into_iter().flat_map(|chunk| self.iterate_chunk(chunk));
        let matches = requests.filter(|(_, request)| predicate(request));
        let indexes: Vec<usize> = matches.map(|(index, _)| index).collect();
        let mut requests: Vec<_> =
            indexes.iter().filter_map(|&index| Some(self.slots.remove(index)?.1)).collect();
        requests.iter_mut().for_each(PendingRequest::record_unknown_outcome);
        requests
    }
}
