//! Adds up the committed writes and the nodes' reports, and logs the sums.
//!
//! A record names the position up to which it counts the log, and the reports that it includes. So a successor
//! continues from the last committed record, and counts everything once.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use logkv_log::format::{Position, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_log::reserve::release_shared_reserve;
use logkv_log::state::{ControlRecord, UsageState};
use logkv_log::usage::{Hour, UsageRecord, UsageRows, UsageTotals};
use logkv_runtime::Environment;
use logkv_storage::{BucketError, Priority};

use super::archives::ArchiveWriter;
use super::backlog::{Backlog, find_loss_end};
use super::repair::{AllowedLoss, is_damage, read_or_rebuild_archive};
use super::write_sums::{WriteSum, WriteSums};
use super::{UsageServer, UsageSnapshot};
use crate::commit::ActiveLog;

/// With the nodes' delay between reports, it bounds the reads that a crash of every process loses.
pub(super) const PASS_INTERVAL: Duration = Duration::from_secs(4);
/// How long a record waits for a segment of writes to join.
const SEGMENT_WAIT: Duration = Duration::from_millis(250);
/// Bounds the headers that a successor reads.
const MAX_UNARCHIVED_RECORDS: usize = 32;
/// How long a missing or corrupt segment stops the usage, before its hours are recorded as lost.
const DAMAGE_TIMEOUT: Duration = Duration::from_secs(30);

struct Recorder<'a> {
    server: &'a Arc<UsageServer>,
    log: &'a ActiveLog,
    environment: &'a Environment,
    reader: LogReader,
    archives: ArchiveWriter,
    /// The sum of a prefix of the committed records.
    totals: Arc<UsageTotals>,
    /// The end of the segments that this term has counted, or else of the earlier terms.
    counted: SegmentLink,
    /// What the totals may lack. It includes damaged segments only after [`DAMAGE_TIMEOUT`].
    allowed_loss: AllowedLoss,
}

pub(super) async fn run_recorder(server: &Arc<UsageServer>) {
    let (log, process) = (&*server.log, &server.log.process);
    let (environment, bucket) =
        (&process.environment, process.bucket.with_priority(Priority::CatchUp));
    let mut recorder = Recorder {
        server,
        log,
        environment,
        reader: LogReader::new(bucket, process.store_id),
        archives: ArchiveWriter::new(server.log.clone()),
        totals: Arc::default(),
        counted: server.term_start,
        allowed_loss: AllowedLoss::ExpiredRecords,
    };
    let (problem, mut backlog) = (environment.create_problem("usage"), None);
    let (mut is_behind, mut damage_start) = (server.is_backlog_overdue(), None);
    loop {
        if !is_behind {
            environment.timeout(PASS_INTERVAL, server.pass_signal.notified()).await.ok();
        }
        let outcome = recorder.run_pass(&mut backlog).await;
        let context = "cannot record the tenants' usage, so no further segment is deleted";
        problem.record_outcome(context, &outcome);
        is_behind = matches!(outcome, Ok(true));
        if !is_behind {
            backlog = None;
        }
        if outcome.as_ref().is_err_and(is_damage) {
            let now = environment.get_instant();
            let is_overdue = now - *damage_start.get_or_insert(now) >= DAMAGE_TIMEOUT;
            let may_record_loss = recorder.allowed_loss != AllowedLoss::DamagedSegments;
            if is_overdue && may_record_loss {
                recorder.allowed_loss = AllowedLoss::DamagedSegments;
            }
            let bound = recorder.counted.last_txid.max(server.term_start.last_txid);
            *server.damage_bound.lock() = (is_overdue && !may_record_loss).then_some(bound);
        }
        if let Err(error) = outcome
            && (is_damage(&error) || !matches!(*server.snapshot.borrow(), Some(Ok(_))))
        {
            server.snapshot.send_replace(Some(Err(error)));
        }
    }
}

impl Recorder<'_> {
    /// Returns the committed state, and whether it needs an expired segment.
    fn read_state(&self) -> (UsageState, bool) {
        self.log.read_state(|view| {
            let control = &view.state.committed.control;
            let is_expired = control.usage.needs_segments_through(control.get_floor().position);
            (control.usage.clone(), is_expired)
        })
    }

    /// Returns the first uncounted segment, if it is of an earlier term.
    fn find_backlog_start(&self) -> Option<Position> {
        self.read_state().0.uncounted_start.filter(|start| *start < self.server.term_start.end)
    }

    fn may_skip_segment(&self, error: &BucketError) -> bool {
        self.allowed_loss == AllowedLoss::DamagedSegments && is_damage(error)
    }

    fn is_bucket_full(&self) -> bool {
        self.log.process.bucket.get_bucket().is_full()
    }

    /// Returns whether it has counted segments of earlier terms, so that this term's own still wait.
    async fn run_pass(&mut self, backlog: &mut Option<Backlog>) -> Result<bool, BucketError> {
        self.load_totals().await?;
        self.close_hour().await;
        let ((state, is_expired), backlog_start) = (self.read_state(), self.find_backlog_start());
        match backlog_start {
            Some(start) => self.record_backlog(backlog, start).await?,
            None => self.record_sums(&self.server.sum_committed_writes().await).await?,
        }
        if is_expired || state.record_positions.len() >= MAX_UNARCHIVED_RECORDS {
            self.archives.archive_totals(&mut self.totals).await?;
            self.archives.delete_replaced_archives(&self.totals).await;
        }
        Ok(backlog_start.is_some())
    }

    /// Adds the archive and the records that the totals lack, which are those of earlier terms.
    async fn load_totals(&mut self) -> Result<(), BucketError> {
        let (UsageState { archive, mut record_positions, .. }, ..) = self.read_state();
        if let Some(end) = archive.filter(|end| *end > self.totals.end) {
            self.totals = read_or_rebuild_archive(self.log, end, self.allowed_loss).await?;
        }
        record_positions.retain(|position| *position >= self.totals.end);
        let reader = self.reader.clone();
        let reads = Vec::from_iter(record_positions.iter().map(|each| reader.read_header(*each)));
        let mut headers = stream::iter(reads).buffered(MAX_UNARCHIVED_RECORDS);
        let mut lost_position = None;
        for position in record_positions {
            let header = match headers.next().await.expect("each position has a read") {
                Err(error) if self.may_skip_segment(&error) => {
                    tracing::warn!(%error, "a record of the usage is lost");
                    lost_position = Some(position);
                    continue;
                }
                outcome => outcome?,
            };
            for record in &header.control_records {
                if let ControlRecord::RecordUsage(record) = record {
                    self.skip_lost_records(lost_position.take(), record.hour);
                    self.archive_ended_hour(record.hour).await?;
                    self.add_record(position, record.clone()).await?;
                }
            }
        }
        self.skip_lost_records(lost_position, Hour::round_down(self.server.term_start.commit_time));
        Ok(())
    }

    /// Continues the totals after the record at `last_position`, if there is one. None is after `last_hour`.
    fn skip_lost_records(&mut self, last_position: Option<Position>, last_hour: Hour) {
        if let Some(position) = last_position {
            let totals = Arc::make_mut(&mut self.totals);
            totals.record_loss(position.get_next(), last_hour);
            totals.end = position.get_next();
        }
    }

    /// Commits a segment in the present hour if the log has none, and reads or a caller need one.
    async fn close_hour(&self) {
        let is_needed = self.server.is_hour_end_requested.swap(false, Relaxed)
            || !self.server.reports.lock().is_empty();
        let hour_start = Hour::round_down(self.log.get_store_time()).get_start();
        if is_needed && self.log.get_head().link.commit_time < hour_start && !self.is_bucket_full()
        {
            self.log.close_time(hour_start);
            self.log.wait_until_accepted_is_committed().await;
        }
    }

    /// Records the next batch of the earlier terms' segments, which are uncounted from `start` on.
    async fn record_backlog(
        &mut self,
        backlog: &mut Option<Backlog>,
        start: Position,
    ) -> Result<(), BucketError> {
        let reads = match backlog {
            Some(reads) => reads,
            None => {
                let range = [start, self.server.term_start.end];
                backlog.insert(Backlog::open(self.environment, &self.reader, range).await?)
            }
        };
        let mut sums = WriteSums::default();
        let outcome = reads.read_batch(self.environment, &mut sums).await;
        if !sums.0.is_empty() {
            self.record_sums(&sums.0).await?;
        }
        match outcome {
            Err(error) if self.may_skip_segment(&error) => {
                *backlog = None;
                self.skip_lost_segments(error).await
            }
            outcome => outcome,
        }
    }

    /// Records the loss of the damaged segments at which the backlog starts, the first of which has caused `error`.
    async fn skip_lost_segments(&mut self, error: BucketError) -> Result<(), BucketError> {
        let Some(start) = self.find_backlog_start() else { return Ok(()) };
        let link = find_loss_end(&self.reader, start, self.server.term_start).await?;
        if link.end <= start {
            return Err(error);
        }
        tracing::warn!(%error, "the usage of a segment is lost");
        self.record_and_publish(&[], link, true).await
    }

    /// Records `sums`, which continue the counted part of the log. Without any, it records only the reports.
    async fn record_sums(&mut self, sums: &[Arc<WriteSum>]) -> Result<(), BucketError> {
        if sums.is_empty() {
            return self.record_and_publish(&[], self.counted, false).await;
        }
        for sums in sums.chunk_by(|sum, next| sum.get_hour() == next.get_hour()) {
            self.record_and_publish(sums, sums[sums.len() - 1].link, false).await?;
        }
        Ok(())
    }

    async fn record_and_publish(
        &mut self,
        sums: &[Arc<WriteSum>],
        counted: SegmentLink,
        has_lost_segments: bool,
    ) -> Result<(), BucketError> {
        self.record_usage(sums, counted, has_lost_segments).await?;
        self.counted = counted;
        let snapshot = UsageSnapshot { totals: self.totals.clone(), counted };
        self.server.snapshot.send_replace(Some(Ok(snapshot)));
        self.server.write_sums.lock().remove_below(counted.end);
        Ok(())
    }

    /// Commits a record of the nodes' reports and of `sums`, which are of one hour and end at `counted`.
    async fn record_usage(
        &mut self,
        sums: &[Arc<WriteSum>],
        counted: SegmentLink,
        has_lost_segments: bool,
    ) -> Result<(), BucketError> {
        let (server, uncounted_start) = (self.server, self.read_state().0.uncounted_start);
        let has_writes =
            !sums.is_empty() && uncounted_start.is_some_and(|start| start < counted.end);
        let start_txid = server.term_start.last_txid;
        let has_reports = !server.reports.lock().is_empty()
            || server.sizes.has_measurements()
            || self.totals.create_loss_bound_row(start_txid).is_some();
        // Reads continue in a full bucket, and their records would use up its reserve.
        if !has_writes && !has_lost_segments && (!has_reports || self.is_bucket_full()) {
            return Ok(());
        }
        let hour = Hour::round_down(counted.commit_time);
        self.archive_ended_hour(hour).await?;
        let (mut reports, senders): (Vec<_>, Vec<_>) =
            std::mem::take(&mut *server.reports.lock()).into_values().unzip();
        reports.retain(|report| self.totals.is_new_report(report.id));
        let (mut rows, sizes) =
            (UsageRows::new(self.environment), server.sizes.copy_measurements());
        rows.add_rows(sizes.clone());
        rows.add_rows(self.totals.create_loss_bound_row(start_txid));
        let sums = sums.to_vec();
        // It follows the reports, so it has every tenant whose first write precedes one of their reads.
        let (totals, later_sums) = (self.totals.clone(), server.sum_committed_writes().await);
        let create_record = move || {
            sums.iter().for_each(|sum| rows.add_table(&sum.rows));
            for report in &reports {
                match report.rows.decode_rows() {
                    Ok(mut report_rows) => {
                        let is_known = |name: &str| {
                            let mut tables = later_sums.iter().map(|sum| &sum.rows).chain([&rows]);
                            totals.rows.contains_key(name)
                                || tables.any(|table| table.find_row(name).is_some())
                        };
                        report_rows
                            .retain_mut(|(name, row)| !row.take_tentative_mark() || is_known(name));
                        rows.add_rows(report_rows)
                    }
                    Err(cause) => tracing::warn!(cause, "a node's report of reads is malformed"),
                }
            }
            UsageRecord {
                hour,
                counted_end: counted.end,
                counted_txid: counted.last_txid,
                reports: reports.iter().map(|report| report.id).collect(),
                rows: rows.encode_rows(),
                has_lost_segments,
            }
        };
        let record = self.environment.run_blocking(create_record).await;
        if self.is_bucket_full() {
            release_shared_reserve(&self.log.process.bucket, record.rows.0.len()).await?;
        }
        self.log
            .commit_deferred_record(ControlRecord::RecordUsage(record.clone()), SEGMENT_WAIT)
            .await;
        let position = self.read_state().0.record_positions.pop();
        self.add_record(position.expect("the record is committed"), record).await?;
        server.sizes.remove_measurements(&sizes);
        senders.into_iter().for_each(|sender| _ = sender.send(()));
        Ok(())
    }

    async fn archive_ended_hour(&mut self, next_hour: Hour) -> Result<(), BucketError> {
        match self.totals.is_ended_by(next_hour) {
            true => self.archives.archive_totals(&mut self.totals).await,
            false => Ok(()),
        }
    }

    async fn add_record(
        &mut self,
        position: Position,
        record: UsageRecord,
    ) -> Result<(), BucketError> {
        let mut totals = std::mem::take(&mut self.totals);
        let add = move || (Arc::make_mut(&mut totals).add_record(position, &record), totals);
        let outcome;
        (outcome, self.totals) = self.environment.run_blocking(add).await;
        outcome
    }
}
