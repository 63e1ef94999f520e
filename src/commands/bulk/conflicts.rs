//! Finds the keys for which a conditional batch was refused.

use futures::{StreamExt, TryStreamExt, stream};
use logkv_client::{Client, Result, v1};

use super::batch::{Batch, Change, split_batches};
use super::writer::retry_request;

/// Bounds the values in memory to 64 MiB.
const CONCURRENT_READ_COUNT: usize = 64;

/// Returns the part of `batch` whose conditions still hold, and adds the other keys to
/// `conflicting_keys`. A key that already has its new value and time to live, for example from a
/// request of an interrupted run, is in neither.
pub async fn remove_conflicts(
    client: &Client,
    tenant: &str,
    batch: Batch,
    conflicting_keys: &mut Vec<String>,
) -> Result<Batch> {
    let read_key = |(mutation, condition): (v1::Mutation, v1::Condition)| async move {
        let current = read_entry(client, tenant, &condition.key).await;
        current.map(|current| (Change { mutation, if_txid: Some(condition.txid) }, current))
    };
    let reads: Vec<_> = batch.mutations.into_iter().zip(batch.conditions).map(read_key).collect();
    let (mut reads, mut changes) =
        (stream::iter(reads).buffered(CONCURRENT_READ_COUNT), Vec::new());
    while let Some((change, current)) = reads.try_next().await? {
        let v1::Mutation { value, ttl_ms, .. } = &change.mutation;
        let expected = value.as_ref().map(|value| (value, ttl_ms.unwrap_or(0)));
        if change.if_txid == Some(current.as_ref().map_or(0, |entry| entry.txid)) {
            changes.push(change);
        } else if expected != current.as_ref().map(|entry| (&entry.value, entry.ttl_ms)) {
            conflicting_keys.push(change.mutation.key);
        }
    }
    Ok(split_batches(changes).pop().unwrap_or_default())
}

/// Reads `key` with a scan, because a get does not return the time to live.
async fn read_entry(client: &Client, tenant: &str, key: &str) -> Result<Option<v1::Entry>> {
    let request = v1::ScanRequest {
        tenant: tenant.into(),
        prefix: key.into(),
        limit: Some(1),
        with_ttl: true,
        ..Default::default()
    };
    let read_first_entry = || async {
        let mut pages = client.scan_all(request.clone());
        while let Some(mut page) = pages.try_next().await? {
            if let Some(entry) = page.items.pop() {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    };
    Ok(retry_request(read_first_entry).await?.filter(|entry| entry.key == key))
}
