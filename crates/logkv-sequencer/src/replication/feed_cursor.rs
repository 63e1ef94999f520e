//! What one node's feed sends next. It does no I/O.
//!
//! All of the node's shards share one position and one commit mark, so a shard without a new transaction
//! costs no message (journal/node-feed.md).

use std::sync::Arc;

use logkv_log::format::SegmentHeader;
use logkv_log::shard::ShardId;
use logkv_log::state::ControlState;
use logkv_log::wire::{CommitMark, FeedMessage, ShardMessage, SubscriptionId};
use logkv_protocol::{HashRange, Txid};

use super::steps::{FeedStep, PlannedSlice};
use crate::commit::RecentSegments;

struct Subscription {
    id: SubscriptionId,
    shard_id: ShardId,
    range: HashRange,
    /// [`FeedCursor::add_subscription`] has planned every slice up to this txid.
    start_txid: Txid,
    /// The node then serves both halves from this subscription until it has loaded them.
    is_split: bool,
    sent_manifest_name: Option<String>,
}

#[derive(Default)]
pub struct FeedCursor {
    /// Sorted by the first hash. The ranges of a split shard and its halves overlap.
    subscriptions: Vec<Subscription>,
    /// Invariant: every subscription has every slice up to `mark.sent_txid`.
    mark: CommitMark,
    /// The control state that every subscription has been compared with.
    control: Option<Arc<ControlState>>,
}

impl FeedCursor {
    /// Returns the steps that bring the shard from `sent_txid` up to `feed`. They have no orders, since
    /// the node may lack the writes that other nodes have passed on so far.
    pub fn add_subscription(
        &mut self,
        feed: &RecentSegments,
        id: SubscriptionId,
        shard_id: ShardId,
        sent_txid: Txid,
    ) -> Vec<FeedStep> {
        let Some(range) = feed.get_control().find_shard(shard_id).map(|state| state.range) else {
            return vec![FeedStep::from_shard_message(id, ShardMessage::End)];
        };
        if sent_txid < feed.get_start_txid() {
            return vec![FeedStep::from_shard_message(id, ShardMessage::Lagged)];
        }
        let (start_txid, is_split, sent_manifest_name) =
            (sent_txid.max(feed.get_cut_txid()), false, None);
        self.subscriptions.insert(
            self.subscriptions.partition_point(|other| other.range.first <= range.first),
            Subscription { id, shard_id, range, start_txid, is_split, sent_manifest_name },
        );
        self.control = None;
        let slices = feed.iterate_segments(sent_txid).filter_map(|segment| {
            let slice = PlannedSlice::new(id, range, &segment.header)?;
            Some(FeedStep::Slices(segment.clone(), vec![slice]))
        });
        let mark = CommitMark { txid: feed.get_head().committed_txid, sent_txid: start_txid };
        let messages = [ShardMessage::Commit(mark), ShardMessage::CaughtUp];
        slices.chain(messages.map(|message| FeedStep::from_shard_message(id, message))).collect()
    }

    pub fn remove_subscription(&mut self, id: SubscriptionId) {
        self.subscriptions.retain(|subscription| subscription.id != id);
    }

    /// Returns the steps that bring every subscription up to `feed`.
    pub fn plan_update(&mut self, feed: &RecentSegments) -> Vec<FeedStep> {
        let (sent_txid, committed_txid) = (self.mark.sent_txid, feed.get_head().committed_txid);
        let has_lagged = |subscription: &mut Subscription| {
            sent_txid.max(subscription.start_txid) < feed.get_start_txid()
        };
        let mut steps: Vec<_> = self
            .subscriptions
            .extract_if(.., has_lagged)
            .map(|subscription| FeedStep::from_shard_message(subscription.id, ShardMessage::Lagged))
            .collect();
        if self.subscriptions.is_empty() {
            return steps;
        }
        for segment in feed.iterate_segments(sent_txid) {
            let (slices, previous_txid) =
                (self.plan_slices(&segment.header, feed), segment.header.previous.last_txid);
            if slices.is_empty() {
                continue;
            }
            // Watches wait for the commit, so it goes ahead of the slices that it does not cover.
            if self.mark.txid < committed_txid && committed_txid <= previous_txid {
                steps.extend(self.plan_mark(previous_txid, committed_txid));
            }
            steps.push(FeedStep::Slices(segment.clone(), slices));
        }
        steps.extend(self.plan_mark(feed.get_cut_txid(), committed_txid));
        self.plan_states(feed, &mut steps);
        steps
    }

    /// Merges the subscriptions with the segment's directory, which is sorted by hash too.
    fn plan_slices(&self, header: &SegmentHeader, feed: &RecentSegments) -> Vec<PlannedSlice> {
        let (mut slices, mut next_hash) = (Vec::new(), None);
        let last_txid = header.get_link().last_txid;
        let is_late = last_txid <= feed.get_late_txid();
        for &Subscription { id, range, start_txid, is_split, .. } in &self.subscriptions {
            if next_hash < Some(range.first) {
                let remainder = HashRange { first: range.first, ..HashRange::ALL };
                let Some(entry) = header.iterate_entries(remainder).next() else { break };
                next_hash = Some(entry.tenant_hash);
            }
            if next_hash <= Some(range.last) && start_txid < last_txid {
                // After a split, shared writes go to the replicas of the halves, which use them up.
                let slice = PlannedSlice::new(id, range, header);
                slices.extend(slice.map(|slice| PlannedSlice {
                    is_order: !is_split,
                    is_late,
                    ..slice
                }));
            }
        }
        slices
    }

    fn plan_mark(&mut self, sent_txid: Txid, committed_txid: Txid) -> Option<FeedStep> {
        let mark = self.mark.advance_to(sent_txid, committed_txid)?;
        Some(FeedStep::Message(FeedMessage::Commit(mark)))
    }

    /// Adds the states that have a new manifest. They must follow the mark that covers their watermarks.
    fn plan_states(&mut self, feed: &RecentSegments, steps: &mut Vec<FeedStep>) {
        let control = feed.get_control();
        if self.control.replace(control.clone()).is_some_and(|old| Arc::ptr_eq(&old, control)) {
            return;
        }
        for subscription in &mut self.subscriptions {
            let state = &control.shards[control.find_shard_index(subscription.range.first)];
            subscription.is_split = state.id != subscription.shard_id;
            if !subscription.is_split && subscription.sent_manifest_name != state.manifest_name {
                subscription.sent_manifest_name.clone_from(&state.manifest_name);
                let message = ShardMessage::State(state.copy_for_replica(), feed.get_head());
                steps.push(FeedStep::from_shard_message(subscription.id, message));
            }
        }
    }
}
