//! The ordered write log: its format, the sequencer that appends to it, and the feed that carries it
//! to compute nodes.
//!
//! - [`mod@format`] defines the objects in the bucket.
//! - [`state`] is what replaying segment headers produces, on a sequencer, a standby or a reader.
//! - [`reader`] replays the log from the bucket.
//! - [`audit`] reads all of it, to verify it or to rebuild what is derived from it.
//! - [`sequencer`] claims an epoch and appends.
//! - [`feed`] is a compute node's connection to the sequencer.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod activity;
pub mod audit;
pub mod deletion_queue;
pub mod feed;
pub mod format;
pub mod reader;
pub mod record;
pub mod reserve;
mod secrets;
mod segment_cache;
pub mod sequencer;
pub mod shard;
pub mod state;
pub mod timer;
mod wire;

pub use secrets::{ClusterSecrets, validate_secret};
pub use wire::ProtocolVersion;
