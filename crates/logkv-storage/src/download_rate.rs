//! Tells a slow connection, which a hedge avoids, from a slow link, which a hedge makes slower.
//!
//! Downloads share a link about equally. So a connection is slow if its rate is far below its share of the
//! rate that the process is known to reach (journal/bugs/Y4-faulty-connection.md).

use std::mem::replace;
use std::sync::Arc;

use logkv_runtime::Instant;
use parking_lot::Mutex;

use crate::progress::TransferProgress;

/// A connection is slow below this fraction of its share.
const MIN_SHARE_FRACTION: f64 = 0.25;
/// A shorter download shows the size of a buffer rather than the rate of the link.
const MIN_SAMPLE_DURATION_S: f64 = 0.01;

/// The highest bytes per second that the process has received during a download, since the last download
/// that seemed to have a slow connection.
#[derive(Default)]
pub(crate) struct LinkRate(Mutex<f64>);

/// What an operation has received since its previous sample.
pub(crate) enum DownloadState {
    Idle,
    SlowConnection,
    /// No other download shows whether its connection or the link sets its rate.
    ReceivingAlone,
    SharingLink,
}

#[derive(Clone, Copy)]
struct Sample {
    instant: Instant,
    operation_bytes: u64,
    process_bytes: u64,
}

impl Sample {
    /// Returns the bytes per second of the operation and of the process.
    fn get_rates_since(self, earlier: Self) -> [f64; 2] {
        let duration_s = (self.instant - earlier.instant).as_secs_f64().max(MIN_SAMPLE_DURATION_S);
        [self.operation_bytes - earlier.operation_bytes, self.process_bytes - earlier.process_bytes]
            .map(|size_bytes| size_bytes as f64 / duration_s)
    }
}

/// Measures the attempts of one operation together.
pub(crate) struct DownloadMonitor<'a> {
    process_progress: &'a TransferProgress,
    operation_progress: Arc<TransferProgress>,
    link_rate: &'a LinkRate,
    first_sample: Sample,
    last_sample: Sample,
    had_slow_connection: bool,
    has_shared_link: bool,
}

impl<'a> DownloadMonitor<'a> {
    pub fn new(
        process_progress: &'a Arc<TransferProgress>,
        link_rate: &'a LinkRate,
        now: Instant,
    ) -> Self {
        let process_bytes = process_progress.get_transferred_size();
        let sample = Sample { instant: now, operation_bytes: 0, process_bytes };
        Self {
            process_progress,
            operation_progress: process_progress.create_child(),
            link_rate,
            first_sample: sample,
            last_sample: sample,
            had_slow_connection: false,
            has_shared_link: false,
        }
    }

    pub fn create_attempt_progress(&self) -> Arc<TransferProgress> {
        self.operation_progress.create_child()
    }

    pub fn sample_state(&mut self, now: Instant) -> DownloadState {
        let sample = self.take_sample(now);
        let [rate, process_rate] = sample.get_rates_since(replace(&mut self.last_sample, sample));
        if rate == 0.0 {
            return DownloadState::Idle;
        }
        let download_count = self.process_progress.count_receiving_children().max(1);
        let share = process_rate.max(*self.link_rate.0.lock()) / download_count as f64;
        if rate >= MIN_SHARE_FRACTION * share {
            self.has_shared_link |= download_count > 1;
            return match self.has_shared_link {
                false => DownloadState::ReceivingAlone,
                true => DownloadState::SharingLink,
            };
        }
        self.had_slow_connection = true;
        DownloadState::SlowConnection
    }

    /// If the link has become slow, rather than one connection, the hedge was slow too. The estimate then
    /// falls to the link's new rate, and later downloads get no early hedge.
    pub fn record_completion(&self, now: Instant) {
        let [_, process_rate] = self.take_sample(now).get_rates_since(self.first_sample);
        let mut link_rate = self.link_rate.0.lock();
        *link_rate =
            if self.had_slow_connection { process_rate } else { process_rate.max(*link_rate) };
    }

    fn take_sample(&self, instant: Instant) -> Sample {
        Sample {
            instant,
            operation_bytes: self.operation_progress.get_transferred_size(),
            process_bytes: self.process_progress.get_transferred_size(),
        }
    }
}
