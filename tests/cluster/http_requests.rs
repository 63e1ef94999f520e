//! HTTP clients that close their sending direction, leave, or send the header `Expect`.

use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::{Cluster, run_with_timeout, send_signal, wait_until};

const KEY_PATH: &str = "/v1/tenants/acme/keys/key";
/// Two heartbeats at this interval take longer than a test waits.
const WATCH_HEADERS: &str = "logkv-heartbeat-ms: 60000\r\n";

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(&["--replicas=1", "--compute-nodes=1"]).await;
    cluster.create_client().put("acme", "key", "first").await.unwrap();
    cluster
}

fn get_address(cluster: &Cluster) -> String {
    cluster.get_node(0).url.replace("http://", "")
}

fn format_request(
    cluster: &Cluster,
    method: &str,
    target: &str,
    headers: &str,
    body: &str,
) -> String {
    format!(
        "{method} {target} HTTP/1.1\r\nhost: {}\r\nauthorization: bearer {}\r\n{headers}content-length: {}\r\n\r\n{body}",
        get_address(cluster),
        cluster.read_description().admin_token,
        body.len()
    )
}

async fn send_bytes(cluster: &Cluster, bytes: impl AsRef<[u8]>) -> TcpStream {
    let mut connection = TcpStream::connect(get_address(cluster)).await.unwrap();
    connection.write_all(bytes.as_ref()).await.unwrap();
    connection
}

/// Returns the bytes that have arrived once they contain `expected`.
async fn read_until(connection: &mut TcpStream, expected: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    while !String::from_utf8_lossy(&bytes).contains(expected) {
        let size_bytes = run_with_timeout(expected, connection.read_buf(&mut bytes)).await.unwrap();
        assert_ne!(size_bytes, 0, "no {expected:?} in {}", bytes.escape_ascii());
    }
    bytes
}

#[tokio::test]
async fn half_closed_connection_gets_the_response_to_each_request() {
    let cluster = start_cluster().await;
    let requests = [("PUT", "second"), ("PUT", "third"), ("GET", "")]
        .map(|(method, body)| format_request(&cluster, method, KEY_PATH, "", body));
    let (mut connection, mut text) = (send_bytes(&cluster, requests.concat()).await, String::new());
    connection.shutdown().await.unwrap();
    run_with_timeout("the connection ends", connection.read_to_string(&mut text)).await.unwrap();
    let responses = Vec::from_iter(text.split("HTTP/1.1 200 OK\r\n"));
    assert!(responses.len() == 4 && responses[0].is_empty() && text.ends_with("third"), "{text}");
    for response in &responses[1..] {
        let body = response.split_once("\r\n\r\n").unwrap().1;
        assert!(response.contains(&format!("content-length: {}\r\n", body.len())), "{text}");
    }
}

#[tokio::test]
async fn half_closed_watch_continues_and_that_of_a_client_that_has_gone_ends() {
    let cluster = start_cluster().await;
    let request = format_request(&cluster, "GET", "/v1/tenants/acme/watch", WATCH_HEADERS, "");
    let (mut half_closed, mut gone) =
        (send_bytes(&cluster, &request).await, send_bytes(&cluster, &request).await);
    half_closed.shutdown().await.unwrap();
    for connection in [&mut half_closed, &mut gone] {
        read_until(connection, "\n\n\r\n").await;
    }
    drop(gone);
    wait_until("one watch remains", async || cluster.sum_metric("logkv_watches").await == 1.0)
        .await;
    cluster.create_client().put("acme", "later", "").await.unwrap();
    read_until(&mut half_closed, "later").await;
}

#[tokio::test]
async fn watch_whose_input_has_ended_yields_to_a_new_one_at_watch_count() {
    let cluster = start_cluster().await;
    let limits = format_request(
        &cluster,
        "PUT",
        "/v1/tenants/acme/limits?settings_version=0",
        "",
        r#"{"watch_count":1}"#,
    );
    read_until(&mut send_bytes(&cluster, limits).await, "HTTP/1.1 200").await;
    let request = format_request(&cluster, "GET", "/v1/tenants/acme/watch", WATCH_HEADERS, "");
    let open_watch = async || {
        let mut connection = send_bytes(&cluster, &request).await;
        let head = read_until(&mut connection, "\r\n\r\n").await;
        head.starts_with(b"HTTP/1.1 200").then_some(connection)
    };
    wait_until("the limit applies", async || {
        let watches = [open_watch().await, open_watch().await];
        matches!(watches, [Some(_), None])
    })
    .await;
    // An attempt fails if the new watch arrives before the earlier one is closed, or after it is reopened.
    wait_until("a new watch is admitted", async || {
        let Some(mut earlier) = open_watch().await else { return false };
        earlier.shutdown().await.unwrap();
        let Some(_later) = open_watch().await else { return false };
        read_until(&mut earlier, "throttled").await;
        true
    })
    .await;
}

#[tokio::test]
async fn request_of_a_client_that_has_gone_is_cancelled() {
    let cluster = start_cluster().await;
    let sequencers = cluster.read_description().sequencers;
    sequencers.iter().for_each(|sequencer| send_signal(sequencer.pid, Signal::STOP));
    let request = format_request(&cluster, "PUT", KEY_PATH, "", "second");
    let initial_count = cluster.sum_metric("logkv_request_errors_total").await;
    drop(send_bytes(&cluster, &request).await);
    // This one times out after the first would have.
    let mut half_closed = send_bytes(&cluster, &request).await;
    half_closed.shutdown().await.unwrap();
    assert!(read_until(&mut half_closed, "\"error\"").await.starts_with(b"HTTP/1.1 50"));
    assert_eq!(cluster.sum_metric("logkv_request_errors_total").await, initial_count + 1.0);
    sequencers.iter().for_each(|sequencer| send_signal(sequencer.pid, Signal::CONT));
}

#[tokio::test]
async fn oversized_put_that_does_not_wait_for_100_continue_gets_413() {
    let (cluster, body) = (start_cluster().await, "x".repeat(16 << 20));
    let request = format_request(&cluster, "PUT", KEY_PATH, "expect: 100-continue\r\n", &body);
    read_until(&mut send_bytes(&cluster, request).await, "HTTP/1.1 413").await;
}

#[tokio::test]
async fn put_that_waits_for_100_continue_keeps_its_connection_only_if_it_gets_that() {
    let cluster = start_cluster().await;
    let request = format_request(&cluster, "PUT", KEY_PATH, "expect: 100-continue\r\n", "value");
    let head = request.strip_suffix("value").unwrap();
    let mut connection = send_bytes(&cluster, head).await;
    read_until(&mut connection, "100 Continue\r\n\r\n").await;
    connection.write_all(b"value").await.unwrap();
    let response = String::from_utf8(read_until(&mut connection, "}").await).unwrap();
    assert!(response.starts_with("HTTP/1.1 200") && !response.contains("close"), "{response}");
    connection.write_all(head.replace("bearer ", "bearer wrong").as_bytes()).await.unwrap();
    let response = String::from_utf8(read_until(&mut connection, "}").await).unwrap();
    assert!(
        response.contains("HTTP/1.1 401") && response.contains("connection: close"),
        "{response}"
    );
}

#[tokio::test]
async fn http2_put_that_waits_for_100_continue_gets_417() {
    /// The length of `417` and its Huffman code, in HPACK.
    const ENCODED_STATUS: [u8; 4] = [0x83, 0x68, 0x2e, 0xff];
    let cluster = start_cluster().await;
    let authorization = format!("bearer {}", cluster.read_description().admin_token);
    let mut block = Vec::new();
    for (name, value) in [
        (":method", "PUT"),
        (":scheme", "http"),
        (":authority", &get_address(&cluster)),
        (":path", KEY_PATH),
        ("authorization", &authorization),
        ("content-length", "5"),
        ("expect", "100-continue"),
    ] {
        let [name_length, value_length] = [name, value].map(|text| [text.len() as u8]);
        block.extend(
            [&[0], &name_length[..], name.as_bytes(), &value_length, value.as_bytes()].concat(),
        );
    }
    // The preface, an empty SETTINGS frame, and a HEADERS frame that leaves stream 1 open.
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let length = (block.len() as u32).to_be_bytes();
    let bytes = [&preface[..], &length[1..], b"\x01\x04\0\0\0\x01", &block].concat();
    let response = read_until(&mut send_bytes(&cluster, bytes).await, "\"error\"").await;
    assert!(
        response.windows(4).any(|window| window == ENCODED_STATUS),
        "{}",
        response.escape_ascii()
    );
}
