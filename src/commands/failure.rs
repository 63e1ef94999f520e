//! Error messages and exit codes.

use std::process::ExitCode;

use logkv_protocol::json::ErrorBody;
use logkv_protocol::{Error, ErrorCode};
use logkv_storage::SettingsError;

use super::output::{OutputClosed, escape_json, print_notice};

/// `logkv status --check` found problems.
#[derive(Debug, thiserror::Error)]
#[error("the cluster reports {0} problem(s)")]
pub struct Unhealthy(pub usize);

const UNHEALTHY_EXIT_CODE: u8 = 9;

/// Groups the error codes by what a script does next. Invalid usage also exits with 2.
fn get_exit_code(code: ErrorCode) -> u8 {
    match code {
        ErrorCode::Unspecified | ErrorCode::DataCorrupt => 1,
        ErrorCode::InvalidArgument | ErrorCode::TooLarge => 2,
        ErrorCode::NotFound => 3,
        ErrorCode::ConditionFailed => 4,
        ErrorCode::Unauthenticated | ErrorCode::PermissionDenied => 5,
        ErrorCode::HistoryExpired | ErrorCode::FutureTxid => 6,
        ErrorCode::Unavailable | ErrorCode::Throttled | ErrorCode::SlowSubscriber => 7,
        ErrorCode::OutcomeUnknown | ErrorCode::RequestIdExpired => 8,
        ErrorCode::QuotaExceeded => 10,
    }
}

/// Prints `error` to standard error and returns its exit code. A reader that closed standard
/// output has all the output that it needs, so that is a success.
pub fn report_error(error: &anyhow::Error, is_json: bool) -> ExitCode {
    if error.is::<OutputClosed>() {
        return ExitCode::SUCCESS;
    }
    let code = if error.is::<SettingsError>() {
        ErrorCode::InvalidArgument
    } else {
        ErrorCode::Unspecified
    };
    let mut details =
        error.downcast_ref::<Error>().cloned().unwrap_or_else(|| Error::new(code, ""));
    let message = format!("{error:#}");
    if is_json {
        details.message = message.replacen(&details.to_string(), &details.message, 1);
        let body = serde_json::to_string(&ErrorBody::from(&details)).unwrap_or(message);
        print_notice(&escape_json(&body));
    } else {
        print_notice(&format!("error: {message}"));
    }
    match error.is::<Unhealthy>() {
        true => UNHEALTHY_EXIT_CODE.into(),
        false => get_exit_code(details.get_code()).into(),
    }
}

/// Prints the parser's `error` to standard error and returns its exit code.
pub fn report_usage_error(error: &clap::Error) -> ExitCode {
    print_notice(error.to_string().trim_end());
    get_exit_code(ErrorCode::InvalidArgument).into()
}
