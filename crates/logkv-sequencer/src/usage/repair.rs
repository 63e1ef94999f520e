//! Finds the archives of the usage that are missing or corrupt, and computes them again.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use logkv_log::format::{Position, USAGE_PREFIX, is_log_object};
use logkv_log::reader::LogReader;
use logkv_log::state::ControlRecord;
use logkv_log::usage::{Hour, UsageTotals};
use logkv_storage::envelope::FormatVersion;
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
}

pub(super) fn describe_loss(hours: &RangeInclusive<Hour>) -> String {
    let [start, end] = [*hours.start(), Hour(hours.end().0 + 1)].map(Hour::get_start);
    format!("a lost archive had the only copy of some usage from {start} to {end}")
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
) -> Result<UsageTotals, BucketError> {
    let bucket = &log.process.bucket;
    let damage = match UsageTotals::read(bucket, end).await {
        Err(error) if is_damage(&error) => error,
        outcome => return outcome,
    };
    let mut totals = read_previous_archive(log, end).await?;
    let (boundary, format_version) = log.read_state(|view| {
        let control = &view.state.committed.control;
        (control.get_deletion_boundary(), control.settings.format_version)
    });
    let mut start = totals.end;
    if let Some(boundary) = boundary.filter(|boundary| boundary.position >= totals.end) {
        // Release 0.4 would bill the lost hours as if they were complete.
        if allowed_loss == AllowedLoss::None || format_version < FormatVersion::V5 {
            return Err(damage);
        }
        totals.record_loss(Hour::round_down(boundary.commit_time));
        start = boundary.position.get_next().min(end);
    }
    let reader = LogReader::new(bucket.with_priority(Priority::CatchUp), log.process.store_id);
    let mut headers = reader.read_headers(start, end).await?;
    while let Some(header) = headers.try_next().await? {
        for record in &header.control_records {
            if let ControlRecord::RecordUsage(record) = record {
                totals.add_record(header.position, record)?;
            }
        }
    }
    totals.end = end;
    // A successor may have replaced the archive, and the first read may have been damaged in transit.
    log.term.confirm_leadership().await;
    match UsageTotals::read(bucket, end).await {
        Err(BucketError::NotFound(_)) => {}
        Err(BucketError::Corrupt { .. }) => {
            bucket.delete(&[UsageTotals::get_object_name(end)]).await?
        }
        outcome => return outcome,
    }
    store_archive(log, Arc::new(totals.clone())).await?;
    tracing::warn!(%damage, "an archive of the usage was computed again");
    Ok(totals)
}

/// Replaces the missing archives that `totals` need, and returns the names of those that it cannot compute.
async fn repair_archives(
    log: &Arc<ActiveLog>,
    totals: &Arc<UsageTotals>,
) -> Result<Vec<String>, BucketError> {
    let get_newest_end = || log.read_state(|view| view.state.committed.control.usage.archive);
    let Some(newest_end) = get_newest_end() else { return Ok(Vec::new()) };
    let objects = log.process.bucket.list_while(USAGE_PREFIX, "", |_| true).await?;
    let names = BTreeSet::from_iter(objects.into_iter().map(|object| object.name));
    let is_missing = |end: &Position| !names.contains(&UsageTotals::get_object_name(*end));
    if is_missing(&newest_end) && totals.end >= newest_end {
        // A later archive, also a successor's, makes this one garbage.
        log.term.confirm_leadership().await;
        if get_newest_end() == Some(newest_end) {
            match totals.end == newest_end {
                true => store_archive(log, totals.clone()).await?,
                false => ArchiveWriter::new(log.clone()).archive_totals(totals).await?,
            }
        }
    }
    let mut missing_names = Vec::new();
    for end in totals.hour_ends.values().copied().filter(is_missing) {
        let start = log.read_state(|view| view.state.committed.control.get_retained_start());
        if end <= start || read_or_rebuild_archive(log, end, AllowedLoss::None).await.is_err() {
            missing_names.push(UsageTotals::get_object_name(end));
        }
    }
    Ok(missing_names)
}

pub(super) async fn run_archive_checks(server: &UsageServer) {
    let (log, environment) = (&server.log, &server.log.process.environment);
    let [missing_problem, loss_problem] =
        ["usage_archive"; 2].map(|kind| environment.create_problem(kind));
    loop {
        environment.sleep(CHECK_INTERVAL).await;
        let Some(Ok(snapshot)) = server.snapshot.borrow().clone() else { continue };
        let horizon = Hour::round_down(log.get_store_time() - LOSS_REPORT_DURATION);
        match snapshot.totals.lost_hours.last().filter(|hours| *hours.end() >= horizon) {
            Some(hours) => loss_problem.set_message(format_args!(
                "{}, so the periods with those hours are data_corrupt; look for a lifecycle rule on {USAGE_PREFIX}",
                describe_loss(hours)
            )),
            None => loss_problem.clear_message(),
        }
        match repair_archives(log, &snapshot.totals).await.as_deref() {
            Ok([]) => missing_problem.clear_message(),
            Ok(names @ [name, ..]) => missing_problem.set_message(format_args!(
                "{name} is missing ({} archives in all), so the periods that start or end with its hour are \
                 data_corrupt; restore it from a backup",
                names.len()
            )),
            Err(error) => tracing::debug!(%error, "cannot check the archives of the usage"),
        }
    }
}
