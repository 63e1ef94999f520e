//! The operator's change of the fast log: the test of its buckets, and the wait for the switch.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use logkv_log::admin_event::Operator;
use logkv_log::format::{StoreDescriptor, find_create_defect};
use logkv_log::state::Checkpoint;
use logkv_log::wire::{Precondition, SettingsRequest};
use logkv_log::zonal::{ZonalBucket, ZonalUrls};
use logkv_protocol::{Error, RequestId, Result};
use logkv_storage::{BucketClient, BucketError, PROBE_PREFIX};

use crate::commit::ActiveLog;

/// A node waits 10 s for the answer, which includes the commit and the switch.
const TEST_TIMEOUT: Duration = Duration::from_secs(5);
/// For the lookup of an object in another bucket, whose failure must not use up [`TEST_TIMEOUT`].
const ALIAS_TIMEOUT: Duration = Duration::from_secs(1);
const LATENCY_SAMPLE_COUNT: usize = 8;
/// A standard bucket is slower. The fast log would gain nothing on it, and would often fall back.
const MAX_UPLOAD_LATENCY: Duration = Duration::from_millis(80);
/// A bucket may fail after its test. The setting then holds, and the status has the problem.
const ENABLE_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the buckets of the epoch of the last committed segment, if that is fast.
pub(crate) fn find_active_urls(committed: &Checkpoint) -> Option<ZonalUrls> {
    let epoch = committed.control.fast_epochs.get(&committed.head.end.epoch)?;
    Some(epoch.buckets.clone().map(|bucket| bucket.url))
}

/// Commits the setting, and returns once no epoch needs any other zonal bucket than `urls`.
pub(crate) async fn set_fast_log(
    log: &ActiveLog,
    operator: Option<Operator>,
    request_id: RequestId,
    urls: Option<ZonalUrls>,
    precondition: Precondition,
) -> Result<()> {
    let (standard, environment) = (&log.process.bucket, &log.process.environment);
    let urls = urls.map(|urls| resolve_urls(standard, urls)).transpose()?;
    let is_repeat = log.read_state(|view| {
        view.proposed_control.setting_versions.content_hashes.contains_key(&request_id)
    });
    if let Some(urls) = urls.as_ref().filter(|_| !is_repeat && precondition != Precondition::ABSENT)
    {
        let store_id = log.process.store_id;
        run_for_each_bucket(standard, urls, |url| test_bucket(standard, url, urls, store_id))
            .await?;
        run_for_each_bucket(standard, urls, |url| ZonalBucket::join(standard, url, store_id))
            .await?;
    }
    let request = SettingsRequest::SetFastLog(urls);
    log.commit_settings_request(operator, request_id, request, precondition).await?;
    let deadline = environment.get_instant() + ENABLE_TIMEOUT;
    while log.read_state(|view| {
        let active_urls = find_active_urls(&view.state.committed);
        active_urls != view.state.committed.control.settings.fast_log
            && (active_urls.is_some() || environment.get_instant() < deadline)
    }) {
        environment.sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn create_refusal(url: &str, error: BucketError) -> Error {
    let cause = match error {
        BucketError::Refused(cause) => cause,
        error => error.to_string(),
    };
    Error::invalid_argument(format!(
        "cannot use {url} for the fast log, so nothing has changed: {cause}"
    ))
}

/// Returns the URLs to record. Refuses a bucket that is named twice, even with another root, and the store's own.
fn resolve_urls(standard: &BucketClient, mut urls: ZonalUrls) -> Result<ZonalUrls> {
    let remove_root = |location: &str| split_root(location).0.to_owned();
    let mut owners =
        vec![(remove_root(&standard.get_bucket().get_location()), "the store".to_owned())];
    for url in &mut urls {
        let bucket = standard.get_bucket().open_zonal_bucket(url);
        let location = bucket.map_err(|error| create_refusal(url, error))?.get_location();
        // The buckets of tests have no location.
        let bucket_url = remove_root(if location.is_empty() { url } else { &location });
        if let Some((_, owner)) = owners.iter().find(|(other, _)| *other == bucket_url) {
            let cause = format!(
                "it is the bucket of {owner}; expected three buckets of its own, in three zones"
            );
            return Err(create_refusal(url, BucketError::Refused(cause)));
        }
        if let Some((_, owner)) = owners.iter().find(|(other, _)| {
            find_directory_zone(other)
                .is_some_and(|zone| Some(zone) == find_directory_zone(&bucket_url))
        }) {
            let cause = format!("it is in the zone of {owner}; expected three zones");
            return Err(create_refusal(url, BucketError::Refused(cause)));
        }
        owners.push((bucket_url, url.clone()));
        // A location of this kind names no endpoint, so it outlasts a change of the bucket's address.
        *url = if location.starts_with("s3://") { location } else { url.trim().to_owned() };
    }
    Ok(urls)
}

/// Splits a bucket's location before the `/` that starts its root.
fn split_root(location: &str) -> (&str, &str) {
    let separator_index = if location.starts_with("s3://") { 2 } else { 3 };
    let separator = location.match_indices('/').nth(separator_index);
    location.split_at(separator.map_or(location.len(), |(offset, _)| offset))
}

/// Returns the zone in the name of an S3 Express directory bucket, `BASE--ZONE--x-s3`.
fn find_directory_zone(bucket_url: &str) -> Option<&str> {
    Some(bucket_url.strip_suffix("--x-s3")?.rsplit_once("--")?.1)
}

async fn run_for_each_bucket<'a, T, F: Future<Output = Result<T, BucketError>>>(
    standard: &BucketClient,
    urls: &'a ZonalUrls,
    run: impl Fn(&'a str) -> F,
) -> Result<Vec<T>> {
    let steps =
        urls.iter().map(|url| (url, standard.get_environment().timeout(TEST_TIMEOUT, run(url))));
    let steps = Vec::from_iter(steps.map(|(url, step)| async move {
        let timeout = BucketError::Refused(format!(
            "its requests have not succeeded within {TEST_TIMEOUT:?}"
        ));
        step.await.unwrap_or(Err(timeout)).map_err(|error| create_refusal(url, error))
    }));
    try_join_all(steps).await
}

/// Fails unless the bucket at `url`, one of `urls`, can hold the store's segments.
async fn test_bucket(
    standard: &BucketClient,
    url: &str,
    urls: &ZonalUrls,
    store_id: u128,
) -> Result<(), BucketError> {
    let refuse = |cause: &str| Err(BucketError::Refused(cause.into()));
    let bucket = standard.open_zonal_bucket(url)?;
    ZonalBucket::find(standard, url, store_id).await?;
    if bucket.has_object(StoreDescriptor::OBJECT_NAME).await? {
        return refuse("its root holds a store");
    }
    // The deletions need listings.
    bucket.list_page(PROBE_PREFIX, "", 1).await?;
    if let Some(defect) = find_create_defect(&bucket).await? {
        return refuse(&defect);
    }
    let environment = standard.get_environment();
    let prefix = format!("{PROBE_PREFIX}{:x}", environment.get_random_u64());
    let names = Vec::from_iter((0..LATENCY_SAMPLE_COUNT).map(|index| format!("{prefix}-{index}")));
    let outcome = test_uploads(standard, url, urls, &names).await;
    bucket.delete(&names).await?;
    outcome?;
    if bucket.get_bucket().is_versioned() {
        return refuse("it keeps versions, so deleted segments would remain in it");
    }
    Ok(())
}

/// Creates some of `names` at `url`. Fails if each upload is slow, or if another of `urls` then has the object.
async fn test_uploads(
    standard: &BucketClient,
    url: &str,
    urls: &ZonalUrls,
    names: &[String],
) -> Result<(), BucketError> {
    let (bucket, environment) = (standard.open_zonal_bucket(url)?, standard.get_environment());
    let mut min_latency = Duration::MAX;
    for name in names {
        let start = environment.get_instant();
        bucket.create(name, Bytes::from_static(b"probe")).await?;
        min_latency = min_latency.min(environment.get_instant() - start);
        if min_latency <= MAX_UPLOAD_LATENCY {
            break;
        }
    }
    if min_latency > MAX_UPLOAD_LATENCY {
        return Err(BucketError::Refused(format!(
            "the fastest of {} uploads took {} ms; expected at most {MAX_UPLOAD_LATENCY:?}",
            names.len(),
            min_latency.as_millis()
        )));
    }
    let location = bucket.get_bucket().get_location();
    for other_url in urls.iter().filter(|other_url| *other_url != url) {
        let other_location = standard.open_zonal_bucket(other_url)?.get_bucket().get_location();
        let alias = match split_root(&other_location).0 {
            "" => other_url.clone(),
            other_bucket_url => format!("{other_bucket_url}{}", split_root(&location).1),
        };
        // The other bucket's own test reports its failure.
        let other_bucket = standard.open_zonal_bucket(&alias)?;
        let lookup = environment.timeout(ALIAS_TIMEOUT, other_bucket.has_object(&names[0]));
        if let Ok(Ok(true)) = lookup.await {
            return Err(BucketError::Refused(format!("it is another address of {other_url}")));
        }
    }
    Ok(())
}
