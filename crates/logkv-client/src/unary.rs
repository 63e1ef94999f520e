//! Unary calls that belong to no tenant, with retries and failover.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use logkv_protocol::{Error, ErrorCode, Result};
use tonic::{Response, Status};

use crate::retry;
use crate::routing::{FailedNodes, Node, Router};
use crate::transport::Channel;

/// What a call changes, which decides what follows an attempt with an unknown outcome.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    None,
    Idempotent,
}

impl Router {
    /// Runs `call` until it succeeds, fails permanently or times out. The first attempt goes to
    /// `first_node`, or else to a seed.
    pub async fn call_unary<T, F: Future<Output = Result<Response<T>, Status>>>(
        self: &Arc<Self>,
        effect: Effect,
        first_node: Option<Arc<Node>>,
        call: impl Fn(Channel) -> F,
    ) -> Result<T> {
        let environment = &self.environment;
        let deadline = environment.get_instant() + self.config.timeout;
        let mut failed = FailedNodes::default();
        let mut node = first_node.unwrap_or_else(|| self.select_node(None, &failed));
        let (undecided_count, mut retry_count) = (&AtomicUsize::new(0), 0);
        let mut previous_error = None::<Error>;
        let call = &call;
        let attempt = |node: Arc<Node>| async move {
            tokio::select! {
                biased;
                result = self.attempt_call(&node, call, undecided_count) => result,
                error = self.wait_for_failure(&node) => Err(error),
            }
        };
        let error = loop {
            let attempts = self.run_hedged_call((node.clone(), None), effect, attempt);
            let result = tokio::select! {
                biased;
                (last_node, result) = attempts => {
                    node = last_node;
                    result
                }
                () = environment.sleep_until(deadline) => {
                    // A node that waits for a sequencer names the cause only after seconds.
                    let mut error = self.create_timeout_error(&node);
                    if let Some(previous) = &previous_error {
                        error.message += &format!("; the previous attempt failed: {}", previous.message);
                    }
                    Err(error)
                }
            };
            let Err(error) = result else { return result };
            let retry_time =
                environment.get_instant() + retry::get_delay(environment, retry_count, &error);
            if !retry::is_transient(&error) || retry_time >= deadline {
                break error;
            }
            previous_error = Some(error);
            self.request_probe(&node);
            environment.sleep_until(retry_time).await;
            failed.record_failure(&node);
            node = self.select_node(None, &failed);
            retry_count += 1;
        };
        let is_final = error.get_code() == ErrorCode::ConditionFailed;
        Err(if effect != Effect::None && !is_final && undecided_count.load(Relaxed) > 0 {
            Error::new(ErrorCode::OutcomeUnknown, &error.message)
        } else {
            error
        })
    }

    /// Counts in `undecided_count` from the send until a refusal, since it may be cancelled at any point.
    async fn attempt_call<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        node: &Node,
        call: &impl Fn(Channel) -> F,
        undecided_count: &AtomicUsize,
    ) -> Result<T> {
        let channel = node.acquire_channel(&self.connector).await?;
        undecided_count.fetch_add(1, Relaxed);
        let response = call(channel.clone()).await.map_err(|status| {
            undecided_count.fetch_sub(is_refusal(&status).into(), Relaxed);
            node.convert_status(&status)
        })?;
        node.release_channel(channel, self.environment.get_instant());
        Ok(response.into_inner())
    }

    pub fn create_timeout_error(&self, node: &Node) -> Error {
        let timeout = self.config.timeout;
        Error::unavailable(format!("{} did not answer within timeout {timeout:?}", node.endpoint))
    }
}

/// Returns whether `status` proves that the call was not applied.
pub(crate) fn is_refusal(status: &Status) -> bool {
    Error::from_status(status).is_some_and(|error| error.get_code() != ErrorCode::OutcomeUnknown)
}
