//! Compares every read and event with the acknowledged writes.
//!
//! An answer may reflect, or wrongly omit, a write whose acknowledgement is still on its way. So an
//! answer becomes an [`Observation`] that waits until every write sent before it arrived has
//! completed. The log is then known through the answer's txid, and the comparison is exact. Only a
//! write with an unknown outcome leaves a choice.
//!
//! Writes and observations are grouped in rounds, one per tick:
//!
//! ```text
//! round 7: sends put A; receives a get at txid 90
//! round 9: A is acknowledged with txid 88, so round 7 is verified: the get must have returned A
//! ```

mod lifetimes;
mod model;
mod peers;
mod streams;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use logkv_check::Rule;
use logkv_runtime::{prefetch_memory, prefetch_value};
pub use model::{Change, ChangeRetention, Version};
use model::{Models, TenantModel};
pub use peers::Peers;
use slab::Slab;
pub use streams::Cursor;

use crate::clock::Clock;
use crate::dataset::{Tenant, ValueId};
use crate::generator::Recorder;

/// A tick verifies half as many observations again as recent ticks added, and this many more, so that
/// the backlog that one commit releases does not delay requests.
const EXTRA_TICK_OBSERVATION_COUNT: usize = 128;
/// The ticks over which the added observations are averaged.
const AVERAGED_TICK_COUNT: usize = 64;

pub enum Observation {
    /// A get or a row. The txid of an absent version is ignored.
    Read {
        tenant: u32,
        key: u32,
        read_txid: u64,
        version: Version,
    },
    /// Keys that a scan passed without a row.
    Gap {
        tenant: u32,
        keys: Range<u32>,
        read_txid: u64,
    },
    /// The first batch of a stream.
    Start {
        cursor: u32,
        txid: u64,
    },
    Event {
        cursor: u32,
        key: u32,
        version: Version,
        received_us: u64,
    },
    Progress {
        cursor: u32,
        txid: u64,
    },
    End {
        cursor: u32,
    },
}

#[derive(Default)]
struct Round {
    /// Its writes began, and its observations were added, from the first time through the second.
    start_us: u64,
    end_us: u64,
    pending_write_count: u32,
    observations: Vec<Observation>,
}

pub struct Verifier {
    tenants: Arc<[Tenant]>,
    clock: Clock,
    /// Of the tenants that this thread owns.
    pub models: Models,
    /// `Some` on a hot thread.
    peers: Option<Peers>,
    /// Set once the last request of this thread has completed.
    pub has_finished_requests: bool,
    pub cursors: Slab<Cursor>,
    /// The closed rounds that are not verified yet, oldest first.
    rounds: VecDeque<Round>,
    current_round: Round,
    verified_round_count: u64,
    /// The moving average of a round's observations, times [`AVERAGED_TICK_COUNT`].
    recent_observation_count: usize,
}

impl Verifier {
    pub fn new(
        tenants: Arc<[Tenant]>,
        owned_tenants: Range<u32>,
        peers: Option<Peers>,
        clock: Clock,
    ) -> Self {
        Self {
            clock,
            models: Models::new(owned_tenants),
            peers,
            has_finished_requests: false,
            tenants,
            cursors: Slab::new(),
            rounds: VecDeque::new(),
            current_round: Round::default(),
            verified_round_count: 0,
            recent_observation_count: 0,
        }
    }

    /// Returns the round to pass to `finish_write`.
    pub fn begin_write(&mut self) -> u64 {
        self.current_round.pending_write_count += 1;
        self.verified_round_count + self.rounds.len() as u64
    }

    /// The caller has added the write's outcome.
    pub fn finish_write(&mut self, round: u64) {
        let round = self.rounds.get_mut((round - self.verified_round_count) as usize);
        round.unwrap_or(&mut self.current_round).pending_write_count -= 1;
    }

    /// Adds the `changes` of one acknowledged write, in key order.
    pub fn add_write(
        &mut self,
        tenant: u32,
        changes: impl Iterator<Item = Change> + Clone,
        oldest_txid: u64,
    ) {
        match &mut self.peers {
            Some(peers) => {
                peers.get_outbox(tenant).changes.extend(changes.map(|change| (tenant, change)))
            }
            None => self.models[tenant].add_changes(changes, oldest_txid),
        }
    }

    pub fn add_unknown_write(&mut self, tenant: u32, key: u32, value: ValueId) {
        match &mut self.peers {
            Some(peers) => peers.get_outbox(tenant).unknown_writes.push((tenant, key, value)),
            None => self.models[tenant].add_unknown_write(key, value),
        }
    }

    /// Adds an observation of `tenant`, which another thread may own.
    pub fn add_read(&mut self, tenant: u32, observation: Observation) {
        match &mut self.peers {
            Some(peers) => peers.get_outbox(tenant).observations.push(observation),
            None => self.add_observation(observation),
        }
    }

    pub fn add_observation(&mut self, observation: Observation) {
        self.current_round.observations.push(observation);
    }

    pub fn add_observations(&mut self, mut observations: Vec<Observation>) {
        self.current_round.observations.append(&mut observations);
    }

    /// Returns whether the peers have finished their requests, and every closed round is verified.
    pub fn has_verified_closed_rounds(&self) -> bool {
        self.rounds.is_empty() && self.get_peer_completed_us() == u64::MAX
    }

    /// Returns whether the oldest closed round waits for no write.
    pub fn can_verify_round(&self) -> bool {
        self.rounds.front().is_some_and(|round| {
            round.pending_write_count == 0 && round.end_us < self.get_peer_completed_us()
        })
    }

    fn get_peer_completed_us(&self) -> u64 {
        self.peers.as_ref().map_or(u64::MAX, Peers::get_completed_us)
    }

    /// Sends this thread's outcomes to their owners, and applies those of its own tenants.
    pub fn exchange_outcomes(&mut self, oldest_txid: u64) {
        let Some(peers) = &mut self.peers else { return };
        let pending_round = self.rounds.iter().find(|round| round.pending_write_count > 0);
        let completed_us = pending_round.unwrap_or(&self.current_round).start_us;
        peers.send_outcomes(if self.has_finished_requests { u64::MAX } else { completed_us });
        let mut changes = Vec::new();
        while let Some(mut outcomes) = peers.receive_outcomes() {
            changes.append(&mut outcomes.changes);
            self.current_round.observations.append(&mut outcomes.observations);
            for (tenant, key, value) in outcomes.unknown_writes {
                self.models[tenant].add_unknown_write(key, value);
            }
        }
        // The threads' shares of one commit interleave, so they are merged in one pass.
        changes.sort_by_key(|(tenant, change)| (*tenant, change.get_position()));
        for changes in changes.chunk_by(|left, right| left.0 == right.0) {
            self.prefetch_keys(changes.iter().map(|(tenant, change)| (*tenant, change.key)));
            let model = &mut self.models[changes[0].0];
            model.add_changes(changes.iter().map(|(_, change)| *change), oldest_txid);
        }
    }

    /// Closes the current round and verifies the rounds that no pending write precedes.
    pub fn verify_rounds(&mut self, recorder: &mut Recorder) {
        self.recent_observation_count += self.current_round.observations.len();
        let added_count = self.recent_observation_count / AVERAGED_TICK_COUNT;
        self.recent_observation_count -= added_count;
        let observations = Vec::with_capacity(added_count * 5 / 4);
        let now_us = self.clock.get_time_us();
        self.current_round.end_us = now_us;
        let next_round = Round { start_us: now_us, observations, ..Default::default() };
        self.rounds.push_back(std::mem::replace(&mut self.current_round, next_round));
        let mut count = 0;
        while count < added_count * 3 / 2 + EXTRA_TICK_OBSERVATION_COUNT
            && self.can_verify_round()
            && let Some(round) = self.rounds.pop_front()
        {
            self.verified_round_count += 1;
            count += round.observations.len();
            self.prefetch_versions(&round.observations);
            self.prefetch_cursors(&round.observations);
            for observation in round.observations {
                self.verify_observation(observation, recorder);
            }
        }
    }

    fn prefetch_versions(&self, observations: &[Observation]) {
        prefetch_value(observations);
        self.prefetch_keys(observations.iter().filter_map(|observation| match observation {
            Observation::Read { tenant, key, .. } => Some((*tenant, *key)),
            _ => None,
        }));
    }

    /// Starts loading what a change of each tenant and key touches.
    pub fn prefetch_writes(&self, keys: impl Iterator<Item = (u32, u32)> + Clone) {
        // A hot thread's changes go to their owners, which prefetch for themselves.
        if self.peers.is_some() {
            return;
        }
        self.prefetch_keys(keys.clone());
        keys.filter_map(|(tenant, _)| self.models[tenant].changes.back())
            .for_each(|last| prefetch_memory(last, 2 * size_of::<Change>()));
    }

    fn prefetch_keys(&self, keys: impl Iterator<Item = (u32, u32)> + Clone) {
        let keys = keys.map(|(tenant, key)| (&self.models[tenant], key));
        keys.clone().for_each(|(model, _)| prefetch_value(model));
        keys.clone().for_each(|(model, key)| model.prefetch_key(key));
        keys.for_each(|(model, key)| model.prefetch_last_version(key));
    }

    fn verify_observation(&mut self, observation: Observation, recorder: &mut Recorder) {
        match observation {
            Observation::Read { tenant, key, read_txid, version } => {
                self.verify_read(tenant, key, read_txid, version, recorder);
            }
            Observation::Gap { tenant, keys, read_txid } => {
                self.verify_gap(tenant, keys, read_txid, recorder);
            }
            Observation::Start { cursor, txid } => self.start_cursor(cursor, txid),
            Observation::Event { cursor, key, version, received_us } => {
                self.verify_event(cursor, key, version, received_us, recorder);
            }
            Observation::Progress { cursor, txid } => {
                self.advance_cursor(cursor, (txid, u32::MAX), recorder);
            }
            Observation::End { cursor } => drop(self.cursors.remove(cursor as usize)),
        }
    }

    fn verify_gap(
        &mut self,
        tenant: u32,
        mut keys: Range<u32>,
        read_txid: u64,
        recorder: &mut Recorder,
    ) {
        match self.models[tenant].has_versions_at(read_txid) {
            true => recorder.findings.verified_count += 1,
            false => recorder.findings.unverified_count += 1,
        }
        while let Some(key) = self.models[tenant].skip_absent_keys(keys.clone(), read_txid) {
            self.verify_read(tenant, key, read_txid, Version::INITIAL, recorder);
            keys.start = key + 1;
        }
    }

    fn verify_read(
        &self,
        tenant: u32,
        key: u32,
        read_txid: u64,
        actual: Version,
        recorder: &mut Recorder,
    ) {
        let model = &self.models[tenant];
        let Some(expected) = model.find_version(key, read_txid) else {
            recorder.findings.unverified_count += 1;
            return;
        };
        recorder.findings.verified_count += 1;
        let is_absent = actual.value == ValueId::ABSENT;
        if actual.value == expected.value && (is_absent || actual.txid == expected.txid) {
            return;
        }
        let is_newer = is_absent || (expected.txid < actual.txid && actual.txid <= read_txid);
        if is_newer && model.has_unknown_write(key, actual.value) {
            return;
        }
        let tenant = &self.tenants[tenant as usize];
        let message = format!(
            "key {:?} at txid {read_txid} was read as {}; expected {}",
            tenant.keys.get_key(key),
            describe_version(actual),
            describe_version(expected),
        );
        recorder.findings.add_violation(Rule::WrongGet, &tenant.name, &message);
    }
}

fn describe_version(Version { txid, value }: Version) -> String {
    match (value, txid) {
        (ValueId::ABSENT, 0) => "absent".into(),
        (ValueId::ABSENT, _) => format!("deleted at txid {txid}"),
        (ValueId(id), _) => format!("value {id} of txid {txid}"),
    }
}
