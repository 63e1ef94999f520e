//! Headers that change a request's meaning take effect or are refused.

use std::time::SystemTime;

use logkv_protocol::{ErrorCode, v1};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::*;

const KEY_PATH: &str = "/v1/tenants/acme/keys/k";

async fn start_node() -> (Cluster, Api) {
    let cluster = Cluster::start_single_node(Default::default()).await;
    let api = cluster.create_api(Interface::Unary, 0, ADMIN_TOKEN).with_tenant("acme");
    (cluster, api)
}

#[tokio::test]
async fn unsupported_header_is_refused_by_name_and_nothing_is_written() {
    let (_cluster, api) = start_node().await;
    let txid = api.put("k", "0123456789").await.unwrap();
    for (method, path, name, value) in [
        ("PUT", KEY_PATH, "Content-Range", "bytes 6-9/10"),
        ("PUT", KEY_PATH, "Transfer-Encoding", "gzip, chunked"),
        ("PUT", KEY_PATH, "Content-Transfer-Encoding", "base64"),
        ("PUT", KEY_PATH, "Content-Digest", "sha-256=:AAAA:"),
        ("PUT", KEY_PATH, "Content-Type", "multipart/form-data; boundary=x"),
        ("PUT", KEY_PATH, "X-Method-Override", "GET"),
        ("PUT", KEY_PATH, "Authorization", "Bearer second"),
        ("DELETE", KEY_PATH, "If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT"),
        ("GET", KEY_PATH, "Range", "bytes=6-"),
        ("GET", "/v1/tenants/acme/keys", "If-Match", "\"1\""),
        ("GET", "/v1/tenants/acme/history", "Last-Event-Id", "1"),
        ("PUT", "/v1/tenants/acme/limits", "If-None-Match", "*"),
    ] {
        let reply = api.http.send(method, path, &[(name, value)], "{}").await;
        reply.expect_error(400, "invalid_argument", name);
    }
    let reply = api.http.send("DELETE", KEY_PATH, &[], r#"{"txid": 99}"#).await;
    reply.expect_error(400, "invalid_argument", "has a body");
    for name in ["if-match", "idempotency-key"] {
        let put = v1::PutRequest { tenant: "acme".into(), key: "k".into(), ..Default::default() };
        let mut request = api.create_authorized_request(put);
        request.metadata_mut().insert(name, 99.into());
        let result = api.create_grpc_client().put(request).await.map_err(convert_status);
        expect_error(result, ErrorCode::InvalidArgument, name);
    }
    assert_eq!(api.get("k", None).await.unwrap().txid, txid);
}

#[tokio::test]
async fn preconditions_apply_to_a_get_and_a_failure_names_the_version() {
    let (_cluster, api) = start_node().await;
    let txid = api.put("k", "value").await.unwrap();
    for (name, tags, expected_status) in [
        ("if-match", format!("\"999\", \"{txid}\""), 200),
        ("if-none-match", format!("W/\"{txid}\""), 304),
        ("if-none-match", "*".into(), 304),
        ("if-none-match", "\"999\"".into(), 200),
    ] {
        let reply = api.http.send("GET", KEY_PATH, &[(name, &tags)], "").await;
        assert_eq!(reply.status, expected_status, "{name}: {tags}");
    }
    for method in ["GET", "PUT"] {
        let reply = api.http.send(method, KEY_PATH, &[("if-match", "\"999\"")], "").await;
        reply.expect_error(412, "condition_failed", "999");
        let error = &reply.parse_json()["error"];
        assert_eq!((error["key"].as_str(), error["txid"].as_u64()), (Some("k"), Some(txid)));
    }
}

#[tokio::test]
async fn proxied_write_needs_a_request_id_and_the_refusal_supplies_one() {
    let (_cluster, api) = start_node().await;
    let transaction = r#"{"mutations": [{"op": "delete", "key": "k"}]}"#;
    for (method, path, body, name) in [
        ("PUT", KEY_PATH, "value", "x-forwarded-for"),
        ("DELETE", KEY_PATH, "", "via"),
        ("POST", "/v1/tenants/acme/transactions", transaction, "forwarded"),
    ] {
        let refusal = api.http.send(method, path, &[(name, "proxy")], body).await;
        refusal.expect_error(400, "invalid_argument", "Idempotency-Key");
        let request_id = &refusal.parse_json()["error"]["request_id"];
        let headers = [(name, "proxy"), ("idempotency-key", request_id.as_str().unwrap())];
        let first = api.http.send(method, path, &headers, body).await;
        let repeat = api.http.send(method, path, &headers, body).await;
        assert_eq!((first.status, first.body), (200, repeat.body));
    }
}

#[tokio::test]
async fn repeated_handoff_ends_one_epoch() {
    let config = ClusterConfig { sequencer_count: 2, node_count: 1, ..Default::default() };
    let cluster = Cluster::start_with(config).await;
    let (api, headers) = (cluster.create_api(Interface::Http, 0, ADMIN_TOKEN), [("via", "proxy")]);
    let epoch = cluster.admin.get_status().await.unwrap().epoch;
    for path in ["/v1/handoff", "/v1/handoff?epoch=999"] {
        let refusal = api.http.send("POST", path, &headers, "").await;
        refusal.expect_error(400, "invalid_argument", &format!("current epoch, {epoch}"));
    }
    for _ in 0..2 {
        let reply =
            api.http.send("POST", &format!("/v1/handoff?epoch={epoch}"), &headers, "").await;
        assert_eq!(reply.parse_json()["epoch"], epoch + 1);
    }
}

#[tokio::test]
async fn only_a_request_that_names_the_address_and_port_of_the_node_may_omit_its_id() {
    let (cluster, _api) = start_node().await;
    let address = &cluster.nodes[0].address;
    let port = address.rsplit_once(':').unwrap().1;
    for (host, expected_status) in [
        (address.clone(), 200),
        (format!("LOCALHOST:{port}"), 200),
        (format!("127.0.0.2:{port}"), 400),
        ("127.0.0.1:1".into(), 400),
        ("127.0.0.1".into(), 400),
        ("nodes".into(), 400),
    ] {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let request = format!(
            "PUT {KEY_PATH} HTTP/1.1\r\nhost: {host}\r\nauthorization: Bearer {ADMIN_TOKEN}\r\n\
             connection: close\r\ncontent-length: 0\r\n\r\n"
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{host}: {response}");
    }
}

#[tokio::test]
async fn proxied_change_of_a_setting_needs_a_request_id_and_its_repeat_undoes_nothing() {
    let (cluster, api) = start_node().await;
    let retention = r#"{"retention_ms": 60000, "destroy_history": true}"#;
    let mut repeats = Vec::new();
    for (method, path, body) in [
        ("PUT", "/v1/retention", r#"{"retention_ms": 600000, "destroy_history": true}"#),
        ("PUT", "/v1/tenants/acme/retention", retention),
        ("PUT", "/v1/tenants/acme/limits", r#"{"writes_per_s": 0}"#),
        ("POST", "/v1/tokens/revoke", r#"{"tenant": "acme"}"#),
    ] {
        let refusal = api.http.send(method, path, &[("via", "proxy")], body).await;
        refusal.expect_error(400, "invalid_argument", "Idempotency-Key");
        let request_id = refusal.parse_json()["error"]["request_id"].as_str().unwrap().to_owned();
        let version = &refusal.parse_json()["error"]["settings_version"];
        let (http, path) = (&api.http, format!("{path}?settings_version={version}"));
        let send_request = move || {
            let (request_id, path) = (request_id.clone(), path.clone());
            async move {
                let headers = [("via", "proxy"), ("idempotency-key", &*request_id)];
                assert_eq!(http.send(method, &path, &headers, body).await.status, 200, "{path}");
            }
        };
        send_request().await;
        repeats.push(send_request);
    }
    for (path, body) in [
        ("/v1/retention", r#"{"retention_ms": 700000}"#),
        ("/v1/tenants/acme/retention", r#"{"retention_ms": null}"#),
        ("/v1/tenants/acme/limits", "{}"),
    ] {
        let version = cluster.admin.get_status().await.unwrap().settings_version;
        let path = format!("{path}?settings_version={version}");
        assert_eq!(api.http.send("PUT", &path, &[], body).await.status, 200, "{path}");
        let refusal = api.http.send("PUT", &path, &[], body).await;
        refusal.expect_error(412, "condition_failed", "since settings_version");
    }
    let (tenant, scope) = ("acme".into(), v1::Scope::Write.into());
    let request = v1::CreateTokenRequest { tenant, scope, ..Default::default() };
    let token = cluster.admin.create_token(request).await.unwrap().token;
    for send_request in repeats {
        send_request().await;
    }
    assert_eq!(cluster.admin.get_tenant_retention("acme").await.unwrap().retention_ms, 700_000);
    cluster.create_api(Interface::Http, 0, &token).with_tenant("acme").put("k", "").await.unwrap();
}

#[tokio::test]
async fn proxied_write_without_a_sequencer_is_undecided_and_a_direct_one_is_unavailable() {
    let (mut cluster, api) = start_node().await;
    cluster.sequencers[0].kill_process();
    let is_disconnected = async || {
        let request = api.create_authorized_request(v1::GetTopologyRequest::default());
        api.create_grpc_client().get_topology(request).await.unwrap().into_inner().is_stale
    };
    wait_until(is_disconnected).await;
    let request_id = create_request_id(SystemTime::now()).to_string();
    let headers = [("idempotency-key", &*request_id), ("via", "proxy")];
    let (key, request_id) = ("k".into(), create_request_id(SystemTime::now()).to_bytes());
    let put = v1::PutRequest { tenant: "acme".into(), key, request_id, ..Default::default() };
    let (mut request, mut grpc) = (api.create_authorized_request(put), api.create_grpc_client());
    request.metadata_mut().insert("via", 1.into());
    // A condition needs a barrier first, so the write is never sent to the sequencer.
    let condition = [headers[0], ("if-none-match", "*")];
    let (direct, proxied, grpc_result) = tokio::join!(
        api.http.send("PUT", KEY_PATH, &condition, ""),
        api.http.send("PUT", KEY_PATH, &headers, ""),
        grpc.put(request),
    );
    direct.expect_error(503, "unavailable", "sequencer");
    proxied.expect_error(504, "outcome_unknown", "request");
    expect_error(grpc_result.map_err(convert_status), ErrorCode::OutcomeUnknown, "gRPC put");
}

#[tokio::test]
async fn each_request_of_a_connection_has_the_access_of_its_own_token() {
    let (_cluster, api) = start_node().await;
    let wrong_token = "x".repeat(ADMIN_TOKEN.len());
    let (mut connection, mut responses) = (api.http.open_connection().await, String::new());
    for (token, header) in [
        (ADMIN_TOKEN, "Accept: */*"),
        (&wrong_token, "Accept: */*"),
        (ADMIN_TOKEN, "Via: 1.1 proxy"),
        (ADMIN_TOKEN, "Connection: close"),
    ] {
        let request = format!(
            "DELETE {KEY_PATH} HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {token}\r\n{header}\r\n\r\n",
            api.http.address
        );
        connection.write_all(request.as_bytes()).await.unwrap();
    }
    limit_time(connection.read_to_string(&mut responses)).await.unwrap();
    let statuses = Vec::from_iter(responses.split("HTTP/1.1 ").skip(1).map(|text| &text[..3]));
    // A proxied write needs a request ID.
    assert_eq!(statuses, ["200", "401", "400", "200"]);
}
