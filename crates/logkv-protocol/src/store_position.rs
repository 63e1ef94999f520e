//! What a client has seen of a store, which keeps it from any other history (journal/txid-ranges.md).

use serde::{Deserialize, Serialize};

use crate::Txid;

/// The gRPC metadata key with a call's [`StorePosition`], and with the claim of the node that accepts it.
pub const POSITION_HEADER: &str = "logkv-position";

/// The response metadata key with which a node says that its cluster has not been running since the call's claim.
/// The client's other open calls are then of another cluster, and may be of another history.
pub const CLUSTER_HEADER: &str = "logkv-cluster";

/// Ends the header of a call that [`Continuity::Cluster`] restricts.
const CLUSTER_SUFFIX: &str = "/cluster";

/// The default is that of a client without a response, which every store accepts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorePosition {
    /// The newest epoch claim that a node has named, or 0. The claims of one store increase.
    pub claim: u128,
    /// The highest txid in any response.
    pub txid: Txid,
}

/// Which nodes may accept a [`StorePosition`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// Those whose log holds the position. After a restart of every node, only this can hold.
    Log,
    /// Of those, the ones whose cluster has been running since the claim. A copy's cluster has not.
    Cluster,
}

impl StorePosition {
    /// Returns the [`POSITION_HEADER`] of a call.
    pub fn format_header(self, continuity: Continuity) -> String {
        let suffix = if continuity == Continuity::Cluster { CLUSTER_SUFFIX } else { "" };
        format!("{}/{}{suffix}", self.claim, self.txid)
    }

    /// Reverts [`Self::format_header`].
    pub fn parse_header(text: &str) -> Option<(Self, Continuity)> {
        let (text, continuity) = match text.strip_suffix(CLUSTER_SUFFIX) {
            Some(text) => (text, Continuity::Cluster),
            None => (text, Continuity::Log),
        };
        let (claim, txid) = text.split_once('/')?;
        Some((Self { claim: claim.parse().ok()?, txid: Txid(txid.parse().ok()?) }, continuity))
    }
}
