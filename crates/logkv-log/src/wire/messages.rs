//! The messages of each kind of connection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::v1::{GetUsageResponse, Status};
use logkv_protocol::{Error, HashRange, RequestId, Timestamp, Txid};
use logkv_runtime::{Delay, Instant, ThreadPool};
use serde::{Deserialize, Serialize};

use super::relay::TrafficClass;
use super::{
    Precondition, ReadSet, SettingsRequest, SizeTask, SliceLocation, SliceOrder, SliceReference,
    UsageCall, ViewChange, extensible,
};
use crate::activity::TenantRates;
use crate::admin_event::Operator;
use crate::format::{ClaimReference, Epoch, Position, SegmentLink};
use crate::shard::{Generation, ManifestCommit, NodeId, ShardId, ShardState};
use crate::state::{BulkFence, ControlState, SettingsChange, StoreSettings};

/// What a connection is for. A copy of the store repeats epochs and may take over addresses, so it names its
/// server by a claim or a node ID. Only `Control` cannot, whose node checks the [`EpochOrigin`] instead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// [`NodeMessage`] up and [`SequencerMessage`] down. A standby holds it until it is active.
    Control { node_id: NodeId, url: String, clock_id: String, send_time: NodeTime },
    /// [`super::WriteHeaders`] with the transactions as payload up, and [`super::WriteReplies`] down.
    Writes { claim: ClaimReference, node_id: NodeId },
    /// [`FeedRequest`] up and [`FeedMessage`] down, for all of a node's shards that have caught up.
    Feed(ClaimReference),
    /// Like `Feed`, for one shard that the node has applied up to `applied_txid`, until it has caught up.
    CatchUp { claim: ClaimReference, shard_id: ShardId, applied_txid: Option<Txid> },
    /// `StandbyStage` up and `StandbyMessage` down.
    Standby { claim: ClaimReference, address: String, zone: String, clock_id: String },
    /// `StandbyReport` up and `Heartbeat` down.
    Heartbeats(ClaimReference),
    /// From this node to another: `Vec<u64>` of write IDs, with the transactions as payload.
    Peer { sender_id: NodeId, recipient_id: NodeId },
    /// To another node: [`super::SliceRequest`] up and [`super::SliceReply`] down. From format 6 on.
    Slices { recipient_id: NodeId },
    /// Like `Slices`, to the sequencer, which has only the end of the log.
    RecentSlices(ClaimReference),
    /// Like `Slices`, with a [`super::PartitionQuery`] up, and its optional summary after each reply.
    Partitions { recipient_id: NodeId },
    /// From a member to its relay: [`super::relay::RelayMessage`] in both directions. From format 6 on.
    RelayLink { recipient_id: NodeId, claim: ClaimReference },
    /// Like `RelayLink`, from a relay to the sequencer, for all of its members.
    Trunk { claim: ClaimReference, relay_id: NodeId, trunk_id: u64, class: TrafficClass },
}

impl Purpose {
    /// Returns whether a compute node serves the connection, and not a sequencer.
    pub fn is_for_node(&self) -> bool {
        use Purpose::{Partitions, Peer, RelayLink, Slices};
        matches!(self, Peer { .. } | Slices { .. } | Partitions { .. } | RelayLink { .. })
    }

    /// Returns the threads that serve the connection.
    pub fn get_pool(&self) -> ThreadPool {
        match self {
            Self::Control { .. }
            | Self::Heartbeats(_)
            | Self::Trunk { class: TrafficClass::Control, .. } => ThreadPool::Request,
            Self::RelayLink { .. } => ThreadPool::Control,
            Self::Writes { .. }
            | Self::Trunk { class: TrafficClass::Data, .. }
            | Self::Peer { .. }
            | Self::Slices { .. }
            | Self::RecentSlices(_)
            | Self::Feed(_)
            | Self::CatchUp { .. }
            | Self::Standby { .. } => ThreadPool::Stream,
            Self::Partitions { .. } => ThreadPool::Bulk,
        }
    }
}

/// What an epoch continues. A restored bucket repeats epochs and txids, but no claimant ID.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EpochOrigin {
    pub epoch: Epoch,
    pub claimant_id: u128,
    pub predecessor: Option<Predecessor>,
    /// The end of the earlier epochs.
    pub start: SegmentLink,
    /// As in the epoch's claim.
    pub promotion_epoch: Epoch,
}

/// The claimant of the previous epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Predecessor {
    pub claimant_id: u128,
    /// Whether its successor has reached it or is the same process, and so uses the same bucket.
    pub was_met: bool,
}

/// A reading of the sending node's monotonic clock, which only that node interprets.
pub type NodeTime = Duration;

#[derive(Debug, Serialize, Deserialize)]
pub enum NodeMessage {
    Heartbeat(NodeTime),
    Barrier(Barrier),
    Report(#[serde(with = "super::node_report")] NodeReport),
    Call(u64, #[serde(with = "extensible")] Call),
    /// The lowest [`ClusterView::first_epoch`] that the node has received.
    FirstEpoch(Epoch),
    /// The node will exit once [`ClusterView::nodes`] lacks it.
    Stop,
    /// A client has reached the node in the last second. It may precede the welcome.
    ClientContact,
    /// The node leaves since it has heard nothing from the sequencer, and keeps its shards.
    Timeout,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum SequencerMessage {
    /// Why the process claims no epoch. It may precede all other messages.
    LogDamage(String),
    /// Precedes the welcome. The sequencer accepts writes, and answers them once it is active.
    Recovered(#[serde(with = "extensible")] EpochOrigin),
    /// The first message of an active sequencer, with its time.
    Welcome(#[serde(with = "extensible")] Arc<ClusterView>, Timestamp),
    /// The sequencer answers barriers only until a successor is ready, and accepts no more writes.
    Handoff,
    /// Answers a heartbeat.
    Heartbeat {
        head: Head,
        store_time: Timestamp,
        /// That of the node's heartbeat.
        send_time: NodeTime,
    },
    Barrier(BarrierReply),
    /// Relative to the previous view on this connection.
    View(#[serde(with = "extensible")] Box<ViewChange>),
    Reply(u64, #[serde(with = "extensible")] Result<Reply, Error>),
}

/// A request for the committed txid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Barrier {
    pub id: u64,
    pub send_time: NodeTime,
    pub kind: BarrierKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BarrierKind {
    /// Answered at once, under the lease.
    Immediate,
    /// Answered after a probe that starts later.
    Probed,
    /// Answered once the read horizon is later than in the previous reply, so possibly after a commit.
    Renewal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BarrierReply {
    pub barrier: Barrier,
    /// When the barrier arrived, on the sequencer's monotonic clock.
    pub arrival_time: Duration,
    pub head: Head,
    pub proof: LeaseProof,
    pub horizon: ReadHorizon,
}

/// A promise that the head of a [`BarrierReply`] stays the latest for a while.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadHorizon {
    /// Exclusive, on the sequencer's monotonic clock. Invariant: within its lease.
    pub end: Duration,
    /// How far a renewal extends it. 0 if the node gets no horizons.
    pub length: Duration,
    /// Whether every process has the sequencer's clock, so that nothing commits while that stands still.
    pub is_single_host: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    pub committed_txid: Txid,
    pub floor_txid: Txid,
    /// The committed log reaches this position, which control records advance too.
    pub end: Position,
}

/// Why no successor had acknowledged a write when a barrier was answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LeaseProof {
    /// A probe that started after the barrier arrived found no successor. This needs no clock.
    Probed,
    /// The node's message with this time preceded a successful probe, whose lease is valid on the
    /// sequencer's clock. The node checks it on its own.
    Leased(NodeTime),
}

impl LeaseProof {
    /// Checks the proof on the node's clock, since the sequencer's may have stood still.
    pub fn is_valid(self, now: Instant, lease: Duration) -> bool {
        match self {
            Self::Probed => true,
            Self::Leased(echo) => now - Instant::from_origin(echo) < lease,
        }
    }
}

/// What a node tells the sequencer every second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    /// See [`NodeLocation::zone`].
    pub zone: String,
    /// The shards that the node holds.
    pub shards: BTreeMap<ShardId, ShardReport>,
    /// The utilization of the request threads.
    pub busy_percent: u8,
    /// Whether the node's last probe of the bucket failed.
    pub lacks_bucket: bool,
    /// Open watches.
    pub watch_count: u64,
    /// See [`logkv_runtime::Environment::list_problems`].
    pub problems: Vec<String>,
    /// The busiest and the most throttled tenants.
    pub tenants: TenantRates,
    /// How long the node waits for its resources.
    pub delays: NodeDelays,
    /// The bytes of each shard's current state that the node has cached, whether or not it is assigned.
    pub cached_bytes: BTreeMap<ShardId, u64>,
    /// The bytes that the node's replicas can pin.
    pub disk_capacity_bytes: u64,
    /// The share of the disk's capacity that requests use.
    pub disk_busy_percent: u8,
    /// The last measured rate of the link to the bucket, or 0 if it is unknown.
    pub download_bytes_per_s: u64,
    /// Whether its probe of the bucket is overdue, but has not failed. Set only with
    /// [`ClusterView::has_bucket_fault`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_probe_late: bool,
    /// The bytes of tails that fit in the node's memory. Unknown for a node of an earlier release.
    #[serde(skip)]
    pub tail_capacity_bytes: Option<u64>,
    /// The key bytes that each replica's tail holds in addition to its records. Empty for an earlier release.
    #[serde(skip)]
    pub tail_key_bytes: BTreeMap<ShardId, u64>,
    /// For each of `shards`. Empty for an earlier release.
    #[serde(skip)]
    pub progress: BTreeMap<ShardId, ReplicaProgress>,
}

/// How a replica keeps up with the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaProgress {
    /// How long ago its node learned of the first commit that it has not applied.
    pub lag: Duration,
    /// Whether it has fallen behind, and has not caught up since.
    pub is_behind: bool,
    /// The recent rate of the slices that it appends.
    pub applied_bytes_per_s: u64,
    /// The share of the time that this takes.
    pub busy_percent: u8,
}

impl ReplicaProgress {
    /// Returns whether its work is a measure of its capacity. That of a few small writes overstates their cost.
    pub fn is_busy(self) -> bool {
        self.busy_percent >= 25
    }

    /// Returns whether it may limit its shard's writes. Its node then reports more often.
    pub fn is_strained(self) -> bool {
        self.is_behind || self.is_busy()
    }
}

/// The delays of a node's probes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeDelays {
    /// Those of its timers.
    pub processor: Delay,
    /// Those of reads from its disk, or 0 while no request needs that.
    pub disk: Delay,
    /// How far a serving replica is behind the commits, if that delays its reads.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub feed: Option<Duration>,
}

impl NodeDelays {
    /// Returns each delay with the name of its resource.
    pub fn list_resources(self) -> [(&'static str, Delay); 3] {
        let feed = self.feed.map(|mean| Delay { mean, stalled_percent: 100 }).unwrap_or_default();
        [("processor", self.processor), ("disk", self.disk), ("feed", feed)]
    }
}

/// A node's replica of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardReport {
    /// Whether the current state is on the local disk.
    pub is_warm: bool,
    /// Reads served.
    pub requests_per_s: u64,
    /// The bytes that a complete replica pins, or 0 until it has the manifest.
    pub size_bytes: u64,
    /// The reads from the disk that requests cause.
    pub disk_reads_per_s: u64,
}

/// The cluster, as the active sequencer announces it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterView {
    /// The sequencer's epoch.
    pub epoch: Epoch,
    /// The epoch since which some node has survived each change of the sequencer. No process joins a
    /// cluster on another bucket, so that of a copy is above every copied claim.
    pub first_epoch: Epoch,
    /// Increases with every change within the epoch.
    pub version: u64,
    /// The active sequencer and its standbys.
    pub sequencer_addresses: Vec<String>,
    /// The length of the sequencer's read lease.
    pub lease: Duration,
    /// It grows with the nodes, and spaces what they would otherwise all send at once: small writes without a
    /// relay, barriers at the end of a horizon, and the reports of strained replicas.
    pub message_interval: Duration,
    /// The committed settings.
    pub settings: Arc<StoreSettings>,
    /// False while a new sequencer waits for the nodes to report, and once a handoff is announced. Nodes
    /// keep their routes meanwhile.
    pub has_placement: bool,
    /// Each connected node, except observers and stopping nodes that may exit.
    pub nodes: BTreeMap<NodeId, NodeLocation>,
    /// In hash order.
    pub shards: Vec<ShardRoute>,
    /// The nodes that get a shard's reads only if it has no other serving replica.
    pub slow_nodes: BTreeSet<NodeId>,
    /// Whether every node must probe the bucket, to show whether it shares another's fault.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_bucket_fault: bool,
}

impl ClusterView {
    /// Returns what both ends of a control connection add to their silence timeout. A node that is
    /// dropped by mistake costs the download of its shards, and the more nodes share the sequencer's
    /// link, the longer a retransmission can take.
    pub fn get_silence_allowance(&self) -> Duration {
        const ALLOWANCE_PER_NODE: Duration = Duration::from_millis(5);
        ALLOWANCE_PER_NODE * self.nodes.len() as u32
    }
}

/// Where a node runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeLocation {
    /// Where clients and other nodes reach it.
    pub url: String,
    /// Empty if it has none, and then shares a zone with no other node.
    pub zone: String,
}

/// The nodes that hold one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardRoute {
    /// The shard.
    pub id: ShardId,
    /// Its tenants.
    pub range: HashRange,
    /// The nodes that requests go to.
    pub serving: Vec<NodeId>,
    /// The nodes that must hold the shard, including those that are still loading it.
    pub assigned: Vec<NodeId>,
    /// The committed indexer.
    pub indexer: Option<(NodeId, Generation)>,
}

/// A request to the sequencer. Each is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    CommitManifest(ManifestCommit),
    /// For a change whose repeat has no effect, whatever was changed in between.
    ChangeSettings(SettingsChange),
    CommitSettingsRequest {
        request_id: RequestId,
        request: SettingsRequest,
        precondition: Precondition,
    },
    /// Answered with the fence's version. A repeat only makes running commands send a transaction again.
    FenceBulkWrites(BulkFence),
    ResolveTime(Timestamp),
    /// Answered with the earliest retained time that resolves to this txid or a higher one.
    FindCommitTime(Txid),
    /// Answered once everything that has a txid is committed.
    WaitForUploads,
    /// Answered once the bucket has been found to hold the end of the log.
    ConfirmLog,
    GetControlState,
    GetStatus,
    Handoff(Epoch),
    RenewGeneration(ShardId, Generation),
    ReportRebuild,
    /// For a node that cannot read the epoch's claim from the bucket.
    ReadClaimant(Epoch),
    /// Answered with the URL of the node that an operator's text names.
    ResolveNodeUrl(String),
    /// A call whose change is an event of the admin history.
    AsOperator(Operator, Box<Call>),
    Usage(UsageCall),
    /// Answered once the standard bucket alone holds everything that is committed. It needs format 6.
    WaitUntilStored,
}

impl Call {
    /// Returns whether a relay may hold the call and its reply for a moment. Even an idle node repeats these.
    pub fn is_deferrable(&self) -> bool {
        matches!(self, Self::Usage(UsageCall::TakeSizeTasks(..)))
    }

    /// Returns whether the call changes the log or the active sequencer.
    pub fn has_effect(&self) -> bool {
        if let Self::AsOperator(_, call) = self {
            return call.has_effect();
        }
        matches!(
            self,
            Self::CommitManifest(_)
                | Self::ChangeSettings(_)
                | Self::CommitSettingsRequest { .. }
                | Self::FenceBulkWrites(_)
                | Self::Handoff(_)
                | Self::RenewGeneration(..)
        )
    }
}

#[derive(Debug, Serialize, Deserialize, derive_more::TryInto)]
pub enum Reply {
    Done,
    Txid(Txid),
    Time(Timestamp),
    ControlState(Box<ControlState>),
    Status(#[serde(with = "extensible::protobuf")] Box<Status>),
    /// Absent if the epoch has no claim.
    ClaimantId(Option<u128>),
    Url(String),
    SizeTasks(Vec<SizeTask>),
    Usage(#[serde(with = "extensible::protobuf")] Box<GetUsageResponse>),
    Txids(Vec<Txid>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteHeader {
    pub id: u64,
    pub content_hash: u64,
    pub read_set: Option<Box<ReadSet>>,
    /// The ID under which the node has passed the write to the replicas of its shard, if it has.
    pub shared_id: Option<u64>,
}

pub type WriteReply = (u64, WriteOutcome);

/// An acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The transaction's txid.
    pub txid: Txid,
    /// Its commit time.
    pub time: Timestamp,
}

/// The result of one write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriteOutcome {
    /// The write is in the log, through this attempt or an earlier one.
    Committed(Commit),
    /// This attempt is in the log, and its adds wrote these values.
    Added(Commit, Vec<i64>),
    /// Not applied: the sequencer does not know every write after the read set's snapshot. The next
    /// barrier returns one that is recent enough.
    StaleSnapshot,
    /// The error says whether the write may have been applied.
    Failed(#[serde(with = "extensible")] Error),
}

/// Names a subscription within one connection, which never uses it again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubscriptionId(pub u64);

#[derive(Debug, Serialize, Deserialize)]
pub enum FeedRequest {
    /// Answers [`FeedMessage::Ping`].
    Pong,
    /// The node has every slice of the shard up to `sent_txid`, and none above it.
    Subscribe {
        id: SubscriptionId,
        shard_id: ShardId,
        sent_txid: Txid,
    },
    Unsubscribe(SubscriptionId),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FeedMessage {
    Shard(SubscriptionId, ShardMessage),
    /// Applies to each subscription that has received [`ShardMessage::CaughtUp`].
    Commit(CommitMark),
    /// The node's answer shows that it has received everything before.
    Ping,
}

/// Every slice up to `sent_txid` precedes the mark, and those up to `txid` are committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitMark {
    pub txid: Txid,
    pub sent_txid: Txid,
}

impl CommitMark {
    /// Returns the mark of a shard that has the committed slices up to `txid`, and no others.
    pub fn new(txid: Txid) -> Self {
        Self { txid, sent_txid: txid }
    }

    /// Raises the mark to the slices up to `sent_txid`. Returns the new mark if it has changed.
    pub fn advance_to(&mut self, sent_txid: Txid, committed_txid: Txid) -> Option<Self> {
        let previous = *self;
        self.txid = self.txid.max(sent_txid.min(committed_txid));
        self.sent_txid = self.sent_txid.max(sent_txid);
        (*self != previous).then_some(*self)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ShardMessage {
    /// The head is at least as new as the state.
    Reset(#[serde(with = "extensible")] ShardState, Head),
    /// The slice is the payload. Only in format 5.
    Slice,
    /// Replaces a slice. The payload has the transactions that are not shared. Only in format 5.
    Order(SliceOrder),
    Commit(CommitMark),
    /// The head is at least as new as the state.
    State(#[serde(with = "extensible")] ShardState, Head),
    /// The shard has reached the end of the log, and the node's feed continues it.
    CaughtUp,
    /// The subscription has ended, since it needs segments that only [`Purpose::CatchUp`] sends.
    Lagged,
    /// The shard was split, and the node lacks a part of its tail.
    End,
    /// The next segment is missing or corrupt, as the text says. The connection closes after it. Only in format 5.
    Unreadable(String),
    /// The payload is the slice, or else is empty, and the node fetches the slice once that is committed.
    Reference(SliceReference),
    /// An order, whose slice the node fetches if it lacks a write at the commit.
    LocatedOrder(SliceLocation, SliceOrder),
}
