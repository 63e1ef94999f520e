//! The state that all requests of one node share.

use std::sync::Arc;

use logkv_feed::{LatestTxid, LogClient};
use logkv_index::IndexContext;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::{Result, TenantHash, Timestamp, Txid};
use logkv_runtime::{BacklogPacer, Environment, Task};
use logkv_storage::ObjectCache;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::access::{Admission, RevocationLease, TokenAuthority};
use crate::changes::{ChangeResources, DigestKeys};
use crate::cpu_shares::CpuShares;
use crate::memory::FairPermit;
use crate::pipeline::LoadingWait;
use crate::routing::Routing;
use crate::statistics::{OperationKind, Statistics, record_error};
use crate::timing::SlowRequestLog;
use crate::usage::UsageMeter;

pub(crate) struct NodeState {
    pub environment: Environment,
    /// See [`compute_clock_id`].
    pub clock_id: u64,
    pub log: Arc<LogClient>,
    pub cache: Arc<ObjectCache>,
    pub index_context: Arc<IndexContext>,
    pub tokens: TokenAuthority,
    pub digest_keys: DigestKeys,
    pub revocations: RevocationLease,
    pub routing: Routing,
    pub admission: Admission,
    /// For the pipelined reads that an outage has held on this node.
    pub backlog: BacklogPacer,
    pub loading_wait: LoadingWait,
    pub changes: ChangeResources,
    pub statistics: Statistics,
    pub cpu_shares: CpuShares,
    pub slow_requests: SlowRequestLog,
    pub usage: Arc<UsageMeter>,
    /// A permit for each timer whose expiry is being read or committed.
    pub expiry_permits: Arc<Semaphore>,
    /// A permit for each timer that is being examined before it is due. No expiry waits for these.
    pub timer_cleanup_permits: Semaphore,
    pub hot_keys: crate::replica::HotKeyStore,
    /// Cancelled when the node is about to exit.
    pub shutdown: CancellationToken,
}

impl NodeState {
    /// Runs one request that is not part of a batch, and records its duration and its error.
    pub async fn measure_request<T>(
        &self,
        kind: OperationKind,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let start = self.environment.get_instant();
        let result = request.await.inspect_err(record_error);
        self.statistics.record_requests(kind, 1, self.environment.get_instant() - start);
        result
    }

    /// Waits until the tenant may start a read of about `size_bytes`. The caller applies the timeout.
    pub async fn reserve_read_memory(
        &self,
        tenant_hash: TenantHash,
        size_bytes: usize,
    ) -> FairPermit {
        self.admission.memory.reads.acquire_permits(tenant_hash, size_bytes).await
    }

    pub fn get_time(&self) -> Timestamp {
        self.log.get_store_time()
    }

    /// Returns the committed txid at some instant after this call.
    pub fn request_barrier(&self) -> impl Future<Output = Result<Txid>> + Send + use<> {
        self.wait_for_barrier(self.log.find_latest_txid(None))
    }

    /// Returns `txid` once it is known, or fails after the availability timeout.
    pub fn wait_for_barrier(
        &self,
        txid: LatestTxid,
    ) -> impl Future<Output = Result<Txid>> + Send + use<> {
        let (environment, barrier) = (self.environment.clone(), txid.wait_for_txid());
        let create_timeout_error = self.log.get_timeout_error_factory();
        let availability = self.log.require_sequencers();
        async move {
            availability?;
            let reply = environment.timeout(AVAILABILITY_TIMEOUT, barrier).await;
            reply.map_err(|_| create_timeout_error())
        }
    }
}

/// A node with its tasks, which end when this is dropped.
pub(crate) struct RunningNode {
    pub state: Arc<NodeState>,
    pub _tasks: Vec<Task>,
}
