//! The segments of earlier epochs that an epoch's [`LogEnd`](super::log_end::LogEnd) starts with.
//!
//! Each segment records where the committed log ended when it was cut. Starting at the recovered log's last
//! segment, each step back along those records finds:
//!
//! 1. a committed segment. All earlier ones were found after its upload had started, so any loss is later;
//! 2. a segment that had landed before that start, and so before any loss;
//! 3. the segments that had landed before that one. A copy that lacks one of them lacks that one too.
//!
//! A fast epoch's end record stands for its packs, since they had landed before it was sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use logkv_log::fast_log::EndRecord;
use logkv_log::format::{Epoch, Position};
use logkv_log::reader::LogReader;
use logkv_log::state::LogState;
use logkv_protocol::Txid;
use logkv_storage::BucketError;

use super::term::Term;
use crate::process::Process;

const STEP_COUNT: usize = 3;
/// How long a successor waits for a listing before it uses a fallback.
pub const LISTING_TIMEOUT: Duration = Duration::from_secs(1);

pub struct InheritedLog {
    retained_start: Position,
    end: Position,
    fast_epochs: BTreeSet<Epoch>,
    /// The `committed_end` of the segments whose headers are in memory.
    committed_ends: BTreeMap<Position, Position>,
}

impl InheritedLog {
    pub fn new(state: &LogState) -> Self {
        let headers = state.tails.iter().flat_map(|tail| tail.iterate_headers(Txid::ZERO));
        Self {
            retained_start: state.committed.control.get_retained_start(),
            end: state.committed.head.end,
            fast_epochs: state.committed.control.fast_epochs.keys().copied().collect(),
            committed_ends: headers.map(|header| (header.position, header.committed_end)).collect(),
        }
    }

    /// Passes the last segments to the checks of `term`, and lets it commit once `log_check` has succeeded too.
    /// If its listings fail or are slow, reads of the segments replace it. An error ends the term.
    pub fn start_checks(
        mut self,
        process: &Process,
        term: &Arc<Term>,
        log_check: impl Future<Output = Result<(), BucketError>> + Send + 'static,
    ) {
        self.committed_ends.extend(process.take_committed_ends());
        let (reader, own_term) = (process.create_eager_reader(), term.clone());
        let (environment, fallback_reader) = (process.environment.clone(), process.reader.clone());
        term.spawn(async move {
            let read_segments = async {
                environment.sleep(LISTING_TIMEOUT).await;
                fallback_reader.verify_segments_without_listing(self.retained_start, self.end).await
            };
            let log_check = async {
                tokio::select! {
                    biased;
                    outcome @ (Ok(()) | Err(BucketError::Corrupt { .. })) = log_check => outcome,
                    outcome = read_segments => outcome,
                }
            };
            let inherit_segments = async {
                let positions = self.list_last_segments(&reader).await?;
                own_term.continuity.inherit_objects(self.list_objects(&positions));
                Ok(())
            };
            match futures::try_join!(log_check, inherit_segments) {
                Ok(_) => own_term.continuity.start_confirming(),
                Err(error) => own_term.end_with_error(&error),
            }
        });
    }

    /// Returns the objects that hold the segments at `positions`, or imply them, each by its last position.
    fn list_objects(&self, positions: &[Position]) -> BTreeMap<Position, String> {
        let is_fast = |position: &Position| self.fast_epochs.contains(&position.epoch);
        let objects = positions.chunk_by(|left, right| left.epoch == right.epoch && is_fast(left));
        let name_object = |last: &Position| match is_fast(last) {
            true => (*last, EndRecord::get_object_name(last.epoch)),
            false => (*last, last.get_object_name()),
        };
        objects.filter_map(<[_]>::last).map(name_object).collect()
    }

    /// Returns the retained segments whose presence no other segment implies.
    pub async fn list_last_segments(
        &self,
        reader: &LogReader,
    ) -> Result<Vec<Position>, BucketError> {
        let mut start = self.end;
        for _ in 0..STEP_COUNT {
            let Some(last) = start.get_previous().filter(|last| *last >= self.retained_start)
            else {
                break;
            };
            if self.fast_epochs.contains(&last.epoch) {
                start = last;
                break;
            }
            start = match self.committed_ends.get(&last) {
                Some(committed_end) => *committed_end,
                None => match reader.read_header(last).await {
                    Ok(header) => header.committed_end,
                    Err(error) => return reader.require_segment(last).await.and(Err(error)),
                },
            };
        }
        Ok(reader.list_positions(start.max(self.retained_start), self.end).await?.collect())
    }
}
