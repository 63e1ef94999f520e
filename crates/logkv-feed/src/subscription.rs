//! One shard's slices, from the sequencer or else from the bucket.
//!
//! A shard catches up on a connection of its own, and then continues in the [node's feed](super::node_feed).
//! Both are ordered and belong to one epoch, and the sequencer sends a mark only after the slices that it
//! covers. Each starts from the last mark, so no slice is missed or applied twice.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::record::verify_slice;
use logkv_log::shard::{ShardId, ShardSink};
use logkv_log::wire::{
    CommitMark, FeedMessage, FeedRequest, Head, Purpose, ShardMessage, open_connection,
};
use logkv_protocol::Txid;
use logkv_runtime::{Instant, ThreadPool};
use logkv_storage::BucketError;
use parking_lot::Mutex;

use super::assembler::SliceAssembler;
use super::durable_log::DurableLog;
use super::state::{Link, LogClientState};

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
    let subscription =
        &Subscription { shared, shard_id, sink, progress: Mutex::new(Progress::Empty) };
    let serve = |link| async move {
        match link {
            Some(link) => subscription.receive_shard(link).await,
            None => subscription.follow_bucket().await.map_err(io::Error::other),
        }
    };
    subscription.shared.follow_link(subscription.shared.link.subscribe(), serve).await;
}

impl Subscription {
    /// Succeeds when the sequencer ends the subscription of a shard that was split.
    async fn receive_shard(&self, link: Link) -> io::Result<()> {
        let Self { shared, sink, .. } = self;
        let id = shared.received_slices.lock().add_connection(link.claim.get_epoch(), sink.clone());
        let registration = Registration { subscription: self, id };
        let mut next_mark = self.receive_backlog(&link, &registration).await?;
        while let Some(mark) = next_mark {
            next_mark = self.follow_feed(&link, &registration, mark).await?;
        }
        Ok(())
    }

    /// Returns the mark that the feed continues from, or `None` if the shard has ended.
    async fn receive_backlog(
        &self,
        link: &Link,
        registration: &Registration<'_>,
    ) -> io::Result<Option<CommitMark>> {
        let Self { shared, sink, progress, .. } = self;
        let applied_txid = match *progress.lock() {
            Progress::Committed(txid) => Some(txid),
            Progress::Empty | Progress::Durable(_) => None,
        };
        applied_txid.inspect(|_| sink.discard_uncommitted());
        let purpose = Purpose::CatchUp { claim: link.claim, shard_id: self.shard_id, applied_txid };
        let environment = shared.environment.with_pool(ThreadPool::Stream);
        let (sender, mut receiver) =
            open_connection(&environment, &shared.credentials, &link.address, purpose).await?;
        let mut last_mark = CommitMark::new(applied_txid.unwrap_or_default());
        loop {
            let (FeedMessage::Shard(_, message), payload) = receiver.receive().await? else {
                sender.send(&FeedRequest::Pong);
                continue;
            };
            match message {
                ShardMessage::Reset(ref state, _) => last_mark = CommitMark::new(state.watermark),
                ShardMessage::Commit(mark) => last_mark = mark,
                _ => {}
            }
            verify_slice(&payload).map_err(io::Error::other)?;
            match message {
                ShardMessage::Slice => self.append_slice(payload, &mut environment.get_instant()),
                ShardMessage::CaughtUp => return Ok(Some(last_mark)),
                ShardMessage::End => return Ok(None),
                message => self.apply_message(registration, message),
            }
        }
    }

    /// Applies the node's feed after `mark`, until a committed order lacks a write. Returns the mark to
    /// restart after, or `None` if the shard has ended.
    async fn follow_feed(
        &self,
        link: &Link,
        registration: &Registration<'_>,
        mark: CommitMark,
    ) -> io::Result<Option<CommitMark>> {
        let LogClientState { environment, feed, peers, .. } = &*self.shared;
        let mut queue = feed.subscribe_shard(link.claim, self.shard_id, mark.sent_txid);
        let mut assembler = SliceAssembler::new(mark);
        loop {
            let write_arrival = peers.write_arrivals.notified();
            if assembler.is_waiting() {
                let mut start = environment.get_instant();
                while let Some(slice) = assembler.take_slice(&peers.writes) {
                    self.append_slice(slice, &mut start);
                }
            }
            if let Some(mark) = assembler.take_mark() {
                self.apply_message(registration, ShardMessage::Commit(mark));
            }
            if let Some(mark) = assembler.find_restart_mark() {
                metrics::counter!("logkv_feed_restarts_total").increment(1);
                return Ok(Some(mark));
            }
            let (message, payload) = tokio::select! {
                biased;
                message = queue.recv() => message.unwrap_or((ShardMessage::Lagged, Bytes::new())),
                () = write_arrival, if assembler.is_waiting() => continue,
            };
            verify_slice(&payload).map_err(io::Error::other)?;
            match message {
                ShardMessage::Slice => assembler.push_slice(None, payload),
                ShardMessage::Order(order) => assembler.push_slice(Some(order), payload),
                ShardMessage::Commit(mark) => assembler.record_mark(mark),
                ShardMessage::CaughtUp => {}
                ShardMessage::Lagged => {
                    return Err(io::Error::other("the shard has left the feed"));
                }
                ShardMessage::End => return Ok(None),
                // A state's watermark is at most the last committed mark, which has been applied.
                message => self.apply_message(registration, message),
            }
        }
    }

    /// Appends a slice whose assembly began at `start`, and advances `start` to now.
    fn append_slice(&self, slice: Bytes, start: &mut Instant) {
        let size_bytes = slice.len();
        self.sink.append_slice(slice);
        let end = self.shared.environment.get_instant();
        self.sink.record_work(std::mem::replace(start, end), end, size_bytes);
    }

    fn apply_message(&self, registration: &Registration<'_>, message: ShardMessage) {
        let Self { shared, sink, progress, .. } = self;
        match message {
            ShardMessage::Reset(state, head) => {
                shared.record_head(Head { committed_txid: state.watermark, ..head });
                registration.set_received_txid(Txid::ZERO);
                sink.reset(&state);
                *progress.lock() = Progress::Committed(state.watermark);
            }
            ShardMessage::Commit(CommitMark { txid, sent_txid }) => {
                registration.set_received_txid(sent_txid);
                if self.get_complete_txid() < Some(txid) {
                    self.commit_slices(txid);
                }
            }
            ShardMessage::State(state, head) => {
                shared.record_head(Head { committed_txid: head.floor_txid, ..head });
                sink.update_state(&state);
            }
            ShardMessage::Unreadable(cause) => sink.report_unreadable_segment(&cause),
            message => unreachable!("{message:?} does not concern the sink"),
        }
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
