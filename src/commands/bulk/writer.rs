//! Commits batches concurrently, and those that share a key in order.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use foldhash::HashSet;
use indicatif::{HumanCount, ProgressBar};
use logkv_client::{Error, ErrorCode, v1};
use logkv_protocol::find_common_prefix;
use serde::Serialize;
use tokio::task::JoinSet;

use super::batch::{Batch, hash_key};
use super::commit::{Fence, Request, commit_batch};
use super::conflicts::ConflictReader;
use super::journal::Journal;
use super::window::SendWindow;
use crate::commands::connection::Connection;

/// The requests, each with the client's own retries, before an unavailable cluster is an error.
const MAX_FAILED_REQUEST_COUNT: u32 = 3;
const MIN_THROTTLE_DELAY: Duration = Duration::from_millis(100);
/// A low limit asks a large batch to wait for minutes, during which an operator may raise that limit.
const MAX_THROTTLE_DELAY: Duration = Duration::from_secs(5);

/// What has been committed.
#[derive(Clone, Copy, Default, Serialize)]
pub struct WriteSummary {
    pub put_count: u64,
    pub delete_count: u64,
    pub transaction_count: u64,
    /// The highest txid. A read at it sees every write.
    pub last_txid: Option<u64>,
}

impl WriteSummary {
    pub fn count_mutations(&mut self, mutations: &[v1::Mutation]) {
        let put_count = mutations.iter().filter(|mutation| mutation.value.is_some()).count();
        self.put_count += put_count as u64;
        self.delete_count += (mutations.len() - put_count) as u64;
    }

    fn count_transaction(&mut self, batch: &Batch, txid: u64) {
        self.count_mutations(&batch.mutations);
        self.transaction_count += 1;
        self.last_txid = self.last_txid.max(Some(txid));
    }

    pub fn format_transactions(&self) -> String {
        match self.last_txid {
            Some(txid) => format!("{} transaction(s); last txid {txid}", self.transaction_count),
            None => "0 transactions".to_owned(),
        }
    }
}

struct PendingBatch {
    /// The position among this writer's batches.
    index: usize,
    batch: Batch,
    /// Of the batch as it was first sent, like `size_bytes`.
    key_hashes: Vec<u64>,
    size_bytes: usize,
}

struct Response {
    pending: PendingBatch,
    /// The txid, or `None` if a condition failed. The batch then has only the remaining mutations.
    result: logkv_client::Result<Option<u64>>,
    conflicting_keys: Vec<String>,
    latency: Duration,
}

pub struct BulkWriter<'a> {
    connection: &'a Connection,
    progress: ProgressBar,
    /// Records each request ID before it is sent.
    journal: Option<&'a mut Journal>,
    in_flight: JoinSet<Response>,
    window: SendWindow,
    conflict_reader: Arc<ConflictReader>,
    /// Invariant: no two batches in flight share a key hash.
    in_flight_key_hashes: HashSet<u64>,
    batch_count: usize,
    /// No batch of this run commits at or below this txid.
    start_txid: u64,
    /// The prefix of this command's last fence. Invariant: it covers every key that it writes.
    fenced_prefix: Option<String>,
    /// That of the newest fence that this command knows.
    fence_version: Arc<AtomicU64>,
    summary: WriteSummary,
    /// Whether a batch that the storage quota refuses is added to `deferred_batches`
    /// instead of failing. The batches must then be in key order.
    pub defers_batches: bool,
    pub deferred_batches: Option<DeferredBatches>,
    /// The keys of conditional batches that were not written, because another writer changed them.
    pub conflicting_keys: Vec<String>,
    pub committed_txids: Vec<u64>,
}

/// The batches that the storage quota has refused.
pub struct DeferredBatches {
    /// The keys of each batch.
    pub ranges: Vec<RangeInclusive<String>>,
    /// The first refusal.
    pub error: Error,
}

impl<'a> BulkWriter<'a> {
    pub fn new(
        connection: &'a Connection,
        progress: ProgressBar,
        journal: Option<&'a mut Journal>,
        start_txid: u64,
    ) -> Self {
        Self {
            connection,
            progress,
            journal,
            in_flight: JoinSet::new(),
            window: SendWindow::default(),
            conflict_reader: Arc::new(ConflictReader::new(connection)),
            in_flight_key_hashes: HashSet::default(),
            batch_count: 0,
            start_txid,
            fenced_prefix: None,
            fence_version: Arc::default(),
            summary: WriteSummary::default(),
            defers_batches: false,
            deferred_batches: None,
            conflicting_keys: Vec::new(),
            committed_txids: Vec::new(),
        }
    }

    pub fn set_fence(&mut self, fence: Fence) {
        self.fenced_prefix = Some(fence.prefix);
        self.fence_version.fetch_max(fence.version, Relaxed);
    }

    /// Widens the fence to the keys of `batch`, so that no transaction of an interrupted command overwrites them.
    async fn fence_keys(&mut self, batch: &Batch) -> Result<()> {
        let (key_prefix, fenced_prefix) = (batch.find_key_prefix(), self.fenced_prefix.as_deref());
        let prefix = find_common_prefix(key_prefix, fenced_prefix.unwrap_or(key_prefix));
        if Some(prefix) != fenced_prefix {
            match Fence::commit(self.connection, prefix).await {
                // The batch is then refused too, and that error names the key.
                Err(error) if error.get_code() == ErrorCode::PermissionDenied => {}
                fence => self.set_fence(fence?),
            }
        }
        Ok(())
    }

    /// Starts the transaction once there is capacity and every earlier one with a common key has
    /// committed. It is skipped if the journal shows that an earlier run committed it.
    pub async fn write_batch(&mut self, batch: Batch) -> Result<()> {
        let index = self.batch_count;
        self.batch_count += 1;
        if let Some(journal) = &mut self.journal
            && let Some(txid) = journal.find_commit(index, &batch)?
        {
            self.count_commit(&batch, txid);
            return Ok(());
        }
        self.fence_keys(&batch).await?;
        let key_hashes: Vec<u64> = batch.mutations.iter().map(hash_key).collect();
        while self.window.is_full()
            || key_hashes.iter().any(|hash| self.in_flight_key_hashes.contains(hash))
        {
            self.wait_for_response().await?;
        }
        self.window.add_batch(batch.size_bytes);
        self.in_flight_key_hashes.extend(&key_hashes);
        let pending = PendingBatch { index, size_bytes: batch.size_bytes, batch, key_hashes };
        self.send_batch(pending)
    }

    /// Waits until every batch has committed.
    pub async fn flush_batches(&mut self) -> Result<WriteSummary> {
        while !self.in_flight.is_empty() {
            self.wait_for_response().await?;
        }
        Ok(self.summary)
    }

    fn send_batch(&mut self, mut pending: PendingBatch) -> Result<()> {
        let client = self.connection.client.clone();
        let (request_id, latest_txid) =
            (client.create_request_id(), self.summary.last_txid.unwrap_or(0));
        let (start_txid, fence_version) = (self.start_txid, self.fence_version.clone());
        let request =
            Request { id: request_id, after_txid: start_txid.max(latest_txid), start_txid };
        if let Some(journal) = &mut self.journal {
            journal.record_attempt(pending.index, &pending.batch, request_id)?;
        }
        let (tenant, reader) = (self.connection.tenant.clone(), self.conflict_reader.clone());
        self.in_flight.spawn(async move {
            let (start, mut conflicting_keys) = (Instant::now(), Vec::new());
            let batch = &mut pending.batch;
            let result = match commit_batch(&client, &tenant, batch, request, &fence_version).await
            {
                Err(error) if error.get_code() == ErrorCode::ConditionFailed => {
                    reader.remove_conflicts(batch, &mut conflicting_keys).await.map(|()| None)
                }
                result => result.map(Some),
            };
            Response { pending, result, conflicting_keys, latency: start.elapsed() }
        });
        Ok(())
    }

    async fn wait_for_response(&mut self) -> Result<()> {
        let Response { pending, result, conflicting_keys, latency } =
            self.in_flight.join_next().await.expect("a batch is in flight")?;
        self.conflicting_keys.extend(conflicting_keys);
        let txid = match result {
            // No attempt with the old ID has committed or can, and later versions of these keys still wait.
            Err(error) if error.get_code() == ErrorCode::RequestIdExpired => {
                return self.send_batch(pending);
            }
            Ok(None) if !pending.batch.mutations.is_empty() => {
                return self.send_batch(pending);
            }
            Err(error) if error.get_code() == ErrorCode::QuotaExceeded && self.defers_batches => {
                let range = pending.batch.get_key_range().ok_or_else(|| error.clone())?;
                let batches = DeferredBatches { ranges: Vec::new(), error };
                self.deferred_batches.get_or_insert(batches).ranges.push(range);
                None
            }
            result => result?,
        };
        self.window.remove_batch(pending.size_bytes, latency);
        for hash in &pending.key_hashes {
            self.in_flight_key_hashes.remove(hash);
        }
        if let Some(txid) = txid {
            self.count_commit(&pending.batch, txid);
        }
        Ok(())
    }

    fn count_commit(&mut self, batch: &Batch, txid: u64) {
        self.summary.count_transaction(batch, txid);
        self.committed_txids.push(txid);
        let key_count = self.summary.put_count + self.summary.delete_count;
        self.progress.set_message(format!("{} keys", HumanCount(key_count)));
    }
}

/// Replaces a code that means "not applied", for a command that has sent a transaction.
pub fn mark_incomplete(mut error: anyhow::Error) -> anyhow::Error {
    if let Some(cause) = error.downcast_mut::<Error>()
        && matches!(
            cause.get_code(),
            ErrorCode::Unavailable | ErrorCode::Throttled | ErrorCode::SlowSubscriber
        )
    {
        *cause = Error::new(ErrorCode::OutcomeUnknown, &cause.message);
    }
    error
}

/// Waits for as long as the cluster answers `throttled`.
pub async fn retry_request<T, F: Future<Output = logkv_client::Result<T>>>(
    send_request: impl Fn() -> F,
) -> logkv_client::Result<T> {
    let mut failure_count = 0;
    loop {
        let error = match send_request().await {
            Ok(response) => return Ok(response),
            Err(error) => error,
        };
        match error.get_code() {
            // The client reports a throttled write with the caller's ID as `outcome_unknown`.
            _ if error.retry_after_ms.is_some() => {
                let delay = Duration::from_millis(error.retry_after_ms.unwrap_or(0));
                tokio::time::sleep(delay.clamp(MIN_THROTTLE_DELAY, MAX_THROTTLE_DELAY)).await;
                failure_count = 0;
            }
            ErrorCode::Unavailable | ErrorCode::OutcomeUnknown => failure_count += 1,
            _ => return Err(error),
        }
        if failure_count == MAX_FAILED_REQUEST_COUNT {
            return Err(error);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_read_after_a_write_does_not_mean_not_applied() {
        let get_code = |cause: Error| {
            let error =
                mark_incomplete(anyhow::Error::from(cause).context("reading the next page"));
            error.downcast_ref::<Error>().unwrap().get_code()
        };
        assert_eq!(get_code(Error::unavailable("no node")), ErrorCode::OutcomeUnknown);
        assert_eq!(get_code(Error::invalid_argument("key")), ErrorCode::InvalidArgument);
    }
}
