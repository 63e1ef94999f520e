//! Objects that suspend a copy's expiry between the check of `logkv promote --through` and its fence.
//!
//! No run can tell a paused command from a killed one, so a pin is temporary
//! (journal/bugs/HG2-follower-expires-base-of-through.md).

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use logkv_protocol::Timestamp;
use logkv_storage::{BucketClient, BucketError};

const PIN_PREFIX: &str = "copy/pins/";
/// A command that never fences delays the erasure in the copy by this long.
const PIN_DURATION: Duration = Duration::from_secs(3600);

/// No pass of the expiry that starts after this call gives up a base for [`PIN_DURATION`].
pub(crate) async fn create_pin(bucket: &BucketClient) -> Result<(), BucketError> {
    let name = format!("{PIN_PREFIX}{:016x}", bucket.get_environment().get_random_u64());
    bucket.create(&name, Bytes::new()).await.map(drop)
}

/// Creates each further pin long before the previous one ends.
pub(crate) async fn renew_pin(bucket: &BucketClient) -> Infallible {
    loop {
        bucket.get_environment().sleep(PIN_DURATION / 6).await;
        if let Err(error) = create_pin(bucket).await {
            tracing::warn!(%error, "cannot renew the pin of the copy's state");
        }
    }
}

/// Deletes the pins that have ended by `time` on the clock of `bucket`, or all without it. Returns whether one remains.
pub(crate) async fn delete_ended_pins(
    bucket: &BucketClient,
    time: Option<Timestamp>,
) -> Result<bool, BucketError> {
    let pins = bucket.list_while(PIN_PREFIX, "", |_| true).await?;
    let (ended, active): (Vec<_>, Vec<_>) = pins.into_iter().partition(|pin| {
        time.is_none_or(|time| Timestamp::from(pin.last_modified) + PIN_DURATION <= time)
    });
    bucket.delete(&Vec::from_iter(ended.into_iter().map(|pin| pin.name))).await?;
    Ok(!active.is_empty())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use logkv_runtime::testing::TestNetwork;
    use logkv_storage::MemoryBucket;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn renewed_pin_ends_only_after_its_renewal() {
        let environment = TestNetwork::new(1).create_host("host").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let bucket = BucketClient::new(environment.clone(), objects);
        let has_pin = || delete_ended_pins(&bucket, Some(environment.get_wall_time().into()));
        create_pin(&bucket).await.unwrap();
        environment.timeout(3 * PIN_DURATION, renew_pin(&bucket)).await.unwrap_err();
        assert!(has_pin().await.unwrap());
        environment.sleep(PIN_DURATION).await;
        assert!(!has_pin().await.unwrap());
    }
}
