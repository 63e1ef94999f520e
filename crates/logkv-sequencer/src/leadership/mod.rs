//! Claiming an epoch, fencing its predecessors, and proving that no successor exists.

pub mod challenges;
pub mod continuity;
pub mod election;
pub mod handoff;
pub mod heartbeats;
pub mod lease;
pub mod probes;
pub mod promotion;
mod reachability;
mod recent_uploads;
pub mod slow_holder;
pub mod standby;
pub mod standby_reports;
pub mod takeover;
pub mod term;
