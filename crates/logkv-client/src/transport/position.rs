//! Keeps a client on one history: each call names what the client has seen (journal/txid-ranges.md).

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use http::HeaderMap;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{CLUSTER_HEADER, Continuity, POSITION_HEADER, StorePosition, Txid};
use parking_lot::Mutex;

use super::Endpoint;

/// Returns `None` unless the endpoint is a configured one, and else whether any other node is available,
/// apart from those at the given addresses.
pub(crate) type FindAlternative =
    Box<dyn Fn(&Endpoint, &BTreeSet<String>) -> Option<bool> + Send + Sync>;

pub(crate) struct PositionTracker {
    claim: Mutex<u128>,
    txid: AtomicU64,
    /// The claim with which the client has joined its cluster. A call with a lower one is of an earlier cluster.
    joining_claim: Mutex<u128>,
    /// Of the nodes that had met no sequencer at their last response. They may not be of the claim's cluster.
    claimless_addresses: Mutex<BTreeSet<String>>,
    /// The last advertised node that has refused the position, until one accepts it.
    pub refusing_endpoint: Mutex<Option<Endpoint>>,
    find_alternative: FindAlternative,
}

fn parse_claim(headers: &HeaderMap) -> Option<u128> {
    headers.get(POSITION_HEADER)?.to_str().ok()?.parse().ok()
}

impl PositionTracker {
    pub fn new(find_alternative: FindAlternative) -> Self {
        let (claim, txid, claimless_addresses, refusing_endpoint) = Default::default();
        let joining_claim = Mutex::default();
        Self {
            claim,
            txid,
            joining_claim,
            claimless_addresses,
            refusing_endpoint,
            find_alternative,
        }
    }

    pub fn get_position(&self) -> StorePosition {
        StorePosition { claim: *self.claim.lock(), txid: Txid(self.txid.load(Ordering::Relaxed)) }
    }

    pub fn advance_position(&self, position: StorePosition) {
        let mut claim = self.claim.lock();
        *claim = position.claim.max(*claim);
        self.record_txid(position.txid.0);
    }

    #[inline]
    pub fn record_txid(&self, txid: u64) {
        // Every response loads this, so it is written only when it changes.
        if self.txid.load(Ordering::Relaxed) < txid {
            self.txid.fetch_max(txid, Ordering::Relaxed);
        }
    }

    #[inline]
    pub fn record_outcome(&self, outcome: &Outcome) {
        self.record_txid(match outcome {
            Outcome::Get(response) => response.read_txid,
            Outcome::BatchGet(response) => response.read_txid,
            Outcome::Scan(response) => response.read_txid,
            Outcome::Diff(response) => response.from_txid.max(response.to_txid),
            Outcome::Aggregate(response) => response.read_txid,
            Outcome::ReverseHistory(response) => response.through_txid,
            Outcome::Write(response) => response.txid,
            Outcome::Error(error) => error.txid(),
        });
    }

    /// Returns what follows the error of a connection, if the client avoids nodes that do answer.
    pub(super) fn describe_refusal(&self) -> String {
        self.refusing_endpoint.lock().as_ref().map_or_else(String::new, |endpoint| {
            format!(
                "; {endpoint} is of a restarted cluster or of another store, which the client \
                 joins only through a configured endpoint"
            )
        })
    }

    /// Adds the position to the `headers` of a call to `endpoint`, and returns it.
    ///
    /// A restarted cluster cannot be told from one on a copy of the bucket. So the client moves to a new
    /// cluster only through a configured endpoint, once every other node has failed.
    pub(super) fn add_header(&self, endpoint: &Endpoint, headers: &mut HeaderMap) -> StorePosition {
        let continuity = match (self.find_alternative)(endpoint, &self.claimless_addresses.lock()) {
            Some(false) => Continuity::Log,
            _ => Continuity::Cluster,
        };
        let position = self.get_position();
        let value = position.format_header(continuity).try_into().expect("it is ASCII");
        headers.insert(POSITION_HEADER, value);
        position
    }

    /// Records the response to a call that named `sent`, and returns the call's claim for
    /// [`Self::require_current_cluster`]. Fails if a concurrent call has returned another new claim, or a txid that
    /// a new cluster has not checked, since the two may be of different stores.
    pub(super) fn record_response(
        &self,
        endpoint: &Endpoint,
        sent: StorePosition,
        headers: &HeaderMap,
    ) -> Result<u128, &'static str> {
        let Some(node_claim) = parse_claim(headers) else { return Ok(sent.claim) };
        let mut claim = self.claim.lock();
        let is_joining = node_claim > *claim && headers.contains_key(CLUSTER_HEADER);
        let has_new_txid = sent.claim > 0 && self.txid.load(Ordering::Relaxed) > sent.txid.0;
        if (node_claim > sent.claim && ![sent.claim, node_claim].contains(&claim))
            || (is_joining && has_new_txid)
        {
            return Err("the node may belong to another store than a concurrent response");
        }
        if is_joining {
            *self.joining_claim.lock() = node_claim;
        }
        *claim = node_claim.max(*claim);
        *self.refusing_endpoint.lock() = None;
        let mut addresses = self.claimless_addresses.lock();
        addresses.remove(&endpoint.address);
        addresses.extend((node_claim == 0).then(|| endpoint.address.clone()));
        Ok(node_claim.max(sent.claim))
    }

    /// Records the end of a call that has passed [`Self::require_current_cluster`].
    pub(super) fn record_trailers(&self, trailers: &HeaderMap) {
        let claim = parse_claim(trailers).unwrap_or(0);
        self.advance_position(StorePosition { claim, txid: Txid::ZERO });
    }

    /// Fails if the client has joined another cluster since the call with `call_claim` started. Every answer must pass
    /// this, since a cluster that was cut off may still serve another history.
    pub(super) fn require_current_cluster(&self, call_claim: u128) -> Result<(), &'static str> {
        if call_claim < *self.joining_claim.lock() {
            return Err("the client has joined another cluster since this call started");
        }
        Ok(())
    }
}
