//! Commit times, checkpoints, the retention floor, and deleting what has expired.

pub mod clock;
pub mod maintenance;
pub mod times;
