//! Carries what a thread learns about a hot tenant to the thread that owns the tenant's model.
//!
//! The hot threads are peers. At each tick, each sends every owner one message, which also says up to
//! what time its writes have completed. An owner verifies an observation only after every peer has
//! passed the observation's time, so the comparison is as exact as on one thread.

use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender, channel};

use super::{Change, Observation};
use crate::dataset::ValueId;
use crate::plan::find_owner;

#[derive(Default)]
pub struct Outcomes {
    /// With their tenants.
    pub changes: Vec<(u32, Change)>,
    /// Tenants, keys and values.
    pub unknown_writes: Vec<(u32, u32, ValueId)>,
    pub observations: Vec<Observation>,
}

struct Message {
    peer: usize,
    outcomes: Outcomes,
    /// This message and the earlier ones cover every write that the peer began before this time.
    completed_us: u64,
}

/// One hot thread's connections to all hot threads, itself included.
pub struct Peers {
    pub own_index: usize,
    /// By peer, as the next two fields are.
    owned_tenants: Vec<Range<u32>>,
    outboxes: Vec<(Sender<Message>, Outcomes)>,
    completed_times_us: Vec<u64>,
    inbox: Receiver<Message>,
}

impl Peers {
    /// Connects the threads that own each of `owned_tenants`, which are contiguous.
    pub fn connect_threads(owned_tenants: &[Range<u32>]) -> Vec<Self> {
        let (senders, inboxes): (Vec<_>, Vec<_>) = owned_tenants.iter().map(|_| channel()).unzip();
        let create_peers = |(own_index, inbox): (usize, _)| {
            // A thread without tenants gets no message, and has nothing to verify.
            let completed_us = if owned_tenants[own_index].is_empty() { u64::MAX } else { 0 };
            Self {
                own_index,
                owned_tenants: owned_tenants.to_vec(),
                outboxes: senders
                    .iter()
                    .map(|sender| (sender.clone(), Outcomes::default()))
                    .collect(),
                completed_times_us: vec![completed_us; senders.len()],
                inbox,
            }
        };
        inboxes.into_iter().enumerate().map(create_peers).collect()
    }

    pub fn count_threads(&self) -> usize {
        self.outboxes.len()
    }

    /// Returns the content of the next message to the owner of `tenant`.
    pub(super) fn get_outbox(&mut self, tenant: u32) -> &mut Outcomes {
        &mut self.outboxes[find_owner(&self.owned_tenants, tenant)].1
    }

    pub(super) fn send_outcomes(&mut self, completed_us: u64) {
        for ((sender, outcomes), tenants) in self.outboxes.iter_mut().zip(&self.owned_tenants) {
            if !tenants.is_empty() {
                let outcomes = std::mem::take(outcomes);
                // An owner ends only after the last outcome, or when the run is stopped.
                sender.send(Message { peer: self.own_index, outcomes, completed_us }).ok();
            }
        }
    }

    /// Returns the content of the next message to this thread.
    pub(super) fn receive_outcomes(&mut self) -> Option<Outcomes> {
        let Message { peer, outcomes, completed_us } = self.inbox.try_recv().ok()?;
        self.completed_times_us[peer] = completed_us;
        Some(outcomes)
    }

    /// Returns the time before which no peer began a write whose outcome has not been received.
    pub(super) fn get_completed_us(&self) -> u64 {
        self.completed_times_us.iter().copied().min().unwrap_or(u64::MAX)
    }
}
