//! The test of the bucket's create-if-absent, on which fencing depends, and of its listings, on which
//! recovery depends. Its uploads also make the S3 client test the server's checksums.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use logkv_runtime::{Backoff, TimeoutError};
use logkv_storage::{BucketClient, BucketError, NAME_WRITE_INTERVAL, PROBE_PREFIX};

/// In order. As with a checkpoint and its terminator, one name is a prefix of the next.
const NAME_SUFFIXES: [&str; 4] = ["0", "0.end", "1", "1.end"];
const CREATES_PER_OBJECT: u8 = 6;
const MAX_ROUNDS: usize = 8;
/// It grows by this much with each round.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

const IGNORED_CONDITION_MESSAGE: &str = "several PUTs with If-None-Match: * created the same \
    object; expected at most 1. On this bucket two sequencers can overwrite each other's segments";

type CreateAttempt = Result<Result<(), BucketError>, TimeoutError>;

/// Describes why the bucket cannot hold a store, if it cannot.
pub async fn find_bucket_defect(bucket: &BucketClient) -> Result<Option<String>, BucketError> {
    run_rounds(bucket, true).await
}

/// Like [`find_bucket_defect`], for a zonal bucket, whose listings nothing depends on.
pub async fn find_create_defect(bucket: &BucketClient) -> Result<Option<String>, BucketError> {
    run_rounds(bucket, false).await
}

async fn run_rounds(
    bucket: &BucketClient,
    needs_listings: bool,
) -> Result<Option<String>, BucketError> {
    let mut backoff = Backoff::new(Duration::from_millis(50), ROUND_TIMEOUT);
    let mut round_count = 0;
    loop {
        round_count += 1;
        match run_round(bucket, ROUND_TIMEOUT * round_count as u32, needs_listings).await {
            Err(BucketError::Transient(_) | BucketError::SlowDown(_))
                if round_count < MAX_ROUNDS => {}
            outcome => return outcome,
        }
        backoff.wait_for_delay(bucket.get_environment()).await;
    }
}

async fn run_round(
    bucket: &BucketClient,
    timeout: Duration,
    needs_listings: bool,
) -> Result<Option<String>, BucketError> {
    let environment = bucket.get_environment();
    let prefix = format!("{PROBE_PREFIX}{:x}-", environment.get_random_u64());
    let names = NAME_SUFFIXES.map(|suffix| format!("{prefix}{suffix}"));
    // Both clients upload, so that neither has to test the checksums during a failover.
    let clients = [bucket.get_bucket(), bucket.get_probe_bucket()];
    let outcomes = join_all(names.iter().map(|name| {
        let create = move |value: u8| {
            let payload = Bytes::from(vec![value; 1024]);
            environment.timeout(timeout, clients[usize::from(value % 2)].create(name, payload))
        };
        join_all((0..CREATES_PER_OBJECT).map(move |value| async move {
            match create(value).await {
                Ok(Err(BucketError::SlowDown(_))) => {
                    environment.sleep(NAME_WRITE_INTERVAL).await;
                    create(value).await
                }
                outcome => outcome,
            }
        }))
    }))
    .await;
    let created_names = names
        .iter()
        .zip(&outcomes)
        .filter(|(_, outcomes)| outcomes.iter().flatten().any(Result::is_ok));
    let created_names: Vec<&str> = created_names.map(|(name, _)| &**name).collect();
    let defect = match has_atomic_create(outcomes) {
        Ok(true) if !needs_listings => Ok(None),
        Ok(true) => find_listing_defect(bucket, &prefix, &created_names).await,
        outcome => outcome.map(|_| Some(IGNORED_CONDITION_MESSAGE.into())),
    };
    let bucket = bucket.clone();
    // After a failure, 4 KiB remain.
    let deletion =
        async move { drop(bucket.get_environment().timeout(timeout, bucket.delete(&names)).await) };
    match defect {
        // The process continues, so its start need not wait.
        Ok(None) => environment.spawn(deletion),
        _ => deletion.await,
    }
    defect
}

/// Lists all of `prefix`, its first object, and the one after each of `created_names`. Other objects may
/// appear meanwhile, from uploads that timed out.
async fn find_listing_defect(
    bucket: &BucketClient,
    prefix: &str,
    created_names: &[&str],
) -> Result<Option<String>, BucketError> {
    let mut requests = vec![("", NAME_SUFFIXES.len()), ("", 1)];
    requests.extend(created_names.iter().map(|name| (*name, 1)));
    let listings: Vec<_> = requests
        .iter()
        .map(|(start_after, limit)| bucket.list_page(prefix, start_after, *limit))
        .collect();
    for ((start_after, limit), page) in requests.iter().zip(try_join_all(listings).await?) {
        let actual: Vec<&str> = page.iter().map(|object| &*object.name).collect();
        let known_names: BTreeSet<&str> = actual.iter().chain(created_names).copied().collect();
        let expected: Vec<&str> =
            known_names.into_iter().filter(|name| name > start_after).take(*limit).collect();
        if actual != expected {
            return Ok(Some(format!(
                "the listing of {prefix} with start-after={start_after:?} and max-keys={limit} is incomplete or \
                 not sorted: it has {actual:?}; expected {expected:?}. On this bucket a sequencer cannot \
                 reliably find the end of the log"
            )));
        }
    }
    Ok(None)
}

/// Returns whether at most one of the concurrent creates of each name has succeeded.
fn has_atomic_create(outcomes: Vec<Vec<CreateAttempt>>) -> Result<bool, BucketError> {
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
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use logkv_runtime::testing::TestNetwork;
    use logkv_storage::MemoryBucket;
    use logkv_storage::testing::{Fault, ListingDefect, TestBucket};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_listing_defect_is_found_and_no_object_remains() {
        for defect in ListingDefect::LOSSLESS.into_iter().chain([ListingDefect::RequiredStart]) {
            let environment = TestNetwork::new(1).create_host("bucket").get_environment();
            let objects = Arc::new(MemoryBucket::new(environment.clone()));
            let bucket = Arc::new(TestBucket::new(environment.clone(), objects, true));
            bucket.set_listing_defect(defect);
            let client = BucketClient::new(environment, bucket);
            let message = find_bucket_defect(&client).await.unwrap().unwrap_or_default();
            assert!(message.contains("not sorted"), "{defect:?}: {message}");
            assert_eq!(client.list_page("", "", 1).await, Ok(Vec::new()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn throttled_round_is_repeated() {
        let environment = TestNetwork::new(1).create_host("bucket").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let bucket = Arc::new(TestBucket::new(environment.clone(), objects, false));
        let mut throttled = 0..2 * NAME_SUFFIXES.len() * usize::from(CREATES_PER_OBJECT);
        bucket.set_faults(move |_| throttled.next().map(|_| Fault::SlowDown));
        assert_eq!(find_bucket_defect(&BucketClient::new(environment, bucket)).await, Ok(None));
    }

    #[tokio::test(start_paused = true)]
    async fn bucket_that_allows_one_write_a_second_for_each_name_is_accepted() {
        let environment = TestNetwork::new(1).create_host("bucket").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let bucket = Arc::new(TestBucket::new(environment.clone(), objects, true));
        let (clock, mut next_writes) = (environment.clone(), BTreeMap::new());
        bucket.set_faults(move |request| {
            let now = clock.get_instant();
            let next_write =
                next_writes.entry((request.method, request.name.clone())).or_insert(now);
            if request.method == "PUT" && now < *next_write {
                return Some(Fault::SlowDown);
            }
            *next_write = now + Duration::from_secs(1);
            None
        });
        assert_eq!(find_bucket_defect(&BucketClient::new(environment, bucket)).await, Ok(None));
    }
}
