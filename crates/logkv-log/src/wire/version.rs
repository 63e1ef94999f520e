//! The version of the protocol between roles. Only processes that share a version work together.

use serde::{Deserialize, Deserializer, Serialize};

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

    pub(super) fn require_current(self, peer: &str) -> Result<(), String> {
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
