//! The servers and the clients of a simulation.

mod disk;
mod maintenance;
mod programs;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use logkv_client::{Client, ClientConfig};
use logkv_log::format::{Epoch, EpochClaim};
use logkv_storage::BucketClient;
use logkv_storage::envelope::{Stored, VersionRange};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use self::disk::Disk;
pub use self::disk::DiskState;
use crate::world::{EXACT_RATE_PPM, HostId, ObjectStore, ProcessId, Switch, World};
use crate::{Random, Settings};

pub(crate) const ADMIN_TOKEN: &str = "simulated-admin-token-0123456789abcdef";
/// Two clocks then differ by less than the 5% that a successor allows for.
pub(crate) const MAX_DRIFT_PPM: u64 = 20_000;
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// The program of a [`Server`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// An active or standby sequencer.
    Sequencer,
    /// A compute node with its gRPC server.
    Node,
}

/// An address and a disk, which successive processes use.
pub struct Server {
    /// Its program.
    pub role: Role,
    /// Its host.
    pub host: HostId,
    /// Its name in logs.
    pub name: String,
    /// Empty if it has none.
    pub zone: String,
    /// Those of the release that its next process runs.
    pub format_versions: Mutex<VersionRange>,
    address: String,
    disk: Mutex<Disk>,
    /// The last process, and the token that stands for its SIGTERM.
    process: Mutex<Option<(ProcessId, CancellationToken)>>,
    exit_signal: Notify,
}

impl Server {
    fn new(
        role: Role,
        host: HostId,
        name: &str,
        zone: String,
        cache_directory: &TempDir,
    ) -> Arc<Self> {
        Arc::new(Self {
            role,
            host,
            name: name.into(),
            zone,
            format_versions: Mutex::new(VersionRange::SUPPORTED),
            address: format!("{name}:7000"),
            disk: Mutex::new(Disk::new(cache_directory.path().join(name))),
            process: Mutex::default(),
            exit_signal: Notify::new(),
        })
    }

    /// Returns the URL of a node, as the status lists it.
    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Returns the process that started last.
    pub fn get_process(&self) -> ProcessId {
        self.process.lock().as_ref().expect("a server starts with its cluster").0
    }

    /// Asks the process to exit, as SIGTERM does.
    pub fn request_shutdown(&self) {
        self.process.lock().iter().for_each(|(_, shutdown)| shutdown.cancel());
    }

    /// Asks the running process to exit, and waits until it has.
    pub async fn stop_process(&self) {
        self.request_shutdown();
        self.exit_signal.notified().await;
    }
}

/// The hosts of one store.
pub struct Cluster {
    /// The executor.
    pub world: World,
    /// The network.
    pub switch: Switch,
    /// The bucket.
    pub store: ObjectStore,
    /// The settings.
    pub settings: Settings,
    /// The sequencers, then the nodes.
    pub servers: Vec<Arc<Server>>,
    /// Runs every client.
    pub client_host: HostId,
    random: Random,
    cache_directory: Arc<TempDir>,
    /// Cancelled when a restored cluster replaces this one. No server starts afterwards.
    pub(crate) loss: CancellationToken,
}

impl Cluster {
    /// Starts every server on an empty bucket, or on the fixture of `settings`.
    pub async fn start(world: World, random: Random, settings: Settings) -> Result<Arc<Self>> {
        // A real disk would only slow the run.
        let cache_directory = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new())?;
        let switch =
            Switch::new(world.clone(), random.create_child(), settings.max_network_latency);
        let latency_ms = settings.bucket_latency_ms.clone();
        let mut servers = Vec::<Arc<Server>>::new();
        let roles =
            [(Role::Sequencer, settings.sequencer_count), (Role::Node, settings.node_count)];
        for (role, index) in
            roles.into_iter().flat_map(|(role, count)| (0..count).map(move |index| (role, index)))
        {
            let name = format!("{role:?}-{index}").to_lowercase();
            let shares_host = settings.shares_host && (role, index) == (Role::Node, 0);
            let host = if shares_host { servers[0].host } else { create_host(&world, &random) };
            servers.push(Server::new(
                role,
                host,
                &name,
                settings.get_zone(index),
                &cache_directory,
            ));
        }
        let cluster = Arc::new(Self {
            store: ObjectStore::new(switch.clone(), random.create_child(), latency_ms),
            client_host: create_host(&world, &random),
            cache_directory: Arc::new(cache_directory),
            loss: CancellationToken::new(),
            world,
            switch,
            settings,
            servers,
            random,
        });
        if let Some(name) = cluster.settings.fixture_name {
            cluster.store.load_fixture(name).await?;
        }
        cluster.servers.iter().for_each(|server| cluster.start_server(server, DiskState::Empty));
        Ok(cluster)
    }

    /// Kills every server permanently.
    pub(crate) fn stop_servers(&self) {
        self.loss.cancel();
        self.servers.iter().for_each(|server| self.world.kill_process(server.get_process()));
    }

    /// Starts a cluster on `store`, with this one's hosts, addresses and disks, and a new client host.
    pub(crate) fn start_replacement(&self, store: ObjectStore, disk_state: DiskState) -> Arc<Self> {
        self.start_other_cluster(store, disk_state, |old| (old.host, old.name.clone()))
    }

    /// Starts a cluster on `store` that runs beside this one, on hosts of its own.
    pub(crate) fn start_other_region(&self, store: ObjectStore) -> Arc<Self> {
        let place_server =
            |old: &Server| (create_host(&self.world, &self.random), format!("copy-{}", old.name));
        self.start_other_cluster(store, DiskState::Empty, place_server)
    }

    /// `place_server` returns the host and the name of each server's counterpart.
    fn start_other_cluster(
        &self,
        store: ObjectStore,
        disk_state: DiskState,
        place_server: impl Fn(&Server) -> (HostId, String),
    ) -> Arc<Self> {
        let create_server = |old: &Arc<Server>| {
            let (host, name) = place_server(old);
            Server::new(old.role, host, &name, old.zone.clone(), &self.cache_directory)
        };
        let cluster = Arc::new(Self {
            world: self.world.clone(),
            switch: self.switch.clone(),
            store,
            settings: self.settings.clone(),
            servers: self.servers.iter().map(create_server).collect(),
            client_host: create_host(&self.world, &self.random),
            random: self.random.create_child(),
            cache_directory: self.cache_directory.clone(),
            loss: CancellationToken::new(),
        });
        cluster.servers.iter().for_each(|server| cluster.start_server(server, disk_state));
        cluster
    }

    /// Returns the sequencers.
    pub fn get_sequencers(&self) -> &[Arc<Server>] {
        &self.servers[..self.settings.sequencer_count]
    }

    /// Returns the compute nodes.
    pub fn get_nodes(&self) -> &[Arc<Server>] {
        &self.servers[self.settings.sequencer_count..]
    }

    /// Returns the server whose last process is `process`.
    pub fn find_server(&self, process: ProcessId) -> Option<Arc<Server>> {
        self.servers.iter().find(|server| server.get_process() == process).cloned()
    }

    /// Returns the newest epoch and its claimant.
    pub async fn find_newest_claim(&self) -> Option<(Epoch, Arc<Server>)> {
        let objects = self.store.get_objects();
        let name = objects.list("epochs/", "", usize::MAX).await.ok()?.pop()?.name;
        let claim = EpochClaim::decode(&name, &objects.get(&name, None).await.ok()?).ok()?;
        let server = self.servers.iter().find(|server| server.address == claim.address)?;
        Some((claim.epoch, server.clone()))
    }

    /// Starts a process for `server`, after killing its last one.
    pub fn start_server(self: &Arc<Self>, server: &Arc<Server>, disk_state: DiskState) {
        if self.loss.is_cancelled() {
            return;
        }
        let process = self.world.create_process(server.host, &server.name);
        let shutdown = CancellationToken::new();
        let previous = server.process.lock().replace((process, shutdown.clone()));
        previous.into_iter().for_each(|(process, _)| self.world.kill_process(process));
        let prepared = server.disk.lock().prepare_start(disk_state, &self.random);
        prepared.expect("the temporary directory must be writable");
        let bucket =
            self.create_bucket(process).with_format_versions(*server.format_versions.lock());
        let (cluster, server) = (self.clone(), server.clone());
        bucket.get_environment().clone().spawn(async move {
            let run = || {
                programs::run_program(&server, &cluster.settings, bucket.clone(), shutdown.clone())
            };
            while let Err(error) = run().await {
                tracing::warn!(%error, "cannot start");
                cluster.world.sleep(RESTART_DELAY).await;
            }
            server.exit_signal.notify_waiters();
            cluster.world.kill_process(process);
        });
    }

    /// Returns a bucket client that runs in `process`, with the release of the first sequencer.
    pub fn create_bucket(&self, process: ProcessId) -> BucketClient {
        BucketClient::new(
            self.switch.create_environment(process),
            self.store.create_bucket(process),
        )
        .with_format_versions(*self.servers[0].format_versions.lock())
    }

    /// Returns the problems that `logkv verify` finds in the bucket.
    pub async fn verify_store(&self) -> Result<Vec<String>> {
        let bucket = self.create_bucket(self.world.create_process(self.client_host, "verify"));
        let context = self.create_index_context(bucket, "verify");
        Ok(logkv_index::verify_store(&context, &|_, _, _| {}).await?.problems)
    }

    /// Creates a client that contacts only `node`, or else one that routes among all nodes.
    pub fn create_client(&self, node: Option<&Server>) -> Result<Client> {
        self.connect_client(node, self.settings.get_zone(0), self.random.draw_bool(0.2))
    }

    /// Creates a client in the zone at `zone_index`, which routes among all nodes and uses pipelines.
    pub(crate) fn create_zone_client(&self, zone_index: usize) -> Result<Client> {
        self.connect_client(None, self.settings.get_zone(zone_index), false)
    }

    fn connect_client(
        &self,
        node: Option<&Server>,
        zone: String,
        use_unary: bool,
    ) -> Result<Client> {
        let all_urls = || self.get_nodes().iter().map(|node| node.get_url()).collect();
        let urls = node.map_or_else(all_urls, |node| vec![node.get_url()]);
        let mut config = ClientConfig::new(urls, ADMIN_TOKEN.into());
        config.timeout = self.settings.client_timeout;
        config.zone = zone;
        config.is_direct = node.is_some();
        config.use_unary = use_unary;
        let process = self.world.create_process(self.client_host, "client");
        Ok(Client::connect(self.switch.create_environment(process), config)?)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.store.clear_objects();
    }
}

fn create_host(world: &World, random: &Random) -> HostId {
    let host = world.create_host();
    let rates_ppm = EXACT_RATE_PPM - MAX_DRIFT_PPM..=EXACT_RATE_PPM + MAX_DRIFT_PPM;
    world.replace_clock_rate(host, random.draw_integer(rates_ppm));
    world.set_wall_offset(host, random.draw_integer(0..=40) as i64 - 20);
    host
}
