//! Proof that no successor had sealed the epoch when a segment was uploaded.
//!
//! A seal makes the upload fail, unless the bucket has lost it. The segment then lands beyond the end that the
//! successor has recorded. Every seal follows a claim, so a segment commits only after a probe that started no
//! earlier than its upload has found no claim (journal/bugs/DL18-writes-acknowledged-after-loss-in-handoff.md).

use std::time::Duration;

use futures::FutureExt;
use logkv_runtime::Instant;
use tokio::sync::{Notify, watch};

use super::handoff::Handoff;

pub struct SealChecks {
    lease: Duration,
    /// The latest start of a probe that found no successor's claim.
    probe_start: watch::Sender<Option<Instant>>,
    demand: Notify,
}

impl SealChecks {
    pub fn new(lease: Duration) -> Self {
        Self { lease, probe_start: watch::Sender::default(), demand: Notify::new() }
    }

    /// Requests a probe that starts after this call.
    pub fn request_probe(&self) {
        self.demand.notify_one();
    }

    pub(super) async fn wait_for_request(&self) {
        self.demand.notified().await
    }

    /// Records that a probe that started at `start` has found no claim.
    pub(super) fn confirm_probe(&self, start: Instant) {
        self.probe_start.send_modify(|latest| *latest = (*latest).max(Some(start)));
    }

    /// Waits for proof that no successor had written a seal at `instant`. It does not return if one may have.
    pub async fn wait_until_unsealed(&self, instant: Instant, handoff: &Handoff) {
        let wait_for_probe = async |max_age: Duration| {
            let is_recent =
                |start: &Option<Instant>| start.is_some_and(|start| start + max_age >= instant);
            let mut starts = self.probe_start.subscribe();
            starts.wait_for(is_recent).await.map(drop).expect("self holds the sender")
        };
        tokio::select! {
            biased;
            () = wait_for_probe(Duration::ZERO) => {}
            () = handoff.wait_for_claim().then(|()| wait_for_probe(self.lease)) => {}
        }
    }
}
