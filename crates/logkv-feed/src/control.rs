//! The control connection: finding the active sequencer, and handling its messages.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use logkv_log::format::{Challenge, ClaimReference, Epoch, EpochClaim};
use logkv_log::wire::relay::TrafficClasses;
use logkv_log::wire::{
    ClusterView, EpochOrigin, NodeMessage, Purpose, Receiver, Sender, SequencerMessage,
    open_connection,
};
use logkv_runtime::{Backoff, Task, ThreadPool};
use logkv_storage::BucketError;

use super::copy::{follow_copy, wait_for_follower};
use super::fallback::follow_bucket;
use super::lineage::{KnownLog, LostLog};
use super::state::{Link, LogClientState};

/// A lease is checked against a heartbeat, so they are several to a lease.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_HEARTBEAT_GAP: Duration = Duration::from_secs(1);
const SILENCE_TIMEOUT: Duration = Duration::from_millis(800);
/// A standby that has lost the active sequencer leaves the view, but may still be the successor.
const MAX_KNOWN_ADDRESSES: usize = 8;

/// Why a node joins no further sequencer.
enum ServiceEnd {
    /// The sequencer does not continue the log that this node has read.
    LostLog(LostLog),
    /// The bucket has this terminal claim.
    Fence(EpochClaim),
}

type Connection =
    Result<(Sender<NodeMessage>, Receiver, Arc<ClusterView>, EpochOrigin), ServiceEnd>;

impl LogClientState {
    /// Returns how long the sequencer may be silent.
    pub(super) fn get_silence_timeout(&self) -> Duration {
        SILENCE_TIMEOUT + self.view.load().get_silence_allowance()
    }
}

pub(super) async fn run_control_connection(shared: Arc<LogClientState>) {
    loop {
        if let Err(lost_log) = follow_copy(&shared).await {
            return stop_serving(&shared, lost_log).await;
        }
        follow_sequencers(shared.clone()).await;
    }
}

/// Returns if the bucket becomes a continuous copy before the node has joined a sequencer.
async fn follow_sequencers(shared: Arc<LogClientState>) {
    let environment = shared.environment.with_pool(ThreadPool::Control);
    let (mut addresses, mut known_log) = (Vec::new(), None);
    let mut search = find_sequencer(&shared, Vec::new(), known_log).boxed();
    loop {
        let connection = tokio::select! {
            biased;
            connection = search => connection,
            () = wait_for_follower(&shared), if known_log.is_none() => return,
            never = follow_bucket(&shared, known_log) => match never {},
        };
        let (sender, mut receiver, mut view, origin) = match connection {
            Ok(connection) => connection,
            Err(ServiceEnd::LostLog(lost_log)) => return stop_serving(&shared, lost_log).await,
            Err(ServiceEnd::Fence(claim)) => return shared.obey_terminal_claim(claim).await,
        };
        // The bucket may have shown a txid of a later epoch.
        let initial_txid = shared.get_committed_txid();
        shared.channel.lock().log_damage = None;
        shared.claimants.write().record_origin(origin);
        let claim = ClaimReference::new(origin.epoch, origin.claimant_id);
        let link = Link { claim, address: view.sequencer_addresses[0].clone() };
        tracing::info!(link.epoch = %origin.epoch, link.address, "connected to the sequencer");
        shared.fallback.log.send_replace(None);
        shared.fallback.head.lock().take();
        shared.fallback.is_end_verified.store(true, Ordering::Release);
        record_view(&shared, view.clone(), &mut addresses);
        resend_state(&shared, &sender);
        set_write_link(&shared, &link);
        shared.link.send_replace(Some(link));
        let _client_reports = start_client_reports(&shared, sender.clone());
        let _heartbeats = environment.spawn_task(send_heartbeats(shared.clone(), sender.clone()));
        let relays = shared.clone().follow_relays(TrafficClasses::CONTROL, claim, sender.clone());
        let _relays = environment.spawn_task(relays);
        let earlier_txid = known_log.map(|log| log.committed_txid);
        let get_known_log = || {
            let (acknowledgement_epoch, acknowledged_txid) = *shared.last_acknowledgement.lock();
            let txids = [
                earlier_txid,
                Some(shared.get_committed_txid()).filter(|txid| *txid > initial_txid),
                (acknowledgement_epoch <= origin.epoch).then_some(acknowledged_txid),
            ];
            let committed_txid = txids.into_iter().flatten().fold(origin.start.last_txid, Ord::max);
            Some(KnownLog { origin, committed_txid })
        };
        let mut outcome = tokio::select! {
            biased;
            outcome = receive_messages(&shared, &mut receiver, &mut view, &mut addresses) => outcome,
            () = shared.wait_for_socket_failure(&sender) => Err(io::ErrorKind::TimedOut.into()),
        };
        known_log = get_known_log();
        search = find_sequencer(&shared, addresses.clone(), known_log).boxed();
        let mut has_successor = false;
        // During a handoff, reads use this connection until the successor is active.
        if outcome.is_ok() {
            tokio::select! {
                biased;
                end = receive_messages(&shared, &mut receiver, &mut view, &mut addresses) => outcome = end,
                connection = &mut search => {
                    has_successor = connection.is_ok();
                    search = std::future::ready(connection).boxed();
                }
            }
            known_log = get_known_log();
        }
        if outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            // Across a one-way partition, the sequencer would take a close for this node's exit.
            sender.send(&NodeMessage::Timeout);
            shared.drain_relay_link().await;
            let delay = shared.environment.sleep(HEARTBEAT_INTERVAL);
            shared.environment.spawn(delay.map(|()| drop(receiver)));
        }
        if !has_successor {
            tracing::warn!(
                error = outcome.err().map(tracing::field::display),
                "lost the sequencer"
            );
            shared.channel.lock().sender = None;
            shared.link.send_replace(None);
            let is_lost = |link: &mut Link| link.claim == claim;
            shared.write_link.send_if_modified(|link| link.take_if(is_lost).is_some());
        }
    }
}

/// The lanes keep the connections that they opened before the welcome.
fn set_write_link(shared: &LogClientState, link: &Link) {
    shared.write_link.send_if_modified(|current| {
        current.replace(link.clone()).is_none_or(|previous| previous.claim != link.claim)
    });
}

/// Refuses every later request, since the txids of the lost log may now name other transactions.
async fn stop_serving(shared: &LogClientState, LostLog(cause): LostLog) {
    let problem = shared.environment.create_problem("log_damage");
    problem.set_message(&cause);
    shared.withdraw_log(cause);
    std::future::pending().await
}

/// Tells a new connection what the previous one knew or did not answer.
fn resend_state(shared: &LogClientState, sender: &Sender<NodeMessage>) {
    let first_epoch = shared.claimants.read().first_epoch;
    if let Some(epoch) = first_epoch.filter(|epoch| *epoch < shared.view.load().first_epoch) {
        sender.send(&NodeMessage::FirstEpoch(epoch));
    }
    let mut channel = shared.channel.lock();
    if channel.is_stopping {
        sender.send(&NodeMessage::Stop);
    }
    if let Some(report) = channel.report.clone() {
        sender.send(&NodeMessage::Report(report));
    }
    channel.calls.resend_calls(sender);
    channel.sender = Some(sender.clone());
    shared.resend_barriers(sender);
}

/// Publishes `view`, and moves its sequencers to the front of `addresses`.
fn record_view(shared: &LogClientState, view: Arc<ClusterView>, addresses: &mut Vec<String>) {
    addresses.retain(|address| !view.sequencer_addresses.contains(address));
    addresses.splice(..0, view.sequencer_addresses.iter().cloned());
    addresses.truncate(MAX_KNOWN_ADDRESSES);
    shared.claimants.write().record_first_epoch(view.first_epoch);
    shared.publish_view(view);
}

/// Waits at every known sequencer process at once, because a standby answers as soon as it is active.
/// The bucket is asked only now and then, so that many nodes do not flood it.
async fn find_sequencer(
    shared: &LogClientState,
    mut addresses: Vec<String>,
    known_log: Option<KnownLog>,
) -> Connection {
    let view = shared.view.load_full();
    let has_older_format = &AtomicBool::new(false);
    let mut attempts: FuturesUnordered<_> = addresses
        .iter()
        .map(|address| wait_for_sequencer(shared, address.clone(), known_log, has_older_format))
        .collect();
    let max_delay = Duration::from_secs(1) + Duration::from_millis(4) * view.nodes.len() as u32;
    let mut backoff = Backoff::new(Duration::from_millis(200), max_delay);
    let mut delay = if addresses.is_empty() { Duration::ZERO } else { Duration::from_secs(1) };
    let (mut claimed_epoch, mut first_epoch) = (view.epoch, None);
    shared.fallback.has_failed_recovery.store(false, Ordering::Relaxed);
    *shared.fallback.abandoned_epoch.lock() = None;
    loop {
        let lookup = async {
            shared.environment.sleep(delay).await;
            let claim = EpochClaim::find_newest(&shared.bucket, claimed_epoch).await?;
            if let Some(claim) = &claim {
                let is_older = claim.format_version < shared.bucket.get_format_versions().oldest;
                has_older_format.store(is_older, Ordering::Relaxed);
                match shared.find_terminal_claim(claim.epoch, claim.promotion_epoch).await? {
                    Some(terminal) => return Ok(Err(terminal)),
                    None => shared.claimants.write().record_claim(claim),
                }
            }
            // In a partition, the only reachable process may be a standby that no view has named.
            let needs_standby = !shared.fallback.has_contact();
            Ok::<_, BucketError>(Ok(match claim {
                Some(claim) => (Some(claim.epoch), Some(claim.address)),
                None if needs_standby => {
                    (None, Challenge::find_standby(&shared.bucket, claimed_epoch).await?)
                }
                None => {
                    if known_log.is_none() {
                        shared.check_recovery(claimed_epoch).await?;
                    }
                    (None, None)
                }
            }))
        };
        tokio::select! {
            biased;
            Some(connection) = attempts.next() => return connection,
            outcome = lookup => match outcome {
                Ok(Err(terminal)) => return Err(ServiceEnd::Fence(terminal)),
                Ok(Ok((epoch, address))) => {
                    if let Some(epoch) = epoch {
                        claimed_epoch = epoch;
                        if epoch > first_epoch.get_or_insert(epoch).get_next() {
                            shared.fallback.has_failed_recovery.store(true, Ordering::Relaxed);
                        }
                        // Its holder or a standby will probably answer, after a recovery that needs the bucket.
                        backoff = Backoff::new(max_delay, max_delay);
                    }
                    if let Some(address) = address.filter(|address| !addresses.contains(address)) {
                        addresses.push(address.clone());
                        attempts.push(wait_for_sequencer(shared, address, known_log, has_older_format));
                    }
                }
                Err(error @ BucketError::NewerFormat { .. }) => drop(shared.format_refusal.set(error)),
                Err(error) => tracing::warn!(%error, "cannot read the epoch claims"),
            },
        }
        delay = backoff.take_delay(&shared.environment);
    }
}

/// Returns once the process at `address` is the active sequencer of the known epoch or a later one.
/// `has_older_format` says whether the newest claim has a version that this process no longer supports.
async fn wait_for_sequencer(
    shared: &LogClientState,
    address: String,
    known_log: Option<KnownLog>,
    has_older_format: &AtomicBool,
) -> Connection {
    let environment = shared.environment.with_pool(ThreadPool::Control);
    let min_epoch = known_log.map_or(Epoch(0), |log| log.origin.epoch);
    let mut backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(200));
    loop {
        let send_time = shared.environment.get_instant().since_origin();
        let purpose = Purpose::Control {
            node_id: shared.node_id,
            url: shared.url.clone(),
            clock_id: shared.environment.get_clock_id(),
            send_time,
        };
        let get_knowledge =
            || (shared.view.load().settings.clone(), shared.floor_txid.load(Ordering::Acquire));
        let earlier_knowledge = get_knowledge();
        let connect = async {
            let (sender, mut receiver) =
                open_connection(&environment, &shared.credentials, &address, purpose).await?;
            let _client_reports = start_client_reports(shared, sender.clone());
            let _contact = shared.fallback.contact.clone();
            let origin = loop {
                let message = receiver.receive().await;
                if message.is_err() && has_older_format.load(Ordering::Relaxed) {
                    shared.credentials.record_older_format(&environment);
                }
                match message?.0 {
                    SequencerMessage::LogDamage(cause) => {
                        shared.channel.lock().log_damage = Some(cause)
                    }
                    SequencerMessage::Recovered(origin) => break origin,
                    _ => return Err(io::Error::other("expected the origin of an epoch")),
                }
            };
            let (own_claim, loss) = futures::join!(
                shared.require_own_claim(known_log, origin),
                shared.find_loss_in_epoch(known_log, origin)
            );
            own_claim?;
            let terminal = shared.find_terminal_claim(origin.epoch, origin.promotion_epoch).await;
            if let Some(terminal) = terminal.map_err(io::Error::other)? {
                return Ok(Err(ServiceEnd::Fence(terminal)));
            }
            if let Some(loss) = loss.map_err(io::Error::other)? {
                return Ok(Err(ServiceEnd::LostLog(loss)));
            }
            if origin.epoch < min_epoch {
                return Err(io::Error::other("the epoch has ended"));
            }
            let claim = ClaimReference::new(origin.epoch, origin.claimant_id);
            advance_write_link(shared, Link { claim, address: address.clone() });
            let SequencerMessage::Welcome(view, time) = receiver.receive().await?.0 else {
                return Err(io::Error::other("expected a welcome"));
            };
            // The view replaces what the node has read from the bucket, so it must not be older.
            let durable_head = *shared.fallback.head.lock();
            if durable_head.is_some_and(|head| {
                head.end.epoch > origin.epoch || get_knowledge() != earlier_knowledge
            }) {
                return Err(io::Error::other("the bucket's log may be newer than the view"));
            }
            shared.record_store_time(time, send_time);
            Ok(Ok((sender, receiver, view, origin)))
        };
        if let Ok(connection) = connect.await {
            return connection;
        }
        backoff.wait_for_delay(&shared.environment).await;
    }
}

/// Sends the writes to `link`, unless they go to the same or a later epoch.
fn advance_write_link(shared: &LogClientState, link: Link) {
    shared.write_link.send_if_modified(|current| {
        let is_later = current
            .as_ref()
            .is_none_or(|current| current.claim.get_epoch() < link.claim.get_epoch());
        if is_later {
            *current = Some(link);
        }
        is_later
    });
}

/// Tells the process behind `sender`, which need not be active, whenever this node has had a client.
fn start_client_reports(shared: &LogClientState, sender: Sender<NodeMessage>) -> Task {
    let mut had_client = shared.had_client.subscribe();
    had_client.mark_changed();
    shared.environment.spawn_task(async move {
        while had_client.changed().await.is_ok() {
            if *had_client.borrow() {
                sender.send_deferrable(&NodeMessage::ClientContact);
            }
        }
    })
}

async fn send_heartbeats(shared: Arc<LogClientState>, sender: Sender<NodeMessage>) {
    let mut send_instant = None;
    loop {
        let now = shared.environment.get_instant();
        // A barrier serves as a heartbeat, except that its reply lacks the sequencer's time.
        let barrier_instant = shared.barrier_channel.lock().barriers.get_send_instant();
        let is_redundant = now - barrier_instant < HEARTBEAT_INTERVAL / 2
            && send_instant.is_some_and(|instant| now - instant < MAX_HEARTBEAT_GAP);
        if !is_redundant {
            sender.send_deferrable(&NodeMessage::Heartbeat(now.since_origin()));
            send_instant = Some(now);
        }
        shared.relays.ping_demand.notify_waiters();
        shared.environment.sleep(HEARTBEAT_INTERVAL).await;
    }
}

/// Returns when the sequencer announces a handoff.
async fn receive_messages(
    shared: &Arc<LogClientState>,
    receiver: &mut Receiver,
    view: &mut Arc<ClusterView>,
    addresses: &mut Vec<String>,
) -> io::Result<()> {
    receiver.set_silence_timeout(shared.get_silence_timeout());
    // Heartbeats follow the report. An earlier view may drop this node for the loss of its last connection.
    let mut has_heartbeat = false;
    loop {
        match receiver.receive().await?.0 {
            SequencerMessage::Heartbeat { head, store_time, send_time } => {
                has_heartbeat = true;
                shared.record_ordered_head(head);
                shared.record_store_time(store_time, send_time);
            }
            SequencerMessage::Handoff => return Ok(()),
            SequencerMessage::Barrier(reply) => shared.handle_barrier_reply(&reply),
            SequencerMessage::LogDamage(_)
            | SequencerMessage::Recovered(_)
            | SequencerMessage::Welcome(..) => {
                return Err(io::Error::other("unexpected second welcome"));
            }
            SequencerMessage::View(change) => {
                let was_placed = view.nodes.contains_key(&shared.node_id);
                *view = Arc::new(change.apply_to(view));
                if has_heartbeat && was_placed && !view.nodes.contains_key(&shared.node_id) {
                    let mut channel = shared.channel.lock();
                    channel.is_released = channel.is_stopping;
                }
                record_view(shared, view.clone(), addresses);
                receiver.set_silence_timeout(shared.get_silence_timeout());
            }
            SequencerMessage::Reply(id, reply) => {
                shared.channel.lock().calls.complete_call(id, reply)
            }
        }
    }
}
