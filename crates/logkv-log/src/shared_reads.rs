//! Lets concurrent readers share one request, and keeps its result.

use std::hash::Hash;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use futures::FutureExt;
use futures::future::Shared;
use logkv_runtime::Task;
use logkv_storage::BucketError;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;

/// A request that runs as a task, so that no reader depends on another one's polling.
#[derive(Clone)]
struct SharedRead<T: 'static> {
    task: Shared<Task<Result<T, BucketError>>>,
    serial: u64,
    weight: u64,
}

#[derive(Clone)]
struct ReadWeighter;

impl<K, T> Weighter<K, SharedRead<T>> for ReadWeighter {
    fn weight(&self, _: &K, read: &SharedRead<T>) -> u64 {
        read.weight
    }
}

/// Reads in flight, and the results of those that have succeeded.
pub(crate) struct SharedReads<K, T: 'static> {
    reads: Mutex<Cache<K, SharedRead<T>, ReadWeighter>>,
    next_serial: AtomicU64,
}

impl<K: Eq + Hash, T: Clone + Send + 'static> SharedReads<K, T> {
    pub fn new(max_weight: u64) -> Self {
        let reads = Cache::with_weighter(max_weight, ReadWeighter);
        Self { reads: reads.into(), next_serial: 0.into() }
    }

    /// Joins the read of `key` unless it has failed or its serial is below `min_serial`, or else starts one.
    pub fn join_read(
        &self,
        (key, weight): (K, u64),
        min_serial: u64,
        start_task: impl FnOnce() -> Task<Result<T, BucketError>>,
    ) -> Shared<Task<Result<T, BucketError>>> {
        let mut reads = self.reads.lock();
        if let Some(read) = reads.get(&key)
            && read.serial >= min_serial
            // `peek` would miss a failure that no reader has waited for.
            && !matches!(read.task.clone().now_or_never(), Some(Err(_)))
        {
            return read.task.clone();
        }
        let (serial, task) = (self.next_serial.fetch_add(1, SeqCst), start_task().shared());
        reads.insert(key, SharedRead { task: task.clone(), serial, weight });
        task
    }

    /// Returns the `min_serial` of the reads that start from now on.
    pub fn get_next_serial(&self) -> u64 {
        self.next_serial.load(SeqCst)
    }

    /// Forgets the reads whose keys `is_match` accepts.
    pub fn evict_reads(&self, is_match: impl Fn(&K) -> bool) {
        self.reads.lock().retain(|key, _| !is_match(key));
    }
}
