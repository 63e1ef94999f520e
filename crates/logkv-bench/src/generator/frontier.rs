//! The highest txid that clients had seen, now and in the past.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::clock::SECOND_US;

const RESOLUTION_US: u64 = 1000;
/// How long after its request an answer is still verified against the model.
const VERIFICATION_WINDOW_US: u64 = 20 * SECOND_US;

pub struct Frontier {
    /// No latest read that begins now may be older, and every new write must be newer.
    pub visible_txid: u64,
    /// The highest txid that any thread has seen acknowledged, read or delivered.
    shared_txid: Arc<AtomicU64>,
    /// A txid that was committed before the first request.
    pub initial_txid: u64,
    /// Times and the `visible_txid` then. Invariant: not empty; both increase.
    samples: VecDeque<(u64, u64)>,
    window_us: u64,
}

impl Frontier {
    pub fn new(initial_txid: u64, max_age_us: u64, shared_txid: Arc<AtomicU64>) -> Self {
        let window_us = max_age_us.saturating_add(VERIFICATION_WINDOW_US);
        Self {
            visible_txid: initial_txid,
            shared_txid,
            initial_txid,
            samples: [(0, initial_txid)].into(),
            window_us,
        }
    }

    /// Publishes `txid` at once, since another thread may send the next request of the same tenant.
    pub fn observe_txid(&mut self, txid: u64) {
        if txid > self.visible_txid {
            self.visible_txid = txid.max(self.shared_txid.fetch_max(txid, Ordering::AcqRel));
        }
    }

    /// Adds what the other threads have seen to `visible_txid`, and samples it.
    pub fn synchronize_txid(&mut self, now_us: u64) {
        self.visible_txid = self.visible_txid.max(self.shared_txid.load(Ordering::Acquire));
        let (last_us, last_txid) = self.samples[self.samples.len() - 1];
        if self.visible_txid > last_txid && now_us >= last_us + RESOLUTION_US {
            self.samples.push_back((now_us, self.visible_txid));
        }
        while self
            .samples
            .get(1)
            .is_some_and(|&(time_us, _)| now_us.saturating_sub(time_us) > self.window_us)
        {
            self.samples.pop_front();
        }
    }

    /// Returns the txid of `age_us` before `now_us`, or the oldest known one.
    pub fn find_txid(&self, now_us: u64, age_us: u64) -> u64 {
        let count =
            self.samples.partition_point(|sample| sample.0 <= now_us.saturating_sub(age_us));
        self.samples[count.saturating_sub(1)].1
    }

    /// Returns the lowest txid that the model must be able to verify.
    pub fn get_oldest_txid(&self) -> u64 {
        self.samples[0].1
    }
}
