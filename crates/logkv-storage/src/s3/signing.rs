//! An HTTP client that signs requests with the bucket's time while the host's wall clock is wrong.
//!
//! S3 refuses a signature whose time is over 15 minutes from its own, and `object_store` always signs with
//! the wall clock. Like the AWS SDKs, this client takes the offset from the `Date` of such a refusal.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode,
    sign,
};
use aws_sigv4::sign::v4::SigningParams;
use object_store::ClientOptions;
use object_store::aws::AwsCredentialProvider;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;

use super::connector::CheckedConnector;

/// A smaller difference between the clocks is not the cause of a refusal.
const MIN_CLOCK_OFFSET: Duration = Duration::from_secs(4 * 60);
const FORBIDDEN: u16 = 403;

/// See [`crate::Bucket::get_response_time`].
pub(super) type ResponseTime = Arc<Mutex<Option<SystemTime>>>;

#[derive(Debug)]
pub(super) struct SigningConnector(pub AwsCredentialProvider, pub ResponseTime);

impl HttpConnector for SigningConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (client, credentials) = (CheckedConnector.connect(options)?, self.0.clone());
        Ok(HttpClient::new(SigningClient {
            client,
            credentials,
            offset: Mutex::default(),
            response_time: self.1.clone(),
        }))
    }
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

#[derive(Debug)]
struct SigningClient {
    client: HttpClient,
    credentials: AwsCredentialProvider,
    /// Absent while the wall clock is right.
    offset: Mutex<Option<ClockOffset>>,
    response_time: ResponseTime,
}

#[async_trait]
impl HttpService for SigningClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let offset = *self.offset.lock();
        let signing_time = offset.map(ClockOffset::get_bucket_time);
        let start_time = signing_time.unwrap_or_else(get_wall_time);
        let response = self.send_request(request.clone(), signing_time).await?;
        let refusal_time = find_refusal_time(&response);
        let Some(bucket_time) = refusal_time.filter(|time| are_far_apart(*time, start_time)) else {
            return Ok(response);
        };
        let wall_time = get_wall_time();
        *self.offset.lock() =
            are_far_apart(bucket_time, wall_time).then_some(ClockOffset { wall_time, bucket_time });
        // A refused request had no effect, so the caller still knows the outcome of every attempt.
        self.send_request(request, Some(bucket_time)).await
    }
}

impl SigningClient {
    async fn send_request(
        &self,
        mut request: HttpRequest,
        signing_time: Option<SystemTime>,
    ) -> Result<HttpResponse, HttpError> {
        if let Some(time) = signing_time {
            let outcome = self.replace_signature(&mut request, time).await;
            outcome.map_err(|error| {
                HttpError::new(HttpErrorKind::Request, std::io::Error::other(error))
            })?;
        }
        let response = self.client.execute(request).await?;
        let (time, mut latest_time) = (parse_date(&response), self.response_time.lock());
        *latest_time = time.max(*latest_time);
        Ok(response)
    }

    /// Leaves an unsigned request as it is.
    async fn replace_signature(
        &self,
        request: &mut HttpRequest,
        time: SystemTime,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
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

/// Returns the bucket's time if `response` is a refusal. That of a HEAD has no body to name its cause.
fn find_refusal_time(response: &HttpResponse) -> Option<SystemTime> {
    (response.status() == FORBIDDEN).then(|| parse_date(response))?
}

fn parse_date(response: &HttpResponse) -> Option<SystemTime> {
    httpdate::parse_http_date(response.headers().get("date")?.to_str().ok()?).ok()
}

fn are_far_apart(first: SystemTime, second: SystemTime) -> bool {
    first.duration_since(second).unwrap_or_else(|error| error.duration()) > MIN_CLOCK_OFFSET
}

#[allow(clippy::disallowed_methods, reason = "the simulator does not run the S3 client")]
fn get_wall_time() -> SystemTime {
    SystemTime::now()
}
