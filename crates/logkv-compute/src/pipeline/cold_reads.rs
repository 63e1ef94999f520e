//! The reads of a new node while its replicas load a state that fits in memory.
//!
//! That takes seconds, in which a busy node gets millions of reads. A task and a miss for each would take the
//! processors from the loading. So beyond the first few they wait as batches, and then run as a backlog.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_runtime::Instant;
use logkv_storage::batch_disk_reads;
use parking_lot::Mutex;

use super::Pipeline;
use super::reads::{LocalRead, Schedule};
use crate::node::NodeState;
use crate::routing::{Location, ShardEntry};

/// In each interval this many reads try the bucket, so a node with little traffic answers at once.
const MAX_COLD_READS: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

type LoadingEnd = BoxFuture<'static, ()>;

#[derive(Default)]
pub(crate) struct LoadingWait {
    /// All held batches share it.
    end: Mutex<Option<WeakShared<LoadingEnd>>>,
    /// The start of the current interval, and its reads of loading replicas.
    interval: Mutex<(Instant, usize)>,
}

fn is_loading(shard: &ShardEntry) -> bool {
    shard.location == Location::Local
        && shard.index.as_ref().is_none_or(|index| index.is_warm_soon())
}

impl LoadingWait {
    /// Counts a read of a loading replica, and returns whether it must wait.
    fn count_read(&self, now: Instant) -> bool {
        let (start, read_count) = &mut *self.interval.lock();
        if now - *start >= POLL_INTERVAL {
            (*start, *read_count) = (now, 0);
        }
        *read_count += 1;
        *read_count > MAX_COLD_READS
    }

    fn wait_for_end(&self, state: &Arc<NodeState>) -> Shared<LoadingEnd> {
        let mut current = self.end.lock();
        if let Some(end) =
            current.as_ref().and_then(WeakShared::upgrade).filter(|end| end.peek().is_none())
        {
            return end;
        }
        let node = state.clone();
        // In a task, so that its timer wakes no batch.
        let task = state.environment.spawn_task(async move {
            let deadline = node.environment.get_instant() + AVAILABILITY_TIMEOUT;
            while node.environment.get_instant() < deadline
                && node.routing.get_table().shards.iter().any(is_loading)
            {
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
        let (table, now) = (state.routing.get_table(), state.environment.get_instant());
        let is_cold = |local: &mut LocalRead| {
            table.find_shard(local.read.tenant_hash).is_some_and(is_loading)
                && state.loading_wait.count_read(now)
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
            pipeline.run_reads(held, schedule).await;
        }));
    }
}
