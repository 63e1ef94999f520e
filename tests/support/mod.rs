//! Runs the real binary as a cluster of processes, injects faults and checks the answers.
#![allow(dead_code, unused_imports, reason = "each test binary uses a part")]

mod bucket;
mod cluster;
mod process;
mod proxy;
mod workload;

use std::time::{Duration, Instant};

pub use self::bucket::create_bucket_variables;
pub use self::cluster::{Cluster, Description};
pub use self::process::{CLUSTER_SECRET, Process, create_command, is_running, send_signal};
pub use self::proxy::Proxy;
pub use self::workload::{
    Ledger, Workload, create_get_request, read_history, read_snapshot, require_retryable,
};

/// Bounds every wait, so that a test fails instead of hanging. It is not a speed requirement.
pub const TIMEOUT: Duration = Duration::from_secs(90);

/// Polls until `get_result` returns a value.
pub async fn wait_for_value<T>(
    description: &str,
    mut get_result: impl AsyncFnMut() -> Option<T>,
) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(result) = get_result().await {
            return result;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        sleep_ms(25).await;
    }
}

/// Polls until `is_done` returns true.
pub async fn wait_until(description: &str, mut is_done: impl AsyncFnMut() -> bool) {
    wait_for_value(description, async || is_done().await.then_some(())).await;
}

/// Fails the test if `future` takes longer than [`TIMEOUT`].
pub async fn run_with_timeout<T>(description: &str, future: impl Future<Output = T>) -> T {
    let result = tokio::time::timeout(TIMEOUT, future).await;
    result.unwrap_or_else(|_| panic!("timed out waiting until {description}"))
}

pub async fn sleep_ms(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}
