//! Detects a device that does not complete its operations, and releases whoever waits for them.
//!
//! An operation cannot be cancelled, so it holds a [`PendingOperation`] until the device answers, also if its
//! caller has left. The disk is *stalled* while one is overdue.

use std::io;
use std::mem::replace;
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::Duration;

use arc_swap::ArcSwap;
use logkv_runtime::{Environment, ThreadPool};
use parking_lot::Mutex;
use tokio::sync::watch;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An operation is overdue after this many checks, which leaves a request the time to use the bucket. A
/// pause of the process counts as one.
const OVERDUE_CHECK_COUNT: usize = 4;
/// How often a blocked thread checks for a stall.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const WRITE_THREAD_COUNT: usize = 4;

/// Shared by the operations that started between two checks.
pub(in crate::cache) type PendingOperation = Arc<()>;
type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(in crate::cache) struct StallMonitor {
    current_operations: ArcSwap<()>,
    is_stalled: watch::Sender<bool>,
    /// Started by the first write.
    jobs: OnceLock<io::Result<mpsc::Sender<Job>>>,
}

fn create_stall_error() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the disk does not complete its operations")
}

impl StallMonitor {
    pub fn is_stalled(&self) -> bool {
        *self.is_stalled.borrow()
    }

    /// Fails while the disk is stalled.
    pub fn start_operation(&self) -> io::Result<PendingOperation> {
        match self.is_stalled() {
            true => Err(create_stall_error()),
            false => Ok(self.current_operations.load_full()),
        }
    }

    /// Waits for `future`, unless the disk stalls first.
    pub async fn run_until_stalled<F: Future>(&self, future: F) -> io::Result<F::Output> {
        let wait_for_stall = async {
            self.is_stalled.subscribe().wait_for(|is_stalled| *is_stalled).await.map(drop)
        };
        tokio::select! {
            biased;
            output = future => Ok(output),
            _ = wait_for_stall => Err(create_stall_error()),
        }
    }

    /// Runs `write` on another thread. Blocks until it ends or the disk stalls, so that the caller's locks
    /// are released in either case.
    pub fn run_write<T: Send + 'static>(
        &self,
        write: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (operation, (sender, outcome)) = (self.start_operation()?, mpsc::channel());
        let jobs = self.jobs.get_or_init(start_write_threads).as_ref();
        let jobs =
            jobs.map_err(|error| io::Error::other(format!("cannot start a disk thread: {error}")))?;
        drop(jobs.send(Box::new(move || {
            drop(sender.send(write()));
            drop(operation);
        })));
        loop {
            match outcome.recv_timeout(POLL_INTERVAL) {
                Err(mpsc::RecvTimeoutError::Timeout) if self.is_stalled() => {
                    return Err(create_stall_error());
                }
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                outcome => return outcome.map_err(io::Error::other)?,
            }
        }
    }

    /// Keeps [`Self::is_stalled`] current and reports it, until the future is dropped.
    pub async fn check_operations(self: Arc<Self>, environment: Environment, context: String) {
        let problem = environment.create_problem("cache_disk");
        // The operations that are pending, each with the number of checks that it has outlasted.
        let mut pending = Vec::<(Weak<()>, usize)>::new();
        loop {
            environment.sleep(CHECK_INTERVAL).await;
            pending.push((Arc::downgrade(&self.current_operations.swap(Arc::default())), 0));
            pending.retain(|(operations, _)| operations.strong_count() > 0);
            pending.iter_mut().for_each(|(_, check_count)| *check_count += 1);
            let is_stalled = pending.iter().any(|(_, count)| *count >= OVERDUE_CHECK_COUNT);
            self.is_stalled.send_if_modified(|value| replace(value, is_stalled) != is_stalled);
            problem.record_outcome(&context, &self.start_operation());
        }
    }
}

fn start_write_threads() -> io::Result<mpsc::Sender<Job>> {
    let (sender, jobs) = mpsc::channel::<Job>();
    let jobs = Arc::new(Mutex::new(jobs));
    for _ in 0..WRITE_THREAD_COUNT {
        let jobs = jobs.clone();
        ThreadPool::Stream.start_thread("disk-write", move || {
            std::iter::from_fn(|| jobs.lock().recv().ok()).for_each(|job| job());
        })?;
    }
    Ok(sender)
}
