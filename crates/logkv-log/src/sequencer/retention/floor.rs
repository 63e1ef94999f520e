//! Advancing the retention floor, by the age of history on monotonic clocks.

use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_runtime::Instant;
use logkv_storage::BucketError;

use super::MAINTENANCE_INTERVAL;
use super::clock_readings::propose_clock_record;
use super::times::find_time_entry;
use crate::sequencer::active::ActiveSequencer;
use crate::state::{ClockRecord, ControlRecord, IDLE_SEGMENT_INTERVAL, TimeEntry};

/// The floor moves in steps of this share of the retention, or of the interval if that is longer.
const FLOOR_STEP_SHARE: f64 = 0.004;
/// A longer delay of the floor is reported. The share covers a step and an idle commit interval.
const MAX_DELAY_SHARE: f64 = 0.01;
const MIN_REPORTED_DELAY: Duration = Duration::from_secs(10);

pub async fn run_floor(active: &ActiveSequencer) {
    let problem = active.process.environment.create_problem("retention");
    let (mut floor_instant, mut previous_retention) = (Instant::default(), get_retention(active));
    loop {
        let retention = get_retention(active);
        if retention < std::mem::replace(&mut previous_retention, retention) {
            remove_clock_steps(active);
        }
        commit_idle_time(active, retention);
        let pass = async {
            advance_floor(active, retention, &mut floor_instant).await?;
            find_expiry_delay(active, retention).await
        };
        match pass.await {
            Ok(Some(delay)) => problem.set_message(format_args!(
                "history expires up to {} s late, because a downtime or a clock step does not count \
                 toward its age; shortening the retention ends this",
                delay.as_secs()
            )),
            outcome => problem.record_outcome("cannot advance the retention floor", &outcome),
        }
        active.process.environment.sleep(MAINTENANCE_INTERVAL).await;
    }
}

fn get_retention(active: &ActiveSequencer) -> Duration {
    active.appender.lock().proposed_control.settings.retention
}

fn get_floor(active: &ActiveSequencer) -> TimeEntry {
    active.appender.lock().proposed_control.get_floor()
}

/// Returns the latest commit time that has expired.
fn get_expiry_time(active: &ActiveSequencer, retention: Duration) -> Timestamp {
    let now = active.get_now();
    let clock = active.clock.lock();
    clock.record.get_expiry_time(now.time.min(clock.get_reference_time(now.instant)), retention)
}

/// Returns the commit time up to which a floor with `retention` is due.
pub(super) fn get_floor_time(active: &ActiveSequencer, retention: Duration) -> Timestamp {
    // Rounding down makes the steps, and so the number of floor records, independent of the write rate.
    let step_us = retention.mul_f64(FLOOR_STEP_SHARE).as_micros().clamp(1, u64::MAX.into()) as u64;
    Timestamp(get_expiry_time(active, retention).0 / step_us * step_us)
}

/// An operator who shortens the retention has confirmed the deletion of every older commit time. That
/// is taken literally only while all clocks agree.
fn remove_clock_steps(active: &ActiveSequencer) {
    let environment = &active.process.environment;
    let (now, wall_time) = (environment.get_instant(), environment.get_wall_time().into());
    active.update_appender(|appender| {
        let mut clock = active.clock.lock();
        if clock.describe_offset(now, wall_time).is_none() {
            clock.record.remove_steps_through(Timestamp(u64::MAX));
            propose_clock_record(appender, &mut clock);
        }
    });
}

/// See [`ClockRecord::get_idle_commit_interval`].
fn commit_idle_time(active: &ActiveSequencer, retention: Duration) {
    let committed = *active.head.borrow();
    let now = active.get_now().time;
    let interval = ClockRecord::get_idle_commit_interval(retention);
    if committed.head.floor_txid < committed.head.committed_txid
        && now - committed.commit_time >= interval
    {
        active.update_appender(|appender| appender.close_time(now));
    }
}

/// Proposes a higher floor if one is due. `floor_instant` is when that last happened.
async fn advance_floor(
    active: &ActiveSequencer,
    retention: Duration,
    floor_instant: &mut Instant,
) -> Result<(), BucketError> {
    let (now, floor) = (active.process.environment.get_instant(), get_floor(active));
    let time = get_floor_time(active, retention);
    if let Some(entry) =
        find_time_entry(active, time).await?.filter(|entry| entry.position > floor.position)
        && (entry.last_txid > floor.last_txid || now - *floor_instant >= IDLE_SEGMENT_INTERVAL)
    {
        *floor_instant = now;
        active.update_appender(|appender| {
            if appender.proposed_control.settings.retention == retention {
                drop(appender.propose_record(ControlRecord::AdvanceFloor(entry)));
            }
        });
    }
    Ok(())
}

/// Returns by how much clock steps delay the floor, if they keep a transaction beyond the retention.
async fn find_expiry_delay(
    active: &ActiveSequencer,
    retention: Duration,
) -> Result<Option<Duration>, BucketError> {
    let due_time = active.get_now().time - retention;
    let delay = due_time - get_expiry_time(active, retention);
    let max_delay = retention.mul_f64(MAX_DELAY_SHARE).max(MIN_REPORTED_DELAY);
    if delay <= max_delay {
        return Ok(None);
    }
    let overdue = find_time_entry(active, due_time - max_delay).await?;
    Ok(overdue.filter(|entry| entry.last_txid > get_floor(active).last_txid).map(|_| delay))
}
