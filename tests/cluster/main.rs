//! Checks the promises on real processes, through the public interfaces.
//!
//! The modules under `stand_in` use the bucket stand-in's faults and counters. The others also run
//! on another S3 server: see `scripts/run-with-s3`.

mod expiry;
mod followers;
mod handoff;
mod http_requests;
mod maintenance;
mod nodes;
mod relays;
mod restart;
mod retention;
mod stand_in;
#[path = "../support/mod.rs"]
mod support;
mod tenants;
mod tls;
mod tokens;
mod transactions;
mod watches;
