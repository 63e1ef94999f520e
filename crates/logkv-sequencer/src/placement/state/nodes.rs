//! Which nodes are connected, stopping or absent, and for how long an absent one keeps its replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_log::shard::{NodeId, ShardId};
use logkv_log::wire::{NodeLocation, NodeReport};
use logkv_protocol::Timestamp;
use logkv_runtime::{DELAY_WINDOW, Instant};
use xxhash_rust::xxh3::xxh3_64;

use super::PlacementTime;
use super::bucket_faults::BucketFaults;
use super::drains::Drains;
use crate::placement::plan::{Facts, NodeFacts, Plan, Presence, Replica, Role, Zone};
use crate::placement::settling::{NodeCounts, Settling};
use crate::roster::{Absence, AbsenceCause, NewNode, Roster, RosterNode};

/// The time in which nodes connect to a sequencer that has started or resumed.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A longer gap between two updates may have been a pause of this process in which nodes timed out.
const MAX_UPDATE_GAP: Duration = Duration::from_millis(500);
const UPDATE_GAP_PER_NODE: Duration = Duration::from_millis(2);
/// A supervisor restarts a process within the first time, and an operator within the second.
const RESTART_TIMES: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(15));
/// A silent node that is still running reconnects within this time.
const MIN_SILENT_WAIT: Duration = Duration::from_secs(1);
/// The longest wait for a node, and for the rest of a returning zone.
const MAX_WAIT: Duration = Duration::from_secs(600);
/// A faster load still costs the processor time of one at this rate.
const MAX_LOAD_BYTES_PER_S: u64 = 200_000_000;
/// A node that has announced its exit is far more likely to return, so it waits as if on a slow link.
const STOPPED_LOAD_BYTES_PER_S: u64 = 2_000_000;
/// The time in which a new node's memory fills.
const UNSTEADY_TIME: Duration = Duration::from_secs(60);
/// Queueing delay rises steeply above this utilization.
const SATURATION_PERCENT: u8 = 75;
/// It spans two reports, since one may show a backlog that drains.
const SATURATION_TIME: Duration = Duration::from_millis(1500);

/// From this utilization, a node could not serve another's reads.
pub const OVERLOAD_PERCENT: u8 = 90;
/// The nodes drain a shared backlog at different times, and their delays cover the seconds before.
const OVERLOAD_HOLD_TIME: Duration = DELAY_WINDOW;

pub type Reports = BTreeMap<NodeId, NodeReport>;

#[derive(Default)]
pub struct Nodes {
    pub roster: Roster,
    /// Of the connected nodes.
    reports: Reports,
    /// Invariant: has the keys of `reports`.
    urls: BTreeMap<NodeId, String>,
    /// The connected nodes that have announced their exit, and whether a plan has released each.
    stopping: BTreeMap<NodeId, bool>,
    has_new_stops: bool,
    saturation_starts: BTreeMap<NodeId, Instant>,
    /// When the cluster's overload ends, unless the reports show it again.
    overload_end: Option<Instant>,
    /// See [`NodeFacts::has_inherited_load`].
    pub(super) inherited_ids: BTreeSet<NodeId>,
    bucket_faults: BucketFaults,
    /// The present nodes of the last plan.
    placed: Option<BTreeMap<NodeId, NodeLocation>>,
    /// See [`NodeCounts`].
    expected_count: usize,
    change_count: usize,
    settling: Settling,
    /// The nodes that have disconnected since the last plan.
    departures: BTreeMap<NodeId, AbsenceCause>,
    /// See [`NodeFacts::is_new`].
    new_nodes: BTreeSet<NodeId>,
    /// When the roster was last updated, and since when that has happened without a gap.
    update_instants: Option<(Instant, Instant)>,
    /// When no node was last connected. The others may have been unable to return until then.
    empty_time: Timestamp,
    /// When a connected node was last not stopping. A later exit is part of the cluster's shutdown.
    running_time: Timestamp,
    /// When a plan last had a new or an absent node.
    unsteady_instant: Instant,
}

impl Nodes {
    pub(super) fn new(roster: Roster, min_count: usize) -> Self {
        let holders = roster.nodes.iter().filter(|(_, node)| !node.shards.is_empty());
        let inherited_ids = BTreeSet::from_iter(holders.map(|(id, _)| *id));
        let expected_count = inherited_ids.len().max(min_count);
        Self { roster, inherited_ids, expected_count, ..Self::default() }
    }

    pub fn get_reports(&self) -> &Reports {
        &self.reports
    }

    /// Returns the URL of a connected node.
    pub fn get_url(&self, id: NodeId) -> &str {
        &self.urls[&id]
    }

    /// Yields the URLs of the connected and the absent nodes.
    pub fn iterate_urls(&self) -> impl Iterator<Item = &String> {
        self.urls.values().chain(self.roster.nodes.values().map(|node| &node.url))
    }

    /// Returns `None` before the first plan.
    pub fn get_placed(&self) -> Option<&BTreeMap<NodeId, NodeLocation>> {
        self.placed.as_ref()
    }

    pub(super) fn is_placed(&self, id: NodeId) -> bool {
        self.placed.as_ref().is_some_and(|placed| placed.contains_key(&id))
    }

    /// A node that has timed out may still reach the clients.
    pub(super) fn may_serve(&self, id: NodeId) -> bool {
        self.reports.contains_key(&id) || self.departures.get(&id) == Some(&AbsenceCause::Silent)
    }

    pub fn is_stopping(&self, id: NodeId) -> bool {
        self.stopping.contains_key(&id)
    }

    /// Returns whether a node lacks the bucket, and the others may too.
    pub fn has_unconfirmed_bucket_fault(&self) -> bool {
        self.bucket_faults.has_unconfirmed_fault()
    }

    /// Returns whether most nodes have recently had no spare processor time, or a replica behind the log. Moving
    /// work from one to another then only adds the cost of the move.
    pub fn is_overloaded(&self) -> bool {
        self.overload_end.is_some()
    }

    fn update_overload(&mut self, now: Instant) {
        let is_behind = |report: &NodeReport| {
            let is_warm = |id| report.shards.get(id).is_some_and(|shard| shard.is_warm);
            report.progress.iter().any(|(id, progress)| progress.is_behind && is_warm(id))
        };
        let reports = self.reports.values();
        let count =
            reports.filter(|it| it.busy_percent >= OVERLOAD_PERCENT || is_behind(it)).count();
        self.overload_end.take_if(|end| *end <= now);
        if 2 * count > self.reports.len().max(self.expected_count) {
            self.overload_end = Some(now + OVERLOAD_HOLD_TIME);
        }
    }

    pub(super) fn is_steady(&self, now: Instant) -> bool {
        now - self.unsteady_instant >= UNSTEADY_TIME
    }

    pub fn record_report(&mut self, id: NodeId, url: &str, report: NodeReport) {
        if self.reports.insert(id, report).is_none() {
            self.urls.insert(id, url.to_owned());
            self.departures.remove(&id);
            self.new_nodes.insert(id);
            self.change_count += 1;
        }
    }

    pub fn record_stop(&mut self, id: NodeId) {
        self.stopping.entry(id).or_default();
        self.has_new_stops = true;
    }

    pub(super) fn take_new_stops(&mut self) -> bool {
        std::mem::take(&mut self.has_new_stops)
    }

    pub(super) fn record_undrain(&mut self, url: &str) {
        for (id, _) in self.urls.iter().filter(|(_, other)| *other == url) {
            self.new_nodes.insert(*id);
            self.inherited_ids.remove(id);
        }
    }

    /// Records that a node's connection has closed or, with `is_silent`, timed out.
    pub fn record_disconnection(&mut self, id: NodeId, is_silent: bool) {
        let cause = match self.stopping.remove(&id) {
            Some(_) => AbsenceCause::Stopped,
            None if is_silent => AbsenceCause::Silent,
            None => AbsenceCause::Disconnected,
        };
        self.urls.remove(&id);
        self.new_nodes.remove(&id);
        if self.reports.remove(&id).is_some() {
            self.departures.insert(id, cause);
            self.change_count += usize::from(self.is_placed(id));
        }
    }

    /// Records departures and returns. Unless a plan must wait, it then calls `prepare`, adds the new nodes,
    /// and returns the successor of each absent node that has one.
    pub(super) fn update_roster(
        &mut self,
        drains: &Drains,
        now: PlacementTime,
        prepare: impl FnOnce(&Roster, &Reports),
    ) -> Option<BTreeMap<NodeId, NodeId>> {
        if self.update_instants.is_none() && self.expected_count > 0 {
            self.settling = Settling::start_wait(now.instant);
        }
        self.update_overload(now.instant);
        let max_gap = MAX_UPDATE_GAP + UPDATE_GAP_PER_NODE * self.expected_count as u32;
        let previous = self.update_instants.filter(|(last, _)| now.instant - *last <= max_gap);
        let start = previous.map_or(now.instant, |(_, start)| start);
        self.update_instants = Some((now.instant, start));
        if self.reports.is_empty() {
            self.empty_time = now.time;
        }
        if self.reports.keys().any(|id| !self.is_stopping(*id)) {
            self.running_time = now.time;
        }
        let counts = NodeCounts {
            expected: self.expected_count,
            connected: self.reports.len(),
            silent: self.departures.values().filter(|it| **it == AbsenceCause::Silent).count(),
            changes: self.change_count,
        };
        let should_wait = self.settling.should_wait(counts, now.instant);
        let could_reconnect = now.instant - start >= RECONNECT_TIMEOUT;
        if could_reconnect || !should_wait {
            self.update_absences(now.time);
        }
        if could_reconnect {
            self.roster.update_losses(|url| drains.contains_url(url), now.time);
        }
        if should_wait {
            return None;
        }
        prepare(&self.roster, &self.reports);
        self.change_count = 0;
        let reports = self.reports.iter().filter(|(id, _)| !self.roster.nodes.contains_key(id));
        let reports = reports.filter(|(id, _)| self.stopping.get(id) != Some(&true));
        let new_nodes = reports.map(|(id, report)| {
            let url = &self.urls[id];
            NewNode { id: *id, url, report, is_drained: drains.contains_url(url) }
        });
        Some(self.roster.add_nodes(&new_nodes.collect::<Vec<_>>(), now.time))
    }

    fn update_absences(&mut self, now: Timestamp) {
        let mut returned_ids = Vec::new();
        for (id, node) in &mut self.roster.nodes {
            if !self.reports.contains_key(id) {
                let cause = self.departures.get(id).unwrap_or(&AbsenceCause::Disconnected);
                node.absence.get_or_insert(Absence::new(*cause, now));
            } else if node.absence.is_some() && self.stopping.get(id) != Some(&true) {
                returned_ids.push(*id);
            }
        }
        returned_ids.into_iter().for_each(|id| self.roster.record_return(id, now));
    }

    /// Yields the absent nodes that the cluster still expects.
    pub(super) fn iterate_missing(
        &self,
        drains: &Drains,
    ) -> impl Iterator<Item = (&RosterNode, Absence)> {
        let nodes = self.roster.nodes.values().filter_map(|node| Some((node, node.absence?)));
        nodes.filter(|(node, absence)| {
            absence.cause != AbsenceCause::Unknown && !drains.contains_url(&node.url)
        })
    }

    /// See [`Facts::has_recent_failure`].
    pub(super) fn has_recent_failure(&self, drains: &Drains, now: Timestamp) -> bool {
        self.iterate_missing(drains).any(|(_, absence)| {
            absence.cause != AbsenceCause::Stopped && now - absence.start_time < RESTART_TIMES.1
        })
    }

    /// Returns the median of the measured download rates.
    pub(super) fn estimate_load_rate(&self) -> u64 {
        let rates = self.reports.values().map(|report| report.download_bytes_per_s);
        let mut rates: Vec<_> = rates.filter(|rate| *rate > 0).collect();
        rates.sort_unstable();
        rates.get(rates.len() / 2).map_or(u64::MAX, |rate| *rate).min(MAX_LOAD_BYTES_PER_S)
    }

    /// Returns [`Facts::nodes`] and [`Facts::returning_node_count`], given the size of each node's replicas.
    pub(super) fn collect_facts(
        &mut self,
        assigned_bytes: &BTreeMap<NodeId, u64>,
        drains: &Drains,
        now: PlacementTime,
    ) -> (Vec<NodeFacts>, usize) {
        let is_stopping = |id| self.stopping.contains_key(&id);
        self.bucket_faults.update_faults(&self.reports, is_stopping, now.instant);
        let get_percent = |report: &NodeReport| report.busy_percent.max(report.disk_busy_percent);
        let saturated = self.reports.iter().filter(|(_, it)| get_percent(it) >= SATURATION_PERCENT);
        self.saturation_starts = saturated
            .map(|(id, _)| (*id, *self.saturation_starts.get(id).unwrap_or(&now.instant)))
            .collect();
        let is_returning = |absence: Absence| {
            absence.zone_return_time.is_some_and(|time| now.time - time < MAX_WAIT)
        };
        let returning = || self.iterate_missing(drains).filter(|(_, it)| is_returning(*it));
        let returning_zones: BTreeSet<_> = returning().map(|(node, _)| &node.zone).collect();
        let (load_rate, mut returning_count) = (self.estimate_load_rate(), returning().count());
        let create_facts = |(id, node): (&NodeId, &RosterNode)| {
            let is_drained = drains.contains_url(&node.url);
            let presence = match node.absence {
                None if self.is_stopping(*id) => Presence::Stopping,
                None => Presence::Running,
                Some(absence) => {
                    let wait = compute_wait(absence.cause, *assigned_bytes.get(id)?, load_rate);
                    if is_drained || now.time - absence.start_time.max(self.empty_time) >= wait {
                        return None;
                    }
                    returning_count -= usize::from(is_returning(absence));
                    let is_recent =
                        now.time - absence.start_time.min(self.running_time) < RESTART_TIMES.1;
                    if is_recent { Presence::Restarting } else { Presence::Absent }
                }
            };
            let report = self.reports.get(id);
            Some(NodeFacts {
                id: *id,
                url_hash: xxh3_64(node.url.as_bytes()),
                zone: Zone::new(*id, &node.zone),
                presence,
                is_drained,
                lacks_bucket: self.bucket_faults.is_confirmed(*id),
                is_new: self.new_nodes.contains(id),
                is_zone_returning: returning_zones.contains(&node.zone),
                capacity_bytes: report.map_or(0, |report| report.disk_capacity_bytes),
                busy_percent: report.map_or(0, get_percent),
                saturation_time: (self.saturation_starts.get(id).map(|start| now.instant - *start))
                    .filter(|time| *time >= SATURATION_TIME),
                has_inherited_load: self.inherited_ids.contains(id),
            })
        };
        (self.roster.nodes.iter().filter_map(create_facts).collect(), returning_count)
    }

    /// `node_shards` has the staying replicas of `plan`.
    pub(super) fn apply_plan(
        &mut self,
        facts: &Facts,
        plan: &Plan,
        mut node_shards: BTreeMap<NodeId, Vec<ShardId>>,
        now: PlacementTime,
    ) {
        for id in plan.released_nodes.iter().map(|node| facts.nodes[*node].id) {
            self.stopping.entry(id).and_modify(|is_released| *is_released = true);
            let absence = Some(Absence::new(AbsenceCause::Stopped, now.time));
            self.roster.nodes.entry(id).and_modify(|node| node.absence = absence);
        }
        let mut placed = BTreeMap::new();
        for (id, node) in &mut self.roster.nodes {
            node.shards = node_shards.remove(id).unwrap_or_default();
            if node.shards.is_empty() {
                self.inherited_ids.remove(id);
            }
            if node.absence.is_none() {
                placed.insert(*id, NodeLocation { url: node.url.clone(), zone: node.zone.clone() });
            }
        }
        self.departures.retain(|id, _| placed.contains_key(id));
        (self.placed, self.expected_count) = (Some(placed), facts.nodes.len());
        for node in facts.nodes.iter().filter(|node| node.is_new || !node.is_present()) {
            self.unsteady_instant = now.instant;
            if node.is_new {
                self.new_nodes.remove(&node.id);
            }
        }
        // The reports do not show an extra replica's effect until it is warm.
        for (shard, replicas) in facts.shards.iter().zip(&plan.replicas) {
            let is_loading = |replica: &Replica| {
                matches!(replica.role, Role::Extra(_)) && !shard.get_copy(replica.node).is_warm
            };
            for replica in replicas.iter().filter(|_| replicas.iter().any(is_loading)) {
                self.saturation_starts.remove(&facts.nodes[replica.node].id);
            }
        }
    }
}

/// Returns for how long an absent node keeps replicas of `size_bytes`: as long as another node would need
/// to load them. That costs at most twice as much as the best choice in hindsight.
fn compute_wait(cause: AbsenceCause, size_bytes: u64, load_bytes_per_s: u64) -> Duration {
    let (min_wait, bytes_per_s) = match cause {
        AbsenceCause::Stopped => (RESTART_TIMES.0, load_bytes_per_s.min(STOPPED_LOAD_BYTES_PER_S)),
        AbsenceCause::Disconnected | AbsenceCause::Unknown => (RESTART_TIMES.0, load_bytes_per_s),
        AbsenceCause::Silent => (MIN_SILENT_WAIT, load_bytes_per_s),
    };
    Duration::from_secs(size_bytes / bytes_per_s).clamp(min_wait, MAX_WAIT)
}
