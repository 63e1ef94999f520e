//! The request IDs and the preconditions of the operator's changes.

use bytes::Bytes;
use logkv_feed::{Precondition, SettingsRequest};
use logkv_log::wire::Call;
use logkv_protocol::{Error, ErrorCode, RequestId, Result, Timestamp, v1};

use crate::{Node, Session};

impl Node {
    /// Returns the time from which a caller creates a request ID. It ignores this host's wall clock.
    pub fn get_sequencer_time(&self) -> Timestamp {
        self.get_state().log.get_sequencer_time()
    }
}

impl Session {
    /// Commits `request` under the caller's `request_id` and `settings_version`.
    pub(super) async fn commit_settings_request(
        &self,
        request_id: Bytes,
        settings_version: Option<u64>,
        request: SettingsRequest,
    ) -> Result<v1::Acknowledgement> {
        let commit = |request_id, precondition| {
            self.call_sequencer(Call::CommitSettingsRequest { request_id, request, precondition })
        };
        self.run_change(request_id, settings_version, commit).await?;
        Ok(v1::Acknowledgement {})
    }

    /// Calls `commit` with `given_id` or else a new ID, and with the precondition that the caller has stated. A
    /// refusal that another `settings_version` would avoid has the current one.
    pub(super) async fn run_change<T, F: Future<Output = Result<T>>>(
        &self,
        given_id: Bytes,
        settings_version: Option<u64>,
        commit: impl FnOnce(RequestId, Precondition) -> F,
    ) -> Result<T> {
        let state = self.get_state();
        if !state.log.has_store_time() {
            state.request_barrier().await?;
        }
        let request_id = match self.resolve_request_id(&given_id) {
            Ok(request_id) => request_id,
            Err(error) => return Err(self.supply_version(error, settings_version).await),
        };
        let convert_refusal = self.create_refusal_converter(request_id);
        let precondition = settings_version
            .map_or(Precondition::ABSENT, |version| Precondition::Version(Timestamp(version)));
        match commit(request_id, precondition).await {
            Err(error)
                if error.get_code() == ErrorCode::OutcomeUnknown && error.request_id.is_none() =>
            {
                Err(Error::outcome_unknown(&error.message, request_id))
            }
            Err(error) => Err(convert_refusal(self.supply_version(error, settings_version).await)),
            success => success,
        }
    }

    /// Adds the current version to `error`, if `given_version` is absent or outdated.
    async fn supply_version(&self, mut error: Error, given_version: Option<u64>) -> Error {
        let is_absent = error.get_code() == ErrorCode::InvalidArgument && given_version.is_none();
        if !is_absent && error.get_code() != ErrorCode::ConditionFailed {
            return error;
        }
        match self.get_state().log.get_status().await {
            Ok(status) if is_absent => {
                let mut refusal = Error::missing_settings_version(status.settings_version);
                if error.request_id.is_some() {
                    refusal.message = format!("{}; also, {}", refusal.message, error.message);
                    refusal.request_id = error.request_id.take();
                }
                refusal
            }
            Ok(status) => {
                error.settings_version = Some(status.settings_version);
                error
            }
            Err(status_error) if is_absent => status_error,
            Err(_) => error,
        }
    }
}
