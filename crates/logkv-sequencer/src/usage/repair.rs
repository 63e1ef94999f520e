//! Finds the archives of the usage that are missing or corrupt, and computes them again.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use logkv_log::format::{LOG_PREFIX, Position, USAGE_PREFIX, is_log_object};
use logkv_log::reader::LogReader;
use logkv_log::state::ControlRecord;
use logkv_log::usage::{Hour, UsageTotals};
use logkv_storage::{BucketError, Priority};

use super::UsageServer;
use super::archives::{ArchiveWriter, store_archive};
use crate::commit::ActiveLog;

const CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// The status names lost hours until the month that has them is billed.
const LOSS_REPORT_DURATION: Duration = Duration::from_hours(24 * 35);

/// What an archive that is computed again may lack.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum AllowedLoss {
    None,
    /// The records whose segments are deleted. Nothing can be recorded without the newest archive.
    ExpiredRecords,
    /// Those, and the usage of the segments that are missing or corrupt.
    DamagedSegments,
}

pub(super) fn describe_loss(hours: &RangeInclusive<Hour>) -> String {
    let [start, end] = [*hours.start(), Hour(hours.end().0 + 1)].map(Hour::get_start);
    format!(
        "a lost segment or a lost archive had the only copy of some usage from {start} to {end}"
    )
}

pub(super) fn is_damage(error: &BucketError) -> bool {
    matches!(error, BucketError::NotFound(_) | BucketError::Corrupt { .. })
}

/// Returns the newest readable archive below `end`, or else empty totals.
async fn read_previous_archive(log: &ActiveLog, end: Position) -> Result<UsageTotals, BucketError> {
    let (bucket, name) = (&log.process.bucket, UsageTotals::get_object_name(end));
    let objects = bucket.list_while(USAGE_PREFIX, "", |object| object.name < name).await?;
    for object in objects.iter().rev().filter(|object| is_log_object(&object.name)) {
        match bucket.get_stored(&object.name).await {
            Err(error) if is_damage(&error) => {}
            outcome => return outcome,
        }
    }
    Ok(UsageTotals::default())
}

/// Reads the archive with `end`. It replaces a damaged one by the sum of the previous one and the log's records.
pub(super) async fn read_or_rebuild_archive(
    log: &ActiveLog,
    end: Position,
    allowed_loss: AllowedLoss,
) -> Result<Arc<UsageTotals>, BucketError> {
    let bucket = &log.process.bucket;
    let damage = match UsageTotals::read(bucket, end).await {
        Err(error) if is_damage(&error) => error,
        outcome => return outcome.map(Arc::new),
    };
    let mut totals = read_previous_archive(log, end).await?;
    let boundary = log.read_state(|view| view.state.committed.control.get_deletion_boundary());
    let (previous_end, mut start) = (totals.end, totals.end);
    if let Some(boundary) = boundary.filter(|boundary| boundary.position >= totals.end) {
        if allowed_loss == AllowedLoss::None {
            return Err(damage);
        }
        start = boundary.position.get_next().min(end);
        totals.record_loss(start, Hour::round_down(boundary.commit_time));
    }
    let reader = LogReader::new(bucket.with_priority(Priority::CatchUp), log.process.store_id);
    let add_records = async {
        let mut headers = reader.read_headers(start, end).await?;
        while let Some(header) = headers.try_next().await? {
            for record in &header.control_records {
                if let ControlRecord::RecordUsage(record) = record {
                    // After a loss, only an archive that has the same one gives the next hour's usage.
                    if totals.is_ended_by(record.hour) && totals.end > previous_end {
                        let archive = replace_damaged_archive(log, totals.clone()).await?;
                        totals = Arc::unwrap_or_clone(archive);
                    }
                    totals.add_record(header.position, record)?;
                }
            }
        }
        Ok(())
    };
    match add_records.await {
        Err(error) if is_damage(&error) && allowed_loss == AllowedLoss::DamagedSegments => {
            totals.record_loss(end, Hour::round_down(log.get_head().link.commit_time))
        }
        outcome => outcome?,
    }
    totals.end = end;
    let totals = replace_damaged_archive(log, totals).await?;
    tracing::warn!(%damage, "an archive of the usage was computed again");
    Ok(totals)
}

/// Stores `totals` unless their archive is readable, and returns the archive's contents.
async fn replace_damaged_archive(
    log: &ActiveLog,
    totals: UsageTotals,
) -> Result<Arc<UsageTotals>, BucketError> {
    match delete_corrupt_archive(log, totals.end).await? {
        true => store_archive(log, Arc::new(totals)).await,
        false => UsageTotals::read(&log.process.bucket, totals.end).await.map(Arc::new),
    }
}

/// Returns whether the archive with `end` is missing or corrupt.
async fn is_archive_damaged(log: &ActiveLog, end: Position) -> Result<bool, BucketError> {
    match UsageTotals::read(&log.process.bucket, end).await {
        Err(error) if is_damage(&error) => Ok(true),
        outcome => outcome.map(|_| false),
    }
}

/// Deletes the archive with `end` if it is corrupt, and returns whether it is then missing.
async fn delete_corrupt_archive(log: &ActiveLog, end: Position) -> Result<bool, BucketError> {
    // A successor may have replaced the archive, and an earlier read may have been damaged in transit.
    log.term.confirm_leadership().await;
    match UsageTotals::read(&log.process.bucket, end).await {
        Err(BucketError::NotFound(_)) => Ok(true),
        Err(BucketError::Corrupt { .. }) => {
            log.process.bucket.delete(&[UsageTotals::get_object_name(end)]).await.map(|()| true)
        }
        outcome => outcome.map(|_| false),
    }
}

/// Writes the committed `totals`, if the newest archive is missing or corrupt.
async fn repair_newest_archive(
    log: &Arc<ActiveLog>,
    totals: &Arc<UsageTotals>,
) -> Result<(), BucketError> {
    let get_newest_end = || log.read_state(|view| view.state.committed.control.usage.archive);
    let Some(end) = get_newest_end().filter(|end| totals.end >= *end) else { return Ok(()) };
    if !is_archive_damaged(log, end).await? {
        return Ok(());
    }
    // A later archive, also a successor's, makes this one garbage.
    log.term.confirm_leadership().await;
    if get_newest_end() != Some(end) {
        return Ok(());
    }
    if totals.end > end {
        ArchiveWriter::new(log.clone()).archive_totals(&mut totals.clone()).await?;
    } else if delete_corrupt_archive(log, end).await? {
        store_archive(log, totals.clone()).await?;
    }
    Ok(())
}

/// Checks the archives that end an hour. It lists all, and reads one more in each round, from the newest back.
#[derive(Default)]
struct HourChecker {
    /// The `end` of the archive that was read last.
    last_end: Option<Position>,
    /// Those that were damaged in the last round, and could not be computed.
    damaged_ends: BTreeSet<Position>,
}

impl HourChecker {
    /// Replaces the damaged archives among those that `totals` need, and updates `damaged_ends`.
    async fn repair_archives(
        &mut self,
        log: &ActiveLog,
        totals: &UsageTotals,
    ) -> Result<(), BucketError> {
        if totals.hour_ends.is_empty() {
            return Ok(());
        }
        let objects = log.process.bucket.list_while(USAGE_PREFIX, "", |_| true).await?;
        let names = BTreeSet::from_iter(objects.into_iter().map(|object| object.name));
        let ends = totals.hour_ends.values().copied();
        let previous_end = ends.clone().rfind(|end| Some(*end) < self.last_end);
        self.last_end = previous_end.or(ends.clone().next_back());
        for end in ends {
            let is_due = self.last_end == Some(end) || self.damaged_ends.contains(&end);
            let is_damaged = !names.contains(&UsageTotals::get_object_name(end))
                || is_due && is_archive_damaged(log, end).await?;
            let is_expired =
                || end <= log.read_state(|view| view.state.committed.control.get_retained_start());
            if is_damaged
                && (is_expired()
                    || read_or_rebuild_archive(log, end, AllowedLoss::None).await.is_err())
            {
                self.damaged_ends.insert(end);
            } else {
                self.damaged_ends.remove(&end);
            }
        }
        Ok(())
    }
}

pub(super) async fn run_archive_checks(server: &UsageServer) {
    let (log, environment) = (&server.log, &server.log.process.environment);
    let [missing_problem, loss_problem] =
        ["usage_archive"; 2].map(|kind| environment.create_problem(kind));
    let mut checker = HourChecker::default();
    loop {
        environment.sleep(CHECK_INTERVAL).await;
        let Some(Ok(snapshot)) = server.snapshot.borrow().clone() else { continue };
        let horizon = Hour::round_down(log.get_store_time() - LOSS_REPORT_DURATION);
        match snapshot.totals.lost_hours.last().filter(|hours| *hours.end() >= horizon) {
            Some(hours) => loss_problem.set_message(format_args!(
                "{}, so the periods with those hours are data_corrupt; look for a lifecycle rule on {USAGE_PREFIX} or {LOG_PREFIX}",
                describe_loss(hours)
            )),
            None => loss_problem.clear_message(),
        }
        let outcomes = [
            repair_newest_archive(log, &snapshot.totals).await,
            checker.repair_archives(log, &snapshot.totals).await,
        ];
        for error in outcomes.into_iter().filter_map(Result::err) {
            tracing::debug!(%error, "cannot check the archives of the usage");
        }
        match checker.damaged_ends.first() {
            None => missing_problem.clear_message(),
            Some(end) => missing_problem.set_message(format_args!(
                "{} is missing or corrupt ({} archives in all), so the periods that start or end with its hour \
                 are data_corrupt; restore it from a backup",
                UsageTotals::get_object_name(*end),
                checker.damaged_ends.len()
            )),
        }
    }
}
