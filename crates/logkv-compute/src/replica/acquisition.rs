//! How a request waits for this node's replica of its shard.

use std::sync::Arc;
use std::time::Duration;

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

    /// Like [`Self::acquire_index`], for a read that has `timeout` left. It fails at once if the replica lags by more.
    /// If `may_forward`, it returns `None` as soon as other nodes get the shard's reads.
    pub async fn acquire_read_index(
        &self,
        (hash, txid): (TenantHash, Txid),
        timeout: Duration,
        may_forward: bool,
    ) -> Result<Option<Arc<ShardIndex>>> {
        let is_remote = |shard: &ShardEntry| (shard.location == Location::Remote).then_some(());
        let acquire_index = async {
            match self.find_lag_error(hash, timeout) {
                Some(error) if !self.has_applied_txid(hash, txid) => Err(error),
                _ => self.acquire_index(hash, txid).await.map(Some),
            }
        };
        tokio::select! {
            biased;
            () = self.routing.wait_for_shard(hash, is_remote), if may_forward => Ok(None),
            outcome = acquire_index => outcome,
        }
    }

    /// Returns whether a read at `txid` needs not wait for this node's replica of the shard that holds `hash`.
    pub fn has_applied_txid(&self, hash: TenantHash, txid: Txid) -> bool {
        let table = self.routing.get_table();
        let index = table.find_shard(hash).and_then(|shard| shard.index.as_ref());
        index.is_some_and(|index| index.get_applied_txid() >= txid)
    }

    /// Returns an error that names the lag of this node's replica for `hash`, if that is at least `min_lag`.
    fn find_lag_error(&self, hash: TenantHash, min_lag: Duration) -> Option<Error> {
        let table = self.routing.get_table();
        let ShardEntry { id, replica, .. } = table.find_shard(hash)?;
        let replica = replica.as_ref().filter(|replica| replica.state.read().failure.is_none())?;
        let lag = replica.get_lag().filter(|lag| *lag >= min_lag)?;
        Some(Error::unavailable(format!("the replica of shard {id} is {lag:.1?} behind the log")))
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
        let outcome = self.environment.timeout(AVAILABILITY_TIMEOUT, operation).await;
        outcome.unwrap_or_else(|_| Err(self.create_timeout_error()))
    }

    /// Like [`Self::limit_wait`], for a read of the tenant with `hash`. Its error names the lag of that shard.
    pub async fn limit_read_wait<T>(
        &self,
        hash: TenantHash,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.environment.timeout(AVAILABILITY_TIMEOUT, operation).await.unwrap_or_else(|_| {
            let error = self.find_lag_error(hash, Duration::ZERO);
            Err(error.unwrap_or_else(|| self.create_timeout_error()))
        })
    }

    fn create_timeout_error(&self) -> Error {
        Error::unavailable(self.log.get_log_damage().unwrap_or_else(|| {
            format!("the sequencer or the shard did not answer within {AVAILABILITY_TIMEOUT:?}")
        }))
    }
}
