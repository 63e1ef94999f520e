//! What a shard is sent until it has caught up. It does no I/O.
//!
//! The sequencer never waits for a replica: one that falls behind both its shard's watermark and the
//! recent segments is reset to the manifest.

use logkv_log::shard::ShardId;
use logkv_log::state::LogState;
use logkv_log::wire::{CommitMark, ShardMessage, SubscriptionId};
use logkv_protocol::Txid;

use super::steps::{FeedStep, PlannedSlice};
use crate::commit::RecentSegments;

/// The connection has only one subscription.
const ID: SubscriptionId = SubscriptionId(0);

pub struct CatchUpCursor {
    shard_id: ShardId,
    /// The last mark, or `None` if the node has nothing.
    mark: Option<CommitMark>,
    is_finished: bool,
}

fn create_step(message: ShardMessage) -> FeedStep {
    FeedStep::from_shard_message(ID, message)
}

impl CatchUpCursor {
    /// Starts after `applied_txid`.
    pub fn new(shard_id: ShardId, applied_txid: Option<Txid>) -> Self {
        Self { shard_id, mark: applied_txid.map(CommitMark::new), is_finished: false }
    }

    /// Returns whether the last message has been planned.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Returns whether the next update needs segments that `feed` no longer has.
    pub fn has_backlog(&self, feed: &RecentSegments) -> bool {
        self.mark.is_none_or(|mark| mark.sent_txid < feed.get_start_txid())
    }

    /// Returns the steps that bring the node up to `feed`. With a backlog, they end at the committed txid, and
    /// `log` must be the state that `feed` belongs to. The first update without a backlog is the last.
    pub fn plan_update(&mut self, feed: &RecentSegments, log: Option<&LogState>) -> Vec<FeedStep> {
        let has_backlog = self.has_backlog(feed);
        assert!(log.is_some() || !has_backlog, "a backlog requires the log's state");
        let Some(state) = feed.get_control().find_shard(self.shard_id) else {
            self.is_finished = true;
            return vec![create_step(ShardMessage::End)];
        };
        let (mut steps, head) = (Vec::new(), feed.get_head());
        // A reset makes the replica cold, so the recent segments are sent even if they are below the watermark.
        let mut mark = match self.mark {
            Some(mark) if mark.sent_txid >= state.watermark || !has_backlog => mark,
            _ => {
                steps.push(create_step(ShardMessage::Reset(state.copy_for_replica(), head)));
                CommitMark::new(state.watermark)
            }
        };
        let after_txid = mark.sent_txid;
        let mut plan_mark = |sent_txid| {
            let mark = mark.advance_to(sent_txid, head.committed_txid)?;
            Some(create_step(ShardMessage::Commit(mark)))
        };
        // A backlog may take long to send, so its steps keep no segment in memory.
        let tail = log.and_then(|log| log.find_shard(self.shard_id)).filter(|_| has_backlog);
        let old_headers = tail.into_iter().flat_map(|(_, tail)| tail.iterate_headers(after_txid));
        let recent_segments = feed.iterate_segments(after_txid).filter(|_| !has_backlog);
        let segments = old_headers
            .take_while(|header| header.get_link().last_txid <= head.committed_txid)
            .map(|header| (header, None))
            .chain(recent_segments.map(|segment| (&segment.header, Some(segment))));
        for (header, recent_segment) in segments {
            let Some(slice) = PlannedSlice::new(ID, state.range, header) else { continue };
            // Reads wait for marks, so a mark goes ahead of the slices that it does not cover.
            steps.extend(plan_mark(header.previous.last_txid));
            steps.push(match recent_segment {
                Some(segment) => FeedStep::Slices(segment.clone(), vec![slice]),
                None => FeedStep::OldSlice(header.clone(), slice),
            });
        }
        steps.extend(plan_mark(if has_backlog {
            head.committed_txid
        } else {
            feed.get_cut_txid()
        }));
        if state.manifest_name.is_some() {
            steps.push(create_step(ShardMessage::State(state.copy_for_replica(), head)));
        }
        (self.mark, self.is_finished) = (Some(mark), !has_backlog);
        steps.extend(self.is_finished.then(|| create_step(ShardMessage::CaughtUp)));
        steps
    }
}
