//! Renews the view's lease during the first reading of the log without a sequencer.
//!
//! That reading takes a request for each segment in the tails, and so minutes at the request budget of a
//! node in a large cluster. The few segments that follow the view suffice to prove that it is current.

use std::convert::Infallible;
use std::time::Duration;

use futures::TryStreamExt;
use logkv_storage::{BucketError, Priority};

use super::lineage::KnownLog;
use super::state::LogClientState;
use super::view::lease::WallOffset;
use crate::format::{EpochClaim, Position};
use crate::reader::LogReader;
use crate::state::ControlRecord;

/// A small cluster has read the whole log by then.
const START_DELAY: Duration = Duration::from_secs(1);
/// A renewal takes about eight requests, and a node of 500 may send as many each second.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

/// Renews the lease until the log has a change that the view lacks, and then waits to be cancelled.
pub(super) async fn renew_unchanged_view(
    shared: &LogClientState,
    known_log: Option<KnownLog>,
) -> Infallible {
    let environment = &shared.environment;
    environment.sleep(START_DELAY).await;
    let mut view_end = *shared.settings_end.lock();
    loop {
        let (offset, start) = (WallOffset::read(environment), environment.get_instant());
        match find_unchanged_end(shared, view_end, known_log).await {
            Ok(None) => break,
            Ok(Some(end)) => {
                view_end = end;
                shared.renew_view_lease(start);
                shared.confirm_wall_offset(offset);
            }
            Err(error) => tracing::warn!(%error, "cannot read the end of the log from the bucket"),
        }
        environment.sleep_until(start + RENEWAL_INTERVAL).await;
    }
    std::future::pending().await
}

/// Returns the durable end of the log, if no segment from `start` on can have changed the settings or the floor.
async fn find_unchanged_end(
    shared: &LogClientState,
    start: Position,
    known_log: Option<KnownLog>,
) -> Result<Option<Position>, BucketError> {
    // The last known segment gives the link if there is no later one.
    let Some(first) = start.get_previous() else { return Ok(None) };
    let bucket = shared.bucket.with_priority(Priority::Foreground);
    let claim = EpochClaim::find_newest(&bucket, start.epoch).await?;
    let newest_epoch = claim.map_or(start.epoch, |claim| claim.epoch);
    let reader = LogReader::new(bucket, shared.store_id);
    let end = reader.find_durable_end(start, newest_epoch).await?;
    let (has_checkpoint, ()) = futures::try_join!(
        reader.has_checkpoint_above(end),
        reader.require_listed_end(end, newest_epoch)
    )?;
    if has_checkpoint {
        return Ok(None);
    }
    let (mut headers, mut head) = (reader.read_headers(first, end).await?, None);
    while let Some(header) = headers.try_next().await? {
        if header.position >= start && header.control_records.iter().any(may_change_view) {
            return Ok(None);
        }
        head = Some(header.get_link());
    }
    let Some(head) = head else { return Ok(None) };
    Ok(shared.find_loss_in_bucket(known_log, head).await?.is_none().then_some(end))
}

fn may_change_view(record: &ControlRecord) -> bool {
    use ControlRecord::*;
    match *record.extract_record() {
        CreateStore { .. } | AdvanceFloor(_) | ChangeSettings(_) => true,
        AssignIndexer(..) | CommitManifest(_) | SplitShard(..) | ArchiveTimes(_)
        | RecordClock(_) | RefuseRequest(..) => false,
    }
}
