//! Keeps a client on one history: each call names what the client has seen (journal/txid-ranges.md).

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use http::HeaderMap;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{Continuity, POSITION_HEADER, StorePosition, Txid};
use parking_lot::Mutex;

use super::Endpoint;

/// Returns `None` unless the endpoint is a configured one, and else whether any other node is available.
pub(crate) type FindAlternative = Box<dyn Fn(&Endpoint) -> Option<bool> + Send + Sync>;

pub(crate) struct PositionTracker {
    claim: Mutex<u128>,
    txid: AtomicU64,
    /// Whether the last response was from a node that had not met a sequencer, and so named no cluster.
    is_cluster_unknown: AtomicBool,
    find_alternative: FindAlternative,
}

impl PositionTracker {
    pub fn new(find_alternative: FindAlternative) -> Self {
        let (claim, txid, is_cluster_unknown) = Default::default();
        Self { claim, txid, is_cluster_unknown, find_alternative }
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
            Outcome::Write(response) => response.txid,
            Outcome::Error(error) => error.txid(),
        });
    }

    /// Adds the position to the `headers` of a call to `endpoint`, and returns its claim.
    ///
    /// A restarted cluster cannot be told from one on a copy of the bucket. So the client moves to a new
    /// cluster only through a configured endpoint, once every other node has failed.
    pub(super) fn add_header(&self, endpoint: &Endpoint, headers: &mut HeaderMap) -> u128 {
        let is_cluster_unknown = self.is_cluster_unknown.load(Ordering::Relaxed);
        let continuity = match (self.find_alternative)(endpoint) {
            Some(has_alternative) if is_cluster_unknown || !has_alternative => Continuity::Log,
            _ => Continuity::Cluster,
        };
        let position = self.get_position();
        let value = position.format_header(continuity).try_into().expect("it is ASCII");
        headers.insert(POSITION_HEADER, value);
        position.claim
    }

    /// Records the response to a call that named `sent_claim`. Fails if a concurrent call has
    /// returned another new claim, since the two may be of different stores.
    pub(super) fn record_response(
        &self,
        sent_claim: u128,
        headers: &HeaderMap,
    ) -> Result<(), &'static str> {
        let parse_claim = || headers.get(POSITION_HEADER)?.to_str().ok()?.parse::<u128>().ok();
        let Some(node_claim) = parse_claim() else { return Ok(()) };
        let mut claim = self.claim.lock();
        if node_claim > sent_claim && ![sent_claim, node_claim].contains(&claim) {
            return Err("the node may belong to another store than a concurrent response");
        }
        *claim = node_claim.max(*claim);
        self.is_cluster_unknown.store(node_claim == 0, Ordering::Relaxed);
        Ok(())
    }
}
