//! Samples a loaded cluster once a second, and decides whether it is normal.
//!
//! A second is *normal* if no request has failed in it, at most [`MAX_LATE_PERCENT`] of the requests were late,
//! and the status shows a warm replica of every shard. A request is *late* if it took twice the steady state's
//! p99 for its kind, plus [`LATENCY_MARGIN`].

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::RemoteHandle;
use logkv_client::v1::Status;
use logkv_log::format::LOG_PREFIX;
use tokio::sync::mpsc;

use super::limits::Usage;
use super::load::{Completion, Load, RequestKind};
use crate::Simulation;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LATE_PERCENT: usize = 1;
/// Allows a get a few bucket requests, which none needs in the steady state.
const LATENCY_MARGIN: Duration = Duration::from_millis(300);
/// The consecutive normal seconds that end a recovery. They span two flushes of every shard.
const STABLE_SAMPLE_COUNT: usize = 10;

/// One second.
struct Sample {
    end_time: Duration,
    completions: Vec<Completion>,
    /// `None` if the status did not arrive within the second.
    status: Option<Status>,
    /// The bytes of the segments that the bucket has stored.
    log_bytes: f64,
    /// The bytes that the sequencers have sent, to the bucket or any other host.
    sequencer_bytes: f64,
}

/// What happened after the disturbances had ended.
pub(super) struct Recovery {
    /// The time until the end of the last abnormal second. `None` if it exceeds `timeout`.
    pub duration: Option<Duration>,
    timeout: Duration,
    /// The samples within `duration`, and what was abnormal about the last one.
    samples: Vec<Sample>,
    last_anomaly: Option<String>,
}

impl fmt::Display for Recovery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.duration {
            Some(duration) => write!(formatter, "the recovery took {duration:.1?}")?,
            None => write!(formatter, "the recovery took over {:.1?}", self.timeout)?,
        }
        let Some(anomaly) = &self.last_anomaly else { return Ok(()) };
        let completions = self.samples.iter().flat_map(|sample| &sample.completions);
        let sum_bytes =
            |get_bytes: fn(&Sample) -> f64| self.samples.iter().map(get_bytes).sum::<f64>();
        write!(
            formatter,
            ". In it, {} of {} requests failed, and the sequencer sent {:.2} times the log. In its last second, {anomaly}",
            completions.clone().filter(|completion| completion.error.is_some()).count(),
            completions.count(),
            sum_bytes(|sample| sample.sequencer_bytes) / sum_bytes(|sample| sample.log_bytes),
        )
    }
}

pub(super) struct Monitor {
    simulation: Arc<Simulation>,
    samples: mpsc::UnboundedReceiver<Sample>,
    /// By [`RequestKind`], the latency above which a request is late.
    max_latencies: [Duration; 2],
    _sampler: RemoteHandle<()>,
}

impl Monitor {
    pub fn start(simulation: Arc<Simulation>, load: Arc<Load>) -> Self {
        let (sender, samples) = mpsc::unbounded_channel();
        let _sampler =
            simulation.cluster.world.spawn_task(collect_samples(simulation.clone(), load, sender));
        Self { simulation, samples, max_latencies: [Duration::MAX; 2], _sampler }
    }

    /// Derives the latency limits from the next `duration`, which must be normal.
    pub async fn measure_steady_state(&mut self, duration: Duration) -> Result<()> {
        let mut samples = Vec::new();
        for _ in 0..duration.as_secs() {
            samples.push(self.receive_sample().await);
        }
        for sample in &samples {
            let anomaly = self.find_anomaly(sample);
            ensure!(anomaly.is_none(), "the steady state is not normal: {anomaly:?}");
        }
        let completions = || samples.iter().flat_map(|sample| &sample.completions);
        self.max_latencies = [RequestKind::Put, RequestKind::Get]
            .map(|kind| 2 * compute_p99_latency(completions(), kind) + LATENCY_MARGIN);
        Ok(())
    }

    /// Waits for [`STABLE_SAMPLE_COUNT`] normal seconds, or for an abnormal one that ends after `timeout`.
    pub async fn wait_until_normal(&mut self, timeout: Duration) -> Recovery {
        let start_time = self.simulation.cluster.world.get_time();
        while self.samples.try_recv().is_ok() {}
        let mut recovery = Recovery {
            duration: Some(Duration::ZERO),
            timeout,
            samples: Vec::new(),
            last_anomaly: None,
        };
        let mut normal_samples = Vec::new();
        while recovery.duration.is_some() && normal_samples.len() < STABLE_SAMPLE_COUNT {
            let sample = self.receive_sample().await;
            let (anomaly, duration) = (self.find_anomaly(&sample), sample.end_time - start_time);
            normal_samples.push(sample);
            if anomaly.is_some() {
                recovery.samples.append(&mut normal_samples);
                recovery.duration = Some(duration).filter(|duration| *duration <= timeout);
                recovery.last_anomaly = anomaly;
            }
        }
        recovery
    }

    async fn receive_sample(&mut self) -> Sample {
        self.samples.recv().await.expect("the sampler runs until the monitor is dropped")
    }

    fn find_anomaly(&self, Sample { completions, status, .. }: &Sample) -> Option<String> {
        let errors: Vec<_> =
            completions.iter().filter_map(|completion| completion.error.as_ref()).collect();
        let is_late = |completion: &&Completion| {
            completion.latency > self.max_latencies[completion.kind as usize]
        };
        let (late_count, request_count) =
            (completions.iter().filter(is_late).count(), completions.len());
        if let Some(error) = errors.first() {
            return Some(format!(
                "{} of {request_count} requests failed, the first with {error}",
                errors.len()
            ));
        }
        if late_count * 100 > request_count * MAX_LATE_PERCENT {
            let limits = self.max_latencies;
            return Some(format!(
                "{late_count} of {request_count} puts and gets took over {limits:.0?}"
            ));
        }
        match status.as_ref().map(count_cold_shards) {
            None => Some("no status arrived".into()),
            Some(0) => None,
            Some(count) => Some(format!("{count} shards had no warm replica")),
        }
    }
}

fn count_cold_shards(status: &Status) -> usize {
    status.shards.iter().filter(|shard| shard.warm_replica_urls.is_empty()).count()
}

/// Returns 0 if no request is of `kind`.
fn compute_p99_latency<'a>(
    completions: impl Iterator<Item = &'a Completion>,
    kind: RequestKind,
) -> Duration {
    let completions = completions.filter(|completion| completion.kind == kind);
    let mut latencies: Vec<_> = completions.map(|completion| completion.latency).collect();
    latencies.sort();
    latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default()
}

/// Sends and logs one sample a second.
async fn collect_samples(
    simulation: Arc<Simulation>,
    load: Arc<Load>,
    sender: mpsc::UnboundedSender<Sample>,
) {
    let (cluster, world) = (&simulation.cluster, &simulation.cluster.world);
    let read_counters = || {
        let read_usage = |server| Usage::read_counters(cluster, server);
        [
            cluster.store.sum_created_bytes(LOG_PREFIX) as f64,
            cluster.get_sequencers().iter().map(|server| read_usage(server).sent_bytes).sum(),
            cluster.get_nodes().iter().map(|server| read_usage(server).received_bytes).sum(),
        ]
    };
    load.take_completions();
    loop {
        let (first_counters, end_time) = (read_counters(), world.get_time() + SAMPLE_INTERVAL);
        let status =
            world.run_with_timeout(SAMPLE_INTERVAL, simulation.workload.clients[0].get_status());
        let status = status.await.and_then(Result::ok);
        world.sleep_until(end_time).await;
        let (counters, completions) = (read_counters(), load.take_completions());
        let [log_bytes, sequencer_bytes, node_bytes] =
            [0, 1, 2].map(|index| counters[index] - first_counters[index]);
        let describe_requests = |kind| {
            let requests = completions.iter().filter(|completion| completion.kind == kind);
            let failure_count =
                requests.clone().filter(|completion| completion.error.is_some()).count();
            let p99_ms = compute_p99_latency(requests.clone(), kind).as_millis();
            format!("{failure_count:3} of {:3} failed, p99 {p99_ms:4} ms", requests.count())
        };
        let shards = status.as_ref().map_or("no status".into(), |status| {
            let warm_count: usize =
                status.shards.iter().map(|shard| shard.warm_replica_urls.len()).sum();
            format!(
                "{} cold shards, {warm_count} warm replicas, tail {}",
                count_cold_shards(status),
                status.tail_record_count
            )
        });
        tracing::info!(
            "puts: {}; gets: {}; kB: log {:4.0}, from sequencers {:4.0}, to nodes {:5.0}; {shards}",
            describe_requests(RequestKind::Put),
            describe_requests(RequestKind::Get),
            log_bytes / 1e3,
            sequencer_bytes / 1e3,
            node_bytes / 1e3,
        );
        sender.send(Sample { end_time, completions, status, log_bytes, sequencer_bytes }).ok();
    }
}
