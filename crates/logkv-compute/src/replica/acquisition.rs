//! How a request waits for this node's replica of its shard.

use std::sync::Arc;

use futures::TryFutureExt;
use logkv_index::ShardIndex;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::{Error, ErrorCode, Result, TenantHash, Txid};

use super::Replica;
use crate::node::NodeState;
use crate::routing::{Location, ShardEntry};

impl NodeState {
    /// Returns this node's replica of the shard that holds `hash`, and loads one if there is none.
    /// The caller applies the timeout.
    pub async fn acquire_replica(&self, hash: TenantHash) -> Arc<Replica> {
        let find_replica = |shard: &ShardEntry| {
            if shard.location != Location::Local {
                let now = self.environment.get_instant();
                if self.routing.demands.lock().insert(shard.id, now).is_none() {
                    self.routing.manager_signal.notify_one();
                }
            }
            shard.replica.clone().filter(|replica| !replica.is_closed())
        };
        self.routing.wait_for_shard(hash, find_replica).await
    }

    /// Returns an index of the shard that holds `hash` which has applied `txid`.
    /// The caller applies the timeout.
    pub async fn acquire_index(&self, hash: TenantHash, txid: Txid) -> Result<Arc<ShardIndex>> {
        loop {
            if let Some(index) = self.acquire_replica(hash).await.wait_for_txid(txid).await? {
                return Ok(index);
            }
        }
    }

    /// Fails with `error` from a read of `index`, but `data_corrupt` only if the index's manifest is
    /// current. A node that lags finds the objects of its manifest deleted, and another node can answer.
    pub async fn confirm_corruption<T>(&self, index: &ShardIndex, error: Error) -> Result<T> {
        if error.get_code() != ErrorCode::DataCorrupt {
            return Err(error);
        }
        let (manifest_name, range) = (index.get_manifest_name(), index.get_range());
        // The barrier rules out the control state of a sequencer that has been replaced.
        let state = self.request_barrier().and_then(|_| self.log.get_control_state()).await;
        let mut shards = state.iter().flat_map(|state| &state.shards);
        if shards.any(|shard| shard.range == range && shard.manifest_name == manifest_name) {
            return Err(error);
        }
        Err(Error::unavailable(format!(
            "the node's manifest may be out of date: {}",
            error.message
        )))
    }

    /// Runs `operation` for at most the availability timeout.
    pub async fn limit_wait<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        self.environment.timeout(AVAILABILITY_TIMEOUT, operation).await.unwrap_or_else(|_| {
            Err(Error::unavailable(self.log.get_log_damage().unwrap_or_else(|| {
                format!("the sequencer or the shard did not answer within {AVAILABILITY_TIMEOUT:?}")
            })))
        })
    }
}
