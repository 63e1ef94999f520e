//! Which side of a partition holds the epoch. It does no I/O.
//!
//! The side with more nodes does, unless clients reach only the other. That shows only while it is the
//! holder, because clients avoid the nodes that have no sequencer. So a holder that yields for lack of
//! clients counts none of its nodes until a client returns (journal/fencing.md).

use std::time::Duration;

use logkv_runtime::Instant;
use serde::{Deserialize, Serialize};

/// Several times the interval at which a node reports its clients.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(3);

/// The nodes that are connected to one sequencer process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Side {
    pub node_count: u64,
    pub has_clients: bool,
}

/// What a process knows of the clients of its nodes.
#[derive(Default)]
pub struct ClientContacts {
    last_instant: Option<Instant>,
    is_unreachable: bool,
}

impl ClientContacts {
    pub fn record_contact(&mut self, now: Instant) {
        *self = Self { last_instant: Some(now), is_unreachable: false };
    }

    pub fn describe_side(&self, node_count: u64, now: Instant) -> Side {
        let is_recent = self.last_instant.is_some_and(|instant| now - instant < CLIENT_TIMEOUT);
        Side {
            node_count: if self.is_unreachable { 0 } else { node_count },
            has_clients: is_recent && node_count > 0,
        }
    }

    /// Returns whether a holder with `node_count` nodes keeps its epoch. Without any it does not: the
    /// nodes may know only its address, and reach only the standby.
    pub fn should_keep_epoch(&mut self, node_count: u64, standby: Side, now: Instant) -> bool {
        self.is_unreachable =
            standby.has_clients && !self.describe_side(node_count, now).has_clients;
        !self.is_unreachable && node_count >= standby.node_count.max(1)
    }
}
