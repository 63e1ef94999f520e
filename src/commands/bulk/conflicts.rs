//! Finds the keys for which a conditional batch was refused.

use futures::{StreamExt, TryStreamExt, stream};
use logkv_client::{Client, Result, v1};

use super::batch::{Batch, Change, split_batches};
use super::read_retry::ReadRetrier;
use super::read_window::ReadWindow;
use super::writer::retry_request;
use crate::commands::connection::Connection;

/// Bounds the values in memory to 64 MiB.
const CONCURRENT_READ_COUNT: usize = 64;

/// Shared by a command's batches, because their reads share one link.
pub struct ConflictReader {
    client: Client,
    tenant: String,
    window: ReadWindow,
    retrier: ReadRetrier,
}

impl ConflictReader {
    pub fn new(Connection { client, tenant, .. }: &Connection) -> Self {
        let (window, retrier) =
            (ReadWindow::new(client.get_config().timeout), ReadRetrier::for_client(client));
        Self { client: client.clone(), tenant: tenant.clone(), window, retrier }
    }

    /// Reduces `batch` to the part whose conditions still hold, and adds the other keys to
    /// `conflicting_keys`. A key that already has its new value and time to live, for example from a
    /// request of an interrupted run, is in neither.
    pub async fn remove_conflicts(
        &self,
        batch: &mut Batch,
        conflicting_keys: &mut Vec<String>,
    ) -> Result<()> {
        let read_key = |(mutation, condition): (v1::Mutation, v1::Condition)| async move {
            let current = self.read_entry(&condition.key, mutation.value.is_none()).await;
            current.map(|current| (Change { mutation, if_txid: Some(condition.txid) }, current))
        };
        let Batch { mutations, conditions, .. } = std::mem::take(batch);
        let reads: Vec<_> = mutations.into_iter().zip(conditions).map(read_key).collect();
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
        *batch = split_batches(changes).pop().unwrap_or_default();
        Ok(())
    }

    /// Reads `key` with a scan, because a get does not return the time to live.
    async fn read_entry(&self, key: &str, keys_only: bool) -> Result<Option<v1::Entry>> {
        let request = v1::ScanRequest {
            tenant: self.tenant.clone(),
            prefix: key.into(),
            limit: Some(1),
            keys_only,
            with_ttl: !keys_only,
            ..Default::default()
        };
        let read_first_page = || async {
            let mut pages = self.client.scan_all(request.clone());
            while let Some(page) = pages.try_next().await? {
                if !page.items.is_empty() {
                    return Ok(page);
                }
            }
            Ok(v1::ScanResponse::default())
        };
        let scan = retry_request(|| self.retrier.retry_read(&read_first_page));
        let mut page = self.window.read_page(1, scan).await?;
        Ok(page.items.pop().filter(|entry| entry.key == key))
    }
}
