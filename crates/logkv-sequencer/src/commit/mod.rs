//! Ordering writes, uploading segments and committing them. Only this module locks the appender.

mod admin_events;
mod admission;
mod appender;
mod bulk_fences;
mod clock_check;
mod deletions;
mod driver;
mod evaluation;
mod feed_credit;
mod head;
mod horizon;
mod log;
mod quotas;
mod recent_keys;
mod recent_prefixes;
mod recent_segments;
mod refusal_budgets;
mod refusals;
mod request_loader;
mod segment_usage;
mod settings;
mod storage_quotas;
mod tail_reads;
mod txid_range;
mod upload_forecast;
mod uploads;
pub mod window;
mod write_rates;
mod writers;

pub use txid_range::{ClaimTiming, TxidRange};

pub use self::admission::ReplicaRates;
pub use self::driver::start_log;
pub use self::horizon::Horizon;
pub use self::log::{ActiveLog, EpochStart, LogView};
pub use self::recent_segments::{LogVolume, RecentSegment, RecentSegments};
pub use self::segment_usage::SegmentWrites;
pub use self::tail_reads::SliceReader;
#[cfg(test)]
pub use self::upload_forecast::UploadTime;
pub use self::upload_forecast::{UploadForecast, UploadSamples};
pub use self::write_rates::{Backlog, get_min_rate};
