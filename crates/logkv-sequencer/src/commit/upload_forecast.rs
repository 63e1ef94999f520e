//! When the next segment is expected to be durable. It does no I/O.
//!
//! A read horizon that ends by then delays no commit. A wrong forecast costs a write's time or a node's
//! renewal, and never a stale read, since a commit waits for whatever horizon was granted.

use std::collections::VecDeque;
use std::time::Duration;

use logkv_runtime::Instant;

const SAMPLE_COUNT: usize = 32;
/// The resolution of the timers.
const MIN_EXTENSION: Duration = Duration::from_millis(1);

/// The distribution of the recent uploads' durations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct UploadTime {
    pub median: Duration,
    pub interquartile_range: Duration,
}

#[derive(Default)]
pub struct UploadSamples(VecDeque<Duration>);

impl UploadSamples {
    /// Adds an upload, and returns the new distribution.
    pub fn record_upload(&mut self, duration: Duration) -> UploadTime {
        self.0.truncate(SAMPLE_COUNT - 1);
        self.0.push_front(duration);
        let mut durations = Vec::from(self.0.clone());
        durations.sort_unstable();
        let [first, median, third] = [1, 2, 3].map(|rank| durations[durations.len() * rank / 4]);
        UploadTime { median, interquartile_range: third - first }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct UploadForecast {
    /// `None` until an upload of the epoch has finished.
    pub upload_time: Option<UploadTime>,
    /// When the oldest uncommitted segment was cut, if there is one.
    pub oldest_cut: Option<Instant>,
}

impl UploadForecast {
    /// Returns how far a renewal at `now` extends the read horizon, which is at most `max_length`.
    /// `min_idle_length` bounds the rate of renewals while no segment is uploaded.
    pub fn compute_horizon_length(
        &self,
        now: Instant,
        min_idle_length: Duration,
        max_length: Duration,
    ) -> Duration {
        let Some(UploadTime { median, interquartile_range }) = self.upload_time else {
            return max_length;
        };
        let length = match self.oldest_cut.map(|cut| cut + median) {
            None => median.max(min_idle_length),
            // An overdue upload's delay doubles with each extension, so a stall causes few renewals.
            Some(end) => (end - now).max(now - end).max(interquartile_range).max(MIN_EXTENSION),
        };
        length.min(max_length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the horizon's length at `age_ms` after the cut of the oldest segment.
    fn compute_length_ms(durations_ms: &[u64], age_ms: Option<u64>) -> u128 {
        let (mut samples, from_ms) = (UploadSamples::default(), Duration::from_millis);
        let mut forecast = UploadForecast::default();
        for duration_ms in durations_ms {
            forecast.upload_time = Some(samples.record_upload(from_ms(*duration_ms)));
        }
        forecast.oldest_cut = age_ms.map(|_| Instant::default());
        let now = Instant::from_origin(from_ms(age_ms.unwrap_or_default()));
        forecast.compute_horizon_length(now, from_ms(3), from_ms(20)).as_millis()
    }

    #[test]
    fn horizon_ends_with_the_expected_upload_and_grows_during_a_stall() {
        let ages_ms = [None, Some(0), Some(3), Some(5), Some(12), Some(900)];
        let lengths_ms = ages_ms.map(|age_ms| compute_length_ms(&[5, 5, 3000, 5, 5], age_ms));
        assert_eq!(lengths_ms, [5, 5, 2, 1, 7, 20]);
        assert_eq!(compute_length_ms(&[1], None), 3);
    }

    #[test]
    fn horizon_keeps_its_maximum_without_samples_or_with_widely_spread_ones() {
        for age_ms in [None, Some(0), Some(150), Some(160), Some(170)] {
            assert_eq!(compute_length_ms(&[], age_ms), 20);
            assert_eq!(compute_length_ms(&[100, 130, 160, 190], age_ms), 20);
        }
    }
}
