//! The reads that need the bucket while their replicas load a state that fits in memory.
//!
//! That takes seconds, in which a busy node gets millions of reads. A task and a miss for each would take the
//! processors from the loading. So beyond the first few they wait as batches, and then run as a backlog.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use logkv_storage::batch_disk_reads;
use parking_lot::Mutex;

use super::Pipeline;
use super::reads::{LocalRead, Schedule};
use crate::node::NodeState;
use crate::routing::{Location, ShardEntry};

/// Reads are held once the requests with a task of their own have this many permits.
const MAX_COLD_PERMITS: usize = 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

type LoadingEnd = BoxFuture<'static, ()>;

/// The one wait for the end of the loading, which all held batches share.
#[derive(Default)]
pub(crate) struct LoadingWait(Mutex<Option<WeakShared<LoadingEnd>>>);

fn is_loading(shard: &ShardEntry) -> bool {
    shard.location == Location::Local
        && shard.index.as_ref().is_some_and(|index| index.is_warm_soon())
}

impl LoadingWait {
    fn wait_for_end(&self, state: &Arc<NodeState>) -> Shared<LoadingEnd> {
        let mut current = self.0.lock();
        if let Some(end) =
            current.as_ref().and_then(WeakShared::upgrade).filter(|end| end.peek().is_none())
        {
            return end;
        }
        let node = state.clone();
        // In a task, so that its timer wakes no batch.
        let task = state.environment.spawn_task(async move {
            while node.routing.get_table().shards.iter().any(is_loading) {
                node.admission.record_recovery(node.environment.get_instant());
                node.environment.sleep(POLL_INTERVAL).await;
            }
        });
        let end = task.boxed().shared();
        *current = end.downgrade();
        end
    }
}

impl Pipeline {
    /// Removes the `reads` that wait for the loading, and serves them after it.
    pub(super) fn hold_cold_reads(
        self: &Arc<Self>,
        reads: &mut Vec<LocalRead>,
        mut schedule: Schedule,
    ) {
        let (state, pipeline) = (self.session.get_state(), self.clone());
        if state.admission.waiting_requests.count_held_permits() < MAX_COLD_PERMITS {
            return;
        }
        let table = state.routing.get_table();
        let is_cold = |local: &mut LocalRead| {
            table.find_shard(local.read.tenant_hash).is_some_and(is_loading)
        };
        let held: Vec<_> = reads.extract_if(.., is_cold).collect();
        if held.is_empty() {
            return;
        }
        let loading_end = state.loading_wait.wait_for_end(state);
        state.environment.spawn(batch_disk_reads(async move {
            loading_end.await;
            pipeline.join_backlog(&mut schedule, held.len()).await;
            let state = pipeline.session.get_state();
            state.admission.record_recovery(state.environment.get_instant());
            pipeline.serve_reads(held, schedule).await;
        }));
    }
}
