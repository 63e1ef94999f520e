//! The problems of a cluster that one more failure, of a node or of a zone, would interrupt.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::shard::ShardId;
use parking_lot::Mutex;

use super::cluster::Cluster;
use super::zones::count_zones;
use crate::commit::{ActiveLog, LogView};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(super) async fn run_redundancy_checks(log: Arc<ActiveLog>, cluster: Arc<Mutex<Cluster>>) {
    let (environment, config) = (&log.process.environment, &log.process.config);
    let problems = ["under_replicated", "replica_zones", "sequencer_zones"]
        .map(|kind| environment.create_problem(kind));
    loop {
        environment.sleep(CHECK_INTERVAL).await;
        let shards = log.read_state(list_stored_shards);
        let cluster = cluster.lock();
        if !cluster.get_view().has_placement {
            continue;
        }
        let messages = describe_replicas(&cluster, &shards, config.replica_count);
        let messages = messages.into_iter().chain([describe_sequencers(&cluster, &config.zone)]);
        for (problem, message) in problems.iter().zip(messages) {
            match message {
                Some(message) => problem.set_message(message),
                None => problem.clear_message(),
            }
        }
    }
}

/// Omits the shards without an index, whose replicas have nothing to download.
fn list_stored_shards(view: LogView) -> Vec<ShardId> {
    let shards = view.state.committed.control.shards.iter();
    shards.filter(|shard| shard.summary.stored_size_bytes > 0).map(|shard| shard.id).collect()
}

/// Describes the `shards` whose warm replicas are fewer, and are in fewer zones, than the nodes allow.
fn describe_replicas(
    cluster: &Cluster,
    shards: &[ShardId],
    replica_count: usize,
) -> [Option<String>; 2] {
    let reports = cluster.get_reports();
    let nodes: Vec<_> = reports.keys().copied().filter(|node| cluster.is_usable(*node)).collect();
    let expected_count = replica_count.min(nodes.len()).max(1);
    let expected_zone_count = replica_count.min(count_zones(reports, &nodes));
    let (mut incomplete_count, mut cold_count, mut colocated_count) = (0, 0, 0);
    for shard in shards {
        let mut replicas = cluster.list_warm_replicas(*shard);
        replicas.retain(|node| cluster.is_usable(*node));
        incomplete_count += usize::from(replicas.len() < expected_count);
        cold_count += usize::from(replicas.is_empty());
        colocated_count +=
            usize::from(count_zones(reports, &replicas) < expected_zone_count.min(replicas.len()));
    }
    [
        (incomplete_count > 0).then(|| {
            format!(
                "under_replicated: {incomplete_count} shards have fewer than {expected_count} warm \
                 replicas, and {cold_count} have none; stop no node until they have loaded"
            )
        }),
        (colocated_count > 0).then(|| {
            format!(
                "the warm replicas of {colocated_count} shards share a zone; expected \
                 {expected_zone_count} zones"
            )
        }),
    ]
}

/// `zone` is that of the active sequencer.
fn describe_sequencers(cluster: &Cluster, zone: &str) -> Option<String> {
    let sequencers = cluster.list_sequencers();
    let mut node_zones = cluster.get_reports().values().map(|report| &report.zone);
    let other_zone = node_zones.find(|other| !other.is_empty() && *other != zone)?;
    (!zone.is_empty() && sequencers.len() > 1 && sequencers.values().all(|other| other == zone))
        .then(|| format!("all sequencers share the zone {zone}; start one in {other_zone}"))
}
