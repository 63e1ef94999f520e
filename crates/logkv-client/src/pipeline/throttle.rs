//! Refuses in the client most of the requests that a node would answer with `throttled`. It does no I/O.
//!
//! A node spends almost half as much on refusing a get as on serving it, so at twice its capacity it
//! would serve little. Once it has refused a tenant's reads or writes, each further one takes a credit,
//! and each answer other than `throttled` returns 9/8 of a credit. The credits therefore settle where
//! the node refuses one request in nine, whatever is offered.

use std::time::Duration;

use logkv_protocol::TenantHash;
use logkv_runtime::{Environment, HashMap, Instant};

use crate::ticks::TICK_INTERVAL;

const CREDITS_PER_REQUEST: u32 = 8;
const CREDITS_PER_ANSWER: u32 = 9;
/// A class is no longer limited after this time without a refusal by the node.
const LIMIT_DURATION: Duration = Duration::from_secs(1);

/// Requests that a node refuses for the same reasons. Backpressure refuses only writes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct RequestClass {
    pub tenant_hash: TenantHash,
    pub is_write: bool,
}

struct Allowance {
    credit_count: u32,
    /// The ticks since the node last refused a request.
    idle_tick_count: u32,
}

pub(super) struct Throttle {
    allowances: HashMap<RequestClass, Allowance>,
    tick_instant: Instant,
}

impl Throttle {
    pub fn new(environment: &Environment) -> Self {
        let allowances = HashMap::with_hasher(environment.create_hasher());
        Self { allowances, tick_instant: environment.get_instant() }
    }

    pub fn is_active(&self) -> bool {
        !self.allowances.is_empty()
    }

    /// Returns whether a request of `class` may be sent.
    pub fn take_credit(&mut self, class: RequestClass) -> bool {
        let Some(Allowance { credit_count, .. }) = self.allowances.get_mut(&class) else {
            return true;
        };
        credit_count.checked_sub(CREDITS_PER_REQUEST).map(|rest| *credit_count = rest).is_some()
    }

    pub fn record_answer(&mut self, class: RequestClass) {
        if let Some(allowance) = self.allowances.get_mut(&class) {
            allowance.credit_count = allowance.credit_count.saturating_add(CREDITS_PER_ANSWER);
        }
    }

    pub fn record_refusal(&mut self, class: RequestClass, now: Instant) {
        if !self.is_active() {
            self.tick_instant = now;
        }
        let allowance = Allowance { credit_count: CREDITS_PER_REQUEST, idle_tick_count: 0 };
        self.allowances.entry(class).or_insert(allowance).idle_tick_count = 0;
    }

    /// Allows each class one more request per tick, so that it learns when the node has capacity.
    pub fn advance_time(&mut self, now: Instant) {
        let tick_count = (now - self.tick_instant).div_duration_f64(TICK_INTERVAL) as u32;
        if tick_count == 0 {
            return;
        }
        self.tick_instant = now;
        self.allowances.retain(|_, allowance| {
            allowance.credit_count = allowance.credit_count.max(CREDITS_PER_REQUEST);
            allowance.idle_tick_count = allowance.idle_tick_count.saturating_add(tick_count);
            TICK_INTERVAL * allowance.idle_tick_count < LIMIT_DURATION
        });
    }
}

#[cfg(test)]
mod tests {
    use logkv_runtime::testing::TestNetwork;

    use super::*;

    const WRITES: RequestClass = RequestClass { tenant_hash: TenantHash(1), is_write: true };

    #[tokio::test(start_paused = true)]
    async fn node_refuses_a_ninth_of_the_sent_requests_and_the_limit_ends() {
        let environment = TestNetwork::new(1).create_host("client").get_environment();
        let (mut throttle, mut now) = (Throttle::new(&environment), environment.get_instant());
        let mut run_round_trips = |round_trip_count, capacity| {
            let mut sent_count = 0;
            for _ in 0..round_trip_count {
                now = now + Duration::from_millis(20);
                throttle.advance_time(now);
                assert!(throttle.take_credit(RequestClass { is_write: false, ..WRITES }));
                sent_count = (0..1000).filter(|_| throttle.take_credit(WRITES)).count();
                (capacity..sent_count).for_each(|_| throttle.record_refusal(WRITES, now));
                (0..capacity.min(sent_count)).for_each(|_| throttle.record_answer(WRITES));
            }
            sent_count
        };
        assert_eq!(run_round_trips(1, 80), 1000);
        assert_eq!(run_round_trips(100, 80), 90);
        assert!(run_round_trips(100, 0) <= 1);
        assert_eq!(run_round_trips(51, 1000), 1000);
    }
}
