//! The task that renews the lease of the node's view, with barriers or else from the bucket.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::node::NodeState;

/// The pause between two confirmations.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// How long a barrier may be unanswered before the node reads the bucket. Longer than a takeover, whose
/// recovery needs the bucket's request rate.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(8);
const DEMAND_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Renews the node's lease for as long as it runs.
pub(crate) async fn run_lease_renewal(state: Arc<NodeState>) {
    loop {
        let start = state.environment.get_instant();
        tokio::select! {
            biased;
            _ = state.log.request_barrier() => {}
            never = renew_from_bucket(&state) => match never {},
        }
        let demand = state.log.wait_for_lease_demand();
        state.environment.timeout_at(start + RENEWAL_INTERVAL, demand).await.ok();
    }
}

async fn renew_from_bucket(state: &NodeState) -> std::convert::Infallible {
    let (environment, lease) = (&state.environment, &state.revocations);
    environment.sleep(BARRIER_TIMEOUT).await;
    // A node without a view does not know how many others share the bucket's request rate.
    while state.log.get_view().shards.is_empty() && !lease.has_demand.load(Ordering::Relaxed) {
        environment.sleep(DEMAND_POLL_INTERVAL).await;
    }
    loop {
        state.log.request_log_reading();
        environment.sleep(RENEWAL_INTERVAL).await;
    }
}
