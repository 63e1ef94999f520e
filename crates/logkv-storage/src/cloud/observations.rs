//! What a bucket's responses have shown about it.

use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant, SystemTime};

use object_store::client::HttpResponse;
use parking_lot::Mutex;

/// A smaller difference between the clocks is not the cause of a refusal.
pub(super) const MIN_CLOCK_OFFSET: Duration = Duration::from_secs(4 * 60);

#[derive(Debug, Default)]
pub(super) struct BucketObservations {
    /// See [`crate::Bucket::is_versioned`].
    pub is_versioned: AtomicBool,
    /// The start of the latest request that has a response, and the `Date` of that response.
    latest_response: Mutex<Option<(Instant, SystemTime)>>,
}

impl BucketObservations {
    pub(super) fn record_response(&self, request_start: Instant, response: &HttpResponse) {
        let mut latest = self.latest_response.lock();
        *latest = parse_date(response).map(|time| (request_start, time)).max(*latest);
    }

    /// See [`crate::Bucket::get_response_time`].
    pub(super) fn get_response_time(&self) -> Option<SystemTime> {
        self.latest_response.lock().map(|(_, time)| time)
    }

    /// Returns whether the latest response was dated far after the current wall time.
    pub(super) fn is_wall_clock_behind(&self) -> bool {
        self.get_response_time().is_some_and(|time| time > get_wall_time() + MIN_CLOCK_OFFSET)
    }
}

pub(super) fn parse_date(response: &HttpResponse) -> Option<SystemTime> {
    httpdate::parse_http_date(response.headers().get("date")?.to_str().ok()?).ok()
}

#[allow(clippy::disallowed_methods, reason = "the simulator does not run the cloud clients")]
pub(super) fn get_wall_time() -> SystemTime {
    SystemTime::now()
}
