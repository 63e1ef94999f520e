//! The tenants' usage, for billing and storage quotas (journal/usage.md).
//!
//! Every few seconds the sequencer logs a [`UsageRecord`]: the writes of the segments since the previous one,
//! and the reads and sizes that nodes have reported. [`UsageTotals`] are the sum of the records up to a
//! position. They are archived at the end of each hour, so a period's usage is the difference of two objects.

mod events;
mod rows;
mod totals;

use std::time::Duration;

use logkv_protocol::{Timestamp, Txid};
use serde::{Deserialize, Serialize};

pub use self::events::{UsageEvents, UsageKind};
pub use self::rows::{EncodedRows, SizeMeasurement, UsageRow, UsageRows, format_last_txid_name};
pub use self::totals::UsageTotals;
use crate::format::Position;

const HOUR_US: u64 = Duration::from_hours(1).as_micros() as u64;

/// Hours since 1970, in UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hour(pub u64);

impl Hour {
    /// Returns the hour that holds `time`.
    pub fn round_down(time: Timestamp) -> Self {
        Self(time.0 / HOUR_US)
    }

    /// Returns the first hour that starts at or after `time`.
    pub fn round_up(time: Timestamp) -> Self {
        Self(time.0.div_ceil(HOUR_US))
    }

    /// Returns the hour's first microsecond.
    pub fn get_start(self) -> Timestamp {
        Timestamp(self.0.saturating_mul(HOUR_US))
    }
}

/// Identifies a node's report of its reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReportId {
    /// Random. A reporter sends a report only after its previous one is committed.
    pub reporter_id: u64,
    /// Invariant: above that of the reporter's previous report.
    pub creation_time: Timestamp,
}

/// The usage since the previous record. Invariant: a segment has at most one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsageRecord {
    /// The hour of its writes' commit times. It never decreases along the log.
    pub hour: Hour,
    /// The records up to this one count the segments below this position.
    pub counted_end: Position,
    /// The last txid of those segments.
    pub counted_txid: Txid,
    /// The reports that `rows` include.
    pub reports: Vec<ReportId>,
    /// What is added to each tenant's totals.
    pub rows: EncodedRows,
    /// Whether it skips missing or corrupt segments, whose writes are never counted. It is false before format 5.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_lost_segments: bool,
}
