//! One request across its attempts.

use std::sync::Arc;

use bytes::Bytes;
use logkv_protocol::limits::{BATCH_SIZE_BYTES, MAX_MESSAGE_BYTES, MAX_REQUEST_ID_LEAD};
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{Error, ErrorCode, RequestId, Result, Tenant, TenantHash, Timestamp};
use logkv_runtime::Instant;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::MemoryBudget;
use super::throttle::RequestClass;
use crate::retry;
use crate::routing::{FailedNodes, Node};

/// A larger request could take its batch past the message limit, which would end the stream for
/// every request on it. The node checks the limits of the data model, which are lower.
const MAX_REQUEST_BYTES: usize = MAX_MESSAGE_BYTES - 2 * BATCH_SIZE_BYTES;

/// What a batch adds to an operation: its ID, its length and a generated request ID.
const MAX_ENVELOPE_BYTES: usize = 40;

/// Receives the results of [`Client::submit_requests`](crate::Client::submit_requests).
pub trait ResponseSink: Send + Sync {
    /// Receives the final result of the request with `tag`, which is never [`Outcome::Error`].
    /// It runs on the task of a connection, so it must not block. It may submit more requests.
    fn complete_request(&self, tag: u64, result: Result<Outcome>);
}

pub(super) struct PendingRequest {
    pub operation: Operation,
    pub tenant_hash: TenantHash,
    pub deadline: Instant,
    /// The attempts that a node answered with an error.
    pub retry_count: u8,
    /// The attempts that were abandoned because their node was silent.
    pub failover_count: u8,
    /// Whether an outage has held it back in this client.
    pub is_backlog: bool,
    /// Held from bypassing the backlog's pacer until the request completes.
    pub overdue_permit: Option<Box<OwnedSemaphorePermit>>,
    /// Whether the client chose the request ID, and so may replace it.
    is_id_generated: bool,
    /// Whether an attempt had an unknown outcome. Invariant: the request ID is fixed once it is set.
    may_be_applied: bool,
    failure: Option<Box<Failure>>,
    reserved_bytes: u32,
    tag: u64,
    sink: Arc<dyn ResponseSink>,
}

/// The state of a request that a node has answered with an error.
struct Failure {
    last_error: Error,
    failed_nodes: FailedNodes,
    /// It is held until the request completes. Otherwise short delays would allow any rate of retries.
    retry_permit: Option<OwnedSemaphorePermit>,
}

impl PendingRequest {
    /// Checks `operation` and reserves its memory, until [`Self::report_success`] or [`Self::report_failure`].
    pub fn admit_operation(
        tag: u64,
        mut operation: Operation,
        sink: &Arc<dyn ResponseSink>,
        deadline: Instant,
        budget: &MemoryBudget,
    ) -> Result<Self> {
        let size_bytes = operation.encoded_len();
        if size_bytes > MAX_REQUEST_BYTES {
            return Err(Error::too_large(format!(
                "request has {size_bytes} bytes; the limit is {MAX_REQUEST_BYTES}"
            )));
        }
        let given_id = get_request_id_field(&mut operation).filter(|id| !id.is_empty());
        let given_id = given_id.map(|id| RequestId::from_slice(id)).transpose()?;
        let reserved_bytes = size_bytes + size_of::<Self>();
        let tenant_hash = Tenant::from_stored_name(operation.get_tenant()).hash;
        budget.reserve_bytes(tenant_hash, reserved_bytes).map_err(|error| match given_id {
            Some(id) => create_refusal_of_repeat(error, id),
            None => error,
        })?;
        Ok(Self {
            tenant_hash,
            operation,
            deadline,
            retry_count: 0,
            failover_count: 0,
            is_backlog: false,
            overdue_permit: None,
            is_id_generated: false,
            may_be_applied: false,
            failure: None,
            reserved_bytes: reserved_bytes as u32,
            tag,
            sink: sink.clone(),
        })
    }

    pub fn get_class(&self) -> RequestClass {
        use Operation::{Delete, Put, Transact};
        let is_write = matches!(self.operation, Put(_) | Delete(_) | Transact(_));
        RequestClass { tenant_hash: self.tenant_hash, is_write }
    }

    /// Returns at least the size of the request in a batch.
    pub fn get_encoded_size(&self) -> usize {
        self.reserved_bytes as usize - size_of::<Self>() + MAX_ENVELOPE_BYTES
    }

    /// Gives a write its request ID if it has none. This happens when it is first sent, because
    /// the nodes' time is known by then.
    pub fn assign_request_id(&mut self, create_id: impl FnOnce() -> RequestId) {
        if let Some(id) = get_request_id_field(&mut self.operation).filter(|id| id.is_empty()) {
            *id = create_id().to_bytes();
            self.is_id_generated = true;
        }
    }

    /// Records an attempt that was sent and will not be answered.
    pub fn record_unknown_outcome(&mut self) {
        self.may_be_applied = true;
    }

    /// Records an attempt that failed with `error`, and returns whether another can succeed.
    pub fn record_error(&mut self, error: &Error, now: Timestamp) -> bool {
        self.retry_count = self.retry_count.saturating_add(1);
        let previous = self.failure.take().map(|each| (each.failed_nodes, each.retry_permit));
        let (failed_nodes, retry_permit) = previous.unwrap_or_default();
        let last_error = error.clone();
        self.failure = Some(Box::new(Failure { last_error, failed_nodes, retry_permit }));
        self.may_be_applied |= error.get_code() == ErrorCode::OutcomeUnknown;
        let is_id_replaceable = self.is_id_generated && !self.may_be_applied;
        let id =
            get_request_id_field(&mut self.operation).and_then(|id| RequestId::from_slice(id).ok());
        // The response has corrected the clock, which may have drifted while the client was idle.
        let is_id_early =
            id.is_some_and(|id| id.get_creation_time() > now + MAX_REQUEST_ID_LEAD / 2);
        let is_id_refused = match error.get_code() {
            ErrorCode::InvalidArgument => is_id_early,
            // With a txid, a proxy has repeated an attempt that was applied.
            code => code == ErrorCode::RequestIdExpired && error.txid.is_none(),
        };
        if is_id_refused && is_id_replaceable {
            // Every attempt with this ID was refused, so a new ID cannot apply the write twice.
            get_request_id_field(&mut self.operation).map(std::mem::take);
            return true;
        }
        retry::is_transient(error)
    }

    /// Records that the last error of [`Self::record_error`] came from `node`.
    pub fn record_failed_node(&mut self, node: &Arc<Node>, is_node_failure: bool) {
        let failure = self.failure.as_mut().expect("an error was recorded");
        failure.failed_nodes.record_attempt(node, is_node_failure);
    }

    pub fn get_failed_nodes(&self) -> &FailedNodes {
        self.failure.as_ref().map_or(FailedNodes::NONE, |failure| &failure.failed_nodes)
    }

    /// Returns whether the request, which has had an error, holds one of `permits` or can take one.
    pub fn try_hold_permit(&mut self, permits: &Arc<Semaphore>) -> bool {
        let permit = &mut self.failure.as_mut().expect("an error was recorded").retry_permit;
        *permit = permit.take().or_else(|| permits.clone().try_acquire_owned().ok());
        permit.is_some()
    }

    pub fn report_success(self, outcome: Outcome, budget: &MemoryBudget) {
        self.report_result(Ok(outcome), budget);
    }

    /// Like [`Self::report_failure`], and adds the last error that a node answered to the message.
    pub fn fail_after_timeout(self, mut error: Error, budget: &MemoryBudget) {
        if let Some(Failure { last_error, .. }) = self.failure.as_deref() {
            error.message =
                format!("{}; an earlier attempt failed with {last_error}", error.message);
        }
        self.report_failure(error, budget);
    }

    /// Reports `error`, or `outcome_unknown` if any attempt of a write may have been applied. With an ID
    /// of the caller's, that includes the attempts of earlier calls, of which a transient error says nothing.
    pub fn report_failure(mut self, error: Error, budget: &MemoryBudget) {
        let id = get_request_id_field(&mut self.operation).map(|id| RequestId::from_slice(id));
        let error = match (id, error.get_code()) {
            (Some(_), ErrorCode::OutcomeUnknown) if error.request_id.is_some() => error,
            (Some(Ok(id)), _) if self.may_be_applied => create_unknown_outcome(error, id),
            (Some(Ok(id)), _) if !self.is_id_generated && retry::is_transient(&error) => {
                create_refusal_of_repeat(error, id)
            }
            (None, ErrorCode::OutcomeUnknown) => Error::unavailable(&error.message),
            _ => error,
        };
        self.report_result(Err(error), budget);
    }

    fn report_result(self, result: Result<Outcome>, budget: &MemoryBudget) {
        budget.release_bytes(self.tenant_hash, self.reserved_bytes as usize);
        self.sink.complete_request(self.tag, result);
    }
}

/// For a call with the caller's `request_id`, none of whose own attempts was applied.
fn create_refusal_of_repeat(mut cause: Error, request_id: RequestId) -> Error {
    cause.message += "; this call was not applied, but an earlier one with its ID may be";
    create_unknown_outcome(cause, request_id)
}

/// Keeps the `retry_after_ms` of `cause`.
fn create_unknown_outcome(cause: Error, request_id: RequestId) -> Error {
    let mut error = Error::outcome_unknown(&cause, request_id);
    error.retry_after_ms = cause.retry_after_ms;
    error
}

/// Returns `None` for a read.
fn get_request_id_field(operation: &mut Operation) -> Option<&mut Bytes> {
    match operation {
        Operation::Put(request) => Some(&mut request.request_id),
        Operation::Delete(request) => Some(&mut request.request_id),
        Operation::Transact(request) => Some(&mut request.request_id),
        Operation::Get(_)
        | Operation::BatchGet(_)
        | Operation::Scan(_)
        | Operation::Diff(_)
        | Operation::Aggregate(_)
        | Operation::ReverseHistory(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    impl ResponseSink for Mutex<Option<Error>> {
        fn complete_request(&self, _: u64, result: Result<Outcome>) {
            *self.lock() = result.err();
        }
    }

    #[test]
    fn timeout_includes_the_last_error_of_a_node_and_releases_the_retry_permit() {
        let (error, budget) = (Arc::new(Mutex::new(None)), MemoryBudget::new(1 << 20));
        let (sink, operation): (Arc<dyn ResponseSink>, _) =
            (error.clone(), Operation::Get(<_>::default()));
        let mut request =
            PendingRequest::admit_operation(0, operation, &sink, Instant::default(), &budget)
                .unwrap();
        assert!(request.record_error(&Error::unavailable("no sequencer"), Timestamp(0)));
        let permits = Arc::new(Semaphore::new(1));
        assert!(request.try_hold_permit(&permits) && request.try_hold_permit(&permits));
        assert_eq!(permits.available_permits(), 0);
        request.fail_after_timeout(Error::unavailable("timeout 5s"), &budget);
        assert_eq!(permits.available_permits(), 1);
        let message = error.lock().take().unwrap().message.clone();
        assert!(message.contains("timeout 5s") && message.contains("no sequencer"), "{message}");
    }
}
