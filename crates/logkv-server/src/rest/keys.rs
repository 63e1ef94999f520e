//! Reads, writes, scans, diffs and aggregates.

use axum::response::Response;
use bytes::Bytes;
use http::header::{
    CONTENT_LENGTH, CONTENT_TYPE, ETAG, IF_MATCH, IF_NONE_MATCH, TRANSFER_ENCODING,
};
use http::{HeaderName, HeaderValue, StatusCode};
use logkv_compute::{Session, expand_scan_cursor};
use logkv_protocol::limits::{
    MAX_BATCH_GET_KEYS, MAX_KEY_BYTES, MAX_TRANSACTION_BYTES, MAX_VALUE_BYTES,
};
use logkv_protocol::v1::request::Operation;
use logkv_protocol::{Error, ErrorCode, RequestId, Result, json, v1};

use super::call::{Call, Headers, attach_answer};
use super::query::parse_integer;
use super::response::{
    create_error_response, create_json_response, create_page_response, estimate_json_size,
};
use crate::headers::IDEMPOTENCY_KEY;

pub(super) const TXID_HEADER: HeaderName = HeaderName::from_static("logkv-txid");
pub(super) const READ_TXID_HEADER: HeaderName = HeaderName::from_static("logkv-read-txid");

/// The largest transaction with every byte escaped as `\u0000`, plus field names and indentation.
const MAX_TRANSACTION_BODY_BYTES: usize = 6 * MAX_TRANSACTION_BYTES + (1 << 20);
/// The same for the keys of a batch get.
const MAX_BATCH_GET_BODY_BYTES: usize = 6 * MAX_BATCH_GET_KEYS * MAX_KEY_BYTES + (1 << 20);

pub(super) async fn get_key(
    Call { session, tenant, key, mut query, headers, .. }: Call,
) -> Result<Response> {
    let as_of = query.take_point("as_of")?;
    query.reject_unknown()?;
    let operation = Operation::Get(v1::GetRequest { tenant, key: key.clone(), as_of });
    let (v1::GetResponse { value, txid, read_txid }, answer) =
        session.read_uncounted(operation).await?;
    if let Some(tags) = headers.get_text(&IF_MATCH)?.filter(|tags| !contains_version(tags, txid)) {
        return Err(Error::condition_failed(&key, txid, format_args!("If-Match {tags:.80}")));
    }
    let mut response = match value {
        Some(value) => {
            // This header compares weakly, and a proxy that compresses a value weakens its tag.
            let cached_tags = headers.get_text(&IF_NONE_MATCH)?;
            let (status, value) = match cached_tags.map(|tags| tags.replace("W/", "")) {
                Some(tags) if contains_version(&tags, txid) => {
                    (StatusCode::NOT_MODIFIED, Bytes::new())
                }
                _ => (StatusCode::OK, value),
            };
            let etag = HeaderValue::try_from(format!("\"{txid}\"")).expect("it is ASCII");
            let mut headers = headers.into_empty_map();
            headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
            headers.insert(TXID_HEADER, txid.into());
            headers.insert(ETAG, etag);
            let mut response = Response::new(value.into());
            *response.status_mut() = status;
            *response.headers_mut() = headers;
            response
        }
        None => {
            let message = format!("key {key:?} has no value at txid {read_txid}");
            create_error_response(&Error::new(ErrorCode::NotFound, message))
        }
    };
    response.headers_mut().insert(READ_TXID_HEADER, read_txid.into());
    Ok(attach_answer(response, session, answer))
}

pub(super) async fn put_key(mut call: Call) -> Result<Response> {
    let mut request = create_key_request(call.tenant, &call.key, &call.headers)?;
    let ttl_ms = call.query.take_integer("ttl_ms")?;
    call.query.reject_unknown()?;
    let content_type = call.headers.get_text(&CONTENT_TYPE)?.unwrap_or_default();
    if content_type.split('/').next().is_some_and(|name| name.eq_ignore_ascii_case("multipart")) {
        return Err(Error::invalid_argument(
            "Content-Type is multipart; send the value itself as the body, as curl --data-binary does",
        ));
    }
    // Both headers are absent only in HTTP/2, where HAProxy ends the body of an aborted upload
    // normally before it resets the stream.
    let is_delimited = call.payload.is_empty()
        || call.headers.get_text(&CONTENT_LENGTH)?.is_some()
        || call.headers.get_text(&TRANSFER_ENCODING)?.is_some();
    if call.session.may_be_proxied && !is_delimited {
        return Err(Error::invalid_argument(
            "header Content-Length is missing; a put that may have passed through a proxy needs it \
             in HTTP/2, because the proxy may forward an aborted upload as a complete value",
        ));
    }
    let value = call.payload.read_bytes("value", MAX_VALUE_BYTES).await?;
    request.mutations = vec![v1::Mutation { ttl_ms, ..v1::Mutation::put(call.key, value) }];
    commit_transaction(&call.session, request).await
}

pub(super) async fn delete_key(call: Call) -> Result<Response> {
    let mut request = create_key_request(call.tenant, &call.key, &call.headers)?;
    call.query.reject_unknown()?;
    call.payload.reject_content().await?;
    request.mutations = vec![v1::Mutation::delete(call.key)];
    commit_transaction(&call.session, request).await
}

pub(super) async fn transact(call: Call) -> Result<Response> {
    call.query.reject_unknown()?;
    if parse_precondition(&call.headers)?.is_some() {
        return Err(Error::invalid_argument(
            "If-Match and If-None-Match name no key in a transaction; use conditions",
        ));
    }
    let request_id = parse_request_id(&call.headers)?;
    let body: json::TransactionRequest = call.payload.read_json(MAX_TRANSACTION_BODY_BYTES).await?;
    let request = v1::TransactRequest { request_id, ..body.into_message(call.tenant)? };
    commit_transaction(&call.session, request).await
}

pub(super) async fn batch_get(call: Call) -> Result<Response> {
    call.query.reject_unknown()?;
    let body: json::BatchGetRequest = call.payload.read_json(MAX_BATCH_GET_BODY_BYTES).await?;
    let operation = Operation::BatchGet(body.into_message(call.tenant)?);
    let (page, answer): (v1::BatchGetResponse, _) = call.session.read_uncounted(operation).await?;
    Ok(attach_answer(create_page_response(&page, estimate_json_size(&page)), call.session, answer))
}

pub(super) async fn scan_keys(Call { session, tenant, mut query, .. }: Call) -> Result<Response> {
    let mut request = v1::ScanRequest {
        tenant,
        prefix: query.take_text("prefix"),
        as_of: query.take_point("as_of")?,
        with_ttl: query.take_flag("with_ttl")?,
        limit: query.take_integer("limit")?,
        start_after: query.take_text("start_after"),
        end_before: query.take_text("end_before"),
        reverse: query.take_flag("reverse")?,
        cursor: query.take_text("cursor"),
        delimiter: query.take_text("delimiter"),
        keys_only: query.take_flag("keys_only")?,
    };
    query.reject_unknown()?;
    expand_scan_cursor(&mut request)?;
    let (keys_only, has_delimiter) = (request.keys_only, !request.delimiter.is_empty());
    let (ref response, answer) = session.read_uncounted(Operation::Scan(request)).await?;
    let page = json::ScanPage { response, keys_only, has_delimiter };
    Ok(attach_answer(create_page_response(&page, estimate_json_size(response)), session, answer))
}

pub(super) async fn diff_keys(Call { session, tenant, mut query, .. }: Call) -> Result<Response> {
    let request = v1::DiffRequest {
        tenant,
        prefix: query.take_text("prefix"),
        from: query.take_point("from")?,
        to: query.take_point("to")?,
        with_ttl: query.take_flag("with_ttl")?,
        limit: query.take_integer("limit")?,
        cursor: query.take_text("cursor"),
    };
    query.reject_unknown()?;
    let (page, answer): (v1::DiffResponse, _) =
        session.read_uncounted(Operation::Diff(request)).await?;
    Ok(attach_answer(create_page_response(&page, estimate_json_size(&page)), session, answer))
}

pub(super) async fn aggregate_keys(
    Call { session, tenant, mut query, .. }: Call,
) -> Result<Response> {
    let request = v1::AggregateRequest {
        tenant,
        prefix: query.take_text("prefix"),
        as_of: query.take_point("as_of")?,
        sum: query.take_value("sum"),
        cursor: query.take_text("cursor"),
    };
    query.reject_unknown()?;
    let (page, answer): (v1::AggregateResponse, _) =
        session.read_uncounted(Operation::Aggregate(request)).await?;
    Ok(attach_answer(create_page_response(&page, estimate_json_size(&page)), session, answer))
}

async fn commit_transaction(session: &Session, request: v1::TransactRequest) -> Result<Response> {
    Ok(create_json_response(&json::Commit::from(session.transact(request).await?)))
}

/// Returns a transaction without mutations, with the condition and the request ID of `headers`.
fn create_key_request(tenant: String, key: &str, headers: &Headers) -> Result<v1::TransactRequest> {
    let condition = parse_precondition(headers)?.map(|txid| v1::Condition::has_version(key, txid));
    Ok(v1::TransactRequest {
        tenant,
        conditions: condition.into_iter().collect(),
        request_id: parse_request_id(headers)?,
        ..Default::default()
    })
}

/// Returns the version that the key must have, or 0 if it must be absent.
fn parse_precondition(headers: &Headers) -> Result<Option<u64>> {
    match (headers.get_text(&IF_MATCH)?, headers.get_text(&IF_NONE_MATCH)?) {
        (None, None) => Ok(None),
        (Some(etag), None) => parse_integer("If-Match", remove_quotes(etag)).map(Some),
        (None, Some("*")) => Ok(Some(0)),
        (None, Some(text)) => {
            Err(Error::invalid_argument(format!("If-None-Match is {text:.80}; expected *")))
        }
        (Some(_), Some(_)) => Err(Error::invalid_argument(
            "request has both If-Match and If-None-Match; expected one",
        )),
    }
}

/// Returns whether the list of entity `tags` matches a key at `txid`, which is 0 if it is absent.
fn contains_version(tags: &str, txid: u64) -> bool {
    tags == "*" && txid != 0
        || tags.split(',').any(|tag| remove_quotes(tag.trim()).parse() == Ok(txid))
}

pub(super) fn parse_request_id(headers: &Headers) -> Result<Bytes> {
    let Some(text) = headers.get_text(&IDEMPOTENCY_KEY)? else { return Ok(Bytes::new()) };
    Ok(remove_quotes(text).parse::<RequestId>()?.to_bytes())
}

fn remove_quotes(text: &str) -> &str {
    text.strip_prefix('"').and_then(|text| text.strip_suffix('"')).unwrap_or(text)
}
