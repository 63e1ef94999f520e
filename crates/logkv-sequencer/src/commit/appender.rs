//! The state machine that orders writes, cuts segments and commits them. It does no I/O.
//!
//! ```text
//! submit_write ──▶ open batch ──cut_segment──▶ in flight ──mark_durable──▶ commit_segments
//!   txid assigned                 uploaded by the driver     in any order    in slot order
//! ```
//!
//! `R` identifies whoever waits for a write. Replies accumulate until the driver takes them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_log::format::{
    Epoch, Position, RequestIdentity, SegmentHeader, SegmentLink, SegmentPlan,
    SummarizedTransaction,
};
use logkv_log::shard::ManifestCommit;
use logkv_log::state::{
    ControlRecord, ControlState, LogState, RequestMatch, SettingsChange, TailSize, TxidGap,
};
use logkv_log::waiting_writes::WaitingWrites;
use logkv_log::wire::{Commit, ReadSet, WriteOutcome};
use logkv_protocol::limits::MAX_REQUEST_ID_LEAD;
use logkv_protocol::{Error, ErrorCode, Timestamp, Txid};
use logkv_runtime::Instant;
use logkv_storage::envelope::FormatVersion;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::admission::{Admission, AdmissionDecision, ReplicaRates};
use super::clock_check::ClockCheck;
use super::evaluation::evaluate_reads;
use super::quotas::WriteQuotas;
use super::recent_keys::RecentKeys;
use super::refusal_budgets::RefusalBudgets;
use super::storage_quotas::{QuotaRefusal, SizeWait, StorageQuotas};
use super::txid_range::{TxidRange, TxidRequest};
use super::window::CommitWindow;
use crate::calls::is_final_refusal;
use crate::config::{SequencerConfig, WriteIntervals};

const MAX_SEGMENTS_IN_FLIGHT: usize = 384;
/// The open batch grows past the segment size only while the upload window is full.
const MAX_BATCH_BYTES: u64 = 16 << 20;
/// The bytes that are in flight or wait for the upload window, at which the heaviest tenants are refused.
const MAX_UPLOAD_BYTES: usize = 512 << 20;
/// The bound on the random wait that selects among contending writes. It must exceed the differences between
/// clients' round trips, which do not depend on the bucket's speed.
const MAX_CONTENTION_DELAY: Duration = Duration::from_millis(100);
/// The shortest of the waits adds to each update of a key, so the fast log has a bound of about three commits.
const MAX_FAST_CONTENTION_DELAY: Duration = Duration::from_millis(30);
const MAX_DELAYED_BYTES: usize = 256 << 20;
const SLOW_UPLOADS: &str = "the uploads of the log lag behind the writes";
pub(super) const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How often a request ID is looked up again while the result is [`RequestLookup::Unknown`].
const REQUEST_LOOKUP_INTERVAL: Duration = Duration::from_millis(100);
/// How often a write that must start a segment checks for the cut of the open batch.
const CUT_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A node's reading of the timer clock leads by less than this, unless the clock has stepped.
const MAX_EXPIRY_LEAD: Duration = Duration::from_secs(2);

/// One reading of the clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub instant: Instant,
    pub time: Timestamp,
    /// It is ahead of `time` until the commit clock follows its step.
    pub bucket_time: Timestamp,
}

pub struct Write<R> {
    /// Verified.
    pub transaction: SummarizedTransaction,
    /// The identity of an attempt that was logged before the store was upgraded to format 5.
    pub earlier_request: RequestIdentity,
    pub read_set: Option<Box<ReadSet>>,
    /// When its node stops waiting for the reply, or later.
    pub deadline: Instant,
    pub waiter: R,
}

pub(super) fn create_reuse_error() -> Error {
    Error::invalid_argument("request_id was already used for a different write")
}

fn get_tail_size(transaction: &SummarizedTransaction) -> TailSize {
    let SummarizedTransaction { change_count, record, .. } = transaction;
    TailSize { record_count: (*change_count).into(), size_bytes: record.len() as u64 }
}

impl<R> Write<R> {
    fn get_size(&self) -> TailSize {
        get_tail_size(&self.transaction)
    }

    /// Includes the read set, which can be far larger than the transaction.
    fn get_memory_size(&self) -> usize {
        let reads = self.read_set.iter().flat_map(|read_set| &read_set.reads);
        let read_bytes: usize = reads.map(|read| size_of_val(read) + read.key.len()).sum();
        size_of::<Self>() + self.transaction.record.len() + read_bytes
    }

    /// Copies the record, so that the write does not keep its whole frame in memory.
    fn detach_record(&mut self) {
        self.transaction.record = Bytes::copy_from_slice(&self.transaction.record);
    }
}

/// What the log holds of a request ID.
enum RequestLookup {
    Absent,
    /// An earlier attempt got this txid.
    Found(Txid),
    /// The ID has expired or belongs to another write. This is final once everything accepted is committed.
    Refused(Error),
    /// The IDs of its age are not loaded yet, or no committed segment has expired the ID yet.
    Unknown,
}

/// The delays that a write has had. It gets each at most once.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Stage {
    New,
    /// Its ID seemed to be from the future at this instant.
    ClockCheck(Instant),
    SizeCheck(SizeWait),
    AfterBackpressure,
    AfterContention,
}

/// How a write has left a queue of [`WaitingWrites`], if it comes from one.
#[derive(Clone, Copy, PartialEq)]
enum QueueExit {
    None,
    Completed,
    Expired,
    /// It has expired in its shard's queue.
    RateExpired,
}

pub struct Upload {
    pub header: Arc<SegmentHeader>,
    pub header_bytes: Bytes,
    pub cut_instant: Instant,
}

pub struct Appender<R> {
    pub state: LogState,
    /// The control state after every proposed record, which new records are validated against.
    pub proposed_control: ControlState,
    pub replies: Vec<(R, WriteOutcome)>,
    pub(super) clock_check: Arc<ClockCheck>,
    /// While it is set, new writes are refused.
    pub is_bucket_full: bool,
    /// While it is set, new writes wait without a txid.
    pub is_window_full: bool,
    pub intervals: WriteIntervals,
    /// The oldest creation time of the IDs that were not loaded at their lookup, until the driver takes it.
    pub required_request_time: Option<Timestamp>,
    /// The transactions that this epoch has committed.
    pub(super) commit_count: u64,
    txid_range: TxidRange,
    config: SequencerConfig,
    store_id: u128,
    next_position: Position,
    /// Set by a handoff. No segment is cut at this position.
    end_position: Option<Position>,
    /// The end of the segments that were cut.
    cut_head: SegmentLink,
    /// Invariant: every later segment has a commit time above this.
    pub min_commit_time: Timestamp,
    last_cut_instant: Instant,
    last_commit_instant: Instant,
    batch: Vec<SummarizedTransaction>,
    batch_records: Vec<ControlRecord>,
    /// They join the next segment, but make none due. Invariant: they are valid in every state.
    pub(super) deferred_records: Vec<ControlRecord>,
    pub(super) batch_size: TailSize,
    /// Whether the open batch is cut even if it is empty.
    is_segment_required: bool,
    upload_size_bytes: usize,
    uploads: CommitWindow<Upload>,
    /// In txid order. The attempt that got the txid has the sums of its adds.
    waiters: VecDeque<(Txid, R, Vec<i64>)>,
    /// By the txid whose commit they wait for.
    pub(super) rejections: BTreeMap<Txid, Vec<(R, WriteOutcome)>>,
    /// In the order of the end of the log that they wait for.
    pub(super) refusals: VecDeque<(Position, R, WriteOutcome)>,
    /// By release time and arrival.
    delayed_writes: BTreeMap<(Instant, u64), (Write<R>, Stage)>,
    delayed_write_count: u64,
    delayed_size_bytes: usize,
    waiting_writes: WaitingWrites<(Write<R>, Stage)>,
    pub(super) admission: Admission<(Write<R>, Stage)>,
    quotas: WriteQuotas,
    pub(super) storage_quotas: StorageQuotas,
    pub(super) refusal_budgets: RefusalBudgets,
    recent_keys: RecentKeys,
    secret: u128,
}

impl<R> Appender<R> {
    /// Continues the log in `state`, which ends at the predecessor's seal. `secret` is random.
    pub fn new(
        config: SequencerConfig,
        store_id: u128,
        (epoch, format_version): (Epoch, FormatVersion),
        state: LogState,
        txid_range: TxidRange,
        secret: u128,
    ) -> Self {
        let end = state.committed.head.end;
        assert!(end.epoch < epoch, "the log ends at {end:?}; expected an epoch below {epoch}");
        let mut appender = Self {
            proposed_control: state.committed.control.clone(),
            replies: Vec::new(),
            clock_check: Arc::default(),
            is_bucket_full: false,
            is_window_full: false,
            intervals: config.compute_write_intervals(<_>::default()),
            required_request_time: None,
            commit_count: 0,
            txid_range,
            store_id,
            next_position: epoch.get_position(0),
            end_position: None,
            cut_head: state.committed.head,
            min_commit_time: state.committed.head.commit_time,
            last_cut_instant: Instant::default(),
            last_commit_instant: Instant::default(),
            batch: Vec::new(),
            batch_records: Vec::new(),
            deferred_records: Vec::new(),
            batch_size: TailSize::default(),
            // It records the predecessor's end.
            is_segment_required: true,
            upload_size_bytes: 0,
            uploads: CommitWindow::new(),
            waiters: VecDeque::new(),
            rejections: BTreeMap::new(),
            refusals: VecDeque::new(),
            delayed_writes: BTreeMap::new(),
            delayed_write_count: 0,
            delayed_size_bytes: 0,
            waiting_writes: WaitingWrites::default(),
            admission: Admission::new(config.max_tail_size),
            quotas: WriteQuotas::default(),
            storage_quotas: StorageQuotas::default(),
            refusal_budgets: RefusalBudgets::default(),
            recent_keys: RecentKeys::new(secret),
            secret,
            config,
            state,
        };
        appender
            .quotas
            .update_limits(&Default::default(), &appender.state.committed.control.settings);
        let SequencerConfig { shard_count, retention, .. } = appender.config;
        // It is rejected, and the store keeps its settings, unless the log is empty.
        drop(appender.propose_record(ControlRecord::CreateStore { shard_count, retention }));
        if let Some(copy_id) = appender.proposed_control.copy_id {
            appender.propose_record(ControlRecord::OpenCopy(copy_id)).expect("it is always valid");
        }
        // The epoch's first segment upgrades the store, so no txid is assigned in an earlier format.
        appender.proposed_control.expire_unrecorded_requests(appender.cut_head.commit_time);
        if appender.proposed_control.settings.format_version < format_version {
            let record =
                ControlRecord::ChangeSettings(SettingsChange::UpgradeFormat(format_version));
            appender.propose_record(record).expect("an upgrade is always valid");
        }
        for gap in std::mem::take(&mut appender.txid_range.earlier_gaps) {
            appender.propose_gap(gap);
        }
        appender.update_rates();
        appender
    }

    /// Returns the position that the committed log reaches with everything accepted so far.
    pub fn get_accepted_end(&self) -> Position {
        if self.has_batch() { self.next_position.get_next() } else { self.next_position }
    }

    /// Ends the epoch after everything accepted so far, and returns that end. Later writes get no reply.
    pub fn close_epoch(&mut self) -> Position {
        *self.end_position.insert(self.get_accepted_end())
    }

    /// Returns the state at the end of the closed epoch, which is committed. This appender keeps no request IDs.
    pub fn take_final_state(&mut self) -> LogState {
        let state = &mut self.state;
        assert_eq!(
            self.end_position,
            Some(state.committed.head.end),
            "the epoch must be closed and committed"
        );
        LogState {
            committed: state.committed.clone(),
            tails: state.tails.clone(),
            requests: std::mem::take(&mut state.requests),
            loaded_request_time: state.loaded_request_time,
            leading_requests: state.leading_requests.clone(),
        }
    }

    /// Returns when the oldest uncommitted segment was cut.
    pub fn get_oldest_upload_instant(&self) -> Option<Instant> {
        self.uploads.get_oldest().map(|upload| upload.cut_instant)
    }

    /// Returns since when a segment has been uncommitted while no other was committed, and its size.
    pub fn get_stall(&self) -> Option<(Instant, usize)> {
        let Upload { cut_instant, header, .. } = self.uploads.get_oldest()?;
        Some((self.last_commit_instant.max(*cut_instant), header.get_segment_size()))
    }

    /// Returns the commit time that a segment cut now would get, and promises no earlier one.
    pub(super) fn advance_time(&mut self, time: Timestamp) -> Timestamp {
        self.min_commit_time = self.min_commit_time.max(time);
        self.min_commit_time + Duration::from_micros(1)
    }

    /// Makes sure that a segment with a commit time of at least `time` is cut.
    pub fn close_time(&mut self, time: Timestamp) {
        self.is_segment_required |= self.cut_head.commit_time < time;
        self.advance_time(time);
    }

    /// Looks for an earlier attempt. Returns an error if the ID is from the future.
    fn find_request(
        &mut self,
        Write { transaction, earlier_request, .. }: &Write<R>,
        now: Now,
    ) -> Result<RequestLookup, Error> {
        let (request, commit_time) = (&transaction.request, self.advance_time(now.time));
        let (horizon, creation_time) =
            (self.state.committed.request_horizon, request.creation_time);
        if creation_time < horizon {
            let message = format!(
                "request_id was created at {creation_time}; the oldest accepted is {horizon}"
            );
            return Ok(RequestLookup::Refused(Error::new(ErrorCode::RequestIdExpired, message)));
        }
        let expired = &self.state.committed.expired_requests;
        if expired.contains_request(request) || expired.contains_request(earlier_request) {
            let message = "request_id was first used longer ago than the retention";
            return Ok(RequestLookup::Refused(Error::new(ErrorCode::RequestIdExpired, message)));
        }
        if creation_time < self.state.get_request_horizon(commit_time) {
            // Only the committed horizon binds a successor, and stays after a longer retention is set.
            self.is_segment_required |=
                creation_time >= self.state.get_request_horizon(self.cut_head.commit_time);
            return Ok(RequestLookup::Unknown);
        }
        let requests = &self.state.requests;
        let found = match requests.find_request(request) {
            RequestMatch::Absent => match requests.find_request(earlier_request) {
                // Release 0.5 has tagged the identities that it logged in format 4.
                RequestMatch::Different => {
                    let name = transaction.get_view().get_tenant().get_public_name();
                    requests.find_request(&earlier_request.tag_with_tenant(name))
                }
                found => found,
            },
            found => found,
        };
        match found {
            RequestMatch::Same(txid) => Ok(RequestLookup::Found(txid)),
            RequestMatch::Different => Ok(RequestLookup::Refused(create_reuse_error())),
            RequestMatch::Absent if creation_time > commit_time + MAX_REQUEST_ID_LEAD => {
                if creation_time <= now.bucket_time + MAX_REQUEST_ID_LEAD {
                    self.clock_check.demand.notify_one();
                    // A deletion is ordered by its ID's time.
                    if !transaction.is_tenant_deletion
                        && self.state.leading_requests.has_capacity(creation_time - commit_time)
                    {
                        return Ok(RequestLookup::Absent);
                    }
                    return Err(Error::unavailable(format!(
                        "request_id was created at {creation_time}, after the commit time \
                         {commit_time}, which has not followed a clock step"
                    )));
                }
                Err(Error::invalid_argument(format!(
                    "request_id was created at {creation_time}, over {MAX_REQUEST_ID_LEAD:?} after {commit_time}"
                )))
            }
            RequestMatch::Absent if creation_time < self.state.loaded_request_time => {
                let required_time = self.required_request_time.get_or_insert(creation_time);
                *required_time = creation_time.min(*required_time);
                Ok(RequestLookup::Unknown)
            }
            RequestMatch::Absent => Ok(RequestLookup::Absent),
        }
    }

    /// Returns the acknowledgement of a recent `txid`, if it is committed.
    fn find_commit(&self, txid: Txid) -> Option<Commit> {
        let entry = self.state.committed.times.find_by_txid(txid)?;
        let entry = self.state.leading_requests.find_by_txid(txid).unwrap_or(entry);
        Some(Commit { txid, time: entry.commit_time })
    }

    /// Gives `write` a txid, delays it, or replies to it.
    pub fn submit_write(&mut self, write: Write<R>, now: Now) {
        self.admit_write(write, now, Stage::New, QueueExit::None);
    }

    /// Replies with `error`. If that is final, `write` is first judged again after a probe of the bucket's clock.
    fn refuse_future_write(&mut self, write: Write<R>, error: Error, now: Instant, stage: Stage) {
        let start = if let Stage::ClockCheck(start) = stage { start } else { now };
        if error.get_code() == ErrorCode::InvalidArgument
            && !self.clock_check.has_probe_after(start)
            && self.has_delay_capacity()
        {
            // It passes the appender again until the probe has ended.
            if !matches!(stage, Stage::ClockCheck(_))
                && !self.refusal_budgets.charge_attempt(&write.transaction, 0, now)
            {
                let message = format!("{}, and too many writes wait for a check", error.message);
                return self.refuse_write(write.waiter, Error::throttled(message, RETRY_DELAY));
            }
            return self.delay_write(
                write,
                now + REQUEST_LOOKUP_INTERVAL,
                Stage::ClockCheck(start),
            );
        }
        self.replies.push((write.waiter, WriteOutcome::Failed(error)));
    }

    /// Replies with the error of `refusal`, unless `write` may still wait for a measurement.
    fn refuse_excess_write(&mut self, write: Write<R>, refusal: QuotaRefusal, now: Instant) {
        // The tenants over their quotas must leave memory for the delays of the others.
        let has_capacity = self.delayed_size_bytes < MAX_DELAYED_BYTES / 4;
        match refusal.wait.filter(|wait| now < wait.deadline && has_capacity) {
            Some(wait) if self.refusal_budgets.charge_attempt(&write.transaction, 0, now) => {
                self.delay_write(write, now + REQUEST_LOOKUP_INTERVAL, Stage::SizeCheck(wait))
            }
            _ => self.refuse_write(write.waiter, refusal.error),
        }
    }

    /// Replies with `error`, which a successor's state may not support. Unless the caller retries it, the reply
    /// waits for a segment that is cut after now, whose commit shows that there is no successor.
    fn refuse_write(&mut self, waiter: R, error: Error) {
        if !is_final_refusal(&error) {
            return self.replies.push((waiter, WriteOutcome::Failed(error)));
        }
        self.is_segment_required = true;
        self.reply_after_commit(waiter, WriteOutcome::Failed(error));
    }

    fn admit_write(&mut self, write: Write<R>, now: Now, stage: Stage, wait: QueueExit) {
        if self.end_position.is_some() {
            // Its node sends it again to the successor.
            return;
        }
        let SummarizedTransaction { tenant_hash, request, .. } = write.transaction;
        match self.find_request(&write, now) {
            Ok(RequestLookup::Absent) => {}
            Ok(RequestLookup::Found(txid)) => return self.wait_for_commit(txid, write.waiter),
            Ok(RequestLookup::Refused(error))
                if self.refusal_budgets.charge_attempt(&write.transaction, 0, now.instant) =>
            {
                return self.reply_after_commit(write.waiter, WriteOutcome::Failed(error));
            }
            Ok(RequestLookup::Unknown) if self.has_delay_capacity() => {
                return self.delay_write(write, now.instant + REQUEST_LOOKUP_INTERVAL, stage);
            }
            Ok(RequestLookup::Unknown | RequestLookup::Refused(_)) => {
                let request_id = write.transaction.get_view().get_request_id();
                let error =
                    Error::outcome_unknown("the request ID cannot be looked up yet", request_id);
                return self.replies.push((write.waiter, WriteOutcome::Failed(error)));
            }
            // The ID was admitted during a clock step, and its recorded refusal is still the answer.
            Err(_) if self.find_refusal(&write).is_some() => {}
            Err(error) => return self.refuse_future_write(write, error, now.instant, stage),
        }
        if let Some(outcome) = self.find_refusal(&write) {
            return self.reply_after_commit(write.waiter, outcome);
        }
        if self.is_bucket_full {
            let error = Error::throttled("the bucket is full", RETRY_DELAY);
            return self.replies.push((write.waiter, WriteOutcome::Failed(error)));
        }
        match self.check_tenant(&write) {
            Ok(()) => {}
            // The deletion that causes this refusal may be uncommitted.
            Err(error) if error.get_code() == ErrorCode::ConditionFailed => {
                return self.reply_after_commit(write.waiter, WriteOutcome::Failed(error));
            }
            Err(error) => return self.refuse_write(write.waiter, error),
        }
        let due_time = write.read_set.as_ref().and_then(|read_set| read_set.due_time);
        if let Some(due_time) = due_time
            && let lead =
                due_time + self.proposed_control.settings.clock_offset - self.min_commit_time
            && !lead.is_zero()
        {
            if lead <= MAX_EXPIRY_LEAD && self.has_delay_capacity() {
                return self.delay_write(write, now.instant + lead, stage);
            }
            let error = Error::unavailable(format!("the expiry is {lead:?} early"));
            return self.replies.push((write.waiter, WriteOutcome::Failed(error)));
        }
        // It precedes all work that grows with the write. An expiry does not count toward its tenant's quota.
        if due_time.is_none()
            && let Err(error) = self.quotas.check_write(&write.transaction, now.instant)
        {
            return self.replies.push((write.waiter, WriteOutcome::Failed(error)));
        }
        let size_wait = if let Stage::SizeCheck(wait) = stage { Some(wait) } else { None };
        if let Some(refusal) = self.check_storage_quota(&write, size_wait, now.instant) {
            return self.refuse_excess_write(write, refusal, now.instant);
        }
        let shard_index = self.state.committed.control.find_shard_index(tenant_hash);
        let Some((write, stage)) = self.apply_backpressure(write, shard_index, now, stage, wait)
        else {
            return;
        };
        let has_event = write.read_set.as_ref().is_some_and(|reads| reads.admin_write.is_some());
        let txid_count = 1 + u64::from(has_event);
        let txid_instant = self.get_txid_instant(txid_count, now.instant);
        if now.instant < txid_instant {
            return self.wait_for_txid(write, txid_instant, stage);
        }
        let Some((write, sums)) = self.apply_read_set(write, now, stage) else { return };
        let (txid, size) = (self.prepare_next_txid(txid_count, now.instant), write.get_size());
        let deletion = match write.transaction.is_tenant_deletion {
            true => self.propose_deletion(&write.transaction, txid),
            false => None,
        };
        if due_time.is_none() {
            self.quotas.charge_write(&write.transaction, now.instant);
        }
        self.outdate_excess_size(&write.transaction, txid);
        self.recent_keys.record_write(&write.transaction, txid);
        self.admission.record_write(shard_index, size);
        self.state.requests.insert_request(&request, txid);
        self.waiters.push_back((txid, write.waiter, sums));
        self.push_transaction(write.transaction);
        if let Some(admin_write) = write.read_set.and_then(|reads| reads.admin_write)
            && let Some(change) = deletion.or(admin_write.change)
        {
            self.append_event(admin_write.operator, change, now);
        }
    }

    /// Returns the instant from which the next `txid_count` txids may be assigned.
    pub(super) fn get_txid_instant(&self, txid_count: u64, now: Instant) -> Instant {
        let request = self.create_txid_request(txid_count, now);
        let instant = self.txid_range.get_instant(request);
        // A gap must precede the transactions of its segment, so it waits for the next cut.
        if !self.batch.is_empty() && self.txid_range.find_gap(request).is_some() {
            return instant.max(now + CUT_POLL_INTERVAL);
        }
        instant
    }

    /// Returns the txid of the next [`Self::push_transaction`], which must follow. The `txid_count` txids from it on
    /// are consecutive.
    pub(super) fn prepare_next_txid(&mut self, txid_count: u64, now: Instant) -> Txid {
        if let Some(gap) = self.txid_range.find_gap(self.create_txid_request(txid_count, now)) {
            self.skip_txids(gap);
            self.txid_range.record_gap(gap, now);
        }
        Txid(self.get_last_txid().0 + 1)
    }

    fn create_txid_request(&self, txid_count: u64, instant: Instant) -> TxidRequest {
        let (last_txid, is_first_in_segment) = (self.get_last_txid(), self.batch.is_empty());
        TxidRequest { last_txid, txid_count, instant, is_first_in_segment }
    }

    pub(super) fn push_transaction(&mut self, transaction: SummarizedTransaction) {
        self.batch_size.add(get_tail_size(&transaction));
        self.batch.push(transaction);
    }

    /// Returns `write` as it is logged at the next txid, with the sums of its adds. Otherwise rejects or
    /// delays it.
    #[inline]
    fn apply_read_set(
        &mut self,
        mut write: Write<R>,
        now: Now,
        stage: Stage,
    ) -> Option<(Write<R>, Vec<i64>)> {
        let Some(read_set) = &write.read_set else { return Some((write, Vec::new())) };
        if let Some(rejection) = self.reject_reads_before_deletion(&write.transaction, read_set) {
            self.reject_write(write, rejection);
            return None;
        }
        let (tenant, last_txid) =
            (write.transaction.get_view().get_tenant_name(), self.get_last_txid());
        let acceptance = match evaluate_reads(&mut self.recent_keys, tenant, read_set, last_txid) {
            Ok(acceptance) => acceptance,
            Err(rejection) => {
                self.reject_write(write, rejection);
                return None;
            }
        };
        if acceptance.is_contended && stage < Stage::AfterContention && self.has_delay_capacity() {
            let random = xxh3_64_with_seed(&self.secret.to_le_bytes(), self.delayed_write_count);
            let is_fast =
                self.state.committed.control.fast_epochs.contains_key(&self.next_position.epoch);
            let max_delay = if is_fast { MAX_FAST_CONTENTION_DELAY } else { MAX_CONTENTION_DELAY };
            let delay = max_delay.mul_f64(random as f64 / u64::MAX as f64);
            self.delay_write(write, now.instant + delay, Stage::AfterContention);
            return None;
        }
        if let Err(error) = self.check_bulk_fences(&write, now.instant) {
            // The fence that causes this refusal may be uncommitted.
            self.reply_after_commit(write.waiter, WriteOutcome::Failed(error));
            return None;
        }
        if acceptance.has_edits() {
            let clock_offset = self.proposed_control.settings.clock_offset;
            write.transaction.rewrite_record(clock_offset, |all| acceptance.edit_changes(all));
        }
        let sums = acceptance.list_sums();
        Some((write, sums))
    }

    fn has_delay_capacity(&self) -> bool {
        self.delayed_size_bytes < MAX_DELAYED_BYTES
    }

    /// Returns `write` and its new stage if it has passed its shard's rate and the upload window. Otherwise queues
    /// or throttles it.
    #[inline]
    fn apply_backpressure(
        &mut self,
        mut write: Write<R>,
        shard_index: usize,
        Now { instant: now, .. }: Now,
        mut stage: Stage,
        wait: QueueExit,
    ) -> Option<(Write<R>, Stage)> {
        if self.admission.is_update_due() {
            self.update_rates();
        }
        let (key, sizes) = (
            (shard_index, write.transaction.tenant_hash),
            (write.get_size(), write.get_memory_size()),
        );
        let decision = match wait {
            QueueExit::RateExpired => AdmissionDecision::Refuse,
            _ => self.admission.evaluate_write(key, sizes, stage >= Stage::AfterBackpressure, now),
        };
        match decision {
            AdmissionDecision::Admit => {}
            AdmissionDecision::Charged => stage = Stage::AfterBackpressure,
            AdmissionDecision::Wait => {
                write.detach_record();
                self.admission.queue_write(key, sizes, (write, stage), now);
                return None;
            }
            AdmissionDecision::Refuse => {
                self.throttle_write(write, self.admission.describe_refusal(shard_index, sizes.0));
                return None;
            }
        }
        if wait == QueueExit::Expired
            || self.batch_size.size_bytes > MAX_BATCH_BYTES
            || self.upload_size_bytes > MAX_UPLOAD_BYTES
        {
            self.throttle_write(write, SLOW_UPLOADS);
        } else if wait == QueueExit::None
            && (self.is_window_full || !self.waiting_writes.is_empty())
        {
            self.queue_write(write, now, stage);
        } else {
            return Some((write, stage));
        }
        None
    }

    /// Returns the bound on the sum of the tails.
    pub fn get_max_tail_size(&self) -> TailSize {
        self.admission.max_tail_size
    }

    pub fn set_replica_rates(&mut self, rates: ReplicaRates) {
        self.admission.replica_rates = rates;
        self.update_rates();
    }

    /// Lowers the configured bound on the tails to `capacity_bytes`, or restores it.
    pub fn set_tail_capacity(&mut self, capacity_bytes: Option<u64>) {
        let mut max_size = self.config.max_tail_size;
        max_size.size_bytes = max_size.size_bytes.min(capacity_bytes.unwrap_or(u64::MAX));
        if max_size != self.get_max_tail_size() {
            self.admission.max_tail_size = max_size;
            self.update_rates();
        }
    }

    fn update_rates(&mut self) {
        self.admission.update_rates(&self.state, self.batch_size, self.min_commit_time);
    }

    fn delay_write(&mut self, mut write: Write<R>, release_instant: Instant, stage: Stage) {
        write.detach_record();
        self.delayed_write_count += 1;
        self.delayed_size_bytes += write.transaction.record.len();
        self.delayed_writes.insert((release_instant, self.delayed_write_count), (write, stage));
    }

    /// Resubmits one delayed write whose time has come. Returns whether there was one.
    pub fn release_delayed_write(&mut self, now: Now) -> bool {
        if let Some(((write, stage), is_expired)) = self.admission.take_due_write(now.instant) {
            match is_expired {
                true => self.admit_write(write, now, stage, QueueExit::RateExpired),
                false => self.admit_write(write, now, Stage::AfterBackpressure, QueueExit::None),
            }
            return true;
        }
        let entry = self.delayed_writes.first_entry().filter(|entry| entry.key().0 <= now.instant);
        let Some((write, stage)) = entry.map(|entry| entry.remove()) else { return false };
        self.delayed_size_bytes -= write.transaction.record.len();
        self.admit_write(write, now, stage, QueueExit::None);
        true
    }

    fn throttle_write(&mut self, write: Write<R>, cause: impl Into<String>) {
        let error = Error::throttled(cause, RETRY_DELAY);
        self.replies.push((write.waiter, WriteOutcome::Failed(error)));
    }

    /// Lets `write` wait for the upload window, unless its tenant's writes fill their share of the memory.
    fn queue_write(&mut self, mut write: Write<R>, now: Instant, stage: Stage) {
        let (tenant_hash, size_bytes) = (write.transaction.tenant_hash, write.get_memory_size());
        let capacity_bytes = MAX_UPLOAD_BYTES.saturating_sub(self.upload_size_bytes);
        if !self.waiting_writes.has_capacity(tenant_hash, size_bytes, capacity_bytes) {
            return self.throttle_write(write, SLOW_UPLOADS);
        }
        write.detach_record();
        // The other half is left for the upload. A slow link would otherwise carry only writes whose callers have given up.
        let deadline = now + (write.deadline - now) / 2;
        self.waiting_writes.push_write(
            tenant_hash,
            (write, stage),
            (size_bytes, size_bytes),
            now,
            deadline,
        );
    }

    /// Returns whether a write waits that the upload window takes, or that a full bucket refuses.
    pub fn can_release_waiting_write(&self) -> bool {
        !self.waiting_writes.is_empty() && (!self.is_window_full || self.is_bucket_full)
    }

    /// Resubmits the next write that waits for the upload window.
    pub fn release_waiting_write(&mut self, now: Now) {
        if let Some(((write, stage), is_expired)) = self.waiting_writes.pop_write(now.instant) {
            let wait = if is_expired { QueueExit::Expired } else { QueueExit::Completed };
            self.admit_write(write, now, stage, wait);
        }
    }

    fn wait_for_commit(&mut self, txid: Txid, waiter: R) {
        match self.find_commit(txid) {
            Some(commit) => self.replies.push((waiter, WriteOutcome::Committed(commit))),
            None => {
                let index = self.waiters.partition_point(|(other, ..)| *other <= txid);
                self.waiters.insert(index, (txid, waiter, Vec::new()));
            }
        }
    }

    /// Adds a control record to the open batch, or says why it is invalid.
    pub fn propose_record(&mut self, record: ControlRecord) -> Result<(), String> {
        if let ControlRecord::CommitManifest(commit) = &record {
            self.check_flush(commit)?;
        }
        if let ControlRecord::AdvanceFloor(floor) = &record {
            let head = self.state.committed.head;
            assert!(floor.is_within(head), "the floor {floor:?} must be within {head:?}");
        }
        self.proposed_control.apply_record(&record, self.min_commit_time, Txid::MAX)?;
        self.batch_records.push(record);
        Ok(())
    }

    /// Fails unless `commit` follows the shard's last one, and has flushed exactly the transactions since.
    fn check_flush(&self, commit: &ManifestCommit) -> Result<(), String> {
        let ManifestCommit { shard_id, watermark, flushed_checksum, .. } = *commit;
        let shard = self.proposed_control.find_shard(shard_id).zip(self.state.find_shard(shard_id));
        let Some((proposed, (_, tail))) = shard else { return Ok(()) };
        // The checksum of a flush from an earlier watermark differs too, which would suggest damage.
        proposed.check_predecessor(commit)?;
        let cause = if watermark > self.state.committed.head.last_txid {
            "ends above the committed txid"
        } else if watermark > proposed.watermark && tail.is_inside_segment(watermark) {
            "ends inside a segment"
        } else if flushed_checksum != tail.sum_checksums(proposed.watermark, watermark) {
            "does not match the log"
        } else {
            return Ok(());
        };
        Err(format!("the flush up to txid {watermark} {cause}"))
    }

    pub(super) fn propose_deferred_records(&mut self) {
        for record in std::mem::take(&mut self.deferred_records) {
            self.propose_record(record).expect("a deferred record must be valid");
        }
    }

    /// Returns the highest txid that is assigned.
    pub(super) fn get_last_txid(&self) -> Txid {
        let base_txid = ControlRecord::find_base_txid(&self.batch_records, self.cut_head.last_txid);
        Txid(base_txid.0 + self.batch.len() as u64)
    }

    /// Proposes the gap that precedes the next write, as the first record of the open batch.
    fn skip_txids(&mut self, gap: TxidGap) {
        assert_eq!(gap.start_txid, self.get_last_txid(), "a gap must start at the last txid");
        assert!(self.batch.is_empty(), "a gap must precede the transactions of its segment");
        self.propose_gap(gap);
        self.batch_records.rotate_right(1);
    }

    fn propose_gap(&mut self, gap: TxidGap) {
        self.propose_record(ControlRecord::ChangeSettings(SettingsChange::SkipTxids(gap)))
            .expect("a gap is always valid");
    }

    /// Delays `write` until `txid_instant`, from which the next txid may be assigned.
    fn wait_for_txid(&mut self, write: Write<R>, txid_instant: Instant, stage: Stage) {
        if self.has_delay_capacity() {
            return self.delay_write(write, txid_instant, stage);
        }
        let error = Error::throttled("the next txid is ahead of the bucket's clock", RETRY_DELAY);
        self.replies.push((write.waiter, WriteOutcome::Failed(error)));
    }

    fn has_batch(&self) -> bool {
        !self.batch.is_empty() || !self.batch_records.is_empty() || self.is_segment_required
    }

    fn get_cut_instant(&self) -> Option<Instant> {
        // The write after a full sublane would wait for the cut.
        let is_full = self.batch_size.size_bytes >= self.config.segment_size_bytes as u64
            || !self.batch.is_empty() && self.txid_range.is_sublane_full(self.get_last_txid());
        let interval = if is_full {
            Duration::ZERO
        } else if self.end_position.is_some() {
            self.intervals.segment_interval
        } else {
            self.intervals.get_cut_interval(self.batch_size)
        };
        let has_slot = self.uploads.get_segment_count() < MAX_SEGMENTS_IN_FLIGHT
            && self.end_position != Some(self.next_position);
        (self.has_batch() && has_slot).then(|| self.last_cut_instant + interval)
    }

    /// Returns when a segment is due or a delayed write is released.
    pub fn get_deadline(&self) -> Option<Instant> {
        let release_instant =
            self.delayed_writes.first_key_value().map(|((instant, _), _)| *instant);
        self.get_cut_instant()
            .into_iter()
            .chain(release_instant)
            .chain(self.admission.get_deadline())
            .min()
    }

    /// Gives the timers of the open batch the clock offset that belongs to its commit time.
    fn prepare_timers(&mut self) {
        let (clock_offset, mut has_timers) = (self.proposed_control.settings.clock_offset, false);
        for transaction in self.batch.iter_mut().filter(|transaction| transaction.has_timers) {
            has_timers = true;
            if transaction.get_view().get_clock_offset() != clock_offset {
                transaction.rewrite_record(clock_offset, |_| {});
            }
        }
        if has_timers && !self.proposed_control.settings.has_timers {
            let record = ControlRecord::ChangeSettings(SettingsChange::RecordFirstTimer);
            self.propose_record(record).expect("RecordFirstTimer is always valid");
        }
    }

    /// Returns the next segment to upload, if one is due.
    pub fn cut_segment(&mut self, now: Now) -> Option<SegmentPlan> {
        self.get_cut_instant().filter(|instant| *instant <= now.instant)?;
        self.min_commit_time = self.advance_time(now.time);
        self.propose_deferred_records();
        self.prepare_timers();
        let mut header = SegmentHeader::new(
            self.store_id,
            self.next_position,
            self.cut_head,
            self.min_commit_time,
        );
        header.committed_end = self.state.committed.head.end;
        let last_txid = self.get_last_txid();
        header.control_records = std::mem::take(&mut self.batch_records);
        let next_batch = Vec::with_capacity(self.batch.len() + self.batch.len() / 4);
        let plan = SegmentPlan::new(header, std::mem::replace(&mut self.batch, next_batch));
        let (header, header_bytes) = (plan.header.clone(), plan.header_bytes.clone());
        (self.batch_size, self.is_segment_required) = (TailSize::default(), false);
        self.upload_size_bytes += header.get_segment_size();
        self.cut_head = header.get_link();
        assert_eq!(self.cut_head.last_txid, last_txid, "a segment must hold every assigned txid");
        assert!(header.commit_time > header.previous.commit_time, "commit times must increase");
        (self.next_position, self.last_cut_instant) = (self.cut_head.end, now.instant);
        self.state.append_segment(&header);
        self.uploads.push_segment(Upload { header, header_bytes, cut_instant: now.instant });
        self.update_rates();
        Some(plan)
    }

    /// Returns when the oldest uncommitted segment was cut.
    pub fn get_oldest_cut(&self) -> Option<Instant> {
        self.uploads.get_oldest().map(|upload| upload.cut_instant)
    }

    /// Records that the bucket holds this process's segment at `position`.
    pub fn mark_durable(&mut self, position: Position) {
        assert_eq!(position.epoch, self.next_position.epoch, "the upload must be of this epoch");
        self.uploads.mark_durable(position.slot);
    }

    /// Returns whether [`Self::commit_segments`] would commit a segment.
    pub fn can_commit(&self) -> bool {
        self.uploads.is_oldest_durable()
    }

    /// Commits the contiguous durable prefix, and returns its segments.
    pub fn commit_segments(&mut self, now: Instant) -> Vec<Upload> {
        let segments = self.uploads.take_committed();
        if segments.is_empty() {
            return segments;
        }
        self.last_commit_instant = now;
        let settings = self.state.committed.control.settings.clone();
        for Upload { header, .. } in &segments {
            self.state
                .commit_segment(header)
                .expect("a proposed record must be valid at its commit");
            let SegmentLink { last_txid, commit_time: time, .. } = self.state.committed.head;
            let waiters =
                self.waiters.drain(..self.waiters.partition_point(|(txid, ..)| *txid <= last_txid));
            self.replies.extend(waiters.map(|(txid, waiter, sums)| match sums.is_empty() {
                true => (waiter, WriteOutcome::Committed(Commit { txid, time })),
                false => (waiter, WriteOutcome::Added(Commit { txid, time }, sums)),
            }));
            self.upload_size_bytes -= header.get_segment_size();
            self.commit_count += last_txid.0 - header.get_base_txid().0;
        }
        if !Arc::ptr_eq(&settings, &self.state.committed.control.settings) {
            self.quotas.update_limits(&settings, &self.state.committed.control.settings);
        }
        self.refusal_budgets.remove_idle_writers(now);
        self.release_rejections();
        self.update_rates();
        segments
    }
}
