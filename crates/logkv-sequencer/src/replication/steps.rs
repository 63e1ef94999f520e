//! What a cursor tells its driver to send.

use std::sync::Arc;

use logkv_log::format::SegmentHeader;
use logkv_log::wire::{FeedMessage, ShardMessage, SubscriptionId};
use logkv_protocol::HashRange;

use crate::commit::RecentSegment;

/// One subscription's part of a segment.
#[derive(Clone, Copy)]
pub struct PlannedSlice {
    pub id: SubscriptionId,
    pub range: HashRange,
    pub size_bytes: usize,
    /// Whether the transactions that the node has from its peers are omitted.
    pub is_order: bool,
    /// Whether it is not the subscription's regular share of the end of the log. Its bytes then need the resend budget.
    pub is_late: bool,
}

impl PlannedSlice {
    /// Returns the whole and late slice of `range`, unless it is empty.
    pub fn new(id: SubscriptionId, range: HashRange, header: &SegmentHeader) -> Option<Self> {
        let size_bytes = header.find_slice(range).len();
        (size_bytes > 0).then_some(Self { id, range, size_bytes, is_order: false, is_late: true })
    }
}

pub enum FeedStep {
    Message(FeedMessage),
    /// The slice of a committed segment that the sequencer may not have in memory.
    OldSlice(Arc<SegmentHeader>, PlannedSlice),
    Slices(RecentSegment, Vec<PlannedSlice>),
}

impl FeedStep {
    pub fn from_shard_message(id: SubscriptionId, message: ShardMessage) -> Self {
        Self::Message(FeedMessage::Shard(id, message))
    }

    pub fn get_slices(&self) -> &[PlannedSlice] {
        match self {
            Self::Message(_) => &[],
            Self::OldSlice(_, slice) => std::slice::from_ref(slice),
            Self::Slices(_, slices) => slices,
        }
    }
}
