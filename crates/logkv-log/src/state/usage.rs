//! Where the tenants' [usage](crate::usage) is stored, and who exceeds a storage quota.

use imbl::OrdMap;
use logkv_protocol::{Tenant, TenantHash, Timestamp};
use serde::{Deserialize, Serialize};

use super::settings::deserialize_map;
use super::{Checkpoint, ControlRecord};
use crate::format::{Position, SegmentHeader};

/// All usage is the sum of the archive, the records and the uncounted transactions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UsageState {
    /// The `end` of the newest archived [`crate::usage::UsageTotals`].
    pub archive: Option<Position>,
    /// The segments with the later records, in log order.
    pub record_positions: Vec<Position>,
    /// The position from which no record counts the segments, unless they have no transactions.
    pub uncounted_start: Option<Position>,
    /// The last exact size of each tenant that was over its quota then, by hash and stored name.
    #[serde(deserialize_with = "deserialize_map")]
    pub excess_sizes: OrdMap<(TenantHash, String), u64>,
}

impl Checkpoint {
    /// Returns the position of the oldest uncounted segment, and an upper bound of its commit time.
    pub fn find_oldest_uncounted(&self) -> Option<(Position, Timestamp)> {
        let start = self.control.usage.uncounted_start?;
        // The time index ends at the floor, but the earlier floors stay while their segments do.
        let floor = self.control.floors.iter().find(|floor| floor.position >= start).copied();
        let entries = floor.into_iter().chain(self.times.find_by_position(start));
        Some((start, entries.map(|entry| entry.commit_time).min()?))
    }
}

impl UsageState {
    /// Returns whether the usage needs the segment at `position`, or an earlier one.
    pub fn needs_segments_through(&self, position: Position) -> bool {
        let mut starts = self.record_positions.first().into_iter().chain(&self.uncounted_start);
        starts.any(|start| *start <= position)
    }

    /// Returns whether a tenant with `hash` has an excess size.
    #[inline]
    pub fn has_excess_size(&self, hash: TenantHash) -> bool {
        let next = self.excess_sizes.get_next(&(hash, String::new()));
        next.is_some_and(|((next_hash, _), _)| *next_hash == hash)
    }

    /// Returns the excess size of the stored `tenant`.
    pub fn find_excess_size(&self, tenant: Tenant<'_>) -> Option<u64> {
        self.excess_sizes.get(&(tenant.hash, tenant.name.to_owned())).copied()
    }

    pub(super) fn set_excess_size(&mut self, name: &str, size_bytes: Option<u64>) {
        let key = (Tenant::from_stored_name(name).hash, name.to_owned());
        match size_bytes {
            Some(size_bytes) => self.excess_sizes.insert(key, size_bytes),
            None => self.excess_sizes.remove(&key),
        };
    }

    pub(super) fn set_archive(&mut self, end: Position) {
        self.archive = self.archive.max(Some(end));
        self.record_positions.retain(|position| *position >= end);
    }

    /// Adds the transactions and the usage record of a committed segment.
    pub(super) fn add_segment(&mut self, header: &SegmentHeader) {
        let last_txid = header.get_link().last_txid;
        if last_txid > header.previous.last_txid {
            self.uncounted_start.get_or_insert(header.position);
        }
        for record in &header.control_records {
            if let ControlRecord::RecordUsage(record) = record {
                self.record_positions.push(header.position);
                self.uncounted_start =
                    (record.counted_txid < last_txid).then_some(record.counted_end);
            }
        }
    }
}
