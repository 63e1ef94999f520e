//! The limit on the bytes of a process's cached downloads in flight (journal/download-queue.md).
//!
//! The limit grows by the size of each completed download, and decays exponentially. So it follows the bytes that
//! the link delivers within the time constant, and a download takes about that long on a link of any rate.
//! The time constant exceeds the bucket's latency, or the window would close.

use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::{Environment, Instant};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

const MIN_BYTES: f64 = (256 << 10) as f64;
const INITIAL_BYTES: f64 = (4 << 20) as f64;
pub(crate) const MAX_BYTES: u64 = 512 << 20;
/// By how much a full window delays each request, unless its latency is longer.
const QUEUE_DELAY_S: f64 = 0.2;
const INITIAL_LATENCY_S: f64 = 0.1;
/// A longer request has met an outage.
const MAX_LATENCY_S: f64 = 2.0;
const LATENCY_SAMPLE_WEIGHT: f64 = 0.25;
/// About twice the times that a download waits for a thread, which is no sign of a full link.
const WAKES_PER_DOWNLOAD: f64 = 16.0;
const MAX_WAKE_DELAY_S: f64 = 0.2;
/// A smaller body may arrive in one burst on a link of any rate.
const MIN_SAMPLE_BYTES: u64 = 128 << 10;
/// A body that arrives this many times faster than the window's rate shows that the link has no queue.
const IDLE_LINK_FACTOR: f64 = 4.0;
/// A window that has not been full for this long no longer measures the link.
const IDLE_TIME: Duration = Duration::from_secs(2);
/// The time constant of the link's measured rate, and of a latency that a full link no longer shows.
const RATE_DECAY_TIME_S: f64 = 30.0;
/// The request size is the geometric mean of this and the limit, so the size and the number of requests grow together.
const REQUEST_SCALE_BYTES: f64 = (128 << 10) as f64;

/// The downloads of a lane start in order. Each lane may use half of the window, whatever the others use.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    /// Reads and flushes, which never wait.
    Urgent,
    CatchUp,
    Compaction,
    /// Pieces of history, which use only what the others leave.
    History,
    Prefetch,
}

const LANE_COUNT: usize = Lane::Prefetch as usize + 1;

#[derive(Default)]
struct WindowState {
    limit_bytes: f64,
    update_instant: Instant,
    /// The mean duration of the downloads that have met no queue.
    latency_s: f64,
    /// When a download first ended during the last wait, and the mean time from that until the waiter runs.
    release_instant: Option<Instant>,
    wake_delay_s: f64,
    in_flight_bytes: [u64; LANE_COUNT],
    /// When the window was last full.
    full_instant: Option<Instant>,
    /// The time for which prefetches have filled it, and the bytes that have arrived meanwhile. Both decay.
    measured_time_s: f64,
    measured_bytes: f64,
}

impl WindowState {
    fn get_time_constant_s(&self) -> f64 {
        self.latency_s + QUEUE_DELAY_S.max(self.latency_s) + WAKES_PER_DOWNLOAD * self.wake_delay_s
    }

    fn get_rate(&self) -> f64 {
        self.limit_bytes / self.get_time_constant_s()
    }

    fn decay_limit(&mut self, now: Instant) {
        let elapsed_s = (now - std::mem::replace(&mut self.update_instant, now)).as_secs_f64();
        if self.is_full() {
            self.full_instant = Some(now);
        }
        if self.is_measuring() {
            let factor = (-elapsed_s / RATE_DECAY_TIME_S).exp();
            self.measured_time_s = self.measured_time_s * factor + elapsed_s;
            self.measured_bytes *= factor;
            self.latency_s = INITIAL_LATENCY_S + (self.latency_s - INITIAL_LATENCY_S) * factor;
        }
        let limit_bytes = self.limit_bytes * (-elapsed_s / self.get_time_constant_s()).exp();
        self.limit_bytes = limit_bytes
            .clamp(if self.is_idle() { INITIAL_BYTES } else { MIN_BYTES }, MAX_BYTES as f64);
    }

    fn is_idle(&self) -> bool {
        self.full_instant.is_none_or(|instant| self.update_instant - instant > IDLE_TIME)
    }

    fn is_measuring(&self) -> bool {
        !self.is_idle() && self.in_flight_bytes[Lane::Prefetch as usize] > 0
    }

    fn is_full(&self) -> bool {
        let lanes = [Lane::CatchUp, Lane::Compaction, Lane::History, Lane::Prefetch];
        lanes.into_iter().any(|lane| !self.has_capacity(lane))
    }

    fn has_capacity(&self, lane: Lane) -> bool {
        let limit_bytes = self.limit_bytes as u64;
        self.sum_sizes() < limit_bytes || self.in_flight_bytes[lane as usize] < limit_bytes / 2
    }

    fn sum_sizes(&self) -> u64 {
        self.in_flight_bytes.iter().sum()
    }
}

pub(crate) struct DownloadWindow {
    environment: Environment,
    state: Mutex<WindowState>,
    /// Each is held by the download that starts next in its lane.
    turns: [tokio::sync::Mutex<()>; LANE_COUNT],
    releases: Notify,
}

impl DownloadWindow {
    pub fn new(environment: &Environment) -> Arc<Self> {
        let state = WindowState {
            limit_bytes: INITIAL_BYTES,
            latency_s: INITIAL_LATENCY_S,
            ..<_>::default()
        }
        .into();
        let (turns, releases) = Default::default();
        Arc::new(Self { environment: environment.clone(), state, turns, releases })
    }

    fn lock_state(&self) -> MutexGuard<'_, WindowState> {
        let mut state = self.state.lock();
        state.decay_limit(self.environment.get_instant());
        state
    }

    /// Returns whether the window has recently been full.
    pub fn is_busy(&self) -> bool {
        !self.lock_state().is_idle()
    }

    pub fn get_limit(&self) -> u64 {
        self.lock_state().limit_bytes as u64
    }

    /// Returns what the bytes in flight lack of half of the limit, at which the link has hardly any queue.
    pub fn get_spare_size(&self) -> u64 {
        let state = self.lock_state();
        (state.limit_bytes as u64 / 2).saturating_sub(state.sum_sizes())
    }

    /// Returns the bytes per second that a full window transfers.
    pub fn get_rate(&self) -> f64 {
        self.lock_state().get_rate()
    }

    /// Returns the bytes per second while prefetches filled the window, or 0 if that was for under a second.
    pub fn get_link_rate(&self) -> f64 {
        let state = self.state.lock();
        if state.measured_time_s < 1.0 { 0.0 } else { state.measured_bytes / state.measured_time_s }
    }

    /// Returns the size of the requests into which a large download is divided.
    pub fn get_request_size(&self) -> u64 {
        (self.lock_state().limit_bytes * REQUEST_SCALE_BYTES).sqrt() as u64
    }

    /// Waits until a download of `size_bytes` may start.
    pub async fn acquire_permit(self: &Arc<Self>, lane: Lane, size_bytes: u64) -> DownloadPermit {
        if matches!(lane, Lane::Urgent) {
            return self.create_permit(&mut self.lock_state(), lane, size_bytes);
        }
        let _turn = self.turns[lane as usize].lock().await;
        loop {
            let release = self.releases.notified();
            {
                let state = &mut *self.lock_state();
                if state.has_capacity(lane) {
                    return self.create_permit(state, lane, size_bytes);
                }
                state.release_instant = None;
            }
            release.await;
            let state = &mut *self.lock_state();
            let delay_s = (state.update_instant
                - state.release_instant.take().unwrap_or(state.update_instant))
            .as_secs_f64();
            state.wake_delay_s +=
                (delay_s.min(MAX_WAKE_DELAY_S) - state.wake_delay_s) * LATENCY_SAMPLE_WEIGHT;
        }
    }

    /// Returns a permit of [`Lane::History`] whose size is not set yet, unless the bytes in flight reach the limit.
    pub fn try_acquire_spare_permit(self: &Arc<Self>) -> Option<DownloadPermit> {
        let state = &mut *self.lock_state();
        (state.sum_sizes() < state.limit_bytes as u64)
            .then(|| self.create_permit(state, Lane::History, 0))
    }

    fn create_permit(
        self: &Arc<Self>,
        state: &mut WindowState,
        lane: Lane,
        size_bytes: u64,
    ) -> DownloadPermit {
        state.in_flight_bytes[lane as usize] += size_bytes;
        DownloadPermit { window: self.clone(), lane, size_bytes, start: state.update_instant }
    }
}

/// Counts a download as in flight until it is dropped.
pub(crate) struct DownloadPermit {
    window: Arc<DownloadWindow>,
    lane: Lane,
    size_bytes: u64,
    start: Instant,
}

impl DownloadPermit {
    pub fn set_size(&mut self, size_bytes: u64) {
        let in_flight_bytes = &mut self.window.state.lock().in_flight_bytes[self.lane as usize];
        *in_flight_bytes = *in_flight_bytes + size_bytes - self.size_bytes;
        self.size_bytes = size_bytes;
    }

    /// Records that the bytes have arrived, the last one `body_time` after the first.
    pub fn record_completion(&self, body_time: Duration) {
        let state = &mut *self.window.lock_state();
        if state.is_measuring() {
            state.measured_bytes += self.size_bytes as f64;
        }
        let duration_s = (state.update_instant - self.start).as_secs_f64();
        // The window's rate is its bytes in flight over the duration of a download.
        let share = self.size_bytes as f64 / state.sum_sizes() as f64;
        if self.size_bytes >= MIN_SAMPLE_BYTES
            && IDLE_LINK_FACTOR * body_time.as_secs_f64() <= share * duration_s
        {
            state.latency_s +=
                (duration_s.min(MAX_LATENCY_S) - state.latency_s) * LATENCY_SAMPLE_WEIGHT;
        }
        state.limit_bytes += self.size_bytes as f64;
    }
}

impl Drop for DownloadPermit {
    fn drop(&mut self) {
        let mut state = self.window.lock_state();
        state.in_flight_bytes[self.lane as usize] -= self.size_bytes;
        state.release_instant = state.release_instant.or(Some(state.update_instant));
        drop(state);
        self.window.releases.notify_waiters();
    }
}
