//! Reading the bucket's clock from the modification time of a new object.

use std::time::Duration;

use bytes::Bytes;
use logkv_protocol::Timestamp;
use logkv_storage::BucketError;

use super::MAINTENANCE_INTERVAL;
use crate::sequencer::active::ActiveSequencer;

/// The bucket's clock is read again when the wall clock moves this far against the monotonic one.
const CLOCK_STEP_THRESHOLD: Duration = Duration::from_secs(1);

/// Reads the bucket's clock whenever this host's clocks are in doubt. Each checkpoint reads it too.
pub async fn run_clock_readings(active: &ActiveSequencer) {
    let mut wall_origin = get_wall_origin(active);
    loop {
        let step_us = get_wall_origin(active).0.abs_diff(wall_origin.0);
        // Both of this host's clocks may have stood still, which only a caller's clock reveals.
        let is_suspect = std::mem::take(&mut active.appender.lock().is_clock_suspect);
        if is_suspect || step_us > CLOCK_STEP_THRESHOLD.as_micros() as u64 {
            match probe_clock(active).await {
                Ok(()) => wall_origin = get_wall_origin(active),
                Err(error) => tracing::warn!(%error, "cannot read the bucket's clock"),
            }
        }
        active.process.environment.sleep(MAINTENANCE_INTERVAL).await;
    }
}

/// Creates a new object, and corrects the commit clock with its modification time.
pub async fn create_and_read_clock(
    active: &ActiveSequencer,
    name: &str,
    bytes: Bytes,
) -> Result<(), BucketError> {
    let (environment, bucket) = (&active.process.environment, &active.process.bucket);
    let start = environment.get_instant();
    bucket.create(name, bytes).await?;
    let end = environment.get_instant();
    let time = bucket.head(name).await?.last_modified.into();
    active.clock.lock().record_reading(time, start..end);
    Ok(())
}

async fn probe_clock(active: &ActiveSequencer) -> Result<(), BucketError> {
    let name = format!("checkpoints/probes/{:x}", active.process.environment.get_random_u64());
    create_and_read_clock(active, &name, Bytes::new()).await?;
    active.process.bucket.delete(&[name]).await
}

/// Returns the wall time at the monotonic clock's origin.
fn get_wall_origin(active: &ActiveSequencer) -> Timestamp {
    let environment = &active.process.environment;
    Timestamp::from(environment.get_wall_time()) - environment.get_instant().since_origin()
}
