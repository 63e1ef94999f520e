//! The driver of the [`Appender`]: it uploads segments, publishes commits and sends replies.
//!
//! One task feeds the appender, so its lock is hardly contended. Connections verify writes before they
//! queue them, and upload tasks copy them, both in parallel with that task.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use logkv_log::admin_event::{AdminChange, Operator};
use logkv_log::format::{Position, SEAL, Segment, SegmentPlan};
use logkv_log::reserve::can_free_space;
use logkv_log::state::{ControlRecord, ControlState, LogState};
use logkv_protocol::Txid;
use logkv_runtime::Instant;
use logkv_storage::BucketClient;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::appender::{Appender, Now, Upload};
use super::feed_credit::FeedCredit;
use super::head::CommittedHead;
use super::log::{ActiveLog, EpochStart};
use super::recent_segments::RecentSegment;
use super::request_loader::run_request_loader;
use super::tail_reads::list_recent_headers;
use super::upload_forecast::{UploadForecast, UploadSamples, UploadTime};
use super::uploads::UploadQueue;
use super::writers::{Waiter, WriteMessage};
use crate::fast_log::MAX_UNCOMMITTED_BYTES;
use crate::leadership::term::Term;
use crate::process::Process;

/// A sequencer that has uploads and commits none for this long lets another take over. The time restarts
/// while the oldest segment is being sent, for at most [`MAX_UPLOAD_TIME_PER_BYTE`].
const COMMIT_TIMEOUT: Duration = Duration::from_secs(8);
/// 1 Mbit/s.
const MAX_UPLOAD_TIME_PER_BYTE: Duration = Duration::from_micros(8);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds how long the appender's lock is held, and so how long a commit waits.
const MAX_WRITES_PER_TURN: usize = 4096;

/// Receives the committed control state and the records that changed it. It is called before the head
/// moves, so nodes get new settings before any later barrier reply.
pub type ControlObserver = Box<dyn Fn(&ControlState, &[&ControlRecord]) + Send>;

enum UploadEvent {
    /// The upload no longer occupies the link.
    Stored { size_bytes: usize },
    /// The segment may commit.
    Confirmed(Position),
}

/// Each with the start of its upload.
type UploadEvents = Mutex<Vec<(UploadEvent, Instant)>>;

/// Starts appending at `start`, until the term ends. The first segment has `events`.
pub fn start_log(
    process: &Arc<Process>,
    term: &Arc<Term>,
    start: EpochStart,
    events: Vec<(Operator, AdminChange)>,
    control_observer: ControlObserver,
) -> Arc<ActiveLog> {
    let (writes, queue) = mpsc::unbounded_channel();
    let recent_headers = list_recent_headers(&start.state);
    let log = Arc::new(ActiveLog::new(process, term, start, writes));
    let driver = AppenderDriver {
        log: log.clone(),
        control_observer,
        uploads: UploadQueue::new(),
        upload_samples: UploadSamples::default(),
        upload_time: None,
        link_limit_bytes: 0,
        feed_credit: FeedCredit::default(),
        upload_events: Arc::default(),
    };
    let (start_instant, environment) =
        (append_first_events(&log, events), process.environment.clone());
    term.spawn(async move {
        if start_instant > environment.get_instant() {
            environment.sleep_until(start_instant).await;
        }
        driver.run_appender(queue).await
    });
    term.spawn(run_request_loader(log.clone()));
    term.spawn(check_continuity(log.clone()));
    term.spawn(end_term_in_full_bucket(log.clone()));
    for header in recent_headers {
        let log = log.clone();
        // After an error, a subscription that needs the segment reads it again.
        term.spawn(async move { drop(log.segments.get_segment(&header).await) });
    }
    log
}

/// Adds `events` to the first segment. Returns when their txids are due, before which it must not be cut.
fn append_first_events(log: &Arc<ActiveLog>, events: Vec<(Operator, AdminChange)>) -> Instant {
    let (mut now, mut appender) = (log.get_now(), log.appender.lock());
    for (operator, change) in events {
        now.instant = now.instant.max(appender.get_txid_instant(1, now.instant));
        if appender.get_txid_instant(1, now.instant) <= now.instant {
            appender.append_event(operator, change, now);
        } else {
            // An earlier event has taken the last txid before a gap, which only the next segment can record.
            let owner = log.clone();
            log.term.spawn(async move { owner.propose_event(Some(operator), Some(change)).await });
        }
    }
    now.instant
}

/// Ends the term if the bucket has lost the end of the log.
async fn check_continuity(log: Arc<ActiveLog>) {
    let error = log.term.continuity.run_checks(&log.process, || log.get_stored_end()).await;
    log.term.end_with_error(&error);
}

fn is_stalled(appender: &Appender<Waiter>, bucket: &BucketClient, now: Instant) -> bool {
    appender.get_stall().is_some_and(|(start, size_bytes)| {
        let max_end = start + MAX_UPLOAD_TIME_PER_BYTE * size_bytes as u32;
        now > bucket.get_upload_progress_instant().clamp(start, max_end) + COMMIT_TIMEOUT
    })
}

/// Ends a term whose segment does not fit in the bucket, so that a successor can commit control records.
/// Where no successor could start, the term continues, because latest reads need a sequencer.
async fn end_term_in_full_bucket(log: Arc<ActiveLog>) {
    let (environment, bucket) = (&log.process.environment, &log.process.bucket);
    let is_blocked = || {
        bucket.get_bucket().is_full()
            && is_stalled(&log.appender.lock(), bucket, environment.get_instant())
    };
    while !(is_blocked() && can_free_space(bucket).await && is_blocked()) {
        environment.sleep(IDLE_INTERVAL).await;
    }
    log.term.end_with("a segment does not fit in the bucket");
}

struct AppenderDriver {
    log: Arc<ActiveLog>,
    control_observer: ControlObserver,
    uploads: UploadQueue<SegmentPlan>,
    upload_samples: UploadSamples,
    upload_time: Option<UploadTime>,
    /// [`BucketClient::get_upload_limit`] at the start of the turn, or the fast log's constant.
    link_limit_bytes: u64,
    feed_credit: FeedCredit,
    upload_events: Arc<UploadEvents>,
}

impl AppenderDriver {
    async fn run_appender(mut self, mut queue: mpsc::UnboundedReceiver<WriteMessage>) {
        let log = self.log.clone();
        let environment = &log.process.environment;
        let mut timer_deadline = environment.get_instant();
        let mut timer = environment.sleep_until(timer_deadline);
        loop {
            let mut messages = tokio::select! {
                biased;
                Some(message) = queue.recv() => vec![message],
                () = log.signal.notified() => Vec::new(),
                () = log.head.wait_for_due_commit() => Vec::new(),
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
            let is_active = log.term.is_active();
            let (deadline, is_commit_pending, replies, has_backlog) = {
                let mut appender = log.appender.lock();
                let now = log.get_now();
                let commit_deadline = self.commit_segments(&mut appender, now);
                appender.is_bucket_full = log.process.bucket.get_bucket().is_full();
                self.accept_writes(&mut appender, messages, now);
                self.publish_forecast(&appender);
                let feed_deadline = self.notify_feed(now.instant);
                log.min_commit_time_us.store(appender.min_commit_time.0, Ordering::Relaxed);
                let replies = is_active.then(|| std::mem::take(&mut appender.replies));
                let credit_deadline = self.feed_credit.get_deadline();
                let deadlines =
                    [appender.get_deadline(), commit_deadline, feed_deadline, credit_deadline];
                (
                    deadlines.into_iter().flatten().min(),
                    commit_deadline.is_some(),
                    replies.unwrap_or_default(),
                    appender.can_release_waiting_write(),
                )
            };
            log.writes.send_replies(replies);
            if let Some(deadline) = deadline.filter(|deadline| *deadline < timer_deadline) {
                // A millisecond matters to a fast write, and to the reads that wait for a commit.
                timer = match log.fast_log.is_some() || is_commit_pending {
                    true => environment.sleep_precisely_until(deadline),
                    false => environment.sleep_until(deadline),
                };
                timer_deadline = deadline;
            }
            if !queue.is_empty() || has_backlog {
                // The task that was woken last runs on this thread, and no other thread can take it.
                tokio::task::yield_now().await;
            }
        }
    }

    /// Commits what is durable, or returns the end of the read horizon that this must wait for.
    fn commit_segments(&mut self, appender: &mut Appender<Waiter>, now: Now) -> Option<Instant> {
        let upload_events = std::mem::take(&mut *self.upload_events.lock());
        for (event, start) in upload_events {
            match event {
                UploadEvent::Stored { size_bytes } => {
                    self.uploads.finish_upload(size_bytes, start, now.instant)
                }
                UploadEvent::Confirmed(position) => {
                    self.upload_time = Some(self.upload_samples.record_upload(now.instant - start));
                    appender.mark_durable(position);
                }
            }
        }
        if !appender.can_commit() {
            return None;
        }
        if let Err(horizon_end) = self.log.head.try_start_commit(now.instant) {
            return Some(horizon_end);
        }
        let committed = appender.commit_segments(now.instant);
        // The renewals that waited for this commit must not see its segment as overdue.
        self.publish_forecast(appender);
        self.publish_commit(&appender.state, committed, now);
        self.log.term.update_bucket_faults(|faults| {
            (faults.may_be_full, faults.is_upload_stalled) = (appender.is_bucket_full, false);
        });
        None
    }

    fn publish_forecast(&self, appender: &Appender<Waiter>) {
        let (upload_time, oldest_cut) = (self.upload_time, appender.get_oldest_cut());
        self.log.head.set_forecast(UploadForecast { upload_time, oldest_cut });
    }

    /// Tells the subscriptions of the new segments, or returns when that is due.
    fn notify_feed(&self, now: Instant) -> Option<Instant> {
        let deadline = self.log.recent_segments.borrow().get_notification_deadline()?;
        if now < deadline {
            return Some(deadline);
        }
        self.log.recent_segments.send_modify(|feed| feed.record_notification(now));
        None
    }

    /// Accepts `messages`, the delayed writes that are due and the waiting ones that fit, and cuts segments.
    fn accept_writes(
        &mut self,
        appender: &mut Appender<Waiter>,
        messages: Vec<WriteMessage>,
        now: Now,
    ) {
        appender.intervals = self.log.head.get_write_intervals();
        self.link_limit_bytes = self.log.process.bucket.get_upload_limit();
        if self.log.fast_log.is_some() {
            appender.intervals = self.log.process.config.get_fast_write_intervals();
            self.link_limit_bytes = MAX_UNCOMMITTED_BYTES;
        }
        self.update_feed_credit(now.instant);
        appender.is_window_full = self.is_window_full();
        // The appender's deadline starts another turn for the rest.
        for _ in 0..2 * MAX_WRITES_PER_TURN {
            if !appender.release_delayed_write(now) {
                break;
            }
            self.start_due_uploads(appender, now);
        }
        for write in messages.into_iter().flat_map(|(writes, _)| writes) {
            appender.submit_write(write, now);
            self.start_due_uploads(appender, now);
        }
        self.release_waiting_writes(appender, now);
        self.start_due_uploads(appender, now);
        let is_stalled = is_stalled(appender, &self.log.process.bucket, now.instant);
        self.log.term.update_bucket_faults(|faults| {
            faults.may_be_full |= appender.is_bucket_full;
            faults.is_upload_stalled = is_stalled && !appender.is_bucket_full;
        });
    }

    fn update_feed_credit(&mut self, now: Instant) {
        let (answer, recent_bytes) = (*self.log.feed_answer.lock(), self.uploads.get_recent_size());
        if let Some(check) = self.feed_credit.update_credit(answer, recent_bytes, now) {
            self.log.feed_checks.send_replace(check);
        }
    }

    fn is_window_full(&self) -> bool {
        self.feed_credit.is_exhausted() || self.uploads.is_full(self.link_limit_bytes)
    }

    fn release_waiting_writes(&mut self, appender: &mut Appender<Waiter>, now: Now) {
        // Twice what a turn receives, so that the queue shrinks.
        for _ in 0..2 * MAX_WRITES_PER_TURN {
            if !appender.can_release_waiting_write() {
                return;
            }
            appender.release_waiting_write(now);
            self.start_due_uploads(appender, now);
        }
        self.log.signal.notify_one();
    }

    fn start_due_uploads(&mut self, appender: &mut Appender<Waiter>, now: Now) {
        if let Some(plan) = appender.cut_segment(now) {
            let size_bytes = plan.header.get_segment_size();
            self.uploads.push_segment(plan, size_bytes);
        }
        // The feed gets a segment when its upload starts, so it cannot outrun the uploads on the link.
        while let Some(plan) = self.uploads.start_upload() {
            let (header, sources) = (plan.header.clone(), plan.list_sources());
            if let Some(check) = self.feed_credit.record_upload(header.get_segment_size()) {
                self.log.feed_checks.send_replace(check);
            }
            let segment = async { plan.assemble_segment() }.boxed().shared();
            if let Some(fast_log) = self.log.fast_log.as_ref().filter(|_| header.position.slot > 0)
            {
                fast_log.send_segment(header.position, header.get_segment_size(), segment.clone());
            }
            let (log, events) = (self.log.clone(), self.upload_events.clone());
            self.log.term.spawn(upload_segment(log, events, segment.clone(), now.instant));
            self.log.recent_segments.send_if_modified(|feed| {
                feed.add_segment(RecentSegment { header, sources, segment: Some(segment) });
                false
            });
        }
        appender.is_window_full = self.is_window_full();
    }

    fn publish_commit(&self, state: &LogState, uploads: Vec<Upload>, now: Now) {
        let (link, control) = (state.committed.head, &state.committed.control);
        let records: Vec<_> =
            uploads.iter().flat_map(|upload| &upload.header.control_records).collect();
        let has_records = !records.is_empty();
        if has_records {
            (self.control_observer)(control, &records);
            self.log.fast_log_setting.send_if_modified(|setting| {
                std::mem::replace(setting, control.settings.fast_log.clone()) != *setting
            });
            let oldest =
                state.tails.iter().filter_map(|tail| tail.iterate_headers(Txid::ZERO).next());
            self.log
                .segments
                .evict_below(oldest.map(|header| header.position).min().unwrap_or(link.end));
        }
        if let Some(fast_log) = &self.log.fast_log {
            fast_log.record_commit(link.end.slot, now.instant);
        }
        self.log.head.publish_commit(CommittedHead::new(state));
        self.log
            .recent_segments
            .send_modify(|feed| feed.record_commit(state, has_records, now.instant));
        metrics::counter!("logkv_log_segments_total").increment(uploads.len() as u64);
        let durations = metrics::histogram!("logkv_log_commit_duration_seconds");
        for upload in uploads {
            durations.record(now.instant - upload.cut_instant);
            // It fails only when there is no standby.
            drop(self.log.committed_headers.send(upload.header_bytes));
        }
    }
}

async fn upload_segment(
    log: Arc<ActiveLog>,
    events: Arc<UploadEvents>,
    segment: impl Future<Output = Segment>,
    start: Instant,
) {
    let segment = segment.await;
    log.segments.insert_segment(segment.clone());
    log.segment_usage.count_segment(&segment);
    let Segment { header, bytes } = segment;
    let name = header.position.get_object_name();
    metrics::counter!("logkv_log_bytes_total").increment(bytes.len() as u64);
    let bucket = log.process.bucket.with_eager_hedging(log.process.config.is_hedging_eager);
    let Term { continuity, seal_checks, handoff, .. } = &*log.term;
    let report_event = |event| {
        events.lock().push((event, start));
        log.signal.notify_one();
    };
    let stored = UploadEvent::Stored { size_bytes: header.get_segment_size() };
    if let Some(fast_log) = log.fast_log.as_ref().filter(|_| header.position.slot > 0) {
        fast_log.wait_until_durable(header.position.slot).await;
        return [stored, UploadEvent::Confirmed(header.position)]
            .into_iter()
            .for_each(report_event);
    }
    match continuity
        .upload_object(bucket, (header.position, name.clone()), bytes, seal_checks)
        .await
    {
        Ok(segment) => {
            report_event(stored);
            segment.wait_until_confirmed(seal_checks, handoff).await;
            report_event(UploadEvent::Confirmed(header.position));
        }
        Err(bytes) if bytes == SEAL => log.term.end_with("a successor has sealed the epoch"),
        Err(_) => log.term.end_with(&format!("{name} holds another writer's bytes")),
    }
}
