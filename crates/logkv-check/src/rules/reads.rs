//! Gets and scans equal the log prefix at their txid, and latest ones are fresh.
//!
//! An answer from past retention gets no exemption: it is either refused or compared with the log.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::TenantCheck;
use crate::Rule;
use crate::history::{Change, Read, ScanResult, Symbol};

/// The `limit` of a scan that names none.
const DEFAULT_SCAN_LIMIT: u64 = 100;

/// The keys that have a value at one txid, by their index in `Log::keys`.
type LiveKeys = BTreeMap<usize, Change>;

impl TenantCheck<'_> {
    pub(super) fn check_gets(&mut self) {
        self.check_batch_order();
        for get in &self.history.gets {
            if !self.check_snapshot(get) {
                continue;
            }
            let (key, value) = get.result;
            let version = self.log.get_version(key, get.read_txid);
            let expected = version.and_then(|entry| entry.change.1);
            if value != expected {
                let message = format!(
                    "get {:?} at txid {} returned {}; expected {} from txid {}",
                    self.history.get_text(key),
                    get.read_txid,
                    self.history.describe_value(value),
                    self.history.describe_value(expected),
                    version.map_or(0, |entry| entry.txid)
                );
                self.add_violation(get.call.line, Rule::WrongGet, message);
            }
        }
    }

    /// A batch get has one row for each occurrence of a present key in its request, in that order.
    fn check_batch_order(&mut self) {
        for Read { call, result, .. } in &self.history.batch_gets {
            let values: HashMap<_, _> = result.rows.iter().copied().collect();
            let find_row = |key: &Symbol| Some((*key, Some((*values.get(key)?)?)));
            let expected: Box<[_]> = result.keys.iter().filter_map(find_row).collect();
            if result.rows != expected {
                let [rows, expected] =
                    [&result.rows, &expected].map(|rows| self.history.describe_changes(rows));
                let message = format!("batch get returned {rows}; expected {expected}");
                self.add_violation(call.line, Rule::WrongGet, message);
            }
        }
    }

    /// Replays the log once and checks each scan when the replay reaches its txid, so that a scan
    /// costs its rows and not the deleted keys between them.
    pub(super) fn check_scans(&mut self) {
        let mut scans: Vec<_> = self.history.scans.iter().collect();
        scans.sort_by_key(|scan| scan.read_txid);
        let key_indexes: HashMap<Symbol, usize> = self.log.keys.iter().copied().zip(0..).collect();
        let mut entries = self.log.entries.iter().peekable();
        let mut live_keys = LiveKeys::new();
        for scan in scans {
            while let Some(entry) = entries.next_if(|entry| entry.txid <= scan.read_txid) {
                let index = key_indexes[&entry.change.0];
                match entry.change.1 {
                    Some(_) => live_keys.insert(index, entry.change),
                    None => live_keys.remove(&index),
                };
            }
            if self.check_snapshot(scan)
                && let Some(difference) = self.compare_rows(&scan.result, &live_keys)
            {
                let prefix = self.history.get_text(scan.result.prefix);
                let message = format!("scan {prefix:?} at txid {}: {difference}", scan.read_txid);
                self.add_violation(scan.call.line, Rule::WrongScan, message);
            }
        }
    }

    /// Checks the txid of `read`, and returns whether the log is known there.
    fn check_snapshot<T>(&mut self, read: &Read<T>) -> bool {
        match read.as_of_txid {
            None => self.check_freshness(read.call, read.read_txid),
            Some(as_of_txid) if as_of_txid != read.read_txid => {
                let message = format!("as_of_txid is {as_of_txid}, read_txid {}", read.read_txid);
                self.add_violation(read.call.line, Rule::WrongSnapshot, message);
            }
            Some(_) => {}
        }
        self.require_log_through(read.call.line, read.read_txid)
    }

    /// Describes the first difference between the rows of `scan` and `live_keys`.
    fn compare_rows(&self, scan: &ScanResult, live_keys: &LiveKeys) -> Option<String> {
        let history = self.history;
        let mut range = self.log.find_prefix(history, history.get_text(scan.prefix));
        if let Some(start_after) = scan.start_after.map(|key| history.get_text(key)) {
            let keys = &self.log.keys[range.clone()];
            range.start += keys.partition_point(|&key| history.get_text(key) <= start_after);
        }
        if let Some(end_before) = scan.end_before.map(|key| history.get_text(key)) {
            let keys = &self.log.keys[range.clone()];
            range.end =
                range.start + keys.partition_point(|&key| history.get_text(key) < end_before);
        }
        let mut rows = live_keys.range(range).map(|(_, &row)| row);
        let mut expected_rows =
            std::iter::from_fn(|| if scan.reverse { rows.next_back() } else { rows.next() });
        for (index, &row) in scan.rows.iter().enumerate() {
            let expected = expected_rows.next();
            if expected != Some(row) {
                let expected =
                    expected.map_or("the end".into(), |row| history.describe_changes(&[row]));
                let row = history.describe_changes(&[row]);
                return Some(format!("row {index} is {row}; expected {expected}"));
            }
        }
        let row_count = scan.rows.len() as u64;
        let may_stop_early = match (scan.limit, scan.has_more) {
            (Some(limit), _) if row_count > limit => {
                return Some(format!("{row_count} rows exceed limit {limit}"));
            }
            (_, Some(false)) => false,
            (None, Some(true)) => true,
            (limit, _) => row_count == limit.unwrap_or(DEFAULT_SCAN_LIMIT),
        };
        let missing =
            history.describe_changes(&[expected_rows.next().filter(|_| !may_stop_early)?]);
        Some(format!("it ended after {row_count} rows, before {missing}"))
    }
}
