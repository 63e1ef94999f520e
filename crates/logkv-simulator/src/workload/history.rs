//! What the clients sent and received.

use anyhow::{Result, ensure};
use bytes::Bytes;
use logkv_check::{Operation, Outcome, REASON_CONDITION_FAILED, REASON_EXPIRED, Record};
use logkv_client::{Error, ErrorCode};
use logkv_protocol::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

use super::{Snapshot, Workload};
use crate::Summary;
use crate::checks::CommittedLog;

/// Compares an answer with the log, for what the history format does not hold.
pub(crate) type DeferredCheck = Box<dyn FnOnce(&CommittedLog) -> Result<()> + Send>;

#[derive(Default)]
pub(crate) struct History {
    pub records: Vec<Record>,
    /// The request ID of each write with an unknown outcome, and the index of its record.
    pub unknown_writes: Vec<(usize, Bytes)>,
    /// Each with the true time of its answer, in microseconds.
    pub deferred_checks: Vec<(u64, DeferredCheck)>,
    /// The highest txid that any answer has shown to be committed.
    pub committed_txid: u64,
    pub summary: Summary,
}

/// The start of a request.
#[derive(Clone, Copy)]
pub(super) struct Invocation {
    pub time_us: u64,
    /// A txid that was committed before the request began.
    pub committed_txid: u64,
}

pub(crate) fn compute_digest(value: &[u8]) -> String {
    logkv_check::format_number_digest(value).unwrap_or_else(|| format!("{:016x}", xxh3_64(value)))
}

impl Workload {
    pub(super) fn create_invocation(&self) -> Invocation {
        Invocation { time_us: self.world.get_time_us(), committed_txid: self.get_committed_txid() }
    }

    /// Returns the highest txid that any answer has shown to be committed.
    pub fn get_committed_txid(&self) -> u64 {
        self.history.lock().committed_txid
    }

    pub(super) fn observe_txid(&self, txid: u64) {
        self.defer_check(move |log| {
            let gap = log.find_gap(txid);
            ensure!(gap.is_none(), "an answer has txid {txid}, which is in the gap {gap:?}");
            Ok(())
        });
        self.lineage.record_txid(txid);
        let mut history = self.history.lock();
        history.committed_txid = history.committed_txid.max(txid);
    }

    /// Returns how often the event or the error code `name` has occurred so far.
    pub fn get_event_count(&self, name: &str) -> u64 {
        self.history.lock().summary.get_count(name)
    }

    pub(crate) fn count_event(&self, name: &'static str) {
        self.history.lock().summary.add_events(name, 1);
    }

    pub(super) fn defer_check(
        &self,
        check: impl FnOnce(&CommittedLog) -> Result<()> + Send + 'static,
    ) {
        self.history.lock().deferred_checks.push((self.world.get_time_us(), Box::new(check)));
    }

    /// Adds a request that has just ended, with `error` unless it succeeded.
    pub(super) fn add_record(
        &self,
        tenant: &str,
        invocation: Invocation,
        operation: Operation,
        error: Option<&Error>,
    ) {
        let (outcome, reason) = match error.map(Error::get_code) {
            None => (Outcome::Ok, None),
            Some(ErrorCode::OutcomeUnknown) => (Outcome::Unknown, None),
            Some(ErrorCode::ConditionFailed) => (Outcome::Refused, Some(REASON_CONDITION_FAILED)),
            Some(ErrorCode::HistoryExpired) => (Outcome::Refused, Some(REASON_EXPIRED)),
            Some(_) => (Outcome::Refused, None),
        };
        let record = Record {
            operation,
            tenant: tenant.to_owned(),
            invoke_us: invocation.time_us,
            complete_us: Some(self.world.get_time_us()),
            outcome,
            reason: reason.map(Into::into),
        };
        tracing::debug!(record = serde_json::to_string(&record).ok(), ?error, "completed");
        self.history.lock().records.push(record);
    }

    /// Checks that a request for `snapshot` was answered at `txid`, if it named a time.
    pub(super) fn check_snapshot(&self, snapshot: Snapshot, txid: u64) {
        self.observe_txid(txid);
        let Snapshot::Time(time) = snapshot else { return };
        self.count_event("resolved times");
        self.defer_check(move |log| {
            ensure!(!log.is_lost_time(time), "the lost time {time} resolved to txid {txid}");
            let expected = log.resolve_time(time);
            ensure!(txid == expected, "time {time} resolved to txid {txid}; expected {expected}");
            Ok(())
        });
    }

    /// Checks that `error` is a justified answer to a request for one of `snapshots`.
    pub(super) fn check_error<const COUNT: usize>(
        &self,
        tenant: &str,
        invocation: Invocation,
        snapshots: [Snapshot; COUNT],
        error: &Error,
    ) {
        let (error, now) = (error.clone(), Timestamp::from(self.world.get_wall_time()));
        self.count_event(error.get_code().get_name());
        let tenant = tenant.to_owned();
        self.defer_check(move |log| {
            let floor = log.get_floor(&tenant, now);
            let is_justified = |snapshot| match (error.get_code(), snapshot) {
                (ErrorCode::Unavailable | ErrorCode::Throttled | ErrorCode::SlowSubscriber, _) => {
                    true
                }
                (ErrorCode::HistoryExpired, Snapshot::Txid(txid)) => match error.previous_txid {
                    Some(previous_txid) => {
                        log.find_gap(txid)
                            == Some(&(previous_txid + 1..error.retention_floor_txid()))
                    }
                    // A txid in a gap expires with the one before the gap.
                    None => {
                        log.find_gap(txid).map_or(txid, |gap| gap.start - 1) < floor.last_txid.0
                    }
                },
                (ErrorCode::HistoryExpired, Snapshot::Time(time)) => {
                    time < floor.commit_time || log.is_lost_time(time)
                }
                // The floor can pass the snapshot of a latest read while that is in progress.
                (ErrorCode::HistoryExpired, Snapshot::Latest) => {
                    invocation.committed_txid < floor.last_txid.0
                }
                (ErrorCode::FutureTxid, Snapshot::Txid(txid)) => txid > invocation.committed_txid,
                (ErrorCode::InvalidArgument, Snapshot::Time(_)) => error.message.contains("future"),
                _ => false,
            };
            ensure!(
                snapshots.into_iter().any(is_justified),
                "a request for {snapshots:?} was wrongly refused: {error}"
            );
            Ok(())
        });
    }
}
