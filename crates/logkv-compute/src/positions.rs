//! Whether this node continues what a client has seen (journal/txid-ranges.md).

use logkv_log::format::{ClaimReference, Epoch};
use logkv_protocol::{Continuity, Error, ErrorCode, Result, StorePosition, Txid};

use crate::Node;
use crate::node::NodeState;

impl NodeState {
    /// Returns the position of a client that has only seen this node's sequencer.
    pub fn get_position(&self) -> StorePosition {
        let claim = self.log.get_connected_claim().map_or(0, ClaimReference::to_integer);
        StorePosition { claim, txid: Txid::ZERO }
    }

    /// Returns whether `claim` is one of this store's.
    pub async fn has_claim(&self, claim: ClaimReference) -> Result<bool> {
        if let Some(is_own) = self.log.has_known_claim(claim) {
            return Ok(is_own);
        }
        Box::pin(self.limit_wait(self.log.has_claim(claim))).await
    }

    /// Returns why this node does not continue `position`, if it does not.
    async fn find_discontinuity(
        &self,
        position @ StorePosition { txid, .. }: StorePosition,
        continuity: Continuity,
    ) -> Result<Option<String>> {
        let claim = ClaimReference::from_integer(position.claim);
        let has_restarted = claim.is_some_and(|claim| !self.log.has_run_since(claim));
        if has_restarted && continuity == Continuity::Cluster {
            let cause = "this node is of a restarted cluster or of another store, which the \
                         client joins only through a configured endpoint";
            return Ok(Some(cause.into()));
        }
        if let Some(claim) = claim
            && !self.has_claim(claim).await?
        {
            let cause = "the client has used another store, or another copy of this one";
            return Ok(Some(format!("{cause}, or an epoch that a restore has lost")));
        }
        // In the cluster of the claim, only a later epoch can have lost `txid`.
        let has_later_epoch = self.log.is_connected() && self.get_position().claim > position.claim;
        if txid == Txid::ZERO || !(claim.is_none() || has_restarted || has_later_epoch) {
            return Ok(None);
        }
        let Err(error) = Box::pin(self.limit_wait(self.log.confirm_txid(txid))).await else {
            return Ok(None);
        };
        match error.get_code() {
            ErrorCode::HistoryExpired | ErrorCode::FutureTxid => Ok(Some(format!(
                "the client has seen txid {txid}, which was lost in a restore or is of another store"
            ))),
            _ => Err(error),
        }
    }
}

impl Node {
    /// Returns the [`StorePosition::claim`] for a response, which is 0 before the first sequencer.
    pub fn get_claim(&self) -> u128 {
        self.get_state().get_position().claim
    }

    /// Returns whether this node has met a sequencer, and its cluster has not been running since the store's
    /// creation. Only such a cluster can have started on a log that has lost what a client has seen.
    pub fn has_continued_log(&self) -> bool {
        let log = &self.get_state().log;
        log.get_connected_claim().is_some() && !log.has_run_since(ClaimReference::new(Epoch(1), 0))
    }

    /// Fails unless this node continues `position`. With [`Continuity::Cluster`], the client tries others.
    pub async fn check_position(
        &self,
        position: StorePosition,
        continuity: Continuity,
    ) -> Result<()> {
        let Some(cause) = self.get_state().find_discontinuity(position, continuity).await? else {
            return Ok(());
        };
        let remedy = "to use this store, create a new client and discard the saved txids";
        let mut error = match continuity {
            Continuity::Cluster => Error::unavailable(cause),
            Continuity::Log => Error::new(ErrorCode::Unauthenticated, format!("{cause}; {remedy}")),
        };
        error.is_position_refused = Some(true);
        Err(error)
    }

    /// Returns whether a sequencer of this node's cluster has held `claim`. It needs no token, so it
    /// reads only claims that exist, and each of those once.
    pub async fn is_claim_of_cluster(&self, claim: u128) -> bool {
        let state = self.get_state();
        let claim = ClaimReference::from_integer(claim).filter(|_| claim <= self.get_claim());
        match claim.filter(|claim| state.log.has_run_since(*claim)) {
            Some(claim) => state.has_claim(claim).await.unwrap_or(false),
            None => false,
        }
    }
}
