//! The read of one key.

use futures::stream::FuturesOrdered;
use futures::{FutureExt, TryStreamExt};
use logkv_protocol::{Result, Tenant, Txid};
use logkv_storage::{BucketError, Priority};
use xxhash_rust::xxh3::xxh3_64;

use crate::ShardIndex;
use crate::layer::{Run, SortKey, StoredValue};
use crate::memory::RowKey;
use crate::shard::{ReadError, VisibleVersion, Window};

/// A value and the transaction that wrote it.
pub type Version = logkv_protocol::v1::Version;

/// A version whose value may not have been read yet.
pub(super) type StoredVersion<'a> = (Txid, Option<StoredValue<'a>>);

impl ShardIndex {
    /// Returns the value of `key` at `at`.
    pub async fn get(&self, tenant: Tenant<'_>, key: &[u8], at: Txid) -> Result<Option<Version>> {
        let key = self.create_row_key(tenant, key);
        let (txid, value) = match self.context.rows.find_version(&key, at) {
            Some(version) => version,
            None => Box::pin(self.retry_read(|| self.read_version(tenant, &key, at))).await?,
        };
        Ok(value.map(|value| Version { value, txid: txid.0 }))
    }

    /// Returns the hash by which [`crate::IndexContext::prefetch_rows`] finds `key`.
    pub fn compute_row_hash(&self, tenant: Tenant<'_>, key: &[u8]) -> u64 {
        self.create_row_key(tenant, key).hash
    }

    /// Reads a key from the tail, or else from the layers.
    async fn read_version(
        &self,
        tenant: Tenant<'_>,
        key: &RowKey<'_>,
        at: Txid,
    ) -> Result<VisibleVersion, ReadError> {
        let view = {
            let contents = self.read_partition(tenant).await;
            if let (Some(version), next_txid) = contents.tail.find_versions_around(key, at) {
                self.cache_version(&contents, key, &version, next_txid);
                return Ok(version);
            }
            contents.get_view()?
        };
        let (window, watermark) =
            (view.load_window(&self.context, at).await?, view.manifest.get_watermark());
        let version = match find_in_window(&window, &SortKey::new(tenant, key.key), at).await? {
            Some((txid, Some(StoredValue::InSource(read)))) => {
                read.prefetch_bytes();
                (txid, Some(read.read(Priority::Foreground).await?))
            }
            Some((txid, Some(StoredValue::Loaded(value)))) => (txid, Some(value)),
            Some((txid, None)) => (txid, None),
            None => (view.manifest.get_image_txid(), None),
        };
        // The lock keeps the watermark from changing, and so the tail from being trimmed past it.
        if at >= watermark
            && let Some(contents) = self.partitions.get_partition(tenant.hash).try_read()
            && contents.view.as_ref().is_some_and(|view| view.manifest.get_watermark() == watermark)
        {
            let (_, next_txid) = contents.tail.find_versions_around(key, at);
            self.cache_version(&contents, key, &version, next_txid);
        }
        Ok(version)
    }
}

/// Visits the runs from the newest while they are cached, and all the rest in parallel.
pub(super) async fn find_in_window<'a>(
    window: &'a Window,
    sort_key: &[u8],
    at: Txid,
) -> Result<Option<StoredVersion<'a>>, BucketError> {
    let (mut runs, key_hash) = (window.iterate_runs(at), xxh3_64(sort_key));
    while let Some(run) = runs.next() {
        match run.find_version((sort_key, at), key_hash).now_or_never().transpose()? {
            Some(None) => {}
            Some(version) => return Ok(version),
            None => {
                let runs = [run].into_iter().chain(runs).collect();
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
