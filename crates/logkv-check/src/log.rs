//! A tenant's log, as its final replay shows it.

use std::ops::Range;

use crate::history::{Change, Selector, Stream, StreamKind, Symbol, TenantHistory};

/// One change in the log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub txid: u64,
    pub change: Change,
    /// The line of the `final_replay` record that holds it.
    pub line: u64,
}

pub struct Log {
    /// Sorted by txid, then key symbol, with no change twice in a transaction.
    pub entries: Vec<Entry>,
    /// The same entries, sorted by key symbol, then txid.
    versions: Vec<Entry>,
    /// The distinct keys, in bytewise order.
    pub keys: Vec<Symbol>,
    /// The log is known from txid 0 to this txid, inclusive.
    pub through_txid: u64,
    /// Why the log may continue past `through_txid`, if it may.
    pub incomplete_reason: Option<String>,
}

impl Log {
    /// Joins the tenant's complete `final_replay` records, up to the first gap between them.
    /// Their order and overlaps are not verified here: the stream rules check each against the log.
    pub fn build(history: &TenantHistory) -> Self {
        let mut parts: Vec<&Stream> = (history.streams.iter())
            .filter(|stream| stream.kind == StreamKind::FinalReplay && stream.is_complete)
            .collect();
        parts.sort_by_key(|part| (part.after_txid, part.through_txid));
        let mut incomplete_reason = find_missing_last_part(history, &parts);
        let mut entries = Vec::new();
        let mut through_txid = 0;
        for part in parts {
            let after_txid = part.after_txid.unwrap_or(0);
            if after_txid > through_txid {
                let reason = format!("no final_replay covers txids ({through_txid}, {after_txid}]");
                incomplete_reason = Some(reason);
                break;
            }
            let part_through_txid = part.through_txid.unwrap_or(0);
            entries.extend(
                (part.events.iter())
                    .filter(|event| through_txid < event.txid && event.txid <= part_through_txid)
                    .filter_map(|event| {
                        Some(Entry {
                            txid: event.txid,
                            change: event.change?,
                            line: part.call.line,
                        })
                    }),
            );
            through_txid = through_txid.max(part_through_txid);
        }
        entries.sort_unstable();
        entries.dedup();
        let mut versions = entries.clone();
        versions.sort_unstable_by_key(|entry| (entry.change.0, entry.txid));
        let mut keys: Vec<Symbol> = versions.iter().map(|entry| entry.change.0).collect();
        keys.dedup();
        keys.sort_unstable_by_key(|&key| history.get_text(key));
        Self { entries, versions, keys, through_txid, incomplete_reason }
    }

    /// Returns each transaction's entries, in txid order.
    pub fn iterate_transactions(&self) -> impl Iterator<Item = &[Entry]> {
        self.entries.chunk_by(|left, right| left.txid == right.txid)
    }

    /// Returns the entries of the transaction `txid`.
    pub fn get_transaction(&self, txid: u64) -> &[Entry] {
        let rest = &self.entries[self.entries.partition_point(|entry| entry.txid < txid)..];
        &rest[..rest.iter().take_while(|entry| entry.txid == txid).count()]
    }

    /// Returns the changes of `key`, in txid order.
    pub fn get_versions(&self, key: Symbol) -> &[Entry] {
        let rest = &self.versions[self.versions.partition_point(|entry| entry.change.0 < key)..];
        &rest[..rest.partition_point(|entry| entry.change.0 == key)]
    }

    /// Returns the last change of `key` at or below `txid`.
    pub fn get_version(&self, key: Symbol, txid: u64) -> Option<&Entry> {
        let versions = self.get_versions(key);
        versions[..versions.partition_point(|entry| entry.txid <= txid)].last()
    }

    /// Returns the indexes into `keys` of the keys that start with `prefix`.
    pub fn find_prefix(&self, history: &TenantHistory, prefix: &str) -> Range<usize> {
        let start = self.keys.partition_point(|&key| history.get_text(key) < prefix);
        let rest = &self.keys[start..];
        start..start + rest.partition_point(|&key| history.get_text(key).starts_with(prefix))
    }

    /// Returns the entries that `selector` matches, in the order of `entries`.
    pub fn collect_matches(&self, history: &TenantHistory, selector: Selector) -> Vec<Entry> {
        let keys = match selector {
            Selector::Key(key) => &[key],
            Selector::Prefix(prefix) => {
                &self.keys[self.find_prefix(history, history.get_text(prefix))]
            }
        };
        let mut matches: Vec<_> =
            keys.iter().flat_map(|&key| self.get_versions(key)).copied().collect();
        matches.sort_unstable();
        matches
    }
}

/// Returns the changes of `entries`.
pub fn collect_changes(entries: &[Entry]) -> Vec<Change> {
    entries.iter().map(|entry| entry.change).collect()
}

fn find_missing_last_part(history: &TenantHistory, parts: &[&Stream]) -> Option<String> {
    let Some(last_part) = parts.iter().map(|part| part.call).max_by_key(|call| call.invoke_us)
    else {
        return Some("there is no complete final_replay record".into());
    };
    let last_call = history.last_call.filter(|call| call.complete_us > last_part.invoke_us)?;
    Some(format!(
        "the last final_replay (line {}) started before the record on line {} completed",
        last_part.line, last_call.line
    ))
}
