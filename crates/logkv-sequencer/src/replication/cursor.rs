//! What one subscription of the feed sends next. It does no I/O.
//!
//! The sequencer never waits for a subscription: a node that falls behind both its shard's watermark and
//! the recent segments is reset to the manifest.

use std::sync::Arc;

use logkv_log::format::SegmentHeader;
use logkv_log::shard::{ShardId, ShardState};
use logkv_log::state::{ControlState, LogState};
use logkv_log::wire::ShardMessage;
use logkv_protocol::{HashRange, Txid};

use crate::commit::{RecentSegment, RecentSegments};

pub enum FeedStep {
    Message(ShardMessage),
    /// The slice of a segment that is read through the cache.
    OldSlice(Arc<SegmentHeader>),
    /// The slice of a recent segment, in full.
    Slice(RecentSegment),
    /// The slice of a recent segment, without the transactions that the node has.
    Order(RecentSegment),
}

pub struct FeedCursor {
    /// The control state that `state` is from.
    control: Arc<ControlState>,
    state: ShardState,
    /// The node then serves both halves from this subscription until it has loaded them.
    is_split: bool,
    /// The node has every slice up to this txid.
    sent_txid: Option<Txid>,
    /// The committed and the sent txid of the last mark. Invariant: neither decreases.
    mark: (Txid, Txid),
    sent_manifest_name: Option<String>,
    /// Whether the node lacks the writes that other nodes have passed on so far.
    is_first_update: bool,
}

impl FeedCursor {
    /// Starts after `applied_txid`. Returns `None` if the shard does not exist.
    pub fn new(
        feed: &RecentSegments,
        shard_id: ShardId,
        applied_txid: Option<Txid>,
    ) -> Option<Self> {
        let txid = applied_txid.unwrap_or_default();
        Some(Self {
            state: feed.get_control().find_shard(shard_id)?.copy_for_replica(),
            control: feed.get_control().clone(),
            is_split: false,
            sent_txid: applied_txid,
            mark: (txid, txid),
            sent_manifest_name: None,
            is_first_update: true,
        })
    }

    pub fn get_range(&self) -> HashRange {
        self.state.range
    }

    /// Returns whether the next update needs segments that `feed` no longer has.
    pub fn has_backlog(&self, feed: &RecentSegments) -> bool {
        self.sent_txid < Some(feed.get_start_txid())
    }

    /// Returns the steps that bring the node up to `feed`, or `None` if they need the tail of a shard that is
    /// split. With a backlog, `log` must be the state that `feed` belongs to.
    pub fn plan_update(
        &mut self,
        feed: &RecentSegments,
        log: Option<&LogState>,
    ) -> Option<Vec<FeedStep>> {
        assert!(log.is_some() || !self.has_backlog(feed), "a backlog requires the log's state");
        if !Arc::ptr_eq(&self.control, feed.get_control()) {
            self.control = feed.get_control().clone();
            match self.control.find_shard(self.state.id) {
                Some(state) => self.state = state.copy_for_replica(),
                None => self.is_split = true,
            }
        }
        if self.is_split && self.has_backlog(feed) {
            return None;
        }
        let (mut steps, head, watermark) = (Vec::new(), feed.get_head(), self.state.watermark);
        // After a split, shared writes go to the replicas of the halves, which use them up.
        let sends_slices = std::mem::take(&mut self.is_first_update) || self.is_split;
        // A reset makes the replica cold, so the recent segments are sent even if they are below `watermark`.
        let after_txid = match self.sent_txid {
            Some(txid) if txid >= watermark || !self.has_backlog(feed) => txid,
            _ => {
                steps.push(FeedStep::Message(ShardMessage::Reset(self.state.clone(), head)));
                self.mark = (watermark, watermark);
                watermark
            }
        };
        let tail = log.and_then(|log| log.find_shard(self.state.id));
        let old_headers = tail.into_iter().flat_map(|(_, tail)| tail.iterate_headers(after_txid));
        for header in old_headers {
            if header.get_link().last_txid > feed.get_start_txid() {
                break;
            }
            // Reads wait for marks, so a mark goes ahead of the slices that it does not cover.
            steps.extend(self.plan_mark(header.previous.last_txid, head.committed_txid));
            steps.push(FeedStep::OldSlice(header.clone()));
        }
        for segment in feed.iterate_segments(after_txid, self.state.range) {
            if self.mark.0 < head.committed_txid {
                steps
                    .extend(self.plan_mark(segment.header.previous.last_txid, head.committed_txid));
            }
            let create_step = if sends_slices { FeedStep::Slice } else { FeedStep::Order };
            steps.push(create_step(segment.clone()));
        }
        steps.extend(self.plan_mark(feed.get_cut_txid(), head.committed_txid));
        self.sent_txid = self.sent_txid.max(Some(feed.get_cut_txid()));
        if self.sent_manifest_name != self.state.manifest_name {
            self.sent_manifest_name.clone_from(&self.state.manifest_name);
            steps.push(FeedStep::Message(ShardMessage::State(self.state.clone(), head)));
        }
        Some(steps)
    }

    /// Marks that the node has every slice up to `sent_txid`, and which of those are committed.
    fn plan_mark(&mut self, sent_txid: Txid, committed_txid: Txid) -> Option<FeedStep> {
        let previous = self.mark;
        self.mark = (previous.0.max(sent_txid.min(committed_txid)), previous.1.max(sent_txid));
        let (txid, sent_txid) = self.mark;
        (self.mark != previous)
            .then_some(FeedStep::Message(ShardMessage::Commit { txid, sent_txid }))
    }
}
