//! The loop that rebalances replicas, assigns indexers and splits shards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::{TenantHash, Timestamp};
use parking_lot::Mutex;

use super::cluster::Cluster;
use super::roster_updates::run_roster;
use crate::sequencer::commit::{ActiveLog, LogView, prefetch_tails};
use crate::sequencer::config::SequencerConfig;
use crate::shard::{NodeId, ShardId, ShardState};
use crate::state::ControlRecord;
use crate::wire::ClusterView;

const PLACEMENT_INTERVAL: Duration = Duration::from_millis(100);
/// A new sequencer waits this long after the first node's report before it moves anything.
const RECONNECT_GRACE: Duration = Duration::from_millis(500);
/// An indexer is replaced when its tail has been waiting for this long under it.
const INDEXER_STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// Shards are never merged, so the number of nodes alone leads to at most this many.
const MAX_SHARDS_FOR_NODES: usize = 256;

/// A shard as it will be once the proposed records commit, and the commit time of its oldest slice.
type ShardProgress = (ShardState, Option<Timestamp>);

pub async fn run_coordinator(log: &Arc<ActiveLog>, cluster: &Arc<Mutex<Cluster>>) {
    let (environment, config) = (&log.process.environment, &log.process.config);
    let should_wait_for_nodes = || {
        let mut cluster = cluster.lock();
        log.set_node_count(cluster.get_reports().len());
        cluster.should_wait_for_nodes(environment.get_instant())
    };
    log.term.spawn(run_roster(log.clone(), cluster.clone()));
    if cluster.lock().get_view().shards.iter().any(|route| route.indexer.is_some()) {
        while cluster.lock().get_reports().is_empty() {
            environment.sleep(PLACEMENT_INTERVAL / 4).await;
        }
        // Nodes that hold no shard have restarted too, and will need every tail.
        if cluster.lock().get_reports().values().all(|report| report.shards.is_empty()) {
            log.term.spawn(prefetch_tails(log.clone()));
        }
        // The wait for a wave of restarts runs during the grace period, not after it.
        let end = environment.get_instant() + RECONNECT_GRACE;
        while environment.get_instant() < end {
            should_wait_for_nodes();
            environment.sleep(PLACEMENT_INTERVAL).await;
        }
    }
    let mut indexers = IndexerPlanner::default();
    loop {
        while should_wait_for_nodes() {
            environment.sleep(PLACEMENT_INTERVAL).await;
        }
        let view = {
            let mut cluster = cluster.lock();
            cluster.rebalance_shards(environment.get_instant());
            cluster.get_view().clone()
        };
        let shards = log.read_state(list_shards);
        let mut records = plan_splits(&shards, view.nodes.len(), config);
        if records.is_empty() {
            records = indexers.plan_assignments(&shards, &view, log.get_now().time);
        }
        for record in records {
            if let ControlRecord::SplitShard(shard_id, _) = record {
                tracing::info!(%shard_id, "splitting a shard");
            }
            if let Err(reason) = log.propose_record(record) {
                tracing::debug!(reason, "placement record rejected");
            }
        }
        // A view grows with the nodes and goes to all of them, so a large cluster gets fewer.
        let delay = PLACEMENT_INTERVAL + Duration::from_millis(view.nodes.len() as u64);
        environment.sleep(delay).await;
    }
}

fn list_shards(view: LogView) -> Vec<ShardProgress> {
    let describe_shard = |shard: &ShardState| {
        let index = view.state.committed.control.find_shard_index(shard.range.first);
        (shard.clone(), view.state.tails[index].get_oldest_time())
    };
    view.proposed_control.shards.iter().map(describe_shard).collect()
}

/// Splits the shards that are too large, and those that are too wide for the number of nodes. Every
/// node holds a replica, so with few shards the feed would carry each write to dozens of nodes.
fn plan_splits(
    shards: &[ShardProgress],
    node_count: usize,
    config: &SequencerConfig,
) -> Vec<ControlRecord> {
    let min_shard_count = node_count.div_ceil(config.replica_count.max(1)).next_power_of_two();
    let max_width = u64::MAX >> min_shard_count.min(MAX_SHARDS_FOR_NODES).ilog2();
    let plan_split = |(ShardState { id, range, summary, .. }, _): &ShardProgress| {
        let is_large = summary.live_size_bytes > config.split_size_bytes;
        let median = summary.median_hash.filter(|hash| *hash > range.first && *hash <= range.last);
        let width = range.last.0 - range.first.0;
        let middle = (width > max_width).then(|| TenantHash(range.first.0 + width / 2 + 1));
        Some(ControlRecord::SplitShard(*id, median.filter(|_| is_large).or(middle)?))
    };
    shards.iter().filter_map(plan_split).collect()
}

#[derive(Default)]
struct IndexerPlanner {
    /// When each shard's indexer was last assigned in this epoch.
    assignment_times: BTreeMap<ShardId, Timestamp>,
}

impl IndexerPlanner {
    /// Replaces each indexer that has lost its replica, has stalled, or indexes too many shards.
    fn plan_assignments(
        &mut self,
        shards: &[ShardProgress],
        view: &ClusterView,
        now: Timestamp,
    ) -> Vec<ControlRecord> {
        let routes: BTreeMap<_, _> = view.shards.iter().map(|route| (route.id, route)).collect();
        self.assignment_times.retain(|id, _| routes.contains_key(id));
        let mut loads = BTreeMap::<NodeId, usize>::new();
        let indexers = shards.iter().filter_map(|(shard, _)| shard.indexer);
        indexers.for_each(|node| *loads.entry(node).or_default() += 1);
        let plan_assignment = |(shard, oldest_time): &ShardProgress| {
            let route = routes.get(&shard.id)?;
            let assignment_time = self.assignment_times.entry(shard.id).or_insert(now);
            let waiting_time = now - oldest_time.unwrap_or(now).max(*assignment_time);
            let get_load = |node: &NodeId| loads.get(node).copied().unwrap_or(0);
            let candidates = route.serving.iter().copied();
            let best =
                candidates.min_by_key(|node| (Some(*node) == shard.indexer, get_load(node)))?;
            let current = shard.indexer.filter(|node| route.assigned.contains(node));
            if waiting_time <= INDEXER_STALL_TIMEOUT
                && current.is_some_and(|current| get_load(&current) <= get_load(&best) + 1)
            {
                return None;
            }
            *assignment_time = now;
            if let Some(previous) = shard.indexer {
                loads.entry(previous).and_modify(|load| *load -= 1);
            }
            *loads.entry(best).or_default() += 1;
            Some(ControlRecord::AssignIndexer(shard.id, best))
        };
        shards.iter().filter_map(plan_assignment).collect()
    }
}
