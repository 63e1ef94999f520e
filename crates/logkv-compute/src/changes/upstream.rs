//! The watch on another node that feeds a relay.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use logkv_protocol::{Error, ErrorCode, v1};

use super::mailbox::SubscriptionEnd;
use super::relay::{Fanout, Relay};
use super::topics::Topic;
use crate::node::NodeState;
use crate::routing::Location;

/// An idle upstream sends nothing, but a watch checks its token only when it receives a batch.
const IDLE_PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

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
        let next = state.shutdown.run_until_cancelled(batches.next());
        let Ok(next) = state.environment.timeout(IDLE_PROGRESS_INTERVAL, next).await else {
            fanout.repeat_progress();
            continue;
        };
        let next = next.flatten();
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
