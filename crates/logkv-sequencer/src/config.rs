//! The settings of a sequencer process.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use logkv_log::state::TailSize;
use logkv_protocol::limits::{DEFAULT_RETENTION, MAX_REQUEST_ID_AGE};
use logkv_runtime::{Instant, is_loopback_address};

use crate::commit::UploadForecast;

/// Several round trips: between threads that wait for cores, and between the zones of a region.
const SINGLE_HOST_READ_HORIZON: Duration = Duration::from_millis(3);
const MULTI_HOST_READ_HORIZON: Duration = Duration::from_millis(20);
/// The interval between checkpoints, floor updates and checks of the clocks.
pub(super) const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);

/// Few writes wait for a segment with fewer records, so it is cut later to save requests.
const MIN_DENSE_SIZE: TailSize = TailSize { record_count: 32, size_bytes: u64::MAX };
/// From this size on, the transfer takes a tenth of a zonal upload's time.
const MIN_FAST_DENSE_SIZE: TailSize = TailSize { record_count: u64::MAX, size_bytes: 256 << 10 };

/// The waits of a write before its upload, which follow the bucket's speed.
#[derive(Clone, Copy)]
pub(crate) struct WriteIntervals {
    /// The shortest time between two cuts of segments that are not full.
    pub segment_interval: Duration,
    /// The same before a *sparse* segment, which reaches neither part of `min_dense_size`.
    sparse_segment_interval: Duration,
    min_dense_size: TailSize,
}

impl WriteIntervals {
    /// Returns the time from the previous cut to that of a segment of `size`, which is not full.
    pub fn get_cut_interval(&self, size: TailSize) -> Duration {
        let is_sparse = size.record_count < self.min_dense_size.record_count
            && size.size_bytes < self.min_dense_size.size_bytes;
        if is_sparse { self.sparse_segment_interval } else { self.segment_interval }
    }
}

/// The settings of a sequencer. The defaults suit S3; the simulator shrinks the sizes.
#[derive(Clone, Debug)]
pub struct SequencerConfig {
    /// Where other processes reach this one.
    pub address: String,
    /// Empty if the process has none.
    pub zone: String,
    /// The retention of a new store. An existing store keeps its own.
    pub retention: Duration,
    /// The shards of a new store.
    pub shard_count: u64,
    /// The nodes that hold each shard, unless it is hot or nodes would be idle.
    pub replica_count: usize,
    /// A shard gains a replica for each multiple of this read rate.
    pub replica_requests_per_s: u64,
    /// What each node adds to [`logkv_log::wire::ClusterView::message_interval`].
    pub message_interval_per_node: Duration,
    /// The longest time for which a commit waits so that nodes can serve latest reads without a
    /// message. With 0, each read takes a round trip. With `None`, it follows the upload time.
    pub read_horizon: Option<Duration>,
    /// A shard whose current state is larger is split.
    pub split_size_bytes: u64,
    /// A segment is cut at this size.
    pub segment_size_bytes: usize,
    /// The time between two cuts of segments that are not full. A fast bucket shortens it.
    pub segment_interval: Duration,
    /// The same before a segment with few writes. It bounds a small store's requests (journal/log-checks.md).
    pub sparse_segment_interval: Duration,
    /// `segment_interval` in a fast epoch, where a sparse segment waits half as long again (journal/fast-log.md).
    pub fast_segment_interval: Duration,
    /// Uploads each segment twice at once. This lowers commit latency, most of all on a bucket with slow
    /// requests, and is off because it doubles the log's PUTs and upload bandwidth. Turn it on when
    /// latency matters more than both (journal/commit-hedging.md).
    pub is_hedging_eager: bool,
    /// The bound on the sum of all tails, uncommitted writes included.
    pub max_tail_size: TailSize,
    /// The memory for the newest segments, from which the feed continues a replica that lags.
    pub cache_size_bytes: usize,
    /// Whether every process of the store runs on this host, which a loopback address implies.
    /// Otherwise a node on this host waits for a probe on each latest read, because its clock can stop
    /// together with the sequencer's while a successor runs elsewhere (journal/read-leases.md).
    pub is_single_host: bool,
    /// How long a probe that finds no successor allows latest reads.
    pub lease: Duration,
    /// How long the active sequencer may be silent before a standby takes over.
    pub takeover_timeout: Duration,
    /// A further connection closes the oldest one that has not authenticated yet.
    pub max_handshake_count: usize,
    /// The largest forward step of the bucket's clock that commit times follow at once.
    pub max_clock_step: Duration,
    /// The entries in an archived chunk of the time index.
    pub time_chunk_entry_count: usize,
    /// The txids, at least 2, that an epoch uses in one second's range before it may skip to the next.
    pub min_sublane_width: u64,
    /// Where the process publishes whether it is active, or a standby that could take a handoff.
    pub is_ready: Arc<AtomicBool>,
}

impl SequencerConfig {
    /// See [`logkv_log::wire::ClusterView::message_interval`].
    pub fn compute_message_interval(&self, node_count: usize) -> Duration {
        (self.message_interval_per_node * node_count as u32).min(self.get_max_read_horizon())
    }

    /// A write should not wait longer for its cut than for its upload, or half as long to save
    /// requests.
    pub(crate) fn compute_write_intervals(&self, forecast: UploadForecast) -> WriteIntervals {
        let upload_time = forecast.upload_time.map_or(self.segment_interval, |time| time.median);
        let interval = upload_time.clamp(self.segment_interval / 2, self.segment_interval);
        WriteIntervals {
            segment_interval: interval,
            sparse_segment_interval: (upload_time / 2)
                .min(self.sparse_segment_interval)
                .max(interval),
            min_dense_size: MIN_DENSE_SIZE,
        }
    }

    pub(crate) fn get_fast_write_intervals(&self) -> WriteIntervals {
        WriteIntervals {
            segment_interval: self.fast_segment_interval,
            sparse_segment_interval: self.fast_segment_interval * 3 / 2,
            min_dense_size: MIN_FAST_DENSE_SIZE,
        }
    }

    /// Returns how far a renewal at `now` extends the read horizon.
    pub(crate) fn compute_read_horizon(&self, forecast: UploadForecast, now: Instant) -> Duration {
        let max_length =
            if self.is_single_host { SINGLE_HOST_READ_HORIZON } else { MULTI_HOST_READ_HORIZON };
        let default = forecast.compute_horizon_length(now, SINGLE_HOST_READ_HORIZON, max_length);
        self.read_horizon.unwrap_or(default).min(self.get_max_read_horizon())
    }

    /// Returns the part of the lease that remains after a slow probe and the wait for a heartbeat.
    pub fn get_max_read_horizon(&self) -> Duration {
        self.lease / 4
    }

    /// Returns the defaults.
    pub fn new(address: String) -> Self {
        Self {
            is_single_host: is_loopback_address(&address),
            address,
            zone: String::new(),
            retention: DEFAULT_RETENTION,
            shard_count: 16,
            replica_count: 2,
            replica_requests_per_s: 250_000,
            message_interval_per_node: Duration::from_micros(100),
            read_horizon: None,
            split_size_bytes: 8 << 30,
            segment_size_bytes: 1408 << 10,
            segment_interval: Duration::from_millis(7),
            sparse_segment_interval: Duration::from_millis(30),
            fast_segment_interval: Duration::from_millis(2),
            is_hedging_eager: false,
            max_tail_size: TailSize { record_count: 1_200_000, size_bytes: 2 << 30 },
            cache_size_bytes: 2 << 30,
            lease: Duration::from_millis(550),
            takeover_timeout: Duration::from_millis(400),
            max_handshake_count: 4096,
            max_clock_step: MAX_REQUEST_ID_AGE,
            time_chunk_entry_count: 8192,
            min_sublane_width: 1000,
            is_ready: Arc::default(),
        }
    }
}
