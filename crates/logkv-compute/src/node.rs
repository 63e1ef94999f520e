//! The state that all requests of one node share, and its start and shutdown.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_index::{IndexConfig, IndexContext};
use logkv_log::audit::RetainedLog;
use logkv_log::feed::{LatestTxid, LogClient};
use logkv_log::format::StoreDescriptor;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::pipeline::compute_clock_id;
use logkv_protocol::{Error, Result, Timestamp, Txid};
use logkv_runtime::{BacklogPacer, Backoff, Connection, Environment, Task, ThreadPool};
use logkv_storage::{BucketClient, BucketError, CacheConfig, ObjectCache, Priority};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::Session;
use crate::access::{
    Admission, RevocationLease, TokenAuthority, read_issuer_ids, run_admission_controller,
    run_lease_renewal, validate_secret,
};
use crate::changes::ChangeResources;
use crate::expiry::MAX_TIMERS_IN_FLIGHT;
use crate::replica::run_replica_manager;
use crate::routing::Routing;
use crate::statistics::Statistics;
use crate::tenants::run_cache_erasure;

/// The default of [`NodeConfig::max_small_cluster_nodes`].
pub const MAX_SMALL_CLUSTER_NODES: usize = 48;
/// The time in which other nodes load this node's shards.
const SHARD_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// The further time in which the sequencer withdraws the replicas that have no replacement yet.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The time in which clients see a topology without this node.
const DRAIN_DELAY: Duration = Duration::from_millis(300);

/// The settings of a compute node.
#[derive(Clone)]
pub struct NodeConfig {
    /// Where clients and other nodes reach this node.
    pub url: String,
    /// The disk cache. Each store gets a subdirectory of `cache.directory`.
    pub cache: CacheConfig,
    /// The index.
    pub index: IndexConfig,
    /// The token that may do everything. Without one, only tenant tokens are accepted.
    pub admin_token: Option<String>,
    /// A second admin token, which is accepted during a rotation.
    pub secondary_admin_token: Option<String>,
    /// Secrets outside the bucket, without which a reader of the bucket or of a copy can forge tokens.
    /// The first signs, and each verifies. All nodes must accept each other's first.
    pub token_secrets: Vec<String>,
    /// The issuer IDs of other copies of the store, whose tenant tokens are accepted.
    pub accepted_token_issuers: Vec<String>,
    /// A live watch whose undelivered transactions exceed this size is cut off.
    pub watch_buffer_bytes: usize,
    /// The pipelined requests that may have a task of their own, to wait for the bucket or the sequencer.
    /// A scan counts as up to 64, which is therefore the minimum.
    pub max_waiting_requests: usize,
    /// With more nodes, a node waits for a shard's replicas instead of loading the shard itself.
    pub max_small_cluster_nodes: usize,
}

impl NodeConfig {
    /// Returns the defaults.
    pub fn new(url: String, cache: CacheConfig) -> Self {
        Self {
            url,
            cache,
            index: IndexConfig::default(),
            admin_token: None,
            secondary_admin_token: None,
            token_secrets: Vec::new(),
            accepted_token_issuers: Vec::new(),
            watch_buffer_bytes: 16 << 20,
            max_waiting_requests: 64 << 10,
            max_small_cluster_nodes: MAX_SMALL_CLUSTER_NODES,
        }
    }

    pub(crate) fn iterate_admin_tokens(&self) -> impl Iterator<Item = &String> {
        self.admin_token.iter().chain(&self.secondary_admin_token)
    }
}

pub(crate) struct NodeState {
    pub environment: Environment,
    /// See [`compute_clock_id`].
    pub clock_id: u64,
    pub log: Arc<LogClient>,
    pub cache: Arc<ObjectCache>,
    pub index_context: Arc<IndexContext>,
    pub tokens: TokenAuthority,
    pub revocations: RevocationLease,
    pub routing: Routing,
    pub admission: Admission,
    /// For the pipelined reads that an outage has held on this node.
    pub backlog: BacklogPacer,
    pub changes: ChangeResources,
    pub statistics: Statistics,
    /// A permit for each timer whose expiry is being read or committed.
    pub expiry_permits: Arc<Semaphore>,
    /// Cancelled when the node is about to exit.
    pub shutdown: CancellationToken,
}

impl NodeState {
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
        async move {
            let reply = environment.timeout(AVAILABILITY_TIMEOUT, barrier).await;
            reply.map_err(|_| create_timeout_error())
        }
    }
}

/// A running compute node. Its tasks end when the last clone and the last [`Session`] are dropped.
#[derive(Clone)]
pub struct Node(Arc<RunningNode>);

struct RunningNode {
    state: Arc<NodeState>,
    _tasks: Vec<Task>,
}

impl Node {
    /// Starts a node, once a sequencer has created the store in `bucket`.
    pub async fn start(bucket: BucketClient, mut config: NodeConfig) -> Result<Self> {
        config
            .iterate_admin_tokens()
            .try_for_each(|token| validate_secret("admin_token", token))?;
        let environment = bucket.get_environment().clone();
        let (store, issuer_ids) = wait_for_store(&bucket).await?;
        config.cache.directory.push(format!("{:032x}", store.store_id));
        let cache = ObjectCache::open(bucket.clone(), config.cache.clone());
        let tokens = TokenAuthority::new(&store, issuer_ids, &config);
        let retained_log =
            RetainedLog::new(bucket.with_priority(Priority::CatchUp), store.store_id);
        let routing = Routing::new(&environment, &config, &tokens)?;
        let log = Arc::new(LogClient::start(bucket.clone(), &store, config.url));
        let state = Arc::new(NodeState {
            index_context: IndexContext::new(bucket, cache.clone(), config.index),
            admission: Admission::new(config.max_waiting_requests, log.get_activity().clone()),
            backlog: BacklogPacer::new(environment.clone()),
            changes: ChangeResources::new(config.watch_buffer_bytes),
            revocations: RevocationLease::new(environment.get_instant()),
            clock_id: compute_clock_id(&environment.get_clock_id()),
            statistics: Statistics::default(),
            expiry_permits: Arc::new(Semaphore::new(MAX_TIMERS_IN_FLIGHT)),
            shutdown: CancellationToken::new(),
            environment: environment.clone(),
            cache,
            tokens,
            routing,
            log,
        });
        let _tasks = vec![
            environment
                .with_pool(ThreadPool::Stream)
                .spawn_task(run_replica_manager(state.clone())),
            environment.spawn_task(run_admission_controller(state.clone())),
            environment.spawn_task(run_cache_erasure(state.clone())),
            environment
                .with_pool(ThreadPool::Stream)
                .spawn_task(run_lease_renewal(state.clone(), retained_log)),
        ];
        Ok(Self(Arc::new(RunningNode { state, _tasks })))
    }

    /// See [`LogClient::accept_peer`].
    pub async fn accept_peer(
        &self,
        connection: Connection,
    ) -> std::io::Result<Task<std::io::Result<()>>> {
        self.get_state().log.accept_peer(connection).await
    }

    /// Returns the access that `token` grants.
    pub fn open_session(&self, token: &str) -> Result<Session> {
        Session::open(self.clone(), self.get_state().tokens.verify_token(token)?)
    }

    /// Returns whether the node has a sequencer, knows a replica of every shard, and is not draining.
    ///
    /// While the whole cluster lacks a sequencer, no other node would answer more, so the node stays
    /// ready for the reads that name a txid.
    pub fn is_ready(&self) -> bool {
        let state = self.get_state();
        state.routing.is_complete()
            && !state.shutdown.is_cancelled()
            && (state.log.is_connected() || state.log.is_log_halted())
    }

    /// See [`LogClient::get_log_damage`].
    pub fn get_log_damage(&self) -> Option<String> {
        self.get_state().log.get_log_damage()
    }

    /// Prepares for an exit: releases the shards, ends the watches, and lets the pipelines finish their requests.
    pub async fn prepare_exit(&self) {
        let state = self.get_state();
        let release_shards =
            |timeout| state.environment.timeout(timeout, state.log.release_shards());
        if release_shards(SHARD_DRAIN_TIMEOUT).await.is_err() {
            // Busy nodes load one shard at a time. Clients move to the other replicas meanwhile.
            state.routing.is_withdrawing.store(true, Relaxed);
            state.routing.manager_signal.notify_one();
            // Past this timeout, the other nodes take over the remaining shards cold.
            release_shards(WITHDRAWAL_TIMEOUT).await.ok();
        }
        // A pipeline that has stopped reading ends only after its writes commit, and holds later requests.
        state.environment.sleep(DRAIN_DELAY).await;
        state.shutdown.cancel();
        state.environment.sleep(DRAIN_DELAY).await;
    }

    /// Returns the environment that the node runs in.
    pub fn get_environment(&self) -> &Environment {
        &self.get_state().environment
    }

    /// Returns the sequencer's time, by which request IDs are judged.
    pub fn get_time(&self) -> Timestamp {
        self.get_state().get_time()
    }

    /// Sets the gauges of the `metrics` recorder.
    pub fn update_metrics(&self) {
        self.get_state().update_gauges();
    }

    pub(crate) fn get_state(&self) -> &Arc<NodeState> {
        &self.0.state
    }
}

/// Returns the descriptor and the issuer IDs of the store.
async fn wait_for_store(bucket: &BucketClient) -> Result<(StoreDescriptor, Vec<String>)> {
    let mut backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
    loop {
        let read =
            async { Ok((StoreDescriptor::read(bucket).await?, read_issuer_ids(bucket).await?)) };
        match read.await {
            Ok(store) => return Ok(store),
            Err(BucketError::NotFound(_)) => tracing::debug!("no sequencer has created the store"),
            Err(error @ BucketError::Transient(_)) => {
                tracing::warn!(%error, "cannot open the store")
            }
            Err(error) => return Err(Error::unavailable(error.to_string())),
        }
        backoff.wait_for_delay(bucket.get_environment()).await;
    }
}
