//! The path of a read or a write.
//!
//! [`Router::submit_requests`] appends requests to the queues of their nodes, with one lock per node. Each
//! node has a driver task that sends whatever is queued as one message, matches the responses by
//! ID, and sweeps its requests every tick for timeouts and failover. A request has no
//! task, timer or channel of its own unless it is retried.

mod backlog;
mod budget;
mod driver;
mod in_flight;
mod pacing;
mod queue;
mod replacement;
mod request;
mod response_reader;
mod retry_budget;
mod stream;
mod streams;
mod throttle;

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use backlog::MAX_OVERDUE_REQUESTS;
pub(crate) use budget::MemoryBudget;
use driver::Driver;
use logkv_protocol::limits::MAX_BACKPRESSURE_DELAY;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::{Error, ErrorCode};
use logkv_runtime::Instant;
pub(crate) use queue::RequestQueue;
use request::PendingRequest;
pub use request::ResponseSink;
pub(crate) use retry_budget::{MAX_UNBUDGETED_RETRIES, RetryBudget};

use crate::retry;
use crate::routing::{FailedNodes, Node, Router};

/// Bounds the trust in an iterator's size hint.
const MAX_PRESIZED_REQUESTS: usize = 4096;

/// Makes retries due together, so that they share batches.
fn round_up_instant(instant: Instant) -> Instant {
    const RESOLUTION_US: u64 = 5000;
    let time_us = (instant.since_origin().as_micros() as u64).next_multiple_of(RESOLUTION_US);
    Instant::from_origin(Duration::from_micros(time_us))
}

impl Router {
    pub fn submit_requests(
        self: &Arc<Self>,
        requests: impl IntoIterator<Item = (u64, Operation)>,
        sink: &Arc<dyn ResponseSink>,
    ) {
        let (now, mut request_count) = (self.environment.get_instant(), 0);
        let deadline = now + self.config.timeout;
        let admit_request = |(tag, operation)| {
            request_count += 1;
            PendingRequest::admit_operation(tag, operation, sink, deadline, &self.budget)
                .map_err(|error| sink.complete_request(tag, Err(error)))
                .ok()
        };
        self.dispatch_requests(requests.into_iter().filter_map(admit_request));
        self.retry_budget.lock().record_requests(request_count, now);
    }

    /// Makes the driver of `node` check within a tick that the node answers.
    pub fn request_probe(self: &Arc<Self>, node: &Arc<Node>) {
        if node.queue.request_probe() {
            Driver::spawn(self, node);
        }
    }

    fn dispatch_requests(self: &Arc<Self>, requests: impl IntoIterator<Item = PendingRequest>) {
        let table = self.table.load();
        let mut batches = BTreeMap::<usize, Vec<PendingRequest>>::new();
        let requests = requests.into_iter();
        let request_count = requests.size_hint().1.unwrap_or(0).min(MAX_PRESIZED_REQUESTS);
        let capacity = request_count * 3 / 2 / table.nodes.len();
        let balancer = self.create_balancer(&table);
        for request in requests {
            let failed = request.get_failed_nodes();
            let mut index = self.select_index(&table, Some(request.tenant_hash), failed);
            if let Some(balancer) = balancer.as_ref().filter(|_| failed.is_empty()) {
                index = balancer.select_index(&request.operation, request.tenant_hash, index);
            }
            batches.entry(index).or_insert_with(|| Vec::with_capacity(capacity)).push(request);
        }
        for (index, batch) in batches {
            if table.nodes[index].queue.push_requests(batch) {
                Driver::spawn(self, &table.nodes[index]);
            }
        }
    }

    /// Returns whether `request`, which the disk of `node` has refused, may go to another replica at once.
    ///
    /// The read needs a disk in any case, so only the excess of a slow disk or of cold rows moves. It
    /// moves once, and not to a disk that refuses reads too: that replica's rows and footers are cold for the
    /// tenant, so it would take more of a full disk than the first attempt (journal/disk-depth.md).
    fn try_redirect_read(
        &self,
        request: &mut PendingRequest,
        error: &Error,
        node: &Arc<Node>,
    ) -> bool {
        if !error.is_disk_busy() {
            return false;
        }
        let now = self.environment.get_instant();
        node.record_disk_refusal(now);
        if !request.get_failed_nodes().is_empty() {
            return false;
        }
        let table = self.table.load();
        let index = table.select_replica(request.tenant_hash, &FailedNodes::from_node(node));
        let replica = index.map(|index| &table.nodes[index]);
        let is_allowed = replica
            .is_some_and(|other| other.is_available() && !other.is_disk_busy(now))
            && self.retry_budget.lock().try_take_retry();
        if is_allowed {
            request.record_error(error, self.connector.clock.get_time());
            request.record_failed_node(node, true);
        }
        is_allowed
    }

    /// Handles the error that `node` answered to an attempt.
    fn retry_or_fail(
        self: &Arc<Self>,
        mut request: PendingRequest,
        error: Error,
        node: &Arc<Node>,
    ) {
        let error = retry::convert_unknown_operation(error);
        if self.try_redirect_read(&mut request, &error, node) {
            return self.dispatch_requests([request]);
        }
        let is_throttled = error.get_code() == ErrorCode::Throttled;
        // Retrying the refusals of an overloaded node sustains the overload (journal/overload.md).
        let (is_overload, now) =
            (is_throttled && !error.uncached(), self.environment.get_instant());
        // A retry would take the place of a newer request on a disk or a node that is at its capacity.
        if error.overloaded() || is_overload && self.retry_budget.lock().is_shedding(now) {
            return request.report_failure(error, &self.budget);
        }
        let delay = retry::get_delay(&self.environment, request.retry_count.into(), &error);
        let retry_time = round_up_instant(now + delay);
        let age = retry_time - self.get_start(&request);
        let is_brief_miss = error.uncached() && age < self.config.uncached_retry_timeout;
        if is_throttled && !self.config.retry_throttled && !is_brief_miss {
            return request.report_failure(error, &self.budget);
        }
        // Backpressure holds a write before it refuses it. An attempt that is still held at the
        // deadline would turn a refusal into `outcome_unknown`.
        let margin = match is_throttled && request.get_class().is_write {
            true => (2 * MAX_BACKPRESSURE_DELAY).min(self.config.timeout / 2),
            false => Duration::ZERO,
        };
        if !request.record_error(&error, self.connector.clock.get_time())
            || retry_time + margin >= request.deadline
        {
            return request.report_failure(error, &self.budget);
        }
        let has_permit = request.try_hold_permit(&self.unbudgeted_retries);
        // When many requests are this late, they queue behind a backlog and mostly time out again.
        let max_age = self.config.timeout / 2;
        let is_late = age >= max_age;
        if !has_permit && is_overload {
            self.retry_budget.lock().start_shedding(now);
        }
        if !has_permit && (is_late || is_overload || !self.retry_budget.lock().try_take_retry()) {
            return request.report_failure(error, &self.budget);
        }
        request.record_failed_node(node, retry::is_node_failure(&error));
        let router = self.clone();
        self.environment.spawn(async move {
            router.environment.sleep_until(retry_time).await;
            // The budget holds seconds of requests, so it limits their number but not their rate.
            if has_permit || router.wait_for_release(slice::from_mut(&mut request), max_age).await {
                router.dispatch_requests([request]);
            } else {
                request.report_failure(error, &router.budget);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::v1;
    use logkv_runtime::testing::TestNetwork;
    use parking_lot::Mutex;

    use super::*;
    use crate::ClientConfig;

    #[tokio::test(start_paused = true)]
    async fn read_that_a_full_disk_refuses_goes_to_one_other_replica() {
        let environment = TestNetwork::new(1).create_host("client").get_environment();
        let node_urls: Vec<_> = (1..=3).map(|port| format!("http://node:{port}")).collect();
        let config = ClientConfig::new(node_urls.clone(), String::new());
        let now = environment.get_instant();
        let deadline = now + config.timeout;
        let router = Arc::new(Router::new(environment, config).unwrap());
        let nodes = router.table.load().nodes.clone();
        // The test takes the place of the drivers.
        assert!(nodes.iter().all(|node| node.queue.request_probe()));
        let failure = Arc::new(Mutex::new(None::<Error>));
        let sink: Arc<dyn ResponseSink> = failure.clone();
        let mut error = Error::throttled("", Duration::from_millis(200));
        (error.uncached, error.overloaded) = (Some(true), Some(true));
        for (node_indexes, is_disk_busy, earlier_count, delay_s, expected_attempts) in [
            (vec![0, 1, 2], true, 0, 0, 1),
            (vec![0, 1, 2], true, 100, 0, 2),
            // The other replica's disk has just refused a read.
            (vec![0, 1, 2], true, 100, 0, 1),
            (vec![0, 1, 2], true, 100, 1, 2),
            (vec![0, 1, 2], false, 100, 1, 1),
            (vec![0], true, 100, 1, 1),
        ] {
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
            let routes = vec![v1::Route { node_indexes, ..Default::default() }];
            let node_urls = node_urls.clone();
            router.set_topology(v1::Topology { node_urls, routes, ..Default::default() });
            router.retry_budget.lock().record_requests(earlier_count, now);
            error.is_disk_busy = Some(is_disk_busy);
            let get = Operation::Get(<_>::default());
            router.dispatch_requests(PendingRequest::admit_operation(
                0,
                get,
                &sink,
                deadline,
                &router.budget,
            ));
            let mut tried_indexes = Vec::new();
            for index in (0..3).cycle().take(9) {
                let mut requests = std::collections::VecDeque::new();
                nodes[index].queue.drain_into(&mut requests);
                for request in requests {
                    tried_indexes.push(index);
                    router.retry_or_fail(request, error.clone(), &nodes[index]);
                }
            }
            assert!(failure.lock().take().is_some_and(|error| error.overloaded()));
            tried_indexes.dedup();
            assert_eq!(tried_indexes.len(), expected_attempts);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_by_a_disk_is_retried_unless_the_disk_is_overloaded() {
        for (is_forwarding, uncached, overloaded, is_retry_expected) in [
            (false, true, false, true),
            (false, true, true, false),
            (true, true, false, true),
            (true, true, true, false),
            (true, false, false, false),
        ] {
            let environment = TestNetwork::new(1).create_host("client").get_environment();
            let mut config = ClientConfig::new(vec!["http://node:1".into()], String::new());
            config.retry_throttled = !is_forwarding;
            config.uncached_retry_timeout = Duration::from_secs(1);
            let deadline = environment.get_instant() + config.timeout;
            let router = Arc::new(Router::new(environment, config).unwrap());
            let failure = Arc::new(Mutex::new(None::<Error>));
            let (sink, get): (Arc<dyn ResponseSink>, _) =
                (failure.clone(), Operation::Get(<_>::default()));
            let request = PendingRequest::admit_operation(0, get, &sink, deadline, &router.budget);
            let mut error = Error::throttled("", Duration::from_millis(200));
            (error.uncached, error.overloaded) = (Some(uncached), Some(overloaded));
            router.retry_or_fail(
                request.unwrap(),
                error.clone(),
                &router.select_node(None, FailedNodes::NONE),
            );
            assert_eq!(failure.lock().is_none(), is_retry_expected, "{is_forwarding}, {error:?}");
        }
    }
}
