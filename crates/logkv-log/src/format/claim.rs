//! Epoch claims, which elect a sequencer and publish its address.

use std::time::Duration;

use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError};
use serde::{Deserialize, Serialize};

use super::{CLAIM_PREFIX, Epoch, is_log_object};

/// The object `epochs/<epoch>`. Claims are dense and are never deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochClaim {
    /// The claimed epoch.
    pub epoch: Epoch,
    /// Random, so that no two claimants write the same bytes.
    pub claimant_id: u128,
    /// Where nodes and standbys reach the claimant.
    pub address: String,
    /// The longest read lease of this epoch or an earlier one, which a successor waits for.
    pub max_lease: Duration,
}

impl Stored for EpochClaim {
    const MAGIC: [u8; 4] = *b"LKEP";
}

impl EpochClaim {
    /// Returns the name of the claim for `epoch`.
    pub fn get_object_name(epoch: Epoch) -> String {
        format!("{CLAIM_PREFIX}{:010}", epoch.0)
    }

    /// Reads the newest claim, if it is for an epoch above `known_epoch`.
    pub async fn find_newest(
        bucket: &BucketClient,
        known_epoch: Epoch,
    ) -> Result<Option<Self>, BucketError> {
        match Self::list_names(bucket, known_epoch).await?.last() {
            Some(name) => bucket.get_stored(name).await.map(Some),
            None => Ok(None),
        }
    }

    /// Returns the names of the claims above `known_epoch`, in order.
    pub(crate) async fn list_names(
        bucket: &BucketClient,
        known_epoch: Epoch,
    ) -> Result<Vec<String>, BucketError> {
        let start_after = Self::get_object_name(known_epoch);
        let objects = bucket.list_while(CLAIM_PREFIX, &start_after, |_| true).await?;
        Ok(objects
            .into_iter()
            .map(|object| object.name)
            .filter(|name| is_log_object(name))
            .collect())
    }
}
