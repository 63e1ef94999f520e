//! A member's link to its relay.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use logkv_log::format::ClaimReference;
use logkv_log::shard::NodeId;
use logkv_log::wire::relay::{RelayLink, RelayMessage};
use logkv_log::wire::{Purpose, Receiver, Sender, get_url_address, open_connection};
use logkv_runtime::{Task, ThreadPool};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::candidates::list_candidates;
use super::pings::Pings;
use super::selection::{MeasuredRelay, RelayDelay, RelaySelector};
use crate::state::{Link, LogClientState};

/// The pause after every candidate has failed.
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// What a connection needs to use a relay.
#[derive(Clone)]
pub(super) struct RelayRoute {
    pub claim: ClaimReference,
    pub link: Arc<RelayLink>,
    pub trunk_id: u64,
    pub member_index: u64,
}

/// Dropping it returns the connections to their own sockets.
struct OpenLink {
    route: RelayRoute,
    /// It changes with each pong, and closes when the link fails.
    delays: watch::Receiver<RelayDelay>,
    _task: Task,
}

impl Drop for OpenLink {
    fn drop(&mut self) {
        self.route.link.close_link();
    }
}

impl OpenLink {
    fn get_measurement(&self) -> MeasuredRelay {
        (self.route.link.relay_id, *self.delays.borrow())
    }
}

pub(super) async fn run_member(shared: Arc<LogClientState>, group_size: NonZeroUsize) {
    let shared = &shared;
    let serve = |link| async move {
        match link {
            Some(Link { claim, .. }) => maintain_link(shared, group_size, claim).await,
            None => std::future::pending().await,
        }
    };
    shared.follow_link(shared.link.subscribe(), serve).await;
}

/// Keeps a link to the best relay for the holder of `claim`, until it is cancelled.
async fn maintain_link(
    shared: &Arc<LogClientState>,
    group_size: NonZeroUsize,
    claim: ClaimReference,
) -> io::Result<()> {
    let (environment, routes) = (&shared.environment, &shared.relays.route);
    scopeguard::defer!(drop(routes.send_replace(None)));
    let (mut views, mut selector) = (shared.view_changes.subscribe(), RelaySelector::default());
    let mut current: Option<OpenLink> = None;
    views.mark_changed();
    loop {
        if views.borrow_and_update().has_changed() {
            selector.candidates = list_candidates(&shared.view.load(), shared.node_id, group_size);
        }
        if selector.candidates.is_empty() {
            current = None;
            views.changed().await.expect("shared holds the sender");
            views.mark_changed();
            continue;
        }
        let now = environment.get_instant();
        if let Some(failed) = current.take_if(|open| open.route.link.is_closed()) {
            selector.reject_relay(failed.route.link.relay_id, now);
        }
        let Some(id) = selector.find_trial(current.as_ref().map(OpenLink::get_measurement), now)
        else {
            match &mut current {
                Some(open) => drop(open.delays.changed().await),
                None => environment.sleep(RETRY_DELAY).await,
            }
            continue;
        };
        let (outcome, now) = (open_link(shared, claim, id).await, environment.get_instant());
        let working = current.as_ref().filter(|open| !open.route.link.is_closed());
        match outcome {
            Ok(trial) => {
                let working = working.map(OpenLink::get_measurement);
                if selector.finish_trial(working, trial.get_measurement(), now) {
                    metrics::counter!("logkv_relay_changes_total").increment(1);
                    routes.send_replace(Some(trial.route.clone()));
                    current = Some(trial);
                }
            }
            Err(error) => {
                tracing::debug!(%error, ?id, "cannot use a relay");
                selector.reject_relay(id, now);
            }
        }
    }
}

/// Connects to the node `relay_id`, and measures one round trip through it.
async fn open_link(
    shared: &Arc<LogClientState>,
    claim: ClaimReference,
    relay_id: NodeId,
) -> io::Result<OpenLink> {
    let environment = shared.environment.with_pool(ThreadPool::Control);
    let url = shared.view.load().nodes.get(&relay_id).map(|node| node.url.clone());
    let url = url.ok_or(io::ErrorKind::NotFound)?;
    let purpose = Purpose::RelayLink { recipient_id: relay_id, claim };
    let (sender, mut receiver) =
        open_connection(&environment, &shared.credentials, get_url_address(&url), purpose).await?;
    let RelayMessage::Welcome { trunk_id, member_index } = receiver.receive().await?.0 else {
        return Err(io::Error::other("expected the welcome of a relay"));
    };
    sender.enable_batching();
    let link = RelayLink::new(relay_id, sender.clone());
    let route = RelayRoute { claim, link: link.clone(), trunk_id, member_index };
    let (delay_sender, delays) = watch::channel(RelayDelay::default());
    let shared = shared.clone();
    let _task = environment.spawn_task(async move {
        let outcome = run_link(&shared, &link, (&sender, receiver), &delay_sender).await;
        link.close_link();
        tracing::debug!(error = outcome.err().map(tracing::field::display), url, "lost a relay");
    });
    let mut open = OpenLink { route, delays, _task };
    open.delays.changed().await.map_err(|_| io::ErrorKind::TimedOut)?;
    Ok(open)
}

/// Delivers the link's frames and publishes its round trips, until it fails.
async fn run_link(
    shared: &LogClientState,
    link: &RelayLink,
    (sender, mut receiver): (&Sender<RelayMessage>, Receiver),
    delays: &watch::Sender<RelayDelay>,
) -> io::Result<()> {
    let (environment, pings) = (&shared.environment, Mutex::new(Pings::default()));
    let check_delay = |delay| match shared.has_relay_failed(delay) {
        false => Ok(delay),
        true => Err(io::Error::other(format!("a round trip takes {delay:?}"))),
    };
    let send_pings = async {
        loop {
            let now = environment.get_instant();
            check_delay(pings.lock().get_delay(now))?;
            pings.lock().record_ping(now);
            sender.send(&RelayMessage::Ping);
            shared.relays.ping_demand.notified().await;
        }
    };
    let receive_messages = async {
        loop {
            match receiver.receive().await? {
                (RelayMessage::Frame { header, message, .. }, payload) => {
                    link.deliver_frame(header, message, payload)
                }
                (RelayMessage::Pong(trunk_delay), _) => {
                    let (mut pings, now) = (pings.lock(), environment.get_instant());
                    pings.record_pong(now);
                    let delay = check_delay(pings.get_delay(now).saturating_add(trunk_delay))?;
                    delays.send_modify(|delays| delays.record_round_trip(delay, now));
                }
                _ => return Err(io::Error::other("expected a frame or a pong")),
            }
        }
    };
    tokio::select! {
        biased;
        outcome = receive_messages => outcome,
        outcome = send_pings => outcome,
    }
}
