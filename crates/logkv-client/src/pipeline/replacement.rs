//! Replaces the pipelines to a load balancer if the node behind one of them has failed.
//!
//! A proxy selects a node for each pipeline, so a new one may work. The old ones are dropped only once a
//! new one has answered and they still do not work. So an endpoint that is one node keeps its pipelines.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use logkv_protocol::Result;
use logkv_runtime::Instant;

use super::stream::{OPEN_INTERVAL, PipelineStream};
use super::streams::StreamHealth;
use crate::routing::{Node, Router};
use crate::ticks::{RECONNECT_TICK_COUNT, TICK_INTERVAL};

/// Most takeovers end within this time.
pub(super) const MAX_ISOLATION_DURATION: Duration = Duration::from_secs(1);
/// The ticks for which a pipeline may be silent.
const REPLACEMENT_TICK_COUNT: u32 = 10;
/// A batch delays the probes behind it, so a pipeline may be silent for a further tick for each of these.
const MIN_UPLOAD_BYTES_PER_TICK: usize = 10_000;
/// A request with the default timeout can still be sent again after this silence.
const MAX_REPLACEMENT_TICK_COUNT: u32 = RECONNECT_TICK_COUNT / 2;
/// A node that has just recovered answers on its old pipelines within this time.
const CONFIRMATION_TICK_COUNT: u32 = 3;
const MAX_DOUBLINGS: u32 = 10;

#[derive(Default)]
pub(super) struct ReplacementPolicy {
    /// The largest batch since no request was in flight.
    max_batch_bytes: usize,
    /// The pipelines that were dropped for silence since a request was answered. Each doubles the limits,
    /// so that a large request on a slow link is not sent again forever.
    doubling_count: u32,
    next_open_instant: Instant,
    candidate: Option<BoxFuture<'static, Result<PipelineStream>>>,
}

impl ReplacementPolicy {
    pub fn record_batch(&mut self, size_bytes: usize) {
        self.max_batch_bytes = self.max_batch_bytes.max(size_bytes);
    }

    /// Returns whether a batch may have delayed the probes behind it.
    pub fn has_large_batch(&self) -> bool {
        self.max_batch_bytes >= MIN_UPLOAD_BYTES_PER_TICK
    }

    pub fn record_response(&mut self, has_requests_in_flight: bool) {
        self.doubling_count = 0;
        if !has_requests_in_flight {
            self.max_batch_bytes = 0;
        }
    }

    /// Records the end of the pipelines, which had `health`.
    pub fn record_end(&mut self, health: StreamHealth, has_requests_in_flight: bool) {
        self.candidate = None;
        self.doubling_count = match has_requests_in_flight && self.is_silent(health) {
            true => MAX_DOUBLINGS.min(self.doubling_count + 1),
            false => 0,
        };
    }

    /// Returns whether the pipelines must end even without a replacement.
    pub fn is_reconnect_due(&self, health: StreamHealth) -> bool {
        health.silent_tick_count >= RECONNECT_TICK_COUNT << self.doubling_count
    }

    /// Runs once in each tick, and returns the pipeline that replaces those with `health`.
    pub fn poll_replacement(
        &mut self,
        router: &Router,
        node: &Arc<Node>,
        health: StreamHealth,
    ) -> Option<PipelineStream> {
        let (is_silent, now) = (self.is_silent(health), router.environment.get_instant());
        let is_isolated =
            health.isolation_instant.is_some_and(|start| now - start >= MAX_ISOLATION_DURATION);
        if node.is_listed() || !(is_silent || is_isolated) {
            self.candidate = None;
            return None;
        }
        if self.candidate.is_none() && now >= self.next_open_instant {
            self.next_open_instant = now + OPEN_INTERVAL;
            let (connector, node) = (router.connector.clone(), node.clone());
            // A task, because this future is polled only once in each tick.
            let task = router.environment.spawn_task(async move {
                let stream = PipelineStream::open(connector.clone(), node).await;
                connector.environment.sleep(TICK_INTERVAL * CONFIRMATION_TICK_COUNT).await;
                stream
            });
            self.candidate = Some(task.boxed());
        }
        let result = self.candidate.as_mut()?.now_or_never()?;
        self.candidate = None;
        result.ok().filter(|stream| is_silent || !stream.lacks_sequencer)
    }

    fn is_silent(&self, health: StreamHealth) -> bool {
        let upload_tick_count = (self.max_batch_bytes / MIN_UPLOAD_BYTES_PER_TICK) as u32;
        let limit = MAX_REPLACEMENT_TICK_COUNT.min(REPLACEMENT_TICK_COUNT + upload_tick_count);
        health.silent_tick_count >= limit << self.doubling_count
    }
}
