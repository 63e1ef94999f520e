//! The version of the protocol between roles. Only processes that share a version work together.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use logkv_runtime::{Environment, Problem, Task};
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize};

/// Several times the interval at which a refused process connects again.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);

/// A version of the sequencer's messages, and of the requests that nodes forward to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u32);

impl ProtocolVersion {
    /// The protocol of this release.
    pub const CURRENT: Self = Self(4);

    /// Fails, with the upgrade order in its message, unless `self`, the version of `peer`, is current.
    pub fn require_current(self, peer: &str) -> Result<(), String> {
        SupportedVersions { newest: self, oldest: self }.require_current(peer)
    }
}

/// The end of each side's first message in a handshake.
#[derive(Clone, Copy, Serialize)]
pub(super) struct SupportedVersions {
    newest: ProtocolVersion,
    oldest: ProtocolVersion,
}

impl SupportedVersions {
    pub const CURRENT: Self =
        Self { newest: ProtocolVersion::CURRENT, oldest: ProtocolVersion::CURRENT };
    /// Releases 0.1 to 0.3 send no range, and the one version in a reply of 0.3 may be the caller's.
    const UNNAMED: Self = Self { newest: ProtocolVersion(3), oldest: ProtocolVersion(1) };

    fn require_current(self, peer: &str) -> Result<(), String> {
        let current = ProtocolVersion::CURRENT;
        let (age, actual) = if self.newest < current {
            ("an older", format!("at most {}", self.newest.0))
        } else if self.oldest > current {
            ("a newer", format!("at least {}", self.oldest.0))
        } else {
            return Ok(());
        };
        Err(format!(
            "{peer} runs {age} release of logkv: its protocol version is {actual}; expected {}. \
             This process waits until that one has stopped. Upgrade half of the compute nodes, the \
             standby sequencers, the active sequencer, and then the other nodes",
            current.0
        ))
    }
}

impl<'de> Deserialize<'de> for SupportedVersions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let range = Deserialize::deserialize(deserializer);
        Ok(range.map_or(Self::UNNAMED, |(newest, oldest)| Self { newest, oldest }))
    }
}

/// Reports a problem for as long as this process keeps connecting to peers of another version.
#[derive(Default)]
pub(super) struct VersionRefusals {
    /// The problem, and the task that holds it until [`REFUSAL_TIMEOUT`] after the last refusal.
    current: Mutex<(Weak<Problem>, Option<Task>)>,
}

impl VersionRefusals {
    pub fn check_versions(
        &self,
        environment: &Environment,
        peer: &str,
        versions: SupportedVersions,
    ) -> io::Result<()> {
        let Err(message) = versions.require_current(peer) else { return Ok(()) };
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

    pub fn has_recent_refusal(&self) -> bool {
        self.current.lock().0.strong_count() > 0
    }
}
