//! The delays by which the sequencer recognizes a slow node (journal/gray-failures.md).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use logkv_feed::NodeDelays;
use logkv_runtime::{Delay, DelayMeter, Instant, ProbeSchedule, ThreadPool};

use crate::node::NodeState;

/// A smaller rise of a mean delay waits for the periodic report.
const MIN_URGENT_RISE: Duration = Duration::from_micros(200);
const DISK_PROBES: ProbeSchedule =
    ProbeSchedule { interval: Duration::from_millis(50), tolerance: Duration::from_millis(4) };
/// A disk that no request has needed for this long delays nobody, and so is not probed.
const DISK_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct HealthMonitor {
    state: Arc<NodeState>,
    processor: DelayMeter,
    disk: DelayMeter,
    is_disk_probed: Arc<AtomicBool>,
    disk_read_count: u64,
    /// When the probes of the disk end, unless it is needed again.
    disk_idle_instant: Instant,
    /// As of the last [`Self::update_delays`].
    pub delays: NodeDelays,
    /// For each resource, its delay at the last urgent report, with the lowest mean since.
    baselines: [Delay; 2],
}

impl HealthMonitor {
    pub fn start(state: &Arc<NodeState>) -> Self {
        let is_disk_probed = Arc::<AtomicBool>::default();
        let (cache, is_probed) = (state.cache.clone(), is_disk_probed.clone());
        let probe_disk = move || {
            let cache = is_probed.load(Relaxed).then(|| cache.clone());
            async move {
                if let Some(cache) = cache {
                    cache.probe_disk().await;
                }
            }
        };
        let environment = state.environment.with_pool(ThreadPool::Control);
        Self {
            state: state.clone(),
            processor: DelayMeter::start_for_processor(&environment),
            disk: DelayMeter::start(&environment, DISK_PROBES, probe_disk),
            is_disk_probed,
            disk_read_count: 0,
            disk_idle_instant: Instant::default(),
            delays: NodeDelays::default(),
            baselines: Default::default(),
        }
    }

    /// Returns whether a report is urgent. That includes a rise without a stall, or the first of many
    /// nodes that become slow together would be compared with the others' old delays.
    pub fn update_delays(&mut self, now: Instant) -> bool {
        let NodeState { cache, log, .. } = &*self.state;
        let read_count = cache.get_disk_read_count();
        // A slow node gets no reads, and only its probes show a recovery.
        if std::mem::replace(&mut self.disk_read_count, read_count) != read_count
            || log.get_view().slow_nodes.contains(&log.get_node_id())
        {
            self.disk_idle_instant = now + DISK_IDLE_TIMEOUT;
        }
        self.is_disk_probed.store(now < self.disk_idle_instant, Relaxed);
        self.delays.disk = self.disk.measure_delay(now);
        self.delays.processor = self.processor.measure_delay(now);
        let mut is_urgent = false;
        for (baseline, (resource, delay)) in
            self.baselines.iter_mut().zip(self.delays.list_resources())
        {
            metrics::gauge!("logkv_probe_delay_seconds", "resource" => resource).set(delay.mean);
            let has_changed = delay.is_stalling() != baseline.is_stalling()
                || delay.mean > baseline.mean * 3 / 2 + MIN_URGENT_RISE;
            if has_changed || delay.mean < baseline.mean {
                *baseline = delay;
            }
            is_urgent |= has_changed;
        }
        is_urgent
    }
}
