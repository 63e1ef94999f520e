//! Hosts, processes and tasks on virtual time, and the network and the bucket between them.
//!
//! One thread runs everything. It polls a randomly chosen ready task, which takes a microsecond of
//! *true time*, and skips to the next timer when no task is ready. Processes see only their host's
//! clocks, which may drift, jump or stand still. A host's links and processor are unlimited until a script
//! gives them a rate.

mod bucket;
mod clock;
mod executor;
mod link;
pub(crate) mod local_tasks;
mod network;
mod pipe;
mod platform;
mod processor;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::RemoteHandle;
use parking_lot::Mutex;

pub use self::bucket::{
    BucketCopy, BucketFault, Effect, Method, ObjectSource, ObjectStore, RequestFilter,
    StoredObject, ZONAL_URLS,
};
use self::clock::Clock;
pub use self::clock::EXACT_RATE_PPM;
use self::executor::Scheduler;
pub(crate) use self::executor::{describe_current_task, run_world};
pub use self::link::Link;
pub use self::network::{Interface, Switch};
use self::platform::Sleep;
use self::processor::Processor;
use crate::Random;

/// A machine, with its own clocks and network address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HostId(usize);

impl HostId {
    /// Runs the bucket and the simulation's own tasks. Its clocks show true time.
    pub const BUCKET: Self = Self(0);
}

/// One start of a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessId(usize);

impl ProcessId {
    /// The process on [`HostId::BUCKET`], which no fault affects.
    pub(crate) const CONTROLLER: Self = Self(0);
}

struct Process {
    name: Arc<str>,
    host: HostId,
    is_alive: bool,
    /// The true time until which it is paused.
    resume_time_us: u64,
}

struct Shared {
    time_us: AtomicU64,
    last_timer_serial: AtomicU64,
    /// By host.
    clocks: Mutex<Vec<Clock>>,
    /// By host.
    processors: Mutex<Vec<Processor>>,
    processes: Mutex<Vec<Process>>,
    scheduler: Scheduler,
    random: Random,
}

/// A handle to one simulation's hosts and processes.
#[derive(Clone)]
pub struct World(Arc<Shared>);

impl World {
    fn new(random: Random) -> Self {
        let world = Self(Arc::new(Shared {
            time_us: 0.into(),
            last_timer_serial: 0.into(),
            clocks: Mutex::new(vec![Clock::new(0, 0)]),
            processors: Mutex::new(vec![Processor::default()]),
            processes: Mutex::default(),
            scheduler: Scheduler::default(),
            random,
        }));
        world.create_process(HostId::BUCKET, "simulator");
        world
    }

    /// Returns the true time since the start.
    pub fn get_time(&self) -> Duration {
        Duration::from_micros(self.get_time_us())
    }

    /// Returns the true time since the start, in microseconds.
    pub fn get_time_us(&self) -> u64 {
        self.0.time_us.load(Relaxed)
    }

    /// Returns the true wall time.
    pub fn get_wall_time(&self) -> SystemTime {
        self.0.clocks.lock()[HostId::BUCKET.0].read_wall_time(self.get_time_us())
    }

    /// Completes at the true time `time`.
    pub fn sleep_until(&self, time: Duration) -> Sleep {
        Sleep::new(self, HostId::BUCKET, time)
    }

    /// Completes after `duration` of true time.
    pub fn sleep(&self, duration: Duration) -> Sleep {
        self.sleep_until(self.get_time() + duration)
    }

    /// Returns the output of `future`, or `None` if it takes more than `duration` of true time.
    pub async fn run_with_timeout<F: Future>(
        &self,
        duration: Duration,
        future: F,
    ) -> Option<F::Output> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.sleep(duration) => None,
        }
    }

    /// Runs `future` outside every simulated process.
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.spawn_in_process(ProcessId::CONTROLLER, Box::pin(future));
    }

    /// Like [`Self::spawn`], but dropping the handle cancels the task.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (task, handle) = future.remote_handle();
        self.spawn(task);
        handle
    }

    /// Adds a host whose monotonic clock has an arbitrary origin.
    pub fn create_host(&self) -> HostId {
        let reading_us = self.0.random.draw_integer(0..=1 << 40);
        self.0.processors.lock().push(Processor::default());
        let mut clocks = self.0.clocks.lock();
        clocks.push(Clock::new(self.get_time_us(), reading_us));
        HostId(clocks.len() - 1)
    }

    /// Sets the rate of a host's monotonic clock, and returns the previous rate.
    pub fn replace_clock_rate(&self, host: HostId, rate_ppm: u64) -> u64 {
        self.0.clocks.lock()[host.0].replace_rate(self.get_time_us(), rate_ppm)
    }

    /// Sets the error of a host's wall clock.
    pub fn set_wall_offset(&self, host: HostId, offset_ms: i64) {
        self.0.clocks.lock()[host.0].wall_offset_us = offset_ms * 1000;
    }

    /// Gives a host's monotonic clock a new ID, as a reboot does.
    pub fn replace_boot_id(&self, host: HostId) {
        self.0.clocks.lock()[host.0].reboot_count += 1;
    }

    /// Adds a process without tasks.
    pub fn create_process(&self, host: HostId, name: &str) -> ProcessId {
        let mut processes = self.0.processes.lock();
        processes.push(Process { name: name.into(), host, is_alive: true, resume_time_us: 0 });
        ProcessId(processes.len() - 1)
    }

    /// Returns the host of `process`.
    pub fn get_host(&self, process: ProcessId) -> HostId {
        self.0.processes.lock()[process.0].host
    }

    /// Returns whether `process` has not been killed.
    pub fn is_alive(&self, process: ProcessId) -> bool {
        self.0.processes.lock()[process.0].is_alive
    }

    /// Runs no task of `process` for `duration`.
    pub fn pause_process(&self, process: ProcessId, duration: Duration) {
        let resume_time_us = (self.get_time() + duration).as_micros() as u64;
        let process = &mut self.0.processes.lock()[process.0];
        process.resume_time_us = process.resume_time_us.max(resume_time_us);
    }

    /// Drops every task of `process`, which closes its sockets.
    pub fn kill_process(&self, process: ProcessId) {
        self.0.processes.lock()[process.0].is_alive = false;
        self.0.scheduler.drop_tasks(process);
    }
}
