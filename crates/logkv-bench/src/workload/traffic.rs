//! The requests, watches and replays of a workload. Times are offsets from the start of the run.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Requests of one kind, which arrive as a Poisson process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OperationGroup {
    /// The name in limits and reports, which groups may share. The default is the kind's.
    pub name: Option<String>,
    pub kind: OperationKind,
    /// At multiple 1.
    pub rate_per_s: f64,
    pub tenants: TenantChoice,
    /// Needs `tenants` to name one tenant.
    pub rotation: Option<Rotation>,
    pub keys: KeyChoice,
    /// The fraction of the writes that are deletes.
    pub delete_fraction: f64,
    /// The consecutive keys of a write or a batch get, or the rows of a scan.
    pub key_count: u32,
    /// If set, each request's key count is uniform from `key_count` to this, inclusive.
    pub max_key_count: Option<u32>,
    /// Reads as of the newest txid that had been acknowledged this long ago.
    #[serde(with = "crate::workload::duration_text")]
    pub age: Option<Duration>,
    /// If set, each read's age is uniform from `age` to this.
    #[serde(with = "crate::workload::duration_text")]
    pub max_age: Option<Duration>,
    /// If set, each read's time is rounded down to a multiple of this, so that reads share snapshots.
    #[serde(with = "crate::workload::duration_text")]
    pub snapshot_period: Option<Duration>,
    /// The time to live of an expiring write.
    #[serde(with = "crate::workload::duration_text")]
    pub ttl: Option<Duration>,
    /// The period at which every tenant's popular keys are replaced with others.
    #[serde(with = "crate::workload::duration_text")]
    pub hot_set_period: Option<Duration>,
    #[serde(with = "crate::workload::duration_text")]
    pub from: Duration,
    #[serde(with = "crate::workload::duration_text")]
    pub until: Option<Duration>,
    pub burst: Option<Burst>,
}

impl Default for OperationGroup {
    fn default() -> Self {
        Self {
            name: None,
            kind: OperationKind::Get,
            rate_per_s: 0.0,
            tenants: TenantChoice::default(),
            rotation: None,
            keys: KeyChoice::Zipf,
            delete_fraction: 0.0,
            key_count: 1,
            max_key_count: None,
            age: None,
            max_age: None,
            snapshot_period: None,
            ttl: None,
            hot_set_period: None,
            from: Duration::ZERO,
            until: None,
            burst: None,
        }
    }
}

impl OperationGroup {
    /// Returns the ranks that get all of the requests in turn, or none if the requests are spread.
    pub fn list_ranks(&self, tenant_count: usize) -> Vec<usize> {
        let Some(first_rank) = self.tenants.get_rank(tenant_count) else { return Vec::new() };
        let count = self.rotation.map_or(1, |rotation| rotation.tenant_count as usize);
        (first_rank..first_rank + count).map(|rank| rank % tenant_count).collect()
    }

    pub fn get_name(&self) -> &str {
        self.name.as_deref().unwrap_or(match (self.kind, self.age) {
            (OperationKind::Write, _) => "write",
            (OperationKind::Get, None) => "get",
            (OperationKind::Get, Some(_)) => "as_of_get",
            (OperationKind::BatchGet, _) => "batch_get",
            (OperationKind::ReverseScan, _) => "reverse_scan",
            (OperationKind::Scan, None) => "scan",
            (OperationKind::Scan, Some(_)) => "as_of_scan",
            (OperationKind::Update, _) => "update",
            (OperationKind::ConditionalUpdate, _) => "conditional_update",
            (OperationKind::Add, _) => "add",
            (OperationKind::ExpiringWrite, _) => "expiring_write",
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Write,
    Get,
    BatchGet,
    Scan,
    /// Reads the keys of a scan from the highest.
    ReverseScan,
    /// A get, then a put.
    Update,
    /// A get, then a put on the condition that the key is unchanged. It is not retried.
    ConditionalUpdate,
    /// Adds 1 to a counter of the tenant's companion.
    Add,
    /// Puts keys of the tenant's companion, with a time to live.
    ExpiringWrite,
}

/// Moves the requests to the tenant of the next rank every `period`, among `tenant_count` tenants.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rotation {
    #[serde(with = "crate::workload::duration_text")]
    pub period: Duration,
    pub tenant_count: u32,
}

/// Multiplies the rate by `factor` during the last `duration` of every `period`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    #[serde(with = "crate::workload::duration_text")]
    pub period: Duration,
    #[serde(with = "crate::workload::duration_text")]
    pub duration: Duration,
    pub factor: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TenantChoice {
    /// In proportion to the tenants' sizes.
    #[default]
    Weighted,
    /// Watches take the tenants in turn, so that each has the same number.
    Uniform,
    Largest,
    /// One tenant, by decreasing size from 0, modulo the number of tenants.
    Rank(u32),
    /// The part of [`Self::Weighted`] traffic that goes to the tenants that no group singles out.
    Others,
    /// Uniformly among the smaller half.
    LeastActiveHalf,
    /// The part of [`Self::Weighted`] traffic that goes to the first shard of a new store with 16.
    FirstShard,
    /// The rest of that traffic.
    OtherShards,
}

impl TenantChoice {
    /// Returns `None` unless it names one tenant.
    pub fn get_rank(self, tenant_count: usize) -> Option<usize> {
        match self {
            Self::Largest => Some(0),
            Self::Rank(rank) => Some(rank as usize % tenant_count),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyChoice {
    Zipf,
    Uniform,
    /// Uniformly among this many of the most popular keys.
    Hottest(u32),
    /// The tenant's first key. A scan starts there.
    First,
    /// Keys that are never written, between those that are.
    Absent,
    /// A key after all others.
    New,
    /// Zipf, from the newest key.
    Recent,
    /// The first key that neither the load phase nor an earlier request of this kind deleted.
    Oldest,
    /// Uniformly among the keys before [`Self::Oldest`].
    Deleted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SelectorKind {
    #[default]
    Tenant,
    /// A prefix of up to 128 keys.
    Directory,
    Key,
    /// A prefix under which nothing is written.
    Idle,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WatchGroup {
    /// Not multiplied.
    pub count: u32,
    pub tenants: TenantChoice,
    pub selector: SelectorKind,
    /// When the watches open. By default they are open before the run starts.
    #[serde(with = "crate::workload::duration_text")]
    pub from: Option<Duration>,
    /// Starts after the newest txid that had been acknowledged this long before.
    #[serde(with = "crate::workload::duration_text")]
    pub age: Option<Duration>,
    /// If set, each watch's age is uniform from `age` to this.
    #[serde(with = "crate::workload::duration_text")]
    pub max_age: Option<Duration>,
    /// The transactions that each watch takes a second, if it is a slow subscriber.
    pub consume_per_s: Option<f64>,
    /// Closes every watch at this time and resumes it at once.
    #[serde(with = "crate::workload::duration_text")]
    pub resume_at: Option<Duration>,
}

/// Replays that follow one another without a pause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplayGroup {
    /// The default is `replay`.
    pub name: Option<String>,
    /// The replays in progress at any time.
    pub concurrency: u16,
    #[serde(default)]
    pub tenants: TenantChoice,
    #[serde(default)]
    pub selector: SelectorKind,
    /// Starts after the newest txid that had been acknowledged this long ago.
    #[serde(with = "crate::workload::duration_text")]
    pub age: Duration,
}

impl ReplayGroup {
    pub fn get_name(&self) -> &str {
        self.name.as_deref().unwrap_or("replay")
    }
}
