//! The nodes and standbys that are connected, and the view of them that nodes are sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use logkv_log::format::Epoch;
use logkv_log::shard::{NodeId, ShardId, ShardState};
use logkv_log::state::{ControlRecord, ControlState};
use logkv_log::wire::{
    ClusterView, Frame, NodeLocation, NodeReport, Sender, SequencerMessage, ShardRoute, ViewChange,
};
use logkv_protocol::Timestamp;
use logkv_runtime::Instant;

use super::assignment::{Placement, Reports};
use super::churn::Churn;
use super::node_loss::{LossGrace, NodeCounts};
use crate::config::SequencerConfig;
use crate::process::Process;

/// A killed node is usually restarted within this time. Loading its shards meanwhile would slow the
/// other nodes just when they have taken over its requests.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(5);
/// The same for a node that times out, as in a pause or a partition, while the cluster is busy. If it
/// returns, its shards would otherwise be loaded twice.
const SILENT_REPLACEMENT_DELAY: Duration = Duration::from_secs(15);
/// Nodes that serve fewer reads on average can load shards without delaying them.
const BUSY_READS_PER_S: u64 = 10_000;

struct Member {
    /// Empty for an observer.
    url: String,
    /// Distinguishes a node's connection from the one that it replaced.
    connection_id: u64,
    sender: Sender<SequencerMessage>,
}

pub struct Cluster {
    view: Arc<ClusterView>,
    first_epoch: Epoch,
    reports: Reports,
    has_served_nodes: bool,
    /// The nodes that disconnect afterwards have moved to the successor, and still serve their shards.
    has_announced_handoff: bool,
    /// The committed control state.
    control: ControlState,
    config: SequencerConfig,
    members: BTreeMap<NodeId, Member>,
    draining: BTreeSet<NodeId>,
    /// The nodes that get no replica, because they held a shard that nobody could index.
    /// Invariant: they cannot use the bucket, and another node can.
    excluded: BTreeSet<NodeId>,
    /// The nodes that have started to drain since [`Self::take_roster_update`].
    drained_urls: BTreeSet<String>,
    /// Addresses and zones, by connection ID. A standby may also have an abandoned connection.
    standbys: BTreeMap<u64, (String, String)>,
    placement: Placement,
    /// The nodes of the last [`Self::rebalance_shards`].
    placed_nodes: Option<BTreeMap<NodeId, NodeLocation>>,
    /// The nodes that timed out since then. They may still hold their shards.
    silent_nodes: BTreeSet<NodeId>,
    loss_grace: LossGrace,
    churn: Churn,
    /// The nodes whose replacement is delayed, less those that have joined since.
    absent_node_count: usize,
    /// The delay for the node that was lost last.
    replacement_delay: Duration,
    /// When `absent_node_count` returns to 0. It is `None` until the first rebalance after a loss.
    replacement_deadline: Option<Instant>,
    connection_count: u64,
    slow_nodes: BTreeSet<NodeId>,
}

impl Cluster {
    pub fn new(process: &Process, epoch: Epoch, control: ControlState) -> Self {
        let mut cluster = Self {
            view: Arc::new(ClusterView { epoch, ..ClusterView::default() }),
            first_epoch: epoch,
            reports: Reports::new(),
            has_served_nodes: false,
            has_announced_handoff: false,
            control,
            config: process.config.clone(),
            members: BTreeMap::new(),
            draining: BTreeSet::new(),
            excluded: BTreeSet::new(),
            drained_urls: BTreeSet::new(),
            standbys: BTreeMap::new(),
            placement: Placement::default(),
            placed_nodes: None,
            silent_nodes: BTreeSet::new(),
            loss_grace: LossGrace::default(),
            churn: Churn::default(),
            // The fault that ended the previous epoch may still keep some nodes away.
            absent_node_count: process.roster.borrow().urls.len(),
            replacement_delay: REPLACEMENT_DELAY,
            replacement_deadline: None,
            connection_count: 0,
            slow_nodes: BTreeSet::new(),
        };
        cluster.publish_view();
        cluster
    }

    pub fn get_view(&self) -> &Arc<ClusterView> {
        &self.view
    }

    pub fn get_reports(&self) -> &Reports {
        &self.reports
    }

    pub fn has_served_nodes(&self) -> bool {
        self.has_served_nodes
    }

    pub fn list_warm_replicas(&self, shard: ShardId) -> Vec<NodeId> {
        self.placement.list_warm_replicas(shard, &self.reports)
    }

    /// Returns whether a node in `reports` may keep its replicas.
    pub(super) fn is_usable(&self, id: NodeId) -> bool {
        !self.draining.contains(&id) && !self.excluded.contains(&id)
    }

    /// Returns the zones of this sequencer and of its standbys, by address.
    pub fn list_sequencers(&self) -> BTreeMap<String, String> {
        let own = (self.config.address.clone(), self.config.zone.clone());
        self.standbys.values().cloned().chain([own]).collect()
    }

    /// Adds a standby, and returns the ID of its connection.
    pub fn add_standby(&mut self, address: String, zone: String) -> u64 {
        self.connection_count += 1;
        self.standbys.insert(self.connection_count, (address, zone));
        self.publish_view();
        self.connection_count
    }

    pub fn remove_standby(&mut self, connection_id: u64) {
        self.standbys.remove(&connection_id);
        self.publish_view();
    }

    /// Adds a node, sends it the view, and returns the ID of its connection.
    pub fn add_node(
        &mut self,
        id: NodeId,
        url: String,
        sender: Sender<SequencerMessage>,
        time: Timestamp,
    ) -> u64 {
        sender.send(&SequencerMessage::Welcome(self.view.clone(), time));
        self.connection_count += 1;
        self.members.insert(id, Member { url, connection_id: self.connection_count, sender });
        self.connection_count
    }

    /// Lowers [`ClusterView::first_epoch`] to that of a node.
    pub fn record_first_epoch(&mut self, epoch: Epoch) {
        if epoch < self.first_epoch {
            self.first_epoch = epoch;
            self.publish_view();
        }
    }

    /// Sets [`ClusterView::slow_nodes`], which the placement ignores.
    pub fn set_slow_nodes(&mut self, slow_nodes: BTreeSet<NodeId>) {
        if slow_nodes != self.slow_nodes {
            self.slow_nodes = slow_nodes;
            self.publish_view();
        }
    }

    /// Tells the nodes to connect to the successor.
    pub fn announce_handoff(&mut self) {
        self.has_announced_handoff = true;
        self.members.values().for_each(|member| member.sender.send(&SequencerMessage::Handoff));
    }

    /// Returns whether the node is a member through this connection.
    pub fn has_connection(&self, id: NodeId, connection_id: u64) -> bool {
        self.members.get(&id).is_some_and(|member| member.connection_id == connection_id)
    }

    /// Returns the URL of a node in `reports`, which the view lacks until the node is placed.
    pub fn get_member_url(&self, id: NodeId) -> &str {
        &self.members[&id].url
    }

    /// Removes a node whose connection closed or, with `is_silent`, timed out.
    pub fn remove_node(&mut self, id: NodeId, connection_id: u64, is_silent: bool) {
        if self.has_connection(id, connection_id) {
            self.members.remove(&id);
            let is_busy = self.is_busy();
            let has_reported = self.reports.remove(&id).is_some();
            if has_reported && is_silent {
                self.silent_nodes.insert(id);
            }
            if !self.draining.remove(&id) && has_reported && (is_busy || !is_silent) {
                self.absent_node_count += 1;
                self.replacement_delay =
                    if is_silent { SILENT_REPLACEMENT_DELAY } else { REPLACEMENT_DELAY };
            }
        }
    }

    fn is_busy(&self) -> bool {
        let shards = self.reports.values().flat_map(|report| report.shards.values());
        let reads_per_s: u64 = shards.map(|shard| shard.requests_per_s).sum();
        reads_per_s >= BUSY_READS_PER_S * self.reports.len() as u64
    }

    pub fn drain_node(&mut self, id: NodeId) {
        self.draining.extend(self.members.contains_key(&id).then_some(id));
        self.drained_urls.extend(self.members.get(&id).map(|member| member.url.clone()));
    }

    /// Returns the URLs of the nodes that serve, and of those that started to drain since the last call.
    pub(super) fn take_roster_update(&mut self) -> (BTreeSet<String>, BTreeSet<String>) {
        let nodes = self.reports.keys().filter(|id| !self.draining.contains(id));
        (
            nodes.map(|id| self.members[id].url.clone()).collect(),
            std::mem::take(&mut self.drained_urls),
        )
    }

    pub(super) fn count_underreplicated_shards(&self) -> usize {
        self.view
            .shards
            .iter()
            .filter(|route| route.serving.len() < self.config.replica_count)
            .count()
    }

    pub fn record_report(&mut self, id: NodeId, report: NodeReport) {
        if self.members.get(&id).is_some_and(|member| !member.url.is_empty()) {
            self.has_served_nodes = true;
            if self.reports.insert(id, report).is_none() {
                self.absent_node_count = self.absent_node_count.saturating_sub(1);
            }
        }
    }

    /// Tells the nodes what committed control records changed.
    pub fn apply_control_state(&mut self, control: &ControlState, records: &[&ControlRecord]) {
        let is_in_view = |record: &ControlRecord| {
            use ControlRecord::{AssignIndexer, ChangeSettings, CreateStore, SplitShard};
            matches!(
                record,
                CreateStore { .. }
                    | AssignIndexer(..)
                    | SplitShard(..)
                    | ChangeSettings(_)
                    | ControlRecord::RecordClock(_)
            )
        };
        if !records.iter().copied().any(is_in_view) {
            return;
        }
        let previous = std::mem::replace(&mut self.control, control.clone());
        for shard in control.shards.iter().filter(|_| self.placed_nodes.is_some()) {
            let parent = &previous.shards[previous.find_shard_index(shard.range.first)];
            if parent.id != shard.id {
                self.placement.inherit_replicas(parent.id, shard.id, &self.reports);
            }
        }
        self.publish_view();
    }

    /// Returns whether the placement must stay as it is for now.
    pub(super) fn should_wait_for_nodes(&mut self, now: Instant) -> bool {
        let placed_urls =
            self.placed_nodes.iter().flat_map(BTreeMap::values).map(|node| &node.url).collect();
        let current_urls = self.reports.keys().map(|id| &self.members[id].url).collect();
        let shards = self.control.shards.iter().filter(|_| self.placed_nodes.is_none());
        let indexers: BTreeSet<_> = shards.filter_map(|shard| shard.indexer).collect();
        let is_wave = self.churn.should_wait(&placed_urls, &current_urls, indexers.len(), now);
        self.silent_nodes.retain(|id| !self.reports.contains_key(id));
        let (placed, connected) = (placed_urls.len(), current_urls.len());
        let counts = NodeCounts { placed, connected, silent: self.silent_nodes.len() };
        if self.loss_grace.should_wait(counts, now) || is_wave {
            // New nodes then hold their reads, instead of forwarding them to nodes that are gone.
            self.publish_view();
            return true;
        }
        self.silent_nodes.clear();
        false
    }

    /// Adjusts the placement to the nodes that have reported, and publishes it.
    pub(super) fn rebalance_shards(&mut self, now: Instant) {
        if self.placed_nodes.is_none() && self.is_busy() {
            self.replacement_delay = SILENT_REPLACEMENT_DELAY;
        }
        let deadline = *self.replacement_deadline.get_or_insert(now + self.replacement_delay);
        if self.absent_node_count == 0 || now >= deadline {
            (self.absent_node_count, self.replacement_deadline) = (0, None);
        }
        self.placement.replace_nodes(&self.find_restarted_nodes());
        let shard_ids: Vec<_> = self.control.shards.iter().map(|shard| shard.id).collect();
        self.update_exclusions();
        let unusable = &self.draining | &self.excluded;
        self.placement.rebalance_shards(
            &shard_ids,
            &self.reports,
            &unusable,
            self.absent_node_count,
            &self.config,
        );
        self.placement.update_extra_replicas(&self.reports, &unusable, now);
        let holders: BTreeSet<_> =
            shard_ids.iter().flat_map(|id| self.placement.get_assigned(*id)).collect();
        let nodes = self.reports.keys();
        let nodes = nodes.filter(|id| !self.draining.contains(id) || holders.contains(id));
        let create_location = |id| NodeLocation {
            url: self.members[id].url.clone(),
            zone: self.reports[id].zone.clone(),
        };
        self.placed_nodes = Some(nodes.map(|id| (*id, create_location(id))).collect());
        self.publish_view();
    }

    pub(super) fn list_nodes_without_bucket(&self) -> BTreeSet<NodeId> {
        self.reports.iter().filter(|(_, report)| report.lacks_bucket).map(|(id, _)| *id).collect()
    }

    /// Excludes the replicas of each shard that has none with the bucket.
    fn update_exclusions(&mut self) {
        let failed = self.list_nodes_without_bucket();
        self.excluded.retain(|id| failed.contains(id));
        if self.reports.keys().all(|id| self.draining.contains(id) || failed.contains(id)) {
            self.excluded.clear();
        } else if !failed.is_empty() {
            let replicas = self.view.shards.iter().map(|route| &route.assigned);
            let stalled = replicas.filter(|nodes| nodes.iter().all(|id| failed.contains(id)));
            self.excluded.extend(stalled.flatten());
        }
    }

    /// Maps each lost node to the new one at its URL, which may have its disk cache.
    fn find_restarted_nodes(&self) -> BTreeMap<NodeId, NodeId> {
        let Some(placed) = &self.placed_nodes else { return BTreeMap::new() };
        let new_nodes = self.reports.keys().filter(|id| !placed.contains_key(id));
        let mut new_nodes: BTreeMap<_, _> =
            new_nodes.map(|id| (&self.members[id].url, *id)).collect();
        let lost_nodes = placed.iter().filter(|(id, _)| !self.reports.contains_key(id));
        lost_nodes.filter_map(|(id, node)| Some((*id, new_nodes.remove(&node.url)?))).collect()
    }

    fn publish_view(&mut self) {
        let is_present =
            |id: &NodeId| self.reports.contains_key(id) || self.silent_nodes.contains(id);
        let create_route = |shard: &ShardState| ShardRoute {
            id: shard.id,
            range: shard.range,
            serving: self
                .placement
                .get_serving(shard.id, &self.reports)
                .into_iter()
                .filter(is_present)
                .collect(),
            assigned: self.placement.get_assigned(shard.id),
            indexer: shard.indexer.map(|node| (node, shard.generation)),
        };
        let addresses = [&self.config.address]
            .into_iter()
            .chain(self.standbys.values().map(|(address, _)| address).collect::<BTreeSet<_>>());
        let nodes = self.placed_nodes.clone().unwrap_or_default();
        let mut view = ClusterView {
            first_epoch: self.first_epoch,
            sequencer_addresses: addresses.cloned().collect(),
            lease: self.config.lease,
            message_interval: self.config.compute_message_interval(nodes.len()),
            settings: self.control.settings.clone(),
            has_placement: self.placed_nodes.is_some() && !self.has_announced_handoff,
            nodes,
            shards: self.control.shards.iter().map(create_route).collect(),
            slow_nodes: self.slow_nodes.clone(),
            ..*self.view
        };
        if view != *self.view {
            view.version += 1;
            let change = Box::new(ViewChange::new(&self.view, &view));
            self.view = Arc::new(view);
            let frame = Frame::new(&SequencerMessage::View(change));
            self.members.values().for_each(|member| member.sender.send_frame(&frame));
        }
    }
}
