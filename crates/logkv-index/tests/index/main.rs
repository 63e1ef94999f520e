//! Tests of the index through its public interface.

mod backups;
mod busy_stores;
mod cold_scans;
mod cost;
mod diffs;
mod faults;
mod fixture;
mod followers;
mod incremental_backups;
mod misplaced_objects;
mod parts;
mod past_reads;
mod paused_backups;
mod paused_commands;
mod promotions;
mod properties;
mod ranges;
mod shapes;
mod sink_contract;
mod slow_links;
mod sparse_scans;
mod state_runs;
mod support;
