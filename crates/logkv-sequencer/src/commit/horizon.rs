//! The sequencer's promise that nothing commits before a time. It does no I/O.
//!
//! Nodes renew the horizon while they serve latest reads. Once a segment is durable it is no longer
//! extended, and the commit waits for its end. Without readers, a commit does not wait at all.

use std::time::Duration;

use logkv_runtime::Instant;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Horizon {
    /// Invariant: never decreases, and no commit starts before it.
    end: Instant,
    /// Set from a commit's first attempt until it is published.
    is_commit_pending: bool,
    /// Set once the sequencer has given up its lease. It then answers no barrier.
    is_released: bool,
}

impl Horizon {
    pub fn get_end(&self) -> Instant {
        self.end
    }

    pub fn is_released(&self) -> bool {
        self.is_released
    }

    /// Gives up the lease. Returns the time from which a successor may commit.
    pub fn release_lease(&mut self) -> Instant {
        self.is_released = true;
        self.end
    }

    /// Returns whether a pending commit may start at `now`.
    pub fn is_commit_due(&self, now: Instant) -> bool {
        self.is_commit_pending && now >= self.end
    }

    /// Handles the renewal of a node that knows the horizon `known_end`. Returns false if it must be
    /// repeated after the pending commit.
    pub fn try_renew(&mut self, known_end: Instant, now: Instant, length: Duration) -> bool {
        if self.is_commit_pending {
            return known_end.max(now) < self.end;
        }
        // The nodes that renew after the first share its extension, which shortens a commit's wait.
        if known_end >= self.end || self.end - now < length / 2 {
            self.end = self.end.max(now + length);
        }
        true
    }

    /// Stops extensions. Fails with the time at which to try again.
    pub fn try_start_commit(&mut self, now: Instant) -> Result<(), Instant> {
        self.is_commit_pending = true;
        if now >= self.end { Ok(()) } else { Err(self.end) }
    }

    /// Records that the commit is published.
    pub fn finish_commit(&mut self) {
        assert!(self.is_commit_pending, "try_start_commit must precede finish_commit");
        self.is_commit_pending = false;
    }
}
