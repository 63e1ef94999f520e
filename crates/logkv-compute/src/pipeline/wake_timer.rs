//! Separates a task's wait for an event from its wait for a thread.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::task::AtomicWaker;
use logkv_runtime::{Environment, Instant};

pub(super) struct WakeTimer {
    environment: Environment,
    task_waker: AtomicWaker,
    /// In nanoseconds of the monotonic clock.
    wake_instant_ns: AtomicU64,
}

impl WakeTimer {
    /// Creates a timer whose wake instant is `now` until the first wake.
    pub fn new(environment: &Environment, now: Instant) -> Arc<Self> {
        Arc::new(Self {
            environment: environment.clone(),
            task_waker: AtomicWaker::new(),
            wake_instant_ns: (now.since_origin().as_nanos() as u64).into(),
        })
    }

    /// Returns when a future of [`Self::wait_for`] last woke the task.
    pub fn get_wake_instant(&self) -> Instant {
        Instant::from_origin(Duration::from_nanos(self.wake_instant_ns.load(Relaxed)))
    }

    pub async fn wait_for<F: Future>(self: &Arc<Self>, future: F) -> F::Output {
        let (mut future, waker) = (pin!(future), Waker::from(self.clone()));
        std::future::poll_fn(|context| {
            self.task_waker.register(context.waker());
            future.as_mut().poll(&mut Context::from_waker(&waker))
        })
        .await
    }
}

impl Wake for WakeTimer {
    fn wake(self: Arc<Self>) {
        if let Some(waker) = self.task_waker.take() {
            let now = self.environment.get_instant();
            self.wake_instant_ns.store(now.since_origin().as_nanos() as u64, Relaxed);
            waker.wake();
        }
    }
}
