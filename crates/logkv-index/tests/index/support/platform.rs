//! A platform on Tokio's paused clock with a seeded random generator.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use logkv_runtime::{Environment, Instant, Platform, TcpNetwork};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;

const WALL_TIME_ORIGIN: Duration = Duration::from_secs(1_700_000_000);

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

    fn spawn_background(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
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
