//! The [`Platform`] of a simulated process.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use logkv_runtime::{Instant, Platform};

use super::clock::TimerKey;
use super::{HostId, ProcessId, World};
use crate::Random;

/// Blocking work starts after up to this long, as if it waited for a thread or the disk.
const MAX_BLOCKING_DELAY_MS: u64 = 3;

/// A timer on one host's monotonic clock.
pub struct Sleep {
    world: World,
    host: HostId,
    key: TimerKey,
}

impl Sleep {
    pub(super) fn new(world: &World, host: HostId, deadline: Duration) -> Self {
        let deadline_us = deadline.as_nanos().div_ceil(1000).try_into().unwrap_or(u64::MAX);
        let key = (deadline_us, world.0.last_timer_serial.fetch_add(1, Relaxed));
        Self { world: world.clone(), host, key }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let clock = &mut self.world.0.clocks.lock()[self.host.0];
        if clock.read_monotonic_us(self.world.get_time_us()) >= self.key.0 {
            return Poll::Ready(());
        }
        clock.timers.insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.world.0.clocks.lock()[self.host.0].timers.remove(&self.key);
    }
}

struct SimulatedPlatform {
    world: World,
    host: HostId,
    process: ProcessId,
    random: Random,
}

impl World {
    pub(super) fn create_platform(&self, process: ProcessId) -> Arc<dyn Platform> {
        let (host, random) = (self.get_host(process), self.0.random.create_child());
        Arc::new(SimulatedPlatform { world: self.clone(), host, process, random })
    }
}

impl Platform for SimulatedPlatform {
    fn get_instant(&self) -> Instant {
        let clock = &self.world.0.clocks.lock()[self.host.0];
        Instant::from_origin(Duration::from_micros(
            clock.read_monotonic_us(self.world.get_time_us()),
        ))
    }

    fn get_wall_time(&self) -> SystemTime {
        self.world.0.clocks.lock()[self.host.0].read_wall_time(self.world.get_time_us())
    }

    fn get_clock_id(&self) -> String {
        format!("{:?}/{}", self.host, self.world.0.clocks.lock()[self.host.0].reboot_count)
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(Sleep::new(&self.world, self.host, deadline.since_origin()))
    }

    fn get_random_u64(&self) -> u64 {
        self.random.draw_integer(0..=u64::MAX)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.world.spawn_in_process(self.process, task);
    }

    fn get_busy_time(&self) -> Duration {
        self.world.get_busy_time(self.host)
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let delay = self.world.sleep(self.random.draw_duration(0..=MAX_BLOCKING_DELAY_MS));
        self.spawn(Box::pin(async move {
            delay.await;
            work();
        }));
    }
}
