//! Finding the segment that holds a txid.

use std::collections::VecDeque;

use futures::future::try_join_all;
use logkv_log::format::{Position, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_protocol::Txid;
use logkv_storage::BucketError;
use parking_lot::Mutex;

/// A round reads this many headers at once, or more while the distance is unknown.
const PROBES_PER_ROUND: u64 = 7;
/// The segments that eight consumers read in about 15 s at the peak.
const MAX_HINT_COUNT: usize = 1 << 14;

/// The segments that this node's readers have returned last, so that a consumer resumes without a search.
#[derive(Default)]
pub(crate) struct SegmentHints(Mutex<VecDeque<(Txid, Txid, Position)>>);

impl SegmentHints {
    pub(super) fn add_segment(&self, previous_txid: Txid, link: SegmentLink) {
        let mut hints = self.0.lock();
        hints.truncate(MAX_HINT_COUNT - 1);
        hints.push_front((previous_txid, link.last_txid, link.end));
    }

    /// Returns a position before which the log has no txid above `txid`.
    pub(super) fn find_start(&self, txid: Txid) -> Option<Position> {
        let hints = self.0.lock();
        let (_, last_txid, end) =
            hints.iter().find(|(previous, last, _)| (*previous..=*last).contains(&txid))?;
        if txid == *last_txid { Some(*end) } else { end.get_previous() }
    }
}

/// Returns the position of the first segment with a txid above `txid`, which the log has before `end`. If that
/// segment is unreadable, it may return the position of another unreadable one.
///
/// An expired segment counts as one below `txid`, so the search needs no start of the log. Most consumers resume near
/// the end, so the first round's distances from that grow exponentially.
pub(super) async fn find_segment(
    reader: &LogReader,
    txid: Txid,
    end: Position,
) -> Result<Position, BucketError> {
    let read_probe = async |position: Position| match reader.read_header(position).await {
        Ok(header) if header.get_link().last_txid > txid => Ok((position, Some(header.previous))),
        Err(error) if error.get_damaged_name().is_none() => Err(error),
        _ => Ok((position, None)),
    };
    // Invariant: the result is from `low` to before `high`.
    let (mut low, mut high) = (None::<Position>, end);
    loop {
        let slots: Vec<u64> = match low {
            // The segment before `high` has a txid above `txid`, so it is unreadable.
            Some(low) if low >= high => return Ok(high.get_previous().unwrap_or(low)),
            Some(low) => {
                let step = (high.slot - low.slot).div_ceil(PROBES_PER_ROUND + 1);
                (low.slot + step - 1..high.slot).step_by(step as usize).collect()
            }
            None if high.slot == 0 => return Ok(high),
            None => {
                let distances = std::iter::successors(Some(1), |distance| Some(distance * 8));
                let distances = distances.take_while(|distance| *distance < high.slot);
                distances.map(|distance| high.slot - distance).chain([0]).collect()
            }
        };
        let positions = slots.into_iter().map(|slot| high.epoch.get_position(slot));
        let mut probes = try_join_all(positions.map(read_probe)).await?;
        probes.sort_by_key(|(position, _)| std::cmp::Reverse(*position));
        for (position, previous) in probes {
            match previous {
                Some(previous) if previous.last_txid <= txid => return Ok(position),
                Some(previous) => high = previous.end,
                None => {
                    low = Some(position.get_next());
                    break;
                }
            }
        }
    }
}
