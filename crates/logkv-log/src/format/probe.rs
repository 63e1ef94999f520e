//! The test of the bucket's create-if-absent, on which fencing depends.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use logkv_runtime::Backoff;
use logkv_storage::{BucketClient, BucketError};

const OBJECT_COUNT: usize = 4;
const CREATES_PER_OBJECT: u8 = 6;
const MAX_ROUNDS: usize = 8;
/// It grows by this much with each round.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

/// Describes a bucket for which [`has_atomic_create`] is false.
pub const IGNORED_CONDITION_MESSAGE: &str = "several PUTs with If-None-Match: * created the same \
    object; expected at most 1. On this bucket two sequencers can overwrite each other's segments";

/// Returns whether at most one of several concurrent creates of one name succeeds.
pub async fn has_atomic_create(bucket: &BucketClient) -> Result<bool, BucketError> {
    let mut backoff = Backoff::new(Duration::from_millis(50), ROUND_TIMEOUT);
    let mut round_count = 0;
    loop {
        round_count += 1;
        match run_round(bucket, ROUND_TIMEOUT * round_count as u32).await {
            Err(BucketError::Transient(_) | BucketError::SlowDown(_))
                if round_count < MAX_ROUNDS => {}
            outcome => return outcome,
        }
        backoff.wait_for_delay(bucket.get_environment()).await;
    }
}

async fn run_round(bucket: &BucketClient, timeout: Duration) -> Result<bool, BucketError> {
    let environment = bucket.get_environment();
    let probe_id = environment.get_random_u64();
    let names: Vec<String> =
        (0..OBJECT_COUNT).map(|index| format!("checkpoints/probes/{probe_id:x}-{index}")).collect();
    let outcomes = join_all(names.iter().map(|name| {
        let create = |value| bucket.get_bucket().create(name, Bytes::from(vec![value; 1024]));
        join_all((0..CREATES_PER_OBJECT).map(|value| environment.timeout(timeout, create(value))))
    }))
    .await;
    // After a failure, 4 KiB remain.
    drop(environment.timeout(timeout, bucket.delete(&names)).await);
    let mut verdict = Err(BucketError::Transient("no PUT with If-None-Match: * succeeded".into()));
    for outcomes in outcomes {
        let (successes, failures): (Vec<_>, Vec<_>) =
            outcomes.into_iter().flatten().partition(Result::is_ok);
        if successes.len() > 1 {
            return Ok(false);
        }
        for error in failures.into_iter().filter_map(Result::err) {
            match error {
                BucketError::Conflict(_) if successes.is_empty() => {}
                BucketError::Conflict(_) => verdict = Ok(true),
                error => verdict = verdict.or(Err(error)),
            }
        }
    }
    verdict
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use logkv_runtime::testing::TestNetwork;
    use logkv_storage::MemoryBucket;
    use logkv_storage::testing::{Fault, TestBucket};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn throttled_round_is_repeated() {
        let environment = TestNetwork::new(1).create_host("bucket").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let bucket = Arc::new(TestBucket::new(environment.clone(), objects, false));
        let mut throttled = 0..OBJECT_COUNT * usize::from(CREATES_PER_OBJECT);
        bucket.set_faults(move |_| throttled.next().map(|_| Fault::SlowDown));
        assert_eq!(has_atomic_create(&BucketClient::new(environment, bucket)).await, Ok(true));
    }
}
