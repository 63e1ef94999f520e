//! Access to the bucket: single attempts ([`Bucket`]), retries, hedging and request limits
//! ([`BucketClient`]), and a local disk cache of immutable objects ([`ObjectCache`]).

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod absence;
mod bucket;
mod cache;
mod client;
mod cloud;
mod download_rate;
mod download_window;
pub mod envelope;
mod hedging;
mod limiter;
mod listing;
mod memory;
mod outage;
mod pacer;
mod progress;
mod rate_probe;
mod striped;
#[cfg(feature = "testing")]
pub mod testing;
mod transfer_window;

pub use absence::AbsenceDetectingBucket;
pub use bucket::{
    Bucket, BucketError, ObjectInfo, PROBE_PREFIX, QueueRefusal, allow_absence, allow_damage,
};
pub use cache::{
    CacheConfig, CacheDirectory, CacheQuota, CacheStatistics, CachedObject, DiskRead,
    MAX_QUEUE_DELAY, ObjectCache, READ_AHEAD_BYTES, Residency, Urgency, batch_disk_reads,
    charge_read, charge_tenant, has_pending_disk_reads, mark_snapshot_as_old,
};
pub use client::{BucketClient, CreateOutcome, NAME_WRITE_INTERVAL};
pub use cloud::{Cloud, CloudBucket, CloudSettings, SettingsError};
pub use limiter::Priority;
pub use memory::MemoryBucket;
pub use outage::OutagePolicy;
pub use progress::record_transferred_bytes;
pub use striped::StripedBucket;
pub use transfer_window::TransferWindow;
