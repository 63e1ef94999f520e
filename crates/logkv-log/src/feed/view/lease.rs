//! Bounds how long a node acts on a view that may lack a revocation, a deletion or a floor.
//!
//! A barrier follows the sequencer's earlier views, and a reading of the bucket's log replaces the view.
//! Either is a lease from the instant at which it started (journal/revocation-lease.md).

use std::sync::atomic::Ordering;
use std::time::Duration;

use logkv_protocol::{Error, Result};
use logkv_runtime::Instant;

use crate::feed::LogClient;
use crate::feed::state::LogClientState;

/// The documented 20 s, on a clock that is up to 5% slow.
const LEASE_DURATION: Duration = Duration::from_secs(19);
/// Every read loads the lease, so it is written at most this often.
const MIN_RENEWAL_MS: u64 = 100;

impl LogClient {
    /// Fails if a change that was committed over [`LEASE_DURATION`] before `now` may be unknown.
    pub fn check_view_lease(&self, now: Instant) -> Result<()> {
        self.shared.check_view_lease(now)
    }

    /// Makes a node without a sequencer read the bucket's log, which renews the lease.
    pub fn request_log_reading(&self) {
        self.shared.fallback.demand.notify_one();
    }
}

impl LogClientState {
    pub(in crate::feed) fn check_view_lease(&self, now: Instant) -> Result<()> {
        let start = Duration::from_millis(self.view_lease_start_ms.load(Ordering::Acquire));
        if now >= Instant::from_origin(start) + LEASE_DURATION {
            return Err(Error::unavailable(format!(
                "the node has confirmed the revoked tokens, the deleted tenants and the retention \
                 floor with neither a sequencer nor the bucket for {LEASE_DURATION:?}"
            )));
        }
        Ok(())
    }

    /// Records that the view has every change that was committed before `start`.
    pub(in crate::feed) fn renew_view_lease(&self, start: Instant) {
        let start_ms = start.since_origin().as_millis() as u64;
        if self.view_lease_start_ms.load(Ordering::Acquire) + MIN_RENEWAL_MS <= start_ms {
            self.view_lease_start_ms.fetch_max(start_ms, Ordering::AcqRel);
        }
    }
}
