//! The transactions of a txid range: history, and the catch-up of a watch.
//!
//! A cold page takes a bucket round trip, so a long replay reads ahead. It divides the range by the
//! txids that one page has covered so far, and reads several parts at once.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::TryFutureExt;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use logkv_index::{HistoryPage, HistoryQuery};
use logkv_protocol::limits::BATCH_SIZE_BYTES;
use logkv_protocol::{Error, Result, Txid, v1};
use logkv_runtime::Task;
use prost::Message;
use tokio::sync::OwnedSemaphorePermit;

use super::Topic;
use super::remote_replay::replay_in_chunks;
use crate::Session;
use crate::node::NodeState;
use crate::read::get_point_kind;

/// The most parts that one replay reads at once.
const MAX_PARTS: usize = 32;
/// The bytes that a part should hold. It is less than a page, so that most parts take one.
const PART_SIZE_BYTES: usize = 3 << 20;
/// A page also ends with its window, or after a number of files or matches.
const MAX_PAGES_PER_PART: usize = 3;
/// The bytes of a replay that count as one get in its tenant's usage.
const BYTES_PER_USAGE_UNIT: usize = 2 << 10;

pub(super) type BatchStream = BoxStream<'static, Result<v1::ChangeBatch>>;

/// The read of the first pages of the txids above the previous part and up to `through`.
struct Part {
    through: Txid,
    page: Task<Result<HistoryPage>>,
    _permit: Option<OwnedSemaphorePermit>,
}

struct LocalReplay {
    state: Arc<NodeState>,
    topic: Arc<Topic>,
    /// Every transaction up to this txid, inclusive, was returned or is in `transactions`.
    position: Txid,
    through: Txid,
    transactions: VecDeque<v1::Transaction>,
    /// In txid order, and contiguous from `position`.
    parts: VecDeque<Part>,
    /// The txids in each new part.
    part_length: u64,
    /// Doubles with each page, so that a short replay reads nothing ahead.
    part_count: usize,
}

impl LocalReplay {
    fn start_part(
        &self,
        after: Txid,
        through: Txid,
        _permit: Option<OwnedSemaphorePermit>,
    ) -> Part {
        let (state, topic) = (self.state.clone(), self.topic.clone());
        let page = async move {
            while let Some(delay) = state.admission.get_retry_delay(topic.tenant_hash) {
                state.environment.sleep(delay).await;
            }
            let _permit = state.changes.page_reads.acquire().await;
            let mut pages = HistoryPage { resume_txid: after, ..HistoryPage::default() };
            for _ in 0..MAX_PAGES_PER_PART {
                let (tenant, selector) = (topic.get_tenant(), &topic.selector);
                let query = HistoryQuery { tenant, selector, after: pages.resume_txid, through };
                let read = async {
                    let index = state.acquire_index(topic.tenant_hash, through).await?;
                    let page = index.read_history(query);
                    page.or_else(|error| state.confirm_corruption(&index, error)).await
                };
                let page = state.limit_wait(read).await?;
                pages.transactions.extend(page.transactions);
                pages.resume_txid = page.resume_txid;
                pages.read_size_bytes += page.read_size_bytes;
                if pages.resume_txid == through || pages.read_size_bytes >= PART_SIZE_BYTES {
                    break;
                }
            }
            Ok(pages)
        };
        // A full part takes milliseconds to copy, which gets must not wait behind. The catch-up of a
        // watch is usually one small part.
        let environment = &self.state.environment;
        let page = match self.part_count {
            1 => environment.spawn_task(page),
            _ => environment.spawn_background_task(page),
        };
        Part { through, page, _permit }
    }

    fn start_parts(&mut self) {
        while self.parts.len() < self.part_count {
            let after = self.parts.back().map_or(self.position, |part| part.through);
            let permit = self.state.changes.read_ahead_pages.clone().try_acquire_owned().ok();
            if after == self.through || (permit.is_none() && !self.parts.is_empty()) {
                return;
            }
            let through = Txid(after.0.saturating_add(self.part_length)).min(self.through);
            self.parts.push_back(self.start_part(after, through, permit));
        }
    }

    async fn read_page(&mut self) -> Result<()> {
        self.start_parts();
        let Part { through, page, _permit } =
            self.parts.pop_front().expect("position is below through");
        let page = page.await?;
        let page_length = page.resume_txid.0 - self.position.0;
        (self.position, self.transactions) = (page.resume_txid, page.transactions.into());
        // The next length comes from this part's own, since many parts started before it ended.
        let max_length = match self.position == through {
            true => self.part_length.max(page_length.saturating_mul(2)),
            false => page_length,
        };
        let full_length = page_length as f64 * PART_SIZE_BYTES as f64 / page.read_size_bytes as f64;
        self.part_length = max_length.min(full_length as u64).max(1);
        if (through.0 - self.position.0) / 2 > self.part_length {
            // The tenant's writes became denser, so the rest is divided again.
            self.parts.clear();
        } else if self.position < through && !self.parts.is_empty() {
            self.parts.push_front(self.start_part(self.position, through, _permit));
        }
        self.part_count = MAX_PARTS.min(2 * self.part_count);
        self.start_parts();
        Ok(())
    }

    async fn read_batch(mut self) -> Result<Option<(v1::ChangeBatch, Self)>> {
        if self.transactions.is_empty() {
            if self.position == self.through {
                return Ok(None);
            }
            self.read_page().await?;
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
    let replay = LocalReplay {
        state: state.clone(),
        topic: topic.clone(),
        position: after,
        through,
        transactions: VecDeque::new(),
        parts: VecDeque::new(),
        part_length: u64::MAX,
        part_count: 1,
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
