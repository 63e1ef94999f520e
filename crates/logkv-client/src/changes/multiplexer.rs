//! Carries all watches on one node over one `MultiplexWatches` call, on a connection of its own.
//!
//! One task reads the call without ever waiting for a subscriber, and appends each batch to its
//! watch's queue. The node sends only while the watch has credit, and credit is returned as the
//! subscriber takes batches. So a queue holds at most the initial credit plus one batch, and an
//! unread watch delays nothing else.

use std::convert::Infallible;
use std::mem;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use logkv_protocol::limits::INITIAL_WATCH_CREDIT_BYTES;
use logkv_protocol::v1::watch_command::Action;
use logkv_protocol::v1::watch_update::Outcome;
use logkv_protocol::{Error, Result, v1};
use logkv_runtime::HashMap;
use parking_lot::Mutex;
use prost::Message;

use crate::pipeline::RECONNECT_TICK_COUNT;
use crate::routing::{Node, Router};

/// The consumed bytes that are returned in one command.
const CREDIT_RETURN_BYTES: u64 = INITIAL_WATCH_CREDIT_BYTES / 4;
/// The product of these two is below the message limit, so that no request ends the call.
const MAX_BATCH_COMMANDS: usize = 256;
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// Each update wakes a subscriber, and the requests on this thread would wait behind all of them.
const MAX_UPDATES_PER_TURN: usize = 16;
/// The silence after which the node is probed. Its heartbeats are too rare to detect a pause.
const PROBE_TICK_COUNT: u32 = 2;
/// The time without watches after which the connection closes.
const IDLE_TICK_COUNT: u32 = 20;

type BatchSender = UnboundedSender<Result<v1::ChangeBatch>>;

pub(crate) struct Multiplexer {
    /// Bounded by the watches: each queues an open, a close, and the credit that it consumed.
    commands: UnboundedSender<v1::WatchCommand>,
    /// `None` once the call has ended.
    subscribers: Mutex<Option<HashMap<u64, BatchSender>>>,
    /// Why the call ended. Invariant: set before any subscriber's queue is closed without an error.
    error: OnceLock<Error>,
    next_watch_id: AtomicU64,
    silent_tick_count: AtomicU32,
}

/// One watch on one node. Dropping it closes the watch.
pub(super) struct Subscription {
    multiplexer: Arc<Multiplexer>,
    watch_id: u64,
    batches: UnboundedReceiver<Result<v1::ChangeBatch>>,
    /// Consumed and not yet returned as credit.
    consumed_bytes: u64,
}

impl Multiplexer {
    /// Opens a watch on `node`, and the call too if there is none.
    pub(super) fn open_watch(
        router: &Arc<Router>,
        node: &Arc<Node>,
        request: v1::WatchRequest,
    ) -> Result<Subscription> {
        let size_bytes = request.encoded_len();
        if size_bytes > MAX_REQUEST_BYTES {
            return Err(Error::too_large(format!(
                "watch request has {size_bytes} bytes; the limit is {MAX_REQUEST_BYTES}"
            )));
        }
        let mut current = node.multiplexer.lock();
        let subscription = current.upgrade().and_then(Self::add_subscriber).unwrap_or_else(|| {
            let (multiplexer, commands) = Self::new();
            *current = Arc::downgrade(&multiplexer);
            let subscription = multiplexer.clone().add_subscriber();
            router.environment.spawn(multiplexer.run_call(router.clone(), node.clone(), commands));
            subscription.expect("a new multiplexer is open")
        });
        subscription.send_command(Action::Open(request));
        Ok(subscription)
    }

    fn new() -> (Arc<Self>, UnboundedReceiver<v1::WatchCommand>) {
        let (commands, receiver) = mpsc::unbounded();
        let multiplexer = Self {
            commands,
            subscribers: Mutex::new(Some(HashMap::default())),
            error: OnceLock::new(),
            next_watch_id: AtomicU64::new(0),
            silent_tick_count: AtomicU32::new(0),
        };
        (Arc::new(multiplexer), receiver)
    }

    fn add_subscriber(self: Arc<Self>) -> Option<Subscription> {
        let watch_id = self.next_watch_id.fetch_add(1, Ordering::Relaxed);
        let (sender, batches) = mpsc::unbounded();
        self.subscribers.lock().as_mut()?.insert(watch_id, sender);
        Some(Subscription { multiplexer: self, watch_id, batches, consumed_bytes: 0 })
    }

    async fn run_call(
        self: Arc<Self>,
        router: Arc<Router>,
        node: Arc<Node>,
        commands: UnboundedReceiver<v1::WatchCommand>,
    ) {
        let error = tokio::select! {
            biased;
            error = self.monitor_call(&router, &node) => error,
            Err(error) = self.receive_updates(&router, &node, commands) => error,
        };
        self.error.get_or_init(|| error);
        // Dropping the senders wakes the subscribers, which must not wait for the lock.
        let subscribers = self.subscribers.lock().take();
        drop(subscribers);
    }

    async fn receive_updates(
        &self,
        router: &Router,
        node: &Node,
        commands: UnboundedReceiver<v1::WatchCommand>,
    ) -> Result<Infallible> {
        let channel = router.connector.open_channel(&node.endpoint).await?;
        let batches = commands.ready_chunks(MAX_BATCH_COMMANDS);
        let batches = batches.map(|commands| v1::WatchCommandBatch { commands });
        let response = channel.create_key_value_client().multiplex_watches(batches).await;
        let mut updates = response.map_err(|status| node.convert_status(&status))?.into_inner();
        loop {
            let batch = node.require_message(updates.message().await)?;
            self.silent_tick_count.store(0, Ordering::Relaxed);
            let mut updates = batch.updates.into_iter();
            while updates.len() > 0 {
                let turn = updates.by_ref().take(MAX_UPDATES_PER_TURN);
                turn.for_each(|update| self.deliver_update(update));
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns when the node has failed or the call has no watches.
    async fn monitor_call(&self, router: &Arc<Router>, node: &Arc<Node>) -> Error {
        let mut idle_tick_count = 0;
        loop {
            router.environment.sleep(router.get_tick_interval()).await;
            let silent_tick_count = self.silent_tick_count.fetch_add(1, Ordering::Relaxed) + 1;
            if silent_tick_count.is_multiple_of(PROBE_TICK_COUNT) {
                if silent_tick_count >= RECONNECT_TICK_COUNT || router.should_fail_over(node) {
                    return node.create_silence_error();
                }
                router.request_probe(node);
            }
            let mut subscribers = self.subscribers.lock();
            let is_idle = subscribers.as_ref().is_none_or(HashMap::is_empty);
            idle_tick_count = if is_idle { idle_tick_count + 1 } else { 0 };
            if idle_tick_count >= IDLE_TICK_COUNT {
                *subscribers = None;
                return Error::unavailable("the call has no watches");
            }
        }
    }

    fn deliver_update(&self, update: v1::WatchUpdate) {
        let subscribers = self.subscribers.lock();
        let Some(sender) = subscribers.as_ref().and_then(|map| map.get(&update.watch_id)) else {
            return;
        };
        let result = match update.outcome {
            Some(Outcome::Batch(batch)) if sender.is_empty() => Ok(batch),
            Some(Outcome::Batch(batch)) => Ok(copy_out_of_message(batch)),
            Some(Outcome::Error(error)) => Err(error.into()),
            None => Err(Error::unavailable("the watch update has no outcome")),
        };
        sender.unbounded_send(result).ok();
    }
}

/// Values are slices of their message, which holds the updates of other watches too. A watch that
/// is behind gets copies, so that its queue retains no more memory than its credit.
fn copy_out_of_message(mut batch: v1::ChangeBatch) -> v1::ChangeBatch {
    for transaction in &mut batch.transactions {
        let values = transaction.changes.iter_mut().filter_map(|change| change.value.as_mut());
        for bytes in values.chain([&mut transaction.request_id]) {
            *bytes = Bytes::copy_from_slice(bytes);
        }
    }
    batch
}

impl Subscription {
    pub async fn receive_batch(&mut self) -> Result<v1::ChangeBatch> {
        let Some(result) = self.batches.next().await else {
            return Err(self.multiplexer.error.get().expect("the error is set first").clone());
        };
        let batch = result?;
        self.consumed_bytes += batch.encoded_len() as u64;
        if self.consumed_bytes >= CREDIT_RETURN_BYTES {
            let credit_bytes = mem::take(&mut self.consumed_bytes);
            self.send_command(Action::CreditBytes(credit_bytes));
        }
        Ok(batch)
    }

    /// A command for a call that has ended is dropped, and `receive_batch` reports the cause.
    fn send_command(&self, action: Action) {
        let command = v1::WatchCommand { watch_id: self.watch_id, action: Some(action) };
        self.multiplexer.commands.unbounded_send(command).ok();
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        if let Some(subscribers) = self.multiplexer.subscribers.lock().as_mut() {
            subscribers.remove(&self.watch_id);
        }
        self.send_command(Action::Close(true));
    }
}
