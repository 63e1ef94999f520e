//! What only the HTTP interface has: headers, query strings, JSON bodies, CORS and the console.

use logkv_server::ServerConfig;
use serde_json::{Value, json};

use crate::support::http_client::HttpClient;
use crate::support::*;

const KEY: &str = "/v1/tenants/acme/keys/key";
const TRANSACTIONS: &str = "/v1/tenants/acme/transactions";
const DELETION: &str = r#"{"mutations": [{"op": "delete", "key": "key"}]}"#;

async fn start_server(config: ServerConfig) -> (Cluster, HttpClient) {
    let cluster = Cluster::start_single_node(config).await;
    let http = cluster.create_api(Interface::Http, 0, ADMIN_TOKEN).http;
    (cluster, http)
}

async fn expect_no_write(http: &HttpClient) {
    let history = http.get("/v1/tenants/acme/history").await;
    assert!(history.get_text().starts_with(r#"{"through_txid":"#), "{history:?}");
}

#[tokio::test]
async fn path_is_decoded_once_and_never_normalized() {
    let (_cluster, http) = start_server(Default::default()).await;
    let cases = [
        ("%2541", "%41"),
        ("/a//b/", "/a//b/"),
        ("a%2Fb", "a/b"),
        ("b+c", "b+c"),
        ("x/../y", "x/../y"),
    ];
    for (path, _) in cases {
        let reply = http.send("PUT", &format!("/v1/tenants/acme/keys/{path}"), &[], "").await;
        assert_eq!(reply.status, 200, "{reply:?}");
    }
    let page = http.get("/v1/tenants/acme/keys").await.parse_json();
    let keys = page["items"].as_array().unwrap().iter().map(|item| item["key"].as_str().unwrap());
    assert_eq!(Vec::from_iter(keys), cases.map(|(_, key)| key));
    http.send("PUT", "/v1/tenants/acme/keys/%FF", &[], "").await.expect_error(
        400,
        "invalid_argument",
        "UTF-8",
    );
}

#[tokio::test]
async fn page_of_a_bare_cursor_keeps_the_shape_of_the_first() {
    let (cluster, http) = start_server(Default::default()).await;
    cluster.admin.put("acme", "a/1", "value").await.unwrap();
    let txid = cluster.admin.put("acme", "b", "value").await.unwrap().txid;
    let first =
        http.get("/v1/tenants/acme/keys?keys_only=True&delimiter=/&limit=1").await.parse_json();
    assert_eq!((&first["items"], &first["prefixes"]), (&json!([]), &json!(["a/"])));
    let cursor = first["next_cursor"].as_str().unwrap();
    let second = http.get(&format!("/v1/tenants/acme/keys?cursor={cursor}")).await.parse_json();
    assert_eq!(second["items"], json!([{"key": "b", "txid": txid}]));
    assert_eq!(second["prefixes"], json!([]));
    let plain = http.get("/v1/tenants/acme/keys?prefix=c").await.parse_json();
    assert_eq!(plain, json!({"read_txid": first["read_txid"], "items": [], "next_cursor": null}));
}

#[tokio::test]
async fn precondition_headers_guard_puts_and_deletes() {
    let (_cluster, http) = start_server(Default::default()).await;
    let absent = [("if-none-match", "*")];
    assert_eq!(http.send("PUT", KEY, &absent, "1").await.status, 200);
    http.send("PUT", KEY, &absent, "2").await.expect_error(412, "condition_failed", "absent");
    let first = http.get(KEY).await;
    let current = [("if-match", first.get_header("etag"))];
    assert_eq!(http.send("PUT", KEY, &current, "3").await.status, 200);
    http.send("DELETE", KEY, &current, "").await.expect_error(412, "condition_failed", "txid");
    let last = http.get(KEY).await;
    assert_eq!(last.body, "3");
    let unquoted = [("if-match", last.get_header("logkv-txid"))];
    assert_eq!(http.send("DELETE", KEY, &unquoted, "").await.status, 200);
    http.get(KEY).await.expect_error(404, "not_found", "\"key\"");
}

#[tokio::test]
async fn header_that_cannot_be_honored_refuses_the_write() {
    let (_cluster, http) = start_server(Default::default()).await;
    let cases: [(&[(&str, &str)], &str); 8] = [
        (&[("if-match", "*")], "If-Match"),
        (&[("if-match", "W/\"1\"")], "If-Match"),
        (&[("if-match", "\"0\", \"1\"")], "If-Match"),
        (&[("if-match", "0"), ("if-match", "1")], "repeated"),
        (&[("if-none-match", "\"1\"")], "If-None-Match"),
        (&[("if-match", "0"), ("if-none-match", "*")], "both"),
        (&[("idempotency-key", "retry-1")], "retry-1"),
        (&[("content-encoding", "gzip")], "gzip"),
    ];
    for (headers, excerpt) in cases {
        for (method, target) in [("PUT", KEY), ("DELETE", KEY), ("POST", TRANSACTIONS)] {
            let reply = http.send(method, target, headers, DELETION).await;
            reply.expect_error(400, "invalid_argument", excerpt);
        }
    }
    let reply = http.send("POST", TRANSACTIONS, &[("if-match", "0")], DELETION).await;
    reply.expect_error(400, "invalid_argument", "conditions");
    expect_no_write(&http).await;
}

#[tokio::test]
async fn malformed_query_names_its_parameter() {
    let (_cluster, http) = start_server(Default::default()).await;
    for (target, excerpt) in [
        ("keys/key?as_of=", "as_of"),
        ("keys/key?as_of=-1", "-1"),
        ("keys/key?as_of=0&as_of=0", "repeated"),
        ("keys/key?as_of=0&as_of_time=-1h", "both"),
        ("keys/key?as_of_time=2027-01-01T00:00:00", "RFC 3339"),
        ("keys?limit=4294967296", "limit"),
        ("keys?keys_only=maybe", "maybe"),
        ("keys?prefix=%FF", "UTF-8"),
        ("history?prefix=a&key=b", "both"),
        ("watch?through=0", "through"),
    ] {
        let reply = http.get(&format!("/v1/tenants/acme/{target}")).await;
        reply.expect_error(400, "invalid_argument", excerpt);
    }
}

#[tokio::test]
async fn malformed_json_body_names_its_defect() {
    let (_cluster, http) = start_server(Default::default()).await;
    let nested = format!(r#"{{"mutations": {}"#, "[".repeat(100_000));
    for (body, excerpt) in [
        ("", "object"),
        (&DELETION[..20], "EOF"),
        (&format!("{DELETION}{DELETION}"), "trailing"),
        (&DELETION.replacen('{', r#"{"condition": [], "#, 1), "condition"),
        (&DELETION.replace("delete", "remove"), "mutations[0].op"),
        (&DELETION.replace("delete", "put"), "value"),
        (&DELETION.replace(r#": "key""#, r#": "\ud800""#), "mutations[0].key"),
        (&nested, "mutations[0]"),
    ] {
        let reply = http.send("POST", TRANSACTIONS, &[], body.to_owned()).await;
        reply.expect_error(400, "invalid_argument", excerpt);
    }
    let oversized = " ".repeat(26 << 20) + DELETION;
    http.send("POST", TRANSACTIONS, &[], oversized).await.expect_error(
        413,
        "too_large",
        "JSON body",
    );
    let reply = http.send("PUT", "/v1/tenants/acme/limits", &[], r#"{"write_per_s": 1}"#).await;
    reply.expect_error(400, "invalid_argument", "write_per_s");
    expect_no_write(&http).await;
    let saved_on_windows = format!("\u{feff}\r\n{DELETION}\r\n");
    assert_eq!(http.send("POST", TRANSACTIONS, &[], saved_on_windows).await.status, 200);
}

#[tokio::test]
async fn unknown_route_or_method_is_an_error_in_the_documented_shape() {
    let (_cluster, http) = start_server(Default::default()).await;
    for target in ["/v1", "/v1/tenants/acme/x", "/v2/status", "/../Cargo.toml", "/absent.js"] {
        http.get(target).await.expect_error(404, "not_found", target);
    }
    let reply = http.send("PATCH", KEY, &[], "").await;
    reply.expect_error(405, "invalid_argument", "PATCH");
    assert_eq!(reply.get_header("allow"), "GET,HEAD,PUT,DELETE");
}

#[tokio::test]
async fn documented_operation_needs_a_token_and_accepts_exactly_its_parameters() {
    let (_cluster, http) = start_server(Default::default()).await;
    let anonymous = HttpClient { token: String::new(), ..http.clone() };
    let document = anonymous.get("/openapi.json").await.parse_json();
    let resolve_reference = |value: &Value| match value["$ref"].as_str() {
        Some(reference) => document.pointer(&reference[1..]).unwrap().clone(),
        None => value.clone(),
    };
    let paths = document["paths"].as_object().unwrap();
    assert_eq!(paths.len(), 32);
    for (path, operations) in paths {
        let path = path.replace("{tenant}", "acme").replace("{key}", "key");
        for (method, operation) in operations.as_object().unwrap() {
            let method = method.to_uppercase();
            let reply = anonymous.send(&method, &path, &[], "").await;
            if operation["security"] == json!([]) {
                assert_eq!(reply.status, 200, "{path}");
                continue;
            }
            reply.expect_error(401, "unauthenticated", "Authorization");
            assert_eq!(reply.get_header("www-authenticate"), "Bearer");
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            let in_query = parameters.map(resolve_reference).filter(|item| item["in"] == "query");
            let pairs = in_query.map(|item| format!("{}=1&", item["name"].as_str().unwrap()));
            // The error names the first parameter that is unknown.
            for pair in pairs.filter(|pair| pair != "cursor=1&").chain([String::new()]) {
                let reply = http.send(&method, &format!("{path}?{pair}extra"), &[], "").await;
                reply.expect_error(400, "invalid_argument", "\"extra\" is unknown");
            }
        }
    }
}

#[tokio::test]
async fn cors_allows_only_the_configured_origins() {
    let allowed_origins = vec!["https://app.example".parse().unwrap()];
    let (_cluster, http) =
        start_server(ServerConfig { allowed_origins, ..Default::default() }).await;
    let (_default_cluster, default_http) = start_server(Default::default()).await;
    for (http, origin, is_allowed) in [
        (&http, "https://app.example", true),
        (&http, "https://other.example", false),
        (&default_http, "https://app.example", false),
    ] {
        let anonymous = HttpClient { token: String::new(), ..http.clone() };
        let headers = [("origin", origin), ("access-control-request-method", "PUT")];
        let preflight = anonymous.send("OPTIONS", KEY, &headers, "").await;
        let refusal = anonymous.send("GET", KEY, &headers[..1], "").await;
        for reply in [&preflight, &refusal] {
            let allowed = reply.headers.get("access-control-allow-origin");
            assert_eq!(allowed.map(|value| value.to_str().unwrap()), is_allowed.then_some(origin));
        }
        if is_allowed {
            assert_eq!(preflight.status, 200);
            assert!(preflight.get_header("access-control-allow-headers").contains("authorization"));
            assert!(
                refusal.get_header("access-control-expose-headers").contains("logkv-read-txid")
            );
        }
    }
}

#[tokio::test]
async fn console_is_public_and_no_stored_value_is_a_page() {
    let (cluster, http) = start_server(Default::default()).await;
    let anonymous = HttpClient { token: String::new(), ..http.clone() };
    for (target, content_type) in [("/", "text/html"), ("/main.js", "text/javascript")] {
        let reply = anonymous.get(target).await;
        assert!(reply.get_header("content-type").starts_with(content_type), "{reply:?}");
        assert!(reply.get_header("content-security-policy").starts_with("default-src 'none'"));
    }
    cluster.admin.put("acme", "key", "<html><script></script>").await.unwrap();
    let reply = http.get(KEY).await;
    assert_eq!(reply.get_header("content-type"), "application/octet-stream");
    assert_eq!(reply.get_header("x-content-type-options"), "nosniff");
    assert_eq!(reply.get_header("cache-control"), "no-store");
}

#[tokio::test]
async fn metrics_count_requests_without_client_text() {
    let (_cluster, http) = start_server(Default::default()).await;
    http.send("PUT", "/v1/tenants/marker/keys/marker", &[], "marker").await;
    http.send("MARKER", "/marker", &[], "").await;
    let reply = http.get("/metrics").await;
    let text = reply.get_text();
    assert!(
        text.contains(r#"logkv_server_requests_total{interface="http",operation="put",code="ok"}"#)
    );
    assert!(text.contains(r#"logkv_request_duration_seconds_bucket{operation="write",le="0.25"}"#));
    assert!(!text.to_lowercase().contains("marker"), "{text}");
}
