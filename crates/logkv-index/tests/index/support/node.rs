//! A node that follows a [`Store`].

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use logkv_index::{IndexConfig, IndexContext, ShardIndex, run_indexer};
use logkv_log::shard::{Generation, NodeId, ShardId};
use logkv_log::state::ControlRecord;
use logkv_protocol::Tenant;
use logkv_runtime::Task;
use logkv_storage::{BucketClient, CacheConfig, CacheDirectory, ObjectCache};

use super::bucket::CountingBucket;
use super::store::Store;

/// A node with a replica of every shard.
pub struct Node {
    pub store: Arc<Store>,
    pub bucket: Arc<CountingBucket>,
    pub cache: Arc<ObjectCache>,
    pub context: Arc<IndexContext>,
    pub shards: BTreeMap<ShardId, Arc<ShardIndex>>,
    /// An indexer keeps running after its generation ends, as on a node that is cut off.
    pub indexers: Vec<(Generation, Task)>,
}

pub fn create_cache_config(directory: &Path, capacity_bytes: u64) -> CacheConfig {
    CacheConfig {
        directories: vec![CacheDirectory::new(directory, capacity_bytes)],
        memory_capacity_bytes: 0,
        chunk_size_bytes: 16 << 10,
    }
}

impl Node {
    pub fn start(store: &Arc<Store>, cache: CacheConfig, config: IndexConfig) -> Self {
        let bucket = CountingBucket::new(&store.environment, store.objects.clone());
        let client = BucketClient::new(store.environment.clone(), bucket.clone());
        let cache = ObjectCache::open(client.clone(), cache);
        let context = IndexContext::new(client, cache.clone(), config);
        let (store, shards, indexers) = (store.clone(), BTreeMap::new(), Vec::new());
        let mut node = Self { store, bucket, cache, context, shards, indexers };
        node.open_shards();
        node
    }

    /// Replaces the replicas of shards that were split.
    pub fn open_shards(&mut self) {
        let control = self.store.get_control();
        self.shards.retain(|id, _| control.find_shard(*id).is_some());
        for shard in &control.shards {
            let open = || self.store.open_replica(&self.context, shard);
            self.shards.entry(shard.id).or_insert_with(open);
        }
    }

    pub fn start_indexer(&mut self, id: ShardId) {
        self.store.commit_record(ControlRecord::AssignIndexer(id, NodeId(1))).unwrap();
        let generation = self.store.get_control().find_shard(id).unwrap().generation;
        let indexer = run_indexer(self.shards[&id].clone(), generation, self.store.clone());
        self.indexers.push((generation, self.store.environment.spawn_task(indexer)));
    }

    pub fn start_indexers(&mut self) {
        self.store.get_control().shards.iter().for_each(|shard| self.start_indexer(shard.id));
    }

    pub fn stop_ended_indexers(&mut self) {
        let control = self.store.get_control();
        self.indexers.retain(|(generation, _)| !control.has_generation_ended(*generation));
    }

    pub fn get_shard(&self, tenant: Tenant<'_>) -> &Arc<ShardIndex> {
        let control = &self.store.log.lock().state.committed.control;
        &self.shards[&control.shards[control.find_shard_index(tenant.hash)].id]
    }
}
