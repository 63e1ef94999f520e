//! A sequencer on a continuous copy, which waits for `logkv promote` (journal/promotion.md).

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_storage::BucketClient;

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
        match CopyRecord::read_newest(bucket).await {
            Ok(Some(record)) if record.status == CopyStatus::Opened => {
                return config.is_ready.store(false, Relaxed);
            }
            Ok(_) => {}
            Err(error) => tracing::warn!(%error, "cannot read the copy's record"),
        }
        environment.sleep_until(start + POLL_INTERVAL).await;
    }
}
