//! The problems of a cluster that one more failure, of a node or of a zone, would interrupt.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use logkv_log::shard::{NodeId, ShardId};
use parking_lot::Mutex;

use super::cluster::Cluster;
use super::plan::Zone;
use crate::commit::{ActiveLog, LogView};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Counts the shards whose warm replicas are fewer, or are in fewer zones, than expected.
#[derive(Default)]
pub struct Redundancy {
    /// The configured count, or that of the connected and the missing nodes.
    expected_count: usize,
    expected_zone_count: usize,
    pub incomplete_count: usize,
    pub cold_count: usize,
    colocated_count: usize,
}

pub(super) async fn run_redundancy_checks(log: Arc<ActiveLog>, cluster: Arc<Mutex<Cluster>>) {
    let (environment, config) = (&log.process.environment, &log.process.config);
    let problems =
        ["under_replicated", "replica_zones", "node_loss", "drain_blocked", "sequencer_zones"]
            .map(|kind| environment.create_problem(kind));
    let mut delay = Duration::ZERO;
    loop {
        environment.sleep(delay).await;
        let shards = log.read_state(|view| list_stored_shards(&view));
        let cluster = cluster.lock();
        delay = CHECK_INTERVAL + Duration::from_millis(cluster.get_reports().len() as u64);
        let redundancy = Redundancy::measure(&cluster, &shards, config.replica_count);
        let mut drains = cluster.get_placement().drains.iterate_statuses();
        let messages = [
            redundancy.describe_counts(&cluster),
            redundancy.describe_zones(),
            redundancy.describe_losses(&cluster),
            drains.find_map(|drain| {
                Some(format!("the drain of {} is blocked: {}", drain.url, drain.obstacle.as_ref()?))
            }),
            describe_sequencers(&cluster, &config.zone),
        ];
        for (problem, message) in problems.iter().zip(messages) {
            match message {
                Some(message) => problem.set_message(message),
                None => problem.clear_message(),
            }
        }
    }
}

/// Omits the shards without an index, whose replicas have nothing to download.
pub fn list_stored_shards(view: &LogView) -> Vec<ShardId> {
    let shards = view.state.committed.control.shards.iter();
    shards.filter(|shard| shard.summary.stored_size_bytes > 0).map(|shard| shard.id).collect()
}

impl Redundancy {
    /// The replicas of a stopping node do not count. Without a placement, no shard does.
    pub fn measure(cluster: &Cluster, shards: &[ShardId], replica_count: usize) -> Self {
        let (placement, reports) = (cluster.get_placement(), cluster.get_reports());
        let count_zones = |nodes: &[NodeId]| {
            BTreeSet::from_iter(nodes.iter().map(|id| Zone::new(*id, &reports[id].zone))).len()
        };
        let is_running = |id: &NodeId| !placement.nodes.is_stopping(*id);
        let mut nodes: Vec<_> = reports.keys().copied().filter(is_running).collect();
        nodes.retain(|id| !placement.drains.contains_url(cluster.get_member_url(*id)));
        let node_count = nodes.len() + placement.list_missing_urls().len();
        let mut redundancy = Self {
            expected_count: replica_count.min(node_count).max(1),
            expected_zone_count: replica_count.min(count_zones(&nodes)),
            ..Self::default()
        };
        for shard in shards.iter().filter(|_| cluster.get_view().has_placement) {
            let mut replicas = placement.list_warm_replicas(*shard);
            replicas.retain(is_running);
            let zone_count = redundancy.expected_zone_count.min(replicas.len());
            redundancy.incomplete_count += usize::from(replicas.len() < redundancy.expected_count);
            redundancy.cold_count += usize::from(replicas.is_empty());
            redundancy.colocated_count += usize::from(count_zones(&replicas) < zone_count);
        }
        redundancy
    }

    fn describe_counts(&self, cluster: &Cluster) -> Option<String> {
        let Self { incomplete_count, expected_count, cold_count, .. } = self;
        (*incomplete_count > 0).then(|| {
            let advice = match &cluster.get_placement().list_missing_urls()[..] {
                [] => "stop no node until they have loaded".into(),
                urls => format!(
                    "restart, replace or drain the {} absent node(s), such as {}",
                    urls.len(),
                    urls[0]
                ),
            };
            format!(
                "under_replicated: {incomplete_count} shards have fewer than {expected_count} warm \
                 replicas, and {cold_count} have none; {advice}"
            )
        })
    }

    fn describe_zones(&self) -> Option<String> {
        let Self { colocated_count, expected_zone_count, .. } = self;
        (*colocated_count > 0).then(|| {
            format!(
                "the warm replicas of {colocated_count} shards share a zone; expected \
                 {expected_zone_count} zones"
            )
        })
    }

    fn describe_losses(&self, cluster: &Cluster) -> Option<String> {
        let text = cluster.get_placement().nodes.roster.describe_problem()?;
        let routes = cluster.get_view().shards.iter();
        Some(match routes.filter(|route| route.serving.len() < self.expected_count).count() {
            0 => format!("{text}; every shard has its replicas again"),
            count => format!("{text}; {count} shards lack a replica"),
        })
    }
}

/// `zone` is that of the active sequencer.
fn describe_sequencers(cluster: &Cluster, zone: &str) -> Option<String> {
    let sequencers = cluster.list_sequencers();
    let mut node_zones = cluster.get_reports().values().map(|report| &report.zone);
    let other_zone = node_zones.find(|other| !other.is_empty() && *other != zone)?;
    (!zone.is_empty() && sequencers.len() > 1 && sequencers.values().all(|other| other == zone))
        .then(|| format!("all sequencers share the zone {zone}; start one in {other_zone}"))
}
