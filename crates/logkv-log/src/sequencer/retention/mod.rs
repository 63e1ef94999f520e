//! Commit times, checkpoints, the retention floor, and deleting what has expired.

mod bucket_clock;
mod checkpoints;
mod class_floors;
pub mod clock;
pub mod clock_readings;
mod floor;
pub mod times;

use std::sync::Arc;
use std::time::Duration;

use super::active::ActiveSequencer;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);

/// Runs the active sequencer's periodic jobs.
pub async fn run_maintenance(active: Arc<ActiveSequencer>) {
    futures::join!(
        floor::run_floor(&active),
        class_floors::run_class_floors(&active),
        clock_readings::run_clock_readings(&active),
        checkpoints::run_checkpoints(&active),
    );
}
