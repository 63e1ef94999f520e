//! The unit in which a client measures a node's silence.

use std::time::Duration;

/// The period of timeout checks and liveness probes. Silence is counted in ticks, not in elapsed
/// time, so that a client that was itself paused does not fail every node.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The silence after which a connection is replaced, because a partition may have stalled it.
pub(crate) const RECONNECT_TICK_COUNT: u32 = 100;

/// The silence after which a watch or a replay leaves a load balancer's node. That is three heartbeats.
pub(crate) const MISSED_HEARTBEAT_TICK_COUNT: u32 = 30;
