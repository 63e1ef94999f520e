//! Where an epoch has ended, for the time after the segment that follows it has expired.
//!
//! Seals cannot tell: one that takes effect late enough fills the slot of an expired segment.

use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError};
use serde::{Deserialize, Serialize};

use super::{Epoch, Position};

/// The object `snapshots/ends/<epoch>`, which holds the position after the epoch's last segment. It is never deleted.
#[derive(Serialize, Deserialize)]
pub struct EpochEnd(pub Position);

impl Stored for EpochEnd {
    const MAGIC: [u8; 4] = *b"LKEE";

    fn matches_name(&self, name: &str) -> bool {
        name == get_object_name(self.0.epoch)
    }
}

impl EpochEnd {
    /// Returns the end of `epoch`, or `None` if no intact object records it.
    pub async fn read(bucket: &BucketClient, epoch: Epoch) -> Result<Option<Self>, BucketError> {
        match bucket.get_stored(&get_object_name(epoch)).await {
            Err(BucketError::NotFound(_) | BucketError::Corrupt { .. }) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Stores this record in `bucket`.
    pub async fn create_object(&self, bucket: &BucketClient) -> Result<(), BucketError> {
        bucket.create(&get_object_name(self.0.epoch), self.encode().into()).await.map(drop)
    }
}

fn get_object_name(epoch: Epoch) -> String {
    format!("snapshots/ends/{:010}", epoch.0)
}
