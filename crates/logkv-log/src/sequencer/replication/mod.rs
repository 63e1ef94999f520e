//! Carrying the log and its committed txid to the nodes.

pub mod barriers;
mod cursor;
pub mod feed;
pub mod head;
pub mod horizon;
pub mod pacing;
pub mod recent_segments;
