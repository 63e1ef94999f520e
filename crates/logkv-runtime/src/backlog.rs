//! Releases the requests that an outage has held, newest first, at half of the rate at which they began.
//!
//! All at once, they would queue ahead of every new request, in the node, in the sockets and in the
//! client. The rate needs no setting and no coordination: however many processes hold a backlog, together
//! they add half of the load from before the outage. Oldest first, a long backlog would be served at
//! its deadlines, when the answers are too late (journal/backlog.md).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Environment, Instant};

/// The time between two releases, as a multiple of the time between their starts.
const SLOWDOWN_FACTOR: u32 = 2;
/// The longest time that one request delays the next. A sparse backlog needs no pacing.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_micros(300);
/// The lateness of a timer that the next releases make up for.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(5);

/// Requests that began together.
#[derive(Clone, Copy, Default)]
pub struct HeldRequests {
    /// When they began.
    pub start: Instant,
    /// When they expire.
    pub deadline: Instant,
    /// Their number.
    pub count: usize,
}

/// The backlog of one process.
#[derive(Clone)]
pub struct BacklogPacer {
    environment: Environment,
    queue: Arc<Mutex<Queue>>,
}

#[derive(Default)]
struct Queue {
    /// By start and sequence number. Invariant: a task releases them while there are any.
    waiters: BTreeMap<(Instant, u64), (HeldRequests, oneshot::Sender<()>)>,
    sequence: u64,
    last_requests: HeldRequests,
    /// When `last_requests` were due.
    last_instant: Instant,
}

impl BacklogPacer {
    /// Creates an empty backlog.
    pub fn new(environment: Environment) -> Self {
        Self { environment, queue: Arc::default() }
    }

    /// Waits until `requests` may run, or until they and all older ones have expired.
    pub async fn wait_for_release(&self, requests: HeldRequests) {
        let (sender, release) = oneshot::channel();
        if self.queue.lock().add_waiter(requests, sender) {
            self.environment.spawn(self.clone().release_waiters());
        }
        release.await.ok();
    }

    async fn release_waiters(self) {
        loop {
            let next_instant = self.queue.lock().release_due(self.environment.get_instant());
            let Some(next_instant) = next_instant else { return };
            self.environment.sleep_until(next_instant).await;
        }
    }
}

impl Queue {
    /// Returns whether the queue was empty.
    fn add_waiter(&mut self, requests: HeldRequests, sender: oneshot::Sender<()>) -> bool {
        self.sequence += 1;
        self.waiters.insert((requests.start, self.sequence), (requests, sender));
        self.waiters.len() == 1
    }

    /// Returns when the next waiter is due, if one remains.
    fn release_due(&mut self, now: Instant) -> Option<Instant> {
        while self.waiters.first_entry()?.get().0.deadline <= now {
            self.waiters.pop_first();
        }
        let expiry_instant = self.waiters.first_entry()?.get().0.deadline;
        loop {
            let (waiter, last) = (self.waiters.last_entry()?, self.last_requests);
            let (requests, _) = *waiter.get();
            let gap = (requests.start - last.start).max(last.start - requests.start);
            let delay = (gap * SLOWDOWN_FACTOR).min(MAX_REQUEST_INTERVAL * last.count as u32);
            let due_instant = self.last_instant + delay;
            if now < due_instant {
                return Some(due_instant.min(expiry_instant));
            }
            let lost_time = (now - due_instant).saturating_sub(MAX_TIMER_LATENESS);
            (self.last_requests, self.last_instant) = (requests, due_instant + lost_time);
            waiter.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Holds `count` requests of each millisecond of a 4 s outage, with a timeout of `timeout_s`. Returns
    /// the time from the outage's end until none is left.
    fn measure_drain_ms(count: usize, timeout_s: u64) -> u128 {
        let (mut queue, end) = (Queue::default(), Instant::from_origin(Duration::from_secs(4)));
        for start_ms in 0..4000 {
            let start = Instant::from_origin(Duration::from_millis(start_ms));
            let deadline = start + Duration::from_secs(timeout_s);
            queue.add_waiter(HeldRequests { start, deadline, count }, oneshot::channel().0);
        }
        let mut now = end;
        while let Some(next_instant) = queue.release_due(now) {
            now = next_instant + Duration::from_millis(1);
        }
        (now - end).as_millis()
    }

    #[test]
    fn dense_backlog_drains_at_half_of_its_rate_despite_late_timers() {
        assert!(measure_drain_ms(100, 60).abs_diff(8000) < 10);
    }

    #[test]
    fn sparse_backlog_drains_faster_and_expired_requests_delay_nothing() {
        assert!(measure_drain_ms(1, 60).abs_diff(1200) < 10);
        assert!(measure_drain_ms(100, 3).abs_diff(2000) < 10);
    }
}
