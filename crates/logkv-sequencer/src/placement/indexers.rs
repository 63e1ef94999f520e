//! Which replica indexes each shard. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_log::shard::{NodeId, ShardId, ShardState};
use logkv_log::state::ControlRecord;
use logkv_log::wire::ClusterView;
use logkv_protocol::{Timestamp, Txid};

use super::state::{LAG_MARGIN, Reports};

/// An indexer is replaced when its tail has been waiting for this long without a flush.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A replacement starts the flush again, so each gets twice the time, or a slow link would complete none.
const MAX_TIMEOUT_DOUBLINGS: u32 = 6;
/// For this long after a stall, a node gets only the shards that have no better replica.
const STALL_MEMORY: Duration = Duration::from_secs(600);
/// The same, after it has lost a shard to a faster replica.
const SLOWNESS_MEMORY: Duration = Duration::from_secs(60);
/// An indexer is slow if its tail stays this many times as old as those of another node, for this long.
const SLOW_AGE_MULTIPLE: u32 = 2;
const SLOW_DURATION: Duration = Duration::from_secs(5);
/// A younger tail may have been flushed a moment ago, and so shows nothing of its indexer's speed.
const MIN_TAIL_AGE: Duration = Duration::from_secs(2);

/// What the nodes have reported, and how the shards are written.
#[derive(Default)]
pub(super) struct IndexerFacts {
    pub nodes_without_bucket: BTreeSet<NodeId>,
    /// Of the replicas that are behind the log.
    pub lags: BTreeMap<(ShardId, NodeId), Duration>,
    pub tail_bytes: BTreeMap<ShardId, u64>,
    /// The shards whose tails limit their writes.
    pub limited_shards: BTreeSet<ShardId>,
}

impl IndexerFacts {
    pub fn new(reports: &Reports) -> Self {
        let mut facts = Self::default();
        for (node, report) in reports {
            facts.nodes_without_bucket.extend(report.lacks_bucket.then_some(*node));
            let lagging = report.progress.iter().filter(|(_, progress)| progress.is_behind);
            facts.lags.extend(lagging.map(|(id, progress)| ((*id, *node), progress.lag)));
        }
        facts
    }
}

/// A shard as it will be once the proposed records commit, and the commit time of its oldest slice.
pub(super) type ShardProgress = (ShardState, Option<Timestamp>);

/// The tails that one node indexes.
#[derive(Clone, Copy, Default)]
struct FlushSpeed {
    max_age: Duration,
    /// The sum of their sizes over their ages.
    bytes_per_s: f64,
}

impl FlushSpeed {
    fn measure_nodes(
        shards: &[ShardProgress],
        facts: &IndexerFacts,
        now: Timestamp,
    ) -> BTreeMap<NodeId, Self> {
        let mut speeds = BTreeMap::<_, Self>::new();
        for (shard, oldest_time) in shards {
            let (Some(node), Some(time)) = (shard.indexer, oldest_time) else { continue };
            let (speed, age) = (speeds.entry(node).or_default(), MIN_TAIL_AGE.max(now - *time));
            speed.max_age = speed.max_age.max(age);
            speed.bytes_per_s +=
                *facts.tail_bytes.get(&shard.id).unwrap_or(&0) as f64 / age.as_secs_f64();
        }
        speeds
    }
}

struct Assignment {
    /// When the indexer was assigned, or last advanced `watermark`.
    progress_time: Timestamp,
    watermark: Txid,
    /// The indexers that were replaced since the tail was last younger than [`STALL_TIMEOUT`].
    stall_count: u32,
    /// Since when the tail has been far older than those of another replica's node.
    slow_start: Option<Timestamp>,
}

#[derive(Default)]
pub(super) struct IndexerPlanner {
    assignments: BTreeMap<ShardId, Assignment>,
    /// Until when each node that has stalled or was slow gets only the shards that have no better replica.
    penalty_ends: BTreeMap<NodeId, Timestamp>,
}

impl IndexerPlanner {
    /// Replaces each indexer that has lost its replica, has stalled, lacks the bucket, is far behind another
    /// replica, slows the writes by flushing far later than that would, or indexes too many shards.
    pub fn plan_assignments(
        &mut self,
        shards: &[ShardProgress],
        view: &ClusterView,
        facts: &IndexerFacts,
        now: Timestamp,
    ) -> Vec<ControlRecord> {
        let routes: BTreeMap<_, _> = view.shards.iter().map(|route| (route.id, route)).collect();
        self.assignments.retain(|id, _| routes.contains_key(id));
        self.penalty_ends.retain(|_, end| now < *end);
        let stalled_ids: BTreeSet<_> = shards
            .iter()
            .filter(|shard| self.detect_stall(shard, now))
            .map(|(shard, _)| shard.id)
            .collect();
        let mut loads = BTreeMap::<NodeId, usize>::new();
        let indexers = shards.iter().filter_map(|(shard, _)| shard.indexer);
        indexers.for_each(|node| *loads.entry(node).or_default() += 1);
        let speeds = FlushSpeed::measure_nodes(shards, facts, now);
        let plan_assignment = |(shard, oldest_time): &ShardProgress| {
            let (route, assignment) =
                (routes.get(&shard.id)?, self.assignments.get_mut(&shard.id)?);
            let get_load = |node: &NodeId| loads.get(node).copied().unwrap_or(0);
            let get_lag =
                |node: &NodeId| facts.lags.get(&(shard.id, *node)).copied().unwrap_or_default();
            let min_lag = route.serving.iter().map(get_lag).min()?;
            let is_behind = |node: &NodeId| get_lag(node) > min_lag + LAG_MARGIN;
            let lacks_bucket = |node: &NodeId| facts.nodes_without_bucket.contains(node);
            let get_faults = |node: &NodeId| {
                (lacks_bucket(node), is_behind(node), self.penalty_ends.contains_key(node))
            };
            let get_rank = |node: &NodeId| {
                (get_faults(node), Some(*node) == shard.indexer, get_lag(node), get_load(node))
            };
            let mut best = route.serving.iter().copied().min_by_key(get_rank)?;
            let get_speed = |node: &NodeId| speeds.get(node).copied().unwrap_or_default();
            let age = now - oldest_time.unwrap_or(now);
            let faster_nodes = route.serving.iter().copied().filter(|node| {
                age > SLOW_AGE_MULTIPLE * get_speed(node).max_age.max(MIN_TAIL_AGE)
                    && get_faults(node) == Default::default()
            });
            let faster_node = faster_nodes.min_by_key(get_load);
            assignment.slow_start = faster_node.map(|_| assignment.slow_start.unwrap_or(now));
            // A node with less work may be no faster, and a replacement repeats the running compactions.
            let faster_node = faster_node.zip(shard.indexer).filter(|(node, current)| {
                assignment.slow_start.is_some_and(|start| now - start >= SLOW_DURATION)
                    && facts.limited_shards.contains(&shard.id)
                    && get_speed(node).bytes_per_s >= get_speed(current).bytes_per_s
            });
            match shard.indexer.filter(|node| route.assigned.contains(node)) {
                None => {}
                // A replacement would not help, and would double the timeout of the next.
                Some(_) if lacks_bucket(&best) => return None,
                Some(_) if stalled_ids.contains(&shard.id) => assignment.stall_count += 1,
                Some(current) if is_behind(&current) && !is_behind(&best) => {
                    self.penalty_ends.entry(current).or_insert(now + SLOWNESS_MEMORY);
                }
                Some(_) if assignment.stall_count > 0 => return None,
                Some(current) if let Some((node, _)) = faster_node => {
                    self.penalty_ends.entry(current).or_insert(now + SLOWNESS_MEMORY);
                    (best, assignment.stall_count) = (node, 1);
                }
                Some(current) if lacks_bucket(&current) => assignment.stall_count += 1,
                Some(current)
                    if get_faults(&best) <= get_faults(&current)
                        && get_lag(&best).is_zero()
                        && get_load(&current) > get_load(&best) + 1 => {}
                Some(_) => return None,
            }
            (assignment.progress_time, assignment.slow_start) = (now, None);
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
        let first_assignment =
            Assignment { progress_time: now, watermark, stall_count: 0, slow_start: None };
        let assignment = self.assignments.entry(shard.id).or_insert(first_assignment);
        if std::mem::replace(&mut assignment.watermark, watermark) < watermark {
            assignment.progress_time = now;
        }
        if now - oldest_time < STALL_TIMEOUT {
            assignment.stall_count = 0;
        }
        let timeout = STALL_TIMEOUT * (1 << assignment.stall_count.min(MAX_TIMEOUT_DOUBLINGS));
        let has_stalled = now - oldest_time.max(assignment.progress_time) > timeout;
        let stalled_node = shard.indexer.filter(|_| has_stalled);
        self.penalty_ends.extend(stalled_node.map(|node| (node, now + STALL_MEMORY)));
        has_stalled
    }
}

#[cfg(test)]
mod tests {
    use logkv_log::state::ControlState;
    use logkv_log::wire::ShardRoute;

    use super::*;

    /// Shards that the nodes 0 to 2 all serve.
    struct Model {
        control: ControlState,
        planner: IndexerPlanner,
        facts: IndexerFacts,
        /// That of the tails that each node indexes, in seconds.
        tail_ages: [u64; 3],
    }

    impl Model {
        fn new(shard_count: u64) -> Self {
            let (mut control, planner, facts) = <(ControlState, _, _)>::default();
            let record = ControlRecord::CreateStore { shard_count, retention: STALL_MEMORY };
            control.apply_record(&record, Timestamp(0), Txid::ZERO).unwrap();
            Self { control, planner, facts, tail_ages: [0; 3] }
        }

        fn set_lag(&mut self, node: u64, lag_s: u64) {
            let keys = self.control.shards.iter().map(|shard| (shard.id, NodeId(node)));
            self.facts.lags.extend(keys.map(|key| (key, Duration::from_secs(lag_s))));
        }

        /// Applies a plan, and returns how many shards each node indexes.
        fn count_shards(&mut self, time_s: u64) -> [usize; 3] {
            let (nodes, now) = ([0, 1, 2].map(NodeId), Timestamp(time_s * 1_000_000));
            let create_route = |&ShardState { id, range, .. }: &ShardState| {
                let (serving, assigned) = (nodes.into(), nodes.into());
                ShardRoute { id, range, serving, assigned, indexer: None }
            };
            let shards = self.control.shards.iter().map(create_route).collect();
            let view = ClusterView { shards, ..ClusterView::default() };
            let get_time =
                |node: NodeId| now - Duration::from_secs(self.tail_ages[node.0 as usize]);
            let shards =
                self.control.shards.iter().map(|it| (it.clone(), it.indexer.map(get_time)));
            let shards = Vec::from_iter(shards);
            for record in self.planner.plan_assignments(&shards, &view, &self.facts, now) {
                self.control.apply_record(&record, now, Txid::ZERO).unwrap();
            }
            let shards = || self.control.shards.iter();
            nodes.map(|node| shards().filter(|shard| shard.indexer == Some(node)).count())
        }
    }

    #[test]
    fn lagging_indexer_is_replaced_and_gets_shards_back_only_later() {
        let mut model = Model::new(6);
        assert_eq!(model.count_shards(0), [2, 2, 2]);
        model.set_lag(0, 3);
        assert_eq!(model.count_shards(1), [0, 3, 3]);
        model.facts.lags.clear();
        assert_eq!(model.count_shards(30), [0, 3, 3]);
        assert_eq!(model.count_shards(62), [2, 2, 2]);
    }

    #[test]
    fn lag_that_all_replicas_share_moves_no_indexer() {
        let mut model = Model::new(6);
        model.count_shards(0);
        [(0, 9), (1, 8), (2, 7)].into_iter().for_each(|(node, lag_s)| model.set_lag(node, lag_s));
        assert_eq!(model.count_shards(1), [2, 2, 2]);
    }

    #[test]
    fn slow_indexer_that_limits_the_writes_is_replaced_unless_it_has_more_work() {
        for (slow_bytes, is_limited, expected) in
            [(2, true, [0, 3, 3]), (2, false, [2, 2, 2]), (100, true, [2, 2, 2])]
        {
            let mut model = Model::new(6);
            model.count_shards(100);
            for shard in &model.control.shards {
                let is_slow = shard.indexer == Some(NodeId(0));
                model.facts.tail_bytes.insert(shard.id, if is_slow { slow_bytes } else { 1 });
                model.facts.limited_shards.extend(is_limited.then_some(shard.id));
            }
            model.tail_ages = [10, 3, 3];
            assert_eq!([101, 105].map(|time_s| model.count_shards(time_s)), [[2, 2, 2]; 2]);
            assert_eq!(model.count_shards(106), expected);
        }
    }

    #[test]
    fn new_indexer_is_the_most_advanced_replica() {
        let mut model = Model::new(2);
        [(0, 9), (1, 3), (2, 4)].into_iter().for_each(|(node, lag_s)| model.set_lag(node, lag_s));
        assert_eq!(model.count_shards(0), [0, 2, 0]);
    }
}
