//! One host's clocks and timers, as functions of true time.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::{Duration, SystemTime};

/// The rate of an exact clock, in parts per million.
pub const EXACT_RATE_PPM: u64 = 1_000_000;
/// The true wall time when a simulation starts. It follows the last commit of each fixture, and an hour
/// of the usage ends 20 s later.
const START_TIME_SINCE_EPOCH: Duration = Duration::from_secs(1_800_003_580);

/// A timer's deadline in monotonic microseconds, and a serial number.
pub(super) type TimerKey = (u64, u64);

pub(super) struct Clock {
    /// The monotonic clock read `anchor_reading_us` at the true time `anchor_time_us`.
    anchor_time_us: u64,
    anchor_reading_us: u64,
    rate_ppm: u64,
    /// The error of the wall clock.
    pub wall_offset_us: i64,
    pub reboot_count: u64,
    pub timers: BTreeMap<TimerKey, Waker>,
}

impl Clock {
    pub fn new(time_us: u64, reading_us: u64) -> Self {
        Self {
            anchor_time_us: time_us,
            anchor_reading_us: reading_us,
            rate_ppm: EXACT_RATE_PPM,
            wall_offset_us: 0,
            reboot_count: 0,
            timers: BTreeMap::new(),
        }
    }

    pub fn read_monotonic_us(&self, time_us: u64) -> u64 {
        self.anchor_reading_us + (time_us - self.anchor_time_us) * self.rate_ppm / EXACT_RATE_PPM
    }

    pub fn read_wall_time(&self, time_us: u64) -> SystemTime {
        let elapsed_us = START_TIME_SINCE_EPOCH.as_micros() as u64 + time_us;
        let elapsed_us = elapsed_us.saturating_add_signed(self.wall_offset_us);
        SystemTime::UNIX_EPOCH + Duration::from_micros(elapsed_us)
    }

    /// Changes the rate from `time_us` on, without a step. Returns the previous rate.
    pub fn replace_rate(&mut self, time_us: u64, rate_ppm: u64) -> u64 {
        self.anchor_reading_us = self.read_monotonic_us(time_us);
        self.anchor_time_us = time_us;
        std::mem::replace(&mut self.rate_ppm, rate_ppm)
    }

    /// Returns the true time at which the first timer is due, unless the clock stands still.
    pub fn get_next_timer_time_us(&self) -> Option<u64> {
        let (&(deadline_us, _), _) = self.timers.first_key_value().filter(|_| self.rate_ppm > 0)?;
        let remaining_us = deadline_us.saturating_sub(self.anchor_reading_us);
        let delay_us = remaining_us.saturating_mul(EXACT_RATE_PPM).div_ceil(self.rate_ppm);
        Some(self.anchor_time_us.saturating_add(delay_us))
    }

    /// Moves the wakers of the timers that are due at `time_us` to `wakers`.
    pub fn take_due_timers(&mut self, time_us: u64, wakers: &mut Vec<Waker>) {
        let reading_us = self.read_monotonic_us(time_us);
        while let Some(timer) = self.timers.first_entry()
            && timer.key().0 <= reading_us
        {
            wakers.push(timer.remove());
        }
    }
}
