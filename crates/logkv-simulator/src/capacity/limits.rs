//! The capacities of the servers, and the recovery time that follows from them.

use std::time::Duration;

use super::disturbances::{Disturbance, Plan};
use super::load::{LOG_BYTES_PER_S, STATE_BYTES, WRITES_PER_S};
use crate::cluster::{Cluster, Role, Server};

/// The rate of each link of a sequencer, as a multiple of the log's. One more copy of the log does not fit.
const SEQUENCER_LINK_MULTIPLE: f64 = 1.8;
/// The same for a node.
const NODE_LINK_MULTIPLE: f64 = 6.0;
/// The share of its processor that the busiest server of each role uses in the steady state.
const PROCESSOR_UTILIZATION: f64 = 0.4;
/// The time for the steps that no capacity shortens: reconnections, a takeover, a placement and retry delays.
const REACTION_TIME: Duration = Duration::from_secs(5);
/// A recovery may take this multiple of the time that its transfers need.
const TRANSFER_TIME_MULTIPLE: f64 = 2.0;
/// The layers of a state have this multiple of its bytes, since they also hold replaced versions.
const LAYER_SIZE_MULTIPLE: f64 = 1.5;

/// The counters of a server at one time.
#[derive(Clone, Copy)]
pub(super) struct Usage {
    pub sent_bytes: f64,
    pub received_bytes: f64,
    work: f64,
}

impl Usage {
    pub fn read_counters(cluster: &Cluster, server: &Server) -> Self {
        let interface = cluster.switch.get_interface(server.host);
        Self {
            sent_bytes: interface.egress.get_total_bytes() as f64,
            received_bytes: interface.ingress.get_total_bytes() as f64,
            work: cluster.world.get_total_work(server.host),
        }
    }
}

/// The capacity that the steady state leaves, and the sizes that a recovery must move with it.
pub(super) struct Limits {
    /// Of the busiest direction of the busiest server of each role.
    spare_sequencer_bytes_per_s: f64,
    spare_node_bytes_per_s: f64,
    /// The share of the shards that a node holds.
    node_share: f64,
    max_tail_bytes: f64,
    client_timeout: Duration,
}

impl Limits {
    /// Measures the servers without limits for `duration`, and then limits them. A processor's speed follows from
    /// that measurement, so its utilization does not depend on the number of polls that the code needs for a request.
    pub async fn apply_to_cluster(cluster: &Cluster, duration: Duration) -> Self {
        let read_usages =
            || cluster.servers.iter().map(|server| Usage::read_counters(cluster, server));
        let first_usages: Vec<_> = read_usages().collect();
        cluster.world.sleep(duration).await;
        let usages: Vec<_> = cluster.servers.iter().zip(first_usages).zip(read_usages()).collect();
        let limit_role = |role: Role, link_multiple: f64| {
            let usages = usages.iter().filter(|((server, _), _)| server.role == role);
            let find_max_rate = |get_counter: fn(&Usage) -> f64| {
                let changes =
                    usages.clone().map(|((_, first), last)| get_counter(last) - get_counter(first));
                changes.fold(0.0, f64::max) / duration.as_secs_f64()
            };
            let work_per_s = find_max_rate(|usage| usage.work) / PROCESSOR_UTILIZATION;
            let link_bytes_per_s = link_multiple * LOG_BYTES_PER_S as f64;
            let used_bytes_per_s = find_max_rate(|usage| usage.sent_bytes)
                .max(find_max_rate(|usage| usage.received_bytes));
            tracing::info!(
                ?role,
                work_per_s,
                link_bytes_per_s,
                used_bytes_per_s,
                "limiting servers"
            );
            assert!(
                used_bytes_per_s < link_bytes_per_s,
                "a {role:?} needs {used_bytes_per_s} B/s of {link_bytes_per_s}"
            );
            for ((server, _), _) in usages {
                limit_server(cluster, server, Some(link_bytes_per_s as u64), Some(work_per_s));
            }
            link_bytes_per_s - used_bytes_per_s
        };
        let (settings, sequencer) = (&cluster.settings, &cluster.settings.sequencer);
        Self {
            spare_sequencer_bytes_per_s: limit_role(Role::Sequencer, SEQUENCER_LINK_MULTIPLE),
            spare_node_bytes_per_s: limit_role(Role::Node, NODE_LINK_MULTIPLE),
            node_share: sequencer.replica_count as f64 / settings.node_count as f64,
            max_tail_bytes: (sequencer.max_tail_size.record_count * LOG_BYTES_PER_S / WRITES_PER_S)
                as f64,
            client_timeout: settings.client_timeout,
        }
    }

    pub fn remove_from_cluster(&self, cluster: &Cluster) {
        cluster.servers.iter().for_each(|server| limit_server(cluster, server, None, None));
    }

    /// Returns the time after the end of `plans` by which the cluster must be normal.
    ///
    /// With the capacity that the steady load leaves, the sequencer must upload the writes that clients have not
    /// given up yet. A node must load its share of the longest tail, and of the state if it has lost its disk.
    pub fn compute_recovery_bound(&self, plans: &[Plan]) -> Duration {
        let has_empty_disk = plans.iter().any(|plan| {
            matches!(plan.disturbance, Disturbance::RestartNodes | Disturbance::RestartZone)
        });
        let state_bytes =
            if has_empty_disk { LAYER_SIZE_MULTIPLE * STATE_BYTES as f64 } else { 0.0 };
        let node_time_s =
            self.node_share * (state_bytes + self.max_tail_bytes) / self.spare_node_bytes_per_s;
        let waiting_bytes = self.client_timeout.as_secs_f64() * LOG_BYTES_PER_S as f64;
        let sequencer_time_s = waiting_bytes / self.spare_sequencer_bytes_per_s;
        REACTION_TIME
            + Duration::from_secs_f64(TRANSFER_TIME_MULTIPLE * (node_time_s + sequencer_time_s))
    }
}

fn limit_server(
    cluster: &Cluster,
    server: &Server,
    bytes_per_s: Option<u64>,
    work_per_s: Option<f64>,
) {
    let interface = cluster.switch.get_interface(server.host);
    interface.egress.set_rate(bytes_per_s);
    interface.ingress.set_rate(bytes_per_s);
    cluster.world.set_processor_speed(server.host, work_per_s);
}
