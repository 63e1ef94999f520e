//! Samples the servers once a second.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{OptionFuture, join_all};
use logkv_client::v1;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::host::{DeviceReads, HostCounters, measure_stored_bytes};
use super::processes::{LocalServers, ProcessTable, RoleUsage};
use super::{BucketCounters, BucketStatistics, Cluster, Role};
use crate::clock::{Clock, SECOND_US};
use crate::store::connect_to_node;

const SAMPLE_TIMEOUT: Duration = Duration::from_millis(800);
const CONCURRENT_STATUS_COUNT: usize = 64;

/// The state at the end of one second of the run. What did not answer in time is absent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub second: u64,
    pub tail_record_count: Option<u64>,
    pub tail_size_bytes: Option<u64>,
    pub unmerged_delta_count: Option<u64>,
    /// Counted from the start of the run.
    pub bucket: Option<BucketCounters>,
    pub roles: BTreeMap<Role, RoleUsage>,
    /// From the devices of the compute nodes' directories, since the previous sample.
    pub device_reads: Option<DeviceReads>,
    /// In the compute nodes' directories.
    pub stored_bytes: u64,
    /// Since the previous sample.
    pub steal_time_ms: Option<u64>,
}

impl Sample {
    pub fn get_node_usage(&self) -> Option<&RoleUsage> {
        self.roles.get(&Role::Compute)
    }

    /// Returns `None` if no process is on this machine.
    pub fn sum_memory_bytes(&self) -> Option<u64> {
        self.roles.values().map(|usage| usage.memory_bytes).reduce(u64::saturating_add)
    }
}

/// The sum over the compute nodes that answered. The counts are those of the run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CacheUsage {
    pub memory_size_bytes: u64,
    pub disk_size_bytes: u64,
    pub hit_count: u64,
    pub miss_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterMeasurement {
    /// The directory of the benchmark's own cluster.
    pub data_directory: Option<String>,
    pub compute_node_count: usize,
    /// The mean over the shards, in the first status of the run.
    pub replica_count: Option<f64>,
    pub samples: Vec<Sample>,
    /// Counted during the run.
    pub bucket: Option<BucketStatistics>,
    /// Likewise, for all zonal buckets together.
    #[serde(default)]
    pub log_buckets: Option<BucketStatistics>,
    pub cache: CacheUsage,
}

/// What a [`Monitor`] samples.
pub enum Servers {
    Cluster(Box<Cluster>),
    /// A store that is not a logkv cluster. Each process has all of its data.
    External(LocalServers),
}

impl Servers {
    pub fn get_cluster(&self) -> Option<&Cluster> {
        match self {
            Self::Cluster(cluster) => Some(cluster),
            Self::External(_) => None,
        }
    }
}

pub struct Monitor {
    servers: Servers,
    host: HostCounters,
    processes: ProcessTable,
    last_statistics: Option<BucketStatistics>,
    /// By the index of the zonal bucket.
    last_log_statistics: BTreeMap<usize, BucketStatistics>,
    first_caches: Vec<Option<v1::CacheStatus>>,
    measurement: ClusterMeasurement,
}

impl Monitor {
    pub fn new(servers: Servers) -> anyhow::Result<Self> {
        let (compute_node_count, replica_count) = match &servers {
            Servers::Cluster(cluster) => (cluster.config.endpoints.len(), None),
            Servers::External(servers) => (0, Some(servers.process_ids.len() as f64)),
        };
        Ok(Self {
            servers,
            host: HostCounters::default(),
            processes: ProcessTable::new()?,
            last_statistics: None,
            last_log_statistics: BTreeMap::new(),
            first_caches: Vec::new(),
            measurement: ClusterMeasurement {
                compute_node_count,
                replica_count,
                ..Default::default()
            },
        })
    }

    /// Samples the run that starts at `start_us`. It may be cancelled.
    pub async fn sample_run(&mut self, clock: Clock, start_us: u64, second_count: u64) {
        self.first_caches = self.read_caches().await;
        clock.sleep_until(start_us).await;
        self.take_sample(0).await;
        for second in 0..second_count {
            clock.sleep_until(start_us + (second + 1) * SECOND_US).await;
            let sample = self.take_sample(second).await;
            self.measurement.samples.push(sample);
        }
    }

    pub async fn collect_measurement(mut self) -> ClusterMeasurement {
        let last_caches = self.read_caches().await;
        let usage = &mut self.measurement.cache;
        for (first, last) in self.first_caches.iter().zip(last_caches) {
            let Some(last) = last else { continue };
            // A restarted node counts from zero.
            let first = first.filter(|first| first.hit_count <= last.hit_count).unwrap_or_default();
            usage.memory_size_bytes += last.memory_size_bytes;
            usage.disk_size_bytes += last.disk_size_bytes;
            usage.hit_count += last.hit_count - first.hit_count;
            usage.miss_count += last.miss_count.saturating_sub(first.miss_count);
        }
        self.measurement
    }

    async fn take_sample(&mut self, second: u64) -> Sample {
        let sample = self.sample_host(second);
        let Some(cluster) = self.servers.get_cluster() else { return sample };
        let bucket = cluster.bucket.as_ref();
        let log_buckets = cluster.log_buckets.iter();
        let (log_statistics, status, statistics) = tokio::join!(
            join_all(log_buckets.map(|bucket| timeout(SAMPLE_TIMEOUT, bucket.get_statistics()))),
            timeout(SAMPLE_TIMEOUT, cluster.admin.get_status()),
            OptionFuture::from(
                bucket.map(|bucket| timeout(SAMPLE_TIMEOUT, bucket.get_statistics()))
            ),
        );
        for (index, result) in log_statistics.into_iter().enumerate() {
            if let Ok(Ok(current)) = result
                && let Some(previous) = self.last_log_statistics.insert(index, current.clone())
            {
                self.measurement
                    .log_buckets
                    .get_or_insert_default()
                    .add_difference(&previous, &current);
            }
        }
        let status = status.ok().and_then(Result::ok);
        if let Some(v1::Status { shards, .. }) = &status {
            let count: usize = shards.iter().map(|shard| shard.replica_urls.len()).sum();
            self.measurement.replica_count.get_or_insert(count as f64 / shards.len() as f64);
        }
        Sample {
            tail_record_count: status.as_ref().map(|status| status.tail_record_count),
            tail_size_bytes: status.as_ref().map(|status| status.tail_size_bytes),
            unmerged_delta_count: status.as_ref().map(|status| status.unmerged_delta_count),
            bucket: statistics.and_then(|result| self.add_statistics(result.ok()?.ok()?)),
            ..sample
        }
    }

    fn sample_host(&mut self, second: u64) -> Sample {
        let servers = match &self.servers {
            Servers::Cluster(cluster) => {
                let file = cluster.read_file();
                file.map(|file| self.processes.find_servers(&file)).unwrap_or_default()
            }
            Servers::External(servers) => servers.clone(),
        };
        Sample {
            second,
            roles: self.processes.measure_usage(&servers),
            device_reads: self.host.measure_device_reads(&servers.directories),
            steal_time_ms: self.host.measure_steal_time_ms(),
            stored_bytes: measure_stored_bytes(&servers.directories),
            ..Default::default()
        }
    }

    fn add_statistics(&mut self, current: BucketStatistics) -> Option<BucketCounters> {
        let previous = self.last_statistics.replace(current.clone())?;
        let statistics = self.measurement.bucket.get_or_insert_default();
        statistics.add_difference(&previous, &current);
        Some(statistics.total)
    }

    async fn read_caches(&self) -> Vec<Option<v1::CacheStatus>> {
        let Some(Cluster { config, .. }) = self.servers.get_cluster() else { return Vec::new() };
        let read_cache = async |url: &String| {
            let client = connect_to_node(config, url).ok()?;
            timeout(SAMPLE_TIMEOUT, client.get_status()).await.ok()?.ok()?.cache
        };
        let caches = futures::stream::iter(&config.endpoints).map(read_cache);
        caches.buffered(CONCURRENT_STATUS_COUNT).collect().await
    }
}
