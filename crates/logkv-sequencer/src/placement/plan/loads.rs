//! The load that a replica puts on its node.
//!
//! Each resource is measured in multiples of its mean over the nodes. The plan lowers the sum of the
//! squares of all loads, so its moves cannot form a cycle.

use std::array::from_fn;

use super::facts::{Demand, Facts};

/// Loads are integers, so that equal ones are a tie.
const MEAN_LOAD: f64 = (1 << 24) as f64;
/// The cost of a replica's tail and feed, by which small shards are balanced by their number.
const REPLICA_OVERHEAD_BYTES: f64 = (8 << 20) as f64;
/// A rate whose mean over the nodes is lower is measured in multiples of this instead. Any node can serve
/// it, so it is hardly worth a download.
const MIN_NODE_DEMAND: Demand = [1.0, 20_000.0, 5000.0];
/// A move must leave its target this share of the mean below the earlier load of its source. Compaction changes the
/// sizes, and the rates are noisy.
const MARGIN: f64 = 0.2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load([i64; 3]);

impl Load {
    pub fn add_multiple(&mut self, other: Self, factor: i64) {
        self.0 = from_fn(|index| self.0[index] + factor * other.0[index]);
    }

    pub fn divide_by(self, count: usize) -> Self {
        Self(self.0.map(|value| value / count.max(1) as i64))
    }

    pub fn get_sum(self) -> i64 {
        self.0.iter().sum()
    }
}

/// The load of one replica of a shard.
#[derive(Clone, Copy, Debug)]
pub struct Weight {
    pub load: Load,
    margin: Load,
}

impl Weight {
    /// Returns a node's `load` in the resources that this replica uses. Only its order has a meaning.
    pub fn project_load(&self, load: Load) -> i128 {
        self.load.0.iter().zip(load.0).map(|(own, other)| *own as i128 * other as i128).sum()
    }

    /// Returns a number that is positive if the replica should move from `source` to `target`.
    pub fn compute_gain(&self, mut source: Load, target: Load) -> i128 {
        for load in [target, self.load, self.margin] {
            source.add_multiple(load, -1);
        }
        self.project_load(source)
    }
}

/// Returns the weight of each shard, given the number of its replicas, and the load of all replicas.
pub fn compute_weights(
    facts: &Facts,
    replica_counts: &[usize],
    node_count: usize,
) -> (Vec<Weight>, Load) {
    let shards = || facts.shards.iter().zip(replica_counts.iter().map(|count| *count as f64));
    let divide_demand = |[bytes, reads, disk_reads]: Demand, count: f64| {
        [bytes + REPLICA_OVERHEAD_BYTES, reads / count, disk_reads / count]
    };
    let means: Demand = from_fn(|index| {
        let totals =
            shards().map(|(shard, count)| count * divide_demand(shard.demand, count)[index]);
        (totals.sum::<f64>() / node_count.max(1) as f64).max(MIN_NODE_DEMAND[index])
    });
    // The overhead has no noise, so the numbers of small replicas differ by at most one.
    let total_bytes: f64 = shards().map(|(shard, count)| count * shard.demand[0]).sum();
    let margin_bytes =
        MARGIN * total_bytes / node_count.max(1) as f64 + REPLICA_OVERHEAD_BYTES / 2.0;
    let margin =
        Load([margin_bytes / means[0], MARGIN, MARGIN].map(|share| (share * MEAN_LOAD) as i64));
    let mut total = Load::default();
    let weights = shards().map(|(shard, count)| {
        let demand = divide_demand(shard.demand, count);
        let load = Load(from_fn(|index| (MEAN_LOAD * demand[index] / means[index]) as i64));
        total.add_multiple(load, count as i64);
        Weight { load, margin }
    });
    (weights.collect(), total)
}
