//! Processors of limited speed.
//!
//! A host has one processor, which runs the polls of its tasks in the order in which they became ready, without
//! priorities. Its load is counted in *work units*: one for each poll, and one for each [`BYTES_PER_WORK_UNIT`]
//! that its processes send or receive.

use std::time::Duration;

use super::{HostId, World};

const BYTES_PER_WORK_UNIT: f64 = 2048.0;
/// A poll starts at once if the processor needs at most this long for the earlier work.
const BURST_DURATION: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Processor {
    /// `None` is unlimited.
    work_per_s: Option<f64>,
    total_work: f64,
    /// The true time until which the processor is occupied.
    free_time: Duration,
    /// The duration of all work, including that until `free_time`.
    busy_time: Duration,
}

impl Processor {
    /// Adds `work` units, and returns the true time at which they may start.
    fn add_work(&mut self, now: Duration, work: f64) -> Duration {
        self.total_work += work;
        let Some(work_per_s) = self.work_per_s else { return now };
        let (start_time, duration) =
            (self.free_time.max(now), Duration::from_secs_f64(work / work_per_s));
        self.free_time = start_time + duration;
        self.busy_time += duration;
        if start_time <= now + BURST_DURATION { now } else { start_time }
    }
}

impl World {
    /// Sets the speed of a host's processor, which must be positive. `None` is unlimited.
    pub fn set_processor_speed(&self, host: HostId, work_per_s: Option<f64>) {
        self.0.processors.lock()[host.0].work_per_s = work_per_s;
    }

    /// Multiplies the speed of a host's processor by `factor`, if it is limited.
    pub fn scale_processor_speed(&self, host: HostId, factor: f64) {
        self.0.processors.lock()[host.0].work_per_s.iter_mut().for_each(|speed| *speed *= factor);
    }

    /// Returns the work units of a host so far.
    pub fn get_total_work(&self, host: HostId) -> f64 {
        self.0.processors.lock()[host.0].total_work
    }

    /// Returns the time for which a host's processor has worked while it was limited.
    pub fn get_busy_time(&self, host: HostId) -> Duration {
        let processor = &self.0.processors.lock()[host.0];
        processor.busy_time.saturating_sub(processor.free_time.saturating_sub(self.get_time()))
    }

    /// Adds one poll to a host's work, and returns the true time at which it may start, in microseconds.
    pub(super) fn reserve_poll(&self, host: HostId) -> u64 {
        self.0.processors.lock()[host.0].add_work(self.get_time(), 1.0).as_micros() as u64
    }

    /// Adds the work for sending or receiving `size_bytes`, which postpones the host's later polls.
    pub(super) fn add_byte_work(&self, host: HostId, size_bytes: usize) {
        let work = size_bytes as f64 / BYTES_PER_WORK_UNIT;
        self.0.processors.lock()[host.0].add_work(self.get_time(), work);
    }
}
