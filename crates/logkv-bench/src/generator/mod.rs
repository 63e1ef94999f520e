//! The generator threads. Each owns its tenants, a single-threaded runtime and a client.

mod batch_gets;
mod frontier;
mod inbox;
mod phases;
mod recorder;
mod requests;
mod responses;
mod scans;
mod state;
mod streams;
mod subscription;
mod ticker;
mod watch_group;

use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::FutureExt;
use logkv_runtime::{STREAM_THREAD_NAME, ThreadPool, claim_request_core};
use parking_lot::Mutex;
pub use recorder::Recorder;

use crate::clock::Clock;
use crate::dataset::{Tenant, ValueSizes};
use crate::history::HistorySender;
use crate::measurement::{Findings, Timeline};
use crate::plan::ThreadPlan;
use crate::store::Connector;
use crate::verifier::Peers;

/// What does not change during a run.
pub struct Settings {
    pub clock: Clock,
    pub connector: Connector,
    pub tenants: Arc<[Tenant]>,
    /// Runs the replays, whose large batches would delay a thread's requests.
    pub replay_runtime: tokio::runtime::Handle,
    pub seed: u64,
    pub thread_count: usize,
    pub tick: Duration,
    pub duration_us: u64,
    pub value_sizes: ValueSizes,
    pub max_age_us: u64,
    /// A txid that was committed before the first request.
    pub initial_txid: u64,
    /// The period at which the sampled tenants' logs are collected, before they expire.
    pub replay_period: Duration,
    /// See [`Tenant::get_companion_name`].
    pub has_companions: bool,
}

/// What the threads and the coordinator exchange.
#[derive(Default)]
pub struct Shared {
    /// The highest txid that any thread has seen acknowledged, read or delivered.
    visible_txid: Arc<AtomicU64>,
    pub loaded_key_count: AtomicU64,
    pub loaded_thread_count: AtomicUsize,
    /// The threads that have loaded their data and opened their watches.
    pub ready_thread_count: AtomicUsize,
    /// The threads that have completed their history records.
    finished_thread_count: AtomicUsize,
    pub violation_count: AtomicU64,
    /// When the run starts. It is set once every thread is ready.
    pub start_us: OnceLock<u64>,
    /// Makes every thread return at its next tick.
    pub stop_reason: OnceLock<String>,
    pub timeline: Mutex<Timeline>,
}

impl Shared {
    pub fn stop_run(&self, reason: impl Into<String>) {
        self.stop_reason.get_or_init(|| reason.into());
    }
}

/// Between the start and the end of the run.
#[derive(Clone, Copy, Default)]
pub struct CpuTimes {
    pub thread: Duration,
    pub process: Duration,
    /// The time for which the thread was runnable but had no core. Only Linux reports it.
    pub thread_wait: Duration,
}

#[derive(Default)]
pub struct ThreadResult {
    pub findings: Findings,
    pub load_request_count: u64,
    pub cpu_times: CpuTimes,
    /// Why a sampled tenant's log could not be collected.
    pub replay_error: Option<logkv_client::Error>,
}

/// Threads for watches or replays, which may be dropped in an async context.
pub struct StreamRuntime(Option<tokio::runtime::Runtime>);

impl StreamRuntime {
    pub fn start_for_replays(generator_thread_count: usize) -> Result<Self> {
        let thread_count = generator_thread_count.div_ceil(4).max(1);
        Ok(Self(Some(ThreadPool::Background.build_runtime("replay", thread_count)?)))
    }

    pub fn start_for_watches() -> Result<Self> {
        Ok(Self(Some(ThreadPool::Stream.build_runtime(STREAM_THREAD_NAME, 1)?)))
    }

    pub fn get_handle(&self) -> tokio::runtime::Handle {
        self.0.as_ref().expect("only `drop` takes it").handle().clone()
    }
}

impl Drop for StreamRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(tokio::runtime::Runtime::shutdown_background);
    }
}

/// Starts the thread that runs `plan`. An error of the thread stops the run.
pub fn spawn_thread(
    plan: ThreadPlan,
    peers: Option<Peers>,
    settings: Arc<Settings>,
    shared: Arc<Shared>,
    history: HistorySender,
) -> Result<JoinHandle<ThreadResult>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let run_thread = move || {
        ThreadPool::Request.schedule_current_thread();
        claim_request_core();
        let run = phases::run_phases(plan, peers, settings, shared.clone(), history);
        // The other threads would wait for this one without end.
        let result = runtime.block_on(AssertUnwindSafe(run).catch_unwind());
        let result = result.unwrap_or_else(|_| Err(anyhow!("a generator thread panicked")));
        result.unwrap_or_else(|error| {
            shared.stop_run(format!("{error:#}"));
            ThreadResult::default()
        })
    };
    Ok(std::thread::Builder::new().name("generator".into()).spawn(run_thread)?)
}
