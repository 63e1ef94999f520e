//! The end of the log, as the feed sees it. It does no I/O.
//!
//! A node's feed reads only this, so a thousand of them do not delay the appender.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use logkv_log::format::{Segment, SegmentHeader, WriteSource};
use logkv_log::state::{ControlState, LogState};
use logkv_log::wire::Head;
use logkv_protocol::Txid;
use logkv_runtime::Instant;

/// Slices wait at most this long to be sent together, which is far less than their upload takes.
const FEED_INTERVAL: Duration = Duration::from_millis(25);
/// A subscription that lags by more gets whole slices, which load the link and can keep it behind.
const COMMITTED_SEGMENT_RETENTION: Duration = Duration::from_secs(1);

/// A segment whose upload has started.
#[derive(Clone)]
pub struct RecentSegment {
    pub header: Arc<SegmentHeader>,
    /// In txid order.
    pub sources: Arc<[Option<WriteSource>]>,
    /// The first task to need the bytes assembles them.
    pub segment: Shared<BoxFuture<'static, Segment>>,
}

/// It changes only under the appender's lock.
pub struct RecentSegments {
    /// Every segment above `start_txid`, up to `cut_txid`.
    segments: VecDeque<RecentSegment>,
    start_txid: Txid,
    cut_txid: Txid,
    head: Head,
    control: Arc<ControlState>,
    /// When the subscriptions were last notified, and `cut_txid` then.
    notification: (Instant, Txid),
}

impl RecentSegments {
    pub fn new(state: &LogState) -> Self {
        let (head, txid) = (state.get_head(), state.committed.head.last_txid);
        Self {
            segments: VecDeque::new(),
            start_txid: txid,
            cut_txid: txid,
            head,
            control: Arc::new(state.committed.control.clone()),
            notification: (Instant::default(), txid),
        }
    }

    pub fn get_start_txid(&self) -> Txid {
        self.start_txid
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

    pub fn add_segment(&mut self, segment: RecentSegment) {
        let previous_txid = segment.header.previous.last_txid;
        assert_eq!(previous_txid, self.cut_txid, "a segment must continue the feed's cut_txid");
        self.cut_txid = segment.header.get_link().last_txid;
        self.segments.push_back(segment);
    }

    /// Returns when the subscriptions must learn of the new segments, unless a commit comes first.
    pub fn get_notification_deadline(&self, message_interval: Duration) -> Option<Instant> {
        let (instant, txid) = self.notification;
        (txid < self.cut_txid).then(|| instant + FEED_INTERVAL + message_interval)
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
        let is_old = |segment: &mut RecentSegment| {
            state.committed.head.commit_time - segment.header.commit_time
                > COMMITTED_SEGMENT_RETENTION
        };
        while let Some(segment) = self.segments.pop_front_if(is_old) {
            self.start_txid = segment.header.get_link().last_txid;
        }
    }
}
