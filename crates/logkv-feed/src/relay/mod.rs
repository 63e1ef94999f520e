//! Relays, through which the nodes of a large cluster share their packets to the sequencer (journal/relays.md).
//!
//! Every node is a *member* of a relay, and any node relays for those that ask it. [`logkv_log::wire::relay`] moves
//! a connection's frames between a relay and its own socket, so nothing else in this crate knows of relays.

mod candidates;
mod group;
mod member;
mod pings;
mod selection;

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use logkv_log::format::ClaimReference;
use logkv_log::wire::Sender;
use logkv_log::wire::relay::TrafficClass;
use logkv_runtime::{Backoff, ThreadPool};
use tokio::sync::{Notify, watch};

use self::group::GroupSlot;
use self::member::RelayRoute;
use crate::LogClient;
use crate::state::LogClientState;

/// A cluster with more nodes has one relay for each this many.
pub const DEFAULT_RELAY_GROUP_SIZE: NonZeroUsize = NonZeroUsize::new(32).unwrap();
/// The longest time on its own socket for a connection that has left a working relay. Each return may send a window twice.
const MAX_RETURN_DELAY: Duration = Duration::from_secs(30);
const RETURN_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), MAX_RETURN_DELAY);
/// All members together check 100 sockets a second.
const SOCKET_CHECK_INTERVAL_PER_NODE: Duration = Duration::from_millis(10);
const MIN_SOCKET_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Relays {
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
        let environment = self.shared.environment.with_pool(ThreadPool::Control);
        self._tasks
            .push(environment.spawn_task(member::run_member(self.shared.clone(), group_size)));
        self
    }
}

impl LogClientState {
    /// Returns once the idle socket of the relayed `sender` has not answered within the silence timeout.
    ///
    /// A relay would otherwise hide a partition: its member could not catch up or change its relay, and would count for
    /// the sequencer's side. The loss of another node may be a sign of one, so it causes a check at once.
    pub(crate) async fn wait_for_socket_failure<T>(&self, sender: &Sender<T>) {
        let (environment, mut views) = (&self.environment, self.view_changes.subscribe());
        let count_nodes = || self.view.load().nodes.len() as u32;
        loop {
            let node_count = count_nodes();
            let interval = SOCKET_CHECK_INTERVAL_PER_NODE * node_count;
            let node_loss = async { drop(views.wait_for(|()| count_nodes() < node_count).await) };
            let _ = environment.timeout(interval.max(MIN_SOCKET_CHECK_INTERVAL), node_loss).await;
            let timeout = self.get_silence_timeout();
            if environment.timeout(timeout, sender.check_socket()).await.is_err() {
                return;
            }
        }
    }

    /// Keeps the connection of `sender`, which is to the holder of `claim`, on this node's current relay.
    pub(crate) async fn follow_relays<T>(
        self: Arc<Self>,
        class: TrafficClass,
        claim: ClaimReference,
        sender: Sender<T>,
    ) -> Infallible {
        let (mut routes, mut backoff) = (self.relays.route.subscribe(), RETURN_BACKOFF);
        let is_usable = |route: &RelayRoute| route.claim == claim && !route.link.is_closed();
        loop {
            let route = routes.wait_for(|route| route.as_ref().is_some_and(is_usable));
            let RelayRoute { link, trunk_id, member_index, .. } =
                route.await.ok().and_then(|route| route.clone()).expect("self holds the sender");
            let start = self.environment.get_instant();
            sender.use_relay(&link, trunk_id, member_index, class).await;
            if self.environment.get_instant() - start > MAX_RETURN_DELAY {
                backoff.reset();
            }
            if !link.is_closed() {
                backoff.wait_for_delay(&self.environment).await;
            }
        }
    }
}
