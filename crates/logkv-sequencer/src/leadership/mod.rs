//! Claiming an epoch, fencing its predecessors, and proving that no successor exists.

pub mod challenges;
mod check_schedule;
pub mod continuity;
pub mod election;
pub mod handoff;
pub mod handoff_requests;
pub mod heartbeats;
pub mod inherited_log;
pub mod lease;
pub mod log_end;
pub mod probes;
pub mod promotion;
mod reachability;
mod seal_checks;
pub mod slow_holder;
pub mod standby;
pub mod standby_reports;
pub mod takeover;
pub mod term;
