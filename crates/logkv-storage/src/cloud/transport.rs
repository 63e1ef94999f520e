//! The HTTP client, which counts the bytes of an upload and discards those of an abandoned one.
//!
//! The client of `object_store` shows neither its request bodies nor its socket options.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::{Body, Certificate, Client, NoProxy, Proxy};

use super::resolver::ProcessResolver;
use crate::progress::TransferProgress;

/// The spellings of `true` in `object_store`.
pub(super) const TRUE_VALUES: [&str; 5] = ["true", "1", "on", "yes", "y"];

pub(super) fn is_enabled(options: &ClientOptions, key: ClientConfigKey) -> bool {
    options
        .get_config_value(&key)
        .is_some_and(|value| TRUE_VALUES.contains(&&*value.to_lowercase()))
}

pub(super) fn create_client(
    options: &ClientOptions,
    uses_proxy: bool,
) -> Result<Client, Box<dyn Error + Send + Sync>> {
    let get_option = |key| options.get_config_value(&key).unwrap_or_default().to_lowercase();
    let get_timeout = |key| humantime::parse_duration(&get_option(key));
    let mut builder = Client::builder()
        .user_agent(concat!("logkv/", env!("CARGO_PKG_VERSION")))
        .http1_only()
        .https_only(!is_enabled(options, ClientConfigKey::AllowHttp))
        .danger_accept_invalid_certs(is_enabled(options, ClientConfigKey::AllowInvalidCertificates))
        .connect_timeout(get_timeout(ClientConfigKey::ConnectTimeout)?)
        .timeout(get_timeout(ClientConfigKey::Timeout)?)
        .pool_max_idle_per_host(
            get_option(ClientConfigKey::PoolMaxIdlePerHost).parse().unwrap_or(usize::MAX),
        )
        .dns_resolver(ProcessResolver)
        // The kernel would otherwise send its buffer after the close, and take a slow link from the retry.
        .tcp_linger(Duration::ZERO);
    if let Some(bundle) = options.get_config_value(&ClientConfigKey::ProxyCaCertificate) {
        builder = builder.tls_certs_merge(Certificate::from_pem_bundle(bundle.as_bytes())?);
    }
    if !uses_proxy {
        builder = builder.no_proxy();
    } else if let Some(url) = options.get_config_value(&ClientConfigKey::ProxyUrl) {
        let excluded_hosts = NoProxy::from_string(&get_option(ClientConfigKey::ProxyExcludes));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded_hosts));
    }
    Ok(builder.build()?)
}

/// Sends `request`, and counts its body in its [`TransferProgress`] extension, if it has one.
pub(super) async fn send_request(
    client: &Client,
    mut request: HttpRequest,
) -> Result<HttpResponse, HttpError> {
    let progress: Arc<TransferProgress> = request.extensions_mut().remove().unwrap_or_default();
    let request = request.map(|body| match body.as_bytes() {
        Some(bytes) => Body::from(bytes.clone()),
        None => Body::wrap(body.map_frame(move |frame| {
            frame.map_data(|chunk| Bytes::from_owner(CountedChunk(chunk, progress.clone())))
        })),
    });
    let response = client.execute(request.try_into().map_err(convert_error)?).await;
    let response = http::Response::from(response.map_err(convert_error)?);
    Ok(response.map(|body| HttpResponseBody::new(body.map_err(convert_error))))
}

fn convert_error(error: reqwest::Error) -> HttpError {
    // `object_store` repeats a request for credentials unless it is invalid. Its own message has the URL.
    let kind =
        if error.is_builder() { HttpErrorKind::InvalidRequest } else { HttpErrorKind::Request };
    HttpError::new(kind, error.without_url())
}

/// A part of a body. The HTTP client drops it once it has written it to the connection.
struct CountedChunk(Bytes, Arc<TransferProgress>);

impl AsRef<[u8]> for CountedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for CountedChunk {
    fn drop(&mut self) {
        self.1.record_bytes(self.0.len());
    }
}
