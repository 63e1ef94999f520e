//! Resolving times to txids.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::{Error, Result, Timestamp, Txid};
use logkv_storage::{BucketClient, BucketError, Priority};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::clock::WALL_CLOCK_MARGIN;
use crate::sequencer::active::ActiveSequencer;
use crate::state::{TimeChunk, TimeEntry};

/// A time this far ahead of every clock may still be the caller's present.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(1);
/// Each has about 256 KiB.
const MAX_CACHED_CHUNKS: usize = 256;
const CONCURRENT_CHUNK_READS: usize = 8;

/// The archived chunks that were used last.
pub struct ChunkCache {
    /// The most recently used is first.
    chunks: Mutex<VecDeque<TimeChunk>>,
    read_permits: Semaphore,
}

impl Default for ChunkCache {
    fn default() -> Self {
        Self { chunks: Mutex::default(), read_permits: Semaphore::new(CONCURRENT_CHUNK_READS) }
    }
}

impl ChunkCache {
    fn find_entry(&self, time: Timestamp) -> Option<TimeEntry> {
        let mut chunks = self.chunks.lock();
        let resolve = |chunk: &TimeChunk| {
            (time < chunk.get_last_time()).then(|| chunk.find_by_time(time)).flatten()
        };
        let (index, entry) =
            chunks.iter().enumerate().find_map(|(index, chunk)| Some((index, resolve(chunk)?)))?;
        let chunk = chunks.remove(index)?;
        chunks.push_front(chunk);
        Some(entry)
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
        let (entry, mut chunks) = (chunk.find_by_time(time), self.chunks.lock());
        chunks.retain(|other| other.get_last_time() != chunk.get_last_time());
        chunks.push_front(chunk);
        chunks.truncate(MAX_CACHED_CHUNKS);
        Ok(entry)
    }
}

/// Returns the highest txid that is, or will ever be, committed at or before `time`.
///
/// A time after the last commit is first closed by committing a segment, an empty one if necessary.
/// Commit times increase along the log, so the answer then depends on no lease and on no clock.
pub async fn resolve_time(active: &Arc<ActiveSequencer>, time: Timestamp) -> Result<Txid> {
    if time > active.head.borrow().commit_time {
        let now = active.get_store_time();
        check_clock_lead(active, time, now)?;
        active.process.environment.sleep(time - now).await;
        active.update_appender(|appender| appender.close_time(time));
        drop(active.head.subscribe().wait_for(|head| head.commit_time >= time).await);
    }
    let floor_txid = || active.head.borrow().head.floor_txid;
    match find_time_entry(active, time).await {
        Ok(Some(entry)) if entry.last_txid >= floor_txid() => Ok(entry.last_txid),
        Ok(None) if floor_txid() == Txid::ZERO => Ok(Txid::ZERO),
        Ok(_) => {
            let floor = active.appender.lock().state.committed.control.get_floor();
            Err(Error::history_expired(format_args!("time {time}"), floor.last_txid)
                .with_earliest_time(floor.commit_time))
        }
        Err(error) => {
            tracing::warn!(%error, "cannot read the time index");
            Err(Error::unavailable(error.get_public_message()))
        }
    }
}

/// Refuses a `time` that is too far ahead of the store's time `now` to wait for.
fn check_clock_lead(active: &ActiveSequencer, time: Timestamp, now: Timestamp) -> Result<()> {
    let environment = &active.process.environment;
    let bucket_time = active.clock.lock().bucket.get_time(environment.get_instant());
    if time > now.max(bucket_time).max(environment.get_wall_time().into()) + MAX_CLOCK_LEAD {
        active.appender.lock().is_clock_suspect = true;
        return Err(Error::invalid_argument(format!(
            "time {time} is in the future; it is now {now}"
        )));
    }
    if time > now + WALL_CLOCK_MARGIN + MAX_CLOCK_LEAD {
        return Err(Error::unavailable(format!(
            "time {time} is ahead of the commit time {now}, which has not followed a clock step"
        )));
    }
    Ok(())
}

/// Returns the last committed segment at or before `time`, or `None` if it has expired.
pub async fn find_time_entry(
    active: &ActiveSequencer,
    time: Timestamp,
) -> Result<Option<TimeEntry>, BucketError> {
    {
        let appender = active.appender.lock();
        let entry = appender.state.committed.times.find_by_time(time);
        if entry.is_some() || time < appender.state.committed.control.get_floor().commit_time {
            return Ok(entry);
        }
    }
    active.time_chunks.read_entry(&active.process.bucket, time).await
}
