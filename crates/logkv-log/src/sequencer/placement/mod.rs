//! Which nodes hold and index each shard. It affects speed, never an answer.

pub mod assignment;
pub mod churn;
pub mod cluster;
pub mod coordinator;
mod node_loss;
pub mod roster;
