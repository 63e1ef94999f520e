//! A sequencer on a continuous copy, which waits for `logkv promote` (journal/promotion.md).

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_log::copy::CopyRecord;
use logkv_storage::BucketClient;

use crate::config::SequencerConfig;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns once `bucket` no longer holds a copy that awaits its promotion. The process is ready meanwhile.
pub async fn wait_for_promotion(bucket: &BucketClient, config: &SequencerConfig) {
    tracing::info!("the bucket holds a continuous copy; waiting for `logkv promote`");
    config.is_ready.store(true, Relaxed);
    let environment = bucket.get_environment();
    loop {
        let start = environment.get_instant();
        match CopyRecord::read_newest(bucket).await {
            Ok(Some(record)) if record.awaits_promotion() => {}
            Ok(_) => return config.is_ready.store(false, Relaxed),
            Err(error) => tracing::warn!(%error, "cannot read the copy's record"),
        }
        environment.sleep_until(start + POLL_INTERVAL).await;
    }
}
