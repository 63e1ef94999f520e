//! The sum of the usage records up to a position.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use logkv_protocol::{Timestamp, Txid};
use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::{BucketClient, BucketError};
use serde::{Deserialize, Serialize};

use super::rows::LAST_TXID_PREFIX;
use super::{Hour, ReportId, SizeMeasurement, UsageRecord, UsageRow};
use crate::format::{Position, USAGE_PREFIX, is_log_object};

/// An older report is discarded, since its reporter may be forgotten.
const MAX_REPORT_AGE: Duration = Duration::from_hours(24);
/// That of 40,000 tenants.
const SIZE_HINT_BYTES: u64 = 2 << 20;
const CONCURRENT_READS: usize = 8;
/// The row whose empty size has an upper bound of the txids that the losses before its record had counted.
const LOSS_BOUND_NAME: &str = "_lost_txid";

/// It depends only on the log and the previous archive, so every sequencer archives the same bytes under a name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UsageTotals {
    /// The position after the segment of the last record.
    pub end: Position,
    /// The hour of that record.
    pub hour: Hour,
    /// For each earlier hour that has a record, the `end` of the archive with its last one.
    pub hour_ends: BTreeMap<Hour, Position>,
    /// The creation time of each reporter's last report.
    report_times: BTreeMap<u64, Timestamp>,
    /// By stored tenant name. No row is ever removed.
    pub rows: BTreeMap<String, UsageRow>,
    /// The hours that may lack records, which only a lost archive or segment had. It is empty before format 5.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_hours: Vec<RangeInclusive<Hour>>,
    /// For each of `lost_hours`, the segments whose records are left out. An archive may lack the last entries.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    lost_positions: Vec<Range<Position>>,
}

impl Stored for UsageTotals {
    const MAGIC: [u8; 4] = *b"LKUS";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn matches_name(&self, name: &str) -> bool {
        name == Self::get_object_name(self.end)
    }
}

impl UsageTotals {
    /// Returns the name of the archive with `end`. Names sort in log order.
    pub fn get_object_name(end: Position) -> String {
        format!("{USAGE_PREFIX}{:010}-{:012}", end.epoch.0, end.slot)
    }

    /// Reads the archive with `end`.
    pub async fn read(bucket: &BucketClient, end: Position) -> Result<Self, BucketError> {
        Ok(Self::read_object(bucket, end).await?.0)
    }

    /// Like [`Self::read`], and also returns the object's bytes.
    pub async fn read_object(
        bucket: &BucketClient,
        end: Position,
    ) -> Result<(Self, Bytes), BucketError> {
        let name = Self::get_object_name(end);
        let bytes = bucket.get(&name, SIZE_HINT_BYTES).await?;
        bucket
            .get_environment()
            .run_blocking(move || Ok((Self::decode(&name, &bytes)?, bytes)))
            .await
    }

    /// Reads the archive with `end`, and those of the hours before it.
    pub async fn verify_archives(bucket: &BucketClient, end: Position) -> Result<(), BucketError> {
        let totals = match Self::read(bucket, end).await {
            // A running store may have replaced it.
            Err(BucketError::NotFound(name)) => {
                let next = bucket.find_first(USAGE_PREFIX, &name, is_log_object).await?;
                bucket.get_stored(&next.ok_or(BucketError::NotFound(name))?.name).await?
            }
            outcome => outcome?,
        };
        let read_hour = |end| async move { Self::read(bucket, end).await.map(drop) };
        let hour_ends = stream::iter(totals.hour_ends.into_values()).map(Ok);
        hour_ends.try_for_each_concurrent(CONCURRENT_READS, read_hour).await
    }

    /// Returns the names of the earlier archives that end an hour.
    pub fn list_hour_names(&self) -> BTreeSet<String> {
        self.hour_ends.values().copied().map(Self::get_object_name).collect()
    }

    /// Returns a predicate for the names of the earlier archives that are never deleted. Those end an hour, or
    /// may have the only copy of lost records, among which the ends of the hours are unknown.
    pub fn create_permanent_name_filter(&self) -> impl Fn(&String) -> bool + use<> {
        let hour_names = self.list_hour_names();
        let lost_names = Vec::from_iter(
            (self.lost_positions.iter().filter(|lost| !lost.is_empty()))
                .map(|lost| Self::get_object_name(lost.start)..=Self::get_object_name(lost.end)),
        );
        move |name| hour_names.contains(name) || lost_names.iter().any(|lost| lost.contains(name))
    }

    /// Returns whether a record of `hour` makes these the totals of an hour's end, which must be archived.
    pub fn is_ended_by(&self, hour: Hour) -> bool {
        self.end != Position::default() && self.hour < hour
    }

    /// Returns whether a loss explains why two terms have computed different totals for one `end`: they have
    /// recorded other losses, or one is of an earlier build, whose loss has cleared the rows of the last txids.
    pub fn differs_by_loss(&self, other: &Self) -> bool {
        let remove_last_txids = |totals: &Self| {
            let mut totals = totals.clone();
            totals.rows.retain(|name, _| !name.starts_with(LAST_TXID_PREFIX));
            totals
        };
        self.lost_hours != other.lost_hours
            || self.lost_positions != other.lost_positions
            || !self.lost_hours.is_empty() && remove_last_txids(self) == remove_last_txids(other)
    }

    /// Returns whether these have exactly the records of `earlier` below its `end`. Only then is the difference
    /// of the two a period's usage. It is false if a loss separates them, such as for a restored archive.
    pub fn is_continuation_of(&self, earlier: &Self) -> bool {
        let loss_count = earlier.lost_hours.len();
        let next_loss = self.lost_positions.get(loss_count);
        self.lost_hours.starts_with(&earlier.lost_hours)
            && self.lost_positions.starts_with(&earlier.lost_positions)
            && (self.lost_hours.len() == loss_count
                || next_loss.is_some_and(|positions| positions.start >= earlier.end))
    }

    /// Records that the next records, which are below `end` and not after `last_hour`, are lost.
    pub fn record_loss(&mut self, end: Position, last_hour: Hour) {
        // A loss without positions may precede any archive.
        self.lost_positions.resize(self.lost_hours.len(), Range::default());
        self.lost_positions.push(self.end..end);
        self.lost_hours.push(self.hour..=last_hour.max(self.hour));
        // They had changes and measurements, so every tenant is measured again. The last loss's bound ends too.
        for (name, row) in &mut self.rows {
            if !name.starts_with(LAST_TXID_PREFIX) {
                (row.size, row.exact_size) = (None, None);
            }
        }
    }

    /// Returns an upper bound of the txids that the rows may lack. `term_start_txid` is the last txid of the earlier
    /// terms, and is the bound until a record has stored one, since a term finds only their usage lost.
    pub fn get_loss_bound(&self, term_start_txid: Txid) -> Option<Txid> {
        self.find_stored_loss_bound().or((!self.lost_hours.is_empty()).then_some(term_start_txid))
    }

    /// Returns the row that stores [`Self::get_loss_bound`], if the next record must have it.
    pub fn create_loss_bound_row(&self, term_start_txid: Txid) -> Option<(String, UsageRow)> {
        let is_stored = self.find_stored_loss_bound().is_some();
        let txid = self.get_loss_bound(term_start_txid).filter(|_| !is_stored)?;
        let size = Some(SizeMeasurement { txid, ..Default::default() });
        Some((LOSS_BOUND_NAME.into(), UsageRow { size, ..Default::default() }))
    }

    fn find_stored_loss_bound(&self) -> Option<Txid> {
        Some(self.rows.get(LOSS_BOUND_NAME)?.size?.txid)
    }

    fn get_report_horizon(&self) -> Timestamp {
        self.hour.get_start() - MAX_REPORT_AGE
    }

    /// Returns whether it is certain that no record includes the report with `id`.
    pub fn is_new_report(&self, id: ReportId) -> bool {
        id.creation_time >= self.get_report_horizon()
            && self.report_times.get(&id.reporter_id).is_none_or(|time| *time < id.creation_time)
    }

    /// Adds `record`, which is the next one in the log, in the segment at `position`.
    pub fn add_record(
        &mut self,
        position: Position,
        record: &UsageRecord,
    ) -> Result<(), BucketError> {
        assert!(position >= self.end, "the record at {position:?} must follow {:?}", self.end);
        let rows = (record.rows.decode_rows())
            .map_err(|cause| BucketError::corrupt(&position.get_object_name(), cause))?;
        if record.has_lost_segments {
            self.record_loss(self.end, record.hour);
        }
        if self.is_ended_by(record.hour) {
            self.hour_ends.insert(self.hour, self.end);
        }
        (self.end, self.hour) = (position.get_next(), record.hour);
        let horizon = self.get_report_horizon();
        self.report_times
            .extend(record.reports.iter().map(|id| (id.reporter_id, id.creation_time)));
        self.report_times.retain(|_, time| *time >= horizon);
        for (name, mut row) in rows {
            let sum = self.rows.entry(name).or_default();
            if !self.lost_hours.is_empty() {
                // A `change_total` that includes lost writes would hide as many bytes of later changes.
                row.remove_sizes_above(sum.get_change_total() + row.get_change_total());
            }
            sum.add_row(&row);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::Epoch;

    /// Returns totals up to `end_slot`, which have lost each range of `lost_slots` in the same hour.
    fn create_totals(lost_slots: &[[u64; 2]], end_slot: u64) -> UsageTotals {
        let mut totals = UsageTotals::default();
        for [start, end] in lost_slots {
            totals.end = Epoch(1).get_position(*start);
            totals.record_loss(Epoch(1).get_position(*end), Hour(0));
        }
        UsageTotals { end: Epoch(1).get_position(end_slot), ..totals }
    }

    #[test]
    fn totals_continue_only_an_archive_with_the_same_earlier_losses() {
        let mut last = create_totals(&[[1, 3], [6, 7]], 9);
        for (lost_slots, end_slot, is_continued) in [
            (&[][..], 1, true),
            (&[], 2, false),
            (&[[1, 3]], 6, true),
            (&[[1, 3]], 8, false),
            (&[[1, 4]], 6, false),
            (&[[1, 3], [6, 7]], 8, true),
            (&[[1, 3], [6, 7], [7, 8]], 8, false),
        ] {
            let first = create_totals(lost_slots, end_slot);
            assert_eq!(last.is_continuation_of(&first), is_continued, "{first:?}");
        }
        last.lost_positions.clear();
        assert!(!last.is_continuation_of(&create_totals(&[], 2)));
    }
}
