//! Checks each key as a register with `porcupine-rs`, which uses neither txids nor the log.
//!
//! The search takes time exponential in the number of overlapping calls and memory quadratic in
//! the number of calls, so keys past either bound are counted as undecided.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use foldhash::HashSet;
use porcupine_rs::{CheckResult, Model, Operation};
use rayon::prelude::*;

use super::TenantCheck;
use crate::history::{Call, Symbol};
use crate::{Outcome, Rule};

const MAX_OVERLAPPING_CALL_COUNT: usize = 12;
const MAX_CALL_COUNT: usize = 10_000;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Access {
    Write(Option<Symbol>),
    Read(Option<Symbol>),
}

#[derive(Clone, Debug)]
struct Register;

impl Model for Register {
    type State = Option<Symbol>;
    type Op = Access;
    type Metadata = ();

    fn init() -> Self::State {
        None
    }

    fn step(state: &Self::State, access: &Access) -> (bool, Self::State) {
        match *access {
            Access::Write(value) => (true, value),
            Access::Read(value) => (value == *state, *state),
        }
    }
}

type KeyAccess<'a> = (Symbol, &'a Call, Access);

impl TenantCheck<'_> {
    pub(super) fn check_registers(&mut self) {
        let writes = (self.history.writes.iter())
            .filter(|write| write.call.outcome != Outcome::Refused)
            .flat_map(|write| {
                (write.mutations.iter())
                    .map(|&(key, value)| (key, &write.call, Access::Write(value)))
            });
        let reads = (self.history.gets.iter())
            .filter(|get| get.as_of_txid.is_none())
            .map(|get| (get.result.0, &get.call, Access::Read(get.result.1)));
        let mut accesses: Vec<KeyAccess<'_>> = writes.chain(reads).collect();
        accesses.par_sort_unstable_by_key(|(key, call, _)| (*key, call.invoke_us, call.line));
        // These keys have writes that no record describes.
        let mut opaque_keys = HashSet::default();
        for write in &self.history.writes {
            let adds = write.adds.iter().filter(|_| write.call.outcome == Outcome::Unknown);
            opaque_keys
                .extend(adds.map(|add| add.key).chain(write.ttls_us.iter().map(|ttl| ttl.0)));
        }
        let results: Vec<_> = (accesses.par_chunk_by(|left, right| left.0 == right.0))
            .filter(|accesses| accesses.iter().any(|access| matches!(access.2, Access::Read(_))))
            .map(|accesses| match opaque_keys.contains(&accesses[0].0) {
                true => (accesses, CheckResult::Unknown),
                false => (accesses, search_linearization(accesses)),
            })
            .collect();
        for (accesses, result) in results {
            if result == CheckResult::Unknown {
                self.report.registers.undecided_key_count += 1;
                continue;
            }
            self.report.registers.decided_key_count += 1;
            if result == CheckResult::Illegal {
                let (key, call, _) = accesses[0];
                let message = format!(
                    "the {} writes and latest gets of key {:?}, of which this is the first, have no \
                     linearization",
                    accesses.len(),
                    self.history.get_text(key)
                );
                self.add_violation(call.line, Rule::NotLinearizable, message);
            }
        }
    }
}

/// Searches `accesses`, which are of one key and in invocation order.
fn search_linearization(accesses: &[KeyAccess<'_>]) -> CheckResult {
    if accesses.len() > MAX_CALL_COUNT {
        return CheckResult::Unknown;
    }
    let operations: Vec<_> = accesses.iter().map(create_operation).collect();
    let mut return_times = BinaryHeap::new();
    for operation in &operations {
        while return_times.peek().is_some_and(|&Reverse(time)| time < operation.call_time) {
            return_times.pop();
        }
        return_times.push(Reverse(operation.return_time));
        if return_times.len() > MAX_OVERLAPPING_CALL_COUNT {
            return CheckResult::Unknown;
        }
    }
    porcupine_rs::check_operations_timeout(&operations, SEARCH_TIMEOUT)
}

/// Doubles the times so that a call sorts before a return in the same microsecond. A write with an
/// unknown outcome never returns, so it may take effect after every read.
fn create_operation(&(_, call, access): &KeyAccess<'_>) -> Operation<Register> {
    let double = |time_us: u64| time_us.min(i64::MAX as u64 / 2) as i64 * 2;
    let is_unknown = call.outcome == Outcome::Unknown;
    Operation {
        client_id: None,
        call_time: double(call.invoke_us),
        return_time: if is_unknown { i64::MAX } else { double(call.complete_us) + 1 },
        op: access,
        metadata: None,
    }
}
