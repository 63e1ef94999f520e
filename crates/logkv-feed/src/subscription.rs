//! One shard's slices, from the sequencer or else from the bucket.
//!
//! A shard learns its backlog on a connection of its own, and then continues in the [node's feed](super::node_feed).
//! Both are ordered and belong to one epoch, and the sequencer sends a mark only after the slices that it
//! covers. Each starts from the last mark, so no slice is missed or applied twice. The slices that they only name are
//! [fetched](super::slices) meanwhile.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use logkv_log::record::verify_slice;
use logkv_log::shard::{ShardId, ShardSink, ShardState};
use logkv_log::wire::{
    CommitMark, FeedMessage, FeedRequest, Head, Purpose, ShardMessage, open_connection,
};
use logkv_protocol::Txid;
use logkv_runtime::{Task, ThreadPool};
use logkv_storage::BucketError;
use parking_lot::Mutex;

use super::assembler::{ReplicaStep, SegmentDamage, SliceAssembler, SliceFetch};
use super::durable_log::DurableLog;
use super::state::{Link, LogClientState};

/// The slices that one shard fetches at once.
const CONCURRENT_FETCHES: usize = 128;
/// A replica with a backlog lets the other tasks run after this many steps.
const MAX_STEPS_PER_POLL: usize = 32;
const CONCURRENT_SEGMENT_READS: usize = 64;
const FALLBACK_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// How far the sink has every transaction.
#[derive(Clone, Copy)]
enum Progress {
    Empty,
    Committed(Txid),
    /// It holds slices from the bucket, so the next connection resets it.
    Durable(Txid),
}

struct Subscription {
    shared: Arc<LogClientState>,
    shard_id: ShardId,
    sink: Arc<dyn ShardSink>,
    progress: Mutex<Progress>,
    /// Each connection holds it, and leaves its slices to the next.
    assembler: tokio::sync::Mutex<SliceAssembler>,
}

/// A connection's entry in [`LogClientState::received_slices`].
struct Registration<'a> {
    subscription: &'a Subscription,
    id: u64,
}

impl Registration<'_> {
    fn set_received_txid(&self, txid: Txid) {
        self.subscription.shared.received_slices.lock().set_received_txid(self.id, txid);
    }
}

/// Commits the slices that barriers made readable, so that the next connection starts after them.
impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let txid = self.subscription.shared.received_slices.lock().remove_connection(self.id);
        if self.subscription.get_complete_txid().is_some_and(|marked_txid| marked_txid < txid) {
            self.subscription.commit_slices(txid);
        }
    }
}

pub(super) async fn run_subscription(
    shared: Arc<LogClientState>,
    shard_id: ShardId,
    sink: Arc<dyn ShardSink>,
) {
    let (progress, assembler) = (Mutex::new(Progress::Empty), Default::default());
    let subscription = &Subscription { shared, shard_id, sink, progress, assembler };
    let serve = |link| async move {
        match link {
            Some(link) => subscription.receive_shard(link).await,
            None => subscription.follow_bucket().await.map_err(io::Error::other),
        }
    };
    subscription.shared.follow_link(subscription.shared.link.subscribe(), serve).await;
}

/// Why a [`ShardReceiver`] has left a stream of messages.
enum StreamEnd {
    /// The node's feed continues after the last mark that was received.
    Subscribe,
    /// The shard was split.
    ShardEnded,
}

type FetchOutcome = (SliceFetch, Result<Bytes, Option<SegmentDamage>>);

/// Applies what one sequencer sends, until a connection fails.
struct ShardReceiver<'a> {
    registration: Registration<'a>,
    assembler: &'a mut SliceAssembler,
    fetches: FuturesUnordered<Task<FetchOutcome>>,
}

impl ShardReceiver<'_> {
    /// Applies `messages`, which are a backlog if `is_backlog`. Each is taken as soon as it arrives, so that the
    /// newest manifest is known however far the replica lags.
    async fn apply_messages(
        &mut self,
        messages: impl Stream<Item = io::Result<(ShardMessage, Bytes)>>,
        is_backlog: bool,
    ) -> io::Result<StreamEnd> {
        let LogClientState { environment, peers, .. } = &*self.registration.subscription.shared;
        let (mut messages, mut arrival) = (pin!(messages), None);
        loop {
            let write_arrival = peers.write_arrivals.notified();
            while let Some(message) = arrival.take().or_else(|| messages.next().now_or_never()) {
                let (message, payload) =
                    message.unwrap_or_else(|| Ok((ShardMessage::Lagged, Bytes::new())))?;
                match message {
                    ShardMessage::CaughtUp if is_backlog => return Ok(StreamEnd::Subscribe),
                    ShardMessage::End => return Ok(StreamEnd::ShardEnded),
                    message => self.record_message(message, payload)?,
                }
            }
            while let Some(Some(outcome)) = self.fetches.next().now_or_never() {
                self.complete_fetch(outcome);
            }
            let has_steps = self.apply_steps(MAX_STEPS_PER_POLL);
            if !has_steps || !self.fetches.is_empty() {
                self.start_fetches();
            }
            if has_steps {
                tokio::task::yield_now().await;
                continue;
            }
            if let Some(mark) = self.assembler.find_restart_mark() {
                metrics::counter!("logkv_feed_restarts_total").increment(1);
                self.assembler.restart_after(mark);
                return Ok(StreamEnd::Subscribe);
            }
            let reset = self.assembler.get_reset_deadline().map(|end| environment.sleep_until(end));
            tokio::select! {
                biased;
                message = messages.next() => arrival = Some(message),
                Some(outcome) = self.fetches.next() => self.complete_fetch(outcome),
                () = write_arrival, if self.assembler.is_waiting_for_writes() => {}
                Some(()) = OptionFuture::from(reset) => {}
            }
        }
    }

    fn record_message(&mut self, message: ShardMessage, payload: Bytes) -> io::Result<()> {
        let Subscription { shared, sink, .. } = self.registration.subscription;
        verify_slice(&payload).map_err(io::Error::other)?;
        match message {
            ShardMessage::Reset(state, head) => {
                shared.record_head(Head { committed_txid: state.watermark, ..head });
                self.assembler.restart_after(CommitMark::new(state.watermark));
                self.reset_replica(&state);
            }
            ShardMessage::Slice => self.assembler.push_slice(payload),
            ShardMessage::Order(order) => self.assembler.push_order(None, order, payload),
            ShardMessage::Reference(reference) => self.assembler.push_reference(reference, payload),
            ShardMessage::LocatedOrder(location, order) => {
                self.assembler.push_order(Some(order.get_reference(location)), order, payload)
            }
            ShardMessage::Commit(mark) => {
                // The replica's lag is measured against it.
                shared.record_head(Head { committed_txid: mark.txid, ..Head::default() });
                self.assembler.record_mark(mark);
            }
            ShardMessage::State(state, head) => {
                shared.record_head(Head { committed_txid: head.floor_txid, ..head });
                self.assembler.record_state(state, shared.environment.get_instant());
            }
            ShardMessage::Unreadable(cause) => {
                self.apply_steps(usize::MAX);
                sink.report_unreadable_segment(&cause);
            }
            ShardMessage::CaughtUp => {}
            ShardMessage::Lagged | ShardMessage::End => {
                return Err(io::Error::other("the shard has left the feed"));
            }
        }
        Ok(())
    }

    /// Applies up to `max_count` steps, and returns whether more may be ready.
    fn apply_steps(&mut self, max_count: usize) -> bool {
        let subscription = self.registration.subscription;
        let Subscription { shared, sink, .. } = subscription;
        let mut start = shared.environment.get_instant();
        for _ in 0..max_count {
            match self.assembler.take_step(&shared.peers.writes, start) {
                None => return false,
                Some(ReplicaStep::AppendSlice(slice)) => {
                    let size_bytes = slice.len();
                    sink.append_slice(slice);
                    let end = shared.environment.get_instant();
                    sink.record_work(std::mem::replace(&mut start, end), end, size_bytes);
                    continue;
                }
                Some(ReplicaStep::ApplyMark(CommitMark { txid, sent_txid })) => {
                    self.registration.set_received_txid(sent_txid);
                    if subscription.get_complete_txid() < Some(txid) {
                        subscription.commit_slices(txid);
                    }
                }
                Some(ReplicaStep::UpdateState(state)) => sink.update_state(&state),
                Some(ReplicaStep::Reset(state)) => self.reset_replica(&state),
                Some(ReplicaStep::ReportDamage(cause)) => sink.report_unreadable_segment(&cause),
            }
            start = shared.environment.get_instant();
        }
        true
    }

    fn reset_replica(&self, state: &ShardState) {
        let Subscription { sink, progress, .. } = self.registration.subscription;
        let mut progress = progress.lock();
        if let Progress::Committed(txid) = *progress {
            let watermark = state.watermark;
            assert!(
                txid < watermark,
                "a reset to {watermark} would discard the txids up to {txid}"
            );
            metrics::counter!("logkv_replica_resets_total").increment(1);
        }
        self.registration.set_received_txid(Txid::ZERO);
        sink.reset(state);
        *progress = Progress::Committed(state.watermark);
    }

    fn start_fetches(&mut self) {
        let writes = &self.registration.subscription.shared.peers.writes;
        while let Some(fetch) =
            self.assembler.take_fetch(writes, self.fetches.len() < CONCURRENT_FETCHES)
        {
            self.start_fetch(fetch, false);
        }
    }

    fn start_fetch(&self, fetch: SliceFetch, is_repeat: bool) {
        let shared = &self.registration.subscription.shared;
        let outcome = shared.clone().fetch_slice(fetch, is_repeat).map(move |it| (fetch, it));
        self.fetches.push(shared.environment.with_pool(ThreadPool::Stream).spawn_task(outcome));
    }

    fn complete_fetch(&mut self, (fetch, outcome): FetchOutcome) {
        if self.assembler.complete_fetch(fetch.reference, outcome) {
            self.start_fetch(fetch, true);
        }
    }
}

impl Subscription {
    /// Succeeds when the sequencer ends the subscription of a shard that was split.
    async fn receive_shard(&self, link: Link) -> io::Result<()> {
        let Self { shared, sink, shard_id, progress, .. } = self;
        let assembler = &mut *self.assembler.lock().await;
        let id = shared.received_slices.lock().add_connection(link.claim.get_epoch(), sink.clone());
        let applied_txid = match *progress.lock() {
            Progress::Committed(txid) => Some(txid),
            Progress::Empty | Progress::Durable(_) => None,
        };
        applied_txid.inspect(|_| sink.discard_uncommitted());
        assembler.restart_after(CommitMark::new(applied_txid.unwrap_or_default()));
        let registration = Registration { subscription: self, id };
        let mut receiver = ShardReceiver { registration, assembler, fetches: Default::default() };
        let backlog = self.request_backlog(&link, applied_txid).await?;
        let mut end = receiver.apply_messages(backlog, true).await;
        while let Ok(StreamEnd::Subscribe) = end {
            let sent_txid = receiver.assembler.get_received_mark().sent_txid;
            let mut queue = shared.feed.subscribe_shard(link.claim, *shard_id, sent_txid);
            let messages = stream::poll_fn(move |context| queue.poll_recv(context)).map(Ok);
            end = receiver.apply_messages(messages, false).await;
        }
        // The next connection starts after the slices that have arrived.
        receiver.apply_steps(usize::MAX);
        end.map(drop)
    }

    /// Returns the messages that bring the shard from `applied_txid` to the end of the log.
    async fn request_backlog(
        &self,
        link: &Link,
        applied_txid: Option<Txid>,
    ) -> io::Result<impl Stream<Item = io::Result<(ShardMessage, Bytes)>> + use<>> {
        let purpose = Purpose::CatchUp { claim: link.claim, shard_id: self.shard_id, applied_txid };
        let environment = self.shared.environment.with_pool(ThreadPool::Stream);
        let connection =
            open_connection(&environment, &self.shared.credentials, &link.address, purpose).await?;
        Ok(stream::try_unfold(connection, |(sender, mut receiver)| async move {
            loop {
                if let (FeedMessage::Shard(_, message), payload) = receiver.receive().await? {
                    return Ok(Some(((message, payload), (sender, receiver))));
                }
                sender.send(&FeedRequest::Pong);
            }
        }))
    }

    fn commit_slices(&self, txid: Txid) {
        self.shared.record_head(Head { committed_txid: txid, ..Head::default() });
        self.sink.commit_through(txid);
        *self.progress.lock() = Progress::Committed(txid);
    }

    fn get_complete_txid(&self) -> Option<Txid> {
        match *self.progress.lock() {
            Progress::Empty => None,
            Progress::Committed(txid) | Progress::Durable(txid) => Some(txid),
        }
    }

    async fn follow_bucket(&self) -> Result<(), BucketError> {
        let (environment, fallback) = (&self.shared.environment, &self.shared.fallback);
        let mut logs = fallback.log.subscribe();
        logs.mark_changed();
        loop {
            if environment.timeout(FALLBACK_POLL_INTERVAL, logs.changed()).await.is_ok() {
                let log = logs.borrow_and_update().clone();
                if let Some(log) = log {
                    // A segment may have been deleted, which a newer state accounts for.
                    self.apply_log(&log).await.inspect_err(|_| fallback.demand.notify_one())?;
                }
            } else if self.get_complete_txid() < Some(self.shared.get_committed_txid()) {
                // Requests for a txid that is known to be committed wait for this shard.
                fallback.demand.notify_one();
            }
        }
    }

    async fn apply_log(&self, log: &DurableLog) -> Result<(), BucketError> {
        let mut shards = log.control.shards.iter().zip(&log.tails);
        let Some((state, tail)) = shards.find(|(state, _)| state.id == self.shard_id) else {
            return Ok(());
        };
        let after_txid = match self.get_complete_txid() {
            Some(txid) if txid >= log.last_txid => {
                // The commit of a manifest has no txid.
                self.sink.update_state(state);
                return Ok(());
            }
            Some(txid) if txid >= state.watermark => {
                self.sink.discard_uncommitted();
                txid
            }
            _ => {
                self.sink.reset(state);
                *self.progress.lock() = Progress::Committed(state.watermark);
                state.watermark
            }
        };
        let reads: Vec<_> = tail
            .iterate_headers(after_txid)
            .map(|header| log.segments.get_slice(header, state.range))
            .collect();
        let mut slices = stream::iter(reads).buffered(CONCURRENT_SEGMENT_READS);
        while let Some(slice) = slices.try_next().await? {
            self.sink.append_slice(slice);
        }
        // A partial flush can end only at a mark.
        for header in tail.iterate_headers(after_txid) {
            self.sink.mark_durable(header.get_link().last_txid.min(log.last_txid));
        }
        self.sink.mark_durable(log.last_txid);
        *self.progress.lock() = Progress::Durable(log.last_txid);
        self.sink.update_state(state);
        Ok(())
    }
}
