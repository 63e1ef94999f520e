//! The assignment of shards to nodes. It does no I/O, and affects speed but never an answer.
//!
//! Each pass changes as little as it can: it drops lost nodes, gives every shard its replicas from
//! the least loaded nodes, and evens out the number of shards per node. A replica is moved by adding
//! the new one and dropping the old one once the new one is warm.

use std::collections::BTreeMap;

use crate::shard::{NodeId, ShardId};
use crate::wire::NodeReport;

/// A shard gains a replica for each multiple of this rate.
const REQUESTS_PER_REPLICA_PER_S: u64 = 250_000;

pub(super) type Reports = BTreeMap<NodeId, NodeReport>;

#[derive(Debug, Default)]
pub(super) struct Placement {
    replicas: BTreeMap<ShardId, Vec<NodeId>>,
}

fn is_warm(reports: &Reports, node: NodeId, shard: ShardId) -> bool {
    reports
        .get(&node)
        .and_then(|report| report.shards.get(&shard))
        .is_some_and(|report| report.is_warm)
}

impl Placement {
    /// Returns the nodes that must hold `shard`.
    pub fn get_assigned(&self, shard: ShardId) -> &[NodeId] {
        self.replicas.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// Returns the warm replicas of `shard`, or all of them if none is warm.
    pub fn get_serving(&self, shard: ShardId, reports: &Reports) -> Vec<NodeId> {
        let assigned = self.get_assigned(shard);
        let warm: Vec<_> =
            assigned.iter().copied().filter(|node| is_warm(reports, *node, shard)).collect();
        if warm.is_empty() { assigned.to_vec() } else { warm }
    }

    /// Gives a new shard the replicas of the shard that it was split from.
    pub fn inherit_replicas(&mut self, parent: ShardId, child: ShardId) {
        self.replicas.insert(child, self.get_assigned(parent).to_vec());
    }

    /// Adjusts the assignment to the current `shards` and the nodes in `reports`.
    pub fn rebalance(&mut self, shards: &[ShardId], reports: &Reports, replica_count: usize) {
        let mut previous = std::mem::take(&mut self.replicas);
        let mut loads: BTreeMap<NodeId, usize> = reports.keys().map(|node| (*node, 0)).collect();
        for &shard in shards {
            // A new sequencer adopts what the nodes hold.
            let find_holders =
                || reports.keys().copied().filter(|node| is_warm(reports, *node, shard)).collect();
            let mut nodes: Vec<NodeId> = previous
                .remove(&shard)
                .filter(|nodes| !nodes.is_empty())
                .unwrap_or_else(find_holders);
            nodes.retain(|node| loads.get_mut(node).map(|load| *load += 1).is_some());
            self.replicas.insert(shard, nodes);
        }
        let base_count = replica_count.max(reports.len().div_ceil(shards.len().max(1)));
        for (&shard, nodes) in &mut self.replicas {
            let rates = reports.values().filter_map(|report| report.shards.get(&shard));
            let rate: u64 = rates.map(|report| report.requests_per_s).sum();
            let get_count =
                |rate: u64| base_count.max(rate.div_ceil(REQUESTS_PER_REPLICA_PER_S) as usize);
            while nodes.len() < get_count(rate) && add_replica(nodes, &mut loads, usize::MAX) {}
            // Doubling the rate keeps a shard near the threshold from oscillating.
            while nodes.len() > get_count(2 * rate)
                && nodes.iter().all(|node| is_warm(reports, *node, shard))
            {
                let index = (0..nodes.len()).max_by_key(|index| loads[&nodes[*index]]).unwrap_or(0);
                loads.entry(nodes.remove(index)).and_modify(|load| *load -= 1);
            }
        }
        self.start_moves(&mut loads, base_count);
    }

    /// Adds replicas on nodes that hold at least two shards fewer than one of the shard's others.
    fn start_moves(&mut self, loads: &mut BTreeMap<NodeId, usize>, base_count: usize) {
        if self.replicas.values().any(|nodes| nodes.len() == base_count + 1) {
            return;
        }
        for nodes in self.replicas.values_mut() {
            let Some(busiest) = nodes.iter().copied().max_by_key(|node| loads[node]) else {
                continue;
            };
            if add_replica(nodes, loads, loads[&busiest].saturating_sub(1)) {
                loads.entry(busiest).and_modify(|load| *load -= 1);
            }
        }
    }
}

/// Adds the least loaded other node, if its load is below `load_limit`.
fn add_replica(
    nodes: &mut Vec<NodeId>,
    loads: &mut BTreeMap<NodeId, usize>,
    load_limit: usize,
) -> bool {
    let candidates =
        loads.iter_mut().filter(|(node, load)| **load < load_limit && !nodes.contains(node));
    let Some((node, load)) = candidates.min_by_key(|(_, load)| **load) else { return false };
    nodes.push(*node);
    *load += 1;
    true
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::ShardReport;

    /// Rebalances until stable, with nodes that become warm after each pass, and returns their loads.
    fn converge(placement: &mut Placement, reports: &mut Reports, node_count: u64) -> Vec<usize> {
        let shards: Vec<_> = (0..16).map(ShardId).collect();
        for node in 0..node_count {
            reports.entry(NodeId(node)).or_default();
        }
        reports.retain(|node, _| node.0 < node_count);
        for _ in 0..20 {
            placement.rebalance(&shards, reports, 2);
            for (node, report) in reports.iter_mut() {
                let held =
                    shards.iter().filter(|shard| placement.get_assigned(**shard).contains(node));
                report.shards = held
                    .map(|shard| (*shard, ShardReport { is_warm: true, requests_per_s: 0 }))
                    .collect();
            }
        }
        reports.values().map(|report| report.shards.len()).collect()
    }

    #[test]
    fn nodes_that_join_and_leave_get_even_loads() {
        let (mut placement, mut reports) = (Placement::default(), Reports::new());
        for (node_count, replica_total) in [(1, 16), (2, 32), (3, 32), (8, 32), (500, 512), (4, 32)]
        {
            let loads = converge(&mut placement, &mut reports, node_count);
            assert_eq!(loads.iter().sum::<usize>(), replica_total, "{loads:?}");
            assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1, "{loads:?}");
        }
    }

    #[test]
    fn successor_keeps_the_reported_assignment() {
        let mut reports = Reports::new();
        converge(&mut Placement::default(), &mut reports, 5);
        let expected = reports.clone();
        converge(&mut Placement::default(), &mut reports, 5);
        assert_eq!(reports, expected);
    }
}
