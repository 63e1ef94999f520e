//! The task that renews the node's [`super::RevocationLease`].

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use logkv_log::audit::RetainedLog;
use logkv_log::state::LogState;

use crate::node::NodeState;

/// The pause between two confirmations.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// How long a barrier may be unanswered before the node reads the bucket. Longer than a takeover, whose
/// recovery needs the bucket's request rate.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(8);
const DEMAND_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Renews the node's lease for as long as it runs.
pub(crate) async fn run_lease_renewal(state: Arc<NodeState>, log: RetainedLog) {
    let (environment, lease) = (&state.environment, &state.revocations);
    loop {
        let start = environment.get_instant();
        tokio::select! {
            biased;
            _ = state.log.request_barrier() => {}
            never = renew_from_bucket(&state, &log) => match never {},
        }
        lease.renew_lease(start);
        // A barrier that was answered late may precede what the bucket showed meanwhile.
        if environment.get_instant() < start + BARRIER_TIMEOUT {
            lease.durable_settings.store(None);
        }
        environment.sleep_until(start + RENEWAL_INTERVAL).await;
    }
}

async fn renew_from_bucket(state: &NodeState, log: &RetainedLog) -> std::convert::Infallible {
    let (environment, lease) = (&state.environment, &state.revocations);
    environment.sleep(BARRIER_TIMEOUT).await;
    // A node without a view does not know how many others share the bucket's request rate.
    while state.log.get_view().shards.is_empty() && !lease.has_demand.load(Ordering::Relaxed) {
        environment.sleep(DEMAND_POLL_INTERVAL).await;
    }
    let mut known_state = None::<LogState>;
    loop {
        let start = environment.get_instant();
        match log.update_state(known_state.take()).await {
            Ok(durable_state) => {
                let settings = &known_state.insert(durable_state).committed.control.settings;
                state
                    .log
                    .get_tenant_filter()
                    .add_settings(&state.log.get_view().settings, settings);
                lease.durable_settings.store(Some(settings.clone()));
                lease.renew_lease(start);
            }
            Err(error) => tracing::warn!(%error, "cannot read the revoked tokens from the bucket"),
        }
        environment.sleep_until(start + RENEWAL_INTERVAL).await;
    }
}
