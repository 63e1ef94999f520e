//! The committed head of the log, and the horizon that protects it.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use logkv_log::format::SegmentLink;
use logkv_log::state::LogState;
use logkv_log::wire::Head;
use logkv_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::horizon::Horizon;
use super::upload_forecast::UploadForecast;
use crate::config::{SequencerConfig, WriteIntervals};

/// The committed state that is readable without the appender's lock.
#[derive(Clone, Copy, Debug, Default)]
pub struct CommittedHead {
    pub link: SegmentLink,
    pub head: Head,
}

impl CommittedHead {
    pub fn new(state: &LogState) -> Self {
        Self { link: state.committed.head, head: state.get_head() }
    }
}

pub struct HeadPublisher {
    config: SequencerConfig,
    node_count: AtomicUsize,
    /// Invariant: advances before any acknowledgement or commit mark is sent, with `horizon` locked.
    head: watch::Sender<CommittedHead>,
    horizon: Mutex<Horizon>,
    forecast: Mutex<UploadForecast>,
    due_commit: Notify,
}

impl HeadPublisher {
    pub fn new(config: SequencerConfig, head: CommittedHead) -> Self {
        let (node_count, horizon, forecast, due_commit) = Default::default();
        Self { config, node_count, head: watch::Sender::new(head), horizon, forecast, due_commit }
    }

    pub fn get_head(&self) -> CommittedHead {
        *self.head.borrow()
    }

    pub fn subscribe(&self) -> watch::Receiver<CommittedHead> {
        self.head.subscribe()
    }

    /// Sets the size of the cluster, which the horizon and the interval between commits grow with.
    pub fn set_node_count(&self, node_count: usize) {
        self.node_count.store(node_count, Ordering::Relaxed);
    }

    /// See [`SequencerConfig::compute_message_interval`].
    pub fn get_message_interval(&self) -> Duration {
        self.config.compute_message_interval(self.node_count.load(Ordering::Relaxed))
    }

    pub(super) fn set_forecast(&self, forecast: UploadForecast) {
        *self.forecast.lock() = forecast;
    }

    /// See [`SequencerConfig::compute_write_intervals`].
    pub(super) fn get_write_intervals(&self) -> WriteIntervals {
        let (node_count, forecast) =
            (self.node_count.load(Ordering::Relaxed), *self.forecast.lock());
        self.config.compute_write_intervals(node_count, forecast)
    }

    /// Returns how far a renewal at `now` extends the read horizon.
    pub fn get_horizon_length(&self, now: Instant) -> Duration {
        let (node_count, forecast) =
            (self.node_count.load(Ordering::Relaxed), *self.forecast.lock());
        self.config.compute_read_horizon(node_count, forecast, now)
    }

    /// See [`Horizon::try_start_commit`]. After success the caller must call [`Self::publish_commit`].
    pub(super) fn try_start_commit(&self, now: Instant) -> Result<(), Instant> {
        self.horizon.lock().try_start_commit(now)
    }

    /// See [`Horizon::release_lease`].
    pub fn release_lease(&self) -> Instant {
        self.horizon.lock().release_lease()
    }

    /// Completes when a barrier finds that a pending commit is due, which a timer notices later.
    pub async fn wait_for_due_commit(&self) {
        self.due_commit.notified().await;
    }

    pub(super) fn publish_commit(&self, head: CommittedHead, now: Instant) {
        let mut horizon = self.horizon.lock();
        // Each commit sends every node a reply, a mark and acknowledgements.
        horizon.finish_commit(now + self.get_message_interval());
        let mut previous = head;
        self.head.send_if_modified(|current| {
            std::mem::swap(current, &mut previous);
            false
        });
        // Every barrier needs this lock, and a thread that this one wakes may take its core.
        drop(horizon);
        self.head.send_modify(|_| {});
        assert!(
            previous.link.end < head.link.end
                && previous.head.committed_txid <= head.head.committed_txid,
            "the committed head must advance, but {head:?} follows {previous:?}"
        );
    }

    /// Calls `update` with the horizon and the head, which no commit changes during the call.
    pub fn update_horizon<T>(
        &self,
        now: Instant,
        update: impl FnOnce(&mut Horizon, Head) -> T,
    ) -> T {
        let mut horizon = self.horizon.lock();
        if horizon.is_commit_due(now) {
            self.due_commit.notify_one();
        }
        update(&mut horizon, self.get_head().head)
    }
}
