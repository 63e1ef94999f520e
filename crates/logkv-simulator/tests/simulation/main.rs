//! Fixed seeds and scripted scenarios. Each runs under the random workload and ends with every
//! safety and liveness check, so a script asserts only what is specific to it.

mod at_most_once;
mod capacity;
mod clock_steps;
mod contention;
mod copies;
mod drain;
mod expiry;
mod fast_log;
mod gray_failures;
mod handoff;
mod idle_cluster;
mod index;
mod lagging_replicas;
mod large_cluster;
mod leases;
mod partitions;
mod pipelines;
mod promotions;
mod recovery;
mod relays;
mod restores;
mod retention;
mod seeds;
mod sequencer_partitions;
mod settings;
mod support;
mod tenants;
mod upgrades;
mod usage;
mod watch_moves;
mod zones;
