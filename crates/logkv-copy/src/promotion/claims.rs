//! Substitutes for corrupt and missing claims, so that one such object costs neither the fence nor an epoch's writes.
//!
//! A substitute has no address, and a claim of the promotion always follows it. Its claimant is the part of the ID
//! that the epoch's txid gap records, which includes the part that tokens name, or else 0.

use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::format::{Epoch, EpochClaim, LOG_PREFIX, SEAL, has_later_log, is_log_object};
use logkv_log::reader::LogReader;
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError, CreateOutcome, allow_absence, allow_damage};

const CONCURRENT_READ_COUNT: usize = 32;
/// Ends the search in a bucket that answers every PUT with a conflict.
const MAX_UNREAD_CLAIM_COUNT: usize = 1000;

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
    let format_version = versions.fold(known.format_version, Ord::max);
    Ok(EpochClaim { format_version, ..inherit_claim(known, epoch) })
}

/// Returns a substitute for the claim of `epoch` with the format of `known`.
pub(super) fn inherit_claim(known: &EpochClaim, epoch: Epoch) -> EpochClaim {
    let EpochClaim { max_lease, promotion_epoch, format_version, .. } = *known;
    EpochClaim { epoch, max_lease, promotion_epoch, format_version, ..<_>::default() }
}

/// Returns whether `claim` may be a substitute for a sequencer's claim with `claimant_id`.
pub(crate) fn is_substitute_for(claim: &EpochClaim, claimant_id: u128) -> bool {
    claim.promotion_epoch < claim.epoch
        && [0, u128::from(claimant_id as u64)].contains(&claim.claimant_id)
}

/// Returns whether `claim` is that of `claimant_id`, or a substitute that keeps its tokens and cursors valid.
fn has_claimant(claim: &EpochClaim, claimant_id: u128) -> bool {
    claim.claimant_id == claimant_id
        || claim.claimant_id != 0 && is_substitute_for(claim, claimant_id)
}

/// Like [`has_claimant`], where either claim may be the substitute.
pub(crate) fn have_same_claimant(claim: &EpochClaim, other: &EpochClaim) -> bool {
    has_claimant(claim, other.claimant_id) || has_claimant(other, claim.claimant_id)
}

/// Moves `claim` to the last of the dense claims, or to its substitute if that is damaged or unreadable. It needs no
/// listing.
pub(super) async fn advance_to_last_claim(
    bucket: &BucketClient,
    store_id: u128,
    claim: &mut EpochClaim,
) -> Result<(), BucketError> {
    loop {
        let epoch = claim.epoch.get_next();
        let name = epoch.get_position(0).get_object_name();
        let next = match EpochClaim::read(bucket, epoch).await {
            // Only the epoch's first slot proves that such a claim was created.
            Err(error @ (BucketError::NotFound(_) | BucketError::Transient(_)))
                if bucket.get_range(&name, 0..1).await.is_err() =>
            {
                return allow_absence(Err::<(), _>(error)).map(drop);
            }
            Err(error @ BucketError::NewerFormat { .. }) => return Err(error),
            Err(_) => derive_substitute(bucket, store_id, claim, epoch).await?,
            Ok(next) => next,
        };
        *claim = next.require_supported_format(bucket)?;
    }
}

/// Returns the claim of the last epoch that has a log, from `claim` on, or its substitute if it is missing. That epoch's
/// holder obeys only the next claim.
pub(super) async fn find_holder_claim(
    bucket: &BucketClient,
    store_id: u128,
    mut claim: EpochClaim,
) -> Result<EpochClaim, BucketError> {
    // A run without reads has put such a claim in place of a lost one.
    if claim.is_terminal() && find_segment_from(bucket, claim.epoch).await?.is_some() {
        let previous = allow_damage(EpochClaim::read(bucket, Epoch(claim.epoch.0 - 1)).await)?;
        let previous =
            previous.unwrap_or(EpochClaim { promotion_epoch: Epoch(0), ..claim.clone() });
        claim = derive_substitute(bucket, store_id, &previous, claim.epoch).await?;
    }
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

/// Returns the name of the first segment in `epoch` or a later one.
async fn find_segment_from(
    bucket: &BucketClient,
    epoch: Epoch,
) -> Result<Option<String>, BucketError> {
    let mut start_after = epoch.get_log_prefix();
    while let Some(object) = bucket.find_first(LOG_PREFIX, &start_after, is_log_object).await? {
        if object.size_bytes != SEAL.len() as u64 {
            return Ok(Some(object.name));
        }
        start_after = object.name;
    }
    Ok(None)
}

/// Fails unless listings show that no sequencer has held `terminal_epoch` or a later epoch. A terminal claim in place
/// of a lost claim stops no such sequencer, and neither do the seals below it.
pub(super) async fn require_last_epoch(
    bucket: &BucketClient,
    terminal_epoch: Epoch,
) -> Result<(), BucketError> {
    let (segment_name, claim) = futures::try_join!(
        find_segment_from(bucket, terminal_epoch),
        EpochClaim::find_newest(bucket, terminal_epoch)
    )?;
    let claim = claim.filter(|claim| !claim.is_terminal());
    match segment_name.or(claim.map(|claim| EpochClaim::get_object_name(claim.epoch))) {
        Some(name) => Err(BucketError::Refused(format!(
            "{name} follows the terminal claim of epoch {terminal_epoch}, so a sequencer may still \
             hold a later epoch"
        ))),
        None => Ok(()),
    }
}

/// Moves `epoch` to the last one that has a log, as far as the listings succeed. It reads no object.
pub(super) async fn advance_to_listed_epoch(bucket: &BucketClient, epoch: &mut Epoch) {
    while let Ok(true) = has_later_log(bucket, *epoch).await {
        *epoch = epoch.get_next();
    }
}

/// Returns the low bits of the ID of the claimant of `epoch`, if its log in `bucket` is readable up to its first write.
async fn find_logged_claimant_id(
    bucket: &BucketClient,
    store_id: u128,
    epoch: Epoch,
) -> Result<Option<u128>, BucketError> {
    let reader = LogReader::new(bucket.clone(), store_id).without_zonal_reads();
    let reads = (0..).map(|slot| reader.read_header(epoch.get_position(slot)));
    let mut headers = stream::iter(reads).buffered(CONCURRENT_READ_COUNT);
    while let Some(outcome) = headers.next().await {
        let header = match outcome {
            Err(error) if error.get_damaged_name().is_some() => break,
            outcome => outcome?,
        };
        for record in &header.control_records {
            if let ControlRecord::ChangeSettings(SettingsChange::SkipTxids(gap)) = record
                && gap.claimant_id != 0
            {
                return Ok(Some(gap.claimant_id.into()));
            }
        }
    }
    Ok(None)
}

/// Returns the epochs up to `last_epoch` whose claim in `bucket` is missing, corrupt or without a claimant.
pub(super) async fn list_epochs_without_claimant(
    bucket: &BucketClient,
    last_epoch: Epoch,
) -> Result<Vec<u64>, BucketError> {
    let check_epoch = async |epoch| match EpochClaim::read(bucket, Epoch(epoch)).await {
        Err(error) if error.get_damaged_name().is_some() => Ok(Some(epoch)),
        outcome => outcome.map(|claim| (claim.claimant_id == 0).then_some(epoch)),
    };
    let checks = stream::iter(1..=last_epoch.0).map(check_epoch).buffered(CONCURRENT_READ_COUNT);
    Ok(checks.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// Creates the substitute for the claim of `epoch` in `destination`, from the log in `bucket`. Returns the stored claim.
pub(crate) async fn create_substitute(
    bucket: &BucketClient,
    destination: &BucketClient,
    store_id: u128,
    epoch: Epoch,
) -> Result<EpochClaim, BucketError> {
    let previous = EpochClaim::read(destination, Epoch(epoch.0 - 1)).await?;
    let mut claim = derive_substitute(bucket, store_id, &previous, epoch).await?;
    claim.claimant_id = find_logged_claimant_id(bucket, store_id, epoch).await?.unwrap_or(0);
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

/// Creates a claim like `terminal` in the first free epoch from its own on, without a read. Returns that claim.
pub(super) async fn claim_without_reads(
    bucket: &BucketClient,
    terminal: &EpochClaim,
) -> Result<EpochClaim, BucketError> {
    let try_claim = async |epoch| {
        let claim = EpochClaim { epoch, promotion_epoch: epoch, ..terminal.clone() };
        let name = EpochClaim::get_object_name(epoch);
        Ok::<_, BucketError>(
            bucket.try_create(&name, claim.encode().into()).await?.then_some(claim),
        )
    };
    for epoch in (terminal.epoch.0..).take(MAX_UNREAD_CLAIM_COUNT).map(Epoch) {
        let Some(last_claim) = try_claim(epoch).await? else { continue };
        // A conflict does not prove that a claim exists, and a holder obeys only the next one.
        let mut first_claim = None;
        for epoch in (terminal.epoch.0..epoch.0).map(Epoch) {
            first_claim = first_claim.or(try_claim(epoch).await?);
        }
        return Ok(first_claim.unwrap_or(last_claim));
    }
    Err(BucketError::Conflict(EpochClaim::get_object_name(terminal.epoch)))
}
