//! How far the feed has advanced a shard, and the assertions of [`logkv_log::shard::ShardSink`]'s contract.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use logkv_protocol::Txid;

pub(super) struct FeedProgress {
    /// The highest txid that reads may name. Invariant: at least `committed_txid`.
    applied_txid: AtomicU64,
    /// The last commit mark. Like `appended_txid`, it is used only by calls that the feed serializes.
    committed_txid: AtomicU64,
    /// No transaction in the tail is above this txid.
    appended_txid: AtomicU64,
}

impl FeedProgress {
    pub fn new(Txid(watermark): Txid) -> Self {
        let [applied_txid, committed_txid, appended_txid] = [watermark; 3].map(AtomicU64::new);
        Self { applied_txid, committed_txid, appended_txid }
    }

    pub fn get_applied_txid(&self) -> Txid {
        Txid(self.applied_txid.load(Acquire))
    }

    /// Returns the txid that every transaction of the next slice must be above.
    pub fn get_end_txid(&self) -> Txid {
        Txid(self.appended_txid.load(Relaxed)).max(self.get_applied_txid())
    }

    pub fn record_slice(&self, last_txid: Txid) {
        self.appended_txid.fetch_max(last_txid.0, Relaxed);
    }

    pub fn commit_through(&self, txid: Txid) {
        let previous = Txid(self.committed_txid.swap(txid.0, Relaxed));
        assert!(txid >= previous, "the commit mark is {txid}; expected at least {previous}");
        self.mark_durable(txid);
    }

    pub fn mark_durable(&self, txid: Txid) {
        self.applied_txid.fetch_max(txid.0, AcqRel);
    }

    pub fn discard_uncommitted(&self) {
        self.appended_txid.store(self.get_applied_txid().0, Relaxed);
    }
}
