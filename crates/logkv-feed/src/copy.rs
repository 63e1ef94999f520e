//! A node on a continuous copy, which has no sequencer until its promotion (journal/promotion.md).
//!
//! The node reads the log as far as the copy's newest record, like one whose sequencers are down. The view's lease
//! starts when the follower last read the source, since that is the age of the revocations that the node knows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryStreamExt;
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::{Position, SegmentHeader};
use logkv_log::reader::LogReader;
use logkv_log::segment_cache::SegmentCache;
use logkv_log::state::{Checkpoint, LogState};
use logkv_protocol::{Error, Timestamp};
use logkv_runtime::Instant;
use logkv_storage::{BucketError, Priority};

use super::LogClient;
use super::durable_log::REFRESH_INTERVAL;
use super::fallback::{CACHE_SIZE_BYTES, publish_state};
use super::lineage::LostLog;
use super::state::LogClientState;
use super::view::lease::{LEASE_DURATION, WallOffset};

/// A header and a segment for each of the 140 segments of a busy second, and as many requests for layers.
const BUCKET_REQUESTS_PER_S: f64 = 600.0;
/// A bucket truncates its times to seconds.
const CLOCK_RESOLUTION: Duration = Duration::from_secs(1);
const FOLLOWER_POLL_INTERVAL: Duration = Duration::from_secs(2);

impl LogClient {
    /// Returns whether the node's bucket holds a copy that awaits its promotion.
    pub fn is_on_copy(&self) -> bool {
        self.shared.is_on_copy()
    }
}

impl LogClientState {
    pub(super) fn is_on_copy(&self) -> bool {
        self.is_on_copy.load(Ordering::Acquire)
    }

    /// Fails if the copy may lack a change that the source committed [`LEASE_DURATION`] before `now`.
    pub(super) fn check_copy_lease(&self, now: Instant) -> Result<(), Error> {
        let end = Duration::from_millis(self.copy_lease_end_ms.load(Ordering::Acquire));
        if now.since_origin() < end {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "this node serves a copy that may be over {LEASE_DURATION:?} behind its source, and \
             so may lack a revocation, a tenant's deletion or a retention floor"
        )))
    }
}

/// The state of a copy: its base, and the segments after that.
struct CopyState {
    reader: LogReader,
    /// With the name of its base.
    state: Option<(String, LogState)>,
    /// Those that the next base may need again.
    headers: BTreeMap<Position, Arc<SegmentHeader>>,
}

impl CopyState {
    async fn read_headers(&mut self, positions: &[Position]) -> Result<(), BucketError> {
        let is_missing = |position: &Position| !self.headers.contains_key(position);
        let missing: Vec<_> = positions.iter().copied().filter(is_missing).collect();
        let mut headers = self.reader.read_in_order(missing);
        while let Some(header) = headers.try_next().await? {
            self.headers.insert(header.position, header);
        }
        Ok(())
    }

    async fn load_base(&mut self, base: Checkpoint) -> Result<LogState, BucketError> {
        let request_time = Timestamp(u64::MAX);
        let positions = Vec::from_iter(base.list_required_segments(request_time));
        self.headers = self.headers.split_off(positions.first().unwrap_or(&base.head.end));
        self.read_headers(&positions).await?;
        let mut state = LogState::from_checkpoint(base, request_time);
        positions.iter().for_each(|position| state.restore_segment(&self.headers[position]));
        Ok(state)
    }

    /// Returns the state at the head of `record`.
    async fn apply_record(
        &mut self,
        shared: &LogClientState,
        record: &CopyRecord,
    ) -> Result<&LogState, BucketError> {
        let base_name = &record.require_base()?.name;
        let mut state = match self.state.take() {
            Some((name, state)) if name == *base_name => state,
            _ => self.load_base(shared.bucket.get_stored(base_name).await?).await?,
        };
        let positions = self.reader.list_positions(state.committed.head.end, record.head.end);
        let positions = Vec::from_iter(positions.await?);
        self.read_headers(&positions).await?;
        positions.iter().try_for_each(|position| state.apply_segment(&self.headers[position]))?;
        Ok(&self.state.insert((base_name.clone(), state)).1)
    }
}

/// A record, and an instant at which no later one existed.
type RecordReading = (CopyRecord, Instant);

async fn read_record(shared: &LogClientState) -> Option<RecordReading> {
    loop {
        let start = shared.environment.get_instant();
        match CopyRecord::read_newest(&shared.bucket).await {
            Ok(record) => return record.map(|record| (record, start)),
            Err(error) => tracing::warn!(%error, "cannot read the copy's record"),
        }
        shared.environment.sleep(REFRESH_INTERVAL).await;
    }
}

/// Returns once a backup has become a continuous copy. Never returns if the bucket holds a store.
pub(super) async fn wait_for_follower(shared: &LogClientState) {
    loop {
        shared.environment.sleep(FOLLOWER_POLL_INTERVAL).await;
        match read_record(shared).await.map(|(record, _)| record.status) {
            Some(CopyStatus::Backup) => {}
            Some(CopyStatus::Following | CopyStatus::Promoting) => return,
            Some(CopyStatus::Opened) | None => return std::future::pending().await,
        }
    }
}

/// Returns once the bucket holds a store or a backup. Fails if its promotion has discarded segments that the node
/// has read.
pub(super) async fn follow_copy(shared: &LogClientState) -> Result<(), LostLog> {
    let first_record = read_record(shared).await.filter(|(record, _)| record.awaits_promotion());
    shared.is_on_copy.store(first_record.is_some(), Ordering::Release);
    let Some(first_record) = first_record else { return Ok(()) };
    tracing::info!("the bucket holds a continuous copy; serving reads at a txid");
    shared.bucket.set_request_budget(BUCKET_REQUESTS_PER_S);
    let copy_id = first_record.0.copy_id;
    let records = tokio::sync::watch::Sender::new(first_record);
    // A long reading of the log does not delay this.
    let wait_for_promotion = async {
        loop {
            shared.environment.sleep(REFRESH_INTERVAL).await;
            match read_record(shared).await.filter(|(record, _)| record.copy_id == copy_id) {
                Some(reading) if reading.0.awaits_promotion() => {
                    drop(records.send_replace(reading))
                }
                reading => return reading.and_then(|(record, _)| record.promoted_log),
            }
        }
    };
    let promoted_log = tokio::select! {
        biased;
        promoted_log = wait_for_promotion => promoted_log,
        never = publish_records(shared, records.subscribe()) => match never {},
    };
    let lease_end_ms = shared.copy_lease_end_ms.load(Ordering::Acquire);
    let lease_start_ms = lease_end_ms.saturating_sub(LEASE_DURATION.as_millis() as u64);
    shared.view_lease_start_ms.store(lease_start_ms, Ordering::Release);
    shared.is_on_copy.store(false, Ordering::Release);
    let head = shared.fallback.head.lock().unwrap_or_default();
    if promoted_log.is_none_or(|log| log.copied_end < head.end) {
        // Its gaps and settings are those of the discarded log.
        shared.view.store(Arc::default());
        return Err(LostLog(format!(
            "this node has read the copy up to txid {}, which its promotion or a new copy has \
             discarded; restart the node",
            head.last_txid
        )));
    }
    Ok(())
}

async fn publish_records(
    shared: &LogClientState,
    mut records: tokio::sync::watch::Receiver<RecordReading>,
) -> std::convert::Infallible {
    let environment = &shared.environment;
    let reader = LogReader::new(shared.bucket.with_priority(Priority::CatchUp), shared.store_id);
    let segments = Arc::new(SegmentCache::new(reader.clone(), CACHE_SIZE_BYTES));
    let mut copy = CopyState { reader, state: None, headers: BTreeMap::new() };
    loop {
        let (record, read_instant) = records.borrow_and_update().clone();
        shared.probe_store_time().await;
        match copy.apply_record(shared, &record).await {
            // The node has read further while the bucket held a backup.
            Ok(_) if shared.fallback.head.lock().is_some_and(|head| head.end > record.head.end) => {
            }
            Ok(state) => {
                shared.raise_store_time(record.complete_time.max(record.head.commit_time));
                let (offset, now) = (WallOffset::read(environment), environment.get_instant());
                let lag = shared.get_store_time() - record.complete_time + CLOCK_RESOLUTION;
                let lease_end = (now + LEASE_DURATION).since_origin().saturating_sub(lag);
                // `logkv promote --through` waits for this bound, which depends on no bucket's clock.
                let lease_end = lease_end.min((read_instant + LEASE_DURATION).since_origin());
                shared.fallback.is_end_verified.store(true, Ordering::Release);
                publish_state(shared, state, segments.clone(), Instant::default());
                if record.status != CopyStatus::Promoting {
                    shared.copy_lease_end_ms.store(lease_end.as_millis() as u64, Ordering::Release);
                }
                shared.confirm_wall_offset(offset);
            }
            Err(error) => tracing::warn!(%error, "cannot read the copy's log"),
        }
        records.changed().await.expect("the caller holds the sender");
    }
}
