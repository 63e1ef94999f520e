//! The assignment of replicas to nodes, as a pure function of [`Facts`] (journal/zones-and-warmth.md).
//!
//! Invariant: a plan removes no shard's last warm replica, and lets its node exit only if no other node
//! can take over.

mod balance;
mod extra_replicas;
mod facts;
mod loads;
mod planner;
mod release;
mod repair;

pub use self::facts::{
    Demand, Facts, NodeFacts, Presence, Replica, Role, ShardCopy, ShardFacts, Zone,
};
use self::planner::Planner;

pub struct Plan {
    /// For each shard.
    pub replicas: Vec<Vec<Replica>>,
    /// The stopping nodes that may exit. They keep their replicas, as absent nodes.
    pub released_nodes: Vec<usize>,
}

pub fn create_plan(facts: &Facts) -> Plan {
    let mut planner = Planner::new(facts);
    planner.cancel_outdated_loads();
    planner.reclaim_cached_shards();
    planner.reclaim_drained_shards();
    planner.repair_replica_counts();
    planner.spread_over_zones();
    planner.balance_loads();
    planner.update_extra_replicas();
    planner.remove_replaced_replicas();
    for (shard, replicas) in facts.shards.iter().zip(&planner.replicas) {
        let is_warm = |replica: &Replica| shard.get_copy(replica.node).is_warm;
        debug_assert!(
            replicas.iter().any(is_warm) || !shard.replicas.iter().any(is_warm),
            "{replicas:?} lacks the last warm replica of {shard:?}"
        );
    }
    Plan { released_nodes: planner.list_released_nodes(), replicas: planner.replicas }
}
