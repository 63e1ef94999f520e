//! The tenants that the cases read. A cluster that already has them is not loaded again.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use logkv_client::{Client, v1};
use rand::RngCore;
use rand::distr::{Alphanumeric, SampleString};
use tokio::task::JoinSet;

/// The keys that get a second version, evenly spaced from the first key on.
pub const UPDATED_KEY_COUNT: usize = 4;
pub const SMALL_VALUE_BYTES: usize = 100;
/// Values up to this size are text, and larger ones are not UTF-8.
const MAX_TEXT_VALUE_BYTES: usize = 1024;
const CONCURRENT_LOAD_COUNT: usize = 4096;
const WRITER_PERIOD: Duration = Duration::from_millis(1);

pub struct Dataset {
    /// The size of its values, as case names spell it.
    pub label: &'static str,
    pub key_count: usize,
    pub value_size_bytes: usize,
    /// The keys in each transaction of the load.
    pub batch_length: usize,
}

const DATASETS: [Dataset; 5] = [
    Dataset { label: "0b", key_count: 100_000, value_size_bytes: 0, batch_length: 1000 },
    Dataset { label: "100b", key_count: 300_000, value_size_bytes: 100, batch_length: 1000 },
    Dataset { label: "1k", key_count: 50_000, value_size_bytes: 1 << 10, batch_length: 1 },
    Dataset { label: "16k", key_count: 4_000, value_size_bytes: 16 << 10, batch_length: 1 },
    Dataset { label: "1m", key_count: 64, value_size_bytes: 1 << 20, batch_length: 1 },
];

/// Returns the datasets, with at most `max_key_count` keys each.
pub fn list_datasets(max_key_count: usize) -> [Dataset; 5] {
    let limit = max_key_count - max_key_count % UPDATED_KEY_COUNT;
    DATASETS.map(|dataset| Dataset { key_count: dataset.key_count.min(limit), ..dataset })
}

pub fn format_key(index: usize) -> String {
    format!("objects/{index:012}")
}

pub fn create_value(size_bytes: usize) -> Bytes {
    if size_bytes <= MAX_TEXT_VALUE_BYTES {
        return Alphanumeric.sample_string(&mut rand::rng(), size_bytes).into();
    }
    let mut value = vec![0xff; size_bytes];
    rand::rng().fill_bytes(&mut value[1..]);
    value.into()
}

impl Dataset {
    pub fn get_tenant(&self) -> String {
        format!("interfaces-{}-{}", self.label, self.key_count)
    }

    /// Writes every key, and then the updated keys in one transaction, whose txid it returns.
    pub async fn load_keys(&self, client: &Client) -> Result<u64> {
        let get_txid = async |index| {
            let (tenant, key) = (self.get_tenant(), format_key(index));
            anyhow::Ok(client.get(v1::GetRequest { tenant, key, as_of: None }).await?.txid)
        };
        let stride = self.key_count / UPDATED_KEY_COUNT;
        let update_txid = get_txid(0).await?;
        if update_txid > 0 && update_txid == get_txid(stride).await? {
            return Ok(update_txid);
        }
        let indexes: Vec<usize> = (0..self.key_count).collect();
        stream::iter(indexes.chunks(self.batch_length))
            .map(|indexes| self.put_keys(client, indexes.iter().copied(), self.value_size_bytes))
            .buffer_unordered(CONCURRENT_LOAD_COUNT)
            .try_collect::<Vec<_>>()
            .await?;
        self.put_keys(client, (0..self.key_count).step_by(stride), self.get_updated_size()).await
    }

    /// Returns the size of an updated value. Four of the largest would exceed a transaction.
    pub fn get_updated_size(&self) -> usize {
        self.value_size_bytes.clamp(1, SMALL_VALUE_BYTES)
    }

    pub fn is_updated(&self, index: usize) -> bool {
        index.is_multiple_of(self.key_count / UPDATED_KEY_COUNT)
    }

    /// Returns the size of the latest value of the key with `index`.
    pub fn get_value_size(&self, index: usize) -> usize {
        if self.is_updated(index) { self.get_updated_size() } else { self.value_size_bytes }
    }

    async fn put_keys(
        &self,
        client: &Client,
        indexes: impl Iterator<Item = usize>,
        size_bytes: usize,
    ) -> Result<u64> {
        let create_put = |index| v1::Mutation::put(format_key(index), create_value(size_bytes));
        let (tenant, mutations) = (self.get_tenant(), indexes.map(create_put).collect());
        let request = v1::TransactRequest { tenant, mutations, ..Default::default() };
        Ok(client.transact(request).await?.txid)
    }
}

/// Writes one small value every [`WRITER_PERIOD`] until the result is dropped.
pub fn start_writer(client: &Client, tenant: &str) -> JoinSet<()> {
    let (client, tenant, mut writer) = (client.clone(), tenant.to_owned(), JoinSet::new());
    writer.spawn(async move {
        let mut ticks = tokio::time::interval(WRITER_PERIOD);
        for index in 0.. {
            ticks.tick().await;
            let (client, tenant) = (client.clone(), tenant.clone());
            let value = create_value(SMALL_VALUE_BYTES);
            tokio::spawn(async move { client.put(tenant, format_key(index), value).await });
        }
    });
    writer
}
