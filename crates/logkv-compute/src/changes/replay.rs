//! The transactions of a txid range: history, and the catch-up of a watch.

use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use logkv_index::{HistoryQuery, HistoryRecords, ShardIndex};
use logkv_protocol::limits::{AVAILABILITY_TIMEOUT, BATCH_SIZE_BYTES};
use logkv_protocol::{Error, Result, Txid};
use logkv_runtime::ThreadPool;

use super::encoding::{BatchBuilder, EncodedBatch};
use super::read_ahead::{Page, PageSource, ReadAhead, TxidRange};
use super::topics::Topic;
use crate::cpu_shares::Metering;
use crate::node::NodeState;
use crate::{MemoryAccount, MemoryPurpose, Session};

/// A page of the index can be small: it also ends with its window, or after a number of files or
/// matches. One read joins this many, while they hold less than [`MAX_JOINED_BYTES`].
const MAX_JOINED_PAGES: usize = 3;
const MAX_JOINED_BYTES: usize = 1 << 20;
/// The bytes of a replay that count as one get in its tenant's usage.
pub(super) const BYTES_PER_USAGE_UNIT: usize = 2 << 10;

pub(super) type BatchStream = BoxStream<'static, Result<EncodedBatch>>;

/// Appends the matches among `records` to `batches`. The last batch may have no transaction.
fn encode_records(
    records: &HistoryRecords,
    query: HistoryQuery<'_>,
    batches: &mut Vec<EncodedBatch>,
) {
    let (mut batch, mut remaining_bytes) = (BatchBuilder::default(), records.get_size());
    for transaction in records.iterate_transactions(query) {
        let size_bytes = transaction.as_bytes().len();
        if batch.first_txid.is_some() && batch.transactions.len() + size_bytes > BATCH_SIZE_BYTES {
            batches.push(std::mem::take(&mut batch).into());
        }
        if batch.transactions.capacity() == 0 && query.selector.as_str().is_empty() {
            batch.transactions.reserve(remaining_bytes.min(BATCH_SIZE_BYTES));
        }
        batch.push_transaction(transaction, |key| query.selector.matches(key));
        remaining_bytes -= size_bytes;
    }
    batch.resume_txid = records.resume_txid;
    batches.push(batch.into());
}

/// A topic on this node's replica.
#[derive(Clone)]
struct LocalSource {
    state: Arc<NodeState>,
    topic: Arc<Topic>,
}

impl LocalSource {
    fn create_query(&self, (after, through): TxidRange) -> HistoryQuery<'_> {
        let (tenant, selector) = (self.topic.get_tenant(), &self.topic.selector);
        HistoryQuery { tenant, selector, after, through }
    }

    fn start_reading(&self, txids: TxidRange, pool: ThreadPool) -> ReadAhead<Self> {
        let permits = self.state.changes.read_ahead_pages.clone();
        ReadAhead::new(self.state.environment.with_pool(pool), self.clone(), permits, txids)
    }

    async fn acquire_index(&self, txid: Txid) -> Result<Arc<ShardIndex>> {
        self.state.acquire_index(self.topic.tenant_hash, txid).await
    }

    /// The pages of all replays share the link, and a retry would start from nothing. So `read` has no
    /// deadline while the node receives bytes from the bucket.
    async fn limit_stall<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = self.state.index_context.get_bucket().limit_stall(AVAILABILITY_TIMEOUT, read);
        outcome.await.unwrap_or_else(|_| {
            Err(Error::unavailable(format!(
                "the bucket sent no history for {AVAILABILITY_TIMEOUT:?}"
            )))
        })
    }
}

/// A plan that fails is left undivided, so that its read reports the error in txid order.
impl PageSource for LocalSource {
    async fn read_page(self, (after, through): TxidRange) -> Result<Page> {
        let state = &self.state;
        while let Some(delay) = state.admission.get_retry_delay(self.topic.tenant_hash) {
            state.environment.sleep(delay).await;
        }
        let _permit = state.changes.page_reads.acquire_permits(self.topic.tenant_hash, 1).await;
        state.changes.pages.wait_for_capacity(&state.environment).await;
        let (mut batches, mut resume_txid, mut read_size_bytes) = (Vec::new(), after, 0);
        let read = async {
            for _ in 0..MAX_JOINED_PAGES {
                let query = self.create_query((resume_txid, through));
                let index = state.limit_wait(self.acquire_index(through)).await?;
                let records = match self.limit_stall(index.read_history_records(query)).await {
                    Ok(records) => records,
                    Err(error) => state.limit_wait(state.confirm_corruption(&index, error)).await?,
                };
                encode_records(&records, query, &mut batches);
                resume_txid = records.resume_txid;
                read_size_bytes += records.get_size();
                if resume_txid == through || read_size_bytes >= MAX_JOINED_BYTES {
                    break;
                }
            }
            Ok::<_, Error>(())
        };
        state.meter_work(self.topic.get_tenant(), Metering::Exact, pin!(read)).await?;
        let batches = state.changes.pages.insert_page(state.environment.get_instant(), batches);
        Ok(Page { batches, resume_txid })
    }

    async fn list_window_ends(self, (after, through): TxidRange) -> Vec<Txid> {
        let index = self.state.limit_wait(self.acquire_index(through)).await;
        index.map(|index| index.list_window_ends(after, through)).unwrap_or_default()
    }

    async fn list_page_ends(self, txids: TxidRange) -> Vec<Txid> {
        let _permit =
            self.state.changes.page_reads.acquire_permits(self.topic.tenant_hash, 1).await;
        let query = self.create_query(txids);
        let plan = async {
            let index = self.state.limit_wait(self.acquire_index(query.through)).await?;
            self.limit_stall(index.list_page_ends(query)).await
        };
        plan.await.unwrap_or_else(|_| vec![query.through])
    }
}

/// Replays `txids`, which are committed, from this node's replica. Each batch advances `resume_txid`,
/// and the last one reaches the end. The first page is read in `pool`.
pub(super) fn replay_locally(
    session: &Session,
    topic: &Arc<Topic>,
    txids: TxidRange,
    pool: ThreadPool,
) -> BatchStream {
    let source = LocalSource { state: session.get_state().clone(), topic: topic.clone() };
    let memory = session.get_memory_account(MemoryPurpose::Changes, &topic.tenant);
    let pages = source.start_reading(txids, pool);
    let replay = LocalReplay { source, pages, page: None, remaining: txids, memory };
    let batches = stream::try_unfold(replay, async |mut replay| {
        Ok(replay.read_batch().await?.map(|batch| (batch, replay)))
    });
    batches.boxed()
}

struct LocalReplay {
    source: LocalSource,
    pages: ReadAhead<LocalSource>,
    /// The page that is being delivered.
    page: Option<Page>,
    /// The txids that have not been returned.
    remaining: TxidRange,
    /// The account that the returned batches count against.
    memory: MemoryAccount,
}

impl LocalReplay {
    async fn read_batch(&mut self) -> Result<Option<EncodedBatch>> {
        let LocalSource { state, topic } = &self.source;
        loop {
            if self.remaining.0 < self.remaining.1 {
                self.memory.wait_for_capacity(&state.environment).await;
            }
            if let Some(page) = &mut self.page {
                if let Some(batch) = page.batches.take_batch(state.environment.get_instant()) {
                    let usage = 1 + batch.transactions.len() / BYTES_PER_USAGE_UNIT;
                    state.admission.add_usage(topic.tenant_hash, usage);
                    self.remaining.0 = batch.resume_txid;
                    return Ok(Some(batch));
                }
                if self.remaining.0 < page.resume_txid {
                    // The store has discarded the page.
                    self.pages = self.source.start_reading(self.remaining, ThreadPool::Background);
                }
            }
            self.page = self.pages.read_page().await?;
            if self.page.is_none() {
                return Ok(None);
            }
        }
    }
}
