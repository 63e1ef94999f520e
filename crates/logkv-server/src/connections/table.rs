//! Decides which connections stay open at the connection limit.
//!
//! A connection belongs to the tenant of its first valid token. At the limit, a new connection
//! replaces the oldest one without a valid token. If there are few, that one may be about to send its
//! token, so the new one is an *excess* connection instead: probes work on it, and its token decides
//! whether it stays. It then replaces one without a token, or the newest connection of the tenant with
//! the most, if that tenant has at least two more than its own.
//!
//! For example, with a limit of 8 that tenant `a` has filled, tenant `b` gets 4 connections, and its
//! fifth is refused. A connection with the admin's or a node's token is never replaced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use logkv_protocol::{Error, Result};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// The bounds on the excess connections, which are an eighth of the limit. A further one replaces the oldest.
const MIN_EXCESS_CONNECTIONS: usize = 16;
const MAX_EXCESS_CONNECTIONS: usize = 256;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Anonymous,
    Excess,
    Tenant(String),
    Admin,
}

pub(super) struct ConnectionHandle {
    /// Closes the connection when cancelled.
    pub abort: CancellationToken,
    /// Cancelled once the connection is closed.
    pub end: CancellationToken,
}

/// The open connections, by IDs that increase with their arrival.
#[derive(Default)]
struct Connections {
    groups_by_id: BTreeMap<u64, Group>,
    /// Invariant: it has the entries of `groups_by_id`, and no empty group.
    handles_by_group: BTreeMap<Group, BTreeMap<u64, ConnectionHandle>>,
}

impl Connections {
    fn insert_connection(&mut self, id: u64, group: Group, handle: ConnectionHandle) {
        self.groups_by_id.insert(id, group.clone());
        self.handles_by_group.entry(group).or_default().insert(id, handle);
    }

    fn remove_connection(&mut self, id: u64) -> Option<ConnectionHandle> {
        let group = self.groups_by_id.remove(&id)?;
        let handles = self.handles_by_group.get_mut(&group)?;
        let handle = handles.remove(&id);
        if handles.is_empty() {
            self.handles_by_group.remove(&group);
        }
        handle
    }

    fn count_members(&self, group: &Group) -> usize {
        self.handles_by_group.get(group).map_or(0, BTreeMap::len)
    }

    fn count_admitted(&self) -> usize {
        self.groups_by_id.len() - self.count_members(&Group::Excess)
    }

    fn remove_oldest(&mut self, group: &Group) -> Option<ConnectionHandle> {
        let id = *self.handles_by_group.get(group)?.first_key_value()?.0;
        self.remove_connection(id)
    }

    /// Removes the newest connection of the tenant with the most, if it has two more than `group`.
    /// The admin's connections do not count, because nodes forward every tenant's requests on them.
    fn remove_for_group(&mut self, group: &Group) -> Option<ConnectionHandle> {
        let own_count = if *group == Group::Admin { 0 } else { self.count_members(group) };
        let tenants =
            self.handles_by_group.iter().filter(|(each, _)| matches!(each, Group::Tenant(_)));
        let largest = tenants.map(|(_, handles)| handles).max_by_key(|handles| handles.len())?;
        let id = *largest.last_key_value().filter(|_| largest.len() >= own_count + 2)?.0;
        self.remove_connection(id)
    }
}

pub(super) struct ConnectionTable {
    limit: usize,
    connections: Mutex<Connections>,
}

impl ConnectionTable {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, connections: Mutex::default() })
    }

    /// Adds a connection, and returns once the one that it replaces, if any, is closed.
    pub async fn add_connection(
        self: &Arc<Self>,
        id: u64,
        handle: ConnectionHandle,
    ) -> Arc<ConnectionSlot> {
        let excess_limit = (self.limit / 8).clamp(MIN_EXCESS_CONNECTIONS, MAX_EXCESS_CONNECTIONS);
        let replaced = {
            let mut connections = self.connections.lock();
            let (group, replaced) = if connections.count_admitted() < self.limit {
                (Group::Anonymous, None)
            } else if connections.count_members(&Group::Anonymous) >= excess_limit {
                (Group::Anonymous, connections.remove_oldest(&Group::Anonymous))
            } else if connections.count_members(&Group::Excess) < excess_limit {
                (Group::Excess, None)
            } else {
                (Group::Excess, connections.remove_oldest(&Group::Excess))
            };
            connections.insert_connection(id, group, handle);
            replaced
        };
        if let Some(replaced) = replaced {
            abort_connection(&replaced);
            replaced.end.cancelled().await;
        }
        Arc::new(ConnectionSlot { id, table: self.clone(), has_owner: false.into() })
    }
}

fn abort_connection(handle: &ConnectionHandle) {
    metrics::counter!("logkv_server_replaced_connections_total").increment(1);
    handle.abort.cancel();
}

/// A connection's entry in the table.
pub(super) struct ConnectionSlot {
    id: u64,
    table: Arc<ConnectionTable>,
    has_owner: AtomicBool,
}

impl ConnectionSlot {
    /// Assigns the connection to `tenant`, or to the admin if that is `None`. Fails if it is an
    /// excess connection that may replace no other.
    pub fn assign_owner(&self, tenant: Option<&str>) -> Result<()> {
        let group = tenant.map_or(Group::Admin, |name| Group::Tenant(name.into()));
        let (limit, mut connections) = (self.table.limit, self.table.connections.lock());
        match connections.groups_by_id.get(&self.id) {
            Some(Group::Excess) if connections.count_admitted() >= limit => {
                let replaced = connections.remove_oldest(&Group::Anonymous);
                let Some(replaced) = replaced.or_else(|| connections.remove_for_group(&group))
                else {
                    metrics::counter!("logkv_server_refused_connections_total").increment(1);
                    return Err(create_limit_error(limit));
                };
                abort_connection(&replaced);
            }
            Some(Group::Excess | Group::Anonymous) => {}
            // A concurrent request has assigned it.
            Some(Group::Tenant(_) | Group::Admin) => return Ok(()),
            None => return Err(create_limit_error(limit)),
        }
        let handle = connections.remove_connection(self.id).expect("the table must have the ID");
        connections.insert_connection(self.id, group, handle);
        self.has_owner.store(true, Relaxed);
        Ok(())
    }

    pub(super) fn has_owner(&self) -> bool {
        self.has_owner.load(Relaxed)
    }

    pub(super) fn is_excess(&self) -> bool {
        self.table.connections.lock().groups_by_id.get(&self.id) == Some(&Group::Excess)
    }

    pub(super) fn release_slot(&self) {
        self.table.connections.lock().remove_connection(self.id);
    }
}

fn create_limit_error(limit: usize) -> Error {
    Error::unavailable(format!(
        "the node has reached its limit of {limit} connections; use another node"
    ))
}
