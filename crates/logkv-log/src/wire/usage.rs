//! The calls about the tenants' [usage](crate::usage).

use serde::{Deserialize, Serialize};

use crate::shard::NodeId;
use crate::usage::{EncodedRows, Hour, ReportId, SizeMeasurement, UsageRow};

/// A request to the sequencer. Each is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UsageCall {
    /// Answered once a committed record includes the report.
    ReportReads(ReadReport),
    /// Answered with the next tasks in the shards that the node indexes, or with none after a few seconds.
    TakeSizeTasks(NodeId, SizePurpose),
    /// Rows that have only sizes, by stored tenant name. An empty one says that the tenant exists.
    ReportSizes(Vec<(String, UsageRow)>),
    /// Answered with a page whose `next_cursor` is the `previous_name` of the next.
    ReadPage(UsageQuery),
    /// Answered with an upper bound of the last txid of each stored name, or 0, and then with the [`UsageRow::last_txid`]
    /// of each. Release 0.5 neither sends nor reads that second half.
    ReadLastTxids(Vec<String>),
}

/// The reads and watch events that a node has served since its previous report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadReport {
    pub id: ReportId,
    pub rows: EncodedRows,
    /// Whether the node waits for the commit to exit.
    pub is_urgent: bool,
}

/// Why a tenant is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SizePurpose {
    /// It needs the size at once.
    Quota,
    /// It can wait.
    Billing,
}

/// A request to measure a tenant at the latest txid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SizeTask {
    /// The stored name.
    pub tenant: String,
    /// See [`SizeMeasurement::change_total`].
    pub change_total: u64,
    /// See [`UsageRow::exact_size`].
    pub exact_size: Option<SizeMeasurement>,
}

impl SizeTask {
    /// The most tasks in an answer to [`UsageCall::TakeSizeTasks`].
    pub const MAX_COUNT_PER_CALL: usize = 1024;
}

/// One page of the usage from `from_hour` to `to_hour`, exclusive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageQuery {
    pub from_hour: Hour,
    pub to_hour: Hour,
    /// A public name, or `None` for all tenants.
    pub tenant: Option<String>,
    /// The stored name after which the page starts.
    pub previous_name: String,
    pub limit: usize,
}
