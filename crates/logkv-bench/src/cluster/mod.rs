//! The cluster under test: its description, its samples and its faults.

mod bucket;
mod faults;
mod launcher;
mod monitor;
mod processes;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
pub use bucket::{BucketCounters, BucketStatistics};
pub use faults::{FaultEvent, FaultInjector};
pub use launcher::LocalCluster;
use logkv_client::{Client, ClientConfig, Environment};
pub use monitor::{CacheUsage, ClusterMeasurement, Monitor, Sample};
pub use processes::{ResourceGuard, Role, measure_cpu_time};
use serde::{Deserialize, Deserializer};

/// `cluster.json`. Only `admin_token` and the compute nodes' URLs are required.
#[derive(Clone, Deserialize)]
struct ClusterFile {
    admin_token: String,
    bucket: Option<ProcessEntry>,
    #[serde(default)]
    sequencers: Vec<ProcessEntry>,
    compute_nodes: Vec<ProcessEntry>,
}

#[derive(Clone, Deserialize)]
struct ProcessEntry {
    pid: Option<u32>,
    /// A URL, or `host:port` for a sequencer.
    #[serde(default, alias = "address", deserialize_with = "deserialize_nullable")]
    url: String,
    cache_dir: Option<PathBuf>,
}

fn deserialize_nullable<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

impl ClusterFile {
    fn read(path: &Path) -> Result<Self> {
        let parse = || -> Result<Self> {
            let text = std::fs::read_to_string(path)?;
            let file: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
            ensure!(!file.compute_nodes.is_empty(), "compute_nodes is empty");
            Ok(file)
        };
        parse().with_context(|| format!("cannot read the cluster file {}", path.display()))
    }

    fn list_processes(&self) -> impl Iterator<Item = (Role, &ProcessEntry)> {
        (self.bucket.iter().map(|entry| (Role::Bucket, entry)))
            .chain(self.sequencers.iter().map(|entry| (Role::Sequencer, entry)))
            .chain(self.compute_nodes.iter().map(|entry| (Role::Compute, entry)))
    }
}

/// The operator's view of a running cluster.
#[derive(Clone)]
pub struct Cluster {
    /// Is read again whenever process IDs are needed, because a restart changes them.
    file_path: PathBuf,
    pub config: ClientConfig,
    pub admin: Client,
    /// `None` without a bucket stand-in.
    bucket: Option<bucket::BucketControl>,
}

impl Cluster {
    pub fn open(file_path: &Path, ca_certificate_pem: Option<Vec<u8>>) -> Result<Self> {
        let file = ClusterFile::read(file_path)?;
        let endpoints = file.compute_nodes.iter().map(|node| node.url.clone()).collect();
        let config = ClientConfig {
            ca_certificate_pem,
            ..ClientConfig::new(endpoints, file.admin_token.clone())
        };
        let admin_config = ClientConfig { is_direct: true, ..config.clone() };
        let bucket = file.bucket.filter(|bucket| bucket.url.starts_with("http://"));
        let bucket =
            bucket.map(|bucket| bucket::BucketControl::new(&bucket.url, &file.admin_token));
        Ok(Self {
            file_path: file_path.into(),
            admin: Client::connect(Environment::from_system(), admin_config)?,
            config,
            bucket: bucket.transpose()?,
        })
    }

    fn read_file(&self) -> Result<ClusterFile> {
        ClusterFile::read(&self.file_path)
    }
}
