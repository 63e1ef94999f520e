//! The sequencer's side of the feed: the driver of each subscription's [`FeedCursor`].

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use logkv_log::format::SegmentHeader;
use logkv_log::shard::ShardId;
use logkv_log::wire::{Receiver, Sender, ShardMessage, ShardRequest, SliceOrder};
use logkv_protocol::{HashRange, Txid};
use logkv_storage::BucketError;
use metrics::Counter;
use tokio::sync::watch;

use super::cursor::{FeedCursor, FeedStep};
use super::pacing::{FeedBudget, Pacer};
use crate::commit::{ActiveLog, RecentSegment, RecentSegments, read_segments};

const UNREADABLE_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_QUEUED_SLICE_BYTES: usize = 4 << 20;

struct Subscription<'a> {
    log: &'a Arc<ActiveLog>,
    shard_id: ShardId,
    sender: &'a Sender<ShardMessage>,
    pacer: Pacer<'a>,
    feed: watch::Receiver<RecentSegments>,
    payload_bytes: Counter,
}

pub struct FeedServer {
    log: Arc<ActiveLog>,
    budget: FeedBudget,
}

impl FeedServer {
    pub fn new(log: Arc<ActiveLog>) -> Self {
        Self { log, budget: FeedBudget::default() }
    }

    /// Serves a node that has applied the shard up to `applied_txid`, until the connection ends.
    pub async fn serve_shard(
        &self,
        shard_id: ShardId,
        applied_txid: Option<Txid>,
        sender: &Sender<ShardMessage>,
        mut receiver: Receiver,
    ) -> io::Result<()> {
        let (answered_count, answers) = watch::channel(0);
        let (start_txid, start_txids) = watch::channel(applied_txid);
        let subscription = Subscription {
            log: &self.log,
            shard_id,
            sender,
            pacer: Pacer::new(&self.log.process.environment, &self.budget, sender, answers),
            feed: self.log.subscribe_to_segments(),
            payload_bytes: metrics::counter!("logkv_feed_payload_bytes_total"),
        };
        let receive_requests = async {
            loop {
                match receiver.receive().await?.0 {
                    ShardRequest::Pong => answered_count.send_modify(|count| *count += 1),
                    ShardRequest::Restart(txid) => {
                        metrics::counter!("logkv_feed_restarts_total").increment(1);
                        start_txid.send_replace(Some(txid));
                    }
                }
            }
        };
        tokio::select! {
            biased;
            outcome = receive_requests => outcome,
            Err(error) = subscription.send_shard(start_txids) => Err(error),
        }
    }
}

impl Subscription<'_> {
    /// Sends the shard's updates until its cursor ends, after each txid of `start_txids` in turn.
    async fn send_shard(
        mut self,
        mut start_txids: watch::Receiver<Option<Txid>>,
    ) -> io::Result<()> {
        loop {
            let applied_txid = *start_txids.borrow_and_update();
            tokio::select! {
                biased;
                Ok(()) = start_txids.changed() => {}
                outcome = self.send_updates(applied_txid) => return outcome,
            }
            self.sender.send(&ShardMessage::Restarted);
        }
    }

    async fn send_updates(&mut self, applied_txid: Option<Txid>) -> io::Result<()> {
        // A node can learn of a split before the feed does. IDs increase, so this one has not ended.
        let is_known = |feed: &RecentSegments| {
            feed.get_control().shards.iter().any(|shard| shard.id >= self.shard_id)
        };
        self.feed.wait_for(is_known).await.map(drop).map_err(io::Error::other)?;
        let mut cursor = FeedCursor::new(&self.feed.borrow(), self.shard_id, applied_txid);
        while let Some(cursor) = &mut cursor
            && let Some(steps) = self.plan_update(cursor)
        {
            self.send_steps(steps, cursor.get_range()).await?;
            self.pacer.finish_burst().await;
            self.sender.wait_until_drained(MAX_QUEUED_SLICE_BYTES).await;
            self.feed.changed().await.map_err(io::Error::other)?;
        }
        self.sender.send(&ShardMessage::End);
        Ok(())
    }

    fn plan_update(&mut self, cursor: &mut FeedCursor) -> Option<Vec<FeedStep>> {
        let feed = self.feed.borrow_and_update();
        if !cursor.has_backlog(&feed) {
            return cursor.plan_update(&feed, None);
        }
        drop(feed);
        self.log
            .read_state(|view| cursor.plan_update(&self.feed.borrow_and_update(), Some(view.state)))
    }

    async fn send_steps(&mut self, steps: Vec<FeedStep>, range: HashRange) -> io::Result<()> {
        let (log, mut old_headers, mut size_bytes) = (self.log, Vec::new(), 0);
        for step in &steps {
            if let FeedStep::OldSlice(header) | FeedStep::Slice(RecentSegment { header, .. }) = step
            {
                size_bytes += header.find_slice(range).len();
                old_headers.extend(matches!(step, FeedStep::OldSlice(_)).then(|| header.clone()));
            }
        }
        self.pacer.start_update(size_bytes, log.count_segment_subscriptions());
        let mut old_segments = read_segments(log, old_headers);
        for step in steps {
            let (message, payload) = match step {
                FeedStep::Message(message) => (message, Bytes::new()),
                FeedStep::OldSlice(header) => {
                    match old_segments.next().await.expect("each old slice has a read") {
                        Ok(segment) => (ShardMessage::Slice, segment.get_slice(range)),
                        Err(error) => return Err(self.report_read_error(&header, error).await),
                    }
                }
                FeedStep::Slice(recent) => {
                    (ShardMessage::Slice, recent.segment.await.get_slice(range))
                }
                FeedStep::Order(recent) => {
                    let segment = recent.segment.await;
                    match SliceOrder::describe_slice(&segment, &recent.sources, range) {
                        Some((order, payload)) => (ShardMessage::Order(order), payload.into()),
                        None => (ShardMessage::Slice, segment.get_slice(range)),
                    }
                }
            };
            self.pacer.reserve_bytes(payload.len()).await;
            self.payload_bytes.increment(payload.len() as u64);
            self.sender.send_with_payload(&message, payload);
            self.sender.wait_until_drained(MAX_QUEUED_SLICE_BYTES).await;
        }
        Ok(())
    }

    /// Tells the node of a lost segment, unless the index has replaced it or the epoch has ended.
    async fn report_read_error(&self, header: &SegmentHeader, error: BucketError) -> io::Error {
        tracing::warn!(%error, "cannot read the tail");
        if matches!(error, BucketError::NotFound(_) | BucketError::Corrupt { .. }) {
            self.log.term.confirm_leadership().await;
            let control = self.feed.borrow().get_control().clone();
            let state = control.find_shard(self.shard_id);
            if state.is_some_and(|state| state.watermark < header.get_link().last_txid) {
                self.sender.send(&ShardMessage::Unreadable(error.get_public_message()));
                self.log.process.environment.sleep(UNREADABLE_RETRY_DELAY).await;
            }
        }
        io::Error::other(error)
    }
}
