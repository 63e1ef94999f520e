//! The bounds on connections and on slow or silent clients.

use std::time::{Duration, SystemTime};

use futures::future::try_join_all;
use futures::{TryStreamExt, stream};
use logkv_protocol::{ErrorCode, v1};
use logkv_runtime::{Connection, Environment};
use logkv_server::ServerConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::support::*;

const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
/// The preface of an HTTP/2 client, with an empty SETTINGS frame.
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
/// A HEADERS frame with `GET http://.../`, from HPACK's static table.
const HTTP2_REQUEST: &[u8] = b"\0\0\x03\x01\x05\0\0\0\x01\x82\x86\x84";

async fn start_server(config: ServerConfig) -> (Cluster, Api) {
    let cluster = Cluster::start_single_node(config).await;
    let api = cluster.create_api(Interface::Unary, 0, ADMIN_TOKEN).with_tenant("acme");
    (cluster, api)
}

async fn send_bytes(api: &Api, bytes: &[u8]) -> Connection {
    let mut connection = api.http.open_connection().await;
    connection.write_all(bytes).await.unwrap();
    connection
}

async fn read_until_closed(mut connection: Connection) -> String {
    let mut bytes = Vec::new();
    limit_time(connection.read_to_end(&mut bytes)).await.unwrap();
    String::from_utf8_lossy(&bytes).into()
}

fn format_put_head(framing: &str) -> String {
    let request_id = create_request_id(SystemTime::now());
    format!(
        "PUT /v1/tenants/acme/keys/key HTTP/1.1\r\nhost: node\r\nconnection: close\r\n\
         authorization: bearer {ADMIN_TOKEN}\r\nidempotency-key: {request_id}\r\n{framing}\r\n\r\n"
    )
}

#[tokio::test]
async fn connection_without_a_complete_request_is_closed() {
    let config = ServerConfig {
        receive_timeout: SHORT_TIMEOUT,
        idle_timeout: SHORT_TIMEOUT,
        ..Default::default()
    };
    let (_cluster, api) = start_server(config).await;
    let second_head = b"GET /livez HTTP/1.1\r\nhost: node\r\n\r\nGET /livez HTTP/1.1\r\n";
    let mut connections = Vec::new();
    for bytes in [b"", &HTTP2_PREFACE[..10], HTTP2_PREFACE, b"GET / HTTP/1.1\r\n", second_head] {
        connections.push(send_bytes(&api, bytes).await);
    }
    for connection in connections {
        read_until_closed(connection).await;
    }
}

#[tokio::test]
async fn late_or_truncated_body_is_refused_and_not_applied() {
    let config = ServerConfig { receive_timeout: SHORT_TIMEOUT, ..Default::default() };
    let (_cluster, api) = start_server(config).await;
    let partial_put = format_put_head("content-length: 10") + "12345";
    let response = read_until_closed(send_bytes(&api, partial_put.as_bytes()).await).await;
    assert!(response.starts_with("HTTP/1.1 400") && response.contains("timeout 1s"), "{response}");
    let mut truncated = send_bytes(&api, partial_put.as_bytes()).await;
    truncated.shutdown().await.unwrap();
    assert!(!read_until_closed(truncated).await.starts_with("HTTP/1.1 200"));
    let frames = stream::pending::<Result<hyper::body::Frame<bytes::Bytes>, tonic::Status>>();
    let call = http::Request::post("/logkv.v1.KeyValue/Put")
        .header("content-type", "application/grpc")
        .header("authorization", format!("Bearer {ADMIN_TOKEN}"))
        .body(tonic::body::Body::new(http_body_util::StreamBody::new(frames)));
    let response = limit_time(api.channel.clone().oneshot(call.unwrap())).await.unwrap();
    let error = convert_status(tonic::Status::from_header_map(response.headers()).unwrap());
    assert!(error.message.contains("timeout 1s"), "{error}");
    assert_eq!(api.get("key", None).await.unwrap().value, None);
}

#[tokio::test]
async fn idle_watch_outlives_the_receive_timeout() {
    let config = ServerConfig { receive_timeout: SHORT_TIMEOUT, ..Default::default() };
    let cluster = Cluster::start_single_node(config).await;
    let test = async |api: Api| {
        let (_, mut batches) = api.watch(None, None).await.unwrap();
        tokio::time::sleep(3 * SHORT_TIMEOUT).await;
        let txid = api.put("key", "").await.unwrap();
        assert_eq!(list_txids(&read_transactions(&mut batches, txid).await), [txid]);
    };
    cluster.run_on_each_api(test).await;
}

#[tokio::test]
async fn oversized_body_is_refused_whether_declared_sent_or_chunked() {
    let (_cluster, api) = start_server(Default::default()).await;
    let payload = "x".repeat(16 << 20);
    for request in [
        format_put_head("content-length: 1000000000000"),
        format_put_head("content-length: 2000000\r\nexpect: 100-continue"),
        // The client reads nothing until it has sent everything.
        format_put_head("content-length: 16777216") + &payload,
        format_put_head("transfer-encoding: chunked") + "1000000\r\n" + &payload + "\r\n0\r\n\r\n",
    ] {
        let response = read_until_closed(send_bytes(&api, request.as_bytes()).await).await;
        assert!(response.starts_with("HTTP/1.1 413") && response.contains("1048576"), "{response}");
    }
}

#[tokio::test]
async fn oversized_head_is_refused() {
    let (_cluster, api) = start_server(Default::default()).await;
    // hyper applies the limit when a read leaves the head incomplete, so it is not exact.
    let head = format_put_head(&format!("padding: {}", "x".repeat(256 << 10)));
    let (mut connection, mut status_line) = (api.http.open_connection().await, [0; 12]);
    // The server may close the connection before it has read everything.
    connection.write_all(head.as_bytes()).await.ok();
    limit_time(connection.read_exact(&mut status_line)).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 431");
}

#[tokio::test]
async fn client_that_answers_no_ping_is_disconnected() {
    let config = ServerConfig { keepalive_interval: SHORT_TIMEOUT, ..Default::default() };
    let (_cluster, api) = start_server(config).await;
    let (_, mut batches) = api.watch(None, None).await.unwrap();
    let silent = send_bytes(&api, &[HTTP2_PREFACE, HTTP2_REQUEST].concat()).await;
    assert!(read_until_closed(silent).await.contains("<html"));
    let txid = api.put("key", "").await.unwrap();
    assert_eq!(list_txids(&read_transactions(&mut batches, txid).await), [txid]);
}

#[tokio::test]
async fn connection_past_the_limit_is_told_so_and_probes_still_work() {
    let config = ServerConfig { max_connection_count: 8, ..Default::default() };
    let (cluster, admitted) = start_server(config).await;
    admitted.put("key", "").await.unwrap();
    let (http, mut watches) = (cluster.create_api(Interface::Http, 0, ADMIN_TOKEN), Vec::new());
    let error = loop {
        match http.watch(None, None).await {
            Ok(watch) => watches.push(watch),
            Err(error) => break error,
        }
        assert!(watches.len() < 8);
    };
    assert!(error.message.contains("limit of 8 connections"), "{error}");
    let mut excess = Vec::new();
    for _ in 0..8 {
        excess.push(send_bytes(&admitted, b"").await);
    }
    let grpc = cluster.create_api(Interface::Unary, 0, ADMIN_TOKEN);
    expect_error(grpc.put("key", "").await, ErrorCode::Unavailable, "gRPC past the limit");
    assert_eq!(http.http.get("/livez").await.status, 200);
    admitted.put("key", "").await.unwrap();
    drop((watches, excess));
    wait_until(async || http.put("key", "").await.is_ok()).await;
}

#[tokio::test]
async fn connections_without_a_valid_token_keep_no_client_out() {
    let config = ServerConfig { max_connection_count: 8, ..Default::default() };
    let (cluster, admitted) = start_server(config).await;
    let (_, mut batches) = admitted.watch(None, None).await.unwrap();
    let invalid_get = "GET /v1/status HTTP/1.1\r\nhost: node\r\nauthorization: Bearer x\r\n\r\n";
    for bytes in [&b""[..], &[HTTP2_PREFACE, HTTP2_REQUEST].concat(), invalid_get.as_bytes()] {
        let mut connections = Vec::new();
        for _ in 0..20 {
            let mut connection = send_bytes(&admitted, bytes).await;
            if !bytes.is_empty() {
                limit_time(connection.read_u8()).await.unwrap();
            }
            connections.push(connection);
        }
        for interface in [Interface::Http, Interface::Unary] {
            let api = cluster.create_api(interface, 0, ADMIN_TOKEN).with_tenant("acme");
            let txid = api.put("key", "").await.unwrap();
            assert_eq!(list_txids(&read_transactions(&mut batches, txid).await), [txid]);
        }
    }
}

/// Returns `token_count` tokens of `tenant`. The share belongs to the tenant, however many it has.
async fn create_tokens(cluster: &Cluster, tenant: &str, token_count: usize) -> Vec<String> {
    let scope = v1::Scope::Read.into();
    let request = v1::CreateTokenRequest { tenant: tenant.into(), scope, ..Default::default() };
    let responses = (0..token_count).map(|_| cluster.admin.create_token(request.clone()));
    try_join_all(responses).await.unwrap().into_iter().map(|response| response.token).collect()
}

/// Opens watches of `tenant`, each with its own token and connection, until the node refuses one.
async fn open_watches_until_refused(
    cluster: &Cluster,
    tenant: &str,
    tokens: &[String],
) -> Vec<Batches> {
    let mut watches = Vec::new();
    for token in tokens {
        match cluster
            .create_api(Interface::Http, 0, token)
            .with_tenant(tenant)
            .watch(None, None)
            .await
        {
            Ok((_, batches)) => watches.push(batches),
            Err(error) if error.message.contains("connections; use another node") => {
                return watches;
            }
            Err(error) => panic!("{error}"),
        }
    }
    panic!("the node accepted all {} watches of {tenant}", tokens.len());
}

#[tokio::test]
async fn tenant_with_every_connection_yields_half_to_another() {
    let config = ServerConfig { max_connection_count: 16, ..Default::default() };
    let (mut cluster, admin) = start_server(config).await;
    let first_tokens = create_tokens(&cluster, "first", 17).await;
    let second_tokens = create_tokens(&cluster, "second", 17).await;
    // A client that has been used opens and closes connections by itself, which changes the shares.
    cluster.admin = admin.client.clone();
    let mut first_watches = Vec::new();
    wait_until(async || {
        let tokens = &first_tokens[first_watches.len()..];
        first_watches.extend(open_watches_until_refused(&cluster, "first", tokens).await);
        first_watches.len() == 16
    })
    .await;
    // More than the node keeps open past its limit.
    let mut silent_connections = Vec::new();
    for _ in 0..300 {
        silent_connections.push(send_bytes(&admin, b"").await);
    }

    let second_watches = open_watches_until_refused(&cluster, "second", &second_tokens).await;

    assert_eq!(second_watches.len(), 8);
    assert!(open_watches_until_refused(&cluster, "first", &first_tokens).await.is_empty());
    // The admin's new connection replaces one more. The oldest ones stay, past the excess timeout.
    tokio::time::sleep(3 * SHORT_TIMEOUT).await;
    for (tenant, watches) in [("first", first_watches), ("second", second_watches)] {
        let txid = admin.with_tenant(tenant).put("key", "").await.unwrap();
        for mut batches in watches.into_iter().take(5) {
            assert_eq!(list_txids(&read_transactions(&mut batches, txid).await), [txid]);
        }
    }
}

#[tokio::test]
async fn shutdown_answers_requests_in_flight_and_ends_streams_with_a_cause() {
    let (mut cluster, api) = start_server(Default::default()).await;
    let mut watches = Vec::new();
    for api in cluster.list_tenant_apis("acme", ADMIN_TOKEN) {
        watches.push(api.watch(None, None).await.unwrap());
    }
    let idle_input = api.create_authorized_request(stream::pending::<v1::RequestBatch>());
    let pipeline = api.create_grpc_client().pipeline(idle_input).await.unwrap().into_inner();
    let head = format_put_head("content-length: 1\r\nexpect: 100-continue");
    let mut upload = send_bytes(&api, head.as_bytes()).await;
    // The interim response shows that the request is being handled.
    upload.read_u8().await.unwrap();
    let finish_requests = async {
        for (start_txid, batches) in watches {
            let (_, error) = read_until_error(batches).await;
            assert_eq!(error.get_code(), ErrorCode::Unavailable, "{error}");
            assert!(error.resume_txid >= Some(start_txid), "{error:?}");
        }
        let end = pipeline.try_collect::<Vec<_>>().await.map_err(convert_status);
        expect_error(end, ErrorCode::Unavailable, "pipeline");
        upload.write_all(b"x").await.unwrap();
        let response = read_until_closed(upload).await;
        assert!(
            response.contains("HTTP/1.1 200") && response.contains("commit_time"),
            "{response}"
        );
    };
    tokio::join!(cluster.nodes[0].stop_gracefully(), finish_requests);
}

/// Forwards connections to `address` until `freeze` is cancelled, and then keeps them open and silent.
async fn run_freezing_proxy(listener: TcpListener, address: String, freeze: CancellationToken) {
    loop {
        let mut client = listener.accept().await.unwrap().0;
        let (mut server, freeze) = (TcpStream::connect(&address).await.unwrap(), freeze.clone());
        tokio::spawn(async move {
            let forward = tokio::io::copy_bidirectional(&mut client, &mut server);
            if freeze.run_until_cancelled(forward).await.is_none() {
                std::future::pending::<()>().await;
            }
        });
    }
}

#[tokio::test]
async fn watch_of_a_client_that_vanished_without_closing_is_released() {
    let config = ServerConfig { keepalive_interval: SHORT_TIMEOUT, ..Default::default() };
    let (cluster, admin) = start_server(config).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, freeze) =
        (format!("http://{}", listener.local_addr().unwrap()), CancellationToken::new());
    tokio::spawn(run_freezing_proxy(listener, cluster.nodes[0].address.clone(), freeze.clone()));
    let mut watches = Vec::new();
    for interface in [Interface::Unary, Interface::Pipeline] {
        let api = Api::new(
            Environment::from_system(),
            interface,
            url.clone(),
            ADMIN_TOKEN,
            "acme".into(),
        );
        watches.push((api.watch(None, None).await.unwrap(), api));
    }
    let count_watches = async || cluster.admin.get_status().await.unwrap().nodes[0].watch_count;
    wait_until(async || count_watches().await == 2).await;
    freeze.cancel();
    admin.put("key", "").await.unwrap();
    wait_until(async || count_watches().await == 0).await;
}
