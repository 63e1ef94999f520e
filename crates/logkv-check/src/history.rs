//! One tenant's records, validated and in a compact form in which every string is a symbol.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use indexmap::IndexSet;

use crate::record::{
    self, End, KeyValue, NUMBER_DIGEST_PREFIX, Operation, Outcome, REASON_CONDITION_FAILED, Record,
};

/// The index of a key, prefix, digest or subscription name in [`TenantHistory::symbols`].
pub type Symbol = u32;

/// A key and its value's digest, or `None` for a delete or an absent key.
pub type Change = (Symbol, Option<Symbol>);

/// The fields that every record has.
#[derive(Clone, Copy)]
pub struct Call {
    pub line: u64,
    pub invoke_us: u64,
    pub complete_us: u64,
    pub outcome: Outcome,
}

pub struct Add {
    pub key: Symbol,
    pub delta: i64,
    pub bounds: RangeInclusive<i64>,
}

pub struct Write {
    pub call: Call,
    /// Sorted, with no key twice. It includes the results of the adds, if those were acknowledged.
    pub mutations: Box<[Change]>,
    pub adds: Box<[Add]>,
    /// Each key that has a time to live, with that in microseconds.
    pub ttls_us: Box<[(Symbol, u64)]>,
    pub conditions: Box<[(Symbol, u64)]>,
    /// Each prefix, with the txid after which it must be unchanged.
    pub prefix_conditions: Box<[(Symbol, u64)]>,
    /// `Some` if and only if the write was acknowledged.
    pub txid: Option<u64>,
    pub has_failed_condition: bool,
}

/// A successful get or scan.
pub struct Read<T> {
    pub call: Call,
    pub as_of_txid: Option<u64>,
    pub read_txid: u64,
    pub result: T,
}

pub struct BatchGetResult {
    pub keys: Box<[Symbol]>,
    pub rows: Box<[Change]>,
}

pub struct ScanResult {
    pub prefix: Symbol,
    pub start_after: Option<Symbol>,
    pub end_before: Option<Symbol>,
    pub reverse: bool,
    pub limit: Option<u64>,
    pub rows: Box<[Change]>,
    pub has_more: Option<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Selector {
    Key(Symbol),
    Prefix(Symbol),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum StreamKind {
    Watch,
    Replay,
    FinalReplay,
}

pub struct Event {
    pub txid: u64,
    /// `None` for a progress mark.
    pub change: Option<Change>,
    /// A time after the event arrived.
    pub at_us: u64,
}

pub struct Stream {
    pub call: Call,
    pub kind: StreamKind,
    pub selector: Selector,
    pub subscription: Option<Symbol>,
    pub after_txid: Option<u64>,
    pub events: Box<[Event]>,
    pub resume_txid: Option<u64>,
    pub through_txid: Option<u64>,
    /// Whether the stream claims to have delivered every match through `through_txid`.
    pub is_complete: bool,
    pub is_expired: bool,
}

#[derive(Default)]
pub struct TenantHistory {
    symbols: IndexSet<Box<str>, foldhash::fast::RandomState>,
    pub writes: Vec<Write>,
    pub gets: Vec<Read<Change>>,
    pub batch_gets: Vec<Read<BatchGetResult>>,
    pub scans: Vec<Read<ScanResult>>,
    pub streams: Vec<Stream>,
    /// The acknowledged deletions of the tenant, with their txids.
    pub deletions: Vec<(Call, u64)>,
    /// The floors that were read.
    pub floors: Vec<(Call, u64)>,
    /// The record that completed last, of those that are not a final replay.
    pub last_call: Option<Call>,
}

impl TenantHistory {
    /// Adds `record`, or returns why it is malformed.
    pub fn add_record(&mut self, line: u64, record: Record) -> Result<(), String> {
        let call = parse_call(line, &record)?;
        let reason = record.reason.as_deref();
        let is_final_replay = matches!(record.operation, Operation::FinalReplay(_));
        if !is_final_replay && self.last_call.is_none_or(|last| last.complete_us < call.complete_us)
        {
            self.last_call = Some(call);
        }
        match record.operation {
            Operation::Put(write) if write.value_hash.is_none() => {
                Err("a put needs value_hash".into())
            }
            Operation::Delete(write) if write.value_hash.is_some() => {
                Err("the value_hash of a delete must be null".into())
            }
            Operation::Put(write) | Operation::Delete(write) => {
                let record::Write { key, value_hash, txid } = write;
                let mutations = vec![KeyValue { key, value_hash }];
                let transaction = record::Transaction { mutations, txid, ..Default::default() };
                self.add_write(call, transaction, reason)
            }
            Operation::Txn(transaction) => self.add_write(call, transaction, reason),
            Operation::Get(_) | Operation::BatchGet(_) | Operation::Scan(_)
                if call.outcome != Outcome::Ok =>
            {
                Ok(())
            }
            Operation::Get(get) => {
                let change = self.intern_change(get.key, get.value_hash);
                self.gets.push(create_read(call, get.as_of_txid, get.read_txid, change)?);
                Ok(())
            }
            Operation::BatchGet(batch) => self.add_batch_get(call, batch),
            Operation::Scan(scan) => self.add_scan(call, scan),
            Operation::DeleteTenant { txid } => self.add_deletion(call, txid),
            Operation::Retention { floor_txid, .. } => {
                self.floors.extend(floor_txid.map(|txid| (call, txid)));
                Ok(())
            }
            Operation::Watch(stream) => self.add_stream(call, StreamKind::Watch, stream, reason),
            Operation::Replay(stream) => self.add_stream(call, StreamKind::Replay, stream, reason),
            Operation::FinalReplay(stream) => {
                self.add_stream(call, StreamKind::FinalReplay, stream, reason)
            }
        }
    }

    /// Returns the string of `symbol`.
    pub fn get_text(&self, symbol: Symbol) -> &str {
        &self.symbols[symbol as usize]
    }

    /// Returns the integer that an add finds in a key with the digest `value`.
    pub fn parse_number(&self, value: Option<Symbol>) -> Option<i64> {
        let Some(value) = value else { return Some(0) };
        self.get_text(value).strip_prefix(NUMBER_DIGEST_PREFIX)?.parse().ok()
    }

    /// Formats a digest for a message.
    pub fn describe_value(&self, value: Option<Symbol>) -> String {
        value.map_or("null".into(), |value| format!("{:?}", self.get_text(value)))
    }

    /// Formats the first few of `changes` for a message.
    pub fn describe_changes(&self, changes: &[Change]) -> String {
        const MAX_CHANGE_COUNT: usize = 4;
        let mut parts: Vec<_> = (changes.iter().take(MAX_CHANGE_COUNT))
            .map(|&(key, value)| {
                format!("{:?}: {}", self.get_text(key), self.describe_value(value))
            })
            .collect();
        if changes.len() > MAX_CHANGE_COUNT {
            parts.push(format!("and {} more", changes.len() - MAX_CHANGE_COUNT));
        }
        format!("{{{}}}", parts.join(", "))
    }

    pub fn intern_text(&mut self, text: String) -> Symbol {
        self.symbols.insert_full(text.into()).0 as Symbol
    }

    fn intern_change(&mut self, key: String, value_hash: Option<String>) -> Change {
        (self.intern_text(key), value_hash.map(|digest| self.intern_text(digest)))
    }

    fn intern_changes(&mut self, changes: Vec<KeyValue>) -> Box<[Change]> {
        changes
            .into_iter()
            .map(|change| self.intern_change(change.key, change.value_hash))
            .collect()
    }

    fn add_write(
        &mut self,
        call: Call,
        mut transaction: record::Transaction,
        reason: Option<&str>,
    ) -> Result<(), String> {
        let mut adds = Vec::new();
        for record::Add { key, delta, min, max, value } in transaction.adds {
            if call.outcome == Outcome::Ok {
                let value = value.ok_or("each add of an ok txn needs value")?;
                let value_hash = Some(format!("{NUMBER_DIGEST_PREFIX}{value}"));
                transaction.mutations.push(KeyValue { key: key.clone(), value_hash });
            }
            let bounds = min.unwrap_or(i64::MIN)..=max.unwrap_or(i64::MAX);
            adds.push(Add { key: self.intern_text(key), delta, bounds });
        }
        let ttls_us = (transaction.ttl_ms.into_iter())
            .map(|(key, ttl_ms)| (self.intern_text(key), ttl_ms.saturating_mul(1000)))
            .collect();
        let mut mutations = self.intern_changes(transaction.mutations);
        mutations.sort_unstable();
        let mut txid = None;
        if call.outcome == Outcome::Ok {
            txid = Some(transaction.txid.ok_or("an ok write needs txid")?);
            let mut keys = HashSet::new();
            if mutations.len() != 1
                && (mutations.is_empty() || !mutations.iter().all(|(key, _)| keys.insert(key)))
            {
                return Err("an ok txn needs at least one mutation, and no key twice".into());
            }
        }
        let conditions = (transaction.conditions.into_iter())
            .map(|condition| (self.intern_text(condition.key), condition.txid))
            .collect();
        let prefix_conditions = (transaction.unchanged_since.into_iter())
            .map(|(prefix, txid)| (self.intern_text(prefix), txid))
            .collect();
        let has_failed_condition =
            call.outcome == Outcome::Refused && reason == Some(REASON_CONDITION_FAILED);
        self.writes.push(Write {
            call,
            mutations,
            adds: adds.into(),
            ttls_us,
            conditions,
            prefix_conditions,
            txid,
            has_failed_condition,
        });
        Ok(())
    }

    /// Also adds a get of each key, to which every rule about gets then applies.
    fn add_batch_get(&mut self, call: Call, batch: record::BatchGet) -> Result<(), String> {
        let keys: Box<[_]> = batch.keys.into_iter().map(|key| self.intern_text(key)).collect();
        let rows = self.intern_changes(batch.rows);
        let values: foldhash::HashMap<_, _> = rows.iter().copied().collect();
        for key in &keys {
            let change = (*key, values.get(key).copied().flatten());
            self.gets.push(create_read(call, batch.as_of_txid, batch.read_txid, change)?);
        }
        let result = BatchGetResult { keys, rows };
        self.batch_gets.push(create_read(call, batch.as_of_txid, batch.read_txid, result)?);
        Ok(())
    }

    fn add_scan(&mut self, call: Call, scan: record::Scan) -> Result<(), String> {
        let result = ScanResult {
            prefix: self.intern_text(scan.prefix),
            start_after: scan.start_after.map(|key| self.intern_text(key)),
            end_before: scan.end_before.map(|key| self.intern_text(key)),
            reverse: scan.reverse,
            limit: scan.limit,
            rows: self.intern_changes(scan.rows),
            has_more: scan.has_more,
        };
        self.scans.push(create_read(call, scan.as_of_txid, scan.read_txid, result)?);
        Ok(())
    }

    fn add_stream(
        &mut self,
        call: Call,
        kind: StreamKind,
        stream: record::Stream,
        reason: Option<&str>,
    ) -> Result<(), String> {
        let is_complete = match stream.end {
            Some(end) => end == End::Complete,
            None => kind != StreamKind::Watch && call.outcome == Outcome::Ok,
        };
        let prefix = stream.prefix.unwrap_or_default();
        let mut after_txid = stream.after_txid;
        if kind == StreamKind::FinalReplay {
            after_txid.get_or_insert(0);
            if stream.key.is_some() || !prefix.is_empty() {
                return Err("a final_replay covers the whole tenant: omit key and prefix".into());
            }
            if is_complete && stream.through_txid.is_none() {
                return Err("a complete final_replay needs through_txid".into());
            }
        }
        let selector = match stream.key {
            Some(_) if !prefix.is_empty() => return Err("key and prefix are exclusive".into()),
            Some(key) => Selector::Key(self.intern_text(key)),
            None => Selector::Prefix(self.intern_text(prefix)),
        };
        let events =
            stream.events.into_iter().map(|event| self.intern_event(event, call)).collect();
        let subscription = stream.subscription.map(|name| self.intern_text(name));
        self.streams.push(Stream {
            call,
            kind,
            selector,
            subscription,
            after_txid,
            events,
            resume_txid: stream.resume_txid,
            through_txid: stream.through_txid,
            is_complete,
            is_expired: stream.end == Some(End::Expired) || reason == Some(record::REASON_EXPIRED),
        });
        Ok(())
    }

    fn intern_event(&mut self, event: record::Event, call: Call) -> Event {
        let (txid, change, at_us) = match event {
            record::Event::Change { txid, key, value_hash, at_us } => {
                (txid, Some(self.intern_change(key, value_hash)), at_us)
            }
            record::Event::Progress { progress_txid, at_us } => (progress_txid, None, at_us),
        };
        Event { txid, change, at_us: at_us.unwrap_or(call.complete_us) }
    }
}

fn parse_call(line: u64, record: &Record) -> Result<Call, String> {
    let Record { invoke_us, outcome, .. } = *record;
    let complete_us = match (record.complete_us, &record.operation) {
        (Some(complete_us), _) => complete_us,
        (None, _) if outcome != Outcome::Unknown => {
            return Err("missing field `complete_us`".into());
        }
        // The events of a stream with no end may have arrived at any later time.
        (None, Operation::Watch(_) | Operation::Replay(_) | Operation::FinalReplay(_)) => u64::MAX,
        (None, _) => invoke_us,
    };
    if complete_us < invoke_us {
        return Err(format!("complete_us {complete_us} is before invoke_us {invoke_us}"));
    }
    Ok(Call { line, invoke_us, complete_us, outcome })
}

fn create_read<T>(
    call: Call,
    as_of_txid: Option<u64>,
    read_txid: Option<u64>,
    result: T,
) -> Result<Read<T>, String> {
    let read_txid = read_txid.or(as_of_txid).ok_or("an ok latest read needs read_txid")?;
    Ok(Read { call, as_of_txid, read_txid, result })
}
