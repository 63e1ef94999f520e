//! The driver of the [`Appender`]: it uploads segments, publishes commits and sends replies.
//!
//! One task feeds the appender, so its lock is hardly contended. Connections verify writes before they
//! queue them, and upload tasks copy them, both in parallel with that task.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use logkv_protocol::{Timestamp, Txid};
use logkv_runtime::Instant;
use logkv_storage::CreateOutcome;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, broadcast, mpsc, watch};

use super::Process;
use super::commit::appender::{Appender, Now, Upload, Write};
use super::commit::request_loader::run_request_loader;
use super::commit::uploads::UploadQueue;
use super::leadership::term::Term;
use super::placement::cluster::Cluster;
use super::replication::head::{CommittedHead, HeadPublisher};
use super::replication::pacing::FeedBudget;
use super::replication::recent_segments::{RecentSegment, RecentSegments};
use super::retention::clock::CommitClock;
use super::retention::clock_readings::propose_clock_record;
use super::retention::times::ChunkCache;
use crate::format::{SEAL, Segment, SegmentHeader, SegmentPlan};
use crate::reader::SegmentCache;
use crate::state::{ControlRecord, LogState};
use crate::wire::{Sender, WriteOutcome, WriteReply};

/// A sequencer that has uploads and commits none for this long lets another take over.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(8);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUEUED_STANDBY_HEADERS: usize = 1024;
/// Beyond this, TCP holds the nodes back.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// Bounds how long the appender's lock is held, and so how long a commit waits.
const MAX_WRITES_PER_TURN: usize = 4096;

/// The ID of the connection that a write came from, and the write's ID on it.
pub(super) type Waiter = (u64, u64);

/// The writes of one message, and its capacity in the queue.
type WriteMessage = (Vec<Write<Waiter>>, OwnedSemaphorePermit);

pub(super) struct ActiveSequencer {
    pub process: Arc<Process>,
    pub term: Arc<Term>,
    /// The last txid of the earlier epochs.
    pub start_txid: Txid,
    /// Lock order: `appender`, then `cluster` or `feed`.
    pub appender: Mutex<Appender<Waiter>>,
    pub cluster: Mutex<Cluster>,
    pub clock: Mutex<CommitClock>,
    /// A copy of [`Appender::min_commit_time`] that is readable without the appender's lock.
    min_commit_time_us: AtomicU64,
    pub head: HeadPublisher,
    pub feed: watch::Sender<RecentSegments>,
    pub feed_budget: FeedBudget,
    pub committed_headers: broadcast::Sender<Bytes>,
    pub segments: SegmentCache,
    pub time_chunks: ChunkCache,
    /// See [`crate::format::SummarizedTransaction::new`].
    pub name_seed: u64,
    writes: mpsc::UnboundedSender<WriteMessage>,
    queue_capacity: Arc<Semaphore>,
    /// By connection ID.
    pub writers: Mutex<BTreeMap<u64, Sender<Vec<WriteReply>>>>,
    /// Each with the start of its upload.
    finished_uploads: Mutex<Vec<(Arc<SegmentHeader>, Instant)>>,
    /// Wakes [`Self::run_appender`].
    signal: Notify,
}

impl ActiveSequencer {
    /// Starts appending to `state`, until the term ends.
    pub fn start(
        process: Arc<Process>,
        term: Arc<Term>,
        state: LogState,
        clock: CommitClock,
    ) -> Arc<Self> {
        let (config, (writes, queue)) = (process.config.clone(), mpsc::unbounded_channel());
        let cluster = Cluster::new(&process, term.epoch, state.committed.control.clone());
        let secret = process.environment.get_random_u128();
        let active = Arc::new(Self {
            start_txid: state.committed.head.last_txid,
            feed_budget: FeedBudget::default(),
            head: HeadPublisher::new(
                config.clone(),
                cluster.node_count.clone(),
                CommittedHead::new(&state),
            ),
            segments: SegmentCache::new(process.reader.clone(), config.cache_size_bytes),
            cluster: Mutex::new(cluster),
            min_commit_time_us: state.committed.head.commit_time.0.into(),
            feed: watch::Sender::new(RecentSegments::new(&state)),
            appender: Mutex::new(Appender::new(
                config,
                process.store_id,
                term.epoch,
                state,
                secret,
            )),
            clock: Mutex::new(clock),
            committed_headers: broadcast::Sender::new(MAX_QUEUED_STANDBY_HEADERS),
            time_chunks: ChunkCache::default(),
            name_seed: process.environment.get_random_u64(),
            writes,
            queue_capacity: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            writers: Mutex::default(),
            finished_uploads: Mutex::default(),
            signal: Notify::new(),
            process,
            term,
        });
        propose_clock_record(&mut active.appender.lock(), &mut active.clock.lock());
        active.spawn(active.clone().run_appender(queue));
        active.spawn(run_request_loader(active.clone()));
        active
    }

    pub fn get_now(&self) -> Now {
        let environment = &self.process.environment;
        let (instant, wall_time) = (environment.get_instant(), environment.get_wall_time().into());
        Now { instant, time: self.clock.lock().get_time(instant, wall_time) }
    }

    /// Returns the time that request IDs are checked against. It is ahead of [`Self::get_now`] after
    /// the bucket's clock has stepped back, because commit times never decrease.
    pub fn get_store_time(&self) -> Timestamp {
        self.get_now().time.max(Timestamp(self.min_commit_time_us.load(Ordering::Relaxed)))
    }

    /// Runs `future` until it completes or the term ends.
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        let end = self.term.end.clone();
        self.process.environment.spawn(async move {
            end.run_until_cancelled(future).await;
        });
    }

    /// Queues the writes of a message of `size_bytes`, once there is capacity.
    pub async fn submit_writes(&self, writes: Vec<Write<Waiter>>, size_bytes: usize) {
        let capacity =
            self.queue_capacity.clone().acquire_many_owned(size_bytes.min(MAX_QUEUED_BYTES) as u32);
        // It fails only when the term has ended, which closes the connection.
        drop(self.writes.send((writes, capacity.await.expect("the semaphore is never closed"))));
    }

    /// Calls `update`, which may make a segment due.
    pub fn update_appender<T>(&self, update: impl FnOnce(&mut Appender<Waiter>) -> T) -> T {
        let output = update(&mut self.appender.lock());
        self.signal.notify_one();
        output
    }

    /// Adds `record` to the log, or says why it is invalid. It does not wait for the commit.
    pub fn propose_record(&self, record: ControlRecord) -> Result<(), String> {
        self.update_appender(|appender| appender.propose_record(record))
    }

    /// Waits until every write and record that was accepted before this call is committed.
    pub fn wait_until_accepted_is_committed(&self) -> impl Future<Output = ()> + use<> {
        let (end, mut head) = (self.appender.lock().get_accepted_end(), self.head.subscribe());
        async move { drop(head.wait_for(|head| head.end >= end).await) }
    }

    /// Sends the replies that were held until the term became active.
    pub fn release_replies(&self) {
        self.signal.notify_one();
    }

    async fn run_appender(self: Arc<Self>, mut queue: mpsc::UnboundedReceiver<WriteMessage>) {
        let environment = &self.process.environment;
        let mut uploads = UploadQueue::new();
        let mut timer_deadline = environment.get_instant();
        let mut timer = environment.sleep_until(timer_deadline);
        loop {
            let mut messages = tokio::select! {
                biased;
                Some(message) = queue.recv() => vec![message],
                () = self.signal.notified() => Vec::new(),
                () = self.head.wait_for_due_commit() => Vec::new(),
                () = &mut timer => {
                    timer_deadline = environment.get_instant() + IDLE_INTERVAL;
                    timer = environment.sleep_until(timer_deadline);
                    Vec::new()
                }
            };
            let mut write_count = 0;
            while write_count < MAX_WRITES_PER_TURN
                && let Ok(message) = queue.try_recv()
            {
                write_count += message.0.len();
                messages.push(message);
            }
            let is_active = self.term.is_active();
            let (deadline, replies) = {
                let mut appender = self.appender.lock();
                let now = self.get_now();
                let commit_deadline = self.commit_segments(&mut appender, &mut uploads, now);
                self.accept_writes(&mut appender, &mut uploads, messages, now);
                let feed_deadline = self.notify_feed(now.instant);
                self.min_commit_time_us.store(appender.min_commit_time.0, Ordering::Relaxed);
                let replies = is_active.then(|| std::mem::take(&mut appender.replies));
                let deadlines = [appender.get_deadline(), commit_deadline, feed_deadline];
                (deadlines.into_iter().flatten().min(), replies.unwrap_or_default())
            };
            self.send_replies(replies);
            if let Some(deadline) = deadline.filter(|deadline| *deadline < timer_deadline) {
                (timer_deadline, timer) = (deadline, environment.sleep_until(deadline));
            }
            if !queue.is_empty() {
                // The task that was woken last runs on this thread, and no other thread can take it.
                tokio::task::yield_now().await;
            }
        }
    }

    /// Commits what is durable, or returns the end of the read horizon that this must wait for.
    fn commit_segments(
        &self,
        appender: &mut Appender<Waiter>,
        uploads: &mut UploadQueue<SegmentPlan>,
        now: Now,
    ) -> Option<Instant> {
        let finished_uploads = std::mem::take(&mut *self.finished_uploads.lock());
        for (header, start) in finished_uploads {
            uploads.finish_upload(header.get_segment_size(), start, now.instant);
            appender.mark_durable(header.position);
        }
        if !appender.can_commit() {
            return None;
        }
        if let Err(horizon_end) = self.head.try_start_commit(now.instant) {
            return Some(horizon_end);
        }
        let committed = appender.commit_segments(now.instant);
        self.publish_commit(&appender.state, committed, now);
        None
    }

    /// Tells the subscriptions of the new segments, or returns when that is due.
    fn notify_feed(&self, now: Instant) -> Option<Instant> {
        let deadline =
            self.feed.borrow().get_notification_deadline(self.head.get_message_interval())?;
        if now < deadline {
            return Some(deadline);
        }
        self.feed.send_modify(|feed| feed.record_notification(now));
        None
    }

    /// Accepts `messages` and the delayed writes that are due, and cuts segments.
    fn accept_writes(
        self: &Arc<Self>,
        appender: &mut Appender<Waiter>,
        uploads: &mut UploadQueue<SegmentPlan>,
        messages: Vec<WriteMessage>,
        now: Now,
    ) {
        while appender.release_delayed_write(now) {
            self.start_due_uploads(appender, uploads, now);
        }
        for write in messages.into_iter().flat_map(|(writes, _)| writes) {
            appender.submit_write(write, now);
            self.start_due_uploads(appender, uploads, now);
        }
        self.start_due_uploads(appender, uploads, now);
        if appender.get_stall_start().is_some_and(|start| now.instant - start > COMMIT_TIMEOUT) {
            self.term.end_with("a segment upload does not finish");
        }
    }

    fn start_due_uploads(
        self: &Arc<Self>,
        appender: &mut Appender<Waiter>,
        uploads: &mut UploadQueue<SegmentPlan>,
        now: Now,
    ) {
        if let Some(plan) = appender.cut_segment(now) {
            let size_bytes = plan.header.get_segment_size();
            uploads.push_segment(plan, size_bytes);
        }
        // The feed gets a segment when its upload starts, so it cannot outrun the uploads on the link.
        while let Some(plan) = uploads.start_upload() {
            let (header, sources) = (plan.header.clone(), plan.list_sources());
            let segment = async { plan.assemble_segment() }.boxed().shared();
            self.spawn(self.clone().upload_segment(segment.clone(), now.instant));
            self.feed.send_if_modified(|feed| {
                feed.add_segment(RecentSegment { header, sources, segment });
                false
            });
        }
    }

    async fn upload_segment(
        self: Arc<Self>,
        segment: impl Future<Output = Segment>,
        start: Instant,
    ) {
        let segment = segment.await;
        self.segments.insert_segment(segment.clone());
        let Segment { header, bytes } = segment;
        let name = header.position.get_object_name();
        metrics::counter!("logkv_log_bytes_total").increment(bytes.len() as u64);
        let bucket = self.process.bucket.with_eager_hedging(self.process.config.is_hedging_eager);
        let upload = bucket.create_until_resolved(&name, bytes);
        match futures::join!(upload, self.term.continuity.confirm_log()).0 {
            CreateOutcome::Created => {
                self.finished_uploads.lock().push((header, start));
                self.signal.notify_one();
            }
            CreateOutcome::Occupied(bytes) if bytes == SEAL => {
                self.term.end_with("a successor has sealed the epoch")
            }
            CreateOutcome::Occupied(_) => {
                self.term.end_with(&format!("{name} holds another writer's bytes"))
            }
        }
    }

    fn publish_commit(&self, state: &LogState, uploads: Vec<Upload>, now: Now) {
        let (link, control) = (state.committed.head, &state.committed.control);
        let records = || uploads.iter().flat_map(|upload| &upload.header.control_records);
        let has_records = records().next().is_some();
        if has_records {
            // Nodes get new settings before the head moves, and so before any later barrier reply.
            self.cluster.lock().apply_control_state(control, records());
            let oldest =
                state.tails.iter().filter_map(|tail| tail.iterate_headers(Txid::ZERO).next());
            self.segments
                .evict_below(oldest.map(|header| header.position).min().unwrap_or(link.end));
        }
        self.head.publish_commit(CommittedHead::new(state), now.instant);
        self.feed.send_modify(|feed| feed.record_commit(state, has_records, now.instant));
        metrics::counter!("logkv_log_segments_total").increment(uploads.len() as u64);
        let durations = metrics::histogram!("logkv_log_commit_duration_seconds");
        for upload in uploads {
            durations.record(now.instant - upload.cut_instant);
            // It fails only when there is no standby.
            drop(self.committed_headers.send(upload.header_bytes));
        }
    }

    /// Sends each connection's replies in one message.
    fn send_replies(&self, replies: Vec<(Waiter, WriteOutcome)>) {
        if replies.is_empty() {
            return;
        }
        let mut messages = BTreeMap::<u64, Vec<WriteReply>>::new();
        let (mut replies, mut refused_count) = (replies.into_iter().peekable(), 0);
        while let Some(&((connection_id, _), _)) = replies.peek() {
            let message = messages.entry(connection_id).or_default();
            while let Some(((_, id), outcome)) =
                replies.next_if(|((other, _), _)| *other == connection_id)
            {
                refused_count += u64::from(matches!(outcome, WriteOutcome::Failed(_)));
                message.push((id, outcome));
            }
        }
        if refused_count > 0 {
            metrics::counter!("logkv_log_refused_writes_total").increment(refused_count);
        }
        for (connection_id, message) in messages {
            let Some(sender) = self.writers.lock().get(&connection_id).cloned() else { continue };
            sender.send(&message);
        }
    }
}
