//! Selects the node for each request. Any node answers any request, so routing affects only speed.

mod balancer;
mod failed_nodes;
mod hedging;
mod hot_tenants;
mod isolation;
mod node;
mod read_delay;
mod table;
mod topology;
mod topology_signal;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use balancer::ReadBalancer;
pub(crate) use balancer::is_latest_read;
pub(crate) use failed_nodes::FailedNodes;
use hot_tenants::HotTenants;
use logkv_protocol::{Error, Result, TenantHash, parse_zone};
use logkv_runtime::{BacklogPacer, Environment};
pub(crate) use node::Node;
use parking_lot::Mutex;
pub(crate) use read_delay::UnansweredBatches;
use table::RoutingTable;
use tokio::sync::Semaphore;
pub(crate) use topology::refresh_topology;
use topology_signal::TopologySignal;

use crate::ClientConfig;
use crate::pipeline::{MAX_OVERDUE_REQUESTS, MAX_UNBUDGETED_RETRIES, MemoryBudget, RetryBudget};
use crate::ticks::{MISSED_HEARTBEAT_TICK_COUNT, RECONNECT_TICK_COUNT, TICK_INTERVAL};
use crate::transport::{Connector, Endpoint};

/// A client has a connection to each node, so its ticks lengthen by one interval for each multiple of
/// this count. Otherwise a slow cluster of hundreds of nodes would get more probes than requests.
const NODES_PER_TICK_INTERVAL: usize = 48;
const MAX_TICK_FACTOR: usize = 10;
/// The silence of a call after which its node is probed. Heartbeats are too rare to detect a pause.
const PROBE_TICK_COUNT: u32 = 2;

/// The state that a client's handles and tasks share.
pub(crate) struct Router {
    pub environment: Environment,
    pub config: ClientConfig,
    pub connector: Arc<Connector>,
    pub table: Arc<ArcSwap<RoutingTable>>,
    pub topology: TopologySignal,
    pub budget: MemoryBudget,
    pub unbudgeted_retries: Arc<Semaphore>,
    pub retry_budget: Mutex<RetryBudget>,
    pub pacer: BacklogPacer,
    pub overdue_permits: Arc<Semaphore>,
    hot_tenants: HotTenants,
    /// See [`crate::Client::restrict_to_replicas`].
    pub is_restricted_to_replicas: AtomicBool,
    /// See [`crate::Client::get_late_response_count`].
    pub late_response_count: AtomicU64,
    /// Set once every handle is dropped. Each task then ends when its requests are complete.
    is_closed: AtomicBool,
}

impl Router {
    pub fn new(environment: Environment, mut config: ClientConfig) -> Result<Self> {
        config.zone = parse_zone(&config.zone)?;
        if config.endpoints.is_empty() {
            return Err(Error::invalid_argument("endpoints is empty; expected at least 1 URL"));
        }
        let seeds = config.endpoints.iter().map(|url| Endpoint::parse(url));
        let table = RoutingTable::new(seeds.collect::<Result<_>>()?);
        let table = Arc::new(ArcSwap::from_pointee(table));
        // The table's idle channels hold the connector.
        let weak_table = Arc::downgrade(&table);
        let find_alternative = Box::new(move |seed: &Endpoint, excluded: &BTreeSet<String>| {
            weak_table.upgrade()?.load().find_alternative(seed, excluded)
        });
        Ok(Self {
            table,
            connector: Arc::new(Connector::new(environment.clone(), &config, find_alternative)?),
            topology: TopologySignal::default(),
            budget: MemoryBudget::new(config.max_pending_bytes),
            unbudgeted_retries: Arc::new(Semaphore::new(MAX_UNBUDGETED_RETRIES)),
            retry_budget: Mutex::default(),
            pacer: BacklogPacer::new(environment.clone()),
            overdue_permits: Arc::new(Semaphore::new(MAX_OVERDUE_REQUESTS)),
            hot_tenants: HotTenants::new(environment.get_instant()),
            is_restricted_to_replicas: AtomicBool::new(false),
            late_response_count: AtomicU64::new(0),
            is_closed: AtomicBool::new(false),
            environment,
            config,
        })
    }

    /// See [`RoutingTable::select_index`].
    pub fn select_node(&self, hash: Option<TenantHash>, failed: &FailedNodes) -> Arc<Node> {
        let table = self.table.load();
        table.nodes[self.select_index(&table, hash, failed)].clone()
    }

    /// Returns the index in `table` of the node for `hash`.
    pub fn select_index(
        &self,
        table: &RoutingTable,
        hash: Option<TenantHash>,
        failed: &FailedNodes,
    ) -> usize {
        let replica = hash
            .filter(|_| self.is_restricted_to_replicas.load(Ordering::Relaxed))
            .and_then(|hash| table.select_replica(hash, failed));
        let replica = replica.or_else(|| self.find_failed_replica(table, hash?));
        replica.unwrap_or_else(|| table.select_index(hash, failed))
    }

    /// Returns `None` if the client is restricted to replicas, and so avoids further connections.
    pub fn create_balancer<'a>(&'a self, table: &'a RoutingTable) -> Option<ReadBalancer<'a>> {
        (!self.is_restricted_to_replicas.load(Ordering::Relaxed))
            .then(|| ReadBalancer::new(table, &self.hot_tenants, self.environment.get_instant()))
    }

    /// Returns a replica that queues the request, if all have failed and may be replaced soon.
    fn find_failed_replica(&self, table: &RoutingTable, hash: TenantHash) -> Option<usize> {
        let timeout =
            Some(self.config.replica_replacement_timeout).filter(|time| !time.is_zero())?;
        table.select_replica(hash, FailedNodes::NONE).filter(|index| {
            let node = &table.nodes[*index];
            !node.is_available() && node.measure_outage(self.environment.get_instant()) < timeout
        })
    }

    /// Returns the period of probes and timeout checks.
    pub fn get_tick_interval(&self) -> Duration {
        let factor = self.table.load().nodes.len() / NODES_PER_TICK_INTERVAL;
        TICK_INTERVAL * factor.clamp(1, MAX_TICK_FACTOR) as u32
    }

    /// Returns whether `node` is not answering while another node may be, or is isolated.
    pub fn should_fail_over(&self, node: &Node) -> bool {
        let has_available_node =
            || self.table.load().nodes.iter().any(|other| other.is_available());
        (!node.is_available() && has_available_node()) || self.should_leave_isolated_node(node)
    }

    /// Probes `node` until work should move to another node. Callers race it against a response.
    pub async fn wait_for_failure(self: &Arc<Self>, node: &Arc<Node>) -> Error {
        loop {
            self.environment.sleep(self.get_tick_interval()).await;
            if self.should_fail_over(node) {
                return node.create_silence_error();
            }
            self.request_probe(node);
        }
    }

    /// Runs once in each tick for a call with heartbeats, and fails if that should be opened again.
    pub fn check_silent_call(
        self: &Arc<Self>,
        node: &Arc<Node>,
        silent_tick_count: u32,
    ) -> Result<()> {
        if silent_tick_count == 0 || !silent_tick_count.is_multiple_of(PROBE_TICK_COUNT) {
            return Ok(());
        }
        // An endpoint that answers probes but not this call may be a proxy with several nodes.
        let limit = match node.is_available() && !node.is_listed() {
            true => MISSED_HEARTBEAT_TICK_COUNT,
            false => RECONNECT_TICK_COUNT,
        };
        if silent_tick_count >= limit || self.should_fail_over(node) {
            return Err(node.create_silence_error());
        }
        self.request_probe(node);
        Ok(())
    }

    pub fn close(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
        self.table.load().nodes.iter().for_each(|node| node.queue.wake_driver());
    }

    /// Returns whether no new request will be routed to `node`.
    pub fn is_unused(&self, node: &Node) -> bool {
        node.is_retired() || self.is_closed.load(Ordering::SeqCst)
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::v1;
    use logkv_runtime::testing::TestNetwork;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn request_waits_for_the_replacement_of_failed_replicas_until_the_timeout() {
        let environment = TestNetwork::new(1).create_host("client").get_environment();
        let mut config = ClientConfig::new(vec!["http://seed:1".into()], String::new());
        config.replica_replacement_timeout = Duration::from_secs(2);
        let router = Router::new(environment.clone(), config).unwrap();
        router.set_topology(v1::Topology {
            version: 1,
            node_urls: vec!["http://a:1".into(), "http://b:1".into()],
            routes: vec![v1::Route { node_indexes: vec![0, 1], ..Default::default() }],
            ..Default::default()
        });
        for expected in ["a:1", "b:1", "a:1", "seed:1"] {
            let node = router.select_node(Some(TenantHash(1)), FailedNodes::NONE);
            assert_eq!(node.endpoint.address, expected);
            if node.is_available() {
                node.set_available(false);
            }
            environment.sleep(Duration::from_secs(2)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn tick_interval_grows_with_the_node_count_up_to_a_second() {
        let environment = TestNetwork::new(1).create_host("client").get_environment();
        let config = ClientConfig::new(vec!["http://node:1".into()], String::new());
        let router = Router::new(environment, config).unwrap();
        for (node_count, expected_ms) in [(48, 100), (200, 400), (1000, 1000)] {
            let node_urls = (1..=node_count).map(|port| format!("http://node:{port}")).collect();
            router.set_topology(v1::Topology { node_urls, ..Default::default() });
            assert_eq!(router.get_tick_interval().as_millis(), expected_ms);
        }
    }
}
