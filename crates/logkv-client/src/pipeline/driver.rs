//! The task that owns one node's pipeline and decides whether the node is available.
//!
//! While a request is outstanding, each tick after a response sends an empty batch, which a live
//! node answers at once however slow its requests are. After [`FAILOVER_TICK_COUNT`] ticks without
//! a response the node is unavailable, and its requests move to another node if there is one. The
//! connection stays open, so a node that resumes is available again at its first response. `replacement`
//! handles an endpoint with several nodes behind it.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::{iter, mem};

use futures::StreamExt;
use futures::future::{BoxFuture, Fuse, FusedFuture, FutureExt};
use futures::stream::FuturesUnordered;
use logkv_protocol::fields::GRPC_HEADER_BYTES;
use logkv_protocol::limits::BATCH_SIZE_BYTES;
use logkv_protocol::pipeline::append_request;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{Error, ErrorCode, Result, Timestamp, v1};
use logkv_runtime::{Backoff, Instant};

use super::PendingRequest;
use super::in_flight::InFlightRequests;
use super::pacing::BatchPacer;
use super::replacement::{MAX_ISOLATION_DURATION, ReplacementPolicy};
use super::stream::{PipelineStream, decode_batch, start_unary_call};
use super::streams::{BatchReceivers, BatchSenders, StreamEvent, TrafficMeter, split_stream};
use super::throttle::Throttle;
use crate::retry;
use crate::routing::{Node, Router, UnansweredBatches, is_latest_read};
use crate::ticks::{RECONNECT_TICK_COUNT, TICK_INTERVAL};
use crate::transport::Channel;

/// The silence after which a request moves to another node. It doubles with each move, so that a
/// large request on a slow link, which delays the probes behind it, is not moved forever. Without a
/// large batch, it doubles after the first move, and then once for each round through the nodes.
const FAILOVER_TICK_COUNT: u32 = 5;
const MAX_FAILOVER_DOUBLINGS: usize = 10;
/// A request of this age makes the client ask another node for the topology, once per interval.
const SLOW_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const RECONNECT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(5));
/// The responses after which the task yields, so that its sends are not delayed behind them.
const YIELD_RESPONSE_COUNT: usize = 1024;

pub(super) struct Driver {
    router: Arc<Router>,
    node: Arc<Node>,
    /// Requests that have not been sent to this node.
    unsent: VecDeque<PendingRequest>,
    /// Since when the connection has not taken all of `unsent`.
    blocked_instant: Option<Instant>,
    in_flight: InFlightRequests,
    unanswered_batches: UnansweredBatches,
    pacer: BatchPacer,
    throttle: Throttle,
    replacement: ReplacementPolicy,
    unary_calls: FuturesUnordered<BoxFuture<'static, v1::Response>>,
    /// The ticks since the last response, counted only while one is expected.
    silent_tick_count: u32,
    is_probe_due: bool,
    /// The version in the node's last response.
    topology_version: Option<u64>,
    /// Why the last connection failed, until the node answers again.
    connection_error: Option<Error>,
    backoff: Backoff,
    /// When a slow request may next cause a topology refresh.
    next_refresh_instant: Instant,
    /// When the node's lack of a sequencer may next cause probes of the other endpoints.
    next_isolation_check_instant: Instant,
    /// Whether the node was slow at the last sweep.
    was_slow: bool,
}

impl Driver {
    pub fn spawn(router: &Arc<Router>, node: &Arc<Node>) {
        router.environment.spawn(Self::new(router, node).run_connections());
    }

    fn new(router: &Arc<Router>, node: &Arc<Node>) -> Self {
        Self {
            router: router.clone(),
            node: node.clone(),
            unsent: VecDeque::new(),
            blocked_instant: None,
            in_flight: InFlightRequests::default(),
            unanswered_batches: UnansweredBatches::default(),
            pacer: BatchPacer::default(),
            throttle: Throttle::new(&router.environment),
            replacement: ReplacementPolicy::default(),
            unary_calls: FuturesUnordered::new(),
            silent_tick_count: 0,
            is_probe_due: false,
            topology_version: None,
            connection_error: None,
            backoff: RECONNECT_BACKOFF,
            next_refresh_instant: Instant::default(),
            next_isolation_check_instant: Instant::default(),
            was_slow: false,
        }
    }

    async fn run_connections(mut self) {
        while let Err(error) = self.run_connection().await {
            tracing::debug!(endpoint = %self.node.endpoint, %error, "the pipeline failed");
            let is_token_refused = error.get_code() == ErrorCode::Unauthenticated;
            if is_token_refused || (!retry::is_transient(&error) && self.node.is_seed) {
                self.refuse_requests(&error);
                if self.node.queue.try_release_driver() {
                    return;
                }
                continue;
            }
            if error.is_position_refused() && self.node.is_seed {
                // If the cluster has restarted, the seed is accepted once these have failed too.
                let table = self.router.table.load();
                table.nodes.iter().for_each(|node| self.router.request_probe(node));
            } else if error.is_position_refused() {
                let endpoint = self.node.endpoint.clone();
                *self.router.connector.position.refusing_endpoint.lock() = Some(endpoint);
            }
            self.connection_error = Some(error);
            self.mark_unavailable();
            self.wait_before_reconnect().await;
            if self.try_stop() {
                return;
            }
        }
    }

    /// Returns `Ok` when the driver has been released.
    async fn run_connection(&mut self) -> Result<()> {
        self.silent_tick_count = 0;
        let now = self.router.environment.get_instant();
        self.unanswered_batches.record_connection(&self.node.read_delay, now);
        let mut open = pin!(PipelineStream::open(self.router.connector.clone(), self.node.clone()));
        let mut stream = loop {
            match self.router.environment.timeout(self.router.get_tick_interval(), &mut open).await
            {
                Ok(stream) => break stream?,
                Err(_) => self.count_silent_tick(),
            }
            if self.silent_tick_count >= RECONNECT_TICK_COUNT {
                return Err(self.node.create_silence_error());
            }
            self.sweep_requests();
        };
        loop {
            (self.silent_tick_count, self.is_probe_due, self.topology_version) = (1, true, None);
            let (mut senders, mut receivers) = split_stream(stream);
            let result = self.serve_streams(&mut senders, &mut receivers).await;
            self.replacement.record_end(senders.get_worst_health(), !self.in_flight.is_empty());
            self.unary_calls.clear();
            self.blocked_instant = None;
            self.unsent.extend(self.in_flight.abandon_requests(|_| true));
            let Some(replacement) = result? else { return Ok(()) };
            stream = replacement;
            let now = self.router.environment.get_instant();
            self.unanswered_batches.record_connection(&self.node.read_delay, now);
        }
    }

    /// Returns the pipeline that replaces these, or `None` when the driver has been released.
    async fn serve_streams(
        &mut self,
        senders: &mut BatchSenders,
        receivers: &mut BatchReceivers,
    ) -> Result<Option<PipelineStream>> {
        let (mut tick, mut send_timer) = (Fuse::terminated(), Fuse::terminated());
        let mut response_count = 0;
        let mut traffic = TrafficMeter::new(self.router.environment.get_instant());
        loop {
            self.drain_queue();
            let send_instant = self.find_send_instant();
            match send_instant {
                Some(instant) if send_timer.is_terminated() => {
                    send_timer = self.router.environment.sleep_until(instant).fuse();
                }
                Some(_) => {}
                None => {
                    send_timer = Fuse::terminated();
                    self.send_requests(senders, &mut traffic);
                }
            }
            self.blocked_instant.take_if(|_| self.unsent.is_empty());
            if self.try_stop() {
                return Ok(None);
            }
            if tick.is_terminated() && self.expects_response() {
                tick = self.router.environment.sleep(self.router.get_tick_interval()).fuse();
            }
            if response_count >= YIELD_RESPONSE_COUNT {
                response_count = 0;
                tokio::task::yield_now().await;
            }
            let is_blocked = self.is_probe_due || !self.unsent.is_empty() && send_instant.is_none();
            tokio::select! {
                biased;
                () = &mut tick => {
                    let now = self.router.environment.get_instant();
                    if !self.unsent.is_empty() {
                        self.blocked_instant.get_or_insert(now);
                    }
                    if senders.set_stream_count(traffic.finish_tick(now)) {
                        let open = PipelineStream::open(self.router.connector.clone(), self.node.clone());
                        receivers.opening.get_or_insert(open.boxed());
                    }
                    if let Some(replacement) = self.handle_tick(senders)? {
                        return Ok(Some(replacement));
                    }
                }
                event = receivers.receive_event() => match event {
                    StreamEvent::Received(index, result) => {
                        let (batch, size_bytes) = decode_batch(&self.node, result)?;
                        traffic.size_bytes += size_bytes;
                        let now = self.router.environment.get_instant();
                        senders.record_response(index, batch.lacks_sequencer, now);
                        response_count += batch.responses.len();
                        traffic.record_response(self.find_start(&batch), now);
                        self.handle_batch(batch);
                    }
                    StreamEvent::Opened(Some(stream)) => senders.add_stream(receivers, *stream),
                    StreamEvent::Opened(None) => {}
                },
                Some(response) = self.unary_calls.next() => self.handle_response(response),
                () = senders.wait_for_capacity(), if is_blocked => {}
                () = &mut send_timer, if send_instant.is_some() => {}
                () = self.node.queue.wait_for_change() => {}
            }
        }
    }

    /// Waits for the backoff, but for at most a tick while requests have no other node to go to.
    async fn wait_before_reconnect(&mut self) {
        let environment = self.router.environment.clone();
        let end = environment.get_instant() + self.backoff.take_delay(&environment);
        self.sweep_requests();
        loop {
            environment.sleep_until(end.min(environment.get_instant() + TICK_INTERVAL)).await;
            self.sweep_requests();
            let is_needed = !self.unsent.is_empty() || self.router.is_unused(&self.node);
            if is_needed || environment.get_instant() >= end {
                return;
            }
        }
    }

    fn drain_queue(&mut self) {
        let is_probe_requested = self.node.queue.drain_into(&mut self.unsent);
        if is_probe_requested && self.silent_tick_count == 0 {
            (self.silent_tick_count, self.is_probe_due) = (1, true);
        }
    }

    fn has_requests(&self) -> bool {
        !self.unsent.is_empty() || !self.in_flight.is_empty()
    }

    fn expects_response(&self) -> bool {
        self.has_requests() || self.silent_tick_count > 0
    }

    fn try_stop(&self) -> bool {
        !self.has_requests()
            && self.router.is_unused(&self.node)
            && self.node.queue.try_release_driver()
    }

    /// Returns when the unsent requests must be sent, if they wait for others to share their batch.
    fn find_send_instant(&self) -> Option<Instant> {
        if self.is_probe_due || self.unanswered_batches.is_empty() {
            return None;
        }
        self.pacer.find_send_instant(self.unsent.len(), self.router.environment.get_instant())
    }

    fn send_requests(&mut self, senders: &mut BatchSenders, traffic: &mut TrafficMeter) {
        while (self.is_probe_due || !self.unsent.is_empty())
            && let Some((permit, channel)) = senders.try_reserve_batch()
        {
            let mut batch = vec![0; GRPC_HEADER_BYTES];
            if !mem::take(&mut self.is_probe_due) {
                let fields = self.fill_batch(&mut batch, channel);
                if batch.len() == GRPC_HEADER_BYTES {
                    return;
                }
                self.router.connector.sequencer_clock.stamp_batch(&mut batch, fields);
            }
            traffic.size_bytes += batch.len();
            self.replacement.record_batch(batch.len());
            permit.send(batch);
        }
    }

    /// Moves unsent requests to `batch`, or with `use_unary` to calls of their own. Returns
    /// the other fields of the batch.
    fn fill_batch(&mut self, batch: &mut Vec<u8>, channel: &Channel) -> v1::RequestBatch {
        let now = self.router.environment.get_instant();
        let is_backlog = self.unsent.front().is_some_and(|request| request.is_backlog);
        let (mut timeout, mut has_latest_read) = (Duration::ZERO, false);
        let first_sequence = self.in_flight.get_next_sequence();
        if self.throttle.is_active() {
            self.throttle.advance_time(now);
        }
        if !self.router.config.use_unary {
            let requests = self.unsent.iter().take(BATCH_SIZE_BYTES / size_of::<PendingRequest>());
            let size_bytes: usize = requests.map(PendingRequest::get_encoded_size).sum();
            batch.reserve(size_bytes.min(2 * BATCH_SIZE_BYTES));
        }
        while batch.len() < BATCH_SIZE_BYTES
            && let Some(mut request) =
                self.unsent.pop_front_if(|request| request.is_backlog == is_backlog)
        {
            if !self.throttle.take_credit(request.get_class()) {
                let message = "not sent, because the node is refusing the tenant's requests";
                let error = Error::throttled(message, TICK_INTERVAL);
                self.router.retry_or_fail(request, error, &self.node);
                continue;
            }
            timeout = timeout.max(request.deadline - now);
            has_latest_read |= is_latest_read(&request.operation);
            request.assign_request_id(|| self.router.connector.clock.create_request_id());
            self.in_flight.insert_request(request, |id, operation| {
                if self.router.config.use_unary {
                    let (node, operation) = (self.node.clone(), operation.clone());
                    self.unary_calls.push(start_unary_call(channel, node, id, operation));
                } else {
                    append_request(batch, id, operation);
                }
            });
        }
        if has_latest_read && !self.router.config.use_unary {
            self.unanswered_batches.record_batch(&self.node.read_delay, first_sequence, now);
            self.pacer.record_batch(now);
        }
        let timeout_ms = u32::try_from(timeout.as_millis() + 1).unwrap_or(u32::MAX);
        v1::RequestBatch { timeout_ms, is_backlog, ..Default::default() }
    }

    /// Returns when the last request that `batch` answers was submitted.
    fn find_start(&self, batch: &v1::ResponseBatch) -> Option<Instant> {
        Some(self.router.get_start(self.in_flight.find_request(batch.responses.last()?.id)?))
    }

    fn handle_batch(&mut self, batch: v1::ResponseBatch) {
        self.silent_tick_count = 0;
        self.node.set_has_sequencer(!batch.lacks_sequencer);
        if batch.time_us > 0 {
            self.router.connector.clock.set_time(Timestamp(batch.time_us));
        }
        if let Some(sample) = batch.clock {
            self.router.connector.sequencer_clock.record_sample(sample);
        }
        if !self.node.is_available() {
            self.node.set_available(true);
            self.connection_error = None;
            self.backoff.reset();
            self.router.dispatch_backlog(self.unsent.drain(..));
        }
        let version = Some(batch.topology_version);
        let has_changed = mem::replace(&mut self.topology_version, version) != version;
        if has_changed && self.router.table.load().version != version {
            self.router.topology.request_refresh(Some(self.node.clone()));
        }
        batch.responses.iter().for_each(|response| self.in_flight.prefetch_request(response.id));
        let delay = self.unanswered_batches.record_responses(
            &self.node.read_delay,
            batch.responses.iter().map(|response| InFlightRequests::get_sequence(response.id)),
            self.router.environment.get_instant(),
        );
        if let Some((delay, min_delay)) = delay.zip(self.node.read_delay.get_min_delay()) {
            self.pacer.record_queueing_delay(delay.saturating_sub(min_delay));
        }
        batch.responses.into_iter().for_each(|response| self.handle_response(response));
    }

    fn handle_response(&mut self, response: v1::Response) {
        // A request that timed out or moved to another node is no longer in flight here.
        let Some(request) = self.in_flight.remove_request(response.id) else {
            self.router.late_response_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            return;
        };
        self.replacement.record_response(!self.in_flight.is_empty());
        match &response.outcome {
            // Only the node can tell a miss from a hit, which must not be refused with it.
            Some(Outcome::Error(error))
                if error.code() == v1::ErrorCode::Throttled && !error.uncached() =>
            {
                let now = self.router.environment.get_instant();
                self.throttle.record_refusal(request.get_class(), now);
            }
            _ => self.throttle.record_answer(request.get_class()),
        }
        response
            .outcome
            .iter()
            .for_each(|each| self.router.connector.position.record_outcome(each));
        let error = match response.outcome {
            Some(Outcome::Error(error)) => error.into(),
            Some(outcome) => return request.report_success(outcome, &self.router.budget),
            None => Error::new(ErrorCode::OutcomeUnknown, "the response has no outcome"),
        };
        self.router.retry_or_fail(request, error, &self.node);
    }

    /// Returns the pipeline that replaces those of `senders`, if one does.
    fn handle_tick(&mut self, senders: &mut BatchSenders) -> Result<Option<PipelineStream>> {
        if self.expects_response() {
            // A large response takes many ticks on a slow link.
            let is_receiving = senders.count_tick();
            self.is_probe_due |= self.silent_tick_count == 0;
            if is_receiving {
                self.silent_tick_count = 0;
            }
            self.count_silent_tick();
        }
        let health = senders.get_worst_health();
        if self.replacement.is_reconnect_due(health) {
            return Err(self.node.create_silence_error());
        }
        self.sweep_requests();
        self.check_slow_requests();
        if self.router.should_leave_isolated_node(&self.node) {
            return Ok(None);
        }
        self.check_isolation(health.isolation_instant);
        Ok(self.replacement.poll_replacement(&self.router, &self.node, health))
    }

    fn check_isolation(&mut self, isolation_instant: Option<Instant>) {
        let now = self.router.environment.get_instant();
        let is_isolated =
            isolation_instant.is_some_and(|start| now - start >= MAX_ISOLATION_DURATION);
        if is_isolated && now >= self.next_isolation_check_instant {
            self.next_isolation_check_instant = now + MAX_ISOLATION_DURATION;
            self.router.check_isolation(&self.node);
        }
    }

    /// A node that reaches no sequencer does not know that it has left the topology.
    fn check_slow_requests(&mut self) {
        let now = self.router.environment.get_instant();
        let slow_deadline = now + self.router.config.timeout.saturating_sub(SLOW_REQUEST_INTERVAL);
        if now >= self.next_refresh_instant && self.in_flight.has_deadline_until(slow_deadline) {
            self.next_refresh_instant = now + SLOW_REQUEST_INTERVAL;
            self.router.refresh_from_other_node(&self.node);
        }
    }

    fn count_silent_tick(&mut self) {
        self.silent_tick_count += 1;
        if self.silent_tick_count >= FAILOVER_TICK_COUNT {
            self.mark_unavailable();
        }
    }

    fn mark_unavailable(&self) {
        if self.node.is_available() {
            self.node.set_available(false);
            self.router.topology.request_refresh(None);
        }
    }

    /// Fails the requests that are past their deadline, and moves the others if the node is down,
    /// is slow or has left the topology.
    fn sweep_requests(&mut self) {
        self.drain_queue();
        let now = self.router.environment.get_instant();
        self.refuse_blocked_requests(now);
        let mut expired = self.in_flight.abandon_expired_requests(now);
        // They are nearly in the order of deadlines.
        expired
            .extend(iter::from_fn(|| self.unsent.pop_front_if(|request| request.deadline <= now)));
        if self.unsent.len() < self.unsent.capacity() / 8 {
            self.unsent.shrink_to(self.unsent.len().max(1024));
        }
        for request in expired {
            let error = self.connection_error.clone();
            let error = error.unwrap_or_else(|| self.router.create_timeout_error(&self.node));
            request.fail_after_timeout(error, &self.router.budget);
        }
        if !mem::replace(&mut self.was_slow, self.node.is_slow()) && self.was_slow {
            self.move_reads_from_slow_node();
        }
        if self.node.take_resend_request() {
            let requests = self.in_flight.abandon_requests(|_| true).into_iter();
            self.router.dispatch_backlog(requests.chain(self.unsent.drain(..)));
        } else if self.has_requests() && self.router.should_fail_over(&self.node) {
            self.move_requests();
        }
        if self.in_flight.is_empty() {
            self.unanswered_batches.abandon_batches(&self.node.read_delay);
        }
    }

    /// Fails the requests that have waited half of their timeout for the connection to a node that answers.
    /// They would likely time out after it has served them, and an overloaded client would complete nothing.
    fn refuse_blocked_requests(&mut self, now: Instant) {
        let margin = self.router.config.timeout / 2;
        if !self.node.is_available()
            || self.blocked_instant.is_none_or(|start| now - start < margin)
        {
            return;
        }
        let message = format!("{} takes requests more slowly than they arrive", self.node.endpoint);
        while let Some(request) =
            self.unsent.pop_front_if(|request| request.deadline <= now + margin)
        {
            request.report_failure(Error::throttled(&message, TICK_INTERVAL), &self.router.budget);
        }
    }

    /// A stalled disk would hold these reads, although the node answers probes.
    fn move_reads_from_slow_node(&mut self) {
        let table = self.router.table.load();
        let reads = self.in_flight.abandon_requests(|request| {
            !request.get_class().is_write && table.is_slow_replica(request.tenant_hash, &self.node)
        });
        self.router.dispatch_backlog(reads.into_iter());
    }

    fn move_requests(&mut self) {
        let is_isolated = self.router.should_leave_isolated_node(&self.node);
        let moves_per_doubling = match self.replacement.has_large_batch() {
            true => 1,
            false => self.router.table.load().nodes.len(),
        };
        let mut requests = self.in_flight.abandon_requests(|request| {
            let doubling_count = usize::from(request.failover_count).div_ceil(moves_per_doubling);
            let limit = FAILOVER_TICK_COUNT << doubling_count.min(MAX_FAILOVER_DOUBLINGS);
            is_isolated || self.silent_tick_count >= limit
        });
        for request in &mut requests {
            request.failover_count = request.failover_count.saturating_add(1);
        }
        self.router.dispatch_backlog(requests.into_iter().chain(self.unsent.drain(..)));
    }

    /// Fails every request, because a configured endpoint refused the stream itself.
    fn refuse_requests(&mut self, error: &Error) {
        self.node.set_available(true);
        self.drain_queue();
        for request in self.unsent.drain(..) {
            request.report_failure(error.clone(), &self.router.budget);
        }
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::v1::request::Operation;
    use logkv_runtime::testing::TestNetwork;
    use parking_lot::Mutex;

    use super::*;
    use crate::routing::FailedNodes;
    use crate::{ClientConfig, ResponseSink};

    #[tokio::test(start_paused = true)]
    async fn late_retry_is_throttled_only_behind_a_blocked_connection() {
        let environment = TestNetwork::new(1).create_host("client").get_environment();
        let config = ClientConfig::new(vec!["http://node:1".into()], String::new());
        let router = Arc::new(Router::new(environment.clone(), config).unwrap());
        let mut driver = Driver::new(&router, &router.select_node(None, FailedNodes::NONE));
        let (error, start) = (Arc::new(Mutex::new(None::<Error>)), environment.get_instant());
        let (sink, deadline): (Arc<dyn ResponseSink>, _) =
            (error.clone(), start + router.config.timeout);
        let [sent, retry] = [0, 1].map(|tag| {
            let get = Operation::Get(<_>::default());
            PendingRequest::admit_operation(tag, get, &sink, deadline, &router.budget).unwrap()
        });
        driver.in_flight.insert_request(sent, |_, _| {});
        environment.sleep(Duration::from_secs(10)).await;
        driver.unsent.push_back(retry);
        for (blocked_instant, expected) in [(None, None), (Some(start), Some(ErrorCode::Throttled))]
        {
            driver.blocked_instant = blocked_instant;
            driver.sweep_requests();
            assert_eq!(error.lock().take().map(|error| error.get_code()), expected);
        }
        environment.sleep_until(deadline).await;
        driver.sweep_requests();
        assert_eq!(error.lock().take().unwrap().get_code(), ErrorCode::Unavailable);
    }

    #[tokio::test(start_paused = true)]
    async fn small_request_leaves_its_fourth_silent_node_after_a_second() {
        let environment = TestNetwork::new(1).create_host("client").get_environment();
        let urls = (1..=5).map(|port| format!("http://node:{port}")).collect();
        let config = ClientConfig::new(urls, String::new());
        let deadline = environment.get_instant() + config.timeout;
        let router = Arc::new(Router::new(environment, config).unwrap());
        let sink: Arc<dyn ResponseSink> = Arc::new(Mutex::new(None::<Error>));
        for (batch_bytes, expected_tick_count) in [(100, 10), (1 << 20, 40)] {
            let mut driver = Driver::new(&router, &router.select_node(None, FailedNodes::NONE));
            let get = Operation::Get(<_>::default());
            let mut request =
                PendingRequest::admit_operation(0, get, &sink, deadline, &router.budget).unwrap();
            request.failover_count = 3;
            driver.in_flight.insert_request(request, |_, _| {});
            driver.replacement.record_batch(batch_bytes);
            while !driver.in_flight.is_empty() {
                driver.count_silent_tick();
                driver.sweep_requests();
            }
            assert_eq!(driver.silent_tick_count, expected_tick_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn unanswered_read_leaves_a_node_that_has_become_slow_and_a_write_stays() {
        let environment = TestNetwork::new(1).create_host("client").get_environment();
        let node_urls = vec!["http://slow:1".into(), "http://fast:1".into()];
        let config = ClientConfig::new(node_urls.clone(), String::new());
        let deadline = environment.get_instant() + config.timeout;
        let router = Arc::new(Router::new(environment, config).unwrap());
        let nodes = router.table.load().nodes.clone();
        assert!(nodes[1].queue.request_probe(), "the test takes the place of the driver");
        let mut driver = Driver::new(&router, &nodes[0]);
        let sink: Arc<dyn ResponseSink> = Arc::new(Mutex::new(None::<Error>));
        for operation in [Operation::Get(<_>::default()), Operation::Put(<_>::default())] {
            let request =
                PendingRequest::admit_operation(0, operation, &sink, deadline, &router.budget);
            driver.in_flight.insert_request(request.unwrap(), |_, _| {});
        }
        let route = v1::Route { first_hash: 0, node_indexes: vec![1], slow_node_indexes: vec![0] };
        router.set_topology(v1::Topology { node_urls, routes: vec![route], ..Default::default() });
        driver.sweep_requests();
        let mut moved = VecDeque::new();
        nodes[1].queue.drain_into(&mut moved);
        assert!(moved.iter().map(|request| request.get_class().is_write).eq([false]));
        assert!(!driver.in_flight.is_empty());
    }
}
