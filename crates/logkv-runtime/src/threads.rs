//! The thread pools of a process, and how the kernel schedules their threads.
//!
//! A request passes through several tasks, and each would wait behind whatever else its pool has
//! queued. So work that comes in large pieces has pools of its own, which a request's thread preempts
//! (journal/thread-pools.md).
//!
//! A time slice decides which thread runs first, and a nice value its share of saturated cores. Admitted requests
//! depend on the stream threads, so those have the share of a request thread. With less, an overload would queue
//! behind the admission of requests, where nothing refuses it (journal/priority-inversions.md).

use std::sync::OnceLock;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

use crate::cores::{
    are_cores_reserved, claim_request_core, leave_request_core, remove_current_thread,
    share_request_cores,
};
use crate::scheduling::{Policy, set_thread_policy};
use crate::shared_cores::{are_cores_shared, coalesce_wakes};

/// The name of the threads of a process's main runtime, which take its request cores.
pub const WORKER_THREAD_NAME: &str = "worker";
/// The name of the threads that carry a commit to its watches.
pub const STREAM_THREAD_NAME: &str = "stream";

/// From Linux 6.12, a thread that wakes preempts one with a longer time slice. The default is 2.8 ms.
const REQUEST_SLICE: Duration = Duration::from_micros(500);
const CONTROL_SLICE: Duration = Duration::from_micros(100);
const STREAM_SLICE: Duration = Duration::from_micros(700);
/// A third of a request thread's share. Writes are slowed once compactions lag, and watches catch up on these threads.
const BACKGROUND_NICE_INCREMENT: i32 = 5;
/// A ninth of that share.
const BULK_NICE_INCREMENT: i32 = 10;

static PROCESS_THREAD_COUNT: OnceLock<usize> = OnceLock::new();
/// Runs [`ThreadPool::Request`] instead of the process's main runtime.
#[cfg(target_os = "linux")]
pub(crate) static NODE_THREADS: OnceLock<&crate::RequestThreads> = OnceLock::new();

/// Starts the `thread_count` request threads of a compute node, and returns the process's main runtime.
pub fn start_node_threads(thread_count: usize) -> std::io::Result<Runtime> {
    // A shared core has one request thread, which also runs the stream pool.
    #[cfg(target_os = "linux")]
    if !are_cores_shared() {
        let runtime = ThreadPool::Request.build_runtime("acceptor", 1)?;
        let pool = crate::RequestThreads::start(thread_count, runtime.handle())?;
        assert!(NODE_THREADS.set(pool).is_ok(), "a process runs one node");
        return Ok(runtime);
    }
    ThreadPool::Request.build_runtime(WORKER_THREAD_NAME, thread_count)
}

/// The threads that run a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadPool {
    /// Short tasks that a caller waits for.
    Request,
    /// A node's control connection. The sequencer gives a silent node's shards to others, so its
    /// heartbeats must not queue behind requests. Reads wait for its barriers, so it runs on the request cores,
    /// and preempts their threads. It also sends the node's writes, which are admitted and so must not queue behind
    /// new requests.
    Control,
    /// Work that must keep up with the log but may wait a few milliseconds, such as indexing slices
    /// and delivering them to watches.
    Stream,
    /// The long reads of tenants that have used their share of the request threads.
    Bulk,
    /// Long computations such as compaction, which preempt no other thread.
    Background,
}

impl ThreadPool {
    /// Sizes the other pools as if there were `thread_count` request threads.
    pub fn set_process_thread_count(thread_count: usize) {
        PROCESS_THREAD_COUNT.get_or_init(|| thread_count);
    }

    /// Starts the other pools now. Each needs file descriptors, which may have run out by its first task.
    pub fn start_pools(request_thread_count: usize) {
        for pool in [Self::Control, Self::Stream, Self::Bulk, Self::Background] {
            pool.get_runtime(request_thread_count);
        }
    }

    /// Returns the pool's runtime, which the first call starts. Requests use the caller's own.
    pub(crate) fn get_runtime(self, request_thread_count: usize) -> Option<&'static Runtime> {
        static CONTROL: OnceLock<Runtime> = OnceLock::new();
        static STREAM: OnceLock<Runtime> = OnceLock::new();
        static BULK: OnceLock<Runtime> = OnceLock::new();
        static BACKGROUND: OnceLock<Runtime> = OnceLock::new();
        // Each commit wakes all stream threads at once, and they must leave cores for requests.
        let process_count = *PROCESS_THREAD_COUNT.get().unwrap_or(&request_thread_count);
        let half_count = process_count.div_ceil(2);
        let (runtime, name, thread_count) = match self {
            Self::Request => return None,
            Self::Stream | Self::Bulk if are_cores_shared() => return None,
            Self::Control => (&CONTROL, "control", 1),
            Self::Stream => (&STREAM, STREAM_THREAD_NAME, half_count),
            Self::Bulk => (&BULK, "bulk", request_thread_count),
            // With one thread, the key ranges of a compaction would not run in parallel.
            Self::Background => (&BACKGROUND, "background", half_count.max(process_count.min(2))),
        };
        let start = || self.build_runtime(name, thread_count).expect("a thread pool must start");
        Some(runtime.get_or_init(start))
    }

    /// Builds a runtime whose threads are called `name`, and are scheduled as this pool's.
    pub fn build_runtime(self, name: &str, thread_count: usize) -> std::io::Result<Runtime> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(thread_count).thread_name(name).enable_all();
        self.set_thread_hooks(&mut builder);
        if self == Self::Request && name == WORKER_THREAD_NAME {
            // Threads for blocking calls never park.
            builder.on_thread_park(claim_request_core);
            coalesce_wakes(&mut builder);
        } else if self == Self::Control {
            builder.on_thread_park(share_request_cores);
        }
        builder.build()
    }

    /// Builds a pool of up to `max_thread_count` threads that are called `name`, and are scheduled as this pool's.
    pub fn build_blocking_pool(self, name: &str, max_thread_count: usize) -> BlockingPool {
        let mut builder = Builder::new_current_thread();
        builder.max_blocking_threads(max_thread_count).thread_name(name);
        self.set_thread_hooks(&mut builder);
        BlockingPool(Some(builder.build().expect("a runtime without drivers opens nothing")))
    }

    fn set_thread_hooks(self, builder: &mut Builder) {
        builder.on_thread_start(move || {
            leave_request_core();
            self.schedule_current_thread();
        });
        builder.on_thread_stop(remove_current_thread);
    }

    /// Runs `work` on a new thread that is called `name`, and is scheduled as this pool's.
    pub fn start_thread(
        self,
        name: &str,
        work: impl FnOnce() + Send + 'static,
    ) -> std::io::Result<()> {
        let run = move || {
            leave_request_core();
            self.schedule_current_thread();
            work();
            remove_current_thread();
        };
        std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
    }

    /// Makes the kernel schedule the calling thread as one of this pool. It needs no privilege.
    pub fn schedule_current_thread(self) {
        let (policy, nice_increment) = match self {
            Self::Request | Self::Control | Self::Stream if are_cores_shared() => {
                (Policy::Batch, 0)
            }
            Self::Request => (Policy::Preempting(REQUEST_SLICE), 0),
            Self::Control => (Policy::Preempting(CONTROL_SLICE), 0),
            // The lending of reserved cores recognizes request threads by their nice value.
            Self::Stream => (Policy::Preempting(STREAM_SLICE), are_cores_reserved().into()),
            Self::Bulk => (Policy::Batch, BULK_NICE_INCREMENT),
            Self::Background => (Policy::Batch, BACKGROUND_NICE_INCREMENT),
        };
        set_thread_policy(policy, nice_increment);
    }
}

/// Threads for blocking calls, which start on demand and end when they are idle.
pub struct BlockingPool(Option<Runtime>);

impl BlockingPool {
    /// Runs `work` on one of the threads.
    pub fn spawn_work(&self, work: impl FnOnce() + Send + 'static) {
        self.0.as_ref().expect("only drop takes the runtime").spawn_blocking(work);
    }
}

impl Drop for BlockingPool {
    /// Does not wait, since a call may block forever.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
