//! Leaves an endpoint that has no sequencer for one that has. Such a node answers probes, and holds each
//! request for seconds. The topology reports this only of the nodes that it has listed.

use std::sync::Arc;
use std::time::Duration;

use super::{Node, Router};

const RECOVERY_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// By then, each probed node has answered or is unavailable.
const PROBE_TICK_COUNT: u32 = 6;

impl Router {
    /// Returns whether `node` is isolated while another node has a sequencer.
    pub fn should_leave_isolated_node(&self, node: &Node) -> bool {
        node.is_isolated() && self.has_node_with_sequencer()
    }

    fn has_node_with_sequencer(&self) -> bool {
        self.table.load().nodes.iter().any(|node| node.is_available() && node.has_sequencer())
    }

    /// Marks `node`, which reports no sequencer, as isolated if another endpoint reports one.
    pub fn check_isolation(self: &Arc<Self>, node: &Arc<Node>) {
        let table = self.table.load();
        let is_other_seed =
            |other: &&Arc<Node>| other.is_seed && other.is_available() && !Arc::ptr_eq(other, node);
        let mut other_seeds = table.nodes.iter().filter(is_other_seed).peekable();
        if node.is_listed() || node.is_isolated() || other_seeds.peek().is_none() {
            return;
        }
        other_seeds.for_each(|other| self.request_probe(other));
        let (router, node) = (self.clone(), node.clone());
        self.environment.spawn(async move {
            router.environment.sleep(router.get_tick_interval() * PROBE_TICK_COUNT).await;
            if node.has_sequencer() || !router.has_node_with_sequencer() || !node.mark_isolated() {
                return;
            }
            while node.is_isolated() && !router.is_unused(&node) {
                router.request_probe(&node);
                router.environment.sleep(RECOVERY_PROBE_INTERVAL).await;
            }
        });
    }
}
