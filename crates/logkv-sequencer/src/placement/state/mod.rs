//! What a sequencer knows of its nodes and shards, from which it collects the facts of each plan. It does
//! no I/O.

mod bucket_faults;
mod drains;
mod nodes;
#[cfg(test)]
mod scenarios;
mod serving;
mod shards;

use std::collections::{BTreeMap, BTreeSet};

use logkv_log::shard::{NodeId, ShardId};
use logkv_log::wire::NodeReport;
use logkv_protocol::Timestamp;
use logkv_runtime::Instant;

use self::drains::Drains;
use self::nodes::Nodes;
pub use self::nodes::{OVERLOAD_PERCENT, Reports};
pub(super) use self::serving::LAG_MARGIN;
use self::shards::{AVERAGING_TIME, ShardPlacement, UNSTEADY_AVERAGING_TIME};
use super::plan::{Facts, Plan, Replica};
use crate::config::SequencerConfig;
use crate::roster::Roster;

/// Fewer reads of the mean node have had no effect on an inherited placement.
const MIN_INHERITED_REQUESTS_PER_S: u64 = 1000;

/// The roster needs a time that outlasts the process.
#[derive(Clone, Copy, Default)]
pub struct PlacementTime {
    pub instant: Instant,
    pub time: Timestamp,
}

pub struct Placement {
    pub nodes: Nodes,
    pub drains: Drains,
    shards: BTreeMap<ShardId, ShardPlacement>,
    replica_count: usize,
    replica_requests_per_s: u64,
    /// When facts were first and last collected.
    collection_instants: Option<(Instant, Instant)>,
}

impl Placement {
    /// `shards` have estimates of their sizes. At least `min_node_count` nodes are expected to connect.
    pub fn new(
        config: &SequencerConfig,
        roster: Roster,
        shards: impl Iterator<Item = (ShardId, u64)>,
        min_node_count: usize,
    ) -> Self {
        Self {
            nodes: Nodes::new(roster, min_node_count),
            drains: Drains::default(),
            shards: shards.map(|(id, size_bytes)| (id, ShardPlacement::new(size_bytes))).collect(),
            replica_count: config.replica_count,
            replica_requests_per_s: config.replica_requests_per_s,
            collection_instants: None,
        }
    }

    /// Yields the nodes that must hold `shard`, of those that were present in the last plan.
    pub fn iterate_assigned(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        let replicas = self.shards.get(&shard).into_iter().flat_map(|shard| &shard.replicas);
        replicas.map(|replica| replica.node).filter(|node| self.nodes.is_placed(*node))
    }

    pub fn list_warm_replicas(&self, shard: ShardId) -> Vec<NodeId> {
        self.filter_assigned(shard, |node, report| self.shards[&shard].is_warm(shard, node, report))
    }

    fn filter_assigned(
        &self,
        shard: ShardId,
        is_included: impl Fn(NodeId, &NodeReport) -> bool,
    ) -> Vec<NodeId> {
        let reports = self.nodes.get_reports();
        let nodes = self.iterate_assigned(shard);
        nodes.filter(|node| reports.get(node).is_some_and(|it| is_included(*node, it))).collect()
    }

    /// Returns the bytes left to download for each connected node that has a cold replica.
    pub fn measure_loads(&self) -> BTreeMap<NodeId, u64> {
        let mut loads = BTreeMap::new();
        for (id, shard) in &self.shards {
            for node in self.filter_assigned(*id, |node, report| !shard.is_warm(*id, node, report))
            {
                let cached_bytes = self.nodes.get_reports()[&node].cached_bytes.get(id);
                *loads.entry(node).or_default() +=
                    shard.size_bytes.saturating_sub(*cached_bytes.unwrap_or(&0));
            }
        }
        loads
    }

    /// Adds the shards of a new store, or those that replace `parent` and start with its replicas.
    /// `has_layers` is from the log, since the nodes report a shard's first flush up to a second late.
    pub fn add_shards(&mut self, parent: Option<ShardId>, ids: &[ShardId], has_layers: bool) {
        let child = parent.map(|parent| {
            let warm_nodes = self.list_warm_replicas(parent);
            let parent = self.shards.remove(&parent).expect("the parent is a committed shard");
            parent.create_child(ids.len(), warm_nodes, has_layers)
        });
        self.shards.extend(ids.iter().map(|id| (*id, child.clone().unwrap_or_default())));
    }

    /// Updates the roster, and returns the facts of a plan unless that must wait for nodes.
    pub fn collect_facts(&mut self, now: PlacementTime) -> Option<Facts> {
        let successors = self.nodes.update_roster(&self.drains, now, |roster, reports| {
            if self.collection_instants.is_none() {
                shards::adopt_replicas(&mut self.shards, roster, reports);
            }
        })?;
        self.update_estimates(now.instant);
        let mut assigned_bytes = BTreeMap::<_, u64>::new();
        for shard in self.shards.values_mut() {
            shard.replace_nodes(&successors);
            for replica in shard.replicas.iter().filter(|replica| replica.role.is_staying()) {
                *assigned_bytes.entry(replica.node).or_default() += shard.size_bytes;
            }
        }
        let (nodes, returning_node_count) =
            self.nodes.collect_facts(&assigned_bytes, &self.drains, now);
        Some(Facts {
            shards: shards::collect_facts(&self.shards, &nodes, self.nodes.get_reports()),
            replica_count: self.replica_count,
            replica_requests_per_s: self.replica_requests_per_s,
            load_bytes_per_s: self.nodes.estimate_load_rate(),
            has_missing_nodes: !self.list_missing_urls().is_empty(),
            has_recent_failure: self.nodes.has_recent_failure(&self.drains, now.time),
            has_new_drains: self.drains.record_collection(),
            has_new_stops: self.nodes.take_new_stops(),
            nodes,
            returning_node_count,
        })
    }

    fn update_estimates(&mut self, now: Instant) {
        let (first, last) = self.collection_instants.unwrap_or((now, now));
        let is_first = self.collection_instants.replace((first, now)).is_none();
        let reports = self.nodes.get_reports();
        let shard_reports = reports.values().flat_map(|report| report.shards.values());
        let requests_per_s: u64 = shard_reports.map(|report| report.requests_per_s).sum();
        let has_few_reads = requests_per_s < MIN_INHERITED_REQUESTS_PER_S * reports.len() as u64;
        if now - first >= AVERAGING_TIME || is_first && has_few_reads {
            self.nodes.inherited_ids.clear();
        }
        // The first reports after a takeover have the rates of its outage and of its backlog.
        let averaging_time = match self.nodes.is_steady(now) {
            _ if !self.nodes.inherited_ids.is_empty() => now - first,
            true => AVERAGING_TIME,
            false => UNSTEADY_AVERAGING_TIME,
        };
        let share =
            if is_first { 1.0 } else { (now - last).div_duration_f64(averaging_time).min(1.0) };
        shards::update_estimates(&mut self.shards, self.nodes.get_reports(), share);
    }

    /// Adopts the plan for `facts`, unless a shard has been split since their collection.
    pub fn apply_plan(&mut self, facts: &Facts, plan: &Plan, now: PlacementTime) {
        if !self.shards.keys().eq(facts.shards.iter().map(|shard| &shard.id)) {
            return;
        }
        let mut node_shards = BTreeMap::<_, Vec<_>>::new();
        for ((id, shard), replicas) in self.shards.iter_mut().zip(&plan.replicas) {
            let convert =
                |&Replica { node, role }: &Replica| Replica { node: facts.nodes[node].id, role };
            // Clients divide a shard by the order of its replicas, which a restart or a takeover must keep.
            let mut replicas = replicas.clone();
            replicas.sort_by_key(|replica| facts.nodes[replica.node].url_hash);
            shard.replicas = replicas.iter().map(convert).collect();
            for replica in shard.replicas.iter().filter(|replica| replica.role.is_staying()) {
                node_shards.entry(replica.node).or_default().push(*id);
            }
        }
        self.nodes.apply_plan(facts, plan, node_shards, now);
        self.drains.apply_plan(facts, plan, &self.nodes.roster, now.instant);
        self.update_first_replicas();
    }

    /// Returns the absent nodes that are not drained and have no successor.
    pub fn list_missing_urls(&self) -> Vec<&str> {
        self.nodes.iterate_missing(&self.drains).map(|(node, _)| node.url.as_str()).collect()
    }

    /// Sets the committed drains.
    pub fn set_drained_urls(&mut self, urls: &BTreeSet<String>) {
        for url in self.drains.set_urls(urls) {
            self.nodes.record_undrain(&url);
        }
    }
}
