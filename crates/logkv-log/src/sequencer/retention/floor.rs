//! Advancing the retention floor.

use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_runtime::Instant;
use logkv_storage::BucketError;

use super::MAINTENANCE_INTERVAL;
use super::times::find_time_entry;
use crate::sequencer::active::ActiveSequencer;
use crate::state::ControlRecord;

/// The floor moves in steps of this share of the retention, or of the interval if that is longer.
const FLOOR_STEP_SHARE: f64 = 0.004;
/// Each floor record is a segment that expires in turn, so an idle store writes them only this often.
const IDLE_FLOOR_INTERVAL: Duration = Duration::from_secs(15);

pub async fn run_floor(active: &Arc<ActiveSequencer>) {
    let mut floor_instant = Instant::default();
    loop {
        if let Err(error) = advance_floor(active, &mut floor_instant).await {
            tracing::warn!(%error, "cannot advance the retention floor");
        }
        active.process.environment.sleep(MAINTENANCE_INTERVAL).await;
    }
}

/// Proposes a higher floor if one is due. `floor_instant` is when that last happened.
async fn advance_floor(
    active: &Arc<ActiveSequencer>,
    floor_instant: &mut Instant,
) -> Result<(), BucketError> {
    let environment = &active.process.environment;
    let now = environment.get_instant();
    let bucket_time = active.clock.lock().get_bucket_time(now);
    let earlier_time = bucket_time.min(environment.get_wall_time().into());
    let (floor, retention) = {
        let control = &active.appender.lock().proposed_control;
        (control.get_floor(), control.settings.retention)
    };
    // Rounding down makes the steps, and so the number of floor records, independent of the write rate.
    let step_us = retention.mul_f64(FLOOR_STEP_SHARE).as_micros().max(1) as u64;
    let time = Timestamp((earlier_time - retention).0 / step_us * step_us);
    if let Some(entry) =
        find_time_entry(active, time).await?.filter(|entry| entry.position > floor.position)
        && (entry.last_txid > floor.last_txid || now - *floor_instant >= IDLE_FLOOR_INTERVAL)
        && active.appender.lock().proposed_control.settings.retention == retention
    {
        *floor_instant = now;
        drop(active.propose_record(ControlRecord::AdvanceFloor(entry)));
    }
    Ok(())
}
