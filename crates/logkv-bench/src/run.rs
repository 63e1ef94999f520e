//! Coordinates a run: the cluster, the generator threads, the samples and the faults.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow, bail};
use logkv_client::Client;
use tokio::signal::unix::{SignalKind, signal};

use crate::LoadArguments;
use crate::clock::{Clock, SECOND_US, convert_to_us};
use crate::cluster::{FaultInjector, Monitor, ResourceGuard, Servers};
use crate::generator::{CpuTimes, Settings, Shared, StreamRuntime, ThreadResult, spawn_thread};
use crate::history::{DeletedTenant, HistorySender, HistoryThread};
use crate::measurement::{Findings, GeneratorUsage, HistoryCoverage, Measurement};
use crate::plan::Plan;
use crate::progress::Progress;
use crate::rendezvous::Rendezvous;
use crate::store::Connector;
use crate::verifier::Peers;
use crate::workload::{OperationKind, Workload};

const POLL_PERIOD: Duration = Duration::from_millis(100);
/// The least time between the decision to start and the start, in which every thread learns of it.
const START_DELAY: Duration = Duration::from_millis(100);
/// The same for every generator of a rendezvous.
const RENDEZVOUS_DELAY: Duration = Duration::from_secs(10);

pub async fn wait_for_signal() -> Result<&'static str> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        _ = interrupt.recv() => Ok("SIGINT"),
        _ = terminate.recv() => Ok("SIGTERM"),
    }
}

/// The system under test.
pub struct Target {
    pub connector: Connector,
    pub initial_txid: u64,
    pub replay_period: Duration,
    /// `Some` if this generator samples them and injects the faults.
    pub servers: Option<Servers>,
    pub rendezvous: Option<Rendezvous>,
    /// Paths on the file systems that must not fill up.
    pub directories: Vec<PathBuf>,
}

pub struct Run<'a> {
    arguments: &'a LoadArguments,
    pub workload: Workload,
    pub plan: Plan,
    seed: u64,
    clock: Clock,
    shared: Arc<Shared>,
}

impl<'a> Run<'a> {
    pub fn from_arguments(arguments: &'a LoadArguments) -> Result<Self> {
        let mut workload = Workload::from_arguments(arguments)?;
        // A JSON number holds 53 bits exactly.
        let seed = arguments.seed.unwrap_or_else(|| rand::random::<u64>() >> 11);
        let plan = Plan::build(&mut workload, arguments, seed)?;
        Ok(Self { arguments, workload, plan, seed, clock: Clock::start(), shared: Arc::default() })
    }

    pub async fn execute(mut self, mut target: Target) -> Result<Measurement> {
        let create_injector =
            |cluster| FaultInjector::new(cluster, &self.workload, self.clock, self.seed);
        let cluster = target.servers.as_ref().and_then(Servers::get_cluster);
        let injector = cluster.cloned().map(create_injector).transpose()?;
        let admin = cluster.map(|cluster| cluster.admin.clone());
        let mut monitor = target.servers.take().map(Monitor::new).transpose()?;
        target.directories.extend(self.arguments.history.clone());
        let guard = ResourceGuard::new(std::mem::take(&mut target.directories))?;
        let (history, sender) = HistoryThread::start(self.arguments.history.as_deref())?;
        let replay_runtime = StreamRuntime::start_for_replays(self.plan.threads.len())?;
        let settings = self.create_settings(&target, &replay_runtime);
        let threads = self.spawn_threads(&settings, &sender);
        let threads = threads.inspect_err(|_| self.shared.stop_run("a thread did not start"))?;
        let deletions = self.delete_tenants(admin, sender);
        let mut usage = GeneratorUsage {
            index: self.arguments.generator_index,
            seed: self.seed,
            thread_count: threads.len(),
            ..Default::default()
        };
        let control = self.control_run(&mut usage, monitor.as_mut(), injector.as_ref(), &target);
        let control = async { tokio::try_join!(control, deletions).map(drop) };
        self.supervise_threads(&threads, guard, control).await;
        let mut measurement = match self.collect_results(threads, usage) {
            Ok(measurement) => measurement,
            // The history file must not end within a record.
            Err(error) => {
                return tokio::task::spawn_blocking(|| history.finish_check())
                    .await?
                    .and(Err(error));
            }
        };
        if let Some(monitor) = monitor {
            measurement.cluster = Some(monitor.collect_measurement().await);
        }
        if let Some(injector) = injector {
            measurement.faults = injector.collect_events().await;
        }
        add_history(
            &mut measurement,
            tokio::task::spawn_blocking(|| history.finish_check()).await??,
        );
        Ok(measurement)
    }

    fn spawn_threads(
        &mut self,
        settings: &Arc<Settings>,
        history: &HistorySender,
    ) -> Result<Vec<JoinHandle<ThreadResult>>> {
        let Plan { threads, hot_threads, .. } = &mut self.plan;
        let owned_tenants: Vec<_> =
            threads[hot_threads.clone()].iter().map(|plan| plan.owned_tenants.clone()).collect();
        let mut hot_peers = Peers::connect_threads(&owned_tenants).into_iter();
        let spawn = |(index, plan)| {
            let peers = if hot_threads.contains(&index) { hot_peers.next() } else { None };
            spawn_thread(plan, peers, settings.clone(), self.shared.clone(), history.clone())
        };
        threads.drain(..).enumerate().map(spawn).collect()
    }

    fn create_settings(&self, target: &Target, replay_runtime: &StreamRuntime) -> Arc<Settings> {
        Arc::new(Settings {
            clock: self.clock,
            connector: target.connector.clone(),
            tenants: self.plan.tenants.clone(),
            replay_runtime: replay_runtime.get_handle(),
            seed: self.seed,
            thread_count: self.plan.threads.len(),
            tick: self.arguments.tick,
            duration_us: convert_to_us(self.workload.duration),
            value_sizes: self.plan.value_sizes,
            max_age_us: self.plan.max_age_us,
            initial_txid: target.initial_txid,
            replay_period: target.replay_period,
            has_companions: (self.workload.operations.iter()).any(|group| {
                matches!(group.kind, OperationKind::Add | OperationKind::ExpiringWrite)
            }),
        })
    }

    async fn delete_tenants(&self, admin: Option<Client>, history: HistorySender) -> Result<()> {
        let Some(client) = admin else { return Ok(()) };
        let end_us = loop {
            match self.shared.start_us.get() {
                Some(start_us) => break start_us + convert_to_us(self.workload.duration),
                None => tokio::time::sleep(POLL_PERIOD).await,
            }
        };
        let cycles = (0..self.workload.deleted_tenant_count).map(|_| {
            let name = format!("deleted-{:016x}", rand::random::<u64>());
            let (client, history) = (client.clone(), history.clone());
            DeletedTenant { name, client, history, clock: self.clock }.run_cycles(end_us)
        });
        futures::future::try_join_all(cycles).await.map(drop)
    }

    fn count_seconds(&self) -> u64 {
        convert_to_us(self.workload.duration).div_ceil(SECOND_US)
    }

    /// Starts the run once the threads are ready, then samples it and injects its faults.
    async fn control_run(
        &self,
        usage: &mut GeneratorUsage,
        monitor: Option<&mut Monitor>,
        injector: Option<&FaultInjector>,
        Target { rendezvous, .. }: &Target,
    ) -> Result<()> {
        let load_start_us = self.clock.get_time_us();
        while self.shared.ready_thread_count.load(Ordering::Acquire) < usage.thread_count {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        usage.load_duration_s = (self.clock.get_time_us() - load_start_us) as f64 / 1e6;
        let LoadArguments { generator_index, generator_count, mut start_time, .. } =
            *self.arguments;
        if let Some(rendezvous) = rendezvous {
            let time = rendezvous.wait_for_generators(generator_index, generator_count).await?;
            start_time = Some(time + self.workload.settle_time.max(RENDEZVOUS_DELAY));
        }
        let now_us = self.clock.get_time_us();
        let delay = match start_time {
            Some(time) => (time.duration_since(SystemTime::now())).map_err(|late| {
                anyhow!("the load phase ended {:.1?} after --start-time", late.duration())
            })?,
            None => self.workload.settle_time.max(START_DELAY),
        };
        let start_us = *self.shared.start_us.get_or_init(|| now_us + convert_to_us(delay));
        if generator_count > 1 {
            let time = humantime::format_rfc3339_millis(SystemTime::now() + delay);
            logkv_runtime::BACKGROUND_STDERR.queue_line(format!("start: {time}\n").into());
        }
        let Some(monitor) = monitor else { return Ok(()) };
        let sample = async {
            monitor.sample_run(self.clock, start_us, self.count_seconds()).await;
            Ok(())
        };
        let Some(injector) = injector else { return sample.await };
        tokio::try_join!(sample, injector.run_schedule(&self.workload, start_us)).map(drop)
    }

    /// Returns when the threads have ended. It stops them after a signal, a shortage or an error.
    async fn supervise_threads(
        &self,
        threads: &[JoinHandle<ThreadResult>],
        mut guard: ResourceGuard,
        control: impl Future<Output = Result<()>>,
    ) {
        let mut progress = Progress::new(
            self.plan.load_key_count,
            self.count_seconds(),
            self.plan.metric_names.clone(),
        );
        let is_running = || threads.iter().any(|thread| !thread.is_finished());
        let watch_threads = async {
            while is_running() {
                progress.update_display(&self.shared, self.clock.get_time_us());
                guard.check_resources()?;
                tokio::time::sleep(POLL_PERIOD).await;
            }
            self.shared.stop_reason.get().map_or(Ok(()), |reason| Err(anyhow!("{reason}")))
        };
        let result = tokio::select! {
            result = async { tokio::try_join!(watch_threads, control) } => result.map(drop),
            name = wait_for_signal() => name.and_then(|name| bail!("received {name}")),
        };
        if let Err(error) = result {
            self.shared.stop_run(format!("{error:#}"));
        }
        while is_running() {
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    fn collect_results(
        self,
        threads: Vec<JoinHandle<ThreadResult>>,
        mut usage: GeneratorUsage,
    ) -> Result<Measurement> {
        let stop_reason =
            self.shared.stop_reason.get().map(|reason| format!("the run was stopped: {reason}"));
        let start_us = self.shared.start_us.get().copied().unwrap_or(u64::MAX);
        let Some(elapsed_us) = self.clock.get_time_us().checked_sub(start_us) else {
            bail!(stop_reason.unwrap_or_default());
        };
        let mut measurement = Measurement {
            multiple: self.arguments.multiple,
            duration_s: self.workload.duration.as_secs_f64().min(elapsed_us as f64 / 1e6),
            start_unix_time_s: UNIX_EPOCH.elapsed()?.as_secs_f64() - elapsed_us as f64 / 1e6,
            workload: self.workload,
            generator_count: self.arguments.generator_count,
            metric_names: self.plan.metric_names,
            timeline: std::mem::take(&mut self.shared.timeline.lock()),
            problems: stop_reason.into_iter().collect(),
            ..Default::default()
        };
        for thread in threads {
            let result = thread.join().map_err(|_| anyhow!("a generator thread panicked"))?;
            measurement.findings.merge_from(result.findings);
            let problem =
                result.replay_error.map(|error| format!("a final replay failed: {error}"));
            measurement.problems.extend(problem);
            usage.load_request_count += result.load_request_count;
            let CpuTimes { thread, process, thread_wait } = result.cpu_times;
            usage.cpu_time_s = usage.cpu_time_s.max(process.as_secs_f64());
            usage.core_wait_time_s = usage.core_wait_time_s.max(thread_wait.as_secs_f64());
            usage.thread_cpu_times_s.push(thread.as_secs_f64());
        }
        measurement.generators.push(usage);
        Ok(measurement)
    }
}

fn add_history(measurement: &mut Measurement, report: logkv_check::Report) {
    measurement.history = HistoryCoverage {
        tenant_count: report.tenant_count,
        record_count: report.record_count,
        linearized_key_count: report.registers.decided_key_count,
    };
    let counts = report.violation_counts.iter().map(|(rule, count)| (rule.to_string(), *count));
    measurement.findings.merge_from(Findings {
        violation_counts: counts.collect(),
        violations: report
            .violations
            .iter()
            .map(|violation| format!("history {violation}"))
            .collect(),
        ..Default::default()
    });
    if let Some(reason) = report.incomplete.first().filter(|_| report.incomplete_tenant_count > 0) {
        let count = report.incomplete_tenant_count;
        measurement
            .problems
            .push(format!("the history of {count} tenants is incomplete: {reason}"));
    }
}
