//! The live batches that one watch has not delivered yet.
//!
//! While a multiplexed watch waits at its empty mailbox and has credit, a publisher writes its batches
//! straight to the stream's outbox, and only moves the position here. So a watch that keeps up is never
//! woken. Any other batch is queued, which ends that wait, so later batches queue behind it.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};

use logkv_protocol::limits::{BATCH_SIZE_BYTES, INITIAL_WATCH_CREDIT_BYTES};
use logkv_protocol::{Error, Txid};
use parking_lot::Mutex;

use super::budget::{BufferBudget, UNCOUNTED_BYTES};
use super::encoding::{BatchBuilder, EncodedBatch};
use super::outbox::Outbox;
use super::wake_queue::WakeQueue;
use crate::usage::WatchMeter;

/// Why a subscription receives no more transactions.
#[derive(Clone, Debug)]
pub(crate) enum SubscriptionEnd {
    /// Its source moved or was reloaded. The watch subscribes again.
    Detached,
    /// Its mailbox exceeded the limit, and was emptied.
    Overflowed,
    Failed(Error),
}

#[derive(Default)]
struct MailboxState {
    /// In txid order. All subscribers of a topic share their bytes.
    batches: VecDeque<EncodedBatch>,
    size_bytes: usize,
    end: Option<Box<SubscriptionEnd>>,
    /// Invariant: present only while `batches` is empty and `end` is absent.
    waker: Option<Waker>,
    /// While `waker` is present, every match up to this txid, inclusive, has been sent.
    position: Txid,
    /// What a multiplexed watch may still send.
    credit_bytes: i64,
}

pub(super) struct Mailbox {
    /// Unique on the node.
    pub id: u64,
    state: Mutex<MailboxState>,
    budget: Arc<BufferBudget>,
    /// The stream of a multiplexed watch, and the watch's ID on it.
    pub destination: Option<(Arc<Outbox>, u64)>,
    /// Set when a client's watch opens.
    pub meter: OnceLock<WatchMeter>,
    /// Set when a watch without a `destination` opens.
    pub wake_queue: OnceLock<Arc<WakeQueue>>,
}

impl Mailbox {
    pub fn new(budget: Arc<BufferBudget>, destination: Option<(Arc<Outbox>, u64)>) -> Arc<Self> {
        let credit_bytes = INITIAL_WATCH_CREDIT_BYTES as i64;
        let state = Mutex::new(MailboxState { credit_bytes, ..MailboxState::default() });
        Arc::new(Self {
            id: budget.create_mailbox_id(),
            state,
            budget,
            destination,
            meter: OnceLock::new(),
            wake_queue: OnceLock::new(),
        })
    }

    /// Returns the waker of the watch if it was waiting.
    fn update_state(&self, update: impl FnOnce(&mut MailboxState)) -> Option<Waker> {
        let mut state = self.state.lock();
        if state.end.is_some() {
            return None;
        }
        let previous_bytes = state.size_bytes;
        update(&mut state);
        self.budget.record_resize(previous_bytes, state.size_bytes);
        state.waker.take()
    }

    /// The limit applies to what is already queued, so a transaction of any size is admitted. The caller
    /// wakes the result.
    #[must_use]
    pub fn push_batch(&self, batch: EncodedBatch) -> Option<Waker> {
        self.update_state(|state| match state.batches.back_mut() {
            Some(last) if batch.first_txid.is_none() => last.resume_txid = batch.resume_txid,
            _ if self.budget.is_exceeded(state.size_bytes) => {
                (state.batches, state.size_bytes) = Default::default();
                state.end = Some(SubscriptionEnd::Overflowed.into());
            }
            _ => {
                state.size_bytes += batch.transactions.len();
                state.batches.push_back(batch);
            }
        })
    }

    /// Counts `batch`, of `size_bytes`, as sent if it is the next one and the watch is waiting with
    /// credit. Returns `None` otherwise, and else whether the caller, which holds the outbox's lock, must
    /// write it there.
    pub fn accept_direct_batch(&self, batch: &BatchBuilder, size_bytes: usize) -> Option<bool> {
        let mut state = self.state.lock();
        state.waker.as_ref()?;
        if batch.resume_txid <= state.position {
            return Some(false);
        }
        if state.credit_bytes <= 0 || batch.first_txid.is_some_and(|txid| txid <= state.position) {
            return None;
        }
        state.position = batch.resume_txid;
        state.credit_bytes -= size_bytes as i64;
        self.count_transactions(batch.transaction_count);
        Some(true)
    }

    /// Adds delivered transactions to the usage of the watch's tenant.
    pub fn count_transactions(&self, transaction_count: usize) {
        if let Some(meter) = self.meter.get() {
            meter.count_transactions(transaction_count);
        }
    }

    pub fn has_credit(&self) -> bool {
        self.state.lock().credit_bytes > 0
    }

    /// Adds `change_bytes`, which may be negative, and returns whether the watch had credit before.
    pub fn add_credit(&self, change_bytes: i64) -> bool {
        let credit_bytes = &mut self.state.lock().credit_bytes;
        std::mem::replace(credit_bytes, credit_bytes.saturating_add(change_bytes)) > 0
    }

    /// Ends the subscription after the queued batches.
    pub fn end_subscription(&self, end: &SubscriptionEnd) {
        let waker = self.update_state(|state| state.end = Some(end.clone().into()));
        waker.into_iter().for_each(Waker::wake);
    }

    /// Discards what the previous subscription, which has been dropped, has left.
    pub fn clear_subscription(&self) {
        let mut state = self.state.lock();
        self.budget.record_resize(state.size_bytes, 0);
        *state = MailboxState { credit_bytes: state.credit_bytes, ..MailboxState::default() };
    }

    pub fn get_end(&self) -> Option<SubscriptionEnd> {
        self.state.lock().end.as_deref().cloned()
    }

    /// Takes the next batches. Every match up to `position` has been sent, and this call advances it
    /// past the batches that publishers have sent since. Only if `may_join` does it copy several into one.
    pub fn poll_batch(
        &self,
        context: &Context<'_>,
        position: &mut Txid,
        may_join: bool,
    ) -> Poll<Result<EncodedBatch, SubscriptionEnd>> {
        let state = &mut *self.state.lock();
        state.position = state.position.max(*position);
        *position = state.position;
        let Some(mut batch) = state.batches.pop_front() else {
            if let Some(end) = &state.end {
                return Poll::Ready(Err(SubscriptionEnd::clone(end)));
            }
            state.batches = VecDeque::new();
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        // A large batch stays shared with the topic's other subscribers.
        let is_small = |batch: &EncodedBatch| batch.transactions.len() <= UNCOUNTED_BYTES;
        if may_join && is_small(&batch) && state.batches.front().is_some_and(is_small) {
            let mut joined = BatchBuilder::default();
            joined.append_batch(&batch);
            while joined.transactions.len() < BATCH_SIZE_BYTES
                && let Some(next) = state.batches.pop_front_if(|next| is_small(next))
            {
                joined.append_batch(&next);
            }
            batch = joined.into();
        }
        self.budget.record_resize(state.size_bytes, state.size_bytes - batch.transactions.len());
        state.size_bytes -= batch.transactions.len();
        Poll::Ready(Ok(batch))
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.budget.record_resize(self.state.get_mut().size_bytes, 0);
    }
}
