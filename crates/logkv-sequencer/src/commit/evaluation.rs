//! Evaluates conditions, adds and expiries immediately before the next txid (journal/hot-key.md).
//!
//! A key's state is that of its last write after the read set's snapshot, or else the one that the node
//! read. That write need not be committed: a later txid commits only if it does, and a failure that it
//! causes is not reported before.

use logkv_log::wire::{FailedRead, KeyRead, KeyRule, KeyState, ReadSet, WriteOutcome};
use logkv_protocol::v1::Mutation;
use logkv_protocol::{Error, Result, Txid, describe_version};

use super::recent_keys::RecentKeys;

/// A transaction that may have the next txid.
#[derive(Default)]
pub struct Acceptance<'a> {
    /// The mutations to rewrite, in order: each one's key, and its sum or `None` to omit it.
    edits: Vec<(&'a str, Option<i64>)>,
    /// Whether a condition has failed on a version that it requires, or it requires a new key of a tenant whose
    /// writes race for those. It then waits for a random time, or else the nearest client would always win.
    pub is_contended: bool,
}

impl Acceptance<'_> {
    pub fn has_edits(&self) -> bool {
        !self.edits.is_empty()
    }

    pub fn list_sums(&self) -> Vec<i64> {
        self.edits.iter().filter_map(|(_, sum)| *sum).collect()
    }

    pub fn edit_changes(&self, mutations: &mut Vec<Mutation>) {
        let mut edits = self.edits.iter().peekable();
        mutations.retain_mut(|mutation| {
            let Some((_, sum)) = edits.next_if(|(key, _)| *key == mutation.key) else {
                return true;
            };
            mutation.value = sum.map(|sum| sum.to_string().into());
            sum.is_some()
        });
        assert!(edits.next().is_none(), "the reads must be in the order of their mutations");
    }
}

/// The reply to a transaction that gets no txid.
pub struct Rejection {
    /// It is sent once this txid is committed.
    pub cause_txid: Txid,
    pub outcome: WriteOutcome,
    /// The read that has failed, if a later write can make it succeed.
    pub temporary_failure: Option<FailedRead>,
}

/// Evaluates a transaction of `tenant`. `last_txid` is the highest txid assigned.
pub fn evaluate_reads<'a>(
    recent_keys: &mut RecentKeys,
    tenant: &[u8],
    ReadSet { snapshot_txid, reads, .. }: &'a ReadSet,
    last_txid: Txid,
) -> Result<Acceptance<'a>, Rejection> {
    if reads.is_empty() {
        return Ok(Acceptance::default());
    }
    let mut start_txid = recent_keys.open_table(last_txid);
    if reads.iter().any(|read| matches!(read.rule, KeyRule::UnchangedPrefix(_))) {
        start_txid = start_txid.max(recent_keys.prefixes.track_tenant(tenant, last_txid));
    }
    // A higher snapshot is from a successor, whose writes this sequencer does not know either.
    if !(start_txid..=last_txid).contains(snapshot_txid) {
        return Err(Rejection {
            cause_txid: start_txid,
            outcome: WriteOutcome::StaleSnapshot,
            temporary_failure: None,
        });
    }
    let mut acceptance = Acceptance::default();
    for (read, index) in reads.iter().zip(0..) {
        if let KeyRule::UnchangedPrefix(since_txid) = read.rule {
            check_prefix(read, since_txid, recent_keys.prefixes.get_last_txid(tenant, &read.key))?;
            continue;
        }
        let last_write = recent_keys.find_last_write(tenant, &read.key);
        let (write_txid, state) = (last_write.as_ref())
            .map_or((Txid::ZERO, read.state), |write| (write.txid, write.get_state()));
        let required_write = last_write.filter(|_| matches!(read.rule, KeyRule::Condition(_)));
        if let Err(error) = apply_rule(read, state, &mut acceptance) {
            required_write.into_iter().for_each(|write| write.is_contended = true);
            // If it fails at the snapshot too, its reply need not wait for a commit.
            let (cause_txid, error) = match apply_rule(read, read.state, &mut acceptance) {
                Err(snapshot_error) => (Txid::ZERO, snapshot_error),
                Ok(()) => (write_txid, error),
            };
            if requires_absence(read) && cause_txid != Txid::ZERO {
                recent_keys.record_race(tenant);
            }
            // A version that was replaced never returns.
            let is_final = matches!(read.rule, KeyRule::Condition(txid) if (Txid(1)..=*snapshot_txid).contains(&txid));
            let temporary_failure =
                (!is_final).then(|| FailedRead { index, txid: Txid(error.txid()) });
            return Err(Rejection {
                cause_txid,
                outcome: WriteOutcome::Failed(error),
                temporary_failure,
            });
        }
        acceptance.is_contended |= required_write.is_some_and(|write| write.is_contended);
    }
    acceptance.is_contended |=
        reads.iter().any(requires_absence) && recent_keys.take_recent_race(tenant);
    Ok(acceptance)
}

/// `recent_txid` is the last write under the prefix of `read`, if that follows the snapshot. A change stays in the log
/// once it is committed, so the failure is final.
fn check_prefix(read: &KeyRead, since_txid: Txid, recent_txid: Txid) -> Result<(), Rejection> {
    let cause_txid = match read.state.txid {
        Txid::ZERO if recent_txid <= since_txid => return Ok(()),
        Txid::ZERO => recent_txid,
        txid => txid,
    };
    let outcome = WriteOutcome::Failed(Error::prefix_changed(&read.key, cause_txid, since_txid));
    Err(Rejection { cause_txid, outcome, temporary_failure: None })
}

fn requires_absence(read: &KeyRead) -> bool {
    matches!(read.rule, KeyRule::Condition(Txid::ZERO))
}

fn apply_rule<'a>(
    read: &'a KeyRead,
    state: KeyState,
    acceptance: &mut Acceptance<'a>,
) -> Result<()> {
    let create_error = |expectation| Error::condition_failed(&read.key, state.txid.0, expectation);
    match read.rule {
        KeyRule::Condition(txid) if txid != state.txid => {
            return Err(create_error(describe_version(txid.0)));
        }
        KeyRule::Add { delta, min, max } => {
            let expectation = "a value that is a decimal 64-bit integer, without white space";
            let number = state.number.ok_or_else(|| create_error(expectation.into()))?;
            let sum = number.checked_add(delta).filter(|sum| (min..=max).contains(sum));
            let sum = sum.ok_or_else(|| {
                create_error(format!(
                    "its value {number} plus delta {delta} to be from {min} to {max}"
                ))
            })?;
            acceptance.edits.push((&read.key, Some(sum)));
        }
        KeyRule::Expire if state.txid != read.state.txid => {
            acceptance.edits.push((&read.key, None))
        }
        KeyRule::Condition(_) | KeyRule::Expire | KeyRule::UnchangedPrefix(_) => {}
    }
    Ok(())
}
