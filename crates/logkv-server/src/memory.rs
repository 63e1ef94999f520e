//! Counts what a request holds against its tenant's memory, from its head to its last written byte.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::body::Body;
use http::{Request, Response};
use logkv_compute::{MemoryAccount, MemoryPurpose, Reservation, Session};
use logkv_protocol::Result;
use logkv_protocol::fields::GRPC_HEADER_BYTES;
use logkv_protocol::limits::MAX_MESSAGE_BYTES;

use crate::connections::ResponseOwner;

/// How long a client whose token is no longer valid may leave its last responses and errors unread.
const ENDED_ACCESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Covers a request's task and stream, and then a response of up to this size.
pub(crate) const BASE_REQUEST_BYTES: usize = 4 << 10;

/// The memory of one request and its response.
#[derive(Clone)]
pub(crate) struct CallMemory(Arc<CallOwner>);

impl CallMemory {
    /// Admits `request`, whose path names `tenant` unless that is empty.
    pub fn reserve<B>(session: Arc<Session>, tenant: &str, request: &Request<B>) -> Result<Self> {
        let account = session.get_memory_account(MemoryPurpose::Requests, tenant);
        account.check_capacity()?;
        let headers =
            request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
        let target = request.uri().path_and_query().map(|target| target.as_str().len());
        let request =
            account.reserve_bytes(BASE_REQUEST_BYTES + headers.chain(target).sum::<usize>());
        let (response, accounts) = Default::default();
        Ok(Self(Arc::new(CallOwner {
            session,
            tenant: tenant.into(),
            request,
            response,
            accounts,
        })))
    }

    pub fn get_session(&self) -> &Arc<Session> {
        &self.0.session
    }

    /// Counts `size_bytes` more of the request's body.
    pub fn admit_body_bytes(&self, size_bytes: usize) -> Result<()> {
        self.0.request.get_account().check_capacity()?;
        self.0.request.set_size(self.0.request.get_size() + size_bytes);
        Ok(())
    }

    fn get_response_reservation(&self) -> &Reservation {
        let CallOwner { session, tenant, response, .. } = &*self.0;
        response.get_or_init(|| {
            session.get_memory_account(MemoryPurpose::Responses, tenant).reserve_bytes(0)
        })
    }

    pub fn get_response_account(&self) -> &MemoryAccount {
        self.get_response_reservation().get_account()
    }

    /// Admits the response to a read. That to a write is small, and is never refused.
    pub fn admit_response(&self, size_bytes: usize) -> Result<()> {
        if size_bytes > BASE_REQUEST_BYTES {
            self.get_response_account().check_capacity()?;
            self.get_response_reservation().set_size(size_bytes);
            self.0.request.set_size(0);
        }
        Ok(())
    }

    /// Keeps the memory counted until the connection has written or dropped `response`.
    pub fn attach_to(self, mut response: Response<Body>) -> Response<Body> {
        if let Some(accounts) = response.extensions_mut().remove() {
            self.0.accounts.get_or_init(|| accounts);
        }
        response.extensions_mut().insert::<Arc<dyn ResponseOwner>>(self.0);
        response
    }
}

/// An extension of the response to a watch or a replay, which its client can resume.
#[derive(Clone)]
pub(crate) struct StreamAccounts([MemoryAccount; 2]);

impl StreamAccounts {
    pub fn new(session: &Session, tenant: &str) -> Self {
        let purposes = [MemoryPurpose::Changes, MemoryPurpose::Forwarding];
        Self(purposes.map(|purpose| session.get_memory_account(purpose, tenant)))
    }
}

struct CallOwner {
    session: Arc<Session>,
    tenant: Box<str>,
    request: Reservation,
    /// Once it has a size, it replaces `request`.
    response: OnceLock<Reservation>,
    accounts: OnceLock<StreamAccounts>,
}

impl ResponseOwner for CallOwner {
    fn should_abort(&self, duration: Duration, is_unread: bool) -> bool {
        // The client may wait for another of its streams, which waits for this one's memory.
        let mut accounts = self.accounts.get().into_iter().flat_map(|accounts| &accounts.0);
        let is_blocking = is_unread && accounts.any(MemoryAccount::has_waiters);
        let response = self.response.get().filter(|response| response.get_size() > 0);
        let is_overdue = duration >= ENDED_ACCESS_TIMEOUT
            || !response.unwrap_or(&self.request).get_account().has_capacity();
        is_blocking || is_overdue && self.session.has_access_ended()
    }
}

/// Counts the message of a unary gRPC request by its declared length, which the decoder allocates at once.
pub(crate) struct MessageMeter {
    memory: CallMemory,
    head_size_bytes: usize,
    /// The received part of the next message's header.
    header: Vec<u8>,
    /// What has not arrived of the current message.
    remaining_bytes: usize,
}

impl MessageMeter {
    pub fn new(memory: CallMemory) -> Self {
        Self {
            head_size_bytes: memory.0.request.get_size(),
            memory,
            header: Vec::new(),
            remaining_bytes: 0,
        }
    }

    /// Admits the messages that start in `data`, which is the next part of the body.
    pub fn admit_data(&mut self, mut data: &[u8]) -> Result<()> {
        loop {
            let skipped_bytes = self.remaining_bytes.min(data.len());
            self.remaining_bytes -= skipped_bytes;
            data = &data[skipped_bytes..];
            let header;
            (header, data) = data.split_at(data.len().min(GRPC_HEADER_BYTES - self.header.len()));
            self.header.extend_from_slice(header);
            let Ok([_, length @ ..]) = <[u8; GRPC_HEADER_BYTES]>::try_from(&self.header[..]) else {
                return Ok(());
            };
            self.header.clear();
            self.remaining_bytes = u32::from_be_bytes(length) as usize;
            self.memory.0.request.set_size(self.head_size_bytes);
            if self.remaining_bytes > BASE_REQUEST_BYTES {
                self.memory.admit_body_bytes(self.remaining_bytes.min(MAX_MESSAGE_BYTES))?;
            }
        }
    }
}
