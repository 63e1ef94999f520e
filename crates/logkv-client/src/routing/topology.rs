//! Keeps the routing table current.

use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::{TenantHash, v1};

use super::topology_signal::TopologySignal;
use super::{FailedNodes, Node, Router};
use crate::transport::Channel;
use crate::unary::Effect;

const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// Covers a client that only watches, and so receives few topology versions.
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// How many other nodes are asked, one at each refresh, after a node that has no sequencer.
const MAX_STALE_RETRY_COUNT: usize = 8;
const FIRST_TOPOLOGY_TIMEOUT: Duration = Duration::from_secs(1);

impl Router {
    pub fn set_topology(&self, topology: v1::Topology) {
        let table = Arc::new(self.table.load().apply_topology(topology, &self.config.zone));
        // The table is published first, so that resent requests follow the new routes.
        table.update_listed_nodes(&self.table.swap(table.clone()));
    }

    /// Fetches the topology from a node other than `node`, which may not know that it has left it.
    pub fn refresh_from_other_node(&self, node: &Arc<Node>) {
        let hash = TenantHash(self.environment.get_random_u64());
        self.topology
            .request_refresh(Some(self.select_node(Some(hash), &FailedNodes::from_node(node))));
    }

    /// Fetches the topology from any available node, since all that it lists may be cut off together.
    fn refresh_from_random_node(&self) {
        let table = self.table.load();
        let nodes: Vec<_> = table.nodes.iter().filter(|node| node.is_available()).collect();
        let index = (self.environment.get_random_u64() as usize).checked_rem(nodes.len());
        self.topology.request_refresh(index.map(|index| nodes[index].clone()));
    }

    /// Waits briefly for the first topology, since a stream stays on the node where it starts.
    pub async fn wait_for_topology(&self) {
        if !self.config.is_direct && !self.topology.first_fetch.is_cancelled() {
            self.topology.request_refresh(None);
            let first_fetch = self.topology.first_fetch.cancelled();
            self.environment.timeout(FIRST_TOPOLOGY_TIMEOUT, first_fetch).await.ok();
        }
    }
}

/// Fetches the topology on request and periodically, starting at the first request.
pub(crate) async fn refresh_topology(router: Arc<Router>) {
    let TopologySignal { refresh_requested, source, first_fetch } = &router.topology;
    let get_topology = |channel: Channel| async move {
        channel.create_key_value_client().get_topology(v1::GetTopologyRequest {}).await
    };
    refresh_requested.notified().await;
    let mut stale_count = 0;
    loop {
        // A seed that reaches no sequencer would return the topology from before it left.
        let source =
            source.lock().take().or_else(|| router.table.load().find_listed_seed().cloned());
        match router.call_unary(Effect::None, source, get_topology).await {
            // It may be older than the client's, and would then move requests to the cut-off nodes.
            Ok(topology) if topology.is_stale && router.table.load().version.is_some() => {
                stale_count = (stale_count + 1) % (MAX_STALE_RETRY_COUNT + 1);
                if stale_count > 0 {
                    router.refresh_from_random_node();
                }
            }
            Ok(topology) => {
                stale_count = 0;
                router.set_topology(topology);
            }
            Err(error) => tracing::debug!(%error, "cannot fetch the topology"),
        }
        first_fetch.cancel();
        router.environment.sleep(MIN_REFRESH_INTERVAL).await;
        router.environment.timeout(MAX_REFRESH_INTERVAL, refresh_requested.notified()).await.ok();
    }
}
