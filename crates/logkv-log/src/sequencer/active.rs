//! The driver of the [`Appender`]: it uploads segments, publishes commits and sends replies.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_protocol::{Timestamp, Txid};
use logkv_runtime::Instant;
use logkv_storage::CreateOutcome;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, broadcast, watch};

use super::Process;
use super::appender::{Appender, Now, Write};
use super::clock::CommitClock;
use super::cluster::Cluster;
use super::term::Term;
use super::times::ChunkCache;
use crate::format::{Position, SEAL, Segment};
use crate::reader::SegmentCache;
use crate::state::{ControlRecord, LogState};
use crate::wire::{Head, Sender, WriteReply};

/// A sequencer that cannot commit a segment for this long lets another take over.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(8);
/// Slices wait at most this long to be sent together, which is far less than their upload takes.
const FEED_INTERVAL: Duration = Duration::from_millis(25);
const MAX_QUEUED_STANDBY_HEADERS: usize = 1024;

/// The connection that a write came from, and the write's ID on it.
pub(super) type Waiter = (Arc<Sender<Vec<WriteReply>>>, u64);

/// The committed state that is readable without the appender's lock.
#[derive(Clone, Debug, Default)]
pub(super) struct CommittedHead {
    pub end: Position,
    pub head: Head,
    pub commit_time: Timestamp,
}

pub(super) struct ActiveSequencer {
    pub process: Arc<Process>,
    pub term: Arc<Term>,
    /// Lock order: `appender`, then `cluster`.
    pub appender: Mutex<Appender<Waiter>>,
    pub cluster: Mutex<Cluster>,
    pub clock: Mutex<CommitClock>,
    /// Invariant: advances before any acknowledgement or commit mark is sent.
    pub head: watch::Sender<CommittedHead>,
    /// Changes when subscriptions have something to send; the value is when it last did.
    pub feed_signal: watch::Sender<Instant>,
    pub committed_headers: broadcast::Sender<Bytes>,
    pub segments: SegmentCache,
    pub time_chunks: ChunkCache,
    deadline_changed: Notify,
}

impl ActiveSequencer {
    pub fn new(
        process: Arc<Process>,
        term: Arc<Term>,
        state: LogState,
        clock: CommitClock,
    ) -> Arc<Self> {
        let config = process.config.clone();
        Arc::new(Self {
            segments: SegmentCache::new(process.reader.clone(), config.cache_size_bytes),
            cluster: Mutex::new(Cluster::new(
                &process,
                term.epoch,
                state.committed.control.clone(),
            )),
            appender: Mutex::new(Appender::new(config, process.store_id, term.epoch, state)),
            clock: Mutex::new(clock),
            head: watch::Sender::default(),
            feed_signal: watch::Sender::default(),
            committed_headers: broadcast::Sender::new(MAX_QUEUED_STANDBY_HEADERS),
            time_chunks: ChunkCache::default(),
            deadline_changed: Notify::new(),
            process,
            term,
        })
    }

    pub fn get_now(&self) -> Now {
        let instant = self.process.environment.get_instant();
        Now {
            instant,
            time: self
                .clock
                .lock()
                .get_time(instant, self.process.environment.get_wall_time().into()),
        }
    }

    /// Runs `future` until it completes or the term ends.
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        let end = self.term.end.clone();
        self.process.environment.spawn(async move {
            end.run_until_cancelled(future).await;
        });
    }

    pub fn submit_writes(self: &Arc<Self>, writes: Vec<Write<Waiter>>) {
        self.update_appender(|appender, now| {
            for write in writes {
                appender.submit_write(write, now);
                self.start_due_upload(appender, now);
            }
        });
    }

    /// Adds `record` to the log, or says why it is invalid. It does not wait for the commit.
    pub fn propose_record(self: &Arc<Self>, record: ControlRecord) -> Result<(), String> {
        self.update_appender(|appender, _| appender.propose_record(record))
    }

    /// Waits until every write and record that was accepted before this call is committed.
    pub async fn wait_until_accepted_is_committed(&self) {
        let end = self.appender.lock().get_accepted_end();
        drop(self.head.subscribe().wait_for(|head| head.end >= end).await);
    }

    /// Cuts segments by age, releases delayed writes, and detects an upload that does not finish.
    pub async fn run_timer(self: Arc<Self>) {
        let environment = &self.process.environment;
        loop {
            let (deadline, oldest_upload, now) = self.update_appender(|appender, now| {
                while appender.release_delayed_write(now) {
                    self.start_due_upload(appender, now);
                }
                self.start_due_upload(appender, now);
                (appender.get_deadline(), appender.get_oldest_upload_instant(), now.instant)
            });
            if oldest_upload.is_some_and(|instant| now - instant > COMMIT_TIMEOUT) {
                return self.term.end_with("a segment upload does not finish");
            }
            let deadline = deadline.unwrap_or(now + Duration::from_secs(1));
            environment.timeout_at(deadline, self.deadline_changed.notified()).await.ok();
        }
    }

    /// Calls `update`, then performs what it caused.
    pub fn update_appender<T>(
        self: &Arc<Self>,
        update: impl FnOnce(&mut Appender<Waiter>, Now) -> T,
    ) -> T {
        let mut appender = self.appender.lock();
        let (now, previous_deadline) = (self.get_now(), appender.get_deadline());
        let output = update(&mut appender, now);
        self.start_due_upload(&mut appender, now);
        if appender
            .get_deadline()
            .is_some_and(|deadline| previous_deadline.is_none_or(|previous| deadline < previous))
        {
            self.deadline_changed.notify_one();
        }
        send_replies(appender);
        output
    }

    fn start_due_upload(self: &Arc<Self>, appender: &mut Appender<Waiter>, now: Now) {
        let Some(segment) = appender.cut_segment(now) else { return };
        self.segments.insert_segment(segment.clone());
        self.spawn(self.clone().upload_segment(segment));
        if now.instant - *self.feed_signal.borrow() >= FEED_INTERVAL {
            self.feed_signal.send_replace(now.instant);
        }
    }

    async fn upload_segment(self: Arc<Self>, Segment { header, bytes }: Segment) {
        let name = header.position.get_object_name();
        metrics::counter!("logkv_log_bytes_total").increment(bytes.len() as u64);
        match self.process.bucket.create_until_resolved(&name, bytes).await {
            CreateOutcome::Created => self.update_appender(|appender, now| {
                appender.mark_durable(header.position);
                let segments = appender.commit_segments();
                if !segments.is_empty() {
                    self.publish_commit(appender, &segments, now);
                }
            }),
            CreateOutcome::Occupied(bytes) if bytes == SEAL => {
                self.term.end_with("a successor has sealed the epoch")
            }
            CreateOutcome::Occupied(_) => {
                self.term.end_with(&format!("{name} holds another writer's bytes"))
            }
        }
    }

    fn publish_commit(&self, appender: &Appender<Waiter>, segments: &[Segment], now: Now) {
        let committed = &appender.state.committed;
        let head = Head {
            committed_txid: committed.head.last_txid,
            floor_txid: committed.control.get_floor().last_txid,
        };
        let records = || segments.iter().flat_map(|segment| &segment.header.control_records);
        if records().next().is_some() {
            // Nodes get new settings before the head moves, and so before any later barrier reply.
            self.cluster.lock().apply_control_state(&committed.control, records());
            let oldest = appender
                .state
                .tails
                .iter()
                .filter_map(|tail| tail.iterate_headers(Txid::ZERO).next());
            self.segments
                .trim(oldest.map(|header| header.position).min().unwrap_or(committed.head.end));
        }
        self.head.send_replace(CommittedHead {
            end: committed.head.end,
            head,
            commit_time: committed.head.commit_time,
        });
        self.feed_signal.send_replace(now.instant);
        for segment in segments {
            // It fails only when there is no standby.
            drop(self.committed_headers.send(segment.copy_header_bytes()));
        }
    }
}

/// Releases the lock, then sends each connection's replies in one message.
fn send_replies(mut appender: MutexGuard<'_, Appender<Waiter>>) {
    let replies = std::mem::take(&mut appender.replies);
    drop(appender);
    let mut messages: Vec<(Arc<Sender<_>>, Vec<WriteReply>)> = Vec::new();
    let mut indexes = logkv_runtime::HashMap::default();
    for ((sender, id), outcome) in replies {
        let index = *indexes.entry(Arc::as_ptr(&sender)).or_insert_with(|| {
            messages.push((sender, Vec::new()));
            messages.len() - 1
        });
        messages[index].1.push((id, outcome));
    }
    messages.iter().for_each(|(sender, replies)| sender.send(replies));
}
