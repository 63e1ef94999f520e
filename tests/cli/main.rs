//! Runs every client command of the real binary against `logkv up`.

mod admin;
mod audit;
mod export;
mod git_history;
mod import;
mod keys;
mod listings;
mod migration;
mod misreads;
mod output;
mod restore;
mod runner;
mod streams;
#[path = "../support/mod.rs"]
mod support;
mod tenant_floor;
mod undo;
mod usage;
