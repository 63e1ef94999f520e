//! The sequencer's side of the feed: each subscription's slices, commit marks and shard states.
//!
//! A subscription without a backlog reads only the [`FeedState`], so a thousand of them do not delay the
//! appender. The sequencer never waits for one: a node that falls behind its shard's watermark is reset
//! to the manifest.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Either, Shared, ready};
use futures::{FutureExt, StreamExt, stream};
use logkv_protocol::Txid;
use logkv_runtime::Instant;
use logkv_storage::BucketError;
use tokio::sync::watch;

use super::pacing::Pacer;
use crate::format::{Segment, SegmentHeader};
use crate::sequencer::active::ActiveSequencer;
use crate::shard::{ShardId, ShardState};
use crate::state::{ControlState, LogState};
use crate::wire::{Head, Receiver, Sender, ShardMessage};

/// Slices wait at most this long to be sent together, which is far less than their upload takes.
const FEED_INTERVAL: Duration = Duration::from_millis(25);
const UNREADABLE_RETRY_DELAY: Duration = Duration::from_secs(2);
const RETAINED_COMMITTED_SEGMENTS: usize = 16;
const CONCURRENT_SEGMENT_READS: usize = 128;
const MAX_QUEUED_SLICE_BYTES: usize = 4 << 20;

/// A segment that the first task to need it assembles.
pub type SharedSegment = Shared<BoxFuture<'static, Segment>>;

/// It changes only under the appender's lock.
pub struct FeedState {
    /// Every segment above `start_txid`, up to `cut_txid`.
    segments: VecDeque<(Arc<SegmentHeader>, SharedSegment)>,
    start_txid: Txid,
    /// The end of the segments whose upload has started.
    cut_txid: Txid,
    head: Head,
    control: Arc<ControlState>,
    notification_instant: Instant,
}

impl FeedState {
    pub fn new(state: &LogState) -> Self {
        let (head, txid) = (state.get_head(), state.committed.head.last_txid);
        Self {
            segments: VecDeque::new(),
            start_txid: txid,
            cut_txid: txid,
            head,
            control: Arc::new(state.committed.control.clone()),
            notification_instant: Instant::default(),
        }
    }

    /// Adds a segment that was cut, and returns whether to notify the subscriptions.
    pub fn add_segment(
        &mut self,
        header: Arc<SegmentHeader>,
        segment: SharedSegment,
        now: Instant,
    ) -> bool {
        self.cut_txid = header.get_link().last_txid;
        self.segments.push_back((header, segment));
        let is_due = now - self.notification_instant >= FEED_INTERVAL;
        self.notification_instant = if is_due { now } else { self.notification_instant };
        is_due
    }

    pub fn record_commit(&mut self, state: &LogState, has_control_records: bool, now: Instant) {
        (self.head, self.notification_instant) = (state.get_head(), now);
        if has_control_records {
            self.control = Arc::new(state.committed.control.clone());
        }
        let is_committed =
            |(header, _): &(Arc<SegmentHeader>, _)| header.position < state.committed.head.end;
        while self.segments.get(RETAINED_COMMITTED_SEGMENTS).is_some_and(is_committed)
            && let Some((header, _)) = self.segments.pop_front()
        {
            self.start_txid = header.get_link().last_txid;
        }
    }
}

/// What a subscription sends next, as of one state of the log.
struct Update {
    /// The segments to read through the cache, and then those of the [`FeedState`].
    old_headers: Vec<Arc<SegmentHeader>>,
    segments: Vec<SharedSegment>,
    cut_txid: Txid,
    head: Head,
}

struct Subscription<'a> {
    active: &'a Arc<ActiveSequencer>,
    sender: &'a Sender<ShardMessage>,
    pacer: Pacer<'a>,
    feed: watch::Receiver<FeedState>,
    /// The control state that `state` is from.
    control: Arc<ControlState>,
    state: ShardState,
    /// The node has every slice up to this txid.
    sent_txid: Option<Txid>,
    marked_txid: Txid,
}

/// Serves a node that has applied the shard up to `applied_txid`, until the connection ends.
pub async fn serve_shard(
    active: &Arc<ActiveSequencer>,
    shard_id: ShardId,
    applied_txid: Option<Txid>,
    sender: &Sender<ShardMessage>,
    mut receiver: Receiver,
) -> io::Result<()> {
    let (answered_count, answers) = watch::channel(0);
    let pacer = Pacer::new(&active.process.environment, &active.feed_budget, sender, answers);
    let count_answers = async {
        loop {
            receiver.receive::<u8>().await?;
            answered_count.send_modify(|count| *count += 1);
        }
    };
    tokio::select! {
        biased;
        Err(error) = send_shard(active, shard_id, applied_txid, sender, pacer) => Err(error),
        outcome = count_answers => outcome,
    }
}

/// Sends the shard's updates until it is split.
async fn send_shard<'a>(
    active: &'a Arc<ActiveSequencer>,
    shard_id: ShardId,
    applied_txid: Option<Txid>,
    sender: &'a Sender<ShardMessage>,
    pacer: Pacer<'a>,
) -> io::Result<()> {
    let feed = active.feed.subscribe();
    let control = feed.borrow().control.clone();
    if let Some(state) = control.find_shard(shard_id).cloned() {
        let (sent_txid, marked_txid) = (applied_txid, applied_txid.unwrap_or_default());
        let subscription =
            Subscription { active, sender, pacer, feed, control, state, sent_txid, marked_txid };
        subscription.send_updates().await?;
    }
    sender.send(&ShardMessage::End);
    Ok(())
}

/// Returns a segment of the tail. A miss is read in a task, because subscriptions share the read: one
/// that waits for the budget would not poll it, while those that hold the budget wait for it.
fn read_segment(
    active: &Arc<ActiveSequencer>,
    header: Arc<SegmentHeader>,
) -> impl Future<Output = Result<Segment, BucketError>> + use<> {
    if let Some(segment) = active.segments.find_segment(header.position) {
        return Either::Left(ready(Ok(segment)));
    }
    let (environment, active) = (&active.process.environment, active.clone());
    Either::Right(environment.spawn_task(async move { active.segments.get_segment(&header).await }))
}

/// Reads the segments of every tail, oldest first, up to half of the cache.
pub async fn prefetch_tails(active: Arc<ActiveSequencer>) {
    let headers: BTreeMap<_, _> = {
        let tails = &active.appender.lock().state.tails;
        let headers = tails.iter().flat_map(|tail| tail.iterate_headers(Txid::ZERO));
        let is_old = |header: &&Arc<SegmentHeader>| header.position.epoch < active.term.epoch;
        headers.filter(is_old).map(|header| (header.position, header.clone())).collect()
    };
    let (mut reads, mut size_bytes) = (Vec::new(), 0);
    for header in headers.into_values() {
        size_bytes += header.get_segment_size();
        reads.extend((size_bytes <= active.process.config.cache_size_bytes / 2).then_some(header));
    }
    // A subscription that needs a segment reports its failure.
    let read = |header| read_segment(&active, header).map(drop);
    stream::iter(reads).for_each_concurrent(CONCURRENT_SEGMENT_READS, read).await;
}

impl Subscription<'_> {
    async fn send_updates(mut self) -> io::Result<()> {
        let mut sent_manifest_name = None;
        while let Some(Update { old_headers, segments, cut_txid, head }) = self.collect_update() {
            let watermark = self.state.watermark;
            if self.sent_txid.is_none_or(|txid| txid < watermark) {
                self.sender.send(&ShardMessage::Reset(self.state.clone(), head.floor_txid));
                self.marked_txid = watermark;
            }
            if !old_headers.is_empty() {
                Box::pin(self.send_old_segments(old_headers, head)).await?;
            }
            for segment in segments {
                self.send_slice(&segment.await, head).await;
            }
            self.send_mark(cut_txid, head);
            self.sent_txid = self.sent_txid.max(Some(cut_txid));
            if sent_manifest_name != self.state.manifest_name {
                self.sender.send(&ShardMessage::State(self.state.clone(), head.floor_txid));
                sent_manifest_name.clone_from(&self.state.manifest_name);
            }
            self.pacer.finish_burst().await;
            self.sender.wait_until_drained(MAX_QUEUED_SLICE_BYTES).await;
            self.pacer.wait_for_next_update(self.active.get_message_interval()).await;
            self.feed.changed().await.map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Returns `None` once the shard is split.
    fn collect_update(&mut self) -> Option<Update> {
        let mut appender = None;
        let mut feed = self.feed.borrow_and_update();
        if self.sent_txid < Some(feed.start_txid) {
            drop(feed);
            appender = Some(self.active.appender.lock());
            feed = self.feed.borrow_and_update();
        }
        if !Arc::ptr_eq(&self.control, &feed.control) {
            self.control = feed.control.clone();
            self.state.clone_from(self.control.find_shard(self.state.id)?);
        }
        let after_txid = self.sent_txid.unwrap_or_default().max(self.state.watermark);
        let tail = appender.as_ref().and_then(|appender| appender.state.find_shard(self.state.id));
        let old_headers = tail.into_iter().flat_map(|(_, tail)| tail.iterate_headers(after_txid));
        let is_old = |header: &&Arc<SegmentHeader>| header.get_link().last_txid <= feed.start_txid;
        let first_index =
            feed.segments.partition_point(|(header, _)| header.get_link().last_txid <= after_txid);
        let segments = feed.segments.range(first_index..);
        let segments =
            segments.filter(|(header, _)| !header.find_slice(self.state.range).is_empty());
        let old_headers: Vec<_> = old_headers.take_while(is_old).cloned().collect();
        let headers = old_headers.iter().chain(segments.clone().map(|(header, _)| header));
        let size_bytes = headers.map(|header| header.find_slice(self.state.range).len()).sum();
        self.pacer.start_update(size_bytes, self.active.feed.receiver_count());
        Some(Update {
            old_headers,
            segments: segments.map(|(_, segment)| segment.clone()).collect(),
            cut_txid: feed.cut_txid,
            head: feed.head,
        })
    }

    async fn send_old_segments(
        &mut self,
        headers: Vec<Arc<SegmentHeader>>,
        head: Head,
    ) -> io::Result<()> {
        let active = self.active;
        let reads = headers.into_iter().map(|header| read_segment(active, header));
        let mut segments = stream::iter(reads).buffered(CONCURRENT_SEGMENT_READS);
        while let Some(segment) = segments.next().await {
            match segment {
                Ok(segment) => self.send_slice(&segment, head).await,
                Err(error) => return Err(self.report_read_error(error).await),
            }
        }
        Ok(())
    }

    /// Tells the node of a lost segment, unless the index has replaced it or the epoch has ended.
    async fn report_read_error(&self, error: BucketError) -> io::Error {
        tracing::warn!(%error, "cannot read the tail");
        if matches!(error, BucketError::NotFound(_) | BucketError::Corrupt { .. }) {
            self.active.term.confirm_leadership().await;
            let control = self.feed.borrow().control.clone();
            let state = control.find_shard(self.state.id);
            if state.is_some_and(|state| state.watermark == self.state.watermark) {
                self.sender.send(&ShardMessage::Unreadable(error.get_public_message()));
                self.active.process.environment.sleep(UNREADABLE_RETRY_DELAY).await;
            }
        }
        io::Error::other(error)
    }

    async fn send_slice(&mut self, segment: &Segment, head: Head) {
        // Reads wait for marks, so a mark goes ahead of the slices that it does not cover.
        self.send_mark(segment.header.previous.last_txid, head);
        let slice = segment.get_slice(self.state.range);
        self.pacer.reserve_bytes(slice.len()).await;
        self.sender.send_with_payload(&ShardMessage::Slice, slice);
        self.sender.wait_until_drained(MAX_QUEUED_SLICE_BYTES).await;
    }

    /// Marks what is committed of the slices up to `complete_txid`, which have all been sent.
    fn send_mark(&mut self, complete_txid: Txid, head: Head) {
        let txid = complete_txid.min(head.committed_txid);
        if txid > self.marked_txid {
            self.sender.send(&ShardMessage::Commit { txid, sent_txid: complete_txid });
            self.marked_txid = txid;
        }
    }
}
