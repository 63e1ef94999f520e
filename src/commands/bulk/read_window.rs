//! Flow control for concurrent pages.
//!
//! A request's timeout includes its wait behind the other responses. So the bytes in flight double with
//! each round of prompt pages, and halve with each round of pages that queue for a quarter of their
//! timeout.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use logkv_client::{Result, v1};
use logkv_protocol::limits::PAGE_SIZE_BYTES;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// Also the initial size. Any one page fits.
const MIN_WINDOW_BYTES: usize = PAGE_SIZE_BYTES;
const MAX_WINDOW_BYTES: usize = 64 * PAGE_SIZE_BYTES;

pub struct ReadWindow {
    timeout: Duration,
    /// One permit is one byte.
    permits: Semaphore,
    size_bytes: AtomicUsize,
    /// Held by the one request that waits for permits, so that the others estimate their sizes later.
    queue: Mutex<()>,
    /// The mean in the last page. It at most halves, because the rows after a small one may be large.
    row_size_bytes: AtomicUsize,
    /// The latency of the last page that had no other ahead of it.
    base_latency_ms: AtomicU64,
}

impl ReadWindow {
    /// `timeout` is that of each request.
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            permits: Semaphore::new(MIN_WINDOW_BYTES),
            size_bytes: MIN_WINDOW_BYTES.into(),
            queue: Mutex::default(),
            row_size_bytes: PAGE_SIZE_BYTES.into(),
            base_latency_ms: 0.into(),
        }
    }

    /// Starts `scan`, a request for up to `row_count` rows, once its response fits into the window.
    pub async fn read_page(
        &self,
        row_count: usize,
        scan: impl Future<Output = Result<v1::ScanResponse>>,
    ) -> Result<v1::ScanResponse> {
        let mut permit = self.reserve_bytes(row_count).await;
        let (expected_bytes, start) = (permit.num_permits(), Instant::now());
        let is_first =
            expected_bytes + self.permits.available_permits() >= self.size_bytes.load(Relaxed);
        let page = scan.await?;
        let latency = start.elapsed();
        if is_first {
            self.base_latency_ms.store(latency.as_millis() as u64, Relaxed);
        }
        // The base latency may be transfer time, which one round of growth can triple.
        let base_latency = Duration::from_millis(self.base_latency_ms.load(Relaxed));
        let queue_delay = latency.saturating_sub(base_latency.min(self.timeout / 8));
        let page_bytes: usize = page.items.iter().map(|row| row.key.len() + row.value.len()).sum();
        if let Some(size_bytes) = page_bytes.checked_div(page.items.len()) {
            let min_size_bytes = self.row_size_bytes.load(Relaxed) / 2;
            self.row_size_bytes.store(size_bytes.max(min_size_bytes), Relaxed);
        }
        if queue_delay < self.timeout / 8 {
            self.permits.add_permits(self.resize_window(|size_bytes| size_bytes + page_bytes));
        } else if queue_delay > self.timeout / 4 {
            let removed_bytes = self.resize_window(|size_bytes| size_bytes - expected_bytes / 2);
            permit.split(removed_bytes).expect("it is at most half of the permit").forget();
        }
        Ok(page)
    }

    /// Waits for as many permits as `row_count` rows need by the estimate at the end of the wait.
    async fn reserve_bytes(&self, row_count: usize) -> SemaphorePermit<'_> {
        let estimate_bytes =
            || (row_count * self.row_size_bytes.load(Relaxed)).min(PAGE_SIZE_BYTES);
        let _queue = self.queue.lock().await;
        loop {
            let permit = self.permits.acquire_many(estimate_bytes() as u32).await;
            let mut permit = permit.expect("it is never closed");
            if let Some(excess_bytes) = permit.num_permits().checked_sub(estimate_bytes()) {
                drop(permit.split(excess_bytes));
                return permit;
            }
        }
    }

    /// Returns the absolute change of the size.
    fn resize_window(&self, resize: impl Fn(usize) -> usize) -> usize {
        let resize = |size_bytes| resize(size_bytes).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        let (Ok(previous_bytes) | Err(previous_bytes)) =
            self.size_bytes.fetch_update(Relaxed, Relaxed, |size_bytes| Some(resize(size_bytes)));
        resize(previous_bytes).abs_diff(previous_bytes)
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use tokio::time::sleep;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(15);

    /// Reads 200 full pages, 32 at a time, from a link that needs `transfer_ms` for each and has a latency
    /// of 0.1 s. Returns the longest time of a request, and the total time.
    async fn read_pages(transfer_ms: u64) -> (Duration, Duration) {
        let bytes_per_s = PAGE_SIZE_BYTES as f64 * 1000.0 / transfer_ms as f64;
        read_rows(&[PAGE_SIZE_BYTES; 200], Duration::from_millis(100), bytes_per_s).await
    }

    #[tokio::test(start_paused = true)]
    async fn no_page_times_out_on_a_slow_link_and_a_fast_link_is_filled() {
        for transfer_ms in [500, 1000, 5000, 14_000] {
            assert!(read_pages(transfer_ms).await.0 < TIMEOUT, "{transfer_ms} ms for each page");
        }
        assert!(read_pages(1).await.1 < Duration::from_secs(2));
    }

    /// Reads pages of one row, 32 at a time. Returns the longest time of a request, and the total time.
    async fn read_rows(
        row_sizes_bytes: &[usize],
        round_trip: Duration,
        bytes_per_s: f64,
    ) -> (Duration, Duration) {
        let (window, link, start) = (ReadWindow::new(TIMEOUT), Mutex::new(()), Instant::now());
        let read_page = async |size_bytes: &usize| {
            let mut latency = Duration::ZERO;
            let scan = async {
                let start = Instant::now();
                sleep(round_trip).await;
                let _link = link.lock().await;
                sleep(Duration::from_secs_f64(*size_bytes as f64 / bytes_per_s)).await;
                latency = start.elapsed();
                let row = v1::Entry { value: vec![0; *size_bytes].into(), ..Default::default() };
                Ok(v1::ScanResponse { items: vec![row], ..Default::default() })
            };
            window.read_page(1, scan).await.unwrap();
            latency
        };
        let latencies: Vec<_> =
            stream::iter(row_sizes_bytes).map(read_page).buffered(32).collect().await;
        (latencies.into_iter().max().unwrap(), start.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn small_pages_take_few_round_trips() {
        for round_trip in [Duration::from_millis(200), TIMEOUT / 2] {
            let duration = read_rows(&[5; 32], round_trip, 1e9).await.1;
            assert!(duration < 5 * round_trip, "{duration:?} at {round_trip:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn window_grows_at_a_long_round_trip() {
        let round_trip = TIMEOUT / 5;
        let duration = read_rows(&[PAGE_SIZE_BYTES; 200], round_trip, 1e9).await.1;
        assert!(duration < 15 * round_trip, "{duration:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn no_large_page_times_out_after_a_small_one() {
        let row_sizes_bytes = [&[5][..], &[PAGE_SIZE_BYTES; 100]].concat();
        for transfer_s in [0.5, 1.0, 1.7, 2.0, 3.0, 3.6, 5.0] {
            let bytes_per_s = PAGE_SIZE_BYTES as f64 / transfer_s;
            for sizes in [&row_sizes_bytes[..], &row_sizes_bytes[1..]] {
                let latency = read_rows(sizes, Duration::from_millis(100), bytes_per_s).await.0;
                assert!(latency < TIMEOUT, "{latency:?} at {transfer_s} s for each page");
            }
        }
    }
}
