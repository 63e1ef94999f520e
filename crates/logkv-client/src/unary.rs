//! Unary calls that belong to no tenant, with retries and failover.

use std::sync::Arc;

use logkv_protocol::{Error, ErrorCode, Result};
use tonic::{Response, Status};

use crate::retry;
use crate::routing::{Node, Router};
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
        let mut node = first_node.unwrap_or_else(|| self.select_node(None, None));
        let (mut may_be_applied, mut retry_count) = (false, 0);
        let mut previous_error = None::<Error>;
        let error = loop {
            let mut is_outcome_unknown = false;
            let result = tokio::select! {
                biased;
                result = self.attempt_call(&node, &call, &mut is_outcome_unknown) => result,
                error = self.wait_for_failure(&node) => Err(error),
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
            may_be_applied |= is_outcome_unknown && effect != Effect::None;
            let retry_time =
                environment.get_instant() + retry::get_delay(environment, retry_count, &error);
            if !retry::is_transient(&error) || retry_time >= deadline {
                break error;
            }
            previous_error = Some(error);
            self.request_probe(&node);
            environment.sleep_until(retry_time).await;
            node = self.select_node(None, Some(&node));
            retry_count += 1;
        };
        Err(if may_be_applied {
            Error::new(ErrorCode::OutcomeUnknown, &error.message)
        } else {
            error
        })
    }

    /// Keeps `is_outcome_unknown` current, since the caller may cancel the attempt at any point.
    async fn attempt_call<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        node: &Node,
        call: &impl Fn(Channel) -> F,
        is_outcome_unknown: &mut bool,
    ) -> Result<T> {
        let channel = node.acquire_channel(&self.connector).await?;
        *is_outcome_unknown = true;
        let response = call(channel.clone()).await.map_err(|status| {
            *is_outcome_unknown = !is_refusal(&status);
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
