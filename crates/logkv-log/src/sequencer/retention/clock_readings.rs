//! The driver of the [`CommitClock`]: it reads the bucket's clock, and logs the clock's record.

use std::time::Duration;

use bytes::Bytes;
use logkv_protocol::Timestamp;
use logkv_runtime::{Backoff, Instant};
use logkv_storage::BucketError;

use crate::sequencer::clock::{BucketClock, ClockSources, CommitClock};
use crate::sequencer::commit::ActiveLog;
use crate::sequencer::config::MAINTENANCE_INTERVAL;
use crate::sequencer::process::Process;
use crate::state::Checkpoint;

/// The bucket's clock is read again when the wall clock moves this far against the monotonic one.
const CLOCK_STEP_THRESHOLD: Duration = Duration::from_secs(1);
/// The intervals between readings while the clocks disagree.
const OFFSET_BACKOFF: Backoff = Backoff::new(MAINTENANCE_INTERVAL, Duration::from_secs(60));

/// Returns the clock of a new epoch, whose claim had the modification time `claim_time` at `claim_end`.
pub fn create_commit_clock(
    process: &Process,
    committed: &Checkpoint,
    claim_time: Timestamp,
    claim_end: Instant,
) -> CommitClock {
    let environment = &process.environment;
    let sources = ClockSources {
        instant: environment.get_instant(),
        wall_time: environment.get_wall_time().into(),
        bucket: BucketClock::new(claim_time, *process.claim_start.lock()..claim_end),
        boot_id: environment.get_boot_id(),
        inherited_origin_time: *process.clock_origin_time.lock(),
    };
    CommitClock::new(sources, committed, process.config.max_clock_step)
}

/// Logs the origin of a standby's monotonic clock, which a restarted process on its host continues from.
pub fn record_standby_clock(log: &ActiveLog, boot_id: String, uptime: Duration) {
    log.update_clock(|clock| {
        let is_unknown = clock.record.find_origin(&boot_id).is_none();
        if is_unknown {
            let time = clock.get_reference_time(log.process.environment.get_instant());
            clock.record.set_origin(boot_id, time - uptime);
        }
        is_unknown
    });
}

/// Reads the bucket's clock whenever the clocks are in doubt, and reports their offset. Each checkpoint
/// reads it too.
pub async fn run_clock_readings(log: &ActiveLog) {
    let environment = &log.process.environment;
    let problem = environment.create_problem("clock");
    let mut wall_origin = get_wall_origin(log);
    let (mut backoff, mut reading_instant) = (OFFSET_BACKOFF, None);
    loop {
        let step_us = get_wall_origin(log).0.abs_diff(wall_origin.0);
        // Both of this host's clocks may have stood still, which only a caller's clock reveals.
        let is_suspect = log.replace_clock_suspect(false);
        let is_due = reading_instant.take_if(|due| *due <= environment.get_instant()).is_some();
        if is_suspect || is_due || step_us > CLOCK_STEP_THRESHOLD.as_micros() as u64 {
            let origin = get_wall_origin(log);
            match probe_clock(log).await {
                Ok(()) => wall_origin = origin,
                Err(error) => tracing::warn!(%error, "cannot read the bucket's clock"),
            }
        }
        let (now, wall_time) = (environment.get_instant(), environment.get_wall_time().into());
        let origin_time =
            log.read_clock(|clock| clock.get_reference_time(now)) - now.since_origin();
        *log.process.clock_origin_time.lock() = Some(origin_time);
        let offset = log.read_clock(|clock| clock.describe_offset(now, wall_time));
        if let Some(message) = offset {
            problem.set_message(message);
            reading_instant.get_or_insert_with(|| now + backoff.take_delay(environment));
        } else {
            problem.clear_message();
            (backoff, reading_instant) = (OFFSET_BACKOFF, None);
        }
        environment.sleep(MAINTENANCE_INTERVAL).await;
    }
}

/// Creates a new object, and corrects the commit clock with its modification time.
pub async fn create_and_read_clock(
    log: &ActiveLog,
    name: &str,
    bytes: Bytes,
) -> Result<(), BucketError> {
    let (environment, bucket) = (&log.process.environment, &log.process.bucket);
    let start = environment.get_instant();
    bucket.create(name, bytes).await?;
    let end = environment.get_instant();
    let time = bucket.head(name).await?.last_modified.into();
    log.update_clock(|clock| clock.record_reading(time, start..end, environment.get_instant()));
    Ok(())
}

async fn probe_clock(log: &ActiveLog) -> Result<(), BucketError> {
    let name = format!("checkpoints/probes/{:x}", log.process.environment.get_random_u64());
    create_and_read_clock(log, &name, Bytes::new()).await?;
    // The reading is valid, and repeating it would leave one more object each time.
    if let Err(error) = log.process.bucket.delete(&[name]).await {
        tracing::warn!(%error, "cannot delete a probe");
    }
    Ok(())
}

/// Returns the wall time at the monotonic clock's origin.
fn get_wall_origin(log: &ActiveLog) -> Timestamp {
    let environment = &log.process.environment;
    Timestamp::from(environment.get_wall_time()) - environment.get_instant().since_origin()
}
