//! The state that control records change: shards, settings and the retention floor.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::{HashRange, TenantHash, Timestamp, Txid};
use logkv_storage::envelope::FormatVersion;
use serde::{Deserialize, Serialize};

use super::{
    BulkFence, BulkFences, ClockRecord, SettingVersions, SettingsChange, StoreSettings, TimeEntry,
    UsageState, VersionRecord,
};
use crate::fast_log::FastEpoch;
use crate::format::{Epoch, Position, RequestIdentity};
use crate::shard::{
    Generation, IndexSummary, ManifestCommit, NodeId, ShardId, ShardState, SnapshotCoverage,
};
use crate::usage::UsageRecord;
use crate::wire::FailedRead;

/// A change of the [`ControlState`], ordered by the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ControlRecord {
    /// The first record of a store.
    CreateStore {
        /// The hash space is divided evenly among this many shards.
        shard_count: u64,
        /// The initial retention.
        retention: Duration,
    },
    /// Ends a shard's generation and grants the next to a node.
    AssignIndexer(ShardId, NodeId),
    /// Replaces a shard's manifest.
    CommitManifest(ManifestCommit),
    /// Replaces a shard by two that share its manifest. The second starts at the hash.
    SplitShard(ShardId, TenantHash),
    /// Raises the retention floor to the end of a segment.
    AdvanceFloor(TimeEntry),
    /// Records that the time index is archived up to this commit time.
    ArchiveTimes(Timestamp),
    /// Changes a setting.
    ChangeSettings(SettingsChange),
    /// Replaces the record of the commit clock.
    RecordClock(ClockRecord),
    /// Makes the failure of a write's condition or add final for its request ID.
    RefuseRequest(RequestIdentity, FailedRead),
    /// Gives a setting a new version.
    RecordVersion(VersionRecord),
    /// Adds a fence with this version.
    FenceBulkWrites(Timestamp, BulkFence),
    /// Adds to the tenants' usage.
    RecordUsage(UsageRecord),
    /// Records that the sum of the usage records below this position is archived.
    ArchiveUsage(Position),
    /// Sets or removes the size of a tenant that is over its storage quota, by its stored name.
    RecordExcessSize(String, Option<u64>),
    /// Ends the copied part of the log, in the copy with this ID.
    OpenCopy(u128),
    /// Makes the epoch a fast one. It is valid only in slot 0.
    StartFastLog(FastEpoch),
}

impl ControlRecord {
    /// Returns the txid that precedes the first of a segment with `records`, which follows `previous_txid`.
    pub fn find_base_txid(records: &[Self], previous_txid: Txid) -> Txid {
        match records.first() {
            Some(Self::ChangeSettings(SettingsChange::SkipTxids(gap)))
                if gap.start_txid == previous_txid =>
            {
                gap.end_txid
            }
            _ => previous_txid,
        }
    }
}

/// The result of applying the log's control records in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ControlState {
    /// Invariant: in hash order, and covering every hash once the store is created.
    pub shards: Vec<ShardState>,
    /// Replaced, never mutated in place, so that a change shows as another pointer.
    pub settings: Arc<StoreSettings>,
    /// In log order: the newest floor that snapshots cover, and all later ones.
    pub(super) floors: Vec<TimeEntry>,
    /// The highest shard ID or generation so far. They share one sequence.
    pub(super) last_serial: u64,
    /// `None` in an empty log, and in format 1 unless release 0.3 wrote the last epoch.
    pub clock: Option<ClockRecord>,
    /// The version of each setting that was changed.
    #[serde(default)]
    pub setting_versions: SettingVersions,
    /// The fences against interrupted bulk commands.
    #[serde(default)]
    pub bulk_fences: BulkFences,
    /// Set in a [copy](crate::copy) until its own sequencer writes. The source's manifests and time chunks are
    /// then ignored, since the copy may lack them.
    #[serde(default)]
    pub copy_id: Option<u128>,
    /// Where the tenants' usage is.
    #[serde(default)]
    pub usage: UsageState,
    /// The fast epochs that have not expired. A copy has none of its source's, since it unpacks their segments.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub fast_epochs: BTreeMap<Epoch, FastEpoch>,
}

impl ControlState {
    /// Returns the shard with this ID, unless it was split.
    pub fn find_shard(&self, id: ShardId) -> Option<&ShardState> {
        self.shards.iter().find(|shard| shard.id == id)
    }

    /// Returns the index in `shards` of the shard that holds `hash`.
    pub fn find_shard_index(&self, hash: TenantHash) -> usize {
        self.shards.partition_point(|shard| shard.range.last < hash)
    }

    /// Returns the segment whose last txid is the retention floor.
    pub fn get_floor(&self) -> TimeEntry {
        self.floors.last().copied().unwrap_or_default()
    }

    /// Returns the newest segment that is expired and that every shard's base snapshot and the archived
    /// usage cover.
    pub fn get_deletion_boundary(&self) -> Option<TimeEntry> {
        let covered_txid = self.shards.iter().map(|shard| shard.snapshots[0].covered_txid).min()?;
        let mut floors = self.floors.iter().rev().filter(|floor| floor.last_txid <= covered_txid);
        floors.find(|floor| !self.usage.needs_segments_through(floor.position)).copied()
    }

    /// Returns the first position that may not be deleted.
    pub fn get_retained_start(&self) -> Position {
        self.get_deletion_boundary().map(|entry| entry.position.get_next()).unwrap_or_default()
    }

    /// Returns whether the log has granted `generation`, to any shard.
    pub fn has_granted_generation(&self, generation: Generation) -> bool {
        generation.0 <= self.last_serial
    }

    /// Returns whether `generation` was granted and can never commit again.
    pub fn has_generation_ended(&self, generation: Generation) -> bool {
        self.has_granted_generation(generation)
            && self.shards.iter().all(|shard| shard.generation != generation)
    }

    /// Checks the invariants of `shards` in a state that was decoded.
    pub(super) fn validate_shards(&self) -> Result<(), String> {
        let mut next_hash = Some(0).filter(|_| !self.shards.is_empty());
        for ShardState { id, range, snapshots, .. } in &self.shards {
            if next_hash != Some(range.first.0) || range.last < range.first {
                return Err(format!(
                    "shard {id} has {range:?}; expected the first hash {next_hash:?}"
                ));
            }
            if snapshots.is_empty() {
                return Err(format!("shard {id} has no snapshot"));
            }
            next_hash = range.last.0.checked_add(1);
        }
        next_hash.map_or(Ok(()), |hash| Err(format!("no shard holds the hash {hash}")))
    }

    /// Records that the shard at `index` changed after `unchanged_txid`.
    pub(super) fn end_snapshot_coverage(&mut self, index: usize, unchanged_txid: Txid) {
        if let Some(newest) = self.shards[index].snapshots.last_mut() {
            newest.covered_txid = newest.covered_txid.min(unchanged_txid);
        }
    }

    /// Before format 4, the log names no request of a setting's change, so any up to `head_time` may be applied.
    pub fn expire_unrecorded_requests(&mut self, head_time: Timestamp) {
        if self.settings.format_version < FormatVersion::V4 {
            self.setting_versions.request_horizon = head_time;
        }
    }

    /// Applies `record`, or changes nothing and says why it is invalid. `last_write_txid` bounds the
    /// txid of the last transaction of the shard that the record names.
    pub fn apply_record(
        &mut self,
        record: &ControlRecord,
        commit_time: Timestamp,
        last_write_txid: Txid,
    ) -> Result<(), String> {
        match record {
            ControlRecord::CreateStore { shard_count, retention } => {
                self.create_store(*shard_count, *retention)?;
            }
            ControlRecord::AssignIndexer(shard_id, node_id) => {
                let index = self.get_shard_index(*shard_id)?;
                self.shards[index].generation = Generation(self.take_serial());
                self.shards[index].indexer = Some(*node_id);
            }
            ControlRecord::CommitManifest(commit) => {
                self.commit_manifest(commit, last_write_txid)?
            }
            ControlRecord::SplitShard(shard_id, hash) => self.split_shard(*shard_id, *hash)?,
            ControlRecord::AdvanceFloor(floor)
                if floor.position <= self.get_floor().position
                    || floor.last_txid < self.get_floor().last_txid =>
            {
                return Err(format!("floor {} does not advance", floor.last_txid));
            }
            ControlRecord::AdvanceFloor(floor) => self.floors.push(*floor),
            ControlRecord::ArchiveTimes(_)
            | ControlRecord::RecordUsage(_)
            | ControlRecord::StartFastLog(_) => {}
            ControlRecord::ArchiveUsage(end) => self.usage.set_archive(*end),
            ControlRecord::RecordExcessSize(name, size) => self.usage.set_excess_size(name, *size),
            ControlRecord::OpenCopy(id) => {
                self.copy_id = self.copy_id.filter(|own| own != id);
                // The zonal buckets belong to the copy's source.
                if self.settings.fast_log.is_some() {
                    Arc::make_mut(&mut self.settings).fast_log = None;
                }
            }
            ControlRecord::RecordVersion(record) => self.setting_versions.apply_record(record)?,
            ControlRecord::FenceBulkWrites(version, fence) => {
                self.bulk_fences.add_fence(*version, fence)?
            }
            ControlRecord::RefuseRequest(..) => return Ok(()),
            ControlRecord::RecordClock(clock) => self.set_clock(Some(clock.clone())),
            ControlRecord::ChangeSettings(SettingsChange::SetRetention(Duration::ZERO)) => {
                return Err("retention is 0; expected a positive duration".into());
            }
            ControlRecord::ChangeSettings(change) => {
                self.settings = Arc::new(self.settings.apply_change(change, commit_time))
            }
        }
        self.trim_expired_entries();
        self.bulk_fences.expire_prefixes(commit_time, self.get_floor().commit_time);
        Ok(())
    }

    pub(super) fn set_clock(&mut self, clock: Option<ClockRecord>) {
        let clock_offset = clock.as_ref().map_or(Duration::ZERO, ClockRecord::get_step_sum);
        if self.settings.clock_offset != clock_offset {
            Arc::make_mut(&mut self.settings).clock_offset = clock_offset;
        }
        self.clock = clock;
    }

    fn take_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    fn get_shard_index(&self, id: ShardId) -> Result<usize, String> {
        let index = self.shards.iter().position(|shard| shard.id == id);
        index.ok_or_else(|| format!("shard {id} does not exist"))
    }

    fn create_store(&mut self, shard_count: u64, retention: Duration) -> Result<(), String> {
        if !self.shards.is_empty() || shard_count == 0 {
            return Err(format!("cannot create {shard_count} shards beside {}", self.shards.len()));
        }
        let get_boundary = |index: u64| (u128::from(index) << 64) / u128::from(shard_count);
        for index in 0..shard_count {
            let serial = self.take_serial();
            let (first, last) = (get_boundary(index) as u64, (get_boundary(index + 1) - 1) as u64);
            self.shards.push(ShardState {
                id: ShardId(serial),
                range: HashRange { first: TenantHash(first), last: TenantHash(last) },
                generation: Generation(serial),
                manifest_name: None,
                watermark: Txid::ZERO,
                summary: IndexSummary::default(),
                indexer: None,
                snapshots: vec![SnapshotCoverage { snapshot: None, covered_txid: Txid::MAX }],
            });
        }
        self.settings = Arc::new(StoreSettings { retention, ..StoreSettings::default() });
        Ok(())
    }

    fn commit_manifest(&mut self, commit: &ManifestCommit, last_write: Txid) -> Result<(), String> {
        let index = self.get_shard_index(commit.shard_id)?;
        let can_replace_snapshots = self.settings.format_version >= FormatVersion::V5;
        let shard = &mut self.shards[index];
        shard.check_predecessor(commit)?;
        let lowest_index = if can_replace_snapshots { 0 } else { shard.snapshots.len() - 1 };
        let valid_txids = shard.snapshots[lowest_index].get_txid()..=commit.watermark;
        if let Some(snapshot) =
            commit.snapshot.as_ref().filter(|new| !valid_txids.contains(&new.txid))
        {
            return Err(format!("snapshot txid {} is not in {valid_txids:?}", snapshot.txid));
        }
        shard.manifest_name = Some(commit.manifest_name.clone());
        (shard.watermark, shard.summary) = (commit.watermark, commit.summary);
        if let Some(snapshot) = &commit.snapshot {
            let mut covered_txid =
                if last_write <= snapshot.txid { Txid::MAX } else { snapshot.txid };
            if can_replace_snapshots {
                let is_replaced = |old: &mut SnapshotCoverage| {
                    old.snapshot.is_some() && old.get_txid() >= snapshot.txid
                };
                while let Some(old) = shard.snapshots.pop_if(is_replaced) {
                    // The deletion boundary must not move back.
                    if old.get_txid() == snapshot.txid {
                        covered_txid = covered_txid.max(old.covered_txid);
                    }
                }
            }
            shard
                .snapshots
                .push(SnapshotCoverage { snapshot: Some(snapshot.clone()), covered_txid });
        }
        Ok(())
    }

    fn split_shard(&mut self, id: ShardId, hash: TenantHash) -> Result<(), String> {
        let index = self.get_shard_index(id)?;
        let parent = self.shards[index].clone();
        if hash <= parent.range.first || hash > parent.range.last {
            return Err(format!("{hash:?} is not inside {:?}", parent.range));
        }
        let lower = HashRange { last: TenantHash(hash.0 - 1), ..parent.range };
        let children = [lower, HashRange { first: hash, ..parent.range }].map(|range| {
            let serial = self.take_serial();
            let live_size_bytes = parent.summary.live_size_bytes / 2;
            let summary = IndexSummary { live_size_bytes, median_hash: None, ..parent.summary };
            let (id, generation) = (ShardId(serial), Generation(serial));
            ShardState { id, range, generation, summary, indexer: None, ..parent.clone() }
        });
        self.shards.splice(index..=index, children);
        Ok(())
    }

    fn trim_expired_entries(&mut self) {
        let floor_txid = self.get_floor().last_txid;
        for shard in &mut self.shards {
            let is_at_or_below_floor = |coverage: &SnapshotCoverage| {
                coverage.snapshot.as_ref().is_none_or(|snapshot| snapshot.txid <= floor_txid)
            };
            let base_index = shard.snapshots.iter().rposition(is_at_or_below_floor);
            shard.snapshots.drain(..base_index.unwrap_or(0));
        }
        if let Some(boundary) = self.get_deletion_boundary() {
            self.floors.retain(|floor| floor.position >= boundary.position);
            self.fast_epochs.retain(|epoch, _| *epoch >= boundary.position.epoch);
        }
    }
}
