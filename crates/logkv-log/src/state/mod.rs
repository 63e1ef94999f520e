//! The state that results from replaying segment headers. It does no I/O.
//!
//! A segment passes through [`LogState::append_segment`] and then [`LogState::commit_segment`]. On the
//! active sequencer, its upload lies between the two; everyone else calls [`LogState::apply_segment`].

mod bulk_fences;
mod clock;
mod control;
mod discarded_tokens;
mod leading_requests;
mod requests;
mod setting_versions;
mod settings;
mod tail;
mod tenants;
mod times;
mod txid_gaps;
mod usage;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::limits::{MAX_REQUEST_ID_AGE, MAX_REQUEST_ID_LEAD};
use logkv_protocol::{HashRange, Timestamp, Txid};
use logkv_storage::BucketError;
use logkv_storage::envelope::{FormatVersion, Stored};
use serde::{Deserialize, Serialize};

pub use self::bulk_fences::BulkFence;
pub use self::bulk_fences::BulkFences;
pub use self::clock::ClockRecord;
pub use self::clock::IDLE_SEGMENT_INTERVAL;
pub use self::control::{ControlRecord, ControlState};
use self::leading_requests::{ExpiredRequests, LeadingRequests};
pub use self::requests::{RequestMatch, RequestTable};
pub use self::setting_versions::VersionRecord;
pub use self::setting_versions::{Setting, SettingVersion, SettingVersions};
pub use self::settings::SettingsDiff;
pub use self::settings::{SettingsChange, StoreSettings};
pub use self::tail::{ShardTail, TailSize};
pub use self::tenants::{RetentionClass, TenantChange, TenantState};
pub use self::times::{TimeChunk, TimeEntry};
pub use self::txid_gaps::{TXIDS_PER_SECOND, TxidGap, TxidLane};
pub use self::usage::UsageState;
use crate::format::{Position, SegmentHeader, SegmentLink, legacy};
use crate::shard::{ShardId, ShardState};
use crate::wire::Head;

/// A restored state holds the request IDs that were created up to this long before its last commit.
/// Those of the writes that were pending at a failure are among them.
const RESTORED_REQUEST_AGE: Duration = Duration::from_secs(2);

/// The part of a [`LogState`] that is stored. The rest is rebuilt from the headers that it names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The end of the committed log.
    pub head: SegmentLink,
    /// The committed control state.
    pub control: ControlState,
    /// The entries of the time index that are not archived.
    pub times: TimeChunk,
    /// Invariant: every committed request ID that was created from this time on is in the table, or
    /// in a segment that [`LogState::list_unloaded_segments`] returns.
    /// It never decreases, so a longer retention cannot revive an ID that was forgotten.
    pub request_horizon: Timestamp,
    /// The segments that hold a slice above its shard's watermark, or an unexpired leading request ID.
    tail_positions: BTreeSet<Position>,
    /// The exceptions to the invariant of `request_horizon`. It is empty before format 5.
    #[serde(default, skip_serializing_if = "ExpiredRequests::is_empty")]
    pub expired_requests: ExpiredRequests,
}

impl Stored for Checkpoint {
    const MAGIC: [u8; 4] = *b"LKCP";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn decode_postcard_body(version: FormatVersion, body: &[u8]) -> Result<Self, String> {
        legacy::decode_checkpoint(version, body)
    }

    fn get_format_version(&self) -> FormatVersion {
        self.control.settings.format_version.get_envelope_version()
    }

    /// Its terminator has the same bytes.
    fn matches_name(&self, name: &str) -> bool {
        name.contains(&self.head.end.get_descending_name("/"))
    }

    fn check_invariants(&self) -> Result<(), String> {
        self.control.validate_shards()
    }
}

impl Checkpoint {
    /// Returns the position below which it needs no segment.
    pub fn get_deletion_end(&self) -> Position {
        let Some(boundary) = self.control.get_deletion_boundary() else {
            return Position::default();
        };
        let required = self.list_required_segments(self.request_horizon).first().copied();
        boundary.position.get_next().min(required.unwrap_or(self.head.end))
    }

    /// Returns the earliest commit time of a request ID that must be in the table.
    pub fn get_request_commit_horizon(&self) -> Timestamp {
        self.request_horizon - MAX_REQUEST_ID_LEAD
    }

    /// Returns the creation time from which a restored state holds the request IDs at first.
    pub fn get_recent_request_time(&self) -> Timestamp {
        self.head.commit_time - RESTORED_REQUEST_AGE
    }

    /// Returns the segments that may hold a valid request ID that was created from `time` on.
    fn iterate_request_segments(
        &self,
        time: Timestamp,
    ) -> impl DoubleEndedIterator<Item = &TimeEntry> {
        let commit_time = time.max(self.request_horizon) - MAX_REQUEST_ID_LEAD;
        let entries =
            self.times.entries.iter().filter(|entry| entry.position != Position::default());
        entries.filter(move |entry| entry.commit_time >= commit_time)
    }

    /// Returns the segments whose headers [`LogState::restore_segment`] needs, for the tails and for the
    /// request IDs that were created from `request_time` on.
    pub fn list_required_segments(&self, request_time: Timestamp) -> BTreeSet<Position> {
        let recent = self.iterate_request_segments(request_time).map(|entry| entry.position);
        recent.chain(self.tail_positions.iter().copied()).collect()
    }
}

/// Everything that a sequencer knows of the log.
#[derive(Debug, Default)]
pub struct LogState {
    /// The committed state.
    pub committed: Checkpoint,
    /// Invariant: parallel to `committed.control.shards`.
    pub tails: Vec<ShardTail>,
    /// On the active sequencer it includes uncommitted writes.
    pub requests: RequestTable,
    /// Invariant: `requests` lacks no valid ID that was created from this time on. The absence of an
    /// older one proves nothing.
    pub loaded_request_time: Timestamp,
    /// On the active sequencer it includes uncommitted segments.
    pub leading_requests: LeadingRequests,
}

impl LogState {
    /// Starts from a checkpoint. The state is valid once the segments that are required for
    /// `loaded_request_time` are restored.
    pub fn from_checkpoint(committed: Checkpoint, loaded_request_time: Timestamp) -> Self {
        let tails = vec![ShardTail::default(); committed.control.shards.len()];
        Self {
            committed,
            tails,
            requests: RequestTable::default(),
            loaded_request_time,
            leading_requests: LeadingRequests::default(),
        }
    }

    /// Returns the committed state.
    pub fn create_checkpoint(&self) -> Checkpoint {
        let headers = self.tails.iter().flat_map(|tail| tail.iterate_headers(Txid::ZERO));
        let positions =
            headers.map(|header| header.position).chain(self.leading_requests.iterate_positions());
        let tail_positions =
            positions.filter(|position| *position < self.committed.head.end).collect();
        Checkpoint { tail_positions, ..self.committed.clone() }
    }

    /// Returns the end of the replayed log.
    pub fn get_head(&self) -> Head {
        let floor_txid = self.committed.control.get_floor().last_txid;
        Head {
            committed_txid: self.committed.head.last_txid,
            floor_txid,
            end: self.committed.head.end,
        }
    }

    /// Returns a shard and its tail.
    pub fn find_shard(&self, id: ShardId) -> Option<(&ShardState, &ShardTail)> {
        self.iterate_shards().find(|(shard, _)| shard.id == id)
    }

    /// Returns each shard and its tail, in hash order.
    pub fn iterate_shards(&self) -> impl Iterator<Item = (&ShardState, &ShardTail)> {
        self.committed.control.shards.iter().zip(&self.tails)
    }

    /// Returns the sum of all tails.
    pub fn get_tail_size(&self) -> TailSize {
        let mut size = TailSize::default();
        self.tails.iter().for_each(|tail| size.add(tail.get_size()));
        size
    }

    /// Returns the creation time below which a request ID is rejected at the commit time `now`.
    pub fn get_request_horizon(&self, now: Timestamp) -> Timestamp {
        let max_age = MAX_REQUEST_ID_AGE.min(self.committed.control.settings.retention);
        if max_age.is_zero() {
            return self.committed.request_horizon;
        }
        self.committed.request_horizon.max(now - max_age)
    }

    /// Returns the segments whose request IDs must be restored to lower `loaded_request_time` to `time`,
    /// newest first.
    pub fn list_unloaded_segments(&self, time: Timestamp) -> Vec<Position> {
        let loaded_commit_time = self.loaded_request_time - MAX_REQUEST_ID_LEAD;
        let entries = self.committed.iterate_request_segments(time).rev();
        let entries = entries.filter(|entry| entry.commit_time < loaded_commit_time);
        entries.map(|entry| entry.position).collect()
    }

    /// Adds the request IDs of a segment.
    pub fn restore_requests(&mut self, header: &SegmentHeader) {
        for entry in header.iterate_entries(HashRange::ALL) {
            if entry.request.creation_time >= self.committed.request_horizon {
                self.requests.insert_request(&entry.request, header.get_txid(&entry));
            }
        }
        for record in &header.control_records {
            if let ControlRecord::RefuseRequest(request, read) = record {
                self.requests.insert_refusal(request, *read);
            }
        }
    }

    /// Adds the request IDs and the slices of a segment.
    pub fn restore_segment(&mut self, header: &Arc<SegmentHeader>) {
        self.restore_requests(header);
        self.append_segment(header);
    }

    /// Adds a committed segment, after checking that it continues the log.
    pub fn apply_segment(&mut self, header: &Arc<SegmentHeader>) -> Result<(), BucketError> {
        let name = || header.position.get_object_name();
        if header.previous != self.committed.head {
            let cause =
                format!("it follows {:?}; expected {:?}", header.previous, self.committed.head);
            return Err(BucketError::corrupt(&name(), cause));
        }
        self.restore_segment(header);
        self.commit_segment(header).map_err(|cause| BucketError::corrupt(&name(), cause))
    }

    /// Adds a segment's slices to the tails, and records its leading request IDs.
    pub fn append_segment(&mut self, header: &Arc<SegmentHeader>) {
        self.leading_requests.append_segment(header);
        let last_txid = header.get_link().last_txid;
        for (shard, tail) in self.committed.control.shards.iter().zip(&mut self.tails) {
            if last_txid > shard.watermark {
                tail.append_segment(header, shard.range);
            }
        }
    }

    /// Advances the head past an appended segment, and applies its control records.
    pub fn commit_segment(&mut self, header: &SegmentHeader) -> Result<(), String> {
        assert_eq!(
            header.previous, self.committed.head,
            "a segment must continue the committed log"
        );
        let head = header.get_link();
        for (index, tail) in self.tails.iter().enumerate() {
            if tail.find_last_txid(head.last_txid) > Some(header.previous.last_txid) {
                self.committed.control.end_snapshot_coverage(index, header.previous.last_txid);
            }
        }
        self.committed.control.expire_unrecorded_requests(header.previous.commit_time);
        self.committed.head = head;
        let SegmentLink { commit_time, last_txid, .. } = head;
        let entry = TimeEntry { position: header.position, commit_time, last_txid };
        self.committed.times.entries.push_back(entry);
        // In format 1, only release 0.3 recorded the clock, so a record does not outlast its epoch.
        let control = &mut self.committed.control;
        if header.position.slot == 0 && control.settings.format_version == FormatVersion::V1 {
            control.set_clock(None);
        }
        header.control_records.iter().try_for_each(|record| self.apply_record(record))?;
        // An upgraded store counts its usage from the upgrade on.
        if self.committed.control.settings.format_version >= FormatVersion::V4 {
            self.committed.control.usage.add_segment(header);
        }
        self.committed.request_horizon = self.get_request_horizon(commit_time);
        self.requests.expire_requests(self.committed.request_horizon);
        self.expire_leading_requests();
        let floor_time = self.committed.control.get_floor().commit_time;
        self.committed
            .times
            .trim_before(floor_time.min(self.committed.get_request_commit_horizon()));
        Ok(())
    }

    fn expire_leading_requests(&mut self) {
        let Checkpoint { control, request_horizon, expired_requests, .. } = &mut self.committed;
        self.leading_requests.expire_segments(*request_horizon);
        expired_requests.remove_before(*request_horizon);
        // A copy stores the replayed state of a source that may still have format 4.
        if control.settings.format_version >= FormatVersion::V5 {
            self.leading_requests.release_segments(control, expired_requests);
        }
    }

    fn apply_record(&mut self, record: &ControlRecord) -> Result<(), String> {
        let SegmentLink { end, commit_time, last_txid, .. } = self.committed.head;
        let shard_id = match record {
            ControlRecord::CommitManifest(_)
            | ControlRecord::ArchiveTimes(_)
            | ControlRecord::ArchiveUsage(_)
            | ControlRecord::StartFastLog(_)
                if self.committed.control.copy_id.is_some() =>
            {
                return Ok(());
            }
            ControlRecord::StartFastLog(_) if end.slot != 1 => {
                return Err(format!("it starts the fast log in slot {}; expected 0", end.slot - 1));
            }
            ControlRecord::StartFastLog(fast_epoch) => {
                self.committed.control.fast_epochs.insert(end.epoch, fast_epoch.clone());
                None
            }
            ControlRecord::CommitManifest(commit) => Some(commit.shard_id),
            ControlRecord::SplitShard(shard_id, _) => Some(*shard_id),
            ControlRecord::AdvanceFloor(floor) if !floor.is_within(self.committed.head) => {
                return Err(format!("the floor {floor:?} is beyond txid {last_txid}"));
            }
            _ => None,
        };
        let control = &mut self.committed.control;
        let index = control.shards.iter().position(|shard| Some(shard.id) == shard_id);
        let last_write_txid = index.map_or(last_txid, |index| {
            self.tails[index].find_last_txid(last_txid).unwrap_or(control.shards[index].watermark)
        });
        control.apply_record(record, commit_time, last_write_txid)?;
        match (record, index) {
            (ControlRecord::CommitManifest(commit), Some(index)) => {
                self.tails[index].trim_through(commit.watermark)
            }
            (ControlRecord::SplitShard(..), Some(index)) => {
                let parent = self.tails.remove(index);
                for child_index in [index, index + 1] {
                    let (mut tail, range) =
                        (ShardTail::default(), control.shards[child_index].range);
                    parent
                        .iterate_headers(Txid::ZERO)
                        .for_each(|header| tail.append_segment(header, range));
                    self.tails.insert(child_index, tail);
                }
            }
            (ControlRecord::ArchiveTimes(time), _) => self.committed.times.trim_before(*time),
            _ => self.tails.resize_with(control.shards.len(), ShardTail::default),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
