//! Commits batches concurrently, and those that share a key in order.

use std::time::{Duration, Instant};

use anyhow::Result;
use foldhash::HashSet;
use indicatif::{HumanCount, ProgressBar};
use logkv_client::{Client, ErrorCode, RequestId, v1};
use serde::Serialize;
use tokio::task::JoinSet;

use super::batch::{Batch, hash_key};
use super::conflicts::remove_conflicts;
use super::journal::Journal;
use super::window::SendWindow;
use crate::commands::connection::Connection;

/// The requests, each with the client's own retries, before an unavailable cluster is an error.
const MAX_FAILED_REQUEST_COUNT: u32 = 3;
const MIN_THROTTLE_DELAY: Duration = Duration::from_millis(100);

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
    /// The txid, or `None` if no mutation remained.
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
    /// Invariant: no two batches in flight share a key hash.
    in_flight_key_hashes: HashSet<u64>,
    batch_count: usize,
    summary: WriteSummary,
    /// The keys of conditional batches that were not written, because another writer changed them.
    pub conflicting_keys: Vec<String>,
    pub committed_txids: Vec<u64>,
}

impl<'a> BulkWriter<'a> {
    pub fn new(
        connection: &'a Connection,
        progress: ProgressBar,
        journal: Option<&'a mut Journal>,
    ) -> Self {
        Self {
            connection,
            progress,
            journal,
            in_flight: JoinSet::new(),
            window: SendWindow::default(),
            in_flight_key_hashes: HashSet::default(),
            batch_count: 0,
            summary: WriteSummary::default(),
            conflicting_keys: Vec::new(),
            committed_txids: Vec::new(),
        }
    }

    /// Starts the transaction once there is capacity and every earlier one with a common key has
    /// committed. It is skipped if the journal shows that an earlier run committed it.
    pub async fn write_batch(&mut self, batch: Batch) -> Result<()> {
        let index = self.batch_count;
        self.batch_count += 1;
        let attempt = match &mut self.journal {
            Some(journal) => journal.find_attempt(index, &batch)?,
            None => None,
        };
        if let Some(txid) = attempt.and_then(|attempt| attempt.txid) {
            self.count_commit(&batch, txid);
            return Ok(());
        }
        let key_hashes: Vec<u64> = batch.mutations.iter().map(hash_key).collect();
        while self.window.is_full()
            || key_hashes.iter().any(|hash| self.in_flight_key_hashes.contains(hash))
        {
            self.wait_for_response().await?;
        }
        self.window.add_batch(batch.size_bytes);
        self.in_flight_key_hashes.extend(&key_hashes);
        let pending = PendingBatch { index, size_bytes: batch.size_bytes, batch, key_hashes };
        self.send_batch(pending, attempt.map(|attempt| attempt.request_id))
    }

    /// Waits until every batch has committed.
    pub async fn flush_batches(&mut self) -> Result<WriteSummary> {
        while !self.in_flight.is_empty() {
            self.wait_for_response().await?;
        }
        Ok(self.summary)
    }

    fn send_batch(
        &mut self,
        mut pending: PendingBatch,
        request_id: Option<RequestId>,
    ) -> Result<()> {
        let client = self.connection.client.clone();
        let request_id = request_id.unwrap_or_else(|| client.create_request_id());
        if let Some(journal) = &mut self.journal {
            journal.record_attempt(pending.index, &pending.batch, request_id)?;
        }
        let tenant = self.connection.tenant.clone();
        self.in_flight.spawn(async move {
            let (start, mut conflicting_keys) = (Instant::now(), Vec::new());
            let batch = &mut pending.batch;
            let result =
                commit_unchanged_keys(&client, &tenant, batch, request_id, &mut conflicting_keys)
                    .await;
            Response { pending, result, conflicting_keys, latency: start.elapsed() }
        });
        Ok(())
    }

    async fn wait_for_response(&mut self) -> Result<()> {
        let Response { pending, result, conflicting_keys, latency } =
            self.in_flight.join_next().await.expect("a batch is in flight")?;
        self.conflicting_keys.extend(conflicting_keys);
        let txid = match result {
            // No attempt with the old ID can commit any more, and later versions of these keys are
            // still waiting, so a new ID at worst writes the same values twice in a row.
            Err(error) if error.get_code() == ErrorCode::RequestIdExpired => {
                return self.send_batch(pending, None);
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

/// Commits `batch`, less the keys whose conditions fail. Returns the txid, if any key remained.
async fn commit_unchanged_keys(
    client: &Client,
    tenant: &str,
    batch: &mut Batch,
    mut request_id: RequestId,
    conflicting_keys: &mut Vec<String>,
) -> logkv_client::Result<Option<u64>> {
    while !batch.mutations.is_empty() {
        match commit_batch(client, tenant, batch, request_id).await {
            Err(error) if error.get_code() == ErrorCode::ConditionFailed => {
                *batch = remove_conflicts(client, tenant, std::mem::take(batch), conflicting_keys)
                    .await?;
                request_id = client.create_request_id();
            }
            result => return Ok(Some(result?.txid)),
        }
    }
    Ok(None)
}

async fn commit_batch(
    client: &Client,
    tenant: &str,
    batch: &Batch,
    request_id: RequestId,
) -> logkv_client::Result<v1::WriteResponse> {
    let create_request = || v1::TransactRequest {
        tenant: tenant.to_owned(),
        conditions: batch.conditions.clone(),
        mutations: batch.mutations.clone(),
        request_id: request_id.to_bytes(),
    };
    retry_request(|| client.transact(create_request())).await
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
                tokio::time::sleep(delay.max(MIN_THROTTLE_DELAY)).await;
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
