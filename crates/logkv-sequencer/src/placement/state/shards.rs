//! The replicas of each shard, and the estimates of its size and rates.

use std::array::from_fn;
use std::collections::BTreeMap;
use std::time::Duration;

use logkv_log::shard::{NodeId, ShardId};
use logkv_log::wire::NodeReport;

use super::nodes::Reports;
use crate::placement::plan::{Demand, NodeFacts, Replica, Role, ShardCopy, ShardFacts};
use crate::roster::Roster;

/// The time constant of a shard's demand.
pub(super) const AVERAGING_TIME: Duration = Duration::from_secs(60);
/// The same while nodes restart. Their cold memory raises the disk reads, which must move no replica.
pub(super) const UNSTEADY_AVERAGING_TIME: Duration = Duration::from_secs(1800);
/// A replica below both rates is not why its node is saturated.
const BUSY_REQUESTS_PER_S: u64 = 10_000;
const BUSY_DISK_READS_PER_S: u64 = 2000;

type Shards = BTreeMap<ShardId, ShardPlacement>;

#[derive(Clone, Default)]
pub(super) struct ShardPlacement {
    /// Including those of absent nodes.
    pub replicas: Vec<Replica<NodeId>>,
    pub size_bytes: u64,
    requests_per_s: u64,
    demand: Demand,
    /// Until a replica of a new shard is warm, those of its parent. They have its files, and count as warm.
    parent_nodes: Vec<NodeId>,
    /// See [`super::serving`].
    pub first_nodes: Vec<NodeId>,
}

/// The sum of the nodes' reports about a shard.
#[derive(Default)]
struct Sample {
    /// `None` while no replica has the manifest.
    size_bytes: Option<u64>,
    max_cached_bytes: u64,
    requests_per_s: u64,
    disk_reads_per_s: u64,
    is_warm: bool,
}

impl ShardPlacement {
    pub fn new(size_bytes: u64) -> Self {
        Self { size_bytes, ..Self::default() }
    }

    pub fn is_warm(&self, id: ShardId, node: NodeId, report: &NodeReport) -> bool {
        self.parent_nodes.contains(&node) || report.shards.get(&id).is_some_and(|it| it.is_warm)
    }

    /// Returns one of `count` equal parts of a shard whose warm replicas are on `warm_nodes`.
    pub fn create_child(mut self, count: usize, warm_nodes: Vec<NodeId>, has_layers: bool) -> Self {
        // The shards of a new cluster split several times in a row, and need no old replicas meanwhile.
        if self.requests_per_s > 0 || has_layers || !self.parent_nodes.is_empty() {
            self.parent_nodes = warm_nodes;
        }
        self.size_bytes /= count as u64;
        self.demand = self.demand.map(|value| value / count as f64);
        self
    }

    /// Gives the replicas of each key of `successors` to its value, unless that has one.
    pub fn replace_nodes(&mut self, successors: &BTreeMap<NodeId, NodeId>) {
        for index in 0..self.replicas.len() {
            if let Some(successor) = successors.get(&self.replicas[index].node)
                && self.replicas.iter().all(|replica| replica.node != *successor)
            {
                self.replicas[index].node = *successor;
            }
        }
    }
}

/// Gives a new sequencer the replicas that the connected nodes report, and that the absent ones had.
pub(super) fn adopt_replicas(shards: &mut Shards, roster: &Roster, reports: &Reports) {
    let mut add_replica = |node: NodeId, id: &ShardId, role| {
        shards.entry(*id).and_modify(|shard| shard.replicas.push(Replica { node, role }));
    };
    for (node, report) in reports {
        report.shards.keys().for_each(|id| add_replica(*node, id, Role::Incoming));
    }
    for (node, entry) in roster.nodes.iter().filter(|(node, _)| !reports.contains_key(node)) {
        entry.shards.iter().for_each(|id| add_replica(*node, id, Role::Established));
    }
}

/// `share` is the weight of `reports` in the moving averages.
pub(super) fn update_estimates(shards: &mut Shards, reports: &Reports, share: f64) {
    let mut samples = BTreeMap::<ShardId, Sample>::new();
    for (id, report) in reports.values().flat_map(|report| &report.shards) {
        let sample = samples.entry(*id).or_default();
        let size_bytes = Some(report.size_bytes).filter(|size| *size > 0 || report.is_warm);
        sample.size_bytes = sample.size_bytes.max(size_bytes);
        sample.requests_per_s += report.requests_per_s;
        sample.disk_reads_per_s += report.disk_reads_per_s;
        sample.is_warm |= report.is_warm;
    }
    for (id, bytes) in reports.values().flat_map(|report| &report.cached_bytes) {
        let sample = samples.entry(*id).or_default();
        sample.max_cached_bytes = sample.max_cached_bytes.max(*bytes);
    }
    for (id, shard) in shards {
        let sample = samples.remove(id).unwrap_or_default();
        let known_bytes = sample.size_bytes.or(Some(shard.size_bytes).filter(|size| *size > 0));
        shard.size_bytes = known_bytes.unwrap_or(sample.max_cached_bytes);
        shard.requests_per_s = sample.requests_per_s;
        let values =
            [shard.size_bytes, sample.requests_per_s, sample.disk_reads_per_s].map(|it| it as f64);
        shard.demand = from_fn(|index| share * values[index] + (1.0 - share) * shard.demand[index]);
        // A larger change is not the noise of compaction.
        shard.demand[0] = shard.demand[0].clamp(values[0] / 2.0, values[0] * 2.0);
        if sample.is_warm {
            shard.parent_nodes.clear();
        }
    }
}

/// Omits the replicas that are not on `nodes`, which are in the order of their IDs.
pub(super) fn collect_facts(
    shards: &Shards,
    nodes: &[NodeFacts],
    reports: &Reports,
) -> Vec<ShardFacts> {
    let convert_replica = |&Replica { node, role }: &Replica<NodeId>| {
        let node = nodes.binary_search_by_key(&node, |facts| facts.id).ok()?;
        (role.is_staying() || nodes[node].is_present()).then_some(Replica { node, role })
    };
    let convert_shard = |(id, shard): (&ShardId, &ShardPlacement)| ShardFacts {
        id: *id,
        size_bytes: shard.size_bytes,
        requests_per_s: shard.requests_per_s,
        demand: shard.demand,
        replicas: shard.replicas.iter().filter_map(convert_replica).collect(),
        copies: Vec::new(),
    };
    let mut facts: Vec<_> = shards.iter().map(convert_shard).collect();
    let mut update_copy = |id: &ShardId, node, update: &dyn Fn(&mut ShardCopy, u64)| {
        let Ok(index) = facts.binary_search_by_key(id, |shard| shard.id) else { return };
        let ShardFacts { copies, size_bytes, .. } = &mut facts[index];
        let position = copies.iter().position(|copy| copy.node == node).unwrap_or_else(|| {
            copies.push(ShardCopy { node, ..ShardCopy::default() });
            copies.len() - 1
        });
        update(&mut copies[position], *size_bytes);
    };
    for (index, node) in nodes.iter().enumerate().filter(|(_, node)| node.is_present()) {
        for (id, bytes) in &reports[&node.id].cached_bytes {
            update_copy(id, index, &|copy, size_bytes| copy.cached_bytes = size_bytes.min(*bytes));
        }
        for (id, report) in &reports[&node.id].shards {
            let is_busy = report.requests_per_s >= BUSY_REQUESTS_PER_S
                || report.disk_reads_per_s >= BUSY_DISK_READS_PER_S;
            update_copy(id, index, &|copy, _| {
                (copy.is_warm, copy.is_busy) = (report.is_warm, is_busy)
            });
        }
    }
    for (id, shard) in shards {
        let find_index = |node| nodes.binary_search_by_key(node, |facts| facts.id).ok();
        for index in shard.parent_nodes.iter().filter_map(find_index) {
            if nodes[index].is_present() {
                update_copy(id, index, &|copy, _| copy.is_warm = true);
            }
        }
    }
    facts
}
