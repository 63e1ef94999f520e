//! Which segments have a quorum. It does no I/O, so the model check drives it too.
//!
//! A successor ends an epoch at two seals. If one of those buckets is then emptied, a late PUT succeeds there, and gives
//! the holder a second vote. So two votes count only if each bucket has shown its identity after its PUT. Three votes
//! need no confirmation, since only one bucket may be emptied.

/// Slots of one bucket, which votes in slot order. The ends are exclusive.
#[derive(Clone, Copy, Debug, Default)]
struct BucketVotes {
    voted_end: u64,
    confirmed_end: u64,
}

#[derive(Debug, Default)]
pub struct VoteCount([BucketVotes; 3]);

impl VoteCount {
    /// Records the votes of the bucket at `bucket_index` for the uncommitted slots below `end`.
    pub fn record_votes(&mut self, bucket_index: usize, end: u64) {
        let votes = &mut self.0[bucket_index];
        votes.voted_end = votes.voted_end.max(end);
    }

    /// Records that the bucket has shown its identity after it had stored the uncommitted slots below `end`.
    pub fn record_confirmation(&mut self, bucket_index: usize, end: u64) {
        let votes = &mut self.0[bucket_index];
        votes.confirmed_end = votes.confirmed_end.max(end);
    }

    pub fn has_vote(&self, slot: u64) -> bool {
        self.0.iter().any(|votes| votes.voted_end > slot)
    }

    /// Returns the end of the slots with three votes.
    pub fn get_unanimous_end(&self) -> u64 {
        self.0.iter().map(|votes| votes.voted_end).min().unwrap_or_default()
    }

    /// Returns the end of the slots with three votes, or with two confirmed ones.
    pub fn get_durable_end(&self) -> u64 {
        let mut confirmed_ends = self.0.map(|votes| votes.voted_end.min(votes.confirmed_end));
        confirmed_ends.sort_unstable();
        self.get_unanimous_end().max(confirmed_ends[1])
    }
}
