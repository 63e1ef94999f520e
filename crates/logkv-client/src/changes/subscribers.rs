//! The watches of one `MultiplexWatches` call, and the delivery of its updates to them.
//!
//! A batch goes to its watch's queue, which wakes a task. Once a watch with a sink has emptied its queue,
//! its batches go to the sink instead, many in one call.

use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc::UnboundedSender;
use logkv_protocol::limits::INITIAL_WATCH_CREDIT_BYTES;
use logkv_protocol::v1::watch_update::Outcome;
use logkv_protocol::{Error, Result, TenantHash, v1};
use logkv_runtime::{HashMap, prefetch_value};
use prost::Message;

/// The consumed bytes that are returned in one command.
const CREDIT_RETURN_BYTES: u64 = INITIAL_WATCH_CREDIT_BYTES / 4;
/// Each queued batch wakes a task, and the requests on this thread would wait behind all of them.
const MAX_QUEUED_BATCHES_PER_TURN: usize = 16;

/// Receives the batches of [`crate::Client::run_watch`].
pub trait WatchSink: Send + Sync {
    /// Receives batches with their watches' tags. Those of one watch are in order, and watches of the
    /// same keys may share a batch. The call delays the client's other watches on that node. It must not
    /// poll or drop a watch of that client, which would deadlock.
    fn receive_batches(&self, batches: &[(u64, &v1::ChangeBatch)]);
}

/// The bytes that a watch has consumed and not yet returned as credit.
#[derive(Default)]
pub(super) struct ConsumedBytes(u64);

impl ConsumedBytes {
    /// Returns the credit to send, once that is worth a command.
    pub fn add_bytes(&mut self, size_bytes: usize) -> Option<u64> {
        self.0 += size_bytes as u64;
        (self.0 >= CREDIT_RETURN_BYTES).then(|| std::mem::take(&mut self.0))
    }
}

struct AttachedSink {
    sink: Arc<dyn WatchSink>,
    tag: u64,
    /// That of the last batch that `sink` has received.
    resume_txid: u64,
    consumed_bytes: ConsumedBytes,
}

/// An item of a watch's queue.
pub(super) enum WatchEvent {
    Update(Result<v1::ChangeBatch>),
    /// Another node should serve the watch, which continues here until it is closed.
    MoveRequest,
}

struct Subscriber {
    tenant_hash: TenantHash,
    queue: UnboundedSender<WatchEvent>,
    /// Invariant: while it is present, `queue` holds no batch.
    sink: Option<AttachedSink>,
}

#[derive(Default)]
pub(super) struct Subscribers {
    by_id: HashMap<u64, Subscriber>,
    is_closed: bool,
}

impl Subscribers {
    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    /// Returns `None` if the call has ended.
    pub fn add_watch(
        &mut self,
        watch_id: u64,
        tenant_hash: TenantHash,
        queue: UnboundedSender<WatchEvent>,
    ) -> Option<()> {
        (!self.is_closed).then(|| {
            drop(self.by_id.insert(watch_id, Subscriber { tenant_hash, queue, sink: None }))
        })
    }

    pub fn remove_watch(&mut self, watch_id: u64) {
        self.by_id.remove(&watch_id);
    }

    /// Sends the batches after `resume_txid` to `sink`, unless one of them is queued.
    pub fn attach_sink(
        &mut self,
        watch_id: u64,
        sink: &Arc<dyn WatchSink>,
        tag: u64,
        resume_txid: u64,
    ) {
        if let Some(subscriber) =
            self.by_id.get_mut(&watch_id).filter(|entry| entry.queue.is_empty())
        {
            let (sink, consumed_bytes) = (sink.clone(), ConsumedBytes::default());
            subscriber.sink = Some(AttachedSink { sink, tag, resume_txid, consumed_bytes });
        }
    }

    /// Returns the `resume_txid` of the last batch that the watch's sink has received, if it had one.
    pub fn detach_sink(&mut self, watch_id: u64) -> Option<u64> {
        Some(self.by_id.get_mut(&watch_id)?.sink.take()?.resume_txid)
    }

    /// Queues a [`WatchEvent::MoveRequest`] for each watch that is not behind and matches `predicate`.
    pub fn request_moves(&self, predicate: impl Fn(u64, TenantHash) -> bool) {
        for (watch_id, Subscriber { tenant_hash, queue, .. }) in &self.by_id {
            if predicate(*watch_id, *tenant_hash) && queue.is_empty() {
                queue.unbounded_send(WatchEvent::MoveRequest).ok();
            }
        }
    }

    /// Refuses new watches.
    pub fn refuse_watches(&mut self) {
        self.is_closed = true;
    }

    /// Ends each watch's queue after the batches in it.
    pub fn close_queues(&mut self) {
        self.refuse_watches();
        self.by_id.values().for_each(|subscriber| subscriber.queue.close_channel());
    }

    /// Delivers the first of `updates`, at least one, and returns their number.
    pub fn deliver_updates(
        &mut self,
        updates: &mut [v1::WatchUpdate],
        mut return_credit: impl FnMut(u64, u64),
    ) -> usize {
        // This loop is short enough for the processor to overlap the misses of its lookups.
        updates
            .iter()
            .filter_map(|update| self.by_id.get(&update.watch_id))
            .for_each(prefetch_value);
        let (mut queued, mut update_count) = (Vec::new(), 0);
        let (mut sink, mut batches) =
            (None::<Arc<dyn WatchSink>>, Vec::with_capacity(updates.len()));
        while update_count < updates.len() && queued.len() < MAX_QUEUED_BATCHES_PER_TURN {
            let v1::WatchUpdate { watch_id, outcome, other_watch_ids } = &updates[update_count];
            let batch = match outcome {
                Some(Outcome::Batch(batch)) => Some((batch, batch.encoded_len())),
                _ => None,
            };
            for &watch_id in std::iter::once(watch_id).chain(other_watch_ids) {
                let attached = self.by_id.get_mut(&watch_id).and_then(|entry| entry.sink.as_mut());
                let Some((attached, (batch, size_bytes))) = attached.zip(batch) else {
                    queued.push((update_count, watch_id));
                    continue;
                };
                if !sink.as_ref().is_some_and(|sink| Arc::ptr_eq(sink, &attached.sink)) {
                    flush_batches(sink.replace(attached.sink.clone()), &mut batches);
                }
                batches.push((attached.tag, batch));
                attached.resume_txid = batch.resume_txid;
                if let Some(credit_bytes) = attached.consumed_bytes.add_bytes(size_bytes) {
                    return_credit(watch_id, credit_bytes);
                }
            }
            update_count += 1;
        }
        flush_batches(sink, &mut batches);
        let mut copied_index = None;
        for (index, watch_id) in queued {
            let Some(Subscriber { queue, .. }) = self.by_id.get(&watch_id) else { continue };
            let v1::WatchUpdate { outcome, other_watch_ids, .. } = &mut updates[index];
            if let Some(Outcome::Batch(batch)) = outcome
                && !queue.is_empty()
                && copied_index.replace(index) != Some(index)
            {
                copy_out_of_message(batch);
            }
            let outcome = if other_watch_ids.is_empty() { outcome.take() } else { outcome.clone() };
            queue.unbounded_send(WatchEvent::Update(convert_outcome(outcome))).ok();
        }
        update_count
    }
}

fn convert_outcome(outcome: Option<Outcome>) -> Result<v1::ChangeBatch> {
    match outcome {
        Some(Outcome::Batch(batch)) => Ok(batch),
        Some(Outcome::Error(error)) => Err(error.into()),
        None => Err(Error::unavailable("the watch update has no outcome")),
    }
}

fn flush_batches(sink: Option<Arc<dyn WatchSink>>, batches: &mut Vec<(u64, &v1::ChangeBatch)>) {
    sink.into_iter().for_each(|sink| sink.receive_batches(batches));
    batches.clear();
}

/// Values are slices of their message, which holds the updates of other watches too. The watches that
/// are behind share one copy, so that a queue retains no more memory than its credit.
fn copy_out_of_message(batch: &mut v1::ChangeBatch) {
    for transaction in &mut batch.transactions {
        let values = transaction.changes.iter_mut().filter_map(|change| change.value.as_mut());
        for bytes in values.chain([&mut transaction.request_id]) {
            *bytes = Bytes::copy_from_slice(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;

    use super::*;

    #[tokio::test]
    async fn watches_that_are_behind_share_one_copy_of_a_value() {
        let (mut subscribers, value) = (Subscribers::default(), Bytes::from(vec![1; 1000]));
        let queues = [0, 1].map(|watch_id| {
            let (sender, receiver) = futures::channel::mpsc::unbounded();
            subscribers.add_watch(watch_id, TenantHash(1), sender).unwrap();
            receiver
        });
        let changes = vec![v1::Mutation { value: Some(value.clone()), ..Default::default() }];
        let transactions = vec![v1::Transaction { changes, ..Default::default() }];
        let outcome = Some(Outcome::Batch(v1::ChangeBatch { transactions, ..Default::default() }));
        let update = v1::WatchUpdate { watch_id: 0, outcome, other_watch_ids: vec![1] };
        subscribers.deliver_updates(&mut [update.clone(), update], |_, _| {});
        let mut copies = Vec::new();
        for queue in queues {
            let Some(WatchEvent::Update(Ok(batch))) = queue.skip(1).next().await else {
                panic!("the queue has no second batch")
            };
            copies.extend(batch.transactions[0].changes[0].value.clone());
        }
        assert_eq!((&copies[0], copies[0].as_ptr()), (&value, copies[1].as_ptr()));
        assert_ne!(copies[0].as_ptr(), value.as_ptr());
    }
}
