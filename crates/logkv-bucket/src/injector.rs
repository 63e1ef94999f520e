//! Decides when each request takes effect, when it is answered, and whether it fails.

use std::time::Duration;

use http::StatusCode;
use logkv_runtime::sleep_precisely;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use s3s::{S3Error, S3ErrorCode, S3Result};
use tokio::time::Instant;

use crate::throttle::Throttle;
use crate::{Fault, FaultAction, Method, Profile};

/// The status of a response that the server replaces with a closed connection.
pub(crate) const DROPPED_RESPONSE_STATUS: u16 = 599;
/// Longer than a client waits for a response.
const DEFAULT_UNREACHABLE_DELAY_MS: u64 = 60_000;

/// What the client of a request observes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Answered,
    ResponseDropped,
    RequestDropped,
    Throttled,
    Failed,
    Conflicted,
}

/// The timing and the outcome of one request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Schedule {
    /// Invariant: `effect_time <= response_time`.
    pub effect_time: Instant,
    pub response_time: Instant,
    pub outcome: Outcome,
    pub ignores_conditions: bool,
    /// Whether the delay of Tokio's timer would be a large share of the latency.
    is_precise: bool,
}

impl Schedule {
    pub(crate) fn has_effect(&self) -> bool {
        matches!(self.outcome, Outcome::Answered | Outcome::ResponseDropped)
    }

    /// Runs `effect` at its time, unless the request fails, and returns at the response time.
    pub(crate) async fn run_effect<T>(
        self,
        effect: impl Future<Output = S3Result<T>>,
    ) -> S3Result<T> {
        self.wait_until(self.effect_time).await;
        let result = match self.outcome {
            Outcome::Answered => effect.await,
            Outcome::ResponseDropped => {
                drop(effect.await);
                Err(create_error("ResponseDropped", DROPPED_RESPONSE_STATUS))
            }
            Outcome::RequestDropped => Err(create_error("RequestDropped", DROPPED_RESPONSE_STATUS)),
            Outcome::Throttled => Err(create_error("SlowDown", 503)),
            Outcome::Failed => Err(create_error("InternalError", 500)),
            Outcome::Conflicted => Err(create_error("ConditionalRequestConflict", 409)),
        };
        self.wait_until(self.response_time).await;
        result
    }

    async fn wait_until(&self, deadline: Instant) {
        match self.is_precise {
            true => sleep_precisely(deadline - Instant::now()).await,
            false => wait_until(deadline).await,
        }
    }
}

/// Avoids the timer's granularity of 1 ms when `deadline` has passed.
pub(crate) async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        tokio::time::sleep_until(deadline).await;
    }
}

fn create_error(code: &'static str, status: u16) -> S3Error {
    let code = S3ErrorCode::Custom(code.into());
    let mut error = S3Error::with_message(code, "injected by the bucket's profile or fault list");
    error.set_status_code(StatusCode::from_u16(status).expect("status must have three digits"));
    error
}

pub(crate) struct Injector {
    pub profile: Profile,
    state: Mutex<State>,
}

struct State {
    random: SmallRng,
    throttle: Throttle,
    faults: Vec<Fault>,
}

impl Injector {
    pub(crate) fn new(profile: Profile, seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        let state = State { random, throttle: Throttle::default(), faults: Vec::new() };
        Self { profile, state: Mutex::new(state) }
    }

    pub(crate) fn get_faults(&self) -> Vec<Fault> {
        self.state.lock().faults.clone()
    }

    pub(crate) fn set_faults(&self, faults: Vec<Fault>) {
        self.state.lock().faults = faults;
    }

    /// Schedules a request that arrives now. `keys` is not empty; its first is throttled.
    pub(crate) fn schedule_request(
        &self,
        method: Method,
        keys: &[&str],
        upload_size_bytes: u64,
    ) -> Schedule {
        let now = Instant::now();
        let State { random, throttle, faults } = &mut *self.state.lock();
        let latency = self.profile.sample_latency(method, random)
            + self.profile.get_transfer_time(upload_size_bytes);
        let mut outcome = match self.profile.get_throttle_prefix(keys[0]) {
            Some(prefix) if !throttle.admit_request(now, prefix, method.is_write()) => {
                Outcome::Throttled
            }
            _ if self.profile == Profile::Degraded => sample_degraded_outcome(random),
            _ => Outcome::Answered,
        };
        let (mut start_time, mut ignores_conditions) = (now, false);
        for fault in faults.iter().filter(|fault| fault.matches_request(method, keys)) {
            if !random.random_bool(fault.probability.unwrap_or(1.0)) {
                continue;
            }
            match fault.action {
                FaultAction::Delay => {
                    start_time += Duration::from_millis(fault.delay_ms.unwrap_or_default());
                }
                FaultAction::IgnoreConditions => ignores_conditions = true,
                // A bucket that the request does not reach can neither throttle it nor fail it.
                FaultAction::Unreachable => {
                    start_time += Duration::from_millis(
                        fault.delay_ms.unwrap_or(DEFAULT_UNREACHABLE_DELAY_MS),
                    );
                    outcome = Outcome::RequestDropped;
                }
                _ if outcome != Outcome::Answered => {}
                FaultAction::Fail => outcome = Outcome::Failed,
                FaultAction::DropResponse => outcome = Outcome::ResponseDropped,
                FaultAction::Conflict => outcome = Outcome::Conflicted,
            }
        }
        let effect_time = start_time + latency.mul_f64(random.random());
        let (response_time, is_precise) = (start_time + latency, self.profile == Profile::Zonal);
        Schedule { effect_time, response_time, outcome, ignores_conditions, is_precise }
    }
}

fn sample_degraded_outcome(random: &mut impl Rng) -> Outcome {
    match random.random_range(0..1000) {
        0 => Outcome::ResponseDropped,
        1..=10 => Outcome::Failed,
        _ => Outcome::Answered,
    }
}
