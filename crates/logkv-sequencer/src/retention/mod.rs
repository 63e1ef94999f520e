//! Clock readings, checkpoints, the retention floor, and deleting what has expired.

mod checkpoints;
mod class_floors;
mod clock_readings;
mod floor;
mod lost_times;
mod missing_objects;
mod times;

use std::sync::Arc;

pub use self::clock_readings::{create_commit_clock, record_standby_clock};
pub use self::lost_times::is_restored;
pub use self::missing_objects::{report_missing_objects, watch_later_claims};
pub use self::times::TimeResolver;
use super::commit::ActiveLog;

/// Runs the active sequencer's periodic jobs.
pub async fn run_maintenance(log: Arc<ActiveLog>, times: Arc<TimeResolver>) {
    futures::join!(
        floor::run_floor(&log, &times),
        class_floors::run_class_floors(&log, &times),
        clock_readings::run_clock_readings(&log),
        checkpoints::run_checkpoints(&log),
    );
}
