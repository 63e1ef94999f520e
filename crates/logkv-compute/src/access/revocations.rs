//! Bounds how long a node honors a token whose revocation it has not seen.
//!
//! The node confirms its list of revoked tokens with a barrier, which follows the sequencer's earlier
//! views, or else by reading the log from the bucket. Each confirmation is a lease from the instant at
//! which it started. Without a lease the node refuses every tenant token (journal/revocation-lease.md).

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use logkv_log::feed::ClusterView;
use logkv_log::state::StoreSettings;
use logkv_protocol::{Error, ErrorCode, Result};
use logkv_runtime::Instant;

/// No node admits a request with a token this long after its revocation was committed.
const LEASE_DURATION: Duration = Duration::from_secs(20);
/// What a node knows of the revoked tokens beyond its view.
#[derive(Default)]
pub(crate) struct RevocationLease {
    /// When the lease ends, since the origin of the monotonic clock.
    end_ms: AtomicU64,
    /// The settings in the bucket's log. Absent while the sequencer answers.
    pub durable_settings: ArcSwapOption<StoreSettings>,
    /// Whether a token was refused because the node has no list at all.
    pub(super) has_demand: AtomicBool,
}

impl RevocationLease {
    /// Any view that the node receives later holds the revocations up to `now`.
    pub fn new(now: Instant) -> Self {
        let lease = Self::default();
        lease.renew_lease(now);
        lease
    }

    /// Fails if the token `id` is revoked, or may have been for longer than [`LEASE_DURATION`].
    pub fn check_token(&self, id: &str, view: &ClusterView, now: Instant) -> Result<()> {
        let end = Instant::from_origin(Duration::from_millis(self.end_ms.load(Ordering::Acquire)));
        let durable_settings = self.durable_settings.load();
        let mut all_settings = durable_settings.iter().chain([&view.settings]);
        if all_settings.any(|settings| settings.revoked_tokens.contains_key(id)) {
            Err(Error::new(ErrorCode::Unauthenticated, format!("token {id} was revoked")))
        } else if view.shards.is_empty() && durable_settings.is_none() {
            self.has_demand.store(true, Ordering::Relaxed);
            Err(Error::unavailable("the node has not loaded the revoked tokens"))
        } else if now >= end {
            Err(Error::unavailable(format!(
                "the node has confirmed the revoked tokens with neither a sequencer nor the bucket \
                 for {LEASE_DURATION:?}"
            )))
        } else {
            Ok(())
        }
    }

    pub(super) fn renew_lease(&self, start: Instant) {
        let end = (start + LEASE_DURATION).since_origin();
        self.end_ms.fetch_max(end.as_millis() as u64, Ordering::Release);
    }
}
