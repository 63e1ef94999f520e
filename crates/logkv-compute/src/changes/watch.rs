//! The cursor of one watch.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_protocol::{Error, ErrorCode, Result, Txid, v1};
use logkv_runtime::{Backoff, Instant, ThreadPool};

use super::budget::UNCOUNTED_BYTES;
use super::dispatcher::Dispatcher;
use super::encoding::EncodedBatch;
use super::history::{authorize_topic, check_access, check_batch_retention};
use super::mailbox::{Mailbox, SubscriptionEnd};
use super::relay::Relay;
use super::remote_replay::replay_remotely;
use super::replay::{BatchStream, replay_locally};
use super::topics::Topic;
use super::upstream::acquire_relay;
use crate::access::WatchPermit;
use crate::read::get_point_kind;
use crate::routing::Location;
use crate::{MemoryAccount, MemoryPurpose, Session};

const SUBSCRIBE_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(20), Duration::from_millis(500));

enum Source {
    Local(Arc<Dispatcher>, Arc<Topic>),
    Remote(Arc<Relay>),
}

/// A mailbox's membership of a topic, which ends when it is dropped.
struct Subscription {
    source: Source,
    mailbox: Arc<Mailbox>,
}

impl Drop for Subscription {
    fn drop(&mut self) {
        match &self.source {
            Source::Local(dispatcher, topic) => dispatcher.remove_subscriber(topic, &self.mailbox),
            Source::Remote(relay) => relay.remove_subscriber(&self.mailbox),
        }
    }
}

struct WatchCursor {
    session: Session,
    topic: Arc<Topic>,
    /// Every match up to this txid, inclusive, has been returned, or sent by a publisher.
    position: Txid,
    mailbox: Arc<Mailbox>,
    /// Invariant: it receives every match above the end of `catch_up`, or else above `position`.
    subscription: Option<Subscription>,
    /// With the instant of its start.
    catch_up: Option<(BatchStream, Instant)>,
    memory: MemoryAccount,
    _permit: WatchPermit,
}

/// The stream omits the batches that publishers write to the outbox of `mailbox`, if it has one.
pub(super) async fn open_watch(
    session: &Session,
    request: v1::WatchRequest,
    mailbox: Arc<Mailbox>,
) -> Result<BatchStream> {
    let (state, topic) =
        (session.get_state(), authorize_topic(session, &request.tenant, request.selector)?);
    let _permit = state.admit_watch(topic.get_tenant(), !session.is_billed())?;
    // A watch needs a sequencer, so resuming one must not make the node read the log itself.
    if !state.log.is_connected() {
        state.request_barrier().await?;
    }
    let (tenant, after) = (topic.get_tenant(), get_point_kind(&request.after));
    let position = state.limit_wait(state.resolve_tenant_point(tenant, "after", after)).await?;
    state.limit_wait(state.check_point_retention(tenant, after, position)).await?;
    if let Some(meter) = session.create_watch_meter(tenant) {
        mailbox.meter.get_or_init(|| meter);
    }
    if mailbox.destination.is_none() {
        mailbox.wake_queue.get_or_init(|| state.changes.wake_queue.clone());
    }
    let (session, subscription, catch_up) = (session.clone(), None, None);
    let memory = session.get_memory_account(MemoryPurpose::Changes, &topic.tenant);
    let mut cursor =
        WatchCursor { session, topic, position, mailbox, subscription, catch_up, memory, _permit };
    cursor.subscribe_to_topic().await?;
    let batches = stream::try_unfold(cursor, |mut cursor| async move {
        match cursor.read_batch().await {
            Ok(batch) => Ok(Some((batch, cursor))),
            Err(error) => Err(error.with_resume_txid(cursor.position)),
        }
    });
    let first = EncodedBatch::create_progress_mark(position);
    Ok(stream::iter([Ok(first)]).chain(batches).boxed())
}

impl WatchCursor {
    async fn read_batch(&mut self) -> Result<EncodedBatch> {
        loop {
            let batch = match (&mut self.catch_up, &self.subscription) {
                (Some((catch_up, start)), _) => {
                    let batch = catch_up.try_next().await?;
                    match &batch {
                        Some(batch) => {
                            check_batch_retention(&self.session, &self.topic, batch, *start)?
                        }
                        None => self.finish_catch_up(),
                    }
                    batch
                }
                (None, Some(_)) => {
                    let (mailbox, position) = (&self.mailbox, &mut self.position);
                    match std::future::poll_fn(|context| {
                        mailbox.poll_batch(context, position, self.memory.has_capacity())
                    })
                    .await
                    {
                        Ok(batch) => {
                            let (memory, size_bytes) = (&self.memory, batch.transactions.len());
                            let has_memory = || match size_bytes {
                                0 => true,
                                1..=UNCOUNTED_BYTES => memory.has_capacity_for_small_items(),
                                _ => memory.has_capacity(),
                            };
                            if !has_memory() {
                                let environment = &self.session.get_state().environment;
                                Box::pin(memory.wait_until(environment, has_memory)).await;
                            }
                            Some(batch.skip_transactions(self.position))
                        }
                        Err(end) => self.handle_end(end).map(|()| None)?,
                    }
                }
                // Boxed, so that a live watch does not hold the memory of this future.
                (None, None) => Box::pin(self.subscribe_to_topic()).await.map(|()| None)?,
            };
            let size_bytes = batch.as_ref().map_or(0, |batch| batch.transactions.len());
            self.session.count_bytes(self.topic.get_tenant(), size_bytes);
            check_access(&self.session, &self.topic, self.position)?;
            if let Some(batch) = batch.filter(|batch| batch.resume_txid > self.position) {
                self.position = batch.resume_txid;
                let statistics = &self.session.get_state().statistics;
                statistics.delivered_transaction_count.increment(batch.transaction_count as u64);
                self.mailbox.count_transactions(batch.transaction_count);
                return Ok(EncodedBatch { through_txid: None, ..batch });
            }
        }
    }

    /// A subscriber that is still catching up is not cut off: it replays what its mailbox lost.
    fn finish_catch_up(&mut self) {
        self.catch_up = None;
        self.subscription
            .take_if(|_| matches!(self.mailbox.get_end(), Some(SubscriptionEnd::Overflowed)));
    }

    /// Returns the error that ends the watch, unless it can subscribe again.
    fn handle_end(&mut self, end: SubscriptionEnd) -> Result<()> {
        let state = self.session.get_state();
        match end {
            SubscriptionEnd::Detached => {
                self.subscription = None;
                let is_local =
                    state.routing.get_location(self.topic.tenant_hash) == Location::Local;
                if self.session.is_forwarded() && !is_local {
                    return Err(Error::unavailable("the shard has moved to another node"));
                }
                Ok(())
            }
            SubscriptionEnd::Overflowed => {
                metrics::counter!("logkv_watch_cutoffs_total").increment(1);
                let (limit_bytes, position) =
                    (state.changes.buffers.mailbox_limit_bytes, self.position);
                let message = format!(
                    "the watch fell behind by more than its buffer of at most {limit_bytes} bytes; \
                     resume after txid {position}"
                );
                Err(Error::new(ErrorCode::SlowSubscriber, message))
            }
            SubscriptionEnd::Failed(error) => Err(error),
        }
    }

    /// Subscribes to the topic, and starts replaying the transactions before the subscription.
    async fn subscribe_to_topic(&mut self) -> Result<()> {
        let state = self.session.get_state().clone();
        let (subscription, start_txid) =
            state.limit_wait(open_subscription(&self.session, &self.topic, &self.mailbox)).await?;
        // The dispatcher reports a deletion above `start_txid`, and the view must have any other.
        if state.log.get_settings_txid() < start_txid {
            state.request_barrier().await?;
        }
        check_access(&self.session, &self.topic, self.position)?;
        let txids = (self.position, start_txid);
        let catch_up = (self.position < start_txid).then(|| match subscription.source {
            // The catch-up is usually one small page, so that page has the normal priority.
            Source::Local(..) => {
                replay_locally(&self.session, &self.topic, txids, ThreadPool::Request)
            }
            Source::Remote(_) => replay_remotely(&self.session, &self.topic, txids),
        });
        self.catch_up = catch_up.map(|batches| (batches, state.environment.get_instant()));
        self.subscription = Some(subscription);
        Ok(())
    }
}

/// Returns a subscription that receives every match above the returned txid.
async fn open_subscription(
    session: &Session,
    topic: &Arc<Topic>,
    mailbox: &Arc<Mailbox>,
) -> Result<(Subscription, Txid)> {
    let (state, mut backoff) = (session.get_state(), SUBSCRIBE_BACKOFF);
    loop {
        if state.shutdown.is_cancelled() {
            return Err(Error::unavailable("the node is shutting down"));
        }
        mailbox.clear_subscription();
        let (start_txid, source) = if session.should_forward(topic.tenant_hash).await {
            let relay = acquire_relay(state, topic).await;
            (relay.add_subscriber(mailbox.clone()), Source::Remote(relay))
        } else {
            // A replica that is loading would send the mailbox its whole tail.
            let replica = state.acquire_replica(topic.tenant_hash).await;
            replica.wait_for_txid(state.log.get_committed_txid()).await?;
            let start_txid = replica.dispatcher.add_subscriber(topic, mailbox.clone());
            (start_txid, Source::Local(replica.dispatcher.clone(), topic.clone()))
        };
        let subscription = Subscription { source, mailbox: mailbox.clone() };
        match subscription.mailbox.get_end() {
            None => return Ok((subscription, start_txid)),
            Some(SubscriptionEnd::Failed(error)) => return Err(error),
            Some(_) => drop(subscription),
        }
        backoff.wait_for_delay(&state.environment).await;
    }
}
