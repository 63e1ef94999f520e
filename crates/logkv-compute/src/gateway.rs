//! Forwarding through a gateway, for a node of a large cluster that forwards little.
//!
//! If 500 nodes each forward a few requests to 256 replicas, opening, probing and waking their
//! connections costs far more than the requests. So the square root of the nodes are *gateways*, and each
//! other node sends its reads and watches to one of those, which forwards them to the replicas. A node
//! that forwards enough to use a connection to each shard goes there directly, which bounds the load
//! of the gateways (journal/cold-restart.md).
//!
//! The gateways are the nodes with the lowest IDs, and use no gateway themselves. A request therefore
//! moves to a lower ID and then to a replica, even while the nodes have different views.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use logkv_client::{Client, ClientConfig};
use logkv_protocol::{Result, v1};
use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Session;

/// A node's gateway takes this many of its watches, and of its reads a second, for each shard.
const LOAD_PER_SHARD: u32 = 2;
/// The reads of this long may come at once, as they do after a restart.
const READ_BURST: Duration = Duration::from_secs(8);
/// A node's gateway, and the one that it fails over to.
const CANDIDATE_COUNT: usize = 2;

pub(crate) struct Gateway {
    /// Its only route leads to the gateways of this node.
    pub client: Client,
    url: String,
    /// The watches, and the reads a second, that may use the gateway. It is 0 if there is none.
    load_limit: AtomicU32,
    /// When the reads so far would end at exactly that rate.
    schedule_end: Mutex<Instant>,
}

impl Gateway {
    pub fn new(environment: &Environment, peer_config: &ClientConfig, token: &str) -> Result<Self> {
        let config = ClientConfig { token: token.to_owned(), ..peer_config.clone() };
        Ok(Self {
            url: config.endpoints[0].clone(),
            client: Client::connect(environment.clone(), config)?,
            load_limit: 0.into(),
            schedule_end: Mutex::default(),
        })
    }

    /// Selects the gateways among the nodes of `topology`, which are in the order of their IDs.
    pub fn update_topology(&self, topology: &v1::Topology, is_large: bool) {
        let node_indexes =
            if is_large { select_gateways(&topology.node_urls, &self.url) } else { Vec::new() };
        let shard_count = if node_indexes.is_empty() { 0 } else { topology.routes.len() as u32 };
        let routes = vec![v1::Route { first_hash: 0, node_indexes }];
        let node_urls = topology.node_urls.clone();
        self.client.set_topology(v1::Topology { node_urls, routes, ..*topology });
        self.load_limit.store(LOAD_PER_SHARD * shard_count, Relaxed);
    }

    /// Counts forwarded reads, and returns whether the node's rate is low enough for the gateway.
    fn admit_reads(&self, read_count: usize, now: Instant) -> bool {
        let reads_per_s = self.load_limit.load(Relaxed);
        if reads_per_s == 0 {
            return false;
        }
        let (mut end, duration) =
            (self.schedule_end.lock(), Duration::from_secs(read_count as u64));
        *end = (now.max(*end) + duration / reads_per_s).min(now + 2 * READ_BURST);
        *end <= now + READ_BURST
    }
}

/// Returns the indexes in `node_urls` of the gateways of the node at `url`. Rendezvous hashing keeps
/// them the same while other nodes join and leave.
fn select_gateways(node_urls: &[String], url: &str) -> Vec<u32> {
    let gateway_count = node_urls.len().isqrt();
    let is_client = node_urls[gateway_count..].iter().any(|other| other == url);
    if !is_client {
        return Vec::new();
    }
    let (mut indexes, seed) = (Vec::from_iter(0..gateway_count as u32), xxh3_64(url.as_bytes()));
    indexes.sort_by_key(|index| xxh3_64_with_seed(node_urls[*index as usize].as_bytes(), seed));
    indexes.truncate(CANDIDATE_COUNT);
    indexes
}

impl Session {
    /// Returns the client that forwards `read_count` reads of this session.
    pub(crate) fn select_read_client(&self, read_count: usize) -> &Client {
        let (routing, environment) = (&self.get_state().routing, &self.get_state().environment);
        if !self.is_node() && routing.gateway.admit_reads(read_count, environment.get_instant()) {
            return &routing.gateway.client;
        }
        &routing.peers
    }

    /// Returns the client that opens an upstream watch for a watch of this session.
    pub(crate) fn select_watch_client(&self) -> &Client {
        let (routing, admission) = (&self.get_state().routing, &self.get_state().admission);
        let max_watch_count = u64::from(routing.gateway.load_limit.load(Relaxed));
        if !self.is_node() && admission.get_watch_count() < max_watch_count {
            return &routing.gateway.client;
        }
        &routing.peers
    }
}

#[cfg(test)]
mod tests {
    use logkv_runtime::testing::TestNetwork;

    use super::*;

    fn create_urls(node_count: usize) -> Vec<String> {
        (0..node_count).map(|index| format!("http://node:{}", 1000 + index)).collect()
    }

    #[test]
    fn gateways_have_no_gateway_and_most_nodes_keep_theirs_when_one_leaves() {
        let urls = create_urls(500);
        assert!(urls[..22].iter().all(|url| select_gateways(&urls, url).is_empty()));
        assert!(select_gateways(&urls, "http://unlisted:1").is_empty());
        let find_gateway =
            |urls: &[String], url: &str| urls[select_gateways(urls, url)[0] as usize].clone();
        let has_moved = |url: &&String| find_gateway(&urls, url) != find_gateway(&urls[1..], url);
        assert!((1..60).contains(&urls[23..].iter().filter(has_moved).count()));
    }

    #[tokio::test(start_paused = true)]
    async fn reads_bypass_the_gateway_while_their_rate_stays_above_the_limit() {
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let node_urls = create_urls(100);
        let config = ClientConfig::new(vec![node_urls[99].clone()], String::new());
        let gateway = Gateway::new(&environment, &config, "token").unwrap();
        let routes = vec![v1::Route::default(); 50];
        let topology = v1::Topology { version: 1, node_urls, routes, is_stale: false };
        gateway.update_topology(&topology, false);
        assert!(!gateway.admit_reads(1, Instant::default()), "a small cluster has no gateways");
        gateway.update_topology(&topology, true);
        let admit_reads = |read_count, time_s| {
            gateway.admit_reads(read_count, Instant::from_origin(Duration::from_secs(time_s)))
        };
        assert!(admit_reads(700, 0) && (1..20).all(|time_s| admit_reads(100, time_s)));
        assert!((20..40).all(|time_s| !admit_reads(1000, time_s)));
        assert!(!admit_reads(1, 45) && admit_reads(1, 48));
    }
}
