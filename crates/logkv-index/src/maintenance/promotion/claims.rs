//! Substitutes for corrupt and missing claims, so that one such object costs neither the fence nor an epoch's writes.
//!
//! A substitute has no claimant and no address, and a claim of the promotion always follows it.

use logkv_log::format::{Epoch, EpochClaim, has_later_log};
use logkv_log::reader::LogReader;
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError, CreateOutcome};

/// Returns a claim for `epoch` that inherits from `known`, with the format that the epoch's log in `bucket` enables.
pub(super) async fn derive_substitute(
    bucket: &BucketClient,
    store_id: u128,
    known: &EpochClaim,
    epoch: Epoch,
) -> Result<EpochClaim, BucketError> {
    let reader = LogReader::new(bucket.clone(), store_id);
    let records = match reader.read_header(epoch.get_position(0)).await {
        Err(error) if error.get_damaged_name().is_some() => Vec::new(),
        outcome => outcome?.control_records.clone(),
    };
    let versions = records.into_iter().filter_map(|record| match record {
        ControlRecord::ChangeSettings(SettingsChange::UpgradeFormat(version)) => Some(version),
        _ => None,
    });
    let EpochClaim { max_lease, promotion_epoch, format_version, .. } = *known;
    let format_version = versions.fold(format_version, Ord::max);
    Ok(EpochClaim { epoch, max_lease, promotion_epoch, format_version, ..<_>::default() })
}

/// Returns the last of the dense claims from `claim` on, or its substitute if it is corrupt. It needs no listing.
pub(super) async fn find_last_claim(
    bucket: &BucketClient,
    store_id: u128,
    mut claim: EpochClaim,
) -> Result<EpochClaim, BucketError> {
    loop {
        let epoch = claim.epoch.get_next();
        claim = match EpochClaim::read(bucket, epoch).await {
            Err(BucketError::NotFound(_)) => return claim.require_supported_format(bucket),
            Err(BucketError::Corrupt { .. }) => {
                derive_substitute(bucket, store_id, &claim, epoch).await?
            }
            outcome => outcome?,
        };
    }
}

/// Returns the claim of the last epoch that has a log, from `claim` on, or its substitute if it is missing. That epoch's
/// holder obeys only the next claim.
pub(super) async fn find_holder_claim(
    bucket: &BucketClient,
    store_id: u128,
    mut claim: EpochClaim,
) -> Result<EpochClaim, BucketError> {
    while !claim.is_terminal() && has_later_log(bucket, claim.epoch).await? {
        let epoch = claim.epoch.get_next();
        claim = match EpochClaim::read(bucket, epoch).await {
            Err(error) if error.get_damaged_name().is_some() => {
                derive_substitute(bucket, store_id, &claim, epoch).await?
            }
            outcome => outcome?,
        };
    }
    claim.require_supported_format(bucket)
}

/// Creates the substitute for the claim of `epoch` in `destination`, from the log in `bucket`. Returns the stored claim.
pub(in crate::maintenance) async fn create_substitute(
    bucket: &BucketClient,
    destination: &BucketClient,
    store_id: u128,
    epoch: Epoch,
) -> Result<EpochClaim, BucketError> {
    let previous = EpochClaim::read(destination, Epoch(epoch.0 - 1)).await?;
    let claim = derive_substitute(bucket, store_id, &previous, epoch).await?;
    let name = EpochClaim::get_object_name(epoch);
    match destination.create(&name, claim.encode().into()).await? {
        CreateOutcome::Created => Ok(claim),
        CreateOutcome::Occupied(bytes) => EpochClaim::decode(&name, &bytes),
    }
}

/// Returns the first claim from `claim` on that no segment of a later epoch follows, or that of the copy `copy_id`.
/// The promotion must not claim an epoch that has segments, since it would take the first for its own.
pub(super) async fn replace_missing_claims(
    bucket: &BucketClient,
    store_id: u128,
    copy_id: u128,
    mut claim: EpochClaim,
) -> Result<EpochClaim, BucketError> {
    while claim.claimant_id != copy_id && has_later_log(bucket, claim.epoch).await? {
        claim = create_substitute(bucket, bucket, store_id, claim.epoch.get_next()).await?;
    }
    claim.require_supported_format(bucket)
}
