//! A relay: its members' links, and the trunks to the sequencer that they share.
//!
//! It keeps no state of a connection and decodes no frame. Invariant: it drops a frame only if it also closes the
//! frame's link, and that member's connections then repeat the frame on their own sockets.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use logkv_log::format::ClaimReference;
use logkv_log::wire::relay::{RelayMessage, TrafficClass};
use logkv_log::wire::{Purpose, Receiver, Sender, open_connection};
use logkv_runtime::{Environment, ImmediateWakes, Instant, Task, ThreadPool};
use parking_lot::Mutex;

use super::pings::Pings;
use crate::state::{Link, LogClientState};

/// How long a member may wait for its relay to join the sequencer and to open the trunks. That takes four round
/// trips, while the members' own sockets may congest the sequencer's link.
const OPEN_TIMEOUT: Duration = Duration::from_secs(4);

/// The intervals of the trunks, by [`TrafficClass`]. A deferrable frame waits for a ping, and a heartbeat must stay well
/// within a lease. The write interval bounds a trunk's packets under load.
const PING_INTERVALS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(200)];
const WRITE_INTERVALS: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(4)];

/// The newest group. Its members own it, so the trunks close after the last one has left.
pub(super) type GroupSlot = tokio::sync::Mutex<Weak<OpenGroup>>;

pub(super) struct OpenGroup {
    group: Arc<Group>,
    _tasks: [Task; 2],
    _wakes: ImmediateWakes,
}

struct Trunk {
    sender: Sender<RelayMessage>,
    pings: Mutex<Pings>,
    /// Of the last message.
    receive_instant: Mutex<Instant>,
}

struct Group {
    environment: Environment,
    trunk_id: u64,
    claim: ClaimReference,
    /// By [`TrafficClass`].
    trunks: [Trunk; 2],
    /// By their indexes. `None` once a trunk has failed.
    members: Mutex<Option<BTreeMap<u64, Sender<RelayMessage>>>>,
    next_member_index: AtomicU64,
}

impl Group {
    fn send_ping(&self, class: TrafficClass) {
        let trunk = &self.trunks[class as usize];
        trunk.pings.lock().record_ping(self.environment.get_instant());
        trunk.sender.send(&RelayMessage::Ping);
    }

    fn get_delay(&self) -> Duration {
        let now = self.environment.get_instant();
        let [control, data] = &self.trunks;
        let [control_delay, data_delay] = [control, data].map(|it| it.pings.lock().get_delay(now));
        // A backlog of writes delays the data trunk's pings, and would be no faster on the members' own sockets.
        let data_silence = now - *data.receive_instant.lock();
        control_delay.max(data_delay.min(data_silence))
    }

    /// Handles one message of the sequencer.
    async fn receive_message(
        &self,
        class: TrafficClass,
        receiver: &mut Receiver,
    ) -> io::Result<()> {
        let (message, payload) = receiver.receive().await?;
        let (trunk, now) = (&self.trunks[class as usize], self.environment.get_instant());
        *trunk.receive_instant.lock() = now;
        match &message {
            RelayMessage::Frame { header, .. } => {
                let members = self.members.lock();
                let member = members.as_ref().and_then(|it| it.get(&header.stream_id.member_index));
                member.inspect(|member| member.send_relay_message(&message, payload));
            }
            RelayMessage::Pong(_) => trunk.pings.lock().record_pong(now),
            _ => return Err(io::Error::other("expected a frame or a pong")),
        }
        Ok(())
    }

    /// Forwards the sequencer's frames until the trunk fails, and then closes every link.
    async fn run_trunk(self: Arc<Self>, class: TrafficClass, mut receiver: Receiver) {
        let send_pings = async {
            loop {
                self.environment.sleep(PING_INTERVALS[class as usize]).await;
                self.send_ping(class);
            }
        };
        let receive_messages = async {
            loop {
                if let Err(error) = self.receive_message(class, &mut receiver).await {
                    return tracing::debug!(%error, ?class, "lost a trunk");
                }
            }
        };
        tokio::select! {
            biased;
            () = send_pings => {}
            () = receive_messages => {}
        }
        let members = self.members.lock().take();
        members.iter().flat_map(BTreeMap::values).for_each(Sender::close_connection);
    }
}

impl LogClientState {
    /// Forwards a member's frames to the holder of `claim`, until its link or a trunk ends.
    pub(crate) async fn serve_member(
        self: Arc<Self>,
        claim: ClaimReference,
        sender: Sender<RelayMessage>,
        mut receiver: Receiver,
    ) -> io::Result<()> {
        let open = self.environment.timeout(OPEN_TIMEOUT, self.find_or_open_group(claim));
        let open = open.await.map_err(|_| io::ErrorKind::TimedOut)??;
        let group = &open.group;
        let member_index = group.next_member_index.fetch_add(1, Relaxed);
        (group.members.lock().as_mut())
            .ok_or(io::ErrorKind::NotConnected)?
            .insert(member_index, sender.clone());
        let member_count = metrics::gauge!("logkv_relay_members");
        member_count.increment(1);
        scopeguard::defer! {
            member_count.decrement(1);
            group.members.lock().as_mut().map(|members| members.remove(&member_index));
        }
        sender.enable_batching();
        sender.send(&RelayMessage::Welcome { trunk_id: group.trunk_id, member_index });
        loop {
            let (message, payload) = receiver.receive().await?;
            match &message {
                RelayMessage::Frame { header, .. } => {
                    let trunk = &group.trunks[header.stream_id.classes.from_member as usize];
                    trunk.sender.send_relay_message(&message, payload)
                }
                RelayMessage::Ping => sender.send(&RelayMessage::Pong(group.get_delay())),
                _ => return Err(io::Error::other("expected a frame or a ping")),
            }
        }
    }

    async fn find_or_open_group(&self, claim: ClaimReference) -> io::Result<Arc<OpenGroup>> {
        // Only a sequencer that this node has verified itself gets a trunk.
        let mut links = self.link.subscribe();
        let link = links.wait_for(|link| link.as_ref().is_some_and(|link| link.claim == claim));
        let link = link.await.ok().and_then(|link| link.clone()).expect("self holds the sender");
        let mut slot = self.relays.group.lock().await;
        let is_usable = |open: &Arc<OpenGroup>| {
            open.group.claim == claim && open.group.members.lock().is_some()
        };
        if let Some(open) = slot.upgrade().filter(is_usable) {
            return Ok(open);
        }
        let open = Arc::new(self.open_group(link).await?);
        *slot = Arc::downgrade(&open);
        Ok(open)
    }

    async fn open_group(&self, Link { claim, address }: Link) -> io::Result<OpenGroup> {
        let environment = &self.environment.with_pool(ThreadPool::Control);
        let (trunk_id, address) = (environment.get_random_u64(), &address);
        let open_trunk = |class| async move {
            let purpose = Purpose::Trunk { claim, relay_id: self.node_id, trunk_id, class };
            let (sender, receiver) =
                open_connection(environment, &self.credentials, address, purpose).await?;
            sender.enable_batching();
            sender.set_write_interval(WRITE_INTERVALS[class as usize]);
            let (pings, receive_instant) = Default::default();
            io::Result::Ok((Trunk { sender, pings, receive_instant }, (class, receiver)))
        };
        let (control, data) =
            futures::try_join!(open_trunk(TrafficClass::Control), open_trunk(TrafficClass::Data))?;
        let group = Arc::new(Group {
            environment: environment.clone(),
            trunk_id,
            claim,
            trunks: [control.0, data.0],
            members: Mutex::new(Some(BTreeMap::new())),
            next_member_index: 0.into(),
        });
        let mut receivers = [control.1, data.1];
        // The first pong shows that the sequencer knows `trunk_id`, which the members name in their offers.
        receivers.iter().for_each(|(class, _)| group.send_ping(*class));
        for (class, receiver) in &mut receivers {
            group.receive_message(*class, receiver).await?;
        }
        let _tasks = receivers.map(|(class, receiver)| {
            environment.spawn_task(group.clone().run_trunk(class, receiver))
        });
        Ok(OpenGroup { group, _tasks, _wakes: ImmediateWakes::default() })
    }
}
