//! The watch on another node that feeds a relay.

use std::sync::Arc;

use futures::StreamExt;
use logkv_protocol::{Error, ErrorCode, v1};

use super::mailbox::SubscriptionEnd;
use super::relay::{Fanout, Relay};
use super::topics::Topic;
use crate::node::NodeState;
use crate::routing::Location;

/// Returns the relay of `topic`, once its upstream watch has started.
pub(super) async fn acquire_relay(state: &Arc<NodeState>, topic: &Arc<Topic>) -> Arc<Relay> {
    let start_upstream =
        |fanout| state.environment.spawn_task(run_upstream(state.clone(), topic.clone(), fanout));
    state.changes.relays.acquire_relay(topic, start_upstream).await
}

async fn run_upstream(state: Arc<NodeState>, topic: Arc<Topic>, fanout: Arc<Fanout>) {
    let selector = Some(topic.selector.clone().into());
    let request = v1::WatchRequest {
        tenant: topic.get_tenant().get_public_name().into(),
        selector,
        after: None,
    };
    let mut batches = state.routing.peers.watch_once(request);
    let mut has_started = false;
    let end = loop {
        let next = state.shutdown.run_until_cancelled(batches.next()).await.flatten();
        match next.unwrap_or_else(|| Err(Error::unavailable("the node is shutting down"))) {
            Ok(_)
                if has_started
                    && state.routing.get_location(topic.tenant_hash) == Location::Local =>
            {
                break SubscriptionEnd::Detached;
            }
            Ok(batch) => fanout.publish_batch(&batch),
            Err(error)
                if state.shutdown.is_cancelled() || error.get_code() == ErrorCode::DataCorrupt =>
            {
                break SubscriptionEnd::Failed(error);
            }
            Err(error) => {
                tracing::debug!(%error, "lost the upstream watch");
                break SubscriptionEnd::Detached;
            }
        }
        if !std::mem::replace(&mut has_started, true) {
            fanout.start.cancel();
        }
    };
    fanout.end_subscriptions(end);
}
