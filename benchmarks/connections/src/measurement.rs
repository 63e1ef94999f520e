//! Runs the apps in an open loop, and measures the servers meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use logkv_protocol::cluster_file::ClusterFile;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::app::{App, Operation};

pub const RESULT_COLUMNS: &str = "requests/s\tp50 ms\tp99 ms\tcores\tµs/request\tMB\terrors";
const WARM_UP_TIME: Duration = Duration::from_secs(2);
/// A request that is unanswered this long after the measurement is an error.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the CPU seconds and the resident bytes of the nodes and sequencers.
fn read_server_usage(cluster: &ClusterFile) -> Result<(f64, u64)> {
    let (mut system, mut usage) = (System::new()?, (0.0, 0));
    let fields = ProcessRefreshKind::nothing().with_cpu().with_memory().without_tasks();
    for server in cluster.compute_nodes.iter().chain(&cluster.sequencers) {
        let id = Pid::from_u32(server.pid.context("a process has no pid")?);
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), false, fields);
        let process = system.process(id).with_context(|| format!("process {id} has exited"))?;
        usage = (usage.0 + process.accumulated_cpu_time() as f64 / 1e3, usage.1 + process.memory());
    }
    Ok(usage)
}

/// Sends requests at Poisson times until `end`, one at a time. Returns the latencies of those that complete
/// between `start` and `end`, from their scheduled times.
async fn run_app(
    mut app: App,
    operation: Operation,
    rate_per_s: f64,
    (start, end): (Instant, Instant),
) -> Result<Vec<Duration>> {
    if matches!(operation, Operation::Idle | Operation::Watch) {
        sleep_until(start - WARM_UP_TIME.mul_f64(rand::random_range(0.5..1.0))).await;
        let outcome = timeout_at(end + DRAIN_TIMEOUT, app.run_operation(operation)).await;
        return outcome.unwrap_or(Ok(())).map(|()| Vec::new());
    }
    let (mut latencies, mut scheduled_time) = (Vec::new(), Instant::now());
    let send_requests = async {
        loop {
            let gap_s = -(1.0 - rand::random::<f64>()).ln() / rate_per_s;
            scheduled_time += Duration::from_secs_f64(gap_s);
            if scheduled_time.max(Instant::now()) >= end {
                return anyhow::Ok(());
            }
            sleep_until(scheduled_time).await;
            app.run_operation(operation).await?;
            if (start..end).contains(&Instant::now()) {
                latencies.push(scheduled_time.elapsed());
            }
        }
    };
    timeout_at(end + DRAIN_TIMEOUT, send_requests).await.context("a request timed out")??;
    // Closing the connection costs the server too.
    sleep_until(end + DRAIN_TIMEOUT).await;
    Ok(latencies)
}

/// Returns the values of [`RESULT_COLUMNS`]. An app stops at its first error.
pub async fn measure_apps(
    cluster: &ClusterFile,
    apps: Vec<App>,
    operation: Operation,
    rate_per_s: u32,
    duration: Duration,
) -> Result<String> {
    let start = Instant::now() + WARM_UP_TIME;
    let (end, app_rate_per_s) = (start + duration, f64::from(rate_per_s) / apps.len() as f64);
    let spawn_app = |app| tokio::spawn(run_app(app, operation, app_rate_per_s, (start, end)));
    let tasks = Vec::from_iter(apps.into_iter().map(spawn_app));
    sleep_until(start).await;
    let ((start_cpu_s, _), sample_time) = (read_server_usage(cluster)?, Instant::now());
    sleep_until(end).await;
    let (end_cpu_s, resident_bytes) = read_server_usage(cluster)?;
    let core_count = (end_cpu_s - start_cpu_s) / sample_time.elapsed().as_secs_f64();

    let (mut latencies, mut error_counts) = (Vec::new(), BTreeMap::<_, usize>::new());
    for task in tasks {
        match task.await? {
            Ok(app_latencies) => latencies.extend(app_latencies),
            Err(error) => *error_counts.entry(error.to_string()).or_default() += 1,
        }
    }
    latencies.sort_unstable();
    let [p50_ms, p99_ms] = [50, 99].map(|percent| {
        latencies.get(latencies.len() * percent / 100).map_or(0.0, Duration::as_secs_f64) * 1e3
    });
    let rate_per_s = latencies.len() as f64 / duration.as_secs_f64();
    let cost_us = if latencies.is_empty() { 0.0 } else { core_count * 1e6 / rate_per_s };
    let resident_mb = resident_bytes / 1_000_000;
    Ok(format!(
        "{rate_per_s:.0}\t{p50_ms:.1}\t{p99_ms:.1}\t{core_count:.2}\t{cost_us:.1}\t{resident_mb}\t{error_counts:?}"
    ))
}
