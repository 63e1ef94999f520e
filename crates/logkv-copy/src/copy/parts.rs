//! Divides a first copy among processes.
//!
//! A part takes nothing over. It copies its share of the layers, and of the segments up to the head in the newest
//! record, which any later base includes. It then stores a marker. A part that finds all markers runs an
//! ordinary backup, which adds the rest.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use logkv_index::{IndexContext, Part};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::CopyRecord;
use logkv_log::format::{LOG_PREFIX, Position, SegmentLink};
use logkv_log::state::Checkpoint;
use logkv_protocol::Txid;
use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::{BucketError, Priority, allow_absence};
use serde::{Deserialize, Serialize};

use super::layers::{LayerCopier, RebuildScope};
use super::records::{RecordWriter, prepare_takeover};
use super::rounds::CopyRun;
use super::transfer::{CONCURRENT_COPY_COUNT, Transfers};
use super::{CopyError, CopyOptions};

/// One request lists the destination's segments among this many.
const POSITIONS_PER_LISTING: usize = 999;
const CONCURRENT_LISTING_COUNT: usize = 4;

/// States that a part has copied its share of the retained segments up to this link.
#[derive(Serialize, Deserialize)]
struct PartMarker(SegmentLink);

impl Stored for PartMarker {
    const MAGIC: [u8; 4] = *b"LKPM";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;
}

fn get_marker_name(Part { number, count }: Part) -> String {
    format!("copy/parts/{number}-of-{count}")
}

/// Returns the copy's txid, if it is complete.
pub(super) async fn copy_part(
    transfers: &Transfers<'_>,
    copy: &Arc<IndexContext>,
    options: &CopyOptions,
    part: Part,
) -> Result<Option<Txid>, CopyError> {
    let copy_and_complete = async {
        let log = RetainedLog::open(transfers.source.clone()).await?;
        let (CopyRecord { source_head, .. }, state) =
            futures::try_join!(join_copy(transfers, options), log.read_state().err_into())?;
        futures::try_join!(
            copy_layers(transfers, &state, part),
            copy_segments(transfers, &log, (state.clone(), source_head), part)
        )?;
        let destination = transfers.destination;
        destination.create(&get_marker_name(part), PartMarker(source_head).encode().into()).await?;
        let reads = part.iterate_siblings().map(async |other| {
            allow_absence(destination.get_stored::<PartMarker>(&get_marker_name(other)).await)
        });
        let heads = try_join_all(reads).await?.into_iter().map(|marker| Some(marker?.0));
        let Some(head) = heads.min_by_key(|head| head.map(|head| head.end)).flatten() else {
            return Ok(None);
        };
        CopyRun::start(transfers, copy, options, head).await?.complete_backup().await.map(Some)
    };
    match copy_and_complete.await {
        Err(CopyError::TakenOver) => Ok(None),
        Err(CopyError::Complete(txid)) if transfers.report.lock().object_count > 0 => {
            Ok(Some(Txid(txid)))
        }
        outcome => outcome,
    }
}

/// Returns the newest record, after creating the first.
async fn join_copy(
    transfers: &Transfers<'_>,
    options: &CopyOptions,
) -> Result<CopyRecord, CopyError> {
    loop {
        let (record, newest) = prepare_takeover(transfers, options).await?;
        if let Some(newest) = newest {
            return Ok(newest);
        }
        if let Some(records) = RecordWriter::take_over(transfers.destination, record, None).await? {
            return Ok(records.get_record());
        }
    }
}

/// What the source deletes meanwhile is left to the run that completes the copy.
async fn copy_layers(
    transfers: &Transfers<'_>,
    state: &Checkpoint,
    part: Part,
) -> Result<(), CopyError> {
    let layers = LayerCopier::new(transfers, part, true);
    let copies = state.control.shards.iter().filter_map(|shard| {
        Some(layers.copy_index(shard, shard.manifest_name.as_ref()?, RebuildScope::Nothing))
    });
    join_all(copies).await.into_iter().try_for_each(|outcome| match outcome {
        Ok(_) | Err(CopyError::Bucket(BucketError::NotFound(_))) => Ok(()),
        Err(error) => Err(error),
    })
}

/// Copies the part's segments up to `head`, and starts again further on if the oldest have expired.
async fn copy_segments(
    transfers: &Transfers<'_>,
    log: &RetainedLog,
    (mut state, head): (Checkpoint, SegmentLink),
    part: Part,
) -> Result<(), CopyError> {
    let pending_count = &transfers.pending_segment_count;
    let reader = log.get_reader().with_priority(Priority::Foreground);
    let copy_segment = |position: Position| {
        let reader = reader.clone();
        let download = async move { Ok(reader.read_segment_at(position).await?.bytes) };
        transfers.store_download(position.get_object_name(), 0, download)
    };
    loop {
        let pass = async {
            let start = state.get_deletion_end().min(head.end);
            let positions = log.get_reader().list_positions(start, head.end).await?;
            let own_positions =
                positions.clone().filter(|position| part.contains_serial(position.slot));
            pending_count.store(own_positions.count() as u64, Relaxed);
            let batches = stream::iter(positions).chunks(POSITIONS_PER_LISTING);
            let listings = batches.map(|batch| select_missing_positions(transfers, batch, part));
            let batches = listings.buffered(CONCURRENT_LISTING_COUNT);
            let positions = batches.map_ok(|batch| stream::iter(batch).map(Ok)).try_flatten();
            let copy_and_count = |position| {
                copy_segment(position).inspect(|_| _ = pending_count.fetch_sub(1, Relaxed))
            };
            positions.try_for_each_concurrent(CONCURRENT_COPY_COUNT, copy_and_count).await
        };
        let name = match pass.await {
            Err(CopyError::Bucket(BucketError::NotFound(name))) => name,
            outcome => return outcome,
        };
        state = log.read_state().await?;
        if Position::parse_object_name(&name)
            .is_none_or(|position| position >= state.get_deletion_end())
        {
            return Err(BucketError::NotFound(name).into());
        }
    }
}

/// Returns those of the consecutive `positions` that belong to `part` and that the destination lacks.
async fn select_missing_positions(
    transfers: &Transfers<'_>,
    mut positions: Vec<Position>,
    part: Part,
) -> Result<Vec<Position>, CopyError> {
    let (first, last_name) = (positions[0], positions[positions.len() - 1].get_object_name());
    let start_after =
        first.get_previous().map_or(first.epoch.get_log_prefix(), Position::get_object_name);
    let destination = transfers.destination.with_priority(Priority::Flush);
    let listing = transfers.environment.spawn_task(async move {
        destination.list_while(LOG_PREFIX, &start_after, |object| object.name <= last_name).await
    });
    let names: BTreeSet<_> = listing.await?.into_iter().map(|object| object.name).collect();
    positions.retain(|position| part.contains_serial(position.slot));
    let copied = positions.extract_if(.., |position| names.contains(&position.get_object_name()));
    transfers.pending_segment_count.fetch_sub(copied.count() as u64, Relaxed);
    Ok(positions)
}
