//! Lets hyper and tonic spawn their tasks and run their timers through an [`Environment`].

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use hyper::rt::{Sleep, Timer};
use sync_wrapper::SyncWrapper;

use crate::{Environment, Instant};

impl<F> hyper::rt::Executor<F> for Environment
where
    F: Future + Send + 'static,
{
    fn execute(&self, future: F) {
        self.spawn(async move {
            future.await;
        });
    }
}

/// The monotonic clock of an [`Environment`], as a timer for hyper.
pub struct HyperTimer {
    environment: Environment,
    /// One moment on both clocks. hyper needs the standard type, but only uses differences.
    origin: (Instant, std::time::Instant),
}

impl HyperTimer {
    /// Creates a timer.
    #[allow(clippy::disallowed_methods, reason = "the standard type has no other constructor")]
    pub fn new(environment: Environment) -> Self {
        Self { origin: (environment.get_instant(), std::time::Instant::now()), environment }
    }
}

impl Timer for HyperTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        Box::pin(HyperSleep(SyncWrapper::new(self.environment.sleep(duration).fuse())))
    }

    fn sleep_until(&self, deadline: std::time::Instant) -> Pin<Box<dyn Sleep>> {
        let deadline = self.origin.0 + deadline.saturating_duration_since(self.origin.1);
        Box::pin(HyperSleep(SyncWrapper::new(self.environment.sleep_until(deadline).fuse())))
    }

    fn now(&self) -> std::time::Instant {
        self.origin.1 + (self.environment.get_instant() - self.origin.0)
    }
}

struct HyperSleep(SyncWrapper<Fuse<BoxFuture<'static, ()>>>);

impl Sleep for HyperSleep {}

/// hyper may poll a timer again after it has fired.
impl Future for HyperSleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let sleep = self.0.get_mut();
        if sleep.is_terminated() { Poll::Ready(()) } else { sleep.poll_unpin(context) }
    }
}
