//! Carrying the log and its committed txid to the nodes.

pub mod feed;
pub mod message_rate;
pub mod pacing;
