//! Which log an epoch uses, and when the holder starts another epoch to change that.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use logkv_log::fast_log::FastEpoch;
use logkv_log::state::ControlState;
use logkv_log::zonal::{ZonalBucket, ZonalUrls};
use logkv_runtime::{Instant, Problem};
use logkv_storage::BucketError;
use tokio::sync::watch;

use super::holder::{FastLog, QUORUM_TIMEOUT};
use crate::process::Process;

/// Only its first create stores anything.
const WRITE_CHECK_NAME: &str = "write-check";
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Allows for new connections and sessions.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the start of an epoch waits for two buckets, and then for the third.
const SELECTION_TIMEOUT: Duration = Duration::from_millis(500);
const THIRD_BUCKET_TIMEOUT: Duration = Duration::from_millis(20);
/// The time for which two buckets must pass the probes before the return from a fallback. It doubles with each
/// fallback that follows within [`FALLBACK_MEMORY`], since every switch delays the writes.
const MIN_RETURN_DELAY: Duration = Duration::from_secs(4);
const MAX_RETURN_DELAY: Duration = Duration::from_secs(60);
const FALLBACK_MEMORY: Duration = Duration::from_secs(120);

/// Why the holder starts another epoch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ModeSwitch {
    /// The next epoch is standard, since segments get no quorum.
    Fallback,
    /// The next epoch selects its mode, since the setting or a bucket has changed.
    Selection,
}

/// What a process has learned of the zonal buckets, in any term.
#[derive(Default)]
pub struct ZonalHistory {
    /// The last identity's ID, by URL.
    identity_ids: BTreeMap<String, u128>,
    /// The last fallback, and the delay of the return from it.
    fallback: Option<(Instant, Duration)>,
}

impl ZonalHistory {
    fn record_fallback(&mut self, now: Instant) {
        let recent =
            self.fallback.filter(|(instant, delay)| now - *instant < *delay + FALLBACK_MEMORY);
        let delay = recent.map_or(MIN_RETURN_DELAY, |(_, delay)| MAX_RETURN_DELAY.min(delay * 2));
        self.fallback = Some((now, delay));
    }

    fn get_return_delay(&self) -> Duration {
        self.fallback.map_or(MIN_RETURN_DELAY, |(_, delay)| delay)
    }
}

/// Returns the bucket at `url`, if it accepts a create soon enough for a quorum. An emptied one gets a new identity.
async fn probe_bucket(process: &Process, url: &str) -> Result<ZonalBucket, BucketError> {
    let (environment, bucket) = (&process.environment, &process.bucket);
    let create_error = |error| BucketError::Transient(format!("{error}"));
    let join = environment.timeout(PROBE_TIMEOUT, ZonalBucket::join(bucket, url, process.store_id));
    let zone = join.await.map_err(create_error)??;
    process.zonal_history.lock().identity_ids.insert(url.into(), zone.identity_id);
    let client = bucket.open_zonal_bucket(url)?;
    let check = client.try_create(WRITE_CHECK_NAME, Bytes::new());
    environment.timeout(QUORUM_TIMEOUT / 2, check).await.map_err(create_error)??;
    Ok(zone)
}

/// Returns the buckets of the epoch that continues `control`, if that enables the fast log and two of them answer.
pub async fn select_mode(process: &Process, control: &ControlState) -> Option<FastEpoch> {
    // The epoch that opens a copy clears the setting.
    let urls = control.settings.fast_log.as_ref().filter(|_| control.copy_id.is_none())?;
    let environment = &process.environment;
    let mut probes = FuturesUnordered::from_iter(urls.iter().map(|url| probe_bucket(process, url)));
    let (mut deadline, mut usable_count) = (environment.get_instant() + SELECTION_TIMEOUT, 0);
    while let Ok(Some(outcome)) = environment.timeout_at(deadline, probes.next()).await {
        usable_count += usize::from(outcome.is_ok());
        if usable_count == 2 {
            deadline = deadline.min(environment.get_instant() + THIRD_BUCKET_TIMEOUT);
        }
    }
    let history = process.zonal_history.lock();
    // A bucket that still has an identity from any earlier time has not been emptied since.
    let describe_bucket = |url: &String| {
        let mut earlier = control.fast_epochs.values().rev().flat_map(|epoch| &epoch.buckets);
        let earlier_id = earlier.find(|zone| zone.url == *url).map(|zone| zone.identity_id);
        let identity_id = history.identity_ids.get(url).copied().or(earlier_id).unwrap_or(0);
        ZonalBucket { url: url.clone(), identity_id }
    };
    let buckets = urls.each_ref().map(describe_bucket);
    (usable_count >= 2).then(|| FastEpoch { buckets, directory_id: environment.get_random_u128() })
}

/// Returns once the epoch with `fast_log` should end. `settings` has the committed setting.
pub async fn wait_for_mode_switch(
    process: &Process,
    fast_log: Option<&FastLog>,
    mut settings: watch::Receiver<Option<ZonalUrls>>,
) -> ModeSwitch {
    let problem = process.environment.create_problem("fast_log");
    let Some(log) = fast_log else {
        let mut delay = process.zonal_history.lock().get_return_delay();
        loop {
            let urls = settings.borrow_and_update().clone();
            let recovery = async {
                match &urls {
                    Some(urls) => wait_for_usable_buckets(process, urls, delay, &problem).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                biased;
                _ = settings.changed() => problem.clear_message(),
                () = recovery => return ModeSwitch::Selection,
            }
            delay = Duration::ZERO;
        }
    };
    let urls = log.fast_epoch.buckets.clone().map(|zone| zone.url);
    let wait_for_other_setting =
        async { drop(settings.wait_for(|setting| setting.as_ref() != Some(&urls)).await) };
    let switch = tokio::select! {
        biased;
        () = log.wait_for_lost_quorum() => ModeSwitch::Fallback,
        () = wait_for_other_setting => ModeSwitch::Selection,
        switch = wait_for_changed_buckets(log, &urls, &problem) => switch,
    };
    if switch == ModeSwitch::Fallback {
        process.zonal_history.lock().record_fallback(process.environment.get_instant());
    }
    switch
}

/// Returns the buckets that pass a probe, and the failures of the others.
async fn probe_buckets(process: &Process, urls: &ZonalUrls) -> (Vec<ZonalBucket>, String) {
    let (mut zones, mut failures) = (Vec::new(), Vec::new());
    for (url, outcome) in
        urls.iter().zip(join_all(urls.iter().map(|url| probe_bucket(process, url))).await)
    {
        match outcome {
            Ok(zone) => zones.push(zone),
            Err(error) => failures.push(format!("; {url}: {error}")),
        }
    }
    (zones, failures.concat())
}

/// Returns once two buckets have passed every probe for `delay`.
async fn wait_for_usable_buckets(
    process: &Process,
    urls: &ZonalUrls,
    delay: Duration,
    problem: &Problem,
) {
    let environment = &process.environment;
    let (mut due_instant, mut failures) = (environment.get_instant() + delay, String::new());
    loop {
        if environment.get_instant() < due_instant {
            problem.set_message(format_args!(
                "writes use the standard log until two zonal buckets have answered in time for {delay:?}{failures}"
            ));
        }
        let zones;
        (zones, failures) = probe_buckets(process, urls).await;
        if zones.len() < 2 {
            due_instant = environment.get_instant() + PROBE_INTERVAL + delay.max(PROBE_INTERVAL);
        } else if environment.get_instant() >= due_instant {
            return;
        }
        environment.sleep(PROBE_INTERVAL).await;
    }
}

/// Returns once a new epoch could use a bucket that has another identity than this one names, or two buckets fail
/// while the log is idle. The loss of the holder would then stop the store.
async fn wait_for_changed_buckets(
    log: &FastLog,
    urls: &ZonalUrls,
    problem: &Problem,
) -> ModeSwitch {
    let mut previous = (urls.len(), log.get_durable_end());
    loop {
        let (zones, failures) = probe_buckets(&log.process, urls).await;
        if zones.len() >= 2 && zones.iter().any(|zone| !log.fast_epoch.buckets.contains(zone)) {
            return ModeSwitch::Selection;
        }
        let (previous_count, previous_end) =
            std::mem::replace(&mut previous, (zones.len(), log.get_durable_end()));
        // One slow response is no failure.
        let usable_count = zones.len().max(previous_count);
        if usable_count < 2 && previous_end == log.get_durable_end() {
            return ModeSwitch::Fallback;
        } else if usable_count < urls.len() {
            problem.set_message(format_args!(
                "writes use the standard log as soon as two zonal buckets fail{failures}"
            ));
        } else {
            problem.clear_message();
        }
        log.process.environment.sleep(PROBE_INTERVAL).await;
    }
}
