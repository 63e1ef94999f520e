//! Which replicas serve each shard: the warm ones that keep up with the log, as far as there are any.
//!
//! A node downloads the shards that it serves before its others. So if each cold shard has one *first replica*,
//! and those are spread evenly, every shard is warm after a third of the downloads of three replicas.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use logkv_log::shard::{NodeId, ShardId};

use super::Placement;

/// Replicas whose lags differ by less count as equally advanced. It exceeds the time between two reports.
pub(in crate::placement) const LAG_MARGIN: Duration = Duration::from_secs(2);
/// The same for cold replicas. Those that start together catch up at different times, which must not change the
/// order of their downloads.
const COLD_LAG_MARGIN: Duration = Duration::from_secs(8);

impl Placement {
    /// Returns the most advanced of the warm replicas of `shard`, or else its first replicas.
    pub fn list_serving(&self, shard: ShardId) -> Vec<NodeId> {
        let mut nodes = self.list_warm_replicas(shard);
        if !nodes.is_empty() {
            return self.remove_lagging(shard, nodes);
        }
        nodes = self.list_advanced_replicas(shard);
        let is_first = |node: &NodeId| self.shards[&shard].first_nodes.contains(node);
        if nodes.iter().any(is_first) {
            // One that has overtaken them gets reads, and so the priority of a first replica for its last files.
            let max_bytes = self.shards[&shard].size_bytes / 8;
            nodes
                .retain(|node| is_first(node) || self.get_missing_bytes(shard, *node) <= max_bytes);
        }
        nodes
    }

    /// Returns the lag that `node` has last reported for `shard`, if that replica is behind.
    pub fn get_lag(&self, shard: ShardId, node: NodeId) -> Option<Duration> {
        let progress = self.nodes.get_reports().get(&node)?.progress.get(&shard)?;
        progress.is_behind.then_some(progress.lag)
    }

    /// Returns those of `nodes` that are not behind, or else those that are least behind. In an overloaded
    /// cluster, a lag within the margin costs less than the cold rows of another replica.
    fn remove_lagging(&self, shard: ShardId, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        let min_lag = nodes.iter().map(|node| self.get_lag(shard, *node)).min().flatten();
        let min_lag = min_lag.or(self.nodes.is_overloaded().then_some(Duration::ZERO));
        nodes.retain(|node| self.get_lag(shard, *node) <= min_lag.map(|lag| lag + LAG_MARGIN));
        nodes
    }

    fn get_missing_bytes(&self, shard: ShardId, node: NodeId) -> u64 {
        let report = self.nodes.get_reports().get(&node);
        let cached_bytes = report.and_then(|it| it.cached_bytes.get(&shard)).unwrap_or(&0);
        self.shards[&shard].size_bytes.saturating_sub(*cached_bytes)
    }

    /// Returns the replicas that have most of `shard`, and of those the ones that are nearest to the log's end.
    fn list_advanced_replicas(&self, shard: ShardId) -> Vec<NodeId> {
        let mut nodes: Vec<_> =
            self.iterate_assigned(shard).filter(|node| self.nodes.may_serve(*node)).collect();
        let get_bytes = |node: &NodeId| self.get_missing_bytes(shard, *node);
        let min_bytes = nodes.iter().map(get_bytes).min().unwrap_or(0);
        nodes.retain(|node| get_bytes(node) - min_bytes <= self.shards[&shard].size_bytes / 2);
        let get_lag = |node: &NodeId| self.get_lag(shard, *node).unwrap_or_default();
        let min_lag = nodes.iter().map(get_lag).min().unwrap_or_default();
        nodes.retain(|node| get_lag(node) <= min_lag + COLD_LAG_MARGIN);
        nodes
    }

    /// Chooses a first replica for each shard that all of its replicas must download. A choice lasts while that
    /// replica is among the most advanced, since another would start the download again.
    pub(super) fn update_first_replicas(&mut self) {
        let (mut queued_bytes, mut open_shards) = (BTreeMap::<NodeId, u64>::new(), Vec::new());
        for id in Vec::from_iter(self.shards.keys().copied()) {
            let is_cold = self.list_warm_replicas(id).is_empty();
            let nodes = if is_cold { self.list_advanced_replicas(id) } else { Vec::new() };
            let shard = self.shards.get_mut(&id).expect("the ID is a key");
            shard.first_nodes.retain(|node| nodes.contains(node));
            let shard = &self.shards[&id];
            for node in &shard.first_nodes {
                *queued_bytes.entry(*node).or_default() += self.get_missing_bytes(id, *node);
            }
            let is_empty = |node: &NodeId| self.get_missing_bytes(id, *node) > shard.size_bytes / 2;
            if shard.first_nodes.is_empty() && !nodes.is_empty() && nodes.iter().all(is_empty) {
                open_shards.push((id, nodes));
            }
        }
        // The small shards then even out the queues.
        open_shards.sort_by_key(|(id, _)| Reverse(self.shards[id].size_bytes));
        for (id, nodes) in &mut open_shards {
            let get_end = |node: &NodeId| {
                queued_bytes.get(node).unwrap_or(&0) + self.get_missing_bytes(*id, *node)
            };
            nodes.sort_by_key(get_end);
            queued_bytes.insert(nodes[0], get_end(&nodes[0]));
        }
        // A node without a first replica delays no shard by serving. Replicas that load together each start with
        // the part that they serve.
        for (id, mut nodes) in open_shards {
            let first_node = nodes[0];
            nodes.retain(|node| *node == first_node || !queued_bytes.contains_key(node));
            self.shards.get_mut(&id).expect("the ID is a key").first_nodes = nodes;
        }
    }
}
