//! The live transactions that one watch has not delivered yet.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use logkv_protocol::limits::BATCH_SIZE_BYTES;
use logkv_protocol::v1::Transaction;
use logkv_protocol::{Error, Txid};
use parking_lot::Mutex;
use prost::Message;

/// A mailbox below this size does not count against the node's limit, so one that keeps up touches
/// no shared counter and is not cut off because of others.
const UNCOUNTED_BYTES: usize = 64 << 10;
/// The node's limit, as a multiple of one watch's.
const NODE_BUFFER_MULTIPLE: usize = 64;

/// Why a subscription receives no more transactions.
#[derive(Clone, Debug)]
pub(crate) enum SubscriptionEnd {
    /// Its source moved or was reloaded. The watch subscribes again.
    Detached,
    /// Its mailbox exceeded the limit, and was emptied.
    Overflowed,
    Failed(Error),
}

pub(super) struct BufferBudget {
    pub mailbox_limit_bytes: usize,
    counted_bytes: AtomicUsize,
}

impl BufferBudget {
    pub fn new(mailbox_limit_bytes: usize) -> Self {
        Self { mailbox_limit_bytes, counted_bytes: 0.into() }
    }

    fn is_exceeded(&self, size_bytes: usize) -> bool {
        size_bytes > self.mailbox_limit_bytes
            || size_bytes > UNCOUNTED_BYTES
                && self.counted_bytes.load(Relaxed)
                    > NODE_BUFFER_MULTIPLE * self.mailbox_limit_bytes
    }

    fn record_resize(&self, previous_bytes: usize, size_bytes: usize) {
        if previous_bytes.max(size_bytes) > UNCOUNTED_BYTES {
            let change =
                size_bytes.max(UNCOUNTED_BYTES).wrapping_sub(previous_bytes.max(UNCOUNTED_BYTES));
            self.counted_bytes.fetch_add(change, Relaxed);
        }
    }
}

#[derive(Default)]
struct MailboxState {
    /// In txid order, each with its encoded size. All subscribers of a topic share them.
    transactions: VecDeque<(Arc<Transaction>, usize)>,
    size_bytes: usize,
    end: Option<SubscriptionEnd>,
    is_progress_due: bool,
    waker: Option<Waker>,
}

pub(super) struct Mailbox {
    state: Mutex<MailboxState>,
    budget: Arc<BufferBudget>,
}

/// What [`Mailbox::poll_delivery`] takes out.
pub(super) enum Delivery {
    /// `is_complete` says that nothing else was queued and that the subscription had not ended.
    Transactions {
        transactions: Vec<Transaction>,
        is_complete: bool,
    },
    End(SubscriptionEnd),
}

/// Queues `transaction` for each of `mailboxes`, without copying it.
pub(super) fn publish_transaction(mailboxes: &[Arc<Mailbox>], transaction: Transaction) {
    let size_bytes = transaction.encoded_len();
    let copies = std::iter::repeat_n(Arc::new(transaction), mailboxes.len());
    mailboxes
        .iter()
        .zip(copies)
        .for_each(|(mailbox, copy)| mailbox.push_transaction(copy, size_bytes));
}

impl Mailbox {
    pub fn new(budget: Arc<BufferBudget>) -> Arc<Self> {
        Arc::new(Self { state: Mutex::default(), budget })
    }

    fn update_state(&self, update: impl FnOnce(&mut MailboxState)) {
        let mut state = self.state.lock();
        if state.end.is_some() {
            return;
        }
        let previous_bytes = state.size_bytes;
        update(&mut state);
        self.budget.record_resize(previous_bytes, state.size_bytes);
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// The limit applies to what is already queued, so a transaction of any size is admitted.
    fn push_transaction(&self, transaction: Arc<Transaction>, size_bytes: usize) {
        self.update_state(|state| {
            if self.budget.is_exceeded(state.size_bytes) {
                (state.transactions, state.size_bytes) = Default::default();
                state.end = Some(SubscriptionEnd::Overflowed);
            } else {
                state.transactions.push_back((transaction, size_bytes));
                state.size_bytes += size_bytes;
            }
        });
    }

    pub fn request_progress(&self) {
        self.update_state(|state| state.is_progress_due = true);
    }

    /// Ends the subscription after the queued transactions.
    pub fn end_subscription(&self, end: &SubscriptionEnd) {
        self.update_state(|state| state.end = Some(end.clone()));
    }

    pub fn get_end(&self) -> Option<SubscriptionEnd> {
        self.state.lock().end.clone()
    }

    pub fn has_overflowed(&self) -> bool {
        matches!(self.state.lock().end, Some(SubscriptionEnd::Overflowed))
    }

    /// Also returns the source's txid. That is read under the lock, so every match up to it is
    /// queued, and a later one is followed by a request for progress that this call does not consume.
    pub fn poll_delivery(
        &self,
        context: &mut Context<'_>,
        get_published_txid: impl FnOnce() -> Txid,
    ) -> Poll<(Delivery, Txid)> {
        let mut state = self.state.lock();
        let published_txid = get_published_txid();
        if state.transactions.is_empty() {
            if let Some(end) = &state.end {
                return Poll::Ready((Delivery::End(end.clone()), published_txid));
            }
            if !state.is_progress_due {
                state.waker = Some(context.waker().clone());
                return Poll::Pending;
            }
        }
        let (previous_bytes, mut transactions) = (state.size_bytes, Vec::with_capacity(1));
        while previous_bytes - state.size_bytes < BATCH_SIZE_BYTES
            && let Some((transaction, size_bytes)) = state.transactions.pop_front()
        {
            state.size_bytes -= size_bytes;
            transactions.push(Arc::unwrap_or_clone(transaction));
        }
        self.budget.record_resize(previous_bytes, state.size_bytes);
        state.is_progress_due = false;
        let is_complete = state.transactions.is_empty() && state.end.is_none();
        if is_complete {
            state.transactions.shrink_to(16);
        }
        Poll::Ready((Delivery::Transactions { transactions, is_complete }, published_txid))
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.budget.record_resize(self.state.get_mut().size_bytes, 0);
    }
}

/// The mailboxes of one topic.
#[derive(Default)]
pub(super) struct Subscribers(pub Vec<Arc<Mailbox>>);

impl Subscribers {
    /// Returns whether any subscriber remains.
    pub fn remove_mailbox(&mut self, mailbox: &Arc<Mailbox>) -> bool {
        if let Some(index) = self.0.iter().rposition(|other| Arc::ptr_eq(other, mailbox)) {
            self.0.swap_remove(index);
        }
        !self.0.is_empty()
    }
}
