//! The request threads of a node, which run a request from socket to socket (journal/request-threads.md).
//!
//! All idle threads wait in one epoll instance, and the kernel wakes one of them for each event. That thread
//! runs the event's *chain*: the socket's task, and every task that the chain spawns or wakes. So a batch costs
//! one wakeup, and a thread that loses its core delays only its own chain and its own disk reads.
//!
//! Tasks that other threads wake go to a shared queue. So does the rest of a chain after its time slice, which
//! spreads a large batch over the threads and keeps a busy connection from starving the others.
#![allow(clippy::disallowed_methods, reason = "it schedules real threads")]

mod poller;
mod socket;
#[cfg(test)]
mod tests;
mod timers;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, fence};
use std::task::Poll;
use std::time::{Duration, Instant};

use async_task::Runnable;
use crossbeam_queue::SegQueue;
use crossbeam_utils::CachePadded;
use tokio::runtime::Handle;

use self::poller::Poller;
pub(crate) use self::socket::PolledSocket;
use crate::{ThreadPool, WORKER_THREAD_NAME, claim_request_core};

const TIME_SLICE: Duration = Duration::from_micros(500);
/// Applies if only one task has waited and another thread is idle. That is usually a batch that is about to
/// send its response, and dividing it would only add a wakeup.
const EXTENDED_TIME_SLICE: Duration = Duration::from_millis(2);
/// A completion interrupts its thread's wait, unless it arrives just before the wait starts.
const COMPLETION_TIMEOUT: Duration = Duration::from_millis(1);
/// After this time, no further task precedes a deferred submission. It is about the latency of a disk read.
const MAX_SUBMISSION_DELAY: Duration = Duration::from_micros(200);

thread_local! {
    static OWN_POOL: Cell<Option<&'static RequestThreads>> = const { Cell::new(None) };
    /// The runnable tasks of the thread's chain.
    static CHAIN: RefCell<VecDeque<Runnable>> = const { RefCell::new(VecDeque::new()) };
    static DEFERRED_SUBMISSION: Cell<Option<fn()>> = const { Cell::new(None) };
    static COMPLETION_HOOK: Cell<fn() -> bool> = const { Cell::new(|| false) };
}

/// A pool of threads that runs until the process ends.
pub struct RequestThreads {
    poller: Poller,
    /// Invariant: while it has a task, a thread is awake or `is_notified` is set.
    shared_queue: SegQueue<Runnable>,
    /// The threads that wait in `poller`, or are about to.
    idle_count: CachePadded<AtomicUsize>,
    /// Whether `poller` has a notification that no thread has handled.
    is_notified: AtomicBool,
    /// By thread.
    busy_times_ns: Vec<CachePadded<AtomicU64>>,
}

impl RequestThreads {
    /// Starts `thread_count` threads, whose tasks run in the context of `runtime`.
    pub fn start(thread_count: usize, runtime: &Handle) -> io::Result<&'static Self> {
        let pool: &Self = Box::leak(Box::new(Self {
            poller: Poller::new()?,
            shared_queue: SegQueue::new(),
            idle_count: CachePadded::default(),
            is_notified: false.into(),
            busy_times_ns: (0..thread_count).map(|_| CachePadded::default()).collect(),
        }));
        for busy_time_ns in &pool.busy_times_ns {
            let (runtime, now) = (runtime.clone(), Instant::now());
            let worker = Worker {
                pool,
                busy_time_ns,
                busy_instant: now,
                poll_instant: now,
                chain_instant: now,
                backlog_count: 0,
                deferral_instant: None,
            };
            ThreadPool::Request
                .start_thread(WORKER_THREAD_NAME, move || worker.run_tasks(&runtime))?;
        }
        Ok(pool)
    }

    /// Returns the pool of the calling thread.
    pub fn get_current() -> Option<&'static Self> {
        OWN_POOL.get()
    }

    /// Makes the calling thread call `hook` after each task, and whenever an io_uring of its own interrupts
    /// its wait. The hook handles the completions, and returns whether an operation is still in flight.
    pub fn set_completion_hook(hook: fn() -> bool) {
        COMPLETION_HOOK.set(hook);
    }

    /// Makes the calling thread call `submit` once it has no runnable task, or [`MAX_SUBMISSION_DELAY`] has passed.
    /// So the tasks of a busy thread share one system call. Returns false if it is not a request thread.
    pub fn defer_submission(submit: fn()) -> bool {
        Self::get_current().inspect(|_| DEFERRED_SUBMISSION.set(Some(submit))).is_some()
    }

    /// Runs `task` until it completes or panics.
    pub fn spawn(&'static self, task: impl Future<Output = ()> + Send + 'static) {
        let schedule = move |task| self.schedule_task(task);
        let builder = async_task::Builder::new().propagate_panic(true);
        let (task, handle) = builder.spawn(|()| task, schedule);
        handle.detach();
        task.schedule();
    }

    pub(crate) fn sleep(&'static self, duration: Duration) -> impl Future<Output = ()> {
        self.poller.timers.sleep(duration)
    }

    pub(crate) fn get_thread_count(&self) -> usize {
        self.busy_times_ns.len()
    }

    pub(crate) fn count_busy_threads(&self) -> usize {
        self.get_thread_count() - self.idle_count.load(Relaxed)
    }

    /// Returns the mean time for which a thread has not waited for events.
    pub(crate) fn get_busy_time(&self) -> Duration {
        let total_ns = self.busy_times_ns.iter().map(|time_ns| time_ns.load(Relaxed)).sum();
        Duration::from_nanos(total_ns) / self.get_thread_count() as u32
    }

    fn schedule_task(&self, task: Runnable) {
        if Self::get_current().is_some_and(|pool| std::ptr::eq(pool, self)) {
            return CHAIN.with_borrow_mut(|chain| chain.push_back(task));
        }
        self.shared_queue.push(task);
        self.wake_idle_thread();
    }

    fn wake_idle_thread(&self) {
        // Pairs with the fences of `Worker::poll_events`.
        fence(SeqCst);
        if self.idle_count.load(Relaxed) > 0 && !self.is_notified.swap(true, Relaxed) {
            self.poller.send_notification();
        }
    }
}

struct Worker {
    pool: &'static RequestThreads,
    busy_time_ns: &'static AtomicU64,
    /// Through when `busy_time_ns` is counted.
    busy_instant: Instant,
    /// When the thread last received events.
    poll_instant: Instant,
    /// When its chain's time slice started.
    chain_instant: Instant,
    /// The tasks of the chain that have waited for all of the last poll.
    backlog_count: usize,
    /// When the first task that has deferred the pending submission ended.
    deferral_instant: Option<Instant>,
}

impl Worker {
    fn run_tasks(mut self, runtime: &Handle) {
        claim_request_core();
        OWN_POOL.set(Some(self.pool));
        // Each poll gets a new cooperative budget from Tokio.
        runtime.block_on(poll_fn(|context| {
            let task = self.wait_for_task();
            self.backlog_count = CHAIN.with_borrow(VecDeque::len);
            task.run();
            context.waker().wake_by_ref();
            Poll::<Infallible>::Pending
        }));
    }

    fn wait_for_task(&mut self) -> Runnable {
        let mut now = Instant::now();
        self.busy_time_ns.fetch_add((now - self.busy_instant).as_nanos() as u64, Relaxed);
        self.busy_instant = now;
        if DEFERRED_SUBMISSION.get().is_some()
            && now - *self.deferral_instant.get_or_insert(now) >= MAX_SUBMISSION_DELAY
        {
            self.run_deferred_submission();
        }
        let has_idle_thread = || self.pool.idle_count.load(Relaxed) > 0;
        let mut has_operations = COMPLETION_HOOK.get()();
        let is_extended = || self.backlog_count <= 1 && has_idle_thread();
        let chain_time = now - self.chain_instant;
        if (chain_time < TIME_SLICE || chain_time < EXTENDED_TIME_SLICE && is_extended())
            && let Some(task) = CHAIN.with_borrow_mut(VecDeque::pop_front)
        {
            return task;
        }
        let mut is_divisible = true;
        // Under overload, events must still reach the queue, where their delay is measured.
        if now - self.poll_instant >= TIME_SLICE && self.has_tasks() && !has_idle_thread() {
            self.poll_events(Some(Duration::ZERO));
        }
        loop {
            if let Some(task) = self.start_chain(is_divisible) {
                self.chain_instant = now;
                return task;
            }
            // It may wake tasks, and puts operations in flight.
            if self.run_deferred_submission() {
                has_operations = COMPLETION_HOOK.get()();
                continue;
            }
            is_divisible = self.poll_events(has_operations.then_some(COMPLETION_TIMEOUT)) > 1;
            (now, has_operations) = (self.poll_instant, COMPLETION_HOOK.get()());
        }
    }

    /// Returns whether there was one.
    fn run_deferred_submission(&mut self) -> bool {
        self.deferral_instant = None;
        DEFERRED_SUBMISSION.take().inspect(|submit| submit()).is_some()
    }

    fn has_tasks(&self) -> bool {
        !(CHAIN.with_borrow(VecDeque::is_empty) && self.pool.shared_queue.is_empty())
    }

    /// Returns the oldest runnable task. The thread's other tasks move to the shared queue if `is_divisible`.
    fn start_chain(&self, is_divisible: bool) -> Option<Runnable> {
        let queue = &self.pool.shared_queue;
        let task = CHAIN.with_borrow_mut(|chain| {
            let task = queue.pop().or_else(|| chain.pop_front());
            if is_divisible {
                chain.drain(..).for_each(|task| queue.push(task));
            }
            task
        })?;
        if !queue.is_empty() {
            self.pool.wake_idle_thread();
        }
        Some(task)
    }

    /// Wakes the tasks of ready sockets, after at most `timeout`. Returns the number of events.
    fn poll_events(&mut self, timeout: Option<Duration>) -> usize {
        let RequestThreads { poller, shared_queue, idle_count, is_notified, .. } = self.pool;
        idle_count.fetch_add(1, Relaxed);
        fence(SeqCst);
        let timeout = if shared_queue.is_empty() { timeout } else { Some(Duration::ZERO) };
        let (event_count, has_notification) = poller.dispatch_events(timeout);
        idle_count.fetch_sub(1, Relaxed);
        if has_notification {
            is_notified.store(false, Relaxed);
            fence(SeqCst);
        }
        self.poll_instant = Instant::now();
        self.busy_instant = self.poll_instant;
        event_count
    }
}
