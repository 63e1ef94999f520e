//! The end of the log as the bucket shows it, and the demand for another reading.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use logkv_log::format::{Epoch, Position, SegmentLink};
use logkv_log::segment_cache::SegmentCache;
use logkv_log::state::{ControlState, ShardTail};
use logkv_protocol::Txid;
use logkv_runtime::Environment;
use logkv_storage::{BucketClient, BucketError};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

pub(super) const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the loss of segments that the objects outside the log prove.
pub(super) type LossSearch =
    fn(&BucketClient) -> BoxFuture<'_, Result<Option<BucketError>, BucketError>>;

/// The state at the durable end of the log.
pub(super) struct DurableLog {
    pub last_txid: Txid,
    /// `last_txid` at the first reading since the sequencer was lost.
    pub initial_txid: Txid,
    pub control: ControlState,
    pub tails: Vec<ShardTail>,
    pub segments: Arc<SegmentCache>,
}

#[derive(Default)]
pub(super) struct Fallback {
    /// Absent while a sequencer is connected.
    pub log: watch::Sender<Option<Arc<DurableLog>>>,
    /// The end of the last reading that has updated the view, until a sequencer has been found to continue it.
    pub head: Mutex<Option<SegmentLink>>,
    /// Requests one more reading of the log's end.
    pub demand: Notify,
    /// Cloned by each connection that waits at a sequencer process.
    pub contact: Arc<()>,
    /// The last epoch that was found to have a segment while this node waited for its first sequencer.
    pub recovered_epoch: Mutex<Epoch>,
    /// Whether a claim was both created and replaced during the current search for a sequencer.
    pub has_failed_recovery: AtomicBool,
    /// The epoch whose recovery has ended without a segment and a successor, before this node's first sequencer.
    pub abandoned_epoch: Mutex<Option<Epoch>>,
    /// See [`super::LogClient::is_log_end_verified`]. It is never reset.
    pub is_end_verified: AtomicBool,
    /// See [`super::LogClient::set_loss_search`].
    pub loss_search: OnceLock<LossSearch>,
}

impl Fallback {
    pub fn has_contact(&self) -> bool {
        Arc::strong_count(&self.contact) > 1
    }

    /// Returns the end of `head`, or the start of the log.
    pub fn get_view_end(&self) -> Position {
        self.head.lock().map(|head| head.end).unwrap_or_default()
    }

    /// Waits until the bucket has been found to hold `txid`.
    pub async fn wait_for_txid(&self, environment: &Environment, txid: Txid) {
        let mut logs = self.log.subscribe();
        while logs.borrow_and_update().as_ref().is_none_or(|log| log.last_txid < txid) {
            self.demand.notify_one();
            drop(environment.timeout(REFRESH_INTERVAL, logs.changed()).await);
        }
    }
}
