//! How long a process waits for its processor or its disk, from probes at random times.
//!
//! A probe passes no queue of requests, so its delay shows a fault and not the load. It also shows the
//! recovery of a process that gets no requests (journal/gray-failures.md).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Environment, Instant, Task, ThreadPool, get_wake_interval};

/// The time that a [`Delay`] covers.
pub const DELAY_WINDOW: Duration = Duration::from_secs(3);
/// The share of the window for which probes must be late. A single shorter pause is therefore ignored.
const MIN_STALLED_PERCENT: u8 = 10;
/// How many times a slow process's mean delay exceeds that of the processes that could replace it.
const MIN_SLOWDOWN: u32 = 4;
/// Tokio rounds both a deadline and the wait for it up to a millisecond.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);
const TIMER_PROBES: ProbeSchedule =
    ProbeSchedule { interval: Duration::from_millis(20), tolerance: Duration::from_millis(2) };

/// The delays of one kind of probe in the last [`DELAY_WINDOW`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delay {
    /// The mean over time.
    pub mean: Duration,
    /// The share of the time for which the delay exceeded the tolerance.
    pub stalled_percent: u8,
}

impl Delay {
    /// Returns whether the stalls are frequent or long enough to matter.
    pub fn is_stalling(self) -> bool {
        self.stalled_percent >= MIN_STALLED_PERCENT
    }

    /// Returns whether the process is slow beside others whose mean delay is `reference`.
    pub fn is_far_above(self, reference: Duration) -> bool {
        self.is_stalling() && self.mean > reference * MIN_SLOWDOWN
    }
}

/// The settings of a [`DelayMeter`].
#[derive(Clone, Copy)]
pub struct ProbeSchedule {
    /// The mean time from the end of a probe to the next.
    pub interval: Duration,
    /// The longest delay that is not a stall.
    pub tolerance: Duration,
}

#[derive(Default)]
struct Samples {
    /// When the probe that has not ended is or was due.
    pending: Option<Instant>,
    /// When each probe was due, and when it ended.
    completed: VecDeque<(Instant, Instant)>,
}

/// Runs probes until it is dropped.
pub struct DelayMeter {
    schedule: ProbeSchedule,
    samples: Arc<Mutex<Samples>>,
    _task: Task,
}

impl DelayMeter {
    /// Measures how late timers fire on a thread that serves no requests.
    pub fn start_for_processor(environment: &Environment) -> Self {
        // A process that shares its cores wakes late on purpose, and must not wake more often.
        let schedule = ProbeSchedule {
            interval: TIMER_PROBES.interval + 10 * get_wake_interval(),
            tolerance: TIMER_PROBES.tolerance + 10 * get_wake_interval(),
        };
        Self::start(&environment.with_pool(ThreadPool::Control), schedule, || async {})
    }

    /// Measures the time from when each `probe` is due until it completes.
    pub fn start<F: Future<Output = ()> + Send>(
        environment: &Environment,
        schedule: ProbeSchedule,
        mut probe: impl FnMut() -> F + Send + 'static,
    ) -> Self {
        let samples = Arc::<Mutex<Samples>>::default();
        let (task_environment, task_samples) = (environment.clone(), samples.clone());
        let _task = environment.spawn_task(async move {
            let (environment, samples) = (task_environment, task_samples);
            loop {
                // A fixed interval could stay in phase with a periodic fault.
                let interval = schedule.interval.mul_f64(0.5 + environment.get_random_fraction());
                let due = environment.get_instant() + interval;
                samples.lock().pending = Some(due);
                environment.sleep_until(due).await;
                probe().await;
                let (now, mut samples) = (environment.get_instant(), samples.lock());
                while samples.completed.pop_front_if(|(_, end)| now - *end > DELAY_WINDOW).is_some()
                {
                }
                samples.completed.push_back((due, now));
                samples.pending = None;
            }
        });
        Self { schedule, samples, _task }
    }

    /// Summarizes the window that ends `now`, including a probe that is overdue.
    pub fn measure_delay(&self, now: Instant) -> Delay {
        let samples = self.samples.lock();
        let overdue = samples.pending.filter(|due| *due < now).map(|due| (due, now));
        let (mut mean, mut stalled_share) = (Duration::ZERO, 0.0);
        for (due, end) in samples.completed.iter().copied().chain(overdue) {
            // A probe represents the time since the previous one.
            let duration = self.schedule.interval + (end - due);
            let duration = duration.min(DELAY_WINDOW.saturating_sub(now - end));
            let share = duration.div_duration_f64(DELAY_WINDOW);
            let delay = (end - due).saturating_sub(TIMER_RESOLUTION);
            mean += delay.mul_f64(share);
            stalled_share += if delay > self.schedule.tolerance { share } else { 0.0 };
        }
        Delay { mean, stalled_percent: (100.0 * stalled_share) as u8 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestNetwork;

    /// Returns the delay at `time_ms` of a resource that stops for `stop_ms` at the start of each period.
    async fn measure_pattern(stop_ms: u64, period_ms: u64, time_ms: u64) -> Delay {
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let (clock, start) = (environment.clone(), environment.get_instant());
        let meter = DelayMeter::start(&environment, TIMER_PROBES, move || {
            let phase_ms = (clock.get_instant() - start).as_millis() as u64 % period_ms;
            clock.sleep(Duration::from_millis(stop_ms.saturating_sub(phase_ms)))
        });
        environment.sleep(Duration::from_millis(time_ms)).await;
        meter.measure_delay(environment.get_instant())
    }

    #[tokio::test(start_paused = true)]
    async fn resource_that_stops_for_half_of_the_time_is_stalling_within_a_second() {
        for stop_ms in [10, 20, 50, 200, 1000, 30_000] {
            let delay = measure_pattern(stop_ms, 2 * stop_ms, 1000).await;
            assert!(delay.is_far_above(Duration::from_micros(100)), "stop_ms {stop_ms}: {delay:?}");
            assert!(!delay.is_far_above(delay.mean / 2));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn short_pause_is_ignored_and_a_long_one_expires_with_the_window() {
        assert!(!measure_pattern(200, 60_000, 1000).await.is_stalling());
        assert!(measure_pattern(10_000, 60_000, 12_000).await.is_stalling());
        assert_eq!(measure_pattern(10_000, 60_000, 13_100).await, Delay::default());
    }
}
