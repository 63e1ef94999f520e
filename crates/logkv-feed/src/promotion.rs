//! Ends a node's service once `logkv promote` has fenced its bucket (journal/promotion.md).
//!
//! The bucket may later become a copy of its successor, and then holds claims that name the successor's
//! sequencers. A node that was paused meanwhile must not join those, so it looks for every terminal claim since
//! the first claim that it read.

use logkv_log::format::{Epoch, EpochClaim};
use logkv_protocol::{Error, Result};
use logkv_storage::BucketError;

use super::LogClient;
use super::state::LogClientState;

/// For clients, so it omits the successor's location.
const FENCE_MESSAGE: &str =
    "`logkv promote` has fenced this node's bucket; use the nodes of the promoted copy";

impl LogClient {
    /// Fails if the node's bucket is fenced, which is final.
    pub fn check_fence(&self) -> Result<()> {
        self.shared.check_fence()
    }

    /// Returns once the node's bucket is fenced.
    pub async fn wait_for_fence(&self) {
        self.shared.fence.wait().await;
    }

    /// Fails with the cause on a copy, where waiting for a sequencer is futile. On a fenced node it succeeds:
    /// that has an indexer and timers, whose retries only their timeouts pace.
    pub fn require_sequencers(&self) -> Result<()> {
        self.shared.require_sequencers()
    }
}

impl LogClientState {
    pub(super) fn check_fence(&self) -> Result<()> {
        if self.fence.initialized() { Err(Error::unavailable(FENCE_MESSAGE)) } else { Ok(()) }
    }

    pub(super) fn require_sequencers(&self) -> Result<()> {
        if self.is_on_copy() {
            let txid = self.fallback.head.lock().unwrap_or_default().last_txid;
            return Err(Error::unavailable(format!(
                "this node serves a copy, which has no sequencer until `logkv promote`; it answers \
                 only reads, history and exports that name their last txid, now at most {txid}"
            )));
        }
        Ok(())
    }

    /// Returns the terminal claim that this node must obey, given the newest [`EpochClaim::promotion_epoch`]
    /// as of `epoch`.
    pub(super) async fn find_terminal_claim(
        &self,
        epoch: Epoch,
        promotion_epoch: Epoch,
    ) -> Result<Option<EpochClaim>, BucketError> {
        let known_epoch =
            *self.claimants.write().unfenced_epoch.get_or_insert(Epoch(epoch.0.saturating_sub(1)));
        let claim = EpochClaim::find_promotion(
            &self.bucket,
            known_epoch,
            promotion_epoch,
            EpochClaim::is_terminal,
        )
        .await?;
        if claim.is_none() {
            self.claimants.write().unfenced_epoch = Some(known_epoch.max(promotion_epoch));
        }
        Ok(claim)
    }

    /// Refuses every later request. The refusals name `claim`, which among all copies only the promoted one
    /// shares, so a client that has received one moves to no other.
    pub(super) async fn obey_terminal_claim(&self, claim: EpochClaim) {
        let problem = self.environment.create_problem("promotion");
        problem.set_message(claim.describe_fence().expect("the claim is terminal"));
        self.claimants.write().record_terminal_claim(&claim);
        self.fence.set(()).expect("only the control connection sets it");
        self.withdraw_log(FENCE_MESSAGE.into());
        std::future::pending().await
    }
}
