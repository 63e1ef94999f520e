//! What a supervisor needs to know of a node while it replaces the cluster's processes.

use logkv_storage::BucketError;

use crate::Node;

impl Node {
    /// Returns whether each of the node's replicas is warm, or its shard has no warm replica to wait for.
    pub fn is_serving_all_replicas(&self) -> bool {
        let log = &self.get_state().log;
        let (view, id) = (log.get_view(), log.get_node_id());
        let mut routes = view.shards.iter().filter(|route| route.assigned.contains(&id));
        self.is_warm()
            || !log.is_connected()
            || view.nodes.contains_key(&id) && routes.all(|route| route.serving.contains(&id))
    }

    /// Returns once the store has enabled a format version that this process lacks. It must then exit.
    pub async fn wait_for_format_refusal(&self) -> BucketError {
        self.get_state().log.wait_for_format_refusal().await
    }
}
