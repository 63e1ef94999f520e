//! The timer for the heads of one HTTP/1 connection's requests.
//!
//! hyper starts a timeout for each request, and the runtime's timers share one lock. So the connection keeps
//! its first timer, and starts the next one only when that has fired.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use hyper::rt::{Sleep, Timer};
use logkv_runtime::{Environment, HyperTimer};
use parking_lot::Mutex;

use super::prefetch::MemoryRegion;

/// Invariant: it has the task's waker.
struct RunningSleep {
    deadline: Instant,
    sleep: Pin<Box<dyn Sleep>>,
}

/// One task must poll all of its sleeps.
#[derive(Clone)]
pub(super) struct ConnectionTimer(Arc<(HyperTimer, Mutex<Option<RunningSleep>>)>);

impl ConnectionTimer {
    pub fn new(environment: Environment) -> Self {
        Self(Arc::new((HyperTimer::new(environment), Mutex::default())))
    }

    pub fn get_region(&self) -> MemoryRegion {
        MemoryRegion::from_arc(&self.0)
    }
}

impl Timer for ConnectionTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        self.sleep_until(self.now() + duration)
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        Box::pin(SharedSleep { timer: self.clone(), deadline })
    }

    fn now(&self) -> Instant {
        self.0.0.now()
    }
}

struct SharedSleep {
    timer: ConnectionTimer,
    deadline: Instant,
}

impl Sleep for SharedSleep {}

impl Future for SharedSleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let ((timer, slot), deadline) = (&*self.timer.0, self.deadline);
        let mut slot = slot.lock();
        slot.take_if(|running| running.deadline > deadline);
        if slot.as_ref().is_some_and(|running| timer.now() < running.deadline) {
            return Poll::Pending;
        }
        loop {
            let start_sleep = || RunningSleep { deadline, sleep: timer.sleep_until(deadline) };
            let sleep = &mut slot.get_or_insert_with(start_sleep).sleep;
            // Without a budget, Tokio's timer would not take the waker.
            ready!(pin!(tokio::task::unconstrained(sleep)).poll(context));
            if slot.take_if(|running| running.deadline < deadline).is_none() {
                return Poll::Ready(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use logkv_runtime::testing::TestNetwork;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn sleep_ends_at_its_own_deadline_after_an_abandoned_one() {
        let timer = ConnectionTimer::new(TestNetwork::new(1).create_host("node").get_environment());
        for (abandoned_s, expected_s) in [(10, 30), (30, 10)] {
            assert!(futures::poll!(timer.sleep(Duration::from_secs(abandoned_s))).is_pending());
            let start = timer.now();
            timer.sleep(Duration::from_secs(expected_s)).await;
            assert_eq!((timer.now() - start).as_secs(), expected_s);
        }
    }
}
