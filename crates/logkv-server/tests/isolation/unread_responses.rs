//! Unread responses are bounded with and without a token, and end with their token.

use futures::future::join_all;
use http::Request;
use http_body_util::StreamBody;
use hyper::body::Frame;
use logkv_compute::MemoryPurpose;
use logkv_protocol::v1;
use logkv_protocol::v1::request::Operation;
use tonic::body::Body;

use crate::support::*;

const LARGE_KEY_PATH: &str = "/v1/tenants/acme/keys/large";

#[tokio::test(start_paused = true)]
async fn unread_responses_without_a_token_are_bounded_and_leave_probes_working() {
    let cluster = Cluster::start(1, |_| {}).await;
    let flooder = cluster.connect_client("", 0).await;
    let size_bytes =
        read_body(cluster.connect_client("", 1 << 20).await.get_path("/openapi.json").await)
            .await
            .unwrap()
            .len();
    let mut responses = join_all((0..4000).map(|_| flooder.get_path("/openapi.json"))).await;
    responses.retain(|response| response.status() == 200);
    assert!(responses.len() * size_bytes < 65 << 20, "{} responses are held", responses.len());

    let client = cluster.connect_client("", 1 << 20).await;
    for path in ["/readyz", "/openapi.json"] {
        let response = client.get_path(path).await;
        assert_eq!(response.status(), 200);
        assert!(!read_body(response).await.unwrap().is_empty());
    }
    sleep_s(45).await;
    assert!(read_body(responses.pop().unwrap()).await.is_none());
    assert_eq!(flooder.get_path("/openapi.json").await.status(), 200);
}

#[tokio::test(start_paused = true)]
async fn open_reflection_calls_are_bounded() {
    let cluster = Cluster::start(1, |_| {}).await;
    let client = cluster.connect_client("", 0).await;
    let open_call = |_| {
        let frames = futures::stream::pending::<Result<Frame<bytes::Bytes>, tonic::Status>>();
        let path = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
        client.call_method(path, Body::new(StreamBody::new(frames)))
    };
    let responses = join_all((0..100).map(open_call)).await;
    let is_open = |response: &&http::Response<_>| !response.headers().contains_key("grpc-status");
    assert_eq!(responses.iter().filter(is_open).count(), 32);
}

#[tokio::test(start_paused = true)]
async fn unread_responses_of_a_revoked_token_are_freed() {
    let cluster = Cluster::start_with_small_pools().await;
    cluster.put_value("acme", "large", VALUE_BYTES).await;
    let token = cluster.create_token("acme").await;
    let client = cluster.connect_client(&token, 1024).await;
    let mut responses = join_all((0..8).map(|_| client.get_path(LARGE_KEY_PATH))).await;
    responses.retain(|response| response.status() == 200);
    sleep_s(100).await;
    assert!(!cluster.has_capacity(MemoryPurpose::Responses, "acme"));
    cluster.revoke_token(&token).await;
    sleep_s(11).await;
    assert!(cluster.has_capacity(MemoryPurpose::Responses, "acme"));
    for response in responses {
        assert!(read_body(response).await.is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn next_tenant_of_a_name_inherits_no_usage() {
    let cluster = Cluster::start_with_small_pools().await;
    cluster.put_value("acme", "large", VALUE_BYTES).await;
    let token = cluster.create_token("acme").await;
    let request = v1::WatchRequest { tenant: "acme".into(), ..Default::default() };
    let _watch = cluster.nodes[0].open_session(&token).unwrap().watch(request).await.unwrap();
    let old_client = cluster.connect_client(&token, 1024).await;
    let _unread = join_all((0..8).map(|_| old_client.get_path(LARGE_KEY_PATH))).await;
    cluster.delete_tenant("acme").await;
    cluster
        .set_limits("acme", v1::TenantLimits { watch_count: Some(1), ..Default::default() })
        .await;
    cluster.put_value("acme", "large", VALUE_BYTES).await;
    let client = cluster.connect_client(&cluster.create_token("acme").await, 1 << 20).await;
    assert_eq!(client.get_path(LARGE_KEY_PATH).await.status(), 200);
    assert_eq!(client.get_path("/v1/tenants/acme/watch").await.status(), 200);
}

#[tokio::test(start_paused = true)]
async fn unread_errors_of_idle_pipelines_leave_memory_to_other_tenants() {
    let cluster = Cluster::start_with_small_pools().await;
    let session = cluster.open_session("acme").await;
    let pipelines = Vec::from_iter((0..16).map(|_| Pipeline::open(&session)));
    sleep_s(1).await;
    for pipeline in &pipelines {
        pipeline
            .send_batch(create_batch(vec![Operation::Get(create_get("other", "key")); 12_000]))
            .await;
    }
    assert!(!cluster.has_capacity(MemoryPurpose::Responses, "acme"));
    assert!(cluster.has_capacity(MemoryPurpose::Responses, "other"));
}

#[tokio::test(start_paused = true)]
async fn put_with_a_grpc_content_type_is_written() {
    let cluster = Cluster::start(1, |_| {}).await;
    let client = cluster.connect_client(ADMIN_TOKEN, 1 << 20).await;
    let request_id = logkv_protocol::RequestId::new(cluster.nodes[0].get_time(), 1).to_string();
    let request = Request::builder()
        .method("PUT")
        .header("content-type", "application/grpc-web+proto")
        .header("idempotency-key", request_id);
    assert_eq!(
        client.send_request(request, LARGE_KEY_PATH, create_body("value")).await.status(),
        200
    );
    assert!(cluster.has_key("acme", "large").await);
}

#[tokio::test(start_paused = true)]
async fn idle_pipelines_hold_nothing_of_their_last_message() {
    let cluster = Cluster::start_with_small_pools().await;
    let client = cluster.connect_client(&cluster.create_token("acme").await, 1 << 20).await;
    let get = Operation::Get(create_get("acme", &"k".repeat(1000)));
    let (message, mut pipelines) = (frame_message(&create_batch(vec![get; 1100])), Vec::new());
    for _ in 0..8 {
        // The second part of the header arrives in a frame of its own.
        let parts =
            [message.slice(..3), message.slice(3..)].map(Frame::data).map(Ok::<_, tonic::Status>);
        let frames =
            futures::StreamExt::chain(futures::stream::iter(parts), futures::stream::pending());
        pipelines.push(
            client
                .call_method("/logkv.v1.KeyValue/Pipeline", Body::new(StreamBody::new(frames)))
                .await,
        );
        sleep_s(1).await;
        assert!(cluster.has_capacity(MemoryPurpose::Requests, "acme"));
    }
}
