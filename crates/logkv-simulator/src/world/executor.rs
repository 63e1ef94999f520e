//! The loop that polls tasks and advances time.

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use futures::FutureExt;
use futures::future::BoxFuture;
use logkv_runtime::HashMap;
use parking_lot::Mutex;
use tokio::runtime::{Builder, RngSeed};

use super::{HostId, ProcessId, World};
use crate::Random;

/// More polls than this, within one second of true time, are a busy loop.
const MAX_POLLS_PER_S: u64 = 400_000;
/// Several times the longest schedule, so that only a hang reaches it.
const MAX_DURATION: Duration = Duration::from_secs(1800);
/// The longest time for which a ready task may be left waiting, as if its thread were preempted.
const MAX_STALL_US: u64 = 30_000;

/// What the thread's simulation is doing, for log lines and the panic hook.
#[derive(Default)]
struct ThreadState {
    time_us: u64,
    process_name: Arc<str>,
    /// A task handle catches its task's panic, so the hook records it.
    panic_message: Option<String>,
}

thread_local!(static THREAD_STATE: RefCell<ThreadState> = RefCell::default());

/// Returns the true time and the process of the task that this thread is polling.
pub fn describe_current_task() -> String {
    THREAD_STATE.with_borrow(|state| {
        format!("{:11.6} {:11}", state.time_us as f64 / 1e6, state.process_name)
    })
}

struct TaskWaker {
    task_id: u64,
    is_queued: AtomicBool,
    ready_ids: Arc<Mutex<Vec<u64>>>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, Relaxed) {
            self.ready_ids.lock().push(self.task_id);
        }
    }
}

struct Task {
    process: ProcessId,
    future: BoxFuture<'static, ()>,
    waker: Arc<TaskWaker>,
    /// Whether its next poll is already counted in its host's work.
    is_poll_reserved: bool,
}

#[derive(Default)]
pub(super) struct Scheduler {
    /// Every task but the one that is being polled.
    tasks: Mutex<HashMap<u64, Task>>,
    ready_ids: Arc<Mutex<Vec<u64>>>,
    last_task_id: AtomicU64,
    stall_probability: Mutex<f64>,
}

impl Scheduler {
    pub fn drop_tasks(&self, process: ProcessId) {
        let tasks: Vec<_> =
            self.tasks.lock().extract_if(|_, task| task.process == process).collect();
        // Destructors may spawn, so they run without the lock.
        drop(tasks);
    }
}

/// Runs the future that `start` returns in a new world. Fails if any task panics, spins or hangs.
pub fn run_world<T, F>(seed: u64, start: impl FnOnce(World, Random) -> F) -> Result<T>
where
    T: Send + 'static,
    F: Future<Output = T> + Send + 'static,
{
    install_panic_hook();
    THREAD_STATE.take();
    // The runtime only seeds the generator of `watch` channels and `select!`. It runs no task.
    let rng_seed = RngSeed::from_bytes(&seed.to_le_bytes());
    let runtime = Builder::new_current_thread().rng_seed(rng_seed).build()?;
    let outcome = runtime.handle().block_on(tokio::task::unconstrained(async {
        let random = Random::new(seed);
        let world = World::new(random.create_child());
        let mut output = world.spawn_task(start(world.clone(), random));
        let outcome = world.run_until(|| (&mut output).now_or_never());
        let process_count = world.0.processes.lock().len();
        (0..process_count).rev().for_each(|index| world.kill_process(ProcessId(index)));
        outcome
    }));
    ensure!(runtime.metrics().num_alive_tasks() == 0, "a task was spawned outside the Environment");
    outcome
}

fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let message = format!("{} {info}", describe_current_task());
            THREAD_STATE.with_borrow_mut(|state| _ = state.panic_message.get_or_insert(message));
            previous_hook(info);
        }));
    });
}

impl World {
    /// Sets the share of polls that are postponed by up to 30 ms.
    pub fn set_stall_probability(&self, probability: f64) {
        *self.0.scheduler.stall_probability.lock() = probability;
    }

    pub(super) fn spawn_in_process(&self, process: ProcessId, future: BoxFuture<'static, ()>) {
        if !self.is_alive(process) {
            return;
        }
        let scheduler = &self.0.scheduler;
        let waker = Arc::new(TaskWaker {
            task_id: scheduler.last_task_id.fetch_add(1, Relaxed),
            is_queued: false.into(),
            ready_ids: scheduler.ready_ids.clone(),
        });
        waker.wake_by_ref();
        let task = Task { process, future, waker, is_poll_reserved: false };
        scheduler.tasks.lock().insert(task.waker.task_id, task);
    }

    fn run_until<T>(&self, mut take_output: impl FnMut() -> Option<T>) -> Result<T> {
        let (mut second, mut poll_count) = (0, 0);
        loop {
            self.wake_due_timers();
            match self.take_ready_task() {
                Some(task) => self.poll_task(task)?,
                None => match take_output() {
                    Some(output) => return Ok(output),
                    None => self.skip_to_next_timer()?,
                },
            }
            if second != self.get_time().as_secs() {
                (second, poll_count) = (self.get_time().as_secs(), 0);
            }
            poll_count += 1;
            ensure!(poll_count < MAX_POLLS_PER_S, "{} is in a busy loop", describe_current_task());
        }
    }

    fn wake_due_timers(&self) {
        let mut wakers = Vec::new();
        for clock in self.0.clocks.lock().iter_mut() {
            clock.take_due_timers(self.get_time_us(), &mut wakers);
        }
        wakers.into_iter().for_each(Waker::wake);
    }

    fn skip_to_next_timer(&self) -> Result<()> {
        let clocks = self.0.clocks.lock();
        let time_us = clocks.iter().filter_map(|clock| clock.get_next_timer_time_us()).min();
        self.0.time_us.fetch_max(time_us.context("every task waits, without a timer")?, Relaxed);
        ensure!(self.get_time() < MAX_DURATION, "the run does not end within {MAX_DURATION:?}");
        Ok(())
    }

    fn take_ready_task(&self) -> Option<Task> {
        let scheduler = &self.0.scheduler;
        let mut ready_ids = scheduler.ready_ids.lock();
        while !ready_ids.is_empty() {
            let index = self.0.random.draw_index(ready_ids.len());
            if let Some(task) = scheduler.tasks.lock().remove(&ready_ids.swap_remove(index)) {
                return Some(task);
            }
        }
        None
    }

    fn poll_task(&self, mut task: Task) -> Result<()> {
        let time_us = self.0.time_us.fetch_add(1, Relaxed) + 1;
        let (process_name, host, mut start_time_us) = {
            let process = &self.0.processes.lock()[task.process.0];
            (process.name.clone(), process.host, process.resume_time_us)
        };
        let stall_probability = *self.0.scheduler.stall_probability.lock();
        if task.process != ProcessId::CONTROLLER && self.0.random.draw_bool(stall_probability) {
            start_time_us =
                start_time_us.max(time_us + self.0.random.draw_integer(1..=MAX_STALL_US));
        }
        if start_time_us <= time_us && !std::mem::replace(&mut task.is_poll_reserved, true) {
            start_time_us = self.reserve_poll(host);
        }
        let waker = Waker::from(task.waker.clone());
        if start_time_us > time_us {
            // It stays marked as queued, so that only this timer makes it ready.
            let ready_ids = task.waker.ready_ids.clone();
            let waker =
                TaskWaker { task_id: task.waker.task_id, is_queued: false.into(), ready_ids };
            let key = (start_time_us, self.0.last_timer_serial.fetch_add(1, Relaxed));
            self.0.clocks.lock()[HostId::BUCKET.0].timers.insert(key, Arc::new(waker).into());
        } else {
            THREAD_STATE.set(ThreadState { time_us, process_name, panic_message: None });
            task.is_poll_reserved = false;
            task.waker.is_queued.store(false, Relaxed);
            let poll = || task.future.poll_unpin(&mut Context::from_waker(&waker));
            let outcome = panic::catch_unwind(AssertUnwindSafe(poll));
            if let Some(message) = THREAD_STATE.with_borrow_mut(|state| state.panic_message.take())
            {
                bail!(message);
            }
            let Ok(poll) = outcome else { bail!("{} unwound", describe_current_task()) };
            if poll.is_ready() || !self.is_alive(task.process) {
                return Ok(());
            }
        }
        self.0.scheduler.tasks.lock().insert(task.waker.task_id, task);
        Ok(())
    }
}
