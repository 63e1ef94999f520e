//! The active sequencer's part of the tenants' [usage](logkv_log::usage).

mod archives;
mod backlog;
mod pages;
mod recorder;
mod repair;
mod sizes;
mod write_sums;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use logkv_log::format::{Position, SegmentLink};
use logkv_log::usage::{UsageTotals, format_last_txid_name};
use logkv_log::wire::{ReadReport, Reply, UsageCall};
use logkv_protocol::{Error, Result, Txid};
use logkv_storage::BucketError;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};

use self::pages::ArchiveCache;
use self::recorder::PASS_INTERVAL;
use self::sizes::{KnownUsage, SizeScheduler};
use self::write_sums::{WriteSum, WriteSums};
use crate::commit::ActiveLog;

/// Beyond this age of an earlier term's uncounted segment, a new term counts at once, and the quotas do
/// without that count.
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(10);
/// Beyond this age of an uncounted segment, the status has a problem.
const MAX_HEALTHY_LAG: Duration = Duration::from_secs(30);
/// How long a call that can do without a new term's totals waits for them.
const TOTALS_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a call that needs the count of the earlier terms waits for it.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(5);

/// The committed usage.
#[derive(Clone)]
struct UsageSnapshot {
    totals: Arc<UsageTotals>,
    /// `totals` count every write up to this point of the log, and no later one.
    counted: SegmentLink,
}

pub struct UsageServer {
    log: Arc<ActiveLog>,
    /// The end of the earlier epochs.
    term_start: SegmentLink,
    /// This term's committed writes that the snapshot lacks.
    write_sums: Mutex<WriteSums>,
    /// `None` before the recorder's first pass. It is an error until a pass has succeeded, and during damage.
    snapshot: watch::Sender<Option<Result<UsageSnapshot, BucketError>>>,
    /// An upper bound of the txids that `write_sums` lack, during damage that no recorded loss will end.
    damage_bound: Mutex<Option<Txid>>,
    /// The reports for the next record, by reporter, each with the sender of its acknowledgement.
    reports: Mutex<BTreeMap<u64, (ReadReport, oneshot::Sender<()>)>>,
    /// Starts the recorder's next pass early.
    pass_signal: Notify,
    /// Whether a caller waits for the end of an hour, which only a later commit proves.
    is_hour_end_requested: AtomicBool,
    sizes: SizeScheduler,
    archives: ArchiveCache,
}

impl UsageServer {
    pub fn new(log: Arc<ActiveLog>, term_start: SegmentLink) -> Self {
        Self {
            term_start,
            write_sums: Mutex::default(),
            snapshot: watch::Sender::default(),
            damage_bound: Mutex::default(),
            reports: Mutex::default(),
            pass_signal: Notify::new(),
            is_hour_end_requested: AtomicBool::new(false),
            sizes: SizeScheduler::new(log.clone()),
            archives: ArchiveCache::default(),
            log,
        }
    }

    /// Records the usage and schedules measurements, until the term ends.
    pub async fn run_jobs(self: Arc<Self>) {
        futures::join!(
            recorder::run_recorder(&self),
            repair::run_archive_checks(&self),
            self.schedule_sizes_and_report_lag(),
            self.schedule_requested_sizes()
        );
    }

    pub async fn answer_call(self: &Arc<Self>, call: UsageCall) -> Result<Reply> {
        match call {
            UsageCall::ReportReads(report) => self.commit_report(report).await?,
            UsageCall::TakeSizeTasks(node_id, purpose) => {
                return Ok(Reply::SizeTasks(self.sizes.take_tasks(node_id, purpose).await));
            }
            UsageCall::ReportSizes(mut rows) => {
                // The nodes list every name after a takeover, and the next record needs only the unknown ones.
                if rows.iter().all(|(_, row)| row.size.is_none()) {
                    drop(self.wait_for_snapshot().await);
                }
                if let Some(Ok(UsageSnapshot { totals, .. })) = self.snapshot.borrow().clone() {
                    rows.retain(|(name, row)| {
                        row.size.is_some() || !totals.rows.contains_key(name)
                    });
                }
                self.sizes.add_measurements(rows)
            }
            UsageCall::ReadLastTxids(names) => return self.read_last_txids(names).await,
            UsageCall::ReadPage(query) => {
                return Ok(Reply::Usage(Box::new(self.read_page(query).await?)));
            }
        }
        Ok(Reply::Done)
    }

    /// Waits until the totals have every write of the earlier terms, whose answers this one must not be below.
    /// If some of their usage is lost or stays damaged, no upper bound is below the end of that part.
    async fn read_last_txids(self: &Arc<Self>, names: Vec<String>) -> Result<Reply> {
        // They are read first, since the recorder removes a sum once a snapshot has it.
        let write_sums = self.sum_committed_writes().await;
        let (mut snapshots, start_txid) = (self.snapshot.subscribe(), self.term_start.last_txid);
        if snapshots.borrow().is_none() {
            self.pass_signal.notify_one();
        }
        let find_totals = |snapshot: &Option<Result<UsageSnapshot, BucketError>>| match snapshot {
            Some(Ok(UsageSnapshot { totals, counted })) if counted.last_txid >= start_txid => {
                Some((totals.clone(), totals.get_loss_bound(start_txid)))
            }
            Some(Err(_)) => self.damage_bound.lock().map(|bound| (Arc::default(), Some(bound))),
            _ => None,
        };
        let mut found = None;
        let wait = snapshots.wait_for(|snapshot| {
            found = find_totals(snapshot);
            found.is_some()
        });
        drop(self.log.process.environment.timeout(BACKLOG_TIMEOUT, wait).await);
        let Some((totals, bound)) = found else {
            return Err(Error::unavailable(
                "last_txid is unknown until the sequencer has counted the usage of its predecessor",
            ));
        };
        let usage = KnownUsage { totals, write_sums, gap_end_txid: None };
        let get_row = |name: &str| usage.get_row(name, &BTreeMap::new());
        let get_txid = |name: String| {
            let earlier_txid = get_row(&format_last_txid_name(&name)).size.map(|size| size.txid);
            get_row(&name).last_txid.max(earlier_txid).unwrap_or_default()
        };
        let known_txids = Vec::from_iter(names.into_iter().map(get_txid));
        let upper_bounds = known_txids.iter().map(|txid| bound.unwrap_or_default().max(*txid));
        Ok(Reply::Txids(upper_bounds.chain(known_txids.iter().copied()).collect()))
    }

    async fn commit_report(&self, report: ReadReport) -> Result<()> {
        let ((sender, commit), id, is_urgent) = (oneshot::channel(), report.id, report.is_urgent);
        {
            let (mut reports, entry) = (self.reports.lock(), (report, sender));
            let other = reports.get(&id.reporter_id);
            if other.is_none_or(|(other, _)| other.id.creation_time <= id.creation_time) {
                reports.insert(id.reporter_id, entry);
            }
        }
        if is_urgent {
            self.pass_signal.notify_one();
        }
        commit.await.map_err(|_| Error::unavailable("another call has replaced the report"))
    }

    async fn wait_for_snapshot(&self) -> Result<UsageSnapshot, BucketError> {
        let mut snapshots = self.snapshot.subscribe();
        if snapshots.borrow().is_none() {
            self.pass_signal.notify_one();
        }
        let snapshot = snapshots.wait_for(Option::is_some).await.expect("self holds the sender");
        snapshot.clone().expect("wait_for has returned a snapshot")
    }

    /// Returns the sums of this term's committed writes that no record has.
    async fn sum_committed_writes(self: &Arc<Self>) -> Vec<Arc<WriteSum>> {
        let server = self.clone();
        let sum_writes = move || {
            let (log, mut sums) = (&server.log, server.write_sums.lock());
            for writes in log.segment_usage.take_segments_below(log.get_head().link.end) {
                sums.add_segment(&log.process.environment, writes);
            }
            sums.0.clone()
        };
        self.log.process.environment.run_blocking(sum_writes).await
    }

    /// Returns the position of the oldest uncounted segment, and a lower bound of its age.
    fn find_oldest_uncounted(&self) -> Option<(Position, Duration)> {
        let (start, time) =
            self.log.read_state(|view| view.state.committed.find_oldest_uncounted())?;
        Some((start, self.log.get_now().time - time))
    }

    /// Returns whether a segment of an earlier term has waited too long for its count.
    fn is_backlog_overdue(&self) -> bool {
        let is_overdue = |(start, age)| start < self.term_start.end && age > MAX_BACKLOG_AGE;
        self.find_oldest_uncounted().is_some_and(is_overdue)
    }

    /// Returns what this term knows of the tenants' changes, without any request to the bucket.
    async fn collect_known_usage(self: &Arc<Self>) -> KnownUsage {
        // It is read first, so the sums cannot include a write that it has.
        let snapshot = self.snapshot.borrow().clone().and_then(Result::ok);
        let counted_end = snapshot.as_ref().map(|each| each.counted.end).unwrap_or_default();
        let mut write_sums = self.sum_committed_writes().await;
        write_sums.retain(|sum| sum.link.end > counted_end);
        let has_gap = snapshot.is_none() || self.is_backlog_overdue();
        KnownUsage {
            totals: snapshot.map(|snapshot| snapshot.totals).unwrap_or_default(),
            write_sums,
            gap_end_txid: has_gap.then_some(self.term_start.last_txid),
        }
    }

    /// Follows the recorder's passes, and continues while one is stalled.
    async fn schedule_sizes_and_report_lag(self: &Arc<Self>) {
        let (environment, mut snapshots) =
            (&self.log.process.environment, self.snapshot.subscribe());
        let problem = environment.create_problem("usage_lag");
        loop {
            environment.timeout(2 * PASS_INTERVAL, snapshots.changed()).await.ok();
            match self.find_oldest_uncounted().filter(|(_, age)| *age > MAX_HEALTHY_LAG) {
                Some((start, age)) => problem.set_message(format_args!(
                    "the usage is at least {} s behind the log: {} is not counted yet, and no \
                     segment from there on is deleted until it is",
                    age.as_secs(),
                    start.get_object_name()
                )),
                None => problem.clear_message(),
            }
            let (server, usage) = (self.clone(), self.collect_known_usage().await);
            environment.run_blocking(move || server.sizes.schedule_tasks(&usage)).await;
        }
    }

    async fn schedule_requested_sizes(self: &Arc<Self>) {
        loop {
            let names = self.log.wait_for_size_requests().await;
            self.sizes.add_quota_tasks(&self.wait_for_known_usage().await, names);
        }
    }

    async fn wait_for_known_usage(self: &Arc<Self>) -> KnownUsage {
        drop(self.log.process.environment.timeout(TOTALS_TIMEOUT, self.wait_for_snapshot()).await);
        self.collect_known_usage().await
    }
}
