//! While a tenant's streams wait for memory, the node resets the unread ones, and no others.

use std::time::Duration;

use futures::future::join_all;
use http::Response;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::http2::Builder;
use hyper_util::rt::TokioExecutor;
use logkv_compute::{MemoryLimits, MemoryPurpose};
use logkv_protocol::v1;
use logkv_runtime::Connection;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use crate::support::*;

/// Returns a socket that receives 128 KiB/s from `socket`.
fn limit_download_rate(socket: Connection) -> DuplexStream {
    let (client, proxy) = tokio::io::duplex(16 << 10);
    let (mut client_reader, mut client_writer) = tokio::io::split(proxy);
    let (mut node_reader, mut node_writer) = tokio::io::split(socket);
    tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut node_writer).await });
    tokio::spawn(async move {
        let mut buffer = vec![0; 16 << 10];
        while let Ok(size_bytes @ 1..) = node_reader.read(&mut buffer).await
            && client_writer.write_all(&buffer[..size_bytes]).await.is_ok()
        {
            tokio::time::sleep(Duration::from_secs(size_bytes as u64) / (128 << 10)).await;
        }
    });
    client
}

async fn open_replay(client: &Http2Client) -> Response<Incoming> {
    let request = v1::HistoryRequest { tenant: "acme".into(), ..Default::default() };
    client.call_method("/logkv.v1.KeyValue/History", create_body(frame_message(&request))).await
}

#[tokio::test(start_paused = true)]
async fn replays_that_share_a_slow_link_are_not_reset() {
    // With large frames or a small connection window, a stream writes nothing for a whole interval.
    for (frame_bytes, window_bytes) in
        [(16 << 10, 1 << 30), (1 << 20, 1 << 30), (16 << 10, 1 << 20)]
    {
        let cluster = Cluster::start(1, |_| {}).await;
        let limits = MemoryLimits { pool_size_bytes: 48 * VALUE_BYTES, ..MemoryLimits::new(0) };
        cluster.nodes[0].enforce_memory_limits(limits, 0);
        cluster.put_value("acme", "key", VALUE_BYTES).await;
        let mut builder = Builder::new(TokioExecutor::new());
        builder.max_frame_size(frame_bytes).initial_connection_window_size(window_bytes);
        let socket = limit_download_rate(cluster.connect_socket().await);
        let client = Http2Client::connect(&builder, socket, ADMIN_TOKEN).await;
        let read_replay = async |_| open_replay(&client).await.into_body().collect().await;
        let check_memory = async {
            sleep_s(5).await;
            assert!(!cluster.has_capacity(MemoryPurpose::Changes, "acme"));
        };
        let (bodies, ()) = tokio::join!(join_all((0..40).map(read_replay)), check_memory);
        for body in bodies {
            let size_bytes = body.map_or(0, |body| body.to_bytes().len());
            assert!(size_bytes > VALUE_BYTES, "frames of {frame_bytes}, window of {window_bytes}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unread_replays_are_reset_on_a_connection_with_other_traffic() {
    let cluster = Cluster::start_with_small_pools().await;
    cluster.put_value("acme", "key", VALUE_BYTES).await;
    let client = cluster.connect_client(ADMIN_TOKEN, 64 << 10).await;
    let _unread = join_all((0..12).map(|_| open_replay(&client))).await;
    sleep_s(1).await;
    assert!(!cluster.has_capacity(MemoryPurpose::Changes, "acme"));
    let send_probes = async {
        loop {
            assert!(!read_body(client.get_path("/readyz").await).await.unwrap().is_empty());
            sleep_s(1).await;
        }
    };
    let replay = open_replay(&client).await;
    tokio::select! {
        body = read_body(replay) => assert!(body.unwrap().len() > VALUE_BYTES),
        () = send_probes => {}
    }
}
