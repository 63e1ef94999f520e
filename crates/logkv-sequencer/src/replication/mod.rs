//! Carrying the log and its committed txid to the nodes.
//!
//! The cursors and `barriers` are state machines without I/O. `feed` and `barrier_server` are their drivers.

mod barrier_server;
pub mod barriers;
mod catch_up_cursor;
mod congestion;
mod feed;
mod feed_cursor;
mod pacing;
mod resend_budget;
mod steps;

pub use self::barrier_server::{BarrierConnection, BarrierServer};
pub use self::feed::FeedServer;
