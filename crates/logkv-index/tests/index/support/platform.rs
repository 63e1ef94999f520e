//! A platform on Tokio's paused clock with a seeded random generator.

use std::cell::Cell;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use logkv_runtime::{Environment, Instant, Platform, TcpNetwork, ThreadPool};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;

const WALL_TIME_ORIGIN: Duration = Duration::from_secs(1_700_000_000);

thread_local! {
    /// The CPU time of this thread's background tasks, which are the compactions.
    pub static BACKGROUND_CPU_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Returns the CPU time of this thread, in the kernel too.
pub fn get_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

struct VirtualPlatform {
    origin: tokio::time::Instant,
    random: Mutex<StdRng>,
    panic_signal: Arc<Notify>,
}

impl Platform for VirtualPlatform {
    fn get_instant(&self) -> Instant {
        Instant::from_origin(self.origin.elapsed())
    }

    fn get_wall_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + WALL_TIME_ORIGIN + self.origin.elapsed()
    }

    fn get_clock_id(&self) -> String {
        "virtual".into()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep_until(self.origin + deadline.since_origin()))
    }

    fn get_random_u64(&self) -> u64 {
        self.random.lock().random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let panic_signal = self.panic_signal.clone();
        tokio::spawn(async move {
            if AssertUnwindSafe(task).catch_unwind().await.is_err() {
                panic_signal.notify_one();
            }
        });
    }

    fn spawn_in_pool(&self, pool: ThreadPool, mut task: BoxFuture<'static, ()>) {
        if pool != ThreadPool::Background {
            return self.spawn(task);
        }
        self.spawn(Box::pin(std::future::poll_fn(move |context| {
            let (start, outcome) = (get_cpu_time(), task.poll_unpin(context));
            BACKGROUND_CPU_TIME.set(BACKGROUND_CPU_TIME.get() + get_cpu_time() - start);
            outcome
        })));
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(Box::pin(async { work() }));
    }
}

/// Runs `test` on one thread and on virtual time. A panic in a detached task fails it.
pub fn run_on_virtual_time<T>(seed: u64, test: impl AsyncFnOnce(Environment) -> T) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(async {
        let random = Mutex::new(StdRng::seed_from_u64(seed));
        let (origin, panic_signal) = (tokio::time::Instant::now(), Arc::new(Notify::new()));
        let platform = VirtualPlatform { origin, random, panic_signal: panic_signal.clone() };
        tokio::select! {
            biased;
            () = panic_signal.notified() => panic!("a task panicked with seed {seed}"),
            output = test(Environment::new(Arc::new(platform), Arc::new(TcpNetwork))) => output,
        }
    })
}
