//! Bounds how long a node acts on a view that may lack a revocation, a deletion or a floor.
//!
//! A barrier follows the sequencer's earlier views, and a reading of the bucket's log replaces the view.
//! Either is a lease from the instant at which it started (journal/revocation-lease.md). It ends on the monotonic
//! clock or on the wall clock, since only the latter may count the time for which a virtual machine was paused.

use std::sync::atomic::Ordering;
use std::time::Duration;

use logkv_protocol::{Error, Result, Timestamp};
use logkv_runtime::{Environment, Instant};

use crate::LogClient;
use crate::state::LogClientState;

/// The documented 20 s, on a clock that is up to 5% slow.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(19);
/// Every read loads the lease, so it is written at most this often.
const MIN_RENEWAL_MS: u64 = 100;

/// The wall clock's lead over the monotonic clock, in milliseconds.
#[derive(Clone, Copy)]
pub(crate) struct WallOffset(pub i64);

impl WallOffset {
    /// A delay between its two readings lowers the result, which can only shorten a lease.
    pub fn read(environment: &Environment) -> Self {
        let wall_time_ms = Timestamp::from(environment.get_wall_time()).0 as i64 / 1000;
        Self(wall_time_ms - environment.get_instant().since_origin().as_millis() as i64)
    }
}

impl LogClient {
    /// Fails if a change that was committed over [`LEASE_DURATION`] before `now` may be unknown.
    pub fn check_view_lease(&self, now: Instant) -> Result<()> {
        self.shared.check_view_lease(now)
    }

    /// Waits until a step of the wall clock has ended the lease early, which the next barrier renews.
    pub async fn wait_for_lease_demand(&self) {
        self.shared.view_lease_demand.notified().await
    }

    /// Makes a node without a sequencer read the bucket's log, which renews the lease.
    pub fn request_log_reading(&self) {
        self.shared.fallback.demand.notify_one();
    }
}

impl LogClientState {
    pub(crate) fn check_view_lease(&self, now: Instant) -> Result<()> {
        let offset_ms = self.view_lease_wall_offset_ms.load(Ordering::Acquire);
        let start = Duration::from_millis(self.view_lease_start_ms.load(Ordering::Acquire));
        let end = Instant::from_origin(start) + LEASE_DURATION;
        let step_ms = (WallOffset::read(&self.environment).0 - offset_ms).max(0);
        let stepped_now = now + Duration::from_millis(step_ms as u64);
        if self.is_on_copy() {
            return self.check_copy_lease(stepped_now);
        }
        if stepped_now >= end {
            if now < end {
                self.view_lease_demand.notify_one();
            }
            return Err(Error::unavailable(format!(
                "the node has confirmed the revoked tokens, the deleted tenants and the retention \
                 floor with neither a sequencer nor the bucket for {LEASE_DURATION:?}"
            )));
        }
        Ok(())
    }

    /// Records that the view has every change that was committed before `start`.
    pub(crate) fn renew_view_lease(&self, start: Instant) {
        let start_ms = start.since_origin().as_millis() as u64;
        if self.view_lease_start_ms.load(Ordering::Acquire) + MIN_RENEWAL_MS <= start_ms {
            self.view_lease_start_ms.fetch_max(start_ms, Ordering::AcqRel);
        }
    }

    /// Stops counting the wall clock's steps up to `offset`, which was read before a renewal started. A read
    /// with a client's clock is no such renewal, because it may have waited in a socket during the pause.
    pub(crate) fn confirm_wall_offset(&self, offset: WallOffset) {
        let previous_ms = self.view_lease_wall_offset_ms.load(Ordering::Acquire);
        if previous_ms.abs_diff(offset.0) >= MIN_RENEWAL_MS {
            self.view_lease_wall_offset_ms.store(offset.0, Ordering::Release);
        }
    }
}
