//! The life of one thread: load, open the watches, run, drain, and collect the sampled logs.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, bail};
use foldhash::HashMap;
use logkv_client::{ErrorCode, ResponseSink};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::state::{ThreadHandle, ThreadState};
use super::streams::StreamRunner;
use super::ticker::Ticker;
use super::{CpuTimes, Settings, Shared, StreamRuntime, ThreadResult};
use crate::clock::SECOND_US;
use crate::history::{HistorySender, LogCollector, abandon_record};
use crate::measurement::Metric;
use crate::plan::{ReplayLoop, Schedule, Steps, StreamPlan, ThreadPlan};
use crate::verifier::{ChangeRetention, Peers};

/// What all threads together have in flight during the load phase.
const LOAD_WINDOW_KEY_COUNT: usize = 200_000;
const LOAD_WINDOW_BYTES: usize = 128 << 20;
const MAX_LOAD_BATCH_COUNT: usize = 256;
/// The load phase fails after its writes have done so for this long.
const LOAD_TIMEOUT_US: u64 = 60 * SECOND_US;
/// A thread that is behind sends about this many requests per tick, or per 1 ms of a longer one. The
/// client handles as many responses between two ticks, so that they do not queue without bound.
const MAX_TICK_STEP_COUNT: usize = 512;
const SLICE_US: u64 = 1000;
/// How long streams get to open before the run, and to deliver the last changes after it.
const STREAM_TIMEOUT_US: u64 = 20 * SECOND_US;
/// The watches that a thread opens at a time before the run.
const MAX_OPENING_COUNT: usize = 1000;
/// Watches have their own client and thread, since the events of a commit would delay requests. A thread
/// receives about a million events a second, so a tenant gets another for each group of this many.
const WATCHES_PER_TENANT_AND_CLIENT: usize = 2500;
const DELIVERY_CHECK_PERIOD_US: u64 = SECOND_US / 10;
const PUBLISH_PERIOD_US: u64 = SECOND_US / 2;
/// How long a stopped run may take to collect the rest of the sampled tenants' logs.
const STOPPED_REPLAY_TIMEOUT: Duration = Duration::from_secs(5);

struct Driver {
    settings: Arc<Settings>,
    runner: StreamRunner,
    /// Has its own client, on the replay runtime.
    replay_runner: StreamRunner,
    /// See [`WATCHES_PER_TENANT_AND_CLIENT`].
    watch_runners: Vec<(StreamRunner, StreamRuntime)>,
    /// By tenant.
    watch_counts: HashMap<u32, usize>,
    sink: Arc<dyn ResponseSink>,
    history: HistorySender,
    ticker: Ticker,
    streams: JoinSet<()>,
    next_publish_us: u64,
    cpu_times: CpuTimes,
}

pub async fn run_phases(
    plan: ThreadPlan,
    peers: Option<Peers>,
    settings: Arc<Settings>,
    shared: Arc<Shared>,
    history: HistorySender,
) -> Result<ThreadResult> {
    let ThreadPlan { owned_tenants, load_stages, schedule, streams, replay_loops } = plan;
    let tenants = &settings.tenants[owned_tenants.start as usize..owned_tenants.end as usize];
    let store = (settings.connector)()?;
    let mut state = ThreadState::new(owned_tenants, peers, &settings, &shared, store.has_txids());
    for stream in replay_loops.iter().flat_map(|replays| &replays.replays).chain(&streams) {
        state.verifier.models[stream.tenant].change_retention = ChangeRetention::Recent;
    }
    for stream in streams.iter().filter(|stream| !stream.is_live()) {
        state.verifier.models[stream.tenant].change_retention = ChangeRetention::All;
    }
    let thread = Arc::new(ThreadHandle::new(state, &shared));
    let replay_store = {
        let _context = settings.replay_runtime.enter();
        (settings.connector)()?
    };
    let collector = LogCollector::start(tenants, replay_store.clone(), &settings, history.clone());
    let runner = StreamRunner {
        thread: thread.clone(),
        store,
        shared,
        clock: settings.clock,
        watches: Arc::default(),
    };
    let mut driver = Driver {
        replay_runner: StreamRunner { store: replay_store, ..runner.clone() },
        runner,
        watch_runners: Vec::new(),
        watch_counts: HashMap::default(),
        sink: thread,
        history,
        ticker: Ticker::start(settings.tick)?,
        streams: JoinSet::new(),
        next_publish_us: 0,
        cpu_times: CpuTimes::default(),
        settings,
    };
    let run = async {
        for stage in load_stages {
            driver.load_data(stage).await?;
        }
        let (early_streams, streams) =
            streams.into_iter().partition(|plan| plan.start_us.is_none());
        let start_us = driver.prepare_run(early_streams).await?;
        driver.start_streams(streams, replay_loops, start_us)?;
        driver.run_schedule(schedule, start_us).await?;
        driver.drain_requests().await
    };
    let result = run.await;
    let mut thread_result = driver.finish_run().await;
    match result {
        Ok(()) => thread_result.replay_error = collector.collect_rest().await.err(),
        Err(error) => {
            driver.runner.shared.stop_run(format!("{error:#}"));
            // The check reports the histories that remain incomplete.
            let collect = driver.collect_stopped_logs(collector);
            tokio::time::timeout(STOPPED_REPLAY_TIMEOUT, collect).await.ok();
        }
    }
    Ok(thread_result)
}

impl Driver {
    /// Calls `is_complete` with the time at every tick, and submits the requests that it queues.
    async fn tick_until(
        &mut self,
        mut is_complete: impl FnMut(&mut ThreadState, u64) -> Result<bool>,
    ) -> Result<()> {
        let StreamRunner { thread, store, shared, clock, .. } = &self.runner;
        loop {
            self.ticker.wait_for_tick().await?;
            if let Some(reason) = shared.stop_reason.get() {
                bail!("{reason}");
            }
            let now_us = clock.get_time_us();
            let (is_complete, requests) = {
                let state = &mut *thread.lock_state();
                state.frontier.synchronize_txid(now_us);
                let is_complete = is_complete(state, now_us)?;
                (is_complete, std::mem::take(&mut state.outbox))
            };
            store.submit_requests(requests, &self.sink);
            // The client sends before the verification takes the thread.
            tokio::task::yield_now().await;
            let state = &mut *thread.lock_state();
            state.verify_answers();
            if now_us >= self.next_publish_us {
                self.next_publish_us = now_us + PUBLISH_PERIOD_US;
                state.publish_results(shared, &self.history, false);
            }
            if is_complete {
                return Ok(());
            }
        }
    }

    /// Sends `steps` as fast as a bounded window allows, and repeats the writes that fail.
    async fn load_data(&mut self, mut steps: Steps) -> Result<()> {
        let (start_us, thread_count) =
            (self.runner.clock.get_time_us(), self.settings.thread_count);
        self.tick_until(|state, now_us| {
            if let Some((error, since_us)) = &state.load.failure {
                let is_transient =
                    [ErrorCode::Throttled, ErrorCode::Unavailable, ErrorCode::OutcomeUnknown]
                        .contains(&error.get_code());
                if !is_transient || now_us > since_us + LOAD_TIMEOUT_US {
                    bail!("the load phase failed: {error}");
                }
            }
            while state.load.pending_key_count < LOAD_WINDOW_KEY_COUNT / thread_count
                && state.load.pending_size_bytes < LOAD_WINDOW_BYTES / thread_count
                && state.outbox.len() < MAX_LOAD_BATCH_COUNT
                && let Some(step) = match state.load.retries.pop() {
                    None => steps.take_step(now_us - start_us)?,
                    retry => retry,
                }
            {
                state.begin_load_step(step, now_us);
            }
            Ok(state.pending.is_empty() && steps.has_ended())
        })
        .await
    }

    /// Opens `streams` once every thread has loaded its data, and returns when the run starts.
    async fn prepare_run(&mut self, streams: Vec<StreamPlan>) -> Result<u64> {
        let (shared, thread_count) = (self.runner.shared.clone(), self.settings.thread_count);
        shared.loaded_thread_count.fetch_add(1, Ordering::AcqRel);
        self.tick_until(|_, _| {
            Ok(shared.loaded_thread_count.load(Ordering::Acquire) == thread_count)
        })
        .await?;
        for streams in streams.chunks(MAX_OPENING_COUNT) {
            let open_us = self.runner.clock.get_time_us();
            let last_count = self.runner.thread.lock_state().started_stream_count + streams.len();
            streams.iter().try_for_each(|plan| self.spawn_stream(plan.clone(), open_us))?;
            self.tick_until(|state, now_us| {
                let is_open =
                    state.started_stream_count == last_count && state.awaited_stream_count == 0;
                Ok(is_open || now_us > open_us + STREAM_TIMEOUT_US)
            })
            .await?;
        }
        shared.ready_thread_count.fetch_add(1, Ordering::AcqRel);
        self.tick_until(|_, _| Ok(shared.start_us.get().is_some())).await?;
        let start_us = *shared.start_us.wait();
        self.runner.thread.lock_state().recorder.start_us = start_us;
        Ok(start_us)
    }

    fn spawn_stream(&mut self, plan: StreamPlan, scheduled_us: u64) -> Result<()> {
        let (runner, runtime) = match plan.replay_metric {
            Some(_) => (self.replay_runner.clone(), self.settings.replay_runtime.clone()),
            None => self.select_watch_runner(plan.tenant)?,
        };
        self.streams
            .spawn_on(async move { _ = runner.run_stream(plan, scheduled_us).await }, &runtime);
        Ok(())
    }

    fn select_watch_runner(&mut self, tenant: u32) -> Result<(StreamRunner, Handle)> {
        let watch_count = self.watch_counts.entry(tenant).or_default();
        let index = *watch_count / WATCHES_PER_TENANT_AND_CLIENT;
        *watch_count += 1;
        if index == self.watch_runners.len() {
            let runtime = StreamRuntime::start_for_watches()?;
            let handle = runtime.get_handle();
            let _context = handle.enter();
            let store = (self.settings.connector)()?;
            self.watch_runners.push((
                StreamRunner { store, watches: Arc::default(), ..self.runner.clone() },
                runtime,
            ));
        }
        let (runner, runtime) = &self.watch_runners[index];
        Ok((runner.clone(), runtime.get_handle()))
    }

    fn start_streams(
        &mut self,
        streams: Vec<StreamPlan>,
        replay_loops: Vec<ReplayLoop>,
        start_us: u64,
    ) -> Result<()> {
        let duration_us = self.settings.duration_us;
        for plan in streams {
            if let Some(offset_us) = plan.start_us.filter(|&offset_us| offset_us < duration_us) {
                self.spawn_stream(plan, start_us + offset_us)?;
            }
        }
        for replays in replay_loops {
            let runner = self.replay_runner.clone();
            let run_loop = async move {
                runner.clock.sleep_until(start_us).await;
                runner.run_replay_loop(replays, start_us + duration_us).await;
            };
            self.streams.spawn_on(run_loop, &self.settings.replay_runtime);
        }
        Ok(())
    }

    async fn run_schedule(&mut self, mut schedule: Box<dyn Schedule>, start_us: u64) -> Result<()> {
        self.tick_until(|_, now_us| Ok(now_us + SLICE_US >= start_us)).await?;
        let (duration_us, first) = (self.settings.duration_us, get_cpu_times());
        let (mut steps, mut sent_us) = (Vec::new(), 0);
        let max_step_count = MAX_TICK_STEP_COUNT * self.settings.tick.as_millis().max(1) as usize;
        let result = self.tick_until(|state, now_us| {
            let Some(elapsed_us) = now_us.checked_sub(start_us) else { return Ok(false) };
            while sent_us < elapsed_us.min(duration_us) && steps.len() < max_step_count {
                sent_us = elapsed_us.min(duration_us).min(sent_us + SLICE_US);
                schedule.take_steps(sent_us, &mut steps)?;
            }
            state.prefetch_tenants(&steps);
            state.outbox.reserve(steps.len());
            steps.drain(..).for_each(|step| state.begin_run_step(step, now_us));
            Ok(sent_us == duration_us)
        });
        let result = result.await;
        let last = get_cpu_times();
        self.cpu_times = CpuTimes {
            thread: last.thread - first.thread,
            process: last.process - first.process,
            thread_wait: last.thread_wait.saturating_sub(first.thread_wait),
        };
        result
    }

    /// Waits for every response, then for the live watches to deliver every acknowledged change.
    async fn drain_requests(&mut self) -> Result<()> {
        self.tick_until(|state, _| Ok(state.pending.is_empty())).await?;
        self.runner.thread.lock_state().verifier.has_finished_requests = true;
        self.tick_until(|state, _| Ok(state.verifier.has_verified_closed_rounds())).await?;
        let mut next_check_us = self.runner.clock.get_time_us();
        let deadline_us = next_check_us + STREAM_TIMEOUT_US;
        self.tick_until(|state, now_us| {
            if now_us < next_check_us || !state.verifier.has_verified_closed_rounds() {
                return Ok(false);
            }
            next_check_us = now_us + DELIVERY_CHECK_PERIOD_US;
            let is_delivered = state.awaited_stream_count == 0
                && state.verifier.list_undelivered().next().is_none();
            if !is_delivered && now_us > deadline_us {
                for (tenant, change) in state.verifier.list_undelivered() {
                    let origin = state.recorder.create_origin(
                        Metric::WATCH_DELIVERY,
                        tenant,
                        change.scheduled_us,
                    );
                    let message = "the change was undelivered when the run ended";
                    state.recorder.timeline.record_failure(origin, "timeout", message);
                }
            }
            Ok(is_delivered || now_us > deadline_us)
        })
        .await
    }

    /// Waits for the other threads, since any of them may have records of a hot tenant.
    async fn collect_stopped_logs(&self, collector: LogCollector) -> logkv_client::Result<()> {
        let finished_count = &self.runner.shared.finished_thread_count;
        while finished_count.load(Ordering::Acquire) < self.settings.thread_count {
            tokio::time::sleep(self.settings.tick).await;
        }
        collector.collect_rest().await
    }

    /// Closes the streams. Requests are still pending only if the run was stopped.
    async fn finish_run(&mut self) -> ThreadResult {
        self.streams.shutdown().await;
        let state = &mut *self.runner.thread.lock_state();
        while !state.acknowledgements.is_empty() {
            state.apply_acknowledgements();
        }
        let records =
            state.pending.iterate_values().filter_map(|(_, request)| request.record.as_ref());
        let now_us = state.clock.get_time_us();
        state.recorder.history.extend(records.map(|record| abandon_record(record, now_us)));
        state.verify_answers();
        while state.verifier.can_verify_round() {
            state.verify_answers();
        }
        state.publish_results(&self.runner.shared, &self.history, true);
        self.runner.shared.finished_thread_count.fetch_add(1, Ordering::AcqRel);
        ThreadResult {
            findings: std::mem::take(&mut state.recorder.findings),
            load_request_count: state.load.request_count,
            cpu_times: self.cpu_times,
            replay_error: None,
        }
    }
}

fn get_cpu_times() -> CpuTimes {
    let read_clock = |clock| clock_gettime(clock).try_into().unwrap_or_default();
    CpuTimes {
        thread: read_clock(ClockId::ThreadCPUTime),
        process: read_clock(ClockId::ProcessCPUTime),
        thread_wait: logkv_runtime::read_core_wait().unwrap_or_default(),
    }
}
