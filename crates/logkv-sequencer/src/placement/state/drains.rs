//! The progress of the drains that the settings list.

use std::collections::{BTreeMap, BTreeSet};

use logkv_protocol::v1::NodeDrain;
use logkv_runtime::Instant;

use crate::placement::plan::{Facts, Plan, Replica, Role};
use crate::roster::{ABSENCE_RETENTION, Roster};

struct Drain {
    status: NodeDrain,
    /// When its node was last present in a plan, or else that of the first plan. `None` before that.
    presence_instant: Option<Instant>,
    /// Whether the facts of a plan have included it.
    is_collected: bool,
}

/// By URL.
#[derive(Default)]
pub struct Drains(BTreeMap<String, Drain>);

impl Drains {
    pub fn contains_url(&self, url: &str) -> bool {
        self.0.contains_key(url)
    }

    pub fn get_status(&self, url: &str) -> Option<&NodeDrain> {
        self.0.get(url).map(|drain| &drain.status)
    }

    pub fn iterate_statuses(&self) -> impl Iterator<Item = &NodeDrain> {
        self.0.values().map(|drain| &drain.status)
    }

    /// Returns the URLs whose drain has been cancelled.
    pub(super) fn set_urls(&mut self, urls: &BTreeSet<String>) -> Vec<String> {
        for url in urls {
            self.0.entry(url.clone()).or_insert_with(|| Drain {
                status: NodeDrain { url: url.clone(), ..NodeDrain::default() },
                presence_instant: None,
                is_collected: false,
            });
        }
        self.0.extract_if(.., |url, _| !urls.contains(url)).map(|(url, _)| url).collect()
    }

    /// Records that the next plan includes every drain, and returns whether one is new.
    pub(super) fn record_collection(&mut self) -> bool {
        self.0.values_mut().for_each(|drain| drain.is_collected = true);
        self.0.values().any(|drain| drain.presence_instant.is_none())
    }

    /// Returns a drain whose node has been gone for so long that its URL may be given to another.
    pub fn find_expired(&self, now: Instant) -> Option<String> {
        let is_expired = |instant| now - instant > ABSENCE_RETENTION;
        let mut drains = self.0.values();
        drains
            .find(|it| it.presence_instant.is_some_and(is_expired))
            .map(|it| it.status.url.clone())
    }

    pub(super) fn apply_plan(&mut self, facts: &Facts, plan: &Plan, roster: &Roster, now: Instant) {
        if self.0.is_empty() {
            return;
        }
        let describer = Describer { facts, plan, roster };
        let mut held_shards = BTreeMap::<&str, Vec<usize>>::new();
        for node in (0..facts.nodes.len()).filter(|node| facts.nodes[*node].is_drained) {
            held_shards.entry(describer.get_url(node)).or_default();
        }
        for (shard, replicas) in plan.replicas.iter().enumerate() {
            for replica in replicas.iter().filter(|replica| facts.nodes[replica.node].is_drained) {
                held_shards.entry(describer.get_url(replica.node)).or_default().push(shard);
            }
        }
        // A node that stops during its drain holds nothing any more, but its replacements still load.
        let unreplaced_shards = describer.list_unreplaced_shards();
        for (url, drain) in self.0.iter_mut().filter(|(_, drain)| drain.is_collected) {
            let held = held_shards.get(url.as_str());
            if held.is_some() || drain.presence_instant.is_none() {
                drain.presence_instant = Some(now);
            }
            let held = held.map_or(&[][..], Vec::as_slice);
            let is_unattributed = held.is_empty() && !drain.status.is_complete;
            let shards = if is_unattributed { &unreplaced_shards } else { held };
            drain.status = NodeDrain {
                url: url.clone(),
                is_complete: shards.is_empty(),
                shard_count: shards.len() as u64,
                remaining_bytes: shards.iter().map(|it| describer.sum_missing_bytes(*it)).sum(),
                obstacle: shards.iter().find_map(|shard| describer.find_obstacle(*shard)),
            };
        }
    }
}

struct Describer<'a> {
    facts: &'a Facts,
    plan: &'a Plan,
    roster: &'a Roster,
}

impl<'a> Describer<'a> {
    fn get_url(&self, node: usize) -> &'a str {
        self.roster.nodes.get(&self.facts.nodes[node].id).map_or("", |node| &node.url)
    }

    /// Returns the shards that have too few warm replicas because a new one is loading, or has no node.
    fn list_unreplaced_shards(&self) -> Vec<usize> {
        let is_unreplaced = |shard: &usize| {
            let (facts, replicas) = (&self.facts.shards[*shard], &self.plan.replicas[*shard]);
            let warm_count = replicas.iter().filter(|it| facts.get_copy(it.node).is_warm).count();
            warm_count < self.facts.replica_count
                && (replicas.len() < self.facts.replica_count
                    || replicas.iter().any(|replica| replica.role == Role::Incoming))
        };
        (0..self.facts.shards.len()).filter(is_unreplaced).collect()
    }

    fn iterate_staying(&self, shard: usize) -> impl Iterator<Item = Replica> {
        self.plan.replicas[shard].iter().copied().filter(|replica| replica.role.is_staying())
    }

    fn sum_missing_bytes(&self, shard: usize) -> u64 {
        let (nodes, facts) = (&self.facts.nodes, &self.facts.shards[shard]);
        let get_bytes = |Replica { node, role }: Replica| match role {
            _ if nodes[node].is_drained => facts.size_bytes,
            Role::Established if !nodes[node].is_present() => 0,
            _ => facts.get_missing_bytes(node),
        };
        self.iterate_staying(shard).map(get_bytes).sum()
    }

    /// Returns why the shard's replacement makes no progress.
    fn find_obstacle(&self, shard: usize) -> Option<String> {
        let (facts, id) = (self.facts, self.facts.shards[shard].id);
        let nodes = self.iterate_staying(shard).filter(|it| !facts.nodes[it.node].is_drained);
        if nodes.count() < facts.replica_count {
            let count = facts.nodes.iter().filter(|node| node.accepts_replicas()).count();
            return Some(match count < facts.replica_count {
                true => format!(
                    "only {count} other nodes accept replicas, and --replicas is {}; add a node",
                    facts.replica_count
                ),
                false => format!(
                    "no other node's --cache-size has space for the {} bytes of shard {id}; add a \
                     node",
                    facts.shards[shard].size_bytes
                ),
            });
        }
        self.iterate_staying(shard).find_map(|Replica { node: index, role }| {
            let (node, url) = (&facts.nodes[index], self.get_url(index));
            if role == Role::Incoming && !node.is_present() {
                Some(format!("shard {id} waits for the absent node {url}"))
            } else {
                (node.lacks_bucket && !facts.shards[shard].get_copy(index).is_warm)
                    .then(|| format!("shard {id} waits for {url}, which cannot reach the bucket"))
            }
        })
    }
}
