//! When a watch leaves a working node for the replica that a new watch would choose.

use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::TenantHash;

use super::subscribers::Subscribers;
use crate::routing::{FailedNodes, Node, Router};

/// Each watch is checked once in this many ticks, so that a new replica's watches arrive gradually.
const CHECK_TICK_COUNT: u64 = 30;
const SLOW_NODE_CHECK_TICK_COUNT: u64 = 5;
/// How long a watch stays where it is after its move has failed.
pub(super) const FAILED_MOVE_DELAY: Duration = Duration::from_secs(30);

impl Router {
    /// Tells a share of the `subscribers` of `node` that they should move. It runs once in each tick.
    pub(super) fn request_moves(
        self: &Arc<Self>,
        node: &Arc<Node>,
        subscribers: &Subscribers,
        tick_index: u64,
    ) {
        let period = if node.is_slow() { SLOW_NODE_CHECK_TICK_COUNT } else { CHECK_TICK_COUNT };
        subscribers.request_moves(|watch_id, hash| {
            watch_id % period == tick_index % period && self.has_better_replica(hash, node)
        });
    }

    /// Returns whether the preferred replica of `hash` is not `node`, and has answered this client.
    fn has_better_replica(self: &Arc<Self>, hash: TenantHash, node: &Arc<Node>) -> bool {
        let table = self.table.load();
        let replica =
            table.select_replica(hash, FailedNodes::NONE).map(|index| &table.nodes[index]);
        let Some(replica) = replica.filter(|replica| !Arc::ptr_eq(replica, node)) else {
            return false;
        };
        self.request_probe(replica);
        replica.is_available() && replica.has_sequencer()
    }
}
