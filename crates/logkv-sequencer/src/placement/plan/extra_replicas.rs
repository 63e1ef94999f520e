//! The step of a plan that adds replicas for the shards whose nodes are near their measured capacity.
//!
//! Equal loads are not equal utilizations, since machines and reads differ in speed. Clients divide their
//! reads among the replicas in their zone, so a shard needs another once all of those are saturated.

use std::cmp::Reverse;
use std::time::Duration;

use super::facts::{Replica, Role};
use super::planner::Planner;

/// A node at this utilization can take a third of a saturated node's reads.
const MAX_TARGET_PERCENT: u8 = 50;

impl Planner<'_> {
    pub fn update_extra_replicas(&mut self) {
        let facts = self.facts;
        for (index, shard) in facts.shards.iter().enumerate() {
            for &Replica { node, role } in &shard.replicas {
                if let Role::Extra(initial_rate) = role
                    && !self.is_staying(index, node)
                    && (2 * shard.get_recent_rate() < initial_rate || facts.nodes[node].is_drained)
                {
                    self.set_role(index, node, Role::Leaving);
                }
            }
        }
        let mut shards: Vec<_> = (0..facts.shards.len()).collect();
        shards.retain(|shard| facts.shards[*shard].copies.iter().any(|copy| copy.is_busy));
        shards.sort_by_key(|shard| Reverse(facts.shards[*shard].requests_per_s));
        // The utilization of the other nodes is about to change.
        let mut is_settled = vec![true; facts.nodes.len()];
        for shard in shards {
            if let Some(target) = self.find_extra_target(shard, &is_settled) {
                self.set_role(shard, target, Role::Extra(facts.shards[shard].requests_per_s));
                self.replicas[shard].iter().for_each(|replica| is_settled[replica.node] = false);
            }
        }
    }

    /// Returns the least busy node that would relieve the shard, if that is saturated in some zone.
    fn find_extra_target(&self, shard: usize, is_settled: &[bool]) -> Option<usize> {
        let (nodes, facts) = (&self.facts.nodes, &self.facts.shards[shard]);
        let replicas = || {
            let replicas = self.replicas[shard].iter().map(|replica| replica.node);
            replicas.filter(|node| nodes[*node].is_present())
        };
        // A backlog that ends sooner would end before the replica is warm, and its download would only add to that.
        let load_time = Duration::from_secs(facts.size_bytes / self.facts.load_bytes_per_s);
        let is_saturated =
            |node: usize| nodes[node].saturation_time >= Some(load_time) && is_settled[node];
        let is_group_saturated = |node: usize| {
            let group = nodes[node].zone.get_group();
            let peers = || replicas().filter(move |peer| nodes[*peer].zone.get_group() == group);
            peers().all(is_saturated) && peers().any(|peer| facts.get_copy(peer).is_busy)
        };
        if !replicas().any(is_group_saturated) || replicas().any(|it| !facts.get_copy(it).is_warm) {
            return None;
        }
        // The clients of a zone without a replica use all of them.
        let is_everywhere = replicas().all(is_saturated);
        let targets = self.targets.iter().copied().filter(|&node| {
            nodes[node].busy_percent <= MAX_TARGET_PERCENT
                && is_settled[node]
                && self.can_start_move(node)
                && self.has_space(shard, node)
                && replicas().all(|other| other != node)
                && (is_everywhere || is_group_saturated(node))
        });
        targets.min_by_key(|node| (self.has_zone_peer(shard, *node), nodes[*node].busy_percent))
    }
}
