//! The read of one key.

use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, TryStreamExt};
use logkv_protocol::{Result, Tenant, Txid};
use logkv_storage::BucketError;
use xxhash_rust::xxh3::xxh3_64;

use crate::ShardIndex;
use crate::layer::{Run, SortKey};
use crate::tail::VisibleVersion;
use crate::view::{ReadError, Window};

/// A value and the transaction that wrote it.
pub type Version = logkv_protocol::v1::Version;

impl ShardIndex {
    /// Returns the value of `key` at `at`.
    pub async fn get(&self, tenant: Tenant<'_>, key: &[u8], at: Txid) -> Result<Option<Version>> {
        let version = self.retry_read(|| self.find_version(tenant, key, at)).await?;
        Ok(version.and_then(|(txid, value): (Txid, Option<Bytes>)| {
            Some(Version { value: value?, txid: txid.0 })
        }))
    }

    async fn find_version(
        &self,
        tenant: Tenant<'_>,
        key: &[u8],
        at: Txid,
    ) -> Result<Option<VisibleVersion>, ReadError> {
        let view = {
            let contents = self.contents.read();
            match contents.tail.find_version(tenant.name, key, at) {
                Some(version) => return Ok(Some(version)),
                None => contents.get_view()?,
            }
        };
        let sort_key = SortKey::new(tenant, key);
        if at >= view.get_image_txid() {
            return Ok(find_in_window(&view.open_window, &sort_key, at).await?);
        }
        let window = Box::pin(view.load_window(&self.context, at)).await?;
        Ok(find_in_window(&window, &sort_key, at).await?)
    }
}

async fn find_in_window(
    window: &Window,
    sort_key: &[u8],
    at: Txid,
) -> Result<Option<VisibleVersion>, BucketError> {
    let (mut runs, key_hash) = (window.iterate_runs(at), xxh3_64(sort_key));
    while let Some(run) = runs.next() {
        match run.find_version((sort_key, at), key_hash).now_or_never().transpose()? {
            Some(None) => {}
            Some(version) => return Ok(version),
            None => {
                return Box::pin(find_in_parallel(
                    [run].into_iter().chain(runs).collect(),
                    (sort_key, at),
                    key_hash,
                ))
                .await;
            }
        }
    }
    Ok(None)
}

async fn find_in_parallel(
    runs: Vec<&Run>,
    position: (&[u8], Txid),
    key_hash: u64,
) -> Result<Option<VisibleVersion>, BucketError> {
    let mut lookups: FuturesOrdered<_> =
        runs.into_iter().map(|run| run.find_version(position, key_hash)).collect();
    while let Some(version) = lookups.try_next().await? {
        if version.is_some() {
            return Ok(version);
        }
    }
    Ok(None)
}
