//! Matches a replica's committed transactions to the topics that are watched on this node.
//!
//! A change costs one lookup of its tenant and, if that has topics, one lookup for each distinct
//! length of their keys and prefixes. It does not depend on the number of watches.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use logkv_log::record::{TransactionView, iterate_transactions};
use logkv_protocol::{KeySelector, TenantHash, Txid};
use logkv_runtime::{Environment, HashMap};
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::Topic;
use super::mailbox::{Mailbox, Subscribers, SubscriptionEnd, publish_transaction};

/// The topics of the tenants with one hash whose selectors have the same text: usually one.
type TopicList = SmallVec<[(Arc<Topic>, Subscribers); 1]>;

struct TenantTopics {
    by_text: HashMap<Box<[u8]>, TopicList>,
    /// The number of entries in `by_text` for each length.
    text_lengths: BTreeMap<usize, usize>,
}

impl TenantTopics {
    fn dispatch_transaction(&self, transaction: TransactionView<'_>) {
        let mut matches = SmallVec::<[&TopicList; 4]>::new();
        for change in transaction.iterate_changes() {
            let texts = self.text_lengths.keys().map_while(|length| change.key.get(..*length));
            matches.extend(texts.filter_map(|text| self.by_text.get(text)));
        }
        // Sorting by text instead of by address keeps the order deterministic.
        matches.sort_by_key(|topics| topics[0].0.selector.as_str());
        matches.dedup_by_key(|topics| std::ptr::from_ref(*topics));
        for (topic, subscribers) in matches.into_iter().flatten() {
            if topic.get_tenant() == transaction.get_tenant()
                && let Some(selected) = transaction.select_changes(&topic.selector)
            {
                publish_transaction(&subscribers.0, selected);
            }
        }
    }

    fn iterate_mailboxes(&self) -> impl Iterator<Item = &Arc<Mailbox>> {
        self.by_text.values().flatten().flat_map(|(_, subscribers)| &subscribers.0)
    }
}

struct DispatcherState {
    tenants: HashMap<TenantHash, TenantTopics>,
    /// The slices that are not committed yet, in log order.
    slices: VecDeque<Bytes>,
    /// Set once the replica is closed.
    end: Option<SubscriptionEnd>,
}

pub(crate) struct Dispatcher {
    state: Mutex<DispatcherState>,
    /// Every match up to this txid, inclusive, is in its mailboxes. It changes under the lock.
    dispatched_txid: AtomicU64,
}

impl Dispatcher {
    pub fn new(environment: &Environment) -> Self {
        let tenants = HashMap::with_hasher(environment.create_hasher());
        let state = DispatcherState { tenants, slices: VecDeque::new(), end: None };
        Self { state: Mutex::new(state), dispatched_txid: 0.into() }
    }

    pub fn get_dispatched_txid(&self) -> Txid {
        Txid(self.dispatched_txid.load(Ordering::Acquire))
    }

    /// Skips to `txid`. The subscriptions end first, so that none takes the jump for progress.
    pub fn reset(&self, txid: Txid) {
        let mut state = self.state.lock();
        state.end_subscriptions(&SubscriptionEnd::Detached);
        state.slices.clear();
        self.dispatched_txid.store(txid.0, Ordering::Release);
    }

    pub fn append_slice(&self, slice: Bytes) {
        self.state.lock().slices.push_back(slice);
    }

    pub fn discard_uncommitted(&self) {
        self.state.lock().slices.clear();
    }

    /// Dispatches the slices up to `txid`, which is the end of a segment.
    pub fn commit_through(&self, txid: Txid) {
        let mut state = self.state.lock();
        let is_committed = |slice: &mut Bytes| {
            iterate_transactions(slice)
                .flatten()
                .next()
                .is_none_or(|first| first.get_txid() <= txid)
        };
        while let Some(slice) = state.slices.pop_front_if(is_committed) {
            if state.tenants.is_empty() {
                continue;
            }
            for transaction in iterate_transactions(&slice).flatten() {
                if let Some(topics) = state.tenants.get(&transaction.get_tenant_hash()) {
                    topics.dispatch_transaction(transaction);
                }
            }
        }
        self.dispatched_txid.store(txid.0, Ordering::Release);
    }

    /// Requests a progress mark from the watches of the tenants whose hash is `phase` modulo `period`.
    pub fn wake_subscribers(&self, phase: u64, period: u64) {
        let state = self.state.lock();
        let tenants = state.tenants.iter().filter(|(hash, _)| hash.0 % period == phase);
        tenants
            .flat_map(|(_, topics)| topics.iterate_mailboxes())
            .for_each(|mailbox| mailbox.request_progress());
    }

    pub fn end_subscriptions(&self, end: &SubscriptionEnd) {
        self.state.lock().end_subscriptions(end);
    }

    /// Ends the current subscriptions and every later one.
    pub fn close(&self, end: &SubscriptionEnd) {
        let mut state = self.state.lock();
        state.end_subscriptions(end);
        state.end = Some(end.clone());
    }

    /// Sends `mailbox` every transaction of `topic` above the returned txid.
    pub(super) fn add_subscriber(&self, topic: &Arc<Topic>, mailbox: Arc<Mailbox>) -> Txid {
        let mut state = self.state.lock();
        if let Some(end) = &state.end {
            mailbox.end_subscription(end);
            return self.get_dispatched_txid();
        }
        let by_text = HashMap::with_hasher(state.tenants.hasher().clone());
        let create_tenant = || TenantTopics { by_text, text_lengths: BTreeMap::new() };
        let tenant = state.tenants.entry(topic.tenant_hash).or_insert_with(create_tenant);
        let text = get_text(&topic.selector);
        let topics = tenant.by_text.entry(text.into()).or_insert_with(|| {
            *tenant.text_lengths.entry(text.len()).or_default() += 1;
            TopicList::new()
        });
        match topics.iter_mut().find(|(other, _)| other == topic) {
            Some((_, subscribers)) => subscribers.0.push(mailbox),
            None => topics.push((topic.clone(), Subscribers(vec![mailbox]))),
        }
        self.get_dispatched_txid()
    }

    pub(super) fn remove_subscriber(&self, topic: &Topic, mailbox: &Arc<Mailbox>) {
        let (mut state, text) = (self.state.lock(), get_text(&topic.selector));
        let Some(tenant) = state.tenants.get_mut(&topic.tenant_hash) else { return };
        let Some(topics) = tenant.by_text.get_mut(text) else { return };
        topics.retain(|(_, subscribers)| subscribers.remove_mailbox(mailbox));
        if topics.is_empty() {
            tenant.by_text.remove(text);
            tenant.text_lengths.entry(text.len()).and_modify(|count| *count -= 1);
            tenant.text_lengths.retain(|_, count| *count > 0);
        }
        if tenant.by_text.is_empty() {
            state.tenants.remove(&topic.tenant_hash);
        }
    }
}

impl DispatcherState {
    fn end_subscriptions(&mut self, end: &SubscriptionEnd) {
        for (_, topics) in self.tenants.drain() {
            topics.iterate_mailboxes().for_each(|mailbox| mailbox.end_subscription(end));
        }
    }
}

fn get_text(selector: &KeySelector) -> &[u8] {
    selector.as_str().as_bytes()
}
