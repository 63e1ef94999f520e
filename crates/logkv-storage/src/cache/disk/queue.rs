//! Runs the operations that a device's [`Scheduler`] starts.
//!
//! The thread that submits or completes a batch takes the scheduler's lock once, and runs what may start next.
//! A request thread puts foreground reads into its own ring. Everything else runs on the device's threads, so
//! that the background does not depend on how busy the request threads are.

use std::fs::File;
use std::io;
use std::mem::{replace, take};
use std::num::NonZeroU64;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use logkv_runtime::{BlockingPool, Environment, HashMap, Instant, Problem, ThreadPool};
use parking_lot::Mutex;

use super::batch::add_to_batch;
use super::file::Read;
use super::scheduler::{
    BackgroundCause, CHECK_INTERVAL, Class, MAX_RUNNING_COUNT, Operation, Refusal, Scheduler,
    Started,
};

#[derive(Debug, derive_more::From)]
pub(in crate::cache) enum DiskError {
    Refused(Refusal),
    Failed(io::Error),
}

impl From<DiskError> for io::Error {
    fn from(error: DiskError) -> Self {
        match error {
            DiskError::Failed(error) => error,
            DiskError::Refused(_) => {
                Self::new(io::ErrorKind::TimedOut, "the disk does not complete its operations")
            }
        }
    }
}

type Write = Box<dyn FnOnce(&File) -> io::Result<()> + Send>;

pub(super) enum Transfer {
    Read(Read),
    Write(Write),
}

type Responder = oneshot::Sender<Result<Bytes, DiskError>>;
pub(super) type Submission = (Class, Operation<Transfer, Responder>);
/// The key of a started operation, and the device's answer.
pub(super) type Completion = (usize, io::Result<Bytes>);

/// The answers to foreground reads that started together. They are sent once the last has completed, so that
/// their task resumes once and sends one message.
#[derive(Default)]
struct AnswerGroup(Mutex<Vec<(Responder, io::Result<Bytes>)>>);

impl Drop for AnswerGroup {
    fn drop(&mut self) {
        self.0.get_mut().drain(..).for_each(send_answer);
    }
}

fn send_answer((responder, outcome): (Responder, io::Result<Bytes>)) {
    drop(responder.send(outcome.map_err(DiskError::from)));
}

struct State {
    scheduler: Scheduler<Transfer, Responder>,
    /// By the key of each running operation. Each check empties it, so that a stalled read holds no answer for long.
    groups: HashMap<usize, Arc<AnswerGroup>>,
    /// Whether [`check_progress`] is running, which an idle node saves.
    is_checked: bool,
}

pub(super) struct DeviceQueue {
    environment: Environment,
    pub file: File,
    state: Mutex<State>,
    /// Copies from the scheduler.
    is_stalled: AtomicBool,
    is_congested: AtomicBool,
    /// Reports a stall, with its context.
    problem: (Problem, String),
    threads: OnceLock<BlockingPool>,
    #[cfg(target_os = "linux")]
    pub rings: super::ring::Rings,
}

/// The outcome of an operation that was submitted.
pub(in crate::cache) struct PendingOperation(oneshot::Receiver<Result<Bytes, DiskError>>);

impl Future for PendingOperation {
    type Output = Result<Bytes, DiskError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let create_error = |_| Err(io::Error::other("the cache is closed").into());
        self.0.poll_unpin(context).map(|outcome| outcome.unwrap_or_else(create_error))
    }
}

fn create_operation(
    length: u64,
    transfer: Transfer,
) -> (Operation<Transfer, Responder>, PendingOperation) {
    let (responder, outcome) = oneshot::channel();
    (Operation { length, transfer, responder }, PendingOperation(outcome))
}

impl DeviceQueue {
    pub fn new(
        environment: &Environment,
        file: File,
        node_count: NonZeroU64,
        stall_context: String,
    ) -> Arc<Self> {
        let scheduler = Scheduler::new(node_count, Responder::is_canceled);
        Arc::new(Self {
            environment: environment.clone(),
            #[cfg(target_os = "linux")]
            rings: super::ring::Rings::new(&file),
            file,
            state: State { scheduler, groups: HashMap::default(), is_checked: false }.into(),
            is_stalled: false.into(),
            is_congested: false.into(),
            problem: (environment.create_problem("cache_disk"), stall_context),
            threads: OnceLock::new(),
        })
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled.load(Relaxed)
    }

    /// See [`Scheduler::is_congested`].
    pub fn is_congested(&self) -> bool {
        self.is_congested.load(Relaxed)
    }

    /// Fails while the device is stalled.
    pub fn check_stall(&self) -> io::Result<()> {
        if self.is_stalled() { Err(DiskError::Refused(Refusal::Stalled).into()) } else { Ok(()) }
    }

    /// See [`Scheduler::get_busy_time`].
    pub fn get_busy_time(&self) -> Duration {
        self.state.lock().scheduler.get_busy_time()
    }

    /// See [`Scheduler::get_depth`].
    pub fn get_depth(&self) -> f64 {
        self.state.lock().scheduler.get_depth()
    }

    /// See [`Scheduler::set_rewrite_urgency`].
    pub fn set_rewrite_urgency(&self, urgency: f64) {
        self.state.lock().scheduler.set_rewrite_urgency(urgency);
    }

    /// Adds `read` to the thread's batch before the returned future is polled.
    pub fn start_read(self: &Arc<Self>, class: Class, read: Read) -> PendingOperation {
        let (operation, outcome) = create_operation(read.length as u64, Transfer::Read(read));
        add_to_batch(self, (class, operation));
        outcome
    }

    /// Submits `write`, which transfers `length` bytes, before the returned future is polled.
    pub fn start_write(
        self: &Arc<Self>,
        cause: BackgroundCause,
        length: u64,
        write: Write,
    ) -> PendingOperation {
        let (operation, outcome) = create_operation(length, Transfer::Write(write));
        self.submit_operations([(Class::Background(cause), operation)]);
        outcome
    }

    pub fn submit_operations(self: &Arc<Self>, submissions: impl IntoIterator<Item = Submission>) {
        // They share the lock, and their part of the depth is free sooner.
        #[cfg(target_os = "linux")]
        let completions = super::ring::take_own_completions(self);
        #[cfg(not(target_os = "linux"))]
        let completions = Vec::new();
        self.run_operations(self.update_scheduler(completions, |scheduler, now| {
            for (class, operation) in submissions {
                scheduler.add_operation(class, operation, now);
            }
        }));
    }

    pub fn complete_operations(self: &Arc<Self>, completions: Vec<Completion>) {
        self.run_operations(self.update_scheduler(completions, |_, _| {}));
    }

    /// Applies `completions` and `update`, answers the operations that have ended, and returns those that start.
    fn update_scheduler(
        self: &Arc<Self>,
        completions: Vec<Completion>,
        update: impl FnOnce(&mut Scheduler<Transfer, Responder>, Instant),
    ) -> Vec<Started<Transfer>> {
        let (now, mut answers) = (self.environment.get_instant(), Vec::new());
        answers.reserve_exact(completions.len());
        let mut state = self.state.lock();
        let State { scheduler, groups, is_checked } = &mut *state;
        for (key, outcome) in completions {
            let answer = scheduler.complete_operation(key, now).zip(Some(outcome));
            answers.push((answer, groups.remove(&key)));
        }
        update(scheduler, now);
        scheduler.start_operations(now);
        self.is_congested.store(scheduler.is_congested(), Relaxed);
        let (started, refused) = (take(&mut scheduler.started), take(&mut scheduler.refused));
        let reads = started.iter().filter(|operation| !operation.is_background);
        if reads.clone().count() > 1 {
            let group = Arc::default();
            groups.extend(reads.map(|read| (read.key, Arc::clone(&group))));
        }
        let starts_checks = scheduler.needs_checks() && !replace(is_checked, true);
        drop(state);
        for (answer, group) in answers {
            match group {
                Some(group) => group.0.lock().extend(answer),
                None => answer.into_iter().for_each(send_answer),
            }
        }
        for (responder, refusal) in refused {
            drop(responder.send(Err(refusal.into())));
        }
        if starts_checks {
            self.environment.spawn(check_progress(Arc::downgrade(self), self.environment.clone()));
        }
        started
    }

    fn run_operations(self: &Arc<Self>, operations: Vec<Started<Transfer>>) {
        #[cfg(target_os = "linux")]
        let operations = self.rings.submit_reads(self, operations);
        for operation in operations {
            let queue = self.clone();
            if self.environment.is_simulated() {
                let run = move || queue.complete_operations(vec![queue.run_operation(operation)]);
                self.environment.spawn_blocking(Box::new(run));
            } else {
                self.get_threads().spawn_work(move || queue.run_chain(operation));
            }
        }
    }

    pub fn get_threads(&self) -> &BlockingPool {
        self.threads
            .get_or_init(|| ThreadPool::Request.build_blocking_pool("disk", MAX_RUNNING_COUNT))
    }

    /// Runs `first`, and then one of the operations that each completion starts, which saves waking a thread. Blocks.
    fn run_chain(self: &Arc<Self>, first: Started<Transfer>) {
        let mut next = Some(first);
        while let Some(operation) = next {
            let mut started = self.update_scheduler(vec![self.run_operation(operation)], |_, _| {});
            next = started.pop();
            self.run_operations(started);
        }
    }

    /// Blocks.
    fn run_operation(&self, Started { key, transfer, .. }: Started<Transfer>) -> Completion {
        match transfer {
            Transfer::Read(read) => (key, read.read_from(&self.file)),
            Transfer::Write(write) => (key, write(&self.file).map(|()| Bytes::new())),
        }
    }
}

/// Detects and reports a stall, until the device is idle.
async fn check_progress(queue: Weak<DeviceQueue>, environment: Environment) {
    loop {
        environment.sleep(CHECK_INTERVAL).await;
        let Some(queue) = queue.upgrade() else { return };
        queue.run_operations(queue.update_scheduler(Vec::new(), |scheduler, now| {
            scheduler.check_progress(now);
            queue.is_stalled.store(scheduler.is_stalled(), Relaxed);
        }));
        let groups = take(&mut queue.state.lock().groups);
        drop(groups);
        let (problem, context) = &queue.problem;
        problem.record_outcome(context, &queue.check_stall());
        let mut state = queue.state.lock();
        state.is_checked = state.scheduler.needs_checks() || queue.is_stalled();
        if !state.is_checked {
            return;
        }
    }
}
