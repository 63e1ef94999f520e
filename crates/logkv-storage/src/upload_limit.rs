//! The limit on the uploads of one priority in flight, after the link has proved too slow for them.
//!
//! The HTTP client does not show an upload's progress, so each attempt has a deadline. Uploads that share a
//! slow link miss theirs together. A timeout therefore lowers the limit to half of what completed during the
//! attempt, or to one upload at a time. So does an attempt that its caller abandons for being slow. A completed
//! upload raises the limit to what the link carries in [`HORIZON`], or in twice the shortest recent upload if that
//! is longer. So the limit doubles in each round for as long as the bucket's latency, not the link, sets the pace.
//! A slow upload also extends later deadlines.

use std::time::Duration;

use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// A smaller upload, such as a probe or a manifest, never waits.
pub(crate) const MIN_LIMITED_BYTES: u64 = 64 << 10;
/// The time of the link that the limit allows. A longer attempt is slow. It is below the time after which a
/// sequencer without lease probes ends its epoch, and with it its uploads.
const HORIZON: Duration = Duration::from_millis(1500);
/// The shortest and the abandoned upload are forgotten after this time, since the bucket may have changed.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(20);
/// The limit keeps uploads within this share of the time after which they would be ended.
const DEADLINE_SHARE: f64 = 0.75;
/// An attempt may take this many times longer per byte than the last upload.
const TIMEOUT_FACTOR: f64 = 3.0;

#[derive(Default)]
struct LimitState {
    /// `None` until a timeout.
    limit_bytes: Option<u64>,
    in_flight_bytes: u64,
    completed_bytes: u64,
    /// Of the last attempt that completed or timed out, or 0 if that was fast.
    seconds_per_byte: f64,
    /// The end and the duration of the shortest recent upload since the last timeout.
    shortest_upload: Option<(Instant, Duration)>,
    /// The same of the last slow upload that its caller abandoned.
    abandoned_upload: Option<(Instant, Duration)>,
}

impl LimitState {
    /// Records an upload of `duration` that has completed, and returns the time of the link to allow.
    fn update_horizon(
        &mut self,
        now: Instant,
        duration: Duration,
        max_timeout: Duration,
    ) -> Duration {
        self.shortest_upload
            .take_if(|(end, shortest)| duration < *shortest || now - *end > SAMPLE_LIFETIME);
        self.abandoned_upload.take_if(|(end, _)| now - *end > SAMPLE_LIFETIME);
        let deadline =
            self.abandoned_upload.map_or(max_timeout, |(_, duration)| duration.min(max_timeout));
        let shortest = self.shortest_upload.get_or_insert((now, duration)).1;
        (2 * shortest).min(deadline.mul_f64(DEADLINE_SHARE)).max(HORIZON)
    }

    /// Returns whether an upload of `size_bytes` may run beside `other_bytes`.
    fn has_capacity(&self, other_bytes: u64, size_bytes: u64) -> bool {
        other_bytes == 0 || self.limit_bytes.is_none_or(|limit| other_bytes + size_bytes <= limit)
    }
}

#[derive(Default)]
pub(crate) struct UploadLimit {
    state: Mutex<LimitState>,
    /// Held by the upload that starts next. It is granted in the order of arrival.
    turn: tokio::sync::Mutex<()>,
    releases: Notify,
}

/// Counts an upload as in flight until it is dropped.
pub(crate) struct UploadPermit<'a> {
    limit: &'a UploadLimit,
    environment: &'a Environment,
    size_bytes: u64,
    /// The start of the attempt, until its outcome is recorded.
    start: Option<Instant>,
    /// [`LimitState::completed_bytes`] at the start of the attempt.
    initial_completed_bytes: u64,
}

impl UploadLimit {
    pub fn get_limit(&self) -> Option<u64> {
        self.state.lock().limit_bytes
    }

    /// Returns the time that an attempt needs, with a margin, if the link is as slow as it last was.
    pub fn get_min_timeout(&self, size_bytes: u64) -> Duration {
        let seconds_per_byte = self.state.lock().seconds_per_byte;
        Duration::from_secs_f64(TIMEOUT_FACTOR * seconds_per_byte * size_bytes as f64)
    }

    /// Returns the permit for an attempt. An upload keeps its `previous` one if that is within the limit.
    pub async fn acquire_permit<'a>(
        &'a self,
        environment: &'a Environment,
        size_bytes: u64,
        previous: Option<UploadPermit<'a>>,
    ) -> UploadPermit<'a> {
        if let Some(mut permit) = previous {
            permit.start = None;
            let state = self.state.lock();
            if state.has_capacity(state.in_flight_bytes - size_bytes, size_bytes) {
                permit.initial_completed_bytes = state.completed_bytes;
                permit.start = Some(environment.get_instant());
                return permit;
            }
        }
        let _turn = self.turn.lock().await;
        loop {
            if let Some(permit) = self.try_acquire_permit(environment, size_bytes) {
                return permit;
            }
            self.releases.notified().await;
        }
    }

    fn try_acquire_permit<'a>(
        &'a self,
        environment: &'a Environment,
        size_bytes: u64,
    ) -> Option<UploadPermit<'a>> {
        let mut state = self.state.lock();
        state.has_capacity(state.in_flight_bytes, size_bytes).then(|| {
            state.in_flight_bytes += size_bytes;
            UploadPermit {
                limit: self,
                environment,
                start: Some(environment.get_instant()),
                size_bytes,
                initial_completed_bytes: state.completed_bytes,
            }
        })
    }
}

impl UploadPermit<'_> {
    /// Returns whether a duplicate of this upload is within the limit.
    pub fn allows_hedge(&self) -> bool {
        let state = self.limit.state.lock();
        state.has_capacity(state.in_flight_bytes, self.size_bytes)
    }

    /// See [`UploadLimit::get_min_timeout`].
    pub fn get_min_timeout(&self) -> Duration {
        self.limit.get_min_timeout(self.size_bytes)
    }

    fn take_duration(&mut self) -> Option<Duration> {
        Some(self.environment.get_instant() - self.start.take()?)
    }

    /// The kernel still sends what it holds of an abandoned attempt, so the next ones get far more time.
    pub fn record_timeout(&mut self) {
        if let Some(duration) = self.take_duration().filter(|duration| *duration > HORIZON) {
            let mut state = self.limit.state.lock();
            state.seconds_per_byte = duration.as_secs_f64() / self.size_bytes as f64;
            state.shortest_upload = None;
            state.limit_bytes = Some((state.completed_bytes - self.initial_completed_bytes) / 2);
        }
    }

    /// No attempt of this size gets more than `max_timeout`.
    pub fn record_success(&mut self, max_timeout: Duration) {
        let (duration, mut state) = (self.take_duration(), self.limit.state.lock());
        state.completed_bytes += self.size_bytes;
        let Some(duration) = duration else { return };
        let carried_bytes = (state.completed_bytes - self.initial_completed_bytes) as f64;
        let horizon = state.update_horizon(self.environment.get_instant(), duration, max_timeout);
        let horizon_bytes = (carried_bytes * horizon.div_duration_f64(duration)) as u64;
        state.limit_bytes = state.limit_bytes.map(|limit| limit.max(horizon_bytes));
        state.seconds_per_byte = match duration > HORIZON {
            true => duration.as_secs_f64() / self.size_bytes as f64,
            false => 0.0,
        };
    }
}

impl Drop for UploadPermit<'_> {
    fn drop(&mut self) {
        let now = self.environment.get_instant();
        if let Some(start) = self.start.filter(|start| now - *start > HORIZON) {
            self.limit.state.lock().abandoned_upload = Some((now, now - start));
        }
        self.record_timeout();
        self.limit.state.lock().in_flight_bytes -= self.size_bytes;
        self.limit.releases.notify_one();
    }
}
