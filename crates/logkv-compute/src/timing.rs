//! The stages of one request, for the header `Server-Timing` and the log of slow requests.

use std::cell::RefCell;
use std::fmt::{self, Display, Formatter};
use std::pin::Pin;
use std::time::Duration;

use arrayvec::ArrayString;
use logkv_protocol::Tenant;
use logkv_protocol::limits::MAX_TENANT_BYTES;
use logkv_runtime::{Instant, RateLimiter};
use parking_lot::Mutex;

use crate::Node;
use crate::node::NodeState;

const MAX_LOG_LINES_PER_S: u64 = 10;
/// The lengths of the hexadecimal fields of a W3C `traceparent`.
const TRACEPARENT_FIELD_LENGTHS: [usize; 4] = [2, 32, 16, 2];

/// docs/slow-requests.md describes each.
#[derive(Clone, Copy, Default)]
pub(crate) enum Stage {
    #[default]
    Receive,
    Forward,
    Snapshot,
    Replica,
    Queue,
    Read,
    Commit,
    Encode,
}

const STAGE_NAMES: [&str; 8] =
    ["receive", "forward", "snapshot", "replica", "queue", "read", "commit", "encode"];

tokio::task_local! {
    static TIMING: RefCell<RequestTiming>;
}

/// Its text is a value of the header `Server-Timing`, without the stages that round to 0.
#[derive(Default)]
pub struct RequestTiming {
    /// Empty unless the request names a tenant.
    tenant: ArrayString<MAX_TENANT_BYTES>,
    stage: Stage,
    stage_start: Instant,
    durations_ns: [u64; STAGE_NAMES.len()],
}

impl RequestTiming {
    fn enter_stage(&mut self, stage: Stage, now: Instant) {
        self.durations_ns[self.stage as usize] += (now - self.stage_start).as_nanos() as u64;
        (self.stage, self.stage_start) = (stage, now);
    }

    fn get_total_ns(&self) -> u64 {
        self.durations_ns.iter().sum()
    }
}

impl Display for RequestTiming {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        const RESOLUTION_NS: u64 = 10_000;
        let mut write_stage = |name, duration_ns: u64, separator| {
            let count = duration_ns / RESOLUTION_NS;
            write!(formatter, "{name};dur={}.{:02}{separator}", count / 100, count % 100)
        };
        for (name, duration_ns) in STAGE_NAMES.into_iter().zip(self.durations_ns) {
            if duration_ns >= RESOLUTION_NS {
                write_stage(name, duration_ns, ", ")?;
            }
        }
        write_stage("total", self.get_total_ns().next_multiple_of(RESOLUTION_NS), "")
    }
}

pub(crate) struct SlowRequestLog {
    threshold: Duration,
    limiter: Mutex<RateLimiter>,
}

impl SlowRequestLog {
    pub fn new(threshold: Duration) -> Self {
        Self { threshold, limiter: Mutex::default() }
    }

    fn record_request(&self, operation: &str, traceparent: Option<&str>, timing: &RequestTiming) {
        if Duration::from_nanos(timing.get_total_ns()) < self.threshold {
            return;
        }
        metrics::counter!("logkv_slow_requests_total").increment(1);
        if self.limiter.lock().admit_request(1, MAX_LOG_LINES_PER_S, timing.stage_start).is_ok() {
            let (tenant, stages) = (timing.tenant.as_str(), timing.to_string());
            let traceparent = traceparent.filter(|text| is_traceparent(text));
            tracing::info!(tenant, operation, stages, traceparent, "slow request");
        }
    }
}

/// Any other text of a client stays out of the log.
fn is_traceparent(text: &str) -> bool {
    text.split('-').map(str::len).eq(TRACEPARENT_FIELD_LENGTHS)
        && text.bytes().all(|byte| byte == b'-' || byte.is_ascii_hexdigit())
}

/// Names the tenant of the calling task's request, if that is timed.
#[inline]
pub(crate) fn record_tenant(tenant: Tenant<'_>) {
    let get_name = || ArrayString::from(tenant.get_public_name()).unwrap_or_default();
    TIMING.try_with(|timing| timing.borrow_mut().tenant = get_name()).ok();
}

impl NodeState {
    /// Ends the current stage of the calling task's request, if that is timed.
    pub fn enter_stage(&self, stage: Stage) {
        TIMING
            .try_with(|timing| {
                timing.borrow_mut().enter_stage(stage, self.environment.get_instant())
            })
            .ok();
    }

    /// See [`Node::time_request`].
    pub async fn time_request<F: Future>(
        &self,
        operation: &str,
        traceparent: Option<&str>,
        request: Pin<&mut F>,
    ) -> (F::Output, RequestTiming) {
        let run = async {
            let output = request.await;
            self.enter_stage(Stage::Encode);
            (output, TIMING.with(RefCell::take))
        };
        let timing =
            RequestTiming { stage_start: self.environment.get_instant(), ..<_>::default() };
        let (output, timing) = TIMING.scope(timing.into(), run).await;
        self.slow_requests.record_request(operation, traceparent, &timing);
        (output, timing)
    }
}

impl Node {
    /// Runs `request`, and logs it if it is slow.
    pub fn time_request<F: Future>(
        &self,
        operation: &str,
        traceparent: Option<&str>,
        request: Pin<&mut F>,
    ) -> impl Future<Output = (F::Output, RequestTiming)> {
        self.get_state().time_request(operation, traceparent, request)
    }
}
