//! The segments of a fast epoch, from their uploads to the epoch's end record.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared, join_all};
use logkv_log::fast_log::recovery::record_end;
use logkv_log::fast_log::{EndRecord, FastEpoch};
use logkv_log::format::{EpochClaim, Position, Segment};
use logkv_runtime::Instant;
use logkv_storage::BucketError;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::votes::VoteCount;
use super::zone::Zone;
use crate::leadership::term::Term;
use crate::process::Process;

/// At this size of the segments without a quorum, new writes wait. It bounds the end record of a fallback.
pub const MAX_UNCOMMITTED_BYTES: u64 = 8 << 20;
/// No write is acknowledged while a segment that has committed this long ago is not packed.
const MAX_UNPACKED_AGE: Duration = Duration::from_secs(2);
/// A segment with a vote and no quorum for this long causes the fallback to the standard log.
pub(super) const QUORUM_TIMEOUT: Duration = Duration::from_millis(250);
/// That time is counted in these steps, so that a pause of the process does not count.
const QUORUM_CHECK_COUNT: u32 = 5;
/// The steps for a segment without any vote. The holder's own threads are then the likelier cause.
const SILENCE_CHECK_COUNT: u32 = 14;

/// The first task to need the bytes assembles them.
pub(super) type SharedSegment = Shared<BoxFuture<'static, Segment>>;

pub(super) struct SentSegment {
    pub segment: SharedSegment,
    pub size_bytes: usize,
    commit_instant: Option<Instant>,
}

/// The segments that were sent and are not released.
pub(super) struct SentSegments {
    /// The position of the first, which is at least slot 1.
    pub released_end: Position,
    segments: VecDeque<SentSegment>,
    /// Set before the end record is created. No segment is sent afterwards, since a reader may accept any that was.
    is_closed: bool,
}

impl SentSegments {
    fn get_end(&self) -> Position {
        self.released_end.epoch.get_position(self.released_end.slot + self.segments.len() as u64)
    }

    /// `start` is at least `released_end`.
    pub fn iterate_from(&self, start: Position) -> impl Iterator<Item = &SentSegment> {
        self.segments.range((start.slot - self.released_end.slot) as usize..)
    }

    pub fn release_below(&mut self, slot: u64) {
        self.segments.drain(..(slot - self.released_end.slot) as usize);
        self.released_end.slot = slot;
    }
}

/// Exclusive ends in the epoch's slots. None decreases.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    /// The slots from 1 up to it have a quorum.
    durable_end: u64,
    /// The slots from 1 up to it have three votes, or are released. Invariant: at most `durable_end`.
    pub unanimous_end: u64,
    /// Invariant: at most the maximum of `durable_end` and `recorded_end`.
    pub committed_end: u64,
    /// The slots from 1 up to it are in contiguous packs. Invariant: it is 1, or at most `committed_end`.
    pub packed_end: u64,
    /// That of the epoch's end record, once its segments may commit, and 0 before.
    recorded_end: u64,
}

pub struct FastLog {
    pub(super) process: Arc<Process>,
    pub(super) term: Arc<Term>,
    pub(super) fast_epoch: FastEpoch,
    /// Lock order: `segments`, `votes`, `progress`.
    pub(super) segments: watch::Sender<SentSegments>,
    votes: Mutex<VoteCount>,
    pub(super) progress: watch::Sender<Progress>,
}

impl FastLog {
    /// Starts the tasks of `term`, whose slot 0 has `fast_epoch`.
    pub fn start(process: &Arc<Process>, term: &Arc<Term>, fast_epoch: FastEpoch) -> Arc<Self> {
        let released_end = term.epoch.get_position(1);
        let log = Arc::new(Self {
            process: process.clone(),
            term: term.clone(),
            fast_epoch,
            segments: watch::Sender::new(SentSegments {
                released_end,
                segments: VecDeque::new(),
                is_closed: false,
            }),
            votes: Mutex::default(),
            progress: watch::Sender::new(Progress {
                durable_end: 1,
                unanimous_end: 1,
                committed_end: 0,
                packed_end: 1,
                recorded_end: 0,
            }),
        });
        for (index, bucket) in log.fast_epoch.buckets.iter().enumerate() {
            // A bucket that cannot be opened never votes, and the probes of the mode report it.
            let Ok(client) = bucket.open(&process.bucket) else { continue };
            let zone = Zone { log: log.clone(), index, client };
            term.spawn(async move { futures::join!(zone.run_uploads(), zone.run_deletions()).0 });
        }
        term.spawn(log.clone().run_packs());
        term.spawn(log.clone().run_releases());
        log
    }

    /// Sends the next segment, which is at `position`, to the zonal buckets.
    pub fn send_segment(&self, position: Position, size_bytes: usize, segment: SharedSegment) {
        self.segments.send_if_modified(|sent| {
            if !sent.is_closed {
                assert_eq!(position, sent.get_end(), "segments must be sent in slot order");
                sent.segments.push_back(SentSegment { segment, size_bytes, commit_instant: None });
            }
            !sent.is_closed
        });
    }

    pub(super) fn update_votes(&self, update: impl FnOnce(&mut VoteCount)) {
        let mut votes = self.votes.lock();
        update(&mut votes);
        self.progress.send_if_modified(|progress| {
            let previous = (progress.durable_end, progress.unanimous_end);
            progress.durable_end = previous.0.max(votes.get_durable_end());
            progress.unanimous_end = previous.1.max(votes.get_unanimous_end());
            (progress.durable_end, progress.unanimous_end) != previous
        });
    }

    pub(super) fn get_durable_end(&self) -> u64 {
        self.progress.borrow().durable_end
    }

    async fn wait_for_progress(&self, condition: impl FnMut(&Progress) -> bool) {
        let outcome = self.progress.subscribe().wait_for(condition).await.map(drop);
        outcome.expect("self holds the sender")
    }

    /// Waits until the segment at `slot` may commit: with a quorum, or in the epoch's end record.
    pub async fn wait_until_durable(&self, slot: u64) {
        let (mut progress, mut leases) =
            (self.progress.subscribe(), self.term.subscribe_to_lease());
        loop {
            let Progress { durable_end, packed_end, recorded_end, .. } =
                *progress.borrow_and_update();
            let (lease, now) =
                (*leases.borrow_and_update(), self.process.environment.get_instant());
            // If a bucket has lost its fence together with its seals, only the lease stops a deposed holder.
            let has_lease = lease.is_valid(now, self.process.config.lease);
            if slot < recorded_end
                || slot < durable_end && has_lease && !self.is_pack_overdue(packed_end, now)
            {
                return;
            }
            tokio::select! {
                biased;
                _ = progress.changed() => {}
                _ = leases.changed(), if !has_lease => {}
            }
        }
    }

    fn is_pack_overdue(&self, packed_end: u64, now: Instant) -> bool {
        let segments = self.segments.borrow();
        let start = segments.released_end.max(self.term.epoch.get_position(packed_end));
        let commit_instant =
            segments.iterate_from(start).next().and_then(|sent| sent.commit_instant);
        commit_instant.is_some_and(|instant| now - instant >= MAX_UNPACKED_AGE)
    }

    /// Records that the slots below `end` are committed.
    pub fn record_commit(&self, end: u64, now: Instant) {
        let Progress { durable_end, committed_end, recorded_end, .. } = *self.progress.borrow();
        assert!(
            end <= durable_end.max(recorded_end),
            "the slots below {end} must be durable before their commit"
        );
        self.segments.send_if_modified(|sent| {
            let [start, end] =
                [committed_end.max(1), end].map(|slot| (slot - sent.released_end.slot) as usize);
            sent.segments.range_mut(start..end).for_each(|sent| sent.commit_instant = Some(now));
            false
        });
        self.progress.send_modify(|progress| progress.committed_end = end);
    }

    /// Returns the end of the epoch's contiguous packs.
    pub fn get_packed_end(&self) -> Position {
        self.term.epoch.get_position(self.progress.borrow().packed_end)
    }

    /// Waits until the standard bucket alone holds the committed log below `end`.
    pub async fn wait_until_stored(&self, end: Position) {
        let is_stored = |Progress { packed_end, recorded_end, .. }: &Progress| {
            end <= self.term.epoch.get_position(*packed_end.max(recorded_end))
        };
        self.wait_for_progress(is_stored).await
    }

    /// Returns once one segment has had a vote and no quorum for [`QUORUM_TIMEOUT`], or no vote for longer.
    pub(super) async fn wait_for_lost_quorum(&self) {
        let mut segments = self.segments.subscribe();
        loop {
            let slot = self.get_durable_end();
            drop(segments.wait_for(|sent| sent.get_end().slot > slot).await);
            let (mut check_count, mut vote_check_count) = (0, 0);
            while self.get_durable_end() == slot {
                let has_vote = self.votes.lock().has_vote(slot);
                if vote_check_count == QUORUM_CHECK_COUNT || check_count == SILENCE_CHECK_COUNT {
                    return;
                }
                self.process.environment.sleep(QUORUM_TIMEOUT / QUORUM_CHECK_COUNT).await;
                check_count += 1;
                vote_check_count += u32::from(has_vote);
            }
        }
    }

    /// Ends the epoch, which is closed at `end`, and lets all of its segments commit. Returns false if a successor's
    /// end record has another end.
    pub async fn end_epoch(&self, end: Position) -> Result<bool, BucketError> {
        // A successor that seals slot 0 writes no end record, so this one would win.
        self.wait_for_progress(|progress| progress.committed_end > 0).await;
        drop(self.segments.subscribe().wait_for(|sent| sent.get_end() >= end).await);
        let Term { continuity, seal_checks, handoff, .. } = &*self.term;
        let start = self.process.environment.get_instant();
        seal_checks.request_probe();
        let (recorded_end, ()) =
            futures::join!(self.record_sent_segments(), continuity.confirm_log());
        if recorded_end? != end {
            return Ok(false);
        }
        seal_checks.wait_until_unsealed(start, handoff).await;
        self.progress.send_modify(|progress| progress.recorded_end = end.slot);
        Ok(true)
    }

    /// Ends the epoch of a term that has ended otherwise, so that a successor needs no zonal bucket.
    pub async fn end_abandoned_epoch(self: Arc<Self>) {
        let Progress { committed_end, recorded_end, .. } = *self.progress.borrow();
        if committed_end == 0 || recorded_end > 0 {
            return;
        }
        let (bucket, epoch) = (&self.process.bucket, self.term.epoch);
        let record_end = async {
            let (record, claim) = futures::try_join!(
                EndRecord::read(bucket, epoch),
                EpochClaim::read(bucket, epoch)
            )?;
            // During a pause, an older copy may have replaced the bucket, and another process claimed this epoch there.
            if record.is_none() && claim.get_reference() == self.term.claim {
                self.record_sent_segments().await?;
            }
            Ok::<_, BucketError>(())
        };
        if let Err(error) = record_end.await {
            tracing::warn!(%self.term.epoch, %error, "cannot record the end of the fast epoch");
        }
    }

    /// Sends no further segment, and proposes an end record with every one that was sent. Returns the end that has won.
    async fn record_sent_segments(&self) -> Result<Position, BucketError> {
        self.segments.send_modify(|sent| sent.is_closed = true);
        let (end, segments) = {
            let sent = self.segments.borrow();
            let unpacked = sent.iterate_from(self.get_packed_end());
            (sent.get_end(), join_all(unpacked.map(|sent| sent.segment.clone())))
        };
        record_end(&self.process.bucket, end, &segments.await).await
    }
}
