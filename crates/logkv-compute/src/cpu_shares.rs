//! Measures the CPU time of each tenant's long reads, and keeps a costly tenant's off the request threads.
//!
//! A request waits for whatever its thread is running. The kernel preempts the threads of [`ThreadPool::Bulk`]
//! instead, so the work there uses only the time that other requests leave (journal/tenant-costs.md).

use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use logkv_protocol::{Tenant, TenantHash};
use logkv_runtime::{Instant, Task, ThreadPool, measure_cpu_time, sample_cpu_time};

use crate::node::NodeState;

/// A tenant's long reads may use the inverse of this share of one request thread, and [`BURST_TIME`] at once.
const SHARE_DIVISOR: u32 = 50;
const BURST_TIME: Duration = Duration::from_millis(2);
/// A tenant that has stopped is within its share again after this long.
const MAX_DEBT: Duration = Duration::from_secs(10);
const SLOT_COUNT: usize = 1 << 14;

/// For each tenant, the time in microseconds at which its share will have covered its use. Tenants with one
/// slot have one share.
pub(crate) struct CpuShares(Box<[AtomicU64]>);

impl Default for CpuShares {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect())
    }
}

fn convert_instant(instant: Instant) -> u64 {
    instant.since_origin().as_micros() as u64
}

impl CpuShares {
    fn get_slot(&self, hash: TenantHash) -> &AtomicU64 {
        &self.0[hash.0 as usize % SLOT_COUNT]
    }

    fn add_cpu_time(&self, hash: TenantHash, cpu_time: Duration, now: Instant) {
        self.get_slot(hash).update(Relaxed, Relaxed, |end_us| {
            let start = Instant::from_origin(Duration::from_micros(end_us)).max(now);
            convert_instant((start + cpu_time * SHARE_DIVISOR).min(now + MAX_DEBT))
        });
    }

    fn is_exceeded(&self, hash: TenantHash, now: Instant) -> bool {
        self.get_slot(hash).load(Relaxed) > convert_instant(now + BURST_TIME * SHARE_DIVISOR)
    }
}

/// How the CPU time of some work is counted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Metering {
    /// It is too short to measure each time.
    Sampled,
    Exact,
    /// Like `Exact`, and against the tenant's share.
    Shared,
}

impl NodeState {
    /// Returns the output of `work`, and counts its CPU time for `tenant`, also if it is cancelled.
    pub fn meter_work<F: Future>(
        &self,
        tenant: Tenant<'_>,
        metering: Metering,
        mut work: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> {
        let is_exact = metering != Metering::Sampled && !self.environment.is_simulated();
        std::future::poll_fn(move |context| {
            let poll = || work.as_mut().poll(context);
            let (poll, cpu_time) =
                if is_exact { measure_cpu_time(poll) } else { sample_cpu_time(poll) };
            if !cpu_time.is_zero() {
                self.log.get_activity().count_cpu_time(tenant, cpu_time);
                if metering == Metering::Shared {
                    self.cpu_shares.add_cpu_time(
                        tenant.hash,
                        cpu_time,
                        self.environment.get_instant(),
                    );
                }
            }
            poll
        })
    }

    /// Returns whether the long reads of the tenant with `hash` must use [`Self::spawn_bulk_task`].
    pub fn has_used_cpu_share(&self, hash: TenantHash) -> bool {
        self.cpu_shares.is_exceeded(hash, self.environment.get_instant())
    }

    pub fn spawn_bulk_task<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        metrics::counter!("logkv_bulk_reads_total").increment(1);
        self.environment.with_pool(ThreadPool::Bulk).spawn_task(work)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_costly_tenant_exceeds_its_share_and_only_for_a_bounded_time() {
        let (shares, mut now) = (CpuShares::default(), Instant::default());
        let (costly, frequent, step) = (TenantHash(1), TenantHash(2), Duration::from_millis(10));
        for step_index in 0..10_000 {
            now = now + step;
            shares.add_cpu_time(frequent, step / 100, now);
            if step_index % 100 == 0 {
                shares.add_cpu_time(costly, 10 * step, now);
            }
            assert!(shares.is_exceeded(costly, now) && !shares.is_exceeded(frequent, now));
        }
        assert!(!shares.is_exceeded(costly, now + MAX_DEBT));
    }
}
