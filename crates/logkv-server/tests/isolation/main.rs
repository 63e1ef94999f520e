//! What one caller's waiting requests and unread responses may cost others, in virtual time.

mod access;
mod batch_sizes;
mod client_paths;
mod conditions;
mod delayed_attempts;
mod disk_reads;
mod idle_moves;
mod node_clocks;
mod open_streams;
mod read_limits;
mod reflection;
mod refused_writes;
mod remote_pacing;
mod shares;
mod size_measurements;
mod slow_links;
mod streams;
mod support;
mod timeouts;
mod turns;
mod unread_input;
mod unread_responses;
