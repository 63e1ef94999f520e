//! The transactions of a txid range: history, and the catch-up of a watch.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::TryFutureExt;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use logkv_index::{HistoryPage, HistoryQuery, ShardIndex};
use logkv_protocol::limits::BATCH_SIZE_BYTES;
use logkv_protocol::{Error, Result, Txid, v1};
use prost::Message;

use super::Topic;
use super::read_ahead::{PageSource, ReadAhead, TxidRange};
use super::remote_replay::replay_in_chunks;
use crate::Session;
use crate::node::NodeState;
use crate::read::get_point_kind;

/// A page of the index can be small: it also ends with its window, or after a number of files or
/// matches. One read joins this many, while they hold less than [`MAX_JOINED_BYTES`].
const MAX_JOINED_PAGES: usize = 3;
const MAX_JOINED_BYTES: usize = 1 << 20;
/// The bytes of a replay that count as one get in its tenant's usage.
const BYTES_PER_USAGE_UNIT: usize = 2 << 10;

pub(super) type BatchStream = BoxStream<'static, Result<v1::ChangeBatch>>;

struct LocalReplay {
    state: Arc<NodeState>,
    topic: Arc<Topic>,
    pages: ReadAhead<LocalSource>,
    /// The rest of the last page.
    transactions: VecDeque<v1::Transaction>,
    /// Every transaction up to this txid, inclusive, was returned or is in `transactions`.
    position: Txid,
}

impl LocalReplay {
    async fn read_batch(mut self) -> Result<Option<(v1::ChangeBatch, Self)>> {
        if self.transactions.is_empty() {
            let Some(page) = self.pages.read_page().await? else { return Ok(None) };
            (self.position, self.transactions) = (page.resume_txid, page.transactions.into());
        }
        let (mut batch, mut size_bytes) = (v1::ChangeBatch::default(), 0);
        while size_bytes < BATCH_SIZE_BYTES
            && let Some(transaction) = self.transactions.pop_front()
        {
            size_bytes += transaction.encoded_len();
            batch.transactions.push(transaction);
        }
        batch.resume_txid = self.transactions.front().map_or(self.position.0, |next| next.txid - 1);
        self.state
            .admission
            .add_usage(self.topic.tenant_hash, 1 + size_bytes / BYTES_PER_USAGE_UNIT);
        Ok(Some((batch, self)))
    }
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

    async fn acquire_index(&self, txid: Txid) -> Result<Arc<ShardIndex>> {
        self.state.acquire_index(self.topic.tenant_hash, txid).await
    }
}

/// A plan that fails is left undivided, so that its read reports the error in txid order.
impl PageSource for LocalSource {
    async fn read_page(self, (after, through): TxidRange) -> Result<HistoryPage> {
        let state = &self.state;
        while let Some(delay) = state.admission.get_retry_delay(self.topic.tenant_hash) {
            state.environment.sleep(delay).await;
        }
        let _permit = state.changes.page_reads.acquire().await;
        let mut pages = HistoryPage { resume_txid: after, ..HistoryPage::default() };
        for _ in 0..MAX_JOINED_PAGES {
            let query = self.create_query((pages.resume_txid, through));
            let read = async {
                let index = self.acquire_index(through).await?;
                let page = index.read_history(query);
                page.or_else(|error| state.confirm_corruption(&index, error)).await
            };
            let page = state.limit_wait(read).await?;
            pages.transactions.extend(page.transactions);
            pages.resume_txid = page.resume_txid;
            pages.read_size_bytes += page.read_size_bytes;
            if pages.resume_txid == through || pages.read_size_bytes >= MAX_JOINED_BYTES {
                break;
            }
        }
        Ok(pages)
    }

    async fn list_window_ends(self, (after, through): TxidRange) -> Vec<Txid> {
        let index = self.state.limit_wait(self.acquire_index(through)).await;
        index.map(|index| index.list_window_ends(after, through)).unwrap_or_default()
    }

    async fn list_page_ends(self, txids: TxidRange) -> Vec<Txid> {
        let _permit = self.state.changes.page_reads.acquire().await;
        let query = self.create_query(txids);
        let plan = async { self.acquire_index(query.through).await?.list_page_ends(query).await };
        self.state.limit_wait(plan).await.unwrap_or_else(|_| vec![query.through])
    }
}

/// Replays `(after, through]`, which is committed, from this node's replica or from another node's.
/// Each batch advances `resume_txid`, and the last one reaches `through`.
pub(super) fn replay_range(
    state: &Arc<NodeState>,
    topic: &Arc<Topic>,
    (after, through): (Txid, Txid),
    is_remote: bool,
) -> BatchStream {
    if is_remote && after < through {
        let (peers, topic) = (state.routing.peers.clone(), topic.clone());
        let open_stream = move |after: Txid| {
            let batches = peers.history(v1::HistoryRequest {
                tenant: topic.tenant.to_string(),
                selector: Some(topic.selector.clone().into()),
                after: Some(after.into()),
                through: Some(through.into()),
            });
            batches.boxed()
        };
        let permits = state.changes.remote_replays.clone();
        return replay_in_chunks(state.environment.clone(), permits, (after, through), open_stream);
    }
    let source = LocalSource { state: state.clone(), topic: topic.clone() };
    let permits = state.changes.read_ahead_pages.clone();
    let replay = LocalReplay {
        state: state.clone(),
        topic: topic.clone(),
        pages: ReadAhead::new(state.environment.clone(), source, permits, (after, through)),
        transactions: VecDeque::new(),
        position: after,
    };
    stream::try_unfold(replay, LocalReplay::read_batch).boxed()
}

impl Session {
    /// Replays the transactions of a txid range. The first batch has none, and names the range.
    pub async fn history(&self, request: v1::HistoryRequest) -> Result<BatchStream> {
        let topic = self.authorize_topic(&request.tenant, request.selector.clone())?;
        let batches = self.get_state().limit_wait(self.start_history(topic, request)).await?;
        let (session, mut resume_txid) = (self.clone(), None);
        let batches = batches.map(move |batch| {
            let batch = batch.and_then(|batch| session.check_token().map(|()| batch));
            batch.inspect(|batch| resume_txid = Some(batch.resume_txid)).map_err(|mut error| {
                error.resume_txid = resume_txid;
                error
            })
        });
        Ok(end_after_error(batches))
    }

    async fn start_history(
        &self,
        topic: Arc<Topic>,
        request: v1::HistoryRequest,
    ) -> Result<BatchStream> {
        let state = self.get_state();
        state.prepare_routes(get_point_kind(&request.through)).await?;
        if self.should_forward(topic.tenant_hash).await {
            let mut batches = state.routing.peers.history(request);
            let first = batches.try_next().await?;
            return Ok(stream::iter(first.map(Ok)).chain(batches).boxed());
        }
        state.admit_read(topic.get_tenant())?;
        // `after` is resolved first, so that a time or a txid up to the present is not above `through`.
        let after = match get_point_kind(&request.after) {
            Some(kind) => Some(state.resolve_point("after", Some(kind)).await?),
            None => None,
        };
        let through = state.resolve_point("through", get_point_kind(&request.through)).await?;
        let after = after.unwrap_or_else(|| state.log.get_floor_txid().min(through));
        if after > through && get_point_kind(&request.through).is_none() {
            // `after` was read from a durable segment that the sequencer has not committed yet.
            return Err(Error::unavailable(format!(
                "after {after} is not committed yet; the latest txid is {through}"
            )));
        }
        if after > through {
            return Err(Error::invalid_argument(format!(
                "after {after} is above through {through}"
            )));
        }
        if get_point_kind(&request.after).is_some() {
            state.check_retention(after)?;
        }
        state.check_retention(through)?;
        let first = v1::ChangeBatch { resume_txid: after.0, ..Default::default() };
        let batches =
            stream::iter([Ok(first)]).chain(replay_range(state, &topic, (after, through), false));
        Ok(batches
            .map_ok(move |batch| v1::ChangeBatch { through_txid: Some(through.0), ..batch })
            .boxed())
    }
}

fn end_after_error(
    batches: impl futures::Stream<Item = Result<v1::ChangeBatch>> + Send + Unpin + 'static,
) -> BatchStream {
    stream::try_unfold(batches, |mut batches| async move {
        Ok(batches.try_next().await?.map(|batch| (batch, batches)))
    })
    .boxed()
}
