//! The sequencer's side of the feed: the drivers of [`FeedCursor`] and [`CatchUpCursor`].
//!
//! Invariant: from format 6 on, a subscription gets the bytes of a slice at most once, at the end of the log. All other
//! bytes come from the [`ResendBudget`]. Beyond that a replica gets references, and fetches their slices from the nodes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::OptionFuture;
use logkv_log::format::{Segment, SegmentHeader, WriteSource};
use logkv_log::shard::ShardId;
use logkv_log::wire::{
    FeedMessage, FeedRequest, Receiver, Sender, ShardMessage, SliceLocation, SliceOrder,
    SliceOutcome, SliceReference, SliceReply, SliceRequest, SubscriptionId,
};
use logkv_protocol::Txid;
use logkv_storage::BucketError;
use logkv_storage::envelope::FormatVersion;
use metrics::Counter;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use super::catch_up_cursor::CatchUpCursor;
use super::feed_cursor::FeedCursor;
use super::pacing::{FeedBudget, Pacer};
use super::resend_budget::ResendBudget;
use super::steps::{FeedStep, PlannedSlice};
use crate::commit::{ActiveLog, RecentSegments, SliceReader};

const UNREADABLE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The pacer bounds only the slices. No update starts while the connection has more than this unwritten.
const MAX_QUEUED_BYTES: usize = 4 << 20;

/// The resend budget accumulates up to this share of the sequencer's memory.
const RESEND_MEMORY_DIVISOR: usize = 128;

struct FeedConnection<'a> {
    server: &'a FeedServer,
    log: &'a Arc<ActiveLog>,
    sender: &'a Sender<FeedMessage>,
    /// Every request but [`FeedRequest::Pong`].
    requests: mpsc::UnboundedReceiver<FeedRequest>,
    pacer: Pacer<'a>,
    feed: watch::Receiver<RecentSegments>,
    payload_bytes: Counter,
    message_count: Counter,
}

pub struct FeedServer {
    log: Arc<ActiveLog>,
    budget: FeedBudget,
    resend_budget: Mutex<ResendBudget>,
}

impl FeedServer {
    pub fn new(log: Arc<ActiveLog>) -> Self {
        let resend_budget =
            ResendBudget::new(log.process.config.cache_size_bytes / RESEND_MEMORY_DIVISOR).into();
        Self { log, budget: FeedBudget::default(), resend_budget }
    }

    /// Serves the shards that a node subscribes to, until the connection ends.
    pub async fn serve_feed(
        &self,
        sender: &Sender<FeedMessage>,
        receiver: Receiver,
    ) -> io::Result<()> {
        let (connection, receive_requests) = self.create_connection(sender, receiver);
        futures::try_join!(receive_requests, connection.send_feed()).map(drop)
    }

    /// Serves a node that has applied the shard up to `applied_txid`, until the connection ends.
    pub async fn serve_catch_up(
        &self,
        shard_id: ShardId,
        applied_txid: Option<Txid>,
        sender: &Sender<FeedMessage>,
        receiver: Receiver,
    ) -> io::Result<()> {
        metrics::counter!("logkv_feed_catch_ups_total").increment(1);
        let (mut connection, receive_requests) = self.create_connection(sender, receiver);
        connection.pacer.is_catch_up = true;
        futures::try_join!(receive_requests, connection.send_backlog(shard_id, applied_txid))
            .map(drop)
    }

    /// Sends a node the slices whose shared writes it lacks, until the connection ends. Those at the end of the log
    /// need no budget, since the feed has omitted their bytes, and a node stops asking when the replies are late.
    pub async fn serve_recent_slices(
        &self,
        sender: &Sender<SliceReply>,
        mut receiver: Receiver,
    ) -> io::Result<()> {
        loop {
            let ((id, reference), _) = receiver.receive::<SliceRequest>().await?;
            let is_late = reference.previous_txid < self.log.get_recent_segments().get_late_txid();
            match self.take_slice(reference, is_late).await {
                Some(bytes) => {
                    metrics::counter!("logkv_feed_payload_bytes_total")
                        .increment(bytes.len() as u64);
                    sender.send_with_payload(&(id, SliceOutcome::Found), bytes);
                }
                None => sender.send(&(id, SliceOutcome::Unavailable)),
            }
        }
    }

    /// Returns the slice of `reference` if it is in memory. If `is_late`, the resend budget must have room for it.
    async fn take_slice(&self, reference: SliceReference, is_late: bool) -> Option<Bytes> {
        let (segment, volume) = {
            let feed = self.log.get_recent_segments();
            (feed.find_segment(reference.location.position)?.segment.clone()?, feed.get_volume())
        };
        if is_late && !self.resend_budget.lock().try_spend(reference.size_bytes as usize, volume) {
            return None;
        }
        reference.find_bytes(&segment.await)
    }

    /// Also returns the future that receives the connection's requests.
    fn create_connection<'a>(
        &'a self,
        sender: &'a Sender<FeedMessage>,
        mut receiver: Receiver,
    ) -> (FeedConnection<'a>, impl Future<Output = io::Result<()>>) {
        let (answered_count, answers) = watch::channel(0);
        let (request_queue, requests) = mpsc::unbounded_channel();
        let connection = FeedConnection {
            server: self,
            log: &self.log,
            sender,
            requests,
            pacer: Pacer::new(&self.log.process.environment, &self.budget, sender, answers),
            feed: self.log.subscribe_to_segments(),
            payload_bytes: metrics::counter!("logkv_feed_payload_bytes_total"),
            message_count: metrics::counter!("logkv_feed_messages_total"),
        };
        let receive_requests = async move {
            loop {
                match receiver.receive().await?.0 {
                    FeedRequest::Pong => answered_count.send_modify(|count| *count += 1),
                    request => request_queue.send(request).map_err(io::Error::other)?,
                }
            }
        };
        (connection, receive_requests)
    }
}

impl FeedConnection<'_> {
    async fn send_feed(mut self) -> io::Result<()> {
        let (mut cursor, mut requests) = (FeedCursor::default(), Vec::new());
        let mut checks = self.log.subscribe_to_feed_checks();
        loop {
            tokio::select! {
                biased;
                Some(check) = self.pacer.receive_check_answer() => {
                    self.log.record_feed_answer(check);
                    continue;
                }
                Ok(()) = checks.changed() => {
                    let check = *checks.borrow_and_update();
                    self.pacer.send_check(check, self.log.count_feeds());
                    continue;
                }
                _ = self.requests.recv_many(&mut requests, usize::MAX) => {}
                change = self.feed.changed() => change.map_err(io::Error::other)?,
            }
            let mut steps = Vec::new();
            for request in requests.drain(..) {
                match request {
                    FeedRequest::Subscribe { id, shard_id, sent_txid } => {
                        let feed = self.feed.borrow();
                        steps.extend(cursor.add_subscription(&feed, id, shard_id, sent_txid));
                    }
                    FeedRequest::Unsubscribe(id) => cursor.remove_subscription(id),
                    FeedRequest::Pong => unreachable!("the pacer receives each pong"),
                }
            }
            steps.extend(cursor.plan_update(&self.feed.borrow_and_update()));
            self.send_steps(steps).await?;
        }
    }

    async fn send_backlog(
        mut self,
        shard_id: ShardId,
        applied_txid: Option<Txid>,
    ) -> io::Result<()> {
        // A node can learn of a split before the feed does. IDs increase, so this one has not ended.
        let is_known = |feed: &RecentSegments| {
            feed.get_control().shards.iter().any(|shard| shard.id >= shard_id)
        };
        self.feed.wait_for(is_known).await.map(drop).map_err(io::Error::other)?;
        let mut cursor = CatchUpCursor::new(shard_id, applied_txid);
        while !cursor.is_finished() {
            let steps = self.plan_catch_up(&mut cursor);
            self.send_steps(steps).await?;
        }
        Ok(())
    }

    /// Takes the appender's lock only for a backlog.
    fn plan_catch_up(&self, cursor: &mut CatchUpCursor) -> Vec<FeedStep> {
        let feed = self.feed.borrow();
        if !cursor.has_backlog(&feed) {
            return cursor.plan_update(&feed, None);
        }
        drop(feed);
        self.log.read_state(|view| cursor.plan_update(&self.feed.borrow(), Some(view.state)))
    }

    async fn send_steps(&mut self, steps: Vec<FeedStep>) -> io::Result<()> {
        let size_bytes = steps.iter().flat_map(FeedStep::get_slices).map(|slice| slice.size_bytes);
        self.pacer.start_update(size_bytes.sum(), self.log.count_segment_subscriptions());
        let has_references = self.log.term.format_version >= FormatVersion::V6;
        let old_slices = steps.iter().filter_map(|step| match step {
            FeedStep::OldSlice(header, slice) if !has_references => {
                Some((header.clone(), slice.range))
            }
            _ => None,
        });
        let mut old_slices = SliceReader::new(self.log, old_slices.collect());
        for step in steps {
            match step {
                FeedStep::Message(message) => {
                    self.message_count.increment(1);
                    self.sender.send(&message);
                }
                FeedStep::OldSlice(header, slice) if has_references => {
                    self.send_late_slice(&header, slice).await
                }
                FeedStep::Slices(recent, slices) if has_references => {
                    let segment = OptionFuture::from(recent.segment).await;
                    for slice in slices {
                        match &segment {
                            Some(segment) => {
                                self.send_located_slice(segment, &recent.sources, slice).await
                            }
                            None => self.send_late_slice(&recent.header, slice).await,
                        }
                    }
                }
                FeedStep::OldSlice(header, slice) => {
                    let mut read = old_slices.take_next_read().expect("each old slice has a read");
                    let outcome = (&mut read).now_or_never();
                    // The budget is not held during a wait for the bucket.
                    if !matches!(outcome, Some(Ok(_))) {
                        self.pacer.finish_burst().await;
                    }
                    let outcome = match outcome {
                        Some(outcome) => outcome,
                        None => read.await,
                    };
                    match outcome {
                        Ok(payload) => {
                            self.send_slice(slice.id, ShardMessage::Slice, payload).await
                        }
                        Err(error) => {
                            return Err(self.report_read_error(&header, slice, error).await);
                        }
                    }
                }
                FeedStep::Slices(recent, slices) => {
                    let segment = recent.segment.expect("format 5 keeps no late segment").await;
                    self.send_slices(&segment, &recent.sources, &slices).await
                }
            }
        }
        self.pacer.finish_burst().await;
        self.sender.wait_until_drained(MAX_QUEUED_BYTES).await;
        Ok(())
    }

    async fn send_located_slice(
        &mut self,
        segment: &Segment,
        sources: &[Option<WriteSource>],
        slice: PlannedSlice,
    ) {
        let (PlannedSlice { id, range, is_order, is_late, .. }, header) = (slice, &segment.header);
        let (message, payload) =
            match is_order.then(|| SliceOrder::describe_slice(segment, sources, range)).flatten() {
                Some((order, payload))
                    if payload.is_empty() || !is_late && self.pacer.admit_payload() =>
                {
                    let location = SliceLocation::new(header, range);
                    (ShardMessage::LocatedOrder(location, order), payload.into())
                }
                _ if is_late || !self.pacer.admit_payload() => {
                    return self.send_late_slice(header, slice).await;
                }
                _ => {
                    let reference = SliceReference::new(header, range);
                    (ShardMessage::Reference(reference), segment.get_slice(range))
                }
            };
        self.send_slice(id, message, payload).await;
    }

    async fn send_late_slice(&mut self, header: &SegmentHeader, slice: PlannedSlice) {
        let reference = SliceReference::new(header, slice.range);
        let payload = match self.pacer.admit_payload() {
            true => self.server.take_slice(reference, true).await,
            false => None,
        };
        self.send_slice(slice.id, ShardMessage::Reference(reference), payload.unwrap_or_default())
            .await;
    }

    /// Sends the slices in format 5.
    async fn send_slices(
        &mut self,
        segment: &Segment,
        sources: &[Option<WriteSource>],
        slices: &[PlannedSlice],
    ) {
        for &PlannedSlice { id, range, is_order, .. } in slices {
            let order = is_order.then(|| SliceOrder::describe_slice(segment, sources, range));
            let (message, payload) = match order.flatten() {
                Some((order, payload)) => (ShardMessage::Order(order), payload.into()),
                None => (ShardMessage::Slice, segment.get_slice(range)),
            };
            self.send_slice(id, message, payload).await;
        }
    }

    async fn send_slice(&mut self, id: SubscriptionId, message: ShardMessage, payload: Bytes) {
        self.pacer.reserve_bytes(payload.len()).await;
        self.payload_bytes.increment(payload.len() as u64);
        self.message_count.increment(1);
        self.sender.send_with_payload(&FeedMessage::Shard(id, message), payload);
    }

    /// Tells the node of a lost segment, unless the index has replaced it or the epoch has ended.
    async fn report_read_error(
        &self,
        header: &SegmentHeader,
        slice: PlannedSlice,
        error: BucketError,
    ) -> io::Error {
        tracing::warn!(%error, "cannot read the tail");
        if matches!(error, BucketError::NotFound(_) | BucketError::Corrupt { .. }) {
            self.log.term.confirm_leadership().await;
            let control = self.feed.borrow().get_control().clone();
            let state = &control.shards[control.find_shard_index(slice.range.first)];
            if state.range == slice.range && state.watermark < header.get_link().last_txid {
                let message = ShardMessage::Unreadable(error.get_public_message());
                self.sender.send(&FeedMessage::Shard(slice.id, message));
                self.log.process.environment.sleep(UNREADABLE_RETRY_DELAY).await;
            }
        }
        io::Error::other(error)
    }
}
