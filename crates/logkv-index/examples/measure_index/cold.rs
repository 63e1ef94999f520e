//! Reads on a node that has cached nothing. Every GET takes 63 ms, the median of S3, plus its
//! transfer time, so the virtual latency shows the number of dependent GETs.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use logkv_index::{HistoryQuery, IndexConfig, RangeQuery, ShardIndex};
use logkv_protocol::{KeySelector, Tenant, Txid};

use crate::support::node::{Node, create_cache_config};
use crate::support::reads::replay_all;
use crate::support::store::Store;

const LATENCY: Duration = Duration::from_millis(63);

pub struct ColdReader<'a> {
    pub store: &'a Arc<Store>,
    pub directory: &'a Path,
    pub config: &'a IndexConfig,
}

/// The means of several reads.
#[derive(Default)]
struct Cost {
    latency_ms: f64,
    get_count: f64,
    read_kb: f64,
}

impl ColdReader<'_> {
    /// Runs `read` on a new node, which opens the shard first and prefetches nothing.
    async fn add_cost(
        &self,
        cost: &mut Cost,
        weight: f64,
        tenant: Tenant<'_>,
        read: impl AsyncFnOnce(&ShardIndex),
    ) {
        let (environment, directory) =
            (&self.store.environment, tempfile::tempdir_in(self.directory));
        let cache = create_cache_config(directory.as_ref().unwrap().path(), 1 << 30);
        let config = IndexConfig { prefetches_current_state: false, ..self.config.clone() };
        let mut node = Node::start(self.store, cache, config);
        let index = node.get_shard(tenant).clone();
        node.shards.clear();
        *node.bucket.latency.lock() = LATENCY..LATENCY;
        let start = environment.get_instant();
        read(&index).await;
        let counts = node.bucket.take_counts();
        cost.latency_ms += weight * (environment.get_instant() - start).as_secs_f64() * 1e3;
        cost.get_count += weight * counts.get_count as f64;
        cost.read_kb += weight * counts.read_bytes as f64 / 1e3;
    }

    /// Reads each key at its txid, or with `scan_limit` scans from it.
    pub async fn measure_reads(
        &self,
        label: &str,
        reads: &[(String, String, Txid)],
        scan_limit: Option<usize>,
    ) {
        let mut cost = Cost::default();
        for (name, key, at) in reads {
            let (tenant, start) = (Tenant::parse(name).unwrap(), key.as_bytes());
            let read = async |index: &ShardIndex| match scan_limit {
                Some(limit) => {
                    let query = RangeQuery::new(tenant, &[], start, limit);
                    index.scan(query, *at, "", false).await.map(drop).unwrap()
                }
                None => index.get(tenant, start, *at).await.map(drop).unwrap(),
            };
            self.add_cost(&mut cost, 1.0 / reads.len() as f64, tenant, read).await;
        }
        println!("{}", cost.format_summary(label));
    }

    /// Opens a tenant's shard, by waiting for a replay of no txids.
    pub async fn measure_opening(&self, name: &str) {
        let (tenant, selector) =
            (Tenant::parse(name).unwrap(), &KeySelector::Prefix(String::new()));
        let query = HistoryQuery { tenant, selector, after: Txid::ZERO, through: Txid::ZERO };
        let read = async |index: &ShardIndex| index.read_history(query).await.map(drop).unwrap();
        let mut cost = Cost::default();
        self.add_cost(&mut cost, 1.0, tenant, read).await;
        println!("{}", cost.format_summary("opening a shard"));
    }

    /// Replays a tenant's whole history.
    pub async fn measure_replay(&self, label: &str, name: &str, selector: &KeySelector) {
        let (tenant, through) = (Tenant::parse(name).unwrap(), self.store.get_head_txid());
        let (mut cost, mut result_kb) = (Cost::default(), 0.0);
        let read = async |index: &ShardIndex| {
            let query = HistoryQuery { tenant, selector, after: Txid::ZERO, through };
            let transactions = replay_all(index, query).await.unwrap();
            for change in transactions.iter().flat_map(|transaction| &transaction.changes) {
                let value_length = change.value.as_ref().map_or(0, |value| value.len());
                result_kb += (change.key.len() + value_length) as f64 / 1e3;
            }
        };
        self.add_cost(&mut cost, 1.0, tenant, read).await;
        let rate = result_kb / cost.latency_ms;
        println!(
            "{} for {result_kb:.0} kB of keys and values, {rate:.1} MB/s",
            cost.format_summary(label)
        );
    }
}

impl Cost {
    fn format_summary(&self, label: &str) -> String {
        let Self { latency_ms, get_count, read_kb } = self;
        format!("{label:28} {latency_ms:7.0} ms {get_count:7.1} GETs {read_kb:8.0} kB")
    }
}
