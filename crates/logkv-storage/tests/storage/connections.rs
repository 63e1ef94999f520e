//! Requests to a server of which some connections fail.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::future::join_all;
use logkv_runtime::Environment;
use logkv_storage::{Bucket, BucketClient, CloudBucket, Priority};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

use crate::s3::create_builder;

#[derive(Default)]
struct Server {
    connection_count: AtomicUsize,
    /// The connections with a lower index answer 500, and stay open.
    failed_count: AtomicUsize,
    /// Whether those answer nothing instead.
    is_failure_silent: bool,
}

impl Server {
    async fn serve_connection(self: Arc<Self>, stream: TcpStream) {
        let index = self.connection_count.fetch_add(1, SeqCst);
        let mut stream = BufReader::new(stream);
        while let Ok(line_bytes @ 1..) = stream.read_line(&mut String::new()).await {
            if line_bytes == 2 {
                let status = if index < self.failed_count.load(SeqCst) { 500 } else { 200 };
                if status == 500 && self.is_failure_silent {
                    continue;
                }
                let response =
                    format!("HTTP/1.1 {status} Status\r\netag: 1\r\ncontent-length: 0\r\n\r\n");
                drop(stream.write_all(response.as_bytes()).await);
            }
        }
    }
}

/// Returns a bucket whose pool holds the connections of `request_count` concurrent requests, which all fail.
async fn open_failing_connections(request_count: usize, is_failure_silent: bool) -> CloudBucket {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let bucket =
        CloudBucket::new("s3://bucket", create_builder(&listener), Handle::current()).unwrap();
    let server = Arc::new(Server { is_failure_silent, ..Server::default() });
    let acceptor = server.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(acceptor.clone().serve_connection(stream));
        }
    });
    for outcome in join_all((0..request_count).map(|_| bucket.get("name", None))).await {
        outcome.unwrap();
    }
    server.failed_count.store(server.connection_count.load(SeqCst), SeqCst);
    bucket
}

#[tokio::test]
async fn retry_succeeds_although_every_pooled_connection_fails() {
    let bucket = Arc::new(open_failing_connections(20, false).await);
    let client = BucketClient::new(Environment::from_system(), bucket);
    client.with_priority(Priority::Foreground).get("name", 0).await.unwrap();
}

#[tokio::test]
async fn first_hedge_avoids_the_pool_whose_connections_are_silent() {
    let bucket = Arc::new(open_failing_connections(20, true).await);
    let put_count = Arc::new(AtomicUsize::new(0));
    let client =
        BucketClient::new(Environment::from_system(), bucket).with_put_count(put_count.clone());
    client.with_priority(Priority::Foreground).create("name", "".into()).await.unwrap();
    assert_eq!(put_count.load(SeqCst), 2);
}

/// Lease probes are single attempts.
#[tokio::test]
async fn single_attempts_leave_a_connection_that_fails() {
    let bucket = open_failing_connections(1, false).await;
    let mut failure_count = 0;
    for _ in 0..20 {
        failure_count += usize::from(bucket.get("name", None).await.is_err());
    }
    assert!((1..=2).contains(&failure_count), "failure_count is {failure_count}");
}
