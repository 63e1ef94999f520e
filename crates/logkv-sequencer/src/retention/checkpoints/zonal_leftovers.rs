//! Deleting the segments that ended epochs have left in the zonal buckets.
//!
//! A holder deletes its segments once they are packed, so its last ones remain, and a delayed PUT may add one at any
//! time. An epoch whose slot 0 was sealed may have some too, and no state names its directory. So this lists each
//! whole bucket. Seals and fences stay, as in the standard bucket.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use logkv_log::fast_log::FastEpoch;
use logkv_log::format::SEAL;
use logkv_log::zonal::ZonalBucket;
use logkv_storage::{BucketError, Priority};

use super::late_uploads::{MIN_INTERVAL, get_pass_interval};
use crate::commit::ActiveLog;

/// Runs a pass at the start of the term, and then at growing intervals.
pub async fn delete_zonal_leftovers(log: Arc<ActiveLog>) {
    let (mut urls, mut interval) = (BTreeSet::new(), MIN_INTERVAL);
    loop {
        let enabled_urls = log.read_state(|view| {
            let control = &view.state.committed.control;
            let buckets = control.fast_epochs.values().flat_map(|epoch| &epoch.buckets);
            urls.extend(buckets.map(|bucket| bucket.url.clone()));
            Vec::from_iter(control.settings.fast_log.iter().flatten().cloned())
        });
        urls.extend(enabled_urls.iter().cloned());
        let outcomes = join_all(urls.iter().map(|url| delete_in_bucket(&log, url))).await;
        let failures = urls.iter().zip(outcomes).filter_map(|(url, outcome)| {
            let error = outcome.err()?;
            // An operator may remove a bucket that the settings no longer name.
            match enabled_urls.contains(url) {
                true => tracing::warn!(url, %error, "cannot delete the segments of ended epochs"),
                false => tracing::debug!(url, %error, "cannot clean up a former zonal bucket"),
            }
            Some(url.clone())
        });
        urls = failures.collect();
        log.process.environment.sleep(interval).await;
        interval = (2 * interval).min(get_pass_interval(&log)).max(MIN_INTERVAL);
    }
}

async fn delete_in_bucket(log: &ActiveLog, url: &str) -> Result<(), BucketError> {
    let (standard, store_id) = (&log.process.bucket, log.process.store_id);
    // Without the identity, this process may run on another tool's copy of the bucket's store.
    if ZonalBucket::find(standard, url, store_id).await?.is_none() {
        return Ok(());
    }
    let bucket = standard.open_zonal_bucket(url)?.with_priority(Priority::Background);
    let objects = bucket.list_page("", "", usize::MAX).await?.into_iter();
    let leftovers = objects.filter(|object| {
        object.size_bytes != SEAL.len() as u64
            && FastEpoch::parse_slot_name(&object.name)
                .is_some_and(|position| position.epoch < log.term.epoch)
    });
    let names = Vec::from_iter(leftovers.map(|object| object.name));
    if !names.is_empty() {
        // A store that was restored in place uses those epochs again.
        log.term.continuity.confirm_log().await;
        bucket.delete(&names).await?;
    }
    Ok(())
}
