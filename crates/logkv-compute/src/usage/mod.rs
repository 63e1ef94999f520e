//! A node's part of the tenants' [usage](logkv_log::usage): it counts reads, measures sizes, and passes on
//! the operator's queries.

mod counters;
mod measurement;
mod meter;
mod pacer;
mod query;
mod reports;
mod sizes;
mod task_source;

use std::sync::Arc;

pub use self::meter::UncountedAnswer;
pub(crate) use self::meter::{BilledRead, UsageMeter, WatchMeter};
pub(crate) use self::reports::send_last_report;
use crate::node::NodeState;

pub(crate) async fn run_usage_jobs(state: Arc<NodeState>) {
    futures::join!(
        state.usage.run_aggregation(),
        reports::run_reports(&state),
        sizes::run_measurements(&state),
    );
}
