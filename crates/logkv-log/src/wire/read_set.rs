//! What a transaction read, and what it requires of those keys immediately before its txid.

use logkv_protocol::{Timestamp, Txid};
use serde::{Deserialize, Serialize};

use super::Precondition;
use crate::admin_event::{AdminChange, Operator};

/// The length of the lowest 64-bit integer.
const MAX_NUMBER_BYTES: usize = 20;

/// The keys that a transaction depends on, as a node read them at one snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadSet {
    /// A committed txid. For a client's write, that of a read barrier.
    pub snapshot_txid: Txid,
    /// Invariant: the reads that decide a mutation are in the order of their mutations.
    pub reads: Vec<KeyRead>,
    /// For an expiry: when its last timer is due, on the timer clock.
    pub due_time: Option<Timestamp>,
    /// For a tenant's deletion.
    pub precondition: Option<Precondition>,
    /// For a transaction of a bulk command: the newest fence that the command knows.
    pub fence_version: Option<Timestamp>,
    /// For a write that is an event of the admin history.
    pub admin_write: Option<Box<AdminWrite>>,
    /// For a transaction of a bulk command that requires the version of each key that it writes. It is sent
    /// in [`super::WriteHeaders`].
    #[serde(skip)]
    pub size_change: Option<SizeChange>,
}

/// What a transaction's keys add to their tenant's size, before and after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeChange {
    pub old_bytes: u64,
    pub new_bytes: u64,
}

/// An operator's change that is a transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdminWrite {
    /// Who makes it.
    pub operator: Operator,
    /// `None` for a tenant's deletion, whose old values only the sequencer knows.
    pub change: Option<AdminChange>,
}

/// One key of a [`ReadSet`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyRead {
    /// The key.
    pub key: String,
    /// At the snapshot.
    pub state: KeyState,
    /// What the transaction does with the key's newest state.
    pub rule: KeyRule,
}

/// What conditions and adds need to know of a key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyState {
    /// The key's version, or 0 if it is absent.
    pub txid: Txid,
    /// Its value if that is a decimal 64-bit integer, or 0 if it is absent.
    pub number: Option<i64>,
}

impl KeyState {
    /// Returns the state after `txid` has put `value`, or deleted the key.
    pub fn new(txid: Txid, value: Option<&[u8]>) -> Self {
        let Some(value) = value else { return Self { txid: Txid::ZERO, number: Some(0) } };
        let parse_number = || str::from_utf8(value).ok()?.parse().ok();
        Self { txid, number: (value.len() <= MAX_NUMBER_BYTES).then(parse_number).flatten() }
    }
}

/// How a key's state decides a transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum KeyRule {
    /// The transaction fails unless the key has this version, or with 0 is absent.
    Condition(Txid),
    /// The key's mutation becomes a put of the sum. The transaction fails if that is out of bounds.
    #[allow(missing_docs, reason = "the fields mirror the message Add")]
    Add { delta: i64, min: i64, max: i64 },
    /// The key's delete is omitted unless the key still has its version of the snapshot.
    Expire,
    /// The key is a prefix, under which nothing may have changed after this txid. The state's txid is such a change
    /// up to the snapshot, or 0. It needs format 6.
    UnchangedPrefix(Txid),
}

/// The condition or add that has failed a write. It is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedRead {
    /// Among the write's conditions, which its adds follow.
    pub index: u32,
    /// The version of its key, or 0 if that was absent.
    pub txid: Txid,
}
