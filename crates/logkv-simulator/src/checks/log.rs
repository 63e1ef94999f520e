//! The reference: the committed log, read from every object that the bucket has ever held.
//!
//! It shares only the decoders with the production code, and includes expired segments.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use logkv_log::copy::COPY_BASE_PREFIX;
use logkv_log::format::{
    CHECKPOINT_PREFIX, LOG_PREFIX, Position, SEAL, Segment, SegmentHeader, SegmentLink,
};
use logkv_log::record::{TENANT_DELETION_KEY, iterate_transactions};
use logkv_log::state::{Checkpoint, ControlRecord, SettingsChange, TenantChange, TimeEntry};
use logkv_protocol::v1::{Mutation, Transaction, Version};
use logkv_protocol::{HashRange, KeySelector, Timestamp, Txid};
use logkv_storage::envelope::Stored;

use crate::world::{ObjectSource, StoredObject};
use crate::{Simulation, Summary};

/// One advance of the retention floor.
pub(crate) struct Floor {
    pub entry: TimeEntry,
    /// The true time at which the bucket stored its record.
    pub storage_time: Timestamp,
    /// The retention at that position of the log.
    pub retention: Duration,
}

#[derive(Default)]
pub(crate) struct CommittedLog {
    /// The transactions of each public name, in txid order, with its deletions.
    pub tenants: BTreeMap<String, Vec<Transaction>>,
    /// The end of each segment.
    pub links: Vec<SegmentLink>,
    /// The txids that lie between those of two segments, except the one before a first transaction.
    gaps: Vec<Range<u64>>,
    /// The times between the end of a copied log and the copy's first segment, except after a planned promotion.
    lost_times: Vec<Range<Timestamp>>,
    /// Whether the last segment is that of a promotion without a loss, which alone has no content.
    is_after_planned_promotion: bool,
    pub floors: Vec<Floor>,
    /// The empty state, or the checkpoint of a fixture, whose manifests the log need not have.
    pub initial_state: Checkpoint,
    /// The later records that change the shards, each with the true time at which the bucket stored it.
    pub shard_records: Vec<(SystemTime, ShardChange)>,
    /// The `watch_count` of each change of a tenant's limits.
    pub watch_limits: Vec<u64>,
    /// The encoded timers that have not fired, each with its stored tenant name.
    pub timers: BTreeMap<String, String>,
    /// By public name. A deletion is a floor with a retention of 0.
    tenant_floors: BTreeMap<String, Vec<Floor>>,
    /// 0 follows the store's.
    tenant_retentions: BTreeMap<String, Duration>,
    class_floors: BTreeMap<Duration, Txid>,
    incarnations: BTreeMap<String, u32>,
    pub summary: Summary,
    requests: BTreeMap<Bytes, Transaction>,
    retention: Duration,
}

/// What changes the shards of a store.
#[allow(clippy::large_enum_variant, reason = "a run has few of them")]
pub enum ShardChange {
    Record(ControlRecord),
    /// The store is a copy with this base.
    Base(logkv_log::state::ControlState),
}

impl Simulation {
    /// Returns the commit time that the bucket holds for `txid`.
    pub fn find_commit_time(&self, txid: u64) -> Result<Timestamp> {
        let log = CommittedLog::read(&self.cluster.store.copy_archive())?;
        let link = log.links.iter().find(|link| link.last_txid.0 >= txid);
        Ok(link.with_context(|| format!("the log ends below txid {txid}"))?.commit_time)
    }
}

impl CommittedLog {
    /// Follows the segments' links back from the end of the newest epoch that has a first segment.
    pub fn read(archive: &BTreeMap<String, StoredObject>) -> Result<Self> {
        let find_segment = |position: Position| {
            archive.get(&position.get_object_name()).filter(|object| object.bytes != SEAL)
        };
        let positions = archive.keys().filter(|name| name.starts_with(LOG_PREFIX));
        let mut positions = positions.filter_map(|name| Position::parse_object_name(name));
        let mut end = positions
            .rfind(|position| position.slot == 0 && find_segment(*position).is_some())
            .unwrap_or_default();
        while find_segment(end).is_some() {
            end = end.get_next();
        }
        let (mut log, mut segments) = (Self::default(), Vec::<(Segment, &StoredObject)>::new());
        let mut checkpoints =
            archive.iter().filter(|(name, _)| name.starts_with(CHECKPOINT_PREFIX));
        if let Some((name, object)) =
            checkpoints.find(|(_, object)| object.source != ObjectSource::Request)
        {
            log.initial_state = Checkpoint::decode(name, &object.bytes)?;
        }
        while let Some(slot) = end.slot.checked_sub(1) {
            let position = end.epoch.get_position(slot);
            let Some(object) = find_segment(position) else {
                // The archive lacks only the segments that have expired in a fixture.
                let source = segments.last().map(|(_, next)| next.source);
                ensure!(source == Some(ObjectSource::Fixture), "the log has a gap at {position:?}");
                break;
            };
            let header = SegmentHeader::parse(&position.get_object_name(), &object.bytes)?;
            end = header.previous.end;
            segments.push((Segment::verify_bytes(header.into(), object.bytes.clone())?, object));
        }
        let first_link = segments.last().map(|(segment, _)| segment.header.previous);
        if let Some(link) = first_link.filter(|_| end.slot > 0) {
            let gaps = log.initial_state.control.settings.txid_gaps.values();
            let expired_gaps = gaps.filter(|gap| gap.end_txid <= link.last_txid);
            log.gaps.extend(expired_gaps.map(|gap| gap.start_txid.0 + 1..gap.end_txid.0));
            log.links.push(link);
        }
        // Of two bases at one position, the later is that of a copy of the copy.
        let mut bases = Vec::new();
        for (name, object) in archive.iter().filter(|(name, _)| name.starts_with(COPY_BASE_PREFIX))
        {
            bases.push((object.creation_time, Checkpoint::decode(name, &object.bytes)?));
        }
        bases.sort_by_key(|(time, _)| *time);
        for (segment, object) in segments.into_iter().rev() {
            log.add_segment(&segment, object)
                .with_context(|| format!("in {:?}", segment.header.position))?;
            for (_, base) in bases.iter().filter(|(_, base)| base.head == segment.header.get_link())
            {
                log.shard_records
                    .push((object.creation_time, ShardChange::Base(base.control.clone())));
            }
        }
        Ok(log)
    }

    fn add_segment(&mut self, segment: &Segment, object: &StoredObject) -> Result<()> {
        let (header, previous) = (&segment.header, self.links.last().copied().unwrap_or_default());
        ensure!(
            header.previous == previous,
            "the link is {:?}; expected {previous:?}",
            header.previous
        );
        ensure!(header.commit_time > previous.commit_time, "the commit time does not increase");
        self.links.push(header.get_link());
        let gap = previous.last_txid.0 + 1..header.get_base_txid().0;
        self.gaps.extend(Some(gap).filter(|gap| !gap.is_empty()));
        let is_opening = |record: &ControlRecord| matches!(record, ControlRecord::OpenCopy(2..));
        if header.control_records.iter().any(is_opening) && !self.is_after_planned_promotion {
            self.lost_times.push(Timestamp(previous.commit_time.0 + 1)..header.commit_time);
        }
        if header.control_records.contains(&ControlRecord::CUT_MARKER) {
            self.lost_times.push(header.commit_time..Timestamp(header.commit_time.0 + 1));
        }
        self.is_after_planned_promotion = header.position.slot == 0
            && header.control_records.is_empty()
            && header.get_link().last_txid == previous.last_txid;
        self.summary.add_events("segments", 1);
        self.summary.add_events("deleted segments", object.was_deleted.into());
        let is_fast = |record: &ControlRecord| matches!(record, ControlRecord::StartFastLog(_));
        self.summary.add_events("fast epochs", header.control_records.iter().any(is_fast).into());
        self.summary.add_events("epochs", (header.position.slot == 0).into());
        for view in iterate_transactions(&segment.get_slice(HashRange::ALL)) {
            let view = view?;
            for (timer, value) in view.iterate_timer_changes() {
                match value {
                    Some(_) => self.timers.insert(timer, view.get_tenant().name.into()),
                    None => self.timers.remove(&timer),
                };
            }
            let Some(transaction) = view.select_changes(&KeySelector::Prefix(String::new())) else {
                ensure!(view.has_timers(), "a transaction is empty");
                continue;
            };
            let txid = transaction.txid;
            if let Some(first) =
                self.requests.insert(transaction.request_id.clone(), transaction.clone())
            {
                anyhow::bail!("{first:?} and {transaction:?} have one request ID");
            }
            let tenant = view.get_tenant();
            let incarnation = self.incarnations.entry(tenant.to_string()).or_default();
            ensure!(
                tenant.get_incarnation() == *incarnation,
                "txid {txid} is of {}; expected incarnation {incarnation}",
                tenant.name
            );
            if view.is_tenant_deletion() {
                *incarnation += 1;
                self.timers.retain(|_, owner| owner != tenant.name);
            }
            self.tenants.entry(tenant.to_string()).or_default().push(transaction);
        }
        header.control_records.iter().for_each(|record| self.add_control_record(record, object));
        if header.position < self.initial_state.head.end {
            self.shard_records.clear();
        }
        // No client uses a fixture's tenants, and the timers of its tokens outlast the run.
        if object.source == ObjectSource::Fixture {
            (self.tenants, self.timers, self.watch_limits) = Default::default();
        }
        Ok(())
    }

    fn add_control_record(&mut self, record: &ControlRecord, object: &StoredObject) {
        use ControlRecord::{AssignIndexer, CommitManifest, CreateStore, OpenCopy, SplitShard};
        if matches!(
            record,
            CreateStore { .. }
                | AssignIndexer(..)
                | CommitManifest(_)
                | SplitShard(..)
                | OpenCopy(_)
        ) {
            // What it replaces must not be deleted while only zonal buckets have it.
            let time = object
                .standard_time
                .unwrap_or(object.creation_time + Duration::from_secs(u32::MAX.into()));
            self.shard_records
                .push((time.max(object.creation_time), ShardChange::Record(record.clone())));
        }
        match record {
            ControlRecord::CreateStore { retention, .. }
            | ControlRecord::ChangeSettings(SettingsChange::SetRetention(retention)) => {
                self.retention = *retention
            }
            ControlRecord::AdvanceFloor(entry) => self.floors.push(Floor {
                entry: *entry,
                storage_time: object.creation_time.into(),
                retention: self.retention,
            }),
            ControlRecord::ChangeSettings(SettingsChange::ChangeTenant(tenant, change)) => {
                match change {
                    TenantChange::SetRetention(retention) => {
                        self.tenant_retentions
                            .insert(tenant.clone(), retention.unwrap_or_default());
                        self.apply_class_floors(object);
                    }
                    TenantChange::Delete(txid) => {
                        self.tenant_retentions.remove(tenant);
                        self.add_tenant_floor(tenant, *txid, Duration::ZERO, object);
                    }
                    TenantChange::RevokeTokens(_) => {}
                }
            }
            ControlRecord::ChangeSettings(SettingsChange::AdvanceClassFloors(floors)) => {
                self.class_floors.extend(floors.iter().copied());
                self.apply_class_floors(object);
            }
            ControlRecord::ChangeSettings(SettingsChange::SetTenantLimits { limits, .. }) => {
                self.watch_limits.extend(limits.watch_count)
            }
            ControlRecord::CommitManifest(commit) => {
                self.summary.add_events("manifests", 1);
                self.summary.add_events("snapshots", commit.snapshot.is_some().into());
            }
            ControlRecord::SplitShard(..) => self.summary.add_events("splits", 1),
            _ => {}
        }
    }

    /// Gives each tenant the floor of its retention, rounded up to seconds.
    fn apply_class_floors(&mut self, object: &StoredObject) {
        for (tenant, retention) in self.tenant_retentions.clone() {
            let class = Duration::from_secs_f64(retention.as_secs_f64().ceil());
            if let Some(&txid) = self.class_floors.get(&class) {
                self.summary.add_events("tenant floors", 1);
                self.add_tenant_floor(&tenant, txid, retention, object);
            }
        }
    }

    fn add_tenant_floor(
        &mut self,
        tenant: &str,
        last_txid: Txid,
        retention: Duration,
        object: &StoredObject,
    ) {
        let link = self.links.iter().find(|link| link.last_txid >= last_txid);
        let commit_time = link.expect("a floor must be within the log").commit_time;
        let entry = TimeEntry { last_txid, commit_time, ..TimeEntry::default() };
        let floor = Floor { entry, storage_time: object.creation_time.into(), retention };
        self.tenant_floors.entry(tenant.into()).or_default().push(floor);
    }

    /// Returns the store's floors and those of `tenant`, each in log order.
    pub fn list_floors(&self, tenant: &str) -> [&[Floor]; 2] {
        [&self.floors, self.tenant_floors.get(tenant).map_or(&[], |floors| floors)]
    }

    /// Returns the gap that holds `txid`.
    pub fn find_gap(&self, txid: u64) -> Option<&Range<u64>> {
        self.gaps.iter().find(|gap| gap.contains(&txid))
    }

    pub fn get_last_txid(&self) -> u64 {
        self.links.last().map_or(0, |link| link.last_txid.0)
    }

    pub fn find_request(&self, request_id: &Bytes) -> Option<&Transaction> {
        self.requests.get(request_id)
    }

    pub fn is_lost_time(&self, time: Timestamp) -> bool {
        self.lost_times.iter().any(|times| times.contains(&time))
    }

    /// Returns the highest txid whose commit time is at most `time`.
    pub fn resolve_time(&self, time: Timestamp) -> u64 {
        self.links.iter().rfind(|link| link.commit_time <= time).map_or(0, |link| link.last_txid.0)
    }

    /// Returns the highest floor of `tenant` that the bucket had stored at the true time `time`.
    pub fn get_floor(&self, tenant: &str, time: Timestamp) -> TimeEntry {
        (self.list_floors(tenant).into_iter().flatten())
            .filter(|floor| floor.storage_time <= time)
            .map(|floor| floor.entry)
            .max_by_key(|entry| (entry.last_txid, entry.commit_time))
            .unwrap_or_default()
    }

    /// Returns the keys under `prefix` that have a value at `txid`.
    pub fn collect_state(
        &self,
        tenant: &str,
        prefix: &str,
        txid: u64,
    ) -> BTreeMap<String, Version> {
        let mut changes = BTreeMap::new();
        let transactions = self.tenants.get(tenant).into_iter().flatten();
        for transaction in transactions.take_while(|transaction| transaction.txid <= txid) {
            if transaction.changes.iter().any(|change| change.key == TENANT_DELETION_KEY) {
                changes.clear();
            }
            let matches =
                transaction.changes.iter().filter(|change| change.key.starts_with(prefix));
            changes.extend(matches.map(|change| (&change.key, (change, transaction.txid))));
        }
        let create_version = |(key, (change, txid)): (&String, (&Mutation, u64))| {
            Some((
                key.clone(),
                Version { value: change.value.clone()?, txid, ttl_ms: change.ttl_ms.unwrap_or(0) },
            ))
        };
        changes.into_iter().filter_map(create_version).collect()
    }
}
