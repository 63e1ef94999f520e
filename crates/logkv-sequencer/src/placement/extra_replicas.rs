//! Extra replicas for the shards whose nodes are near their measured capacity. It does no I/O.
//!
//! Equal shares of replicas are not equal loads, since machines and reads differ in speed. Clients move reads
//! to a shard's least loaded replica, so a shard needs another only when all of its nodes are busy.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_log::shard::{NodeId, ShardId};
use logkv_log::wire::NodeReport;
use logkv_runtime::Instant;

use super::zones::Zone;

/// That of the nodes' reports.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Queueing delay rises steeply above this utilization of the request threads.
const MIN_BUSY_PERCENT: u8 = 75;
/// A node at this utilization can take a third of a busy node's reads without becoming busy.
const MAX_TARGET_PERCENT: u8 = 50;
/// A replica with fewer reads is not why its node is busy.
const MIN_REQUESTS_PER_S: u64 = 10_000;

pub(super) struct ShardLoad {
    pub id: ShardId,
    pub requests_per_s: u64,
    /// Its assigned nodes, without the extra ones.
    pub nodes: Vec<NodeId>,
}

#[derive(Debug, Default)]
pub(super) struct ExtraReplicas {
    /// With the shard's read rate when each was added. It stays until the rate is below half of that.
    replicas: BTreeMap<(ShardId, NodeId), u64>,
    /// Those of the previous round. One busy report may be a backlog that drains.
    busy_shards: BTreeSet<ShardId>,
    next_round: Instant,
}

impl ExtraReplicas {
    pub fn iterate_nodes(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        let keys = (shard, NodeId(0))..=(shard, NodeId(u64::MAX));
        self.replicas.range(keys).map(|((_, node), _)| *node)
    }

    /// `reports` omits the nodes that are draining.
    pub fn update_replicas(
        &mut self,
        mut shards: Vec<ShardLoad>,
        reports: &BTreeMap<NodeId, &NodeReport>,
        now: Instant,
    ) {
        self.replicas.retain(|(id, node), requests_per_s| {
            let shard = shards.iter().find(|shard| shard.id == *id);
            reports.contains_key(node)
                && shard.is_some_and(|shard| 2 * shard.requests_per_s >= *requests_per_s)
        });
        if now < self.next_round {
            return;
        }
        self.next_round = now + ROUND_INTERVAL;
        // The utilization of a node that loads a replica is about to change.
        let mut settled = reports.clone();
        for ShardLoad { id, nodes, .. } in &mut shards {
            nodes.extend(self.iterate_nodes(*id));
            for node in nodes {
                let report = reports.get(node).and_then(|report| report.shards.get(id));
                if report.is_none_or(|report| !report.is_warm) {
                    settled.remove(node);
                }
            }
        }
        shards.retain(|shard| is_shard_busy(shard, &settled));
        shards.sort_by_key(|shard| Reverse(shard.requests_per_s));
        let busy_shards = shards.iter().map(|shard| shard.id).collect();
        let previous = std::mem::replace(&mut self.busy_shards, busy_shards);
        for shard in shards.iter().filter(|shard| previous.contains(&shard.id)) {
            if is_shard_busy(shard, &settled)
                && let Some(target) = find_target(shard, &settled)
            {
                self.replicas.insert((shard.id, target), shard.requests_per_s);
                self.busy_shards.remove(&shard.id);
                settled.retain(|node, _| *node != target && !shard.nodes.contains(node));
            }
        }
    }
}

/// Returns the least busy node with spare capacity, in a zone without a replica if possible.
fn find_target(shard: &ShardLoad, reports: &BTreeMap<NodeId, &NodeReport>) -> Option<NodeId> {
    let get_zone = |node: &NodeId| Zone::new(*node, reports[node]);
    let zones: Vec<_> = shard.nodes.iter().map(get_zone).collect();
    let targets = reports.keys().filter(|node| reports[node].busy_percent <= MAX_TARGET_PERCENT);
    targets
        .min_by_key(|node| (zones.contains(&get_zone(node)), reports[node].busy_percent))
        .copied()
}

fn is_shard_busy(shard: &ShardLoad, reports: &BTreeMap<NodeId, &NodeReport>) -> bool {
    let is_busy =
        |node| reports.get(node).is_some_and(|report| report.busy_percent >= MIN_BUSY_PERCENT);
    shard.requests_per_s >= MIN_REQUESTS_PER_S * shard.nodes.len().max(1) as u64
        && shard.nodes.iter().all(is_busy)
}

#[cfg(test)]
mod tests {
    use super::*;
    use logkv_log::wire::ShardReport;

    #[test]
    fn target_is_in_another_zone_if_a_node_there_has_spare_capacity() {
        for (busy_percent, expected) in [(40, 2), (60, 1)] {
            let reports =
                [("a", 90), ("a", 10), ("b", busy_percent)].map(|(zone, busy_percent)| {
                    NodeReport { zone: zone.into(), busy_percent, ..<_>::default() }
                });
            let shard = ShardLoad { id: ShardId(1), requests_per_s: 0, nodes: vec![NodeId(0)] };
            let target = find_target(&shard, &(0..).map(NodeId).zip(&reports).collect());
            assert_eq!(target, Some(NodeId(expected)));
        }
    }

    #[test]
    fn shard_gains_the_least_busy_node_while_all_of_its_own_stay_busy() {
        let (mut extra, mut now, id) = (ExtraReplicas::default(), Instant::default(), ShardId(1));
        let mut run_round = |busy_percents: [u8; 4], requests_per_s| {
            let shards = BTreeMap::from([(
                id,
                ShardReport { is_warm: true, requests_per_s, ..<_>::default() },
            )]);
            let reports = busy_percents.map(|busy_percent| NodeReport {
                busy_percent,
                shards: shards.clone(),
                ..<_>::default()
            });
            let shard = ShardLoad { id, requests_per_s, nodes: vec![NodeId(0), NodeId(1)] };
            now = now + ROUND_INTERVAL;
            extra.update_replicas(vec![shard], &(0..).map(NodeId).zip(&reports).collect(), now);
            extra.iterate_nodes(id).map(|node| node.0).collect::<Vec<_>>()
        };
        for (busy_percents, requests_per_s, expected) in [
            ([90, 90, 30, 20], 1000, [&[][..], &[]]),
            ([100, 60, 30, 20], 100_000, [&[], &[]]),
            ([90, 90, 30, 20], 100_000, [&[], &[3]]),
            ([90, 90, 70, 90], 100_000, [&[3], &[3]]),
            ([40, 40, 30, 40], 60_000, [&[3], &[3]]),
            ([30, 30, 30, 30], 40_000, [&[], &[]]),
        ] {
            for expected in expected {
                assert_eq!(run_round(busy_percents, requests_per_s), expected, "{busy_percents:?}");
            }
        }
    }
}
