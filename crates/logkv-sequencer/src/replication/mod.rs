//! Carrying the log and its committed txid to the nodes.
//!
//! `cursor` and `barriers` are state machines without I/O. `feed` and `barrier_server` are their drivers.

mod barrier_server;
pub mod barriers;
mod cursor;
mod feed;
mod pacing;

pub use self::barrier_server::{BarrierConnection, BarrierServer};
pub use self::feed::FeedServer;
