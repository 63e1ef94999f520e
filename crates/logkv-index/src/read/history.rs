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
use logkv_storage::{BucketError, Priority};

use super::matches::{MAX_TRANSACTIONS_PER_PAGE, find_matches};
use crate::ShardIndex;
use crate::layer::{ExtentRead, Run, SourceFile, read_extents};
use crate::shard::ReadError;

/// The transactions that a page reads. Fewer bytes are returned if not all their changes match.
const PAGE_READ_BYTES: usize = 4 << 20;
/// The source files whose directories a page reads, in parallel.
const MAX_SOURCES_PER_PAGE: usize = 32;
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

/// Encoded transactions, which include every match up to `complete_txid`.
struct Candidates {
    slices: Vec<Bytes>,
    complete_txid: Txid,
}

impl ShardIndex {
    /// Returns the first page of `query`.
    pub async fn read_history(&self, query: HistoryQuery<'_>) -> Result<HistoryPage> {
        let Candidates { slices, complete_txid } =
            self.retry_read(|| self.find_candidates(query)).await?;
        let resume_txid = complete_txid.min(query.through);
        let views = slices.iter().flat_map(|slice| iterate_transactions(slice).flatten());
        let is_in_range = |view: &TransactionView<'_>| {
            query.after < view.get_txid()
                && view.get_txid() <= resume_txid
                && view.get_tenant() == query.tenant
        };
        let transactions = views
            .filter(is_in_range)
            .filter_map(|view| view.select_changes(query.selector))
            .collect();
        Ok(HistoryPage {
            transactions,
            resume_txid,
            read_size_bytes: slices.iter().map(Bytes::len).sum(),
        })
    }

    async fn find_candidates(&self, query: HistoryQuery<'_>) -> Result<Candidates, ReadError> {
        let view = {
            let contents = self.partitions.get_partition(query.tenant.hash).read();
            let view = contents.get_view()?;
            if query.after >= view.manifest.get_watermark().min(query.through) {
                let transactions =
                    contents.tail.iterate_transactions(query.tenant.name, query.after);
                let (slices, complete_txid) = take_page(transactions, query.through, Bytes::len);
                return Ok(Candidates { slices, complete_txid });
            }
            view
        };
        let window = view.load_window(&self.context, query.after).await?;
        let is_relevant =
            |run: &&Run| run.meta.through_txid > query.after && run.meta.after_txid < query.through;
        let deltas: Vec<_> =
            window.runs[1..].iter().map(|run| &**run).filter(is_relevant).collect();
        let through = deltas.last().map_or(query.through, |run| run.meta.through_txid);
        let query = HistoryQuery { through: through.min(query.through), ..query };
        let (reads, complete_txid) =
            match find_matches(&deltas, query, self.context.config.page_work_limit).await? {
                Some(found) => {
                    take_page(found.transactions.into_iter(), found.complete_txid, |read| {
                        read.extent.length as usize
                    })
                }
                None => find_chunks(&deltas, query).await?,
            };
        Ok(Candidates { slices: read_extents(reads, PRIORITY).await?, complete_txid })
    }
}

/// Takes the items that fit in a page, and returns the txid up to which that is all of them.
fn take_page<T>(
    items: impl Iterator<Item = (Txid, T)>,
    through: Txid,
    get_size: impl Fn(&T) -> usize,
) -> (Vec<T>, Txid) {
    let (mut page, mut size_bytes) = (Vec::new(), 0);
    for (txid, item) in items.take_while(|(txid, _)| *txid <= through) {
        if page.len() == MAX_TRANSACTIONS_PER_PAGE || size_bytes >= PAGE_READ_BYTES {
            return (page, Txid(txid.0 - 1));
        }
        size_bytes += get_size(&item);
        page.push(item);
    }
    (page, through)
}

/// Returns the tenant's next chunks, and the txid up to which they hold all its transactions.
async fn find_chunks<'a>(
    deltas: &[&'a Run],
    query: HistoryQuery<'_>,
) -> Result<(Vec<ExtentRead<'a>>, Txid), BucketError> {
    let range = HashRange { first: query.tenant.hash, last: query.tenant.hash };
    let sources = list_sources(deltas, range, query);
    let (mut reads, mut size_bytes, mut complete_txid) = (Vec::new(), 0, query.after);
    for batch in sources.chunks(MAX_SOURCES_PER_PAGE) {
        if complete_txid > query.after {
            return Ok((reads, complete_txid));
        }
        let loads: Vec<_> =
            batch.iter().map(|source| source.load_chunks(range, PRIORITY)).collect();
        for (chunks, source) in try_join_all(loads).await?.into_iter().zip(batch) {
            for chunk in chunks.iter().filter(|chunk| chunk.last_txid > query.after) {
                reads.push(source.locate_chunk(chunk));
                (size_bytes, complete_txid) =
                    (size_bytes + chunk.extent.length as usize, chunk.last_txid);
                if size_bytes >= PAGE_READ_BYTES || complete_txid >= query.through {
                    return Ok((reads, complete_txid));
                }
            }
        }
    }
    Ok((reads, query.through))
}

/// Returns the source files that may hold a transaction of `query`.
fn list_sources<'a>(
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
