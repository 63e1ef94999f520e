//! The ordered write log: its format, the sequencer that appends to it, and the feed that carries it
//! to compute nodes.

pub mod record;
pub mod shard;
