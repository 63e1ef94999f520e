//! Which node serves a tenant. Routing affects speed, never an answer.
//!
//! A request for a shard that other nodes serve goes through a client whose topology is the
//! sequencer's view. That client's only seed is this node, and a forwarded request is always served
//! where it arrives, so a node loads the shard itself once every replica has failed and
//! the sequencer has not replaced them.
//!
//! In a large cluster, hundreds of nodes would do that at once and take the bucket and the sequencer's
//! link from everyone. There a request waits for the sequencer to replace the replicas, unless the node
//! has no sequencer (journal/cold-restart.md). So does a request on a node that is still loading its own
//! shards, since each further one would delay those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use logkv_client::{Client, ClientConfig};
use logkv_feed::{ClusterView, ShardRoute};
use logkv_index::ShardIndex;
use logkv_log::shard::{NodeId, ShardId};
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::{HashRange, Result, TenantHash, v1};
use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::NodeConfig;
use crate::access::TokenAuthority;
use crate::replica::Replica;

/// The sequencer replaces silent replicas about 1.4 s after a peer has noticed the silence. Until then,
/// every node would otherwise start to load their shard.
const REPLICA_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// Where a shard's reads go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Location {
    Local,
    Remote,
    /// The sequencer has not assigned the shard.
    Unassigned,
}

pub(crate) struct ShardEntry {
    pub id: ShardId,
    pub range: HashRange,
    pub location: Location,
    pub replica: Option<Arc<Replica>>,
    /// The replica's index when the table was built, which a batch uses without taking a lock. After a
    /// reset it stays correct up to its applied txid.
    pub index: Option<Arc<ShardIndex>>,
}

#[derive(Default)]
pub(crate) struct RoutingTable {
    /// Invariant: in hash order, and either empty or covering every hash.
    pub shards: Vec<ShardEntry>,
    /// The last hash of each shard, for a search in few cache lines.
    last_hashes: Vec<TenantHash>,
    pub topology: v1::Topology,
}

impl RoutingTable {
    pub fn new(shards: Vec<ShardEntry>, topology: v1::Topology) -> Self {
        let last_hashes = shards.iter().map(|shard| shard.range.last).collect();
        Self { shards, last_hashes, topology }
    }

    pub fn find_shard(&self, hash: TenantHash) -> Option<&ShardEntry> {
        self.shards.get(self.last_hashes.partition_point(|last| *last < hash))
    }
}

pub(crate) struct Routing {
    table: ArcSwap<RoutingTable>,
    table_changes: watch::Sender<()>,
    pub peer_config: ClientConfig,
    pub peers: Client,
    max_small_cluster_nodes: usize,
    /// The version of the topology that `peers` has.
    peer_topology_version: Mutex<Option<u64>>,
    /// When each shard that is not assigned to this node was last needed here.
    pub demands: Mutex<BTreeMap<ShardId, Instant>>,
    /// Whether the sequencer has placed the node, and all of its replicas have once been warm and served.
    pub is_warm: AtomicBool,
    /// Wakes the replica manager.
    pub manager_signal: Arc<Notify>,
}

impl Routing {
    pub fn new(
        environment: &Environment,
        config: &NodeConfig,
        tokens: &TokenAuthority,
    ) -> Result<Self> {
        let peer_config = ClientConfig {
            zone: config.zone.clone(),
            timeout: AVAILABILITY_TIMEOUT,
            is_direct: true,
            retry_throttled: false,
            uncached_retry_timeout: Duration::from_millis(1500),
            max_pending_bytes: 64 << 20,
            // Between busy nodes a round trip can take 200 ms, in which a large tenant writes megabytes.
            extra_watch_credit_bytes: 4 << 20,
            replica_replacement_timeout: REPLICA_REPLACEMENT_TIMEOUT,
            ..ClientConfig::new(vec![config.url.clone()], tokens.create_node_token())
        };
        Ok(Self {
            table: ArcSwap::default(),
            table_changes: watch::Sender::default(),
            peers: Client::connect(environment.clone(), peer_config.clone())?.with_tenant_shares(),
            peer_config,
            max_small_cluster_nodes: config.max_small_cluster_nodes,
            peer_topology_version: Mutex::default(),
            demands: Mutex::default(),
            is_warm: AtomicBool::default(),
            manager_signal: Arc::default(),
        })
    }

    pub fn get_table(&self) -> Guard<Arc<RoutingTable>> {
        self.table.load()
    }

    /// Chooses whether a request whose replicas have failed may make this node load their shard.
    pub fn update_forwarding(&self, has_sequencer: bool, is_cold: bool) {
        let is_large = self.get_table().topology.node_urls.len() > self.max_small_cluster_nodes;
        self.peers.restrict_to_replicas((is_large || is_cold) && has_sequencer);
    }

    pub fn publish_table(&self, table: RoutingTable) {
        let (topology, mut version) = (&table.topology, self.peer_topology_version.lock());
        let is_large = topology.node_urls.len() > self.max_small_cluster_nodes;
        // The requests that wait for a shard without replicas would otherwise move to this node.
        let keeps_routes = version.is_some()
            && is_large
            && topology.routes.iter().any(|route| route.node_indexes.is_empty());
        if !keeps_routes
            && !table.shards.is_empty()
            && version.replace(topology.version) != Some(topology.version)
        {
            self.peers.set_topology(topology.clone());
        }
        self.table.store(Arc::new(table));
        self.table_changes.send_replace(());
    }

    pub fn is_complete(&self) -> bool {
        let shards = &self.get_table().shards;
        !shards.is_empty() && shards.iter().all(|shard| shard.location != Location::Unassigned)
    }

    pub fn count_replicas(&self) -> usize {
        self.get_table().shards.iter().filter(|shard| shard.replica.is_some()).count()
    }

    pub fn get_location(&self, hash: TenantHash) -> Location {
        self.get_table().find_shard(hash).map_or(Location::Unassigned, |shard| shard.location)
    }

    /// Returns the first result of `find` that is present, trying each new table.
    pub async fn wait_for_shard<T>(
        &self,
        hash: TenantHash,
        find: impl Fn(&ShardEntry) -> Option<T>,
    ) -> T {
        let search = || self.get_table().find_shard(hash).and_then(&find);
        if let Some(found) = search() {
            return found;
        }
        let mut changes = self.table_changes.subscribe();
        loop {
            if let Some(found) = search() {
                return found;
            }
            changes.changed().await.expect("self holds the sender");
        }
    }
}

/// Returns the serving replicas of `route` that get its reads, and the slow ones that do not.
fn partition_replicas(view: &ClusterView, route: &ShardRoute) -> (Vec<NodeId>, Vec<NodeId>) {
    let (fast, slow): (Vec<_>, Vec<_>) =
        route.serving.iter().partition(|node| !view.slow_nodes.contains(node));
    if fast.is_empty() { (slow, fast) } else { (fast, slow) }
}

/// Returns where the node with `node_id` sends the reads of `route`.
pub(crate) fn find_location(view: &ClusterView, route: &ShardRoute, node_id: NodeId) -> Location {
    match partition_replicas(view, route).0 {
        replicas if replicas.contains(&node_id) => Location::Local,
        replicas if replicas.is_empty() => Location::Unassigned,
        _ => Location::Remote,
    }
}

/// Returns the routes that clients and peers use. The version is a hash, which every node agrees on.
pub(crate) fn create_topology(view: &ClusterView) -> v1::Topology {
    let indexes: BTreeMap<_, u32> = view.nodes.keys().zip(0..).collect();
    let convert_nodes =
        |nodes: Vec<NodeId>| nodes.iter().filter_map(|node| indexes.get(node)).copied().collect();
    let routes = view.shards.iter().map(|route| {
        let (fast, slow) = partition_replicas(view, route);
        v1::Route {
            first_hash: route.range.first.0,
            node_indexes: convert_nodes(fast),
            slow_node_indexes: convert_nodes(slow),
        }
    });
    let node_urls = view.nodes.values().map(|node| node.url.clone()).collect();
    let nodes = view.nodes.values().cloned();
    let nodes = nodes.map(|node| v1::TopologyNode { url: node.url, zone: node.zone }).collect();
    let topology =
        v1::Topology { node_urls, nodes, routes: routes.collect(), ..Default::default() };
    let version = xxhash_rust::xxh3::xxh3_64(&prost::Message::encode_to_vec(&topology));
    v1::Topology { version, ..topology }
}
