//! The batches of one pipeline that arrive while its outbox is full.
//!
//! A batch's timeout starts when it arrives, so they are read ahead, within a bound. A batch that is found
//! waiting after the reading had to stop counts from that stop.

use std::collections::VecDeque;
use std::pin::pin;
use std::task::Context;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{BoxStream, Fuse};
use logkv_protocol::Result;
use logkv_protocol::limits::MAX_UNREAD_INPUT_BYTES;
use logkv_runtime::{Environment, Instant};

use super::outbox::{MAX_QUEUED_BYTES, Outbox};

/// It is in no pool, but small beside the full outbox, which is.
const MAX_READ_AHEAD_BYTES: usize = 1 << 20;

/// Stops within this many bytes of input share one entry.
const STOP_RESOLUTION_BYTES: u64 = 64 << 10;

/// An encoded batch, and the earliest instant at which it may have arrived.
type Arrival = (Result<Bytes>, Instant);

fn get_arrival_size((batch, _): &Arrival) -> usize {
    size_of::<Arrival>() + batch.as_ref().map_or(MAX_READ_AHEAD_BYTES, Bytes::len)
}

pub(super) struct Inbox {
    environment: Environment,
    input: Fuse<BoxStream<'static, Result<Bytes>>>,
    arrivals: VecDeque<Arrival>,
    size_bytes: usize,
    /// The bytes that were read from `input`.
    offset_bytes: u64,
    /// The offset and the instant of each stop since the input was last empty. Flow control admits only
    /// [`MAX_UNREAD_INPUT_BYTES`] during a stop.
    stops: VecDeque<(u64, Instant)>,
}

impl Inbox {
    pub fn new(environment: &Environment, input: BoxStream<'static, Result<Bytes>>) -> Self {
        let (environment, input) = (environment.clone(), input.fuse());
        let (arrivals, stops) = Default::default();
        Self { environment, input, arrivals, size_bytes: 0, offset_bytes: 0, stops }
    }

    /// Reads ahead until `outbox` has capacity for another batch.
    pub async fn wait_for_capacity(&mut self, outbox: &Outbox) {
        let read_ahead = async {
            while outbox.is_full()
                && self.size_bytes < MAX_READ_AHEAD_BYTES
                && let Some(arrival) = self.read_input().await
            {
                self.size_bytes += get_arrival_size(&arrival);
                self.arrivals.push_back(arrival);
            }
            self.record_stop();
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = outbox.wait_for_capacity(MAX_QUEUED_BYTES) => {}
            () = read_ahead => {}
        }
    }

    /// See [`Outbox::wait_for_tenant_memory`].
    pub async fn wait_for_tenant_memory(&mut self, outbox: &Outbox) {
        let mut memory = pin!(outbox.wait_for_tenant_memory());
        if futures::poll!(&mut memory).is_pending() {
            self.record_stop();
            memory.await;
        }
    }

    fn record_stop(&mut self) {
        let last_offset = self.stops.back().map(|(offset, _)| *offset);
        if last_offset.is_none_or(|offset| offset + STOP_RESOLUTION_BYTES <= self.offset_bytes) {
            self.stops.push_back((self.offset_bytes, self.environment.get_instant()));
        }
    }

    pub async fn receive_batch(&mut self) -> Option<Arrival> {
        let Some(arrival) = self.arrivals.pop_front() else { return self.read_input().await };
        self.size_bytes -= get_arrival_size(&arrival);
        if self.arrivals.is_empty() {
            self.arrivals.shrink_to_fit();
        }
        Some(arrival)
    }

    async fn read_input(&mut self) -> Option<Arrival> {
        let poll_input = |context: &mut Context<'_>| {
            let poll = self.input.poll_next_unpin(context);
            if poll.is_pending() {
                self.stops.clear();
            }
            poll
        };
        let batch = std::future::poll_fn(poll_input).await?;
        let span_bytes = MAX_UNREAD_INPUT_BYTES as u64 + STOP_RESOLUTION_BYTES;
        let is_passed = |(offset, _): &mut (u64, _)| *offset + span_bytes <= self.offset_bytes;
        while self.stops.pop_front_if(is_passed).is_some() {}
        self.offset_bytes += batch.as_ref().map_or(0, Bytes::len) as u64;
        let stop_instant = self.stops.front().map(|(_, instant)| *instant);
        Some((batch, stop_instant.unwrap_or_else(|| self.environment.get_instant())))
    }
}
