//! The requests for a new topology, which the task in `topology` serves.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::Node;

#[derive(Default)]
pub(crate) struct TopologySignal {
    pub(super) refresh_requested: Notify,
    /// The node that reported a new version. Other nodes may not have that version yet.
    pub(super) source: Mutex<Option<Arc<Node>>>,
    /// Cancelled when the first fetch has ended, with or without success.
    pub(super) first_fetch: CancellationToken,
}

impl TopologySignal {
    pub fn request_refresh(&self, source: Option<Arc<Node>>) {
        *self.source.lock() = source;
        self.refresh_requested.notify_one();
    }
}
