//! Ends a node's service once `logkv promote` has fenced its bucket (journal/promotion.md).
//!
//! A fenced bucket becomes a copy of its successor through a `logkv backup` of release 0.5, or after an operator has
//! emptied it. Its claims then name the successor's sequencers. A node that was paused meanwhile must not join those,
//! so it looks for every fence since the first claim that it read.

use logkv_log::copy::CopyRecord;
use logkv_log::format::{Epoch, EpochClaim, create_partial_root_refusal, is_store};
use logkv_protocol::{Error, Result};
use logkv_storage::{BucketError, Priority};

use super::LogClient;
use super::state::LogClientState;

/// For clients, so it omits the successor's location.
pub(super) const FENCE_MESSAGE: &str =
    "`logkv promote` has fenced this node's bucket; use the nodes of the promoted copy";

/// What a bucket holds.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum BucketRole {
    /// A store, or a backup that has never had a follower. It has all claims of its history.
    Store,
    /// A copy that awaits its promotion. It may lack the newest claims of its source.
    Copy,
    /// A source whose store continues in another bucket.
    Fenced,
    /// A root that is being emptied or filled, so that any claim may be missing.
    Unknown,
}

impl LogClient {
    /// Fails if the node's bucket is fenced.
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
        let has_met_holder = self.claimants.read().has_connected();
        let claim =
            EpochClaim::find_fence(&self.bucket, known_epoch, promotion_epoch, has_met_holder)
                .await?;
        if claim.is_none() {
            self.claimants.write().unfenced_epoch = Some(known_epoch.max(promotion_epoch));
        }
        Ok(claim)
    }

    /// Fails unless the bucket holds a store or a backup, so that a reading of its log, which has found the newest
    /// claim `claim`, shows the current revocations.
    pub(super) async fn require_store(
        &self,
        claim: Option<&EpochClaim>,
        has_joined_sequencer: bool,
    ) -> Result<(), BucketError> {
        if let Some(claim) = claim
            && self.find_terminal_claim(claim.epoch, claim.promotion_epoch).await?.is_some()
        {
            return Err(BucketError::Refused(FENCE_MESSAGE.into()));
        }
        // A store becomes a copy only after a terminal claim.
        if has_joined_sequencer {
            return Ok(());
        }
        let record = CopyRecord::read_newest(&self.bucket).await?;
        if record.as_ref().is_some_and(CopyRecord::awaits_promotion) {
            return Err(CopyRecord::create_promotion_refusal());
        }
        // A reading without a new claim continues one that has passed this check.
        if claim.is_some() && !is_store(&self.bucket, record.as_ref(), claim).await? {
            return Err(create_partial_root_refusal());
        }
        Ok(())
    }

    /// Reads the role of the bucket, independently of what the control connection has found so far.
    pub(super) async fn read_bucket_role(&self) -> Result<BucketRole, BucketError> {
        let bucket = self.bucket.with_priority(Priority::Foreground);
        let known_epoch = Epoch(self.view.load().epoch.0.saturating_sub(1));
        let claim = EpochClaim::find_newest(&bucket, known_epoch).await?;
        Ok(match CopyRecord::read_newest(&bucket).await? {
            Some(record) if record.base.is_none() => BucketRole::Unknown,
            Some(record) if record.awaits_promotion() => BucketRole::Copy,
            _ if claim.is_none() => BucketRole::Unknown,
            _ if claim.as_ref().is_some_and(EpochClaim::is_terminal) => BucketRole::Fenced,
            // Only a promotion makes a continuous copy a store.
            record
                if self.is_on_copy()
                    && record.as_ref().is_none_or(|each| each.promoted_log.is_none()) =>
            {
                BucketRole::Unknown
            }
            record if !is_store(&bucket, record.as_ref(), claim.as_ref()).await? => {
                BucketRole::Unknown
            }
            _ => BucketRole::Store,
        })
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
