//! The interface through which the other components read and extend the log of a term.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use logkv_log::fast_log::FastEpoch;
use logkv_log::format::Position;
use logkv_log::segment_cache::SegmentCache;
use logkv_log::shard::ShardId;
use logkv_log::state::{ControlRecord, ControlState, LogState, TailSize, TimeEntry};
use logkv_log::zonal::ZonalUrls;
use logkv_protocol::Timestamp;
use logkv_runtime::Instant;
use logkv_storage::envelope::FormatVersion;
use parking_lot::Mutex;
use tokio::sync::{Notify, broadcast, mpsc, watch};

use super::admission::ReplicaRates;
use super::appender::{Appender, Now};
use super::clock_check::ClockCheck;
use super::head::{CommittedHead, HeadPublisher};
use super::recent_segments::RecentSegments;
use super::segment_usage::SegmentUsage;
use super::txid_range::TxidRange;
use super::write_rates::WriteRate;
use super::writers::{Waiter, WriteMessage, WriteServer};
use crate::clock::CommitClock;
use crate::fast_log::FastLog;
use crate::fast_log::modes::{ModeSwitch, wait_for_mode_switch};
use crate::leadership::term::Term;
use crate::process::Process;

const MAX_QUEUED_STANDBY_HEADERS: usize = 1024;

pub struct ActiveLog {
    pub process: Arc<Process>,
    pub term: Arc<Term>,
    pub writes: WriteServer,
    /// `None` in a standard epoch.
    pub fast_log: Option<Arc<FastLog>>,
    /// The committed setting, which the epoch's mode may differ from.
    pub(super) fast_log_setting: watch::Sender<Option<ZonalUrls>>,
    /// Lock order: `appender`, then any other.
    pub(super) appender: Mutex<Appender<Waiter>>,
    clock: Mutex<CommitClock>,
    /// A copy of [`Appender::min_commit_time`] that is readable without the appender's lock.
    pub(super) min_commit_time_us: AtomicU64,
    pub head: HeadPublisher,
    pub(super) recent_segments: watch::Sender<RecentSegments>,
    pub(super) committed_headers: broadcast::Sender<Bytes>,
    /// The count of the last [check](super::feed_credit).
    pub(super) feed_checks: watch::Sender<u64>,
    /// The highest count that a feed has answered, or `None` until the first feed has opened.
    pub(super) feed_answer: Mutex<Option<u64>>,
    pub(super) segments: SegmentCache,
    pub segment_usage: SegmentUsage,
    /// Wakes the driver.
    pub(super) signal: Notify,
}

/// What the recovery gives an epoch's log.
pub struct EpochStart {
    /// It ends where the predecessor's epoch has ended.
    pub state: LogState,
    pub txid_range: TxidRange,
    pub clock: CommitClock,
    /// `None` for a standard epoch.
    pub fast_epoch: Option<FastEpoch>,
}

/// The log at one instant.
#[derive(Clone, Copy)]
pub struct LogView<'a> {
    pub state: &'a LogState,
    /// The control state after every proposed record.
    pub proposed_control: &'a ControlState,
    /// When the oldest uncommitted segment was cut.
    pub oldest_upload_instant: Option<Instant>,
    /// The transactions that this epoch has committed.
    pub epoch_commit_count: u64,
    /// The bound on the sum of the tails.
    pub max_tail_size: TailSize,
}

impl ActiveLog {
    pub(super) fn new(
        process: &Arc<Process>,
        term: &Arc<Term>,
        EpochStart { state, txid_range, mut clock, fast_epoch }: EpochStart,
        queue: mpsc::UnboundedSender<WriteMessage>,
    ) -> Self {
        let (config, secret) = (&process.config, process.environment.get_random_u128());
        let mut appender = Appender::new(
            config.clone(),
            process.store_id,
            (term.epoch, term.format_version),
            state,
            txid_range,
            secret,
        );
        propose_clock_record(&mut appender, &mut clock);
        if let Some(fast_epoch) = fast_epoch.clone() {
            appender
                .propose_record(ControlRecord::StartFastLog(fast_epoch))
                .expect("it is valid in slot 0");
        }
        // In format 5 the sequencer sends the whole tail of each replica that lags, and so caches that.
        let (tail_bytes, late_bytes) = match term.format_version >= FormatVersion::V6 {
            true => (0, config.cache_size_bytes / 2),
            false => (config.cache_size_bytes, 0),
        };
        Self {
            process: process.clone(),
            term: term.clone(),
            writes: WriteServer::new(&process.environment, term.clone(), queue),
            fast_log: fast_epoch.map(|fast_epoch| FastLog::start(process, term, fast_epoch)),
            fast_log_setting: watch::Sender::new(
                appender.state.committed.control.settings.fast_log.clone(),
            ),
            clock: Mutex::new(clock),
            min_commit_time_us: appender.min_commit_time.0.into(),
            head: HeadPublisher::new(config.clone(), CommittedHead::new(&appender.state)),
            recent_segments: watch::Sender::new(RecentSegments::new(&appender.state, late_bytes)),
            committed_headers: broadcast::Sender::new(MAX_QUEUED_STANDBY_HEADERS),
            feed_checks: watch::Sender::new(0),
            feed_answer: Mutex::default(),
            segments: SegmentCache::new(process.reader.clone(), tail_bytes),
            segment_usage: SegmentUsage::default(),
            signal: Notify::new(),
            appender: Mutex::new(appender),
        }
    }

    /// Calls `read`, during which no write is accepted and no segment commits.
    pub fn read_state<T>(&self, read: impl FnOnce(LogView) -> T) -> T {
        let appender = self.appender.lock();
        read(LogView {
            state: &appender.state,
            proposed_control: &appender.proposed_control,
            oldest_upload_instant: appender.get_oldest_upload_instant(),
            epoch_commit_count: appender.commit_count,
            max_tail_size: appender.get_max_tail_size(),
        })
    }

    /// See [`Appender::set_tail_capacity`].
    pub fn set_tail_capacity(&self, capacity_bytes: Option<u64>) {
        self.appender.lock().set_tail_capacity(capacity_bytes);
    }

    /// Returns the rates of the shards that have one.
    pub fn list_write_rates(&self) -> BTreeMap<ShardId, WriteRate> {
        self.appender.lock().admission.list_rates()
    }

    pub fn set_replica_rates(&self, rates: ReplicaRates) {
        self.update_appender(|appender| appender.set_replica_rates(rates));
    }

    pub fn get_head(&self) -> CommittedHead {
        self.head.get_head()
    }

    pub fn subscribe_to_head(&self) -> watch::Receiver<CommittedHead> {
        self.head.subscribe()
    }

    /// The segments do not change during [`Self::read_state`].
    pub fn subscribe_to_segments(&self) -> watch::Receiver<RecentSegments> {
        self.recent_segments.subscribe()
    }

    /// No segment is added or commits while the result is held.
    pub fn get_recent_segments(&self) -> watch::Ref<'_, RecentSegments> {
        self.recent_segments.borrow()
    }

    pub fn count_segment_subscriptions(&self) -> usize {
        self.recent_segments.receiver_count()
    }

    /// Returns the checks, starting with the last one. A feed answers them by [`Self::record_feed_answer`].
    pub fn subscribe_to_feed_checks(&self) -> watch::Receiver<u64> {
        self.feed_answer.lock().get_or_insert(0);
        let mut checks = self.feed_checks.subscribe();
        if *checks.borrow() > 0 {
            checks.mark_changed();
        }
        checks
    }

    pub fn count_feeds(&self) -> usize {
        self.feed_checks.receiver_count()
    }

    /// Records that a node has received everything that its feed had sent before `check`.
    pub fn record_feed_answer(&self, check: u64) {
        let mut answer = self.feed_answer.lock();
        if *answer < Some(check) {
            *answer = Some(check);
            self.signal.notify_one();
        }
    }

    /// Returns the encoded headers of the segments that commit from now on.
    pub fn subscribe_to_headers(&self) -> broadcast::Receiver<Bytes> {
        self.committed_headers.subscribe()
    }

    /// Adds `record` to the log, or says why it is invalid. It does not wait for the commit.
    pub fn propose_record(&self, record: ControlRecord) -> Result<(), String> {
        self.update_appender(|appender| appender.propose_record(record))
    }

    /// Commits `record`, which is always valid. It gets a segment of its own only if none is cut within
    /// `delay`, since a write that follows would wait for that upload too.
    pub async fn commit_deferred_record(&self, record: ControlRecord, delay: Duration) {
        self.appender.lock().deferred_records.push(record);
        self.process.environment.sleep(delay).await;
        self.update_appender(Appender::propose_deferred_records);
        self.wait_until_accepted_is_committed().await;
    }

    /// Proposes `floor`, unless the store's retention is no longer the `retention` that it was computed for.
    pub fn propose_floor(&self, floor: TimeEntry, retention: Duration) {
        self.update_appender(|appender| {
            if appender.proposed_control.settings.retention == retention {
                drop(appender.propose_record(ControlRecord::AdvanceFloor(floor)));
            }
        });
    }

    /// Waits until every write and record that was accepted before this call is committed.
    pub fn wait_until_accepted_is_committed(&self) -> impl Future<Output = ()> + use<> {
        let (end, mut head) = (self.appender.lock().get_accepted_end(), self.head.subscribe());
        async move { drop(head.wait_for(|head| head.link.end >= end).await) }
    }

    /// Returns the end of the committed log that the standard bucket alone holds.
    pub(super) fn get_stored_end(&self) -> Position {
        let end = self.get_head().link.end;
        self.fast_log.as_ref().map_or(end, |fast_log| end.min(fast_log.get_packed_end()))
    }

    /// Waits until the standard bucket alone holds the committed log below `end`. Only then may another object name
    /// that position, or a deletion rely on its records.
    pub async fn wait_until_stored(&self, end: Position) {
        if let Some(fast_log) = &self.fast_log {
            fast_log.wait_until_stored(end).await;
        }
    }

    /// Waits until checks that start after this call have found the committed log in the standard bucket.
    pub async fn confirm_log(&self) {
        self.wait_until_stored(self.get_head().link.end).await;
        self.term.continuity.confirm_log().await;
    }

    /// Like [`Self::confirm_log`], but it causes no request, and so may wait for the checks of an idle log.
    pub async fn wait_for_next_check(&self) {
        self.wait_until_stored(self.get_head().link.end).await;
        self.term.continuity.wait_for_next_check().await;
    }

    /// Returns once the next epoch should start, in another mode or with other zonal buckets.
    pub async fn wait_for_mode_switch(&self) -> ModeSwitch {
        wait_for_mode_switch(
            &self.process,
            self.fast_log.as_deref(),
            self.fast_log_setting.subscribe(),
        )
        .await
    }

    /// See [`Appender::take_final_state`].
    pub fn take_final_state(&self) -> LogState {
        self.appender.lock().take_final_state()
    }

    /// Sends the replies that were held until the term became active.
    pub fn release_replies(&self) {
        self.signal.notify_one();
    }

    /// See [`Appender::close_time`].
    pub fn close_time(&self, time: Timestamp) {
        self.update_appender(|appender| appender.close_time(time));
    }

    /// See [`Appender::close_epoch`].
    pub fn close_epoch(&self) -> Position {
        let now = self.get_now().time;
        self.update_appender(|appender| {
            // A successor on a new host cannot count the time since the last commit toward a time to live.
            if appender.proposed_control.settings.has_timers {
                appender.close_time(now);
            }
            appender.close_epoch()
        })
    }

    pub fn get_now(&self) -> Now {
        let (instant, clock) = (self.process.environment.get_instant(), self.clock.lock());
        Now { instant, time: clock.get_time(instant), bucket_time: clock.bucket.get_time(instant) }
    }

    /// Returns the time that request IDs are checked against. It is slightly ahead of
    /// [`Self::get_now`] if segments were cut within one microsecond.
    pub fn get_store_time(&self) -> Timestamp {
        self.get_now().time.max(Timestamp(self.min_commit_time_us.load(Ordering::Relaxed)))
    }

    pub fn read_clock<T>(&self, read: impl FnOnce(&CommitClock) -> T) -> T {
        read(&self.clock.lock())
    }

    /// Calls `update`, and logs the clock's record if it returns true. No segment is cut between the two.
    pub fn update_clock(&self, update: impl FnOnce(&mut CommitClock) -> bool) {
        self.update_appender(|appender| {
            let mut clock = self.clock.lock();
            if update(&mut clock) {
                propose_clock_record(appender, &mut clock);
            }
        });
    }

    pub fn get_clock_check(&self) -> Arc<ClockCheck> {
        self.appender.lock().clock_check.clone()
    }

    /// Returns once the clock is corrected by a probe that starts after this call, or that probe has failed.
    pub async fn check_clock(&self) {
        self.get_clock_check().wait_for_probe_after(self.process.environment.get_instant()).await;
    }

    /// Calls `update`, which may make a segment due.
    pub(super) fn update_appender<T>(&self, update: impl FnOnce(&mut Appender<Waiter>) -> T) -> T {
        let output = update(&mut self.appender.lock());
        self.signal.notify_one();
        output
    }
}

/// Adds the record of `clock` to the open segment.
fn propose_clock_record(appender: &mut Appender<Waiter>, clock: &mut CommitClock) {
    clock.record.remove_steps_through(appender.proposed_control.get_floor().commit_time);
    let record = ControlRecord::RecordClock(clock.record.clone());
    appender.propose_record(record).expect("a record of the clock is always valid");
}
