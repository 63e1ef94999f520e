//! What a run must meet in order to pass, besides having no violation.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Limits on the operations with one name that were scheduled from `from` until `until`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limit {
    /// A name in the report, or `*` for each.
    pub operation: String,
    /// By default the limits apply to all tenants and to the least active half.
    pub tenants: Option<TenantGroup>,
    #[serde(with = "crate::workload::duration_text")]
    pub from: Duration,
    #[serde(with = "crate::workload::duration_text")]
    pub until: Option<Duration>,
    /// Applies the limits once for each fault, from this long after its end until the next fault.
    #[serde(with = "crate::workload::duration_text")]
    pub after_fault: Option<Duration>,
    /// Applies the limits to each second by itself.
    pub every_second: bool,
    /// Omits the limits if the run has no such operation. Otherwise they are not evaluated.
    pub optional: bool,
    #[serde(with = "crate::workload::duration_text")]
    pub p50: Option<Duration>,
    #[serde(with = "crate::workload::duration_text")]
    pub p99: Option<Duration>,
    #[serde(with = "crate::workload::duration_text")]
    pub max: Option<Duration>,
    pub min_success_ratio: Option<f64>,
    /// Successes at multiple 1, by default of all tenants only.
    pub min_rate_per_s: Option<f64>,
    /// The longest time after a fault in which no new operation succeeds.
    #[serde(with = "crate::workload::duration_text")]
    pub median_recovery: Option<Duration>,
    #[serde(with = "crate::workload::duration_text")]
    pub max_recovery: Option<Duration>,
    /// The longest time from a fault's end until the operation is normal.
    #[serde(with = "crate::workload::duration_text")]
    pub normal_after: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TenantGroup {
    All,
    /// All but the hot tenants.
    Others,
    LeastActiveHalf,
}

/// Limits on the samples of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterLimits {
    /// The tail, the unmerged deltas, memory and the bucket's size must not grow in the second
    /// half of a run of at least this duration. A shorter run ends before the first deletions.
    #[serde(with = "crate::workload::duration_text")]
    pub level_after: Option<Duration>,
    pub max_tail_record_count: Option<u64>,
    /// GET, HEAD and LIST requests, from the first fault if there is one.
    pub max_bucket_read_count: Option<u64>,
    /// Of the bucket requests in the same period.
    pub max_throttled_ratio: Option<f64>,
}
