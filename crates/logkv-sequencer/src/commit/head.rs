//! The committed head of the log, and the horizon that protects it.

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
    /// Invariant: advances before any acknowledgement or commit mark is sent, with `horizon` locked.
    head: watch::Sender<CommittedHead>,
    horizon: Mutex<Horizon>,
    forecast: Mutex<UploadForecast>,
    due_commit: Notify,
}

impl HeadPublisher {
    pub fn new(config: SequencerConfig, head: CommittedHead) -> Self {
        let (horizon, forecast, due_commit) = Default::default();
        Self { config, head: watch::Sender::new(head), horizon, forecast, due_commit }
    }

    pub fn get_head(&self) -> CommittedHead {
        *self.head.borrow()
    }

    pub fn subscribe(&self) -> watch::Receiver<CommittedHead> {
        self.head.subscribe()
    }

    pub(super) fn set_forecast(&self, forecast: UploadForecast) {
        *self.forecast.lock() = forecast;
    }

    /// See [`SequencerConfig::compute_write_intervals`].
    pub(super) fn get_write_intervals(&self) -> WriteIntervals {
        self.config.compute_write_intervals(*self.forecast.lock())
    }

    /// Returns how far a renewal at `now` extends the read horizon.
    pub fn get_horizon_length(&self, now: Instant) -> Duration {
        self.config.compute_read_horizon(*self.forecast.lock(), now)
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

    pub(super) fn publish_commit(&self, head: CommittedHead) {
        let mut horizon = self.horizon.lock();
        horizon.finish_commit();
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
