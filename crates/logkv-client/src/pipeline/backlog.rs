//! Sends the requests that an outage has held back, without delaying new ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::Error;
use logkv_protocol::limits::MIN_BACKLOG_AGE;
use logkv_runtime::{HeldRequests, Instant};
use tokio::sync::OwnedSemaphorePermit;

use super::PendingRequest;
use crate::routing::Router;

/// The requests that began within this long are released together.
const GROUP_INTERVAL: Duration = Duration::from_millis(1);
/// The incomplete requests that have bypassed the pacer. They add load only as fast as the nodes answer.
pub(crate) const MAX_OVERDUE_REQUESTS: usize = 4096;

impl Router {
    /// Returns when `request` was submitted.
    pub(super) fn get_start(&self, request: &PendingRequest) -> Instant {
        Instant::from_origin(request.deadline.since_origin().saturating_sub(self.config.timeout))
    }

    /// Dispatches `requests`, which have waited for a node that did not answer.
    pub(super) fn dispatch_backlog(
        self: &Arc<Self>,
        requests: impl Iterator<Item = PendingRequest>,
    ) {
        let now = self.environment.get_instant();
        let (mut groups, mut new_requests) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for request in requests {
            let age = now - self.get_start(&request);
            if age < MIN_BACKLOG_AGE {
                new_requests.push(request);
            } else {
                groups
                    .entry(age.as_micros() / GROUP_INTERVAL.as_micros())
                    .or_default()
                    .push(request);
            }
        }
        new_requests.sort_by_key(|request| request.deadline);
        self.dispatch_requests(new_requests);
        // The permits for overdue requests are granted in this order, oldest first.
        for requests in groups.into_values().rev() {
            self.environment.spawn(self.clone().dispatch_paced(requests));
        }
    }

    /// Dispatches `requests`, which began together, when the pacer releases them or they are overdue.
    async fn dispatch_paced(self: Arc<Self>, mut requests: Vec<PendingRequest>) {
        let (deadline, count) = (requests[0].deadline, requests.len());
        let permits = tokio::select! {
            biased;
            _ = self.wait_for_release(&mut requests, self.config.timeout) => None,
            permits = self.acquire_overdue_permits(deadline, count) => Some(permits),
        };
        if let Some(mut permits) = permits {
            requests
                .iter_mut()
                .for_each(|request| request.overdue_permit = permits.split(1).map(Box::new));
        }
        if self.environment.get_instant() < deadline {
            return self.dispatch_requests(requests);
        }
        let message = format!("no node answered within timeout {:?}", self.config.timeout);
        for request in requests {
            request.fail_after_timeout(Error::unavailable(&message), &self.budget);
        }
    }

    /// Waits until half of the timeout is left before `deadline`, and then for the permits of `count` requests.
    ///
    /// The pacer has a fixed rate and starts with the newest requests. After an outage of a third of the timeout,
    /// it would let the oldest expire, however idle the nodes are.
    async fn acquire_overdue_permits(
        &self,
        deadline: Instant,
        count: usize,
    ) -> OwnedSemaphorePermit {
        let time_left = deadline - self.environment.get_instant();
        self.environment.sleep(time_left.saturating_sub(self.config.timeout / 2)).await;
        let permit_count = count.min(MAX_OVERDUE_REQUESTS) as u32;
        let permits = self.overdue_permits.clone().acquire_many_owned(permit_count).await;
        permits.expect("the semaphore is never closed")
    }

    /// Adds `requests`, which began together, to the backlog. Returns false if they reach `max_age` in it.
    pub(super) async fn wait_for_release(
        &self,
        requests: &mut [PendingRequest],
        max_age: Duration,
    ) -> bool {
        for request in requests.iter_mut() {
            (request.is_backlog, request.overdue_permit) = (true, None);
        }
        let start = self.get_start(&requests[0]);
        let held = HeldRequests { start, deadline: start + max_age, count: requests.len() };
        self.pacer.wait_for_release(held).await;
        self.environment.get_instant() < held.deadline
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use logkv_protocol::v1::request::Operation;
    use logkv_runtime::testing::TestNetwork;
    use parking_lot::Mutex;

    use super::*;
    use crate::routing::FailedNodes;
    use crate::{ClientConfig, ResponseSink};

    /// Holds 10,000 requests a second for `outage_s`, and then completes each sent one after `latency_ms`.
    /// Returns the number of sent requests.
    async fn count_sent_requests(outage_s: u64, latency_ms: u64) -> u64 {
        let environment = TestNetwork::new(1).create_host("client").get_environment();
        let config = ClientConfig::new(vec!["http://node:1".into()], String::new());
        let router = Arc::new(Router::new(environment.clone(), config).unwrap());
        let node = router.select_node(None, FailedNodes::NONE);
        assert!(node.queue.request_probe(), "the test takes the place of the driver");
        router.dispatch_backlog(create_requests(&router, 100 * outage_s).await.into_iter());
        let (end, mut sent_count) = (environment.get_instant() + router.config.timeout, 0);
        while environment.get_instant() < end {
            environment.sleep(Duration::from_millis(latency_ms)).await;
            let mut queued = VecDeque::new();
            node.queue.drain_into(&mut queued);
            sent_count += queued.len() as u64;
        }
        sent_count
    }

    /// Returns 100 requests for each of `interval_count` intervals of 10 ms.
    async fn create_requests(router: &Router, interval_count: u64) -> Vec<PendingRequest> {
        let sink: Arc<dyn ResponseSink> = Arc::new(Mutex::new(None::<Error>));
        let mut requests = Vec::new();
        for _ in 0..interval_count {
            let deadline = router.environment.get_instant() + router.config.timeout;
            requests.extend((0..100).map(|tag| {
                let get = Operation::Get(<_>::default());
                PendingRequest::admit_operation(tag, get, &sink, deadline, &router.budget).unwrap()
            }));
            router.environment.sleep(Duration::from_millis(10)).await;
        }
        requests
    }

    #[tokio::test(start_paused = true)]
    async fn no_request_expires_in_the_backlog_while_the_nodes_answer() {
        for outage_s in [7, 13] {
            assert_eq!(count_sent_requests(outage_s, 200).await, 10_000 * outage_s);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn new_requests_are_sent_at_once_and_old_ones_at_half_of_their_rate() {
        let environment = TestNetwork::new(1).create_host("client").get_environment();
        let config = ClientConfig::new(vec!["http://node:1".into()], String::new());
        let router = Arc::new(Router::new(environment.clone(), config).unwrap());
        let node = router.select_node(None, FailedNodes::NONE);
        assert!(node.queue.request_probe(), "the test takes the place of the driver");
        router.dispatch_backlog(create_requests(&router, 400).await.into_iter());
        // Thousands of new and of old requests in each 2 s. None completes, so 4,096 bypass the pacer.
        let mut sent = Vec::new();
        for expected in [[10, 10], [0, 14], [0, 6], [0, 0]] {
            environment.sleep(Duration::from_secs(2)).await;
            let mut queued = VecDeque::new();
            node.queue.drain_into(&mut queued);
            let old_count = queued.iter().filter(|request| request.is_backlog).count();
            assert_eq!(
                [queued.len() - old_count, old_count].map(|count| (count + 500) / 1000),
                expected
            );
            sent.extend(queued);
        }
    }
}
