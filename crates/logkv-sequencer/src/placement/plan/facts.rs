//! The input of a plan. A node or a shard is named by its index.

use std::time::Duration;

use logkv_log::shard::{NodeId, ShardId};

/// Bytes on disk, reads a second and disk reads a second.
pub type Demand = [f64; 3];

#[derive(Debug)]
pub struct Facts {
    /// The connected nodes, and the absent ones that still keep their replicas.
    pub nodes: Vec<NodeFacts>,
    pub shards: Vec<ShardFacts>,
    pub replica_count: usize,
    pub replica_requests_per_s: u64,
    /// The rate at which a node downloads a replica.
    pub load_bytes_per_s: u64,
    /// Whether a node has left without a drain, and has no successor.
    pub has_missing_nodes: bool,
    /// Whether such a node has failed so recently that it may be restarting, even if it has lost its replicas.
    pub has_recent_failure: bool,
    /// The missing nodes of returning zones that `nodes` lacks.
    pub returning_node_count: usize,
    /// Whether a drain has started since the last plan.
    pub has_new_drains: bool,
    /// Whether a node has begun to stop since the last plan. The whole cluster may be about to.
    pub has_new_stops: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Running,
    /// It serves until a plan releases it, and then exits.
    Stopping,
    /// It has been absent for no longer than a restart takes.
    Restarting,
    Absent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Zone {
    /// With the hash of its name.
    Named(u64),
    /// That of a node without a zone.
    Single(NodeId),
}

#[derive(Debug)]
pub struct NodeFacts {
    pub id: NodeId,
    pub url_hash: u64,
    pub zone: Zone,
    pub presence: Presence,
    pub is_drained: bool,
    /// Invariant: another node has the bucket.
    pub lacks_bucket: bool,
    /// Whether it has connected, or its drain was cancelled, since the last plan.
    pub is_new: bool,
    /// Whether its zone has recently had no node, and others of the zone are still missing.
    pub is_zone_returning: bool,
    pub capacity_bytes: u64,
    /// The utilization of its processor or its disk, whichever is higher.
    pub busy_percent: u8,
    /// For how long `busy_percent` has been near 100, if that is several reports.
    pub saturation_time: Option<Duration>,
    /// Whether an earlier sequencer has chosen its replicas, by mean rates that this one has yet to measure.
    pub has_inherited_load: bool,
}

#[derive(Debug)]
pub struct ShardFacts {
    pub id: ShardId,
    /// Of one complete replica.
    pub size_bytes: u64,
    /// Of all replicas, in the last second.
    pub requests_per_s: u64,
    /// A moving average. Its rates are those of all replicas together.
    pub demand: Demand,
    /// The result of the last plan.
    pub replicas: Vec<Replica>,
    /// What the connected nodes hold of the shard, whether or not it is assigned to them.
    pub copies: Vec<ShardCopy>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ShardCopy {
    pub node: usize,
    /// Invariant: at most the shard's size.
    pub cached_bytes: u64,
    pub is_warm: bool,
    /// Whether it serves enough reads to be the cause of its node's saturation.
    pub is_busy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replica<Node = usize> {
    pub node: Node,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It has not been warm since it was assigned.
    Incoming,
    Established,
    /// It relieves a saturated node. The shard had this read rate when it was added.
    Extra(u64),
    /// It serves until the staying replicas are warm.
    Leaving,
}

impl Role {
    /// Returns whether the replica counts towards the shard's number of replicas.
    pub fn is_staying(self) -> bool {
        matches!(self, Self::Incoming | Self::Established)
    }
}

impl Zone {
    pub fn new(node: NodeId, name: &str) -> Self {
        match name {
            "" => Self::Single(node),
            _ => Self::Named(xxhash_rust::xxh3::xxh3_64(name.as_bytes())),
        }
    }

    /// Returns a key that is equal for the nodes among which a client divides its reads.
    pub fn get_group(self) -> Option<u64> {
        if let Self::Named(hash) = self { Some(hash) } else { None }
    }
}

impl NodeFacts {
    pub fn is_present(&self) -> bool {
        matches!(self.presence, Presence::Running | Presence::Stopping)
    }

    /// Returns whether it can go on serving and indexing its shards.
    pub fn is_working(&self) -> bool {
        self.presence == Presence::Running && !self.lacks_bucket
    }

    pub fn is_leaving(&self) -> bool {
        self.is_drained || self.presence == Presence::Stopping
    }

    pub fn accepts_replicas(&self) -> bool {
        self.is_working() && !self.is_drained
    }
}

impl ShardFacts {
    pub fn get_copy(&self, node: usize) -> ShardCopy {
        self.copies.iter().find(|copy| copy.node == node).copied().unwrap_or_default()
    }

    /// Returns what `node` must download to be warm.
    pub fn get_missing_bytes(&self, node: usize) -> u64 {
        let copy = self.get_copy(node);
        if copy.is_warm { 0 } else { self.size_bytes - copy.cached_bytes }
    }

    pub fn is_mostly_cached(&self, node: usize) -> bool {
        let copy = self.get_copy(node);
        copy.is_warm || copy.cached_bytes > self.size_bytes / 2
    }

    /// Returns whether `node` has downloaded too much for its replica to be cancelled.
    pub fn has_progress(&self, node: usize) -> bool {
        let copy = self.get_copy(node);
        copy.is_warm || copy.cached_bytes > self.size_bytes / 4
    }

    /// Returns a read rate that a short lull does not lower.
    pub fn get_recent_rate(&self) -> u64 {
        self.requests_per_s.max(self.demand[1] as u64)
    }
}
