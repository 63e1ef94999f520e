//! Source files, and reads of many extents in them with few requests.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{TryFutureExt, TryStreamExt};
use logkv_log::record::TransactionView;
use logkv_protocol::{HashRange, TenantHash, Txid};
use logkv_runtime::{prefetch_value, try_without_waiting, wait_for_prefetches};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, CachedObject, Priority};
use serde::{Deserialize, Serialize};

use super::entry::{Extent, compute_value_checksum};
use super::footer::diagnose_footer;
use crate::IndexContext;
use crate::manifest::SourceMeta;
use crate::memory::{FileId, Part};

/// Copying this much costs about as much as a system call.
const MAX_CACHED_GAP_BYTES: u64 = 4 << 10;
/// Transferring this much costs far less than a request.
pub(crate) const MAX_UNCACHED_GAP_BYTES: u64 = 32 << 10;
/// A request for this much takes about as long as the smallest. So while the link has spare capacity, a scan of
/// history reads across such gaps, and a small tenant's takes about one request for each source file.
const MAX_HISTORY_GAP_BYTES: u64 = 1 << 20;
const MAX_READ_BYTES: u64 = 4 << 20;
/// The bytes in flight for one [`gather_extents`], in which a request counts as at least one gap.
const MAX_GATHER_BYTES: u64 = 16 << 20;

/// Consecutive transactions of one tenant hash in a source file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SourceChunk {
    pub tenant_hash: TenantHash,
    /// The highest txid in the chunk.
    pub last_txid: Txid,
    pub extent: Extent,
    pub checksum: u64,
}

/// The footer of a delta's source file.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SourceDirectory {
    pub object_name: String,
    /// In file order, which is by tenant hash and then by txid.
    pub chunks: Vec<SourceChunk>,
}

impl Stored for SourceDirectory {
    const MAGIC: [u8; 4] = *b"LKTX";
}

impl SourceDirectory {
    /// Decodes the footer of the object `name`.
    pub fn parse(name: &str, bytes: &[u8]) -> Option<Self> {
        Self::decode(name, bytes).ok().filter(|directory| {
            directory.object_name == name
                && directory.chunks.is_sorted_by_key(|chunk| chunk.tenant_hash)
        })
    }

    /// Returns the chunks of the tenants in `range`.
    pub fn find_chunks(&self, range: HashRange) -> &[SourceChunk] {
        let chunks =
            &self.chunks[self.chunks.partition_point(|chunk| chunk.tenant_hash < range.first)..];
        &chunks[..chunks.partition_point(|chunk| chunk.tenant_hash <= range.last)]
    }
}

pub(crate) struct SourceFile {
    pub id: FileId,
    pub object: Arc<CachedObject>,
    pub tenants: HashRange,
    pub through_txid: Txid,
    footer_offset: u64,
    context: Arc<IndexContext>,
}

impl SourceFile {
    pub(super) fn open(context: &Arc<IndexContext>, meta: &SourceMeta) -> Self {
        Self {
            id: FileId::from_name(&meta.object.name),
            object: context.get_object(&meta.object.name, meta.object.size_bytes),
            tenants: meta.tenants,
            through_txid: meta.through_txid,
            footer_offset: meta.object.footer_offset,
            context: context.clone(),
        }
    }

    /// Marks it as a state run's file, whose footer is not a directory.
    pub(super) fn without_transactions(self) -> Self {
        Self { footer_offset: self.object.get_size(), ..self }
    }

    /// Returns whether it belongs to a delta, as opposed to an image.
    pub fn has_transactions(&self) -> bool {
        self.footer_offset < self.object.get_size()
    }

    /// Returns the chunks of the tenants in `range`.
    pub async fn load_chunks(
        &self,
        range: HashRange,
        priority: Priority,
    ) -> Result<Vec<SourceChunk>, BucketError> {
        let name = self.object.get_name();
        let decode =
            |bytes: Bytes| SourceDirectory::parse(name, &bytes).map(Arc::new).map(Part::Directory);
        let load =
            self.object.read_once(self.footer_offset..self.object.get_size(), priority, decode);
        let load = load.or_else(|error| {
            diagnose_footer::<SourceDirectory, _>(
                &self.context.bucket,
                name,
                self.footer_offset,
                error,
            )
        });
        match self.context.parts.load_footer(self.id, load).await? {
            Part::Directory(directory) => Ok(directory.find_chunks(range).to_vec()),
            _ => Err(BucketError::corrupt(name, "the manifest also lists it as a key file")),
        }
    }

    pub fn locate_chunk(&self, chunk: &SourceChunk) -> ExtentRead<'_> {
        ExtentRead { source: self, extent: chunk.extent, check: Check::Checksum(chunk.checksum) }
    }
}

/// How the bytes of an extent are verified.
#[derive(Clone, Copy)]
pub(crate) enum Check {
    Checksum(u64),
    /// They are this transaction, which has its own checksum.
    Transaction(Txid),
}

impl Check {
    pub(super) fn is_valid(self, bytes: &[u8]) -> bool {
        match self {
            Self::Checksum(checksum) => compute_value_checksum(bytes) == checksum,
            Self::Transaction(txid) => TransactionView::parse(bytes)
                .is_ok_and(|view| view.get_txid() == txid && view.verify_checksum().is_ok()),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ExtentRead<'a> {
    pub source: &'a SourceFile,
    pub extent: Extent,
    pub check: Check,
}

impl ExtentRead<'_> {
    /// Returns the range of this extent in a read that starts at `start`.
    fn get_relative_range(&self, start: u64) -> Range<usize> {
        let range = self.extent.get_range();
        (range.start - start) as usize..(range.end - start) as usize
    }

    /// Returns whether its bytes are in a whole or a partial copy.
    pub fn is_cached(&self) -> bool {
        self.source.object.is_range_cached(&self.extent.get_range())
    }

    pub async fn read(self, priority: Priority) -> Result<Bytes, BucketError> {
        read_group(&[(0, self)], priority).await
    }
}

/// Loads the bytes of `reads` into the processor's cache, if they are in memory. Each turn loads what
/// the next one follows.
pub(crate) async fn prefetch_extents<'a>(reads: impl Iterator<Item = ExtentRead<'a>> + Clone) {
    let load_each =
        |prefetch: fn(ExtentRead<'a>)| wait_for_prefetches(|| reads.clone().for_each(prefetch));
    load_each(|read| prefetch_value(read.source)).await;
    load_each(|read| prefetch_value(&*read.source.object)).await;
    load_each(|read| read.source.object.prefetch_handle()).await;
    load_each(|read| read.source.object.prefetch_range(read.extent.get_range())).await;
}

/// An extent and its index in the caller's list.
type Member<'a> = (usize, ExtentRead<'a>);

/// Returns the offsets that span `members`, which are in one file and in offset order.
fn get_group_range(members: &[Member<'_>]) -> Range<u64> {
    let start = u64::from(members[0].1.extent.offset);
    start..members.iter().fold(start, |end, (_, read)| end.max(read.extent.get_range().end))
}

/// Returns `reads` in the order of their files and offsets.
fn sort_members(reads: Vec<ExtentRead<'_>>) -> Vec<Member<'_>> {
    let mut members: Vec<Member<'_>> = reads.into_iter().enumerate().collect();
    members.sort_unstable_by_key(|(_, read)| (read.source.id, read.extent.offset));
    members
}

/// Returns the bytes between two consecutive members, if one read can have both.
fn measure_gap((_, previous): &Member<'_>, (_, next): &Member<'_>) -> Option<u64> {
    let (range, offset) = (previous.extent.get_range(), u64::from(next.extent.offset));
    (previous.source.id == next.source.id
        && offset / MAX_READ_BYTES == range.start / MAX_READ_BYTES)
        .then(|| offset.saturating_sub(range.end))
}

/// Returns whether two consecutive members share a request. A long gap of history takes from `spare_bytes`, which
/// are the link's and are measured at the first one.
fn is_neighbor(
    previous: &Member<'_>,
    next: &Member<'_>,
    priority: Priority,
    spare_bytes: &mut Option<u64>,
) -> bool {
    let source = next.1.source;
    match measure_gap(previous, next) {
        Some(..=MAX_CACHED_GAP_BYTES) => true,
        Some(..=MAX_HISTORY_GAP_BYTES) if previous.1.is_cached() || next.1.is_cached() => false,
        Some(..=MAX_UNCACHED_GAP_BYTES) => true,
        Some(gap_bytes @ ..=MAX_HISTORY_GAP_BYTES)
            if source.object.is_history_request(priority) =>
        {
            let spare_bytes =
                spare_bytes.get_or_insert_with(|| source.context.cache.get_spare_download_size());
            spare_bytes.checked_sub(gap_bytes).map(|rest_bytes| *spare_bytes = rest_bytes).is_some()
        }
        _ => false,
    }
}

/// Reads the range that spans `members`. Only a foreground read adds to the cache, so a replay or a compaction
/// evicts nothing.
async fn read_group(members: &[Member<'_>], priority: Priority) -> Result<Bytes, BucketError> {
    let (source, Range { start, end }) = (members[0].1.source, get_group_range(members));
    let verify = |bytes: Bytes| {
        let is_valid = |(_, read): &Member<'_>| {
            bytes.get(read.get_relative_range(start)).is_some_and(|part| read.check.is_valid(part))
        };
        members.iter().all(is_valid).then_some(bytes)
    };
    if priority == Priority::Foreground {
        source.object.read(start..end, priority, verify).await
    } else {
        Box::pin(source.object.read_once(start..end, priority, verify)).await
    }
}

/// Returns the bytes of each read. Neighbors share a request, and all misses are fetched at once.
pub(crate) async fn read_extents(
    reads: Vec<ExtentRead<'_>>,
    priority: Priority,
) -> Result<Vec<Bytes>, BucketError> {
    let members = sort_members(reads);
    let (mut output, mut missed) = (vec![Bytes::new(); members.len()], Vec::new());
    let mut store_group = |group: &[Member<'_>], bytes: Bytes| match group {
        [(index, _)] => output[*index] = bytes,
        _ => group.iter().for_each(|(index, read)| {
            let value = bytes.slice(read.get_relative_range(group[0].1.extent.offset.into()));
            // A response must not keep long gaps in memory.
            let has_long_gaps =
                bytes.len() / group.len() > value.len() + MAX_UNCACHED_GAP_BYTES as usize;
            output[*index] = if has_long_gaps { Bytes::copy_from_slice(&value) } else { value };
        }),
    };
    let mut spare_bytes = None;
    for group in members.chunk_by(|a, b| is_neighbor(a, b, priority, &mut spare_bytes)) {
        let attempt = match priority == Priority::Foreground && missed.is_empty() {
            true => try_without_waiting(read_group(group, priority)).await,
            false => None,
        };
        match attempt {
            Some(bytes) => store_group(group, bytes?),
            None => missed.push(group),
        }
    }
    if !missed.is_empty() {
        let fetches: Vec<_> = missed.iter().map(|group| read_group(group, priority)).collect();
        for (bytes, group) in try_join_all(fetches).await?.into_iter().zip(missed) {
            store_group(group, bytes);
        }
    }
    Ok(output)
}

/// Like [`read_extents`], for a compaction. It reads through the superseded values between its own, which takes
/// the disk less time than separate reads, and keeps only its own in memory.
pub(crate) async fn gather_extents(reads: Vec<ExtentRead<'_>>) -> Result<Vec<Bytes>, BucketError> {
    let members = sort_members(reads);
    let groups: Vec<_> = members
        .chunk_by(|a, b| measure_gap(a, b).is_some_and(|size| size <= MAX_UNCACHED_GAP_BYTES))
        .collect();
    let get_cost = |group: &[Member<'_>]| {
        let Range { start, end } = get_group_range(group);
        MAX_UNCACHED_GAP_BYTES.max(end - start)
    };
    let (mut output, mut groups) = (vec![Bytes::new(); members.len()], groups.into_iter());
    let (mut requests, mut requested_bytes) = (FuturesUnordered::new(), 0);
    loop {
        while requested_bytes < MAX_GATHER_BYTES
            && let Some(group) = groups.next()
        {
            requested_bytes += get_cost(group);
            requests
                .push(read_group(group, Priority::Background).map_ok(move |bytes| (group, bytes)));
        }
        let Some((group, bytes)) = requests.try_next().await? else { return Ok(output) };
        requested_bytes -= get_cost(group);
        let ExtentRead { source, extent, .. } = group[0].1;
        let is_shared = source.object.is_in_memory();
        for (index, read) in group {
            let range = read.get_relative_range(extent.offset.into());
            output[*index] =
                if is_shared { bytes.slice(range) } else { Bytes::copy_from_slice(&bytes[range]) };
        }
    }
}
