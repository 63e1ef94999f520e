//! The workload file. docs/benchmarks.md describes every field.

mod faults;
mod limits;
mod traffic;
mod validation;

/// A duration as text, for `#[serde(with)]`.
pub(crate) mod duration_text {
    pub use humantime_serde::serialize;
    pub use logkv_protocol::deserialize_duration as deserialize;
}

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
pub use faults::{Fault, FaultAction, ProcessTarget};
pub use limits::{ClusterLimits, Limit, TenantGroup};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use traffic::{
    KeyChoice, OperationGroup, OperationKind, ReplayGroup, SelectorKind, TenantChoice, WatchGroup,
};

use crate::LoadArguments;

/// The cluster and the limits of a trace.
const TRACE_WORKLOAD: &str = include_str!("trace.toml");
const MAX_BASE_DEPTH: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    /// A file, relative to this one, that supplies the absent fields. Arrays are not merged.
    #[serde(skip_serializing)]
    base: Option<PathBuf>,
    pub name: String,
    #[serde(with = "crate::workload::duration_text")]
    pub duration: Duration,
    /// The idle time between the load phase and the run.
    #[serde(with = "crate::workload::duration_text")]
    pub settle_time: Duration,
    /// The tenants whose complete history goes through `logkv-check`.
    pub history_tenant_count: u32,
    /// Further tenants, which are repeatedly written, given a short retention and deleted.
    pub deleted_tenant_count: u16,
    /// Sends reads and watches to uniformly random nodes instead of replicas.
    pub uses_random_nodes: bool,
    pub cluster: ClusterSettings,
    pub data: Data,
    pub operations: Vec<OperationGroup>,
    pub watches: Vec<WatchGroup>,
    pub replays: Vec<ReplayGroup>,
    pub faults: Vec<Fault>,
    pub limits: Vec<Limit>,
    pub cluster_limits: ClusterLimits,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            base: None,
            name: String::new(),
            duration: Duration::from_secs(120),
            settle_time: Duration::from_secs(3),
            history_tenant_count: 64,
            deleted_tenant_count: 0,
            uses_random_nodes: false,
            cluster: ClusterSettings::default(),
            data: Data::default(),
            operations: Vec::new(),
            watches: Vec::new(),
            replays: Vec::new(),
            faults: Vec::new(),
            limits: Vec::new(),
            cluster_limits: ClusterLimits::default(),
        }
    }
}

/// Options of `logkv up`, whose defaults apply to the absent ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSettings {
    pub compute_nodes: Option<u32>,
    pub sequencers: Option<u32>,
    pub bucket_profile: Option<String>,
    #[serde(with = "crate::workload::duration_text")]
    pub retention: Option<Duration>,
    pub up_options: Vec<String>,
}

/// What the load phase writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Data {
    pub tenant_count: u32,
    /// The Zipf exponent of the tenants' sizes and traffic.
    pub tenant_skew: f64,
    /// Replaces the largest tenant's share of the keys and the traffic.
    pub largest_tenant_share: Option<f64>,
    pub key_count: u64,
    /// The Zipf exponent of the keys' popularity within a tenant.
    pub key_skew: f64,
    /// Includes the shared prefix.
    pub key_size_bytes: usize,
    pub shared_prefix_bytes: usize,
    /// The mean of a log-normal distribution.
    pub value_size_bytes: u32,
    /// The standard deviation of the size's logarithm; 0 gives one size.
    pub value_size_sigma: f64,
    /// How many times each key is written; 0 leaves the store empty.
    pub version_count: u32,
    /// The writes of single keys that then age the state, as a multiple of `key_count`.
    pub overwrite_ratio: f64,
    /// `Uniform`, or `Zipf` for the popular keys of the run.
    pub overwrite_keys: KeyChoice,
    /// The fraction of each tenant's keys, from the first, that is then deleted.
    pub deleted_fraction: f64,
}

impl Default for Data {
    fn default() -> Self {
        Self {
            tenant_count: 40_000,
            tenant_skew: 0.9,
            largest_tenant_share: None,
            key_count: 1_000_000,
            key_skew: 0.99,
            key_size_bytes: 48,
            shared_prefix_bytes: 0,
            value_size_bytes: 1024,
            value_size_sigma: 1.0,
            version_count: 1,
            overwrite_ratio: 0.0,
            overwrite_keys: KeyChoice::Uniform,
            deleted_fraction: 0.0,
        }
    }
}

/// The file of `--faults`.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct FaultSchedule {
    faults: Vec<Fault>,
    limits: Vec<Limit>,
}

impl Workload {
    /// Reads the files that `arguments` name and applies the overrides.
    pub fn from_arguments(arguments: &LoadArguments) -> Result<Self> {
        let (mut workload, path): (Self, _) = match (&arguments.workload, &arguments.trace) {
            (Some(path), _) => (read_with_bases(path, 0)?.try_into()?, path),
            (None, Some(path)) => (toml::from_str(TRACE_WORKLOAD)?, path),
            (None, None) => anyhow::bail!("pass --workload FILE or --trace FILE"),
        };
        if workload.name.is_empty() {
            workload.name = path.file_stem().unwrap_or_default().to_string_lossy().into();
        }
        if let Some(path) = &arguments.faults {
            let schedule: FaultSchedule = read_toml(path)?;
            workload.faults.extend(schedule.faults);
            workload.limits.extend(schedule.limits);
        }
        workload.apply_overrides(arguments);
        workload
            .validate_fields()
            .with_context(|| format!("invalid workload {}", path.display()))?;
        Ok(workload)
    }

    fn apply_overrides(&mut self, arguments: &LoadArguments) {
        let get_ratio = |new: u32, old: u32| f64::from(new) / f64::from(old.max(1));
        let watch_ratio = match (arguments.watches, arguments.tenants) {
            (Some(count), _) => get_ratio(count, self.count_watches()),
            (None, Some(count)) => get_ratio(count, self.data.tenant_count),
            (None, None) => 1.0,
        };
        for group in &mut self.watches {
            group.count = (f64::from(group.count) * watch_ratio).round() as u32;
        }
        self.duration = arguments.duration.unwrap_or(self.duration);
        self.settle_time = arguments.settle_time.unwrap_or(self.settle_time);
        self.data.key_count = arguments.keys.unwrap_or(self.data.key_count);
        self.data.tenant_count = arguments.tenants.unwrap_or(self.data.tenant_count);
        self.data.value_size_bytes = arguments.value_size.unwrap_or(self.data.value_size_bytes);
        let file_tenant_count = arguments.history.as_ref().map(|_| u32::MAX);
        self.history_tenant_count =
            arguments.history_tenants.or(file_tenant_count).unwrap_or(self.history_tenant_count);
    }

    pub fn count_watches(&self) -> u32 {
        self.watches.iter().fold(0, |count, group| count.saturating_add(group.count))
    }
}

fn read_with_bases(path: &Path, depth: usize) -> Result<toml::Table> {
    anyhow::ensure!(depth < MAX_BASE_DEPTH, "{} has a cycle of base files", path.display());
    // Only the typed parse names the line of an invalid field.
    let (workload, table): (Workload, toml::Table) = (read_toml(path)?, read_toml(path)?);
    let Some(base_path) = workload.base else { return Ok(table) };
    let mut base = read_with_bases(&path.with_file_name("").join(base_path), depth + 1)?;
    base.remove("name");
    for (name, value) in table {
        match (base.get_mut(&name), value) {
            (Some(toml::Value::Table(fields)), toml::Value::Table(others)) => fields.extend(others),
            (_, value) => drop(base.insert(name, value)),
        }
    }
    base.remove("base");
    Ok(base)
}

fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = std::fs::read_to_string(path);
    let text = text.with_context(|| format!("cannot read {}", path.display()))?;
    toml::from_str(&text).with_context(|| format!("cannot parse {}", path.display()))
}
