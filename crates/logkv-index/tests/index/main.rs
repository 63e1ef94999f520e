//! Tests of the index through its public interface.

mod aggregates;
mod cached_scans;
mod cold_scans;
mod compacted_sizes;
mod concurrent_reads;
mod cost;
#[allow(dead_code, reason = "the tests of `logkv-copy` use the rest")]
mod destination;
mod diffs;
mod faults;
mod fixture;
mod key_ranges;
mod misplaced_objects;
mod past_reads;
mod properties;
mod ranges;
mod reverse_history;
mod shapes;
mod sink_contract;
mod slow_links;
mod sparse_scans;
mod state_runs;
mod support;
