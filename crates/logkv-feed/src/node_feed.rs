//! The one connection that carries the new slices of all of this node's shards.
//!
//! It only queues each message for its subscription, whose own task applies it. A subscription whose queue
//! is full leaves the feed and catches up on its own connection, so it delays no other shard.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use logkv_log::format::ClaimReference;
use logkv_log::shard::ShardId;
use logkv_log::wire::relay::TrafficClasses;
use logkv_log::wire::{
    FeedMessage, FeedRequest, Purpose, Sender, ShardMessage, SubscriptionId, open_connection,
};
use logkv_protocol::Txid;
use logkv_runtime::ThreadPool;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use super::state::{Link, LogClientState};

/// The slices and marks of a few seconds.
const MAX_QUEUED_MESSAGES: usize = 1024;

/// A message and its unverified payload.
type QueuedMessage = (ShardMessage, Bytes);

struct SubscriptionRequest {
    claim: ClaimReference,
    shard_id: ShardId,
    sent_txid: Txid,
    queue: mpsc::Sender<QueuedMessage>,
}

/// The subscriptions that wait to be sent to the sequencer.
#[derive(Default)]
pub(super) struct NodeFeed {
    requests: Mutex<Vec<SubscriptionRequest>>,
    has_requests: Notify,
}

impl NodeFeed {
    /// Returns the shard's messages after `sent_txid`, which may be uncommitted in the epoch of `claim`.
    /// The queue closes when the subscription leaves the feed.
    pub fn subscribe_shard(
        &self,
        claim: ClaimReference,
        shard_id: ShardId,
        sent_txid: Txid,
    ) -> mpsc::Receiver<QueuedMessage> {
        let (queue, messages) = mpsc::channel(MAX_QUEUED_MESSAGES);
        self.requests.lock().push(SubscriptionRequest { claim, shard_id, sent_txid, queue });
        self.has_requests.notify_one();
        messages
    }
}

struct Subscriber {
    queue: mpsc::Sender<QueuedMessage>,
    /// Whether the node's marks apply. Earlier ones were sent before the sequencer knew the subscription.
    has_caught_up: bool,
}

impl Subscriber {
    /// Queues `message`, or else unsubscribes `id`. The caller must then remove the subscriber.
    fn try_deliver(
        &mut self,
        id: SubscriptionId,
        message: QueuedMessage,
        sender: &Sender<FeedRequest>,
    ) -> bool {
        self.has_caught_up |= matches!(message.0, ShardMessage::CaughtUp);
        let is_last = matches!(message.0, ShardMessage::Lagged | ShardMessage::End);
        let is_open = self.queue.try_send(message).is_ok() && !is_last;
        if !is_open {
            sender.send(&FeedRequest::Unsubscribe(id));
        }
        is_open
    }
}

pub(super) async fn run_feed(shared: Arc<LogClientState>) {
    // A node that never holds a shard needs no connection.
    shared.feed.has_requests.notified().await;
    let shared = &shared;
    let serve = |link| async move {
        match link {
            Some(link) => receive_feed(shared, link).await,
            None => std::future::pending().await,
        }
    };
    shared.follow_link(shared.link.subscribe(), serve).await;
}

async fn receive_feed(shared: &Arc<LogClientState>, link: Link) -> io::Result<()> {
    let environment = shared.environment.with_pool(ThreadPool::Stream);
    let purpose = Purpose::Feed(link.claim);
    let (sender, receiver) =
        open_connection(&environment, &shared.credentials, &link.address, purpose).await?;
    let relays = shared.clone().follow_relays(TrafficClasses::FEED, link.claim, sender.clone());
    let _relays = environment.spawn_task(relays);
    // Unlike a call of `receive`, the stream's next item may be cancelled.
    let mut messages = pin!(stream::unfold(receiver, |mut receiver| async {
        Some((receiver.receive().await, receiver))
    }));
    let (mut subscribers, mut last_id) = (BTreeMap::new(), SubscriptionId::default());
    loop {
        let requests = std::mem::take(&mut *shared.feed.requests.lock());
        for SubscriptionRequest { claim, shard_id, sent_txid, queue } in requests {
            // Another epoch may have other transactions below `sent_txid`.
            if claim == link.claim {
                last_id.0 += 1;
                subscribers.insert(last_id, Subscriber { queue, has_caught_up: false });
                sender.send(&FeedRequest::Subscribe { id: last_id, shard_id, sent_txid });
            }
        }
        loop {
            let (message, payload) = tokio::select! {
                biased;
                () = shared.feed.has_requests.notified() => break,
                Some(message) = messages.next() => message?,
            };
            match message {
                FeedMessage::Shard(id, message) => {
                    if let Some(subscriber) = subscribers.get_mut(&id)
                        && !subscriber.try_deliver(id, (message, payload), &sender)
                    {
                        subscribers.remove(&id);
                    }
                }
                FeedMessage::Commit(mark) => subscribers.retain(|id, subscriber| {
                    let message = (ShardMessage::Commit(mark), Bytes::new());
                    !subscriber.has_caught_up || subscriber.try_deliver(*id, message, &sender)
                }),
                FeedMessage::Ping => sender.send(&FeedRequest::Pong),
            }
        }
    }
}
