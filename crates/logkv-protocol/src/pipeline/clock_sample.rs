//! Upper bounds on the sequencer's monotonic clock, which nodes and clients derive from their own.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::limits::MAX_CLOCK_DRIFT_PERCENT;
use crate::v1::ClockSample;

/// A sample from before a clock stood still gives too low a bound, and would never be replaced. This
/// age and the longest read horizon together are below the lease, within which only one clock is faulty.
const MAX_SAMPLE_AGE_US: u64 = 200_000;
/// Allows for the truncation of each reading to microseconds.
const ROUNDING_MARGIN_US: u64 = 3;

/// Returns the `clock_id` of a `RequestBatch` from a process whose monotonic clock has `name`.
pub fn compute_clock_id(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

impl ClockSample {
    /// Returns the sample that this one implies at `local_time`, which has no epoch once it is too old.
    pub fn extrapolate_to(self, local_time: Duration) -> Self {
        let local_time_us = local_time.as_micros() as u64;
        let age_us = local_time_us.saturating_sub(self.local_time_us);
        if self.epoch == 0 || age_us > MAX_SAMPLE_AGE_US {
            return Self { local_time_us, ..Self::default() };
        }
        let max_elapsed_us = age_us + age_us * MAX_CLOCK_DRIFT_PERCENT / 100 + ROUNDING_MARGIN_US;
        let sequencer_time_us = self.sequencer_time_us.saturating_add(max_elapsed_us);
        Self { epoch: self.epoch, local_time_us, sequencer_time_us }
    }

    /// Replaces this sample by `other` if that is of a later epoch, or gives a lower bound at `local_time`.
    pub fn merge_sample(&mut self, other: Self, local_time: Duration) {
        let [old, new] = [*self, other].map(|sample| sample.extrapolate_to(local_time));
        if new.epoch > old.epoch
            || new.epoch == old.epoch && new.sequencer_time_us <= old.sequencer_time_us
        {
            *self = other;
        }
    }

    /// Returns whether the clock of the sequencer of `epoch` had not reached `sequencer_time`.
    pub fn is_before(self, epoch: u64, sequencer_time: Duration) -> bool {
        self.epoch == epoch && u128::from(self.sequencer_time_us) < sequencer_time.as_micros()
    }
}
