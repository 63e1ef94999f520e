//! The encoded messages of one `MultiplexWatches` call, between their writers and the connection.
//!
//! The connection runs on a request thread. A writer may lose its core while it holds the lock, so the
//! connection never blocks on it: it waits for the wakeup that follows each writer's unlock.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, Stream};
use futures::task::AtomicWaker;
use logkv_protocol::fields::{GRPC_HEADER_BYTES, finish_grpc_message};
use logkv_protocol::limits::BATCH_SIZE_BYTES;
use logkv_protocol::v1::watch_update::Outcome;
use logkv_protocol::{Error, Result, v1};
use logkv_runtime::{Environment, Instant};
use metrics::Counter;
use parking_lot::{Mutex, MutexGuard};

use super::budget::BufferBudget;
use super::encoding::{EncodedBatch, encode_update};
use crate::Reservation;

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
    /// The size of the last message that was taken, which predicts that of the next.
    last_size_bytes: usize,
    /// The transactions that publishers have written since the last message was taken.
    transaction_count: usize,
    accepts_shared_updates: bool,
    /// How the call ends after `messages`.
    end: Option<Result<()>>,
}

/// What an outbox needs of its node and of its call.
pub(super) struct OutboxContext {
    pub environment: Environment,
    pub budget: Arc<BufferBudget>,
    /// Counts the messages against the stream's tenant, if it has one.
    pub reservation: Option<Reservation>,
    pub delivered_transaction_count: Counter,
    pub is_token_valid: Box<dyn Fn() -> bool + Send + Sync>,
}

pub(super) struct Outbox {
    /// Unique on the node, and above 0.
    pub id: u64,
    context: OutboxContext,
    state: Mutex<OutboxState>,
    /// The size of the messages. It changes under the lock.
    size_bytes: AtomicUsize,
    reader_waker: AtomicWaker,
    multiplexer_waker: AtomicWaker,
}

struct WakeOnDrop<'a>(&'a AtomicWaker);

impl Drop for WakeOnDrop<'_> {
    fn drop(&mut self) {
        self.0.wake();
    }
}

/// The locked outbox. Dropping it wakes the connection.
pub(super) struct OutboxWriter<'a> {
    outbox: &'a Outbox,
    state: MutexGuard<'a, OutboxState>,
    /// Dropped after `state`.
    _wakeup: WakeOnDrop<'a>,
}

impl Outbox {
    pub fn new(id: u64, context: OutboxContext) -> Arc<Self> {
        let (state, size_bytes, reader_waker, multiplexer_waker) = Default::default();
        Arc::new(Self { id, context, state, size_bytes, reader_waker, multiplexer_waker })
    }

    fn get_size(&self) -> usize {
        self.size_bytes.load(Relaxed)
    }

    fn set_size(&self, size_bytes: usize) {
        self.context.budget.record_resize(self.get_size(), size_bytes);
        self.size_bytes.store(size_bytes, Relaxed);
        self.context.reservation.iter().for_each(|reservation| reservation.set_size(size_bytes));
    }

    fn has_memory(&self) -> bool {
        self.context.reservation.iter().all(|reservation| reservation.get_account().has_capacity())
    }

    pub fn lock_writer(&self) -> OutboxWriter<'_> {
        OutboxWriter {
            outbox: self,
            state: self.state.lock(),
            _wakeup: WakeOnDrop(&self.reader_waker),
        }
    }

    /// Returns `None` once the token is invalid, which each watch then reports by itself.
    pub fn lock_for_publisher(&self) -> Option<OutboxWriter<'_>> {
        (self.context.is_token_valid)().then(|| self.lock_writer())
    }

    /// Is ready while the multiplexer may write. Without memory, that is only into an empty outbox.
    pub fn poll_capacity(&self, context: &Context<'_>) -> Poll<()> {
        let has_memory =
            |reservation: &Reservation| reservation.get_account().has_capacity_for_small_items();
        let has_capacity = || match self.get_size() {
            0 => true,
            1..MAX_POLLED_BYTES => self.context.reservation.iter().all(has_memory),
            _ => false,
        };
        if has_capacity() {
            return Poll::Ready(());
        }
        self.multiplexer_waker.register(context.waker());
        if has_capacity() { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Returns the messages in gRPC's framing.
    pub fn read_messages(self: Arc<Self>) -> impl Stream<Item = Result<Bytes>> {
        stream::try_unfold((self, Instant::default()), async |(outbox, send_instant)| {
            let environment = &outbox.context.environment;
            poll_fn(|context| outbox.poll_state(context).map(drop)).await;
            if outbox.get_size() < BATCH_SIZE_BYTES && environment.get_instant() < send_instant {
                environment.sleep_until(send_instant).await;
            }
            let Some((message, is_last)) = poll_fn(|context| outbox.poll_message(context)).await?
            else {
                return Ok(None);
            };
            let delay = if is_last { MIN_MESSAGE_INTERVAL } else { Duration::ZERO };
            let send_instant = environment.get_instant() + delay;
            Ok(Some((message, (outbox, send_instant))))
        })
    }

    /// Locks the state once it has a message or the end.
    fn poll_state(&self, context: &Context<'_>) -> Poll<MutexGuard<'_, OutboxState>> {
        let try_lock = || {
            self.state.try_lock().filter(|state| !state.messages.is_empty() || state.end.is_some())
        };
        let state = try_lock().or_else(|| {
            self.reader_waker.register(context.waker());
            try_lock()
        });
        state.map_or(Poll::Pending, Poll::Ready)
    }

    /// Takes a message, and also returns whether that was the last queued one.
    fn poll_message(&self, context: &Context<'_>) -> Poll<Result<Option<(Bytes, bool)>>> {
        let mut state = ready!(self.poll_state(context));
        let Some(mut message) = state.messages.pop_front() else {
            return Poll::Ready(state.end.clone().transpose().map(|_| None));
        };
        self.set_size(self.get_size() - message.len());
        state.last_size_bytes = message.len();
        let is_last = state.messages.is_empty();
        let transaction_count = std::mem::take(&mut state.transaction_count) as u64;
        drop(state);
        self.multiplexer_waker.wake();
        self.context.delivered_transaction_count.increment(transaction_count);
        finish_grpc_message(&mut message);
        Poll::Ready(Ok(Some((message.into(), is_last))))
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.set_size(0);
    }
}

impl OutboxWriter<'_> {
    /// Returns whether a publisher may write a batch of `size_bytes` for one more than `watch_count` watches.
    pub fn has_capacity(&self, watch_count: usize, size_bytes: usize) -> bool {
        let copy_count = if self.state.accepts_shared_updates { 0 } else { watch_count };
        let size_bytes = self.outbox.get_size() + copy_count * size_bytes;
        size_bytes < MAX_DIRECT_BYTES
            && !self.outbox.context.budget.is_exceeded(size_bytes)
            && self.outbox.has_memory()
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
    pub fn write_heartbeat(&mut self, lacks_sequencer: bool) {
        if self.state.messages.is_empty() {
            let heartbeat = v1::WatchUpdateBatch { updates: Vec::new(), lacks_sequencer };
            self.append_fields(|message| prost::Message::encode_raw(&heartbeat, message));
        }
    }

    pub fn end_call(&mut self, end: Result<()>) {
        self.state.end = Some(end);
    }

    fn append_fields(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let state = &mut *self.state;
        let mut size_bytes = self.outbox.get_size();
        if state.messages.back().is_none_or(|message| message.len() >= BATCH_SIZE_BYTES) {
            let mut message =
                Vec::with_capacity(state.last_size_bytes.min(BATCH_SIZE_BYTES) * 5 / 4);
            message.resize(GRPC_HEADER_BYTES, 0);
            size_bytes += GRPC_HEADER_BYTES;
            state.messages.push_back(message);
        }
        let message = state.messages.back_mut().expect("a message was just added");
        let start = message.len();
        encode(message);
        self.outbox.set_size(size_bytes + message.len() - start);
    }
}
