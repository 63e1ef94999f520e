//! The watched topics of one tenant, and the matching of its transactions to them.
//!
//! A change costs one lookup of its key, and at most one for each distinct length of the watched
//! prefixes. The lengths at which no watched prefix can match are skipped.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use arrayvec::ArrayString;
use logkv_log::record::TransactionView;
use logkv_protocol::limits::{BATCH_SIZE_BYTES, MAX_STORED_TENANT_BYTES};
use logkv_protocol::{KeySelector, Tenant, TenantHash, Txid};
use logkv_runtime::{Environment, HashMap, prefetch_value};
use smallvec::SmallVec;

use super::encoding::{BatchBuilder, EncodedBatch};
use super::mailbox::{Mailbox, SubscriptionEnd};
use super::subscribers::Subscribers;

/// The bytes that one commit may hash and copy for the prefixes of one tenant, besides a multiple
/// of the size of that tenant's transactions. The commits of all tenants wait for that work.
const BASE_DISPATCH_BYTES: usize = 16 << 20;
const DISPATCH_MULTIPLE: usize = 8;
/// What a lookup or a match costs besides its bytes.
const MATCH_BYTES: usize = 32;

/// The transactions that a watch or a replay follows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Topic {
    pub tenant_hash: TenantHash,
    /// The stored name.
    pub tenant: Box<str>,
    pub selector: KeySelector,
}

impl Topic {
    pub fn get_tenant(&self) -> Tenant<'_> {
        Tenant { hash: self.tenant_hash, name: &self.tenant }
    }
}

#[derive(Default)]
pub(super) struct WatchedTopic {
    pub subscribers: Subscribers,
    /// Whether a batch since the last turn for a progress mark has made that mark unnecessary.
    has_recent_batch: Cell<bool>,
}

impl WatchedTopic {
    /// Publishes the changes of `transactions` whose key `is_selected`, which are all in the commit.
    fn publish_transactions<'a>(
        &self,
        transactions: impl Iterator<Item = TransactionView<'a>>,
        is_selected: impl Fn(&[u8]) -> bool,
        Commit { txid, batch, shared_batch }: &mut Commit,
    ) {
        if self.subscribers.is_empty() {
            return;
        }
        for transaction in transactions {
            if batch.transactions.len() >= BATCH_SIZE_BYTES {
                self.publish_batch(batch, shared_batch);
            }
            batch.push_transaction(transaction, &is_selected);
        }
        if batch.first_txid.is_some() {
            batch.resume_txid = *txid;
            self.publish_batch(batch, shared_batch);
        }
    }

    fn publish_batch(&self, batch: &mut BatchBuilder, shared_batch: &mut EncodedBatch) {
        self.subscribers.publish_batch(batch, shared_batch);
        self.has_recent_batch.set(true);
        batch.clear_transactions();
    }

    pub fn is_progress_due(&self) -> bool {
        !self.has_recent_batch.take() && !self.subscribers.is_empty()
    }
}

/// The commit that is being dispatched.
pub(super) struct Commit {
    pub txid: Txid,
    /// Empty between topics, which share its capacity.
    pub batch: BatchBuilder,
    /// The last batch that was queued. Nested prefixes are dispatched in turn, and often have equal batches.
    pub shared_batch: EncodedBatch,
}

/// The topics whose selectors have the same text.
#[derive(Default)]
struct TextTopics {
    prefix: WatchedTopic,
    key: WatchedTopic,
}

impl TextTopics {
    fn get_subscribers(&mut self, selector: &KeySelector) -> &mut Subscribers {
        match selector {
            KeySelector::Prefix(_) => &mut self.prefix.subscribers,
            KeySelector::Key(_) => &mut self.key.subscribers,
        }
    }
}

struct NarrowTopics {
    by_text: HashMap<Box<[u8]>, TextTopics>,
    /// The texts in `by_text` that are watched as prefixes.
    prefixes: BTreeSet<Box<[u8]>>,
    /// Each length in `prefixes` with its number of entries, ascending.
    prefix_lengths: SmallVec<[(usize, usize); 2]>,
}

/// What a match reads is inline, so that one prefetch loads it.
pub(super) struct TenantTopics {
    pub name: ArrayString<MAX_STORED_TENANT_BYTES>,
    /// The topic with the empty prefix.
    whole: WatchedTopic,
    /// Invariant: not empty.
    narrow: Option<Box<NarrowTopics>>,
}

/// A selector's text, its topics, and a transaction with a change that it matches.
type Match<'a, 't> = (&'a [u8], &'a TextTopics, TransactionView<'t>);

impl NarrowTopics {
    /// Returns a match for each change of `transactions` and each watched prefix of its key, unless
    /// finding and publishing them exceeds the limit.
    fn find_prefix_matches<'t>(
        &self,
        transactions: impl Iterator<Item = TransactionView<'t>> + Clone,
    ) -> Option<Vec<Match<'_, 't>>> {
        let size_bytes: usize = transactions.clone().map(|each| each.as_bytes().len()).sum();
        let (mut matches, mut remaining_bytes) =
            (Vec::new(), BASE_DISPATCH_BYTES + DISPATCH_MULTIPLE * size_bytes);
        for transaction in transactions {
            for change in transaction.iterate_changes() {
                let mut candidate = self.truncate_to_prefix_length(change.key);
                while let Some(text) = candidate {
                    let mut cost_bytes = MATCH_BYTES + text.len();
                    if let Some((text, topics)) = self.by_text.get_key_value(text)
                        && !topics.prefix.subscribers.is_empty()
                    {
                        cost_bytes += change.key.len() + change.value.map_or(0, <[u8]>::len);
                        matches.push((&**text, topics, transaction));
                    }
                    remaining_bytes = remaining_bytes.checked_sub(cost_bytes)?;
                    candidate = self.find_shorter_candidate(text);
                }
            }
        }
        Some(matches)
    }

    /// Returns the longest start of `text` that has the length of a watched prefix.
    fn truncate_to_prefix_length<'k>(&self, text: &'k [u8]) -> Option<&'k [u8]> {
        let count = self.prefix_lengths.partition_point(|(length, _)| *length <= text.len());
        self.prefix_lengths[..count].last().map(|(length, _)| &text[..*length])
    }

    /// Returns the longest proper prefix of `text` that may be watched. Each one that is watched also
    /// starts the predecessor of `text` in `prefixes`.
    fn find_shorter_candidate<'k>(&self, text: &'k [u8]) -> Option<&'k [u8]> {
        self.prefix_lengths.first().filter(|(length, _)| *length < text.len())?;
        let predecessor =
            self.prefixes.range::<[u8], _>((Unbounded, Excluded(text))).next_back()?;
        let common_length = predecessor.iter().zip(text).take_while(|(a, b)| a == b).count();
        self.truncate_to_prefix_length(&text[..common_length])
    }

    /// Returns the match of each change whose key is watched. It has at most one, so no limit is needed.
    fn iterate_key_matches<'t>(
        &self,
        transactions: impl Iterator<Item = TransactionView<'t>>,
    ) -> impl Iterator<Item = Match<'_, 't>> {
        transactions.flat_map(move |transaction| {
            transaction.iterate_changes().filter_map(move |change| {
                let (text, topics) = self.by_text.get_key_value(change.key)?;
                (!topics.key.subscribers.is_empty()).then_some((&**text, topics, transaction))
            })
        })
    }
}

impl TenantTopics {
    pub fn new(name: &str) -> Self {
        let name = ArrayString::from(name).expect("a tenant's name has been validated");
        Self { name, whole: WatchedTopic::default(), narrow: None }
    }

    pub fn is_empty(&self) -> bool {
        self.whole.subscribers.is_empty() && self.narrow.is_none()
    }

    pub fn add_mailbox(
        &mut self,
        environment: &Environment,
        selector: &KeySelector,
        mailbox: Arc<Mailbox>,
    ) {
        let text = selector.as_str().as_bytes();
        if text.is_empty() {
            return self.whole.subscribers.add_mailbox(mailbox);
        }
        let NarrowTopics { by_text, prefixes, prefix_lengths } =
            &mut **self.narrow.get_or_insert_with(|| {
                let by_text = HashMap::with_hasher(environment.create_hasher());
                Box::new(NarrowTopics {
                    by_text,
                    prefixes: BTreeSet::new(),
                    prefix_lengths: SmallVec::new(),
                })
            });
        if matches!(selector, KeySelector::Prefix(_)) && prefixes.insert(text.into()) {
            match prefix_lengths.binary_search_by_key(&text.len(), |(length, _)| *length) {
                Ok(index) => prefix_lengths[index].1 += 1,
                Err(index) => prefix_lengths.insert(index, (text.len(), 1)),
            }
        }
        by_text.entry(text.into()).or_default().get_subscribers(selector).add_mailbox(mailbox);
    }

    pub fn remove_mailbox(&mut self, selector: &KeySelector, mailbox: &Arc<Mailbox>) {
        let text = selector.as_str().as_bytes();
        if text.is_empty() {
            return self.whole.subscribers.remove_mailbox(mailbox);
        }
        let Some(narrow) = &mut self.narrow else { return };
        let Some(topics) = narrow.by_text.get_mut(text) else { return };
        topics.get_subscribers(selector).remove_mailbox(mailbox);
        if topics.prefix.subscribers.is_empty() && narrow.prefixes.remove(text) {
            narrow.prefix_lengths.retain(|(length, count)| {
                *count -= usize::from(*length == text.len());
                *count > 0
            });
        }
        if topics.prefix.subscribers.is_empty() && topics.key.subscribers.is_empty() {
            narrow.by_text.remove(text);
        }
        self.narrow.take_if(|narrow| narrow.by_text.is_empty());
    }

    pub fn iterate_topics(&self) -> impl Iterator<Item = &WatchedTopic> {
        let narrow = self.narrow.iter().flat_map(|narrow| narrow.by_text.values());
        narrow.flat_map(|topics| [&topics.prefix, &topics.key]).chain([&self.whole])
    }

    pub fn prefetch_topics(&self) {
        self.whole.subscribers.prefetch_mailboxes();
        self.narrow.iter().for_each(|narrow| prefetch_value(&**narrow));
    }

    /// Publishes the tenant's `transactions` of `commit`, which are in txid order.
    pub fn dispatch_transactions<'a>(
        &self,
        transactions: impl Iterator<Item = TransactionView<'a>> + Clone,
        commit: &mut Commit,
    ) {
        if transactions.clone().any(TransactionView::is_tenant_deletion) {
            // No position may pass the deletion. Each watch finds it when it subscribes again.
            let subscribers = self.iterate_topics().map(|topic| &topic.subscribers);
            return subscribers.for_each(|list| list.end_subscriptions(&SubscriptionEnd::Detached));
        }
        self.whole.publish_transactions(transactions.clone(), |_| true, commit);
        let Some(narrow) = &self.narrow else { return };
        let prefix_matches = narrow.find_prefix_matches(transactions.clone());
        if prefix_matches.is_none() {
            // Each watch replays the commit instead, in the background and within its tenant's shares.
            for topics in narrow.by_text.values() {
                topics.prefix.subscribers.end_subscriptions(&SubscriptionEnd::Detached);
            }
        }
        Self::publish_matches(prefix_matches.unwrap_or_default(), false, commit);
        Self::publish_matches(narrow.iterate_key_matches(transactions).collect(), true, commit);
    }

    /// Publishes `matches` to the topics of keys if `is_exact`, and else to those of prefixes.
    fn publish_matches(mut matches: Vec<Match<'_, '_>>, is_exact: bool, commit: &mut Commit) {
        // The sort is stable, and sorting by text instead of by address keeps it deterministic.
        matches.sort_by_key(|(text, ..)| *text);
        matches.dedup_by_key(|(text, _, transaction)| (*text, transaction.get_txid()));
        for group in matches.chunk_by(|a, b| a.0 == b.0) {
            let ((text, topics, _), transactions) = (group[0], group.iter().map(|entry| entry.2));
            if is_exact {
                topics.key.publish_transactions(transactions, |key| key == text, commit);
            } else {
                topics.prefix.publish_transactions(
                    transactions,
                    |key| key.starts_with(text),
                    commit,
                );
            }
        }
    }
}
