//! The control connection: finding the active sequencer, and handling its messages.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logkv_runtime::Backoff;

use super::{Link, Shared};
use crate::format::{Epoch, EpochClaim};
use crate::wire::{
    ClusterView, NodeMessage, Purpose, Receiver, Sender, SequencerMessage, open_connection,
};

/// A lease is checked against a heartbeat, so they are several to a lease.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const SILENCE_TIMEOUT: Duration = Duration::from_millis(800);
/// The share of one prefix's read rate that the nodes divide. The rest is for the sequencers.
const CLUSTER_BUCKET_REQUESTS_PER_S: f64 = 4000.0;

type Connection = (Sender<NodeMessage>, Receiver, Arc<ClusterView>);

pub(super) async fn run_control_connection(shared: Arc<Shared>) {
    loop {
        let (sender, receiver, view) = find_sequencer(&shared).await;
        let link = Link { epoch: view.epoch, address: view.sequencer_addresses[0].clone() };
        tracing::info!(%link.epoch, link.address, "connected to the sequencer");
        publish_view(&shared, view);
        {
            let mut channel = shared.channel.lock();
            sender.send(&NodeMessage::Report(channel.report.clone()));
            channel
                .calls
                .iter()
                .for_each(|(id, (call, _))| sender.send(&NodeMessage::Call(*id, call.clone())));
            channel.sender = Some(sender.clone());
            shared.resend_barrier(&mut channel);
        }
        shared.link.send_replace(Some(link));
        let _heartbeats = shared.environment.spawn_task(send_heartbeats(shared.clone(), sender));
        let Err(error) = receive_messages(&shared, receiver).await;
        tracing::warn!(%error, "lost the sequencer");
        shared.channel.lock().sender = None;
        shared.link.send_replace(None);
    }
}

/// Waits at every known sequencer process at once, because a standby answers as soon as it is active.
/// The bucket is asked only now and then, so that many nodes do not flood it.
async fn find_sequencer(shared: &Shared) -> Connection {
    let view = shared.view.load_full();
    let mut addresses: BTreeSet<String> = view.sequencer_addresses.iter().cloned().collect();
    let mut attempts: FuturesUnordered<_> = addresses
        .iter()
        .map(|address| wait_for_sequencer(shared, address.clone(), view.epoch))
        .collect();
    let mut backoff = Backoff::new(
        Duration::from_millis(200),
        Duration::from_secs(1) + Duration::from_millis(4) * view.nodes.len() as u32,
    );
    let mut delay = if addresses.is_empty() { Duration::ZERO } else { Duration::from_secs(1) };
    let mut claimed_epoch = view.epoch;
    loop {
        let lookup = async {
            shared.environment.sleep(delay).await;
            shared.channel.lock().calls.retain(|_, (_, reply)| !reply.is_closed());
            EpochClaim::find_newest(&shared.bucket, claimed_epoch).await
        };
        tokio::select! {
            biased;
            Some(connection) = attempts.next() => return connection,
            claim = lookup => match claim {
                Ok(Some(claim)) => {
                    claimed_epoch = claim.epoch;
                    if addresses.insert(claim.address.clone()) {
                        attempts.push(wait_for_sequencer(shared, claim.address, view.epoch));
                    }
                }
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "cannot read the epoch claims"),
            },
        }
        delay = backoff.take_delay(&shared.environment);
    }
}

/// Returns once the process at `address` is the active sequencer of `min_epoch` or a later one.
async fn wait_for_sequencer(shared: &Shared, address: String, min_epoch: Epoch) -> Connection {
    let mut backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(200));
    loop {
        let purpose = Purpose::Control {
            node_id: shared.node_id,
            url: shared.url.clone(),
            clock_id: shared.environment.get_clock_id(),
        };
        if let Ok((sender, mut receiver)) =
            open_connection(&shared.environment, &shared.credentials, &address, purpose).await
            && let Ok((SequencerMessage::View(view), _)) = receiver.receive().await
            && view.epoch >= min_epoch
        {
            return (sender, receiver, view);
        }
        backoff.wait(&shared.environment).await;
    }
}

async fn send_heartbeats(shared: Arc<Shared>, sender: Sender<NodeMessage>) {
    loop {
        sender.send(&NodeMessage::Heartbeat(shared.environment.get_instant().since_origin()));
        shared.environment.sleep(HEARTBEAT_INTERVAL).await;
    }
}

async fn receive_messages(
    shared: &Arc<Shared>,
    mut receiver: Receiver,
) -> io::Result<std::convert::Infallible> {
    receiver.set_silence_timeout(SILENCE_TIMEOUT);
    loop {
        match receiver.receive().await?.0 {
            SequencerMessage::Head(head) => shared.record_head(head),
            SequencerMessage::Barrier { id, head, proof } => {
                shared.handle_barrier_reply(id, head, proof)
            }
            SequencerMessage::View(view) => publish_view(shared, view),
            SequencerMessage::Reply(id, reply) => {
                if let Some((_, caller)) = shared.channel.lock().calls.remove(&id) {
                    drop(caller.send(reply));
                }
            }
        }
    }
}

fn publish_view(shared: &Shared, view: Arc<ClusterView>) {
    shared
        .bucket
        .set_request_budget(CLUSTER_BUCKET_REQUESTS_PER_S / view.nodes.len().max(1) as f64);
    shared.view.store(view);
    shared.view_changes.send_replace(());
}
