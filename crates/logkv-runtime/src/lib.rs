//! The environment that every component is given instead of calling the operating system.
//!
//! An [`Environment`] supplies clocks, timers, random numbers, task spawning and sockets. Production
//! code uses [`Environment::from_system`]. The simulator implements [`Platform`] and [`Network`] on
//! virtual time, so that the same components run deterministically and can be paused, killed or
//! given a faulty clock.

mod background_output;
mod backlog;
mod backoff;
mod connect;
mod core_wait;
mod cores;
mod cpu_time;
mod delay_meter;
mod environment;
mod hash;
mod hyper_support;
mod interleave;
mod network;
mod optional_syscalls;
mod precise_timer;
mod prefetch;
mod prefetch_table;
mod problems;
mod rate_limit;
#[cfg(target_os = "linux")]
mod request_threads;
mod resolver;
mod scheduling;
mod shared_cores;
mod slots;
mod system;
mod tenant_queue;
#[cfg(feature = "testing")]
pub mod testing;
mod threads;
mod time;
mod tls;

pub use background_output::{BACKGROUND_STDERR, BACKGROUND_STDOUT, BackgroundOutput};
pub use backlog::{BacklogPacer, HeldRequests};
pub use backoff::Backoff;
pub use core_wait::read_core_wait;
pub use cores::{
    ClusterCores, GeneratorCores, claim_request_core, set_request_thread_hook, start_core_placement,
};
pub use cpu_time::{charge_poll, measure_cpu_time, sample_cpu_time};
pub use delay_meter::{DELAY_WINDOW, Delay, DelayMeter, ProbeSchedule};
pub use environment::{Environment, Platform, Task, TimeoutError, is_background_task};
pub use hash::{HashMap, HashSet};
pub use hyper_support::HyperTimer;
pub use interleave::{
    PrefetchWait, end_attempt, end_memory_attempt, interleave, poll_in_turns, try_without_bucket,
    try_without_waiting, wait_for_prefetch, wait_for_prefetches, wait_for_value,
};
pub use network::{Connection, Listener, Network, Transport, is_loopback_address};
pub use optional_syscalls::OptionalSyscall;
pub use precise_timer::sleep_precisely;
pub use prefetch::{defer_prefetches, prefetch_memory, prefetch_value, search_cold_items};
pub use prefetch_table::{PrefetchTable, SlotIndex};
pub use problems::Problem;
pub use rate_limit::RateLimiter;
#[cfg(target_os = "linux")]
pub use request_threads::RequestThreads;
pub use resolver::resolve_address;
pub use shared_cores::{ImmediateWakes, get_wake_interval, share_cores};
pub use slots::SlotTable;
pub use system::{LISTEN_BACKLOG, SystemPlatform, TcpNetwork, bind_socket};
pub use tenant_queue::{QueueLimits, QueuedRequest, TenantQueue};
pub use threads::{
    BlockingPool, STREAM_THREAD_NAME, ThreadPool, WORKER_THREAD_NAME, start_node_threads,
};
pub use time::Instant;
pub use tls::{
    TlsError, TlsIdentity, TlsNetwork, create_tls_connector, is_tls_mismatch, start_tls,
};
pub use tokio_rustls::TlsConnector;
