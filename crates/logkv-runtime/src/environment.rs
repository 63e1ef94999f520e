//! The handle through which a component reaches clocks, tasks and sockets.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use foldhash::fast::FixedState;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::cpu_time::sample_polls;
use crate::problems::{Problem, ProblemRegistry};
use crate::{Instant, Network, SystemPlatform, TcpNetwork, ThreadPool};

thread_local! {
    static IS_BACKGROUND_TASK: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether the caller is a task of [`ThreadPool::Background`], which may lose its core for many time slices. It must
/// therefore hold no lock for which requests wait: see [`Environment::run_in_foreground`].
pub fn is_background_task() -> bool {
    IS_BACKGROUND_TASK.get()
}

fn mark_background_task(mut task: BoxFuture<'static, ()>) -> impl Future<Output = ()> + Send {
    std::future::poll_fn(move |context| {
        IS_BACKGROUND_TASK.set(true);
        let poll = task.poll_unpin(context);
        IS_BACKGROUND_TASK.set(false);
        poll
    })
}

/// The operating system services of one process.
pub trait Platform: Send + Sync {
    /// Reads the monotonic clock, which counts the time that the host is suspended.
    fn get_instant(&self) -> Instant;

    /// Reads the wall clock, which may jump in either direction.
    fn get_wall_time(&self) -> SystemTime;

    /// Identifies the monotonic clock: processes that share one return the same value.
    fn get_clock_id(&self) -> String;

    /// Like [`Self::get_clock_id`], if the platform has an ID that changes when the clock restarts.
    fn get_boot_id(&self) -> Option<String> {
        Some(self.get_clock_id())
    }

    /// Returns a future that completes once the monotonic clock reaches `deadline`.
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;

    /// Like [`Self::sleep_until`], which may be 2 ms late, but for the price of [`crate::sleep_precisely`].
    fn sleep_precisely_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.sleep_until(deadline)
    }

    /// Returns 64 random bits, which are cryptographically strong in production.
    fn get_random_u64(&self) -> u64;

    /// Runs `task` until it completes or the process ends.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Like [`Self::spawn`], on the threads of `pool` if the platform has several kinds.
    fn spawn_in_pool(&self, _pool: ThreadPool, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    /// Runs `work` on a thread where it may block.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);

    /// Returns the number of request threads.
    fn get_thread_count(&self) -> usize {
        1
    }

    /// Returns the mean time for which a request thread has run tasks. It is 0 if the platform does not measure it.
    fn get_busy_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns whether another request thread is running a task. A simulation has no threads, and takes both branches.
    fn has_concurrent_requests(&self) -> bool {
        self.get_random_u64().is_multiple_of(2)
    }

    /// Returns whether time is virtual, so that nothing may run on a thread of its own.
    fn is_simulated(&self) -> bool {
        true
    }
}

/// A deadline passed before the future completed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the operation timed out")]
pub struct TimeoutError;

/// A spawned task. Awaiting the handle yields the output, and dropping it cancels the task.
pub type Task<T = ()> = futures::future::RemoteHandle<T>;

/// A cheaply cloned handle to a [`Platform`], which it dereferences to, and a [`Network`].
#[derive(Clone, derive_more::Debug, derive_more::Deref)]
#[debug("Environment")]
pub struct Environment {
    #[deref(forward)]
    platform: Arc<dyn Platform>,
    network: Arc<dyn Network>,
    pool: ThreadPool,
    problems: Arc<Mutex<ProblemRegistry>>,
}

impl Environment {
    /// Combines a platform and a network.
    pub fn new(platform: Arc<dyn Platform>, network: Arc<dyn Network>) -> Self {
        Self { platform, network, pool: ThreadPool::Request, problems: Arc::default() }
    }

    /// Uses the operating system, plain TCP, and the Tokio runtime of the calling thread.
    ///
    /// # Panics
    /// Panics outside a Tokio runtime.
    pub fn from_system() -> Self {
        Self::new(Arc::new(SystemPlatform::new()), Arc::new(TcpNetwork))
    }

    /// Returns this environment with another network, such as one that adds TLS.
    pub fn with_network(&self, network: Arc<dyn Network>) -> Self {
        Self { network, ..self.clone() }
    }

    /// Returns this environment with another pool for the tasks that it spawns.
    pub fn with_pool(&self, pool: ThreadPool) -> Self {
        Self { pool, ..self.clone() }
    }

    /// Returns the network.
    pub fn get_network(&self) -> &Arc<dyn Network> {
        &self.network
    }

    /// Returns a clear problem of this process. `kind` is its label in the gauge `logkv_problems`.
    pub fn create_problem(&self, kind: &'static str) -> Problem {
        Problem::new(&self.problems, kind)
    }

    /// Returns one message for each kind of problem that is set.
    pub fn list_problems(&self) -> Vec<String> {
        self.problems.lock().list_messages()
    }

    /// Returns 128 random bits.
    pub fn get_random_u128(&self) -> u128 {
        u128::from(self.get_random_u64()) << 64 | u128::from(self.get_random_u64())
    }

    /// Returns a uniform value in `[0, 1)`.
    pub fn get_random_fraction(&self) -> f64 {
        (self.get_random_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns a randomly seeded hasher, for a [`crate::HashMap`] keyed by client input.
    pub fn create_hasher(&self) -> FixedState {
        FixedState::with_seed(self.get_random_u64())
    }

    /// Returns a future that completes `duration` after this call.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.get_instant() + duration)
    }

    /// Runs `future` until `deadline`. No timer is created if it is ready at once.
    pub async fn timeout_at<F: Future>(
        &self,
        deadline: Instant,
        future: F,
    ) -> Result<F::Output, TimeoutError> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = async { self.sleep_until(deadline).await } => Err(TimeoutError),
        }
    }

    /// Runs `future` for at most `duration`.
    pub fn timeout<F: Future>(
        &self,
        duration: Duration,
        future: F,
    ) -> impl Future<Output = Result<F::Output, TimeoutError>> {
        self.timeout_at(self.get_instant() + duration, future)
    }

    /// Runs `future` as a task that nothing owns.
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        let task = future.boxed();
        let task = if self.is_simulated() { task } else { sample_polls(task).boxed() };
        let task = if self.pool == ThreadPool::Background {
            mark_background_task(task).boxed()
        } else {
            task
        };
        self.platform.spawn_in_pool(self.pool, task);
    }

    /// Runs `future` as a task that ends when the returned handle is dropped.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (task, handle) = future.remote_handle();
        self.spawn(task);
        handle
    }

    /// Like [`Self::spawn_task`], for long computations such as compaction.
    pub fn spawn_background_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.with_pool(ThreadPool::Background).spawn_task(future)
    }

    /// Runs the short `work` at once, or on a stream thread if the caller [is a background task](is_background_task).
    pub async fn run_in_foreground<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match is_background_task() {
            true => self.with_pool(ThreadPool::Stream).spawn_task(async { work() }).await,
            false => work(),
        }
    }

    /// Runs `work` off the async threads and returns its result.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.platform.spawn_blocking(Box::new(move || drop(sender.send(work()))));
        match receiver.await {
            Ok(output) => output,
            // The work was discarded because the process is ending, which ends this task too.
            Err(_) => std::future::pending().await,
        }
    }
}
