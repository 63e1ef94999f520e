//! How far each replica is behind the commits, and how fast it applies them. It does no I/O.

use std::collections::VecDeque;
use std::time::Duration;

use logkv_feed::ReplicaProgress;
use logkv_protocol::Txid;
use logkv_runtime::Instant;

/// The resolution of a lag.
const COMMIT_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// Lags are exact up to this many samples.
const MAX_COMMIT_SAMPLE_COUNT: usize = 1200;
/// A replica is behind from the first lag on, until it is within the second again.
const BEHIND_LAGS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(300));
/// The time constant of the rates.
const AVERAGING_TIME: Duration = Duration::from_millis(400);
/// A longer append was a pause of the process.
const MAX_APPEND_TIME: Duration = Duration::from_millis(100);

/// When this node learned of the recent commits.
#[derive(Default)]
pub(crate) struct CommitHistory {
    /// Committed txids, each with the instant at which it was first seen. Invariant: both increase.
    samples: VecDeque<(Txid, Instant)>,
}

impl CommitHistory {
    /// `committed_txid` is `None` while the node has no sequencer. No replica can advance then, so that is no lag.
    pub fn record_commit(&mut self, committed_txid: Option<Txid>, now: Instant) {
        let Some(txid) = committed_txid else { return self.samples.clear() };
        let is_due = |(last_txid, instant): &(Txid, Instant)| {
            *last_txid < txid && now - *instant >= COMMIT_SAMPLE_INTERVAL
        };
        if self.samples.back().is_none_or(is_due) {
            self.samples.push_back((txid, now));
            self.samples.drain(..self.samples.len().saturating_sub(MAX_COMMIT_SAMPLE_COUNT));
        }
    }

    /// Returns how long ago the node learned of the first commit above `applied_txid`.
    pub fn measure_lag(&self, applied_txid: Txid, now: Instant) -> Duration {
        let index = self.samples.partition_point(|(txid, _)| *txid <= applied_txid);
        self.samples.get(index).map_or(Duration::ZERO, |(_, instant)| now - *instant)
    }
}

/// The work of the task that applies one replica's slices. Its sums decay exponentially.
#[derive(Default)]
pub(super) struct ApplyMeter {
    busy_time_s: f64,
    applied_bytes: f64,
    decay_instant: Instant,
    is_behind: bool,
}

impl ApplyMeter {
    /// Records that the task was busy from `start` to `end`, and appended `size_bytes`.
    pub fn record_work(&mut self, start: Instant, end: Instant, size_bytes: usize) {
        self.decay_sums(end);
        self.busy_time_s += (end - start).min(MAX_APPEND_TIME).as_secs_f64();
        self.applied_bytes += size_bytes as f64;
    }

    pub fn update_progress(&mut self, lag: Duration, now: Instant) -> ReplicaProgress {
        self.decay_sums(now);
        self.is_behind = lag > if self.is_behind { BEHIND_LAGS.1 } else { BEHIND_LAGS.0 };
        ReplicaProgress {
            lag,
            is_behind: self.is_behind,
            applied_bytes_per_s: (self.applied_bytes / AVERAGING_TIME.as_secs_f64()) as u64,
            busy_percent: (100.0 * self.busy_time_s / AVERAGING_TIME.as_secs_f64()) as u8,
        }
    }

    fn decay_sums(&mut self, now: Instant) {
        let factor = (-(now - self.decay_instant).div_duration_f64(AVERAGING_TIME)).exp();
        self.decay_instant = self.decay_instant.max(now);
        self.busy_time_s *= factor;
        self.applied_bytes *= factor;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_instant(time_ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(time_ms))
    }

    #[test]
    fn lag_is_the_age_of_the_first_unapplied_commit_and_excludes_an_outage() {
        let mut history = CommitHistory::default();
        (1..=10).for_each(|txid| history.record_commit(Some(Txid(txid)), get_instant(100 * txid)));
        let lags = [0, 6, 10].map(|txid| history.measure_lag(Txid(txid), get_instant(1000)));
        assert_eq!(lags, [900, 300, 0].map(Duration::from_millis));
        history.record_commit(None, get_instant(1100));
        history.record_commit(Some(Txid(10)), get_instant(9000));
        assert_eq!(history.measure_lag(Txid(6), get_instant(9100)), Duration::from_millis(100));
    }

    #[test]
    fn meter_measures_rate_and_utilization() {
        let mut meter = ApplyMeter::default();
        for end_ms in (10..=5000).step_by(10) {
            meter.record_work(get_instant(end_ms - 4), get_instant(end_ms), 10_000);
        }
        let progress = meter.update_progress(Duration::ZERO, get_instant(5005));
        assert!(progress.applied_bytes_per_s.abs_diff(1_000_000) < 10_000, "{progress:?}");
        assert!((39..=40).contains(&progress.busy_percent), "{progress:?}");
    }

    #[test]
    fn replica_stays_behind_until_it_has_caught_up() {
        let mut meter = ApplyMeter::default();
        let is_behind = [900, 1100, 400, 300, 900].map(|lag_ms| {
            meter.update_progress(Duration::from_millis(lag_ms), get_instant(0)).is_behind
        });
        assert_eq!(is_behind, [false, true, true, false, false]);
    }
}
