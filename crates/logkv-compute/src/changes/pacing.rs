//! Limits each tenant's replays while the node's threads wait for cores. It does no I/O.
//!
//! A replay runs as fast as its client reads. Its pages are read at a low priority, but the request
//! threads write them to the socket, and they displace the requests' data from the processor's caches.
//! A lower cost per byte would only raise its rate (journal/watches.md).

use std::collections::BTreeMap;
use std::time::Duration;

use logkv_protocol::TenantHash;
use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;

/// The rate of one tenant's replays under contention. An audit replay should reach 200 MB/s.
const CONTENDED_BYTES_PER_S: f64 = 220e6;
/// There is contention while a request or stream thread waits for a core for this share of the time.
const MAX_CORE_WAIT_SHARE: f64 = 0.005;
/// The weight of a new sample in the mean of that share.
const SAMPLE_WEIGHT: f64 = 0.125;
/// Timers are this coarse, so a replay may be this far ahead of its rate, or make up this much.
const TOLERANCE: Duration = Duration::from_millis(4);

#[derive(Default)]
struct PacerState {
    core_wait_share: f64,
    /// For each tenant, when its replays so far would end at the limited rate.
    end_instants: BTreeMap<TenantHash, Instant>,
}

#[derive(Default)]
pub(crate) struct ReplayPacer(Mutex<PacerState>);

impl ReplayPacer {
    /// Records how long the calling thread has waited for a core.
    pub fn sample_thread(&self, environment: &Environment) {
        if let Some(share) = environment.sample_core_wait() {
            self.record_core_wait(environment.get_instant(), share);
        }
    }

    /// Records the share of the recent time for which such a thread waited for a core.
    fn record_core_wait(&self, now: Instant, share: f64) {
        let mut state = self.0.lock();
        state.core_wait_share += SAMPLE_WEIGHT * (share - state.core_wait_share);
        state.end_instants.retain(|_, end| *end + TOLERANCE > now);
    }

    /// Counts a batch of `size_bytes`, and returns when to send it, unless that is at once.
    pub(super) fn schedule_batch(
        &self,
        hash: TenantHash,
        size_bytes: usize,
        now: Instant,
    ) -> Option<Instant> {
        let mut state = self.0.lock();
        if state.core_wait_share < MAX_CORE_WAIT_SHARE {
            return None;
        }
        let end = state.end_instants.entry(hash).or_insert(now);
        let start = if *end + TOLERANCE < now { now } else { *end };
        *end = start + Duration::from_secs_f64(size_bytes as f64 / CONTENDED_BYTES_PER_S);
        (start > now + TOLERANCE).then_some(start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_contention_limits_a_replay_and_each_tenant_has_its_own_rate() {
        let (pacer, now) = (ReplayPacer::default(), Instant::default());
        let size_bytes = CONTENDED_BYTES_PER_S as usize;
        let schedule_batch = |hash| pacer.schedule_batch(TenantHash(hash), size_bytes, now);
        pacer.record_core_wait(now, 0.0);
        assert_eq!([1, 1].map(schedule_batch), [None, None]);
        pacer.record_core_wait(now, 0.1);
        let expected = [None, Some(now + Duration::from_secs(1)), None];
        assert_eq!([1, 1, 2].map(schedule_batch), expected);
        (0..20).for_each(|_| pacer.record_core_wait(now, 0.0));
        assert_eq!(schedule_batch(1), None);
    }
}
