//! The step of a plan that moves replicas from the most loaded nodes to the least loaded.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::loads::Load;
use super::planner::Planner;

/// The search in a zone ends after this many of its least loaded nodes have found no move. Each visits
/// every replica.
const MAX_FAILED_TARGETS: usize = 16;

#[derive(Default)]
struct ZoneSearch {
    total_load: Load,
    node_count: usize,
    failure_count: usize,
}

impl Planner<'_> {
    pub fn balance_loads(&mut self) {
        let nodes = &self.facts.nodes;
        let mut zones = BTreeMap::<_, ZoneSearch>::new();
        for (node, usage) in nodes.iter().zip(&self.usage).filter(|(node, _)| !node.is_drained) {
            let zone = zones.entry(node.zone.get_group()).or_default();
            zone.total_load.add_multiple(usage.load, 1);
            zone.node_count += 1;
        }
        let (mut sources, mut targets) = (self.targets.clone(), self.targets.clone());
        // A download would add to a saturated node's overload, and so would the shard.
        targets.retain(|node| nodes[*node].saturation_time.is_none());
        targets.retain(|node| !nodes[*node].has_inherited_load);
        loop {
            let get_load = |node: &usize| (self.usage[*node].load.get_sum(), nodes[*node].url_hash);
            targets.retain(|node| self.can_start_move(*node));
            let Some(target) = targets.iter().copied().min_by_key(get_load) else { return };
            // Taking from the most loaded node first moves no replica twice.
            sources.sort_by_key(|node| Reverse(get_load(node)));
            let group = nodes[target].zone.get_group();
            let zone = zones.get_mut(&group).expect("a target is not drained");
            match self.find_move(&sources, target, zone.total_load.divide_by(zone.node_count)) {
                Some((shard, source)) => self.move_replica(shard, source, target),
                None => {
                    zone.failure_count += 1;
                    let is_open = zone.failure_count < MAX_FAILED_TARGETS;
                    targets.retain(|node| {
                        *node != target && (is_open || nodes[*node].zone.get_group() != group)
                    });
                }
            }
        }
    }

    /// Returns a shard for `target` and its source. It prefers a shard that `target` has cached.
    fn find_move(
        &self,
        sources: &[usize],
        target: usize,
        zone_mean: Load,
    ) -> Option<(usize, usize)> {
        let rate_move = |(shard, source): (usize, usize)| {
            let gain = self.compute_move_gain(shard, source, target, zone_mean)?;
            let facts = &self.facts.shards[shard];
            let savings = (facts.get_copy(target).cached_bytes, !facts.get_copy(source).is_warm);
            Some((savings, gain, self.compute_tie_breaker(shard, target), (shard, source)))
        };
        let cached_moves = self.usage[target].cached_shards.iter().flat_map(|&shard| {
            let accepts_replicas = |node: &usize| self.facts.nodes[*node].accepts_replicas();
            self.iterate_staying(shard).filter(accepts_replicas).map(move |source| (shard, source))
        });
        let find_from_source = |&source: &usize| {
            self.usage[source].shards.iter().filter_map(|shard| rate_move((*shard, source))).max()
        };
        let best = cached_moves.filter_map(rate_move).max();
        best.or_else(|| sources.iter().find_map(find_from_source)).map(|(.., found)| found)
    }

    /// Returns `None` unless the move is allowed, and worth its download.
    fn compute_move_gain(
        &self,
        shard: usize,
        source: usize,
        target: usize,
        zone_mean: Load,
    ) -> Option<i128> {
        let (nodes, facts) = (&self.facts.nodes, &self.facts.shards[shard]);
        let (weight, target_load) = (&self.weights[shard], self.usage[target].load);
        let gain = weight.compute_gain(self.usage[source].load, target_load);
        let is_overflowing = self.usage[source].size_bytes > nodes[source].capacity_bytes;
        if gain <= 0 && !is_overflowing || self.exceeds_share(shard, target) {
            return None;
        }
        // While the emptiest nodes are loading, the others must not exchange replicas.
        let evens_loads = gain > 0
            && (self.is_below_mean(shard, target)
                || weight.project_load(target_load) < weight.project_load(zone_mean));
        let get_disk_share = |node: usize, added_bytes| {
            (self.usage[node].size_bytes + added_bytes) as f64
                / nodes[node].capacity_bytes.max(1) as f64
        };
        let is_useful = match self.has_space(shard, target) {
            true => evens_loads || is_overflowing && facts.size_bytes > 0,
            false => {
                evens_loads
                    && is_overflowing
                    && get_disk_share(target, facts.size_bytes) <= get_disk_share(source, 0)
            }
        };
        let keeps_zones = nodes[source].zone == nodes[target].zone
            || self.has_zone_peer(shard, source)
            || !self.has_zone_peer(shard, target);
        let wastes_no_download = facts.get_copy(source).is_warm
            || !facts.has_progress(source)
                && (self.has_warm_replica(shard) || !self.was_assigned(shard, source));
        // A move is never reversed, which bounds the loop whatever the capacities are.
        let is_new_target = self.replicas[shard].iter().all(|replica| replica.node != target)
            && !self.usage[target].moved_shards.contains(&shard);
        (is_useful && keeps_zones && wastes_no_download && is_new_target).then_some(gain)
    }
}
