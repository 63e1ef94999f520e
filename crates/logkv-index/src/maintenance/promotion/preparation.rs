//! What a promotion does before the fence, which cannot be undone: it shows that a cluster can start on the copy.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::find_bucket_defect;

use super::damage::require_intact_copy;
use super::end::check_through_txid;
use super::source::Source;
use super::transfer::LogTransfer;
use super::{PromotionOptions, advance_status, reread_record};
use crate::IndexContext;
use crate::maintenance::{CopyError, CopyMode, CopyOptions, Progress, copy_store};

/// A copy whose base is older gets a new one, so that its cluster need not index that part of the log.
const MAX_BASE_AGE: Duration = Duration::from_secs(30);
/// A promotion leaves the copy's expired objects to its cluster.
const UNLIMITED_DELAY: Duration = Duration::from_secs(u32::MAX as u64);
/// The source's writes of about this time remain to be copied after the fence.
const MAX_FINAL_ROUND_DURATION: Duration = Duration::from_secs(10);
/// On a link that is slower than the source's writes, only the fence lets the copy catch up.
const MAX_ROUND_COUNT: usize = 5;

/// Brings the copy of `record` up to date while the source still serves, and fails if no cluster could start on it.
pub(super) async fn prepare_copy(
    source: &mut Source<'_>,
    transfer: &mut LogTransfer<'_>,
    copy: &Arc<IndexContext>,
    record: &CopyRecord,
    options: &PromotionOptions,
    progress: Progress<'_>,
) -> Result<(), CopyError> {
    let (destination, through_txid) = (&copy.bucket, options.through_txid);
    if let Some(defect) = find_bucket_defect(destination).await? {
        return Err(CopyError::Refused(format!("no sequencer can use the destination: {defect}")));
    }
    let is_started = record.status == CopyStatus::Promoting;
    let may_replace_base = through_txid.is_none() && !is_started;
    if may_replace_base {
        update_base(source, copy, record, options, progress).await?;
    }
    // Without a fence, even a damaged copy is the best that remains.
    if source.needs_fence() && !is_started {
        let start = destination.get_environment().get_instant();
        require_intact_copy(copy, record.copy_id, options, progress).await?;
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
        if through_txid.is_none_or(|txid| txid > transfer.head.last_txid) {
            let source_head = source.read_head().await?;
            transfer.extend_log(&mut source.access, source_head).await?;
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
        advance_status(destination, record.copy_id, CopyStatus::Following).await?;
        // A round with a failure of the source was long because of its timeouts.
        if through_txid.is_some()
            || source.access.error.is_some()
            || destination.get_environment().get_instant() - start < MAX_FINAL_ROUND_DURATION
        {
            break;
        }
    }
    Ok(())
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
    let copy_options = CopyOptions {
        mode: CopyMode::Incremental,
        source: options.source.clone(),
        deletion_delay: UNLIMITED_DELAY,
        cluster_secrets: None,
    };
    let Some(bucket) = source.access.get_bucket() else { return Ok(()) };
    match copy_store(bucket, copy, &copy_options, progress).await {
        Err(error) if !options.is_forced => Err(error),
        // The log alone has every write, so a forced run still uses a source whose index is damaged.
        _ => Ok(()),
    }
}
