//! One page of a tenant's transactions, in txid order.
//!
//! Above the watermark they come from the tail. Below it, a key or a narrow prefix is looked up in a
//! delta's entries, at a cost that follows the matches; a wide prefix reads the tenant's part of the
//! delta's sources.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use logkv_log::record::{TransactionView, iterate_transactions};
use logkv_protocol::v1::Transaction;
use logkv_protocol::{HashRange, KeySelector, Result, Tenant, Txid};
use logkv_storage::{BucketError, Priority};

use crate::ShardIndex;
use crate::layer::{Extent, Run, RunCursor, SortKey, SourceFile};
use crate::view::ReadError;

/// The transactions that a page reads. Fewer bytes are returned if not all their changes match.
const PAGE_READ_BYTES: usize = 4 << 20;
/// The source files, or the single transactions, that a page reads in parallel.
const MAX_SOURCES_PER_PAGE: usize = 32;
const MAX_TRANSACTIONS_PER_PAGE: usize = 1024;
const PRIORITY: Priority = Priority::CatchUp;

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
        Ok(HistoryPage { transactions, resume_txid })
    }

    async fn find_candidates(&self, query: HistoryQuery<'_>) -> Result<Candidates, ReadError> {
        let view = {
            let contents = self.contents.read();
            let view = contents.get_view()?;
            if query.after >= view.manifest.watermark {
                let transactions =
                    contents.tail.iterate_transactions(query.tenant.name, query.after);
                let (page, complete_txid) =
                    take_page(transactions, query.through, |bytes| bytes.len());
                return Ok(Candidates { slices: page, complete_txid });
            }
            view
        };
        let window = view.load_window(&self.context, query.after).await?;
        let Some(run) = window.runs[1..].iter().find(|run| run.meta.through_txid > query.after)
        else {
            return Err(BucketError::corrupt(
                view.name.as_deref().unwrap_or_default(),
                format!("no delta follows txid {}", query.after),
            )
            .into());
        };
        let through = query.through.min(run.meta.through_txid);
        if !query.selector.as_str().is_empty() {
            // If the run has too many matches, its next flush alone may not.
            let flush_end = run
                .sources
                .iter()
                .map(|source| source.meta.through_txid)
                .find(|txid| *txid > query.after);
            for through in [through].into_iter().chain(flush_end.filter(|txid| *txid < through)) {
                if let Some(matches) = find_matches(
                    run,
                    HistoryQuery { through, ..query },
                    self.context.config.page_work_limit / 4,
                )
                .await?
                {
                    return Ok(read_matches(run, matches, through).await?);
                }
            }
        }
        Ok(read_sources(run, HistoryQuery { through, ..query }).await?)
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

type Matches = BTreeMap<Txid, (u32, Extent)>;

/// Returns where the matching transactions are, or `None` if that takes more than `work_limit` steps.
async fn find_matches(
    run: &Run,
    query: HistoryQuery<'_>,
    work_limit: usize,
) -> Result<Option<Matches>, BucketError> {
    let start = SortKey::new(query.tenant, query.selector.as_str().as_bytes());
    let is_selected = |key: &[u8]| {
        key.starts_with(&start)
            && (matches!(query.selector, KeySelector::Prefix(_)) || key.len() == start.len())
    };
    let mut cursor = RunCursor::open(run, (&start, query.through), PRIORITY).await?;
    let (mut matches, mut key) = (Matches::new(), SortKey::default());
    for _ in 0..work_limit {
        let Some(entry) = cursor.get_entry().filter(|entry| is_selected(entry.sort_key)) else {
            return Ok(Some(matches));
        };
        if query.after < entry.txid && entry.txid <= query.through {
            matches.insert(entry.txid, (entry.source_index, entry.transaction));
            cursor.advance().await?;
        } else {
            key.assign(entry.sort_key);
            let txid = if entry.txid > query.through { query.through } else { Txid::ZERO };
            cursor.seek((&key, txid)).await?;
        }
    }
    Ok(None)
}

async fn read_matches(
    run: &Run,
    matches: Matches,
    through: Txid,
) -> Result<Candidates, BucketError> {
    let matches = matches.into_iter().map(|(txid, location)| (txid, (txid, location)));
    let (page, complete_txid) =
        take_page(matches, through, |(_, (_, extent))| extent.length as usize);
    let reads = page.into_iter().map(|(txid, (source_index, extent))| async move {
        let verify = |bytes: Bytes| {
            let is_valid = TransactionView::parse(&bytes)
                .is_ok_and(|view| view.get_txid() == txid && view.verify().is_ok());
            is_valid.then_some(bytes)
        };
        run.get_source(source_index)?.object.read_once(extent.get_range(), PRIORITY, verify).await
    });
    Ok(Candidates { slices: try_join_all(reads).await?, complete_txid })
}

async fn read_sources(run: &Run, query: HistoryQuery<'_>) -> Result<Candidates, BucketError> {
    let range = HashRange { first: query.tenant.hash, last: query.tenant.hash };
    let is_relevant = |source: &&SourceFile| {
        source.meta.through_txid > query.after && source.meta.tenants.overlaps(range)
    };
    let sources: Vec<_> = run.sources.iter().filter(is_relevant).collect();
    let (mut reads, mut size_bytes, mut complete_txid) = (Vec::new(), 0, query.through);
    'sources: for group in sources.chunks(MAX_SOURCES_PER_PAGE) {
        let directories =
            try_join_all(group.iter().map(|source| source.load_chunks(range, PRIORITY))).await?;
        for (source, chunks) in group.iter().zip(directories) {
            let chunks =
                &chunks[chunks.iter().take_while(|chunk| chunk.last_txid <= query.after).count()..];
            for (index, chunk) in chunks.iter().enumerate() {
                size_bytes += chunk.length as usize;
                let is_last_read =
                    index + 1 == chunks.len() && reads.len() + 1 == MAX_SOURCES_PER_PAGE;
                if size_bytes >= PAGE_READ_BYTES || is_last_read || chunk.last_txid >= query.through
                {
                    reads.push(source.read_chunks(&chunks[..=index], PRIORITY));
                    complete_txid = chunk.last_txid;
                    break 'sources;
                }
            }
            reads.extend((!chunks.is_empty()).then(|| source.read_chunks(chunks, PRIORITY)));
        }
    }
    Ok(Candidates { slices: try_join_all(reads).await?, complete_txid })
}
