//! Finds the keys for which a conditional batch was refused.

use futures::{StreamExt, TryStreamExt, stream};
use logkv_client::{Client, Result, v1};

use super::batch::{Batch, Change, split_batches};
use super::writer::retry_request;

/// Bounds the values in memory to 64 MiB.
const CONCURRENT_READ_COUNT: usize = 64;

/// Returns the part of `batch` whose conditions still hold, and adds the other keys to
/// `conflicting_keys`. A key that already has its new value, for example from a request of an
/// interrupted run, is in neither.
pub async fn remove_conflicts(
    client: &Client,
    tenant: &str,
    batch: Batch,
    conflicting_keys: &mut Vec<String>,
) -> Result<Batch> {
    let read_key = |(mutation, condition): (v1::Mutation, v1::Condition)| async move {
        let request = v1::GetRequest { tenant: tenant.into(), key: condition.key, as_of: None };
        let current = retry_request(|| client.get(request.clone())).await;
        current.map(|current| (Change { mutation, if_txid: Some(condition.txid) }, current))
    };
    let reads: Vec<_> = batch.mutations.into_iter().zip(batch.conditions).map(read_key).collect();
    let (mut reads, mut changes) =
        (stream::iter(reads).buffered(CONCURRENT_READ_COUNT), Vec::new());
    while let Some((change, current)) = reads.try_next().await? {
        if change.if_txid == Some(current.txid) {
            changes.push(change);
        } else if change.mutation.value != current.value {
            conflicting_keys.push(change.mutation.key);
        }
    }
    Ok(split_batches(changes).pop().unwrap_or_default())
}
