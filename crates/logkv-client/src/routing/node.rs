//! The state that a client keeps for one node.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use logkv_protocol::{Error, ErrorCode, POSITION_HEADER, Result};
use logkv_runtime::Instant;
use parking_lot::Mutex;
use tonic::{Code, Status};

use super::read_delay::ReadDelay;
use crate::changes::Multiplexer;
use crate::pipeline::RequestQueue;
use crate::transport::{Channel, Connector, Endpoint};

const MAX_IDLE_CHANNELS: usize = 16;
/// Nothing probes an idle channel, so one that was idle for longer is not reused.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(5);
/// A disk's queue counts as full for this long after a refusal. It exceeds the longest wait in that queue.
const BUSY_DISK_DURATION: Duration = Duration::from_millis(500);

pub(crate) struct Node {
    pub endpoint: Endpoint,
    /// Whether the configuration names the node, as opposed to only the topology.
    pub is_seed: bool,
    pub queue: RequestQueue,
    pub read_delay: ReadDelay,
    pub multiplexer: Mutex<Weak<Multiplexer>>,
    /// True until the node fails. Invariant: while it is false and the node is in use, the
    /// pipeline driver probes the node, and sets it at the first response.
    is_available: AtomicBool,
    /// As of the last response on a pipeline.
    has_sequencer: AtomicBool,
    /// Whether the node has had no sequencer while another had one. Invariant: while it is set and the
    /// node is in use, a task probes the node.
    is_isolated: AtomicBool,
    /// When a request first found the node unavailable, since it was last available.
    outage_instant: Mutex<Option<Instant>>,
    /// Set when the topology no longer lists the node.
    is_retired: AtomicBool,
    /// Whether the topology lists the node. A seed stays in the table without that.
    is_listed: AtomicBool,
    /// Set when the node leaves the topology, until its pending requests have moved.
    is_resend_due: AtomicBool,
    /// Whether the topology lists the node as a slow replica of some shard.
    is_slow: AtomicBool,
    /// When the node's disk last refused a read.
    disk_refusal_instant: Mutex<Option<Instant>>,
    /// For admin calls and replays, each with the time at which it became idle.
    idle_channels: Mutex<Vec<(Channel, Instant)>>,
}

impl Node {
    pub fn new(endpoint: Endpoint, is_seed: bool) -> Self {
        Self {
            endpoint,
            is_seed,
            queue: RequestQueue::default(),
            read_delay: ReadDelay::default(),
            multiplexer: Mutex::default(),
            is_available: AtomicBool::new(true),
            has_sequencer: AtomicBool::new(false),
            is_isolated: AtomicBool::new(false),
            outage_instant: Mutex::default(),
            is_retired: AtomicBool::new(false),
            is_listed: AtomicBool::new(false),
            is_resend_due: AtomicBool::new(false),
            is_slow: AtomicBool::new(false),
            disk_refusal_instant: Mutex::default(),
            idle_channels: Mutex::default(),
        }
    }

    pub fn is_available(&self) -> bool {
        self.is_available.load(Ordering::Relaxed)
    }

    pub fn set_available(&self, is_available: bool) {
        *self.outage_instant.lock() = None;
        self.is_available.store(is_available, Ordering::Relaxed);
    }

    pub fn has_sequencer(&self) -> bool {
        self.has_sequencer.load(Ordering::Relaxed)
    }

    pub fn set_has_sequencer(&self, has_sequencer: bool) {
        self.has_sequencer.store(has_sequencer, Ordering::Relaxed);
        if has_sequencer && self.is_isolated() {
            self.is_isolated.store(false, Ordering::Relaxed);
        }
    }

    pub fn is_isolated(&self) -> bool {
        self.is_isolated.load(Ordering::Relaxed)
    }

    /// Returns false if the node was isolated already.
    pub fn mark_isolated(&self) -> bool {
        !self.is_isolated.swap(true, Ordering::Relaxed)
    }

    /// Returns the time since the first call in the current outage.
    pub fn measure_outage(&self, now: Instant) -> Duration {
        now - *self.outage_instant.lock().get_or_insert(now)
    }

    pub fn is_retired(&self) -> bool {
        self.is_retired.load(Ordering::SeqCst)
    }

    pub fn mark_retired(&self) {
        self.is_retired.store(true, Ordering::SeqCst);
        self.queue.wake_driver();
    }

    pub fn is_listed(&self) -> bool {
        self.is_listed.load(Ordering::Relaxed)
    }

    /// Records whether the newest topology lists the node.
    pub fn set_listed(&self, is_listed: bool) {
        if self.is_listed.swap(is_listed, Ordering::Relaxed) != is_listed {
            self.is_resend_due.store(!is_listed, Ordering::Release);
        }
    }

    pub fn record_disk_refusal(&self, now: Instant) {
        *self.disk_refusal_instant.lock() = Some(now);
    }

    /// Returns whether a read that the node's disk admits would probably wait behind a full queue.
    pub fn is_disk_busy(&self, now: Instant) -> bool {
        self.disk_refusal_instant.lock().is_some_and(|instant| now - instant < BUSY_DISK_DURATION)
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow.load(Ordering::Acquire)
    }

    pub fn set_slow(&self, is_slow: bool) {
        self.is_slow.store(is_slow, Ordering::Release);
    }

    /// Returns true once after the node has left the topology. Such a node may answer probes
    /// although it cannot reach the sequencer, and so cannot answer its requests.
    pub fn take_resend_request(&self) -> bool {
        self.is_resend_due.swap(false, Ordering::Acquire)
    }

    /// Returns a channel for the caller's exclusive use, so that an unread stream blocks no other.
    pub async fn acquire_channel(&self, connector: &Arc<Connector>) -> Result<Channel> {
        let now = connector.environment.get_instant();
        let idle_channel = {
            let mut channels = self.idle_channels.lock();
            channels.retain(|(channel, since)| {
                !channel.is_closed() && now - *since < MAX_IDLE_DURATION
            });
            channels.pop()
        };
        match idle_channel {
            Some((channel, _)) => Ok(channel),
            None => connector.open_replay_channel(&self.endpoint).await,
        }
    }

    /// Keeps `channel` for reuse after a call that succeeded.
    pub fn release_channel(&self, channel: Channel, now: Instant) {
        let mut channels = self.idle_channels.lock();
        if channels.len() < MAX_IDLE_CHANNELS {
            channels.push((channel, now));
        }
    }

    /// Returns the node's error in `status`, or `unavailable` if the transport failed.
    pub fn convert_status(&self, status: &Status) -> Error {
        let error = Error::from_status(status).unwrap_or_else(|| {
            let code = match status.code() {
                Code::Unauthenticated => ErrorCode::Unauthenticated,
                Code::PermissionDenied => ErrorCode::PermissionDenied,
                _ => ErrorCode::Unavailable,
            };
            let message = status.message();
            Error::new(
                code,
                format!("{} failed with {:?}: {message}", self.endpoint, status.code()),
            )
        });
        // From the client's network, an advertised URL may lead to another server. A node of the
        // client's own cluster names its claim in its refusal.
        let is_own_store = self.is_seed || status.metadata().contains_key(POSITION_HEADER);
        if error.get_code() == ErrorCode::Unauthenticated && !is_own_store {
            return Error::unavailable(format!("{} answered {error}", self.endpoint));
        }
        error
    }

    /// Converts the result of reading a stream that must not end.
    pub fn require_message<T>(&self, result: Result<Option<T>, Status>) -> Result<T> {
        let convert_status = |status: Status| {
            let mut error = self.convert_status(&status);
            // A node ends a stream with an error of its own, so a reset comes from a proxy.
            if status.code() == Code::Internal {
                error.message +=
                    "; a proxy must not limit the size of a stream (nginx: client_max_body_size 0)";
            }
            error
        };
        result
            .map_err(convert_status)?
            .ok_or_else(|| Error::unavailable(format!("{} closed the stream", self.endpoint)))
    }

    pub fn create_silence_error(&self) -> Error {
        let is_isolated = self.is_isolated() && self.is_available();
        let cause = if is_isolated { "has no sequencer" } else { "does not respond" };
        Error::unavailable(format!("{} {cause}", self.endpoint))
    }
}
