//! A sequencer on a continuous copy, which waits for `logkv promote` (journal/promotion.md).

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::{Epoch, EpochClaim, create_partial_root_refusal, has_store_evidence};
use logkv_storage::{BucketClient, BucketError};

use crate::config::SequencerConfig;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns once another process has opened the copy in `bucket`. The process is ready meanwhile.
///
/// An operator may empty the root for a new copy. Without a record, the caller would start a second store there.
pub async fn wait_for_promotion(bucket: &BucketClient, config: &SequencerConfig) {
    tracing::info!("the bucket holds a continuous copy; waiting for `logkv promote`");
    wait_for_store(bucket, config, true).await
}

/// Returns once a root that may be a partly deleted copy holds a store. A process that exited instead would be
/// restarted until the root is empty, and then create a second store.
pub async fn wait_while_partly_deleted(bucket: &BucketClient, config: &SequencerConfig) {
    let problem = bucket.get_environment().create_problem("promotion");
    problem.set_message(create_partial_root_refusal().to_string());
    wait_for_store(bucket, config, false).await
}

async fn wait_for_store(bucket: &BucketClient, config: &SequencerConfig, needs_record: bool) {
    config.is_ready.store(true, Relaxed);
    let environment = bucket.get_environment();
    loop {
        let start = environment.get_instant();
        match is_opened(bucket, needs_record).await {
            Ok(true) => return config.is_ready.store(false, Relaxed),
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, "cannot read the copy's record"),
        }
        environment.sleep_until(start + POLL_INTERVAL).await;
    }
}

/// Returns whether `bucket` holds a store, as opposed to a copy or a backup.
async fn is_opened(bucket: &BucketClient, needs_record: bool) -> Result<bool, BucketError> {
    let record = CopyRecord::read_newest(bucket).await?;
    if record.as_ref().map_or(needs_record, |record| record.status != CopyStatus::Opened) {
        return Ok(false);
    }
    let Some(claim) = EpochClaim::find_newest(bucket, Epoch(0)).await? else { return Ok(false) };
    // A deletion that continues also removes the evidence of itself, so `is_store` may accept the root later.
    has_store_evidence(bucket, record.as_ref(), Some(&claim)).await
}
