//! Reports a tenant whose current state exceeds the node's cache.

use std::sync::Arc;
use std::time::Duration;

use crate::node::NodeState;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) async fn run_tenant_size_checks(state: Arc<NodeState>) {
    let problem = state.environment.create_problem("tenant_size");
    loop {
        state.environment.sleep(CHECK_INTERVAL).await;
        let (table, mut message) = (Arc::clone(&state.routing.get_table()), None);
        if state.cache.get_demanded_size() > state.cache.get_pinnable_size() {
            for index in table.shards.iter().filter_map(|shard| shard.index.as_ref()) {
                message = index.describe_large_tenant().await.or(message);
            }
        }
        match message {
            Some(message) => problem.set_message(message),
            None => problem.clear_message(),
        }
    }
}
