//! This node's copy of one shard, which the feed keeps current.

mod acquisition;
mod catch_up;
mod hot_keys;
mod large_tenants;
mod manager;
mod progress;
mod waiters;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use logkv_index::{IndexContext, ShardIndex};
use logkv_log::shard::{ShardSink, ShardState};
use logkv_protocol::{Error, ErrorCode, Result, Txid};
use logkv_runtime::Instant;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

pub(crate) use self::hot_keys::{HotKeyStore, run_hot_key_store, save_last_hot_keys};
pub(crate) use self::large_tenants::run_tenant_size_checks;
pub(crate) use self::manager::run_replica_manager;
use self::progress::ApplyMeter;
use self::waiters::TxidWaiters;
use crate::changes::{Dispatcher, SubscriptionEnd};

#[derive(Default)]
struct ReplicaState {
    /// `None` until the feed's first message. A reset replaces it.
    index: Option<Arc<ShardIndex>>,
    /// Whether the feed has stopped, after a split or a change of the assignment.
    is_closed: bool,
    /// Why the feed cannot advance, if a segment is missing or corrupt.
    failure: Option<Error>,
    /// For how long the replica has been behind the commits, as of the manager's last tick, if that delays its reads.
    lag: Option<Duration>,
}

pub(crate) struct Replica {
    context: Arc<IndexContext>,
    state: RwLock<ReplicaState>,
    waiters: TxidWaiters,
    manager_signal: Arc<Notify>,
    pub dispatcher: Arc<Dispatcher>,
    /// The reads since the last report.
    pub read_count: AtomicU64,
    apply_meter: Mutex<ApplyMeter>,
}

impl Replica {
    fn new(
        context: Arc<IndexContext>,
        manager_signal: Arc<Notify>,
        dispatcher: Dispatcher,
    ) -> Self {
        let (state, waiters, read_count, apply_meter) = Default::default();
        Self {
            context,
            state,
            waiters,
            manager_signal,
            dispatcher: Arc::new(dispatcher),
            read_count,
            apply_meter,
        }
    }

    pub fn get_index(&self) -> Option<Arc<ShardIndex>> {
        self.state.read().index.clone()
    }

    pub fn is_closed(&self) -> bool {
        self.state.read().is_closed
    }

    fn get_lag(&self) -> Option<Duration> {
        self.state.read().lag
    }

    /// Returns the index if it has applied `txid`.
    pub fn find_index(&self, txid: Txid) -> Option<Arc<ShardIndex>> {
        self.get_index().filter(|index| index.get_applied_txid() >= txid)
    }

    /// Returns the index once it has applied `txid`, or `None` if the replica closes first.
    pub async fn wait_for_txid(&self, txid: Txid) -> Result<Option<Arc<ShardIndex>>> {
        if let Some(index) = self.find_index(txid) {
            return Ok(Some(index));
        }
        loop {
            let change = self.waiters.register_waiter(txid);
            match (self.find_index(txid), self.state.read().failure.clone()) {
                (Some(index), _) => return Ok(Some(index)),
                (None, Some(failure)) => return Err(failure),
                (None, None) => {}
            }
            if self.is_closed() {
                return Ok(None);
            }
            change.await;
        }
    }

    fn close(&self) {
        self.state.write().is_closed = true;
        self.waiters.wake_through(Txid::MAX);
        self.dispatcher.close(&SubscriptionEnd::Detached);
    }

    fn get_loaded_index(&self) -> Arc<ShardIndex> {
        self.get_index().expect("the feed's first call is a reset")
    }
}

impl ShardSink for Replica {
    fn reset(&self, shard: &ShardState) {
        let index = ShardIndex::new(self.context.clone(), shard);
        self.dispatcher.reset(shard.watermark);
        let _previous_index = {
            let mut state = self.state.write();
            state.failure = None;
            state.index.replace(index)
        };
        self.waiters.wake_through(shard.watermark);
        self.manager_signal.notify_one();
    }

    fn append_slice(&self, slice: Bytes) {
        self.dispatcher.append_slice(slice.clone());
        self.get_loaded_index().append_slice(slice);
    }

    fn commit_through(&self, txid: Txid) {
        self.get_loaded_index().commit_through(txid);
        // A waiting writer would exclude every reader while another one has no core.
        if self.state.read().failure.is_some() {
            self.state.write().failure = None;
        }
        self.waiters.wake_through(txid);
        self.dispatcher.commit_through(txid);
    }

    fn mark_durable(&self, txid: Txid) {
        self.get_loaded_index().mark_durable(txid);
        self.waiters.wake_through(txid);
    }

    fn record_work(&self, start: Instant, end: Instant, size_bytes: usize) {
        self.apply_meter.lock().record_work(start, end, size_bytes);
    }

    fn report_unreadable_segment(&self, cause: &str) {
        let error = Error::new(ErrorCode::DataCorrupt, cause);
        self.state.write().failure = Some(error);
        self.waiters.wake_through(Txid::MAX);
    }

    fn discard_uncommitted(&self) {
        self.dispatcher.discard_uncommitted();
        self.get_loaded_index().discard_uncommitted();
    }

    fn update_state(&self, shard: &ShardState) {
        self.get_loaded_index().update_state(shard);
    }
}
