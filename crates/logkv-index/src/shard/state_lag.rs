//! How far the state runs are behind the writes (journal/state-lag.md).
//!
//! The *lag* is the size of the deltas after the state runs, as a share of those runs. Each byte of them takes disk
//! space, memory for its key and reads of scans. A delete does not raise it, whatever it frees.

use std::collections::BTreeMap;

use logkv_protocol::HashRange;
use parking_lot::Mutex;

use super::Window;
use crate::manifest::{Manifest, RunMeta};
use crate::{IndexConfig, IndexContext, ShardIndex};

/// Between these lags of a node, compactions get more and more of a congested disk. The first is the mean of
/// a node that keeps up, and at the second the deltas cost more reads than their compaction.
const URGENT_LAGS: (f64, f64) = (0.1, OVERDUE_LAG);
pub(crate) const OVERDUE_LAG: f64 = 0.3;

#[derive(Clone, Copy, Default)]
struct StateSizes {
    state_run_bytes: u64,
    delta_bytes: u64,
}

impl StateSizes {
    /// Returns zeros without a state run, since a first base may take hours and loses nothing by that. Deltas
    /// that are too small for a state run do not count, since none would end their lag.
    fn measure_runs<'a>(
        runs: impl Iterator<Item = &'a RunMeta>,
        range: HashRange,
        config: &IndexConfig,
    ) -> Self {
        let mut sizes = Self::default();
        for run in runs {
            match run.is_state_run() {
                true => sizes.state_run_bytes += run.get_size(range).max(1),
                false => sizes.delta_bytes += run.get_size(range),
            }
        }
        if sizes.delta_bytes < config.min_state_run_bytes {
            sizes.delta_bytes = 0;
        }
        if sizes.state_run_bytes == 0 { Self::default() } else { sizes }
    }

    fn get_lag(self) -> f64 {
        self.delta_bytes as f64 / self.state_run_bytes.max(1) as f64
    }
}

/// Returns the lag of a shard whose current state is `runs`.
pub(crate) fn measure_state_lag<'a>(
    runs: impl Iterator<Item = &'a RunMeta>,
    range: HashRange,
    config: &IndexConfig,
) -> f64 {
    StateSizes::measure_runs(runs, range, config).get_lag()
}

/// The sizes of the runs that each replica reads, by its seed. So they also show a download that lags.
#[derive(Default)]
pub(crate) struct StateLagTable(Mutex<BTreeMap<u64, StateSizes>>);

impl IndexContext {
    /// Returns the lag of all replicas together.
    pub fn get_state_lag(&self) -> f64 {
        let mut sum = StateSizes::default();
        for sizes in self.state_lags.0.lock().values() {
            sum.state_run_bytes += sizes.state_run_bytes;
            sum.delta_bytes += sizes.delta_bytes;
        }
        // A small state does not lag because of one round of flushes.
        sum.state_run_bytes = sum.state_run_bytes.max(self.config.flush_size_bytes);
        sum.get_lag()
    }
}

impl ShardIndex {
    /// Records the `window` that serves the replica's reads, or `None` once it closes.
    pub(super) fn update_state_lag(&self, window: Option<&Window>) {
        let context = &self.context;
        match window {
            Some(window) => {
                let sizes = StateSizes::measure_runs(
                    window.runs.iter().map(|run| &*run.meta),
                    self.range,
                    &context.config,
                );
                context.state_lags.0.lock().insert(self.seed, sizes)
            }
            None => context.state_lags.0.lock().remove(&self.seed),
        };
        let (low, high) = URGENT_LAGS;
        context
            .cache
            .set_rewrite_urgency(((context.get_state_lag() - low) / (high - low)).clamp(0.0, 1.0));
    }

    /// Returns the lag by which the sequencer slows the shard's writes. One shard may lag while its node has the
    /// capacity for that, and only the shards that lag are slowed.
    pub(crate) fn compute_lag_percent(&self, manifest: &Manifest) -> u8 {
        let runs = manifest.iterate_state_window().map(|run| &**run);
        let lag = measure_state_lag(runs, self.range, &self.context.config);
        (100.0 * lag.min(self.context.get_state_lag())) as u8
    }
}
