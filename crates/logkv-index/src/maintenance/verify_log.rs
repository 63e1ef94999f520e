//! A verification's pass over the retained segments.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use logkv_log::audit::RetainedLog;
use logkv_log::format::Position;
use logkv_log::reader::SEGMENT_SIZE_HINT_BYTES;
use logkv_log::state::Checkpoint;
use logkv_runtime::Environment;
use logkv_storage::{BucketError, TransferWindow};

use super::{Progress, Verification};

const CONCURRENT_SEGMENT_READS: usize = 256;
/// A part takes this many consecutive slots, and reads the header before them for their link.
const SLOTS_PER_BLOCK: u64 = 32;

/// Reads the log up to the head of `state`, and starts again further on if its start is deleted.
pub(super) async fn verify_log(
    environment: &Environment,
    log: &RetainedLog,
    state: &Checkpoint,
    verification: &Verification,
    progress: Progress<'_>,
) -> Result<(), BucketError> {
    let mut retained_start = state.get_deletion_end();
    loop {
        let start = {
            let mut known = verification.state.lock();
            if known.log_link.take_if(|link| link.end < retained_start).is_some() {
                let marks = known.log_sums.values_mut().flat_map(|sums| sums.marks.values_mut());
                marks.for_each(|mark| *mark = None);
            }
            known.log_link.map_or(retained_start, |link| link.end)
        };
        let pass = read_segments(environment, log, start..state.head.end, verification, progress);
        let Err(error) = pass.await else { break };
        let BucketError::NotFound(name) = &error else { return Err(error) };
        retained_start = log.read_state().await?.get_deletion_end();
        if Position::parse_object_name(name).is_none_or(|position| position >= retained_start) {
            return Err(error);
        }
    }
    if let Some(link) = verification.state.lock().log_link.filter(|link| *link != state.head) {
        let cause = format!("the log ends with {link:?}; its checkpoint expects {:?}", state.head);
        return Err(BucketError::corrupt(&state.head.end.epoch.get_log_prefix(), cause));
    }
    Ok(())
}

/// Checks the part's segments in `range` against their checksums and their predecessors'.
async fn read_segments(
    environment: &Environment,
    log: &RetainedLog,
    range: std::ops::Range<Position>,
    verification: &Verification,
    progress: Progress<'_>,
) -> Result<(), BucketError> {
    let (reader, part) = (log.get_reader(), verification.part);
    let is_own = |position: Position| part.contains_serial(position.slot / SLOTS_PER_BLOCK);
    let positions = reader.list_positions(range.start.min(range.end), range.end).await?;
    let total_count =
        verification.state.lock().segment_count + positions.clone().count() as u64 / part.count;
    // The first and the last header bound the txids whose sums are known.
    let pairs = positions.map(Some).chain([None]).tuple_windows().enumerate();
    let positions =
        pairs.filter_map(|(index, (position, next)): (_, (Option<Position>, Option<_>))| {
            position.filter(|position| index == 0 || is_own(*position) || next.is_none_or(is_own))
        });
    let window = Arc::new(TransferWindow::with_minimum_size(environment));
    let start_read = |position| {
        let (reader, window, is_own) = (reader.clone(), window.clone(), is_own(position));
        environment.spawn_task(async move {
            if !is_own {
                return reader.read_header(position).await;
            }
            let read = reader.read_segment_at(position);
            Ok(window.run_transfer(SEGMENT_SIZE_HINT_BYTES as usize, read).await?.header)
        })
    };
    let mut headers = stream::iter(positions).map(start_read).buffered(CONCURRENT_SEGMENT_READS);
    while let Some(header) = headers.try_next().await? {
        let (mut known, is_own) = (verification.state.lock(), is_own(header.position));
        if let Some(expected) = known.log_link.filter(|link| is_own && *link != header.previous) {
            let cause = format!("it follows {:?}; expected {expected:?}", header.previous);
            return Err(BucketError::corrupt(&header.position.get_object_name(), cause));
        }
        known.add_header(&header, is_own);
        progress("segments", known.segment_count, total_count.max(known.segment_count));
    }
    Ok(())
}
