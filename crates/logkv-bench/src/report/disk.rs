//! What the compute nodes read from their disks, wrote to them and stored on them.

use serde::Serialize;

use super::resources::{compute_mean, compute_ratio};
use crate::cluster::{ClusterMeasurement, Sample};
use crate::workload::{KeyChoice, Workload};

/// docs/benchmarks.md defines the fields.
#[derive(Serialize)]
pub struct DiskReport {
    pub reads_per_s: Option<f64>,
    pub device_read_bytes_per_s: Option<f64>,
    pub read_bytes_per_s: f64,
    pub written_bytes_per_s: f64,
    pub written_per_log_byte: Option<f64>,
    pub max_stored_bytes: u64,
    pub stored_per_live_byte: Option<f64>,
}

impl DiskReport {
    /// Returns `None` if no compute node is on this machine.
    pub fn from_measurement(cluster: &ClusterMeasurement, workload: &Workload) -> Option<Self> {
        let ClusterMeasurement { samples, bucket, replica_count, .. } = cluster;
        let usages = || samples.iter().filter_map(Sample::get_node_usage);
        let device_reads = || samples.iter().filter_map(|sample| sample.device_reads);
        let log = bucket.as_ref().and_then(|bucket| bucket.prefixes.get("log"));
        let max_stored_bytes = samples.iter().map(|sample| sample.stored_bytes).max()?;
        let compute_replica_ratio = |disk_bytes: u64, data_bytes: Option<f64>| {
            compute_ratio(disk_bytes as f64, data_bytes? * (*replica_count)?)
        };
        Some(Self {
            reads_per_s: compute_mean(device_reads().map(|reads| reads.count)),
            device_read_bytes_per_s: compute_mean(device_reads().map(|reads| reads.size_bytes)),
            read_bytes_per_s: compute_mean(usages().map(|usage| usage.disk_read_bytes))?,
            written_bytes_per_s: compute_mean(usages().map(|usage| usage.disk_written_bytes))?,
            written_per_log_byte: compute_replica_ratio(
                usages().map(|usage| usage.disk_written_bytes).sum(),
                log.map(|log| log.written_bytes as f64),
            ),
            max_stored_bytes,
            stored_per_live_byte: compute_replica_ratio(
                max_stored_bytes,
                compute_live_bytes(workload),
            ),
        })
    }
}

/// Returns the expected size of the keys and values after the load phase, unless the run adds keys.
fn compute_live_bytes(Workload { data, operations, .. }: &Workload) -> Option<f64> {
    let row_size_bytes = data.key_size_bytes as f64 + f64::from(data.value_size_bytes);
    (data.version_count > 0 && operations.iter().all(|group| group.keys != KeyChoice::New))
        .then_some(data.key_count as f64 * (1.0 - data.deleted_fraction) * row_size_bytes)
}
