//! The limit on the feed's bytes in flight.
//!
//! TCP divides a link by connection, and no connection's window shrinks below a few packets. Hundreds
//! of connections that send at once therefore overflow the link's queue, and starve uploads, lease
//! probes and heartbeats. So a connection sends only a small allowance on its own.
//! It then reserves a *burst* from a shared budget, and releases that when the node confirms the bytes
//! (journal/sequencer-link.md).
//!
//! A burst is held only while it is queued without a wait, and then for [`CONFIRMATION_TIMEOUT`]. A node that
//! confirms later gets one allowance for each confirmation, outside the budget, until it is on time again.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use logkv_log::wire::{FeedMessage, Sender};
use logkv_runtime::Environment;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

use super::congestion::Congestion;

/// The shared budget. The connections' allowances add up to as much again.
const BUDGET_BYTES: usize = 16 << 20;
/// The part of it that catch-ups may hold, so that the feeds never wait for them.
const CATCH_UP_BUDGET_BYTES: usize = 12 << 20;
/// A burst may take this share of the free budget, or this many bytes if that is more. Each costs a round
/// trip, so small ones would slow a catch-up that competes with no other.
const FREE_BYTES_PER_BURST_BYTE: usize = 4;
const CONTENDED_BURST_BYTES: usize = 256 << 10;
/// A slow or paused node holds a part of the budget for at most this long.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);

/// The ping of a check has the size of an update, since a link may send small packets ahead of its queue.
const CHECK_PADDING: &[u8] = &[0; 1024];
/// About this many connections send each check.
const CHECKED_CONNECTION_COUNT: usize = 16;
/// A node that has not answered this many checks gets no further one.
const MAX_PENDING_CHECKS: usize = 4;

/// What the connections of one sequencer share.
pub struct FeedBudget {
    bytes: Semaphore,
    catch_up_bytes: Semaphore,
}

impl Default for FeedBudget {
    fn default() -> Self {
        let [bytes, catch_up_bytes] = [BUDGET_BYTES, CATCH_UP_BUDGET_BYTES].map(Semaphore::new);
        Self { bytes, catch_up_bytes }
    }
}

/// One connection's use of the [`FeedBudget`].
pub struct Pacer<'a> {
    environment: &'a Environment,
    budget: &'a FeedBudget,
    sender: &'a Sender<FeedMessage>,
    /// The number of [`FeedMessage::Ping`]s that the node has answered.
    answered_count: watch::Receiver<u64>,
    ping_count: u64,
    /// The bytes that may be sent before the next reservation.
    credit_bytes: usize,
    /// The bytes of the current update that are not sent yet.
    backlog_bytes: usize,
    connection_count: usize,
    /// The permits of the current burst.
    burst: Option<Vec<SemaphorePermit<'a>>>,
    /// Whether the last confirmation has timed out.
    is_late: bool,
    congestion: Congestion,
    /// The checks that have no answer, each after the number of its ping.
    checks: VecDeque<(u64, u64)>,
    pub is_catch_up: bool,
}

impl<'a> Pacer<'a> {
    pub fn new(
        environment: &'a Environment,
        budget: &'a FeedBudget,
        sender: &'a Sender<FeedMessage>,
        answered_count: watch::Receiver<u64>,
    ) -> Self {
        Self {
            environment,
            budget,
            sender,
            answered_count,
            ping_count: 0,
            credit_bytes: 0,
            backlog_bytes: 0,
            connection_count: 0,
            burst: None,
            is_late: false,
            congestion: Congestion::default(),
            checks: VecDeque::new(),
            is_catch_up: false,
        }
    }

    /// Starts an update with `size_bytes` of slices, while there are `connection_count` in all.
    pub fn start_update(&mut self, size_bytes: usize, connection_count: usize) {
        (self.backlog_bytes, self.connection_count) = (size_bytes, connection_count);
    }

    /// Returns whether the bytes of a slice may be sent, and not only its reference. It then measures their delay.
    pub fn admit_payload(&mut self) -> bool {
        let (answered_count, now) = (*self.answered_count.borrow(), self.environment.get_instant());
        if self.congestion.is_congested(answered_count, now) {
            return false;
        }
        if self.congestion.start_ping(self.ping_count + 1, answered_count, now) {
            self.send_ping();
        }
        true
    }

    fn send_ping(&mut self) {
        self.sender.send(&FeedMessage::Ping);
        self.ping_count += 1;
    }

    /// Sends a check of the uploads' credit, unless enough of the `connection_count` connections probably do.
    pub fn send_check(&mut self, check: u64, connection_count: usize) {
        let is_chosen = connection_count <= CHECKED_CONNECTION_COUNT
            || (self.environment.get_random_u128() as usize) % connection_count
                < CHECKED_CONNECTION_COUNT;
        if is_chosen && self.checks.len() < MAX_PENDING_CHECKS {
            self.sender.send_with_payload(&FeedMessage::Ping, Bytes::from_static(CHECK_PADDING));
            self.ping_count += 1;
            self.checks.push_back((self.ping_count, check));
        }
    }

    /// Returns the next check that the node answers, or at once `None` if none is pending.
    pub async fn receive_check_answer(&mut self) -> Option<u64> {
        let (number, _) = *self.checks.front()?;
        self.answered_count.wait_for(|count| *count >= number).await.ok()?;
        self.checks.pop_front().map(|(_, check)| check)
    }

    /// Waits until the next slice of the update, which has `size_bytes`, may be sent.
    pub async fn reserve_bytes(&mut self, size_bytes: usize) {
        if size_bytes > self.credit_bytes {
            self.finish_burst().await;
            self.start_burst(size_bytes).await;
        }
        self.credit_bytes = self.credit_bytes.saturating_sub(size_bytes);
        self.backlog_bytes = self.backlog_bytes.saturating_sub(size_bytes);
    }

    async fn start_burst(&mut self, min_size_bytes: usize) {
        if self.is_late {
            drop(self.answered_count.wait_for(|count| *count >= self.ping_count).await);
            self.credit_bytes = self.get_allowance().max(min_size_bytes);
            self.burst = Some(Vec::new());
            return;
        }
        let share_bytes = self.budget.bytes.available_permits() / FREE_BYTES_PER_BURST_BYTE;
        // Whole multiples leave no remainder of the budget that the next burst cannot use.
        let max_burst_bytes = (share_bytes / CONTENDED_BURST_BYTES).max(1) * CONTENDED_BURST_BYTES;
        self.credit_bytes = self.backlog_bytes.min(max_burst_bytes).max(min_size_bytes);
        let permit_count = self.credit_bytes.min(CATCH_UP_BUDGET_BYTES) as u32;
        let mut permits = Vec::new();
        if self.is_catch_up {
            permits.extend(self.budget.catch_up_bytes.acquire_many(permit_count).await);
        }
        permits.extend(self.budget.bytes.acquire_many(permit_count).await);
        self.burst = Some(permits);
    }

    fn get_allowance(&self) -> usize {
        BUDGET_BYTES / self.connection_count
    }

    /// Waits until the node has received the current burst, if there is one, and releases it.
    pub async fn finish_burst(&mut self) {
        let Some(_burst) = self.burst.take() else { return };
        self.send_ping();
        let answer = self.answered_count.wait_for(|count| *count >= self.ping_count);
        self.is_late = self.environment.timeout(CONFIRMATION_TIMEOUT, answer).await.is_err();
        self.credit_bytes = if self.is_late { 0 } else { self.get_allowance() };
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use logkv_runtime::testing::TestNetwork;

    use super::*;

    const SLICE_SIZE_BYTES: usize = 4096;
    const BACKLOG_BYTES: usize = 1 << 20;

    /// Returns the bytes that subscriptions with a backlog send within `duration`. Their nodes answer
    /// one ping in each `round_trip`.
    async fn measure_sent_bytes(
        subscription_count: usize,
        round_trip: Duration,
        duration: Duration,
    ) -> usize {
        let environment = TestNetwork::new(1).create_host("a").get_environment();
        let (budget, sender) = (FeedBudget::default(), Sender::create_unconnected());
        let sent_bytes = Cell::new(0);
        let send_backlog = async |_| {
            let (answered_count, answers) = watch::channel(0);
            let mut pacer = Pacer::new(&environment, &budget, &sender, answers);
            pacer.start_update(BACKLOG_BYTES, subscription_count);
            for _ in 0..BACKLOG_BYTES / SLICE_SIZE_BYTES {
                if pacer.credit_bytes == 0 && pacer.burst.is_some() {
                    environment.sleep(round_trip).await;
                    answered_count.send_modify(|count| *count += 1);
                }
                pacer.reserve_bytes(SLICE_SIZE_BYTES).await;
                sent_bytes.set(sent_bytes.get() + SLICE_SIZE_BYTES);
            }
            // The last ping gets no answer.
            pacer.finish_burst().await;
        };
        drop(
            environment
                .timeout(duration, join_all((0..subscription_count).map(send_backlog)))
                .await,
        );
        sent_bytes.get()
    }

    #[tokio::test(start_paused = true)]
    async fn subscriptions_send_one_budget_per_round_trip() {
        let (round_trip, duration) = (Duration::from_millis(10), Duration::from_millis(5));
        assert_eq!(measure_sent_bytes(500, round_trip, duration).await, BUDGET_BYTES);
        assert_eq!(measure_sent_bytes(12, round_trip, duration).await, 12 * BACKLOG_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn unanswered_pings_release_the_budget() {
        let sent_bytes = measure_sent_bytes(100, Duration::ZERO, Duration::from_secs(10)).await;
        assert_eq!(sent_bytes, 100 * BACKLOG_BYTES);
    }
}
