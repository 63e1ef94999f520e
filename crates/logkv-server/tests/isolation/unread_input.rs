//! The input that a stalled pipeline has not read counts against its tenant.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use http::Response;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use logkv_compute::MemoryLimits;
use logkv_protocol::fields::GRPC_HEADER_BYTES;
use logkv_protocol::v1;
use logkv_protocol::v1::request::Operation;
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tonic::body::Body;
use tonic::{Code, Status};

use crate::support::*;

const LARGE_GET_COUNT: usize = 16;

/// Fills the outbox of a new connection's pipeline, and then sends `burst_count` times `burst`.
async fn open_stalled_pipeline(
    cluster: &Cluster,
    tenant: &str,
    burst: &[Bytes],
    burst_count: usize,
) -> Response<Incoming> {
    let client = cluster.connect_client(&cluster.create_token(tenant).await, 64 << 10).await;
    let gets = create_batch(vec![Operation::Get(create_get(tenant, "large")); LARGE_GET_COUNT]);
    let bursts = stream::repeat(burst.to_vec()).take(burst_count).then(async |burst| {
        tokio::time::sleep(Duration::from_millis(100)).await;
        stream::iter(burst)
    });
    let messages = stream::iter([frame_message(&gets)]).chain(bursts.flatten());
    let frames = messages.map(|message| Ok::<_, Infallible>(Frame::data(message)));
    client.call_method("/logkv.v1.KeyValue/Pipeline", Body::new(StreamBody::new(frames))).await
}

/// Returns the call's status and the number of its responses.
async fn read_responses(response: Response<Incoming>) -> (Code, usize) {
    let body = limit_time(response.into_body().collect()).await.unwrap();
    let code = Status::from_header_map(body.trailers().unwrap()).unwrap().code();
    let (mut bytes, mut response_count) = (body.to_bytes(), 0);
    while !bytes.is_empty() {
        let length = bytes.split_to(GRPC_HEADER_BYTES)[1..].try_into().unwrap();
        let message = bytes.split_to(u32::from_be_bytes(length) as usize);
        response_count += v1::ResponseBatch::decode(message).unwrap().responses.len();
    }
    (code, response_count)
}

#[tokio::test(start_paused = true)]
async fn stalled_pipelines_are_slowed_within_their_share_and_throttled_beyond_it() {
    let cluster = Cluster::start(1, |_| {}).await;
    let limits = MemoryLimits { pool_size_bytes: 64 << 20, ..MemoryLimits::new(0) };
    cluster.nodes[0].enforce_memory_limits(limits, 0);
    let burst = [frame_message(&create_batch([Operation::Get(create_get(
        "acme",
        &"k".repeat(VALUE_BYTES),
    ))]))];
    let mut responses = Vec::new();
    for (tenant, pipeline_count) in [("acme", 8), ("other", 1)] {
        cluster.put_value(tenant, "large", VALUE_BYTES).await;
        for _ in 0..pipeline_count {
            responses.push(open_stalled_pipeline(&cluster, tenant, &burst, 20).await);
            sleep_s(3).await;
        }
    }
    let outcomes = join_all(responses.into_iter().map(read_responses)).await;
    let complete = (Code::Ok, LARGE_GET_COUNT + 20);
    assert_eq!([outcomes[0], outcomes[8]], [complete; 2], "{outcomes:?}");
    // Each stalled pipeline holds at least 8 MiB, and the tenant's share is 32 MiB.
    let is_throttled = |(code, _): &(Code, usize)| *code == Code::ResourceExhausted;
    assert!(outcomes[4..8].iter().all(is_throttled), "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn stalled_pipeline_with_many_small_messages_stays_open() {
    let cluster = Cluster::start(1, |_| {}).await;
    cluster.put_value("acme", "large", VALUE_BYTES).await;
    let probes = vec![frame_message(&v1::RequestBatch::default()); 5000];
    let response = open_stalled_pipeline(&cluster, "acme", &probes, 20).await;
    sleep_s(5).await;
    assert_eq!(read_responses(response).await, (Code::Ok, LARGE_GET_COUNT));
}

/// A call uploads at most one window per round trip.
#[tokio::test(start_paused = true)]
async fn node_advertises_a_stream_window_of_at_least_8_mib() {
    const INITIAL_WINDOW_SIZE_ID: [u8; 2] = [0, 4];
    let cluster = Cluster::start(1, |_| {}).await;
    let mut socket = cluster.connect_socket().await;
    socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    // The first frame is SETTINGS.
    let mut header = [0; 9];
    socket.read_exact(&mut header).await.unwrap();
    let mut settings = vec![0; header[2].into()];
    socket.read_exact(&mut settings).await.unwrap();
    let value = settings.chunks(6).find_map(|each| each.strip_prefix(&INITIAL_WINDOW_SIZE_ID));
    let window_bytes = u32::from_be_bytes(value.unwrap().try_into().unwrap());
    assert!(window_bytes >= 8 << 20, "the window has {window_bytes} bytes");
}
