//! Damaged requests and cursors. Each gets an answer or an error with a code, and never a panic.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use logkv_protocol::v1::request::Operation;
use logkv_protocol::{ErrorCode, v1};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{Config, RngAlgorithm, TestRng, TestRunner};
use prost::Message;
use tokio::runtime::Runtime;

use crate::support::*;

const CASE_COUNT: u32 = 600;
const REFUSALS: [ErrorCode; 5] = [
    ErrorCode::InvalidArgument,
    ErrorCode::TooLarge,
    ErrorCode::FutureTxid,
    ErrorCode::ConditionFailed,
    ErrorCode::RequestIdExpired,
];

/// A position, the number of bytes to remove there, and the bytes to insert.
type Edit = (Index, usize, Vec<u8>);

fn apply_edits(original: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for (position, removed_count, inserted) in edits {
        let start = position.index(bytes.len() + 1);
        bytes.splice(start..bytes.len().min(start + removed_count), inserted.iter().copied());
    }
    bytes
}

/// Runs `check` on a node with three keys, for each of a fixed series of random edit lists.
fn check_edits(check: impl AsyncFn(&Api, &[Edit])) {
    let runtime = Runtime::new().unwrap();
    let _context = runtime.enter();
    let cluster = runtime.block_on(Cluster::start_single_node(Default::default()));
    let api = cluster.create_api(Interface::Unary, 0, ADMIN_TOKEN).with_tenant("acme");
    let mutations = ["p/a", "p/b", "q"].map(|key| v1::Mutation::put(key, ""));
    runtime.block_on(api.write([], mutations)).unwrap();
    let byte = prop_oneof![any::<u8>(), prop::sample::select(&b"\0\x01\xff\"\\{}[],:-09%&=e"[..])];
    let edits = vec((any::<Index>(), 0..3usize, vec(byte, 0..3)), 1..3);
    let config = Config { failure_persistence: None, ..Config::with_cases(CASE_COUNT) };
    let random = TestRng::deterministic_rng(RngAlgorithm::default());
    let result = TestRunner::new_with_rng(config, random).run(&edits, |edits| {
        runtime.block_on(check(&api, &edits));
        Ok(())
    });
    result.unwrap();
}

#[tokio::test]
async fn overflowing_relative_time_is_an_invalid_argument() {
    let test = async |api: Api| {
        let point = Some(v1::Point::from_time("-18446744073709551615s1000ms"));
        expect_error(api.get("key", point.clone()).await, ErrorCode::InvalidArgument, "get");
        expect_error(api.watch(None, point).await, ErrorCode::InvalidArgument, "watch");
    };
    Cluster::start().await.run_on_each_api(test).await;
}

#[test]
fn damaged_cursor_is_an_invalid_argument() {
    check_edits(async |api, edits| {
        let damage_cursor = |cursor: &str| {
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(cursor).unwrap();
            let text = String::from_utf8_lossy(&apply_edits(cursor.as_bytes(), edits)).into_owned();
            let mut damaged = vec![text, BASE64_URL_SAFE_NO_PAD.encode(apply_edits(&bytes, edits))];
            damaged.retain(|damaged| damaged != cursor);
            damaged
        };
        let scan = v1::ScanRequest { limit: Some(1), ..Default::default() };
        for cursor in damage_cursor(&api.scan(scan).await.unwrap().next_cursor) {
            let request = v1::ScanRequest { cursor, ..Default::default() };
            expect_error(api.scan(request).await, ErrorCode::InvalidArgument, edits);
        }
        let diff = v1::DiffRequest { limit: Some(1), from: create_point(0), ..Default::default() };
        for cursor in damage_cursor(&api.diff(diff).await.unwrap().next_cursor) {
            let request = v1::DiffRequest { cursor, ..Default::default() };
            expect_error(api.diff(request).await, ErrorCode::InvalidArgument, edits);
        }
    });
}

#[test]
fn damaged_token_is_unauthenticated() {
    check_edits(async |api, edits| {
        let reply =
            api.http.send("POST", "/v1/tokens", &[], r#"{"tenant":"acme","scope":"read"}"#).await;
        let original = reply.parse_json()["token"].as_str().unwrap().to_owned();
        let token = apply_edits(original.as_bytes(), edits).escape_ascii().to_string();
        if token.trim() != original {
            let client = http_client::HttpClient { token, ..api.http.clone() };
            client.get("/v1/tenants/acme/keys/q").await.expect_error(401, "unauthenticated", "");
        }
    });
}

#[test]
fn damaged_grpc_message_is_served_or_refused() {
    let tenant = || "acme".to_owned();
    let time = || Some(v1::Point::from_time("-1h 30m"));
    let transaction = v1::TransactRequest {
        tenant: tenant(),
        conditions: vec![create_condition("q", 300)],
        mutations: vec![v1::Mutation::put("a", "b"), v1::Mutation::delete("c")],
        ..Default::default()
    };
    let (prefix, start_after, delimiter) = ("p".into(), "p/é".into(), "/".into());
    let scan = v1::ScanRequest {
        tenant: tenant(),
        prefix,
        start_after,
        delimiter,
        as_of: time(),
        ..Default::default()
    };
    let operations = [Operation::Transact(transaction.clone()), Operation::Scan(scan.clone())];
    let requests = operations.map(|operation| v1::Request { id: 1, operation: Some(operation) });
    let history = v1::HistoryRequest {
        tenant: tenant(),
        selector: select_key("q"),
        after: time(),
        through: create_point(1),
        digest: None,
    };
    let tenants = v1::ListTenantsRequest { limit: Some(1), cursor: "fffffffffffffff.acme".into() };
    let messages = [
        ("/logkv.v1.KeyValue/Transact", transaction.encode_to_vec()),
        ("/logkv.v1.KeyValue/Scan", scan.encode_to_vec()),
        ("/logkv.v1.KeyValue/History", history.encode_to_vec()),
        (
            "/logkv.v1.KeyValue/Pipeline",
            v1::RequestBatch { requests: requests.into(), ..Default::default() }.encode_to_vec(),
        ),
        ("/logkv.v1.Admin/ListTenants", tenants.encode_to_vec()),
    ];
    check_edits(async |api, edits| {
        for (path, message) in &messages {
            let result = api.send_raw_message(path, &apply_edits(message, edits)).await;
            let error = result.map_err(convert_status).err();
            assert!(
                error.iter().all(|error| REFUSALS.contains(&error.get_code())),
                "{path}: {error:?}"
            );
        }
    });
}

#[test]
fn damaged_http_request_is_served_or_refused() {
    const BODY: &str = r#"{"conditions":[{"key":"q","txid":300}],"mutations":[{"op":"put","key":"\u00e9","value_base64":"/w=="}]}"#;
    const RESOURCES: [&str; 3] = [
        "keys/p%2Fa?as_of_time=2020-01-31T12:00:00%2B01:00",
        "keys?prefix=p&delimiter=/&start_after=p%C3%A9&limit=2&keys_only=1",
        "diff?from_time=-1000000h&to=1",
    ];
    check_edits(async |api, edits| {
        let body = apply_edits(BODY.as_bytes(), edits);
        let mut replies =
            vec![api.http.send("POST", "/v1/tenants/acme/transactions", &[], body).await];
        for resource in RESOURCES {
            let target =
                [b"/v1/tenants/acme/", &apply_edits(resource.as_bytes(), edits)[..]].concat();
            if let Ok(target) = http::Uri::try_from(target) {
                replies.push(api.http.get(&target.to_string()).await);
            }
        }
        for reply in replies.iter().filter(|reply| reply.status != 200) {
            let mut codes = REFUSALS.into_iter().chain([ErrorCode::NotFound]);
            let code = codes.find(|code| code.get_http_status() == reply.status);
            reply.expect_error(reply.status, code.map_or("a refusal", ErrorCode::get_name), "");
        }
    });
}
