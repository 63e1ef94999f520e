//! Revokes the tokens whose creation `logkv promote --through` has discarded.
//!
//! Their IDs may be only in the source's log. So the promotion revokes one ID that stands for all, which is
//! `discarded/EPOCH/TXID`. No token has it, so release 0.4 ignores it.

use std::ops::Bound;

use logkv_protocol::{Timestamp, Txid};

use super::{SettingsChange, StoreSettings};
use crate::format::Epoch;

const ID_PREFIX: &str = "discarded/";

impl SettingsChange {
    /// Revokes the tokens that were created after `txid`, in an epoch below `epoch`.
    pub fn revoke_discarded_tokens(epoch: Epoch, txid: Txid) -> Self {
        let token_id = format!("{ID_PREFIX}{}/{txid}", epoch.0);
        Self::RevokeToken { token_id, expiry_time: Timestamp(u64::MAX) }
    }
}

impl StoreSettings {
    /// Returns whether a promotion has discarded the token that was created with `txid` in `epoch`.
    pub fn is_token_discarded(&self, epoch: Epoch, txid: Txid) -> bool {
        let is_discarded = |suffix: &str| {
            let (promotion_epoch, last_txid) = suffix.split_once('/')?;
            Some(epoch < Epoch(promotion_epoch.parse().ok()?) && txid.0 > last_txid.parse().ok()?)
        };
        (self.revoked_tokens.range::<_, str>((Bound::Included(ID_PREFIX), Bound::Unbounded)))
            .map_while(|(id, _)| id.strip_prefix(ID_PREFIX))
            .any(|suffix| is_discarded(suffix) == Some(true))
    }
}
