//! Replays as JSON Lines, and watches and the feed of all tenants as server-sent events.

use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use http::HeaderName;
use http::header::CONTENT_TYPE;
use logkv_compute::{ALL_TENANTS, EncodedBatch, MemoryAccount, MemoryPurpose, Session};
use logkv_protocol::json::AppendJson;
use logkv_protocol::{Error, Result, Txid, json, v1};
use logkv_runtime::{Environment, ThreadPool};
use tokio_util::sync::CancellationToken;

use super::call::Call;
use super::query::parse_integer;
use super::response::{append_json_line, estimate_json_size};
use super::reverse_history::open_reverse_history;
use crate::connections::{ConnectionState, compute_probe_delay};
use crate::headers::{LAST_EVENT_ID, parse_heartbeat_interval};
use crate::memory::StreamAccounts;
use crate::pools::poll_in_pool;

/// Turns off the response buffer of nginx and of proxies that follow it.
const PROXY_BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");
/// An idle watch repeats its progress, so that both sides detect a broken connection.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// How long a watch stays closed after the end of its connection's input. It covers four heartbeats, which detect
/// a disconnected client whose round trip takes up to 156 ms.
const REOPEN_DELAY: Duration = Duration::from_millis(200);

type Batches = BoxStream<'static, Result<EncodedBatch>>;

pub(super) async fn replay_history(
    Call { session, tenant, mut query, connection, .. }: Call,
) -> Result<Response> {
    let request = v1::HistoryRequest {
        tenant,
        selector: query.take_selector()?,
        after: query.take_point("after")?,
        through: query.take_point("through")?,
        digest: None,
    };
    let (is_reverse, limit) = (query.take_flag("reverse")?, query.take_integer("limit")?);
    query.reject_unknown()?;
    let accounts = get_accounts(&session, &request.tenant);
    let stream_accounts = StreamAccounts::new(&session, &request.tenant);
    let chunks = match (is_reverse, limit) {
        (true, _) => {
            Box::pin(open_reverse_history(session, connection.environment.clone(), request, limit))
                .await?
        }
        (false, None) => {
            encode_batches::<HistoryEncoder>(accounts, session.history(request).await?).boxed()
        }
        (false, Some(_)) => {
            return Err(Error::invalid_argument(
                "limit needs reverse=true; end a history in txid order with through",
            ));
        }
    };
    let input_end = connection.half_close.input_end.clone();
    let chunks = add_space_probes(connection.environment.clone(), input_end, chunks);
    Ok(create_stream_response("application/x-ndjson", stream_accounts, chunks))
}

/// Returns the start of a stream of events, and the interval of its heartbeats.
fn take_event_parameters(call: &mut Call) -> Result<(Option<v1::Point>, Duration)> {
    let mut after = call.query.take_point("after")?;
    if let Some(text) = call.headers.get_text(&LAST_EVENT_ID)?.filter(|text| !text.is_empty()) {
        after = Some(Txid(parse_integer("Last-Event-ID", text)?).into());
    }
    Ok((after, parse_heartbeat_interval(&call.headers.0)?.unwrap_or(HEARTBEAT_INTERVAL)))
}

pub(super) async fn follow_feed(mut call: Call) -> Result<Response> {
    let (after, interval) = take_event_parameters(&mut call)?;
    let partition = call.query.take_value("partition").unwrap_or_else(|| "0/1".into());
    // An unset variable would otherwise give each of several consumers every tenant.
    if partition.is_empty() {
        return Err(Error::invalid_argument("partition is empty; expected INDEX/COUNT"));
    }
    let through = call.query.take_point("through")?;
    call.query.reject_unknown()?;
    let (session, environment) = (call.session, call.connection.environment.clone());
    let batches = session.changes(v1::ChangesRequest { partition, after, through }).await?;
    let batches = add_heartbeats(call.connection, interval, batches, None::<fn(Txid) -> Batches>);
    let chunks = encode_batches::<EventEncoder>(get_accounts(&session, ALL_TENANTS), batches);
    let chunks = poll_in_pool(&environment, ThreadPool::Bulk, chunks.boxed());
    let accounts = StreamAccounts::new(&session, ALL_TENANTS);
    Ok(create_stream_response("text/event-stream", accounts, chunks))
}

pub(super) async fn watch_changes(mut call: Call) -> Result<Response> {
    let selector = call.query.take_selector()?;
    let (after, interval) = take_event_parameters(&mut call)?;
    call.query.reject_unknown()?;
    let accounts = get_accounts(&call.session, &call.tenant);
    let stream_accounts = StreamAccounts::new(&call.session, &call.tenant);
    let request = v1::WatchRequest { tenant: call.tenant, selector, after };
    let batches = call.session.watch(request.clone()).await?;
    let (session, environment) = (call.session, call.connection.environment.clone());
    let reopen_watch = move |resume_txid: Txid| {
        let batches = async move {
            environment.sleep(REOPEN_DELAY).await;
            session.watch(v1::WatchRequest { after: Some(resume_txid.into()), ..request }).await
        };
        stream::once(batches).try_flatten().boxed()
    };
    let chunks = encode_batches::<EventEncoder>(
        accounts,
        add_heartbeats(call.connection, interval, batches, Some(reopen_watch)),
    );
    Ok(create_stream_response("text/event-stream", stream_accounts, chunks))
}

/// Returns the accounts for [`EncodedBatch::encode_text`].
fn get_accounts(session: &Session, tenant: &str) -> [MemoryAccount; 2] {
    [MemoryPurpose::Changes, MemoryPurpose::Encodings]
        .map(|purpose| session.get_memory_account(purpose, tenant))
}

fn create_stream_response(
    content_type: &'static str,
    accounts: StreamAccounts,
    chunks: impl Stream<Item = Bytes> + Send + 'static,
) -> Response {
    let body = Body::from_stream(chunks.map(Ok::<_, Infallible>));
    ([(CONTENT_TYPE, content_type), (PROXY_BUFFERING, "no")], Extension(accounts), body)
        .into_response()
}

/// The text form of a stream of changes.
trait Encoder {
    fn append_transaction(output: &mut Vec<u8>, transaction: &v1::Transaction);

    /// Appends what follows the transactions of `batch`, and returns whether it completes the stream.
    fn append_trailer(output: &mut Vec<u8>, batch: &EncodedBatch) -> bool;

    fn append_error(output: &mut Vec<u8>, error: &Error);

    fn encode_transactions(batch: &v1::ChangeBatch) -> Vec<u8> {
        let mut output = Vec::with_capacity(estimate_json_size(batch));
        batch.transactions.iter().for_each(|each| Self::append_transaction(&mut output, each));
        output
    }
}

/// Encodes each batch as its transactions, which watches share, and a trailer. A stream that is not
/// complete ends with an error.
fn encode_batches<E: Encoder>(
    accounts: [MemoryAccount; 2],
    batches: Batches,
) -> impl Stream<Item = Bytes> {
    let chunks = stream::unfold(Some((batches, accounts, None)), |state| async move {
        let (mut batches, accounts, resume_txid) = state?;
        let mut trailer = Vec::new();
        let create_end_error = || Err(Error::unavailable("the node ended the stream; resume it"));
        let (text, next_state) = match batches.next().await.unwrap_or_else(create_end_error) {
            Ok(batch) => {
                let resume_txid = Some(batch.get_txid_fields().resume_txid);
                let text = batch.encode_text(&accounts[0], &accounts[1], E::encode_transactions);
                let is_complete = E::append_trailer(&mut trailer, &batch);
                (text, (!is_complete).then_some((batches, accounts, resume_txid)))
            }
            Err(mut error) => {
                error.resume_txid = error.resume_txid.or(resume_txid);
                E::append_error(&mut trailer, &error);
                (Bytes::new(), None)
            }
        };
        Some(([text, trailer.into()], next_state))
    });
    chunks.flat_map(|chunks| stream::iter(chunks.into_iter().filter(|chunk| !chunk.is_empty())))
}

/// Inserts spaces, which JSON allows before a line's object, while `lines` is pending after `input_end`. The write
/// of one fails if the client has gone.
fn add_space_probes(
    environment: Environment,
    input_end: CancellationToken,
    lines: BoxStream<'static, Bytes>,
) -> impl Stream<Item = Bytes> {
    stream::unfold(
        (environment, input_end, lines, 0_u32),
        |(environment, input_end, mut lines, mut probe_count)| async move {
            let wait_for_probe = async {
                input_end.cancelled().await;
                environment.sleep(compute_probe_delay(probe_count).min(HEARTBEAT_INTERVAL)).await;
                probe_count = probe_count.saturating_add(1);
            };
            let chunk = tokio::select! {
                biased;
                chunk = lines.next() => chunk?,
                () = wait_for_probe => Bytes::from_static(b" "),
            };
            Some((chunk, (environment, input_end, lines, probe_count)))
        },
    )
}

/// Inserts an empty batch with the previous `resume_txid` after each silent interval. The first intervals after the
/// end of the connection's input are short, since only writes show whether the client has gone. Meanwhile the
/// watch must not count against `watch_count`, so the result of `reopen_watch` replaces `batches`.
fn add_heartbeats(
    connection: Arc<ConnectionState>,
    interval: Duration,
    batches: Batches,
    reopen_watch: Option<impl FnOnce(Txid) -> Batches + Send + 'static>,
) -> Batches {
    stream::unfold(
        (connection, batches, reopen_watch, None, 0_u32),
        move |(connection, mut batches, mut reopen_watch, resume_txid, mut probe_count)| async move {
            let wait_for_heartbeat = async {
                let Some(resume_txid) = resume_txid else { return std::future::pending().await };
                let ConnectionState { environment, half_close, .. } = &*connection;
                if probe_count > 0 {
                    environment.sleep(interval.min(compute_probe_delay(probe_count))).await;
                } else {
                    environment.timeout(interval, half_close.input_end.cancelled()).await.ok();
                }
                probe_count =
                    probe_count.saturating_add(half_close.input_end.is_cancelled().into());
                Ok(EncodedBatch::create_progress_mark(Txid(resume_txid)))
            };
            let item = tokio::select! {
                biased;
                item = batches.next() => item?,
                heartbeat = wait_for_heartbeat => heartbeat,
            };
            let resume_txid = item.as_ref().ok().map(|batch| batch.get_txid_fields().resume_txid);
            if let Some(resume_txid) = resume_txid
                && let Some(reopen_watch) = reopen_watch.take_if(|_| probe_count > 0)
            {
                batches = reopen_watch(Txid(resume_txid));
            }
            Some((item, (connection, batches, reopen_watch, resume_txid, probe_count)))
        },
    )
    .boxed()
}

/// Returns the end of the stream's range, if `batch` reaches that.
fn find_end(batch: &EncodedBatch) -> Option<json::HistoryEnd> {
    let batch = batch.get_txid_fields();
    let end = batch.through_txid.filter(|through_txid| batch.resume_txid >= *through_txid);
    end.map(|through_txid| json::HistoryEnd { through_txid })
}

struct HistoryEncoder;

impl Encoder for HistoryEncoder {
    fn append_transaction(output: &mut Vec<u8>, transaction: &v1::Transaction) {
        append_transaction_line(output, transaction);
    }

    fn append_trailer(output: &mut Vec<u8>, batch: &EncodedBatch) -> bool {
        find_end(batch).inspect(|end| append_json_line(output, end)).is_some()
    }

    fn append_error(output: &mut Vec<u8>, error: &Error) {
        append_json_line(output, &json::ErrorBody::from(error));
    }
}

struct EventEncoder;

impl Encoder for EventEncoder {
    fn append_transaction(output: &mut Vec<u8>, transaction: &v1::Transaction) {
        append_event(output, "transaction", Some(transaction.txid), |output| {
            append_transaction_line(output, transaction);
        });
    }

    fn append_trailer(output: &mut Vec<u8>, batch: &EncodedBatch) -> bool {
        let resume_txid = batch.get_txid_fields().resume_txid;
        if batch.get_last_txid() < Some(Txid(resume_txid)) {
            append_event(output, "progress", Some(resume_txid), |output| {
                append_json_line(output, &json::Progress { resume_txid });
            });
        }
        let append_end = |end: &json::HistoryEnd| {
            append_event(output, "end", Some(resume_txid), |output| append_json_line(output, end));
        };
        find_end(batch).inspect(append_end).is_some()
    }

    fn append_error(output: &mut Vec<u8>, error: &Error) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn pending_replay_sends_spaces_only_after_the_end_of_the_input() {
        let (sender, lines) = futures::channel::mpsc::unbounded();
        let input_end = CancellationToken::new();
        let mut chunks =
            add_space_probes(Environment::from_system(), input_end.clone(), lines.boxed()).boxed();
        tokio::time::timeout(Duration::from_millis(50), chunks.next()).await.unwrap_err();
        input_end.cancel();
        for _ in 0..2 {
            let chunk = tokio::time::timeout(Duration::from_secs(60), chunks.next()).await;
            assert_eq!(chunk.unwrap().unwrap(), " ");
        }
        sender.unbounded_send(Bytes::from("{}\n")).unwrap();
        drop(sender);
        assert_eq!(chunks.collect::<Vec<_>>().await, ["{}\n"]);
    }
}
