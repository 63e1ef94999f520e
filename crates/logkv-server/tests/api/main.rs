//! Tests of the public interfaces, on a cluster that runs in this process over loopback sockets.

mod aggregates;
mod connections;
mod decoders;
mod diagnosis;
mod failover;
mod grpc;
mod headers;
mod limits;
mod memory;
mod model;
mod nginx;
mod operations;
mod parsers;
mod prefix_conditions;
mod ranges;
mod rest;
mod reverse_history;
mod store_identity;
mod support;
mod tls;
mod tokens;
mod txid_gaps;
mod watches;
