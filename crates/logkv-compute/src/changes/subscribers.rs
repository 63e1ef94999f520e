//! The mailboxes of one topic.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;

use logkv_runtime::prefetch_value;
use smallvec::SmallVec;

use super::encoding::{BatchBuilder, EncodedBatch};
use super::mailbox::{Mailbox, SubscriptionEnd};

/// The mailboxes that are prefetched ahead of the one in use.
const PREFETCH_DISTANCE: usize = 8;

#[derive(Default)]
pub(super) struct Subscribers {
    /// By the ID of the watch's outbox, which is 0 without one, and then by their own.
    mailboxes: BTreeMap<(u64, u64), Arc<Mailbox>>,
}

fn get_key(mailbox: &Mailbox) -> (u64, u64) {
    (mailbox.destination.as_ref().map_or(0, |(outbox, _)| outbox.id), mailbox.id)
}

impl Subscribers {
    pub fn is_empty(&self) -> bool {
        self.mailboxes.is_empty()
    }

    pub fn add_mailbox(&mut self, mailbox: Arc<Mailbox>) {
        self.mailboxes.insert(get_key(&mailbox), mailbox);
    }

    pub fn remove_mailbox(&mut self, mailbox: &Arc<Mailbox>) {
        self.mailboxes.remove(&get_key(mailbox));
    }

    pub fn end_subscriptions(&self, end: &SubscriptionEnd) {
        self.mailboxes.iter().for_each(|(_, mailbox)| mailbox.end_subscription(end));
    }

    pub fn prefetch_mailboxes(&self) {
        let first_mailboxes = self.mailboxes.iter().take(PREFETCH_DISTANCE);
        first_mailboxes.for_each(|(_, mailbox)| prefetch_value(&**mailbox));
    }

    /// Writes `batch` to the outboxes of the watches that wait for it, and queues one shared copy for
    /// the others, which is `shared_batch` if that is equal. The caller publishes one batch of this topic at a time.
    pub fn publish_batch(&self, batch: &BatchBuilder, shared_batch: &mut EncodedBatch) {
        let (size_bytes, mut copy) = (batch.get_size(), None);
        let mut upcoming = self.mailboxes.iter().skip(PREFETCH_DISTANCE);
        let mut mailboxes = self.mailboxes.iter().peekable();
        while let Some(&(&(outbox_id, _), first)) = mailboxes.peek() {
            let outbox = first.destination.as_ref().map(|(outbox, _)| outbox);
            let mut writer = outbox.and_then(|outbox| outbox.lock_for_publisher());
            let (mut watch_ids, mut wakers) = (SmallVec::<[u64; 4]>::new(), Vec::new());
            while let Some((_, mailbox)) = mailboxes.next_if(|(key, _)| key.0 == outbox_id) {
                upcoming.next().into_iter().for_each(|(_, next)| prefetch_value(&**next));
                let is_direct = writer
                    .as_ref()
                    .is_some_and(|writer| writer.has_capacity(watch_ids.len(), size_bytes));
                match is_direct.then(|| mailbox.accept_direct_batch(batch, size_bytes)).flatten() {
                    Some(true) => watch_ids.extend(mailbox.destination.as_ref().map(|(_, id)| *id)),
                    Some(false) => {}
                    None => wakers.extend(mailbox.push_batch(
                        copy.get_or_insert_with(|| batch.share_batch(shared_batch)).clone(),
                    )),
                }
            }
            match first.wake_queue.get() {
                Some(queue) => queue.wake_watches(wakers),
                None => wakers.into_iter().for_each(Waker::wake),
            }
            if let Some(writer) = &mut writer {
                writer.write_batch(&watch_ids, batch);
                writer.count_transactions(watch_ids.len() * batch.transaction_count);
            }
        }
    }
}
