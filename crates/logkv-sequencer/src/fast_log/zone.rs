//! The requests to one zonal bucket: the uploads, the checks of its votes, and the deletion of released segments.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{AbortHandle, Aborted, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use logkv_log::format::{Position, SEAL};
use logkv_log::zonal::ZonalClient;
use logkv_runtime::Backoff;
use logkv_storage::{BucketError, CreateOutcome, Priority};

use super::holder::{FastLog, QUORUM_TIMEOUT, SharedSegment};
use super::zone_checks::{ZoneCheck, ZoneChecks};

/// The delays before a bucket that has failed gets segments again.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(2));
/// A bucket that has voted for this long gets the shortest delay after its next failure.
const BACKOFF_RESET_INTERVAL: Duration = Duration::from_secs(5);
const DELETION_INTERVAL: Duration = Duration::from_secs(1);
/// Without a release, this finds the uploads that have taken effect after their deletion.
const IDLE_DELETION_INTERVAL: Duration = Duration::from_secs(10);
const LISTING_LIMIT: usize = 1000;

pub(super) struct Zone {
    pub log: Arc<FastLog>,
    pub index: usize,
    pub client: ZonalClient,
}

impl Zone {
    /// Sends the segments for as long as the bucket answers. After a failure it starts again at the unreleased ones.
    pub async fn run_uploads(&self) {
        let (environment, mut backoff) = (&self.log.process.environment, RETRY_BACKOFF);
        loop {
            let start = environment.get_instant();
            let error = self.collect_votes().await;
            tracing::info!(self.client.bucket.url, %error, "a zonal bucket has stopped voting");
            if environment.get_instant() - start > BACKOFF_RESET_INTERVAL {
                backoff.reset();
            }
            loop {
                backoff.wait_for_delay(environment).await;
                if let Ok(Ok(_)) = environment.timeout(QUORUM_TIMEOUT, self.client.confirm()).await
                {
                    break;
                }
            }
        }
    }

    async fn collect_votes(&self) -> BucketError {
        let (log, environment) = (&self.log, &self.log.process.environment);
        let (mut segments, mut progress) = (log.segments.subscribe(), log.progress.subscribe());
        let mut zone = ZoneChecks::new(segments.borrow().released_end);
        let (mut uploads, mut checks) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut upload_handles = BTreeMap::<Position, AbortHandle>::new();
        loop {
            let now = environment.get_instant();
            let unanimous_end = progress.borrow_and_update().unanimous_end;
            {
                let segments = segments.borrow_and_update();
                let end = segments.released_end.max(log.term.epoch.get_position(unanimous_end));
                let unfinished_start = zone.release_segments(end);
                if let Some(age) =
                    unfinished_start.map(|start| now - start).filter(|age| *age > QUORUM_TIMEOUT)
                {
                    return BucketError::Transient(format!(
                        "an upload has not finished in {age:?}"
                    ));
                }
                let unreleased = upload_handles.split_off(&end);
                std::mem::replace(&mut upload_handles, unreleased)
                    .values()
                    .for_each(AbortHandle::abort);
                for segment in segments.iterate_from(zone.get_next_position()) {
                    let position = zone.get_next_position();
                    zone.start_upload(now);
                    let (upload, handle) =
                        abortable(self.upload_segment(position, segment.segment.clone()));
                    upload_handles.insert(position, handle);
                    uploads.push(upload.map(move |outcome| (position, outcome)));
                }
            }
            if let Some(end) = zone.take_votes() {
                log.update_votes(|votes| votes.record_votes(self.index, end));
            }
            for check in zone.start_checks(now, log.get_durable_end()) {
                checks.push(self.run_check(check).map(move |outcome| (check, now, outcome)));
            }
            tokio::select! {
                biased;
                Some((position, outcome)) = uploads.next() => match outcome {
                    Ok(Ok(is_repeated)) => zone.finish_upload(position, environment.get_instant(), is_repeated),
                    Ok(Err(error)) => return error,
                    Err(Aborted) => {}
                },
                Some((check, start, outcome)) = checks.next() => match (check, outcome) {
                    (ZoneCheck::Identity { end }, Ok(true)) => {
                        log.update_votes(|votes| votes.record_confirmation(self.index, end))
                    }
                    // An emptied bucket still gives a segment its third vote.
                    (ZoneCheck::Identity { .. }, Ok(false)) => {}
                    (_, Ok(true)) => zone.record_success(check, start),
                    (ZoneCheck::Fence, Ok(false)) => return self.end_term(),
                    (ZoneCheck::Segment { position, .. }, Ok(false)) => if zone.is_required(position) {
                        return BucketError::NotFound(log.fast_epoch.get_slot_name(position));
                    },
                    (_, Err(error)) => return error,
                },
                _ = segments.changed() => {}
                _ = progress.changed() => {}
            }
        }
    }

    fn end_term(&self) -> BucketError {
        let cause = "a successor has sealed the epoch";
        self.log.term.end_with(cause);
        BucketError::Refused(cause.into())
    }

    /// Returns whether the upload had several attempts.
    async fn upload_segment(
        &self,
        position: Position,
        segment: SharedSegment,
    ) -> Result<bool, BucketError> {
        let (name, put_count) =
            (self.log.fast_epoch.get_slot_name(position), Arc::<AtomicUsize>::default());
        let bucket =
            self.client.client.with_eager_hedging(self.log.process.config.is_hedging_eager);
        match bucket.with_put_count(put_count.clone()).create(&name, segment.await.bytes).await? {
            CreateOutcome::Created => Ok(put_count.load(Relaxed) > 1),
            CreateOutcome::Occupied(bytes) if bytes == SEAL => Err(self.end_term()),
            CreateOutcome::Occupied(_) => Err(BucketError::corrupt(&name, "it holds other bytes")),
        }
    }

    /// Returns whether the bucket is as `check` expects.
    async fn run_check(&self, check: ZoneCheck) -> Result<bool, BucketError> {
        let (bucket, fast_epoch) = (&self.client.client, &self.log.fast_epoch);
        match check {
            ZoneCheck::Fence => {
                Ok(!bucket.has_object(&fast_epoch.get_fence_name(self.log.term.epoch)).await?)
            }
            ZoneCheck::Segment { position, .. } => {
                match bucket.head(&fast_epoch.get_slot_name(position)).await {
                    Err(BucketError::NotFound(_)) => Ok(false),
                    outcome => Ok(outcome?.size_bytes != SEAL.len() as u64),
                }
            }
            ZoneCheck::Identity { .. } => self.client.confirm().await,
        }
    }

    /// Deletes the released segments. Only the names come from a listing, so no guarantee depends on that.
    pub async fn run_deletions(&self) {
        let (environment, mut segments) =
            (&self.log.process.environment, self.log.segments.subscribe());
        let mut deleted_end = self.log.term.epoch.get_position(1);
        loop {
            let release =
                async { drop(segments.wait_for(|sent| sent.released_end > deleted_end).await) };
            environment.timeout(IDLE_DELETION_INTERVAL, release).await.ok();
            let end = segments.borrow().released_end;
            match self.delete_segments(end).await {
                Ok(()) => deleted_end = end,
                Err(error) => {
                    tracing::info!(self.client.bucket.url, %error, "cannot delete released segments")
                }
            }
            environment.sleep(DELETION_INTERVAL).await;
        }
    }

    async fn delete_segments(&self, end: Position) -> Result<(), BucketError> {
        let (bucket, fast_epoch) =
            (self.client.client.with_priority(Priority::Background), &self.log.fast_epoch);
        let (directory, end_name) =
            (fast_epoch.get_directory(end.epoch), fast_epoch.get_slot_name(end));
        loop {
            let objects = bucket.list_page(&directory, "", LISTING_LIMIT).await?;
            let is_complete = objects.len() < LISTING_LIMIT;
            // The fence sorts after every slot.
            let names = Vec::from_iter(
                objects.into_iter().map(|object| object.name).filter(|name| *name < end_name),
            );
            bucket.delete(&names).await?;
            if is_complete || names.is_empty() {
                return Ok(());
            }
        }
    }
}
