//! Carries all watches on one node over one `MultiplexWatches` call, on a connection of its own.
//!
//! One task reads the call without ever waiting for a subscriber, and appends each batch to its
//! watch's queue. The node sends only while the watch has credit, and credit is returned as the
//! subscriber takes batches. So a queue holds at most the initial credit plus one batch, and an
//! unread watch delays nothing else.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use futures::channel::mpsc::{self, UnboundedReceiver};
use futures::{Stream, StreamExt};
use logkv_protocol::v1::watch_command::Action;
use logkv_protocol::{Error, Result, Tenant, TenantHash, v1};
use parking_lot::Mutex;
use prost::Message;

use super::multiplexer_state::Multiplexer;
use super::subscribers::{ConsumedBytes, WatchEvent, WatchSink};
use crate::routing::{Node, Router};
use crate::transport::Channel;

/// The product of these two is below the message limit, so that no request ends the call.
const MAX_BATCH_COMMANDS: usize = 256;
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// The updates that one turn looks up.
const MAX_UPDATES_PER_TURN: usize = 256;
/// The time without updates after which the topology is fetched from another node. A node that reaches
/// no sequencer has left it by then, but still sends heartbeats. Progress marks come more often.
const STALL_TICK_COUNT: u32 = 25;
/// The longest time between probes. Only their answers tell a client that only watches of a new topology.
const PROBE_TICK_COUNT: u64 = 10;
/// The time without watches after which the connection closes.
const IDLE_TICK_COUNT: u32 = 20;

/// One watch on one node. Dropping it closes the watch.
pub(super) struct Subscription {
    multiplexer: Arc<Multiplexer>,
    watch_id: u64,
    events: UnboundedReceiver<WatchEvent>,
    consumed_bytes: ConsumedBytes,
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
        let hash = Tenant::from_stored_name(&request.tenant).hash;
        let add_subscriber = |multiplexer: Arc<Self>| multiplexer.add_subscriber(hash);
        let mut current = node.multiplexer.lock();
        let subscription = current.upgrade().and_then(add_subscriber).unwrap_or_else(|| {
            let (multiplexer, commands) = Self::new();
            *current = Arc::downgrade(&multiplexer);
            let subscription = add_subscriber(multiplexer.clone());
            router.environment.spawn(multiplexer.run_call(router.clone(), node.clone(), commands));
            subscription.expect("a new multiplexer is open")
        });
        subscription.send_command(Action::Open(request));
        if router.config.extra_watch_credit_bytes > 0 {
            subscription.send_command(Action::CreditBytes(router.config.extra_watch_credit_bytes));
        }
        Ok(subscription)
    }

    fn new() -> (Arc<Self>, UnboundedReceiver<v1::WatchCommand>) {
        let (commands, receiver) = mpsc::unbounded();
        let multiplexer = Self {
            commands,
            subscribers: Mutex::default(),
            error: OnceLock::new(),
            next_watch_id: AtomicU64::new(0),
            stalled_tick_count: AtomicU32::new(0),
        };
        (Arc::new(multiplexer), receiver)
    }

    fn add_subscriber(self: Arc<Self>, hash: TenantHash) -> Option<Subscription> {
        let watch_id = self.next_watch_id.fetch_add(1, Ordering::Relaxed);
        let (sender, events) = mpsc::unbounded();
        self.subscribers.lock().add_watch(watch_id, hash, sender)?;
        Some(Subscription {
            multiplexer: self,
            watch_id,
            events,
            consumed_bytes: ConsumedBytes::default(),
        })
    }

    async fn run_call(
        self: Arc<Self>,
        router: Arc<Router>,
        node: Arc<Node>,
        commands: UnboundedReceiver<v1::WatchCommand>,
    ) {
        let channel = OnceLock::new();
        let error = tokio::select! {
            biased;
            error = self.monitor_call(&router, &node, &channel) => error,
            Err(error) = self.receive_updates(&router, &node, &channel, commands) => error,
        };
        self.error.get_or_init(|| error);
        self.subscribers.lock().close_queues();
    }

    async fn receive_updates(
        &self,
        router: &Router,
        node: &Node,
        channel: &OnceLock<Channel>,
        commands: UnboundedReceiver<v1::WatchCommand>,
    ) -> Result<Infallible> {
        let new_channel = router.connector.open_channel(&node.endpoint).await?;
        let channel = channel.get_or_init(|| new_channel);
        let batches = commands.ready_chunks(MAX_BATCH_COMMANDS);
        let batches = batches
            .map(|commands| v1::WatchCommandBatch { commands, accepts_shared_updates: true });
        let response = channel.create_key_value_client().multiplex_watches(batches).await;
        let mut updates = response.map_err(|status| node.convert_status(&status))?.into_inner();
        let mut was_isolated = false;
        loop {
            let mut batch = node.require_message(updates.message().await)?;
            // If the endpoint's pipeline has a sequencer at two such heartbeats, it leads to another node.
            let is_isolated = batch.lacks_sequencer && node.has_sequencer() && !node.is_listed();
            if std::mem::replace(&mut was_isolated, is_isolated) && is_isolated {
                let message = format!("the node behind {} has no sequencer", node.endpoint);
                return Err(Error::unavailable(message));
            }
            for update in &batch.updates {
                if let Some(v1::watch_update::Outcome::Batch(changes)) = &update.outcome {
                    router.connector.position.record_txid(changes.resume_txid);
                }
            }
            let mut updates = &mut batch.updates[..];
            while !updates.is_empty() {
                self.stalled_tick_count.store(0, Ordering::Relaxed);
                let turn_length = updates.len().min(MAX_UPDATES_PER_TURN);
                let update_count = self.subscribers.lock().deliver_updates(
                    &mut updates[..turn_length],
                    |watch_id, credit_bytes| {
                        self.send_command(watch_id, Action::CreditBytes(credit_bytes))
                    },
                );
                updates = &mut updates[update_count..];
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns when the node has failed or the call has no watches.
    async fn monitor_call(
        &self,
        router: &Arc<Router>,
        node: &Arc<Node>,
        channel: &OnceLock<Channel>,
    ) -> Error {
        let (mut idle_tick_count, mut silent_tick_count, mut was_listed) = (0, 0, node.is_listed());
        // Clients with one watch each would otherwise move them together.
        let mut tick_index = router.environment.get_random_u64() >> 1;
        loop {
            router.environment.sleep(router.get_tick_interval()).await;
            // Updates that wait in the client's buffers show no new data on the connection.
            let has_progress = channel.get().is_some_and(Channel::take_progress)
                | (self.stalled_tick_count.load(Ordering::Relaxed) == 0);
            silent_tick_count = if has_progress { 1 } else { silent_tick_count + 1 };
            if let Err(error) = router.check_silent_call(node, silent_tick_count) {
                return error;
            }
            if self.stalled_tick_count.fetch_add(1, Ordering::Relaxed) == STALL_TICK_COUNT {
                router.refresh_from_other_node(node);
            }
            was_listed |= node.is_listed();
            let has_successor = || router.table.load().nodes.iter().any(|other| other.is_listed());
            if was_listed && !node.is_listed() && has_successor() {
                return Error::unavailable(format!("{} has left the topology", node.endpoint));
            }
            tick_index += 1;
            if !router.config.is_direct && tick_index.is_multiple_of(PROBE_TICK_COUNT) {
                router.request_probe(node);
            }
            let mut subscribers = self.subscribers.lock();
            router.request_moves(node, &subscribers, tick_index);
            idle_tick_count = if subscribers.is_empty() { idle_tick_count + 1 } else { 0 };
            if idle_tick_count >= IDLE_TICK_COUNT {
                subscribers.refuse_watches();
                return Error::unavailable("the call has no watches");
            }
        }
    }

    /// A command for a call that has ended is dropped, and `receive_batch` reports the cause.
    fn send_command(&self, watch_id: u64, action: Action) {
        self.commands.unbounded_send(v1::WatchCommand { watch_id, action: Some(action) }).ok();
    }
}

impl Subscription {
    /// Returns `None` if the watch should move, it has received every queued batch, and `may_move` holds.
    pub async fn receive_batch(
        &mut self,
        may_move: impl Fn() -> bool,
    ) -> Result<Option<v1::ChangeBatch>> {
        let batch = loop {
            match self.events.next().await {
                Some(WatchEvent::Update(result)) => break result?,
                // A watch that was not read for long could not resume before its queued batches.
                Some(WatchEvent::MoveRequest) if self.events.size_hint().0 > 0 || !may_move() => {}
                Some(WatchEvent::MoveRequest) => return Ok(None),
                None => {
                    return Err(self
                        .multiplexer
                        .error
                        .get()
                        .expect("the error is set first")
                        .clone());
                }
            }
        };
        if let Some(credit_bytes) = self.consumed_bytes.add_bytes(batch.encoded_len()) {
            self.send_command(Action::CreditBytes(credit_bytes));
        }
        Ok(Some(batch))
    }

    /// See [`Subscribers::attach_sink`]. [`Self::receive_batch`] then returns no batch.
    pub fn attach_sink(&self, sink: &Arc<dyn WatchSink>, tag: u64, resume_txid: u64) {
        self.multiplexer.subscribers.lock().attach_sink(self.watch_id, sink, tag, resume_txid);
    }

    /// See [`Subscribers::detach_sink`].
    pub fn detach_sink(&self) -> Option<u64> {
        self.multiplexer.subscribers.lock().detach_sink(self.watch_id)
    }

    fn send_command(&self, action: Action) {
        self.multiplexer.send_command(self.watch_id, action);
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.multiplexer.subscribers.lock().remove_watch(self.watch_id);
        self.send_command(Action::Close(true));
    }
}
