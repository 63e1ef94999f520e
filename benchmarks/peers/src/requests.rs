//! What all adapters do with the generator's requests.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use logkv_client::v1::request::Operation;
use logkv_client::v1::response::Outcome;
use logkv_client::{Error, ErrorCode, ResponseSink, Result, v1};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// The timeout of the logkv client.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Per generator thread. A request beyond it fails at once, which bounds an overloaded run's memory.
const MAX_PENDING_COUNT: usize = 100_000;

/// The three calls that the operations reduce to.
pub trait Backend: Clone + Send + Sync + 'static {
    fn get_value(
        self,
        request: v1::GetRequest,
    ) -> impl Future<Output = Result<v1::GetResponse>> + Send;

    fn scan_rows(
        self,
        request: v1::ScanRequest,
    ) -> impl Future<Output = Result<v1::ScanResponse>> + Send;

    /// Returns the txid once the write is durable.
    fn write_keys(self, request: v1::TransactRequest) -> impl Future<Output = Result<u64>> + Send;
}

/// Runs each request as a task.
pub struct Dispatcher {
    runtime: Handle,
    permits: Arc<Semaphore>,
}

impl Dispatcher {
    pub fn new(runtime: Handle) -> Self {
        Self { runtime, permits: Arc::new(Semaphore::new(MAX_PENDING_COUNT)) }
    }

    pub fn spawn_request(
        &self,
        backend: impl Backend,
        (tag, operation): (u64, Operation),
        sink: &Arc<dyn ResponseSink>,
    ) {
        let Ok(permit) = self.permits.clone().try_acquire_owned() else {
            let message = format!("{MAX_PENDING_COUNT} requests are pending");
            return sink.complete_request(tag, Err(Error::throttled(message, Duration::ZERO)));
        };
        let sink = sink.clone();
        self.runtime.spawn(async move {
            let result =
                tokio::time::timeout(REQUEST_TIMEOUT, execute_operation(backend, operation)).await;
            drop(permit);
            sink.complete_request(tag, result.map_err(convert_error).flatten());
        });
    }
}

async fn execute_operation(backend: impl Backend, operation: Operation) -> Result<Outcome> {
    let request = match operation {
        Operation::Get(request) => return backend.get_value(request).await.map(Outcome::Get),
        Operation::Scan(request)
            if request.cursor.is_empty() && request.end_before.is_empty() && !request.reverse =>
        {
            return backend.scan_rows(request).await.map(Outcome::Scan);
        }
        Operation::Scan(_) | Operation::Diff(_) | Operation::BatchGet(_) => {
            return Err(create_unsupported_error("cursors, range scans, diffs or batch gets"));
        }
        Operation::Aggregate(_) | Operation::ReverseHistory(_) => {
            return Err(create_unsupported_error("aggregates or histories"));
        }
        Operation::Put(request) => request.into(),
        Operation::Delete(request) => request.into(),
        Operation::Transact(request) => request,
    };
    let txid = backend.write_keys(request).await?;
    Ok(Outcome::Write(v1::WriteResponse { txid, commit_time_us: 0, results: Vec::new() }))
}

/// A peer's error does not say whether a write was applied.
pub fn convert_error(error: impl Display) -> Error {
    Error::new(ErrorCode::OutcomeUnknown, error.to_string())
}

pub fn create_unsupported_error(feature: &str) -> Error {
    Error::invalid_argument(format!("the adapter of this peer has no {feature}"))
}

pub fn require_latest(as_of: Option<&v1::Point>) -> Result<()> {
    as_of.map_or(Ok(()), |_| Err(create_unsupported_error("as-of reads")))
}

pub fn refuse_stream(feature: &str) -> BoxStream<'static, Result<v1::ChangeBatch>> {
    futures::stream::iter([Err(create_unsupported_error(feature))]).boxed()
}

/// A peer has one key space for all tenants.
pub fn join_key(tenant: &str, key: &str) -> Vec<u8> {
    [tenant, "/", key].concat().into()
}

pub fn strip_tenant(key: &[u8]) -> String {
    let start = key.iter().position(|&byte| byte == b'/').map_or(0, |index| index + 1);
    String::from_utf8_lossy(&key[start..]).into()
}

/// Returns the inclusive start and the exclusive end of a scan.
pub fn get_scan_range(request: &v1::ScanRequest) -> std::ops::Range<Vec<u8>> {
    let prefix = join_key(&request.tenant, &request.prefix);
    let after = [join_key(&request.tenant, &request.start_after), vec![0]].concat();
    // UTF-8 has no byte 0xff.
    prefix.clone().max(after)..[prefix, vec![0xff]].concat()
}

/// Returns a cursor that says whether a scan has more rows.
pub fn create_cursor(has_more: bool) -> String {
    if has_more { "more".into() } else { String::new() }
}

pub fn get_txid(point: Option<&v1::Point>) -> Option<u64> {
    match point?.kind.as_ref()? {
        v1::point::Kind::Txid(txid) => Some(*txid),
        v1::point::Kind::Time(_) => unreachable!("the generator names points by txid"),
    }
}
