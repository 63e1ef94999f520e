//! How far the feed has advanced a shard, and the assertions of [`logkv_log::shard::ShardSink`]'s contract.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use logkv_protocol::Txid;
use parking_lot::Mutex;

pub(super) struct FeedProgress {
    /// The highest txid that reads may name. Invariant: at least `committed_txid`.
    applied_txid: AtomicU64,
    /// The last commit mark. Like `appended_txid`, it is used only by calls that the feed serializes.
    committed_txid: AtomicU64,
    /// No transaction in the tail is above this txid.
    appended_txid: AtomicU64,
    /// The watermark above which the slices started.
    pub start_txid: Txid,
    /// The marks above the watermark that follow a slice, in order. Slices do not show where their segments end.
    segment_ends: Mutex<VecDeque<Txid>>,
    /// The last txid that was added to those.
    last_segment_end: AtomicU64,
}

impl FeedProgress {
    pub fn new(start_txid: Txid) -> Self {
        let [applied_txid, committed_txid, appended_txid, last_segment_end] =
            [start_txid.0; 4].map(AtomicU64::new);
        let segment_ends = Mutex::default();
        Self {
            applied_txid,
            committed_txid,
            appended_txid,
            start_txid,
            segment_ends,
            last_segment_end,
        }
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
        if self.last_segment_end.load(Relaxed) < txid.0.min(self.appended_txid.load(Relaxed)) {
            let mut segment_ends = self.segment_ends.lock();
            if self.last_segment_end.fetch_max(txid.0, Relaxed) < txid.0 {
                segment_ends.push_back(txid);
            }
        }
    }

    /// Returns the first known end of a segment at or above `txid`, which is that of a transaction in the tail.
    pub fn find_segment_end(&self, txid: Txid) -> Option<Txid> {
        let segment_ends = self.segment_ends.lock();
        segment_ends.get(segment_ends.partition_point(|end| *end < txid)).copied()
    }

    pub fn trim_segment_ends(&self, watermark: Txid) {
        let mut segment_ends = self.segment_ends.lock();
        while segment_ends.pop_front_if(|end| *end <= watermark).is_some() {}
    }

    pub fn discard_uncommitted(&self) {
        self.appended_txid.store(self.get_applied_txid().0, Relaxed);
    }
}
