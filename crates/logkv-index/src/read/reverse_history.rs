//! One page of a tenant's transactions, newest first.
//!
//! The page's *position* descends through the tail, and then through the deltas of each window. A key or a prefix is
//! looked up in a delta's entries. The whole tenant, or a prefix with too many newer entries, reads the tenant's
//! chunks of the delta's sources from their end.

use std::collections::VecDeque;

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use logkv_log::record::iterate_transactions;
use logkv_protocol::limits::PAGE_SIZE_BYTES;
use logkv_protocol::v1::Transaction;
use logkv_protocol::{HashRange, KeySelector, Result, Txid};
use logkv_storage::{BucketError, Priority};
use prost::Message;
use xxhash_rust::xxh3::xxh3_64;

use super::PREFIX_END;
use super::history::{HistoryQuery, MAX_SOURCES_PER_PAGE, PAGE_READ_BYTES, list_sources};
use super::matches::MAX_TRANSACTIONS_PER_PAGE;
use super::merge::PageDeadline;
use crate::ShardIndex;
use crate::layer::{ExtentRead, NewestTransactions, Run, SortKey, read_extents};
use crate::shard::{ReadError, Window};

/// The first batch of reads ends at this size. Each further one is twice as large, up to [`PAGE_READ_BYTES`].
const FIRST_BATCH_BYTES: usize = 128 << 10;
const MAX_BATCH_READS: usize = 512;
/// Searching a delta costs about as much as examining this many transactions.
const SEARCH_WORK: usize = 16;
/// So do this many bytes of a transaction.
const BYTES_PER_WORK_UNIT: usize = 1 << 10;
/// A search of a prefix may examine one block for each multiple of this in the work limit.
const WORK_PER_BLOCK: usize = 128;

/// The result of [`ShardIndex::read_reverse_history`].
#[derive(Debug, Default, PartialEq)]
pub struct ReverseHistoryPage {
    /// Newest first, with only their matching changes.
    pub transactions: Vec<Transaction>,
    /// The `through` of the next page, which is below the query's, or `None` at the end.
    pub next_through: Option<Txid>,
}

/// A page that is being filled.
struct PartialPage<'a> {
    /// Its `through` is the position: `transactions` has every match above that.
    query: HistoryQuery<'a>,
    first_through: Txid,
    transactions: Vec<Transaction>,
    limit: usize,
    size_bytes: usize,
    remaining_work: usize,
    deadline: PageDeadline<'a>,
    batch_count: u32,
}

impl PartialPage<'_> {
    /// Like [`Self::is_finished`], without reading the clock.
    fn is_full(&self) -> bool {
        self.transactions.len() == self.limit
            || self.size_bytes >= PAGE_SIZE_BYTES
            || self.query.through <= self.query.after
            || self.query.through < self.first_through && self.remaining_work == 0
    }

    fn is_finished(&self) -> bool {
        self.is_full() || self.query.through < self.first_through && self.deadline.has_passed()
    }

    fn get_batch_limit(&self) -> usize {
        (self.limit - self.transactions.len()).min(MAX_TRANSACTIONS_PER_PAGE)
    }

    fn add_work(&mut self, work: usize) {
        self.remaining_work = self.remaining_work.saturating_sub(work);
    }

    /// Records that no further match is above `txid`.
    fn descend_to(&mut self, txid: Txid) {
        self.query.through = self.query.through.min(txid);
    }

    /// Adds the matches among `slices`, which are newest first. Each has encoded transactions in txid order, and no
    /// match between them and the position is elsewhere. Returns false if the page is full before their end.
    fn add_slices(&mut self, slices: &[Bytes]) -> bool {
        let views = slices.iter().flat_map(|slice| {
            iterate_transactions(slice).flatten().collect_vec().into_iter().rev()
        });
        for view in views {
            let HistoryQuery { tenant, selector, after, through } = self.query;
            if self.is_full() {
                return false;
            }
            self.add_work(1 + view.as_bytes().len() / BYTES_PER_WORK_UNIT);
            if view.get_txid() <= through && view.get_tenant() == tenant {
                if view.get_txid() > after
                    && let Some(transaction) = view.select_changes(selector)
                {
                    self.size_bytes += transaction.encoded_len();
                    self.transactions.push(transaction);
                }
                self.descend_to(Txid(view.get_txid().0 - 1));
            }
        }
        true
    }

    /// Like [`Self::add_slices`], for slices that are not read yet. They are read in growing batches.
    async fn add_reads(
        &mut self,
        mut reads: VecDeque<ExtentRead<'_>>,
    ) -> Result<bool, BucketError> {
        while !reads.is_empty() {
            if self.is_finished() {
                return Ok(false);
            }
            let factor = 1 << self.batch_count.min(8);
            let max_count = (self.get_batch_limit() * factor).min(MAX_BATCH_READS);
            let max_bytes = (FIRST_BATCH_BYTES * factor).min(PAGE_READ_BYTES);
            let (mut batch, mut size_bytes) = (Vec::new(), 0);
            while let Some(read) =
                reads.pop_front_if(|_| batch.len() < max_count && size_bytes < max_bytes)
            {
                size_bytes += read.extent.length as usize;
                batch.push(read);
            }
            self.batch_count += 1;
            if !self.add_slices(&read_extents(batch, Priority::Foreground).await?) {
                return Ok(false);
            }
            tokio::task::yield_now().await;
        }
        Ok(true)
    }

    /// Adds the tenant's chunks in the delta `run`.
    async fn add_chunks(&mut self, run: &Run) -> Result<(), BucketError> {
        let HistoryQuery { tenant, after, through, .. } = self.query;
        let range = HashRange { first: tenant.hash, last: tenant.hash };
        for sources in list_sources(&[run], range, self.query).rchunks(MAX_SOURCES_PER_PAGE) {
            let loads: Vec<_> = sources
                .iter()
                .map(|source| source.load_chunks(range, Priority::Foreground))
                .collect();
            let lists = try_join_all(loads).await?.into_iter().zip(sources);
            let chunks = lists
                .flat_map(|(chunks, source)| chunks.into_iter().map(move |chunk| (chunk, source)));
            let mut reads: VecDeque<_> = chunks
                .filter(|(chunk, _)| chunk.last_txid > after)
                .take_while_inclusive(|(chunk, _)| chunk.last_txid < through)
                .map(|(chunk, source)| source.locate_chunk(&chunk))
                .collect();
            reads.make_contiguous().reverse();
            self.add_work(sources.len());
            if !self.add_reads(reads).await? {
                return Ok(());
            }
        }
        self.descend_to(run.meta.after_txid);
        Ok(())
    }
}

impl ShardIndex {
    /// Returns the newest transactions of `query`, at most `limit`.
    pub async fn read_reverse_history(
        &self,
        query: HistoryQuery<'_>,
        limit: usize,
    ) -> Result<ReverseHistoryPage> {
        self.retry_read(|| self.read_reverse_page(query, limit)).await
    }

    async fn read_reverse_page(
        &self,
        query: HistoryQuery<'_>,
        limit: usize,
    ) -> Result<ReverseHistoryPage, ReadError> {
        let mut partial = PartialPage {
            query,
            first_through: query.through,
            transactions: Vec::new(),
            limit,
            size_bytes: 0,
            remaining_work: self.context.config.page_work_limit,
            deadline: PageDeadline::start(&self.context.environment),
            batch_count: 0,
        };
        while !partial.is_finished() {
            let through = partial.query.through;
            let (view, slices) = {
                let contents = self.read_partition(query.tenant).await;
                let view = contents.get_view()?;
                let txids = (query.after.max(view.manifest.get_watermark()), through);
                let newest = contents.tail.iterate_transactions(query.tenant.name, txids).rev();
                (view, newest.take(MAX_TRANSACTIONS_PER_PAGE).map(|(_, slice)| slice).collect_vec())
            };
            if !slices.is_empty() {
                partial.add_slices(&slices);
            } else if through > view.manifest.get_watermark() {
                partial.descend_to(view.manifest.get_watermark());
            } else {
                let window = view.load_window(&self.context, Txid(through.0 - 1)).await?;
                self.descend_window(&mut partial, &window).await?;
            }
            if !partial.is_finished() {
                assert!(
                    partial.query.through < through,
                    "the position must descend from {through}"
                );
                tokio::task::yield_now().await;
            }
        }
        let next_through = Some(partial.query.through).filter(|txid| *txid > query.after);
        Ok(ReverseHistoryPage { transactions: partial.transactions, next_through })
    }

    /// Moves the position of `partial`, which is above the image of `window`, towards that image.
    async fn descend_window(
        &self,
        partial: &mut PartialPage<'_>,
        window: &Window,
    ) -> Result<(), BucketError> {
        let (image, deltas) = window.get_history().split_first().expect("a window has an image");
        for run in deltas.iter().rev() {
            while partial.query.through > run.meta.after_txid {
                if partial.is_finished() {
                    return Ok(());
                }
                self.descend_delta(partial, run).await?;
            }
        }
        partial.descend_to(image.meta.through_txid);
        // An image has the txid of each live key's version, so the windows after that one need no search.
        if let KeySelector::Key(key) = partial.query.selector
            && !partial.is_finished()
            && let sort_key = SortKey::new(partial.query.tenant, key.as_bytes())
            && let position = (&*sort_key, image.meta.through_txid)
            && let Some((txid, _)) = image.find_version(position, xxh3_64(&sort_key)).await?
        {
            partial.descend_to(txid);
        }
        Ok(())
    }

    /// Adds the next matches in the delta `run`.
    async fn descend_delta(
        &self,
        partial: &mut PartialPage<'_>,
        run: &Run,
    ) -> Result<(), BucketError> {
        let HistoryQuery { tenant, selector, after, through } = partial.query;
        let txids = Txid(after.max(run.meta.after_txid).0 + 1)..=through;
        let mut newest = NewestTransactions::new(run, txids, partial.get_batch_limit());
        let start = SortKey::new(tenant, selector.as_str().as_bytes());
        partial.add_work(SEARCH_WORK);
        let is_complete = match selector {
            KeySelector::Key(_) => newest.search_key(&start).await.map(|()| true)?,
            KeySelector::Prefix(prefix) if prefix.is_empty() => false,
            KeySelector::Prefix(prefix) => {
                let end = SortKey::new(tenant, &[prefix.as_bytes(), &[PREFIX_END]].concat());
                let max_block_count = self.context.config.page_work_limit.div_ceil(WORK_PER_BLOCK);
                newest.search_range((&start, &end), max_block_count).await?
            }
        };
        if !is_complete {
            return partial.add_chunks(run).await;
        }
        let complete_txid = newest.get_complete_txid();
        if partial.add_reads(newest.reads.into_values().rev().collect()).await? {
            partial.descend_to(complete_txid);
        }
        Ok(())
    }
}
