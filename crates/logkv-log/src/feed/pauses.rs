//! Bounds how long a request may have waited in a socket while this process was paused or starting.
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
/// The same after the start, when no backlog competes with those requests.
const START_DRAIN_DURATION: Duration = Duration::from_millis(500);

pub(super) struct PauseDetector {
    last_time: Timestamp,
    /// From the start of consecutive pauses until their requests are drained.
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
            self.pause.get_or_insert(last_time..now).end = now + DRAIN_DURATION;
        }
        self.pause.take_if(|pause| !pause.contains(&now));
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
    /// Records that the node has listened for `duration` without reading a request.
    pub fn record_start_delay(&self, duration: Duration) {
        let (mut detector, now) = (self.pause_detector.lock(), self.get_store_time());
        detector.last_time = now;
        detector.pause = Some(now - duration..now + START_DRAIN_DURATION);
    }

    /// Returns the earliest time at which a request that is read now may have reached this node.
    pub fn get_arrival_time(&self) -> Timestamp {
        let (mut detector, now) = (self.pause_detector.lock(), self.get_store_time());
        detector.record_reading(now).unwrap_or(now)
    }
}
