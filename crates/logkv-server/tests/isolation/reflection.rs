//! Idle reflection calls refuse no other route, and do not stay open.

use bytes::Bytes;
use futures::future::join_all;
use http::Response;
use http_body_util::StreamBody;
use hyper::body::{Frame, Incoming};
use tonic::body::Body;

use crate::support::*;

async fn open_idle_call(client: &Http2Client) -> Response<Incoming> {
    let frames = futures::stream::pending::<Result<Frame<Bytes>, tonic::Status>>();
    let path = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
    client.call_method(path, Body::new(StreamBody::new(frames))).await
}

#[tokio::test(start_paused = true)]
async fn idle_reflection_calls_leave_memory_to_other_routes() {
    let cluster = Cluster::start(1, |_| {}).await;
    let client = cluster.connect_client("", 0).await;
    let _calls = join_all((0..32).map(|_| open_idle_call(&client))).await;
    for response in join_all((0..4).map(|_| client.get_path("/openapi.json"))).await {
        assert_eq!(response.status(), 200);
    }
}

#[tokio::test(start_paused = true)]
async fn idle_reflection_calls_time_out() {
    let cluster = Cluster::start(1, |_| {}).await;
    let client = cluster.connect_client("", 0).await;
    let _calls = join_all((0..32).map(|_| open_idle_call(&client))).await;
    let is_refused = async || open_idle_call(&client).await.headers().contains_key("grpc-status");
    sleep_s(25).await;
    assert!(is_refused().await);
    sleep_s(10).await;
    assert!(!is_refused().await);
}
