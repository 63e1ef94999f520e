//! The assignment of shards to nodes. It does no I/O, and affects speed but never an answer.
//!
//! Each pass changes as little as it can: it drops lost nodes, gives every shard its replicas from
//! the least loaded nodes, and evens out the load. A warm replica that is moved keeps serving until all
//! that stay are warm. While lost nodes may return, a shard that still has a replica gets no other
//! on a node that already has its share, unless its reads need one.
//!
//! Zones take precedence over load: a shard's replicas are in as many zones as possible.

use std::collections::{BTreeMap, BTreeSet};

use logkv_log::shard::{NodeId, ShardId};
use logkv_log::wire::{NodeReport, ShardReport};
use logkv_runtime::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::extra_replicas::{ExtraReplicas, ShardLoad};
use super::zones::has_zone_peer;
use crate::config::SequencerConfig;

/// Below this mean rate per replica, no replica counts as hot.
const MIN_MEAN_REQUESTS_PER_S: u64 = 10_000;

pub type Reports = BTreeMap<NodeId, NodeReport>;

/// The sum of the weights of each node's replicas. Draining nodes are absent.
type Loads = BTreeMap<NodeId, u64>;

#[derive(Clone, Debug, Default)]
struct Replicas {
    staying: Vec<NodeId>,
    leaving: Vec<NodeId>,
    /// The nodes that were lost and have no warm replacement. One that returns has most layers cached.
    lost: Vec<NodeId>,
    /// The load of each replica: 1, or more if it serves a multiple of the mean rate.
    weight: u64,
    /// Of all replicas together.
    requests_per_s: u64,
}

#[derive(Debug, Default)]
pub struct Placement {
    shards: BTreeMap<ShardId, Replicas>,
    parent_replicas: ParentReplicas,
    extra_replicas: ExtraReplicas,
}

fn find_report(reports: &Reports, node: NodeId, shard: ShardId) -> Option<&ShardReport> {
    reports.get(&node)?.shards.get(&shard)
}

fn is_reported_warm(reports: &Reports, node: NodeId, shard: ShardId) -> bool {
    find_report(reports, node, shard).is_some_and(|report| report.is_warm)
}

/// For each new shard that has no warm replica yet, the nodes that served its parent's reads. They have
/// its layers cached, so they count as warm.
#[derive(Debug, Default)]
struct ParentReplicas(BTreeMap<ShardId, Vec<NodeId>>);

impl ParentReplicas {
    fn is_warm(&self, reports: &Reports, node: NodeId, shard: ShardId) -> bool {
        let held_parent = self.0.get(&shard).is_some_and(|nodes| nodes.contains(&node));
        held_parent && reports.contains_key(&node) || is_reported_warm(reports, node, shard)
    }
}

impl Replicas {
    fn list_nodes(&self) -> Vec<NodeId> {
        [&self.staying[..], &self.leaving].concat()
    }

    /// Returns the least loaded node without a replica, in a zone without one if possible.
    fn find_target(&self, shard: ShardId, loads: &Loads, reports: &Reports) -> Option<NodeId> {
        let is_in_new_zone = |node, _| !has_zone_peer(reports, node, &self.staying);
        self.find_least_loaded_other(shard, loads, is_in_new_zone)
            .or_else(|| self.find_least_loaded_other(shard, loads, |_, _| true))
    }

    /// `is_allowed` takes a node and its load.
    fn find_least_loaded_other(
        &self,
        shard: ShardId,
        loads: &Loads,
        is_allowed: impl Fn(NodeId, u64) -> bool,
    ) -> Option<NodeId> {
        let others = loads
            .iter()
            .filter(|(node, load)| !self.staying.contains(node) && is_allowed(**node, **load));
        // On a tie, a replica that was leaving is taken back. A rendezvous hash then gives each node
        // many partners, which divide its reads when it fails.
        let least = others.min_by_key(|(node, load)| {
            let hash = xxh3_64([shard.0, node.0].map(u64::to_le_bytes).as_flattened());
            (**load, !self.leaving.contains(node), hash)
        });
        least.map(|(node, _)| *node)
    }

    /// Returns the replica to remove first: one that shares its zone, is cold, or is most loaded.
    fn find_surplus_node(
        &self,
        loads: &Loads,
        reports: &Reports,
        is_warm: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        // On a tie, the last one stays: it may have returned with its cache.
        self.staying.iter().rev().copied().max_by_key(|node| {
            (has_zone_peer(reports, *node, &self.staying), !is_warm(*node), loads[node])
        })
    }

    fn add_node(&mut self, node: NodeId, loads: &mut Loads) {
        self.lost.retain(|other| *other != node);
        self.leaving.retain(|other| *other != node);
        self.staying.push(node);
        loads.entry(node).and_modify(|load| *load += self.weight);
    }

    fn remove_node(&mut self, node: NodeId, loads: &mut Loads) {
        self.staying.retain(|other| *other != node);
        self.leaving.push(node);
        loads.entry(node).and_modify(|load| *load -= self.weight);
    }

    /// Moves a replica from a node with `source_load`, if that lowers the higher of the two loads,
    /// the target's is below `max_load`, and the shard stays in as many zones.
    fn move_replica(
        &mut self,
        shard: ShardId,
        loads: &mut Loads,
        reports: &Reports,
        (source_load, max_load): (u64, u64),
        may_move: impl Fn(NodeId) -> bool,
    ) -> Option<()> {
        let mut sources =
            self.staying.iter().filter(|node| loads[node] == source_load && may_move(**node));
        let (source, target) = sources.find_map(|&source| {
            let others: Vec<_> =
                self.staying.iter().copied().filter(|node| *node != source).collect();
            let is_gain = |target, load| {
                load < max_load
                    && load + self.weight < source_load
                    && (has_zone_peer(reports, source, &others)
                        || !has_zone_peer(reports, target, &others))
            };
            Some((source, self.find_least_loaded_other(shard, loads, is_gain)?))
        })?;
        self.remove_node(source, loads);
        self.add_node(target, loads);
        Some(())
    }
}

impl Placement {
    /// Returns the nodes that must hold `shard`.
    pub fn get_assigned(&self, shard: ShardId) -> Vec<NodeId> {
        let replicas = self.shards.get(&shard);
        let nodes = replicas.map_or(Vec::new(), Replicas::list_nodes);
        let extra = self.extra_replicas.iterate_nodes(shard).filter(|node| !nodes.contains(node));
        nodes.iter().copied().chain(extra).collect()
    }

    /// Follows each call of [`Self::rebalance_shards`].
    pub fn update_extra_replicas(
        &mut self,
        reports: &Reports,
        draining: &BTreeSet<NodeId>,
        now: Instant,
    ) {
        let shards = self.shards.iter().map(|(id, replicas)| ShardLoad {
            id: *id,
            requests_per_s: replicas.requests_per_s,
            nodes: replicas.list_nodes(),
        });
        let reports = reports.iter().filter(|(node, _)| !draining.contains(node));
        let reports = reports.map(|(node, report)| (*node, report)).collect();
        self.extra_replicas.update_replicas(shards.collect(), &reports, now);
    }

    pub fn list_warm_replicas(&self, shard: ShardId, reports: &Reports) -> Vec<NodeId> {
        let mut nodes = self.get_assigned(shard);
        nodes.retain(|node| self.parent_replicas.is_warm(reports, *node, shard));
        nodes
    }

    /// Returns the warm replicas of `shard`, or all of them if none is warm.
    pub fn get_serving(&self, shard: ShardId, reports: &Reports) -> Vec<NodeId> {
        let nodes = self.list_warm_replicas(shard, reports);
        if nodes.is_empty() { self.get_assigned(shard) } else { nodes }
    }

    /// Gives a new shard the replicas of the shard that it was split from.
    pub fn inherit_replicas(&mut self, parent: ShardId, child: ShardId, reports: &Reports) {
        let is_reading = |node: &NodeId| {
            find_report(reports, *node, parent).is_some_and(|report| report.requests_per_s > 0)
        };
        // The shards of an idle cluster split several times in a row, and need no old replicas meanwhile.
        let mut nodes = self.get_assigned(parent);
        if nodes.iter().any(is_reading) || self.parent_replicas.0.contains_key(&parent) {
            nodes.retain(|node| self.parent_replicas.is_warm(reports, *node, parent));
            self.parent_replicas.0.insert(child, nodes);
        }
        self.shards.insert(child, self.shards.get(&parent).cloned().unwrap_or_default());
    }

    /// Gives the replicas of each key of `successors` to its value, which has none.
    pub fn replace_nodes(&mut self, successors: &BTreeMap<NodeId, NodeId>) {
        for node in self.shards.values_mut().flat_map(|replicas| &mut replicas.staying) {
            *node = *successors.get(node).unwrap_or(node);
        }
    }

    /// Adjusts the assignment to the current `shards` and the nodes in `reports`. It leaves
    /// the share of `absent_node_count` more nodes unassigned.
    pub fn rebalance_shards(
        &mut self,
        shards: &[ShardId],
        reports: &Reports,
        draining: &BTreeSet<NodeId>,
        absent_node_count: usize,
        config: &SequencerConfig,
    ) {
        let mut rates: BTreeMap<ShardId, u64> = shards.iter().map(|shard| (*shard, 0)).collect();
        for (shard, report) in reports.values().flat_map(|report| &report.shards) {
            rates.entry(*shard).and_modify(|rate| *rate += report.requests_per_s);
        }
        let mut loads = self.count_loads(&rates, reports, draining);
        let mut parent_replicas = std::mem::take(&mut self.parent_replicas);
        parent_replicas.0.retain(|shard, _| {
            rates.contains_key(shard)
                && !reports.keys().any(|node| is_reported_warm(reports, *node, *shard))
        });
        let is_warm = |node, shard| parent_replicas.is_warm(reports, node, shard);
        // Every node gets a replica.
        let base_count = config.replica_count.max(loads.len().div_ceil(shards.len().max(1)));
        let get_count =
            |rate: u64| base_count.max(rate.div_ceil(config.replica_requests_per_s) as usize);
        let node_share = shards.len() * base_count / (loads.len() + absent_node_count).max(1);
        // The reads of a lost replica raise the weight of its peer only until it returns.
        let max_load = if absent_node_count > 0 { node_share as u64 } else { u64::MAX };
        // A node that was lost in an earlier epoch has no replica here, but reports those that it holds.
        let empty_nodes: Vec<_> = loads.keys().copied().filter(|node| loads[node] == 0).collect();
        for (shard, replicas) in &mut self.shards {
            while replicas.staying.len() < base_count
                && let Some(&node) = empty_nodes.iter().find(|node| {
                    !replicas.staying.contains(node)
                        && find_report(reports, **node, *shard).is_some()
                })
            {
                replicas.add_node(node, &mut loads);
            }
            while let Some(index) = replicas.lost.iter().position(|node| loads.contains_key(node)) {
                let node = replicas.lost.remove(index);
                replicas.add_node(node, &mut loads);
            }
        }
        for (shard, replicas) in &mut self.shards {
            let needed_count = rates[shard].div_ceil(config.replica_requests_per_s).max(1) as usize;
            while replicas.staying.len() < get_count(rates[shard])
                && let Some(node) = replicas.find_target(*shard, &loads, reports)
            {
                let can_wait = (needed_count..base_count).contains(&replicas.staying.len());
                if can_wait && loads[&node] >= max_load {
                    break;
                }
                replicas.add_node(node, &mut loads);
            }
            let is_warm = |node| is_warm(node, *shard);
            if replicas.staying.iter().filter(|node| is_warm(**node)).count() >= base_count {
                replicas.lost.clear();
            }
            // Doubling the rate keeps a shard near the threshold from oscillating.
            while replicas.staying.len() > get_count(2 * rates[shard])
                && let Some(node) = replicas.find_surplus_node(&loads, reports, is_warm)
            {
                replicas.remove_node(node, &mut loads);
            }
            while let Some(source) = replicas.find_surplus_node(&loads, reports, is_warm)
                && has_zone_peer(reports, source, &replicas.staying)
                && let Some(target) =
                    replicas.find_least_loaded_other(*shard, &loads, |node, load| {
                        load < max_load && !has_zone_peer(reports, node, &replicas.staying)
                    })
            {
                replicas.remove_node(source, &mut loads);
                replicas.add_node(target, &mut loads);
            }
        }
        // Moving a replica that is not warm yet saves its load.
        self.balance_loads(&mut loads, reports, max_load, |node, shard| !is_warm(node, shard));
        self.balance_loads(&mut loads, reports, max_load, |_, _| true);
        for (shard, Replicas { staying, leaving, .. }) in &mut self.shards {
            let is_replaced = staying.iter().all(|node| is_warm(*node, *shard));
            leaving.retain(|node| !is_replaced && is_warm(*node, *shard));
        }
        self.parent_replicas = parent_replicas;
    }

    /// Drops lost nodes and ended shards, weighs the replicas, and returns the loads.
    fn count_loads(
        &mut self,
        rates: &BTreeMap<ShardId, u64>,
        reports: &Reports,
        draining: &BTreeSet<NodeId>,
    ) -> Loads {
        let nodes = reports.keys().filter(|node| !draining.contains(node));
        let mut loads: Loads = nodes.map(|node| (*node, 0)).collect();
        self.shards.retain(|shard, _| rates.contains_key(shard));
        for shard in rates.keys() {
            // A new sequencer adopts what the nodes hold.
            self.shards.entry(*shard).or_insert_with(|| {
                let holders =
                    reports.iter().filter(|(_, report)| report.shards.contains_key(shard));
                Replicas { staying: holders.map(|(node, _)| *node).collect(), ..<_>::default() }
            });
        }
        let replica_count: usize = self.shards.values().map(|shard| shard.staying.len()).sum();
        let mean_rate = rates.values().sum::<u64>() / replica_count.max(1) as u64;
        for (replicas, rate) in self.shards.values_mut().zip(rates.values()) {
            let departed = replicas.staying.extract_if(.., |node| !loads.contains_key(node));
            let departed: Vec<_> = departed.collect();
            replicas.lost.extend(departed.iter().filter(|node| !draining.contains(node)));
            replicas.leaving.extend(departed);
            replicas.requests_per_s = *rate;
            let replica_rate = rate / replicas.staying.len().max(1) as u64;
            replicas.weight = (replica_rate / mean_rate.max(MIN_MEAN_REQUESTS_PER_S)).max(1);
            for node in &replicas.staying {
                loads.entry(*node).and_modify(|load| *load += replicas.weight);
            }
        }
        loads
    }

    /// Moves replicas from the most loaded nodes first, so that none is moved twice.
    fn balance_loads(
        &mut self,
        loads: &mut Loads,
        reports: &Reports,
        max_load: u64,
        may_move: impl Fn(NodeId, ShardId) -> bool,
    ) {
        let mut previous_load = u64::MAX;
        while let Some(load) = loads.values().copied().filter(|load| *load < previous_load).max()
            && loads.values().any(|other| other + 1 < load)
        {
            for (&shard, replicas) in &mut self.shards {
                let may_move = |node| may_move(node, shard);
                replicas.move_replica(shard, loads, reports, (load, max_load), may_move);
            }
            previous_load = load;
        }
    }
}

#[cfg(test)]
mod tests;
