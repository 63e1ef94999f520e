//! When a member changes its relay. It does no I/O.
//!
//! A member leaves a failed relay at once, and any other only for one that it has measured. So a slow sequencer, which
//! makes every relay seem slow, moves no member.

use std::collections::BTreeMap;
use std::time::Duration;

use logkv_log::shard::NodeId;
use logkv_runtime::Instant;

/// Several times the round trip through a relay between the zones of a region.
const SLOW_DELAY: Duration = Duration::from_millis(50);
/// A relay is slow once every round trip of this long has exceeded [`SLOW_DELAY`].
const SLOW_DURATION: Duration = Duration::from_millis(400);
/// How long a member that has a relay avoids one that has failed or was slow.
const REJECTION_DURATION: Duration = Duration::from_secs(30);

/// The recent round trips through one relay to the sequencer.
#[derive(Clone, Copy, Default)]
pub(super) struct RelayDelay {
    pub last: Duration,
    /// While `last` exceeds [`SLOW_DELAY`]: since when, and the shortest round trip since then.
    slow_period: Option<(Instant, Duration)>,
}

impl RelayDelay {
    pub fn record_round_trip(&mut self, delay: Duration, now: Instant) {
        let (start, min_delay) = self.slow_period.unwrap_or((now, delay));
        self.slow_period = (delay > SLOW_DELAY).then_some((start, min_delay.min(delay)));
        self.last = delay;
    }

    fn is_slow(self, now: Instant) -> bool {
        self.slow_period.is_some_and(|(start, _)| now - start >= SLOW_DURATION)
    }
}

/// A relay to which the member has a link.
pub(super) type MeasuredRelay = (NodeId, RelayDelay);

#[derive(Default)]
pub(super) struct RelaySelector {
    /// Best first.
    pub candidates: Vec<NodeId>,
    rejection_instants: BTreeMap<NodeId, Instant>,
}

impl RelaySelector {
    pub fn reject_relay(&mut self, id: NodeId, now: Instant) {
        self.rejection_instants.insert(id, now);
    }

    /// Returns the relay to measure now, if there is one.
    pub fn find_trial(&mut self, current: Option<MeasuredRelay>, now: Instant) -> Option<NodeId> {
        self.rejection_instants.retain(|_, instant| now - *instant < REJECTION_DURATION);
        let slow_id = current.filter(|(_, delay)| delay.is_slow(now)).map(|(id, _)| id);
        let is_eligible =
            |id: &NodeId| Some(*id) != slow_id && !self.rejection_instants.contains_key(id);
        let best_id = self.candidates.iter().copied().find(is_eligible);
        if best_id.is_none() && current.is_none() {
            // They have probably failed together with the sequencer.
            self.rejection_instants.clear();
        }
        best_id.filter(|id| current.is_none_or(|(current_id, _)| current_id != *id))
    }

    /// Returns whether `trial` replaces `current`, and rejects the one that lost for its delay.
    pub fn finish_trial(
        &mut self,
        current: Option<MeasuredRelay>,
        (trial_id, trial_delay): MeasuredRelay,
        now: Instant,
    ) -> bool {
        let Some((current_id, current_delay)) = current else { return true };
        let min_delay = current_delay.slow_period.map_or(Duration::ZERO, |(_, delay)| delay);
        let is_replaced = trial_delay.last <= SLOW_DELAY.max(min_delay / 2)
            || !self.candidates.contains(&current_id);
        if !is_replaced {
            self.reject_relay(trial_id, now);
        } else if current_delay.is_slow(now) {
            self.reject_relay(current_id, now);
        }
        is_replaced
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_instant(time_ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(time_ms))
    }

    /// Returns a relay with a round trip of `delay_ms` at time 1 s.
    fn create_relay(id: u64, delay_ms: u64) -> MeasuredRelay {
        let mut delay = RelayDelay::default();
        delay.record_round_trip(Duration::from_millis(delay_ms), get_instant(1000));
        (NodeId(id), delay)
    }

    fn create_selector() -> RelaySelector {
        RelaySelector { candidates: [1, 2, 3].map(NodeId).into(), ..RelaySelector::default() }
    }

    #[test]
    fn member_leaves_a_slow_relay_only_for_a_faster_one_and_returns_later() {
        let (mut selector, slow, now) =
            (create_selector(), create_relay(1, 150), get_instant(1400));
        assert_eq!(selector.find_trial(Some(slow), get_instant(1100)), None);
        assert_eq!(selector.find_trial(Some(slow), now), Some(NodeId(2)));
        assert!(!selector.finish_trial(Some(slow), create_relay(2, 100), now));
        assert_eq!(selector.find_trial(Some(slow), now), Some(NodeId(3)));
        let fast = create_relay(3, 70);
        assert!(selector.finish_trial(Some(slow), fast, now));
        assert_eq!(selector.find_trial(Some(fast), get_instant(30_000)), None);
        assert_eq!(selector.find_trial(Some(fast), get_instant(32_000)), Some(NodeId(1)));
    }

    #[test]
    fn member_without_a_relay_tries_the_rejected_ones_again() {
        let (mut selector, now) = (create_selector(), get_instant(0));
        let trials = [(); 5].map(|()| {
            let id = selector.find_trial(None, now)?;
            selector.reject_relay(id, now);
            Some(id.0)
        });
        assert_eq!(trials, [Some(1), Some(2), Some(3), None, Some(1)]);
    }
}
