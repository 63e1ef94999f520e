//! The commands that run one process of a cluster.

pub mod bucket;
pub mod cache_directories;
pub mod compute;
pub mod machine;
mod memory;
pub mod network;
pub mod process;
pub mod secrets;
pub mod sequencer;
pub mod storage;
pub mod tls;
