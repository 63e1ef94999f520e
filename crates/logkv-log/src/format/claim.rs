//! Epoch claims, which elect a sequencer and publish its address.

use std::time::Duration;

use futures::future::try_join_all;
use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::{BucketClient, BucketError, allow_damage};
use serde::{Deserialize, Serialize};

use super::{CLAIM_PREFIX, Epoch, is_log_object, legacy};

const MAX_CONCURRENT_READS: u64 = 64;

/// The object `epochs/<epoch>`. Claims are dense and are never deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochClaim {
    /// The claimed epoch.
    pub epoch: Epoch,
    /// Random, so that no two claimants write the same bytes.
    pub claimant_id: u128,
    /// Where nodes and standbys reach the claimant.
    pub address: String,
    /// The longest read lease of this epoch or an earlier one, which a successor waits for.
    pub max_lease: Duration,
    /// The version that the store has enabled, which the epoch's first segment logs. A process reads the
    /// previous claim before it claims, so none without this version holds a later epoch.
    #[serde(default)]
    pub format_version: FormatVersion,
    /// The last epoch, up to this one, that `logkv promote` has claimed, or 0. Such a claim has no address, and
    /// the ID of the promoted copy as its claimant, in that copy and in its source.
    #[serde(default)]
    pub promotion_epoch: Epoch,
    /// The location of the promoted copy. It makes the claim *terminal*: no sequencer claims after it.
    #[serde(default)]
    pub successor: Option<String>,
}

/// Names one claim by its epoch and 48 bits of its random ID, which any JSON parser keeps exactly. The
/// claims that a clone's sequencers create differ from those of its original.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimReference(Epoch, u64);

impl ClaimReference {
    /// No sequencer holds epoch 0.
    pub(crate) const NONE: Self = Self(Epoch(0), 0);

    /// Refers to the claim of `epoch` by `claimant_id`.
    pub fn new(epoch: Epoch, claimant_id: u128) -> Self {
        Self(epoch, (claimant_id % (1 << 48)) as u64)
    }

    /// Returns the claimed epoch.
    pub fn get_epoch(self) -> Epoch {
        self.0
    }

    /// Returns the claim as in a [`logkv_protocol::StorePosition`].
    pub fn to_integer(self) -> u128 {
        u128::from(self.0.0) << 64 | u128::from(self.1)
    }

    /// Reverts [`Self::to_integer`]. 0 is no claim.
    pub fn from_integer(integer: u128) -> Option<Self> {
        (integer != 0).then_some(Self(Epoch((integer >> 64) as u64), integer as u64))
    }
}

impl Stored for EpochClaim {
    const MAGIC: [u8; 4] = *b"LKEP";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn decode_postcard_body(_: FormatVersion, body: &[u8]) -> Result<Self, String> {
        legacy::decode_claim(body)
    }

    fn matches_name(&self, name: &str) -> bool {
        name == Self::get_object_name(self.epoch)
    }
}

impl EpochClaim {
    /// Returns the reference by which others name this claim.
    pub fn get_reference(&self) -> ClaimReference {
        ClaimReference::new(self.epoch, self.claimant_id)
    }

    /// Returns whether no sequencer may claim after this claim.
    pub fn is_terminal(&self) -> bool {
        self.successor.is_some()
    }

    /// Returns why this bucket is no longer served, if the claim is terminal.
    pub fn describe_fence(&self) -> Option<String> {
        let (successor, epoch) = (self.successor.as_ref()?, self.epoch);
        Some(format!(
            "`logkv promote` has fenced this bucket in epoch {epoch}; the store continues in {successor}"
        ))
    }

    /// Returns the last claim of `logkv promote` above `known_epoch` that `is_match` accepts, given the newest
    /// [`Self::promotion_epoch`]. Claims follow a terminal one in a root that release 0.5 has made a copy again.
    pub async fn find_promotion(
        bucket: &BucketClient,
        known_epoch: Epoch,
        mut promotion_epoch: Epoch,
        is_match: impl Fn(&Self) -> bool,
    ) -> Result<Option<Self>, BucketError> {
        while promotion_epoch > known_epoch {
            let claim = Self::read(bucket, promotion_epoch).await?;
            if is_match(&claim) {
                return Ok(Some(claim));
            }
            let previous = Self::read(bucket, Epoch(promotion_epoch.0 - 1)).await?;
            promotion_epoch = previous.promotion_epoch.min(previous.epoch);
        }
        Ok(None)
    }

    /// Returns the terminal claim of a promotion after `known_epoch`, up to `promotion_epoch`.
    ///
    /// Only a copy is promoted. So if the caller `has_met_holder` of an earlier epoch, any promotion's claim shows a
    /// fence, even if the root was emptied since and has only the successor's claims.
    pub async fn find_fence(
        bucket: &BucketClient,
        known_epoch: Epoch,
        promotion_epoch: Epoch,
        has_met_holder: bool,
    ) -> Result<Option<Self>, BucketError> {
        let is_fence = |claim: &Self| {
            claim.is_terminal() || has_met_holder && claim.promotion_epoch == claim.epoch
        };
        let mut claim =
            Self::find_promotion(bucket, known_epoch, promotion_epoch, is_fence).await?;
        if let Some(claim) = &mut claim {
            claim.successor.get_or_insert_with(|| "the promoted copy".into());
        }
        Ok(claim)
    }

    /// Reads back from `last_epoch` to the claim whose ID has the low bits `claimant_id`, as in a txid gap. Returns
    /// that claim if there is one, and the later claims, newest first. It skips those that are missing or corrupt.
    pub async fn find_by_claimant(
        bucket: &BucketClient,
        last_epoch: Epoch,
        claimant_id: Option<u64>,
    ) -> Result<(Option<Self>, Vec<Self>), BucketError> {
        let read_claim = async |epoch| allow_damage(Self::read(bucket, Epoch(epoch)).await);
        let (mut later_claims, mut end, mut read_count) = (Vec::new(), last_epoch.0, 1);
        while end > 0 {
            let start = end.saturating_sub(read_count);
            let claims = try_join_all((start + 1..=end).rev().map(read_claim)).await?;
            for claim in claims.into_iter().flatten() {
                if Some(claim.claimant_id as u64) == claimant_id {
                    return Ok((Some(claim), later_claims));
                }
                later_claims.push(claim);
            }
            (end, read_count) = (start, MAX_CONCURRENT_READS.min(4 * read_count));
        }
        Ok((None, later_claims))
    }

    /// Reads the claim of `epoch`.
    pub async fn read(bucket: &BucketClient, epoch: Epoch) -> Result<Self, BucketError> {
        bucket.get_stored(&Self::get_object_name(epoch)).await
    }

    /// Fails with [`BucketError::NewerFormat`] if the process of `bucket` lacks the enabled version.
    pub fn require_supported_format(self, bucket: &BucketClient) -> Result<Self, BucketError> {
        if self.format_version > bucket.get_format_versions().newest {
            let name = Self::get_object_name(self.epoch);
            return Err(BucketError::NewerFormat { name, format_version: self.format_version });
        }
        Ok(self)
    }

    async fn read_supported(bucket: &BucketClient, name: &str) -> Result<Self, BucketError> {
        bucket.get_stored::<Self>(name).await?.require_supported_format(bucket)
    }

    /// Returns the ID of the claimant of `epoch`, or `None` if the bucket has no claim for it.
    pub async fn read_claimant_id(
        bucket: &BucketClient,
        epoch: Epoch,
    ) -> Result<Option<u128>, BucketError> {
        let claim = bucket.get_stored::<Self>(&Self::get_object_name(epoch)).await;
        logkv_storage::allow_absence(claim.map(|claim| claim.claimant_id))
    }

    /// Returns the name of the claim for `epoch`.
    pub fn get_object_name(epoch: Epoch) -> String {
        format!("{CLAIM_PREFIX}{:010}", epoch.0)
    }

    /// Reads the newest claim, if it is for an epoch above `known_epoch`, and requires its format.
    ///
    /// MinIO lists nothing under `epochs/` while the object `epochs` exists, so it also probes the next claim.
    pub async fn find_newest(
        bucket: &BucketClient,
        known_epoch: Epoch,
    ) -> Result<Option<Self>, BucketError> {
        let has_claim = async |epoch| bucket.has_object(&Self::get_object_name(Epoch(epoch))).await;
        let (mut epoch, mut step) = (known_epoch.0 + 1, 1);
        let (listed, has_next) =
            futures::try_join!(Self::find_newest_listed(bucket, known_epoch), has_claim(epoch))?;
        if listed.is_some() || !has_next {
            return Ok(listed);
        }
        while step > 0 {
            match has_claim(epoch + step).await? {
                true => (epoch, step) = (epoch + step, step * 2),
                false => step /= 2,
            }
        }
        Self::read_supported(bucket, &Self::get_object_name(Epoch(epoch))).await.map(Some)
    }

    /// Like [`Self::find_newest`], but it trusts the listing.
    pub(crate) async fn find_newest_listed(
        bucket: &BucketClient,
        known_epoch: Epoch,
    ) -> Result<Option<Self>, BucketError> {
        match Self::list_names(bucket, known_epoch).await?.last() {
            Some(name) => Self::read_supported(bucket, name).await.map(Some),
            None => Ok(None),
        }
    }

    /// Returns the names of the claims above `known_epoch`, in order.
    pub async fn list_names(
        bucket: &BucketClient,
        known_epoch: Epoch,
    ) -> Result<Vec<String>, BucketError> {
        bucket.list_names(CLAIM_PREFIX, &Self::get_object_name(known_epoch), is_log_object).await
    }
}
