//! The state machine that orders writes, cuts segments and commits them. It does no I/O.
//!
//! ```text
//! submit_write ──▶ open batch ──cut_segment──▶ in flight ──mark_durable──▶ commit_segments
//!   txid assigned                 uploaded by the driver     in any order    in slot order
//! ```
//!
//! `R` identifies whoever waits for a write. Replies accumulate until the driver takes them.

mod queues;
mod records;
mod requests;
mod segments;
mod txids;
mod writes;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_log::format::{
    Epoch, Position, RequestIdentity, SegmentHeader, SegmentLink, SummarizedTransaction,
};
use logkv_log::state::{ControlRecord, ControlState, LogState, SettingsChange, TailSize};
use logkv_log::waiting_writes::WaitingWrites;
use logkv_log::wire::{ReadSet, WriteOutcome};
use logkv_protocol::{Error, Timestamp, Txid};
use logkv_runtime::Instant;
use logkv_storage::envelope::FormatVersion;

use super::admission::Admission;
use super::clock_check::ClockCheck;
use super::quotas::WriteQuotas;
use super::recent_keys::RecentKeys;
use super::refusal_budgets::RefusalBudgets;
use super::storage_quotas::{SizeWait, StorageQuotas};
use super::txid_range::TxidRange;
use super::window::CommitWindow;
use crate::config::{SequencerConfig, WriteIntervals};

const MAX_DELAYED_BYTES: usize = 256 << 20;
pub(super) const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How often a request ID is looked up again while the result is [`RequestLookup::Unknown`].
const REQUEST_LOOKUP_INTERVAL: Duration = Duration::from_millis(100);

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
}
