//! An HTTP/1 client that sends a target exactly as it is written.

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http::{HeaderMap, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use logkv_runtime::{Connection, Environment};
use serde_json::Value;
use tokio::io::AsyncBufReadExt;
use tokio_stream::wrappers::LinesStream;
use tokio_util::io::StreamReader;

use super::limit_time;

#[derive(Clone)]
pub struct HttpClient {
    pub environment: Environment,
    pub address: String,
    /// No `Authorization` header is added if it is empty.
    pub token: String,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl HttpClient {
    pub async fn open_connection(&self) -> Connection {
        self.environment.get_network().connect(&self.address).await.unwrap()
    }

    pub async fn start_request(
        &self,
        method: &str,
        target: &str,
        headers: &[(&str, &str)],
        body: impl Into<Bytes>,
    ) -> Response<Incoming> {
        let stream = TokioIo::new(self.open_connection().await);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await.unwrap();
        tokio::spawn(connection);
        let mut request =
            Request::builder().method(method).uri(target).header("host", &self.address);
        if !self.token.is_empty() {
            request = request.header("authorization", format!("Bearer {}", self.token));
        }
        request =
            headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        limit_time(sender.send_request(request.body(Full::new(body.into())).unwrap()))
            .await
            .unwrap()
    }

    pub async fn send(
        &self,
        method: &str,
        target: &str,
        headers: &[(&str, &str)],
        body: impl Into<Bytes>,
    ) -> Reply {
        Reply::read(self.start_request(method, target, headers, body).await).await
    }

    pub async fn get(&self, target: &str) -> Reply {
        self.send("GET", target, &[], "").await
    }
}

impl Reply {
    pub async fn read(response: Response<Incoming>) -> Self {
        let (parts, body) = response.into_parts();
        let body = limit_time(body.collect()).await.unwrap().to_bytes();
        Self { status: parts.status.as_u16(), headers: parts.headers, body }
    }

    #[track_caller]
    pub fn get_header(&self, name: &str) -> &str {
        self.headers.get(name).unwrap_or_else(|| panic!("no {name} in {self:?}")).to_str().unwrap()
    }

    pub fn get_text(&self) -> &str {
        std::str::from_utf8(&self.body).unwrap()
    }

    #[track_caller]
    pub fn parse_json(&self) -> Value {
        assert_eq!(self.get_header("content-type"), "application/json");
        serde_json::from_slice(&self.body).unwrap()
    }

    /// Requires an error of the documented shape whose message contains `excerpt`.
    #[track_caller]
    pub fn expect_error(&self, status: u16, code: &str, excerpt: &str) {
        assert_eq!(self.status, status, "{self:?}");
        let error = &self.parse_json()["error"];
        assert_eq!(error["code"], code, "{error}");
        assert!(error["message"].as_str().unwrap().contains(excerpt), "no {excerpt:?} in {error}");
    }
}

pub fn read_lines(response: Response<Incoming>) -> BoxStream<'static, std::io::Result<String>> {
    let chunks = response.into_body().into_data_stream().map_err(std::io::Error::other);
    LinesStream::new(StreamReader::new(chunks).lines()).boxed()
}
