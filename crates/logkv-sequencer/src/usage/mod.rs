//! The active sequencer's part of the tenants' [usage](logkv_log::usage).

mod archives;
mod pages;
mod recorder;
mod sizes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use logkv_log::format::SegmentLink;
use logkv_log::usage::UsageTotals;
use logkv_log::wire::{ReadReport, Reply, UsageCall};
use logkv_protocol::{Error, Result};
use logkv_storage::BucketError;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};

use self::pages::ArchiveCache;
use self::sizes::SizeScheduler;
use crate::commit::ActiveLog;

/// The committed usage.
#[derive(Clone)]
struct UsageSnapshot {
    totals: Arc<UsageTotals>,
    /// `totals` count every write up to this point of the log, and no later one.
    counted: SegmentLink,
}

pub struct UsageServer {
    log: Arc<ActiveLog>,
    /// `None` before the recorder's first pass. It is an error until a pass has succeeded, and during damage.
    snapshot: watch::Sender<Option<Result<UsageSnapshot, BucketError>>>,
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
    pub fn new(log: Arc<ActiveLog>) -> Self {
        let (snapshot, reports, pass_signal, is_hour_end_requested, archives) = Default::default();
        let sizes = SizeScheduler::new(log.clone());
        Self { log, snapshot, reports, pass_signal, is_hour_end_requested, sizes, archives }
    }

    /// Records the usage and schedules measurements, until the term ends.
    pub async fn run_jobs(self: Arc<Self>) {
        futures::join!(recorder::run_recorder(&self), self.schedule_requested_sizes());
    }

    pub async fn answer_call(&self, call: UsageCall) -> Result<Reply> {
        match call {
            UsageCall::ReportReads(report) => self.commit_report(report).await?,
            UsageCall::TakeSizeTasks(node_id, purpose) => {
                return Ok(Reply::SizeTasks(self.sizes.take_tasks(node_id, purpose).await));
            }
            UsageCall::ReportSizes(rows) => self.sizes.add_measurements(rows),
            UsageCall::ReadPage(query) => {
                return Ok(Reply::Usage(Box::new(self.read_page(query).await?)));
            }
        }
        Ok(Reply::Done)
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

    async fn schedule_requested_sizes(&self) {
        loop {
            let names = self.log.wait_for_size_requests().await;
            // Without the totals, the tenants are only measured from the start.
            let totals = self.wait_for_snapshot().await.map(|snapshot| snapshot.totals);
            self.sizes.add_quota_tasks(&totals.unwrap_or_default(), names);
        }
    }
}
