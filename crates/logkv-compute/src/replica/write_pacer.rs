//! Paces the heaviest writers of a shard to the rate at which its replica applies writes.
//!
//! One task applies a shard's slices, and every latest read of the shard waits once that task is a commit
//! behind. The sequencer's backpressure bounds only the tail, which takes seconds to fill. So the node that
//! takes a write charges it the measured time per byte (journal/bursts.md).

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use logkv_protocol::limits::MAX_BACKPRESSURE_DELAY;
use logkv_protocol::{Error, Result, TenantHash};
use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// The share of the time that writes may keep the task busy. Another replica may be half as fast.
const MAX_UTILIZATION: f64 = 0.5;
/// The time constant of the measurements.
const DECAY_TIME: Duration = Duration::from_millis(100);
/// How far the schedule may be ahead of the clock before a write waits. It is well below a commit's time.
pub(super) const BURST_DURATION: Duration = Duration::from_millis(50);
/// A tenant with a smaller share of the shard's recent bytes never waits.
const MIN_PACED_SHARE: f64 = 0.125;
const TENANT_COUNTER_COUNT: usize = 64;
const MAX_WAITING_BYTES: usize = 64 << 20;

/// The sums decay exponentially.
struct PacerState {
    busy_time_s: f64,
    applied_bytes: f64,
    /// The offered bytes, by tenant hash.
    tenant_bytes: [f64; TENANT_COUNTER_COUNT],
    decay_instant: Instant,
    /// When the admitted writes would end at exactly [`MAX_UTILIZATION`].
    schedule_end: Instant,
}

impl PacerState {
    /// Returns whether the tenant is among the heaviest.
    fn count_write(&mut self, hash: TenantHash, size_bytes: usize) -> bool {
        let index = hash.0 as usize % TENANT_COUNTER_COUNT;
        self.tenant_bytes[index] += size_bytes as f64;
        self.tenant_bytes[index] >= MIN_PACED_SHARE * self.tenant_bytes.iter().sum::<f64>()
    }

    /// Decays the sums until `now`.
    fn decay_sums(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.decay_instant, now);
        let factor = (-elapsed.div_duration_f64(DECAY_TIME)).exp();
        self.busy_time_s *= factor;
        self.applied_bytes *= factor;
        self.tenant_bytes.iter_mut().for_each(|bytes| *bytes *= factor);
    }

    fn is_busy(&self) -> bool {
        self.busy_time_s / DECAY_TIME.as_secs_f64() > MAX_UTILIZATION / 2.0
    }

    /// Returns the seconds per byte.
    fn get_cost(&self) -> f64 {
        self.busy_time_s / self.applied_bytes.max(1.0)
    }

    /// The schedule is bounded, since an estimate from small writes overstates the cost of a large one.
    fn charge_write(&mut self, size_bytes: usize, now: Instant) {
        let cost_s = size_bytes as f64 * self.get_cost();
        let end = self.schedule_end.max(now) + Duration::from_secs_f64(cost_s / MAX_UTILIZATION);
        self.schedule_end = end.min(now + BURST_DURATION + DECAY_TIME);
    }

    fn compute_delay(&self, now: Instant) -> Duration {
        self.schedule_end - (now + BURST_DURATION)
    }
}

pub(crate) struct WritePacer {
    /// Whether the node has reads or watches. Without them, a lag delays nobody.
    pub has_readers: AtomicBool,
    /// Whether writes are counted, which takes a lock.
    is_active: AtomicBool,
    state: Mutex<PacerState>,
    /// Held by the first of the waiting writes.
    turn: tokio::sync::Mutex<()>,
    /// One permit for each byte that may still wait.
    queue_capacity: Semaphore,
}

impl Default for WritePacer {
    fn default() -> Self {
        let (busy_time_s, applied_bytes, decay_instant, schedule_end) = Default::default();
        let tenant_bytes = [0.0; TENANT_COUNTER_COUNT];
        let state =
            PacerState { busy_time_s, applied_bytes, tenant_bytes, decay_instant, schedule_end };
        let (has_readers, is_active, turn) = Default::default();
        let queue_capacity = Semaphore::new(MAX_WAITING_BYTES);
        Self { has_readers, is_active, state: Mutex::new(state), turn, queue_capacity }
    }
}

impl WritePacer {
    /// Records that the task was busy from `start` to `end`, and appended `size_bytes`.
    pub fn record_work(&self, start: Instant, end: Instant, size_bytes: usize) {
        let state = &mut *self.state.lock();
        state.decay_sums(end);
        // A longer time was a pause of the process.
        state.busy_time_s += (end - start).min(DECAY_TIME).as_secs_f64();
        state.applied_bytes += size_bytes as f64;
        self.is_active.store(state.is_busy() && self.has_readers.load(Relaxed), Relaxed);
    }

    /// Returns the measured seconds per byte, if the task is busy. It ignores `has_readers`, since other
    /// nodes can send many seconds of work before a first read is counted.
    pub fn get_active_cost(&self) -> Option<f64> {
        let state = self.state.lock();
        state.is_busy().then(|| state.get_cost())
    }

    /// Replaces the measurements with the [`Self::get_active_cost`] of another node.
    pub fn set_remote_cost(&self, cost: Option<f64>, now: Instant) {
        let mut state = self.state.lock();
        state.decay_sums(now);
        (state.busy_time_s, state.applied_bytes) = (cost.unwrap_or(0.0), 1.0);
        self.is_active.store(cost.is_some(), Relaxed);
    }

    /// Returns whether writes must pass [`Self::try_admit_write`].
    pub fn is_active(&self) -> bool {
        self.is_active.load(Relaxed)
    }

    /// Returns whether a write may be sent `now`. Otherwise it must call [`Self::wait_for_turn`].
    pub fn try_admit_write(&self, hash: TenantHash, size_bytes: usize, now: Instant) -> bool {
        let mut state = self.state.lock();
        let has_queue = self.queue_capacity.available_permits() < MAX_WAITING_BYTES;
        if state.count_write(hash, size_bytes) && (has_queue || !state.compute_delay(now).is_zero())
        {
            return false;
        }
        state.charge_write(size_bytes, now);
        true
    }

    /// Waits until writes of `size_bytes` may be sent, and then for `catch_up`, since a task that lacks a core
    /// lags without being busy. Fails at once if too many bytes wait already.
    pub async fn wait_for_turn(
        &self,
        environment: &Environment,
        size_bytes: usize,
        catch_up: impl Future<Output = ()>,
    ) -> Result<()> {
        let _permits = self.queue_capacity.try_acquire_many(size_bytes as u32).map_err(|_| {
            let message =
                format!("over {MAX_WAITING_BYTES} bytes of writes wait for the tenant's shard");
            Error::throttled(message, MAX_BACKPRESSURE_DELAY)
        })?;
        let _turn = self.turn.lock().await;
        let delay = self.state.lock().compute_delay(environment.get_instant());
        if !delay.is_zero() {
            environment.sleep(delay).await;
        }
        catch_up.await;
        self.state.lock().charge_write(size_bytes, environment.get_instant());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use logkv_runtime::testing::TestNetwork;

    use super::*;

    const MIB: usize = 1 << 20;

    #[tokio::test(start_paused = true)]
    async fn heavy_tenant_gets_half_of_the_measured_rate_and_a_light_one_never_waits() {
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let (pacer, start) = (WritePacer::default(), environment.get_instant());
        // The task takes 5 ms for each MiB.
        for has_readers in [false, true] {
            pacer.has_readers.store(has_readers, Relaxed);
            pacer.record_work(start, start + Duration::from_millis(50), 10 * MIB);
            assert_eq!(pacer.is_active(), has_readers);
        }
        let admit_write = |_: &usize| pacer.try_admit_write(TenantHash(1), MIB, start);
        assert_eq!((0..100).filter(admit_write).count(), 6);
        assert!(pacer.try_admit_write(TenantHash(2), 1000, start));
        let results =
            join_all((0..100).map(|_| pacer.wait_for_turn(&environment, MIB, async {}))).await;
        assert_eq!(results.iter().flatten().count(), MAX_WAITING_BYTES / MIB);
        let duration_ms = (environment.get_instant() - start).as_millis();
        assert!((635..645).contains(&duration_ms), "64 MiB took {duration_ms} ms");
    }
}
