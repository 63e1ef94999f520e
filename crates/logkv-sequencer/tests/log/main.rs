//! Real sequencers and log clients on virtual time, with S3's latencies.
#![allow(clippy::disallowed_methods, reason = "tests run on Tokio's paused clock")]

mod activity;
mod backpressure;
mod bucket_mistakes;
mod bulk_deletions;
mod bulk_fences;
mod challenges;
mod clock_steps;
mod clock_takeovers;
mod clones;
mod expired_epochs;
mod failover;
mod fairness;
mod feed;
mod foreign_objects;
mod formats;
mod full_bucket;
mod latency;
mod leading_request_ids;
mod node_feeds;
mod node_losses;
mod placement;
mod quotas;
mod read_horizons;
mod refusals;
mod replaced_connections;
mod request_ids;
mod restores;
mod retention;
mod settings;
mod shared_writes;
mod slow_uploads;
mod standbys;
mod support;
mod view_leases;
mod writes;
