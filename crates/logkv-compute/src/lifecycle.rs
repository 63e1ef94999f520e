//! The start and the shutdown of a node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_feed::LogClient;
use logkv_index::{IndexContext, find_lost_segment};
use logkv_log::format::StoreDescriptor;
use logkv_log::validate_secret;
use logkv_protocol::pipeline::compute_clock_id;
use logkv_protocol::{Error, Result, Timestamp};
use logkv_runtime::{BacklogPacer, Backoff, Connection, Environment, Task, ThreadPool};
use logkv_storage::{BucketClient, BucketError, ObjectCache};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::Session;
use crate::access::tokens::create_copy_refusal;
use crate::access::{
    Admission, RevocationLease, TokenAuthority, run_admission_controller, run_lease_renewal,
};
use crate::admin::run_token_erasure;
use crate::changes::{ChangeResources, DigestKeys, record_public_keys};
use crate::config::NodeConfig;
use crate::expiry::{MAX_CLEANUP_TIMERS_IN_FLIGHT, MAX_TIMERS_IN_FLIGHT};
use crate::memory::MemoryLimits;
use crate::node::{NodeState, RunningNode};
use crate::replica::{
    HotKeyStore, run_hot_key_store, run_replica_manager, run_tenant_size_checks, save_last_hot_keys,
};
use crate::routing::Routing;
use crate::statistics::Statistics;
use crate::tenants::run_cache_erasure;
use crate::timing::SlowRequestLog;
use crate::usage::{UsageMeter, run_usage_jobs, send_last_report};

const RELEASE_NOTICE_INTERVAL: Duration = Duration::from_secs(10);
/// The time in which clients see a topology without this node.
const DRAIN_DELAY: Duration = Duration::from_millis(300);

/// A running compute node. Its tasks end when the last clone and the last [`Session`] are dropped.
#[derive(Clone)]
pub struct Node(Arc<RunningNode>);

impl Node {
    /// Starts a node, once a sequencer has created the store in `bucket`.
    pub async fn start(bucket: BucketClient, mut config: NodeConfig) -> Result<Self> {
        config
            .iterate_admin_tokens()
            .try_for_each(|token| validate_secret("admin_token", token))?;
        let environment = bucket.get_environment().clone();
        let store = wait_for_store(&bucket).await?;
        for directory in &mut config.cache.directories {
            directory.path.push(format!("{:032x}", store.store_id));
        }
        let cache = ObjectCache::open(bucket.clone(), config.cache.clone());
        let (hot_keys, saved_keys) = HotKeyStore::open(&environment, cache.clone()).await;
        let tokens = TokenAuthority::new(&store, &config);
        let routing = Routing::new(&environment, &config, &tokens)?;
        let log = Arc::new(
            LogClient::start(bucket.clone(), &store, &config.cluster_secrets, config.url)
                .with_relays(config.relay_group_size),
        );
        log.set_loss_search(|bucket| Box::pin(find_lost_segment(bucket)));
        let state = Arc::new(NodeState {
            index_context: IndexContext::new(bucket, cache.clone(), config.index),
            admission: Admission::new(config.max_waiting_requests, log.get_activity().clone()),
            backlog: BacklogPacer::new(environment.clone()),
            digest_keys: DigestKeys::new(&config.cluster_secrets, store.store_id),
            changes: ChangeResources::new(&environment, config.watch_buffer_bytes),
            revocations: RevocationLease::default(),
            clock_id: compute_clock_id(&environment.get_clock_id()),
            statistics: Statistics::default(),
            cpu_shares: <_>::default(),
            slow_requests: SlowRequestLog::new(config.slow_request_threshold),
            usage: UsageMeter::new(&environment),
            expiry_permits: Arc::new(Semaphore::new(MAX_TIMERS_IN_FLIGHT)),
            timer_cleanup_permits: Semaphore::new(MAX_CLEANUP_TIMERS_IN_FLIGHT),
            loading_wait: <_>::default(),
            shutdown: CancellationToken::new(),
            environment: environment.clone(),
            cache,
            hot_keys,
            tokens,
            routing,
            log,
        });
        let mut _tasks = vec![
            environment
                .with_pool(ThreadPool::Stream)
                .spawn_task(run_replica_manager(state.clone())),
            environment.spawn_task({
                let state = state.clone();
                async move { run_admission_controller(&state.environment, &state.admission).await }
            }),
            environment.spawn_task(run_hot_key_store(state.clone(), saved_keys)),
            environment
                .with_pool(ThreadPool::Stream)
                .spawn_task(run_tenant_size_checks(state.clone())),
            environment.spawn_task(run_cache_erasure(state.clone())),
            environment.spawn_task(end_streams_when_fenced(state.clone())),
            environment.with_pool(ThreadPool::Stream).spawn_task(run_lease_renewal(state.clone())),
            environment.with_pool(ThreadPool::Stream).spawn_task(run_usage_jobs(state.clone())),
        ];
        Ok(Self(Arc::new_cyclic(|node| {
            _tasks
                .push(environment.spawn_task(run_token_erasure(environment.clone(), node.clone())));
            _tasks.push(
                environment.spawn_task(record_public_keys(environment.clone(), node.clone())),
            );
            RunningNode { state, _tasks }
        })))
    }

    /// See [`LogClient::accept_peer`].
    pub async fn accept_peer(
        &self,
        connection: Connection,
    ) -> std::io::Result<Task<std::io::Result<()>>> {
        self.get_state().log.accept_peer(connection).await
    }

    /// Returns the access that `token` grants. It reads the bucket for the first token of each earlier epoch.
    pub async fn authenticate_token(&self, token: &str) -> Result<Session> {
        let state = self.get_state();
        // A fenced bucket lacks the claims of the tokens that its successor has issued.
        state.log.check_fence()?;
        let principal = state.tokens.verify_token(token)?;
        if let Some(claim) = principal.get_issuing_claim()
            && !state.has_claim(claim).await?
        {
            return Err(create_copy_refusal());
        }
        Session::open(self.0.clone(), principal)
    }

    /// Like [`Self::authenticate_token`], but `unavailable` if that would read the bucket.
    pub fn open_session(&self, token: &str) -> Result<Session> {
        Session::open(self.0.clone(), self.get_state().tokens.verify_token(token)?)
    }

    /// Returns whether the node is in a sequencer's view, knows a replica of every shard, and is not exiting.
    ///
    /// While the whole cluster lacks a sequencer, no other node would answer more, so the node is
    /// ready for the reads that name a txid. It loads their shards itself if it knows no replica.
    pub fn is_ready(&self) -> bool {
        let state = self.get_state();
        let is_serving_halted_log = || state.log.is_log_halted() && state.log.is_log_end_verified();
        !state.shutdown.is_cancelled()
            && match (state.log.is_connected(), state.routing.is_complete()) {
                _ if state.log.is_on_copy() => !state.log.get_view().shards.is_empty(),
                (true, is_complete) => {
                    is_complete && state.log.get_view().nodes.contains_key(&state.log.get_node_id())
                }
                (false, true) => is_serving_halted_log() && !state.log.has_recent_refusal(),
                // A sequencer process that recovers the log needs the bucket's request rate.
                (false, false) => {
                    !state.log.is_waiting_for_sequencer()
                        && is_serving_halted_log()
                        && !state.log.get_view().shards.is_empty()
                }
            }
    }

    /// Returns whether the node has completed its first load. Later replicas do not change that.
    pub fn is_warm(&self) -> bool {
        self.get_state().routing.is_warm.load(Relaxed)
    }

    /// See [`LogClient::get_log_damage`].
    pub fn get_log_damage(&self) -> Option<String> {
        self.get_state().log.get_log_damage()
    }

    /// Prepares for an exit: serves while it has a shard's last warm replica, then ends the watches, and lets
    /// the pipelines finish their requests.
    pub async fn prepare_exit(&self) {
        let state = self.get_state();
        save_last_hot_keys(state).await;
        let mut release = std::pin::pin!(state.log.wait_for_release());
        while state.environment.timeout(RELEASE_NOTICE_INTERVAL, &mut release).await.is_err() {
            tracing::warn!(
                "the node has a shard's last warm replica, and exits once another is warm; a second signal ends it now"
            );
        }
        // A pipeline that has stopped reading ends only after its writes commit, and holds later requests.
        state.environment.sleep(DRAIN_DELAY).await;
        state.shutdown.cancel();
        state.environment.sleep(DRAIN_DELAY).await;
        futures::join!(state.cache.persist_contents(), send_last_report(state));
    }

    /// Returns the environment that the node runs in.
    pub fn get_environment(&self) -> &Environment {
        &self.get_state().environment
    }

    /// Returns the node's zone, which is empty if it has none.
    pub fn get_zone(&self) -> &str {
        &self.get_state().routing.peers.get_config().zone
    }

    /// See [`ObjectCache::raise_capacities`].
    pub fn raise_cache_capacities(&self, directories: &[logkv_storage::CacheDirectory]) {
        self.get_state().cache.raise_capacities(directories);
    }

    /// Returns the sequencer's time, by which request IDs are judged.
    pub fn get_time(&self) -> Timestamp {
        self.get_state().get_time()
    }

    /// Adapts the node to the process's `allocated_bytes`. Blocks while it moves layers to the disk.
    pub fn enforce_memory_limits(&self, limits: MemoryLimits, allocated_bytes: u64) {
        let state = self.get_state();
        let is_exhausted = allocated_bytes > limits.hard_limit_bytes;
        if state.admission.is_memory_exhausted.swap(is_exhausted, Relaxed) != is_exhausted {
            tracing::warn!(is_exhausted, allocated_bytes, ?limits, "crossed the hard memory limit");
        }
        state.admission.memory.set_limit(limits.pool_size_bytes);
        metrics::gauge!("logkv_allocated_memory_bytes").set(allocated_bytes as f64);
        state
            .index_context
            .limit_memory(allocated_bytes, limits.soft_limit_bytes..=limits.hard_limit_bytes);
    }

    /// Sets the gauges of the `metrics` recorder.
    pub fn update_metrics(&self) {
        self.get_state().update_gauges();
    }

    pub(crate) fn get_state(&self) -> &Arc<NodeState> {
        &self.0.state
    }
}

/// Clients leave for the promoted copy only once no node of this cluster answers their streams.
async fn end_streams_when_fenced(state: Arc<NodeState>) {
    state.log.wait_for_fence().await;
    state.shutdown.cancel();
}

/// Returns the descriptor of the store. Refuses an incomplete backup.
async fn wait_for_store(bucket: &BucketClient) -> Result<StoreDescriptor> {
    let mut backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
    loop {
        let read = async {
            let store = StoreDescriptor::read(bucket).await?;
            StoreDescriptor::require_complete(bucket).await.map(|()| store)
        };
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
