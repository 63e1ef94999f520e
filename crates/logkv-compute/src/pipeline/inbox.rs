//! The batches of one pipeline that arrive while its outbox is full.
//!
//! A batch's timeout starts when it is read, so they are read ahead, within a bound.

use std::collections::VecDeque;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{BoxStream, Fuse};
use logkv_protocol::Result;
use logkv_runtime::{Environment, Instant};

use super::outbox::{MAX_QUEUED_BYTES, Outbox};

/// It is in no pool, but small beside the full outbox, which is.
const MAX_READ_AHEAD_BYTES: usize = 1 << 20;

/// An encoded batch, and when it was read.
type Arrival = (Result<Bytes>, Instant);

fn get_arrival_size((batch, _): &Arrival) -> usize {
    size_of::<Arrival>() + batch.as_ref().map_or(MAX_READ_AHEAD_BYTES, Bytes::len)
}

pub(super) struct Inbox {
    environment: Environment,
    input: Fuse<BoxStream<'static, Result<Bytes>>>,
    arrivals: VecDeque<Arrival>,
    size_bytes: usize,
}

impl Inbox {
    pub fn new(environment: &Environment, input: BoxStream<'static, Result<Bytes>>) -> Self {
        let (environment, input) = (environment.clone(), input.fuse());
        Self { environment, input, arrivals: VecDeque::new(), size_bytes: 0 }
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
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = outbox.wait_for_capacity(MAX_QUEUED_BYTES) => {}
            () = read_ahead => {}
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
        Some((self.input.next().await?, self.environment.get_instant()))
    }
}
