//! Advancing the retention floor, by the age of history on monotonic clocks.

use std::time::Duration;

use logkv_log::state::{ClockRecord, IDLE_SEGMENT_INTERVAL, TimeChunk, TimeEntry};
use logkv_protocol::{Timestamp, Txid};
use logkv_runtime::Instant;
use logkv_storage::BucketError;

use super::times::TimeResolver;
use crate::commit::ActiveLog;
use crate::config::MAINTENANCE_INTERVAL;

/// The floor moves in steps of this share of the retention, or of the interval if that is longer.
const FLOOR_STEP_SHARE: f64 = 0.004;
/// A longer delay of the floor is reported. The share covers a step and an idle commit interval.
const MAX_DELAY_SHARE: f64 = 0.01;
const MIN_REPORTED_DELAY: Duration = Duration::from_secs(10);

pub async fn run_floor(log: &ActiveLog, times: &TimeResolver) {
    let problem = log.process.environment.create_problem("retention");
    let (mut floor_instant, mut previous_retention) = (Instant::default(), get_retention(log));
    loop {
        let retention = get_retention(log);
        if retention < std::mem::replace(&mut previous_retention, retention) {
            remove_clock_steps(log);
        }
        // These commits would use up the reserve.
        if !log.process.bucket.get_bucket().is_full() {
            commit_idle_time(log, retention);
        }
        let pass = async {
            infer_archived_steps(log, retention).await?;
            advance_floor(log, times, retention, &mut floor_instant).await?;
            find_expiry_delay(log, times, retention).await
        };
        match pass.await {
            Ok(Some(delay)) => problem.set_message(format_args!(
                "history expires up to {} s late, because a downtime or a clock step does not count \
                 toward its age; shortening the retention ends this",
                delay.as_secs()
            )),
            outcome => problem.record_outcome("cannot advance the retention floor", &outcome),
        }
        log.process.environment.sleep(MAINTENANCE_INTERVAL).await;
    }
}

fn get_retention(log: &ActiveLog) -> Duration {
    log.read_state(|view| view.proposed_control.settings.retention)
}

fn get_floor(log: &ActiveLog) -> TimeEntry {
    log.read_state(|view| view.proposed_control.get_floor())
}

/// Returns the latest commit time that has expired.
fn get_expiry_time(log: &ActiveLog, retention: Duration) -> Timestamp {
    let now = log.process.environment.get_instant();
    log.read_clock(|clock| clock.record.get_expiry_time(clock.get_time(now), retention))
}

/// Returns the commit time up to which a floor with `retention` is due.
pub(super) fn get_floor_time(log: &ActiveLog, retention: Duration) -> Timestamp {
    // Rounding down makes the steps, and so the number of floor records, independent of the write rate.
    let step_us = retention.mul_f64(FLOOR_STEP_SHARE).as_micros().clamp(1, u64::MAX.into()) as u64;
    Timestamp(get_expiry_time(log, retention).0 / step_us * step_us)
}

/// Format 1 may have no record of the steps, and its upgrade infers only those in the unarchived time index.
async fn infer_archived_steps(log: &ActiveLog, retention: Duration) -> Result<(), BucketError> {
    if !log.read_clock(|clock| clock.record.has_unread_archive()) {
        return Ok(());
    }
    let (bucket, min_span) = (&log.process.bucket, ClockRecord::get_max_commit_interval(retention));
    let mut chunks = Vec::new();
    // The chunk that holds the floor is read even if little of it is unexpired.
    let start_time = get_floor(log).commit_time - min_span;
    for name in TimeChunk::list_long_chunks(bucket, start_time, min_span).await? {
        chunks.push(bucket.get_stored(&name).await?);
    }
    log.update_clock(|clock| {
        clock.record.replace_archive_step(&chunks, retention);
        true
    });
    Ok(())
}

/// An operator who shortens the retention has confirmed the deletion of every older commit time. That
/// is taken literally only while all clocks agree.
fn remove_clock_steps(log: &ActiveLog) {
    let environment = &log.process.environment;
    let (now, wall_time) = (environment.get_instant(), environment.get_wall_time().into());
    log.update_clock(|clock| {
        let do_clocks_agree = clock.describe_offset(now, wall_time).is_none();
        if do_clocks_agree {
            clock.record.remove_steps_through(Timestamp(u64::MAX));
        }
        do_clocks_agree
    });
}

/// See [`ClockRecord::get_idle_commit_interval`]. A time to live may be much shorter than the retention.
fn commit_idle_time(log: &ActiveLog, retention: Duration) {
    let (committed, now) = (log.get_head(), log.get_now().time);
    let settings = log.read_state(|view| view.proposed_control.settings.clone());
    let class_floors =
        settings.retention_classes.iter().map(|(retention, class)| (*retention, class.floor_txid));
    let intervals = (class_floors.take_while(|(other, _)| *other < retention))
        .chain([(retention, committed.head.floor_txid)])
        .filter(|(_, floor_txid)| *floor_txid < committed.head.committed_txid)
        .map(|(retention, _)| ClockRecord::get_idle_commit_interval(retention));
    let interval = intervals.chain(settings.has_timers.then_some(IDLE_SEGMENT_INTERVAL)).min();
    if interval.is_some_and(|interval| now - committed.link.commit_time >= interval) {
        log.close_time(now);
    }
}

/// Returns the last segment at or before `time` that may become the floor, which is deleted.
///
/// The empty segment of a promotion shows whether the times up to the next segment are lost, so it stays until that
/// expires. It is in slot 0, and 1 microsecond after its predecessor, which serves as well.
async fn find_floor_entry(
    times: &TimeResolver,
    time: Timestamp,
) -> Result<Option<TimeEntry>, BucketError> {
    let mut floor = times.find_entry(time).await?;
    while let Some(entry) = floor.filter(|entry| entry.position.slot == 0)
        && let Some(previous_time) = entry.commit_time.0.checked_sub(1).map(Timestamp)
        && let Some(previous) = times.find_entry(previous_time).await?
        && (previous.commit_time, previous.last_txid) == (previous_time, entry.last_txid)
    {
        floor = Some(previous);
    }
    Ok(floor)
}

/// Proposes a higher floor if one is due. `floor_instant` is when that last happened.
async fn advance_floor(
    log: &ActiveLog,
    times: &TimeResolver,
    retention: Duration,
    floor_instant: &mut Instant,
) -> Result<(), BucketError> {
    let (now, floor) = (log.process.environment.get_instant(), get_floor(log));
    let time = get_floor_time(log, retention);
    if let Some(entry) =
        find_floor_entry(times, time).await?.filter(|entry| entry.position > floor.position)
        && (entry.last_txid > floor.last_txid || now - *floor_instant >= IDLE_SEGMENT_INTERVAL)
    {
        *floor_instant = now;
        if log.process.bucket.get_bucket().is_full() {
            for step in list_floor_steps(log, floor, entry) {
                log.propose_floor(step, retention);
            }
        }
        log.propose_floor(entry, retention);
    }
    Ok(())
}

/// Returns floors between `floor` and `target`, at doubling segment counts from the lowest watermark of a tail.
/// Segments are deleted only up to a floor, and a full bucket may have space for only a part of a tail.
fn list_floor_steps(log: &ActiveLog, floor: TimeEntry, target: TimeEntry) -> Vec<TimeEntry> {
    log.read_state(|view| {
        let headers =
            view.state.tails.iter().filter_map(|tail| tail.iterate_headers(Txid::ZERO).next());
        let Some(start_txid) = headers.map(|header| header.previous.last_txid).min() else {
            return Vec::new();
        };
        (view.state.committed.times.iterate_writes_after(start_txid).zip(1usize..))
            .filter_map(|(step, count)| count.is_power_of_two().then_some(step))
            .filter(|step| floor.position < step.position && step.position < target.position)
            .collect()
    })
}

/// Returns by how much clock steps delay the floor, if they keep a transaction beyond the retention.
async fn find_expiry_delay(
    log: &ActiveLog,
    times: &TimeResolver,
    retention: Duration,
) -> Result<Option<Duration>, BucketError> {
    let due_time = log.get_now().time - retention;
    let delay = due_time - get_expiry_time(log, retention);
    let max_delay = retention.mul_f64(MAX_DELAY_SHARE).max(MIN_REPORTED_DELAY);
    if delay <= max_delay {
        return Ok(None);
    }
    let overdue = times.find_entry(due_time - max_delay).await?;
    Ok(overdue.filter(|entry| entry.last_txid > get_floor(log).last_txid).map(|_| delay))
}
