//! The request IDs and the preconditions of the operator's changes.

use bytes::Bytes;
use logkv_feed::{Precondition, SettingsRequest};
use logkv_log::wire::Call;
use logkv_protocol::limits::{MAX_REQUEST_ID_LEAD, REQUEST_TIME_TOLERANCE};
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

    /// Calls `commit` with `given_id` or else a new ID, and with the precondition that the caller has stated.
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
        let (request_id, arrival_time) =
            (self.resolve_request_id(&given_id)?, state.log.get_sequencer_time());
        let convert_refusal = self.create_refusal_converter(request_id);
        let lead = request_id.get_creation_time() - arrival_time;
        let precondition = match settings_version {
            Some(version) => Precondition::Version(Timestamp(version)),
            None if given_id.is_empty() => Precondition::NeverChanged,
            // The caller's clock is wrong, so it may lead by as much as any ID may.
            None if lead > REQUEST_TIME_TOLERANCE => Precondition::RequestTime {
                send_time: request_id.get_creation_time() - MAX_REQUEST_ID_LEAD,
            },
            None => Precondition::RequestTime { send_time: arrival_time },
        };
        // A change refuses the IDs before its own, so an early one would refuse calls that follow it.
        if !lead.is_zero() && lead <= MAX_REQUEST_ID_LEAD {
            state.environment.sleep(lead).await;
        }
        commit(request_id, precondition).await.map_err(|error| match error.get_code() {
            ErrorCode::OutcomeUnknown if error.request_id.is_none() => {
                Error::outcome_unknown(&error.message, request_id)
            }
            _ => convert_refusal(error),
        })
    }
}
