//! `logkv promote`: a handoff from a store's bucket to its copy (journal/promotion.md).
//!
//! 1. The [`preparation`] brings the copy up to date, and shows that a cluster can start on it.
//! 2. A terminal claim fences the [`source`], and seals end its log.
//! 3. The record `Promoting` stops the copy's followers, and the [`transfer`] copies the rest of the log.
//! 4. A claim in the copy fences their uploads in flight, and its only segment fixes the [`end`] of the copied log.
//! 5. The record `Opened` lets sequencers claim. The first one waits for the source's leases, as in any takeover.
//!
//! Each step creates an object that every run accepts, so runs may be killed, repeated and concurrent.

mod access;
mod claims;
mod damage;
mod end;
mod preparation;
mod source;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use logkv_index::{IndexContext, Progress};
use logkv_log::copy::{CopyRecord, CopySource, CopyStatus, PromotedLog};
use logkv_log::format::{
    BOUNDARY_PREFIX, CHECKPOINT_PREFIX, Epoch, EpochClaim, SegmentHeader, SegmentLink,
    TIME_INDEX_PREFIX, WATERMARK_PREFIX, is_log_object,
};
use logkv_log::state::TimeChunk;
use logkv_protocol::Txid;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError, CreateOutcome};
use serde::Serialize;

pub(crate) use self::claims::{create_substitute, have_same_claimant, is_substitute_for};
use self::claims::{list_epochs_without_claimant, replace_missing_claims};
use self::end::{find_base, record_end, require_inclusion};
use self::preparation::{prepare_copy, skip_expired_log};
use self::source::Source;
use self::transfer::LogTransfer;
pub(crate) use self::transfer::advance_readable_head;
use crate::CopyError;
use crate::copy::{create_pin, delete_ended_pins, read_contended_record};

/// A node that has last read the copy's record before `Promoting` answers reads for at most this long.
const NODE_LEASE_DURATION: Duration = Duration::from_secs(20);

/// The settings of [`promote_copy`].
#[derive(Clone, Debug, Default)]
pub struct PromotionOptions {
    /// The copy's location, which the source's processes report.
    pub destination: String,
    /// The source's location, for the copy's records.
    pub source: CopySource,
    /// Whether it proceeds without the fence, and without the writes that cannot be read from the source.
    pub is_forced: bool,
    /// The last txid that the copy keeps, instead of all.
    pub through_txid: Option<Txid>,
}

/// The result of [`promote_copy`].
#[derive(Clone, Debug, Serialize)]
pub struct PromotionReport {
    /// The promoted copy has the source's log up to this txid, inclusive.
    pub txid: u64,
    /// Whether this run has shown that the source can acknowledge no further write. Only a forced run succeeds without.
    pub is_source_fenced: bool,
    /// The last txid of the source, if this run has sealed its log.
    pub source_txid: Option<u64>,
    /// The other copy whose terminal claim the source has. The writes that it has taken are lost.
    pub source_successor: Option<String>,
    /// The failure after which a forced run has proceeded.
    pub source_error: Option<String>,
    /// The epochs whose claim a forced run has found lost, and could not derive from the log. Their tokens are refused.
    pub lost_claim_epochs: Vec<u64>,
    /// A missing or corrupt object of the copy, which a run without a source to fence has accepted.
    pub copy_damage: Option<String>,
}

/// Fences `source`, and makes the bucket of `copy` the store.
pub async fn promote_copy(
    source: Result<BucketClient, CopyError>,
    copy: &Arc<IndexContext>,
    options: &PromotionOptions,
    progress: Progress<'_>,
) -> Result<PromotionReport, CopyError> {
    let destination = copy.get_bucket();
    let (mut record, newest_claim) = read_promotable_copy(destination).await?;
    if let Some(txid) = options.through_txid.filter(|_| record.promoted_log.is_none()) {
        end::check_through_txid(destination, &record, txid).await?;
        // The preparation may outlast the copy's deletion delay.
        create_pin(destination).await?;
    }
    let mut source = open_source(source, destination, &mut record, options).await?;
    let mut transfer = LogTransfer::new(destination, &record, options);
    let mut copy_damage = None;
    if record.promoted_log.is_none() {
        match prepare_copy(&mut source, &mut transfer, copy, &record, options, progress).await {
            Ok(damage) => copy_damage = damage,
            Err(error) => {
                // Another run may have opened the copy meanwhile.
                let newest = reread_record(destination, record.copy_id).await;
                record = newest.ok().filter(|each| each.promoted_log.is_some()).ok_or(error)?;
            }
        }
    }
    assert!(
        source.needs_fence() || source.access.get_bucket().is_none(),
        "a run that succeeds must try to fence a source that answers and may be the original"
    );
    Box::pin(source.require_zonal_buckets()).await?;
    let terminal_claim = source.create_terminal_claim(&record).await?;
    let needs_whole_log =
        terminal_claim.is_some() && options.through_txid.is_none() && record.promoted_log.is_none();
    let fenced_bucket = source.access.get_bucket().filter(|_| needs_whole_log).cloned();
    let stop_followers = async {
        if let Some(bucket) = &fenced_bucket {
            skip_expired_log(bucket, copy, record.store_id, transfer.head, options, progress)
                .await?;
        }
        advance_status(destination, record.copy_id, CopyStatus::Promoting, transfer.head).await
    };
    let copied_end = record.promoted_log.map_or(transfer.head.end, |log| log.copied_end);
    let (source_head, promoting_record) =
        futures::try_join!(source.seal_log(terminal_claim.as_ref(), copied_end), stop_followers)?;
    assert!(options.is_forced || source_head.is_some(), "only a forced run may lack the fence");
    let other_claim = terminal_claim.as_ref().filter(|claim| claim.claimant_id != record.copy_id);
    let source_successor = other_claim.and_then(|claim| claim.successor.clone());
    record = promoting_record;
    if record.promoted_log.is_none() {
        let environment = destination.get_environment();
        let node_lease_end = environment.get_instant() + NODE_LEASE_DURATION;
        transfer.apply_record(&record);
        if options.through_txid.is_none() {
            let terminal_epoch = terminal_claim.as_ref().map(|claim| claim.epoch);
            transfer.finish_log(&mut source, terminal_epoch, source_head).await?;
        }
        let head = transfer.head;
        let is_complete =
            |sealed: SegmentLink| sealed.end <= head.end || options.through_txid.is_some();
        if let Some(claim) = terminal_claim.filter(|_| source_head.is_some_and(is_complete)) {
            transfer.copy_claims(&mut source.access, claim.epoch).await?;
        }
        let previous_claim = EpochClaim::find_newest(destination, newest_claim.epoch).await?;
        let is_own = |claim: &EpochClaim| claim.claimant_id == record.copy_id;
        let previous_claim = previous_claim.unwrap_or(newest_claim);
        let claim = find_own_claim(destination, previous_claim, &record).await?;
        let claim =
            replace_missing_claims(destination, record.store_id, record.copy_id, claim).await?;
        let claim = claim_epoch(destination, claim, record.copy_id, None, is_own).await?;
        // The store's log has continued in the source's successor.
        let source_end = source_head.filter(|_| source_successor.is_none()).map(|head| head.end);
        let header =
            record_end(destination, &record, head, claim.epoch, options.through_txid, source_end)
                .await?;
        if options.through_txid.is_some() {
            // Nodes on the copy must stop answering at the discarded txids before those are reported as lost.
            environment.sleep_until(node_lease_end).await;
        } else {
            require_inclusion(&header, head)?;
            assert!(
                transfer.is_complete(header.previous, source_head),
                "the copy must have the sealed log, or all that the final reading has delivered"
            );
        }
        record = open_copy(destination, record, &header).await?;
    }
    let txid = record.promoted_log.expect("the copy is promoted").last_txid;
    if let Some(expected) = options.through_txid
        && !end::has_end_at(destination, &record, expected).await?
    {
        return Err(CopyError::Refused(format!(
            "another run has promoted the copy through txid {txid}; expected --through {expected}"
        )));
    }
    let lost_claim_epochs = match record.promoted_log.filter(|_| options.is_forced) {
        Some(log) => list_epochs_without_claimant(destination, log.copied_end.epoch).await?,
        None => Vec::new(),
    };
    Ok(PromotionReport {
        lost_claim_epochs,
        copy_damage,
        txid: txid.0,
        is_source_fenced: source_head.is_some(),
        source_txid: source_head.map(|head| head.last_txid.0),
        source_successor,
        source_error: source.access.error.map(|error| error.to_string()),
    })
}

/// Opens `bucket` for the copy of `record`, which it replaces with the record that was current meanwhile.
async fn open_source<'a>(
    bucket: Result<BucketClient, CopyError>,
    destination: &BucketClient,
    record: &mut CopyRecord,
    options: &'a PromotionOptions,
) -> Result<Source<'a>, CopyError> {
    loop {
        let outcome = Source::open(bucket.clone(), destination, record, options).await;
        // If `record` is still current, the source's claim precedes this copy's promotion. The search for a free
        // epoch starts at that claim, so it ends at the promotion's claim after any pause.
        let newest = reread_record(destination, record.copy_id).await?;
        if newest.promoted_log == record.promoted_log {
            return outcome;
        }
        *record = newest;
    }
}

/// Returns the newest record and the newest claim.
async fn read_promotable_copy(
    bucket: &BucketClient,
) -> Result<(CopyRecord, EpochClaim), CopyError> {
    let (record, claim) = futures::try_join!(
        CopyRecord::read_newest(bucket),
        EpochClaim::find_newest(bucket, Epoch(0))
    )?;
    // An interrupted backup of release 0.4 may end with a terminal claim of its source.
    let has_copied_claim = |record: &CopyRecord| {
        record.status == CopyStatus::Backup
            && claim.as_ref().is_some_and(|claim| claim.epoch < record.source_head.end.epoch)
    };
    if !record.as_ref().is_some_and(|record| record.awaits_promotion() || has_copied_claim(record))
        && let Some(fence) = claim.as_ref().and_then(EpochClaim::describe_fence)
    {
        return Err(CopyError::Refused(format!(
            "the destination is no copy: {fence}; run `logkv backup --follow` from there into a \
             new, empty root, and promote that"
        )));
    }
    let message = "the destination holds no copy; expected the root of a `logkv backup`";
    let record = record.ok_or_else(|| CopyError::Refused(message.into()))?;
    record.require_base()?;
    require_no_restore(&record)?;
    let claim =
        claim.ok_or_else(|| BucketError::NotFound(EpochClaim::get_object_name(Epoch(1))))?;
    Ok((record, claim))
}

fn require_no_restore(record: &CopyRecord) -> Result<(), CopyError> {
    if record.status == CopyStatus::Opened && record.promoted_log.is_none() {
        let message = "a cluster has started on the destination, so it is a store of its own";
        return Err(CopyError::Refused(message.into()));
    }
    Ok(())
}

/// Returns the newest record, or fails unless it belongs to the copy `copy_id`.
async fn reread_record(bucket: &BucketClient, copy_id: u128) -> Result<CopyRecord, CopyError> {
    require_own_record(CopyRecord::read_newest(bucket).await?, copy_id)
}

fn require_own_record(record: Option<CopyRecord>, copy_id: u128) -> Result<CopyRecord, CopyError> {
    let record = record.filter(|each| each.copy_id == copy_id).ok_or(CopyError::TakenOver)?;
    require_no_restore(&record)?;
    Ok(record)
}

/// Returns the newest record, once that has `status` or a later one. A new record also has `head`, up to which this
/// run has copied the log, since the source may expire those segments before a repeat.
async fn advance_status(
    bucket: &BucketClient,
    copy_id: u128,
    status: CopyStatus,
    head: SegmentLink,
) -> Result<CopyRecord, CopyError> {
    update_record(bucket, copy_id, status, head, |record| record.status = status).await
}

/// Returns the newest record, once no earlier run may expire a base. A follower stands by, and takes over again if
/// no record follows.
async fn take_over_copy(
    bucket: &BucketClient,
    copy_id: u128,
    head: SegmentLink,
) -> Result<CopyRecord, CopyError> {
    // The high half may name the source's lane.
    let nonce = u128::from(bucket.get_environment().get_random_u64() | 1);
    update_record(bucket, copy_id, CopyStatus::Promoting, head, |record| record.run_id ^= nonce)
        .await
}

/// Appends the newest record with `head` and `change`, unless it has `status` or a later one. Returns the newest.
async fn update_record(
    bucket: &BucketClient,
    copy_id: u128,
    status: CopyStatus,
    head: SegmentLink,
    change: impl Fn(&mut CopyRecord),
) -> Result<CopyRecord, CopyError> {
    let mut conflict_count = 0;
    loop {
        let record = read_contended_record(bucket, conflict_count).await?;
        let mut record = require_own_record(record, copy_id)?;
        if record.status >= status {
            return Ok(record);
        }
        record.index += 1;
        change(&mut record);
        record.head = std::cmp::max_by_key(head, record.head, |head| head.end);
        if record.append(bucket).await?.is_some() {
            return Ok(record);
        }
        conflict_count += 1;
    }
}

/// Returns the promotion's claim if `newest` follows it, as after a pause of this run, and otherwise `newest`.
async fn find_own_claim(
    bucket: &BucketClient,
    newest: EpochClaim,
    record: &CopyRecord,
) -> Result<EpochClaim, BucketError> {
    let is_own = |claim: &EpochClaim| claim.claimant_id == record.copy_id;
    let claim =
        EpochClaim::find_promotion(bucket, record.head.end.epoch, newest.promotion_epoch, is_own);
    Ok(claim.await?.unwrap_or(newest))
}

/// Returns the claim of the copy `copy_id` that follows `previous`.
fn create_next_claim(previous: &EpochClaim, copy_id: u128, successor: Option<&str>) -> EpochClaim {
    let epoch = previous.epoch.get_next();
    EpochClaim {
        epoch,
        claimant_id: copy_id,
        address: String::new(),
        promotion_epoch: epoch,
        successor: successor.map(str::to_owned),
        ..*previous
    }
}

/// Claims the first free epoch after that of `claim`, unless `is_final` accepts a claim before it.
async fn claim_epoch(
    bucket: &BucketClient,
    mut claim: EpochClaim,
    copy_id: u128,
    successor: Option<&str>,
    is_final: impl Fn(&EpochClaim) -> bool,
) -> Result<EpochClaim, BucketError> {
    while !is_final(&claim) {
        claim = create_next_claim(&claim, copy_id, successor);
        let name = EpochClaim::get_object_name(claim.epoch);
        if let CreateOutcome::Occupied(bytes) = bucket.create(&name, claim.encode().into()).await? {
            claim = EpochClaim::decode(&name, &bytes)?.require_supported_format(bucket)?;
        }
    }
    Ok(claim)
}

/// Appends the record `Opened` for the log that `header` ends, and returns it or that of another run.
async fn open_copy(
    bucket: &BucketClient,
    record: CopyRecord,
    header: &SegmentHeader,
) -> Result<CopyRecord, CopyError> {
    let SegmentLink { end, last_txid, commit_time, .. } = header.get_link();
    let last_chunk_name = TimeChunk::get_object_name(header.previous.commit_time);
    let (lost_chunk_names, ..) = futures::try_join!(
        bucket.list_names(TIME_INDEX_PREFIX, &last_chunk_name, is_log_object),
        delete_earlier_checkpoints(bucket, end.epoch),
        delete_ended_pins(bucket, None),
    )?;
    // Once the copy is open, such a chunk may be its own.
    if !lost_chunk_names.is_empty()
        && CopyRecord::read_newest(bucket).await?.as_ref() == Some(&record)
    {
        bucket.delete(&lost_chunk_names).await?;
    }
    let mut base = record.require_base()?.clone();
    if base.head.commit_time >= commit_time {
        base = find_base(bucket, &record, last_txid).await?;
    }
    assert!(base.head.end <= header.previous.end, "the base must precede the promotion");
    let opened = CopyRecord {
        index: record.index + 1,
        status: CopyStatus::Opened,
        head: header.get_link(),
        base: Some(base),
        promoted_log: Some(PromotedLog { copied_end: header.previous.end, last_txid }),
        ..record
    };
    // Only this record follows `Promoting`, and every run derives the same bytes.
    opened.append(bucket).await?;
    Ok(opened)
}

/// A fenced source that release 0.5 has made a copy may have checkpoints from before `epoch`, which readers would
/// prefer to its base, and watermark hints.
async fn delete_earlier_checkpoints(
    bucket: &BucketClient,
    epoch: Epoch,
) -> Result<(), BucketError> {
    let delete_checkpoints = async |prefix| {
        let start_after = epoch.get_position(0).get_descending_name(prefix);
        let is_checkpoint = |name: &str| is_log_object(name.trim_end_matches(".end"));
        bucket.delete(&bucket.list_names(prefix, &start_after, is_checkpoint).await?).await
    };
    futures::try_join!(
        delete_checkpoints(CHECKPOINT_PREFIX),
        delete_checkpoints(BOUNDARY_PREFIX),
        delete_checkpoints(WATERMARK_PREFIX)
    )
    .map(drop)
}
