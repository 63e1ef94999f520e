//! What a promotion does before the fence, which cannot be undone: it shows that a cluster can start on the copy.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use logkv_index::{IndexContext, Progress};
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::{SegmentLink, find_bucket_defect};
use logkv_log::reader::LogReader;
use logkv_storage::BucketClient;
use tokio::sync::Notify;

use super::damage::{find_tolerable_damage, require_intact_copy, verify_unrecorded_log};
use super::end::{check_through_txid, find_base, find_recorded_end, require_inclusion};
use super::source::Source;
use super::transfer::LogTransfer;
use super::{PromotionOptions, advance_status, reread_record, take_over_copy};
use crate::copy::{create_pin, renew_pin};
use crate::{CopyError, CopyMode, CopyOptions, copy_store};

/// A copy whose base is older gets a new one, so that its cluster need not index that part of the log.
const MAX_BASE_AGE: Duration = Duration::from_secs(30);
/// A promotion leaves the copy's expired objects to its cluster.
const UNLIMITED_DELAY: Duration = Duration::from_secs(u32::MAX as u64);
/// The source's writes of about this time remain to be copied after the fence.
const MAX_FINAL_ROUND_DURATION: Duration = Duration::from_secs(10);
/// On a link that is slower than the source's writes, only the fence lets the copy catch up.
const MAX_ROUND_COUNT: usize = 5;

/// Brings the copy of `record` up to date while the source still serves, and fails if no cluster could start on it.
/// Returns the damage that it has accepted, since there is no source to fence.
pub(super) async fn prepare_copy(
    source: &mut Source<'_>,
    transfer: &mut LogTransfer<'_>,
    copy: &Arc<IndexContext>,
    record: &CopyRecord,
    options: &PromotionOptions,
    progress: Progress<'_>,
) -> Result<Option<String>, CopyError> {
    tokio::select! {
        biased;
        outcome = update_and_check_copy(source, transfer, copy, record, options, progress) => outcome,
        never = renew_pin(copy.get_bucket()), if options.through_txid.is_some() => match never {},
    }
}

async fn update_and_check_copy(
    source: &mut Source<'_>,
    transfer: &mut LogTransfer<'_>,
    copy: &Arc<IndexContext>,
    record: &CopyRecord,
    options: &PromotionOptions,
    progress: Progress<'_>,
) -> Result<Option<String>, CopyError> {
    let (destination, through_txid) = (copy.get_bucket(), options.through_txid);
    if let Some(defect) = find_bucket_defect(destination).await? {
        return Err(CopyError::Refused(format!("no sequencer can use the destination: {defect}")));
    }
    let is_started = record.status == CopyStatus::Promoting;
    let may_replace_base = through_txid.is_none() && !is_started;
    if may_replace_base {
        update_base(source, copy, record, options, progress).await?;
    }
    let mut damage = None;
    if !source.needs_fence() && !is_started {
        damage = find_tolerable_damage(copy, record.copy_id, options, progress).await?;
    } else if !is_started {
        let start = destination.get_environment().get_instant();
        let expiry = Notify::new();
        tokio::select! {
            biased;
            outcome = require_intact_copy(source.access.get_bucket(), copy, record.copy_id, options, &expiry, progress) => outcome?,
            never = replace_follower(source, copy, options, &expiry) => match never {},
        }
        if may_replace_base && destination.get_environment().get_instant() - start > MAX_BASE_AGE {
            let record = reread_record(destination, record.copy_id).await?;
            update_base(source, copy, &record, options, progress).await?;
        }
    }
    for _ in 0..MAX_ROUND_COUNT {
        let start = destination.get_environment().get_instant();
        let record = reread_record(destination, record.copy_id).await?;
        if record.promoted_log.is_some() {
            break;
        }
        transfer.apply_record(&record);
        if options.is_forced && through_txid.is_some_and(|txid| txid > transfer.head.last_txid) {
            transfer.head =
                verify_unrecorded_log(destination, &record, transfer.head, through_txid).await?;
        }
        // Without a fence or a known end, the final reading does the same.
        let is_useful =
            source.needs_fence() && !source.access.has_failing_gets || source.head.is_some();
        if through_txid.map_or(is_useful, |txid| txid > transfer.head.last_txid) {
            let source_head = source.read_head().await?;
            transfer.extend_log(&mut source.access, source_head).await?;
        }
        if through_txid.is_none()
            && is_started
            && let Some(header) = find_recorded_end(destination, &record).await?
        {
            require_inclusion(&header, transfer.head)?;
        } else if through_txid.is_none() && options.is_forced {
            // A planned move compares each of these segments with the source's.
            verify_unrecorded_log(destination, &record, transfer.head, None).await?;
        }
        if let Some(txid) = through_txid {
            let head = transfer.head;
            if txid > head.last_txid {
                return Err(CopyError::Refused(format!(
                    "--through {txid} is above the source's last readable txid {}",
                    head.last_txid
                )));
            }
            check_through_txid(destination, &CopyRecord { head, ..record.clone() }, txid).await?;
        }
        // A sequencer would otherwise open a backup as a store of its own, after the fence too.
        advance_status(destination, record.copy_id, CopyStatus::Following, transfer.head).await?;
        // A follower could otherwise expire the base of `txid` after this check. The record `Promoting` would
        // end it, even if the fence then fails.
        if let Some(txid) = through_txid {
            create_pin(destination).await?;
            // The takeover ends a pass that has started before the pin.
            let record = match take_over_copy(destination, record.copy_id, transfer.head).await {
                Err(CopyError::Contended) => reread_record(destination, record.copy_id).await,
                outcome => outcome,
            };
            find_base(destination, &record?, txid).await?;
        }
        // A round with a failure of the source was long because of its timeouts.
        if through_txid.is_some()
            || source.access.error.is_some()
            || destination.get_environment().get_instant() - start < MAX_FINAL_ROUND_DURATION
        {
            break;
        }
    }
    Ok(damage)
}

/// After `expiry`, follows the source without deleting anything. The copy's own follower stands by meanwhile.
async fn replace_follower(
    source: &Source<'_>,
    copy: &Arc<IndexContext>,
    options: &PromotionOptions,
    expiry: &Notify,
) -> Infallible {
    expiry.notified().await;
    if let Some(bucket) = source.access.get_bucket() {
        let copy_options = create_copy_options(CopyMode::Follow, options);
        if let Err(error) = Box::pin(copy_store(bucket, copy, &copy_options, &|_, _, _| {})).await {
            tracing::warn!(%error, "cannot replace the follower during the verification");
        }
    }
    std::future::pending().await
}

fn create_copy_options(mode: CopyMode, options: &PromotionOptions) -> CopyOptions {
    let source = options.source.clone();
    CopyOptions {
        mode,
        source,
        deletion_delay: UNLIMITED_DELAY,
        omits_unpacked_segments: true,
        ..CopyOptions::default()
    }
}

/// Replaces the base of `record` if it is old, or may lack layers.
async fn update_base(
    source: &mut Source<'_>,
    copy: &Arc<IndexContext>,
    record: &CopyRecord,
    options: &PromotionOptions,
    progress: Progress<'_>,
) -> Result<(), CopyError> {
    let (base, Some(head)) = (record.require_base()?, source.read_head().await?) else {
        return Ok(());
    };
    if base.is_checked() && head.commit_time - base.head.commit_time <= MAX_BASE_AGE {
        return Ok(());
    }
    let Some(bucket) = source.access.get_bucket() else { return Ok(()) };
    match copy_base(bucket, copy, source.is_fenced_for(record.copy_id), options, progress).await {
        // An old base only makes the cluster's start slower.
        Err(CopyError::Contended | CopyError::RoundLimit(_)) if base.is_checked() => Ok(()),
        Err(error) if !options.is_forced => Err(error),
        // The log alone has every write, so a forced run still uses a source whose index is damaged.
        _ => Ok(()),
    }
}

/// Gives the copy the state of the fenced `source`, if that has expired the segments after `head`. No request can
/// make the terminal claim depend on them, so it may arrive after their deletion.
pub(super) async fn skip_expired_log(
    source: &BucketClient,
    copy: &Arc<IndexContext>,
    store_id: u128,
    head: SegmentLink,
    options: &PromotionOptions,
    progress: Progress<'_>,
) -> Result<(), CopyError> {
    // The transfer of the log decides what a failure of the source means.
    let checkpoint = LogReader::new(source.clone(), store_id).read_newest_checkpoint().await;
    if !checkpoint.is_ok_and(|checkpoint| checkpoint.control.get_retained_start() > head.end) {
        return Ok(());
    }
    match copy_base(source, copy, true, options, progress).await {
        // Another run has passed this step.
        Err(CopyError::Opened) => Ok(()),
        outcome => outcome,
    }
}

async fn copy_base(
    source: &BucketClient,
    copy: &Arc<IndexContext>,
    is_fenced: bool,
    options: &PromotionOptions,
    progress: Progress<'_>,
) -> Result<(), CopyError> {
    let mut copy_options = create_copy_options(CopyMode::Incremental, options);
    copy_options.may_skip_expired_log = is_fenced;
    Box::pin(copy_store(source, copy, &copy_options, progress)).await.map(drop)
}
