//! The driver of the [`CommitClock`]: it reads the bucket's clock, and logs the clock's record.

use std::time::Duration;

use bytes::Bytes;
use logkv_log::format::{ClockReading, create_timed_object, probe_clock};
use logkv_log::state::Checkpoint;
use logkv_protocol::Timestamp;
use logkv_runtime::{Backoff, Environment, Instant};
use logkv_storage::BucketError;

use crate::clock::{BucketClock, ClockSources, CommitClock, SegmentTime, get_truncation_bound};
use crate::commit::ActiveLog;
use crate::config::MAINTENANCE_INTERVAL;
use crate::leadership::heartbeats::ClockReport;
use crate::process::Process;

/// The bucket's clock is read again when the wall clock moves this far against the monotonic one.
const CLOCK_STEP_THRESHOLD: Duration = Duration::from_secs(1);
/// The intervals between readings while the clocks disagree. A step that is held back needs one to be followed.
const OFFSET_BACKOFF: Backoff = Backoff::new(MAINTENANCE_INTERVAL, Duration::from_secs(15));
/// Bounds the probes that callers with wrong clocks cause.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The readings that a takeover adds if its claim was too slow to tell the time.
const MAX_TAKEOVER_PROBES: usize = 2;
/// The interval between the readings that find the start of a second of the bucket's clock.
const TICK_PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// A standby's report that took longer says too little.
const MAX_REPORT_ROUND_TRIP: Duration = Duration::from_secs(1);

/// Returns the clock of a new epoch, whose claim had the modification time `claim_time` at `claim_end`.
pub async fn create_commit_clock(
    process: &Process,
    committed: &Checkpoint,
    (claim_time, claim_end): (Timestamp, Instant),
    has_resignation: bool,
) -> Result<CommitClock, BucketError> {
    let environment = &process.environment;
    let mut bucket = BucketClock::new(claim_time, *process.claim_start.lock()..claim_end);
    for _ in 0..MAX_TAKEOVER_PROBES {
        if bucket.is_inconclusive()
            && let Some((time, interval)) = probe_clock(&process.bucket).await
        {
            bucket.record_reading(time, interval);
        }
    }
    let segment_time = find_segment_time(process, committed, has_resignation).await?;
    // Only two truncated times measure the downtime for a process that has not followed the predecessor.
    if matches!(segment_time, SegmentTime::ModificationTime(_))
        && process.clock_origin_time.lock().is_none()
    {
        let timeout = get_truncation_bound(claim_time) + TICK_PROBE_INTERVAL;
        environment.timeout(timeout, find_clock_tick(process, &mut bucket)).await.ok();
    }
    let (instant, wall_time) = read_host_clocks(environment);
    let sources = ClockSources {
        instant,
        wall_time,
        bucket,
        boot_id: process.boot_id.clone(),
        inherited_origin_time: *process.clock_origin_time.lock(),
        segment_time,
        receipt_instant: process.find_receipt_instant(committed.head),
    };
    Ok(CommitClock::new(sources, committed, process.config.max_clock_step))
}

/// Reads the bucket's clock until its time advances, after which `bucket` no longer lags by a truncation.
async fn find_clock_tick(process: &Process, bucket: &mut BucketClock) {
    let mut first_time = None;
    while let Some((time, interval)) = probe_clock(&process.bucket).await {
        let next_instant = interval.start + TICK_PROBE_INTERVAL;
        bucket.record_reading(time, interval);
        if time > *first_time.get_or_insert(time) {
            return;
        }
        process.environment.sleep_until(next_instant).await;
    }
}

/// Returns when the last segment was created, unless no recorded origin measures the time since then.
async fn find_segment_time(
    process: &Process,
    committed: &Checkpoint,
    has_resignation: bool,
) -> Result<SegmentTime, BucketError> {
    let end = committed.head.end;
    let record = committed.control.clock.as_ref();
    let Some(record) = record.filter(|record| record.find_origin(&process.boot_id).is_some())
    else {
        return Ok(SegmentTime::Unknown);
    };
    if record.is_sequencer_host(&process.boot_id) || has_resignation {
        return Ok(SegmentTime::CommitTime);
    }
    // A pack is later than its segments, which only shortens the age.
    let time = process.reader.find_storage_time(end.epoch.get_position(end.slot - 1)).await?;
    Ok(time.map_or(SegmentTime::Unknown, |time| SegmentTime::ModificationTime(time.into())))
}

/// Logs the origin of a standby's monotonic clock, which a successor on its host continues from, and
/// returns it. The report may have waited in either process, so it is dated by the heartbeat that it answers.
pub fn record_standby_clock(log: &ActiveLog, report: ClockReport) -> Option<Timestamp> {
    let ClockReport { boot_id, uptime, heartbeat_uptime } = report;
    let now = log.process.environment.get_instant();
    let round_trip = now - Instant::from_origin(heartbeat_uptime);
    let mut origin_time = None;
    if round_trip <= MAX_REPORT_ROUND_TRIP {
        log.update_clock(|clock| {
            origin_time = Some(clock.get_current_origin_time(now) + heartbeat_uptime - uptime);
            let time = clock.get_origin_time() + heartbeat_uptime - uptime;
            clock.record_standby_origin(boot_id, time..=time + round_trip)
        });
    }
    origin_time
}

/// Corrects the commit clock, reads the bucket's whenever the clocks are in doubt, and reports their
/// offset. Each checkpoint reads it too.
pub async fn run_clock_readings(log: &ActiveLog) {
    let environment = &log.process.environment;
    let problem = environment.create_problem("clock");
    let mut wall_origin = read_wall_origin(environment);
    let (mut backoff, mut reading_instant) = (OFFSET_BACKOFF, None);
    let (check, mut is_suspect) = (log.get_clock_check(), false);
    loop {
        let origin = read_wall_origin(environment);
        let has_stepped = (origin - wall_origin).max(wall_origin - origin) > CLOCK_STEP_THRESHOLD;
        let start = environment.get_instant();
        let is_due = reading_instant.take_if(|due| *due <= start).is_some();
        let reading = match is_suspect || is_due || has_stepped {
            true => probe_clock(&log.process.bucket).await.inspect(|_| wall_origin = origin),
            false => None,
        };
        correct_clock(log, reading);
        if is_suspect {
            check.probe_instant.send_replace(start);
        }
        let (now, wall_time) = read_host_clocks(environment);
        let (offset, is_inconclusive) = log.read_clock(|clock| {
            (clock.describe_offset(now, wall_time), clock.bucket.is_inconclusive())
        });
        if offset.is_some() || is_inconclusive {
            reading_instant.get_or_insert_with(|| now + backoff.take_delay(environment));
        } else {
            (backoff, reading_instant) = (OFFSET_BACKOFF, None);
        }
        match offset.or_else(|| describe_blocked_deletion(log)) {
            Some(message) => problem.set_message(message),
            None => problem.clear_message(),
        }
        let deadline = environment.get_instant() + MAINTENANCE_INTERVAL;
        environment.sleep_until(start + MIN_PROBE_INTERVAL).await;
        is_suspect = environment.timeout_at(deadline, check.demand.notified()).await.is_ok();
    }
}

fn describe_blocked_deletion(log: &ActiveLog) -> Option<String> {
    let time = log.read_state(|view| {
        let retained_start = view.state.committed.control.get_retained_start();
        view.state.leading_requests.find_blocking_time(retained_start)
    })?;
    Some(format!(
        "writes during a clock step had request IDs from {time}; until those expire, no later segment is \
         deleted and no deleted value is erased"
    ))
}

/// Creates a new object, and corrects the commit clock with its modification time.
pub async fn create_and_read_clock(
    log: &ActiveLog,
    name: &str,
    bytes: Bytes,
) -> Result<(), BucketError> {
    correct_clock(log, Some(create_timed_object(&log.process.bucket, name, bytes).await?));
    Ok(())
}

fn correct_clock(log: &ActiveLog, reading: Option<ClockReading>) {
    log.update_clock(|clock| {
        reading.into_iter().for_each(|(time, interval)| clock.record_reading(time, interval));
        let (now, wall_time) = read_host_clocks(&log.process.environment);
        let has_changed = clock.correct_time(now, wall_time);
        log.process.record_clock_origin(clock.get_current_origin_time(now));
        has_changed
    });
}

/// Returns the monotonic and the wall clock's reading at one instant.
fn read_host_clocks(environment: &Environment) -> (Instant, Timestamp) {
    let (wall_origin, now) = (read_wall_origin(environment), environment.get_instant());
    (now, wall_origin + now.since_origin())
}

/// Returns the wall time at the monotonic clock's origin.
fn read_wall_origin(environment: &Environment) -> Timestamp {
    let read_origin =
        || Timestamp::from(environment.get_wall_time()) - environment.get_instant().since_origin();
    // A pause between the two clocks' readings makes one result too early.
    read_origin().max(read_origin())
}
