//! Deletes the versions whose time to live has ended. Each shard's indexer runs it (journal/expiry.md).
//!
//! The [timers](logkv_log::timer) are in the index, and memory holds only one time for each tenant. The
//! sequencer checks each expiry's time and versions again, so a node that lags, has a wrong clock or is
//! no longer the indexer deletes nothing early or twice.

mod cleanup;
mod pass;
mod schedule;

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use logkv_index::ShardIndex;
use logkv_protocol::Timestamp;
use logkv_runtime::ThreadPool;

use self::pass::Pass;
use self::schedule::Schedule;
use crate::node::NodeState;

/// Bounds the memory of a node's expiries.
pub(crate) const MAX_TIMERS_IN_FLIGHT: usize = 64 << 10;
/// Few pages, because they share the threads with the expiries that are due.
pub(crate) const MAX_CLEANUP_TIMERS_IN_FLIGHT: usize = 8 << 10;
/// A tenant's timers that are due within one interval share a transaction.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PASSES_PER_SHARD: usize = 4096;
/// A pass fails during every handoff, so only a longer delay is a problem.
const MAX_NORMAL_DELAY: Duration = Duration::from_secs(30);
/// A successor on a new host cannot count the time since the last commit toward a time to live. So the
/// log has a commit in each such interval while a timer is due within [`NEAR_TIMER_DURATION`].
const COMMIT_INTERVAL_US: u64 = 1_000_000;
/// The sequencer's own idle commits, every 15 s, lose about 0.5% of this.
const NEAR_TIMER_DURATION: Duration = Duration::from_secs(3000);

/// Expires the versions in `index` until the future is dropped.
pub(crate) async fn run_expiry(state: Arc<NodeState>, index: Arc<ShardIndex>) {
    let environment = state.environment.with_pool(ThreadPool::Stream);
    let mut views = state.log.watch_view();
    while !state.log.get_view().settings.has_timers {
        views.changed().await.expect("the log client holds the sender");
    }
    let _cleanup = environment.spawn_task(cleanup::run_cleanup(state.clone(), index.clone()));
    let (problem, mut schedule) = (environment.create_problem("expiry"), Schedule::default());
    let owners = loop {
        environment.sleep(TICK_INTERVAL).await;
        match index.list_timer_owners().await {
            Ok(owners) => break owners,
            Err(error) => problem.set_message(format_args!("cannot find the timers: {error}")),
        }
    };
    owners.into_iter().for_each(|tenant| schedule.add_due_time(tenant, Timestamp(0)));
    let (mut passes, mut last_error) = (FuturesUnordered::new(), None);
    let (mut closed_time, mut _commit_task) = (Timestamp(0), None);
    loop {
        let now = environment.get_instant();
        let timer_time = state.get_time() - state.log.get_view().settings.clock_offset;
        for (tenant, timers) in index.take_new_timers() {
            schedule.add_due_time(tenant, timers.first_time);
        }
        for (tenant, start_time) in schedule.start_passes(timer_time, now, MAX_PASSES_PER_SHARD) {
            let pass = Pass { state: state.clone(), index: index.clone(), tenant };
            passes.push(environment.spawn_task(async move {
                (pass.fire_timers(start_time, timer_time).await, pass.tenant)
            }));
        }
        // Every shard requests the same time, so they share one commit.
        let time = Timestamp(state.get_time().0 / COMMIT_INTERVAL_US * COMMIT_INTERVAL_US);
        if time != closed_time && schedule.has_user_timer_before(timer_time + NEAR_TIMER_DURATION) {
            let log = state.log.clone();
            let commit = async move { drop(log.resolve_time(time).await) };
            (closed_time, _commit_task) = (time, Some(environment.spawn_task(commit)));
        }
        environment.sleep(TICK_INTERVAL).await;
        while let Some(Some((outcome, tenant))) =
            tokio::task::unconstrained(passes.next()).now_or_never()
        {
            match outcome {
                Ok(next_time) => schedule.complete_pass(tenant, next_time),
                Err(error) => {
                    schedule.repeat_pass(tenant);
                    last_error = Some(error);
                }
            }
        }
        match schedule.find_delayed_tenant(now, MAX_NORMAL_DELAY) {
            Some(tenant) => problem.set_message(format_args!(
                "keys of tenant {tenant} expire over {MAX_NORMAL_DELAY:?} late{}",
                last_error
                    .as_ref()
                    .map(|error| format!("; the last error was {error}"))
                    .unwrap_or_default()
            )),
            None => problem.clear_message(),
        }
    }
}
