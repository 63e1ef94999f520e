//! One class of a pipeline's requests, with its own queue delay.

use std::time::Duration;

use logkv_protocol::{Result, TenantHash};
use logkv_runtime::Instant;
use parking_lot::Mutex;

use crate::access::{OverloadDetector, UsageLimit};
use crate::node::NodeState;

/// The delay of a read applies for this long to the requests that do not wait in the lane.
const READ_DELAY_LIFETIME: Duration = Duration::from_millis(100);

/// A backlog waits while new reads wait this long.
const MAX_DELAY_BESIDE_BACKLOG: Duration = Duration::from_millis(5);

pub(super) struct Lane {
    /// No request starts while more than this waits for the client.
    pub max_queued_bytes: usize,
    state: Mutex<LaneState>,
}

#[derive(Default)]
struct LaneState {
    detector: OverloadDetector,
    /// When a read last started, and how long it had waited.
    last_read: (Instant, Duration),
}

/// Admits requests that have waited equally long.
pub(super) struct LaneAdmission<'a> {
    node: &'a NodeState,
    limit: UsageLimit,
    /// Whether usage decides which of the lane's requests are refused, even if `limit` refuses none.
    pub is_overloaded: bool,
}

impl Lane {
    pub fn new(max_queued_bytes: usize) -> Self {
        Self { max_queued_bytes, state: Mutex::default() }
    }

    /// Returns whether the latest read has waited for a thread or for the client.
    pub fn has_queue(&self, now: Instant) -> bool {
        let (read_instant, read_delay) = self.state.lock().last_read;
        now - read_instant < READ_DELAY_LIFETIME && read_delay > MAX_DELAY_BESIDE_BACKLOG
    }

    /// For reads that have been runnable since `ready_instant`, and run now.
    pub fn admit_reads<'a>(
        &self,
        node: &'a NodeState,
        ready_instant: Instant,
    ) -> LaneAdmission<'a> {
        self.start_admission(node, |state, now| {
            state.last_read = (now, now - ready_instant);
            state.last_read.1
        })
    }

    /// For writes and forwarded reads that arrived at `ready_instant`. Their work is done later and
    /// elsewhere, so they are judged by the delay of the reads that they compete with.
    pub fn admit_arrivals<'a>(
        &self,
        node: &'a NodeState,
        ready_instant: Instant,
    ) -> LaneAdmission<'a> {
        self.start_admission(node, |state, now| {
            let (read_instant, read_delay) = state.last_read;
            let is_recent = now - read_instant < READ_DELAY_LIFETIME;
            (now - ready_instant).max(if is_recent { read_delay } else { Duration::ZERO })
        })
    }

    fn start_admission<'a>(
        &self,
        node: &'a NodeState,
        compute_delay: impl FnOnce(&mut LaneState, Instant) -> Duration,
    ) -> LaneAdmission<'a> {
        let now = node.environment.get_instant();
        let mut state = self.state.lock();
        let delay = compute_delay(&mut state, now);
        let limit = node.admission.compute_limit(&mut state.detector, now, delay);
        LaneAdmission { node, limit, is_overloaded: state.detector.is_overloaded() }
    }
}

impl LaneAdmission<'_> {
    /// Admits a request of `cost`, in gets, from the tenant with `hash`.
    pub fn admit_request(&self, hash: TenantHash, cost: usize) -> Result<()> {
        self.node.admission.admit_request(hash, cost, self.limit)
    }
}
