//! The compute node: one implementation of every operation, behind every interface.
//!
//! A [`Node`] holds replicas of the shards that the sequencer assigns to it, and forwards the reads
//! of other shards to their replicas. A [`Session`] is one token's access to it.
//!
//! - A write is validated, encoded and sent to the sequencer by whichever node receives it.
//! - A latest read takes a barrier, waits until the replica has applied it, and reads the index.
//! - A watch subscribes to a topic, replays the gap up to the subscription, then follows the topic.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod access;
mod admin;
mod changes;
mod config;
mod cpu_shares;
mod expiry;
mod gauges;
mod health;
mod lifecycle;
mod memory;
mod node;
mod pipeline;
mod positions;
mod read;
mod repeats;
mod replica;
mod rollout;
mod routing;
mod session;
mod statistics;
mod tenants;
mod timing;
mod usage;
mod write;

pub use admin::{create_tenant_cursor, parse_tenant_cursor_hash};
pub use changes::EncodedBatch;
pub use config::{MAX_SMALL_CLUSTER_NODES, NodeConfig};
pub use lifecycle::Node;
pub use logkv_feed::{DEFAULT_RELAY_GROUP_SIZE, PEER_PREFACE};
pub use logkv_log::admin_event::ALL_TENANTS;
pub use memory::{MemoryAccount, MemoryLimits, MemoryPurpose, Reservation};
pub use read::expand_scan_cursor;
pub use session::Session;
pub use timing::RequestTiming;
pub use usage::UncountedAnswer;
