//! An HTTP client that checks the body of each listing.
//!
//! S3 can answer 200 with an error document, and `object_store` parses any well-formed XML as an empty
//! listing, which would pass for the end of the log.

use std::io;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

#[derive(Debug)]
pub(super) struct CheckedConnector;

impl HttpConnector for CheckedConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckedClient(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct CheckedClient(HttpClient);

#[async_trait]
impl HttpService for CheckedClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        if !body.trim_ascii_end().ends_with(b"</ListBucketResult>") {
            let cause = io::Error::other("the body is not a complete ListBucketResult");
            return Err(HttpError::new(HttpErrorKind::Decode, cause));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}
