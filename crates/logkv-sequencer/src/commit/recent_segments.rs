//! The end of the log, as the feed sees it. It does no I/O.
//!
//! A node's feed reads only this, so a thousand of them do not delay the appender.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use logkv_log::format::{Position, Segment, SegmentHeader, WriteSource};
use logkv_log::state::{ControlState, LogState};
use logkv_log::wire::Head;
use logkv_protocol::Txid;
use logkv_runtime::Instant;

/// Slices wait at most this long to be sent together, which is far less than their upload takes.
const FEED_INTERVAL: Duration = Duration::from_millis(25);
/// A segment is *late* this long after its commit. The feed carries no bytes of it beyond the resend budget.
const LATE_SEGMENT_AGE: Duration = Duration::from_secs(1);
/// A replica that lags by more needs less time for the newest manifest than for the slices below its watermark.
const MAX_SEGMENT_AGE: Duration = Duration::from_secs(10);

/// The segments that an epoch has cut.
#[derive(Clone, Copy, Default)]
pub struct LogVolume {
    pub segment_count: u64,
    pub size_bytes: u64,
}

/// A segment whose upload has started.
#[derive(Clone)]
pub struct RecentSegment {
    pub header: Arc<SegmentHeader>,
    /// In txid order.
    pub sources: Arc<[Option<WriteSource>]>,
    /// The first task to need the bytes assembles them. `None` only in a late segment, whose slices the nodes have.
    pub segment: Option<Shared<BoxFuture<'static, Segment>>>,
}

/// It changes only under the appender's lock.
pub struct RecentSegments {
    /// Every segment above `start_txid`, up to `cut_txid`.
    segments: VecDeque<RecentSegment>,
    start_txid: Txid,
    /// The segments up to this txid are late, and have this count and size.
    late_txid: Txid,
    late_count: usize,
    late_bytes: usize,
    max_late_bytes: usize,
    /// The first of the late segments have no bytes, and this count and size.
    evicted_count: usize,
    evicted_bytes: usize,
    cut_txid: Txid,
    volume: LogVolume,
    head: Head,
    control: Arc<ControlState>,
    /// When the subscriptions were last notified, and `cut_txid` then.
    notification: (Instant, Txid),
}

impl RecentSegments {
    /// Starts at the end of `state`. It keeps up to `max_late_bytes` of late segments, and the bytes of the newer half.
    pub fn new(state: &LogState, max_late_bytes: usize) -> Self {
        let (head, txid) = (state.get_head(), state.committed.head.last_txid);
        Self {
            segments: VecDeque::new(),
            start_txid: txid,
            late_txid: txid,
            late_count: 0,
            late_bytes: 0,
            max_late_bytes,
            evicted_count: 0,
            evicted_bytes: 0,
            cut_txid: txid,
            volume: LogVolume::default(),
            head,
            control: Arc::new(state.committed.control.clone()),
            notification: (Instant::default(), txid),
        }
    }

    pub fn get_start_txid(&self) -> Txid {
        self.start_txid
    }

    pub fn get_late_txid(&self) -> Txid {
        self.late_txid
    }

    pub fn get_volume(&self) -> LogVolume {
        self.volume
    }

    pub fn get_cut_txid(&self) -> Txid {
        self.cut_txid
    }

    pub fn get_head(&self) -> Head {
        self.head
    }

    pub fn get_control(&self) -> &Arc<ControlState> {
        &self.control
    }

    /// Returns the segments above `after_txid`.
    pub fn iterate_segments(&self, after_txid: Txid) -> impl Iterator<Item = &RecentSegment> {
        let is_sent = |segment: &RecentSegment| segment.header.get_link().last_txid <= after_txid;
        self.segments.range(self.segments.partition_point(is_sent)..)
    }

    pub fn find_segment(&self, position: Position) -> Option<&RecentSegment> {
        let index = self.segments.binary_search_by_key(&position, |recent| recent.header.position);
        self.segments.get(index.ok()?)
    }

    pub fn add_segment(&mut self, segment: RecentSegment) {
        let previous_txid = segment.header.previous.last_txid;
        assert_eq!(previous_txid, self.cut_txid, "a segment must continue the feed's cut_txid");
        self.cut_txid = segment.header.get_link().last_txid;
        self.volume.segment_count += 1;
        self.volume.size_bytes += segment.header.get_segment_size() as u64;
        self.segments.push_back(segment);
    }

    /// Returns when the subscriptions must learn of the new segments, unless a commit comes first.
    pub fn get_notification_deadline(&self) -> Option<Instant> {
        let (instant, txid) = self.notification;
        (txid < self.cut_txid).then(|| instant + FEED_INTERVAL)
    }

    pub fn record_notification(&mut self, now: Instant) {
        self.notification = (now, self.cut_txid);
    }

    pub fn record_commit(&mut self, state: &LogState, has_control_records: bool, now: Instant) {
        self.head = state.get_head();
        self.record_notification(now);
        if has_control_records {
            self.control = Arc::new(state.committed.control.clone());
        }
        let get_age =
            |header: &SegmentHeader| state.committed.head.commit_time - header.commit_time;
        while let Some(RecentSegment { header, .. }) = self.segments.get(self.late_count)
            && get_age(header) > LATE_SEGMENT_AGE
        {
            self.late_txid = header.get_link().last_txid;
            self.late_count += 1;
            self.late_bytes += header.get_segment_size();
        }
        while self.late_bytes - self.evicted_bytes > self.max_late_bytes / 2 {
            let oldest = &mut self.segments[self.evicted_count];
            oldest.segment = None;
            self.evicted_count += 1;
            self.evicted_bytes += oldest.header.get_segment_size();
        }
        while let Some(RecentSegment { header, segment, .. }) =
            self.segments.pop_front_if(|oldest| {
                self.late_bytes > self.max_late_bytes || get_age(&oldest.header) > MAX_SEGMENT_AGE
            })
        {
            self.start_txid = header.get_link().last_txid;
            self.late_count -= 1;
            self.late_bytes -= header.get_segment_size();
            if segment.is_none() {
                self.evicted_count -= 1;
                self.evicted_bytes -= header.get_segment_size();
            }
        }
    }
}
