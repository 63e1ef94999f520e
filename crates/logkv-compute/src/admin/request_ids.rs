//! The request IDs of the operator's changes.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use logkv_log::feed::SettingsRequest;
use logkv_protocol::limits::CONCURRENT_CHANGE_WINDOW;
use logkv_protocol::{Error, ErrorCode, RequestId, Result, v1};

use crate::Session;

impl Session {
    /// Commits `request` under the caller's `request_id`, which only a direct call on loopback may omit.
    pub(super) async fn commit_settings_request(
        &self,
        request_id: Bytes,
        request: SettingsRequest,
    ) -> Result<v1::Acknowledgement> {
        let (state, age) = (self.get_state(), self.measure_request_age().await?);
        // A repeat after a concurrent change is not delayed by the first attempt.
        let commit = |request_id| {
            state.log.commit_settings_request(
                request_id,
                request.clone(),
                state.log.get_arrival_time(age),
            )
        };
        self.run_change(request_id, commit).await?;
        Ok(v1::Acknowledgement {})
    }

    /// Returns how long ago the request may have arrived, once the node has the time for a new ID.
    pub(super) async fn measure_request_age(&self) -> Result<Duration> {
        let state = self.get_state();
        state.limit_wait(state.log.measure_request_age().map(Ok)).await
    }

    /// Calls `commit` with the caller's `request_id`, or else with one of this node's.
    pub(super) async fn run_change<T, F: Future<Output = Result<T>>>(
        &self,
        request_id: Bytes,
        commit: impl Fn(RequestId) -> F,
    ) -> Result<T> {
        let (environment, is_id_generated) = (&self.get_state().environment, request_id.is_empty());
        let mut request_id = self.resolve_request_id(&request_id)?;
        let convert_refusal = self.create_refusal_converter(request_id);
        loop {
            let start = environment.get_instant();
            let mut error = match commit(request_id).await {
                Ok(output) => return Ok(output),
                Err(error) => error,
            };
            // After a longer time the caller may have abandoned this call, and made the other change.
            let is_concurrent = environment.get_instant() - start < CONCURRENT_CHANGE_WINDOW;
            match (error.get_code(), error.get_new_request_id()) {
                (_, Some(new_id)) if is_id_generated && is_concurrent => request_id = new_id,
                (ErrorCode::OutcomeUnknown, _) if is_id_generated && error.request_id.is_none() => {
                    return Err(Error::outcome_unknown(&error.message, request_id));
                }
                // The proxy's earlier attempt may have been applied, and a new ID would apply it again.
                (ErrorCode::RequestIdExpired, _) if self.is_proxied => {
                    error.request_id = None;
                    return Err(error);
                }
                _ => return Err(convert_refusal(error)),
            }
        }
    }
}
