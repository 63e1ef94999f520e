//! When the placement waits for a wave of joining or leaving nodes to end. It does no I/O.
//!
//! When hundreds of nodes restart, the first to report would otherwise get every shard, start to
//! download them all, and lose them a second later. The waits grow with the cluster's size, so a small
//! cluster hardly has any (journal/placement.md).

use std::collections::BTreeSet;
use std::time::Duration;

use logkv_runtime::Instant;

/// A wave changes more than one in this many nodes.
const NODES_PER_CHANGE: usize = 8;
/// A wave has ended when no node has joined or left for this long.
const QUIET_TIME_PER_NODE: Duration = Duration::from_millis(2);
const MAX_WAIT_PER_NODE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Churn {
    /// The start of the current wave, the time of its last change, and the node count since then.
    wave: Option<(Instant, Instant, usize)>,
}

impl Churn {
    /// Returns whether to keep the placement, given the URLs of the nodes that it was made for and of
    /// those that are connected. `min_expected_count` applies until there is a placement.
    pub fn should_wait(
        &mut self,
        placed_urls: &BTreeSet<&String>,
        current_urls: &BTreeSet<&String>,
        min_expected_count: usize,
        now: Instant,
    ) -> bool {
        let (count, expected_count) =
            (current_urls.len(), placed_urls.len().max(min_expected_count));
        let size = count.max(expected_count);
        let (start, change_instant, last_count) = self.wave.get_or_insert((now, now, count));
        if std::mem::replace(last_count, count) != count {
            *change_instant = now;
        }
        let change_count = placed_urls.symmetric_difference(current_urls).count();
        let is_wave = change_count * NODES_PER_CHANGE > size || change_count > 0 && *start < now;
        let is_changing = now - *change_instant < QUIET_TIME_PER_NODE * size as u32;
        let should_wait = size > NODES_PER_CHANGE
            && is_wave
            && (is_changing || 2 * count < expected_count)
            && now - *start < MAX_WAIT_PER_NODE * size as u32;
        self.wave.take_if(|_| !should_wait);
        should_wait
    }
}
