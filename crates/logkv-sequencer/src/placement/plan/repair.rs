//! The steps of a plan that give each shard its number of replicas, in different zones.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::facts::{Presence, Replica, Role};
use super::planner::Planner;

impl Planner<'_> {
    /// Cancels the loads that have hardly begun, if a node was added or drained since their choice, or if
    /// their node lacks the bucket. Later steps repeat those that are still the best choice.
    pub fn cancel_outdated_loads(&mut self) {
        let facts = self.facts;
        let mut nodes = facts.nodes.iter().zip(&self.usage);
        let has_other_targets = facts.has_new_drains
            || nodes.any(|(node, usage)| node.is_new && usage.shards.is_empty());
        for (index, shard) in facts.shards.iter().enumerate() {
            for &Replica { node, role } in &shard.replicas {
                let accepts_replicas = facts.nodes[node].accepts_replicas();
                if role != Role::Incoming
                    || !(has_other_targets || facts.nodes[node].lacks_bucket)
                    || !facts.nodes[node].is_present()
                    || shard.has_progress(node)
                {
                    continue;
                }
                // Requests wait for the replicas of a cold shard, so they move only off a full node.
                let weight = &self.weights[index];
                let other_load =
                    weight.project_load(self.usage[node].load) - weight.project_load(weight.load);
                let is_full = other_load >= weight.project_load(self.mean_load);
                if is_full || !accepts_replicas || self.has_warm_replica(index) {
                    self.set_role(index, node, Role::Leaving);
                }
            }
        }
    }

    /// Gives a new node the shards on its disk. If it has replicas, it takes only the shards that another
    /// node would have to download, since the rest have been moved away from it.
    pub fn reclaim_cached_shards(&mut self) {
        let facts = self.facts;
        for node in self.targets.clone().into_iter().filter(|node| facts.nodes[*node].is_new) {
            let was_replaced = self.usage[node].shards.is_empty();
            let mut shards = self.usage[node].cached_shards.clone();
            shards.retain(|shard| {
                facts.shards[*shard].is_mostly_cached(node) && !self.is_staying(*shard, node)
            });
            shards.sort_by_key(|shard| facts.shards[*shard].get_missing_bytes(node));
            for shard in shards {
                let saves_download = self.iterate_staying(shard).any(|other| {
                    facts.nodes[other].is_present() && !facts.shards[shard].is_mostly_cached(other)
                });
                // A disk may hold far more than a share, from a time when the cluster was smaller.
                let is_full = 4 * self.usage[node].load.get_sum() >= 5 * self.mean_load.get_sum();
                if saves_download || was_replaced && !is_full {
                    self.set_role(shard, node, Role::Established);
                }
            }
        }
    }

    /// Lets a drained or stopping node that has returned serve the shards on its disk that still lack a warm
    /// replica.
    pub fn reclaim_drained_shards(&mut self) {
        let facts = self.facts;
        for (node, _) in
            facts.nodes.iter().enumerate().filter(|(_, it)| it.is_new && it.is_leaving())
        {
            let min_count = if facts.nodes[node].is_drained { facts.replica_count } else { 1 };
            for index in self.usage[node].cached_shards.clone() {
                let shard = &facts.shards[index];
                let warm_nodes =
                    self.iterate_staying(index).filter(|it| shard.get_copy(*it).is_warm);
                if warm_nodes.count() < min_count && !self.was_assigned(index, node) {
                    self.set_role(index, node, Role::Leaving);
                }
            }
        }
    }

    pub fn repair_replica_counts(&mut self) {
        let mut shards: Vec<_> = (0..self.facts.shards.len()).collect();
        shards.iter().for_each(|shard| self.remove_surplus_replicas(*shard));
        // The small shards then even out the loads.
        shards.sort_by_key(|shard| Reverse(self.weights[*shard].load.get_sum()));
        for shard in shards {
            self.add_working_replica(shard);
            self.add_missing_replicas(shard);
            self.remove_surplus_replicas(shard);
        }
    }

    /// Ensures that a node can serve and index the shard, if necessary one that is full or drained.
    fn add_working_replica(&mut self, shard: usize) {
        let nodes = &self.facts.nodes;
        let can_wait = self.has_warm_replica(shard) && self.facts.shards[shard].size_bytes > 0;
        if self.iterate_staying(shard).any(|node| {
            nodes[node].is_working() || can_wait && nodes[node].presence == Presence::Restarting
        }) {
            return;
        }
        let working_nodes = (0..nodes.len()).filter(|node| nodes[*node].is_working());
        let target = self.find_target(shard, self.targets.iter().copied());
        let target = target.or_else(|| self.find_target(shard, working_nodes));
        if let Some(node) = target {
            self.set_role(shard, node, Role::Incoming);
        }
    }

    fn add_missing_replicas(&mut self, shard: usize) {
        let (facts, rate) = (self.facts, self.facts.shards[shard].requests_per_s);
        let is_drained = |node: &usize| facts.nodes[*node].is_drained;
        let is_present = |node: &usize| facts.nodes[*node].is_present();
        let present_count = self.iterate_staying(shard).filter(is_present).count();
        // The reads of a hot shard cannot wait for an absent node.
        let can_wait = rate <= present_count as u64 * facts.replica_requests_per_s;
        let is_counted = |node: &usize| !is_drained(node) && (can_wait || is_present(node));
        // A complete cluster whose disks are too small caches a part of every replica.
        let needs_space = facts.has_missing_nodes
            || self.replicas[shard].iter().any(|replica| is_drained(&replica.node));
        while self.iterate_staying(shard).filter(is_counted).count() < self.compute_count(rate) {
            let targets = self.targets.iter().copied();
            let targets = targets.filter(|node| !needs_space || self.has_space(shard, *node));
            let Some(node) = self.find_target(shard, targets) else { break };
            self.set_role(shard, node, Role::Incoming);
        }
        while self.iterate_staying(shard).count() < facts.replica_count
            && let Some(replica) = self.replicas[shard].iter().find(|it| it.role == Role::Leaving)
        {
            self.set_role(shard, replica.node, Role::Established);
        }
    }

    fn remove_surplus_replicas(&mut self, shard: usize) {
        let facts = self.facts;
        // Doubling the rate keeps a shard near the threshold from oscillating.
        let max_count = self.compute_count(2 * facts.shards[shard].get_recent_rate());
        while let count = self.iterate_staying(shard).count()
            && count > facts.replica_count
            && let Some(node) = self.find_surplus(shard)
            && (count > max_count || facts.nodes[node].is_drained)
        {
            self.set_role(shard, node, Role::Leaving);
        }
    }

    /// Moves replicas that share a zone to one that has none, whatever that does to the loads.
    pub fn spread_over_zones(&mut self) {
        let facts = self.facts;
        let mut targets = self.targets.clone();
        targets.sort_by_key(|node| Reverse(self.usage[*node].load.get_sum()));
        let emptiest_nodes: BTreeMap<_, _> =
            targets.iter().map(|node| (facts.nodes[*node].zone, *node)).collect();
        for shard in 0..facts.shards.len() {
            let is_unused =
                |zone: &_| self.iterate_staying(shard).all(|node| facts.nodes[node].zone != *zone);
            if !self.iterate_staying(shard).any(|node| self.has_zone_peer(shard, node))
                || !emptiest_nodes.keys().any(is_unused)
            {
                continue;
            }
            targets.retain(|node| self.can_start_move(*node));
            let candidates = targets.iter().copied().filter(|&node| {
                // A node that has its share waits for the emptier ones of its zone, which are loading.
                let get_load = |node: usize| self.usage[node].load.get_sum();
                let may_grow = get_load(node) <= get_load(emptiest_nodes[&facts.nodes[node].zone])
                    || get_load(node) + self.weights[shard].load.get_sum()
                        <= self.mean_load.get_sum();
                may_grow
                    && !self.has_zone_peer(shard, node)
                    && !self.exceeds_share(shard, node)
                    && (!facts.has_missing_nodes || self.has_space(shard, node))
            });
            if let Some(target) = self.find_target(shard, candidates)
                && let Some(source) = self.find_surplus(shard)
                && !facts.nodes[source].is_drained
                && self.has_zone_peer(shard, source)
            {
                self.move_replica(shard, source, target);
            }
        }
    }
}
