//! Proof that the bucket still holds the log that this epoch extends.
//!
//! A create succeeds even if the bucket was replaced by an older copy, and the segment then follows a gap. So a
//! segment commits only after every earlier one of the [`LogEnd`] was found by a check that started no earlier
//! than its upload. No write that starts after a loss is therefore acknowledged (journal/log-checks.md).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logkv_log::format::{Position, SEAL};
use logkv_log::reader::LOST_OBJECT_CAUSE;
use logkv_runtime::{Environment, Instant};
use logkv_storage::{BucketClient, BucketError, CreateOutcome, ObjectInfo, allow_absence};
use tokio::sync::{Notify, oneshot, watch};

use super::check_schedule::{CheckRequest, CheckSchedule};
use super::handoff::Handoff;
use super::log_end::LogEnd;
use super::seal_checks::SealChecks;
use crate::process::Process;

const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
struct State {
    log_end: LogEnd,
    schedule: CheckSchedule,
    /// One for each stored upload of `log_end`.
    confirmations: BTreeMap<Position, oneshot::Sender<()>>,
    /// The packs and the end records, by the position of their last segment, which stands for them in `log_end`.
    pack_names: BTreeMap<Position, String>,
}

impl State {
    fn record_name(&mut self, position: Position, name: String) {
        if name != position.get_object_name() {
            self.pack_names.insert(position, name);
        }
    }

    fn confirm_uploads(&mut self) {
        while let Some(position) = self.log_end.take_confirmed_upload() {
            let confirmation = self.confirmations.remove(&position);
            // It fails only when the term has ended.
            _ = confirmation.expect("a stored upload has a confirmation").send(());
        }
    }
}

/// A segment that the bucket has accepted, and that must not commit yet.
pub struct StoredSegment {
    confirmation: oneshot::Receiver<()>,
    /// The earliest start of a probe that counts.
    probe_instant: Instant,
}

impl StoredSegment {
    /// Waits until the bucket is known to have held the earlier segments, and no seal, after the upload's start.
    pub async fn wait_until_confirmed(self, seal_checks: &SealChecks, handoff: &Handoff) {
        self.confirmation.await.expect("the checks outlive their uploads");
        seal_checks.wait_until_unsealed(self.probe_instant, handoff).await
    }
}

/// One request, and what was known at its start.
struct Check {
    request: CheckRequest,
    /// Whether it is a HEAD for a segment whose upload has not ended.
    is_in_flight: bool,
    /// The object of a HEAD, if that is not the segment's own.
    pack_name: Option<String>,
    start: Instant,
    head: Option<Position>,
    superseded_instant: Instant,
}

pub struct ContinuityChecks {
    environment: Environment,
    state: watch::Sender<State>,
    /// Wakes [`Self::run_checks`].
    demand: Notify,
}

impl ContinuityChecks {
    pub fn new(environment: &Environment) -> Self {
        Self { environment: environment.clone(), state: <_>::default(), demand: Notify::new() }
    }

    /// Sets the objects of the earlier epochs that need checks.
    pub fn inherit_objects(&self, objects: BTreeMap<Position, String>) {
        let now = self.environment.get_instant();
        self.add_demand(|state| {
            state.log_end.inherit_segments(objects.keys().copied().collect(), now);
            objects.into_iter().for_each(|(position, name)| state.record_name(position, name));
        });
    }

    /// Follows [`Self::inherit_objects`]. Nothing is confirmed before this call.
    pub fn start_confirming(&self) {
        self.record_progress(|state| state.log_end.is_complete = true);
    }

    /// Uploads `name`, which is the segment at `position` or a pack that ends with it. Fails with the other bytes
    /// that the object holds.
    pub async fn upload_object(
        &self,
        bucket: BucketClient,
        (position, name): (Position, String),
        bytes: Bytes,
        seal_checks: &SealChecks,
    ) -> Result<StoredSegment, Bytes> {
        let start = self.environment.get_instant();
        // The probe runs on another thread, and counts only if it starts no earlier than `start`.
        seal_checks.request_probe();
        self.add_demand(|state| {
            state.log_end.start_upload(position, start);
            state.record_name(position, name.clone());
        });
        let put_count = Arc::<AtomicUsize>::default();
        let bucket = bucket.with_put_count(put_count.clone());
        let outcome = bucket.create_until_resolved(&name, bytes).await;
        if let CreateOutcome::Occupied(bytes) = outcome {
            return Err(bytes);
        }
        let (end, is_repeated) = (self.environment.get_instant(), put_count.load(Relaxed) > 1);
        let (sender, confirmation) = oneshot::channel();
        let probe_instant = self.add_demand(|state| {
            state.schedule.record_upload_end(start, end);
            state.confirmations.insert(position, sender);
            let instant = state.log_end.finish_upload(position, end, is_repeated);
            state.confirm_uploads();
            instant
        });
        Ok(StoredSegment { confirmation, probe_instant })
    }

    /// Waits until checks that start after this call have found the durable log.
    pub async fn confirm_log(&self) {
        let (last, now) = (self.get_last_durable_position(), self.environment.get_instant());
        self.add_demand(|state| state.log_end.require_segments(last, now));
        self.wait_for_state(|state| state.log_end.is_confirmed(last, now)).await
    }

    /// Like [`Self::confirm_log`], but it causes no request, and so may wait for the checks of an idle log.
    pub async fn wait_for_next_check(&self) {
        let (last, now) = (self.get_last_durable_position(), self.environment.get_instant());
        self.wait_for_state(|state| state.log_end.is_confirmed(last, now)).await
    }

    fn get_last_durable_position(&self) -> Position {
        self.state.borrow().log_end.get_last_durable_position()
    }

    /// Applies `update`, which may make a check due.
    fn add_demand<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let output = self.update_state(update);
        self.demand.notify_one();
        output
    }

    /// Wakes no waiter.
    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut output = None;
        self.state.send_if_modified(|state| {
            output = Some(update(state));
            false
        });
        output.expect("send_if_modified calls its argument")
    }

    /// Applies `update`, which may confirm uploads or the log.
    fn record_progress(&self, update: impl FnOnce(&mut State)) {
        self.state.send_modify(|state| {
            update(state);
            state.confirm_uploads();
        });
    }

    async fn wait_for_state(&self, is_confirmed: impl FnMut(&State) -> bool) {
        let outcome = self.state.subscribe().wait_for(is_confirmed).await.map(drop);
        outcome.expect("self holds the sender")
    }

    /// Runs the checks until the bucket has lost a segment. `get_end` returns the end of the committed log that the
    /// standard bucket holds.
    pub async fn run_checks(
        &self,
        process: &Process,
        get_end: impl Fn() -> Position,
    ) -> BucketError {
        let environment = &self.environment;
        let mut checks = FuturesUnordered::new();
        loop {
            let (head, start) = (get_end().get_previous(), environment.get_instant());
            let (new_checks, next_instant) = self.update_state(|State { log_end, schedule, pack_names, .. }| {
                pack_names.retain(|position, _| Some(*position) >= head || log_end.segments.contains_key(position));
                let uses_heads = process.bucket.get_bucket().is_striped() || !pack_names.is_empty();
                let (requests, next_instant) = schedule.start_requests(log_end, head, uses_heads, start);
                let create_check = |request| Check {
                    pack_name: match &request {
                        CheckRequest::Head(position) => pack_names.get(position).cloned(),
                        CheckRequest::Listing(_) => None,
                    },
                    is_in_flight: matches!(&request, CheckRequest::Head(position) if log_end.is_in_flight(*position)),
                    request,
                    start,
                    head,
                    superseded_instant: log_end.superseded_instant,
                };
                (Vec::from_iter(requests.into_iter().map(create_check)), next_instant)
            });
            if head.is_none() {
                self.record_progress(|state| state.log_end.head_found_instant = start);
            }
            checks.extend(new_checks.into_iter().map(|check| async move {
                let outcome =
                    environment.timeout(CHECK_TIMEOUT, find_segments(process, &check)).await;
                (check, outcome)
            }));
            tokio::select! {
                biased;
                Some((check, outcome)) = checks.next() => match outcome {
                    Ok(Err(error @ BucketError::Corrupt { .. })) => return error,
                    Ok(Ok(positions)) => self.record_outcome(&check, &positions),
                    Ok(Err(_)) | Err(_) => self.record_outcome(&check, &[]),
                },
                () = self.demand.notified() => {}
                () = environment.sleep_until(next_instant) => {}
            }
        }
    }

    /// Records that `check` has found the segments at `positions`.
    fn record_outcome(&self, check: &Check, positions: &[Position]) {
        let now = self.environment.get_instant();
        self.record_progress(|State { log_end, schedule, .. }| {
            for position in positions {
                log_end.record_presence(*position, check.start, check.superseded_instant);
            }
            if check.head.is_some_and(|head| positions.contains(&head)) {
                log_end.head_found_instant = log_end.head_found_instant.max(check.start);
            }
            schedule.finish_request(log_end, &check.request, (check.start, now), positions);
        });
    }
}

/// Returns the segments that `check` finds. A listing proves no loss: a segment that it omits may have expired,
/// or be hidden by the server, and the schedule then falls back to HEADs.
async fn find_segments(process: &Process, check: &Check) -> Result<Vec<Position>, BucketError> {
    let bucket = process.bucket.get_bucket();
    let is_segment = |object: &ObjectInfo| object.size_bytes != SEAL.len() as u64;
    match &check.request {
        CheckRequest::Head(position) => {
            let name = check.pack_name.clone().unwrap_or_else(|| position.get_object_name());
            let object = allow_absence(bucket.head(&name).await)?;
            if !object.as_ref().is_some_and(is_segment) {
                if check.is_in_flight {
                    return Ok(Vec::new());
                }
                // The segment may have expired during a pause, and the 404 of a HEAD may be a proxy's.
                match check.pack_name {
                    Some(_) => require_pack(process, &name, *position).await?,
                    None => process.reader.require_segment(*position).await?,
                }
            }
            Ok(vec![*position])
        }
        CheckRequest::Listing(range) => {
            let (first, last) = (*range.start(), *range.end());
            // From there on, a versioned bucket has no delete markers to scan.
            let start_after =
                first.get_previous().map(Position::get_object_name).unwrap_or_default();
            let limit = (last.slot - first.slot + 1) as usize;
            let objects = bucket.list(&first.epoch.get_log_prefix(), &start_after, limit).await?;
            let segments = objects.into_iter().filter(is_segment);
            Ok(segments.filter_map(|object| Position::parse_object_name(&object.name)).collect())
        }
    }
}

/// Fails unless the pack or the end record `name`, which ends with `position`, exists or has expired. A zonal copy
/// does not replace it.
async fn require_pack(
    process: &Process,
    name: &str,
    position: Position,
) -> Result<(), BucketError> {
    let is_stored = allow_absence(process.bucket.get_range(name, 0..1).await)?.is_some();
    if is_stored || process.reader.has_expired(position).await? {
        return Ok(());
    }
    Err(BucketError::corrupt(name, LOST_OBJECT_CAUSE))
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Wake, Waker};

    use futures::FutureExt;
    use logkv_runtime::testing::TestNetwork;
    use logkv_storage::MemoryBucket;

    use super::*;

    /// Runs a probe within its request, like a thread that preempts the requesting one for 1 ms.
    struct PreemptingProbe(Environment, Arc<SealChecks>);

    impl Wake for PreemptingProbe {
        fn wake(self: Arc<Self>) {
            self.1.confirm_probe(self.0.get_instant());
            tokio::time::advance(Duration::from_millis(1)).now_or_never();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn probe_that_starts_within_its_request_counts_for_the_upload() {
        let environment = TestNetwork::new(1).create_host("host").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let bucket = BucketClient::new(environment.clone(), objects);
        let position = Position::default();
        let seal_checks = Arc::new(SealChecks::new(Duration::ZERO));
        let waker =
            Waker::from(Arc::new(PreemptingProbe(environment.clone(), seal_checks.clone())));
        let mut request = pin!(seal_checks.wait_for_request());
        assert!(request.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
        let checks = ContinuityChecks::new(&environment);
        let upload = checks.upload_object(
            bucket,
            (position, position.get_object_name()),
            "own".into(),
            &seal_checks,
        );
        let instant = upload.await.unwrap().probe_instant;
        let handoff = Handoff::new(&environment, <_>::default());
        assert!(seal_checks.wait_until_unsealed(instant, &handoff).now_or_never().is_some());
    }
}
