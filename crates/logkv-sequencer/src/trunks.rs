//! The sequencer's side of a relay's trunk. Each member's connections are served as if they had no relay.

use std::io;
use std::time::Duration;

use logkv_log::shard::NodeId;
use logkv_log::wire::relay::{RelayLink, RelayMessage, TrafficClass, Trunks};
use logkv_log::wire::{Receiver, Sender};

/// A commit's marks, acknowledgements and renewals come from many tasks. Those after the first share a packet.
const WRITE_INTERVAL: Duration = Duration::from_millis(1);

/// Lists the trunk in `trunks` and delivers its frames, until it ends.
pub(super) async fn serve_trunk(
    trunks: &Trunks,
    (relay_id, trunk_id, class): (NodeId, u64, TrafficClass),
    sender: Sender<RelayMessage>,
    mut receiver: Receiver,
) -> io::Result<()> {
    sender.enable_batching();
    sender.set_write_interval(WRITE_INTERVAL);
    let link = RelayLink::new(relay_id, sender.clone());
    trunks.lock().insert((trunk_id, class), link.clone());
    scopeguard::defer! {
        trunks.lock().remove(&(trunk_id, class));
        link.close_link();
    }
    loop {
        match receiver.receive().await? {
            (RelayMessage::Frame { header, message, .. }, payload) => {
                let stream_class = header.stream_id.classes.to_member;
                if stream_class == class {
                    link.deliver_frame(header, message, payload)
                } else {
                    let other_link = trunks.lock().get(&(trunk_id, stream_class)).cloned();
                    other_link.inspect(|link| link.deliver_frame(header, message, payload));
                }
            }
            (RelayMessage::Ping, _) => sender.send(&RelayMessage::Pong(Duration::ZERO)),
            _ => return Err(io::Error::other("expected a frame or a ping")),
        }
    }
}
