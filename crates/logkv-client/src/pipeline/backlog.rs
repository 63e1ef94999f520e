//! Sends the requests that an outage has held back, without delaying new ones.
//!
//! At once, they would queue ahead of every new request and overload the nodes that have just returned
//! or taken over. So they are sent at half of the rate at which they began (journal/backlog.md).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::Error;
use logkv_protocol::limits::MIN_BACKLOG_AGE;
use logkv_runtime::Instant;

use super::PendingRequest;
use crate::routing::{Node, Router};

const RELEASE_INTERVAL: Duration = Duration::from_millis(5);
/// A small backlog needs no pacing.
const MIN_RELEASE_COUNT: usize = 16;

impl Router {
    /// Returns whether `request` belongs to a backlog if it is sent at `instant`.
    pub(super) fn is_old(&self, request: &PendingRequest, instant: Instant) -> bool {
        instant + self.config.timeout >= request.deadline + MIN_BACKLOG_AGE
    }

    /// Dispatches `requests`, which have waited for a node that did not answer.
    pub(super) fn dispatch_backlog(
        self: &Arc<Self>,
        requests: impl Iterator<Item = PendingRequest>,
        avoided: Option<Arc<Node>>,
    ) {
        let mut backlog: Vec<_> = requests.collect();
        backlog.sort_by_key(|request| request.deadline);
        let now = self.environment.get_instant();
        let is_old = |request: &PendingRequest| self.is_old(request, now);
        self.dispatch_requests(
            backlog.drain(backlog.partition_point(is_old)..),
            avoided.as_deref(),
        );
        if !backlog.is_empty() {
            self.environment.spawn(self.clone().release_requests(backlog.into(), avoided));
        }
    }

    /// `backlog` is in the order of deadlines, and not empty.
    async fn release_requests(
        self: Arc<Self>,
        mut backlog: VecDeque<PendingRequest>,
        avoided: Option<Arc<Node>>,
    ) {
        let (start, first_deadline) = (self.environment.get_instant(), backlog[0].deadline);
        while !backlog.is_empty() {
            let now = self.environment.get_instant();
            while let Some(request) = backlog.pop_front_if(|request| request.deadline <= now) {
                let message = format!("no node answered within timeout {:?}", self.config.timeout);
                request.fail_after_timeout(Error::unavailable(message), &self.budget);
            }
            let due_deadline = first_deadline + (now - start) / 2;
            let due_count = backlog.partition_point(|request| request.deadline <= due_deadline);
            let requests = backlog.drain(..due_count.max(MIN_RELEASE_COUNT).min(backlog.len()));
            let mark_request = |mut request: PendingRequest| {
                request.is_backlog = true;
                request
            };
            self.dispatch_requests(requests.map(mark_request), avoided.as_deref());
            self.environment.sleep(RELEASE_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::v1::request::Operation;
    use logkv_runtime::testing::TestNetwork;
    use parking_lot::Mutex;

    use super::*;
    use crate::{ClientConfig, ResponseSink};

    #[tokio::test(start_paused = true)]
    async fn new_requests_are_sent_at_once_and_old_ones_at_half_of_their_rate() {
        let environment = TestNetwork::new(1).create_host("client").get_environment();
        let config = ClientConfig::new(vec!["http://node:1".into()], String::new());
        let router = Arc::new(Router::new(environment.clone(), config).unwrap());
        let node = router.select_node(None, None);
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
        router.dispatch_backlog(requests.into_iter(), None);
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
