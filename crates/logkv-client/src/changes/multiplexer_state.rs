//! What the watches of one node share. `multiplexer` runs their call.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicU64};

use futures::channel::mpsc::UnboundedSender;
use logkv_protocol::{Error, v1};
use parking_lot::Mutex;

use super::subscribers::Subscribers;

pub(crate) struct Multiplexer {
    /// Bounded by the watches: each queues an open, a close, and the credit that it consumed.
    pub(super) commands: UnboundedSender<v1::WatchCommand>,
    pub(super) subscribers: Mutex<Subscribers>,
    /// Why the call ended. Invariant: set before any subscriber's queue is closed without an error.
    pub(super) error: OnceLock<Error>,
    pub(super) next_watch_id: AtomicU64,
    /// The ticks since the last message that was not a heartbeat.
    pub(super) stalled_tick_count: AtomicU32,
}
