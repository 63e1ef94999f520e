//! What the requests of one connection share. They count references to it, and not to the node's state,
//! whose counts every thread would write.

use std::sync::Arc;

use constant_time_eq::constant_time_eq;
use logkv_compute::Session;
use logkv_protocol::Result;
use logkv_runtime::{Environment, prefetch_value};
use parking_lot::Mutex;

use super::half_close::HalfCloseState;
use super::table::ConnectionSlot;

/// An extension of each request.
pub(crate) struct ConnectionState {
    pub environment: Environment,
    pub half_close: HalfCloseState,
    slot: Arc<ConnectionSlot>,
    /// The latest valid token, and its session. Invariant: with one, `slot` has an owner.
    last_session: Mutex<Option<(Box<str>, Arc<Session>)>>,
}

impl ConnectionState {
    pub(super) fn new(environment: Environment, slot: Arc<ConnectionSlot>) -> Arc<Self> {
        Arc::new(Self {
            environment,
            half_close: HalfCloseState::default(),
            slot,
            last_session: Mutex::default(),
        })
    }

    /// Returns the session of an earlier request with `token`, which may have been revoked since.
    pub fn find_session(&self, token: &str) -> Option<Arc<Session>> {
        let last_session = self.last_session.lock();
        let (last_token, session) = last_session.as_ref()?;
        prefetch_value(&**session);
        // A proxy's connection carries the tokens of many tenants.
        constant_time_eq(last_token.as_bytes(), token.as_bytes()).then(|| session.clone())
    }

    /// Keeps `session` for later requests. Fails if the node has no capacity for the connection.
    pub fn add_session(&self, token: &str, session: Session) -> Result<Arc<Session>> {
        if !self.slot.has_owner() {
            self.slot.assign_owner(session.get_token_tenant())?;
        }
        Ok(self.last_session.lock().insert((token.into(), session.into())).1.clone())
    }
}
