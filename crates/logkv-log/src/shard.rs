//! What the log records about a shard, and how an indexer changes it.

use std::fmt;

use logkv_protocol::{HashRange, TenantHash, Txid};
use logkv_runtime::Instant;
use serde::{Deserialize, Serialize};

/// Identifies a shard. A split ends one ID and creates two, so an ID's range never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u64);

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// One indexer's right to commit manifests for one shard. Generations increase store-wide, and one
/// that no shard holds has ended permanently.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Generation(pub u64);

/// The committed state of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardState {
    /// The shard.
    pub id: ShardId,
    /// Its tenants. After a split, the manifest may also cover tenants outside the range.
    pub range: HashRange,
    /// The only generation whose commits are accepted.
    pub generation: Generation,
    /// The object name of the manifest, or `None` before the first commit.
    pub manifest_name: Option<String>,
    /// Highest txid that the manifest covers, inclusive. The tail holds the transactions above it.
    pub watermark: Txid,
    /// Figures from the last commit.
    pub summary: IndexSummary,
    /// The process that holds `generation`.
    pub indexer: Option<NodeId>,
    /// In txid order: the newest snapshot at or below the retention floor, and all later ones.
    /// Never empty: a shard starts with the empty snapshot at txid 0. A [`ShardSink`] may get only the last.
    pub snapshots: Vec<SnapshotCoverage>,
}

impl ShardState {
    /// Fails unless `commit` is of this state's generation, and extends its manifest.
    pub fn check_predecessor(&self, commit: &ManifestCommit) -> Result<(), String> {
        let Self { id, generation, manifest_name, watermark, .. } = self;
        let cause = if commit.generation != *generation {
            format!("is of {:?}; the current one is {generation:?}", commit.generation)
        } else if commit.previous_manifest_name != *manifest_name {
            let previous_name = &commit.previous_manifest_name;
            format!("follows {previous_name:?}; the current manifest is {manifest_name:?}")
        } else if commit.watermark < *watermark {
            format!("ends at txid {}; the watermark is {watermark}", commit.watermark)
        } else {
            return Ok(());
        };
        Err(format!("the commit for shard {id} is outdated: it {cause}"))
    }

    /// Returns a copy with only the newest snapshot. The whole list grows with the retained history.
    pub fn copy_for_replica(&self) -> Self {
        Self {
            manifest_name: self.manifest_name.clone(),
            snapshots: self.snapshots.last().cloned().into_iter().collect(),
            ..*self
        }
    }
}

/// The figures of an index that drive backpressure, splits and status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSummary {
    /// Delta layers that a latest read may visit.
    pub unmerged_delta_count: u64,
    /// The estimated size of the current state.
    pub live_size_bytes: u64,
    /// The size of every layer that the manifest references.
    pub stored_size_bytes: u64,
    /// The first hash of the upper half of the current state, unless one tenant holds most of it.
    pub median_hash: Option<TenantHash>,
    /// The deltas that wait for a state run, in percent of the state runs.
    #[serde(default)]
    pub state_lag_percent: u8,
}

/// A snapshot, and how much of the log it replaces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotCoverage {
    /// `None` for the empty snapshot at txid 0.
    pub snapshot: Option<SnapshotReference>,
    /// The shard's state is unchanged from the snapshot up to this txid, inclusive. It is
    /// [`Txid::MAX`] until the shard's next transaction, so an idle shard holds no segment back.
    pub covered_txid: Txid,
}

impl SnapshotCoverage {
    /// Returns the txid of the snapshot.
    pub fn get_txid(&self) -> Txid {
        self.snapshot.as_ref().map_or(Txid::ZERO, |snapshot| snapshot.txid)
    }
}

/// Identifies one start of a compute node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

/// A verified copy, under `snapshots/`, of a shard's state at one txid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotReference {
    /// The object that lists the snapshot's files.
    pub name: String,
    /// The snapshot covers the shard's transactions up to this txid, inclusive.
    pub txid: Txid,
}

/// An indexer's request to replace a shard's manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestCommit {
    /// The shard.
    pub shard_id: ShardId,
    /// Must be the shard's generation.
    pub generation: Generation,
    /// Must be the shard's manifest.
    pub previous_manifest_name: Option<String>,
    /// Durable, as is every object that it references.
    pub manifest_name: String,
    /// The previous watermark, or a higher txid that was passed to [`ShardSink::commit_through`].
    pub watermark: Txid,
    /// The wrapping sum of the checksums of the shard's transactions above the previous watermark
    /// and up to `watermark`. The sequencer compares it with the log.
    pub flushed_checksum: u64,
    /// Figures of the new manifest.
    pub summary: IndexSummary,
    /// A new snapshot, whose txid is at most `watermark`. From format 5 on, it replaces those from its txid on.
    pub snapshot: Option<SnapshotReference>,
}

/// Receives one shard's part of the log. Calls are serialized and must not block.
///
/// Slices arrive while their segment is being uploaded, so a sink indexes them ahead of the commit,
/// which then costs one store. The first call is [`Self::reset`].
pub trait ShardSink: Send + Sync {
    /// Discards everything. The slices that follow hold every transaction above `state.watermark`.
    fn reset(&self, state: &ShardState);

    /// Adds the shard's transactions of one segment, which may be uncommitted. They are verified,
    /// sorted by (tenant, txid), and above every txid that was appended before.
    fn append_slice(&self, slice: bytes::Bytes);

    /// Every transaction of the shard up to `txid` has been appended and is committed. `txid` is
    /// the last txid of a segment or the watermark of [`Self::reset`], and never decreases
    /// between resets.
    fn commit_through(&self, txid: Txid);

    /// Discards the transactions above the last [`Self::commit_through`], because their epoch or the
    /// connection ended. Their txids may be assigned again.
    fn discard_uncommitted(&self);

    /// Every transaction of the shard up to `txid`, which ends a segment, has been appended and stays in the log, so
    /// [`Self::discard_uncommitted`] keeps it. Reads may use it. Watches wait for [`Self::commit_through`],
    /// since without a sequencer a later barrier can still be lower. Unlike the other calls, it may
    /// overlap [`Self::append_slice`] and a lower [`Self::commit_through`].
    fn mark_durable(&self, _txid: Txid) {}

    /// Assembling and appending the last slice, of `size_bytes`, took from `start` to `end`.
    fn record_work(&self, _start: Instant, _end: Instant, _size_bytes: usize) {}

    /// No later slice can follow, because a committed segment is missing or corrupt. This holds until
    /// the next [`Self::commit_through`] or [`Self::reset`].
    fn report_unreadable_segment(&self, _cause: &str) {}

    /// A control record changed the shard's state. `state.watermark` is committed or durable here.
    fn update_state(&self, state: &ShardState);
}
