//! A sequencer on a continuous copy, which waits for `logkv promote` (journal/promotion.md).

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::{Epoch, EpochClaim};
use logkv_storage::{BucketClient, BucketError};

use crate::config::SequencerConfig;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns once another process has opened the copy in `bucket`. The process is ready meanwhile.
///
/// An operator may empty the root for a new copy. Without a record, the caller would start a second store there.
pub async fn wait_for_promotion(bucket: &BucketClient, config: &SequencerConfig) {
    tracing::info!("the bucket holds a continuous copy; waiting for `logkv promote`");
    config.is_ready.store(true, Relaxed);
    let environment = bucket.get_environment();
    loop {
        let start = environment.get_instant();
        match is_opened(bucket).await {
            Ok(true) => return config.is_ready.store(false, Relaxed),
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, "cannot read the copy's record"),
        }
        environment.sleep_until(start + POLL_INTERVAL).await;
    }
}

/// Returns whether the newest record has opened the current copy. While the root is emptied, that of an earlier
/// promotion may be the newest. The bucket has become a copy since, so a terminal claim and later ones follow it.
async fn is_opened(bucket: &BucketClient) -> Result<bool, BucketError> {
    let record = CopyRecord::read_newest(bucket).await?;
    let Some(record) = record.filter(|record| record.status == CopyStatus::Opened) else {
        return Ok(false);
    };
    let Some(newest) = EpochClaim::find_newest(bucket, Epoch(0)).await? else { return Ok(false) };
    let (epoch, is_terminal) = (record.head.end.epoch, EpochClaim::is_terminal);
    let fence = EpochClaim::find_promotion(bucket, epoch, newest.promotion_epoch, is_terminal);
    // The caller obeys a fence that is the newest claim.
    Ok(fence.await?.is_none_or(|fence| fence == newest))
}
