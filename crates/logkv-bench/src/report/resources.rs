//! What the generator and the cluster consumed.

use std::collections::BTreeMap;

use serde::Serialize;

use super::Figures;
use super::disk::DiskReport;
use crate::cluster::{
    BucketCounters, BucketStatistics, CacheUsage, ClusterMeasurement, Role, Sample,
};
use crate::measurement::{GeneratorUsage, Measurement, Metric};
use crate::workload::{TenantGroup, Workload};

/// The list prices of S3 Standard, per request.
const PUT_OR_LIST_PRICE_USD: f64 = 5.0 / 1e6;
const GET_OR_HEAD_PRICE_USD: f64 = 0.4 / 1e6;
/// Those of S3 Express One Zone: for each PUT or listing, each other request, each uploaded and each read byte.
const ZONAL_PRICES_USD: [f64; 4] = [1.13 / 1e6, 0.03 / 1e6, 0.0032 / 1e9, 0.0006 / 1e9];
const MONTH_S: f64 = 730.0 * 3600.0;
/// With more lag than this beyond a tick, or a busier thread, the generator distorts the latencies.
const MAX_LAG_P99_MS: f64 = 2.0;
const MAX_THREAD_UTILIZATION: f64 = 0.9;

/// Returns `None` if `divisor` is 0.
pub fn compute_ratio(dividend: f64, divisor: f64) -> Option<f64> {
    (divisor > 0.0).then(|| dividend / divisor)
}

pub fn compute_mean(values: impl Iterator<Item = u64> + Clone) -> Option<f64> {
    compute_ratio(values.clone().sum::<u64>() as f64, values.count() as f64)
}

pub fn compute_steal_cores(samples: &[Sample]) -> Option<f64> {
    Some(compute_mean(samples.iter().filter_map(|sample| sample.steal_time_ms))? / 1e3)
}

#[derive(Serialize)]
pub struct GeneratorReport {
    /// Whether the latencies include a significant wait in the generator.
    pub is_behind: bool,
    /// From a request's scheduled time until it was given to the client.
    pub(super) lag: Option<Figures>,
    pub cpu_cores: f64,
    pub busiest_thread_utilization: f64,
    pub processes: Vec<GeneratorUsage>,
}

impl GeneratorReport {
    pub fn from_measurement(measurement: &Measurement) -> Self {
        let processes = measurement.generators.clone();
        let lag = measurement.compute_figures(Metric::GENERATOR_LAG, TenantGroup::All);
        let busiest_time_s = processes
            .iter()
            .flat_map(|usage| usage.thread_cpu_times_s.iter().copied())
            .fold(0.0, f64::max);
        let busiest_thread_utilization = busiest_time_s / measurement.duration_s;
        Self {
            is_behind: lag.as_ref().is_some_and(|lag| lag.p99_ms > MAX_LAG_P99_MS)
                || busiest_thread_utilization > MAX_THREAD_UTILIZATION,
            lag,
            cpu_cores: processes.iter().map(|usage| usage.cpu_time_s).sum::<f64>()
                / measurement.duration_s,
            busiest_thread_utilization,
            processes,
        }
    }
}

#[derive(Default, Serialize)]
pub struct RoleReport {
    pub process_count: u32,
    pub cpu_cores: f64,
    pub cpu_us_per_request: f64,
    pub max_memory_bytes: u64,
}

#[derive(Serialize)]
pub struct BucketReport {
    pub requests_per_s: f64,
    pub puts_per_s: f64,
    pub reads_per_s: f64,
    pub monthly_request_price_usd: f64,
    /// All objects written during the run, per byte of the log segments among them.
    pub written_per_log_byte: Option<f64>,
    /// All objects at the end of the run, per byte of the log segments among them.
    pub stored_per_log_byte: Option<f64>,
    pub counts: BucketStatistics,
}

impl BucketReport {
    fn from_statistics(counts: &BucketStatistics, duration_s: f64) -> Self {
        let total = counts.total;
        let log =
            ["log", "packs"].map(|prefix| counts.prefixes.get(prefix).copied().unwrap_or_default());
        let get_ratio = |bytes: u64, log_bytes: u64| compute_ratio(bytes as f64, log_bytes as f64);
        let price_usd = (total.put_count + total.list_count) as f64 * PUT_OR_LIST_PRICE_USD
            + (total.get_count + total.head_count) as f64 * GET_OR_HEAD_PRICE_USD;
        Self {
            requests_per_s: total.request_count as f64 / duration_s,
            puts_per_s: total.put_count as f64 / duration_s,
            reads_per_s: total.count_reads() as f64 / duration_s,
            monthly_request_price_usd: price_usd / duration_s * MONTH_S,
            written_per_log_byte: get_ratio(
                total.written_bytes,
                log[0].written_bytes + log[1].written_bytes,
            ),
            stored_per_log_byte: get_ratio(
                total.stored_bytes,
                log[0].stored_bytes + log[1].stored_bytes,
            ),
            counts: counts.clone(),
        }
    }
}

/// The fast log's zonal buckets together.
#[derive(Serialize)]
pub struct LogBucketReport {
    pub puts_per_s: f64,
    pub reads_per_s: f64,
    pub written_bytes_per_s: f64,
    pub monthly_price_usd: f64,
}

impl LogBucketReport {
    fn from_counters(total: BucketCounters, duration_s: f64) -> Self {
        let amounts = [
            total.put_count + total.list_count,
            total.get_count + total.head_count,
            total.written_bytes,
            total.read_bytes,
        ];
        let prices = amounts.into_iter().zip(ZONAL_PRICES_USD);
        let price_usd: f64 = prices.map(|(amount, price_usd)| amount as f64 * price_usd).sum();
        Self {
            puts_per_s: total.put_count as f64 / duration_s,
            reads_per_s: total.count_reads() as f64 / duration_s,
            written_bytes_per_s: total.written_bytes as f64 / duration_s,
            monthly_price_usd: price_usd / duration_s * MONTH_S,
        }
    }
}

#[derive(Serialize)]
pub struct ClusterReport {
    pub data_directory: Option<String>,
    pub compute_node_count: usize,
    pub replica_count: Option<f64>,
    /// Only of the processes on the machine of generator 0.
    pub roles: BTreeMap<Role, RoleReport>,
    pub cache: CacheUsage,
    pub cache_hit_ratio: Option<f64>,
    pub disk: Option<DiskReport>,
    /// Of the machine of generator 0.
    pub steal_cores: Option<f64>,
    pub bucket: Option<BucketReport>,
    pub log_buckets: Option<LogBucketReport>,
    pub samples: Vec<Sample>,
}

impl ClusterReport {
    pub fn from_measurement(
        cluster: &ClusterMeasurement,
        workload: &Workload,
        request_rate_per_s: f64,
    ) -> Self {
        let duration_s = cluster.samples.len().max(1) as f64;
        let mut roles = BTreeMap::<Role, RoleReport>::new();
        for (&role, usage) in cluster.samples.iter().flat_map(|sample| &sample.roles) {
            let report = roles.entry(role).or_default();
            report.process_count = report.process_count.max(usage.process_count);
            report.cpu_cores += usage.cpu_time_ms as f64 / 1e3 / duration_s;
            report.cpu_us_per_request = report.cpu_cores * 1e6 / request_rate_per_s;
            report.max_memory_bytes = report.max_memory_bytes.max(usage.memory_bytes);
        }
        let CacheUsage { hit_count, miss_count, .. } = cluster.cache;
        Self {
            data_directory: cluster.data_directory.clone(),
            compute_node_count: cluster.compute_node_count,
            replica_count: cluster.replica_count,
            roles,
            cache: cluster.cache,
            cache_hit_ratio: compute_ratio(hit_count as f64, (hit_count + miss_count) as f64),
            disk: DiskReport::from_measurement(cluster, workload),
            steal_cores: compute_steal_cores(&cluster.samples),
            bucket: cluster
                .bucket
                .as_ref()
                .map(|counts| BucketReport::from_statistics(counts, duration_s)),
            log_buckets: cluster
                .log_buckets
                .as_ref()
                .map(|counts| LogBucketReport::from_counters(counts.total, duration_s)),
            samples: cluster.samples.clone(),
        }
    }
}
