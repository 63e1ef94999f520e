//! Bounds how long a request may have waited in a socket while this process was paused.
//!
//! It reads the store's time, which also reveals a pause during which the host's clocks stood still.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::Timestamp;
use parking_lot::Mutex;

use super::LogClient;
use super::state::LogClientState;

const READING_INTERVAL: Duration = Duration::from_millis(200);
/// A longer time between two readings is a pause.
const MAX_READING_GAP: Duration = Duration::from_millis(500);
/// How long after a pause a request may be one that arrived during it.
const DRAIN_DURATION: Duration = Duration::from_secs(2);

pub(super) struct PauseDetector {
    last_time: Timestamp,
    /// It spans consecutive pauses, and is removed after [`DRAIN_DURATION`].
    pause: Option<Range<Timestamp>>,
}

impl PauseDetector {
    pub fn new(now: Timestamp) -> Self {
        Self { last_time: now, pause: None }
    }

    /// Returns the start of the recent pause, if there is one.
    fn record_reading(&mut self, now: Timestamp) -> Option<Timestamp> {
        let last_time = std::mem::replace(&mut self.last_time, now);
        if now - last_time > MAX_READING_GAP {
            self.pause.get_or_insert(last_time..now).end = now;
        }
        self.pause.take_if(|pause| now < pause.start || now - pause.end > DRAIN_DURATION);
        self.pause.as_ref().map(|pause| pause.start)
    }
}

pub(super) async fn run_pause_detector(
    shared: Arc<LogClientState>,
    detector: Arc<Mutex<PauseDetector>>,
) {
    loop {
        shared.environment.sleep(READING_INTERVAL).await;
        detector.lock().record_reading(shared.get_store_time());
    }
}

impl LogClient {
    /// Returns when this process stopped running, if a request that it reads now may have waited since then.
    pub fn find_recent_pause(&self) -> Option<Timestamp> {
        self.pause_detector.lock().record_reading(self.get_store_time())
    }
}
