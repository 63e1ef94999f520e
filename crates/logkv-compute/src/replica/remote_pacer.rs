//! Paces the writes that a node takes for a shard of which it is no replica.
//!
//! Only a replica knows its time per byte and its lag. So the node sends it a *probe*, a forwarded get whose
//! answer is that time once the replica has applied a txid. A shard with few writes causes no probe, and
//! no write waits unless the replica is busy with writes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{Result, Tenant, TenantHash, Txid, v1};
use logkv_runtime::Instant;
use parking_lot::Mutex;

use super::write_pacer::{BURST_DURATION, WritePacer};
use crate::node::NodeState;
use crate::read::create_pacer_probe;

/// The offered bytes after which the time per byte is requested again.
const PROBE_INTERVAL_BYTES: usize = 64 << 10;
/// A burst causes probes for a second.
const MAX_PROBED_BYTES: usize = 20 * PROBE_INTERVAL_BYTES;
/// How often a replica that lags must confirm that it is still busy.
const LAG_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A write needs no replica, so the pacing ends if none answers within this time.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct RemotePacer {
    pub pacer: WritePacer,
    /// Each probe subtracts [`PROBE_INTERVAL_BYTES`].
    offered_bytes: AtomicUsize,
    is_probing: AtomicBool,
    /// When the replica last confirmed that it does not lag.
    catch_up_instant: Mutex<Instant>,
}

impl RemotePacer {
    /// Counts a write of `tenant`, and starts a probe if one is due.
    pub fn record_write(
        self: &Arc<Self>,
        state: &Arc<NodeState>,
        tenant: Tenant<'_>,
        size_bytes: usize,
    ) {
        if self.offered_bytes.fetch_add(size_bytes, Relaxed) + size_bytes < PROBE_INTERVAL_BYTES
            || self.is_probing.swap(true, Relaxed)
        {
            return;
        }
        let (remote, node) = (self.clone(), state.clone());
        let probe = create_pacer_probe(tenant, Txid::ZERO);
        state.environment.spawn(async move {
            // The replica gets a burst a commit later, and its next one must find the pacer active.
            let take_interval = |size_bytes: usize| {
                size_bytes.min(MAX_PROBED_BYTES).checked_sub(PROBE_INTERVAL_BYTES)
            };
            while remote.offered_bytes.fetch_update(Relaxed, Relaxed, take_interval).is_ok() {
                let cost = request_cost(&node, probe.clone()).await;
                remote.pacer.set_remote_cost(cost, node.environment.get_instant());
                node.environment.sleep(BURST_DURATION).await;
            }
            remote.is_probing.store(false, Relaxed);
        });
    }

    /// Waits until a replica of `tenant` has applied the committed txid. Small writes share a round trip.
    pub async fn wait_for_catch_up(&self, state: &NodeState, tenant: Tenant<'_>) {
        let age = state.environment.get_instant() - *self.catch_up_instant.lock();
        if !self.pacer.is_active() || age < BURST_DURATION {
            return;
        }
        let wait_until_inactive = async {
            loop {
                state.environment.sleep(LAG_PROBE_INTERVAL).await;
                request_cost(state, create_pacer_probe(tenant, Txid::ZERO)).await?;
            }
        };
        let cost = tokio::select! {
            biased;
            cost = send_probe(state, create_pacer_probe(tenant, state.log.get_committed_txid())) => cost,
            cost = wait_until_inactive => cost,
        };
        let now = state.environment.get_instant();
        self.pacer.set_remote_cost(cost, now);
        *self.catch_up_instant.lock() = now;
    }
}

/// Returns the replica's seconds per byte, or `None` if it is not busy or the probe fails.
async fn send_probe(state: &NodeState, probe: v1::GetRequest) -> Option<f64> {
    let response = state.routing.peers.get(probe).await.ok()?;
    Some(f64::from_le_bytes(response.value?[..].try_into().ok()?))
}

/// Like [`send_probe`], for a `probe` that waits for no txid.
async fn request_cost(state: &NodeState, probe: v1::GetRequest) -> Option<f64> {
    state.environment.timeout(PROBE_TIMEOUT, send_probe(state, probe)).await.ok()?
}

impl NodeState {
    /// Answers a probe for the shard that holds `hash`, once it has applied `txid`. It loads no shard.
    pub async fn answer_pacer_probe(&self, hash: TenantHash, txid: Txid) -> Result<Outcome> {
        let replica =
            self.routing.get_table().find_shard(hash).and_then(|shard| shard.replica.clone());
        let mut response = v1::GetResponse::default();
        if let Some(replica) = replica {
            // A replica that waits for a core may stop being busy before the lag has ended.
            let get_cost = || replica.write_pacer.get_active_cost();
            let first_cost = get_cost();
            self.limit_wait(replica.wait_for_txid(txid)).await?;
            response.value =
                get_cost().or(first_cost).map(|cost| cost.to_le_bytes().to_vec().into());
        }
        Ok(Outcome::Get(response))
    }
}
