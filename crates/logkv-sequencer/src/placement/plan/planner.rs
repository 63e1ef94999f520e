//! A plan in progress, with the nodes' loads, and the choices that all of its steps share.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::facts::{Facts, Replica, Role};
use super::loads::{Load, Weight, compute_weights};

/// The rest of a disk is for the growth of its replicas.
const MAX_DISK_PERCENT: u64 = 90;
/// A node starts a move that is not urgent only while it has less than this left to download.
const MAX_PENDING_BYTES: u64 = 16 << 20;

#[derive(Clone, Default)]
pub(super) struct NodeUsage {
    /// The shards of its staying replicas.
    pub shards: Vec<usize>,
    /// The shards of which it has a copy.
    pub cached_shards: Vec<usize>,
    /// The shards that this plan has moved away from it.
    pub moved_shards: Vec<usize>,
    /// Of the replicas that are not leaving.
    pub load: Load,
    pub size_bytes: u64,
    pub pending_bytes: u64,
    leaving_bytes: u64,
    has_warm_copy: bool,
}

pub(super) struct Planner<'a> {
    pub facts: &'a Facts,
    /// Invariant: a node occurs at most once for each shard, and a leaving replica is warm or mostly cached.
    pub replicas: Vec<Vec<Replica>>,
    pub usage: Vec<NodeUsage>,
    pub weights: Vec<Weight>,
    /// The nodes that accept replicas.
    pub targets: Vec<usize>,
    pub mean_load: Load,
    /// The mean once the returning zones are complete.
    expected_mean_load: Load,
    /// It exceeds the configured count if some nodes would otherwise have no replica.
    base_count: usize,
}

impl<'a> Planner<'a> {
    pub fn new(facts: &'a Facts) -> Self {
        let node_count = facts.nodes.iter().filter(|node| !node.is_drained).count();
        let targets = (0..facts.nodes.len()).filter(|node| facts.nodes[*node].accepts_replicas());
        let mut planner = Self {
            facts,
            replicas: vec![Vec::new(); facts.shards.len()],
            usage: vec![NodeUsage::default(); facts.nodes.len()],
            weights: Vec::new(),
            targets: targets.collect(),
            mean_load: Load::default(),
            expected_mean_load: Load::default(),
            base_count: facts.replica_count.max(node_count.div_ceil(facts.shards.len().max(1))),
        };
        let counts = facts.shards.iter().map(|shard| planner.compute_count(shard.requests_per_s));
        let counts: Vec<_> = counts.map(|count| count.min(node_count).max(1)).collect();
        let (weights, total_load) = compute_weights(facts, &counts, node_count);
        planner.weights = weights;
        planner.mean_load = total_load.divide_by(node_count);
        planner.expected_mean_load = total_load.divide_by(node_count + facts.returning_node_count);
        for (index, shard) in facts.shards.iter().enumerate() {
            for copy in &shard.copies {
                planner.usage[copy.node].cached_shards.push(index);
                planner.usage[copy.node].has_warm_copy |= copy.is_warm;
            }
            for replica in &shard.replicas {
                planner.set_role(index, replica.node, replica.role);
            }
        }
        planner
    }

    /// Returns the number of replicas for a shard with `requests_per_s`.
    pub fn compute_count(&self, requests_per_s: u64) -> usize {
        self.base_count.max(requests_per_s.div_ceil(self.facts.replica_requests_per_s) as usize)
    }

    /// Adds or changes a replica. A warm one is never incoming, and a cold one leaves at once, unless its
    /// drained or stopping node has returned with its disk.
    pub fn set_role(&mut self, shard: usize, node: usize, role: Role) {
        let facts = &self.facts.shards[shard];
        let is_returning = self.facts.nodes[node].is_leaving() && facts.is_mostly_cached(node);
        let role = match (role, facts.get_copy(node).is_warm) {
            (Role::Incoming, true) => Some(Role::Established),
            (Role::Leaving, false) if !is_returning => None,
            _ => Some(role),
        };
        let replicas = &mut self.replicas[shard];
        let index = replicas.iter().position(|replica| replica.node == node);
        let previous_role = index.map(|index| replicas.remove(index).role);
        if let Some(role) = role {
            replicas.push(Replica { node, role });
            self.update_usage(shard, node, role, 1);
        }
        if let Some(role) = previous_role {
            self.update_usage(shard, node, role, -1);
        }
    }

    fn update_usage(&mut self, shard: usize, node: usize, role: Role, sign: i64) {
        let (usage, facts) = (&mut self.usage[node], &self.facts.shards[shard]);
        let add_bytes = |sum: &mut u64, bytes| *sum = sum.strict_add_signed(sign * bytes as i64);
        if role == Role::Leaving {
            return add_bytes(&mut usage.leaving_bytes, facts.size_bytes);
        }
        usage.load.add_multiple(self.weights[shard].load, sign);
        add_bytes(&mut usage.size_bytes, facts.size_bytes);
        add_bytes(&mut usage.pending_bytes, facts.get_missing_bytes(node));
        if role.is_staying() && sign > 0 {
            usage.shards.push(shard);
        } else if role.is_staying() {
            let index = usage.shards.iter().position(|other| *other == shard);
            usage.shards.swap_remove(index.expect("a staying replica is in its node's list"));
        }
    }

    pub fn move_replica(&mut self, shard: usize, source: usize, target: usize) {
        self.usage[source].moved_shards.push(shard);
        self.set_role(shard, source, Role::Leaving);
        self.set_role(shard, target, Role::Incoming);
    }

    /// Yields the nodes of the staying replicas, including the absent ones.
    pub fn iterate_staying(&self, shard: usize) -> impl Iterator<Item = usize> {
        let replicas = self.replicas[shard].iter();
        replicas.filter(|replica| replica.role.is_staying()).map(|replica| replica.node)
    }

    pub fn is_staying(&self, shard: usize, node: usize) -> bool {
        self.iterate_staying(shard).any(|other| other == node)
    }

    pub fn was_assigned(&self, shard: usize, node: usize) -> bool {
        self.facts.shards[shard].replicas.iter().any(|replica| replica.node == node)
    }

    pub fn has_warm_replica(&self, shard: usize) -> bool {
        let facts = &self.facts.shards[shard];
        self.replicas[shard].iter().any(|replica| facts.get_copy(replica.node).is_warm)
    }

    /// Returns whether a staying replica on another node, which is not drained, is in the zone of `node`.
    pub fn has_zone_peer(&self, shard: usize, node: usize) -> bool {
        let nodes = &self.facts.nodes;
        self.iterate_staying(shard).any(|other| {
            other != node && nodes[other].zone == nodes[node].zone && !nodes[other].is_drained
        })
    }

    /// Returns whether the disk of `node` can pin the shard beside its other replicas.
    pub fn has_space(&self, shard: usize, node: usize) -> bool {
        let (usage, size_bytes) = (&self.usage[node], self.facts.shards[shard].size_bytes);
        let limit_bytes = self.facts.nodes[node].capacity_bytes / 100 * MAX_DISK_PERCENT;
        size_bytes == 0
            || usage.size_bytes + usage.leaving_bytes + size_bytes <= limit_bytes
            || self.replicas[shard].iter().any(|replica| replica.node == node)
    }

    pub fn can_start_move(&self, node: usize) -> bool {
        self.usage[node].pending_bytes < MAX_PENDING_BYTES
    }

    /// Returns whether the shard is for a node that has yet to return to the zone of `node`.
    pub fn exceeds_share(&self, shard: usize, node: usize) -> bool {
        let weight = &self.weights[shard];
        self.facts.nodes[node].is_zone_returning
            && weight.project_load(self.usage[node].load) + weight.project_load(weight.load) / 2
                > weight.project_load(self.expected_mean_load)
    }

    pub fn is_below_mean(&self, shard: usize, node: usize) -> bool {
        let weight = &self.weights[shard];
        weight.project_load(self.usage[node].load) < weight.project_load(self.mean_load)
    }

    /// Returns a rendezvous hash. It gives each node many partners, which divide its reads when it fails.
    pub fn compute_tie_breaker(&self, shard: usize, node: usize) -> u64 {
        let id = self.facts.shards[shard].id;
        xxh3_64_with_seed(&id.0.to_le_bytes(), self.facts.nodes[node].url_hash)
    }

    /// Returns the best of `candidates` for a new replica.
    pub fn find_target(
        &self,
        shard: usize,
        candidates: impl Iterator<Item = usize>,
    ) -> Option<usize> {
        candidates.filter(|node| !self.is_staying(shard, *node)).min_by_key(|&node| {
            let is_below_mean = self.is_below_mean(shard, node);
            let is_cached = self.facts.shards[shard].is_mostly_cached(node);
            let drawbacks = [
                self.exceeds_share(shard, node),
                self.has_zone_peer(shard, node),
                !self.has_space(shard, node),
                // An old copy on a node that has its share would only make another shard move.
                !is_cached || self.has_warm_replica(shard) && !self.was_assigned(shard, node),
                !is_below_mean,
                // A new node takes all shards of the one that it replaces, so that none moves twice.
                is_below_mean && self.usage[node].has_warm_copy,
                !is_cached,
                is_below_mean && !self.was_assigned(shard, node),
            ];
            let load = self.weights[shard].project_load(self.usage[node].load);
            (drawbacks, load, self.compute_tie_breaker(shard, node))
        })
    }

    /// Returns the staying replica to remove first. It is never the only one on a working node.
    pub fn find_surplus(&self, shard: usize) -> Option<usize> {
        let (nodes, facts) = (&self.facts.nodes, &self.facts.shards[shard]);
        let is_working = |node: &usize| nodes[*node].is_working();
        let working_count = self.iterate_staying(shard).filter(is_working).count();
        let candidates =
            self.iterate_staying(shard).filter(|node| working_count > 1 || !is_working(node));
        candidates.max_by_key(|&node| {
            let drawbacks = [
                nodes[node].is_drained,
                self.has_zone_peer(shard, node),
                nodes[node].is_present() && !facts.is_mostly_cached(node),
                !nodes[node].is_working(),
                !nodes[node].is_new,
                !facts.get_copy(node).is_warm,
            ];
            (drawbacks, self.weights[shard].project_load(self.usage[node].load))
        })
    }
}
