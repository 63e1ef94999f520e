//! Finds the txid gaps that the checkpoints of format 3 have dropped. Each is still in the header of its
//! epoch's first segment with a transaction.

use futures::{StreamExt, TryStreamExt, stream};
use logkv_storage::BucketError;
use logkv_storage::envelope::FormatVersion;

use crate::format::{Epoch, SegmentLink};
use crate::reader::LogReader;
use crate::state::{Checkpoint, TxidGap};

/// A checkpoint of format 3 with fewer gaps has dropped none.
const KEPT_GAP_COUNT: usize = 8;
const CONCURRENT_EPOCH_COUNT: usize = 128;

/// Returns the gaps above the floor that `state` lacks. A damaged segment hides its gap, and is no error.
pub async fn find_dropped_gaps(
    reader: &LogReader,
    state: &Checkpoint,
) -> Result<Vec<TxidGap>, BucketError> {
    let (settings, floor) = (&state.control.settings, state.control.get_floor());
    if settings.format_version != FormatVersion::V3 || settings.txid_gaps.len() < KEPT_GAP_COUNT {
        return Ok(Vec::new());
    }
    let read_previous_end = |epoch| async move {
        let header = reader.read_header(Epoch(epoch).get_position(0)).await;
        ignore_damage(header.map(|header| header.previous))
    };
    let epochs = stream::iter(floor.position.epoch.0 + 1..=state.head.end.epoch.0);
    let ends: Vec<_> =
        epochs.map(read_previous_end).buffered(CONCURRENT_EPOCH_COUNT).try_collect().await?;
    let (end, last_txid) = (floor.position.get_next(), floor.last_txid);
    let mut links = vec![SegmentLink { end, last_txid, ..SegmentLink::default() }];
    links.extend(ends.into_iter().flatten().chain([state.head]));
    let mut spans: Vec<_> = links.windows(2).map(|pair| (pair[0], pair[1])).collect();
    spans.retain(|(start, end)| {
        start.last_txid < end.last_txid && !settings.txid_gaps.contains_key(&start.last_txid)
    });
    let searches = stream::iter(spans)
        .map(|(start, end)| async move { ignore_damage(find_gap(reader, start, end).await) });
    let gaps: Vec<_> = searches.buffered(CONCURRENT_EPOCH_COUNT).try_collect().await?;
    Ok(gaps.into_iter().flatten().filter(|gap| gap.start_txid < gap.end_txid).collect())
}

/// The first slot of an epoch without segments holds a seal, which is no valid header either.
fn ignore_damage<T>(outcome: Result<T, BucketError>) -> Result<Option<T>, BucketError> {
    match outcome {
        Err(BucketError::NotFound(_) | BucketError::Corrupt { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Returns the gap before the first transaction after `start`, which is in the epoch that ends at `end`.
async fn find_gap(
    reader: &LogReader,
    start: SegmentLink,
    end: SegmentLink,
) -> Result<TxidGap, BucketError> {
    let (epoch, start_txid) = (end.end.epoch, start.last_txid);
    let mut slots = start.end.max(epoch.get_position(0)).slot..end.end.slot;
    // That transaction is usually in one of the first slots.
    let mut max_step = 1;
    while !slots.is_empty() {
        let slot = slots.start + max_step.min((slots.end - slots.start) / 2);
        let header = reader.read_header(epoch.get_position(slot)).await?;
        if header.get_link().last_txid == start_txid {
            (slots.start, max_step) = (slot + 1, max_step.saturating_mul(4));
        } else if header.previous.last_txid > start_txid {
            slots.end = slot;
        } else {
            let end_txid = header.get_base_txid();
            return Ok(TxidGap { start_txid, end_txid, ..TxidGap::default() });
        }
    }
    let cause = format!("no segment follows txid {start_txid}");
    Err(BucketError::corrupt(&epoch.get_log_prefix(), cause))
}
