//! How long the placement stays as it is after nodes have disconnected. It does no I/O.
//!
//! When most nodes fall silent at once, or all disconnect, the likely cause is a pause or a partition of
//! the sequencer. The nodes then still hold their shards, and the first to be connected would get them all.

use std::time::Duration;

use logkv_runtime::Instant;

/// The nodes that one fault disconnects time out, or reconnect, within this interval of each other.
const NODE_LOSS_GRACE: Duration = Duration::from_millis(250);
/// Longer than a node takes to reconnect, and than a standby takes to report the nodes that wait for it.
const NODE_RETURN_GRACE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct NodeCounts {
    /// The nodes that the placement was made for.
    pub placed: usize,
    pub connected: usize,
    /// The nodes that have timed out since the placement.
    pub silent: usize,
}

#[derive(Default)]
pub struct LossGrace {
    /// When the current loss began, and how long the placement waits from then.
    loss: Option<(Instant, Duration)>,
}

impl LossGrace {
    pub fn should_wait(&mut self, counts: NodeCounts, now: Instant) -> bool {
        let (start, grace) = self.loss.get_or_insert((now, NODE_LOSS_GRACE));
        if counts.connected == 0 {
            *start = now;
        }
        if counts.connected == 0 || counts.silent > counts.connected {
            *grace = NODE_RETURN_GRACE;
        }
        let should_wait = counts.connected < counts.placed && now - *start < *grace;
        self.loss.take_if(|_| !should_wait);
        should_wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how long a placement for five nodes waits, given the connected and the silent ones.
    fn find_wait_ms(get_counts: fn(u64) -> (usize, usize)) -> Option<u64> {
        let mut grace = LossGrace::default();
        (0..10_000).step_by(50).find(|&time_ms| {
            let (connected, silent) = get_counts(time_ms);
            let now = Instant::from_origin(Duration::from_millis(time_ms));
            !grace.should_wait(NodeCounts { placed: 5, connected, silent }, now)
        })
    }

    #[test]
    fn only_a_loss_that_may_be_the_sequencers_fault_has_the_long_grace() {
        assert_eq!(find_wait_ms(|_| (5, 0)), Some(0));
        assert_eq!(find_wait_ms(|_| (3, 2)), Some(250));
        assert_eq!(find_wait_ms(|_| (2, 0)), Some(250));
        assert_eq!(find_wait_ms(|_| (2, 3)), Some(2000));
        assert_eq!(find_wait_ms(|time_ms| (usize::from(time_ms > 5000), 0)), Some(7000));
        assert_eq!(find_wait_ms(|time_ms| (time_ms as usize / 200, 0)), Some(1000));
    }
}
