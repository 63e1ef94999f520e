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

mod model;
mod streams;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use logkv_check::Rule;
use logkv_runtime::{prefetch_memory, prefetch_value};
pub use model::{Change, TenantModel, Version};
use slab::Slab;
pub use streams::Cursor;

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
    pending_write_count: u32,
    observations: Vec<Observation>,
}

pub struct Verifier {
    tenants: Arc<[Tenant]>,
    pub models: Vec<TenantModel>,
    pub cursors: Slab<Cursor>,
    /// The closed rounds that are not verified yet, oldest first.
    rounds: VecDeque<Round>,
    current_round: Round,
    verified_round_count: u64,
    /// The moving average of a round's observations, times [`AVERAGED_TICK_COUNT`].
    recent_observation_count: usize,
}

impl Verifier {
    pub fn new(tenants: Arc<[Tenant]>) -> Self {
        Self {
            models: tenants.iter().map(|_| TenantModel::default()).collect(),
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

    /// The caller has added the write's outcome to its tenant's model.
    pub fn finish_write(&mut self, round: u64) {
        let round = self.rounds.get_mut((round - self.verified_round_count) as usize);
        round.unwrap_or(&mut self.current_round).pending_write_count -= 1;
    }

    pub fn add_observation(&mut self, observation: Observation) {
        self.current_round.observations.push(observation);
    }

    pub fn add_observations(&mut self, mut observations: Vec<Observation>) {
        self.current_round.observations.append(&mut observations);
    }

    pub fn has_verified_closed_rounds(&self) -> bool {
        self.rounds.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.rounds.is_empty() && self.current_round.observations.is_empty()
    }

    /// Closes the current round and verifies the rounds that no pending write precedes.
    pub fn verify_rounds(&mut self, recorder: &mut Recorder) {
        self.recent_observation_count += self.current_round.observations.len();
        let added_count = self.recent_observation_count / AVERAGED_TICK_COUNT;
        self.recent_observation_count -= added_count;
        let observations = Vec::with_capacity(added_count * 5 / 4);
        let next_round = Round { pending_write_count: 0, observations };
        self.rounds.push_back(std::mem::replace(&mut self.current_round, next_round));
        let mut count = 0;
        while count < added_count * 3 / 2 + EXTRA_TICK_OBSERVATION_COUNT
            && let Some(round) = self.rounds.pop_front_if(|round| round.pending_write_count == 0)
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
        self.prefetch_keys(keys.clone());
        keys.filter_map(|(tenant, _)| self.models[tenant as usize].changes.back())
            .for_each(|last| prefetch_memory(last, 2 * size_of::<Change>()));
    }

    fn prefetch_keys(&self, keys: impl Iterator<Item = (u32, u32)> + Clone) {
        let keys = keys.map(|(tenant, key)| (&self.models[tenant as usize], key));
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
                let model = &mut self.models[tenant as usize];
                let keys = model.skip_deleted_keys(keys, read_txid);
                for key in keys.start..keys.end.min(model.count_keys()) {
                    self.verify_read(tenant, key, read_txid, Version::INITIAL, recorder);
                }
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

    fn verify_read(
        &self,
        tenant: u32,
        key: u32,
        read_txid: u64,
        actual: Version,
        recorder: &mut Recorder,
    ) {
        let model = &self.models[tenant as usize];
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
