//! An S3-compatible service that stores one bucket in a directory, for development, tests and
//! benchmarks.
//!
//! A request passes through these modules:
//!
//! 1. `server` runs it in its own task, so that it takes effect even if the client disconnects.
//! 2. `s3s` checks its signature and parses it, and `operations` implements it.
//! 3. `injector` decides its latency and whether it fails, from the `profile`, the `throttle` and
//!    the `faults`.
//! 4. `store` applies it durably.
//!
//! `control` serves the `statistics`, sets the faults and empties the bucket.

mod control;
mod delete_markers;
mod faults;
mod google;
mod injector;
mod operations;
mod paths;
mod profile;
mod server;
mod spare_files;
mod statistics;
mod store;
mod throttle;
mod transfer;
mod unsorted_listing;

pub use faults::{Fault, FaultAction, Method};
pub use profile::Profile;
pub use server::{BucketConfig, BucketServer};
pub use statistics::{Counters, Statistics};
pub use store::{lock_directory, lock_directory_shared};

#[cfg(test)]
mod profile_tests;
