//! The settings of a sequencer process.

use std::time::Duration;

use logkv_protocol::limits::{DEFAULT_RETENTION, MAX_REQUEST_ID_AGE};
use logkv_runtime::is_loopback_address;

use crate::state::TailSize;

/// The settings of a sequencer. The defaults suit S3; the simulator shrinks the sizes.
#[derive(Clone, Debug)]
pub struct SequencerConfig {
    /// Where other processes reach this one.
    pub address: String,
    /// The retention of a new store. An existing store keeps its own.
    pub retention: Duration,
    /// The shards of a new store.
    pub shard_count: u64,
    /// The nodes that hold each shard, unless it is hot or nodes would be idle.
    pub replica_count: usize,
    /// A shard gains a replica for each multiple of this read rate.
    pub replica_requests_per_s: u64,
    /// The highest total rate of the nodes' read barriers, and of each other kind of small message.
    /// The sequencer lowers the rate while its link is congested.
    pub max_barriers_per_s: u32,
    /// A shard whose current state is larger is split.
    pub split_size_bytes: u64,
    /// A segment is cut at this size.
    pub segment_size_bytes: usize,
    /// The shortest time between two cuts of segments that are not full.
    pub segment_interval: Duration,
    /// Uploads each segment twice at once. This lowers commit latency, most of all on a bucket with slow
    /// requests, and is off because it doubles the log's PUTs and upload bandwidth. Turn it on when
    /// latency matters more than both (journal/commit-hedging.md).
    pub is_hedging_eager: bool,
    /// The bound on the sum of all tails, uncommitted writes included.
    pub max_tail_size: TailSize,
    /// The memory for the tail's segments, which nodes catch up from.
    pub cache_size_bytes: usize,
    /// Whether every process of the store runs on this host, which a loopback address implies.
    /// Otherwise a node on this host waits for a probe on each latest read, because its clock can stop
    /// together with the sequencer's while a successor runs elsewhere (journal/read-leases.md).
    pub is_single_host: bool,
    /// How long a probe that finds no successor allows latest reads.
    pub lease: Duration,
    /// How long the active sequencer may be silent before a standby takes over.
    pub takeover_timeout: Duration,
    /// The largest forward step of the bucket's clock that commit times follow at once.
    pub max_clock_step: Duration,
    /// The entries in an archived chunk of the time index.
    pub time_chunk_entry_count: usize,
}

impl SequencerConfig {
    /// Returns the defaults.
    pub fn new(address: String) -> Self {
        Self {
            is_single_host: is_loopback_address(&address),
            address,
            retention: DEFAULT_RETENTION,
            shard_count: 16,
            replica_count: 2,
            replica_requests_per_s: 250_000,
            max_barriers_per_s: 200_000,
            split_size_bytes: 8 << 30,
            segment_size_bytes: 1 << 20,
            segment_interval: Duration::from_millis(7),
            is_hedging_eager: false,
            max_tail_size: TailSize { record_count: 1_200_000, size_bytes: 2 << 30 },
            cache_size_bytes: 2 << 30,
            lease: Duration::from_millis(550),
            takeover_timeout: Duration::from_millis(400),
            max_clock_step: MAX_REQUEST_ID_AGE,
            time_chunk_entry_count: 8192,
        }
    }
}
