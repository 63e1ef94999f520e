//! Resolving times to txids.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::copy::CopyRecord;
use logkv_log::state::{TimeChunk, TimeEntry};
use logkv_protocol::{Error, ErrorCode, Result, Timestamp, Txid};
use logkv_storage::{BucketError, Priority};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tokio::sync::Semaphore;

use super::lost_times::LostTimes;
use crate::clock::CLOCK_TOLERANCE;
use crate::commit::ActiveLog;

/// A time this far ahead of every clock may still be the caller's present.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(1);
/// Each has about 256 KiB.
const MAX_CACHED_CHUNKS: usize = 256;
const CONCURRENT_CHUNK_READS: usize = 8;

/// The last segment at or before a time, and the one after it.
type EntryPair = (TimeEntry, Option<TimeEntry>);

fn find_pair(chunk: &TimeChunk, time: Timestamp) -> Option<EntryPair> {
    Some((chunk.find_by_time(time)?, chunk.find_after(time)))
}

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
    fn find_entries(&self, time: Timestamp) -> Option<EntryPair> {
        let chunks = self.chunks.lock();
        let (last_time, _) = chunks.iter().find(|(last_time, chunk)| {
            (chunk.get_first_entry().commit_time..**last_time).contains(&time)
        })?;
        // Unlike the iteration, this lookup counts as a use.
        find_pair(chunks.get(last_time)?, time)
    }

    async fn read_entries(
        &self,
        log: &ActiveLog,
        time: Timestamp,
    ) -> Result<Option<EntryPair>, BucketError> {
        if let Some(entries) = self.find_entries(time) {
            return Ok(Some(entries));
        }
        let _permit = self.read_permits.acquire().await;
        if let Some(entries) = self.find_entries(time) {
            return Ok(Some(entries));
        }
        let bucket = log.process.bucket.with_priority(Priority::Foreground);
        let mut chunk = TimeChunk::read(&bucket, time).await?;
        // A paused follower may have uploaded a chunk of the txids that `logkv promote` has discarded.
        while !has_txid(log, chunk.get_last_entry().last_txid) {
            chunk = TimeChunk::read(&bucket, chunk.get_last_time()).await?;
        }
        let entries = find_pair(&chunk, time);
        self.chunks.lock().insert(chunk.get_last_time(), chunk);
        Ok(entries)
    }
}

fn has_txid(log: &ActiveLog, txid: Txid) -> bool {
    log.read_state(|view| {
        let committed = &view.state.committed;
        txid <= committed.head.last_txid
            && committed.control.settings.require_own_txid(txid).is_ok()
    })
}

const FULL_BUCKET_RETRY_DELAY: std::time::Duration = std::time::Duration::from_secs(1);

pub struct TimeResolver {
    log: Arc<ActiveLog>,
    chunks: ChunkCache,
    lost_times: LostTimes,
}

impl TimeResolver {
    pub fn new(log: Arc<ActiveLog>) -> Self {
        Self { log, chunks: ChunkCache::default(), lost_times: LostTimes::default() }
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
        match self.find_entries(time).await.map_err(convert_bucket_error)? {
            Some((entry, next)) if entry.last_txid >= floor_txid() => {
                if let Some(next) = next {
                    self.require_own_time(time, entry, next).await?;
                }
                Ok(entry.last_txid)
            }
            // Below the floor's time, only a store that was never a copy knows that no time is lost.
            None if floor_txid() == Txid::ZERO && !self.is_copy().await? => Ok(Txid::ZERO),
            _ => Err(self.create_expiry_error(time)),
        }
    }

    /// Fails if `time`, which is from `entry` on and before `next`, is lost.
    async fn require_own_time(
        &self,
        time: Timestamp,
        entry: TimeEntry,
        next: TimeEntry,
    ) -> Result<()> {
        match self.lost_times.is_lost(&self.log.process, time, entry, next).await {
            Ok(false) => Ok(()),
            Ok(true) => Err(Error::lost_time(time, entry.last_txid, next.commit_time)),
            Err(BucketError::NotFound(_)) if self.has_expired(time).await => {
                Err(self.create_expiry_error(time))
            }
            Err(error) => Err(convert_bucket_error(error)),
        }
    }

    async fn is_copy(&self) -> Result<bool> {
        let record = CopyRecord::find_newest(&self.log.process.bucket).await;
        Ok(record.map_err(convert_bucket_error)?.is_some())
    }

    fn get_floor(&self) -> TimeEntry {
        self.log.read_state(|view| view.state.committed.control.get_floor())
    }

    fn create_expiry_error(&self, time: Timestamp) -> Error {
        let floor = self.get_floor();
        Error::history_expired(format_args!("time {time}"), floor.last_txid)
            .with_earliest_time(floor.commit_time)
    }

    /// Returns whether a missing object for `time` has expired meanwhile. It does not return under a successor.
    async fn has_expired(&self, time: Timestamp) -> bool {
        self.log.term.confirm_leadership().await;
        time < self.get_floor().commit_time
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
        Ok(self.find_entries(time).await?.map(|(entry, _)| entry))
    }

    async fn find_entries(&self, time: Timestamp) -> Result<Option<EntryPair>, BucketError> {
        let (entries, floor) = self.log.read_state(|view| {
            let committed = &view.state.committed;
            (find_pair(&committed.times, time), committed.control.get_floor())
        });
        if entries.is_some() || time < floor.commit_time {
            return Ok(entries);
        }
        match self.chunks.read_entries(&self.log, time).await {
            Err(BucketError::NotFound(_)) if self.has_expired(time).await => Ok(None),
            outcome => outcome,
        }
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
