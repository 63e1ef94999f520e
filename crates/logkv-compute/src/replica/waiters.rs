//! The reads that wait for a replica, by the txid that each needs.
//!
//! A commit wakes only those that it satisfies. Waking all would cost the feed time in proportion to its
//! lag, so a replica that fell a second behind at the peak load would not catch up (journal/backlog.md).

use std::collections::BTreeMap;
use std::sync::Arc;

use logkv_protocol::Txid;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct TxidWaiters(Mutex<BTreeMap<Txid, Arc<Notify>>>);

impl TxidWaiters {
    /// Completes at the first call of [`Self::wake_through`] after this one that covers `txid`.
    pub fn register_waiter(&self, txid: Txid) -> impl Future<Output = ()> + use<> {
        let mut signals = self.0.lock();
        // The oldest reads time out first.
        while let Some(entry) = signals.first_entry()
            && Arc::strong_count(entry.get()) == 1
        {
            entry.remove();
        }
        signals.entry(txid).or_default().clone().notified_owned()
    }

    pub fn wake_through(&self, txid: Txid) {
        let signals: Vec<_> = self.0.lock().extract_if(..=txid, |_, _| true).collect();
        signals.into_iter().for_each(|(_, signal)| signal.notify_waiters());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn commit_wakes_only_the_reads_up_to_its_txid_and_cancelled_reads_leave_nothing() {
        let waiters = TxidWaiters::default();
        let reads = [3, 1, 2, 2].map(|txid| waiters.register_waiter(Txid(txid)));
        waiters.wake_through(Txid(2));
        assert_eq!(reads.map(|read| read.now_or_never().is_some()), [false, true, true, true]);
        let _read = waiters.register_waiter(Txid(4));
        assert_eq!(waiters.0.lock().len(), 1);
    }
}
