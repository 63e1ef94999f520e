//! Refuses the tokens that are revoked, or may be.

use std::sync::atomic::{AtomicBool, Ordering};

use logkv_feed::LogClient;
use logkv_protocol::{Error, ErrorCode, Result};
use logkv_runtime::Instant;

/// The node's use of its view's lease for tokens.
#[derive(Default)]
pub(crate) struct RevocationLease {
    /// Whether a token was refused because the node has no view at all.
    pub(super) has_demand: AtomicBool,
}

impl RevocationLease {
    /// Fails if the token `id` is revoked, or may have been for longer than the view's lease.
    pub fn check_token(&self, id: &str, log: &LogClient, now: Instant) -> Result<()> {
        // A view that is loaded after the lease is at least as new.
        let (lease, view) = (log.check_view_lease(now), log.get_view());
        if view.settings.revoked_tokens.contains_key(id) {
            Err(Error::new(ErrorCode::Unauthenticated, format!("token {id} was revoked")))
        } else if view.shards.is_empty() {
            self.has_demand.store(true, Ordering::Relaxed);
            Err(Error::unavailable("the node has not loaded the revoked tokens"))
        } else if !log.is_log_end_verified() {
            Err(Error::unavailable(
                "the node has started without a sequencer, and its search for lost segments, which \
                 may hold revocations, has not confirmed the log",
            ))
        } else {
            lease
        }
    }
}
