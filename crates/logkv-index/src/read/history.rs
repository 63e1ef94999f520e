//! One page of a tenant's transactions, in txid order.
//!
//! Above the watermark they come from the tail. Below it, a key or a narrow prefix is looked up in a
//! delta's entries, at a cost that follows the matches; a wide prefix reads the tenant's part of the
//! delta's sources.

use bytes::Bytes;
use futures::future::try_join_all;
use logkv_log::record::{TransactionView, iterate_transactions};
use logkv_protocol::v1::Transaction;
use logkv_protocol::{HashRange, KeySelector, Result, Tenant, Txid};
use logkv_runtime::prefetch_value;
use logkv_storage::{BucketError, Priority};

use super::matches::{MAX_TRANSACTIONS_PER_PAGE, Matches, find_matches};
use crate::ShardIndex;
use crate::layer::{ExtentRead, Run, SourceFile, read_extents};
use crate::shard::{ReadError, View, Window};

/// The transactions that a page reads. Fewer bytes are returned if not all their changes match.
pub(super) const PAGE_READ_BYTES: usize = 4 << 20;
/// The source files whose directories a page reads, in parallel.
pub(super) const MAX_SOURCES_PER_PAGE: usize = 64;
/// The slices that are prefetched ahead of the one in use. In the tail, each is one transaction.
const PREFETCH_DISTANCE: usize = 2;
pub(super) const PRIORITY: Priority = Priority::CatchUp;

/// The transactions of `tenant` in `(after, through]` that change a selected key.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the type's comment defines them")]
pub struct HistoryQuery<'a> {
    pub tenant: Tenant<'a>,
    pub selector: &'a KeySelector,
    pub after: Txid,
    pub through: Txid,
}

/// The result of [`ShardIndex::read_history`].
#[derive(Debug, Default)]
pub struct HistoryPage {
    /// Every match up to `resume_txid`, with only its matching changes.
    pub transactions: Vec<Transaction>,
    /// Invariant: above the query's `after`, unless that equals `through`.
    pub resume_txid: Txid,
    /// The bytes that were read for it, matching or not.
    pub read_size_bytes: usize,
}

/// A [`HistoryPage`] in the log's encoding, with transactions and changes that do not match.
pub struct HistoryRecords {
    slices: Vec<Bytes>,
    /// Invariant: above the query's `after`, unless that equals `through`.
    pub resume_txid: Txid,
}

impl HistoryRecords {
    /// Returns the bytes that were read, matching or not.
    pub fn get_size(&self) -> usize {
        self.slices.iter().map(Bytes::len).sum()
    }

    /// Returns the transactions of `query`'s tenant and range in txid order, with all their changes.
    pub fn iterate_transactions(
        &self,
        query: HistoryQuery<'_>,
    ) -> impl Iterator<Item = TransactionView<'_>> {
        let mut upcoming = self.slices.iter().skip(PREFETCH_DISTANCE);
        let views = self.slices.iter().flat_map(move |slice| {
            upcoming.next().into_iter().for_each(|next| prefetch_value(&next[..]));
            iterate_transactions(slice).flatten()
        });
        views.filter(move |view| {
            query.after < view.get_txid()
                && view.get_txid() <= self.resume_txid
                && view.get_tenant() == query.tenant
        })
    }
}

/// Encoded transactions, which include every match up to `complete_txid`.
struct Candidates {
    slices: Vec<Bytes>,
    complete_txid: Txid,
}

/// Transactions or chunks in the layers, which include every match up to `complete_txid`.
struct Locations<'a> {
    /// In txid order, each with its highest txid.
    reads: Vec<(Txid, ExtentRead<'a>)>,
    complete_txid: Txid,
}

impl<'a> Locations<'a> {
    /// Yields the reads of each page, and the txid at which it ends.
    fn into_pages(self) -> impl Iterator<Item = (Vec<ExtentRead<'a>>, Txid)> {
        let (mut reads, mut is_complete) = (self.reads.into_iter(), false);
        std::iter::from_fn(move || {
            let get_size = |read: &ExtentRead<'_>| read.extent.length as usize;
            let page =
                (!is_complete).then(|| take_page(&mut reads, self.complete_txid, get_size))?;
            is_complete = page.1 == self.complete_txid;
            Some(page)
        })
    }
}

impl ShardIndex {
    /// Returns the first page of `query`.
    pub async fn read_history(&self, query: HistoryQuery<'_>) -> Result<HistoryPage> {
        let records = self.read_history_records(query).await?;
        let views = records.iterate_transactions(query);
        Ok(HistoryPage {
            transactions: views.filter_map(|view| view.select_changes(query.selector)).collect(),
            resume_txid: records.resume_txid,
            read_size_bytes: records.get_size(),
        })
    }

    /// Like [`Self::read_history`], without copying the transactions.
    pub async fn read_history_records(&self, query: HistoryQuery<'_>) -> Result<HistoryRecords> {
        let Candidates { slices, complete_txid } =
            self.retry_read(|| self.find_candidates(query)).await?;
        Ok(HistoryRecords { slices, resume_txid: complete_txid.min(query.through) })
    }

    /// Returns the ascending txids in `(after, through)` at which a window, a list of windows or the
    /// layers end. No page of history crosses one.
    pub fn list_window_ends(&self, after: Txid, through: Txid) -> Vec<Txid> {
        let Some(view) = self.partitions.get_view() else { return Vec::new() };
        let closed_ends = view.manifest.closed_windows.iter().map(|window| window.end_txid);
        let ends = closed_ends.chain([view.manifest.get_watermark()]);
        let mut ends: Vec<_> = ends.filter(|end| after < *end && *end < through).collect();
        ends.dedup();
        ends
    }

    /// Returns the ascending ends of the first pages of `query`, at least one, and reads no
    /// transaction. The pages between them can then be read at once.
    pub async fn list_page_ends(&self, query: HistoryQuery<'_>) -> Result<Vec<Txid>> {
        self.retry_read(|| async {
            let view = self.partitions.get_view().ok_or(ReadError::NotLoaded)?;
            if query.after >= view.manifest.get_watermark().min(query.through) {
                return Ok(vec![query.through]);
            }
            let window = view.load_window(&self.context, query.after).await?;
            let pages = self.locate_transactions(&window, query).await?.into_pages();
            Ok(pages.map(|(_, end)| end).collect())
        })
        .await
    }

    async fn find_candidates(&self, query: HistoryQuery<'_>) -> Result<Candidates, ReadError> {
        let HistoryQuery { tenant, after, through, .. } = query;
        let is_in_tail = move |view: &View| after >= view.manifest.get_watermark().min(through);
        let mut view = self.partitions.get_view().ok_or(ReadError::NotLoaded)?;
        if is_in_tail(&view) {
            let index = self.handle.upgrade().expect("the caller has a reference");
            let (hash, name) = (tenant.hash, tenant.name.to_owned());
            let read_tail = move || {
                let contents = index.partitions.get_partition(hash).read();
                let view = contents.get_view()?;
                let mut transactions = contents.tail.iterate_transactions(&name, (after, through));
                let page =
                    is_in_tail(&view).then(|| take_page(&mut transactions, through, Bytes::len));
                Ok::<_, ReadError>((page, view))
            };
            match self.context.environment.run_in_foreground(read_tail).await? {
                (Some((slices, complete_txid)), _) => {
                    return Ok(Candidates { slices, complete_txid });
                }
                (None, newer_view) => view = newer_view,
            }
        }
        let window = view.load_window(&self.context, query.after).await?;
        let mut pages = self.locate_transactions(&window, query).await?.into_pages();
        let (reads, complete_txid) = pages.next().expect("locations have at least one page");
        Ok(Candidates { slices: read_extents(reads, PRIORITY).await?, complete_txid })
    }

    /// Locates the first transactions of `query` in `window`, which holds those just above `after`.
    async fn locate_transactions<'a>(
        &self,
        window: &'a Window,
        query: HistoryQuery<'_>,
    ) -> Result<Locations<'a>, BucketError> {
        let is_relevant =
            |run: &&Run| run.meta.through_txid > query.after && run.meta.after_txid < query.through;
        let deltas: Vec<_> =
            window.get_history()[1..].iter().map(|run| &**run).filter(is_relevant).collect();
        let through = deltas.last().map_or(query.through, |run| run.meta.through_txid);
        let query = HistoryQuery { through: through.min(query.through), ..query };
        match find_matches(&deltas, query, &self.context).await? {
            Some(Matches { transactions, complete_txid }) => {
                Ok(Locations { reads: transactions.into_iter().collect(), complete_txid })
            }
            None => find_chunks(&deltas, query).await,
        }
    }
}

/// Takes the items that fill a page or reach `through`. Each has its highest txid. Returns the txid up
/// to which they are all the items.
fn take_page<T>(
    items: &mut impl Iterator<Item = (Txid, T)>,
    through: Txid,
    get_size: impl Fn(&T) -> usize,
) -> (Vec<T>, Txid) {
    let (mut page, mut size_bytes) = (Vec::new(), 0);
    for (txid, item) in items {
        size_bytes += get_size(&item);
        page.push(item);
        let is_full = page.len() == MAX_TRANSACTIONS_PER_PAGE || size_bytes >= PAGE_READ_BYTES;
        if is_full || txid >= through {
            return (page, txid.min(through));
        }
    }
    (page, through)
}

/// Returns the tenant's chunks in the first batch of source files that has any.
async fn find_chunks<'a>(
    deltas: &[&'a Run],
    query: HistoryQuery<'_>,
) -> Result<Locations<'a>, BucketError> {
    let range = HashRange { first: query.tenant.hash, last: query.tenant.hash };
    let (sources, mut reads) = (list_sources(deltas, range, query), Vec::new());
    for batch in sources.chunks(MAX_SOURCES_PER_PAGE) {
        if let Some(&(last_txid, _)) = reads.last() {
            return Ok(Locations { reads, complete_txid: query.through.min(last_txid) });
        }
        let loads: Vec<_> =
            batch.iter().map(|source| source.load_chunks(range, PRIORITY)).collect();
        for (chunks, source) in try_join_all(loads).await?.into_iter().zip(batch) {
            let chunks = chunks.iter().filter(|chunk| chunk.last_txid > query.after);
            reads.extend(chunks.map(|chunk| (chunk.last_txid, source.locate_chunk(chunk))));
        }
    }
    Ok(Locations { reads, complete_txid: query.through })
}

/// Returns the source files that may hold a transaction of `query`.
pub(super) fn list_sources<'a>(
    deltas: &[&'a Run],
    range: HashRange,
    query: HistoryQuery<'_>,
) -> Vec<&'a SourceFile> {
    let sources = deltas.iter().flat_map(|run| run.iterate_sources(range));
    let mut sources: Vec<_> = sources.filter(|source| source.through_txid > query.after).collect();
    let last_group =
        sources.iter().map(|source| source.through_txid).find(|txid| *txid >= query.through);
    sources.retain(|source| last_group.is_none_or(|txid| source.through_txid <= txid));
    sources
}
