//! Timeouts that end a transfer only while it moves no bytes.
//!
//! Its duration depends on the link and on the other transfers, and a repetition starts from the first byte.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use logkv_runtime::{Environment, TimeoutError};
use tokio::sync::Notify;

/// How often the counter is read within one timeout.
const CHECKS_PER_TIMEOUT: u32 = 20;

tokio::task_local! {
    static CURRENT_PROGRESS: Arc<TransferProgress>;
}

/// Reports that the current call of a [`crate::Bucket`] has moved `size_bytes` more, which restarts its timeout.
pub fn record_transferred_bytes(size_bytes: usize) {
    TransferProgress::get_current().record_bytes(size_bytes);
}

/// Counts the bytes that one or several transfers have received, or written to their sockets.
#[derive(Default)]
pub(crate) struct TransferProgress {
    transferred_bytes: AtomicU64,
    /// The children that have counted a byte and still exist.
    receiving_child_count: AtomicU64,
    first_byte: Notify,
    /// Counts these bytes too.
    parent: Option<Arc<Self>>,
}

impl TransferProgress {
    pub fn create_child(self: &Arc<Self>) -> Arc<Self> {
        let (transferred_bytes, receiving_child_count, first_byte) = Default::default();
        Arc::new(Self {
            transferred_bytes,
            receiving_child_count,
            first_byte,
            parent: Some(self.clone()),
        })
    }

    /// Returns the counter of the attempt that calls a [`crate::Bucket`].
    pub fn get_current() -> Arc<Self> {
        CURRENT_PROGRESS.try_with(Arc::clone).unwrap_or_default()
    }

    pub fn record_bytes(&self, size_bytes: usize) {
        let previous_bytes = self.transferred_bytes.fetch_add(size_bytes as u64, Relaxed);
        let Some(parent) = &self.parent else { return };
        if previous_bytes == 0 && size_bytes > 0 {
            parent.receiving_child_count.fetch_add(1, Relaxed);
            self.first_byte.notify_one();
        }
        parent.record_bytes(size_bytes);
    }

    pub fn count_receiving_children(&self) -> u64 {
        self.receiving_child_count.load(Relaxed)
    }

    pub fn get_transferred_size(&self) -> u64 {
        self.transferred_bytes.load(Relaxed)
    }

    /// Runs `future` until a period of `timeout` passes in which no byte is counted.
    pub async fn limit_stall<F: Future>(
        &self,
        environment: &Environment,
        timeout: Duration,
        future: F,
    ) -> Result<F::Output, TimeoutError> {
        let mut future = pin!(future);
        let mut deadline = environment.get_instant() + timeout;
        loop {
            let previous_bytes = self.get_transferred_size();
            let outcome = environment.timeout(timeout / CHECKS_PER_TIMEOUT, &mut future).await;
            let now = environment.get_instant();
            if self.get_transferred_size() > previous_bytes {
                deadline = now + timeout;
            }
            if outcome.is_ok() || now >= deadline {
                return outcome;
            }
        }
    }

    /// Runs the `download` of the current attempt. Also returns the time from its first byte to its end.
    pub async fn time_body<T, E>(
        environment: &Environment,
        download: impl Future<Output = Result<T, E>>,
    ) -> Result<(T, Duration), E> {
        let (progress, mut download) = (Self::get_current(), pin!(download));
        tokio::select! {
            biased;
            outcome = &mut download => return Ok((outcome?, Duration::ZERO)),
            () = progress.first_byte.notified() => {}
        }
        let start = environment.get_instant();
        Ok((download.await?, environment.get_instant() - start))
    }

    /// Like [`Self::limit_stall`], and makes this the current counter of `attempt`.
    pub async fn run_attempt<F: Future>(
        self: Arc<Self>,
        environment: &Environment,
        timeout: Duration,
        attempt: F,
    ) -> Result<F::Output, TimeoutError> {
        self.limit_stall(environment, timeout, CURRENT_PROGRESS.scope(self.clone(), attempt)).await
    }
}

impl Drop for TransferProgress {
    fn drop(&mut self) {
        if let Some(parent) = self.parent.as_ref().filter(|_| self.get_transferred_size() > 0) {
            parent.receiving_child_count.fetch_sub(1, Relaxed);
        }
    }
}
