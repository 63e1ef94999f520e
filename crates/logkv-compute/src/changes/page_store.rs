//! The pages of replays and catch-ups that were read and are not delivered yet.
//!
//! A page has megabytes, and tens of thousands of watches may resume at once. So a read waits while
//! the store is full. A page that is not being delivered is then discarded, and its replay reads it
//! again, so a stalled subscriber holds no memory that others need.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;

use super::encoding::EncodedBatch;

/// A full store discards a page from which no batch was taken for this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// When a page was last used, and its ID.
type PageKey = (Instant, u64);

#[derive(Default)]
struct StoreState {
    pages: BTreeMap<PageKey, VecDeque<EncodedBatch>>,
    size_bytes: usize,
    last_id: u64,
}

impl StoreState {
    fn remove_page(&mut self, key: PageKey) -> Option<VecDeque<EncodedBatch>> {
        let batches = self.pages.remove(&key)?;
        self.size_bytes -= batches.iter().map(|batch| batch.transactions.len()).sum::<usize>();
        Some(batches)
    }
}

pub(super) struct PageStore {
    limit_bytes: usize,
    state: Mutex<StoreState>,
}

/// The handle of a page's remaining batches. Dropping it discards them.
pub(super) struct StoredBatches {
    store: Arc<PageStore>,
    key: PageKey,
}

impl PageStore {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes, state: Mutex::default() })
    }

    pub fn get_size(&self) -> usize {
        self.state.lock().size_bytes
    }

    /// Waits until the store is below its limit, and discards stalled pages to that end.
    pub async fn wait_for_capacity(&self, environment: &Environment) {
        while self.get_size() >= self.limit_bytes {
            if self.remove_stalled_page(environment.get_instant()).is_none() {
                environment.sleep(POLL_INTERVAL).await;
            }
        }
    }

    fn remove_stalled_page(&self, now: Instant) -> Option<VecDeque<EncodedBatch>> {
        let mut state = self.state.lock();
        let key = *state.pages.keys().next().filter(|key| key.0 + STALL_TIMEOUT <= now)?;
        state.remove_page(key)
    }

    pub fn insert_page(
        self: &Arc<Self>,
        now: Instant,
        batches: Vec<EncodedBatch>,
    ) -> StoredBatches {
        let mut state = self.state.lock();
        state.last_id += 1;
        state.size_bytes += batches.iter().map(|batch| batch.transactions.len()).sum::<usize>();
        let key = (now, state.last_id);
        state.pages.insert(key, batches.into());
        StoredBatches { store: self.clone(), key }
    }
}

impl StoredBatches {
    /// Returns `None` after the last batch, or if the page was discarded.
    pub fn take_batch(&mut self, now: Instant) -> Option<EncodedBatch> {
        let mut state = self.store.state.lock();
        let mut batches = state.pages.remove(&self.key)?;
        let batch = batches.pop_front()?;
        state.size_bytes -= batch.transactions.len();
        self.key.0 = now;
        state.pages.insert(self.key, batches);
        Some(batch)
    }
}

impl Drop for StoredBatches {
    fn drop(&mut self) {
        let _batches = self.store.state.lock().remove_page(self.key);
    }
}

#[cfg(test)]
mod tests {
    use logkv_runtime::testing::TestNetwork;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn full_store_delays_reads_and_discards_only_stalled_pages() {
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let (store, start) = (PageStore::new(1000), environment.get_instant());
        let batch = EncodedBatch { transactions: vec![0; 300].into(), ..EncodedBatch::default() };
        let [mut active, mut stalled] =
            [0; 2].map(|_| store.insert_page(start, vec![batch.clone(); 3]));
        environment.sleep(STALL_TIMEOUT / 2).await;
        assert!(active.take_batch(environment.get_instant()).is_some());
        store.wait_for_capacity(&environment).await;
        let now = environment.get_instant();
        assert!(now - start >= STALL_TIMEOUT);
        assert!(stalled.take_batch(now).is_none() && active.take_batch(now).is_some());
        drop(active);
        assert_eq!(store.get_size(), 0);
    }
}
