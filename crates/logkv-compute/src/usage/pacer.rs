//! Lets measurements take turns page by page, so that a large tenant delays no other.

use std::time::Duration;

use logkv_log::wire::SizePurpose;
use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

const CONCURRENT_PAGES: usize = 2;
/// Billing's pages take 5% of one thread's time.
const BILLING_PAUSE_FACTOR: u32 = 20;
/// The pauses that may be postponed.
const BURST_DURATION: Duration = Duration::from_secs(100);
/// A longer page has waited for the bucket or for a core.
const MAX_CHARGED_TIME: Duration = Duration::from_millis(20);

pub(super) struct PagePacer {
    environment: Environment,
    permits: Semaphore,
    pause_factor: u32,
    /// When the pauses would end if none were postponed.
    pause_end: Mutex<Instant>,
}

impl PagePacer {
    pub fn new(environment: &Environment, purpose: SizePurpose) -> Self {
        let pause_factor = match purpose {
            SizePurpose::Quota => 0,
            SizePurpose::Billing => BILLING_PAUSE_FACTOR,
        };
        let (environment, permits) = (environment.clone(), Semaphore::new(CONCURRENT_PAGES));
        Self { environment, permits, pause_factor, pause_end: Mutex::default() }
    }

    /// Runs `page` after the earlier callers' pages and their pauses.
    pub async fn run_page<T>(&self, page: impl Future<Output = T>) -> T {
        let (environment, _permit) = (&self.environment, self.permits.acquire().await);
        let owed_time = *self.pause_end.lock() - environment.get_instant();
        match owed_time.checked_sub(BURST_DURATION) {
            Some(pause) => environment.sleep(pause).await,
            None => tokio::task::yield_now().await,
        }
        let (start, output) = (environment.get_instant(), page.await);
        let charged_time = MAX_CHARGED_TIME.min(environment.get_instant() - start);
        let mut pause_end = self.pause_end.lock();
        *pause_end = start.max(*pause_end) + charged_time * self.pause_factor;
        output
    }
}
