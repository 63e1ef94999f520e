//! Removes the timers of versions that were replaced or deleted, before those timers are due.
//!
//! A timer contains its key. It would keep a deleted key's name in every snapshot for the whole time to live.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use logkv_index::{PassSchedule, ShardIndex};
use logkv_protocol::Result;

use super::pass::Pass;
use crate::node::NodeState;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const CONCURRENT_TENANT_COUNT: usize = 64;

/// Examines every timer in `index` periodically, until the future is dropped.
pub(super) async fn run_cleanup(state: Arc<NodeState>, index: Arc<ShardIndex>) {
    let (environment, context) = (&state.environment, &state.index_context);
    let (problem, mut schedule) =
        (environment.create_problem("expiry"), PassSchedule::new(context, 0.0));
    let (mut pause, mut has_failed) = (POLL_INTERVAL, false);
    loop {
        environment.sleep(std::mem::replace(&mut pause, POLL_INTERVAL)).await;
        let (retention, start) =
            (state.log.get_view().settings.retention, environment.get_instant());
        if !schedule.start_due_pass(context, retention) {
            continue;
        }
        let outcome = remove_stale_timers(&state, &index).await;
        schedule.complete_pass(context, outcome.is_ok());
        // A pass fails during every handoff, so only a repeated failure is a problem.
        if std::mem::replace(&mut has_failed, outcome.is_err()) {
            problem.record_outcome("cannot remove the timers of deleted keys", &outcome);
        }
        pause = pause.max(environment.get_instant() - start);
    }
}

/// Returns the last error. One tenant's error does not stop the others.
async fn remove_stale_timers(state: &Arc<NodeState>, index: &Arc<ShardIndex>) -> Result<()> {
    let create_pass = |tenant| Pass { state: state.clone(), index: index.clone(), tenant };
    let passes = stream::iter(index.list_timer_owners().await?).map(create_pass);
    let outcomes = passes.map(Pass::remove_stale_timers).buffer_unordered(CONCURRENT_TENANT_COUNT);
    outcomes.boxed().fold(Ok(()), |earlier, outcome| async { outcome.and(earlier) }).await
}
