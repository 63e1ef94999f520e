//! Reads several pages of a replay at once.
//!
//! A cold page takes a bucket round trip, so the rate of a replay is the bytes in flight per round
//! trip. The first read tries the whole txid range. If more remains, planners find where each later
//! page ends, from the index's directories alone and for several windows at once. Each of those pages
//! is then one read. Page ends affect only the speed: a read that stops short is continued.

use std::collections::VecDeque;
use std::future::ready;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use logkv_protocol::{Result, Txid};
use logkv_runtime::{Environment, Task};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::page_store::StoredBatches;

/// The most pages that one replay reads at once.
const MAX_READS: usize = 32;
/// The windows that are planned at once. A shard keeps four closed windows open.
const MAX_PLANNERS: usize = 3;

/// The txids above the first and up to the second, inclusive.
pub(super) type TxidRange = (Txid, Txid);

/// Consecutive batches of a replay.
pub(super) struct Page {
    pub batches: StoredBatches,
    /// That of the last batch.
    pub resume_txid: Txid,
}

/// The transactions of one topic.
pub(super) trait PageSource: Clone + Send + Sync + 'static {
    /// Returns the first page of `txids`.
    fn read_page(self, txids: TxidRange) -> impl Future<Output = Result<Page>> + Send;
    /// Returns the ascending txids within `txids`, exclusive, at which windows end.
    fn list_window_ends(self, txids: TxidRange) -> impl Future<Output = Vec<Txid>> + Send;
    /// Returns the ascending ends of the first pages of `txids`, at least one.
    fn list_page_ends(self, txids: TxidRange) -> impl Future<Output = Vec<Txid>> + Send;
}

/// The read of the txids above the previous read's and up to `through`, inclusive.
struct PageRead {
    through: Txid,
    page: Task<Result<Page>>,
    permit: Option<OwnedSemaphorePermit>,
}

pub(super) struct ReadAhead<S> {
    environment: Environment,
    source: S,
    /// Shared by a node's replays. Only the first of `reads` starts without one.
    permits: Arc<Semaphore>,
    /// The txids that have not been returned.
    remaining: TxidRange,
    /// Invariant: in txid order, and contiguous from the start of `remaining`.
    reads: VecDeque<PageRead>,
    /// The page ends after `reads`. `None` until the first page has been read.
    page_ends: Option<BoxStream<'static, Txid>>,
    /// Doubles with each page, so that a reader that stops early wastes little.
    read_limit: usize,
}

impl<S: PageSource> ReadAhead<S> {
    /// The first page is read in the pool of `environment`, and the others in the background.
    pub fn new(
        environment: Environment,
        source: S,
        permits: Arc<Semaphore>,
        remaining: TxidRange,
    ) -> Self {
        let reads = VecDeque::new();
        Self { environment, source, permits, remaining, reads, page_ends: None, read_limit: 1 }
    }

    /// Returns the next page, or `None` at the end.
    pub async fn read_page(&mut self) -> Result<Option<Page>> {
        let (after, through) = self.remaining;
        if after == through {
            return Ok(None);
        }
        let page = match self.read_limit {
            1 => self.environment.spawn_task(self.source.clone().read_page(self.remaining)).await?,
            _ => self.wait_for_page().await?,
        };
        self.remaining.0 = page.resume_txid;
        self.read_limit = MAX_READS.min(2 * self.read_limit);
        Ok(Some(page))
    }

    /// Starts the reads of planned pages until the first read has completed.
    async fn wait_for_page(&mut self) -> Result<Page> {
        let (position, through) = self.remaining;
        let page = loop {
            let plan = || plan_pages(&self.environment, &self.source, self.remaining);
            let page_ends = self.page_ends.get_or_insert_with(plan);
            let after = self.reads.back().map_or(position, |read| read.through);
            let has_capacity = after < through && self.reads.len() < self.read_limit;
            let permit = has_capacity.then(|| self.permits.clone().try_acquire_owned().ok());
            let permit = permit.flatten();
            let end = match self.reads.front_mut() {
                None => page_ends.next().await,
                Some(first) => tokio::select! {
                    biased;
                    end = page_ends.next(), if permit.is_some() => end,
                    page = &mut first.page => break page?,
                },
            };
            self.reads.push_back(self.start_read((after, end.unwrap_or(through)), permit));
        };
        if let Some(read) = self.reads.pop_front().filter(|read| page.resume_txid < read.through) {
            self.reads.push_front(self.start_read((page.resume_txid, read.through), read.permit));
        }
        Ok(page)
    }

    /// A full page takes milliseconds to copy, which gets must not wait behind.
    fn start_read(&self, txids: TxidRange, permit: Option<OwnedSemaphorePermit>) -> PageRead {
        let page = self.environment.spawn_background_task(self.source.clone().read_page(txids));
        PageRead { through: txids.1, page, permit }
    }
}

/// Returns the page ends of `txids`, which tasks compute ahead of the stream's reader.
fn plan_pages(
    environment: &Environment,
    source: &impl PageSource,
    txids: TxidRange,
) -> BoxStream<'static, Txid> {
    let (environment, source) = (environment.clone(), source.clone());
    let window_ends = stream::once(source.clone().list_window_ends(txids)).flat_map(stream::iter);
    let mut previous_end = txids.0;
    let planners = window_ends.chain(stream::iter([txids.1])).map(move |end| {
        let window = (std::mem::replace(&mut previous_end, end), end);
        ready(start_planner(&environment, source.clone(), window))
    });
    planners.buffered(MAX_PLANNERS).flatten().boxed()
}

fn start_planner(
    environment: &Environment,
    source: impl PageSource,
    (mut after, through): TxidRange,
) -> BoxStream<'static, Txid> {
    let (sender, mut receiver) = mpsc::channel(MAX_READS);
    let planner = environment.spawn_background_task(async move {
        while after < through {
            for end in source.clone().list_page_ends((after, through)).await {
                // The receiver is dropped together with this task.
                sender.send(end).await.ok();
                after = end;
            }
        }
    });
    let poll_end = move |context: &mut std::task::Context<'_>| {
        let _planner = &planner;
        receiver.poll_recv(context)
    };
    stream::poll_fn(poll_end).boxed()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use logkv_protocol::v1::{ChangeBatch, Transaction};
    use logkv_runtime::testing::TestNetwork;

    use super::*;
    use crate::changes::page_store::PageStore;

    const ROUND_TRIP: Duration = Duration::from_millis(100);
    const PAGE_LENGTH: usize = 4;
    const WINDOW_LENGTH: u64 = 100_000;
    const LAST_TXID: u64 = 1_000_000;

    /// Each request takes one round trip on virtual time.
    struct FakeIndex {
        txids: Vec<u64>,
        /// The transactions in a planned page.
        planned_length: usize,
        read_count: AtomicUsize,
    }

    impl FakeIndex {
        async fn load_txids(&self, (after, through): TxidRange) -> &[u64] {
            tokio::time::sleep(ROUND_TRIP).await;
            let count_through = |end: Txid| self.txids.partition_point(|txid| *txid <= end.0);
            &self.txids[count_through(after)..count_through(through)]
        }
    }

    impl PageSource for Arc<FakeIndex> {
        async fn read_page(self, range: TxidRange) -> Result<Page> {
            let txids = self.load_txids(range).await;
            let page = &txids[..txids.len().min(PAGE_LENGTH)];
            self.read_count.fetch_add(page.len(), Relaxed);
            let create_transaction = |txid: &u64| Transaction { txid: *txid, ..<_>::default() };
            let transactions = page.iter().map(create_transaction).collect();
            let batches = vec![ChangeBatch { transactions, ..<_>::default() }.into()];
            Ok(Page {
                batches: PageStore::new(0).insert_page(<_>::default(), batches),
                resume_txid: txids.get(PAGE_LENGTH).map_or(range.1, |next| Txid(next - 1)),
            })
        }

        async fn list_window_ends(self, (after, through): TxidRange) -> Vec<Txid> {
            (after.0 + 1..through.0).filter(|txid| txid % WINDOW_LENGTH == 0).map(Txid).collect()
        }

        async fn list_page_ends(self, range: TxidRange) -> Vec<Txid> {
            let starts = self.load_txids(range).await.iter().step_by(self.planned_length).skip(1);
            starts.map(|start| Txid(start - 1)).chain([range.1]).take(40).collect()
        }
    }

    /// Checks the replay of ten bursts of 50 pages, and returns the round trips that it took.
    async fn replay_bursts(planned_length: usize, permit_count: usize) -> u128 {
        let is_written = |txid: &u64| txid % WINDOW_LENGTH >= 99_800 || txid.is_multiple_of(10_000);
        let txids: Vec<_> = (1..LAST_TXID).filter(is_written).collect();
        let index = Arc::new(FakeIndex { txids, planned_length, read_count: 0.into() });
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let (start, permits) = (environment.get_instant(), Arc::new(Semaphore::new(permit_count)));
        let range = (Txid::ZERO, Txid(LAST_TXID));
        let mut reader = ReadAhead::new(environment.clone(), index.clone(), permits, range);
        let mut actual = Vec::new();
        while let Some(mut page) = reader.read_page().await.unwrap() {
            let batches =
                page.batches.take_batch(start).into_iter().map(|batch| batch.decode_batch());
            actual.extend(
                batches.flat_map(|batch| batch.transactions).map(|transaction| transaction.txid),
            );
        }
        assert_eq!((&actual, index.read_count.load(Relaxed)), (&index.txids, actual.len()));
        (environment.get_instant() - start).as_millis() / ROUND_TRIP.as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn bursts_are_read_once_and_in_parallel() {
        let round_trip_count = replay_bursts(PAGE_LENGTH, 64).await;
        assert!(round_trip_count <= 22, "{round_trip_count} round trips for 530 pages");
    }

    #[tokio::test(start_paused = true)]
    async fn read_that_stops_before_its_planned_end_is_continued() {
        replay_bursts(3 * PAGE_LENGTH, 64).await;
    }

    #[tokio::test(start_paused = true)]
    async fn replay_completes_without_permits() {
        replay_bursts(PAGE_LENGTH, 0).await;
    }
}
