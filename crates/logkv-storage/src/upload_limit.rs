//! The limit on the uploads of one priority in flight, after the link has proved too slow for them.
//!
//! The HTTP client does not show an upload's progress, so each attempt has a deadline. Uploads that share a
//! slow link miss theirs together. A timeout therefore lowers the limit to half of what completed during the
//! attempt, or to one upload at a time. Fast uploads raise it again, and slow ones extend later deadlines.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A smaller upload, such as a probe or a manifest, never waits.
pub(crate) const MIN_LIMITED_BYTES: u64 = 64 << 10;
/// An upload that ends within this time raises the limit by its size. Twice this is below any timeout.
const FAST_DURATION: Duration = Duration::from_secs(2);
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
}

impl LimitState {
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
    size_bytes: u64,
    /// [`LimitState::completed_bytes`] at the start of the attempt.
    initial_completed_bytes: u64,
}

impl UploadLimit {
    /// Returns the permit for an attempt. An upload keeps its `previous` one if that is within the limit.
    pub async fn acquire_permit<'a>(
        &'a self,
        size_bytes: u64,
        previous: Option<UploadPermit<'a>>,
    ) -> UploadPermit<'a> {
        if let Some(mut permit) = previous {
            let state = self.state.lock();
            if state.has_capacity(state.in_flight_bytes - size_bytes, size_bytes) {
                permit.initial_completed_bytes = state.completed_bytes;
                return permit;
            }
        }
        let _turn = self.turn.lock().await;
        loop {
            if let Some(permit) = self.try_acquire_permit(size_bytes) {
                return permit;
            }
            self.releases.notified().await;
        }
    }

    fn try_acquire_permit(&self, size_bytes: u64) -> Option<UploadPermit<'_>> {
        let mut state = self.state.lock();
        state.has_capacity(state.in_flight_bytes, size_bytes).then(|| {
            state.in_flight_bytes += size_bytes;
            UploadPermit { limit: self, size_bytes, initial_completed_bytes: state.completed_bytes }
        })
    }
}

impl UploadPermit<'_> {
    /// Returns whether a duplicate of this upload is within the limit.
    pub fn allows_hedge(&self) -> bool {
        let state = self.limit.state.lock();
        state.has_capacity(state.in_flight_bytes, self.size_bytes)
    }

    /// Returns the time that an attempt needs, with a margin, if the link is as slow as it last was.
    pub fn get_min_timeout(&self) -> Duration {
        let seconds_per_byte = self.limit.state.lock().seconds_per_byte;
        Duration::from_secs_f64(TIMEOUT_FACTOR * seconds_per_byte * self.size_bytes as f64)
    }

    /// The kernel still sends what it holds of an abandoned attempt, so the next ones get far more time.
    pub fn record_timeout(&self, duration: Duration) {
        let mut state = self.limit.state.lock();
        state.seconds_per_byte = duration.as_secs_f64() / self.size_bytes as f64;
        state.limit_bytes = Some((state.completed_bytes - self.initial_completed_bytes) / 2);
    }

    pub fn record_success(&self, duration: Duration) {
        let mut state = self.limit.state.lock();
        state.completed_bytes += self.size_bytes;
        if duration < FAST_DURATION {
            state.limit_bytes = state.limit_bytes.map(|limit| limit + self.size_bytes);
            state.seconds_per_byte = 0.0;
        } else {
            state.seconds_per_byte = duration.as_secs_f64() / self.size_bytes as f64;
        }
    }
}

impl Drop for UploadPermit<'_> {
    fn drop(&mut self) {
        self.limit.state.lock().in_flight_bytes -= self.size_bytes;
        self.limit.releases.notify_one();
    }
}
