//! Cuts the open batch into segments, and commits those in slot order.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::format::{Position, SegmentHeader, SegmentLink, SegmentPlan};
use logkv_log::state::{ControlRecord, SettingsChange, TailSize};
use logkv_log::wire::{Commit, WriteOutcome};
use logkv_runtime::Instant;

use super::{Appender, Now, Upload};

const MAX_SEGMENTS_IN_FLIGHT: usize = 384;

impl<R> Appender<R> {
    /// Returns when the oldest uncommitted segment was cut.
    pub fn get_oldest_upload_instant(&self) -> Option<Instant> {
        self.uploads.get_oldest().map(|upload| upload.cut_instant)
    }

    /// Returns since when a segment has been uncommitted while no other was committed, and its size.
    pub fn get_stall(&self) -> Option<(Instant, usize)> {
        let Upload { cut_instant, header, .. } = self.uploads.get_oldest()?;
        Some((self.last_commit_instant.max(*cut_instant), header.get_segment_size()))
    }

    pub(super) fn has_batch(&self) -> bool {
        !self.batch.is_empty() || !self.batch_records.is_empty() || self.is_segment_required
    }

    fn get_cut_instant(&self) -> Option<Instant> {
        // The write after a full sublane would wait for the cut.
        let is_full = self.batch_size.size_bytes >= self.config.segment_size_bytes as u64
            || !self.batch.is_empty() && self.txid_range.is_sublane_full(self.get_last_txid());
        let interval = if is_full {
            Duration::ZERO
        } else if self.end_position.is_some() {
            self.intervals.segment_interval
        } else {
            self.intervals.get_cut_interval(self.batch_size)
        };
        let has_slot = self.uploads.get_segment_count() < MAX_SEGMENTS_IN_FLIGHT
            && self.end_position != Some(self.next_position);
        (self.has_batch() && has_slot).then(|| self.last_cut_instant + interval)
    }

    /// Returns when a segment is due or a delayed write is released.
    pub fn get_deadline(&self) -> Option<Instant> {
        let release_instant =
            self.delayed_writes.first_key_value().map(|((instant, _), _)| *instant);
        self.get_cut_instant()
            .into_iter()
            .chain(release_instant)
            .chain(self.admission.get_deadline())
            .min()
    }

    /// Gives the timers of the open batch the clock offset that belongs to its commit time.
    fn prepare_timers(&mut self) {
        let (clock_offset, mut has_timers) = (self.proposed_control.settings.clock_offset, false);
        for transaction in self.batch.iter_mut().filter(|transaction| transaction.has_timers) {
            has_timers = true;
            if transaction.get_view().get_clock_offset() != clock_offset {
                transaction.rewrite_record(clock_offset, |_| {});
            }
        }
        if has_timers && !self.proposed_control.settings.has_timers {
            let record = ControlRecord::ChangeSettings(SettingsChange::RecordFirstTimer);
            self.propose_record(record).expect("RecordFirstTimer is always valid");
        }
    }

    /// Returns the next segment to upload, if one is due.
    pub fn cut_segment(&mut self, now: Now) -> Option<SegmentPlan> {
        self.get_cut_instant().filter(|instant| *instant <= now.instant)?;
        self.min_commit_time = self.advance_time(now.time);
        self.propose_deferred_records();
        self.prepare_timers();
        let mut header = SegmentHeader::new(
            self.store_id,
            self.next_position,
            self.cut_head,
            self.min_commit_time,
        );
        header.committed_end = self.state.committed.head.end;
        let last_txid = self.get_last_txid();
        header.control_records = std::mem::take(&mut self.batch_records);
        let next_batch = Vec::with_capacity(self.batch.len() + self.batch.len() / 4);
        let plan = SegmentPlan::new(header, std::mem::replace(&mut self.batch, next_batch));
        let (header, header_bytes) = (plan.header.clone(), plan.header_bytes.clone());
        (self.batch_size, self.is_segment_required) = (TailSize::default(), false);
        self.upload_size_bytes += header.get_segment_size();
        self.cut_head = header.get_link();
        assert_eq!(self.cut_head.last_txid, last_txid, "a segment must hold every assigned txid");
        assert!(header.commit_time > header.previous.commit_time, "commit times must increase");
        (self.next_position, self.last_cut_instant) = (self.cut_head.end, now.instant);
        self.state.append_segment(&header);
        self.uploads.push_segment(Upload { header, header_bytes, cut_instant: now.instant });
        self.update_rates();
        Some(plan)
    }

    /// Returns when the oldest uncommitted segment was cut.
    pub fn get_oldest_cut(&self) -> Option<Instant> {
        self.uploads.get_oldest().map(|upload| upload.cut_instant)
    }

    /// Records that the bucket holds this process's segment at `position`.
    pub fn mark_durable(&mut self, position: Position) {
        assert_eq!(position.epoch, self.next_position.epoch, "the upload must be of this epoch");
        self.uploads.mark_durable(position.slot);
    }

    /// Returns whether [`Self::commit_segments`] would commit a segment.
    pub fn can_commit(&self) -> bool {
        self.uploads.is_oldest_durable()
    }

    /// Commits the contiguous durable prefix, and returns its segments.
    pub fn commit_segments(&mut self, now: Instant) -> Vec<Upload> {
        let segments = self.uploads.take_committed();
        if segments.is_empty() {
            return segments;
        }
        self.last_commit_instant = now;
        let settings = self.state.committed.control.settings.clone();
        for Upload { header, .. } in &segments {
            self.state
                .commit_segment(header)
                .expect("a proposed record must be valid at its commit");
            let SegmentLink { last_txid, commit_time: time, .. } = self.state.committed.head;
            let waiters =
                self.waiters.drain(..self.waiters.partition_point(|(txid, ..)| *txid <= last_txid));
            self.replies.extend(waiters.map(|(txid, waiter, sums)| match sums.is_empty() {
                true => (waiter, WriteOutcome::Committed(Commit { txid, time })),
                false => (waiter, WriteOutcome::Added(Commit { txid, time }, sums)),
            }));
            self.upload_size_bytes -= header.get_segment_size();
            self.commit_count += last_txid.0 - header.get_base_txid().0;
        }
        if !Arc::ptr_eq(&settings, &self.state.committed.control.settings) {
            self.quotas.update_limits(&settings, &self.state.committed.control.settings);
        }
        self.refusal_budgets.remove_idle_writers(now);
        self.release_rejections();
        self.update_rates();
        segments
    }
}
