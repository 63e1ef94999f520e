//! The nodes that the cluster has or expects, and those that it has lost. It does no I/O.
//!
//! An absent node stays in the roster until it returns, or a new process succeeds it. Standbys keep a copy,
//! so a successor knows the shards of the nodes that failed together with the sequencer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_log::shard::{NodeId, ShardId};
use logkv_log::wire::NodeReport;
use logkv_protocol::Timestamp;
use logkv_protocol::v1::NodeLoss;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// How long a loss is reported after it happened, or after its recovery.
const LOSS_RETENTION: Duration = Duration::from_secs(3600);
/// How long an absent node is remembered.
pub const ABSENCE_RETENTION: Duration = Duration::from_secs(24 * 3600);
const MAX_NAMED_NODES: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub nodes: BTreeMap<NodeId, RosterNode>,
    /// The last loss of each URL.
    pub losses: BTreeMap<String, NodeLoss>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RosterNode {
    pub url: String,
    pub zone: String,
    /// Those of its staying replicas, in ascending order.
    pub shards: Vec<ShardId>,
    pub absence: Option<Absence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Absence {
    pub cause: AbsenceCause,
    pub start_time: Timestamp,
    /// When a node last joined its zone while that had none.
    pub zone_return_time: Option<Timestamp>,
    was_reported: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AbsenceCause {
    /// It announced its exit.
    Stopped,
    /// Its connection closed, or it has not connected to a new sequencer.
    Disconnected,
    /// Its connection timed out.
    Silent,
    /// It left while no sequencer ran. Only a process with its URL succeeds it.
    Unknown,
}

/// The part of a [`Roster`] that outlasts a restart of every sequencer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredRoster {
    /// The nodes that are not lost.
    pub urls: BTreeSet<String>,
    pub losses: BTreeMap<String, NodeLoss>,
}

/// A process that the roster has not seen before.
pub struct NewNode<'a> {
    pub id: NodeId,
    pub url: &'a str,
    pub report: &'a NodeReport,
    pub is_drained: bool,
}

impl Absence {
    pub fn new(cause: AbsenceCause, start_time: Timestamp) -> Self {
        Self { cause, start_time, zone_return_time: None, was_reported: false }
    }
}

impl RosterNode {
    /// Returns the node's loss, once, if it has left unannounced.
    fn take_loss(&mut self) -> Option<(String, NodeLoss)> {
        let absence = self.absence.as_mut()?;
        let is_lost = matches!(absence.cause, AbsenceCause::Disconnected | AbsenceCause::Silent);
        (is_lost && !std::mem::replace(&mut absence.was_reported, true)).then(|| {
            let (url, loss_time_us) = (self.url.clone(), absence.start_time.0);
            tracing::warn!(url, "lost a compute node");
            (
                url.clone(),
                NodeLoss { url, loss_time_us, zone: self.zone.clone(), ..NodeLoss::default() },
            )
        })
    }
}

impl Roster {
    pub fn list_present_urls(&self) -> BTreeSet<String> {
        let nodes = self.nodes.values().filter(|node| node.absence.is_none());
        nodes.map(|node| node.url.clone()).collect()
    }

    /// Records that the absent process `id` has connected again.
    pub fn record_return(&mut self, id: NodeId, now: Timestamp) {
        let RosterNode { url, zone, absence, .. } = self.nodes[&id].clone();
        if absence.is_some_and(|absence| absence.was_reported) {
            self.record_zone_return(&zone, now);
            self.record_recovery(&url, &url, now);
        }
        self.nodes.entry(id).and_modify(|node| node.absence = None);
    }

    fn record_zone_return(&mut self, zone: &str, now: Timestamp) {
        let is_present = |node: &RosterNode| node.zone == zone && node.absence.is_none();
        if !zone.is_empty() && !self.nodes.values().any(is_present) {
            let nodes = self.nodes.values_mut().filter(|node| node.zone == zone);
            nodes.flat_map(|node| &mut node.absence).for_each(|it| it.zone_return_time = Some(now));
        }
    }

    fn record_recovery(&mut self, url: &str, new_url: &str, now: Timestamp) {
        if let Some(loss) = self.losses.get_mut(url)
            && (loss.recovery_time_us.is_none() || url == new_url)
        {
            loss.recovery_time_us.get_or_insert(now.0);
            loss.replacement_url = (url != new_url).then(|| new_url.to_owned());
        }
    }

    /// Adds `new_nodes`, and returns the successor of each absent node that it has removed.
    pub fn add_nodes(&mut self, new_nodes: &[NewNode], now: Timestamp) -> BTreeMap<NodeId, NodeId> {
        for NewNode { id, url, report, .. } in new_nodes {
            self.record_zone_return(&report.zone, now);
            self.record_recovery(url, url, now);
            let (url, zone) = (url.to_string(), report.zone.clone());
            self.nodes.insert(*id, RosterNode { url, zone, ..RosterNode::default() });
        }
        self.remove_predecessors(new_nodes, now)
    }

    fn remove_predecessors(
        &mut self,
        new_nodes: &[NewNode],
        now: Timestamp,
    ) -> BTreeMap<NodeId, NodeId> {
        let successors = self.find_successors(new_nodes);
        for (id, successor) in &successors {
            let mut node = self.nodes.remove(id).expect("a predecessor is in the roster");
            self.losses.extend(node.take_loss());
            self.record_recovery(&node.url, &self.nodes[successor].url.clone(), now);
        }
        successors
    }

    /// Matches absent nodes with present ones by their URLs, and then with new ones by the shards on their
    /// disks, and by their zones.
    fn find_successors(&self, new_nodes: &[NewNode]) -> BTreeMap<NodeId, NodeId> {
        let (mut absent, present): (Vec<_>, Vec<_>) =
            self.nodes.iter().partition(|(_, node)| node.absence.is_some());
        let (mut successors, mut ids_by_url) = (BTreeMap::new(), BTreeMap::<&str, Vec<_>>::new());
        for (id, node) in present.iter().filter(|_| !absent.is_empty()) {
            ids_by_url.entry(&node.url).or_default().push(**id);
        }
        absent.retain(|(id, node)| {
            let Some(ids) = ids_by_url.get_mut(node.url.as_str()) else { return true };
            successors.insert(**id, ids[0]);
            ids.push(**id);
            false
        });
        // The connection of a restarted node's earlier process may not have timed out yet.
        let has_new_url =
            |node: &&NewNode| ids_by_url.get(node.url).is_some_and(|ids| ids.len() == 1);
        let mut new_nodes: Vec<_> = new_nodes.iter().filter(has_new_url).collect();
        new_nodes.sort_by_key(|node| node.report.cached_bytes.is_empty());
        for NewNode { id, report, .. } in new_nodes.into_iter().filter(|node| !node.is_drained) {
            let ranks = absent.iter().enumerate().filter_map(|(index, (_, node))| {
                let absence =
                    node.absence.filter(|absence| absence.cause != AbsenceCause::Unknown)?;
                let cached_bytes: u64 =
                    node.shards.iter().filter_map(|shard| report.cached_bytes.get(shard)).sum();
                let rank = (cached_bytes, !node.shards.is_empty(), absence.start_time, index);
                (node.zone == report.zone).then_some(rank)
            });
            if let Some((.., index)) = ranks.max() {
                successors.insert(*absent.swap_remove(index).0, *id);
            }
        }
        successors
    }

    /// Reports the nodes that have left unannounced, except those that an operator has drained.
    pub fn update_losses(&mut self, is_drained: impl Fn(&str) -> bool, now: Timestamp) {
        self.losses.extend(self.nodes.values_mut().filter_map(RosterNode::take_loss));
        self.losses.retain(|url, loss| match loss.recovery_time_us {
            Some(time) => now - Timestamp(time) < LOSS_RETENTION,
            None => now - Timestamp(loss.loss_time_us) < LOSS_RETENTION && !is_drained(url),
        });
        self.nodes.retain(|_, node| {
            node.absence.is_none_or(|absence| now - absence.start_time < ABSENCE_RETENTION)
        });
    }

    fn iterate_lost_urls(&self) -> impl Iterator<Item = &str> {
        let open_losses = self.losses.values().filter(|loss| loss.recovery_time_us.is_none());
        open_losses.map(|loss| loss.url.as_str())
    }

    /// Yields the nodes that are connected or may return.
    pub fn iterate_expected_urls(&self) -> impl Iterator<Item = &str> {
        let is_unknown = |absence: Absence| absence.cause == AbsenceCause::Unknown;
        let nodes = self.nodes.values().filter(move |node| !node.absence.is_some_and(is_unknown));
        nodes.map(|node| node.url.as_str())
    }

    pub fn describe_problem(&self) -> Option<String> {
        let urls: Vec<_> = self.iterate_lost_urls().collect();
        let names = urls[..urls.len().min(MAX_NAMED_NODES)].join(", ");
        match urls.len() {
            0 => None,
            1 => Some(format!("compute node {names} is lost")),
            count => Some(format!("{count} compute nodes are lost, including {names}")),
        }
    }

    pub fn create_stored_copy(&self) -> StoredRoster {
        let mut urls: BTreeSet<_> = self.nodes.values().map(|node| node.url.clone()).collect();
        self.iterate_lost_urls().for_each(|url| _ = urls.remove(url));
        StoredRoster { urls, losses: self.losses.clone() }
    }

    /// Adds the absent nodes of `stored`, as if that had preceded the nodes that have joined so far.
    pub fn merge_stored_copy(&mut self, stored: StoredRoster, now: Timestamp) {
        let nodes = self.nodes.iter();
        let nodes = nodes.filter(|(_, it)| it.absence.is_none() && !stored.urls.contains(&it.url));
        let reports: Vec<_> = nodes
            .map(|(id, node)| {
                (*id, node.url.clone(), NodeReport { zone: node.zone.clone(), ..<_>::default() })
            })
            .collect();
        let open_losses = stored.losses.values().filter(|loss| loss.recovery_time_us.is_none());
        let lost_nodes = open_losses.map(|loss| {
            let absence = Absence::new(AbsenceCause::Disconnected, Timestamp(loss.loss_time_us));
            (loss.url.clone(), loss.zone.clone(), Absence { was_reported: true, ..absence })
        });
        let other_nodes = (stored.urls.into_iter())
            .map(|url| (url, String::new(), Absence::new(AbsenceCause::Unknown, now)));
        for (url, zone, absence) in other_nodes.chain(lost_nodes) {
            let id = NodeId(xxh3_64(url.as_bytes()));
            self.nodes.insert(id, RosterNode { url, zone, shards: vec![], absence: Some(absence) });
        }
        self.losses = stored.losses.into_iter().chain(std::mem::take(&mut self.losses)).collect();
        let new_nodes = reports.iter().map(|(id, url, report)| NewNode {
            id: *id,
            url,
            report,
            is_drained: false,
        });
        self.remove_predecessors(&new_nodes.collect::<Vec<_>>(), now);
    }
}
