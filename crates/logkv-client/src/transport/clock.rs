//! An estimate of the nodes' wall clock.
//!
//! A request ID holds its creation time, and the cluster refuses an ID that is too old or too far
//! in the future. Every response header and batch carries that time, and the estimate advances from
//! there on the local monotonic clock, so a wrong or jumping local wall clock has no effect.

use std::sync::atomic::{AtomicU64, Ordering};

use http::HeaderMap;
use logkv_protocol::{RequestId, SERVER_TIME_HEADER, Timestamp};
use logkv_runtime::Environment;

pub(crate) struct ServerClock {
    environment: Environment,
    /// The nodes' time minus the monotonic clock, in wrapping arithmetic.
    offset_us: AtomicU64,
}

impl ServerClock {
    /// Starts from the local wall clock.
    pub fn new(environment: Environment) -> Self {
        let clock = Self { environment, offset_us: AtomicU64::new(0) };
        clock.set_time(clock.environment.get_wall_time().into());
        clock
    }

    /// Adopts the time in the headers of a response, if they have one.
    pub fn observe_headers(&self, headers: &HeaderMap) {
        let text = headers.get(SERVER_TIME_HEADER).and_then(|value| value.to_str().ok());
        if let Some(time_us) = text.and_then(|text| text.parse().ok()) {
            self.set_time(Timestamp(time_us));
        }
    }

    pub fn get_time(&self) -> Timestamp {
        Timestamp(self.get_monotonic_us().wrapping_add(self.offset_us.load(Ordering::Relaxed)))
    }

    pub fn create_request_id(&self) -> RequestId {
        RequestId::new(self.get_time(), self.environment.get_random_u128())
    }

    pub fn set_time(&self, time: Timestamp) {
        self.offset_us.store(time.0.wrapping_sub(self.get_monotonic_us()), Ordering::Relaxed);
    }

    fn get_monotonic_us(&self) -> u64 {
        self.environment.get_instant().since_origin().as_micros() as u64
    }
}
