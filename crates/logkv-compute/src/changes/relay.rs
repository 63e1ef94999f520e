//! One watch on another node, shared by all watches of its topic on this node.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use futures::StreamExt;
use logkv_protocol::{Error, ErrorCode, Txid, v1};
use logkv_runtime::Task;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::Topic;
use super::mailbox::{Mailbox, Subscribers, SubscriptionEnd, publish_transaction};
use crate::node::NodeState;
use crate::routing::Location;

/// The relays that have a subscriber.
#[derive(Clone, Default)]
pub(super) struct Relays(Arc<Mutex<BTreeMap<Arc<Topic>, Weak<Relay>>>>);

#[derive(Default)]
struct Fanout {
    /// The subscribers, or why the upstream watch ended.
    subscribers: Mutex<(Subscribers, Option<SubscriptionEnd>)>,
    /// Every transaction up to this txid, inclusive, is in the mailboxes. It changes under the lock.
    relayed_txid: AtomicU64,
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
    pub async fn acquire_relay(&self, state: &Arc<NodeState>, topic: &Arc<Topic>) -> Arc<Relay> {
        let relay = self.find_or_start_relay(state, topic);
        relay.fanout.start.cancelled().await;
        relay
    }

    fn find_or_start_relay(&self, state: &Arc<NodeState>, topic: &Arc<Topic>) -> Arc<Relay> {
        // A relay takes the lock when it is dropped, so `previous` outlives the guard.
        let previous;
        let mut relays = self.0.lock();
        previous = relays.get(topic).and_then(Weak::upgrade);
        if let Some(relay) =
            previous.as_ref().filter(|relay| relay.fanout.subscribers.lock().1.is_none())
        {
            return relay.clone();
        }
        let fanout = Arc::<Fanout>::default();
        let upstream = run_upstream(state.clone(), topic.clone(), fanout.clone());
        let _upstream = state.environment.spawn_task(upstream);
        let relay =
            Arc::new(Relay { topic: topic.clone(), relays: self.clone(), fanout, _upstream });
        relays.insert(topic.clone(), Arc::downgrade(&relay));
        relay
    }
}

impl Relay {
    pub fn get_relayed_txid(&self) -> Txid {
        Txid(self.fanout.relayed_txid.load(Ordering::Acquire))
    }

    /// Sends `mailbox` every transaction above the returned txid.
    pub fn add_subscriber(&self, mailbox: Arc<Mailbox>) -> Txid {
        let mut guard = self.fanout.subscribers.lock();
        match &mut *guard {
            (_, Some(end)) => mailbox.end_subscription(end),
            (subscribers, None) => subscribers.0.push(mailbox),
        }
        self.get_relayed_txid()
    }

    pub fn remove_subscriber(&self, mailbox: &Arc<Mailbox>) {
        self.fanout.subscribers.lock().0.remove_mailbox(mailbox);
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
    fn publish_batch(&self, batch: v1::ChangeBatch) {
        let guard = self.subscribers.lock();
        let mailboxes = &guard.0.0;
        // A subscriber may take the transactions before `relayed_txid` changes, and the upstream
        // watch does not repeat a txid.
        let has_progress =
            batch.transactions.last().is_none_or(|last| last.txid < batch.resume_txid);
        for mut transaction in batch.transactions {
            // The values are slices of a message that holds the updates of other topics too.
            let values = transaction.changes.iter_mut().filter_map(|change| change.value.as_mut());
            values
                .chain([&mut transaction.request_id])
                .for_each(|bytes| *bytes = bytes.to_vec().into());
            publish_transaction(mailboxes, transaction);
        }
        self.relayed_txid.store(batch.resume_txid, Ordering::Release);
        if has_progress {
            mailboxes.iter().for_each(|mailbox| mailbox.request_progress());
        }
    }
}

async fn run_upstream(state: Arc<NodeState>, topic: Arc<Topic>, fanout: Arc<Fanout>) {
    let selector = Some(topic.selector.clone().into());
    let request = v1::WatchRequest { tenant: topic.tenant.to_string(), selector, after: None };
    let mut batches = state.routing.peers.watch_once(request);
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
            Ok(batch) => fanout.publish_batch(batch),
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
    let mut guard = fanout.subscribers.lock();
    guard.0.0.drain(..).for_each(|mailbox| mailbox.end_subscription(&end));
    guard.1 = Some(end);
    fanout.start.cancel();
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Wake, Waker};

    use super::*;
    use crate::changes::mailbox::BufferBudget;

    /// Reads its mailbox at the instant of each wakeup, as a task on another thread may.
    struct EagerSubscriber {
        fanout: Fanout,
        mailbox: Arc<Mailbox>,
        seen_txid: AtomicU64,
    }

    impl Wake for EagerSubscriber {
        fn wake(self: Arc<Self>) {
            let waker = Waker::from(self.clone());
            let get_txid = || Txid(self.fanout.relayed_txid.load(Ordering::Acquire));
            while let Poll::Ready((_, txid)) =
                self.mailbox.poll_delivery(&mut Context::from_waker(&waker), get_txid)
            {
                self.seen_txid.store(txid.0, Ordering::Relaxed);
            }
        }
    }

    #[test]
    fn subscriber_that_reads_at_once_learns_the_resume_txid_of_a_batch() {
        let (fanout, mailbox) = (Fanout::default(), Mailbox::new(BufferBudget::new(1000).into()));
        fanout.subscribers.lock().0.0.push(mailbox.clone());
        let subscriber = Arc::new(EagerSubscriber { fanout, mailbox, seen_txid: 0.into() });
        subscriber.clone().wake();
        let transactions = vec![v1::Transaction { txid: 5, ..Default::default() }];
        let batch = v1::ChangeBatch { transactions, resume_txid: 9, through_txid: None };
        subscriber.fanout.publish_batch(batch);
        assert_eq!(subscriber.seen_txid.load(Ordering::Relaxed), 9);
    }
}
