//! Decides whether the storage quota lets a restore complete, before its first transaction.
//!
//! Over its quota, a tenant can commit some transactions of a restore, but not their undo. Every state
//! within the quota is reachable, so only the size of the restored state matters.

use futures::TryStreamExt;
use logkv_client::{Error, ErrorCode, Result, Txid, v1};
use logkv_protocol::limits::MAX_PAGE_ROWS;

use super::pages::read_diff_pages;
use super::writer::retry_request;
use crate::commands::connection::Connection;

/// Fails if the tenant is over its quota, and would still be after a restore of `prefix` from `read_txid`
/// to `as_of_txid` that has a put.
pub async fn check_restored_size(
    connection: &Connection,
    prefix: &str,
    as_of_txid: u64,
    read_txid: u64,
) -> Result<()> {
    let Some(refusal) = probe_quota(connection, prefix).await? else {
        return Ok(());
    };
    let request = v1::DiffRequest {
        tenant: connection.tenant.clone(),
        prefix: prefix.into(),
        from: Some(Txid(as_of_txid).into()),
        to: Some(Txid(read_txid).into()),
        limit: Some(MAX_PAGE_ROWS),
        with_ttl: true,
        ..Default::default()
    };
    let mut pages = read_diff_pages(&connection.client, request);
    let (mut added_bytes, mut removed_bytes) = (0, 0);
    while let Some(page) = pages.try_next().await? {
        for v1::Difference { key, from, to } in page.items {
            added_bytes += from.map_or(0, |version| key.len() + version.value.len()) as u64;
            removed_bytes += to.map_or(0, |version| key.len() + version.value.len()) as u64;
        }
    }
    // The quota refuses no transaction of deletes.
    if added_bytes == 0 {
        return Ok(());
    }
    let limit = refusal.exceeded_limit.unwrap_or_default();
    let Some((size_bytes, quota_bytes)) = limit.size_bytes.zip(limit.storage_bytes) else {
        // A server of an earlier release has answered, so the restore might end in part.
        let message = format!("{}; no key was changed", refusal.message);
        return Err(Error::new(ErrorCode::QuotaExceeded, message));
    };
    let restored_bytes = (size_bytes + added_bytes).saturating_sub(removed_bytes);
    if restored_bytes <= quota_bytes {
        return Ok(());
    }
    let message = format!(
        "tenant {} would have {restored_bytes} bytes of keys and values after the restore, over its \
         storage_bytes of {quota_bytes}; no key was changed",
        connection.tenant
    );
    Err(Error::new(ErrorCode::QuotaExceeded, message))
}

/// Returns the quota's refusal of a put, if the tenant is over it. A tenant's token can read neither its size
/// nor its quota, so this sends a put under `prefix` whose conditions contradict each other.
async fn probe_quota(connection: &Connection, prefix: &str) -> Result<Option<Error>> {
    let key = if prefix.is_empty() { "quota-probe" } else { prefix };
    let create_request = || v1::TransactRequest {
        tenant: connection.tenant.clone(),
        conditions: [1, 2].map(|txid| v1::Condition::has_version(key, txid)).into(),
        mutations: vec![v1::Mutation::put(key, "")],
        ..Default::default()
    };
    loop {
        let Err(error) = retry_request(|| connection.client.transact(create_request())).await
        else {
            unreachable!("key {key:?} cannot have two versions at once");
        };
        return match error.get_code() {
            // The command was paused. Each attempt has a new ID, and none can commit.
            ErrorCode::RequestIdExpired => continue,
            ErrorCode::QuotaExceeded => Ok(Some(error)),
            // The sequencer checks the quota before the conditions.
            ErrorCode::ConditionFailed => Ok(None),
            _ => Err(error),
        };
    }
}
