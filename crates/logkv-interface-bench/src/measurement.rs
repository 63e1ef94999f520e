//! Runs one case through one interface, and formats the result.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::Arguments;
use crate::cases::{Case, Count, Request};
use crate::cluster::{Cluster, Target, read_cpu_time};
use crate::interfaces::{Interface, InterfaceKind};

pub const TABLE_HEADER: &str = "\
case                 interface callers requests/s     rows/s    MB/s   p50 ms   p99 ms  server us  client us";

/// Callers take `requests` in turn, until `duration_s` has passed or `max_request_count` are sent.
#[derive(Serialize)]
pub struct Run {
    #[serde(skip)]
    name: String,
    requests: Vec<(Request, Count)>,
    caller_count: usize,
    duration_s: f64,
    max_request_count: usize,
}

/// What the callers of a run observed.
#[derive(Deserialize)]
pub struct Timing {
    latencies_s: Vec<f64>,
    duration_s: f64,
    client_cpu_time_s: f64,
}

impl Run {
    pub fn new(case: &Case, caller_count: usize, duration: Duration) -> Self {
        Self {
            name: case.name.clone(),
            requests: case.requests.clone(),
            caller_count,
            duration_s: duration.as_secs_f64(),
            max_request_count: case.get_max_request_count(),
        }
    }

    pub fn get_request(&self, index: usize) -> &(Request, Count) {
        &self.requests[index % self.requests.len()]
    }

    /// Times the run, and checks the size of each answer.
    pub async fn time_calls(self: Arc<Self>, interface: impl Interface) -> Result<Timing> {
        let (interface, next_index) = (Arc::new(interface), Arc::new(AtomicUsize::new(0)));
        let (start_cpu_time, start) = (read_cpu_time(std::process::id())?, Instant::now());
        let mut callers = JoinSet::new();
        for _ in 0..self.caller_count {
            let (run, interface, next_index) =
                (self.clone(), interface.clone(), next_index.clone());
            callers.spawn(async move {
                let mut latencies_s = Vec::new();
                while (latencies_s.is_empty() || start.elapsed().as_secs_f64() < run.duration_s)
                    && let index = next_index.fetch_add(1, Relaxed)
                    && index < run.max_request_count
                {
                    let ((request, expected), send_time) = (run.get_request(index), Instant::now());
                    let count = interface.execute_request(request).await?;
                    latencies_s.push(send_time.elapsed().as_secs_f64());
                    ensure!(count == *expected, "the answer has {count:?}; expected {expected:?}");
                }
                Ok(latencies_s)
            });
        }
        let latencies_s = callers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
        Ok(Timing {
            latencies_s: latencies_s.concat(),
            duration_s: start.elapsed().as_secs_f64(),
            client_cpu_time_s: (read_cpu_time(std::process::id())? - start_cpu_time).as_secs_f64(),
        })
    }
}

/// Returns a row for [`TABLE_HEADER`]. The CPU times are those of one request.
pub async fn measure_run(
    arguments: &Arguments,
    cluster: &Cluster,
    target: &Target,
    kind: InterfaceKind,
    run: Run,
) -> Result<String> {
    let run = Arc::new(run);
    let timed_run = kind.prepare_run(arguments, target.clone(), run.clone()).await?;
    let start_cpu_time = cluster.read_server_cpu_time()?;
    let Timing { mut latencies_s, duration_s, client_cpu_time_s } = timed_run.await?;
    let server_cpu_time_s = (cluster.read_server_cpu_time()? - start_cpu_time).as_secs_f64();
    latencies_s.sort_by(f64::total_cmp);
    let get_percentile_ms = |percent: usize| latencies_s[latencies_s.len() * percent / 100] * 1e3;
    let total: Count = (0..latencies_s.len()).map(|index| run.get_request(index).1).sum();
    let request_count = latencies_s.len() as f64;
    Ok(format!(
        "{:20} {:9} {:7} {:10.0} {:10.0} {:7.1} {:8.2} {:8.2} {:10.1} {:10.1}",
        run.name,
        format!("{kind:?}").to_lowercase(),
        run.caller_count,
        request_count / duration_s,
        total.row_count as f64 / duration_s,
        total.size_bytes as f64 / duration_s / 1e6,
        get_percentile_ms(50),
        get_percentile_ms(99),
        server_cpu_time_s / request_count * 1e6,
        client_cpu_time_s / request_count * 1e6,
    ))
}
