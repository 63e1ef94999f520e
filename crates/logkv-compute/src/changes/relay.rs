//! One watch on another node, shared by all watches of its topic on this node.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures::StreamExt;
use logkv_client::Client;
use logkv_protocol::{Error, ErrorCode, Txid, v1};
use logkv_runtime::Task;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::Topic;
use super::encoding::BatchBuilder;
use super::mailbox::{Mailbox, SubscriptionEnd};
use super::subscribers::Subscribers;
use crate::Session;
use crate::node::NodeState;
use crate::routing::Location;

/// The relays that have a subscriber.
#[derive(Clone, Default)]
pub(super) struct Relays(Arc<Mutex<BTreeMap<Arc<Topic>, Weak<Relay>>>>);

#[derive(Default)]
struct FanoutState {
    subscribers: Subscribers,
    /// Every transaction up to this txid, inclusive, has been published.
    relayed_txid: Txid,
    /// Why the upstream watch ended.
    end: Option<SubscriptionEnd>,
}

#[derive(Default)]
struct Fanout {
    state: Mutex<FanoutState>,
    /// Cancelled when the upstream watch has started or ended.
    start: CancellationToken,
}

pub(super) struct Relay {
    topic: Arc<Topic>,
    relays: Relays,
    fanout: Arc<Fanout>,
    _upstream: Task,
}

impl Relays {
    /// Returns the relay of `topic`, once its upstream watch has started.
    pub async fn acquire_relay(&self, session: &Session, topic: &Arc<Topic>) -> Arc<Relay> {
        let relay = self.find_or_start_relay(session, topic);
        relay.fanout.start.cancelled().await;
        relay
    }

    fn find_or_start_relay(&self, session: &Session, topic: &Arc<Topic>) -> Arc<Relay> {
        // A relay takes the lock when it is dropped, so `previous` outlives the guard.
        let previous;
        let mut relays = self.0.lock();
        previous = relays.get(topic).and_then(Weak::upgrade);
        if let Some(relay) =
            previous.as_ref().filter(|relay| relay.fanout.state.lock().end.is_none())
        {
            return relay.clone();
        }
        let fanout = Arc::<Fanout>::default();
        let (state, client) = (session.get_state(), session.select_watch_client().clone());
        let upstream = run_upstream(state.clone(), client, topic.clone(), fanout.clone());
        let _upstream = state.environment.spawn_task(upstream);
        let relay =
            Arc::new(Relay { topic: topic.clone(), relays: self.clone(), fanout, _upstream });
        relays.insert(topic.clone(), Arc::downgrade(&relay));
        relay
    }
}

impl Relay {
    /// Sends `mailbox` every transaction above the returned txid.
    pub fn add_subscriber(&self, mailbox: Arc<Mailbox>) -> Txid {
        let state = &mut *self.fanout.state.lock();
        match &state.end {
            Some(end) => mailbox.end_subscription(end),
            None => state.subscribers.add_mailbox(mailbox),
        }
        state.relayed_txid
    }

    pub fn remove_subscriber(&self, mailbox: &Arc<Mailbox>) {
        self.fanout.state.lock().subscribers.remove_mailbox(mailbox);
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        let mut relays = self.relays.0.lock();
        if relays.get(&self.topic).is_some_and(|relay| relay.strong_count() == 0) {
            relays.remove(&self.topic);
        }
    }
}

impl Fanout {
    fn publish_batch(&self, batch: &v1::ChangeBatch) {
        let (batch, mut state) = (BatchBuilder::from(batch), self.state.lock());
        state.subscribers.publish_batch(&batch, &mut Default::default());
        state.relayed_txid = batch.resume_txid;
    }
}

async fn run_upstream(
    state: Arc<NodeState>,
    client: Client,
    topic: Arc<Topic>,
    fanout: Arc<Fanout>,
) {
    let selector = Some(topic.selector.clone().into());
    let request = v1::WatchRequest {
        tenant: topic.get_tenant().get_public_name().into(),
        selector,
        after: None,
    };
    let mut batches = client.watch_once(request);
    let mut has_started = false;
    let end = loop {
        let next = state.shutdown.run_until_cancelled(batches.next()).await.flatten();
        match next.unwrap_or_else(|| Err(Error::unavailable("the node is shutting down"))) {
            Ok(_)
                if has_started
                    && state.routing.get_location(topic.tenant_hash) == Location::Local =>
            {
                break SubscriptionEnd::Detached;
            }
            Ok(batch) => fanout.publish_batch(&batch),
            Err(error)
                if state.shutdown.is_cancelled() || error.get_code() == ErrorCode::DataCorrupt =>
            {
                break SubscriptionEnd::Failed(error);
            }
            Err(error) => {
                tracing::debug!(%error, "lost the upstream watch");
                break SubscriptionEnd::Detached;
            }
        }
        if !std::mem::replace(&mut has_started, true) {
            fanout.start.cancel();
        }
    };
    let mut fanout_state = fanout.state.lock();
    std::mem::take(&mut fanout_state.subscribers).end_subscriptions(&end);
    fanout_state.end = Some(end);
    fanout.start.cancel();
}
