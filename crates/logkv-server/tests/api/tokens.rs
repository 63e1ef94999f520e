//! What a token allows, in every operation of every interface.

use futures::TryStreamExt;
use futures::future::join_all;
use logkv_protocol::ErrorCode::{InvalidArgument, PermissionDenied, Unauthenticated};
use logkv_protocol::v1::{Mutation, Scope};
use logkv_protocol::{ErrorCode, Result, v1};
use serde_json::json;

use crate::support::http_client::read_lines;
use crate::support::*;

pub async fn create_token(
    cluster: &Cluster,
    scope: Scope,
    prefix: &str,
    ttl_ms: Option<u64>,
) -> v1::CreateTokenResponse {
    let (tenant, scope) = ("acme".into(), scope.into());
    let prefix = (!prefix.is_empty()).then(|| prefix.into());
    cluster
        .admin
        .create_token(v1::CreateTokenRequest {
            tenant,
            scope,
            prefix,
            ttl_ms,
            ..Default::default()
        })
        .await
        .unwrap()
}

/// Returns the result of each operation that reads `name` as a key or as a prefix.
async fn read_name(api: &Api, name: &str) -> Vec<Result<()>> {
    let (prefix, from) = (name.to_owned(), create_point(0));
    vec![
        api.get(name, None).await.map(drop),
        api.batch_get(&[name.into()], None).await.map(drop),
        api.scan(v1::ScanRequest { prefix: prefix.clone(), ..Default::default() }).await.map(drop),
        api.aggregate(v1::AggregateRequest { prefix: prefix.clone(), ..Default::default() })
            .await
            .map(drop),
        api.diff(v1::DiffRequest { prefix, from, ..Default::default() }).await.map(drop),
        api.reverse_history(v1::ReverseHistoryRequest {
            selector: select_prefix(name),
            ..Default::default()
        })
        .await
        .map(drop),
        api.reverse_history(v1::ReverseHistoryRequest {
            selector: select_key(name),
            ..Default::default()
        })
        .await
        .map(drop),
        api.read_history(select_prefix(name), None, None).await.map(drop),
        api.read_history(select_key(name), None, None).await.map(drop),
        api.watch(select_prefix(name), None).await.map(drop),
        api.watch(select_key(name), None).await.map(drop),
    ]
}

/// Returns the result of each operation that writes `key` or has a condition on it.
async fn write_key(api: &Api, key: &str) -> Vec<Result<()>> {
    let (absent_key, other) = (format!("{key}-absent"), Mutation::put("public/other", ""));
    vec![
        api.put(key, "").await.map(drop),
        api.delete(key).await.map(drop),
        api.write([], [other.clone(), Mutation::delete(key)]).await.map(drop),
        api.write([create_condition(&absent_key, 0)], [other]).await.map(drop),
    ]
}

#[track_caller]
fn expect_outcomes(api: &Api, results: Vec<Result<()>>, expected: Option<ErrorCode>) {
    for (index, result) in results.into_iter().enumerate() {
        let code = result.as_ref().err().map(|error| error.get_code());
        assert_eq!(code, expected, "{api:?}, operation {index}: {result:?}");
    }
}

async fn expect_no_access(api: &Api, key: &str, code: ErrorCode) {
    expect_outcomes(api, read_name(api, key).await, Some(code));
    expect_outcomes(api, write_key(api, key).await, Some(code));
}

#[tokio::test]
async fn token_is_confined_to_its_tenant_scope_and_prefix() {
    let cluster = Cluster::start().await;
    for scope in [Scope::Read, Scope::Write] {
        let token = create_token(&cluster, scope, "public/", None).await;
        let test = async |api: Api| {
            expect_outcomes(&api, read_name(&api, "public/a").await, None);
            let denial = (scope == Scope::Read).then_some(PermissionDenied);
            expect_outcomes(&api, write_key(&api, "public/a").await, denial);
            expect_no_access(&api, "public", PermissionDenied).await;
            expect_no_access(&api, "secret/a", PermissionDenied).await;
            expect_no_access(&api.with_tenant("acme-2"), "public/a", PermissionDenied).await;
            expect_error(api.scan(Default::default()).await, PermissionDenied, &api);
            expect_error(api.watch(None, None).await, PermissionDenied, &api);
            expect_error(api.read_history(None, None, None).await, PermissionDenied, &api);
        };
        join_all(cluster.list_tenant_apis("acme", &token.token).into_iter().map(test)).await;
        let admin = cluster.create_api(Interface::Client, 0, ADMIN_TOKEN).with_tenant("acme");
        let (transactions, _) = admin.read_history(None, None, None).await.unwrap();
        assert_eq!(transactions.len(), if scope == Scope::Read { 0 } else { 4 * 8 });
        assert!(transactions.iter().all(|transaction| transaction.writer == token.token_id));
    }
}

#[tokio::test]
async fn prefix_token_sees_no_other_key_through_results_cursors_or_errors() {
    let cluster = Cluster::start().await;
    let admin = cluster.create_api(Interface::Client, 0, ADMIN_TOKEN).with_tenant("acme");
    let mutations = ["private/a", "public/a", "secret/a"].map(|key| Mutation::put(key, key));
    let txid = admin.write([], mutations.clone()).await.unwrap();
    let scan = v1::ScanRequest { limit: Some(1), ..Default::default() };
    let diff = v1::DiffRequest { limit: Some(1), from: create_point(0), ..Default::default() };
    let scan_cursor = admin.scan(scan).await.unwrap().next_cursor;
    let diff_cursor = admin.diff(diff).await.unwrap().next_cursor;
    let token = create_token(&cluster, Scope::Write, "public/", None).await.token;
    for api in cluster.list_tenant_apis("acme", &token) {
        for (prefix, code) in [("", PermissionDenied), ("public/", InvalidArgument)] {
            let (prefix, cursor) = (prefix.to_owned(), scan_cursor.clone());
            let scan = v1::ScanRequest { prefix: prefix.clone(), cursor, ..Default::default() };
            expect_error(api.scan(scan).await, code, &api);
            let diff =
                v1::DiffRequest { prefix, cursor: diff_cursor.clone(), ..Default::default() };
            expect_error(api.diff(diff).await, code, &api);
        }
        let (prefix, start_after) = ("public/".into(), "a".into());
        let page = api.scan(v1::ScanRequest { prefix, start_after, ..Default::default() }).await;
        assert_eq!(
            Vec::from_iter(page.unwrap().items.into_iter().map(|item| item.key)),
            ["public/a"]
        );
        let (history, _) = api.read_history(select_prefix("public/"), None, None).await.unwrap();
        assert_eq!(history[0].changes, mutations[1..2], "{api:?}");
        let (_, mut batches) = api.watch(select_prefix("public/"), create_point(0)).await.unwrap();
        assert_eq!(read_transactions(&mut batches, txid).await, history, "{api:?}");
        let guess_version =
            |txid| api.write([create_condition("secret/a", txid)], &mutations[1..2]);
        let (right, wrong) = (guess_version(txid).await, guess_version(txid + 1).await);
        assert_eq!(Err(expect_error(right, PermissionDenied, &api)), wrong);
    }
}

#[tokio::test]
async fn token_that_the_store_did_not_sign_is_refused() {
    let (cluster, other_cluster) = tokio::join!(Cluster::start(), Cluster::start());
    let foreign = create_token(&other_cluster, Scope::Write, "", None).await.token;
    let read_token = create_token(&cluster, Scope::Read, "", None).await.token;
    let write_token = create_token(&cluster, Scope::Write, "", None).await.token;
    let unsigned = format!("{}.", write_token.rsplit_once('.').unwrap().0);
    let spliced = format!("{unsigned}{}", read_token.rsplit_once('.').unwrap().1);
    for token in ["", "x", &ADMIN_TOKEN[1..], &foreign, &unsigned, &spliced] {
        let apis = cluster.list_tenant_apis("acme", token);
        join_all(apis.iter().map(|api| expect_no_access(api, "key", Unauthenticated))).await;
    }
}

/// Opens a watch on each interface, runs `invalidate_token`, and requires that all access ends.
async fn expect_access_to_end(cluster: &Cluster, token: &str, invalidate_token: impl Future) {
    let apis = cluster.list_tenant_apis("acme", token);
    let watches = join_all(apis.iter().map(|api| api.watch(None, None))).await;
    let txid = apis[3].put("key", "").await.unwrap();
    invalidate_token.await;
    for api in &apis {
        wait_until(async || api.get("key", None).await.is_err()).await;
    }
    cluster.admin.put("acme", "later", "").await.unwrap();
    for (api, watch) in apis.iter().zip(watches) {
        let (transactions, error) = read_until_error(watch.unwrap().1).await;
        assert_eq!(error.get_code(), Unauthenticated, "{api:?}: {error}");
        assert!(transactions.iter().all(|transaction| transaction.txid <= txid), "{api:?}");
        assert!(!error.message.contains(token));
        expect_no_access(api, "key", Unauthenticated).await;
    }
}

#[tokio::test]
async fn expiry_ends_open_streams_and_watches() {
    let cluster = Cluster::start().await;
    let token = create_token(&cluster, Scope::Write, "", Some(5000)).await;
    expect_access_to_end(&cluster, &token.token, async {}).await;
}

#[tokio::test]
async fn revocation_by_token_or_id_ends_open_streams_and_watches() {
    let cluster = Cluster::start().await;
    let http = cluster.create_api(Interface::Http, 0, ADMIN_TOKEN).http;
    let remaining = create_token(&cluster, Scope::Write, "", None).await.token;
    for field in ["token", "token_id"] {
        let body = json!({"tenant": "acme", "scope": "write", "ttl_ms": 3_600_000}).to_string();
        let created = http.send("POST", "/v1/tokens", &[], body).await.parse_json();
        let revoke_token = async {
            let body = json!({"token": created[field]}).to_string();
            assert_eq!(http.send("POST", "/v1/tokens/revoke", &[], body).await.status, 200);
        };
        expect_access_to_end(&cluster, created["token"].as_str().unwrap(), revoke_token).await;
    }
    for api in cluster.list_tenant_apis("acme", &remaining) {
        api.put("key", "").await.unwrap();
    }
}

#[tokio::test]
async fn tenant_token_is_refused_by_every_admin_call() {
    let cluster = Cluster::start().await;
    let token = create_token(&cluster, Scope::Write, "", None).await.token;
    let Api { client, http, .. } = cluster.create_api(Interface::Client, 0, &token);
    for result in [
        client.get_status().await.map(drop),
        client.request_handoff().await.map(drop),
        client.drain_node(Default::default()).await.map(drop),
        client.enable_fast_log(Default::default()).await,
        client.disable_fast_log(Default::default()).await,
        client.list_tenants(Default::default()).await.map(drop),
        client.set_tenant_limits(Default::default()).await,
        client.upgrade_format(Default::default()).await,
        client.set_retention(Default::default()).await,
        client.create_token(Default::default()).await.map(drop),
        client.revoke_token(Default::default()).await,
    ] {
        expect_error(result, PermissionDenied, "admin call");
    }
    for (method, target, body) in [
        ("GET", "/v1/tenants", ""),
        ("GET", "/v1/status", ""),
        ("GET", "/v1/tenants/acme/limits", ""),
        ("POST", "/v1/handoff", ""),
        ("POST", "/v1/nodes/drain", r#"{"url": "http://node:7480"}"#),
        ("POST", "/v1/nodes/undrain", r#"{"url": "http://node:7480"}"#),
        ("PUT", "/v1/tenants/acme/limits", "{}"),
        ("PUT", "/v1/format", r#"{"format_version": 2}"#),
        ("PUT", "/v1/retention", r#"{"retention_ms": 1000}"#),
        ("POST", "/v1/tokens", r#"{"tenant": "acme", "scope": "write"}"#),
        ("POST", "/v1/tokens/revoke", r#"{"token": "0123456789abcdef"}"#),
    ] {
        http.send(method, target, &[], body).await.expect_error(403, "permission_denied", "admin");
    }
}

#[tokio::test]
async fn revocation_ends_a_replay_with_an_error_line() {
    // More than the buffers of both sockets, so the replay is incomplete until it is read.
    const WRITE_COUNT: usize = 40;
    let cluster = Cluster::start().await;
    for _ in 0..WRITE_COUNT {
        cluster.admin.put("acme", "key", vec![b'x'; 1 << 20]).await.unwrap();
    }
    for node_index in 0..cluster.nodes.len() {
        let token = create_token(&cluster, Scope::Read, "", None).await.token;
        let api = cluster.create_api(Interface::Http, node_index, &token).with_tenant("acme");
        let response = api.http.start_request("GET", "/v1/tenants/acme/history", &[], "").await;
        cluster.admin.revoke_token(v1::RevokeTokenRequest { token }).await.unwrap();
        wait_until(async || api.get("absent", None).await.is_err()).await;
        let lines: Vec<_> = limit_time(read_lines(response).try_collect()).await.unwrap();
        let last: serde_json::Value = serde_json::from_str(lines.last().unwrap()).unwrap();
        assert_eq!(last["error"]["code"], "unauthenticated");
        assert!(lines.len() <= WRITE_COUNT && last["error"]["resume_txid"].is_u64());
    }
}
