//! The demand for a reading of the bucket's clock, before a caller's time is refused as future.
//!
//! This host's clocks may have stood still. The estimate of the bucket's clock advances on them too, so only
//! a reading that starts after the request can show that its time is wrong.

use std::sync::Arc;

use logkv_runtime::Instant;
use tokio::sync::{Notify, watch};

#[derive(Default)]
pub struct ClockCheck {
    pub demand: Notify,
    /// When the last probe started that has ended, with or without a reading.
    pub probe_instant: watch::Sender<Instant>,
}

impl ClockCheck {
    /// Returns whether a probe that started after `instant` has ended, and otherwise demands one.
    pub fn has_probe_after(&self, instant: Instant) -> bool {
        let has_probe = *self.probe_instant.borrow() > instant;
        if !has_probe {
            self.demand.notify_one();
        }
        has_probe
    }

    pub async fn wait_for_probe_after(self: Arc<Self>, instant: Instant) {
        let mut probes = self.probe_instant.subscribe();
        while !self.has_probe_after(instant) {
            probes.changed().await.expect("this value holds the sender");
        }
    }
}
