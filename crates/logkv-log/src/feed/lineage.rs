//! Whether a sequencer continues the log that this node has read.
//!
//! After a bucket is replaced by an older copy, new sequencers assign the lost epochs and txids again.
//! A node that kept running must not combine them with what it has cached.

use logkv_protocol::Txid;
use logkv_storage::{BucketClient, BucketError};

use crate::format::EpochClaim;
use crate::wire::EpochOrigin;

/// The last epoch that this node was connected to, and a txid that was committed by its end.
#[derive(Clone, Copy)]
pub(super) struct KnownLog {
    pub origin: EpochOrigin,
    pub committed_txid: Txid,
}

impl KnownLog {
    /// Returns whether the bucket, or the epoch of `origin`, lacks a part of this log. A handoff to the
    /// next epoch needs no request.
    pub async fn is_lost(
        &self,
        bucket: &BucketClient,
        origin: EpochOrigin,
    ) -> Result<bool, BucketError> {
        if origin.epoch > self.origin.epoch && origin.start_txid < self.committed_txid {
            return Ok(true);
        }
        let known_id = self.origin.claimant_id;
        if origin.claimant_id == known_id || origin.previous_claimant_id == Some(known_id) {
            return Ok(false);
        }
        self.is_claim_lost(bucket).await
    }

    /// Returns whether the bucket has no claim for this log's last epoch, or another process's.
    pub async fn is_claim_lost(&self, bucket: &BucketClient) -> Result<bool, BucketError> {
        let name = EpochClaim::get_object_name(self.origin.epoch);
        match bucket.get_stored::<EpochClaim>(&name).await {
            Err(BucketError::NotFound(_)) => Ok(true),
            outcome => Ok(outcome?.claimant_id != self.origin.claimant_id),
        }
    }

    pub fn describe_loss(&self) -> String {
        format!(
            "this node has read the log up to txid {} of epoch {}, which the bucket no longer \
             holds. If the bucket was replaced by an older copy, restart the node to serve that copy",
            self.committed_txid, self.origin.epoch
        )
    }
}
