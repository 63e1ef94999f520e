//! The pipelines to one node.
//!
//! One TCP connection between machines may carry less than one tenant reads. So while the pipelines
//! are busy, or blocked although the node answers, another is opened, and batches go to them in turn
//! (journal/separate-machines.md).

use std::future::poll_fn;
use std::task::Poll;

use bytes::Bytes;
use futures::future::{BoxFuture, select_all};
use futures::{FutureExt, StreamExt};
use logkv_protocol::Result;
use tokio::sync::mpsc::{Permit, Sender};
use tonic::Status;

use super::response_reader::ResponseReader;
use super::stream::PipelineStream;
use crate::transport::Channel;

/// Two machines carry two to three times as much as one of their connections.
const MAX_STREAM_COUNT: usize = 4;
/// A congestion window follows the shortest round trip, so a connection with more than this in a tick
/// stalls whenever the round trip rises.
const BUSY_BYTES_PER_TICK: usize = 2 << 20;
/// A backlog after a handoff drains sooner.
const BLOCKED_TICK_COUNT: u32 = 3;

/// The sending halves of the pipelines.
pub(super) struct BatchSenders {
    /// Invariant: not empty. Each channel keeps its connection open.
    senders: Vec<(Sender<Vec<u8>>, Channel)>,
    last_index: usize,
    blocked_tick_count: u32,
}

/// The receiving halves of the pipelines, and the pipeline that is being opened.
pub(super) struct BatchReceivers {
    receivers: Vec<ResponseReader>,
    last_index: usize,
    pub opening: Option<BoxFuture<'static, Result<PipelineStream>>>,
}

pub(super) enum StreamEvent {
    Received(Result<Option<Bytes>, Status>),
    /// A pipeline that fails to open is left out, since the others still work.
    Opened(Option<Box<PipelineStream>>),
}

pub(super) fn split_stream(stream: PipelineStream) -> (BatchSenders, BatchReceivers) {
    let senders = vec![(stream.batches, stream.channel)];
    (
        BatchSenders { senders, last_index: 0, blocked_tick_count: 0 },
        BatchReceivers { receivers: vec![stream.responses], last_index: 0, opening: None },
    )
}

impl BatchSenders {
    pub fn add_stream(&mut self, receivers: &mut BatchReceivers, stream: PipelineStream) {
        self.senders.push((stream.batches, stream.channel));
        receivers.receivers.push(stream.responses);
    }

    /// Reserves one batch on the next pipeline that has capacity.
    pub fn try_reserve_batch(&mut self) -> Option<(Permit<'_, Vec<u8>>, &Channel)> {
        let Self { senders, last_index, .. } = self;
        (0..senders.len()).find_map(|_| {
            *last_index = (*last_index + 1) % senders.len();
            let (sender, channel) = &senders[*last_index];
            Some((sender.try_reserve().ok()?, channel))
        })
    }

    /// Waits until a pipeline has capacity. One that has ended reports that through its responses.
    pub async fn wait_for_capacity(&self) {
        let reserve = |(sender, _): &(Sender<_>, _)| {
            let sender = sender.clone();
            Box::pin(async move {
                if sender.reserve().await.is_err() {
                    std::future::pending().await
                }
            })
        };
        select_all(self.senders.iter().map(reserve)).await;
    }

    /// Records whether requests were waiting at a tick, and the bytes that have crossed a network since
    /// the previous one. Returns whether to open another pipeline.
    pub fn record_tick(&mut self, is_blocked: bool, received_bytes: usize) -> bool {
        self.blocked_tick_count = if is_blocked { self.blocked_tick_count + 1 } else { 0 };
        let is_busy = received_bytes > BUSY_BYTES_PER_TICK * self.senders.len();
        (is_busy || is_blocked && self.blocked_tick_count.is_multiple_of(BLOCKED_TICK_COUNT))
            && self.senders.len() < MAX_STREAM_COUNT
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
                    return Poll::Ready(StreamEvent::Received(item.transpose()));
                }
            }
            Poll::Pending
        })
        .await
    }
}
