//! Resolving times to txids.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::state::{TimeChunk, TimeEntry};
use logkv_protocol::{Error, ErrorCode, Result, Timestamp, Txid};
use logkv_storage::{BucketClient, BucketError, Priority};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tokio::sync::Semaphore;

use crate::clock::CLOCK_TOLERANCE;
use crate::commit::ActiveLog;

/// A time this far ahead of every clock may still be the caller's present.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(1);
/// Each has about 256 KiB.
const MAX_CACHED_CHUNKS: usize = 256;
const CONCURRENT_CHUNK_READS: usize = 8;

/// The archived chunks that were used recently.
struct ChunkCache {
    /// By the time of their last entry.
    chunks: Mutex<Cache<Timestamp, TimeChunk>>,
    read_permits: Semaphore,
}

impl Default for ChunkCache {
    fn default() -> Self {
        Self {
            chunks: Mutex::new(Cache::new(MAX_CACHED_CHUNKS)),
            read_permits: Semaphore::new(CONCURRENT_CHUNK_READS),
        }
    }
}

impl ChunkCache {
    fn find_entry(&self, time: Timestamp) -> Option<TimeEntry> {
        let chunks = self.chunks.lock();
        let (last_time, _) = chunks.iter().find(|(last_time, chunk)| {
            (chunk.get_first_entry().commit_time..**last_time).contains(&time)
        })?;
        // Unlike the iteration, this lookup counts as a use.
        chunks.get(last_time)?.find_by_time(time)
    }

    async fn read_entry(
        &self,
        bucket: &BucketClient,
        time: Timestamp,
    ) -> Result<Option<TimeEntry>, BucketError> {
        if let Some(entry) = self.find_entry(time) {
            return Ok(Some(entry));
        }
        let _permit = self.read_permits.acquire().await;
        if let Some(entry) = self.find_entry(time) {
            return Ok(Some(entry));
        }
        let chunk = TimeChunk::read(&bucket.with_priority(Priority::Foreground), time).await?;
        let entry = chunk.find_by_time(time);
        self.chunks.lock().insert(chunk.get_last_time(), chunk);
        Ok(entry)
    }
}

const FULL_BUCKET_RETRY_DELAY: std::time::Duration = std::time::Duration::from_secs(1);

pub struct TimeResolver {
    log: Arc<ActiveLog>,
    chunks: ChunkCache,
}

impl TimeResolver {
    pub fn new(log: Arc<ActiveLog>) -> Self {
        Self { log, chunks: ChunkCache::default() }
    }

    /// Returns the highest txid that is, or will ever be, committed at or before `time`.
    ///
    /// A time after the last commit is first closed by committing a segment, an empty one if necessary.
    /// Commit times increase along the log, so the answer then depends on no lease and on no clock.
    pub async fn resolve_time(&self, time: Timestamp) -> Result<Txid> {
        let log = &self.log;
        if time > log.get_head().link.commit_time {
            let check_lead = || check_clock_lead(log, time, log.get_store_time());
            if check_lead().is_err_and(|error| error.get_code() == ErrorCode::InvalidArgument) {
                log.check_clock().await;
            }
            check_lead()?;
            if log.process.bucket.get_bucket().is_full() {
                let message = format!(
                    "the bucket is full, so no time after the last commit at {} can be resolved",
                    log.get_head().link.commit_time
                );
                return Err(Error::throttled(message, FULL_BUCKET_RETRY_DELAY));
            }
            // Closing a time that the commit clock has not reached would make timers due early.
            while let delay = time - log.get_store_time()
                && !delay.is_zero()
            {
                log.process.environment.sleep(delay).await;
            }
            log.close_time(time);
            drop(log.subscribe_to_head().wait_for(|head| head.link.commit_time >= time).await);
        }
        let floor_txid = || log.get_head().head.floor_txid;
        match self.find_entry(time).await {
            Ok(Some(entry)) if entry.last_txid >= floor_txid() => Ok(entry.last_txid),
            Ok(None) if floor_txid() == Txid::ZERO => Ok(Txid::ZERO),
            Ok(_) => {
                let floor = log.read_state(|view| view.state.committed.control.get_floor());
                Err(Error::history_expired(format_args!("time {time}"), floor.last_txid)
                    .with_earliest_time(floor.commit_time))
            }
            Err(error) => Err(convert_bucket_error(error)),
        }
    }

    /// Returns the earliest retained time that resolves to `txid` or a higher one, by binary search.
    pub async fn find_commit_time(&self, txid: Txid) -> Result<Timestamp> {
        let (mut low, mut high) = self.log.read_state(|view| {
            let committed = &view.state.committed;
            (committed.control.get_floor().commit_time, committed.head.commit_time)
        });
        while low < high {
            let middle = Timestamp(low.0.midpoint(high.0));
            match self.find_entry(middle).await.map_err(convert_bucket_error)? {
                Some(entry) if entry.last_txid >= txid => high = entry.commit_time,
                _ => low = Timestamp(middle.0 + 1),
            }
        }
        Ok(high)
    }

    /// Returns the last committed segment at or before `time`, or `None` if it has expired.
    pub(super) async fn find_entry(
        &self,
        time: Timestamp,
    ) -> Result<Option<TimeEntry>, BucketError> {
        let (entry, floor) = self.log.read_state(|view| {
            let committed = &view.state.committed;
            (committed.times.find_by_time(time), committed.control.get_floor())
        });
        if entry.is_some() || time < floor.commit_time {
            return Ok(entry);
        }
        let outcome = self.chunks.read_entry(&self.log.process.bucket, time).await;
        if let Err(BucketError::NotFound(_)) = outcome {
            // The chunk may have expired meanwhile, also under a successor.
            self.log.term.confirm_leadership().await;
            let floor = self.log.read_state(|view| view.state.committed.control.get_floor());
            if time < floor.commit_time {
                return Ok(None);
            }
        }
        outcome
    }
}

fn convert_bucket_error(error: BucketError) -> Error {
    tracing::warn!(%error, "cannot read the time index");
    let code = match error {
        BucketError::NotFound(_) | BucketError::Corrupt { .. } => ErrorCode::DataCorrupt,
        _ => ErrorCode::Unavailable,
    };
    Error::new(code, error.get_public_message())
}

/// Refuses a `time` that is too far ahead of the store's time `now` to wait for.
fn check_clock_lead(log: &ActiveLog, time: Timestamp, now: Timestamp) -> Result<()> {
    let environment = &log.process.environment;
    let bucket_time = log.read_clock(|clock| clock.bucket.get_time(environment.get_instant()));
    if time > now.max(bucket_time).max(environment.get_wall_time().into()) + MAX_CLOCK_LEAD {
        return Err(Error::invalid_argument(format!(
            "time {time} is in the future; it is now {now}"
        )));
    }
    if time > now + CLOCK_TOLERANCE + MAX_CLOCK_LEAD {
        return Err(Error::unavailable(format!(
            "time {time} is ahead of the commit time {now}, which has not followed a clock step"
        )));
    }
    Ok(())
}
