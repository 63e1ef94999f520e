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
/// The backlog at which a disk refuses reads. A probe passes that queue, so it understates their delay.
const REFUSING_DISK_DELAY: Duration = Duration::from_millis(100);
/// A disk reports that delay after refusals for this long, without a gap of [`MAX_REFUSAL_GAP`]. Shorter
/// periods follow any backlog, and withdrawing their nodes moves their load and their watches to the others.
const MIN_REFUSAL_TIME: Duration = Duration::from_secs(5);
const MAX_REFUSAL_GAP: Duration = Duration::from_millis(500);
/// A shorter lag of the feed may be that of a burst of writes, or of a catch-up after a takeover.
const FEED_LAG_TOLERANCE: Duration = Duration::from_secs(1);

/// When the disk is probed, and what is reported while it is not. It does no I/O.
#[derive(Default)]
struct DiskUse {
    read_count: u64,
    /// When the probes end, unless the disk is needed again.
    idle_instant: Instant,
    last_mean: Duration,
    refusal_count: u64,
    /// The first and the last of the refusals that have had no gap.
    refusal_period: Option<(Instant, Instant)>,
}

impl DiskUse {
    /// Returns whether the disk must be probed.
    fn update_use(&mut self, read_count: u64, has_slow_node: bool, now: Instant) -> bool {
        // A slow node gets no reads, so only probes show its recovery, or that the others are as slow.
        if std::mem::replace(&mut self.read_count, read_count) != read_count || has_slow_node {
            self.idle_instant = now + DISK_IDLE_TIMEOUT;
        }
        now < self.idle_instant
    }

    /// While the node `is_overloaded`, its threads are late for the disk too, so the load is the cause.
    fn update_refusals(&mut self, refusal_count: u64, is_overloaded: bool, now: Instant) {
        self.refusal_period.take_if(|(_, last)| is_overloaded || now - *last > MAX_REFUSAL_GAP);
        if std::mem::replace(&mut self.refusal_count, refusal_count) != refusal_count {
            self.refusal_period.get_or_insert((now, now)).1 = now;
        }
    }

    /// An idle disk stalls no request, but its last mean remains the reference for the other nodes.
    fn select_delay(&mut self, measured: Delay, now: Instant) -> Delay {
        if now >= self.idle_instant {
            return Delay { mean: self.last_mean, stalled_percent: 0 };
        }
        self.last_mean = measured.mean;
        match self.refusal_period.is_some_and(|(first, last)| last - first >= MIN_REFUSAL_TIME) {
            true => Delay { mean: measured.mean.max(REFUSING_DISK_DELAY), ..measured },
            false => measured,
        }
    }
}

pub(crate) struct HealthMonitor {
    state: Arc<NodeState>,
    processor: DelayMeter,
    disk: DelayMeter,
    is_disk_probed: Arc<AtomicBool>,
    disk_use: DiskUse,
    /// As of the last [`Self::update_delays`].
    pub delays: NodeDelays,
    /// For each resource, its delay at the last urgent report, with the lowest mean since.
    baselines: [Delay; 3],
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
            disk_use: DiskUse::default(),
            delays: NodeDelays::default(),
            baselines: Default::default(),
        }
    }

    /// Returns whether a report is urgent. That includes a rise without a stall, or the first of many
    /// nodes that become slow together would be compared with the others' old delays. `feed_lag` is
    /// the highest of the serving replicas.
    pub fn update_delays(&mut self, feed_lag: Option<Duration>, now: Instant) -> bool {
        let NodeState { cache, log, .. } = &*self.state;
        let has_slow_node = !log.get_view().slow_nodes.is_empty();
        let is_probed = self.disk_use.update_use(cache.get_disk_read_count(), has_slow_node, now);
        self.is_disk_probed.store(is_probed, Relaxed);
        let is_overloaded = self.state.admission.is_overloaded();
        self.disk_use.update_refusals(cache.get_disk_refusal_count(), is_overloaded, now);
        self.delays.disk = self.disk_use.select_delay(self.disk.measure_delay(now), now);
        self.delays.processor = self.processor.measure_delay(now);
        self.delays.feed = feed_lag.filter(|lag| *lag > FEED_LAG_TOLERANCE);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_refusals_without_overload_raise_the_delay_of_a_disk() {
        let delay = Delay { mean: Duration::from_millis(2), stalled_percent: 30 };
        let list_raised_ticks = |is_refusing: fn(u64) -> bool, is_overloaded| {
            let (mut disk_use, mut refusal_count) = (DiskUse::default(), 0);
            let is_raised = |&tick: &u64| {
                let now = Instant::from_origin(Duration::from_millis(100 * tick));
                refusal_count += u64::from(is_refusing(tick));
                disk_use.update_use(tick + 1, false, now);
                disk_use.update_refusals(refusal_count, is_overloaded, now);
                disk_use.select_delay(delay, now).mean == REFUSING_DISK_DELAY
            };
            (0..200).filter(is_raised).collect::<Vec<_>>()
        };
        assert_eq!(list_raised_ticks(|tick| tick < 100, false), Vec::from_iter(50..105));
        assert!(list_raised_ticks(|tick| tick < 100, true).is_empty());
        assert!(list_raised_ticks(|tick| tick % 40 < 30, false).is_empty());
    }

    #[test]
    fn idle_disk_is_probed_beside_a_slow_node_and_keeps_its_mean_delay() {
        let mut disk_use = DiskUse::default();
        let delay = Delay { mean: Duration::from_millis(10), stalled_percent: 100 };
        let start = Instant::from_origin(Duration::from_secs(1));
        assert!(!disk_use.update_use(0, false, start));
        assert!(disk_use.update_use(0, true, start));
        assert!(disk_use.select_delay(delay, start).is_stalling());
        let end = start + DISK_IDLE_TIMEOUT;
        assert!(!disk_use.update_use(0, false, end));
        let idle_delay = disk_use.select_delay(Delay::default(), end);
        assert!(!idle_delay.is_stalling() && !delay.is_far_above(idle_delay.mean));
    }
}
