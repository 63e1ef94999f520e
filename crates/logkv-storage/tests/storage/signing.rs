//! The time with which `CloudBucket` signs its requests.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use logkv_storage::{Bucket, CloudBucket};
use object_store::aws::AmazonS3Builder;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::runtime::Handle;

const MAX_SKEW_S: u64 = 15 * 60;

#[derive(Default)]
struct ServerState {
    clock_offset_s: i64,
    /// By how much the `Date` is ahead of the clock.
    date_error_s: i64,
    request_heads: Vec<String>,
}

/// Accepts requests without a body, unless their time is too far from its own.
async fn run_server(listener: TcpListener, state: Arc<Mutex<ServerState>>) {
    loop {
        let (mut stream, mut head) =
            (BufReader::new(listener.accept().await.unwrap().0), String::new());
        while stream.read_line(&mut head).await.unwrap() > 2 {}
        let time_s = jiff::Timestamp::now().as_second() + state.lock().clock_offset_s;
        let text = head.lines().find_map(|line| line.strip_prefix("x-amz-date: ")).unwrap();
        let signing_time_s = text.parse::<jiff::Timestamp>().unwrap().as_second();
        let status = if signing_time_s.abs_diff(time_s) > MAX_SKEW_S { 403 } else { 200 };
        let date_s = time_s + state.lock().date_error_s;
        let date =
            httpdate::fmt_http_date(SystemTime::UNIX_EPOCH + Duration::from_secs(date_s as u64));
        state.lock().request_heads.push(head);
        let response = format!(
            "HTTP/1.1 {status} X\r\ndate: {date}\r\netag: \"1\"\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"
        );
        stream.write_all(response.as_bytes()).await.unwrap();
    }
}

async fn start_server() -> (CloudBucket, Arc<Mutex<ServerState>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_allow_http(true)
        .with_region("eu-west-1")
        .with_access_key_id("key")
        .with_secret_access_key("secret")
        .with_token("session");
    let bucket = CloudBucket::new("s3://bucket/root", builder, Handle::current()).unwrap();
    let state = Arc::new(Mutex::new(ServerState::default()));
    tokio::spawn(run_server(listener, state.clone()));
    (bucket, state)
}

#[tokio::test]
async fn response_time_is_the_date_of_the_bucket() {
    let (bucket, state) = start_server().await;
    state.lock().clock_offset_s = 600;
    assert_eq!(bucket.get_response_time(), None);
    // The header has whole seconds.
    let min_time = SystemTime::now() + Duration::from_secs(599);
    bucket.create("name", Default::default()).await.unwrap();
    let expected = min_time..=SystemTime::now() + Duration::from_secs(600);
    let time = bucket.get_response_time().unwrap();
    assert!(expected.contains(&time), "the time is {time:?}; expected {expected:?}");
    state.lock().clock_offset_s = 0;
    bucket.create("name", Default::default()).await.unwrap();
    assert!(bucket.get_response_time().unwrap() <= SystemTime::now(), "after a backward step");
}

#[tokio::test]
async fn requests_succeed_whatever_the_offset_of_the_bucket_clock() {
    let (bucket, state) = start_server().await;
    // Each change of the offset costs one refusal.
    for (clock_offset_s, expected_count) in [(0, 2), (3600, 3), (-8_640_000, 3), (0, 3), (0, 2)] {
        *state.lock() = ServerState { clock_offset_s, ..<_>::default() };
        for name in ["first", "second"] {
            bucket.create(name, Default::default()).await.unwrap();
        }
        let heads = std::mem::take(&mut state.lock().request_heads);
        assert_eq!(heads.len(), expected_count, "at the offset {clock_offset_s} s");
        for head in heads {
            for part in ["/eu-west-1/s3/aws4_request", "if-none-match: *", "token: session"] {
                assert_eq!(head.matches(part).count(), 1, "{part} in {head}");
            }
        }
    }
}

#[tokio::test]
async fn requests_succeed_if_the_date_does_not_follow_a_backward_step() {
    let (bucket, state) = start_server().await;
    for (clock_offset_s, date_error_s, expected_count) in [(3600, 0, 2), (0, 3600, 2), (0, 3600, 1)]
    {
        *state.lock() = ServerState { clock_offset_s, date_error_s, ..<_>::default() };
        bucket.create("name", Default::default()).await.unwrap();
        assert_eq!(state.lock().request_heads.len(), expected_count);
    }
}
