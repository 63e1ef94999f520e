//! Reads every byte of a run, and reduces it to sums that can be compared with other copies.

use std::sync::Arc;

use futures::future::join_all;
use logkv_log::record::{TransactionView, iterate_transactions};
use logkv_protocol::HashRange;
use logkv_storage::{BucketError, Priority, Urgency};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::IndexContext;
use crate::layer::{
    EntryMerger, Extent, Run, SortKey, StoredValue, compute_digest, compute_value_checksum,
    read_extents,
};
use crate::manifest::{RunMeta, WindowMeta};
use crate::read::iterate_timers;

const VALUE_BATCH_BYTES: usize = 16 << 20;

/// Small enough for the runs of all concurrent shards to fit in the cache.
const MAX_PREFETCH_BYTES: u64 = 256 << 20;

/// Downloads the first files of `run` in parallel. The checks read one chunk after another, so each
/// would otherwise wait for a request.
async fn prefetch_run(run: &Run, range: HashRange) {
    let mut size_bytes = 0;
    let objects = run.iterate_objects(range).take_while(|object| {
        size_bytes += object.get_size();
        size_bytes <= MAX_PREFETCH_BYTES
    });
    let prefetches: Vec<_> = objects.map(|object| object.prefetch_object(Urgency::Read)).collect();
    // A failure is left to the check that reads the file.
    join_all(prefetches).await;
}

/// Extends the digest of a change by where its transaction is stored.
fn locate_digest(digest: u64, source_index: u32, transaction: Extent) -> u64 {
    let fields = [source_index, transaction.offset, transaction.length].map(u32::to_le_bytes);
    xxh3_64_with_seed(fields.as_flattened(), digest)
}

fn sum_change_digests(view: TransactionView<'_>, source_index: u32, extent: Extent) -> u64 {
    let tenant = view.get_tenant();
    let changes =
        view.iterate_changes().map(|change| (SortKey::new(tenant, change.key), change.value));
    changes.chain(iterate_timers(view)).fold(0, |sum, (sort_key, value)| {
        let digest = compute_digest(&sort_key, view.get_txid(), value.map(compute_value_checksum));
        sum.wrapping_add(locate_digest(digest, source_index, extent))
    })
}

/// Checks that a delta's entries are exactly the changes in its sources, and returns the wrapping sum
/// of its transactions' checksums.
pub(super) async fn verify_delta(run: &Run, range: HashRange) -> Result<u64, BucketError> {
    prefetch_run(run, range).await;
    let (mut checksum_sum, mut remaining_digest) = (0u64, 0u64);
    for (source, source_index) in run.sources.iter().zip(0..) {
        if !source.tenants.overlaps(range) {
            continue;
        }
        let chunks = source.load_chunks(range, Priority::Background).await?;
        let reads = chunks.iter().map(|chunk| source.locate_chunk(chunk)).collect();
        for (bytes, chunk) in read_extents(reads, Priority::Background).await?.iter().zip(chunks) {
            let mut offset = chunk.extent.offset;
            for view in iterate_transactions(bytes) {
                let view = view.and_then(|view| view.verify_checksum().map(|()| view));
                let view =
                    view.map_err(|error| BucketError::corrupt(source.object.get_name(), error))?;
                let extent = Extent { offset, length: view.as_bytes().len() as u32 };
                remaining_digest =
                    remaining_digest.wrapping_add(sum_change_digests(view, source_index, extent));
                checksum_sum = checksum_sum.wrapping_add(view.get_checksum());
                offset += extent.length;
            }
        }
    }
    let mut merger = EntryMerger::open(std::slice::from_ref(run), range).await?;
    while let Some((_, entry)) = merger.next_entry().await? {
        let digest = locate_digest(entry.compute_digest(), entry.source_index, entry.transaction);
        remaining_digest = remaining_digest.wrapping_sub(digest);
    }
    let create_error =
        || run.meta.describe_corruption("its delta's entries do not match its transactions");
    (remaining_digest == 0).then_some(checksum_sum).ok_or_else(create_error)
}

/// Checks every value of an image or a state run.
pub(super) async fn verify_values(run: &Run, range: HashRange) -> Result<(), BucketError> {
    prefetch_run(run, range).await;
    let mut merger = EntryMerger::open(std::slice::from_ref(run), range).await?;
    let (mut reads, mut size_bytes) = (Vec::new(), 0);
    while let Some((_, entry)) = merger.next_entry().await? {
        if let Some(StoredValue::InSource(read)) = run.locate_value(&entry)? {
            size_bytes += read.extent.length as usize;
            reads.push(read);
        }
        if size_bytes >= VALUE_BATCH_BYTES {
            read_extents(std::mem::take(&mut reads), Priority::Background).await?;
            size_bytes = 0;
        }
    }
    read_extents(reads, Priority::Background).await.map(drop)
}

/// Returns the digest of the state at the end of `runs`.
pub(super) async fn compute_state_digest(
    runs: &[Run],
    range: HashRange,
) -> Result<u64, BucketError> {
    let (mut merger, mut digest) = (EntryMerger::open(runs, range).await?, 0u64);
    while let Some((_, entry)) = merger.next_newest_entry(false).await? {
        digest = digest.wrapping_add(entry.compute_digest());
    }
    Ok(digest)
}

/// Checks every value of `image`, and that it is the state at the end of `previous`.
pub(super) async fn verify_image(
    context: &Arc<IndexContext>,
    image: &Arc<RunMeta>,
    previous: Option<&WindowMeta>,
    range: HashRange,
) -> Result<(), BucketError> {
    let run = [Run::open(context, image)];
    verify_values(&run[0], range).await?;
    let Some(previous) = previous else { return Ok(()) };
    let inputs: Vec<_> = previous.iterate_runs().map(|meta| Run::open(context, meta)).collect();
    if compute_state_digest(&inputs, range).await? != compute_state_digest(&run, range).await? {
        let name = image.description_name.as_deref().unwrap_or_default();
        let cause = "it differs from the state at the end of the previous window";
        return Err(BucketError::corrupt(name, cause));
    }
    Ok(())
}
