//! Deleting the segments that were created below the deleted part of the log.
//!
//! A delayed PUT, or a sequencer that resumes after a pause, can do that at any later time. No reader
//! looks there, but the segment holds values that may have to be erased.

use std::time::Duration;

use logkv_log::deletion_queue::DeletionQueue;
use logkv_log::format::Position;
use logkv_runtime::Instant;
use logkv_storage::{BucketError, Priority};
use tokio::sync::watch;

use super::expired_names::ExpiredNames;
use crate::commit::ActiveLog;

pub(super) const MIN_INTERVAL: Duration = Duration::from_secs(10);
const MAX_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const PASSES_PER_RETENTION: u32 = 100;

/// Lists the log below `deleted_end` periodically. Every segment below that has been deleted once.
pub async fn delete_late_uploads(log: &ActiveLog, deleted_end: watch::Receiver<Position>) {
    let environment = &log.process.environment;
    let problem = environment.create_problem("segment_deletion");
    // A versioned bucket keeps the values for days anyway, and its listing crosses every delete marker.
    let is_versioned = || log.process.bucket.get_bucket().is_versioned();
    let mut last_pass: Option<Instant> = is_versioned().then(|| environment.get_instant());
    loop {
        environment.sleep(MIN_INTERVAL).await;
        let interval = if is_versioned() { MAX_INTERVAL } else { get_pass_interval(log) };
        let (end, now) = (*deleted_end.borrow(), environment.get_instant());
        if end > Position::default() && last_pass.is_none_or(|last| now - last >= interval) {
            let outcome = delete_segments_below(log, end).await;
            problem.record_outcome("cannot delete segments that were uploaded late", &outcome);
            last_pass = (outcome.is_ok() || is_versioned()).then_some(now);
        }
    }
}

/// Returns the interval between the searches for late uploads.
pub(super) fn get_pass_interval(log: &ActiveLog) -> Duration {
    let retention = log.read_state(|view| view.proposed_control.settings.retention);
    MAX_INTERVAL.min(retention / PASSES_PER_RETENTION)
}

async fn delete_segments_below(log: &ActiveLog, end: Position) -> Result<(), BucketError> {
    let bucket = log.process.bucket.with_priority(Priority::Background);
    let (mut segments, mut queue) = (ExpiredNames::list_below(end), DeletionQueue::default());
    while let Some(names) = segments.take_names(&bucket).await? {
        queue.add_names(names);
        while !queue.is_empty() {
            // A bucket that was restored in place needs these segments again.
            log.term.continuity.confirm_log().await;
            queue.delete_step(&bucket).await?;
        }
    }
    Ok(())
}
