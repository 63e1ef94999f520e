//! Relays, through which the nodes of a large cluster share their packets to the sequencer (journal/relays.md).
//!
//! Every node is a *member* of a relay, and any node relays for those that ask it. [`logkv_log::wire::relay`] moves
//! a connection's frames between a relay and its own socket, so nothing else in this crate knows of relays.

mod candidates;
mod group;
mod member;
mod pings;
mod selection;
mod socket_checks;

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use logkv_log::format::ClaimReference;
use logkv_log::wire::Sender;
use logkv_log::wire::relay::TrafficClasses;
use logkv_runtime::{Backoff, ThreadPool};
use tokio::sync::{Notify, watch};

use self::candidates::has_relays;
use self::group::GroupSlot;
use self::member::RelayRoute;
use self::socket_checks::SocketChecks;
use crate::LogClient;
use crate::state::LogClientState;

/// A cluster with more nodes has one relay for each this many.
pub const DEFAULT_RELAY_GROUP_SIZE: NonZeroUsize = NonZeroUsize::new(32).unwrap();
/// The longest time on its own socket for a connection that has left a working relay. Each return may send a window twice.
const MAX_RETURN_DELAY: Duration = Duration::from_secs(30);
const RETURN_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), MAX_RETURN_DELAY);
/// While a connection waits for a relay, its socket's packets are this many message intervals apart, or one for barriers.
/// Hundreds of sockets would otherwise congest the sequencer's link after a takeover, and the relays could not connect.
const DATA_PACING_FACTOR: u32 = 4;
const MAX_PACING_INTERVAL: Duration = Duration::from_millis(200);
const DRAIN_TIMEOUT: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Relays {
    /// Unset if this node uses no relay.
    group_size: OnceLock<NonZeroUsize>,
    socket_checks: SocketChecks,
    /// This node's path as a member.
    route: watch::Sender<Option<RelayRoute>>,
    /// Notified at each heartbeat's time, so that it shares a packet with the link's ping.
    pub ping_demand: Notify,
    /// This node's members as a relay.
    group: GroupSlot,
}

impl LogClient {
    /// Makes this node use a relay while the cluster has more than `group_size` nodes, which must all accept peers.
    pub fn with_relays(mut self, group_size: NonZeroUsize) -> Self {
        self.shared.relays.group_size.set(group_size).expect("with_relays is called once");
        let environment = self.shared.environment.with_pool(ThreadPool::Control);
        self._tasks
            .push(environment.spawn_task(member::run_member(self.shared.clone(), group_size)));
        self
    }
}

impl LogClientState {
    /// Keeps the connection of `sender`, which is to the holder of `claim`, on this node's current relay.
    pub(crate) async fn follow_relays<T>(
        self: Arc<Self>,
        classes: TrafficClasses,
        claim: ClaimReference,
        sender: Sender<T>,
    ) -> Infallible {
        let (mut routes, mut backoff) = (self.relays.route.subscribe(), RETURN_BACKOFF);
        let mut views = self.view_changes.subscribe();
        let is_usable = |route: &RelayRoute| route.claim == claim && !route.link.is_closed();
        loop {
            sender.pace_socket(self.compute_pacing_interval(classes));
            let route = routes.borrow_and_update().clone().filter(is_usable);
            let Some(RelayRoute { link, trunk_id, member_index, .. }) = route else {
                tokio::select! {
                    biased;
                    _ = routes.changed() => continue,
                    _ = views.changed() => continue,
                }
            };
            let start = self.environment.get_instant();
            sender.use_relay(&link, trunk_id, member_index, classes).await;
            if self.environment.get_instant() - start > MAX_RETURN_DELAY {
                backoff.reset();
            }
            if !link.is_closed() {
                sender.pace_socket(Duration::ZERO);
                backoff.wait_for_delay(&self.environment).await;
            }
        }
    }

    /// Waits until this node has written what it has queued for its relay, since the link closes with the connection.
    pub(crate) async fn drain_relay_link(&self) {
        let route = self.relays.route.borrow().clone();
        if let Some(route) = route {
            let _ = self.environment.timeout(DRAIN_TIMEOUT, route.link.wait_until_drained()).await;
        }
    }

    fn has_relays(&self) -> bool {
        self.relays.group_size.get().is_some_and(|size| has_relays(&self.view.load(), *size))
    }

    fn compute_pacing_interval(&self, classes: TrafficClasses) -> Duration {
        if !self.has_relays() {
            return Duration::ZERO;
        }
        let factor = if classes == TrafficClasses::CONTROL { 1 } else { DATA_PACING_FACTOR };
        // Whole milliseconds change less often with the node count.
        let interval = Duration::from_millis(self.view.load().message_interval.as_millis() as u64);
        (interval * factor).min(MAX_PACING_INTERVAL)
    }
}
