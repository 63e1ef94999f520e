//! What a client leaves unread or unsent counts against its own tenant, on every interface.

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use http::{Request, Response};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use logkv_compute::MemoryLimits;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::{ErrorCode, v1};
use prost::Message;
use tonic::body::Body;

use crate::support::*;

const VALUE_BYTES: usize = 1 << 20;
/// The values that fit in the share of one tenant.
const SHARE_VALUE_COUNT: usize = 4;

/// A connection of the tenant `acme` whose window holds only the start of each response.
struct StalledClient {
    cluster: Cluster,
    token: String,
    sender: SendRequest<Body>,
}

impl StalledClient {
    async fn start() -> Self {
        let pool_size_bytes = 2 * SHARE_VALUE_COUNT * VALUE_BYTES;
        let memory_limits = MemoryLimits { pool_size_bytes, ..MemoryLimits::new(0) };
        let cluster = Cluster::start_with(ClusterConfig {
            node_count: 1,
            memory_limits,
            ..Default::default()
        })
        .await;
        for tenant in ["acme", "other"] {
            cluster.admin.put(tenant, "k", vec![b'v'; VALUE_BYTES]).await.unwrap();
        }
        let scope = v1::Scope::Write.into();
        let request = v1::CreateTokenRequest { tenant: "acme".into(), scope, ..Default::default() };
        let token = cluster.admin.create_token(request).await.unwrap().token;
        let socket = cluster.create_api(Interface::Http, 0, "").http.open_connection().await;
        let handshake = Builder::new(TokioExecutor::new())
            .initial_stream_window_size(1024)
            .handshake(TokioIo::new(socket));
        let (sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        Self { cluster, token, sender }
    }

    async fn send_request(
        &self,
        request: http::request::Builder,
        path: &str,
        body: Body,
    ) -> Response<Incoming> {
        let request = request.uri(self.cluster.get_url(0) + path);
        let request = request.header("authorization", format!("Bearer {}", self.token)).body(body);
        limit_time(self.sender.clone().send_request(request.unwrap())).await.unwrap()
    }

    async fn get_resource(&self, resource: &str) -> Response<Incoming> {
        self.send_request(
            Request::builder(),
            &format!("/v1/tenants/acme/{resource}"),
            Body::empty(),
        )
        .await
    }

    async fn call_method(&self, method: &str, body: Body) -> Response<Incoming> {
        let request = Request::builder().method("POST").header("content-type", "application/grpc");
        self.send_request(request, &format!("/logkv.v1.KeyValue/{method}"), body).await
    }

    /// Waits until the gets of `acme` are throttled, and requires that another tenant is served.
    async fn expect_only_own_tenant_throttled(&self) {
        let api = self.cluster.create_api(Interface::Http, 0, ADMIN_TOKEN);
        let error = wait_for(async || api.with_tenant("acme").get("k", None).await.err()).await;
        assert_eq!(error.get_code(), ErrorCode::Throttled, "{error}");
        let value = api.with_tenant("other").get("k", None).await.unwrap().value.unwrap();
        api.with_tenant("other").put("k", value).await.unwrap();
    }
}

fn encode_message(message: impl Message) -> Body {
    let length = (message.encoded_len() as u32).to_be_bytes();
    Body::new(http_body_util::Full::from([&[0][..], &length, &message.encode_to_vec()].concat()))
}

fn create_stalled_body(start: impl Into<Bytes>) -> Body {
    let frames = stream::iter([Ok::<_, tonic::Status>(Frame::data(start.into()))]);
    Body::new(StreamBody::new(frames.chain(stream::pending())))
}

#[tokio::test]
async fn unread_responses_throttle_only_their_tenant_until_they_are_dropped() {
    let client = StalledClient::start().await;
    let scan = || v1::ScanRequest { tenant: "acme".into(), ..Default::default() };
    let api = client.cluster.create_api(Interface::Http, 0, &client.token).with_tenant("acme");
    for interface in [Interface::Http, Interface::Unary, Interface::Pipeline] {
        let mut responses = Vec::new();
        for _ in 0..2 * SHARE_VALUE_COUNT {
            let requests = vec![v1::Request { id: 1, operation: Some(Operation::Scan(scan())) }];
            responses.push(match interface {
                Interface::Http => client.get_resource("keys").await,
                Interface::Unary => client.call_method("Scan", encode_message(scan())).await,
                _ => {
                    client
                        .call_method(
                            "Pipeline",
                            encode_message(v1::RequestBatch { requests, ..Default::default() }),
                        )
                        .await
                }
            });
        }
        client.expect_only_own_tenant_throttled().await;
        api.put("small", "").await.unwrap();
        drop(responses);
        wait_until(async || api.get("k", None).await.is_ok()).await;
    }
}

#[tokio::test]
async fn stalled_bodies_past_the_share_are_throttled() {
    for is_grpc in [false, true] {
        let client = StalledClient::start().await;
        let send_body = async |_| match is_grpc {
            true => client.call_method("Put", create_stalled_body(vec![0, 0, 16, 0, 0])).await,
            false => {
                let (request, body) = (
                    Request::builder().method("POST"),
                    create_stalled_body(vec![b' '; VALUE_BYTES]),
                );
                client.send_request(request, "/v1/tenants/acme/transactions", body).await
            }
        };
        let mut responses =
            stream::FuturesUnordered::from_iter((0..2 * SHARE_VALUE_COUNT).map(&send_body));
        let first = responses.next().await.unwrap();
        match tonic::Status::from_header_map(first.headers()) {
            Some(status) => assert_eq!(convert_status(status).get_code(), ErrorCode::Throttled),
            None => assert_eq!(first.status(), 429),
        }
        let api = client.cluster.create_api(Interface::Http, 0, ADMIN_TOKEN).with_tenant("other");
        api.put("k", vec![0; VALUE_BYTES]).await.unwrap();
    }
}

#[tokio::test]
async fn unread_replays_delay_only_the_replays_of_their_tenant() {
    let client = StalledClient::start().await;
    let unread = join_all((0..4 * SHARE_VALUE_COUNT).map(|_| client.get_resource("history"))).await;
    let http = client.cluster.create_api(Interface::Http, 0, ADMIN_TOKEN).http;
    let delayed = wait_for(async || {
        let mut response = http.start_request("GET", "/v1/tenants/acme/history", &[], "").await;
        let frame = tokio::time::timeout(std::time::Duration::from_secs(2), response.frame()).await;
        frame.is_err().then_some(response)
    })
    .await;
    assert!(http.get("/v1/tenants/other/history").await.get_text().contains("through_txid"));
    drop(unread);
    assert!(http_client::Reply::read(delayed).await.get_text().contains("through_txid"));
}

#[tokio::test]
async fn unread_watches_of_nested_prefixes_share_one_copy_and_delay_no_other() {
    let (client, key, mut unread) = (StalledClient::start().await, "a".repeat(50), Vec::new());
    for prefix in (1..=key.len()).map(|length| &key[..length]) {
        let request = v1::WatchRequest {
            tenant: "acme".into(),
            selector: select_prefix(prefix),
            after: None,
        };
        unread.push(client.get_resource(&format!("watch?prefix={prefix}")).await);
        unread.push(client.call_method("Watch", encode_message(request)).await);
    }
    for api in client.cluster.list_tenant_apis("acme", &client.token) {
        let (_, mut batches) = api.watch(None, None).await.unwrap();
        let txid = api.put(&key, vec![b'v'; VALUE_BYTES / 4]).await.unwrap();
        assert_eq!(list_txids(&read_transactions(&mut batches, txid).await), [txid]);
    }
}
