//! Reads the bucket's clock from the modification time of a new object.

use std::ops::Range;

use bytes::Bytes;
use logkv_protocol::Timestamp;
use logkv_runtime::Instant;
use logkv_storage::{BucketClient, BucketError};

/// The modification time of an object, and the interval in which it was created.
pub type ClockReading = (Timestamp, Range<Instant>);

/// Creates an object, and reads the bucket's clock from its modification time.
pub async fn create_timed_object(
    bucket: &BucketClient,
    name: &str,
    bytes: Bytes,
) -> Result<ClockReading, BucketError> {
    let start = bucket.get_environment().get_instant();
    bucket.create(name, bytes).await?;
    let end = bucket.get_environment().get_instant();
    Ok((bucket.head(name).await?.last_modified.into(), start..end))
}

/// Reads the bucket's clock with a temporary object.
pub async fn probe_clock(bucket: &BucketClient) -> Option<ClockReading> {
    let (environment, bucket) = (bucket.get_environment(), bucket.clone());
    let name = format!("checkpoints/probes/{:x}", environment.get_random_u64());
    let reading = create_timed_object(&bucket, &name, Bytes::new()).await;
    let reading = reading
        .inspect_err(|error| tracing::warn!(%error, "cannot read the bucket's clock"))
        .ok()?;
    // The caller does not wait for this.
    environment.spawn(async move {
        if let Err(error) = bucket.delete(&[name]).await {
            tracing::warn!(%error, "cannot delete a probe");
        }
    });
    Some(reading)
}
