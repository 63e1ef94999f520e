//! Classifies the failures of requests.

use std::error::Error;
use std::iter::successors;

use object_store::RetryError;

use super::Cloud;
use crate::BucketError;

/// The causes of a 400, a 404 or a 409 that a retry cannot change. Azure's start with `ContainerNotFound`.
const REFUSAL_CODES: [&str; 10] = [
    "NoSuchBucket",
    "InvalidBucketName",
    "AuthorizationHeaderMalformed",
    "ContainerNotFound",
    "ContainerBeingDeleted",
    "InvalidResourceName",
    "InvalidAuthenticationInfo",
    "BlobArchived",
    "BlobImmutableDueToPolicy",
    "BlobImmutableDueToLegalHold",
];
/// The code of S3 and Google, and that of Azure.
const ABSENCE_CODES: [&str; 2] = ["NoSuchKey", "BlobNotFound"];
/// The codes of Ceph and MinIO. Full disks have the status 507.
const QUOTA_CODES: [&str; 2] = ["QuotaExceeded", "XMinioAdminBucketQuotaExceeded"];
/// The codes with which servers reject a body that does not match its checksum.
const CHECKSUM_MISMATCH_CODES: [&str; 4] =
    ["BadDigest", "XAmzContentChecksumMismatch", "InvalidDigest", "Md5Mismatch"];
/// With SSE-KMS, S3 can pass on the key service's throttling with the status 400.
const THROTTLING_CODES: [&str; 2] = ["ThrottlingException", "KMS.ThrottlingException"];
/// How `object_store` reports one throttled key of a bulk deletion on S3, Azure and Google.
const THROTTLED_KEY_MESSAGES: [&str; 3] =
    ["(code: SlowDown)", "(code: 503)", ": 429 Too Many Requests"];
/// Failures that `object_store` reports without a status: one key of a bulk deletion, likewise, and the
/// redirect that answers a request to the wrong region.
const REFUSAL_MESSAGES: [&str; 4] =
    ["(code: AccessDenied)", "(code: 403)", ": 403 Forbidden", "without LOCATION"];

/// The status and the body of an error response.
struct ErrorResponse<'a> {
    status: u16,
    body: &'a str,
}

impl<'a> ErrorResponse<'a> {
    /// Returns the response that caused `error`, if one arrived.
    fn from_error(error: &'a object_store::Error) -> Option<Self> {
        let cause = iterate_causes(error).find_map(|cause| cause.downcast_ref::<RetryError>())?;
        Some(Self { status: cause.status()?.as_u16(), body: cause.body().unwrap_or_default() })
    }

    fn get_element(&self, name: &str) -> &'a str {
        get_xml_element(self.body, name)
    }
}

/// Returns the text of the first element `name` in `xml`, or an empty string.
pub(super) fn get_xml_element<'a>(xml: &'a str, name: &str) -> &'a str {
    let rest = xml.split_once(&format!("<{name}>")).unwrap_or_default().1;
    rest.split_once('<').unwrap_or_default().0
}

fn iterate_causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    successors(Some(error), |&cause| cause.source())
}

/// Returns the message of `error`, with each cause that it does not include. Of a response's body it
/// keeps the code and the message, because other elements repeat the request's session token.
fn describe_error(error: &object_store::Error, response: Option<&ErrorResponse>) -> String {
    let causes = iterate_causes(error).map(ToString::to_string);
    let message = causes.reduce(|message, cause| {
        if message.contains(&cause) { message } else { format!("{message}: {cause}") }
    });
    let message = message.unwrap_or_default();
    let Some(response) = response.filter(|response| !response.body.is_empty()) else {
        return message;
    };
    let summary = match response.get_element("Code") {
        "" => "the body has no error code".to_owned(),
        code => format!("{code}: {}", response.get_element("Message")),
    };
    message.replace(response.body, &summary)
}

/// Returns whether `error` is a response with `status`.
pub(super) fn has_status(error: &object_store::Error, status: u16) -> bool {
    ErrorResponse::from_error(error).is_some_and(|response| response.status == status)
}

/// Returns whether the server has compared an upload's body with its checksum, and rejected it.
pub(super) fn is_checksum_mismatch(error: &object_store::Error) -> bool {
    ErrorResponse::from_error(error)
        .is_some_and(|response| CHECKSUM_MISMATCH_CODES.contains(&response.get_element("Code")))
}

/// Returns whether a deletion has found no object, which Google and Azure report as an error.
pub(super) fn is_already_deleted(error: &object_store::Error) -> bool {
    // A key of a bulk deletion has no response of its own.
    matches!(error, object_store::Error::NotFound { .. })
        && ErrorResponse::from_error(error)
            .is_none_or(|response| ABSENCE_CODES.contains(&response.get_element("Code")))
}

/// Converts the failure of a request for `name`. Only one of [`ABSENCE_CODES`] proves that an object is absent:
/// a read lease depends on that, and a proxy without a backend also answers 404.
pub(super) fn classify_error(cloud: Cloud, name: &str, error: &object_store::Error) -> BucketError {
    let response = ErrorResponse::from_error(error);
    let message = describe_error(error, response.as_ref());
    match response.map(|response| (response.status, response.get_element("Code"))) {
        Some((404, code)) if ABSENCE_CODES.contains(&code) => BucketError::NotFound(name.into()),
        Some((400..=499, code)) if REFUSAL_CODES.contains(&code) => BucketError::Refused(message),
        Some((409 | 412, _)) => BucketError::Conflict(name.into()),
        Some((status, code)) if status == 507 || QUOTA_CODES.contains(&code) => {
            BucketError::Full(message)
        }
        Some((401 | 403 | 501, _)) => BucketError::Refused(message),
        Some((429 | 503, _)) => BucketError::SlowDown(message),
        Some((_, code)) if THROTTLING_CODES.contains(&code) => BucketError::SlowDown(message),
        None if THROTTLED_KEY_MESSAGES.iter().any(|text| message.contains(text)) => {
            BucketError::SlowDown(message)
        }
        None if message.contains("URL scheme is not allowed") => {
            let prefix = cloud.get_variable_prefix();
            BucketError::Refused(format!("an http:// endpoint needs {prefix}_ALLOW_HTTP=true"))
        }
        None if REFUSAL_MESSAGES.iter().any(|text| message.contains(text)) => {
            BucketError::Refused(message)
        }
        _ => BucketError::Transient(message),
    }
}
