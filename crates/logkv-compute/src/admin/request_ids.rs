//! The request IDs and the preconditions of the operator's changes.
//!
//! A caller's clock may lead, and a delay hides that. So from format 5 on, the time in an ID orders a change of a
//! setting only if the store has *issued* that ID in a refusal (journal/settings-versions.md).

use std::time::Duration;

use bytes::Bytes;
use logkv_feed::{Precondition, SettingsRequest};
use logkv_log::wire::Call;
use logkv_protocol::limits::{MAX_REQUEST_ID_LEAD, REQUEST_TIME_TOLERANCE};
use logkv_protocol::{Error, ErrorCode, RequestId, Result, Timestamp, v1};
use logkv_storage::envelope::FormatVersion;
use xxhash_rust::xxh3::xxh3_64;

use crate::Session;

/// The bytes of an issued ID from here on are a hash of the earlier ones.
const TAG_OFFSET: usize = 12;

/// Returns the issued ID with the time of `request_id`, which is equal to it if that is issued.
fn add_tag(RequestId(mut bytes): RequestId) -> RequestId {
    let tag = xxh3_64(&bytes[..TAG_OFFSET]) as u32;
    bytes[TAG_OFFSET..].copy_from_slice(&tag.to_be_bytes());
    RequestId(bytes)
}

/// Replaces the new ID that a refusal offers with an issued one, whose time is earlier by `max_lead`.
fn issue_request_id(mut error: Error, max_lead: Duration) -> Error {
    let is_refusal =
        matches!(error.get_code(), ErrorCode::ConditionFailed | ErrorCode::InvalidArgument);
    let offered_id = error.request_id.as_deref().and_then(|id| RequestId::from_slice(id).ok());
    if let Some(offered_id) = offered_id.filter(|_| is_refusal) {
        let time = offered_id.get_creation_time() - max_lead;
        let issued_id = add_tag(RequestId::new(time, u128::from_be_bytes(offered_id.0)));
        let message = error.message.replace(&offered_id.to_string(), &issued_id.to_string());
        error.message =
            format!("{message}; any other ID needs settings_version to replace a change");
        error.request_id = Some(issued_id.to_bytes());
    }
    error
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
        let view = self.get_state().log.get_view();
        let is_format_5 =
            view.shards.is_empty() || view.settings.format_version >= FormatVersion::V5;
        let has_own_id = RequestId::from_slice(&request_id).is_ok_and(|id| add_tag(id) != id);
        let settings_version = settings_version.or((is_format_5 && has_own_id).then_some(0));
        // The node itself refuses a proxied call without an ID, and its estimate of the time may lead.
        let is_refused_here = request_id.is_empty() && self.may_be_proxied;
        let max_lead = if is_refused_here { REQUEST_TIME_TOLERANCE } else { Duration::ZERO };
        let outcome = self.run_change(request_id, settings_version, commit).await;
        outcome.map_err(|error| issue_request_id(error, max_lead))?;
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
        let (request_id, arrival_time) = (self.resolve_request_id(&given_id)?, state.get_time());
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
