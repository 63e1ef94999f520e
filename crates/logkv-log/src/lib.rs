//! The ordered write log: its format, its reader, and the messages that carry it between the roles.
//!
//! - [`mod@format`] defines the objects in the bucket.
//! - [`fast_log`] adds those of the epochs that commit in zonal buckets.
//! - [`state`] is what replaying segment headers produces, on a sequencer, a standby or a reader.
//! - [`reader`] replays the log from the bucket.
//! - [`audit`] reads all of it, to verify it or to rebuild what is derived from it.
//! - [`copy`] is what a backup or a continuous copy records about itself.
//! - [`wire`] is the protocol between `logkv-sequencer`, which appends, and `logkv-feed`, its client.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod activity;
pub mod admin_event;
pub mod audit;
pub mod copy;
pub mod deletion_queue;
pub mod discarded_segment;
pub mod fast_log;
pub mod format;
pub mod reader;
pub mod record;
pub mod refusal_budgets;
pub mod reserve;
pub mod seals;
mod secrets;
pub mod segment_cache;
pub mod shard;
mod shared_reads;
pub mod state;
pub mod timer;
pub mod usage;
pub mod waiting_writes;
pub mod wire;
pub mod zonal;

pub use secrets::{ClusterSecrets, validate_secret};
