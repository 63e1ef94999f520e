//! The public error, which is the same in every interface.

use std::fmt;
use std::time::Duration;

use derive_more::{Deref, DerefMut, Display, From, Into};
use prost::Message;
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};

use crate::v1::status_details::Detail;
use crate::{ErrorCode, RequestId, Timestamp, Txid, v1};

/// Identifies a [`v1::Error`] among the details of a gRPC status.
const TYPE_URL: &str = "type.googleapis.com/logkv.v1.Error";
/// nginx accepts 4 KiB of response headers, and a status holds a key, and its message three times.
const MAX_STATUS_MESSAGE_BYTES: usize = 320;

/// The result of a public operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A boxed [`v1::Error`], whose fields it dereferences to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Deref, DerefMut, Display, From, Into)]
#[deref(forward)]
#[deref_mut(forward)]
#[display("{}: {}", _0.code().get_name(), _0.message)]
pub struct Error(Box<v1::Error>);

impl std::error::Error for Error {}

impl ErrorCode {
    /// Returns the name in JSON and in messages, the HTTP status, and the gRPC code.
    const fn get_representations(self) -> (&'static str, u16, Code) {
        match self {
            Self::Unspecified => ("unspecified", 500, Code::Unknown),
            Self::InvalidArgument => ("invalid_argument", 400, Code::InvalidArgument),
            Self::TooLarge => ("too_large", 413, Code::InvalidArgument),
            Self::Unauthenticated => ("unauthenticated", 401, Code::Unauthenticated),
            Self::PermissionDenied => ("permission_denied", 403, Code::PermissionDenied),
            Self::NotFound => ("not_found", 404, Code::NotFound),
            Self::RequestIdExpired => ("request_id_expired", 409, Code::FailedPrecondition),
            Self::HistoryExpired => ("history_expired", 410, Code::OutOfRange),
            Self::ConditionFailed => ("condition_failed", 412, Code::FailedPrecondition),
            Self::FutureTxid => ("future_txid", 416, Code::OutOfRange),
            Self::Throttled => ("throttled", 429, Code::ResourceExhausted),
            Self::Unavailable => ("unavailable", 503, Code::Unavailable),
            Self::OutcomeUnknown => ("outcome_unknown", 504, Code::DeadlineExceeded),
            Self::SlowSubscriber => ("slow_subscriber", 429, Code::Aborted),
            Self::DataCorrupt => ("data_corrupt", 500, Code::DataLoss),
            Self::QuotaExceeded => ("quota_exceeded", 507, Code::ResourceExhausted),
        }
    }

    /// Returns the name in JSON and in messages, such as `history_expired`.
    pub const fn get_name(self) -> &'static str {
        self.get_representations().0
    }

    /// Returns the HTTP status.
    pub const fn get_http_status(self) -> u16 {
        self.get_representations().1
    }
}

impl Error {
    /// Creates an error without details.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        v1::Error { code: code.into(), message: message.into(), ..Default::default() }.into()
    }

    /// The request is malformed.
    pub fn invalid_argument(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidArgument, message)
    }

    /// The request is past a size limit.
    pub fn too_large(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::TooLarge, message)
    }

    /// The request was not applied and may be retried.
    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::Unavailable, message)
    }

    /// The request was not applied and may be retried after `retry_after`.
    pub fn throttled(message: impl Into<String>, retry_after: Duration) -> Self {
        let mut error = Self::new(ErrorCode::Throttled, message);
        error.retry_after_ms = Some(retry_after.as_millis() as u64);
        error
    }

    /// `tenant` has `size_bytes`, which is over its `quota_bytes`.
    pub fn quota_exceeded(tenant: impl fmt::Display, size_bytes: u64, quota_bytes: u64) -> Self {
        let message = format!(
            "tenant {tenant} has {size_bytes} bytes of keys and values, over its storage_bytes \
             of {quota_bytes}; only transactions of deletes are accepted"
        );
        let mut error = Self::new(ErrorCode::QuotaExceeded, message);
        let limit = error.exceeded_limit.insert(Default::default());
        (limit.storage_bytes, limit.size_bytes) = (Some(quota_bytes), Some(size_bytes));
        error
    }

    /// `tenant` is over its `writes_per_s`, and may retry after `retry_after`.
    pub fn write_rate_exceeded(
        tenant: impl fmt::Display,
        writes_per_s: u64,
        retry_after: Duration,
    ) -> Self {
        let message = format!("tenant {tenant} is over its writes_per_s of {writes_per_s}");
        let mut error = Self::throttled(message, retry_after);
        error.exceeded_limit.insert(Default::default()).writes_per_s = Some(writes_per_s);
        error
    }

    /// The write may have been applied.
    pub fn outcome_unknown(cause: impl fmt::Display, request_id: RequestId) -> Self {
        let message = format!("{cause}; retry the write with request_id {request_id}");
        let mut error = Self::new(ErrorCode::OutcomeUnknown, message);
        error.request_id = Some(request_id.to_bytes());
        error
    }

    /// `point`, a txid or a time, is below the retention floor.
    pub fn history_expired(point: impl fmt::Display, retention_floor: Txid) -> Self {
        let message = format!("{point} is below retention_floor_txid {retention_floor}");
        let mut error = Self::new(ErrorCode::HistoryExpired, message);
        error.retention_floor_txid = Some(retention_floor.0);
        error
    }

    /// A change of a setting names no version. `current_version` is the store's.
    pub fn missing_settings_version(current_version: u64) -> Self {
        let mut error = Self::invalid_argument(format!(
            "settings_version is absent, so this attempt is not applied; send the current one, \
             settings_version={current_version}, and the same in each repeat"
        ));
        error.settings_version = Some(current_version);
        error
    }

    /// `txid` is strictly between `previous_txid` and `next_txid`, where the store has assigned none.
    pub fn skipped_txid(txid: Txid, previous_txid: Txid, next_txid: Txid) -> Self {
        let mut error = Self::history_expired(txid, next_txid);
        error.message = format!(
            "txid {txid} is not in this store, whose txids skip from {previous_txid} to {next_txid}; \
             it was computed or truncated, is from another store, or was lost in a restore"
        );
        error.previous_txid = Some(previous_txid.0);
        error
    }

    /// `time` is between the last commit that a copy has kept, with `previous_txid`, and the copy's start at `next_time`.
    pub fn lost_time(time: Timestamp, previous_txid: Txid, next_time: Timestamp) -> Self {
        let mut error = Self::history_expired(time, previous_txid).with_earliest_time(next_time);
        error.message = format!(
            "time {time} is not in this store, which lacks what its original may have committed \
             after txid {previous_txid} and before {next_time}, as after a restore"
        );
        error.previous_txid = Some(previous_txid.0);
        error
    }

    /// The version of `key` is `txid`, which is 0 if it is absent, and not as `expectation` says.
    pub fn condition_failed(key: &str, txid: u64, expectation: impl fmt::Display) -> Self {
        let mut message =
            format!("key {key:?} is {}; expected {expectation}", describe_version(txid));
        shorten_message(&mut message);
        let mut error = Self::new(ErrorCode::ConditionFailed, message);
        (error.key, error.txid) = (Some(key.into()), Some(txid));
        error
    }

    /// A key under `prefix` has changed at `txid`, after `unchanged_since`.
    pub fn prefix_changed(prefix: &str, txid: Txid, unchanged_since: Txid) -> Self {
        let mut error = Self::condition_failed(prefix, txid.0, "");
        error.message = format!(
            "a key has changed at txid {txid}; expected none after txid {unchanged_since} under prefix {prefix:?}"
        );
        shorten_message(&mut error.message);
        error
    }

    /// `txid` is not committed yet.
    pub fn future_txid(txid: Txid, committed_txid: Txid) -> Self {
        let message = format!("txid {txid} is above committed_txid {committed_txid}");
        let mut error = Self::new(ErrorCode::FutureTxid, message);
        error.committed_txid = Some(committed_txid.0);
        error
    }

    /// Adds the txid after which the stream that this error ends can be resumed.
    pub fn with_resume_txid(mut self, resume_txid: Txid) -> Self {
        self.resume_txid = Some(resume_txid.0);
        self
    }

    /// Adds the commit time of the retention floor.
    pub fn with_earliest_time(mut self, time: Timestamp) -> Self {
        self.message += &format!("; the earliest time is {time}");
        self.earliest_time = Some(time.to_string());
        self
    }

    /// Returns the code.
    pub fn get_code(&self) -> ErrorCode {
        self.0.code()
    }

    /// Returns the error that a node put in `status`, or `None` if the transport produced it.
    pub fn from_status(status: &Status) -> Option<Self> {
        let details = v1::StatusDetails::decode(status.details()).ok()?.details;
        Some(details.into_iter().find(|detail| detail.type_url == TYPE_URL)?.error?.into())
    }
}

/// Describes a key whose version is `txid`, or which is absent if that is 0.
pub fn describe_version(txid: u64) -> String {
    if txid == 0 { "absent".into() } else { format!("at txid {txid}") }
}

impl From<v1::Error> for Error {
    fn from(error: v1::Error) -> Self {
        Self(Box::new(error))
    }
}

impl From<Error> for v1::Error {
    fn from(error: Error) -> Self {
        *error.0
    }
}

impl From<Error> for Status {
    fn from(mut error: Error) -> Self {
        shorten_message(&mut error.message);
        let (_, _, code) = error.get_code().get_representations();
        let message = error.to_string();
        let detail = Detail { type_url: TYPE_URL.into(), error: Some(error.into()) };
        let details = v1::StatusDetails { code: code.into(), message, details: vec![detail] };
        Self::with_details(code, &details.message, details.encode_to_vec().into())
    }
}

/// Removes the middle of a long message, which is part of a key or a prefix.
fn shorten_message(message: &mut String) {
    if message.len() > MAX_STATUS_MESSAGE_BYTES {
        let start = message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES / 2);
        let end = message.ceil_char_boundary(message.len() - MAX_STATUS_MESSAGE_BYTES / 2);
        message.replace_range(start..end, "...");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::MAX_KEY_BYTES;

    #[test]
    fn failed_condition_on_the_longest_key_fits_the_headers_that_nginx_accepts() {
        for character in ["\u{44f}", "\u{1}", "%"] {
            let key = character.repeat(MAX_KEY_BYTES / character.len());
            let error = Error::condition_failed(&key, 1, "absent");
            assert!(error.encoded_len() < 2 * MAX_KEY_BYTES);
            let (status, mut headers) = (Status::from(error), Default::default());
            status.add_header(&mut headers).unwrap();
            let size_bytes: usize = headers.values().map(|value| value.len()).sum();
            assert!(size_bytes < 3500, "{character:?} takes {size_bytes} bytes");
            assert_eq!(Error::from_status(&status).unwrap().key, Some(key));
        }
    }
}
