//! The pipelines to one node.
//!
//! A TCP connection carries one window in each round trip, which may be less than one tenant reads. So
//! the number of pipelines follows the bytes that pass in the shortest round trip, and batches go to them
//! in turn. Overload raises neither of the two, so it adds no pipeline (journal/client-pipeline.md).

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, select_all};
use futures::{FutureExt, StreamExt};
use logkv_protocol::Result;
use logkv_runtime::Instant;
use tokio::sync::mpsc::{Permit, Sender};
use tonic::Status;

use super::response_reader::ResponseReader;
use super::stream::{PipelineStream, create_probe};
use crate::transport::Channel;

/// Two machines carry two to three times as much as one of their connections.
const MAX_STREAM_COUNT: usize = 4;
/// A congestion window follows the shortest round trip, so a connection that carries more than this in
/// one stalls whenever the round trip rises.
const MAX_BYTES_PER_ROUND_TRIP: f64 = (32 << 10) as f64;

/// The period of the probes on a silent pipeline, which the driver's own may not reach.
const PROBE_TICK_COUNT: u32 = 3;

/// The state of one pipeline, or the worst among several. A proxy may send each to another node.
#[derive(Clone, Copy, Default)]
pub(super) struct StreamHealth {
    /// The ticks without a byte of a response.
    pub silent_tick_count: u32,
    /// Since when each response has reported that the node has no sequencer.
    pub isolation_instant: Option<Instant>,
}

struct StreamSender {
    batches: Sender<Vec<u8>>,
    /// Keeps the connection open.
    channel: Channel,
    health: StreamHealth,
}

/// The traffic with one node, from which the number of pipelines follows. It does no I/O.
pub(super) struct TrafficMeter {
    /// Sent and received since `tick_instant`.
    pub size_bytes: usize,
    tick_instant: Instant,
    min_round_trip: Option<Duration>,
    /// When the first probe was sent.
    open_instant: Instant,
}

impl TrafficMeter {
    pub fn new(now: Instant) -> Self {
        Self { size_bytes: 0, tick_instant: now, min_round_trip: None, open_instant: now }
    }

    /// Records a response, with the start of its request unless it answers a probe.
    pub fn record_response(&mut self, start: Option<Instant>, now: Instant) {
        let round_trip = now - start.unwrap_or_default().max(self.open_instant);
        self.min_round_trip = Some(round_trip.min(self.min_round_trip.unwrap_or(round_trip)));
    }

    /// Returns the number of pipelines that the traffic since the previous call needs.
    pub fn finish_tick(&mut self, now: Instant) -> usize {
        let elapsed = now - std::mem::replace(&mut self.tick_instant, now);
        let share = self.min_round_trip.unwrap_or_default().div_duration_f64(elapsed);
        let size_bytes = std::mem::take(&mut self.size_bytes) as f64 * share;
        ((size_bytes / MAX_BYTES_PER_ROUND_TRIP).ceil() as usize).clamp(1, MAX_STREAM_COUNT)
    }
}

/// The sending halves of the pipelines.
pub(super) struct BatchSenders {
    /// Invariant: not empty.
    senders: Vec<StreamSender>,
    last_index: usize,
    /// Only this many of the first pipelines get batches. Invariant: from 1 to `senders.len()`.
    used_count: usize,
}

/// The receiving halves of the pipelines, and the pipeline that is being opened.
pub(super) struct BatchReceivers {
    receivers: Vec<ResponseReader>,
    last_index: usize,
    pub opening: Option<BoxFuture<'static, Result<PipelineStream>>>,
}

pub(super) enum StreamEvent {
    /// With the index of the pipeline.
    Received(usize, Result<Option<Bytes>, Status>),
    /// A pipeline that fails to open is left out, since the others still work.
    Opened(Option<Box<PipelineStream>>),
}

pub(super) fn split_stream(stream: PipelineStream) -> (BatchSenders, BatchReceivers) {
    let mut senders = BatchSenders { senders: Vec::new(), last_index: 0, used_count: 1 };
    let mut receivers = BatchReceivers { receivers: Vec::new(), last_index: 0, opening: None };
    senders.add_stream(&mut receivers, stream);
    (senders, receivers)
}

impl BatchSenders {
    pub fn add_stream(&mut self, receivers: &mut BatchReceivers, stream: PipelineStream) {
        let PipelineStream { batches, responses, channel, .. } = stream;
        let health = StreamHealth::default();
        self.senders.push(StreamSender { batches, channel, health });
        receivers.receivers.push(responses);
    }

    /// Records a response on the pipeline at `index`.
    pub fn record_response(&mut self, index: usize, lacks_sequencer: bool, now: Instant) {
        let health = &mut self.senders[index].health;
        health.silent_tick_count = 0;
        health.isolation_instant = lacks_sequencer.then(|| health.isolation_instant.unwrap_or(now));
    }

    /// Counts a tick in which a response was expected. Returns whether any pipeline has received data.
    pub fn count_tick(&mut self) -> bool {
        let mut has_progress = false;
        for StreamSender { batches, channel, health } in &mut self.senders {
            if channel.take_progress() {
                (health.silent_tick_count, has_progress) = (0, true);
                continue;
            }
            health.silent_tick_count += 1;
            if health.silent_tick_count.is_multiple_of(PROBE_TICK_COUNT) {
                // If the queue is full, a later tick sends the probe.
                batches.try_send(create_probe()).ok();
            }
        }
        has_progress
    }

    pub fn get_worst_health(&self) -> StreamHealth {
        self.senders.iter().fold(StreamHealth::default(), |worst, StreamSender { health, .. }| {
            StreamHealth {
                silent_tick_count: worst.silent_tick_count.max(health.silent_tick_count),
                isolation_instant: worst
                    .isolation_instant
                    .into_iter()
                    .chain(health.isolation_instant)
                    .min(),
            }
        })
    }

    /// Reserves one batch on the next pipeline that has capacity.
    pub fn try_reserve_batch(&mut self) -> Option<(Permit<'_, Vec<u8>>, &Channel)> {
        let Self { senders, last_index, used_count } = self;
        (0..*used_count).find_map(|_| {
            *last_index = (*last_index + 1) % *used_count;
            let sender = &senders[*last_index];
            Some((sender.batches.try_reserve().ok()?, &sender.channel))
        })
    }

    /// Waits until a pipeline has capacity. One that has ended reports that through its responses.
    pub async fn wait_for_capacity(&self) {
        let reserve = |sender: &StreamSender| {
            let sender = sender.batches.clone();
            Box::pin(async move {
                if sender.reserve().await.is_err() {
                    std::future::pending().await
                }
            })
        };
        select_all(self.senders[..self.used_count].iter().map(reserve)).await;
    }

    /// Uses `stream_count` pipelines, but at most one fewer than before, since a stalled connection carries
    /// little. Returns whether to open another.
    pub fn set_stream_count(&mut self, stream_count: usize) -> bool {
        self.used_count = stream_count.clamp(self.used_count - 1, self.senders.len());
        stream_count > self.senders.len()
    }
}

impl BatchReceivers {
    /// Waits for a batch of any pipeline, or for `opening`. It may be cancelled.
    pub async fn receive_event(&mut self) -> StreamEvent {
        poll_fn(|context| {
            if let Some(Poll::Ready(stream)) =
                self.opening.as_mut().map(|open| open.poll_unpin(context))
            {
                self.opening = None;
                return Poll::Ready(StreamEvent::Opened(stream.ok().map(Box::new)));
            }
            for _ in 0..self.receivers.len() {
                self.last_index = (self.last_index + 1) % self.receivers.len();
                if let Poll::Ready(item) = self.receivers[self.last_index].poll_next_unpin(context)
                {
                    return Poll::Ready(StreamEvent::Received(self.last_index, item.transpose()));
                }
            }
            Poll::Pending
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the pipelines for 80 MB/s, after responses with each of `latencies_us`.
    fn count_streams(latencies_us: &[u64]) -> usize {
        let get_instant = |time_us| Instant::from_origin(Duration::from_micros(time_us));
        let (mut meter, now) = (TrafficMeter::new(get_instant(0)), get_instant(1_000_000));
        for latency_us in latencies_us {
            meter.record_response(Some(get_instant(1_000_000 - latency_us)), now);
        }
        meter.size_bytes = 80_000_000;
        meter.finish_tick(now)
    }

    #[test]
    fn distance_adds_pipelines_and_queueing_does_not() {
        assert_eq!([count_streams(&[1000]), count_streams(&[20_000])], [3, MAX_STREAM_COUNT]);
        assert_eq!([count_streams(&[]), count_streams(&[200, 900_000])], [1, 1]);
    }
}
