//! The read of one key.

use std::ops::ControlFlow;
use std::sync::Arc;

use futures::stream::FuturesOrdered;
use futures::{FutureExt, TryStreamExt};
use logkv_protocol::{Result, Tenant, Txid};
use logkv_runtime::{
    defer_prefetches, prefetch_value, try_without_waiting, wait_for_prefetch, wait_for_prefetches,
};
use logkv_storage::{BucketError, Priority};
use xxhash_rust::xxh3::xxh3_64;

use crate::ShardIndex;
use crate::layer::{Run, SortKey, StoredValue, StoredVersion, prefetch_extents, prefetch_filters};
use crate::memory::RowKey;
use crate::shard::{ReadError, View, VisibleVersion, Window};

/// A value and the transaction that wrote it.
pub type Version = logkv_protocol::v1::Version;

impl ShardIndex {
    /// Returns the value of `key` at `at`.
    pub fn get(
        &self,
        tenant: Tenant<'_>,
        key: &[u8],
        at: Txid,
    ) -> impl Future<Output = Result<Option<Version>>> {
        self.get_if_admitted(tenant, key, at, |_| Ok(()))
    }

    /// Like [`Self::get`]. Before it fetches a value, it passes the length to `admit_value`.
    pub(super) async fn get_if_admitted(
        &self,
        tenant: Tenant<'_>,
        key: &[u8],
        at: Txid,
        admit_value: impl Fn(usize) -> Result<(), ReadError> + Copy + Send + Sync,
    ) -> Result<Option<Version>> {
        let key = self.create_row_key(tenant, key);
        let (txid, value) = match self.context.rows.find_version(&key, at) {
            Some(version) => version,
            None => {
                // Erasing the type keeps the callers' futures within the compiler's recursion limit.
                self.retry_read(|| self.read_version(tenant, &key, at, admit_value)).boxed().await?
            }
        };
        Ok(value.map(|value| Version { value, txid: txid.0, ttl_ms: 0 }))
    }

    /// Like [`Self::get`], for a key in the row cache. It calls `use_version` under a lock, with the
    /// version's txid and value, and returns false instead if the key is not cached.
    pub fn get_cached(
        &self,
        (tenant, key): (Tenant<'_>, &[u8]),
        at: Txid,
        use_version: impl FnOnce(Option<(Txid, &[u8])>),
    ) -> bool {
        self.context.rows.borrow_version(&self.create_row_key(tenant, key), at, use_version)
    }

    /// Returns the hash by which [`crate::IndexContext::prefetch_rows`] finds `key`.
    pub fn compute_row_hash(&self, tenant: Tenant<'_>, key: &[u8]) -> u64 {
        self.create_row_key(tenant, key).hash
    }

    /// Loads what a search of the tail and an offer of a row use first into the processor's cache.
    pub(super) async fn prefetch_offer(&self, tenant: Tenant<'_>, key: &RowKey<'_>) {
        let partition = self.partitions.get_partition(tenant.hash);
        wait_for_prefetches(|| {
            prefetch_value(partition);
            self.context.rows.prefetch_offer(key.hash);
        })
        .await;
        wait_for_prefetches(|| {
            if let Some(contents) = partition.try_read() {
                contents.tail.prefetch_key(key.hash);
                contents.view.iter().for_each(|view| prefetch_value(&**view));
            }
        })
        .await;
    }

    /// Returns a key's version in the tail, or else the view whose layers have it.
    pub(super) async fn search_tail(
        &self,
        tenant: Tenant<'_>,
        key: &RowKey<'_>,
        at: Txid,
    ) -> Result<ControlFlow<VisibleVersion, Arc<View>>, ReadError> {
        let partition = self.partitions.get_partition(tenant.hash);
        self.prefetch_offer(tenant, key).await;
        let prefetch_version = || {
            partition
                .try_read()
                .is_some_and(|contents| contents.tail.prefetch_version(key.hash, at))
        };
        if defer_prefetches(prefetch_version) {
            wait_for_prefetch().await;
        }
        let contents = self.read_partition(tenant).await;
        if let Some(version) = self.read_tail_version(&contents, key, at, 1) {
            return Ok(ControlFlow::Break(version));
        }
        contents.get_view().map(ControlFlow::Continue)
    }

    /// Reads a key from the tail, or else from the layers.
    async fn read_version(
        &self,
        tenant: Tenant<'_>,
        key: &RowKey<'_>,
        at: Txid,
        admit_value: impl Fn(usize) -> Result<(), ReadError>,
    ) -> Result<VisibleVersion, ReadError> {
        let view = match self.search_tail(tenant, key, at).await? {
            ControlFlow::Break(version) => return Ok(version),
            ControlFlow::Continue(view) => view,
        };
        let (sort_key, watermark) = (SortKey::new(tenant, key.key), view.watermark);
        if at < watermark {
            return self.read_past_version(&view, (key, &sort_key), at, &admit_value).await;
        }
        let version = self.read_layers(&view, &sort_key, at, &admit_value).await?;
        self.offer_version(key, tenant, &version, at);
        Ok(version)
    }

    /// Reads a key from the window that holds `at`.
    pub(super) async fn read_layers(
        &self,
        view: &View,
        sort_key: &[u8],
        at: Txid,
        admit_value: &impl Fn(usize) -> Result<(), ReadError>,
    ) -> Result<VisibleVersion, ReadError> {
        let window = view.load_window(&self.context, at).await?;
        Ok(match find_in_window(&window, sort_key, at).await? {
            Some((txid, Some(StoredValue::InSource(read)))) => {
                admit_value(read.extent.length as usize)?;
                prefetch_extents([read].into_iter()).await;
                (txid, Some(read.read(Priority::Foreground).await?))
            }
            Some((txid, Some(StoredValue::Loaded(value)))) => (txid, Some(value)),
            Some((txid, None)) => (txid, None),
            None => view.create_absent_version(at),
        })
    }
}

/// Visits the runs from the newest while their filters are cached, and all the rest in parallel.
pub(super) async fn find_in_window<'a>(
    window: &'a Window,
    sort_key: &[u8],
    at: Txid,
) -> Result<Option<StoredVersion<'a>>, BucketError> {
    let key_hash = xxh3_64(sort_key);
    prefetch_filters(&window.runs, (sort_key, at), key_hash).await;
    let check_filter = |run: &'a Run| (run, run.check_cached_filter((sort_key, at), key_hash));
    let mut runs =
        window.iterate_runs(at).map(check_filter).filter(|(_, check)| *check != Some(false));
    while let Some((run, check)) = runs.next() {
        // Its filter is rarely wrong, so a parallel lookup in an older run would waste a read.
        if check.is_some() {
            match run.find_version((sort_key, at), key_hash).await? {
                None => continue,
                version => return Ok(version),
            }
        }
        match try_without_waiting(run.find_version((sort_key, at), key_hash)).await.transpose()? {
            Some(None) => {}
            Some(version) => return Ok(version),
            None if run.has_cached_key_file((sort_key, at)).await => {
                if let Some(version) = Box::pin(run.find_version((sort_key, at), key_hash)).await? {
                    return Ok(Some(version));
                }
            }
            None => {
                let runs = [run].into_iter().chain(runs.map(|(run, _)| run)).collect();
                return find_in_parallel(runs, (sort_key, at), key_hash).await;
            }
        }
    }
    Ok(None)
}

async fn find_in_parallel<'a>(
    runs: Vec<&'a Run>,
    position: (&[u8], Txid),
    key_hash: u64,
) -> Result<Option<StoredVersion<'a>>, BucketError> {
    let mut lookups: FuturesOrdered<_> =
        runs.into_iter().map(|run| run.find_version(position, key_hash)).collect();
    while let Some(version) = lookups.try_next().await? {
        if version.is_some() {
            return Ok(version);
        }
    }
    Ok(None)
}
