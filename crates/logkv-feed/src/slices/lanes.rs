//! The kinds of slices that nodes fetch. Each kind has a *lane* with its own window, connections, downloads and
//! cache, so a consumer of the feed of all tenants delays no replica, and one that is behind no other consumer.

use std::collections::BTreeMap;

use bytes::Bytes;
use logkv_log::format::{Position, Segment};
use logkv_log::reader::SEGMENT_SIZE_HINT_BYTES;
use logkv_log::shard::NodeId;
use logkv_log::wire::{PartitionQuery, PartitionSummary, Purpose, SliceReference};
use logkv_runtime::ThreadPool;
use logkv_storage::Priority;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use super::connection::SourceConnection;
use super::server::SegmentStore;
use super::sources::{MAX_SERVER_COUNT, SliceSource, SourceHealth};

/// Names a part of a committed segment.
pub(crate) trait SliceQuery:
    Copy + Send + Sync + Serialize + DeserializeOwned + 'static
{
    /// What a server says about the slice, beside its bytes. A refusal has the default.
    type Summary: Default + Send + Sync + Serialize + DeserializeOwned + 'static;

    fn get_position(self) -> Position;
    fn estimate_size(self) -> u32;
    fn get_lane(self, slices: &Slices) -> &Lane<Self>;
    fn create_purpose(recipient_id: NodeId) -> Purpose;
    /// Returns the slice without copying it, unless `segment` cannot be the named one.
    fn select_slice(self, segment: &Segment) -> Option<(Self::Summary, Bytes)>;
    /// Returns whether `bytes` are intact and are the named slice.
    fn matches_slice(self, summary: &Self::Summary, bytes: &[u8]) -> bool;
}

pub(crate) struct LaneSettings {
    /// The value of the label `lane` in metrics.
    pub name: &'static str,
    /// The slices that a node has requested and not received.
    pub window_bytes: u32,
    /// The segments that a server keeps.
    pub capacity_bytes: usize,
    pub max_server_count: usize,
    /// The priority of a server's downloads.
    pub priority: Priority,
    pub pool: ThreadPool,
}

/// A small window keeps the link's queue short. The capacity is a server's share of the largest tail that a store
/// admits by default. A server reads for the whole cluster, so the limit on one node's request rate does not apply.
const REPLICA_LANE: LaneSettings = LaneSettings {
    name: "replicas",
    window_bytes: 16 << 20,
    capacity_bytes: (2 << 30) / MAX_SERVER_COUNT,
    max_server_count: MAX_SERVER_COUNT,
    priority: Priority::Control,
    pool: ThreadPool::Stream,
};
/// Its downloads cannot exceed the log's rate, so they need no limit either.
const RECENT_FEED_LANE: LaneSettings = LaneSettings {
    name: "recent_feeds",
    window_bytes: 32 << 20,
    capacity_bytes: 64 << 20,
    max_server_count: MAX_SERVER_COUNT,
    priority: Priority::Control,
    pool: ThreadPool::Bulk,
};
/// Its servers keep to their own request rates. Among 500 nodes, this many have 1,000 requests a second.
const PAST_FEED_LANE: LaneSettings = LaneSettings {
    name: "past_feeds",
    window_bytes: 64 << 20,
    capacity_bytes: 128 << 20,
    max_server_count: 128,
    priority: Priority::CatchUp,
    pool: ThreadPool::Background,
};

/// A node's state as a client and as a server of one kind of slices.
pub(crate) struct Lane<Q: SliceQuery> {
    pub(super) settings: LaneSettings,
    pub(super) window_bytes: Semaphore,
    pub(super) health: Mutex<SourceHealth>,
    pub(super) connections: Mutex<BTreeMap<SliceSource, SourceConnection<Q>>>,
    pub(super) segments: SegmentStore,
}

impl<Q: SliceQuery> Lane<Q> {
    fn new(settings: LaneSettings) -> Self {
        let (health, connections) = Default::default();
        let (window_bytes, segments) = (
            Semaphore::new(settings.window_bytes as usize),
            SegmentStore::new(settings.capacity_bytes),
        );
        Self { settings, window_bytes, health, connections, segments }
    }
}

pub(crate) struct Slices {
    replicas: Lane<SliceReference>,
    recent_feeds: Lane<PartitionQuery>,
    past_feeds: Lane<PartitionQuery>,
}

impl Default for Slices {
    fn default() -> Self {
        Self {
            replicas: Lane::new(REPLICA_LANE),
            recent_feeds: Lane::new(RECENT_FEED_LANE),
            past_feeds: Lane::new(PAST_FEED_LANE),
        }
    }
}

impl Slices {
    pub(super) fn list_stores(&self) -> [&SegmentStore; 3] {
        [&self.replicas.segments, &self.recent_feeds.segments, &self.past_feeds.segments]
    }
}

impl SliceQuery for SliceReference {
    type Summary = ();

    fn get_position(self) -> Position {
        self.location.position
    }

    fn estimate_size(self) -> u32 {
        self.size_bytes
    }

    fn get_lane(self, slices: &Slices) -> &Lane<Self> {
        &slices.replicas
    }

    fn create_purpose(recipient_id: NodeId) -> Purpose {
        Purpose::Slices { recipient_id }
    }

    fn select_slice(self, segment: &Segment) -> Option<((), Bytes)> {
        self.find_bytes(segment).map(|bytes| ((), bytes))
    }

    fn matches_slice(self, (): &(), bytes: &[u8]) -> bool {
        self.matches_bytes(bytes)
    }
}

impl SliceQuery for PartitionQuery {
    type Summary = Option<PartitionSummary>;

    fn get_position(self) -> Position {
        self.position
    }

    fn estimate_size(self) -> u32 {
        let hash_count = u128::from(self.range.last.0 - self.range.first.0) + 1;
        ((hash_count * u128::from(SEGMENT_SIZE_HINT_BYTES)) >> 64) as u32
    }

    fn get_lane(self, slices: &Slices) -> &Lane<Self> {
        if self.is_recent { &slices.recent_feeds } else { &slices.past_feeds }
    }

    fn create_purpose(recipient_id: NodeId) -> Purpose {
        Purpose::Partitions { recipient_id }
    }

    fn select_slice(self, segment: &Segment) -> Option<(Self::Summary, Bytes)> {
        let summary = PartitionSummary::new(&segment.header, self.range);
        Some((Some(summary), segment.get_slice(self.range)))
    }

    fn matches_slice(self, summary: &Self::Summary, bytes: &[u8]) -> bool {
        summary.is_some_and(|summary| {
            summary.link.end == self.position.get_next() && summary.reference.matches_bytes(bytes)
        })
    }
}
