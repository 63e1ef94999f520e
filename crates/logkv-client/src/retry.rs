//! Which errors are retried, and after what delay.

use std::time::Duration;

use logkv_protocol::{Error, ErrorCode};
use logkv_runtime::{Backoff, Environment};

const INITIAL_DELAY: Duration = Duration::from_millis(10);
const MAX_DELAY: Duration = Duration::from_secs(1);

/// Returns whether another attempt can succeed where one failed with `error`.
pub(crate) fn is_transient(error: &Error) -> bool {
    matches!(
        error.get_code(),
        ErrorCode::Unavailable
            | ErrorCode::OutcomeUnknown
            | ErrorCode::Throttled
            | ErrorCode::SlowSubscriber
    )
}

/// Returns whether `error` may be specific to the node, so that the next attempt avoids it.
pub(crate) fn is_node_failure(error: &Error) -> bool {
    matches!(error.get_code(), ErrorCode::Unavailable | ErrorCode::OutcomeUnknown)
}

/// A node of release 0.5 skips an operation that it does not know, and then refuses the request as empty. Another
/// node can serve it.
pub(crate) fn convert_unknown_operation(error: Error) -> Error {
    let is_unknown = error.get_code() == ErrorCode::InvalidArgument
        && error.message.starts_with("request ")
        && error.message.ends_with(" has no operation");
    match is_unknown {
        true => Error::unavailable("the node runs an earlier release, which lacks this operation"),
        false => error,
    }
}

/// Returns the delay before the attempt that follows `error` and `retry_count` earlier retries.
pub(crate) fn get_delay(environment: &Environment, retry_count: u32, error: &Error) -> Duration {
    let limit = INITIAL_DELAY.saturating_mul(2u32.saturating_pow(retry_count)).min(MAX_DELAY);
    Duration::from_millis(error.retry_after_ms.unwrap_or(0))
        + Backoff::new(limit, limit).take_delay(environment)
}
