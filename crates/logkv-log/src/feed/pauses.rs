//! Bounds how long a request may have waited in a socket while this process was paused or starting.
//!
//! It reads the monotonic clock, and the store's time, which reveals a pause during which the host's clocks
//! stood still. A starting node has no store time, so a wait is a duration, and not a time.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_runtime::Instant;
use parking_lot::Mutex;

use super::LogClient;
use super::state::LogClientState;

const READING_INTERVAL: Duration = Duration::from_millis(200);
/// A longer time between two readings is a pause.
const MAX_READING_GAP: Duration = Duration::from_millis(500);
/// How long after a pause a request may be one that arrived during it.
const DRAIN_DURATION: Duration = Duration::from_secs(2);
/// The same after the start, when no backlog competes with those requests.
const START_DRAIN_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct PauseDetector {
    last_instant: Instant,
    last_time: Option<Timestamp>,
    /// The duration of the recent consecutive pauses up to the last reading, and the time that remains
    /// until their requests are drained.
    pause: Option<(Duration, Duration)>,
}

impl PauseDetector {
    pub fn new(now: Instant) -> Self {
        Self { last_instant: now, ..Self::default() }
    }

    /// Returns the time since the start of the recent pause, or zero.
    fn record_reading(&mut self, shared: &LogClientState) -> Duration {
        let now = shared.environment.get_instant();
        let time = shared.has_store_time().then(|| shared.get_store_time());
        let store_gap = time.zip(self.last_time).map(|(time, last_time)| time - last_time);
        let gap = (now - self.last_instant).max(store_gap.unwrap_or_default());
        (self.last_instant, self.last_time) = (now, time);
        let (duration, drain_duration) = self.pause.unwrap_or_default();
        let drain_duration =
            if gap > MAX_READING_GAP { DRAIN_DURATION } else { drain_duration.saturating_sub(gap) };
        self.pause = (!drain_duration.is_zero()).then_some((duration + gap, drain_duration));
        self.pause.unwrap_or_default().0
    }
}

pub(super) async fn run_pause_detector(
    shared: Arc<LogClientState>,
    detector: Arc<Mutex<PauseDetector>>,
) {
    loop {
        shared.environment.sleep(READING_INTERVAL).await;
        detector.lock().record_reading(&shared);
    }
}

impl LogClient {
    /// Records that the node has listened for `duration` without reading a request.
    pub fn record_start_delay(&self, duration: Duration) {
        let mut detector = self.pause_detector.lock();
        detector.last_instant = self.shared.environment.get_instant();
        detector.pause = Some((duration, START_DRAIN_DURATION));
    }

    /// Returns the store's time `age` ago. Unlike [`Self::get_store_time`], it never takes the wall clock,
    /// which may lead by a second.
    pub fn get_arrival_time(&self, age: Duration) -> Timestamp {
        let origin = Timestamp(self.shared.store_time_origin_us.load(Ordering::Relaxed));
        origin + self.shared.environment.get_instant().since_origin() - age
    }

    /// Waits until this node has the store's time. Returns how long before then a request that is read now
    /// may have reached the node.
    pub async fn measure_request_age(&self) -> Duration {
        let age = self.pause_detector.lock().record_reading(&self.shared);
        let (start, mut changes) = (self.shared.environment.get_instant(), self.watch_view());
        while !self.has_store_time() {
            changes.changed().await.expect("the log client holds the sender");
        }
        age + (self.shared.environment.get_instant() - start)
    }
}
