//! The responses of one pipeline that wait for its connection.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use logkv_protocol::limits::BATCH_SIZE_BYTES;
use logkv_protocol::pipeline::ResponseFrame;
use logkv_protocol::v1::Response;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{Error, Result, Txid};
use logkv_runtime::Environment;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::RETRY_DELAY;
use crate::statistics::{record_error, record_errors};
use crate::{MemoryPurpose, Reservation, Session};

/// No request is started while more than this waits for the client.
pub(super) const MAX_QUEUED_BYTES: usize = 8 << 20;
/// No large read starts while more than this waits, so that other responses do not queue behind many.
pub(super) const MAX_QUEUED_BYTES_FOR_LARGE_READS: usize = BATCH_SIZE_BYTES;
/// A read that completes while more than this waits is refused. Any number may have started before.
const MAX_QUEUED_BYTES_FOR_LATE_READS: usize = 128 << 20;

/// Copying fewer bytes than this into the previous message costs less than another write.
const MAX_MERGED_BYTES: usize = 32 << 10;

/// Responses that are queued together.
#[derive(Default)]
pub(super) struct Responses(ResponseFrame);

impl Responses {
    /// Reserves capacity for about `size_bytes`, or for a whole batch if that is less.
    pub fn reserve_bytes(&mut self, size_bytes: usize) {
        self.0.reserve_bytes(size_bytes.min(BATCH_SIZE_BYTES + MAX_MERGED_BYTES));
    }

    pub fn push(&mut self, id: u64, result: Result<Outcome>) {
        let outcome =
            result.inspect_err(record_error).unwrap_or_else(|error| Outcome::Error(error.into()));
        self.0.push_response(&Response { id, outcome: Some(outcome) });
    }

    /// See [`ResponseFrame::push_errors`].
    pub fn push_errors(&mut self, ids: impl Iterator<Item = u64>, error: &Error) {
        let previous_count = self.0.get_response_count();
        self.0.push_errors(ids, error);
        record_errors(error, self.0.get_response_count() - previous_count);
    }

    /// See [`ResponseFrame::push_get`].
    pub fn push_get(&mut self, id: u64, version: Option<(Txid, &[u8])>, read_txid: Txid) {
        self.0.push_get(id, version, read_txid);
    }

    pub fn is_empty(&self) -> bool {
        self.0.get_response_count() == 0
    }

    pub fn is_full(&self) -> bool {
        self.0.get_size() >= BATCH_SIZE_BYTES
    }
}

#[derive(Default)]
struct OutboxState {
    batches: VecDeque<ResponseFrame>,
    size_bytes: usize,
    /// Requests that were read and have no queued response.
    in_flight_count: usize,
    /// Set once no more requests are read: `Ok` at the end of the input.
    end: Option<Result<()>>,
    /// Whether the connection is closed.
    is_closed: bool,
    waker: Option<Waker>,
}

#[derive(Default)]
pub(super) struct Outbox {
    state: Mutex<OutboxState>,
    capacity: Notify,
    /// For each of the two limits, so that `capacity` wakes only the first of its waiters.
    waiter_queues: [tokio::sync::Mutex<()>; 2],
    /// Counts the queued bytes against the stream's tenant, if it has one.
    memory: Option<(Reservation, Environment)>,
}

impl Outbox {
    pub fn new(session: &Session) -> Self {
        let reservation = session.reserve_for_stream(MemoryPurpose::Responses);
        let memory = reservation.zip(Some(session.get_state().environment.clone()));
        Self { memory, ..Self::default() }
    }

    fn update_reservation(&self, state: &OutboxState) {
        self.memory.iter().for_each(|(reservation, _)| reservation.set_size(state.size_bytes));
    }

    /// Fails if the response to a read must not be queued.
    pub fn check_capacity(&self) -> Result<()> {
        if self.state.lock().size_bytes > MAX_QUEUED_BYTES_FOR_LATE_READS {
            let message =
                format!("over {MAX_QUEUED_BYTES_FOR_LATE_READS} bytes wait for the client");
            return Err(Error::throttled(message, RETRY_DELAY));
        }
        self.memory
            .iter()
            .try_for_each(|(reservation, _)| reservation.get_account().check_capacity())
    }

    fn update_state(&self, update: impl FnOnce(&mut OutboxState)) {
        let mut state = self.state.lock();
        update(&mut state);
        self.update_reservation(&state);
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Counts requests as in flight until they are answered, and returns how many were before.
    pub fn begin_requests(&self, request_count: usize) -> usize {
        let mut state = self.state.lock();
        state.in_flight_count += request_count;
        state.in_flight_count - request_count
    }

    pub fn send_responses(&self, responses: Responses) {
        if !responses.is_empty() {
            self.queue_batch(responses);
        }
    }

    /// Queues the response of a request that was forwarded or had to wait.
    pub fn send_response(&self, id: u64, mut result: Result<Outcome>) {
        if matches!(
            result,
            Ok(Outcome::Get(_)
                | Outcome::BatchGet(_)
                | Outcome::Scan(_)
                | Outcome::Diff(_)
                | Outcome::ReverseHistory(_))
        ) && let Err(error) = self.check_capacity()
        {
            result = Err(error);
        }
        let mut responses = Responses::default();
        responses.push(id, result);
        self.queue_batch(responses);
    }

    /// Makes sure that some batch is sent soon.
    pub fn answer_probe(&self) {
        self.queue_batch(Responses::default());
    }

    fn queue_batch(&self, Responses(frame): Responses) {
        self.update_state(|state| {
            state.in_flight_count -= frame.get_response_count();
            if state.is_closed {
                return;
            }
            let is_merged = |last: &mut ResponseFrame| {
                frame.get_size() <= MAX_MERGED_BYTES && last.get_size() < BATCH_SIZE_BYTES
            };
            let frame = match state.batches.pop_back_if(is_merged) {
                Some(mut last) => {
                    state.size_bytes -= last.get_size();
                    last.append_frame(&frame);
                    last
                }
                None => frame,
            };
            state.size_bytes += frame.get_size();
            state.batches.push_back(frame);
        });
    }

    /// Ends the stream with `result`, after the responses to the requests in flight.
    pub fn end_stream(&self, result: Result<()>) {
        self.update_state(|state| state.end = Some(result));
    }

    /// Returns whether the connection has dropped the stream.
    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Returns whether [`Self::wait_for_capacity`] would return at once.
    pub fn has_capacity(&self, max_bytes: usize) -> bool {
        self.state.lock().size_bytes <= max_bytes && self.has_memory()
    }

    /// Returns whether more than [`MAX_QUEUED_BYTES`] wait for the client.
    pub fn is_full(&self) -> bool {
        self.state.lock().size_bytes > MAX_QUEUED_BYTES
    }

    /// A closed stream queues nothing, so it needs none.
    pub fn has_memory(&self) -> bool {
        self.memory.iter().all(|(reservation, _)| reservation.get_account().has_capacity())
            || self.is_closed()
    }

    /// Waits until at most `max_bytes` are queued, which is one of the two limits, and the tenant has memory.
    pub async fn wait_for_capacity(&self, max_bytes: usize) {
        let has_capacity = || self.state.lock().size_bytes <= max_bytes;
        if !has_capacity() {
            let _first =
                self.waiter_queues[usize::from(max_bytes == MAX_QUEUED_BYTES)].lock().await;
            while !has_capacity() {
                let capacity = self.capacity.notified();
                if !has_capacity() {
                    capacity.await;
                }
            }
        }
        self.wait_for_tenant_memory().await;
    }

    pub async fn wait_for_tenant_memory(&self) {
        if let Some((reservation, environment)) = &self.memory {
            reservation.get_account().wait_until(environment, || self.has_memory()).await;
        }
    }
}

/// The connection's end of an [`Outbox`]. Dropping it discards all later responses.
pub(super) struct OutboxReceiver(pub Arc<Outbox>);

impl OutboxReceiver {
    pub fn poll_batch(&self, context: &mut Context<'_>) -> Poll<Option<Result<ResponseFrame>>> {
        let mut state = self.0.state.lock();
        if let Some(batch) = state.batches.pop_front() {
            let previous_size_bytes = state.size_bytes;
            state.size_bytes -= batch.get_size();
            self.0.update_reservation(&state);
            let is_crossed = |limit| (state.size_bytes..previous_size_bytes).contains(limit);
            if [MAX_QUEUED_BYTES, MAX_QUEUED_BYTES_FOR_LARGE_READS].iter().any(is_crossed) {
                self.0.capacity.notify_waiters();
            }
            return Poll::Ready(Some(Ok(batch)));
        }
        if state.in_flight_count == 0
            && let Some(end) = &mut state.end
        {
            return Poll::Ready(std::mem::replace(end, Ok(())).err().map(Err));
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }
}

impl Drop for OutboxReceiver {
    fn drop(&mut self) {
        self.0.update_state(|state| {
            (state.is_closed, state.size_bytes) = (true, 0);
            state.batches.clear();
        });
        self.0.capacity.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::v1;

    use super::*;

    #[test]
    fn late_reads_do_not_grow_a_full_outbox() {
        let (outbox, value) = (Outbox::default(), Some(vec![0; 1 << 20].into()));
        let response = v1::GetResponse { value, ..Default::default() };
        outbox.begin_requests(200);
        (0..200).for_each(|id| outbox.send_response(id, Ok(Outcome::Get(response.clone()))));
        assert!(outbox.state.lock().size_bytes < MAX_QUEUED_BYTES_FOR_LATE_READS + (2 << 20));
    }
}
