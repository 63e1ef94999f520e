//! Which nodes hold and index each shard. It affects speed, never an answer.

mod assignment;
mod churn;
mod cluster;
mod coordinator;
mod extra_replicas;
mod indexers;
mod node_loss;
mod redundancy;
mod roster_updates;
mod stored_roster;
mod zones;

pub use self::cluster::Cluster;
pub use self::coordinator::run_coordinator;
