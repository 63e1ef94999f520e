//! An immutable map from tenant hashes to nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use logkv_protocol::{TenantHash, v1};

use super::{FailedNodes, Node};
use crate::transport::Endpoint;

pub(crate) struct RoutingTable {
    /// `None` until a topology is loaded.
    pub version: Option<u64>,
    /// The seeds, then the other advertised nodes.
    pub nodes: Vec<Arc<Node>>,
    /// Invariant: `1 <= seed_count <= nodes.len()`.
    seed_count: usize,
    /// The indexes into `nodes` of the nodes that the topology lists.
    listed_indexes: BTreeSet<usize>,
    /// Those of the seeds that only an earlier topology listed. Such a node may answer probes although it
    /// reaches no sequencer.
    departed_indexes: BTreeSet<usize>,
    /// Invariant: sorted by `first_hash`.
    routes: Vec<Route>,
}

struct Route {
    first_hash: u64,
    /// Indexes into `nodes`, in the order of preference: the replicas in the client's zone that are not
    /// slow, all that are not slow, and the slow ones.
    groups: [Vec<usize>; 3],
}

impl RoutingTable {
    pub fn new(seeds: Vec<Endpoint>) -> Self {
        let nodes: Vec<_> = seeds.into_iter().map(|seed| Arc::new(Node::new(seed, true))).collect();
        Self {
            version: None,
            seed_count: nodes.len(),
            nodes,
            listed_indexes: BTreeSet::new(),
            departed_indexes: BTreeSet::new(),
            routes: Vec::new(),
        }
    }

    /// Returns the index of the first available node that has not `failed`, among the replicas of
    /// `hash`, then the seeds, then the rest. Each group starts at a position that depends only on
    /// `hash`, so a tenant stays on one node's cache. If all have failed, returns the one that did so
    /// first. A seed that has left the topology follows those, and an isolated one is the last choice.
    /// With no available node, returns one that queues the request.
    pub fn select_index(&self, hash: Option<TenantHash>, failed: &FailedNodes) -> usize {
        let offset = hash.map_or(0, |hash| hash.0 as usize);
        let candidates = hash
            .into_iter()
            .flat_map(|hash| self.order_replicas(hash))
            .chain(rotate_range(0..self.seed_count, offset))
            .chain(rotate_range(self.seed_count..self.nodes.len(), offset));
        let mut best = None;
        for index in candidates.filter(|&index| self.nodes[index].is_available()) {
            let (node, has_departed) = (&self.nodes[index], self.departed_indexes.contains(&index));
            let rank = (node.is_isolated(), has_departed, failed.get_rank(node));
            if rank == (false, false, None) {
                return index;
            }
            if best.is_none_or(|(best_rank, _)| rank < best_rank) {
                best = Some((rank, index));
            }
        }
        best.map_or(offset % self.seed_count, |(_, index)| index)
    }

    /// Like [`Self::select_index`], but returns only replicas. If none is available, returns one that
    /// queues the request.
    pub fn select_replica(&self, hash: TenantHash, failed: &FailedNodes) -> Option<usize> {
        let get_rank = |index: &usize| {
            let node = &*self.nodes[*index];
            (!node.is_available(), failed.get_rank(node))
        };
        self.order_replicas(hash).min_by_key(get_rank)
    }

    /// Yields the available replicas of `hash` in the first group that has one.
    pub fn list_preferred_replicas(&self, hash: TenantHash) -> impl Iterator<Item = usize> {
        let is_available = |index: &usize| self.nodes[*index].is_available();
        let mut groups = self.find_route(hash).into_iter().flat_map(|(route, _)| &route.groups);
        let group = groups.find(|group| group.iter().any(is_available));
        group.into_iter().flatten().copied().filter(is_available)
    }

    /// Returns whether `node` is a slow replica of `hash`.
    pub fn is_slow_replica(&self, hash: TenantHash, node: &Node) -> bool {
        self.find_route(hash).is_some_and(|(Route { groups: [.., slow], .. }, _)| {
            slow.iter().any(|index| std::ptr::eq(node, &*self.nodes[*index]))
        })
    }

    /// Returns `None` unless `endpoint` is a seed, and else whether any other node is available whose
    /// address is not `excluded`.
    pub fn find_alternative(
        &self,
        endpoint: &Endpoint,
        excluded: &BTreeSet<String>,
    ) -> Option<bool> {
        let is_same = |node: &Arc<Node>| node.endpoint.address == endpoint.address;
        let is_seed = self.nodes[..self.seed_count].iter().any(is_same);
        let mut others = self.nodes.iter().filter(|node| node.is_available() && !is_same(node));
        is_seed.then(|| others.any(|node| !excluded.contains(&node.endpoint.address)))
    }

    /// Returns the first available seed that the topology lists.
    pub fn find_listed_seed(&self) -> Option<&Arc<Node>> {
        let mut seeds =
            self.listed_indexes.range(..self.seed_count).map(|&index| &self.nodes[index]);
        seeds.find(|seed| seed.is_available())
    }

    /// Returns the route of `hash`, and the last hash of its shard.
    fn find_route(&self, hash: TenantHash) -> Option<(&Route, u64)> {
        let end = self.routes.partition_point(|route| route.first_hash <= hash.0);
        let last_hash = self.routes.get(end).map_or(u64::MAX, |next| next.first_hash - 1);
        Some((self.routes[..end].last()?, last_hash))
    }

    /// Yields the replicas of `hash`, group by group. Each group divides the shard into contiguous parts and
    /// starts at that of `hash`. A replica then reads, and keeps cached, only some of the shard's files.
    fn order_replicas(&self, hash: TenantHash) -> impl Iterator<Item = usize> {
        self.find_route(hash).into_iter().flat_map(move |(route, last_hash)| {
            route.groups.iter().filter(|group| !group.is_empty()).flat_map(move |group| {
                let part_length = (last_hash - route.first_hash) / group.len() as u64;
                let part = (hash.0 - route.first_hash) / part_length.saturating_add(1);
                rotate_range(0..group.len(), part as usize).map(|position| group[position])
            })
        })
    }

    /// Returns the table for `topology` and a client in `zone`. It shares the nodes that remain; the
    /// others are retired.
    pub fn apply_topology(&self, topology: v1::Topology, zone: &str) -> Self {
        let (seeds, advertised) = self.nodes.split_at(self.seed_count);
        let get_url = |node: &Arc<Node>| node.endpoint.to_string();
        let mut previous: BTreeMap<_, _> = advertised.iter().map(|n| (get_url(n), n)).collect();
        let mut indexes: BTreeMap<_, _> = seeds.iter().map(get_url).zip(0..).collect();
        // The token is not sent in plain text if the configuration asks for TLS.
        let requires_tls = seeds.iter().any(|seed| seed.endpoint.uses_tls());
        let mut nodes = seeds.to_vec();
        let mut add_node = |url: &String| {
            let endpoint = Endpoint::parse(url).ok().filter(|e| e.uses_tls() || !requires_tls)?;
            Some(*indexes.entry(endpoint.to_string()).or_insert_with_key(|url| {
                let node = previous.remove(url).cloned();
                nodes.push(node.unwrap_or_else(|| Arc::new(Node::new(endpoint, false))));
                nodes.len() - 1
            }))
        };
        let node_indexes: Vec<Option<usize>> =
            topology.node_urls.iter().map(&mut add_node).collect();
        let is_local = |index: &&u32| {
            !zone.is_empty()
                && topology.nodes.get(**index as usize).is_some_and(|node| node.zone == zone)
        };
        let convert_index = |index: &u32| *node_indexes.get(*index as usize)?;
        let convert_route = |v1::Route { first_hash, node_indexes, slow_node_indexes }| Route {
            first_hash,
            groups: [
                node_indexes.iter().filter(is_local).filter_map(convert_index).collect(),
                node_indexes.iter().filter_map(convert_index).collect(),
                slow_node_indexes.iter().filter_map(convert_index).collect(),
            ],
        };
        let mut routes: Vec<_> = topology.routes.into_iter().map(convert_route).collect();
        routes.sort_by_key(|route| route.first_hash);
        previous.values().for_each(|node| node.mark_retired());
        let listed_indexes: BTreeSet<_> = node_indexes.into_iter().flatten().collect();
        let earlier_seeds =
            self.listed_indexes.range(..self.seed_count).chain(&self.departed_indexes);
        let departed_indexes =
            earlier_seeds.filter(|index| !listed_indexes.contains(index)).copied().collect();
        let (version, seed_count) = (Some(topology.version), self.seed_count);
        Self { version, nodes, seed_count, listed_indexes, departed_indexes, routes }
    }

    /// Tells the nodes of this table and of `previous` how the topology lists them.
    pub fn update_listed_nodes(&self, previous: &Self) {
        let slow_indexes: BTreeSet<_> =
            self.routes.iter().flat_map(|Route { groups: [.., slow], .. }| slow).collect();
        for (index, node) in self.nodes.iter().enumerate() {
            node.set_listed(self.listed_indexes.contains(&index));
            node.set_slow(slow_indexes.contains(&index));
        }
        previous
            .nodes
            .iter()
            .filter(|node| node.is_retired())
            .for_each(|node| node.set_listed(false));
    }
}

/// Yields all of `range`, starting `offset` positions into it and wrapping around.
fn rotate_range(range: Range<usize>, offset: usize) -> impl Iterator<Item = usize> {
    let Range { start, end } = range;
    (0..end - start).map(move |step| start + offset.wrapping_add(step) % (end - start))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_table(seed: &str, node_urls: &[&str], node_indexes: Vec<u32>) -> RoutingTable {
        RoutingTable::new(vec![Endpoint::parse(seed).unwrap()]).apply_topology(
            v1::Topology {
                version: 1,
                node_urls: node_urls.iter().map(|url| url.to_string()).collect(),
                routes: vec![v1::Route { node_indexes, ..Default::default() }],
                ..Default::default()
            },
            "",
        )
    }

    fn select_address(table: &RoutingTable) -> &str {
        &table.nodes[table.select_index(Some(TenantHash(1)), FailedNodes::NONE)].endpoint.address
    }

    #[test]
    fn selection_matches_the_scenarios_of_all_clients() {
        for line in include_str!("../../../../tests/fixtures/replica-selection.txt")
            .lines()
            .filter(|line| !line.starts_with('#'))
        {
            let [tenant, zone, node_zones, expected] =
                line.split_whitespace().collect::<Vec<_>>()[..]
            else {
                panic!("line {line:?} does not have 4 fields");
            };
            let node_urls: Vec<_> =
                (0..node_zones.len()).map(|index| format!("http://node{index}:1")).collect();
            let nodes =
                node_urls.iter().zip(node_zones.chars()).map(|(url, zone)| v1::TopologyNode {
                    url: url.clone(),
                    zone: zone.to_lowercase().to_string().replace('-', ""),
                });
            let (slow_indexes, indexes): (Vec<_>, Vec<_>) = (0..node_zones.len() as u32)
                .partition(|index| node_zones.as_bytes()[*index as usize].is_ascii_uppercase());
            let routes = [0, 1 << 63].map(|first_hash| v1::Route {
                first_hash,
                node_indexes: indexes.clone(),
                slow_node_indexes: slow_indexes.clone(),
            });
            let topology = v1::Topology {
                nodes: nodes.collect(),
                node_urls,
                routes: routes.into(),
                ..Default::default()
            };
            let table = create_table("http://seed:1", &[], vec![])
                .apply_topology(topology, zone.trim_matches('-'));
            let hash = TenantHash(xxhash_rust::xxh3::xxh3_64(tenant.as_bytes()));
            for index in expected.chars() {
                let selected = table.select_index(Some(hash), FailedNodes::NONE);
                // A node that forwards calls this instead.
                assert_eq!(table.select_replica(hash, FailedNodes::NONE), Some(selected), "{line}");
                let node = &table.nodes[selected];
                assert_eq!(node.endpoint.address, format!("node{index}:1"), "{line}");
                node.set_available(false);
            }
        }
    }

    #[test]
    fn replicas_precede_seeds_and_seeds_precede_other_nodes() {
        let table = create_table(
            "http://seed:1",
            &["http://other:1", "http://a:1", "http://b:1"],
            vec![1, 2],
        );
        for expected in ["a:1", "b:1", "seed:1", "other:1", "seed:1"] {
            assert_eq!(select_address(&table), expected);
            table.nodes[table.select_index(Some(TenantHash(1)), FailedNodes::NONE)]
                .set_available(false);
        }
    }

    #[test]
    fn restricted_selection_never_leaves_the_replicas() {
        let table = create_table("http://seed:1", &["http://a:1", "http://b:1"], vec![0, 1]);
        for expected in ["a:1", "b:1", "a:1"] {
            let node =
                &table.nodes[table.select_replica(TenantHash(1), FailedNodes::NONE).unwrap()];
            assert_eq!(node.endpoint.address, expected);
            node.set_available(false);
        }
    }

    #[test]
    fn seed_that_has_left_the_topology_is_not_asked_for_it() {
        let seeds = ["http://a:1", "http://b:1"].map(|url| Endpoint::parse(url).unwrap());
        let node_urls = vec!["http://other:1".into(), "http://b:1".into()];
        let topology = v1::Topology { node_urls, ..Default::default() };
        let table = RoutingTable::new(seeds.into()).apply_topology(topology, "");
        assert_eq!(table.find_listed_seed().unwrap().endpoint.address, "b:1");
    }

    #[test]
    fn retry_goes_to_a_seed_that_has_left_the_topology_only_if_no_other_node_is_available() {
        let mut table = create_table("http://seed:1", &["http://seed:1", "http://a:1"], vec![0, 1]);
        for _ in 0..2 {
            let node_urls = vec!["http://a:1".into()];
            table = table.apply_topology(v1::Topology { node_urls, ..Default::default() }, "");
            assert_eq!(
                table.select_index(Some(TenantHash(1)), &FailedNodes::from_node(&table.nodes[1])),
                1
            );
        }
        table.nodes[1].set_available(false);
        assert_eq!(select_address(&table), "seed:1");
    }

    #[test]
    fn call_tries_every_node_before_it_repeats_one() {
        let table = create_table("http://seed:1", &["http://a:1", "http://b:1"], vec![0, 1]);
        let mut failed = FailedNodes::default();
        for expected in ["a:1", "b:1", "seed:1"].repeat(2) {
            let node = &table.nodes[table.select_index(Some(TenantHash(1)), &failed)];
            assert_eq!(node.endpoint.address, expected);
            failed.record_failure(node);
        }
    }

    #[test]
    fn malformed_routes_and_plain_text_urls_behind_tls_are_ignored() {
        let table = create_table("https://seed:1", &["http://a:1", "not a URL"], vec![0, 1, 7]);
        assert_eq!(table.nodes.len(), 1);
        assert_eq!(select_address(&table), "seed:1");
    }
}
