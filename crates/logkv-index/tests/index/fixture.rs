//! A store with one indexing node, for tests that script their own history.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_index::{HistoryQuery, IndexConfig, RangeQuery, ShardIndex};
use logkv_protocol::limits::DEFAULT_RETENTION;
use logkv_protocol::v1::{Mutation, Transaction};
use logkv_protocol::{KeySelector, Result, Tenant, Txid};
use logkv_runtime::Environment;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::support::node::{Node, create_cache_config};
use crate::support::reads::replay_all;
use crate::support::store::{Store, Write};

pub const TENANT: &str = "acme";

pub struct Fixture {
    pub store: Arc<Store>,
    pub indexer: Node,
    pub config: IndexConfig,
    directory: TempDir,
}

/// Returns the defaults, with flushes, files and windows that a test's data fills several times.
pub fn create_small_config() -> IndexConfig {
    IndexConfig {
        key_file_entry_count: 8192,
        flush_record_count: 2000,
        flush_file_size_bytes: 256 << 10,
        file_size_bytes: 1 << 20,
        min_window_size_bytes: 8 << 20,
        first_window_size_bytes: u64::MAX,
        ..IndexConfig::default()
    }
}

/// Returns incompressible bytes that depend on `seed`.
pub fn create_value(seed: u64, length: usize) -> Bytes {
    let mut value = vec![0; length];
    SmallRng::seed_from_u64(seed).fill(&mut value[..]);
    value.into()
}

pub fn format_key(serial: u64) -> String {
    format!("key-{serial:08}")
}

pub fn create_put(tenant: &str, key: impl Into<String>, value: impl Into<Bytes>) -> Write {
    (tenant.into(), vec![Mutation::put(key, value)])
}

pub fn create_query(name: &str, limit: usize) -> RangeQuery<'_> {
    RangeQuery::new(Tenant::parse(name).unwrap(), &[], &[], limit)
}

impl Fixture {
    pub async fn start(environment: &Environment, config: IndexConfig) -> Self {
        Self::start_with_retention(environment, config, DEFAULT_RETENTION).await
    }

    pub async fn start_with_retention(
        environment: &Environment,
        config: IndexConfig,
        retention: Duration,
    ) -> Self {
        let (store, directory) =
            (Store::create_in_memory(environment, 1, retention).await, TempDir::new().unwrap());
        let mut indexer = Node::start(
            &store,
            create_cache_config(&directory.path().join("indexer"), 1 << 30),
            config.clone(),
        );
        indexer.start_indexers();
        Self { store, indexer, config, directory }
    }

    /// Starts a node with an empty cache.
    pub fn start_node(&self, capacity_bytes: u64, config: IndexConfig) -> Node {
        let name = self.store.environment.get_random_u64().to_string();
        Node::start(
            &self.store,
            create_cache_config(&self.directory.path().join(name), capacity_bytes),
            config,
        )
    }

    /// Starts a node that fetches only what its reads need.
    pub fn start_cold_node(&self) -> Node {
        self.start_node(
            1 << 30,
            IndexConfig { prefetches_current_state: false, ..self.config.clone() },
        )
    }

    /// Commits one transaction per serial, in segments of up to 500.
    pub async fn write_range(&self, serials: Range<u64>, create_write: impl Fn(u64) -> Write) {
        for first in serials.clone().step_by(500) {
            let writes: Vec<_> = (first..serials.end.min(first + 500)).map(&create_write).collect();
            self.store.commit_writes(&writes);
            self.store.environment.sleep(Duration::from_millis(100)).await;
        }
    }

    /// Lets `duration_s` seconds pass, with the floor following the retention.
    pub async fn advance_time(&self, duration_s: u64) {
        for _ in 0..duration_s {
            self.store.environment.sleep(Duration::from_secs(1)).await;
            self.store.advance_floor();
        }
    }

    pub async fn wait_until_indexed(&self) {
        self.advance_time(12).await;
        assert_eq!(self.store.log.lock().state.get_tail_size().record_count, 0);
    }
}

impl Node {
    pub fn get_index(&self, name: &str) -> &ShardIndex {
        self.get_shard(Tenant::parse(name).unwrap())
    }

    pub async fn get_value(&self, name: &str, key: &str, at: Txid) -> Result<Option<Bytes>> {
        let version = self.get_index(name).get(Tenant::parse(name)?, key.as_bytes(), at).await?;
        Ok(version.map(|version| version.value))
    }

    pub async fn replay_history(
        &self,
        name: &str,
        selector: KeySelector,
        after: Txid,
    ) -> Result<Vec<Transaction>> {
        let (tenant, through) = (Tenant::parse(name)?, self.store.get_head_txid());
        replay_all(
            self.get_index(name),
            HistoryQuery { tenant, selector: &selector, after, through },
        )
        .await
    }
}

pub async fn write_each_second(fixture: &Fixture, duration_s: u64) {
    for index in 0..duration_s {
        fixture.store.commit_writes(&[create_put(TENANT, (index % 20).to_string(), "value")]);
        fixture.advance_time(1).await;
    }
}
