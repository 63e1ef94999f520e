//! Tests of backups, followers and promotions, on the store of the index's tests.

mod backups;
mod busy_stores;
#[path = "../../../logkv-index/tests/index/destination.rs"]
mod destination;
#[allow(dead_code, reason = "the index's tests use the rest")]
#[path = "../../../logkv-index/tests/index/fixture.rs"]
mod fixture;
mod followers;
mod incremental_backups;
mod parts;
mod paused_backups;
mod paused_commands;
mod promotions;
mod slow_sources;
#[path = "../../../logkv-index/tests/index/support/mod.rs"]
mod support;
