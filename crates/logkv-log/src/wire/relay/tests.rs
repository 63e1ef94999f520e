//! A connection whose relay forwards, holds or loses its frames.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use logkv_runtime::testing::TestNetwork;
use logkv_runtime::{Environment, Task};

use super::{RelayLink, RelayMessage, TrafficClass, TrafficClasses, Trunks};
use crate::shard::NodeId;
use crate::wire::channel::create_channel;
use crate::wire::{Receiver, Sender};

const TRUNK_ID: u64 = 7;
const RELAY_ID: NodeId = NodeId(9);

fn create_ends<T>(environment: &Environment) -> [(Sender<T>, Receiver); 2] {
    <[_; 2]>::from(tokio::io::duplex(4096)).map(|stream| {
        let (sender, mut receiver) = create_channel(environment, Box::new(stream));
        receiver.start_writer(environment);
        (sender.cast_message_type(), receiver)
    })
}

/// The member's end and the sequencer's, with a link that is also the trunk.
struct RelayedConnection {
    environment: Environment,
    ends: [(Sender<u32>, Receiver); 2],
    links: [Arc<RelayLink>; 2],
    is_dropping_frames: Arc<AtomicBool>,
    tasks: Vec<Task>,
}

impl RelayedConnection {
    fn new() -> Self {
        let environment = TestNetwork::new(0).create_host("a").get_environment();
        let (is_dropping_frames, mut tasks) = (Arc::<AtomicBool>::default(), Vec::new());
        let links = create_ends(&environment).map(|(sender, mut receiver)| {
            let (link, is_dropping) =
                (RelayLink::new(RELAY_ID, sender), is_dropping_frames.clone());
            let target = link.clone();
            tasks.push(environment.spawn_task(async move {
                while let Ok((RelayMessage::Frame { header, message, .. }, payload)) =
                    receiver.receive().await
                {
                    if !is_dropping.load(Relaxed) {
                        target.deliver_frame(header, message, payload);
                    }
                }
            }));
            link
        });
        let mut ends = create_ends(&environment);
        ends[1].1.accept_relays(Arc::new(Trunks::new(
            [((TRUNK_ID, TrafficClass::Data), links[1].clone())].into(),
        )));
        Self { environment, ends, links, is_dropping_frames, tasks }
    }

    async fn offer_trunk(&mut self, trunk_id: u64) {
        let (sender, link) = (self.ends[0].0.clone(), self.links[0].clone());
        let offer =
            async move { sender.use_relay(&link, trunk_id, 0, TrafficClasses::WRITES).await };
        self.tasks.push(self.environment.spawn_task(offer));
        self.require_silence().await;
    }

    /// Lets both ends handle their markers and heartbeats, and asserts that neither gets a message.
    async fn require_silence(&mut self) {
        let [(_, member), (_, sequencer)] = &mut self.ends;
        let messages = futures::future::select(
            Box::pin(member.wait_for_message()),
            Box::pin(sequencer.wait_for_message()),
        );
        assert!(self.environment.timeout(Duration::from_millis(10), messages).await.is_err());
    }

    fn send_messages(&self, numbers: std::ops::Range<u32>, payload_bytes: usize) {
        for (number, (sender, _)) in
            numbers.flat_map(|it| self.ends.iter().map(move |end| (it, end)))
        {
            sender.send_with_payload(&number, vec![number as u8; payload_bytes].into());
        }
    }

    async fn require_messages(&mut self, numbers: std::ops::Range<u32>, payload_bytes: usize) {
        let receivers = self.ends.iter_mut().map(|(_, receiver)| async {
            for number in numbers.clone() {
                let expected = (number, Bytes::from(vec![number as u8; payload_bytes]));
                assert_eq!(receiver.receive().await.unwrap(), expected);
            }
        });
        futures::future::join_all(receivers).await;
        self.require_silence().await;
    }

    fn list_relay_ids(&self) -> [Option<NodeId>; 2] {
        self.ends.each_ref().map(|(sender, _)| sender.get_relay_id())
    }
}

#[tokio::test(start_paused = true)]
async fn stream_carries_many_windows_and_ends_when_one_is_exceeded() {
    let mut connection = RelayedConnection::new();
    connection.offer_trunk(TRUNK_ID).await;
    for start in (0..200).step_by(10) {
        connection.send_messages(start..start + 10, 50_000);
        connection.require_messages(start..start + 10, 50_000).await;
    }
    assert_eq!(connection.list_relay_ids(), [Some(RELAY_ID); 2]);
    connection.send_messages(0..30, 50_000);
    connection.require_messages(0..30, 50_000).await;
    assert_eq!(connection.list_relay_ids(), [None; 2]);
    connection.offer_trunk(TRUNK_ID).await;
    assert_eq!(connection.list_relay_ids(), [Some(RELAY_ID); 2]);
}

#[tokio::test(start_paused = true)]
async fn frames_that_the_relay_drops_arrive_once_either_link_closes_or_after_the_silence_timeout() {
    for closed_index in [Some(0), Some(1), None] {
        let mut connection = RelayedConnection::new();
        connection.offer_trunk(TRUNK_ID).await;
        connection.send_messages(0..3, 5);
        connection.require_messages(0..3, 5).await;
        connection.is_dropping_frames.store(true, Relaxed);
        connection.send_messages(3..6, 5);
        connection.require_silence().await;
        closed_index.inspect(|index| connection.links[*index].close_link());
        connection.send_messages(6..9, 5);
        connection.require_messages(3..9, 5).await;
        assert_eq!(connection.list_relay_ids(), [None; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn offer_of_an_unknown_trunk_leaves_the_connection_on_its_socket() {
    let mut connection = RelayedConnection::new();
    connection.offer_trunk(TRUNK_ID + 1).await;
    assert_eq!(connection.list_relay_ids(), [None; 2]);
    connection.send_messages(0..3, 5);
    connection.require_messages(0..3, 5).await;
}

#[tokio::test(start_paused = true)]
async fn relayed_connection_ends_with_its_own_socket() {
    let mut connection = RelayedConnection::new();
    connection.offer_trunk(TRUNK_ID).await;
    let [(_, member), (_, mut sequencer)] = connection.ends;
    drop(member);
    assert_eq!(sequencer.wait_until_closed().await.kind(), io::ErrorKind::UnexpectedEof);
}

#[tokio::test(start_paused = true)]
async fn sender_that_waits_for_acknowledgements_keeps_its_relay() {
    let mut connection = RelayedConnection::new();
    connection.offer_trunk(TRUNK_ID).await;
    let [(sender, member), (_, sequencer)] = &mut connection.ends;
    let send_messages = async {
        for number in 0..300 {
            sender.wait_until_acknowledged(1).await;
            sender.send_with_payload(&number, vec![0; 10_000].into());
        }
        std::future::pending().await
    };
    let receive_messages = async {
        connection.environment.sleep(Duration::from_secs(1)).await;
        for number in 0..300 {
            assert_eq!(sequencer.receive::<u32>().await.unwrap().0, number);
        }
    };
    tokio::select! {
        biased;
        () = send_messages => {}
        () = receive_messages => {}
        error = member.wait_until_closed() => panic!("the member's connection ended: {error}"),
    }
    assert_eq!(connection.list_relay_ids(), [Some(RELAY_ID); 2]);
}

#[tokio::test(start_paused = true)]
async fn pacing_delays_the_messages_of_both_ends_but_not_the_move_to_a_relay() {
    let mut connection = RelayedConnection::new();
    connection.ends[0].0.pace_socket(Duration::from_millis(500));
    connection.require_silence().await;
    connection.environment.sleep(Duration::from_millis(600)).await;
    connection.send_messages(0..1, 5);
    connection.require_messages(0..1, 5).await;
    connection.send_messages(1..2, 5);
    connection.require_silence().await;
    let (sender, link) = (connection.ends[0].0.clone(), connection.links[0].clone());
    let _offer = connection.environment.spawn_task(async move {
        sender.use_relay(&link, TRUNK_ID, 0, TrafficClasses::WRITES).await
    });
    let (start, [(_, member), (_, sequencer)]) =
        (connection.environment.get_instant(), &mut connection.ends);
    assert_eq!(sequencer.receive::<u32>().await.unwrap().0, 1);
    tokio::select! {
        biased;
        message = member.receive::<u32>() => assert_eq!(message.unwrap().0, 1),
        error = sequencer.wait_until_closed() => panic!("the sequencer's connection ended: {error}"),
    }
    connection.require_silence().await;
    assert_eq!(connection.list_relay_ids(), [Some(RELAY_ID); 2]);
    assert!(connection.environment.get_instant() - start < Duration::from_millis(100));
}
