//! The nodes and standbys that are connected, and the view of them that nodes are sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use logkv_protocol::Timestamp;

use super::Process;
use super::active::ActiveSequencer;
use super::placement::{Placement, Reports};
use crate::format::Epoch;
use crate::shard::{NodeId, ShardId, ShardState};
use crate::state::{ControlRecord, ControlState};
use crate::wire::{ClusterView, Head, NodeReport, Sender, SequencerMessage, ShardRoute};

const PLACEMENT_INTERVAL: Duration = Duration::from_millis(100);
/// A new sequencer waits this long for the nodes to report before it moves anything.
const RECONNECT_GRACE: Duration = Duration::from_millis(500);
/// An indexer is replaced when its tail has been waiting for this long under it.
const INDEXER_STALL_TIMEOUT: Duration = Duration::from_secs(20);

struct Member {
    url: String,
    /// Distinguishes a node's connection from the one that it replaced.
    connection_id: u64,
    sender: Sender<SequencerMessage>,
}

pub(super) struct Cluster {
    pub view: Arc<ClusterView>,
    pub reports: Reports,
    pub has_served_nodes: bool,
    /// Whether any peer has had another monotonic clock than this process.
    pub spans_hosts: Arc<AtomicBool>,
    clock_id: String,
    members: BTreeMap<NodeId, Member>,
    standby_addresses: BTreeSet<String>,
    placement: Placement,
    /// When each shard's indexer was last assigned in this epoch.
    assignment_times: BTreeMap<ShardId, Timestamp>,
    connection_count: u64,
}

impl Cluster {
    pub fn new(process: &Process, epoch: Epoch) -> Self {
        let sequencer_addresses = vec![process.config.address.clone()];
        Self {
            view: Arc::new(ClusterView {
                epoch,
                sequencer_addresses,
                lease: process.config.lease,
                ..ClusterView::default()
            }),
            reports: Reports::new(),
            has_served_nodes: false,
            spans_hosts: Arc::default(),
            clock_id: process.environment.get_clock_id(),
            members: BTreeMap::new(),
            standby_addresses: BTreeSet::new(),
            placement: Placement::default(),
            assignment_times: BTreeMap::new(),
            connection_count: 0,
        }
    }

    /// Records a peer's clock, and returns whether it is this process's.
    pub fn record_clock(&self, clock_id: &str) -> bool {
        self.spans_hosts.fetch_or(clock_id != self.clock_id, Ordering::Relaxed);
        clock_id == self.clock_id
    }

    pub fn add_standby(&mut self, address: String) {
        self.standby_addresses.insert(address);
    }

    pub fn remove_standby(&mut self, address: &str) {
        self.standby_addresses.remove(address);
    }

    /// Adds a node, sends it the view, and returns the ID of its connection.
    pub fn add_node(&mut self, id: NodeId, url: String, sender: Sender<SequencerMessage>) -> u64 {
        sender.send(&SequencerMessage::View(self.view.clone()));
        self.connection_count += 1;
        self.members.insert(id, Member { url, connection_id: self.connection_count, sender });
        self.connection_count
    }

    pub fn remove_node(&mut self, id: NodeId, connection_id: u64) {
        if self.members.get(&id).is_some_and(|member| member.connection_id == connection_id) {
            self.members.remove(&id);
            self.reports.remove(&id);
        }
    }

    pub fn record_report(&mut self, id: NodeId, report: NodeReport) {
        if self.members.contains_key(&id) {
            self.has_served_nodes = true;
            self.reports.insert(id, report);
        }
    }

    /// Tells the nodes what committed control records changed.
    pub fn apply_control_state<'a>(
        &mut self,
        control: &ControlState,
        records: impl Iterator<Item = &'a ControlRecord>,
        head: Head,
    ) {
        let mut is_view_stale = self.view.shards.is_empty();
        for record in records {
            match record {
                ControlRecord::AdvanceFloor(_) => self.broadcast(&SequencerMessage::Head(head)),
                ControlRecord::SplitShard(parent, hash) => {
                    let index = control.find_shard_index(*hash);
                    control.shards[index - 1..=index]
                        .iter()
                        .for_each(|child| self.placement.inherit_replicas(*parent, child.id));
                    is_view_stale = true;
                }
                ControlRecord::ChangeSettings(_) => is_view_stale = true,
                _ => {}
            }
        }
        if is_view_stale {
            self.publish_view(control);
        }
    }

    fn broadcast(&self, message: &SequencerMessage) {
        self.members.values().for_each(|member| member.sender.send(message));
    }

    fn publish_view(&mut self, control: &ControlState) {
        let create_route = |shard: &ShardState| ShardRoute {
            id: shard.id,
            range: shard.range,
            serving: self.placement.get_serving(shard.id, &self.reports),
            assigned: self.placement.get_assigned(shard.id).to_vec(),
            indexer: shard.indexer.map(|node| (node, shard.generation)),
        };
        let own_address = self.view.sequencer_addresses.iter().take(1);
        let mut view = ClusterView {
            sequencer_addresses: own_address.chain(&self.standby_addresses).cloned().collect(),
            settings: control.settings.clone(),
            nodes: self.members.iter().map(|(id, member)| (*id, member.url.clone())).collect(),
            shards: control.shards.iter().map(create_route).collect(),
            ..*self.view
        };
        if view != *self.view {
            view.version += 1;
            self.view = Arc::new(view);
            self.broadcast(&SequencerMessage::View(self.view.clone()));
        }
    }

    /// Returns a new indexer for `shard`, if it needs one. `indexer_loads` counts shards by indexer.
    fn choose_indexer(
        &mut self,
        shard: &ShardState,
        oldest_time: Option<Timestamp>,
        now: Timestamp,
        indexer_loads: &BTreeMap<NodeId, usize>,
    ) -> Option<NodeId> {
        let assignment_time = *self.assignment_times.entry(shard.id).or_insert(now);
        let is_stalled =
            oldest_time.is_some_and(|time| now - time.max(assignment_time) > INDEXER_STALL_TIMEOUT);
        let get_load = |node: &NodeId| indexer_loads.get(node).copied().unwrap_or(0);
        let serving = self.placement.get_serving(shard.id, &self.reports);
        let best = serving
            .into_iter()
            .min_by_key(|node| (Some(*node) == shard.indexer, get_load(node)))?;
        let current =
            shard.indexer.filter(|node| self.placement.get_assigned(shard.id).contains(node));
        if !is_stalled && current.is_some_and(|current| get_load(&current) <= get_load(&best) + 1) {
            return None;
        }
        self.assignment_times.insert(shard.id, now);
        Some(best)
    }
}

/// Keeps the placement and the indexers matched to the nodes, and splits large shards.
pub(super) async fn run_placement(active: &Arc<ActiveSequencer>) {
    let (environment, config) = (&active.process.environment, &active.process.config);
    environment.sleep(RECONNECT_GRACE).await;
    loop {
        let mut records = Vec::new();
        {
            let appender = active.appender.lock();
            let (mut cluster, now) = (active.cluster.lock(), active.get_now().time);
            let (cluster, control) = (&mut *cluster, &appender.state.committed.control);
            let shard_ids: Vec<_> = control.shards.iter().map(|shard| shard.id).collect();
            cluster.placement.rebalance(&shard_ids, &cluster.reports, config.replica_count);
            cluster.assignment_times.retain(|id, _| shard_ids.contains(id));
            let mut loads = BTreeMap::new();
            let indexers =
                appender.proposed_control.shards.iter().filter_map(|shard| shard.indexer);
            indexers.for_each(|node| *loads.entry(node).or_default() += 1);
            for shard in &appender.proposed_control.shards {
                let Some((_, tail)) = appender.state.find_shard(shard.id) else { continue };
                if let Some(hash) = shard
                    .summary
                    .median_hash
                    .filter(|_| shard.summary.live_size_bytes > config.split_size_bytes)
                {
                    records.push(ControlRecord::SplitShard(shard.id, hash));
                } else if let Some(node) =
                    cluster.choose_indexer(shard, tail.get_oldest_time(), now, &loads)
                {
                    if let Some(previous) = shard.indexer {
                        loads.entry(previous).and_modify(|load| *load -= 1);
                    }
                    *loads.entry(node).or_default() += 1;
                    records.push(ControlRecord::AssignIndexer(shard.id, node));
                }
            }
            cluster.publish_view(control);
        }
        for record in records {
            if let Err(reason) = active.propose_record(record) {
                tracing::debug!(reason, "placement record rejected");
            }
        }
        // A view grows with the nodes and goes to all of them, so a large cluster gets fewer.
        let node_count = active.cluster.lock().members.len() as u32;
        environment.sleep(PLACEMENT_INTERVAL + Duration::from_millis(1) * node_count).await;
    }
}
