//! The version of the protocol between roles. Only processes with the same version work together.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use logkv_runtime::{Environment, Instant, Problem, Task};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Several times the interval at which a refused process connects again.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);
/// After a peer of another version has proved that it has the store's secret, others count for this long.
const AUTHENTICATION_INTERVAL: Duration = Duration::from_secs(5);

/// A version of the sequencer's messages, and of the requests that nodes forward to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u32);

impl ProtocolVersion {
    /// The protocol of release 0.1, whose processes name no version.
    pub const UNNAMED: Self = Self(1);
    /// The protocol of this release.
    pub const CURRENT: Self = Self(3);

    /// Fails, with the upgrade order in its message, unless `self`, the version of `peer`, is current.
    pub fn require_current(self, peer: &str) -> Result<(), String> {
        if self == Self::CURRENT {
            return Ok(());
        }
        let (actual, expected) = (self.0, Self::CURRENT.0);
        let age = if actual < expected { "an older" } else { "a newer" };
        Err(format!(
            "{peer} runs {age} release of logkv: its protocol version is {actual}; expected \
             {expected}. Upgrade the standby sequencers, half of the compute nodes, the active \
             sequencer, and then the other nodes"
        ))
    }
}

/// Reports a problem for as long as this process keeps meeting peers of another version.
#[derive(Default)]
pub(super) struct VersionRefusals {
    /// The problem, and the task that holds it until [`REFUSAL_TIMEOUT`] after the last refusal.
    current: Mutex<(Weak<Problem>, Option<Task>)>,
    authentication_instant: Mutex<Option<Instant>>,
}

impl VersionRefusals {
    pub fn check_version(
        &self,
        environment: &Environment,
        peer: &str,
        version: ProtocolVersion,
    ) -> io::Result<()> {
        let Err(message) = version.require_current(peer) else { return Ok(()) };
        let mut current = self.current.lock();
        let create_problem = || Arc::new(environment.create_problem("protocol_version"));
        let problem = current.0.upgrade().unwrap_or_else(create_problem);
        problem.set_message(&message);
        let (handle, timeout) = (Arc::downgrade(&problem), environment.sleep(REFUSAL_TIMEOUT));
        let task = environment.spawn_task(async move {
            timeout.await;
            drop(problem);
        });
        *current = (handle, Some(task));
        Err(io::Error::new(io::ErrorKind::Unsupported, message))
    }

    /// Returns whether the next connection of another version counts only with a proof.
    pub fn needs_authentication(&self, now: Instant) -> bool {
        self.authentication_instant.lock().is_none_or(|last| now - last >= AUTHENTICATION_INTERVAL)
    }

    pub fn record_authentication(&self, now: Instant) {
        *self.authentication_instant.lock() = Some(now);
    }

    pub fn has_recent_refusal(&self) -> bool {
        self.current.lock().0.strong_count() > 0
    }
}
