//! One watch on another node, shared by all watches of its topic on this node.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use logkv_protocol::{Txid, v1};
use logkv_runtime::Task;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::encoding::BatchBuilder;
use super::mailbox::{Mailbox, SubscriptionEnd};
use super::subscribers::Subscribers;
use super::topics::Topic;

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
pub(super) struct Fanout {
    state: Mutex<FanoutState>,
    /// Cancelled when the upstream watch has started or ended.
    pub start: CancellationToken,
}

pub(super) struct Relay {
    topic: Arc<Topic>,
    relays: Relays,
    fanout: Arc<Fanout>,
    _upstream: Task,
}

impl Relays {
    /// Returns the relay of `topic`, once its upstream watch has started.
    pub async fn acquire_relay(
        &self,
        topic: &Arc<Topic>,
        start_upstream: impl FnOnce(Arc<Fanout>) -> Task,
    ) -> Arc<Relay> {
        let relay = self.find_or_start_relay(topic, start_upstream);
        relay.fanout.start.cancelled().await;
        relay
    }

    fn find_or_start_relay(
        &self,
        topic: &Arc<Topic>,
        start_upstream: impl FnOnce(Arc<Fanout>) -> Task,
    ) -> Arc<Relay> {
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
        let _upstream = start_upstream(fanout.clone());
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
    pub fn end_subscriptions(&self, end: SubscriptionEnd) {
        let mut state = self.state.lock();
        std::mem::take(&mut state.subscribers).end_subscriptions(&end);
        state.end = Some(end);
        self.start.cancel();
    }

    /// Publishes a progress mark that does not advance.
    pub fn repeat_progress(&self) {
        let state = self.state.lock();
        let mark = BatchBuilder { resume_txid: state.relayed_txid, ..BatchBuilder::default() };
        state.subscribers.publish_batch(&mark, &mut Default::default());
    }

    pub fn publish_batch(&self, batch: &v1::ChangeBatch) {
        let (batch, mut state) = (BatchBuilder::from(batch), self.state.lock());
        state.subscribers.publish_batch(&batch, &mut Default::default());
        state.relayed_txid = batch.resume_txid;
    }
}
