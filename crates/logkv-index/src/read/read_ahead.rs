//! Reading a cold scan's pages before its client asks for them.
//!
//! A page at a txid never changes, and its end is known before its values are read. So once a later
//! page of a scan has had to wait, a *planner* merges the keys of the following pages one after
//! another, while their values are fetched concurrently. The pages wait in memory, which makes them
//! independent of the caches' sizes.
//!
//! A page's *weight* is its size, or more if its values are scattered. The planner stays ahead of the
//! client by twice the weight that the client has taken, and by at most [`MAX_WINDOW_BYTES`].

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use logkv_protocol::{Result, Tenant, TenantHash, Txid};
use logkv_runtime::{Task, ThreadPool};
use logkv_storage::{READ_AHEAD_BYTES, charge_tenant};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use super::merge::RangeQuery;
use super::scan::{MergedPage, ScanPage};
use crate::layer::{SortKey, StoredValue};
use crate::shard::ReadError;
use crate::{Direction, ShardIndex};

const MAX_WINDOW_BYTES: u64 = 16 << 20;
/// The least weight of a page, and that of each chunk that it may fetch. So a window has at most 256
/// pages and about 256 requests for values.
const FETCH_WEIGHT_BYTES: u64 = 64 << 10;
/// Each run's blocks are fetched ahead by this fraction of the window.
const BLOCK_WINDOW_DIVISOR: u64 = 4;
/// One more scan may be read ahead for each multiple of this in the index's memory setting.
const MEMORY_BYTES_PER_SCAN: u64 = 256 << 20;
const MAX_SCAN_COUNT: u64 = 16;
/// The pages of a client that asks for none for this long are discarded.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Everything that determines a page.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct PageQuery {
    tenant: (TenantHash, String),
    prefix: Vec<u8>,
    start: Vec<u8>,
    end: Option<Vec<u8>>,
    direction: Direction,
    limit: usize,
    at: Txid,
    delimiter: String,
    keys_only: bool,
}

impl PageQuery {
    fn get_range_query(&self) -> RangeQuery<'_> {
        let tenant = Tenant { hash: self.tenant.0, name: &self.tenant.1 };
        RangeQuery {
            tenant,
            prefix: &self.prefix,
            start: &self.start,
            end: self.end.as_deref(),
            direction: self.direction,
            limit: self.limit,
        }
    }
}

/// A page whose keys are merged.
struct PlannedPage {
    start: Vec<u8>,
    weight_bytes: u64,
    page: Task<Result<ScanPage>>,
}

/// The pages ahead of one client.
struct ReadAhead {
    pages: mpsc::UnboundedReceiver<PlannedPage>,
    /// The page that the client waits for.
    next_page: Option<PlannedPage>,
    taken_weight_bytes: watch::Sender<u64>,
    _planner: Task,
    _permit: OwnedSemaphorePermit,
}

impl ReadAhead {
    /// Returns `None` if the page failed, or if a retry has changed the end of the previous one. A
    /// cancellation loses nothing: a node polls each read once before it gives it a task.
    async fn take_page(&mut self, start: &[u8]) -> Option<ScanPage> {
        if self.next_page.is_none() {
            let planned = self.pages.recv().await?;
            self.taken_weight_bytes.send_modify(|taken| *taken += planned.weight_bytes);
            self.next_page = Some(planned);
        }
        let planned = self.next_page.as_mut().filter(|planned| planned.start == start)?;
        let outcome = (&mut planned.page).await;
        self.next_page = None;
        outcome.ok()
    }
}

type SharedReadAhead = Arc<tokio::sync::Mutex<ReadAhead>>;

/// The scans of a node that are being read ahead.
pub(crate) struct ReadAheadTable {
    /// By the query of the next page, each with the task that removes it after [`IDLE_TIMEOUT`].
    scans: Mutex<BTreeMap<PageQuery, (SharedReadAhead, Task)>>,
    permits: Arc<Semaphore>,
}

impl ReadAheadTable {
    pub fn new(memory_size_bytes: u64) -> Self {
        let scan_count = (memory_size_bytes / MEMORY_BYTES_PER_SCAN).clamp(1, MAX_SCAN_COUNT);
        Self { scans: Mutex::default(), permits: Arc::new(Semaphore::new(scan_count as usize)) }
    }

    /// Returns the page of `query` if it is being read ahead, and removes its scan from the table.
    async fn take_page(&self, query: &PageQuery) -> Option<(ScanPage, SharedReadAhead)> {
        let read_ahead = self.scans.lock().get(query)?.0.clone();
        // Another request for the same page reads it by itself.
        let mut guard = read_ahead.clone().try_lock_owned().ok()?;
        let page = guard.take_page(&query.start).await;
        self.remove_scan(query);
        Some((page?, read_ahead))
    }

    fn remove_scan(&self, query: &PageQuery) {
        let _entry = self.scans.lock().remove(query);
    }
}

impl ShardIndex {
    /// Like [`Self::scan`], for a page whose start is the `next_start` of another. If it has to wait,
    /// the pages after it are read ahead.
    pub async fn continue_scan(
        &self,
        query: RangeQuery<'_>,
        at: Txid,
        delimiter: &str,
        keys_only: bool,
    ) -> Result<ScanPage> {
        let page_query = PageQuery {
            tenant: (query.tenant.hash, query.tenant.name.into()),
            prefix: query.prefix.into(),
            start: query.start.into(),
            end: query.end.map(Vec::from),
            direction: query.direction,
            limit: query.limit,
            at,
            delimiter: delimiter.into(),
            keys_only,
        };
        if let Some((page, read_ahead)) = self.context.read_aheads.take_page(&page_query).await {
            if let Some(start) = page.next_start.clone() {
                self.store_read_ahead(PageQuery { start, ..page_query }, read_ahead);
            }
            return Ok(page);
        }
        // Waiting for a writer is no sign of a cold scan.
        drop(self.read_partition(query.tenant).await);
        let mut read = pin!(self.merge_page(query, at, (delimiter, keys_only), None));
        if let Some(outcome) = read.as_mut().now_or_never() {
            return outcome;
        }
        let page = read.await?;
        if let Some(start) = page.next_start.clone() {
            self.start_read_ahead(PageQuery { start, ..page_query });
        }
        Ok(page)
    }

    /// Does nothing if the node is at its limit of scans.
    fn start_read_ahead(&self, query: PageQuery) {
        let permit = self.context.read_aheads.permits.clone().try_acquire_owned();
        let (Ok(_permit), Some(index)) = (permit, self.handle.upgrade()) else { return };
        let (page_sender, pages) = mpsc::unbounded_channel();
        let (taken_weight_bytes, progress) = watch::channel(0);
        let planner = index.plan_pages(query.clone(), page_sender, progress);
        let _planner =
            self.context.environment.spawn_task(charge_tenant(query.tenant.0.0, planner));
        let read_ahead =
            ReadAhead { pages, next_page: None, taken_weight_bytes, _planner, _permit };
        self.store_read_ahead(query, Arc::new(read_ahead.into()));
    }

    fn store_read_ahead(&self, query: PageQuery, read_ahead: SharedReadAhead) {
        let environment = &self.context.environment;
        let (timeout, context) = (environment.sleep(IDLE_TIMEOUT), Arc::downgrade(&self.context));
        let expired_query = query.clone();
        let expiry = environment.spawn_task(async move {
            timeout.await;
            context.upgrade().inspect(|context| context.read_aheads.remove_scan(&expired_query));
        });
        self.context.read_aheads.scans.lock().insert(query, (read_ahead, expiry));
    }

    /// Sends the pages from `query` on, until the scan ends or a merge fails.
    async fn plan_pages(
        self: Arc<Self>,
        mut query: PageQuery,
        pages: mpsc::UnboundedSender<PlannedPage>,
        mut taken_weight_bytes: watch::Receiver<u64>,
    ) {
        let get_window_size = |taken_bytes: u64| (2 * taken_bytes).clamp(1, MAX_WINDOW_BYTES);
        let mut planned_bytes = 0;
        loop {
            let has_capacity = |taken: &u64| planned_bytes < taken + get_window_size(*taken);
            let taken = taken_weight_bytes.wait_for(has_capacity).await.map(|taken| *taken);
            let Ok(window_bytes) = taken.map(get_window_size) else { return };
            // The page reports an error that concerns it.
            drop(self.prefetch_blocks(&query, window_bytes / BLOCK_WINDOW_DIVISOR).await);
            let (page, merge) = self.spawn_page(query.clone());
            let Ok((next_start, weight_bytes)) = merge.await else { return };
            planned_bytes += weight_bytes;
            drop(pages.send(PlannedPage { start: query.start, weight_bytes, page }));
            let Some(start) = next_start else { return };
            query.start = start;
        }
    }

    /// Returns the page, and a receiver of its `next_start` and weight.
    fn spawn_page(
        self: &Arc<Self>,
        query: PageQuery,
    ) -> (Task<Result<ScanPage>>, oneshot::Receiver<MergeResult>) {
        let (index, (sender, receiver)) = (self.clone(), oneshot::channel());
        let read = charge_tenant(query.tenant.0.0, async move {
            let sender = Mutex::new(Some(sender));
            let report_merge = |page: MergedPage<'_>| {
                let result = (page.next_start.map(<[u8]>::to_vec), compute_weight(&page));
                drop(sender.lock().take().map(|sender| sender.send(result)));
            };
            let options = (&*query.delimiter, query.keys_only);
            index.merge_page(query.get_range_query(), query.at, options, Some(&report_merge)).await
        });
        // A page locks the tail, which no background task may.
        (self.context.environment.with_pool(ThreadPool::Bulk).spawn_task(read), receiver)
    }

    async fn prefetch_blocks(&self, query: &PageQuery, size_bytes: u64) -> Result<(), ReadError> {
        let range_query @ RangeQuery { tenant, start, direction, .. } = query.get_range_query();
        let view = self.partitions.get_view().ok_or(ReadError::NotLoaded)?;
        let window = view.load_window(&self.context, query.at).await?;
        let window = window.select_for_scan(&SortKey::new(tenant, start), usize::MAX).await;
        let end = &range_query.get_end_boundary()[..];
        let [low, high] = [start.min(end), start.max(end)].map(|key| SortKey::new(tenant, key));
        let runs = window.iterate_runs(query.at);
        let capacity_bytes = self.context.cache.get_read_ahead_capacity();
        let size_bytes = size_bytes.min(capacity_bytes / runs.clone().count().max(1) as u64);
        let prefetches: Vec<_> =
            runs.map(|run| run.prefetch_blocks((&low, &high), direction, size_bytes)).collect();
        try_join_all(prefetches).await?;
        Ok(())
    }
}

/// A page's `next_start` and its weight in bytes.
type MergeResult = (Option<Vec<u8>>, u64);

fn compute_weight(page: &MergedPage<'_>) -> u64 {
    let find_chunk = |value: &StoredValue<'_>| match value {
        StoredValue::InSource(read) if !read.source.object.is_complete() => {
            Some((read.source.id, read.extent.get_range().start / READ_AHEAD_BYTES))
        }
        _ => None,
    };
    let chunks: BTreeSet<_> = page.values.iter().filter_map(find_chunk).collect();
    (page.size_bytes as u64).max(chunks.len().max(1) as u64 * FETCH_WEIGHT_BYTES)
}
