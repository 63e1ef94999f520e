//! Which nodes hold and index each shard. It affects speed, never an answer.

mod cluster;
mod coordinator;
mod indexers;
mod plan;
mod redundancy;
mod replica_rates;
mod settling;
mod state;
mod status;
mod stored_roster;

pub use self::cluster::Cluster;
pub use self::coordinator::run_coordinator;
pub use self::redundancy::{Redundancy, list_stored_shards};
pub use self::state::OVERLOAD_PERCENT;
