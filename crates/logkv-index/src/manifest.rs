//! The stored description of a shard's layers.

use std::collections::BTreeSet;

use bytes::Bytes;
use logkv_protocol::{HashRange, Timestamp, Txid};
use logkv_storage::envelope::Stored;
use serde::{Deserialize, Serialize};

/// An immutable object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ObjectMeta {
    pub name: String,
    pub size_bytes: u64,
    /// Where the envelope at its end starts. An image's value file has none.
    pub footer_offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyFileMeta {
    pub object: ObjectMeta,
    pub tenants: HashRange,
    /// The sort key and the txid of the last entry.
    pub last_entry: (Bytes, Txid),
    pub entry_count: u64,
}

/// A file of transactions, or in an image of values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceMeta {
    pub object: ObjectMeta,
    pub tenants: HashRange,
    /// The end of the flush that wrote it, which its sibling files share.
    pub through_txid: Txid,
}

/// A delta with the changes in `(after_txid, through_txid]`, or an image at `through_txid`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunMeta {
    pub after_txid: Txid,
    pub through_txid: Txid,
    /// The commit time of a delta's first transaction.
    pub first_commit_time: Timestamp,
    /// In entry order.
    pub key_files: Vec<KeyFileMeta>,
    /// Invariant: reading them in order gives each tenant's transactions in txid order.
    pub sources: Vec<SourceMeta>,
    /// The wrapping sum of the entries' digests, which a compaction of this run must reproduce.
    pub digest: u64,
    /// The flushes that were merged into it.
    pub flush_count: u64,
}

impl RunMeta {
    pub fn iterate_objects(&self) -> impl Iterator<Item = &ObjectMeta> {
        let key_files = self.key_files.iter().map(|file| &file.object);
        key_files.chain(self.sources.iter().map(|source| &source.object))
    }

    /// Returns the size of the files that hold a tenant of `range`.
    pub fn get_size(&self, range: HashRange) -> u64 {
        let key_files = self.key_files.iter().map(|file| (file.tenants, &file.object));
        let files =
            key_files.chain(self.sources.iter().map(|source| (source.tenants, &source.object)));
        files
            .filter(|(tenants, _)| tenants.overlaps(range))
            .map(|(_, object)| object.size_bytes)
            .sum()
    }
}

impl Stored for RunMeta {
    const MAGIC: [u8; 4] = *b"LKSN";
}

/// An image and the deltas that follow it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WindowMeta {
    /// Empty at txid 0 in a shard's first window.
    pub image: RunMeta,
    /// The object that holds a copy of `image`, for readers of `snapshots/`.
    pub snapshot_name: Option<String>,
    /// Invariant: contiguous in txid order, from the image on.
    pub deltas: Vec<RunMeta>,
}

impl Stored for WindowMeta {
    const MAGIC: [u8; 4] = *b"LKWI";
}

impl WindowMeta {
    pub fn iterate_runs(&self) -> impl Iterator<Item = &RunMeta> {
        std::iter::once(&self.image).chain(&self.deltas)
    }

    pub fn list_object_names(&self) -> BTreeSet<String> {
        let objects = self.iterate_runs().flat_map(RunMeta::iterate_objects);
        objects.map(|object| object.name.clone()).chain(self.snapshot_name.clone()).collect()
    }
}

/// A window that has ended, and is described in an object of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClosedWindow {
    pub name: String,
    /// It serves reads from `image_txid` up to `end_txid`, exclusive.
    pub image_txid: Txid,
    pub end_txid: Txid,
    pub size_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The highest txid that the layers cover, inclusive.
    pub watermark: Txid,
    /// Invariant: contiguous in txid order, up to the open window's image.
    pub closed_windows: Vec<ClosedWindow>,
    pub open_window: WindowMeta,
}

impl Stored for Manifest {
    const MAGIC: [u8; 4] = *b"LKMF";
}
