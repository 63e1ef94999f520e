//! How long a plan waits after nodes have connected or disconnected. It does no I/O.
//!
//! The nodes that one event affects do so at slightly different times. A plan in between would give every
//! shard to those that happen to be connected (journal/placement.md).

use std::time::Duration;

use logkv_runtime::Instant;

/// The nodes that one fault disconnects time out, or reconnect, within this interval of each other.
const MIN_QUIET_TIME: Duration = Duration::from_millis(250);
/// The time in which nodes find a new sequencer.
const RECONNECT_QUIET_TIME: Duration = Duration::from_millis(500);
/// For when the fault may be the sequencer's. A standby reports the nodes that wait for it sooner.
const MAX_QUIET_TIME: Duration = Duration::from_secs(2);
const QUIET_TIME_PER_CHANGE: Duration = Duration::from_millis(16);
const QUIET_TIME_PER_NODE: Duration = Duration::from_millis(2);
const MAX_WAIT_PER_NODE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub struct NodeCounts {
    /// The nodes of the last plan, or an estimate before the first.
    pub expected: usize,
    pub connected: usize,
    /// The nodes that have timed out since the last plan.
    pub silent: usize,
    /// The connections and unannounced disconnections since the last plan.
    pub changes: usize,
}

#[derive(Default)]
pub struct Settling(Option<Wait>);

struct Wait {
    start: Instant,
    change_count: usize,
    change_instant: Instant,
    had_no_node: bool,
}

impl Settling {
    /// Returns the state of a new sequencer that expects nodes.
    pub fn start_wait(now: Instant) -> Self {
        Self(Some(Wait { start: now, change_count: 0, change_instant: now, had_no_node: true }))
    }

    pub fn should_wait(&mut self, counts: NodeCounts, now: Instant) -> bool {
        let NodeCounts { expected, connected, silent, changes } = counts;
        if connected == 0 && expected > 0 {
            *self = Self::start_wait(now);
            return true;
        }
        let first = Wait { start: now, change_count: 0, change_instant: now, had_no_node: false };
        let wait = self.0.get_or_insert(first);
        if std::mem::replace(&mut wait.change_count, changes) != changes {
            wait.change_instant = now;
        }
        let node_count = expected.max(connected) as u32;
        let (max_wait, lacks_majority) = (MAX_WAIT_PER_NODE * node_count, 2 * connected < expected);
        let quiet_times = [
            (
                changes > 1,
                (QUIET_TIME_PER_CHANGE * changes as u32).min(QUIET_TIME_PER_NODE * node_count),
            ),
            (connected < expected, MIN_QUIET_TIME),
            (wait.had_no_node, RECONNECT_QUIET_TIME),
            (lacks_majority, max_wait),
            (lacks_majority && (wait.had_no_node || silent > connected), MAX_QUIET_TIME),
        ];
        let should_wait = changes > 0
            && now - wait.start < max_wait.max(MAX_QUIET_TIME)
            && quiet_times
                .iter()
                .any(|(applies, time)| *applies && now - wait.change_instant < *time);
        self.0.take_if(|_| !should_wait);
        should_wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how long a plan for five nodes waits, given the connected and the silent ones.
    fn find_wait_ms(get_counts: fn(u64) -> (usize, usize)) -> Option<u64> {
        let (mut settling, mut previous, mut changes) = (Settling::default(), 5, 0);
        (0..10_000).step_by(50).find(|&time_ms| {
            let (connected, silent) = get_counts(time_ms);
            changes += connected.abs_diff(std::mem::replace(&mut previous, connected));
            let now = Instant::from_origin(Duration::from_millis(time_ms));
            !settling.should_wait(NodeCounts { expected: 5, connected, silent, changes }, now)
        })
    }

    #[test]
    fn only_a_loss_that_may_be_the_sequencers_fault_has_the_long_wait() {
        assert_eq!(find_wait_ms(|_| (5, 0)), Some(0));
        assert_eq!(find_wait_ms(|_| (3, 2)), Some(250));
        assert_eq!(find_wait_ms(|_| (2, 0)), Some(250));
        assert_eq!(find_wait_ms(|_| (2, 3)), Some(2000));
        assert_eq!(find_wait_ms(|time_ms| (usize::from(time_ms > 5000), 0)), Some(7000));
        assert_eq!(find_wait_ms(|time_ms| ((time_ms as usize / 200).min(5), 0)), Some(1500));
    }
}
