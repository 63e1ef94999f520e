//! The delays by which the sequencer recognizes a slow node (journal/gray-failures.md).

use std::time::Duration;

use logkv_feed::NodeDelays;
use logkv_runtime::{Delay, DelayMeter, Instant};

use crate::node::NodeState;

/// A smaller rise of a mean delay waits for the periodic report.
const MIN_URGENT_RISE: Duration = Duration::from_micros(200);

pub(crate) struct HealthMonitor {
    processor: DelayMeter,
    /// As of the last [`Self::update_delays`].
    pub delays: NodeDelays,
    /// For each resource, its delay at the last urgent report, with the lowest mean since.
    baselines: [Delay; 2],
}

impl HealthMonitor {
    pub fn start(state: &NodeState) -> Self {
        Self {
            processor: DelayMeter::start_for_processor(&state.environment),
            delays: NodeDelays::default(),
            baselines: Default::default(),
        }
    }

    /// Returns whether a report is urgent. That includes a rise without a stall, or the first of many
    /// nodes that become slow together would be compared with the others' old delays.
    pub fn update_delays(&mut self, now: Instant) -> bool {
        self.delays.processor = self.processor.measure_delay(now);
        let mut is_urgent = false;
        for (baseline, (resource, delay)) in
            self.baselines.iter_mut().zip(self.delays.list_resources())
        {
            metrics::gauge!("logkv_probe_delay_seconds", "resource" => resource).set(delay.mean);
            let has_changed = delay.is_stalling != baseline.is_stalling
                || delay.mean > baseline.mean * 3 / 2 + MIN_URGENT_RISE;
            if has_changed || delay.mean < baseline.mean {
                *baseline = delay;
            }
            is_urgent |= has_changed;
        }
        is_urgent
    }
}
