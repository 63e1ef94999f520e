//! Sequencers and nodes on a bucket in memory. Each has a runtime of its own with one thread, so
//! that it can be killed or paused like a process.

use std::sync::{Arc, mpsc};

use futures::future::join_all;
use logkv_client::{Client, ClientConfig};
use logkv_compute::{MemoryLimits, Node, NodeConfig};
use logkv_log::ClusterSecrets;
use logkv_protocol::{TenantHash, v1};
use logkv_runtime::{Environment, Listener, Network, TcpNetwork, bind_socket};
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_server::{ServerConfig, serve_node};
use logkv_storage::{BucketClient, CacheConfig, CacheDirectory, MemoryBucket};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use super::{Api, Interface, limit_time, wait_until};

pub const ADMIN_TOKEN: &str = "admin-token-of-the-test-cluster";

pub struct ClusterConfig {
    pub sequencer_count: usize,
    pub node_count: usize,
    pub network: Arc<dyn Network>,
    pub server: ServerConfig,
    pub configure_sequencer: fn(&mut SequencerConfig),
    pub configure_node: fn(&mut NodeConfig),
    pub memory_limits: MemoryLimits,
    pub bucket: Arc<MemoryBucket>,
}

/// For each tenant, one of the two nodes is the replica and the other forwards.
impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            sequencer_count: 1,
            node_count: 2,
            network: Arc::new(TcpNetwork),
            server: ServerConfig::default(),
            configure_sequencer: |_| {},
            configure_node: |_| {},
            memory_limits: MemoryLimits::new(0),
            bucket: Arc::new(MemoryBucket::new(Environment::from_system())),
        }
    }
}

pub struct Process {
    pub address: String,
    runtime: Option<Runtime>,
    shutdown: CancellationToken,
    task: JoinHandle<()>,
}

/// Returns an address whose port no other test gets before this one exits. Every cluster has the same secret and
/// admin token, so the clients of a killed process would otherwise be answered by another test's.
fn reserve_address() -> String {
    let reservation = bind_socket("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = reservation.local_addr().unwrap().to_string();
    // Elsewhere, the reservation would keep the listener from binding.
    if cfg!(target_os = "linux") {
        std::mem::forget(reservation);
    }
    address
}

impl Process {
    async fn start<F: Future<Output = ()> + Send + 'static>(
        network: &Arc<dyn Network>,
        run: impl FnOnce(Environment, Box<dyn Listener>, CancellationToken) -> F,
    ) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let network = network.clone();
        let listen = runtime.spawn(async move {
            let listener = network.listen(&reserve_address()).await.unwrap();
            (Environment::from_system().with_network(network), listener)
        });
        let (environment, listener) = listen.await.unwrap();
        let (address, shutdown) = (listener.get_address(), CancellationToken::new());
        let task = runtime.spawn(run(environment, listener, shutdown.clone()));
        Self { address, runtime: Some(runtime), shutdown, task }
    }

    pub fn kill_process(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }

    pub async fn stop_gracefully(&mut self) {
        self.shutdown.cancel();
        limit_time(&mut self.task).await.unwrap();
        self.kill_process();
    }

    /// Blocks the only thread until the returned guard is dropped. The sockets stay open.
    pub fn pause_process(&self) -> mpsc::Sender<()> {
        let (guard, receiver) = mpsc::channel();
        self.runtime.as_ref().unwrap().spawn(async move { receiver.recv() });
        guard
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill_process();
    }
}

pub struct Cluster {
    pub nodes: Vec<Process>,
    pub sequencers: Vec<Process>,
    /// Has the admin token, and routes to every node.
    pub admin: Client,
    environment: Environment,
    _cache_directory: TempDir,
}

fn format_url(environment: &Environment, address: &str) -> String {
    format!("{}://{address}", if environment.get_network().has_tls() { "https" } else { "http" })
}

impl Cluster {
    pub async fn start() -> Self {
        Self::start_with(ClusterConfig::default()).await
    }

    pub async fn start_single_node(server: ServerConfig) -> Self {
        Self::start_with(ClusterConfig { node_count: 1, server, ..Default::default() }).await
    }

    pub async fn start_with(config: ClusterConfig) -> Self {
        logkv_server::install_metrics_recorder();
        let environment = Environment::from_system().with_network(config.network.clone());
        let bucket = config.bucket.clone();
        let cache_directory = TempDir::new().unwrap();
        let start_sequencer = |_| Self::start_sequencer(&config, bucket.clone());
        let sequencers = join_all((0..config.sequencer_count).map(start_sequencer)).await;
        let start_node = |_| Self::start_node(&config, bucket.clone(), &cache_directory);
        let nodes = join_all((0..config.node_count).map(start_node)).await;
        let urls = nodes.iter().map(|node| format_url(&environment, &node.address)).collect();
        let admin =
            Client::connect(environment.clone(), ClientConfig::new(urls, ADMIN_TOKEN.into()));
        let admin = admin.unwrap();
        let cluster =
            Self { nodes, sequencers, admin, environment, _cache_directory: cache_directory };
        wait_until(async || cluster.is_balanced().await).await;
        cluster
    }

    pub async fn start_sequencer(config: &ClusterConfig, bucket: Arc<MemoryBucket>) -> Process {
        Process::start(&config.network, |environment, listener, shutdown| {
            let mut settings = SequencerConfig::new(listener.get_address());
            (settings.shard_count, settings.replica_count) = (config.node_count as u64, 1);
            (config.configure_sequencer)(&mut settings);
            async move {
                // `kill` and `pause` act only on this runtime.
                let platform = Arc::new(logkv_runtime::SystemPlatform::without_pools());
                let environment = Environment::new(platform, environment.get_network().clone());
                let bucket = BucketClient::new(environment, bucket);
                run_sequencer(bucket, listener, settings, ClusterSecrets::from_seed(1), shutdown)
                    .await
                    .unwrap()
            }
        })
        .await
    }

    pub async fn start_node(
        config: &ClusterConfig,
        bucket: Arc<MemoryBucket>,
        cache_directory: &TempDir,
    ) -> Process {
        Process::start(&config.network, |environment, listener, shutdown| {
            let (address, server) = (listener.get_address(), config.server.clone());
            let directory = cache_directory.path().join(&address);
            let cache = CacheConfig {
                directories: vec![CacheDirectory::new(directory, 1 << 30)],
                memory_capacity_bytes: 64 << 20,
                chunk_size_bytes: 64 << 10,
            };
            let mut settings = NodeConfig::new(
                format_url(&environment, &address),
                cache,
                ClusterSecrets::from_seed(1),
            );
            settings.admin_token = Some(ADMIN_TOKEN.into());
            (config.configure_node)(&mut settings);
            let memory_limits = config.memory_limits;
            async move {
                let node =
                    Node::start(BucketClient::new(environment, bucket), settings).await.unwrap();
                node.enforce_memory_limits(memory_limits, 0);
                serve_node(node, listener, server, shutdown).await;
            }
        })
        .await
    }

    /// Returns whether every node is ready and has a shard, and every other sequencer stands by.
    async fn is_balanced(&self) -> bool {
        let Ok(status) = self.admin.get_status().await else { return false };
        let probes = (0..self.nodes.len()).map(|index| async move {
            let api = self.create_api(Interface::Http, index, "");
            api.http.send("GET", "/readyz", &[], "").await.status == 200
        });
        status.nodes.iter().filter(|node| node.shard_count > 0).count() == self.nodes.len()
            && status.standby_addresses.len() + 1 == self.sequencers.len()
            && join_all(probes).await.into_iter().all(|is_ready| is_ready)
    }

    pub fn get_url(&self, node_index: usize) -> String {
        format_url(&self.environment, &self.nodes[node_index].address)
    }

    /// Returns the index of a node that holds the shard of `tenant`.
    pub async fn find_replica(&self, tenant: &str) -> usize {
        let hash = format!("{:016x}", TenantHash::from_name(tenant.as_bytes()).0);
        let shards = self.admin.get_status().await.unwrap().shards;
        let shard = shards.iter().rfind(|shard| shard.first_hash <= hash).unwrap();
        (0..self.nodes.len()).find(|index| self.get_url(*index) == shard.replica_urls[0]).unwrap()
    }

    pub fn create_api(&self, interface: Interface, node_index: usize, token: &str) -> Api {
        let (environment, url) = (self.environment.clone(), self.get_url(node_index));
        let name = format!("{interface:?}-{node_index}").to_lowercase();
        Api::new(environment, interface, url, token, name)
    }

    /// Returns a client for each interface of each node. Each has a tenant of its own.
    pub fn list_apis(&self, token: &str) -> Vec<Api> {
        let create_apis = |index| Interface::ALL.map(|kind| self.create_api(kind, index, token));
        (0..self.nodes.len()).flat_map(create_apis).collect()
    }

    /// Runs `test` concurrently on each interface of each node, with the admin token.
    pub async fn run_on_each_api(&self, test: impl AsyncFn(Api)) {
        join_all(self.list_apis(ADMIN_TOKEN).into_iter().map(|api| test(api))).await;
    }

    /// Returns a client for each interface of each node, all with `token` and for `tenant`.
    pub fn list_tenant_apis(&self, tenant: &str, token: &str) -> Vec<Api> {
        self.list_apis(token).into_iter().map(|api| api.with_tenant(tenant)).collect()
    }

    pub async fn set_limits(&self, tenant: &str, limits: v1::TenantLimits) {
        let status = self.admin.get_status().await.unwrap();
        let request = v1::SetTenantLimitsRequest {
            settings_version: Some(status.settings_version),
            tenant: tenant.into(),
            limits: Some(limits),
            ..Default::default()
        };
        self.admin.set_tenant_limits(request).await.unwrap();
    }
}
