//! Flow control for concurrent pages.
//!
//! A request's timeout includes its wait behind the other responses. So the bytes in flight double with
//! each round of prompt pages, and halve with each round of pages that use a quarter of their timeout.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use logkv_client::{Result, v1};
use logkv_protocol::limits::PAGE_SIZE_BYTES;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// Also the initial size. Any one page fits.
const MIN_WINDOW_BYTES: usize = PAGE_SIZE_BYTES;
const MAX_WINDOW_BYTES: usize = 64 * PAGE_SIZE_BYTES;

pub struct ReadWindow {
    timeout: Duration,
    /// One permit is one byte.
    permits: Semaphore,
    size_bytes: AtomicUsize,
    /// The mean in the last page.
    row_size_bytes: AtomicUsize,
}

impl ReadWindow {
    /// `timeout` is that of each request.
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            permits: Semaphore::new(MIN_WINDOW_BYTES),
            size_bytes: MIN_WINDOW_BYTES.into(),
            row_size_bytes: PAGE_SIZE_BYTES.into(),
        }
    }

    /// Starts `scan`, a request for up to `row_count` rows, once its response fits into the window.
    pub async fn read_page(
        &self,
        row_count: usize,
        scan: impl Future<Output = Result<v1::ScanResponse>>,
    ) -> Result<v1::ScanResponse> {
        let expected_bytes = (row_count * self.row_size_bytes.load(Relaxed)).min(PAGE_SIZE_BYTES);
        let permit = self.permits.acquire_many(expected_bytes as u32).await;
        let (mut permit, start) = (permit.expect("it is never closed"), Instant::now());
        let page = scan.await?;
        let page_bytes: usize = page.items.iter().map(|row| row.key.len() + row.value.len()).sum();
        if let Some(size_bytes) = page_bytes.checked_div(page.items.len()) {
            self.row_size_bytes.store(size_bytes, Relaxed);
        }
        if start.elapsed() < self.timeout / 8 {
            self.permits.add_permits(self.resize_window(|size_bytes| size_bytes + page_bytes));
        } else if start.elapsed() > self.timeout / 4 {
            let removed_bytes = self.resize_window(|size_bytes| size_bytes - expected_bytes / 2);
            permit.split(removed_bytes).expect("it is at most half of the permit").forget();
        }
        Ok(page)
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
    use tokio::sync::Mutex;
    use tokio::time::sleep;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(15);

    /// Reads 200 full pages, 32 at a time, from a link that needs `transfer_ms` for each and has a latency
    /// of 0.1 s. Returns the longest time of a request, and the total time.
    async fn read_pages(transfer_ms: u64) -> (Duration, Duration) {
        let (window, link, start) = (ReadWindow::new(TIMEOUT), Mutex::new(()), Instant::now());
        let row = v1::Entry { value: vec![0; PAGE_SIZE_BYTES].into(), ..Default::default() };
        let read_page = async |_| {
            let mut latency = Duration::ZERO;
            let scan = async {
                let start = Instant::now();
                sleep(Duration::from_millis(100)).await;
                let _link = link.lock().await;
                sleep(Duration::from_millis(transfer_ms)).await;
                latency = start.elapsed();
                Ok(v1::ScanResponse { items: vec![row.clone()], ..Default::default() })
            };
            window.read_page(1, scan).await.unwrap();
            latency
        };
        let latencies: Vec<_> = stream::iter(0..200).map(read_page).buffered(32).collect().await;
        (latencies.into_iter().max().unwrap(), start.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn no_page_times_out_on_a_slow_link_and_a_fast_link_is_filled() {
        for transfer_ms in [500, 1000, 5000, 14_000] {
            assert!(read_pages(transfer_ms).await.0 < TIMEOUT, "{transfer_ms} ms for each page");
        }
        assert!(read_pages(1).await.1 < Duration::from_secs(2));
    }
}
