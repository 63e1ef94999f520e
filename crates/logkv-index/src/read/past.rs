//! Reads below the watermark, whose layers may be only in the bucket.

use futures::future::try_join_all;
use logkv_protocol::v1::Entry;
use logkv_protocol::{Tenant, Txid};
use logkv_runtime::{end_memory_attempt, try_without_waiting};
use logkv_storage::Priority;

use super::get::find_in_window;
use crate::ShardIndex;
use crate::layer::{SortKey, StoredValue};
use crate::memory::RowKey;
use crate::shard::{ReadError, View, VisibleVersion};

impl ShardIndex {
    /// Tries the past rows, the layers in memory, the current state and the other layers, in that order.
    /// Only a version that had to be waited for becomes a past row.
    pub(super) async fn read_past_version(
        &self,
        view: &View,
        (key, sort_key): (&RowKey<'_>, &[u8]),
        at: Txid,
        admit_value: &impl Fn(usize) -> Result<(), ReadError>,
    ) -> Result<VisibleVersion, ReadError> {
        if let Some(version) = self.context.past_rows.find_version(key, at) {
            return Ok(version);
        }
        let read_layers = || self.read_layers(view, sort_key, at, admit_value);
        if let Some(outcome) = try_without_waiting(read_layers()).await {
            return outcome;
        }
        end_memory_attempt().await;
        self.classify_snapshot(at);
        let version = match Box::pin(read_current_state(view, sort_key, at, admit_value)).await? {
            Some(version) => version,
            None => Box::pin(read_layers()).await?,
        };
        self.context.past_rows.insert_past_version(key, &version, at);
        Ok(version)
    }

    /// Replaces each of `values`, which belong to `items`, that would take a request of its own to the bucket, if
    /// the current state has the same version.
    pub(super) async fn substitute_current_values(
        &self,
        (tenant, at): (Tenant<'_>, Txid),
        items: &[Entry],
        values: &mut [StoredValue<'_>],
    ) -> Result<(), ReadError> {
        let Some(view) = self.partitions.get_view() else { return Ok(()) };
        let substitute_value = async |(item, value): (&Entry, &mut StoredValue<'_>)| {
            let sort_key = SortKey::new(tenant, item.key.as_bytes());
            if let Some((txid, Some(bytes))) =
                read_current_state(&view, &sort_key, at, &|_| Ok(())).await?
                && txid.0 == item.txid
            {
                *value = StoredValue::Loaded(bytes);
            }
            Ok(())
        };
        let rows = items.iter().zip(values).filter(|(_, value)| needs_own_request(value));
        try_join_all(Vec::from_iter(rows.map(substitute_value))).await.map(drop)
    }
}

/// Returns whether `value` is in a transaction that is only in the bucket. An image's values share their requests.
pub(super) fn needs_own_request(value: &StoredValue<'_>) -> bool {
    value.get_read().is_some_and(|read| read.source.has_transactions() && !read.is_cached())
}

/// Returns the version of a key at the end of the current image or state run that covers `at`, if that is cached
/// and is also the version at `at`. Those runs keep each version's txid, so one at or below `at` has not changed since.
async fn read_current_state(
    view: &View,
    sort_key: &[u8],
    at: Txid,
    admit_value: &impl Fn(usize) -> Result<(), ReadError>,
) -> Result<Option<VisibleVersion>, ReadError> {
    let (window, manifest) = (&view.open_window, &view.manifest);
    let covering_run = window.runs.iter().find(|run| run.meta.through_txid >= at);
    let end_txid = covering_run.map_or(at, |run| run.meta.through_txid);
    if !(manifest.get_oldest_txid()..manifest.get_state_txid()).contains(&at)
        || !window.has_cached_base((sort_key, end_txid)).await
    {
        return Ok(None);
    }
    let version = find_in_window(window, sort_key, end_txid).await?;
    Ok(match version.filter(|(txid, _)| *txid <= at) {
        Some((txid, None)) => Some((txid, None)),
        Some((txid, Some(StoredValue::Loaded(value)))) => Some((txid, Some(value))),
        Some((txid, Some(StoredValue::InSource(read)))) if read.source.object.is_complete() => {
            admit_value(read.extent.length as usize)?;
            Some((txid, Some(read.read(Priority::Foreground).await?)))
        }
        _ => None,
    })
}
