//! Keeping the [`WatermarkHint`] current. Nothing waits for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_log::format::{Position, WATERMARK_PREFIX, WatermarkHint};
use logkv_runtime::Backoff;
use logkv_storage::envelope::Stored;

use super::series::CheckpointSeries;
use crate::commit::ActiveLog;
use crate::config::MAINTENANCE_INTERVAL;

const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

pub async fn write_watermark_hints(log: Arc<ActiveLog>) {
    let (environment, bucket) = (&log.process.environment, &log.process.bucket);
    let mut series = CheckpointSeries::<WatermarkHint>::new(bucket, WATERMARK_PREFIX);
    let (mut stored_hint, mut backoff) =
        (None, Backoff::new(MAINTENANCE_INTERVAL, MAX_RETRY_DELAY));
    let mut head = log.subscribe_to_head();
    while head.changed().await.is_ok() {
        let Some((end, hint)) = create_hint(&log) else { continue };
        // In a full bucket, these uploads would use up the reserve.
        if stored_hint.as_ref() == Some(&hint) || bucket.get_bucket().is_full() {
            continue;
        }
        let replacement = async {
            series.list_earlier_checkpoints().await?;
            log.confirm_log().await;
            let (name, bytes) = (series.register_checkpoint(end), Bytes::from(hint.encode()));
            bucket.create(&name, bytes.clone()).await?;
            series.replace_older(&name, bytes).await
        };
        if let Err(error) = replacement.await {
            tracing::warn!(%error, "cannot replace the hint under {WATERMARK_PREFIX}");
            backoff.wait_for_delay(environment).await;
            head.mark_changed();
        } else {
            stored_hint = Some(hint);
            backoff.reset();
            environment.sleep(MAINTENANCE_INTERVAL).await;
        }
    }
}

/// Returns the end of the committed log and its hint, unless no shard has a manifest.
fn create_hint(log: &ActiveLog) -> Option<(Position, WatermarkHint)> {
    log.read_state(|view| {
        let committed = &view.state.committed;
        let shard = committed.control.shards.iter().max_by_key(|shard| shard.watermark)?;
        Some((committed.head.end, WatermarkHint { manifest_name: shard.manifest_name.clone()? }))
    })
}
