//! The read lease. It does no I/O.
//!
//! A probe that finds no claim for the next epoch shows that no successor existed when it started. A
//! successor waits for the lease length after its claim, so the sequencer may answer barriers until
//! that long after the probe's start.

use std::collections::VecDeque;
use std::time::Duration;

use logkv_log::wire::NodeTime;
use logkv_runtime::Instant;

/// Bounds a node's unconfirmed messages while probes fail.
const MAX_UNCONFIRMED_MESSAGES: usize = 64;

/// The progress of an epoch's probes, which are numbered from 1 in the order of their starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LeaseState {
    pub started_count: u64,
    /// The highest probe that found no successor.
    pub confirmed_number: u64,
    /// When that probe started.
    pub confirmed_start: Instant,
}

impl LeaseState {
    pub fn confirm_probe(&mut self, number: u64, start: Instant) {
        if number > self.confirmed_number {
            (self.confirmed_number, self.confirmed_start) = (number, start);
        }
    }

    /// Returns whether a probe that started after the state `earlier` found no successor.
    pub fn is_confirmed_since(&self, earlier: &Self) -> bool {
        self.confirmed_number > earlier.started_count
    }

    pub fn is_valid(&self, now: Instant, lease: Duration) -> bool {
        self.confirmed_number > 0 && now - self.confirmed_start < lease
    }
}

/// Finds a node's newest message that preceded a successful probe, without using a clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct EchoTracker {
    /// The newest message for each count of probes that had started at its arrival.
    messages: VecDeque<(u64, NodeTime)>,
    echo: Option<NodeTime>,
}

impl EchoTracker {
    /// Records the arrival of a message.
    pub fn record_message(&mut self, send_time: NodeTime, lease: &LeaseState) {
        self.messages.pop_back_if(|(count, _)| *count == lease.started_count);
        if self.messages.len() < MAX_UNCONFIRMED_MESSAGES {
            self.messages.push_back((lease.started_count, send_time));
        }
        self.find_echo(lease);
    }

    /// Returns the time to echo.
    pub fn find_echo(&mut self, lease: &LeaseState) -> Option<NodeTime> {
        while let Some((_, time)) =
            self.messages.pop_front_if(|(count, _)| *count < lease.confirmed_number)
        {
            self.echo = Some(time);
        }
        self.echo
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_is_echoed_only_after_a_probe_that_started_later() {
        let (mut tracker, mut lease) = (EchoTracker::default(), LeaseState::default());
        let time = Duration::from_secs;
        lease.started_count = 1;
        tracker.record_message(time(1), &lease);
        assert_eq!(tracker.find_echo(&lease), None);
        lease.started_count = 2;
        lease.confirm_probe(1, Instant::default());
        tracker.record_message(time(2), &lease);
        assert_eq!(tracker.find_echo(&lease), None);
        lease.confirm_probe(2, Instant::default());
        tracker.record_message(time(3), &lease);
        assert_eq!(tracker.find_echo(&lease), Some(time(1)));
    }
}
