//! Sends the requests that an outage has held back, without delaying new ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::Error;
use logkv_protocol::limits::MIN_BACKLOG_AGE;
use logkv_runtime::{HeldRequests, Instant};

use super::PendingRequest;
use crate::routing::Router;

/// The requests that began within this long are released together.
const GROUP_INTERVAL: Duration = Duration::from_millis(1);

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
        for requests in groups.into_values() {
            self.environment.spawn(self.clone().dispatch_paced(requests));
        }
    }

    /// Dispatches `requests`, which began together, when the pacer releases them.
    async fn dispatch_paced(self: Arc<Self>, mut requests: Vec<PendingRequest>) {
        if self.wait_for_release(&mut requests, self.config.timeout).await {
            return self.dispatch_requests(requests);
        }
        let message = format!("no node answered within timeout {:?}", self.config.timeout);
        for request in requests {
            request.fail_after_timeout(Error::unavailable(&message), &self.budget);
        }
    }

    /// Adds `requests`, which began together, to the backlog. Returns false if they reach `max_age` in it.
    pub(super) async fn wait_for_release(
        &self,
        requests: &mut [PendingRequest],
        max_age: Duration,
    ) -> bool {
        requests.iter_mut().for_each(|request| request.is_backlog = true);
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

    #[tokio::test(start_paused = true)]
    async fn new_requests_are_sent_at_once_and_old_ones_at_half_of_their_rate() {
        let environment = TestNetwork::new(1).create_host("client").get_environment();
        let config = ClientConfig::new(vec!["http://node:1".into()], String::new());
        let router = Arc::new(Router::new(environment.clone(), config).unwrap());
        let node = router.select_node(None, FailedNodes::NONE);
        assert!(node.queue.request_probe(), "the test takes the place of the driver");
        let sink: Arc<dyn ResponseSink> = Arc::new(Mutex::new(None::<Error>));
        let mut requests = Vec::new();
        for _ in 0..400 {
            let deadline = environment.get_instant() + router.config.timeout;
            requests.extend((0..100).map(|tag| {
                let get = Operation::Get(<_>::default());
                PendingRequest::admit_operation(tag, get, &sink, deadline, &router.budget).unwrap()
            }));
            environment.sleep(Duration::from_millis(10)).await;
        }
        router.dispatch_backlog(requests.into_iter());
        // Thousands of new and of old requests in each 2 s.
        for expected in [[10, 10], [0, 10], [0, 10], [0, 0]] {
            environment.sleep(Duration::from_secs(2)).await;
            let mut queued = VecDeque::new();
            node.queue.drain_into(&mut queued);
            let old_count = queued.iter().filter(|request| request.is_backlog).count();
            assert_eq!(
                [queued.len() - old_count, old_count].map(|count| (count + 500) / 1000),
                expected
            );
        }
    }
}
