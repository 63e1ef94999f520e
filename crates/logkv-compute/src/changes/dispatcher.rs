//! Publishes a replica's committed transactions to the topics that are watched on this node.
//!
//! A slice waits an upload's time for its commit, and has left the processor's caches by then. So its
//! tenants are listed when it arrives, and the commit looks them all up, and prefetches what each match
//! reads, before it encodes anything. A topic gets one batch for each commit.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use logkv_log::record::iterate_transactions;
use logkv_protocol::{TenantHash, Txid};
use logkv_runtime::{Environment, HashMap, prefetch_value};
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::encoding::{BatchBuilder, EncodedBatch};
use super::mailbox::{Mailbox, SubscriptionEnd};
use super::topics::{Commit, TenantTopics, Topic, WatchedTopic};

/// The tenants whose transactions are prefetched ahead of the one that is being encoded.
const PREFETCH_DISTANCE: usize = 4;

/// The tenants with one hash: almost always one.
type TenantList = SmallVec<[TenantTopics; 1]>;

struct PendingSlice {
    bytes: Bytes,
    /// The txid of one of its transactions, which are committed together.
    txid: Txid,
    /// The consecutive transactions of each tenant hash.
    runs: Vec<(TenantHash, Range<usize>)>,
}

impl PendingSlice {
    fn new(bytes: Bytes) -> Self {
        let (mut runs, mut txid, mut offset) = (Vec::<(_, Range<_>)>::new(), Txid::ZERO, 0);
        for transaction in iterate_transactions(&bytes).flatten() {
            let (hash, end) =
                (transaction.get_tenant_hash(), offset + transaction.as_bytes().len());
            match runs.last_mut() {
                Some((last_hash, range)) if *last_hash == hash => range.end = end,
                _ => runs.push((hash, offset..end)),
            }
            (txid, offset) = (transaction.get_txid(), end);
        }
        Self { bytes, txid, runs }
    }
}

struct DispatcherState {
    tenants: HashMap<TenantHash, TenantList>,
    /// The slices that are not committed yet, in log order.
    slices: VecDeque<PendingSlice>,
    /// Every match up to this txid, inclusive, has been published.
    dispatched_txid: Txid,
    /// Set once the replica is closed.
    end: Option<SubscriptionEnd>,
}

pub(crate) struct Dispatcher {
    environment: Environment,
    state: Mutex<DispatcherState>,
}

impl Dispatcher {
    pub fn new(environment: &Environment) -> Self {
        let tenants = HashMap::with_hasher(environment.create_hasher());
        let (slices, dispatched_txid, end) = Default::default();
        let state = Mutex::new(DispatcherState { tenants, slices, dispatched_txid, end });
        Self { environment: environment.clone(), state }
    }

    /// Skips to `txid`. The subscriptions end first, so that none takes the jump for progress.
    pub fn reset(&self, txid: Txid) {
        let mut state = self.state.lock();
        state.end_subscriptions(&SubscriptionEnd::Detached);
        state.slices.clear();
        state.dispatched_txid = txid;
    }

    pub fn append_slice(&self, slice: Bytes) {
        let slice = PendingSlice::new(slice);
        self.state.lock().slices.push_back(slice);
    }

    pub fn discard_uncommitted(&self) {
        self.state.lock().slices.clear();
    }

    /// Dispatches the slices up to `txid`, which is the end of a segment.
    pub fn commit_through(&self, txid: Txid) {
        let state = &mut *self.state.lock();
        let slice_count = state.slices.iter().take_while(|slice| slice.txid <= txid).count();
        let mut matches = Vec::new();
        for PendingSlice { bytes, runs, .. } in state.slices.range(..slice_count) {
            prefetch_value(&runs[..]);
            matches.reserve(runs.len());
            // This loop is short enough for the processor to overlap the misses of its lookups.
            for (hash, range) in runs {
                let tenants = state.tenants.get(hash).inspect(|tenants| prefetch_value(*tenants));
                matches.extend(tenants.map(|tenants| (*hash, tenants, &bytes[range.clone()])));
            }
        }
        // The sort is stable, so each tenant's transactions stay in txid order.
        matches.sort_by_key(|(hash, ..)| *hash);
        let groups = matches.chunk_by(|a, b| a.0 == b.0);
        let mut prefetches = groups.clone().map(|group| {
            group[0].1.iter().for_each(TenantTopics::prefetch_topics);
            group.iter().for_each(|(.., run)| prefetch_value(*run));
        });
        prefetches.by_ref().take(PREFETCH_DISTANCE).count();
        let mut commit =
            Commit { txid, batch: BatchBuilder::default(), shared_batch: EncodedBatch::default() };
        for group in groups {
            prefetches.next();
            for tenant in group[0].1 {
                let transactions = (group.iter())
                    .flat_map(|(.., run)| iterate_transactions(run).flatten())
                    .filter(|transaction| transaction.get_tenant().name == &tenant.name);
                tenant.dispatch_transactions(transactions, &mut commit);
            }
        }
        state.slices.drain(..slice_count);
        state.dispatched_txid = txid;
    }

    /// Sends a progress mark to the idle topics of the tenants that `is_due` selects.
    pub fn publish_progress(&self, is_due: impl Fn(TenantHash) -> bool) {
        let state = self.state.lock();
        let tenants = state.tenants.iter().filter(|(hash, _)| is_due(**hash));
        let topics = tenants.flat_map(|(_, list)| list).flat_map(TenantTopics::iterate_topics);
        let topics: Vec<&WatchedTopic> = topics.filter(|topic| topic.is_progress_due()).collect();
        topics.iter().for_each(|topic| topic.subscribers.prefetch_mailboxes());
        let mark = BatchBuilder { resume_txid: state.dispatched_txid, ..BatchBuilder::default() };
        let mut shared_mark = EncodedBatch::default();
        topics.iter().for_each(|topic| topic.subscribers.publish_batch(&mark, &mut shared_mark));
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
    pub(super) fn add_subscriber(&self, topic: &Topic, mailbox: Arc<Mailbox>) -> Txid {
        let state = &mut *self.state.lock();
        if let Some(end) = &state.end {
            mailbox.end_subscription(end);
            return state.dispatched_txid;
        }
        let tenants = state.tenants.entry(topic.tenant_hash).or_default();
        let index = tenants.iter().position(|tenant| *tenant.name == *topic.tenant);
        let index = index.unwrap_or_else(|| {
            tenants.push(TenantTopics::new(&topic.tenant));
            tenants.len() - 1
        });
        tenants[index].add_mailbox(&self.environment, &topic.selector, mailbox);
        state.dispatched_txid
    }

    pub(super) fn remove_subscriber(&self, topic: &Topic, mailbox: &Arc<Mailbox>) {
        let mut state = self.state.lock();
        let Some(tenants) = state.tenants.get_mut(&topic.tenant_hash) else { return };
        tenants.retain(|tenant| {
            tenant.remove_mailbox(&topic.selector, mailbox);
            !tenant.is_empty()
        });
        if tenants.is_empty() {
            state.tenants.remove(&topic.tenant_hash);
        }
    }
}

impl DispatcherState {
    fn end_subscriptions(&mut self, end: &SubscriptionEnd) {
        for tenant in self.tenants.drain().flat_map(|(_, tenants)| tenants) {
            tenant.iterate_topics().for_each(|topic| topic.subscribers.end_subscriptions(end));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use logkv_protocol::v1::Mutation;
    use logkv_protocol::{KeySelector, Tenant};
    use logkv_runtime::testing::TestNetwork;

    use super::*;
    use crate::changes::budget::BufferBudget;
    use crate::changes::encoding::tests::create_record;

    /// Two tenants with one hash.
    const ACME: Tenant<'_> = Tenant { hash: TenantHash(1), name: "acme" };
    const OTHER: Tenant<'_> = Tenant { hash: TenantHash(1), name: "other" };

    fn create_dispatcher() -> Dispatcher {
        Dispatcher::new(&TestNetwork::new(1).create_host("node").get_environment())
    }

    fn subscribe_mailbox(dispatcher: &Dispatcher, selector: KeySelector) -> Arc<Mailbox> {
        let mailbox = Mailbox::new(BufferBudget::new(1 << 20).into(), None);
        let topic = Topic { tenant_hash: ACME.hash, tenant: ACME.name.into(), selector };
        dispatcher.add_subscriber(&topic, mailbox.clone());
        mailbox
    }

    fn append_records(dispatcher: &Dispatcher, records: &[(Tenant<'_>, u64, &[&str])]) {
        let encode = |&(tenant, txid, keys): &(Tenant<'_>, u64, &[&str])| {
            create_record(tenant, txid, &Vec::from_iter(keys.iter().copied().map(Mutation::delete)))
        };
        dispatcher.append_slice(records.iter().flat_map(encode).collect());
    }

    /// Returns each queued change as `txid:key`, and then the resume txid.
    fn read_changes(mailbox: &Mailbox) -> String {
        let context = Context::from_waker(Waker::noop());
        let Poll::Ready(batch) = mailbox.poll_batch(&context, &mut Txid::default(), true) else {
            return String::new();
        };
        let (batch, mut text) = (batch.unwrap().decode_batch(), String::new());
        for transaction in batch.transactions {
            let changes = transaction.changes.iter();
            text.extend(changes.map(|change| format!("{}:{} ", transaction.txid, change.key)));
        }
        format!("{text}{}", batch.resume_txid)
    }

    #[tokio::test]
    async fn commit_publishes_only_its_own_slices_and_each_match_once() {
        let dispatcher = create_dispatcher();
        append_records(&dispatcher, &[(ACME, 2, &["a", "ab", "b"]), (OTHER, 1, &["a"])]);
        let selectors = [
            KeySelector::Prefix(String::new()),
            KeySelector::Prefix("a".into()),
            KeySelector::Key("a".into()),
        ];
        let mailboxes = selectors.map(|selector| subscribe_mailbox(&dispatcher, selector));
        let read_all = || mailboxes.each_ref().map(|mailbox| read_changes(mailbox));
        append_records(&dispatcher, &[(ACME, 3, &["ab"])]);
        append_records(&dispatcher, &[(ACME, 5, &["a"])]);
        assert_eq!(read_all(), ["", "", ""]);
        dispatcher.commit_through(Txid(4));
        assert_eq!(read_all(), ["2:a 2:ab 2:b 3:ab 4", "2:a 2:ab 3:ab 4", "2:a 4"]);
        dispatcher.discard_uncommitted();
        dispatcher.commit_through(Txid(6));
        assert_eq!(read_all(), ["", "", ""]);
    }

    #[tokio::test]
    async fn commit_that_nested_prefixes_would_multiply_is_left_to_replays() {
        let (dispatcher, key) = (create_dispatcher(), "a".repeat(100));
        let subscribe =
            |length| subscribe_mailbox(&dispatcher, KeySelector::Prefix(key[..length].into()));
        let mailboxes = Vec::from_iter((0..=key.len()).map(subscribe));
        dispatcher
            .append_slice(create_record(ACME, 1, &[Mutation::put(&key, vec![0; 1 << 20])]).into());
        dispatcher.commit_through(Txid(1));
        dispatcher.publish_progress(|_| true);
        assert_eq!(read_changes(&mailboxes[0]), format!("1:{key} 1"));
        for mailbox in &mailboxes[1..] {
            let (context, mut position) = (Context::from_waker(Waker::noop()), Txid::ZERO);
            let batch = mailbox.poll_batch(&context, &mut position, true);
            assert!(matches!(batch, Poll::Ready(Err(SubscriptionEnd::Detached))));
            assert_eq!(position, Txid::ZERO);
        }
    }

    #[tokio::test]
    async fn unwatched_keys_detach_no_watch() {
        for create_selector in [KeySelector::Key, KeySelector::Prefix] {
            let dispatcher = create_dispatcher();
            let subscribe =
                |length| subscribe_mailbox(&dispatcher, create_selector("w".repeat(length)));
            let mailboxes = Vec::from_iter((1..70).map(subscribe));
            for txid in 1..=10 {
                let keys = Vec::from_iter((0..1000).map(|index| format!("x{txid:09}{index:060}")));
                let keys = Vec::from_iter(keys.iter().map(String::as_str));
                append_records(&dispatcher, &[(ACME, txid, &keys)]);
            }
            append_records(&dispatcher, &[(ACME, 11, &["w"])]);
            dispatcher.commit_through(Txid(11));
            assert_eq!(read_changes(&mailboxes[0]), "11:w 11");
        }
    }

    #[tokio::test]
    async fn each_watch_gets_exactly_the_keys_that_it_selects() {
        // Every string of 1 to 4 binary digits.
        let keys = Vec::from_iter((2..32).map(|number| format!("{number:b}")[1..].to_owned()));
        let keys = Vec::from_iter(keys.iter().map(String::as_str));
        for step in 1..8 {
            let (dispatcher, mut watches) = (create_dispatcher(), Vec::new());
            for text in keys.iter().copied().step_by(step) {
                let mailbox = subscribe_mailbox(&dispatcher, KeySelector::Prefix(text.into()));
                let selected = keys.iter().filter(|key| key.starts_with(text));
                watches.push((mailbox, String::from_iter(selected.map(|key| format!("1:{key} ")))));
            }
            for key in keys.iter().copied().step_by(3) {
                let mailbox = subscribe_mailbox(&dispatcher, KeySelector::Key(key.into()));
                watches.push((mailbox, format!("1:{key} ")));
            }
            append_records(&dispatcher, &[(ACME, 1, &keys)]);
            dispatcher.commit_through(Txid(1));
            for (mailbox, expected) in watches {
                assert_eq!(read_changes(&mailbox), format!("{expected}1"));
            }
        }
    }

    /// With a search for each removal, it takes many minutes instead of a second.
    #[tokio::test]
    async fn removing_many_watches_of_one_topic_is_not_quadratic() {
        let (dispatcher, budget) = (create_dispatcher(), Arc::new(BufferBudget::new(1 << 20)));
        let selector = KeySelector::Key("a".into());
        let topic = Topic { tenant_hash: ACME.hash, tenant: ACME.name.into(), selector };
        let mailboxes = Vec::from_iter((0..1_000_000).map(|_| Mailbox::new(budget.clone(), None)));
        for mailbox in &mailboxes {
            dispatcher.add_subscriber(&topic, mailbox.clone());
        }
        let start = std::time::Instant::now();
        for mailbox in &mailboxes {
            dispatcher.remove_subscriber(&topic, mailbox);
            assert!(start.elapsed().as_secs() < 60, "the test hangs");
        }
        assert!(dispatcher.state.lock().tenants.is_empty());
    }

    #[tokio::test]
    async fn batch_replaces_one_progress_mark() {
        let dispatcher = create_dispatcher();
        let mailbox = subscribe_mailbox(&dispatcher, KeySelector::Prefix(String::new()));
        append_records(&dispatcher, &[(ACME, 1, &["a"])]);
        dispatcher.commit_through(Txid(1));
        dispatcher.commit_through(Txid(9));
        for expected in ["1:a 1", "9"] {
            dispatcher.publish_progress(|_| true);
            assert_eq!(read_changes(&mailbox), expected);
        }
    }
}
