//! Saves the keys of a node's hottest rows, and loads those rows again after a restart (journal/miss-path.md).
//!
//! The values come from the layers, so a wrong or outdated list costs only misses.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, stream};
use logkv_index::{HotKey, HotKeyList, ShardIndex};
use logkv_runtime::{Environment, ThreadPool};
use logkv_storage::{ObjectCache, batch_disk_reads};
use parking_lot::Mutex;

use crate::node::NodeState;

/// The longest delay of a node's replicas, from the start of its process. The hottest rows are loaded first.
const LOAD_TIMEOUT: Duration = Duration::from_secs(15);
/// After this part of it, the replicas that still lack files are omitted.
const FILE_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const TASK_COUNT: usize = 4;
const KEYS_PER_TASK: usize = 512;
const CONCURRENT_READS_PER_TASK: usize = 8;
/// A disk reads about as many rows within [`LOAD_TIMEOUT`].
const MAX_LIST_BYTES: u64 = 64 << 20;
/// The list takes at most this share of the index's memory, which suffices for all rows of 1 KiB.
const LIST_SHARE_DIVISOR: u64 = 12;
/// It bounds how long a deleted key stays in the file.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// How long a stalled disk delays a start or an exit.
const DISK_TIMEOUT: Duration = Duration::from_secs(3);

/// The saved keys of a node.
pub(crate) struct HotKeyStore {
    is_loading: AtomicBool,
    /// Whether the file may list a key. It is locked during a save.
    has_saved_keys: Mutex<bool>,
}

impl HotKeyStore {
    /// Also returns the keys that the previous process has saved, for [`run_hot_key_store`].
    pub async fn open(environment: &Environment, cache: Arc<ObjectCache>) -> (Self, HotKeyList) {
        let read = environment.run_blocking(move || cache.read_hot_keys());
        let bytes = environment.timeout(DISK_TIMEOUT, read).await.ok();
        let has_saved_keys = bytes.as_ref().is_none_or(|bytes| !bytes.is_empty()).into();
        let bytes = bytes.unwrap_or_default();
        (Self { is_loading: (!bytes.is_empty()).into(), has_saved_keys }, HotKeyList(bytes))
    }

    /// Returns whether the node's replicas are still cold because they lack the saved rows.
    pub fn is_loading(&self) -> bool {
        self.is_loading.load(Relaxed)
    }
}

/// Loads the rows of `saved_keys`, and then saves the hot keys periodically.
pub(crate) async fn run_hot_key_store(state: Arc<NodeState>, saved_keys: HotKeyList) {
    if state.hot_keys.is_loading() {
        state.environment.timeout(LOAD_TIMEOUT, load_rows(&state, &saved_keys)).await.ok();
        state.hot_keys.is_loading.store(false, Relaxed);
        state.routing.manager_signal.notify_one();
    }
    drop(saved_keys);
    loop {
        state.environment.sleep(SAVE_INTERVAL).await;
        save_hot_keys(&state).await;
    }
}

/// Returns whether the node has been assigned replicas, and all of them have their files.
fn has_all_files(state: &NodeState) -> bool {
    let table = state.routing.get_table();
    let mut shards = table.shards.iter().filter(|shard| shard.replica.is_some()).peekable();
    shards.peek().is_some()
        && shards.all(|shard| shard.index.as_deref().is_some_and(ShardIndex::is_warm))
}

async fn load_rows(state: &Arc<NodeState>, saved_keys: &HotKeyList) {
    let environment = &state.environment;
    let deadline = environment.get_instant() + FILE_TIMEOUT;
    while !has_all_files(state) && environment.get_instant() < deadline {
        environment.sleep(POLL_INTERVAL).await;
    }
    // The rows would come from the bucket.
    if state.cache.get_demanded_size() > state.cache.get_pinnable_size() {
        return;
    }
    let start_task =
        |keys| environment.spawn_task(batch_disk_reads(read_rows(state.clone(), keys)));
    let keys = stream::iter(saved_keys.iterate_keys()).chunks(KEYS_PER_TASK);
    keys.map(start_task).buffer_unordered(TASK_COUNT).count().await;
}

async fn read_rows(state: Arc<NodeState>, keys: Vec<HotKey>) {
    let table = Arc::clone(&state.routing.get_table());
    let (settings, mut reads) = (state.log.get_view().settings.clone(), Vec::new());
    for key in keys.iter().filter(|key| settings.is_current_tenant(key.get_tenant())) {
        let index = table.find_shard(key.get_tenant().hash).and_then(|shard| shard.index.as_ref());
        reads.extend(index.filter(|index| index.is_warm()).map(|index| index.warm_row(key)));
    }
    metrics::counter!("logkv_node_warmed_rows_total").increment(reads.len() as u64);
    // A failure is left to the read that needs the row.
    stream::iter(reads).buffer_unordered(CONCURRENT_READS_PER_TASK).count().await;
}

/// Precedes an exit, while the node still has its replicas.
pub(crate) async fn save_last_hot_keys(state: &Arc<NodeState>) {
    if !state.hot_keys.is_loading() {
        state.environment.timeout(DISK_TIMEOUT, save_hot_keys(state)).await.ok();
    }
}

/// Replaces the file. With the state in memory, a miss costs too little for a list.
async fn save_hot_keys(state: &Arc<NodeState>) {
    let (environment, state) = (state.environment.with_pool(ThreadPool::Stream), state.clone());
    let save = move || {
        let mut has_saved_keys = state.hot_keys.has_saved_keys.lock();
        let table = Arc::clone(&state.routing.get_table());
        let shards = table.shards.iter().filter(|_| !state.cache.has_state_in_memory());
        let indexes = Vec::from_iter(shards.filter_map(|shard| shard.index.clone()));
        let size_bytes = state.index_context.get_memory_size() / LIST_SHARE_DIVISOR;
        let HotKeyList(bytes) =
            HotKeyList::collect(&indexes, size_bytes.min(MAX_LIST_BYTES) as usize);
        let has_keys = !bytes.is_empty();
        if has_keys || *has_saved_keys {
            // The catalog's task reports a disk that fails.
            *has_saved_keys = state.cache.write_hot_keys(bytes).is_err() || has_keys;
        }
    };
    environment.run_blocking(save).await;
}
