//! The sequencer's refusals of a proxied change whose earlier attempt may wait in a stalled node.
//!
//! The sequencer has found no attempt in the log, but its refusal binds no other. A proxy abandons a stalled
//! node only after a timeout, so a request whose ID is new has no such attempt.

use std::time::Duration;

use logkv_protocol::limits::{MAX_REQUEST_ID_AGE, MAX_REQUEST_ID_LEAD};
use logkv_protocol::{Error, ErrorCode, RequestId};

use crate::Session;

/// A request ID that is this close to the store's time is new.
const MAX_NEW_ID_OFFSET: Duration = Duration::from_secs(1);

impl Session {
    /// Returns a function that turns such a refusal of `request_id`, which arrives now, into `outcome_unknown`.
    pub(crate) fn create_refusal_converter(
        &self,
        request_id: RequestId,
    ) -> impl Fn(Error) -> Error + use<> {
        let arrival_time = self.is_proxied.then(|| self.get_state().get_time());
        move |error| {
            let Some(arrival_time) = arrival_time else { return error };
            let creation_time = request_id.get_creation_time();
            let (age, lead) = (arrival_time - creation_time, creation_time - arrival_time);
            let is_undecided = match error.get_code() {
                ErrorCode::Throttled => age.max(lead) > MAX_NEW_ID_OFFSET,
                // The ID becomes valid while the other attempt waits.
                ErrorCode::InvalidArgument => {
                    (MAX_REQUEST_ID_LEAD..=MAX_REQUEST_ID_AGE).contains(&lead)
                }
                _ => false,
            };
            if !is_undecided {
                return error;
            }
            let cause = format_args!(
                "this attempt was refused ({error}), but the proxy may have sent another before"
            );
            let mut converted = Error::outcome_unknown(cause, request_id);
            converted.retry_after_ms = error.retry_after_ms;
            converted
        }
    }
}
