//! The protocol of Google Cloud Storage, translated into that of S3.
//!
//! Its XML API differs in the credential, the condition of a create, the deletion of an absent object, and a limit on
//! the writes of one name. Bulk deletions are batches of its JSON API.

use std::collections::HashMap;
use std::fmt::Write;
use std::time::Duration;

use http::header::{AUTHORIZATION, CONTENT_TYPE, IF_NONE_MATCH};
use http::{HeaderValue, Request, Response, StatusCode};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpError};
use subtle::ConstantTimeEq;
use tokio::time::Instant;

use crate::Method;
use crate::operations::Operations;

const NAME_WRITE_INTERVAL: Duration = Duration::from_secs(1);
const BATCH_PATH: &str = "/batch/storage/v1";
const MAX_BATCH_CALLS: usize = 100;
const BATCH_BOUNDARY: &str = "batch_response";

pub(crate) struct GoogleService {
    /// It checks no signature.
    service: S3Service,
    operations: Operations,
    authorization: String,
    /// By key, the times of the writes that were admitted within [`NAME_WRITE_INTERVAL`].
    write_times: Mutex<HashMap<String, Instant>>,
}

impl GoogleService {
    pub(crate) fn new(operations: Operations, bearer_token: &str) -> Self {
        let service = S3ServiceBuilder::new(operations.clone()).build();
        let authorization = format!("Bearer {bearer_token}");
        Self { service, operations, authorization, write_times: Mutex::default() }
    }

    pub(crate) async fn handle_request(
        &self,
        mut request: Request<Body>,
    ) -> Result<Response<Body>, HttpError> {
        let authorization = request.headers_mut().remove(AUTHORIZATION);
        let authorization = authorization.as_ref().map_or(&[][..], HeaderValue::as_bytes);
        if !bool::from(authorization.ct_eq(self.authorization.as_bytes())) {
            return refuse_request(request, StatusCode::UNAUTHORIZED, "AuthenticationRequired")
                .await;
        }
        if request.uri().path() == BATCH_PATH {
            return self.delete_batch(request).await;
        }
        let path = urlencoding::decode(request.uri().path()).unwrap_or_default();
        let key = path.splitn(3, '/').nth(2).unwrap_or_default().to_owned();
        if request.method() == http::Method::PUT {
            // The limit applies before the condition, which is the worse order for a client.
            if !self.admit_write(&key) {
                return refuse_request(request, StatusCode::TOO_MANY_REQUESTS, "SlowDown").await;
            }
            let headers = request.headers_mut();
            headers.remove(IF_NONE_MATCH);
            match headers.get("x-goog-if-generation-match") {
                None => {}
                Some(generation) if generation == "0" => {
                    headers.insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
                }
                Some(_) => {
                    return refuse_request(request, StatusCode::NOT_IMPLEMENTED, "NotImplemented")
                        .await;
                }
            }
        } else if request.method() == http::Method::DELETE {
            match self.admit_deletion(&key) {
                StatusCode::NO_CONTENT => {}
                status @ StatusCode::NOT_FOUND => {
                    return refuse_request(request, status, "NoSuchKey").await;
                }
                status => return refuse_request(request, status, "SlowDown").await,
            }
        }
        let mut response = self.service.call(request).await?;
        // Every object has one, also without versioning.
        response.headers_mut().insert("x-goog-generation", HeaderValue::from_static("1"));
        Ok(response)
    }

    fn admit_write(&self, key: &str) -> bool {
        let (now, mut write_times) = (Instant::now(), self.write_times.lock());
        write_times.retain(|_, time| now - *time < NAME_WRITE_INTERVAL);
        if write_times.contains_key(key) {
            let mut statistics = self.operations.store.statistics.lock();
            statistics.update_counters(key, |counters| counters.throttled_count += 1);
            return false;
        }
        write_times.insert(key.into(), now).is_none()
    }

    /// Returns the status of a deletion of `key`, which the caller then executes if that is a success.
    fn admit_deletion(&self, key: &str) -> StatusCode {
        match self.operations.store.get_metadata(key) {
            None => StatusCode::NOT_FOUND,
            Some(_) if self.admit_write(key) => StatusCode::NO_CONTENT,
            Some(_) => StatusCode::TOO_MANY_REQUESTS,
        }
    }

    async fn delete_batch(&self, request: Request<Body>) -> Result<Response<Body>, HttpError> {
        let body = request.into_body().collect().await.map_err(HttpError::new)?.to_bytes();
        let body = String::from_utf8_lossy(&body);
        let Some(calls) = parse_batch(&body, &self.operations.bucket_name) else {
            return Ok(create_error(StatusCode::BAD_REQUEST, "InvalidArgument"));
        };
        let (mut deleted_keys, mut body) = (Vec::new(), String::new());
        for (content_id, key) in calls {
            let status = self.admit_deletion(&key);
            deleted_keys.extend(status.is_success().then_some(key));
            let head =
                format!("Content-Type: application/http\r\nContent-ID: <response-{content_id}>");
            write!(body, "--{BATCH_BOUNDARY}\r\n{head}\r\n\r\nHTTP/1.1 {status}\r\n\r\n\r\n")
                .expect("a string accepts any text");
        }
        let name = &self.operations.bucket_name;
        if !deleted_keys.is_empty()
            && let Err(error) = self.operations.delete_keys(name, Method::Post, deleted_keys).await
        {
            let status = error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
            return Ok(create_error(status, error.code().as_str()));
        }
        let content_type = format!("multipart/mixed; boundary={BATCH_BOUNDARY}");
        let response = Response::builder().header(CONTENT_TYPE, content_type);
        let response = response.body(format!("{body}--{BATCH_BOUNDARY}--\r\n").into());
        response.map_err(|error| HttpError::new(error.into()))
    }
}

/// Returns each call's `Content-ID` and key, if all calls are deletions in `bucket_name`.
fn parse_batch<'a>(body: &'a str, bucket_name: &str) -> Option<Vec<(&'a str, String)>> {
    let content_ids = body.lines().filter_map(|line| {
        let (name, value) = line.split_once(':')?;
        name.eq_ignore_ascii_case("content-id").then(|| value.trim_matches([' ', '<', '>']))
    });
    let request_lines = body.lines().filter_map(|line| line.strip_suffix(" HTTP/1.1"));
    let prefix = format!("DELETE /storage/v1/b/{bucket_name}/o/");
    let keys = request_lines
        .map(|line| Some(urlencoding::decode(line).ok()?.strip_prefix(&prefix)?.to_owned()));
    let calls: Vec<_> =
        content_ids.zip(keys).map(|(id, key)| Some((id, key?))).collect::<Option<_>>()?;
    (1..=MAX_BATCH_CALLS).contains(&calls.len()).then_some(calls)
}

/// Reads the body first, since a client that is still sending would see a reset instead of the response.
async fn refuse_request(
    request: Request<Body>,
    status: StatusCode,
    code: &str,
) -> Result<Response<Body>, HttpError> {
    let mut body = request.into_body();
    while body.frame().await.transpose().map_err(HttpError::new)?.is_some() {}
    Ok(create_error(status, code))
}

fn create_error(status: StatusCode, code: &str) -> Response<Body> {
    let body = format!("<Error><Code>{code}</Code><Message>{status}</Message></Error>");
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    response
}
