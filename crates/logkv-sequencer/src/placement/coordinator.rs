//! The loop that rebalances replicas, assigns indexers and splits shards.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::shard::ShardState;
use logkv_log::state::ControlRecord;
use logkv_protocol::TenantHash;
use parking_lot::Mutex;

use super::cluster::Cluster;
use super::indexers::{IndexerPlanner, ShardProgress};
use super::redundancy::run_redundancy_checks;
use super::roster_updates::run_roster;
use crate::commit::{ActiveLog, LogView, prefetch_tails};
use crate::config::SequencerConfig;

const PLACEMENT_INTERVAL: Duration = Duration::from_millis(100);
/// A new sequencer waits this long after the first node's report before it moves anything.
const RECONNECT_GRACE: Duration = Duration::from_millis(500);
/// Shards are never merged, so the number of nodes alone leads to at most this many.
const MAX_SHARDS_FOR_NODES: usize = 256;

pub async fn run_coordinator(log: &Arc<ActiveLog>, cluster: &Arc<Mutex<Cluster>>) {
    let (environment, config) = (&log.process.environment, &log.process.config);
    let should_wait_for_nodes = || {
        let mut cluster = cluster.lock();
        log.head.set_node_count(cluster.get_reports().len());
        cluster.should_wait_for_nodes(environment.get_instant())
    };
    log.term.spawn(run_roster(log.clone(), cluster.clone()));
    log.term.spawn(run_redundancy_checks(log.clone(), cluster.clone()));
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
        let (view, nodes_without_bucket) = {
            let mut cluster = cluster.lock();
            cluster.rebalance_shards(environment.get_instant());
            (cluster.get_view().clone(), cluster.list_nodes_without_bucket())
        };
        let mut shards = log.read_state(list_shards);
        // No other indexer could flush either, and each replacement would use up some of the reserve.
        if log.process.bucket.get_bucket().is_full() {
            shards.iter_mut().for_each(|(_, oldest_time)| *oldest_time = None);
        }
        let mut records = plan_splits(&shards, view.nodes.len(), config);
        if records.is_empty() {
            records = indexers.plan_assignments(
                &shards,
                &view,
                &nodes_without_bucket,
                log.get_now().time,
            );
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
