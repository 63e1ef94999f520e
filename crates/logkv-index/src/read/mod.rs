//! Reads, which merge the tail with the layers.
//!
//! The caller guarantees that every txid is at most [`crate::ShardIndex::get_applied_txid`]. Each
//! future is ready on its first poll if the data is cached, and otherwise fetches from all runs at once.

mod aggregate;
mod batch_get;
mod cached_scan;
mod changed_keys;
mod diff;
mod get;
mod history;
mod matches;
mod merge;
mod past;
mod prefetch;
mod read_ahead;
mod reverse_history;
mod scan;
mod shadowed_ranges;
mod staged_gets;
mod tenant_size;
mod tenants;
mod timers;

pub use aggregate::AggregatePage;
pub use diff::DiffPage;
pub use get::Version;
pub use history::{HistoryPage, HistoryQuery, HistoryRecords};
pub use merge::RangeQuery;
pub(crate) use read_ahead::ReadAheadTable;
pub use reverse_history::ReverseHistoryPage;
pub use scan::ScanPage;
pub(crate) use shadowed_ranges::add_liveness;
pub use staged_gets::{GetOutcome, GetRequest, StagedGets};
pub use timers::NewTimers;
pub(crate) use timers::iterate_timers;

use crate::PREFIX_END;
