//! The cluster under test: its description, its samples and its faults.

mod bucket;
mod directory;
mod faults;
mod host;
mod launcher;
mod monitor;
mod processes;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
pub use bucket::{BucketCounters, BucketStatistics};
pub use faults::{FaultEvent, FaultInjector};
pub use launcher::LocalCluster;
use logkv_client::{Client, ClientConfig, Environment};
use logkv_protocol::cluster_file::{ClusterFile, ProcessEntry};
pub use monitor::{CacheUsage, ClusterMeasurement, Monitor, Sample, Servers};
pub use processes::{LocalServers, ResourceGuard, Role};

fn read_cluster_file(path: &Path) -> Result<ClusterFile> {
    ClusterFile::read(path)
        .with_context(|| format!("cannot read the cluster file {}", path.display()))
}

fn list_processes(file: &ClusterFile) -> impl Iterator<Item = (Role, &ProcessEntry)> {
    (file.bucket.iter().map(|entry| (Role::Bucket, &entry.process)))
        .chain(file.log_buckets.iter().map(|entry| (Role::LogBucket, entry)))
        .chain(file.sequencers.iter().map(|entry| (Role::Sequencer, entry)))
        .chain(file.compute_nodes.iter().map(|entry| (Role::Compute, entry)))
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
    log_buckets: Vec<bucket::BucketControl>,
}

impl Cluster {
    pub fn open(file_path: &Path, ca_certificate_pem: Option<Vec<u8>>) -> Result<Self> {
        let file = read_cluster_file(file_path)?;
        ensure!(!file.compute_nodes.is_empty(), "{} has no compute_nodes", file_path.display());
        let endpoints = file.list_node_urls();
        let config = ClientConfig {
            ca_certificate_pem,
            ..ClientConfig::new(endpoints, file.admin_token.clone())
        };
        let admin_config = ClientConfig { is_direct: true, ..config.clone() };
        let bucket = file
            .bucket
            .map(|bucket| bucket.process)
            .filter(|bucket| bucket.url.starts_with("http://"));
        let bucket =
            bucket.map(|bucket| bucket::BucketControl::new(&bucket.url, &file.admin_token));
        let log_buckets = file.log_buckets.iter();
        let log_buckets =
            log_buckets.map(|each| bucket::BucketControl::new(&each.url, &file.admin_token));
        Ok(Self {
            log_buckets: log_buckets.collect::<Result<_>>()?,
            file_path: file_path.into(),
            admin: Client::connect(Environment::from_system(), admin_config)?,
            config,
            bucket: bucket.transpose()?,
        })
    }

    fn read_file(&self) -> Result<ClusterFile> {
        read_cluster_file(&self.file_path)
    }
}
