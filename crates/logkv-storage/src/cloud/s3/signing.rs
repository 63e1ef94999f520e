//! Signs requests with the bucket's time while the host's wall clock is wrong.
//!
//! S3 refuses a signature whose time is over 15 minutes from its own, and `object_store` always signs with
//! the wall clock. Like the AWS SDKs, the signer takes the offset from the `Date` of such a refusal.

use std::error::Error;
use std::sync::Arc;
use std::time::SystemTime;

use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode,
    sign,
};
use aws_sigv4::sign::v4::SigningParams;
use object_store::aws::AwsCredentialProvider;
use object_store::client::{HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use parking_lot::Mutex;

use super::versions::VersionListing;
use crate::cloud::observations::{MIN_CLOCK_OFFSET, get_wall_time, parse_date};

const FORBIDDEN: u16 = 403;

#[derive(Clone, Debug)]
pub struct S3Signer {
    credentials: AwsCredentialProvider,
    /// Absent while the wall clock is right.
    offset: Arc<Mutex<Option<ClockOffset>>>,
}

/// The two clocks at one instant.
#[derive(Clone, Copy, Debug)]
struct ClockOffset {
    wall_time: SystemTime,
    bucket_time: SystemTime,
}

impl ClockOffset {
    fn get_bucket_time(self) -> SystemTime {
        match get_wall_time().duration_since(self.wall_time) {
            Ok(elapsed) => self.bucket_time + elapsed,
            Err(error) => self.bucket_time - error.duration(),
        }
    }
}

impl S3Signer {
    pub fn new(credentials: AwsCredentialProvider) -> Self {
        Self { credentials, offset: Arc::default() }
    }

    /// With `is_changed`, `request` has changed since `object_store` signed it.
    pub async fn execute_request(
        &self,
        client: &HttpClient,
        mut request: HttpRequest,
        is_changed: bool,
    ) -> Result<HttpResponse, HttpError> {
        match VersionListing::apply_to_request(&mut request) {
            Some(listing) => {
                listing.take_body(self.send_at_bucket_time(client, request, true).await?).await
            }
            None => self.send_at_bucket_time(client, request, is_changed).await,
        }
    }

    async fn send_at_bucket_time(
        &self,
        client: &HttpClient,
        request: HttpRequest,
        needs_signature: bool,
    ) -> Result<HttpResponse, HttpError> {
        let offset = *self.offset.lock();
        let signing_time = offset.map_or_else(get_wall_time, ClockOffset::get_bucket_time);
        let new_signing_time = (needs_signature || offset.is_some()).then_some(signing_time);
        let response = self.send_request(client, request.clone(), new_signing_time).await?;
        if response.status() != FORBIDDEN {
            return Ok(response);
        }
        // The refusal of a HEAD has no body to name its cause. Its `Date` may be absent, or cached from
        // before the server's clock stepped back, so the wall clock is a candidate too.
        let wall_time = get_wall_time();
        let mut candidates = parse_date(&response).into_iter().chain([wall_time]);
        let Some(bucket_time) = candidates.find(|time| are_far_apart(*time, signing_time)) else {
            return Ok(response);
        };
        // A refused request had no effect, so the caller still knows the outcome of every attempt.
        let second_response = self.send_request(client, request, Some(bucket_time)).await?;
        if second_response.status() != FORBIDDEN {
            *self.offset.lock() = are_far_apart(bucket_time, wall_time)
                .then_some(ClockOffset { wall_time, bucket_time });
        } else if bucket_time == wall_time {
            // The first refusal names the cause, and the second only the wrong time.
            return Ok(response);
        }
        Ok(second_response)
    }

    async fn send_request(
        &self,
        client: &HttpClient,
        mut request: HttpRequest,
        signing_time: Option<SystemTime>,
    ) -> Result<HttpResponse, HttpError> {
        if let Some(time) = signing_time {
            let outcome = self.replace_signature(&mut request, time).await;
            outcome.map_err(|error| {
                HttpError::new(HttpErrorKind::Request, std::io::Error::other(error))
            })?;
        }
        client.execute(request).await
    }

    /// Leaves a request as it is if that is unsigned, or signed with the key of a directory bucket's session.
    async fn replace_signature(
        &self,
        request: &mut HttpRequest,
        time: SystemTime,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        if request.headers().contains_key("x-amz-s3session-token") {
            return Ok(());
        }
        let Some(authorization) = request.headers_mut().remove("authorization") else {
            return Ok(());
        };
        // The scope ends with `/REGION/s3/aws4_request`, and no slash follows it.
        let region =
            authorization.to_str()?.rsplit('/').nth(2).ok_or("the signature has no region")?;
        for name in ["x-amz-date", "x-amz-security-token"] {
            request.headers_mut().remove(name);
        }
        let credential = self.credentials.get_credential().await?;
        let (key_id, secret_key) = (&credential.key_id, &credential.secret_key);
        let identity =
            Credentials::new(key_id, secret_key, credential.token.clone(), None, "logkv").into();
        let mut settings = SigningSettings::default();
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        let parameters = SigningParams::builder().identity(&identity).region(region).name("s3");
        let parameters = parameters.time(time).settings(settings).build()?.into();
        let headers =
            request.headers().iter().map(|(name, value)| Ok((name.as_str(), value.to_str()?)));
        let headers = headers.collect::<Result<Vec<_>, Box<dyn Error + Send + Sync>>>()?;
        let digest = headers.iter().find(|(name, _)| *name == "x-amz-content-sha256");
        let body = SignableBody::Precomputed(digest.ok_or("the request has no digest")?.1.into());
        let (method, uri) = (request.method().as_str(), request.uri().to_string());
        let signable = SignableRequest::new(method, uri, headers.into_iter(), body)?;
        let (instructions, _) = sign(signable, &parameters)?.into_parts();
        instructions.apply_to_request_http1x(request);
        Ok(())
    }
}

fn are_far_apart(first: SystemTime, second: SystemTime) -> bool {
    first.duration_since(second).unwrap_or_else(|error| error.duration()) > MIN_CLOCK_OFFSET
}
