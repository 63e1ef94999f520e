//! The stored description of a shard's layers.
//!
//! A manifest is rewritten by every flush, so it stays small: a run with many files, each closed
//! window, and each list of older closed windows has an object of its own, which is written once.
//! The name of a manifest, a window or a list ends in the checksum of its bytes, so each reference proves
//! its target. A run's description and a layer's footer hold their own names instead.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use logkv_log::shard::ShardState;
use logkv_protocol::{HashRange, Timestamp, Txid};
use logkv_storage::envelope::{FormatVersion, OTHER_OBJECT_CAUSE, Stored, decode_postcard};
use logkv_storage::{BucketClient, BucketError};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::layer::STATE_FILE_KIND;

/// Precedes the checksum in a name. The names that releases 0.1 and 0.2 wrote have none.
const CHECKSUM_SEPARATOR: &str = "-xxh";
/// The end of the name of a state run's description.
pub(crate) const STATE_RUN_KIND: &str = "state";

/// Returns the name of the object of `kind` that holds `bytes`.
pub(crate) fn create_checksummed_name(name_prefix: &str, kind: &str, bytes: &[u8]) -> String {
    format!("{name_prefix}{CHECKSUM_SEPARATOR}{:016x}.{kind}", xxh3_64(bytes))
}

/// Reads an object, and compares it with the checksum in its name.
async fn read_checksummed<T: Stored>(bucket: &BucketClient, name: &str) -> Result<T, BucketError> {
    let bytes = bucket.get(name, 0).await?;
    let value = T::decode(name, &bytes)?;
    match name.split_once(CHECKSUM_SEPARATOR) {
        Some((_, suffix)) if !suffix.starts_with(&format!("{:016x}", xxh3_64(&bytes))) => {
            Err(BucketError::corrupt(name, OTHER_OBJECT_CAUSE))
        }
        _ => Ok(value),
    }
}

/// An immutable object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectMeta {
    /// Relative to the root.
    pub name: String,
    /// Of the whole object.
    pub size_bytes: u64,
    /// Where the envelope at its end starts. An image's value file has none.
    pub(crate) footer_offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyFileMeta {
    pub object: ObjectMeta,
    pub tenants: HashRange,
    /// The sort key and the txid of the last entry.
    pub last_entry: (Bytes, Txid),
    pub entry_count: u64,
    pub max_txid: Txid,
}

/// A file of transactions, or in an image or a state run of values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceMeta {
    pub object: ObjectMeta,
    pub tenants: HashRange,
    /// The end of the flush or the merge that wrote it. The files that share it are a *source group*.
    pub through_txid: Txid,
}

/// A delta with the changes in `(after_txid, through_txid]`, a state run with each key's last of those, or an
/// image at `through_txid`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunMeta {
    pub(crate) after_txid: Txid,
    pub(crate) through_txid: Txid,
    /// The commit time of a delta's first transaction.
    pub(crate) first_commit_time: Timestamp,
    /// In entry order.
    pub(crate) key_files: Vec<KeyFileMeta>,
    /// Invariant: reading them in order gives each tenant's transactions in txid order.
    pub(crate) sources: Vec<SourceMeta>,
    /// The wrapping sum of the entries' digests, which a compaction of this run must reproduce.
    pub(crate) digest: u64,
    /// The flushes that were merged into it.
    pub(crate) flush_count: u64,
    /// The object that holds a copy of this description. An image's is its snapshot.
    pub description_name: Option<String>,
}

impl Stored for RunMeta {
    const MAGIC: [u8; 4] = *b"LKSN";
}

impl RunMeta {
    pub(crate) fn is_state_run(&self) -> bool {
        match &self.description_name {
            Some(name) => name.ends_with(STATE_RUN_KIND),
            // Each part of a base has a file.
            None => self
                .key_files
                .first()
                .is_some_and(|file| file.object.name.ends_with(STATE_FILE_KIND)),
        }
    }

    /// Returns each file and its tenants.
    pub fn iterate_files(&self) -> impl Iterator<Item = (HashRange, &ObjectMeta)> {
        let key_files = self.key_files.iter().map(|file| (file.tenants, &file.object));
        key_files.chain(self.sources.iter().map(|source| (source.tenants, &source.object)))
    }

    /// Returns the names of its files and of its description.
    pub fn iterate_object_names(&self) -> impl Iterator<Item = &String> {
        self.iterate_files().map(|(_, object)| &object.name).chain(&self.description_name)
    }

    pub(crate) fn get_file_count(&self) -> usize {
        self.key_files.len() + self.sources.len()
    }

    /// Returns the size of the files that hold a tenant of `range`.
    pub(crate) fn get_size(&self, range: HashRange) -> u64 {
        let files = self.iterate_files().filter(|(tenants, _)| tenants.overlaps(range));
        files.map(|(_, object)| object.size_bytes).sum()
    }

    /// Returns an error that names one of the run's objects.
    pub(crate) fn describe_corruption(&self, cause: impl ToString) -> BucketError {
        BucketError::corrupt(self.iterate_object_names().next().map_or("", |name| name), cause)
    }

    /// Returns whether its numbers are within the limits that readers rely on.
    fn is_valid(&self) -> bool {
        let is_valid_file = |(_, object): (_, &ObjectMeta)| {
            object.footer_offset <= object.size_bytes && object.size_bytes <= u32::MAX.into()
        };
        self.after_txid <= self.through_txid
            && self.iterate_files().all(is_valid_file)
            && self.key_files.iter().all(|file| (1..=u32::MAX.into()).contains(&file.entry_count))
    }

    /// Reads a snapshot, or the description of a large delta.
    pub async fn read(bucket: &BucketClient, name: &str) -> Result<Arc<Self>, BucketError> {
        let run: Self = bucket.get_stored(name).await?;
        let is_valid = run.is_valid() && run.description_name.as_deref() == Some(name);
        require_valid(name, is_valid).map(|()| Arc::new(run))
    }
}

/// Makes an unknown format version of a state run's object corruption. One flipped bit causes it, and whatever
/// its cause, the open window has the same rows.
pub(crate) fn convert_state_run_error(error: BucketError) -> BucketError {
    match error {
        BucketError::NewerFormat { name, format_version } => {
            BucketError::corrupt(&name, format!("its format version is {format_version}"))
        }
        error => error,
    }
}

fn require_valid(name: &str, is_valid: bool) -> Result<(), BucketError> {
    is_valid.then_some(()).ok_or_else(|| BucketError::corrupt(name, "its ranges are inconsistent"))
}

/// An image and the deltas that follow it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowMeta {
    /// Empty at txid 0 in a shard's first window.
    pub image: Arc<RunMeta>,
    /// Invariant: contiguous in txid order, from the image on.
    pub deltas: Vec<Arc<RunMeta>>,
}

impl Stored for WindowMeta {
    const MAGIC: [u8; 4] = *b"LKWI";
}

impl WindowMeta {
    /// Returns the image, then the deltas.
    pub fn iterate_runs(&self) -> impl Iterator<Item = &Arc<RunMeta>> {
        std::iter::once(&self.image).chain(&self.deltas)
    }

    /// Returns the names of the objects of its runs.
    pub fn iterate_object_names(&self) -> impl Iterator<Item = &String> {
        self.iterate_runs().flat_map(|run| run.iterate_object_names())
    }

    pub(crate) fn get_size(&self, range: HashRange) -> u64 {
        self.iterate_runs().map(|run| run.get_size(range)).sum()
    }

    /// Returns the highest txid that the window covers, inclusive.
    pub(crate) fn get_end_txid(&self) -> Txid {
        self.deltas.last().unwrap_or(&self.image).through_txid
    }

    fn is_valid(&self) -> bool {
        self.iterate_runs().all(|run| run.is_valid())
            && self.iterate_runs().zip(&self.deltas).all(|(a, b)| a.through_txid == b.after_txid)
    }
}

/// A window that has ended, or a list of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedWindow {
    /// The object that holds the window or the list.
    pub name: String,
    /// 0 for a window. Otherwise the object is a list of windows of the next lower level.
    pub level: u8,
    /// It serves reads from `image_txid` up to `end_txid`, exclusive.
    pub(crate) image_txid: Txid,
    pub(crate) end_txid: Txid,
    pub(crate) size_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WindowList(pub Vec<ClosedWindow>);

impl Stored for WindowList {
    const MAGIC: [u8; 4] = *b"LKWL";
}

/// Returns whether `windows` cover exactly the txids from `start` to `end`.
fn is_contiguous(windows: &[ClosedWindow], start: Txid, end: Txid) -> bool {
    let follow = |txid, window: &ClosedWindow| {
        (window.image_txid == txid && txid < window.end_txid).then_some(window.end_txid)
    };
    windows.iter().try_fold(start, follow) == Some(end)
}

impl ClosedWindow {
    /// Reads the window, at level 0.
    pub async fn read_window(&self, bucket: &BucketClient) -> Result<WindowMeta, BucketError> {
        let window: WindowMeta = read_checksummed(bucket, &self.name).await?;
        self.check_window(&window).map(|()| window)
    }

    /// Fails unless a reader accepts `window` as the contents of this entry.
    pub(crate) fn check_window(&self, window: &WindowMeta) -> Result<(), BucketError> {
        let txids = (window.image.through_txid, window.get_end_txid());
        let is_valid =
            window.is_valid() && txids == (self.image_txid, self.end_txid) && txids.0 < txids.1;
        require_valid(&self.name, is_valid)
    }

    /// Reads the list, above level 0.
    pub async fn read_list(&self, bucket: &BucketClient) -> Result<Vec<Self>, BucketError> {
        let WindowList(windows) = read_checksummed(bucket, &self.name).await?;
        let is_valid = is_contiguous(&windows, self.image_txid, self.end_txid)
            && windows.iter().all(|window| window.level < self.level);
        require_valid(&self.name, is_valid).map(|()| windows)
    }
}

/// The layers of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    /// Invariant: contiguous in txid order, up to the open window's image.
    pub closed_windows: Vec<ClosedWindow>,
    /// The newest image, and the deltas after it.
    pub open_window: WindowMeta,
    /// The base, then the overlays. Invariant: contiguous in txid order from 0, and each ends where a run of
    /// the open window ends. So they hold no version that the open window lacks.
    pub state_runs: Vec<Arc<RunMeta>>,
    /// The first files of the next base, while that is incomplete. Invariant: it ends where a delta ends, at or above
    /// the state runs, and `state_runs[0]` has only its files with higher keys. So the state runs serve no read
    /// below its txid.
    pub(crate) partial_base: Option<Arc<RunMeta>>,
}

#[derive(Serialize, Deserialize)]
enum StoredRun {
    Inline(Arc<RunMeta>),
    Named(String),
}

#[derive(Serialize, Deserialize)]
struct StoredManifest {
    closed_windows: Vec<ClosedWindow>,
    /// The open window's image, then its deltas.
    runs: Vec<StoredRun>,
    state_runs: Vec<StoredRun>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    partial_base: Option<Arc<RunMeta>>,
}

impl Stored for StoredManifest {
    const MAGIC: [u8; 4] = *b"LKMF";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn decode_postcard_body(_: FormatVersion, body: &[u8]) -> Result<Self, String> {
        let (closed_windows, runs) = decode_postcard(body)?;
        Ok(Self { closed_windows, runs, state_runs: Vec::new(), partial_base: None })
    }

    fn get_format_version(&self) -> FormatVersion {
        if self.partial_base.is_some() { FormatVersion::V6 } else { Self::FORMAT_VERSION }
    }
}

impl Manifest {
    /// Returns the highest txid that the layers cover, inclusive.
    pub fn get_watermark(&self) -> Txid {
        self.open_window.get_end_txid()
    }

    pub(crate) fn get_image_txid(&self) -> Txid {
        self.open_window.image.through_txid
    }

    /// Returns the runs of the open window and the state runs. They have every object that the manifest references,
    /// apart from its closed windows.
    pub fn iterate_runs(&self) -> impl Iterator<Item = &Arc<RunMeta>> {
        self.open_window.iterate_runs().chain(self.iterate_state_runs())
    }

    /// Returns the partial base, the base and the overlays.
    pub fn iterate_state_runs(&self) -> impl Iterator<Item = &Arc<RunMeta>> {
        self.partial_base.iter().chain(&self.state_runs)
    }

    /// Returns the end of the partial base, if there is one.
    pub fn get_partial_txid(&self) -> Option<Txid> {
        self.partial_base.as_ref().map(|run| run.through_txid)
    }

    /// Returns whether a file of the image or of a state run has tenants outside `range`, as after a split.
    pub(crate) fn has_shared_state(&self, range: HashRange) -> bool {
        let runs = self.iterate_state_runs().chain([&self.open_window.image]);
        let mut files = runs.flat_map(|run| run.iterate_files());
        files.any(|(tenants, _)| !range.contains(tenants.first) || !range.contains(tenants.last))
    }

    /// Returns the end of the last complete base, or else of the image. The current state has no earlier delete.
    pub(crate) fn get_base_txid(&self) -> Txid {
        self.state_runs.first().unwrap_or(&self.open_window.image).through_txid
    }

    /// Returns the end of the state runs, or else of the image. The current state has every later version, and its
    /// runs serve reads from this txid on.
    pub(crate) fn get_state_txid(&self) -> Txid {
        let run = self.partial_base.as_ref().or(self.state_runs.last());
        run.unwrap_or(&self.open_window.image).through_txid
    }

    /// Returns how many of `state_runs` start the window that serves reads at `txid`.
    pub(crate) fn count_state_runs(&self, txid: Txid) -> usize {
        match self.get_partial_txid() > Some(txid) {
            true => 0,
            false => self.state_runs.partition_point(|run| run.through_txid <= txid),
        }
    }

    /// Returns the partial base and the first `state_run_count` state runs, or the image if that is 0, and the
    /// deltas after them.
    pub(crate) fn iterate_window(
        &self,
        state_run_count: usize,
    ) -> impl Iterator<Item = &Arc<RunMeta>> {
        let first_runs = match state_run_count {
            0 => std::slice::from_ref(&self.open_window.image),
            _ => &self.state_runs[..state_run_count],
        };
        let end_txid = first_runs[first_runs.len() - 1].through_txid;
        let deltas = self.open_window.deltas.iter();
        let partial_base = self.partial_base.iter().filter(move |_| state_run_count > 0);
        partial_base
            .chain(first_runs)
            .chain(deltas.filter(move |delta| delta.after_txid >= end_txid))
    }

    /// Returns the runs of the current state.
    pub(crate) fn iterate_state_window(&self) -> impl Iterator<Item = &Arc<RunMeta>> {
        self.iterate_window(self.state_runs.len())
    }

    /// Returns the runs of the state at `txid`, where a run of the open window ends.
    pub(crate) fn list_runs_through(&self, txid: Txid) -> Vec<Arc<RunMeta>> {
        let runs = self.iterate_window(self.count_state_runs(txid));
        runs.filter(|run| run.through_txid <= txid).cloned().collect()
    }

    /// Returns the manifest that gives the same answers from the image and the deltas.
    pub fn omit_state_runs(&self) -> Self {
        Self { state_runs: Vec::new(), partial_base: None, ..self.clone() }
    }

    /// Returns whether the invariants of `state_runs` and `partial_base` hold.
    fn has_valid_state_runs(&self) -> bool {
        let follow = |txid, run: &Arc<RunMeta>| {
            let is_aligned =
                self.open_window.iterate_runs().any(|other| other.through_txid == run.through_txid);
            (run.is_valid() && run.is_state_run() && run.after_txid == txid && is_aligned)
                .then_some(run.through_txid)
        };
        let Some(end_txid) = self.state_runs.iter().try_fold(Txid::ZERO, follow) else {
            return false;
        };
        let is_valid_part = |part: &Arc<RunMeta>| {
            let next_file = self.state_runs.first().and_then(|base| base.key_files.first());
            follow(Txid::ZERO, part)
                .is_some_and(|txid| txid >= end_txid && txid > self.get_base_txid())
                && (part.key_files.last().zip(next_file))
                    .is_some_and(|(last, next)| last.last_entry.0 < next.last_entry.0)
        };
        // The rest of the old base is the only one without a description.
        let mut described_runs = self.state_runs.iter().skip(self.partial_base.iter().len());
        self.partial_base.iter().all(is_valid_part)
            && described_runs.all(|run| run.description_name.is_some())
    }

    /// Fails unless a reader accepts this manifest, which the error calls `name`.
    pub(crate) fn check_invariants(&self, name: &str) -> Result<(), BucketError> {
        let (start, end) = (self.get_oldest_txid(), self.get_image_txid());
        let is_valid = self.open_window.is_valid()
            && self.has_valid_state_runs()
            && is_contiguous(&self.closed_windows, start, end);
        require_valid(name, is_valid)
    }

    /// Returns the lowest txid that the layers can serve.
    pub(crate) fn get_oldest_txid(&self) -> Txid {
        self.closed_windows.first().map_or(self.get_image_txid(), |window| window.image_txid)
    }

    /// Returns the size of the layers that hold a tenant of `range`.
    pub(crate) fn get_size(&self, range: HashRange) -> u64 {
        let closed_sizes = self.closed_windows.iter().map(|window| window.size_bytes);
        let state_sizes = self.iterate_state_runs().map(|run| run.get_size(range));
        self.open_window.get_size(range) + closed_sizes.chain(state_sizes).sum::<u64>()
    }

    pub(crate) fn encode(&self, max_inline_file_count: usize) -> Vec<u8> {
        let store_run = |run: &Arc<RunMeta>| match &run.description_name {
            Some(name) if run.get_file_count() > max_inline_file_count => {
                StoredRun::Named(name.clone())
            }
            _ => StoredRun::Inline(run.clone()),
        };
        let runs = self.open_window.iterate_runs().map(store_run).collect();
        let state_runs = self.state_runs.iter().map(store_run).collect();
        let (closed_windows, partial_base) =
            (self.closed_windows.clone(), self.partial_base.clone());
        StoredManifest { closed_windows, runs, state_runs, partial_base }.encode()
    }

    /// Reads a manifest, and the descriptions of its large runs that `previous` does not have.
    /// Without a name, it is the manifest of an empty shard.
    pub async fn read(
        bucket: &BucketClient,
        name: Option<&str>,
        previous: Option<&Self>,
    ) -> Result<Self, BucketError> {
        let (manifest, damage) = Self::read_intact_parts(bucket, name, previous).await?;
        damage.map_or(Ok(manifest), Err)
    }

    /// Like [`Self::read`]. If a state run's description is missing or corrupt, it returns that error and the
    /// manifest without state runs.
    pub async fn read_intact_parts(
        bucket: &BucketClient,
        name: Option<&str>,
        previous: Option<&Self>,
    ) -> Result<(Self, Option<BucketError>), BucketError> {
        let Some(name) = name else { return Ok((Self::default(), None)) };
        let StoredManifest { closed_windows, runs, state_runs, partial_base } =
            read_checksummed(bucket, name).await?;
        let load_run = async |run| match run {
            StoredRun::Inline(run) => Ok(run),
            StoredRun::Named(name) => {
                match previous.and_then(|previous| previous.find_run(&name)) {
                    Some(run) => Ok(run),
                    None => RunMeta::read(bucket, &name).await,
                }
            }
        };
        let load_runs = |runs: Vec<StoredRun>| try_join_all(runs.into_iter().map(load_run));
        let (deltas, state_runs) = futures::join!(load_runs(runs), load_runs(state_runs));
        let (state_runs, damage) = match state_runs.map_err(convert_state_run_error) {
            Err(error) if error.get_damaged_name().is_some() => (Vec::new(), Some(error)),
            outcome => (outcome?, None),
        };
        let mut deltas = deltas?;
        require_valid(name, !deltas.is_empty())?;
        let manifest = Self {
            closed_windows,
            open_window: WindowMeta { image: deltas.remove(0), deltas },
            state_runs,
            partial_base: partial_base.filter(|_| damage.is_none()),
        };
        manifest.check_invariants(name).map(|()| (manifest, damage))
    }

    /// Like [`Self::read_intact_parts`], for the manifest of `shard`. Refuses one whose watermark or size differs
    /// from the log's record, which also protects a manifest whose name has no checksum.
    pub(crate) async fn read_committed(
        bucket: &BucketClient,
        shard: &ShardState,
        previous: Option<&Self>,
        may_omit_state_runs: bool,
    ) -> Result<Self, BucketError> {
        let name = shard.manifest_name.as_deref();
        let (manifest, damage) = Self::read_intact_parts(bucket, name, previous).await?;
        let (actual, expected) = (manifest.get_watermark(), shard.watermark);
        if actual != expected {
            let cause = format!("it ends at txid {actual}; expected {expected}");
            return Err(BucketError::corrupt(name.unwrap_or_default(), cause));
        }
        if let Some(error) = damage {
            if !may_omit_state_runs {
                return Err(error);
            }
            tracing::warn!(%shard.id, %error, "ignoring the state runs");
            return Ok(manifest);
        }
        // After a split, the record has the size for the parent's range.
        let own_name = name.filter(|name| name.contains(&format!("/{}/", shard.id)));
        let (actual, expected) = (manifest.get_size(shard.range), shard.summary.stored_size_bytes);
        if let Some(name) = own_name.filter(|_| actual != expected) {
            let cause = format!("its layers have {actual} bytes; expected {expected}");
            return Err(BucketError::corrupt(name, cause));
        }
        Ok(manifest)
    }

    fn find_run(&self, description_name: &str) -> Option<Arc<RunMeta>> {
        self.iterate_runs()
            .find(|run| run.description_name.as_deref() == Some(description_name))
            .cloned()
    }

    /// Returns every closed window and list, in no particular order.
    pub(crate) async fn list_closed_windows(
        &self,
        bucket: &BucketClient,
    ) -> Result<Vec<ClosedWindow>, BucketError> {
        let (mut windows, mut index) = (self.closed_windows.clone(), 0);
        while let Some(window) = windows.get(index) {
            if window.level > 0 {
                windows.extend(window.read_list(bucket).await?);
            }
            index += 1;
        }
        Ok(windows)
    }
}
