//! The encoded messages of one `MultiplexWatches` call, between their writers and the connection.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, Stream};
use logkv_protocol::fields::GRPC_HEADER_BYTES;
use logkv_protocol::limits::BATCH_SIZE_BYTES;
use logkv_protocol::v1::watch_update::Outcome;
use logkv_protocol::{Error, Result, v1};
use logkv_runtime::Instant;
use parking_lot::{Mutex, MutexGuard};

use super::budget::BufferBudget;
use super::encoding::{EncodedBatch, encode_update};
use crate::Session;

/// Publishers write up to this size, which holds the events of a large commit.
const MAX_DIRECT_BYTES: usize = 2 << 20;
/// Watches that are behind write up to this size, so they neither fill the outbox nor delay live ones much.
const MAX_POLLED_BYTES: usize = BATCH_SIZE_BYTES;
/// The watches of one update. Their IDs take at most 160 KiB.
const MAX_UPDATE_WATCH_COUNT: usize = 16 << 10;
/// Each shard publishes a commit separately, and a socket write costs as much as dozens of events.
const MIN_MESSAGE_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
struct OutboxState {
    /// Each is the space of gRPC's header and then a `WatchUpdateBatch`.
    messages: VecDeque<Vec<u8>>,
    size_bytes: usize,
    /// The size of the last message that was taken, which predicts that of the next.
    last_size_bytes: usize,
    /// The transactions that publishers have written since the last message was taken.
    transaction_count: usize,
    accepts_shared_updates: bool,
    /// How the call ends after `messages`.
    end: Option<Result<()>>,
    reader_waker: Option<Waker>,
    multiplexer_waker: Option<Waker>,
}

pub(super) struct Outbox {
    /// Unique on the node, and above 0.
    pub id: u64,
    session: Session,
    state: Mutex<OutboxState>,
}

/// The locked outbox. Dropping it wakes the connection.
pub(super) struct OutboxWriter<'a> {
    outbox: &'a Outbox,
    state: MutexGuard<'a, OutboxState>,
}

impl Outbox {
    pub fn new(session: Session) -> Arc<Self> {
        let id = session.get_state().changes.create_outbox_id();
        Arc::new(Self { id, session, state: Mutex::default() })
    }

    fn get_budget(&self) -> &BufferBudget {
        &self.session.get_state().changes.buffers
    }

    pub fn lock_writer(&self) -> OutboxWriter<'_> {
        OutboxWriter { outbox: self, state: self.state.lock() }
    }

    /// Returns `None` once the token is invalid, which each watch then reports by itself.
    pub fn lock_for_publisher(&self) -> Option<OutboxWriter<'_>> {
        self.session.check_token().ok().map(|()| self.lock_writer())
    }

    /// Is ready while the multiplexer may write.
    pub fn poll_capacity(&self, context: &Context<'_>) -> Poll<()> {
        let mut state = self.state.lock();
        if state.size_bytes < MAX_POLLED_BYTES {
            return Poll::Ready(());
        }
        state.multiplexer_waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// Returns the messages in gRPC's framing.
    pub fn read_messages(self: Arc<Self>) -> impl Stream<Item = Result<Bytes>> {
        stream::try_unfold((self, Instant::default()), async |(outbox, send_instant)| {
            let environment = &outbox.session.get_state().environment;
            let size_bytes = std::future::poll_fn(|context| outbox.poll_size(context)).await?;
            if size_bytes < BATCH_SIZE_BYTES && environment.get_instant() < send_instant {
                environment.sleep_until(send_instant).await;
            }
            let (message, is_empty) = outbox.take_message();
            let delay = if is_empty { MIN_MESSAGE_INTERVAL } else { Duration::ZERO };
            let send_instant = environment.get_instant() + delay;
            Ok(message.map(|message| (message, (outbox, send_instant))))
        })
    }

    /// Waits for a message or the end, and returns the queued bytes.
    fn poll_size(&self, context: &Context<'_>) -> Poll<Result<usize>> {
        let mut state = self.state.lock();
        match &state.end {
            _ if !state.messages.is_empty() => Poll::Ready(Ok(state.size_bytes)),
            Some(end) => Poll::Ready(end.clone().map(|()| 0)),
            None => {
                state.reader_waker = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }

    /// Also returns whether that was the last queued message.
    fn take_message(&self) -> (Option<Bytes>, bool) {
        let mut state = self.state.lock();
        let Some(mut message) = state.messages.pop_front() else { return (None, true) };
        self.get_budget().record_resize(state.size_bytes, state.size_bytes - message.len());
        state.size_bytes -= message.len();
        state.last_size_bytes = message.len();
        let (waker, is_empty) = (state.multiplexer_waker.take(), state.messages.is_empty());
        let transaction_count = std::mem::take(&mut state.transaction_count) as u64;
        drop(state);
        waker.into_iter().for_each(Waker::wake);
        self.session
            .get_state()
            .statistics
            .delivered_transaction_count
            .increment(transaction_count);
        let length = (message.len() - GRPC_HEADER_BYTES) as u32;
        message[1..GRPC_HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
        (Some(message.into()), is_empty)
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.get_budget().record_resize(self.state.lock().size_bytes, 0);
    }
}

impl OutboxWriter<'_> {
    /// Returns whether a publisher may write a batch of `size_bytes` for one more than `watch_count` watches.
    pub fn has_capacity(&self, watch_count: usize, size_bytes: usize) -> bool {
        let copy_count = if self.state.accepts_shared_updates { 0 } else { watch_count };
        let size_bytes = self.state.size_bytes + copy_count * size_bytes;
        size_bytes < MAX_DIRECT_BYTES && !self.outbox.get_budget().is_exceeded(size_bytes)
    }

    pub fn accept_shared_updates(&mut self) {
        self.state.accepts_shared_updates = true;
    }

    pub fn write_batch(&mut self, watch_ids: &[u64], batch: &EncodedBatch<impl AsRef<[u8]>>) {
        let update_watch_count =
            if self.state.accepts_shared_updates { MAX_UPDATE_WATCH_COUNT } else { 1 };
        for watch_ids in watch_ids.chunks(update_watch_count) {
            self.append_fields(|message| batch.encode_update(watch_ids, message));
        }
    }

    /// Counts transactions that no watch's cursor has counted.
    pub fn count_transactions(&mut self, transaction_count: usize) {
        self.state.transaction_count += transaction_count;
    }

    pub fn write_error(&mut self, watch_id: u64, error: Error) {
        let outcome = Some(Outcome::Error(error.into()));
        let update = v1::WatchUpdate { watch_id, outcome, other_watch_ids: Vec::new() };
        self.append_fields(|message| encode_update(&update, message));
    }

    /// Queues an empty message unless one is queued.
    pub fn write_heartbeat(&mut self) {
        if self.state.messages.is_empty() {
            self.append_fields(|_| {});
        }
    }

    pub fn end_call(&mut self, end: Result<()>) {
        self.state.end = Some(end);
    }

    fn append_fields(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let state = &mut *self.state;
        let previous_bytes = state.size_bytes;
        if state.messages.back().is_none_or(|message| message.len() >= BATCH_SIZE_BYTES) {
            let mut message =
                Vec::with_capacity(state.last_size_bytes.min(BATCH_SIZE_BYTES) * 5 / 4);
            message.resize(GRPC_HEADER_BYTES, 0);
            state.size_bytes += GRPC_HEADER_BYTES;
            state.messages.push_back(message);
        }
        let message = state.messages.back_mut().expect("a message was just added");
        let start = message.len();
        encode(message);
        state.size_bytes += message.len() - start;
        self.outbox.get_budget().record_resize(previous_bytes, state.size_bytes);
    }
}

impl Drop for OutboxWriter<'_> {
    fn drop(&mut self) {
        if (!self.state.messages.is_empty() || self.state.end.is_some())
            && let Some(waker) = self.state.reader_waker.take()
        {
            // A wakeup may take a system call, which other publishers must not wait for.
            MutexGuard::unlocked(&mut self.state, || waker.wake());
        }
    }
}
