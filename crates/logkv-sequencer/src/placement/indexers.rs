//! Which replica indexes each shard. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_log::shard::{NodeId, ShardId, ShardState};
use logkv_log::state::ControlRecord;
use logkv_log::wire::ClusterView;
use logkv_protocol::{Timestamp, Txid};

/// An indexer is replaced when its tail has been waiting for this long without a flush.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A replacement starts the flush again, so each gets twice the time, or a slow link would complete none.
const MAX_TIMEOUT_DOUBLINGS: u32 = 6;
/// For this long after a stall, a node gets only the shards that have no better replica.
const STALL_MEMORY: Duration = Duration::from_secs(600);

/// A shard as it will be once the proposed records commit, and the commit time of its oldest slice.
pub(super) type ShardProgress = (ShardState, Option<Timestamp>);

struct Assignment {
    /// When the indexer was assigned, or last advanced `watermark`.
    progress_time: Timestamp,
    watermark: Txid,
    /// The indexers that were replaced since the tail was last younger than [`STALL_TIMEOUT`].
    stall_count: u32,
}

#[derive(Default)]
pub(super) struct IndexerPlanner {
    assignments: BTreeMap<ShardId, Assignment>,
    /// When each node last stalled.
    stall_times: BTreeMap<NodeId, Timestamp>,
}

impl IndexerPlanner {
    /// Replaces each indexer that has lost its replica, has stalled, is one of `nodes_without_bucket`, or
    /// indexes too many shards.
    pub fn plan_assignments(
        &mut self,
        shards: &[ShardProgress],
        view: &ClusterView,
        nodes_without_bucket: &BTreeSet<NodeId>,
        now: Timestamp,
    ) -> Vec<ControlRecord> {
        let routes: BTreeMap<_, _> = view.shards.iter().map(|route| (route.id, route)).collect();
        self.assignments.retain(|id, _| routes.contains_key(id));
        self.stall_times.retain(|_, time| now - *time < STALL_MEMORY);
        let stalled_ids: BTreeSet<_> = shards
            .iter()
            .filter(|shard| self.detect_stall(shard, now))
            .map(|(shard, _)| shard.id)
            .collect();
        let mut loads = BTreeMap::<NodeId, usize>::new();
        let indexers = shards.iter().filter_map(|(shard, _)| shard.indexer);
        indexers.for_each(|node| *loads.entry(node).or_default() += 1);
        let get_faults = |node: &NodeId| {
            (nodes_without_bucket.contains(node), self.stall_times.contains_key(node))
        };
        let plan_assignment = |(shard, _): &ShardProgress| {
            let (route, assignment) =
                (routes.get(&shard.id)?, self.assignments.get_mut(&shard.id)?);
            let get_load = |node: &NodeId| loads.get(node).copied().unwrap_or(0);
            let get_rank =
                |node: &NodeId| (get_faults(node), Some(*node) == shard.indexer, get_load(node));
            let best = route.serving.iter().copied().min_by_key(get_rank)?;
            match shard.indexer.filter(|node| route.assigned.contains(node)) {
                None => {}
                // A replacement would not help, and would double the timeout of the next.
                Some(_) if get_faults(&best).0 => return None,
                Some(_) if stalled_ids.contains(&shard.id) => assignment.stall_count += 1,
                Some(_) if assignment.stall_count > 0 => return None,
                Some(current) if get_faults(&current).0 => {
                    assignment.stall_count += 1;
                }
                Some(current)
                    if get_faults(&best) <= get_faults(&current)
                        && get_load(&current) > get_load(&best) + 1 => {}
                Some(_) => return None,
            }
            assignment.progress_time = now;
            if let Some(previous) = shard.indexer {
                loads.entry(previous).and_modify(|load| *load -= 1);
            }
            *loads.entry(best).or_default() += 1;
            Some(ControlRecord::AssignIndexer(shard.id, best))
        };
        shards.iter().filter_map(plan_assignment).collect()
    }

    /// Records the shard's progress, and returns whether its indexer has stalled.
    fn detect_stall(&mut self, (shard, oldest_time): &ShardProgress, now: Timestamp) -> bool {
        let (watermark, oldest_time) = (shard.watermark, oldest_time.unwrap_or(now));
        let first_assignment = Assignment { progress_time: now, watermark, stall_count: 0 };
        let assignment = self.assignments.entry(shard.id).or_insert(first_assignment);
        if std::mem::replace(&mut assignment.watermark, watermark) < watermark {
            assignment.progress_time = now;
        }
        if now - oldest_time < STALL_TIMEOUT {
            assignment.stall_count = 0;
        }
        let timeout = STALL_TIMEOUT * (1 << assignment.stall_count.min(MAX_TIMEOUT_DOUBLINGS));
        let has_stalled = now - oldest_time.max(assignment.progress_time) > timeout;
        self.stall_times.extend(shard.indexer.filter(|_| has_stalled).map(|node| (node, now)));
        has_stalled
    }
}
