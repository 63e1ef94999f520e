//! Loads older request IDs when a write needs them.
//!
//! A state that was restored from a checkpoint holds only the last seconds of request IDs, since all of
//! them take a GET for each segment of the last minute. A write with an older ID waits for this task,
//! and all other work proceeds (journal/deduplication.md).

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use logkv_protocol::Timestamp;
use logkv_protocol::limits::MAX_REQUEST_ID_LEAD;
use logkv_storage::BucketError;

use super::log::ActiveLog;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Runs until every request ID that is not loaded has expired.
pub async fn run_request_loader(log: Arc<ActiveLog>) {
    let environment = &log.process.environment;
    loop {
        let required_time = {
            let mut appender = log.appender.lock();
            if appender.state.loaded_request_time <= appender.state.committed.request_horizon {
                return;
            }
            appender.required_request_time.take()
        };
        if let Some(time) = required_time
            && let Err(error) = load_requests(&log, time).await
        {
            // The segment may have expired meanwhile. A write that still waits repeats its demand.
            tracing::warn!(%error, "cannot load the earlier request IDs");
            environment.sleep(RETRY_DELAY).await;
        }
        environment.sleep(POLL_INTERVAL).await;
    }
}

/// Loads the request IDs that were created from `time` on, newest first.
async fn load_requests(log: &ActiveLog, time: Timestamp) -> Result<(), BucketError> {
    let positions = log.appender.lock().state.list_unloaded_segments(time);
    let mut headers = log.process.reader.read_in_order(positions);
    while let Some(header) = headers.try_next().await? {
        let state = &mut log.appender.lock().state;
        state.restore_requests(&header);
        // An earlier segment holds no ID that was created this late.
        state.loaded_request_time = header.commit_time + MAX_REQUEST_ID_LEAD;
    }
    let state = &mut log.appender.lock().state;
    state.loaded_request_time = state.loaded_request_time.min(time);
    Ok(())
}
