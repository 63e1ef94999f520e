//! Adds up the committed writes and the nodes' reports, and logs the sums.
//!
//! A record names the position up to which it counts the log, and the reports that it includes. So a successor
//! continues from the last committed record, and counts everything once.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::format::{Position, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_log::reserve::release_shared_reserve;
use logkv_log::state::{ControlRecord, UsageState};
use logkv_log::usage::{Hour, UsageRecord, UsageRows, UsageTotals};
use logkv_runtime::Environment;
use logkv_storage::{BucketError, Priority};

use super::archives::ArchiveWriter;
use super::{UsageServer, UsageSnapshot};
use crate::commit::{ActiveLog, SegmentWrites};

/// With the nodes' delay between reports, it bounds the reads that a crash of every process loses.
const PASS_INTERVAL: Duration = Duration::from_secs(4);
/// How long a record waits for a segment of writes to join.
const SEGMENT_WAIT: Duration = Duration::from_millis(250);
/// Bounds the headers that a successor reads.
const MAX_UNARCHIVED_RECORDS: usize = 32;
/// Keeps a successor that counts its predecessor's segments from delaying the nodes' reports.
const MAX_SEGMENT_READS_PER_PASS: usize = 128;
const CONCURRENT_READS: usize = 8;

struct Recorder<'a> {
    server: &'a Arc<UsageServer>,
    log: &'a ActiveLog,
    environment: &'a Environment,
    reader: LogReader,
    archives: ArchiveWriter,
    /// The sum of a prefix of the committed records.
    totals: Arc<UsageTotals>,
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
    };
    let (problem, mut is_behind) = (environment.create_problem("usage"), false);
    loop {
        if !is_behind {
            environment.timeout(PASS_INTERVAL, server.pass_signal.notified()).await.ok();
        }
        let outcome = recorder.run_pass().await;
        let context = "cannot record the tenants' usage, so no further segment is deleted";
        problem.record_outcome(context, &outcome);
        is_behind = matches!(outcome, Ok(true));
        if let Err(error) = outcome
            && (matches!(error, BucketError::NotFound(_) | BucketError::Corrupt { .. })
                || !matches!(*server.snapshot.borrow(), Some(Ok(_))))
        {
            server.snapshot.send_replace(Some(Err(error)));
        }
    }
}

impl Recorder<'_> {
    /// Returns the committed state and head, and whether that state needs an expired segment.
    fn read_state(&self) -> (UsageState, SegmentLink, bool) {
        self.log.read_state(|view| {
            let (control, head) = (&view.state.committed.control, view.state.committed.head);
            let is_expired = control.usage.needs_segments_through(control.get_floor().position);
            (control.usage.clone(), head, is_expired)
        })
    }

    fn is_bucket_full(&self) -> bool {
        self.log.process.bucket.get_bucket().is_full()
    }

    /// Returns whether it has left segments uncounted that were committed at its start.
    async fn run_pass(&mut self) -> Result<bool, BucketError> {
        self.load_totals().await?;
        self.close_hour().await;
        let (state, head, is_expired) = self.read_state();
        let counted = match state.uncounted_start {
            Some(start) => self.record_segments(start, head.end).await?,
            None => self.record_usage(Vec::new(), head).await.map(|()| head)?,
        };
        self.log.segment_usage.discard_below(counted.end);
        let (server, totals) = (self.server.clone(), self.totals.clone());
        server.snapshot.send_replace(Some(Ok(UsageSnapshot { totals: totals.clone(), counted })));
        self.environment.run_blocking(move || server.sizes.schedule_tasks(&totals)).await;
        if is_expired || state.record_positions.len() >= MAX_UNARCHIVED_RECORDS {
            self.archives.archive_totals(&self.totals).await?;
            self.archives.delete_replaced_archives(&self.totals).await;
        }
        Ok(counted != head)
    }

    /// Adds the archive and the records that the totals lack, which are those of earlier terms.
    async fn load_totals(&mut self) -> Result<(), BucketError> {
        let (UsageState { archive, mut record_positions, .. }, ..) = self.read_state();
        if let Some(end) = archive.filter(|end| *end > self.totals.end) {
            self.totals = Arc::new(UsageTotals::read(&self.log.process.bucket, end).await?);
        }
        record_positions.retain(|position| *position >= self.totals.end);
        let reader = self.reader.clone();
        let reads = Vec::from_iter(record_positions.iter().map(|each| reader.read_header(*each)));
        let mut headers = stream::iter(reads).buffered(CONCURRENT_READS);
        while let Some(header) = headers.try_next().await? {
            for record in &header.control_records {
                if let ControlRecord::RecordUsage(record) = record {
                    self.archive_ended_hour(record.hour).await?;
                    self.add_record(header.position, record.clone()).await?;
                }
            }
        }
        Ok(())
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

    /// Records a prefix of the segments from `start` to `end`, exclusive, and returns its end.
    async fn record_segments(
        &mut self,
        start: Position,
        end: Position,
    ) -> Result<SegmentLink, BucketError> {
        let (mut reads, mut miss_count, reader) = (Vec::new(), 0, &self.reader);
        for position in reader.list_positions(start, end).await? {
            let known_writes = self.log.segment_usage.take_segment(position);
            miss_count += usize::from(known_writes.is_none());
            reads.push(async move {
                let Some(writes) = known_writes else {
                    let segment = Box::pin(reader.read_segment_at(position)).await;
                    return segment.map(|segment| SegmentWrites::new(&segment));
                };
                Ok(writes)
            });
            if miss_count == MAX_SEGMENT_READS_PER_PASS {
                break;
            }
        }
        let mut segments: Vec<_> =
            stream::iter(reads).buffered(CONCURRENT_READS).try_collect().await?;
        let get_hour = |writes: &SegmentWrites| Hour::round_down(writes.link.commit_time);
        loop {
            let hour = get_hour(segments.first().expect("a transaction must be uncounted"));
            let segment_count = segments.partition_point(|writes| get_hour(writes) == hour);
            let counted = segments[segment_count - 1].link;
            self.record_usage(segments.drain(..segment_count).collect(), counted).await?;
            if segments.is_empty() {
                return Ok(counted);
            }
        }
    }

    /// Commits a record of the nodes' reports and of `segments`, which are of one hour and end at `counted`.
    async fn record_usage(
        &mut self,
        segments: Vec<SegmentWrites>,
        counted: SegmentLink,
    ) -> Result<(), BucketError> {
        let server = self.server;
        let has_reports = !server.reports.lock().is_empty() || server.sizes.has_measurements();
        // Reads continue in a full bucket, and their records would use up its reserve.
        if segments.is_empty() && (!has_reports || self.is_bucket_full()) {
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
        let create_record = move || {
            segments.into_iter().for_each(|mut writes| writes.events.drain_into(&mut rows));
            for report in &reports {
                match report.rows.decode_rows() {
                    Ok(report_rows) => rows.add_rows(report_rows),
                    Err(cause) => tracing::warn!(cause, "a node's report of reads is malformed"),
                }
            }
            UsageRecord {
                hour,
                counted_end: counted.end,
                counted_txid: counted.last_txid,
                reports: reports.iter().map(|report| report.id).collect(),
                rows: rows.encode_rows(),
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
            true => self.archives.archive_totals(&self.totals).await,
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
