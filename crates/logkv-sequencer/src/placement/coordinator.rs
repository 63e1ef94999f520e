//! The loop that rebalances replicas, assigns indexers and splits shards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logkv_log::shard::ShardState;
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_protocol::TenantHash;
use parking_lot::Mutex;

use super::cluster::Cluster;
use super::indexers::{IndexerFacts, IndexerPlanner, ShardProgress};
use super::plan::create_plan;
use super::redundancy::run_redundancy_checks;
use super::replica_rates::run_replica_rates;
use super::state::PlacementTime;
use super::stored_roster::run_stored_roster;
use crate::commit::{ActiveLog, Backlog, LogView};
use crate::config::SequencerConfig;

const PLACEMENT_INTERVAL: Duration = Duration::from_millis(100);
/// Shards are never merged, so the number of nodes alone leads to at most this many.
const MAX_SHARDS_FOR_NODES: usize = 256;
/// The index of a tail copies a key at most this often: once for its version, and twice for its timer.
const MAX_KEY_COPY_COUNT: u64 = 3;

/// Returns the record bytes of all tails that fit on every node beside the copies of their keys, if any node
/// reports its capacity. Failures can move every shard to any one node, which then loads all tails.
fn compute_tail_capacity(cluster: &Cluster) -> Option<u64> {
    let reports = || cluster.get_reports().values();
    let capacity_bytes = reports().filter_map(|report| report.tail_capacity_bytes).min()?;
    let mut key_bytes_by_shard = BTreeMap::new();
    for (id, key_bytes) in reports().flat_map(|report| &report.tail_key_bytes) {
        let max_key_bytes = key_bytes_by_shard.entry(id).or_insert(0);
        *max_key_bytes = u64::max(*max_key_bytes, *key_bytes);
    }
    // That many record bytes fit with any keys, so an outdated report cannot stop all writes.
    let min_capacity_bytes = capacity_bytes / (1 + MAX_KEY_COPY_COUNT);
    Some(capacity_bytes.saturating_sub(key_bytes_by_shard.values().sum()).max(min_capacity_bytes))
}

pub async fn run_coordinator(log: &Arc<ActiveLog>, cluster: &Arc<Mutex<Cluster>>) {
    let (environment, config) = (&log.process.environment, &log.process.config);
    log.term.spawn(run_stored_roster(log.clone(), cluster.clone()));
    log.term.spawn(run_replica_rates(log.clone(), cluster.clone()));
    log.term.spawn(run_redundancy_checks(log.clone(), cluster.clone()));
    let mut indexers = IndexerPlanner::default();
    loop {
        while !update_placement(log, cluster) {
            environment.sleep(PLACEMENT_INTERVAL / 2).await;
        }
        let (view, mut indexer_facts, expired_drain) = {
            let cluster = cluster.lock();
            let drain = cluster.get_placement().drains.find_expired(environment.get_instant());
            (cluster.get_view().clone(), IndexerFacts::new(cluster.get_reports()), drain)
        };
        let reported_capacity_bytes = compute_tail_capacity(&cluster.lock());
        log.set_tail_capacity(reported_capacity_bytes);
        let mut shards = log.read_state(|view| {
            let tails = view.state.iterate_shards();
            indexer_facts.tail_bytes =
                tails.map(|(it, tail)| (it.id, tail.get_size().size_bytes)).collect();
            list_shards(view)
        });
        let tail_rates =
            log.list_write_rates().into_iter().filter(|(_, it)| it.backlog == Backlog::Tail);
        indexer_facts.limited_shards.extend(tail_rates.map(|(id, _)| id));
        // No other indexer could flush either, and each replacement would use up some of the reserve.
        if log.process.bucket.get_bucket().is_full() {
            shards.iter_mut().for_each(|(_, oldest_time)| *oldest_time = None);
        }
        let mut records = plan_splits(&shards, view.nodes.len(), config);
        if records.is_empty() {
            records = indexers.plan_assignments(&shards, &view, &indexer_facts, log.get_now().time);
        }
        records.extend(expired_drain.map(|url| {
            ControlRecord::ChangeSettings(SettingsChange::SetNodeDrain { url, is_drained: false })
        }));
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

/// Applies a plan, unless that must wait for nodes, and sends the roster to the standbys. Returns whether
/// there was a plan.
fn update_placement(log: &ActiveLog, cluster: &Mutex<Cluster>) -> bool {
    let now = log.get_now();
    let now = PlacementTime { instant: now.instant, time: now.time };
    // Commits need the lock, so the plan is created without it.
    let facts = cluster.lock().collect_facts(now);
    if let Some(facts) = &facts {
        let plan = create_plan(facts);
        cluster.lock().apply_plan(facts, &plan, now);
    }
    let cluster = cluster.lock();
    let roster = &cluster.get_placement().nodes.roster;
    if *roster != *log.process.roster.borrow() {
        log.process.roster.send_replace(roster.clone());
    }
    facts.is_some()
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
