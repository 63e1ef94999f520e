//! Network links of limited rate.
//!
//! A host has one link in each direction. Each connection or bucket request has one packet in the queue at a
//! time, and the queue is ordered by finish tags (fair queueing). So the busy flows get equal shares, as with
//! TCP. No packet is lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::World;

/// The unit of sharing.
pub(super) const MAX_PACKET_BYTES: usize = 8 << 10;
/// A packet up to this size goes before all others. A simulated link is far slower than a real one, so one round
/// of its flows would delay a heartbeat by far more than a real queue does.
const MAX_URGENT_PACKET_BYTES: usize = 512;
/// A packet passes at once if the link needs at most this long for the earlier ones.
const BURST_DURATION: Duration = Duration::from_millis(2);

#[derive(Default)]
struct LinkState {
    /// `None` is unlimited.
    bytes_per_s: Option<u64>,
    /// The true time until which the link is occupied by the packets that have passed.
    free_time: Duration,
    /// The size and the sender of each waiting packet, by its finish tag and its serial number.
    queue: BTreeMap<(u64, u64), (usize, oneshot::Sender<()>)>,
    /// The bytes that a flow has sent if it was always busy. A packet's finish tag is this plus its size.
    virtual_time: u64,
    last_serial: u64,
    /// Whether a task runs [`Link::serve_queue`]. Invariant: true while `queue` is not empty.
    is_serving: bool,
    total_bytes: u64,
}

impl LinkState {
    fn add_packet(&mut self, now: Duration, size_bytes: usize) {
        self.total_bytes += size_bytes as u64;
        let duration_ns =
            self.bytes_per_s.map_or(0, |rate| size_bytes as u64 * 1_000_000_000 / rate);
        self.free_time = self.free_time.max(now) + Duration::from_nanos(duration_ns);
    }
}

/// One direction of a host's network interface.
#[derive(Clone)]
pub struct Link {
    world: World,
    state: Arc<Mutex<LinkState>>,
}

impl Link {
    pub(super) fn new(world: World) -> Self {
        Self { world, state: Arc::default() }
    }

    /// Sets the rate, which must be positive. `None` is unlimited.
    pub fn set_rate(&self, bytes_per_s: Option<u64>) {
        self.state.lock().bytes_per_s = bytes_per_s;
    }

    /// Returns the bytes that have passed.
    pub fn get_total_bytes(&self) -> u64 {
        self.state.lock().total_bytes
    }

    pub(super) fn is_limited(&self) -> bool {
        self.state.lock().bytes_per_s.is_some()
    }

    /// Returns whether `size_bytes` may pass at once, through [`Self::record_packet`].
    pub(super) fn has_capacity(&self, size_bytes: usize) -> bool {
        let state = self.state.lock();
        state.bytes_per_s.is_none()
            || (size_bytes <= MAX_PACKET_BYTES
                && !state.is_serving
                && state.free_time <= self.world.get_time() + BURST_DURATION)
    }

    pub(super) fn record_packet(&self, size_bytes: usize) {
        self.state.lock().add_packet(self.world.get_time(), size_bytes);
    }

    /// Waits until a packet of at most [`MAX_PACKET_BYTES`] has passed.
    pub(super) async fn transmit_packet(&self, size_bytes: usize) {
        if self.has_capacity(size_bytes) {
            return self.record_packet(size_bytes);
        }
        let (sender, departure) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.last_serial += 1;
            let is_urgent = size_bytes <= MAX_URGENT_PACKET_BYTES;
            let finish_tag = if is_urgent { 0 } else { state.virtual_time + size_bytes as u64 };
            let key = (finish_tag, state.last_serial);
            state.queue.insert(key, (size_bytes, sender));
            if !std::mem::replace(&mut state.is_serving, true) {
                self.world.spawn(self.clone().serve_queue());
            }
        }
        departure.await.expect("the queue is served until it is empty");
    }

    async fn serve_queue(self) {
        loop {
            let free_time = self.state.lock().free_time;
            self.world.sleep_until(free_time.saturating_sub(BURST_DURATION)).await;
            let mut state = self.state.lock();
            let Some((_, (size_bytes, sender))) = state.queue.pop_first() else {
                state.is_serving = false;
                return;
            };
            if sender.send(()).is_ok() {
                state.virtual_time += size_bytes.div_ceil(state.queue.len() + 1) as u64;
                state.add_packet(self.world.get_time(), size_bytes);
            }
        }
    }
}
