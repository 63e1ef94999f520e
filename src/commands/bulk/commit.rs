//! Commits one batch exactly once, whatever happens to its request ID.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use futures::{TryFutureExt, TryStreamExt};
use logkv_client::{Client, Error, ErrorCode, KeySelector, RequestId, Result, Txid, v1};

use super::batch::Batch;
use super::writer::retry_request;
use crate::commands::connection::Connection;

/// A record in the log, after which no transaction that a bulk command has sent before it commits under
/// `prefix`. A paused node or a proxy may still hold one of an interrupted command.
pub struct Fence {
    pub prefix: String,
    pub version: u64,
}

impl Fence {
    pub async fn commit(connection: &Connection, prefix: &str) -> Result<Self> {
        let Connection { client, tenant, .. } = connection;
        let version = retry_request(|| client.fence_bulk_writes(tenant, prefix)).await?;
        Ok(Self { prefix: prefix.to_owned(), version })
    }
}

/// A transaction's request ID, and what is known of it.
#[derive(Clone, Copy)]
pub struct Request {
    pub id: RequestId,
    /// It has not committed at or below this txid.
    pub after_txid: u64,
    /// The command fails if its tenant is deleted after this txid.
    pub start_txid: u64,
}

/// Returns the txid of `batch`. It fails with `request_id_expired` only if the batch may be sent again
/// with a new ID. The command's batches share `fence_version`.
pub async fn commit_batch(
    client: &Client,
    tenant: &str,
    batch: &Batch,
    request: Request,
    fence_version: &AtomicU64,
) -> Result<u64> {
    let create_request = || v1::TransactRequest {
        tenant: tenant.to_owned(),
        conditions: batch.conditions.clone(),
        mutations: batch.mutations.clone(),
        request_id: request.id.to_bytes(),
        read_txid: Some(request.start_txid),
        fence_version: Some(fence_version.load(Relaxed)),
    };
    let has_lost_response = AtomicBool::new(false);
    let record_error = |error: &Error| {
        let is_unknown = error.get_code() == ErrorCode::OutcomeUnknown;
        has_lost_response.fetch_or(is_unknown && error.retry_after_ms.is_none(), Relaxed);
    };
    let expiry = loop {
        match retry_request(|| client.transact(create_request()).inspect_err(record_error)).await {
            Err(error) if error.get_code() == ErrorCode::RequestIdExpired => break error,
            // Another command has started. Its fence is meant only for commands that no longer run.
            Err(error) => fence_version.fetch_max(error.fence_version.ok_or(error)?, Relaxed),
            Ok(response) => return Ok(response.txid),
        };
    };
    match retry_request(|| find_commit(client, tenant, &batch.mutations[0].key, request)).await {
        Ok(txid) => txid.ok_or(expiry),
        // A short retention must not end a command that was only throttled.
        Err(error)
            if error.get_code() == ErrorCode::HistoryExpired && !has_lost_response.into_inner() =>
        {
            Err(expiry)
        }
        Err(error) => Err(Error::outcome_unknown(
            format_args!("its request ID has expired, and {error}"),
            request.id,
        )),
    }
}

/// Returns the txid of `request`, which writes `key`, if the history has it.
async fn find_commit(
    client: &Client,
    tenant: &str,
    key: &str,
    request: Request,
) -> Result<Option<u64>> {
    let mut batches = client.history(v1::HistoryRequest {
        tenant: tenant.to_owned(),
        selector: Some(KeySelector::Key(key.to_owned()).into()),
        after: Some(Txid(request.after_txid).into()),
        through: None,
        digest: None,
    });
    let is_request = |each: &&v1::Transaction| each.request_id == request.id.to_bytes();
    while let Some(batch) = batches.try_next().await? {
        if let Some(transaction) = batch.transactions.iter().find(is_request) {
            return Ok(Some(transaction.txid));
        }
    }
    Ok(None)
}
