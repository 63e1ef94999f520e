//! Renews the view's lease during the first reading of the log without a sequencer.
//!
//! That reading takes a request for each segment in the tails, and so minutes at the request budget of a
//! node in a large cluster. The few segments that follow the view suffice to make it current.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use logkv_log::format::{EpochClaim, Position, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_log::wire::{ClusterView, Head};
use logkv_protocol::{Timestamp, Txid};
use logkv_storage::{BucketError, Priority};

use super::lineage::KnownLog;
use super::state::LogClientState;
use super::view::lease::WallOffset;

/// A small cluster has read the whole log by then.
const START_DELAY: Duration = Duration::from_secs(1);
/// A renewal takes about eight requests, and a node of 500 may send as many each second.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

/// What the segments up to `head` change in a view.
#[derive(Default)]
struct ViewUpdate {
    head: SegmentLink,
    floor_txid: Txid,
    /// In log order, with their commit times.
    changes: Vec<(SettingsChange, Timestamp)>,
}

/// Renews the lease until segments that follow the view have expired, and then waits to be cancelled.
pub(super) async fn renew_view(shared: &LogClientState, known_log: Option<KnownLog>) -> Infallible {
    let environment = &shared.environment;
    environment.sleep(START_DELAY).await;
    let mut view_end = shared.fallback.get_view_end().max(shared.ordered_head.borrow().end);
    loop {
        let (offset, start) = (WallOffset::read(environment), environment.get_instant());
        match read_view_update(shared, view_end, known_log).await {
            Ok(None) => break,
            Ok(Some(update)) => {
                view_end = update.head.end;
                apply_view_update(shared, update);
                shared.renew_view_lease(start);
                shared.confirm_wall_offset(offset);
            }
            Err(error) => tracing::warn!(%error, "cannot read the end of the log from the bucket"),
        }
        environment.sleep_until(start + RENEWAL_INTERVAL).await;
    }
    std::future::pending().await
}

fn apply_view_update(shared: &LogClientState, update: ViewUpdate) {
    let ViewUpdate { head, floor_txid, changes } = update;
    if changes.is_empty() && floor_txid == Txid::ZERO {
        return;
    }
    *shared.fallback.head.lock() = Some(head);
    shared.raise_store_time(head.commit_time);
    let view = shared.view.load_full();
    let settings = Arc::new(view.settings.replay_changes(&changes));
    shared.publish_view(Arc::new(ClusterView { settings, ..ClusterView::clone(&view) }));
    shared.record_ordered_head(Head { committed_txid: floor_txid, floor_txid, ..Head::default() });
}

/// Reads the segments from `start` to the durable end of the log, unless they have expired.
async fn read_view_update(
    shared: &LogClientState,
    start: Position,
    known_log: Option<KnownLog>,
) -> Result<Option<ViewUpdate>, BucketError> {
    // The last known segment gives the link if there is no later one.
    let Some(first) = start.get_previous() else { return Ok(None) };
    let bucket = shared.bucket.with_priority(Priority::Foreground);
    let claim = EpochClaim::find_newest(&bucket, start.epoch).await?;
    let newest_epoch = claim.as_ref().map_or(start.epoch, |claim| claim.epoch);
    let reader = LogReader::new(bucket, shared.store_id).with_zonal_end();
    let end = reader.find_durable_end(start, newest_epoch).await?;
    let (has_checkpoint, (), ()) = futures::try_join!(
        reader.has_checkpoint_above(end),
        reader.require_listed_end(end, newest_epoch),
        shared.require_store(claim.as_ref(), known_log.is_some())
    )?;
    if has_checkpoint {
        return Ok(None);
    }
    let (mut headers, mut update) = (reader.read_headers(first, end).await?, ViewUpdate::default());
    while let Some(header) = headers.try_next().await? {
        update.head = header.get_link();
        for record in header.control_records.iter().filter(|_| header.position >= start) {
            use ControlRecord::*;
            match record {
                AdvanceFloor(floor) => update.floor_txid = floor.last_txid,
                ChangeSettings(change) => update.changes.push((change.clone(), header.commit_time)),
                CreateStore { .. } => return Ok(None),
                AssignIndexer(..) | CommitManifest(_) | SplitShard(..) | ArchiveTimes(_)
                | RecordClock(_) | RefuseRequest(..) | RecordVersion(_) | FenceBulkWrites(..)
                | RecordUsage(_) | ArchiveUsage(_) | RecordExcessSize(..) | OpenCopy(_)
                | StartFastLog(_) => {}
            }
        }
    }
    Ok(shared.find_loss_in_bucket(known_log, update.head).await?.is_none().then_some(update))
}
