//! The nodes and standbys that are connected, and the view of them that nodes are sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use logkv_log::format::Epoch;
use logkv_log::shard::{NodeId, ShardState};
use logkv_log::state::{ControlRecord, ControlState};
use logkv_log::wire::{
    ClusterView, Frame, NodeReport, Sender, SequencerMessage, ShardRoute, ViewChange,
};
use logkv_protocol::Timestamp;

use super::plan::{Facts, Plan};
use super::state::{Placement, PlacementTime, Reports};
use crate::config::SequencerConfig;
use crate::process::Process;
use crate::roster::StoredRoster;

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
    has_served_nodes: bool,
    has_inherited_roster: bool,
    /// The nodes that disconnect afterwards have moved to the successor, and still serve their shards.
    has_announced_handoff: bool,
    /// The committed control state.
    control: ControlState,
    config: SequencerConfig,
    members: BTreeMap<NodeId, Member>,
    /// Addresses and zones, by connection ID. A standby may also have an abandoned connection.
    standbys: BTreeMap<u64, (String, String)>,
    placement: Placement,
    connection_count: u64,
    slow_nodes: BTreeSet<NodeId>,
}

impl Cluster {
    pub fn new(process: &Process, epoch: Epoch, control: ControlState) -> Self {
        let sizes = control.shards.iter().map(|shard| (shard.id, shard.summary.live_size_bytes));
        let indexers: BTreeSet<_> = control.shards.iter().filter_map(|it| it.indexer).collect();
        let roster = process.roster.borrow().clone();
        let mut placement = Placement::new(&process.config, roster, sizes, indexers.len());
        placement.set_drained_urls(&control.settings.drained_nodes.keys().cloned().collect());
        let mut cluster = Self {
            view: Arc::new(ClusterView { epoch, ..ClusterView::default() }),
            first_epoch: epoch,
            has_served_nodes: false,
            has_inherited_roster: !placement.nodes.roster.nodes.is_empty(),
            has_announced_handoff: false,
            control,
            config: process.config.clone(),
            members: BTreeMap::new(),
            standbys: BTreeMap::new(),
            placement,
            connection_count: 0,
            slow_nodes: BTreeSet::new(),
        };
        cluster.publish_view();
        cluster
    }

    pub fn get_view(&self) -> &Arc<ClusterView> {
        &self.view
    }

    pub fn get_placement(&self) -> &Placement {
        &self.placement
    }

    pub fn get_reports(&self) -> &Reports {
        self.placement.nodes.get_reports()
    }

    pub fn has_served_nodes(&self) -> bool {
        self.has_served_nodes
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
        let member = Member { url, connection_id: self.connection_count, sender };
        if let Some(replaced) = self.members.insert(id, member) {
            // It may be the node's current one. It gets no more views, so it must get no later head.
            replaced.sender.close_connection();
        }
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

    /// Returns the relay that carries a node's control connection, if there is one.
    pub fn find_relay(&self, id: NodeId) -> Option<NodeId> {
        self.members.get(&id)?.sender.get_relay_id()
    }

    /// Returns the URL of a node that has reported, which the view lacks until the node is placed.
    pub fn get_member_url(&self, id: NodeId) -> &str {
        self.placement.nodes.get_url(id)
    }

    /// Removes a node whose connection closed or, with `is_silent`, timed out.
    pub fn remove_node(&mut self, id: NodeId, connection_id: u64, is_silent: bool) {
        if self.has_connection(id, connection_id) {
            self.members.remove(&id);
            self.placement.nodes.record_disconnection(id, is_silent);
        }
    }

    /// Records that a node will exit once the view lacks it.
    pub fn record_stop(&mut self, id: NodeId) {
        if self.members.contains_key(&id) {
            self.placement.nodes.record_stop(id);
        }
    }

    pub fn record_report(&mut self, id: NodeId, report: NodeReport) {
        if let Some(member) = self.members.get(&id).filter(|member| !member.url.is_empty()) {
            self.has_served_nodes = true;
            self.placement.nodes.record_report(id, &member.url, report);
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
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for shard in &control.shards {
            let parent = (!previous.shards.is_empty())
                .then(|| previous.shards[previous.find_shard_index(shard.range.first)].id);
            if parent != Some(shard.id) {
                children.entry(parent).or_default().push(shard.id);
            }
        }
        for (parent, ids) in children {
            // The summaries in `previous` are only as recent as the last view.
            let child = control.shards.iter().find(|shard| shard.id == ids[0]);
            let has_layers = child.is_some_and(|shard| shard.summary.stored_size_bytes > 0);
            self.placement.add_shards(parent, &ids, has_layers);
        }
        self.placement.set_drained_urls(&control.settings.drained_nodes.keys().cloned().collect());
        self.publish_view();
    }

    pub(super) fn has_inherited_roster(&self) -> bool {
        self.has_inherited_roster
    }

    pub(super) fn merge_stored_roster(&mut self, stored: StoredRoster, now: Timestamp) {
        self.placement.nodes.roster.merge_stored_copy(stored, now);
    }

    /// See [`Placement::collect_facts`].
    pub(super) fn collect_facts(&mut self, now: PlacementTime) -> Option<Facts> {
        if self.has_announced_handoff {
            return None;
        }
        let facts = self.placement.collect_facts(now);
        if facts.is_none() {
            // New nodes then hold their reads, instead of forwarding them to nodes that are gone.
            self.publish_view();
        }
        facts
    }

    pub(super) fn apply_plan(&mut self, facts: &Facts, plan: &Plan, now: PlacementTime) {
        self.placement.apply_plan(facts, plan, now);
        self.publish_view();
    }

    fn publish_view(&mut self) {
        let create_route = |shard: &ShardState| ShardRoute {
            id: shard.id,
            range: shard.range,
            serving: self.placement.list_serving(shard.id),
            assigned: self.placement.iterate_assigned(shard.id).collect(),
            indexer: shard.indexer.map(|node| (node, shard.generation)),
        };
        let addresses = [&self.config.address]
            .into_iter()
            .chain(self.standbys.values().map(|(address, _)| address).collect::<BTreeSet<_>>());
        let placed_nodes = self.placement.nodes.get_placed();
        let nodes = placed_nodes.cloned().unwrap_or_default();
        let mut view = ClusterView {
            first_epoch: self.first_epoch,
            sequencer_addresses: addresses.cloned().collect(),
            lease: self.config.lease,
            message_interval: self.config.compute_message_interval(nodes.len()),
            settings: self.control.settings.clone(),
            has_placement: placed_nodes.is_some() && !self.has_announced_handoff,
            nodes,
            shards: self.control.shards.iter().map(create_route).collect(),
            slow_nodes: self.slow_nodes.clone(),
            has_bucket_fault: self.placement.nodes.has_unconfirmed_bucket_fault(),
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
