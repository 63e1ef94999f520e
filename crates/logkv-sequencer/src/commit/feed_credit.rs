//! Keeps the uploads from starving the feeds. It does no I/O.
//!
//! A backlog of uploads takes all of the link that it can get. The commit marks and the views then queue, so the
//! replicas fall behind commits that every latest read waits for, and nodes time out (journal/write-rates.md).
//!
//! So the feeds send a *check* after some bytes of uploads have started, and its answer confirms those. The bytes that
//! are not confirmed have a limit. At that limit the feeds get the link, which therefore stays busy. The first answer
//! counts, since a full link of the sequencer delays all of them, and a slow node only its own.

use std::time::Duration;

use logkv_runtime::Instant;

/// A link of 200 Mbit/s sends this within an upload's latency. Uploads that queue for longer get hedges.
const MIN_LIMIT_BYTES: u64 = 4 << 20;
/// Bounds the cost of feeds that have closed or never answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Its counts are of the bytes whose uploads have started in this epoch. Invariant: they are in ascending order.
#[derive(Default)]
pub struct FeedCredit {
    confirmed_bytes: u64,
    /// As of the last check.
    checked_bytes: u64,
    started_bytes: u64,
    /// What the link has recently carried in about an upload's latency.
    recent_bytes: u64,
    /// Since when the limit is reached.
    wait_start: Option<Instant>,
}

impl FeedCredit {
    fn get_limit(&self) -> u64 {
        MIN_LIMIT_BYTES.max(self.recent_bytes)
    }

    /// Returns whether further writes must wait.
    pub fn is_exhausted(&self) -> bool {
        self.started_bytes - self.confirmed_bytes >= self.get_limit()
    }

    /// Counts an upload that starts. Returns the count of a check, if one is due.
    pub fn record_upload(&mut self, size_bytes: usize) -> Option<u64> {
        self.started_bytes += size_bytes as u64;
        self.take_check()
    }

    fn take_check(&mut self) -> Option<u64> {
        let unchecked_bytes = self.started_bytes - self.checked_bytes;
        (unchecked_bytes >= self.get_limit() / 2).then(|| {
            self.checked_bytes = self.started_bytes;
            self.checked_bytes
        })
    }

    /// `answered_bytes` is the highest count that a feed has answered, or `None` if the epoch has had no feed.
    /// Returns the count of a check, if one is due.
    pub fn update_credit(
        &mut self,
        answered_bytes: Option<u64>,
        recent_bytes: usize,
        now: Instant,
    ) -> Option<u64> {
        self.recent_bytes = recent_bytes as u64;
        let check = self.take_check();
        let has_timed_out = self.get_deadline().is_some_and(|deadline| deadline <= now);
        let answered_bytes =
            answered_bytes.filter(|_| !has_timed_out).unwrap_or(self.checked_bytes);
        assert!(
            answered_bytes <= self.checked_bytes,
            "answered_bytes is {answered_bytes}; expected at most {}",
            self.checked_bytes
        );
        self.confirmed_bytes = self.confirmed_bytes.max(answered_bytes);
        self.wait_start = self.is_exhausted().then(|| self.wait_start.unwrap_or(now));
        check
    }

    /// Returns when [`Self::update_credit`] must be called, unless an answer arrives before.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.wait_start.map(|start| start + ANSWER_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// Starts uploads of 1 MiB until the credit ends. Returns their number, and the checks in MiB.
    fn use_credit(
        credit: &mut FeedCredit,
        (answered_mib, recent_mib): (u64, usize),
        time_ms: u64,
    ) -> (usize, Vec<u64>) {
        let now = Instant::from_origin(Duration::from_millis(time_ms));
        let update = |credit: &mut FeedCredit| {
            credit.update_credit(Some(answered_mib << 20), recent_mib * MIB, now)
        };
        let (mut count, mut checks) = (0, Vec::from_iter(update(credit)));
        while !credit.is_exhausted() {
            checks.extend(credit.record_upload(MIB));
            count += 1;
        }
        checks.extend(update(credit));
        (count, checks.into_iter().map(|bytes| bytes >> 20).collect())
    }

    #[test]
    fn uploads_follow_the_answers_by_a_limit_that_grows_with_the_rate() {
        let mut credit = FeedCredit::default();
        assert_eq!(use_credit(&mut credit, (0, 0), 0), (4, vec![2, 4]));
        assert_eq!(use_credit(&mut credit, (0, 0), 100), (0, vec![]));
        assert_eq!(use_credit(&mut credit, (2, 0), 200), (2, vec![6]));
        assert_eq!(use_credit(&mut credit, (6, 50), 300), (50, vec![31, 56]));
    }

    #[test]
    fn uploads_wait_for_silent_feeds_only_until_the_timeout() {
        let mut credit = FeedCredit::default();
        let counts =
            [0, 1900, 2000, 3900].map(|time_ms| use_credit(&mut credit, (0, 0), time_ms).0);
        assert_eq!(counts, [4, 0, 4, 0]);
    }

    #[test]
    fn epoch_without_a_feed_has_no_limit() {
        let mut credit = FeedCredit::default();
        for _ in 0..100 {
            credit.record_upload(MIB);
            credit.update_credit(None, 0, Instant::default());
            assert!(!credit.is_exhausted());
        }
    }
}
