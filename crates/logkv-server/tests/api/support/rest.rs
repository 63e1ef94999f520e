//! Runs gRPC requests through the HTTP interface. It reads the JSON by field name, without the
//! server's types, so that it also checks the documented shapes.

use std::collections::HashMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::v1::{point, selector};
use logkv_protocol::{Error, ErrorCode, RequestId, Result, Timestamp, v1};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::Batches;
use super::http_client::{HttpClient, Reply, read_lines};

/// A path and its query.
struct Target(String);

impl Target {
    fn new(tenant: &str, resource: &str) -> Self {
        Self(format!("/v1/tenants/{}/{resource}?", encode_text(tenant)))
    }

    fn from_key(tenant: &str, key: &str) -> Self {
        Self::new(tenant, &format!("keys/{}", encode_text(key)))
    }

    fn add_option(self, name: &str, value: Option<impl ToString>) -> Self {
        let Some(value) = value else { return self };
        Self(format!("{}&{name}={}", self.0, encode_text(&value.to_string())))
    }

    fn add_text(self, name: &str, text: &str) -> Self {
        self.add_option(name, Some(text).filter(|text| !text.is_empty()))
    }

    fn add_point(self, name: &str, point: Option<v1::Point>) -> Self {
        match point.and_then(|point| point.kind) {
            Some(point::Kind::Txid(txid)) => self.add_option(name, Some(txid)),
            Some(point::Kind::Time(time)) => self.add_option(&format!("{name}_time"), Some(time)),
            None => self,
        }
    }

    fn add_selector(self, selector: Option<v1::Selector>) -> Self {
        match selector.and_then(|selector| selector.kind) {
            Some(selector::Kind::Key(key)) => self.add_option("key", Some(key)),
            Some(selector::Kind::Prefix(prefix)) => self.add_option("prefix", Some(prefix)),
            None => self,
        }
    }
}

fn encode_text(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}

pub async fn execute_operation(client: &HttpClient, operation: Operation) -> Result<Outcome> {
    let (method, target, request_id, body) = match operation {
        Operation::Get(request) => return get_key(client, request).await.map(Outcome::Get),
        Operation::BatchGet(request) => {
            return get_keys(client, request).await.map(Outcome::BatchGet);
        }
        Operation::Scan(request) => return scan_keys(client, request).await.map(Outcome::Scan),
        Operation::Diff(request) => return diff_keys(client, request).await.map(Outcome::Diff),
        Operation::Aggregate(request) => {
            return aggregate_keys(client, request).await.map(Outcome::Aggregate);
        }
        Operation::ReverseHistory(request) => {
            return read_reverse_history(client, request).await.map(Outcome::ReverseHistory);
        }
        Operation::Put(put) => {
            ("PUT", Target::from_key(&put.tenant, &put.key), put.request_id, put.value)
        }
        Operation::Delete(delete) => {
            ("DELETE", Target::from_key(&delete.tenant, &delete.key), delete.request_id, "".into())
        }
        Operation::Transact(request) => {
            let body = format_transaction(&request).to_string().into();
            ("POST", Target::new(&request.tenant, "transactions"), request.request_id, body)
        }
    };
    let request_id = request_id[..].try_into().map(|bytes| RequestId(bytes).to_string());
    let headers: Vec<_> = request_id.iter().map(|id| ("idempotency-key", &**id)).collect();
    let commit = parse_reply(&client.send(method, &target.0, &headers, body).await)?;
    let (txid, commit_time_us) = (parse_u64(&commit["txid"]), parse_time(&commit["commit_time"]));
    Ok(Outcome::Write(v1::WriteResponse { txid, commit_time_us, results: Vec::new() }))
}

fn format_transaction(request: &v1::TransactRequest) -> Value {
    let format_mutation = |v1::Mutation { key, value, .. }: &v1::Mutation| match value {
        None => json!({"op": "delete", "key": key}),
        Some(value) => match std::str::from_utf8(value) {
            Ok(text) => json!({"op": "put", "key": key, "value": text}),
            Err(_) => {
                json!({"op": "put", "key": key, "value_base64": BASE64_STANDARD.encode(value)})
            }
        },
    };
    let conditions = request.conditions.iter().map(|each| match &each.prefix {
        Some(prefix) => json!({"prefix": prefix, "unchanged_since": each.unchanged_since}),
        None => json!({"key": each.key, "txid": each.txid}),
    });
    let mutations = request.mutations.iter().map(format_mutation);
    json!({"conditions": Value::from_iter(conditions), "mutations": Value::from_iter(mutations)})
}

async fn get_key(client: &HttpClient, request: v1::GetRequest) -> Result<v1::GetResponse> {
    let target = Target::from_key(&request.tenant, &request.key).add_point("as_of", request.as_of);
    let reply = client.get(&target.0).await;
    let (value, txid) = if reply.status == 200 {
        assert_eq!(reply.get_header("content-type"), "application/octet-stream");
        assert_eq!(reply.get_header("etag"), format!("\"{}\"", reply.get_header("logkv-txid")));
        (Some(reply.body.clone()), reply.get_header("logkv-txid").parse().unwrap())
    } else {
        match parse_reply(&reply).unwrap_err() {
            error if error.get_code() == ErrorCode::NotFound => (None, 0),
            error => return Err(error),
        }
    };
    let read_txid = reply.get_header("logkv-read-txid").parse().unwrap();
    Ok(v1::GetResponse { value, txid, read_txid })
}

async fn get_keys(
    client: &HttpClient,
    request: v1::BatchGetRequest,
) -> Result<v1::BatchGetResponse> {
    let mut body = json!({"keys": request.keys});
    match request.as_of.and_then(|point| point.kind) {
        Some(v1::point::Kind::Txid(txid)) => body["as_of"] = txid.into(),
        Some(v1::point::Kind::Time(time)) => body["as_of_time"] = time.into(),
        None => {}
    }
    let target = Target::new(&request.tenant, "batch-get");
    let response = parse_reply(&client.send("POST", &target.0, &[], body.to_string()).await)?;
    let items = parse_list(&response["items"], parse_entry);
    Ok(v1::BatchGetResponse { read_txid: parse_u64(&response["read_txid"]), items })
}

fn parse_entry(entry: &Value) -> v1::Entry {
    v1::Entry {
        key: parse_text(&entry["key"]),
        value: parse_value(entry).unwrap_or_default(),
        txid: parse_u64(&entry["txid"]),
        ttl_ms: 0,
    }
}

async fn scan_keys(client: &HttpClient, request: v1::ScanRequest) -> Result<v1::ScanResponse> {
    let target = Target::new(&request.tenant, "keys")
        .add_text("prefix", &request.prefix)
        .add_point("as_of", request.as_of)
        .add_option("limit", request.limit)
        .add_text("start_after", &request.start_after)
        .add_text("end_before", &request.end_before)
        .add_option("reverse", request.reverse.then_some(true))
        .add_text("cursor", &request.cursor)
        .add_text("delimiter", &request.delimiter)
        .add_option("keys_only", request.keys_only.then_some(true));
    let page = parse_reply(&client.get(&target.0).await)?;
    Ok(v1::ScanResponse {
        read_txid: parse_u64(&page["read_txid"]),
        items: parse_list(&page["items"], parse_entry),
        prefixes: page.get("prefixes").map(|list| parse_list(list, parse_text)).unwrap_or_default(),
        next_cursor: parse_cursor(&page),
    })
}

async fn diff_keys(client: &HttpClient, request: v1::DiffRequest) -> Result<v1::DiffResponse> {
    let target = Target::new(&request.tenant, "diff")
        .add_text("prefix", &request.prefix)
        .add_point("from", request.from)
        .add_point("to", request.to)
        .add_option("limit", request.limit)
        .add_text("cursor", &request.cursor);
    let page = parse_reply(&client.get(&target.0).await)?;
    let parse_side = |side: &Value| {
        parse_value(side).map(|value| v1::Version {
            value,
            txid: parse_u64(&side["txid"]),
            ttl_ms: 0,
        })
    };
    let parse_difference = |item: &Value| v1::Difference {
        key: parse_text(&item["key"]),
        from: parse_side(&item["from"]),
        to: parse_side(&item["to"]),
    };
    Ok(v1::DiffResponse {
        from_txid: parse_u64(&page["from_txid"]),
        to_txid: parse_u64(&page["to_txid"]),
        items: parse_list(&page["items"], parse_difference),
        next_cursor: parse_cursor(&page),
    })
}

async fn aggregate_keys(
    client: &HttpClient,
    request: v1::AggregateRequest,
) -> Result<v1::AggregateResponse> {
    let target = Target::new(&request.tenant, "aggregate")
        .add_text("prefix", &request.prefix)
        .add_point("as_of", request.as_of)
        .add_option("sum", request.sum)
        .add_text("cursor", &request.cursor);
    let reply = client.get(&target.0).await;
    let page = parse_reply(&reply)?;
    // A `Value` rounds a long number.
    let fields: HashMap<&str, &RawValue> = serde_json::from_slice(&reply.body).unwrap();
    Ok(v1::AggregateResponse {
        read_txid: parse_u64(&page["read_txid"]),
        count: parse_u64(&page["count"]),
        size_bytes: parse_u64(&page["size_bytes"]),
        sum: page["sum"].is_number().then(|| fields["sum"].get().into()),
        skipped_count: parse_u64(&page["skipped_count"]),
        next_cursor: parse_cursor(&page),
    })
}

/// Returns all lines as one page. They do not name `after_txid`, so it is that of the request.
async fn read_reverse_history(
    client: &HttpClient,
    request: v1::ReverseHistoryRequest,
) -> Result<v1::ReverseHistoryResponse> {
    let after_txid = match request.after.clone().and_then(|point| point.kind) {
        Some(point::Kind::Txid(txid)) => txid,
        _ => 0,
    };
    let target = Target::new(&request.tenant, "history")
        .add_selector(request.selector)
        .add_point("after", request.after)
        .add_point("through", request.through)
        .add_option("reverse", Some(true))
        .add_option("limit", request.limit);
    let lines: Vec<_> =
        open_stream(client, target, "application/x-ndjson").await?.try_collect().await?;
    let batches = lines.iter().map(|line| parse_stream_item(line, "through_txid"));
    let batches = batches.collect::<Result<Vec<_>>>()?;
    let end: Value = serde_json::from_str(lines.last().unwrap()).unwrap();
    Ok(v1::ReverseHistoryResponse {
        transactions: batches.into_iter().flat_map(|batch| batch.transactions).collect(),
        after_txid,
        through_txid: parse_u64(&end["through_txid"]),
        next_through_txid: end.get("next_through_txid").unwrap().as_u64(),
    })
}

pub async fn replay_history(client: &HttpClient, request: v1::HistoryRequest) -> Result<Batches> {
    let target = Target::new(&request.tenant, "history")
        .add_selector(request.selector)
        .add_point("after", request.after)
        .add_point("through", request.through);
    let lines = open_stream(client, target, "application/x-ndjson").await?;
    Ok(lines.and_then(async |line| parse_stream_item(&line, "through_txid")).boxed())
}

pub async fn watch_changes(client: &HttpClient, request: v1::WatchRequest) -> Result<Batches> {
    let target = Target::new(&request.tenant, "watch")
        .add_selector(request.selector)
        .add_point("after", request.after);
    let events = open_stream(client, target, "text/event-stream").await?.try_chunks(4);
    let parse_event = |lines: Vec<String>| {
        let find_field = |name| lines.iter().find_map(|line| line.strip_prefix(name)).unwrap();
        let item = parse_stream_item(find_field("data: "), "resume_txid");
        let (name, resume_txid) = match &item {
            Ok(batch) if batch.transactions.is_empty() => ("progress", batch.resume_txid),
            Ok(batch) => ("transaction", batch.resume_txid),
            Err(error) => ("error", error.resume_txid()),
        };
        assert_eq!((find_field("event: "), &*lines[3]), (name, ""));
        assert_eq!(find_field("id: "), resume_txid.to_string());
        item
    };
    Ok(events.map(move |lines| parse_event(lines.map_err(|error| error.1)?)).boxed())
}

async fn open_stream(
    client: &HttpClient,
    target: Target,
    content_type: &str,
) -> Result<impl futures::Stream<Item = Result<String>> + use<>> {
    let response = client.start_request("GET", &target.0, &[], "").await;
    if response.status() != 200 {
        return Err(parse_reply(&Reply::read(response).await).unwrap_err());
    }
    assert_eq!(response.headers()["content-type"], content_type);
    Ok(read_lines(response).map_err(|error| Error::new(ErrorCode::Unspecified, error.to_string())))
}

/// Parses a transaction, an error, or the object whose only field is `progress_field`.
fn parse_stream_item(text: &str, progress_field: &str) -> Result<v1::ChangeBatch> {
    let item: Value = serde_json::from_str(text).unwrap();
    if let Some(error) = item.get("error") {
        return Err(parse_error(error));
    }
    if let Some(resume_txid) = item[progress_field].as_u64() {
        let through_txid = item["through_txid"].as_u64();
        return Ok(v1::ChangeBatch {
            transactions: Vec::new(),
            resume_txid,
            through_txid,
            digest: None,
        });
    }
    let parse_change = |change: &Value| {
        let value = parse_value(change);
        assert_eq!(change["op"], if value.is_some() { "put" } else { "delete" });
        v1::Mutation::put_or_delete(parse_text(&change["key"]), value)
    };
    let transaction = v1::Transaction {
        txid: parse_u64(&item["txid"]),
        commit_time_us: parse_time(&item["commit_time"]),
        request_id: parse_request_id(&item["request_id"]),
        writer: parse_text(&item["writer"]),
        changes: parse_list(&item["changes"], parse_change),
        tenant: item.get("tenant").map(parse_text).unwrap_or_default(),
        is_tenant_deletion: item["is_tenant_deletion"] == true,
        is_expired: item["is_expired"] == true,
    };
    let resume_txid = transaction.txid;
    Ok(v1::ChangeBatch { transactions: vec![transaction], resume_txid, ..Default::default() })
}

fn parse_reply(reply: &Reply) -> Result<Value> {
    let body = reply.parse_json();
    let expected_status = match body["error"]["code"].as_str() {
        None => 200,
        Some("invalid_argument") => 400,
        Some("unauthenticated") => 401,
        Some("permission_denied") => 403,
        Some("not_found") => 404,
        Some("request_id_expired") => 409,
        Some("history_expired") => 410,
        Some("condition_failed") => 412,
        Some("too_large") => 413,
        Some("future_txid") => 416,
        Some("throttled") => 429,
        Some("unavailable") => 503,
        Some("outcome_unknown") => 504,
        Some(_) => panic!("unexpected error {body}"),
    };
    assert_eq!(reply.status, expected_status, "{body}");
    assert!(reply.status != 429 || reply.get_header("retry-after").parse::<u32>().unwrap() > 0);
    body.get("error").map(parse_error).map_or(Ok(body), Err)
}

fn parse_error(error: &Value) -> Error {
    let name = format!("ERROR_CODE_{}", parse_text(&error["code"]).to_uppercase());
    Error::from(v1::Error {
        code: ErrorCode::from_str_name(&name).unwrap().into(),
        message: parse_text(&error["message"]),
        retention_floor_txid: error["retention_floor_txid"].as_u64(),
        committed_txid: error["committed_txid"].as_u64(),
        resume_txid: error["resume_txid"].as_u64(),
        key: error["key"].as_str().map(Into::into),
        txid: error["txid"].as_u64(),
        earliest_time: error["earliest_time"].as_str().map(Into::into),
        retry_after_ms: error["retry_after_ms"].as_u64(),
        previous_txid: error["previous_txid"].as_u64(),
        uncached: None,
        overloaded: None,
        is_disk_busy: None,
        is_position_refused: None,
        fence_version: None,
        exceeded_limit: None,
        settings_version: error["settings_version"].as_u64(),
        request_id: error.get("request_id").map(parse_request_id),
    })
}

fn parse_value(object: &Value) -> Option<Bytes> {
    let Some(text) = object["value_base64"].as_str() else {
        return object.get("value").map(|text| parse_text(text).into());
    };
    let bytes = BASE64_STANDARD.decode(text).unwrap();
    assert!(std::str::from_utf8(&bytes).is_err() && object.get("value").is_none(), "{object}");
    Some(bytes.into())
}

fn parse_cursor(page: &Value) -> String {
    assert_ne!(page.get("next_cursor").unwrap(), "");
    page["next_cursor"].as_str().unwrap_or_default().to_owned()
}

fn parse_list<T>(list: &Value, parse_item: impl Fn(&Value) -> T) -> Vec<T> {
    list.as_array().unwrap().iter().map(parse_item).collect()
}

fn parse_text(text: &Value) -> String {
    text.as_str().unwrap().to_owned()
}

fn parse_u64(number: &Value) -> u64 {
    number.as_u64().unwrap()
}

fn parse_time(text: &Value) -> u64 {
    Timestamp::parse(&parse_text(text), Timestamp(0)).unwrap().0
}

fn parse_request_id(text: &Value) -> Bytes {
    parse_text(text).parse::<RequestId>().unwrap().to_bytes()
}
