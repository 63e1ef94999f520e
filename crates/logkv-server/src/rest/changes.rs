//! Replays as JSON Lines, and watches as server-sent events.

use std::convert::Infallible;
use std::io::Write;
use std::time::Duration;

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use http::HeaderName;
use http::header::CONTENT_TYPE;
use logkv_compute::EncodedBatch;
use logkv_protocol::json::AppendJson;
use logkv_protocol::{Error, Result, Txid, json, v1};
use logkv_runtime::Environment;

use super::call::Call;
use super::query::parse_integer;
use super::response::{append_json_line, estimate_json_size};
use crate::headers::LAST_EVENT_ID;

/// Turns off the response buffer of nginx and of proxies that follow it.
const PROXY_BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");
/// An idle watch repeats its progress, so that both sides detect a broken connection.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);

type Batches = BoxStream<'static, Result<v1::ChangeBatch>>;

pub(super) async fn replay_history(
    Call { session, tenant, mut query, .. }: Call,
) -> Result<Response> {
    let request = v1::HistoryRequest {
        tenant,
        selector: query.take_selector()?,
        after: query.take_point("after")?,
        through: query.take_point("through")?,
    };
    query.reject_unknown()?;
    let chunks = encode_batches(decode_batches(session.history(request).await?), HistoryEncoder);
    Ok(create_stream_response("application/x-ndjson", chunks))
}

pub(super) async fn watch_changes(mut call: Call) -> Result<Response> {
    let (selector, mut after) = (call.query.take_selector()?, call.query.take_point("after")?);
    call.query.reject_unknown()?;
    if let Some(text) = call.headers.get_text(&LAST_EVENT_ID)?.filter(|text| !text.is_empty()) {
        after = Some(Txid(parse_integer("Last-Event-ID", text)?).into());
    }
    let batches =
        call.session.watch(v1::WatchRequest { tenant: call.tenant, selector, after }).await?;
    let chunks =
        encode_batches(add_heartbeats(call.environment, decode_batches(batches)), EventEncoder);
    Ok(create_stream_response("text/event-stream", chunks))
}

fn decode_batches(batches: BoxStream<'static, Result<EncodedBatch>>) -> Batches {
    batches.map_ok(EncodedBatch::decode_batch).boxed()
}

fn create_stream_response(
    content_type: &'static str,
    chunks: impl Stream<Item = Vec<u8>> + Send + 'static,
) -> Response {
    let body = Body::from_stream(chunks.map(Ok::<_, Infallible>));
    ([(CONTENT_TYPE, content_type), (PROXY_BUFFERING, "no")], body).into_response()
}

/// The text form of a stream of changes.
trait Encoder: Send + 'static {
    /// Returns whether `batch` completes the stream.
    fn append_batch(&self, output: &mut Vec<u8>, batch: v1::ChangeBatch) -> bool;

    fn append_error(&self, output: &mut Vec<u8>, error: &Error);
}

/// Encodes each batch as one chunk. A stream that is not complete ends with an error.
fn encode_batches(batches: Batches, encoder: impl Encoder) -> impl Stream<Item = Vec<u8>> {
    stream::unfold(Some((batches, encoder, None)), |state| async move {
        let (mut batches, encoder, resume_txid) = state?;
        let mut output = Vec::new();
        let create_end_error = || Err(Error::unavailable("the node ended the stream; resume it"));
        let next_state = match batches.next().await.unwrap_or_else(create_end_error) {
            Ok(batch) => {
                let resume_txid = Some(batch.resume_txid);
                output.reserve(estimate_json_size(&batch));
                let is_complete = encoder.append_batch(&mut output, batch);
                (!is_complete).then_some((batches, encoder, resume_txid))
            }
            Err(mut error) => {
                error.resume_txid = error.resume_txid.or(resume_txid);
                encoder.append_error(&mut output, &error);
                None
            }
        };
        Some((output, next_state))
    })
}

/// Inserts an empty batch with the previous `resume_txid` after each silent interval.
fn add_heartbeats(environment: Environment, batches: Batches) -> Batches {
    stream::unfold(
        (environment, batches, None),
        |(environment, mut batches, resume_txid)| async move {
            let item = match resume_txid {
                None => batches.next().await?,
                Some(resume_txid) => {
                    environment.timeout(HEARTBEAT_INTERVAL, batches.next()).await.unwrap_or_else(
                        |_| Some(Ok(v1::ChangeBatch { resume_txid, ..Default::default() })),
                    )?
                }
            };
            let resume_txid = item.as_ref().ok().map(|batch| batch.resume_txid);
            Some((item, (environment, batches, resume_txid)))
        },
    )
    .boxed()
}

struct HistoryEncoder;

impl Encoder for HistoryEncoder {
    fn append_batch(&self, output: &mut Vec<u8>, batch: v1::ChangeBatch) -> bool {
        for transaction in batch.transactions {
            append_transaction_line(output, &transaction);
        }
        let end = batch.through_txid.filter(|through_txid| batch.resume_txid >= *through_txid);
        if let Some(through_txid) = end {
            append_json_line(output, &json::HistoryEnd { through_txid });
        }
        end.is_some()
    }

    fn append_error(&self, output: &mut Vec<u8>, error: &Error) {
        append_json_line(output, &json::ErrorBody::from(error));
    }
}

struct EventEncoder;

impl Encoder for EventEncoder {
    fn append_batch(&self, output: &mut Vec<u8>, batch: v1::ChangeBatch) -> bool {
        let v1::ChangeBatch { transactions, resume_txid, .. } = batch;
        let has_progress = transactions.last().is_none_or(|last| last.txid < resume_txid);
        for transaction in transactions {
            let txid = Some(transaction.txid);
            append_event(output, "transaction", txid, |output| {
                append_transaction_line(output, &transaction);
            });
        }
        if has_progress {
            append_event(output, "progress", Some(resume_txid), |output| {
                append_json_line(output, &json::Progress { resume_txid });
            });
        }
        false
    }

    fn append_error(&self, output: &mut Vec<u8>, error: &Error) {
        append_event(output, "error", error.resume_txid, |output| {
            append_json_line(output, &json::ErrorBody::from(error));
        });
    }
}

fn append_transaction_line(output: &mut Vec<u8>, transaction: &v1::Transaction) {
    transaction.append_json(output);
    output.push(b'\n');
}

/// The `id` follows the `data`, so a parser that acts on each line of a truncated event does not
/// resume after a transaction that it never received.
fn append_event(
    output: &mut Vec<u8>,
    name: &str,
    id: Option<u64>,
    append_data: impl FnOnce(&mut Vec<u8>),
) {
    write!(output, "event: {name}\ndata: ").expect("a Vec accepts every write");
    append_data(output);
    if let Some(id) = id {
        writeln!(output, "id: {id}").expect("a Vec accepts every write");
    }
    output.push(b'\n');
}
