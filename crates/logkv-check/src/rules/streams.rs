//! Watches and replays deliver exactly the matching changes, in order and in whole transactions.
//!
//! A cursor follows a subscription through its connections, over the list of the log's matches.
//! Each event, progress mark and resume token moves it, and no move may pass an undelivered match.
//! Only an explicit expiry permits the next connection to start further on.

use super::TenantCheck;
use crate::Rule;
use crate::history::{Event, Stream, StreamKind};
use crate::log::{Entry, collect_changes};

/// The position of a subscription.
struct Cursor<'a> {
    /// Every match of the selector, in txid order.
    matches: &'a [Entry],
    /// Every match through this txid, inclusive, was delivered or is not owed.
    txid: u64,
}

impl<'a> Cursor<'a> {
    /// Returns the matches above `after_txid`.
    fn get_matches_after(&self, after_txid: u64) -> &'a [Entry] {
        &self.matches[self.matches.partition_point(|entry| entry.txid <= after_txid)..]
    }

    /// Returns the first match above `after_txid` and at or below `through_txid`.
    fn find_match(&self, after_txid: u64, through_txid: u64) -> Option<&'a Entry> {
        self.get_matches_after(after_txid).first().filter(|entry| entry.txid <= through_txid)
    }
}

impl TenantCheck<'_> {
    pub(super) fn check_streams(&mut self) {
        let mut streams: Vec<&Stream> = self.history.streams.iter().collect();
        streams.sort_by_key(|stream| {
            let Stream { selector, kind, subscription, call, after_txid, .. } = **stream;
            (selector, kind, subscription, call.invoke_us, call.complete_us, after_txid)
        });
        for streams in streams.chunk_by(|left, right| left.selector == right.selector) {
            let matches = self.log.collect_matches(self.history, streams[0].selector);
            for connections in streams.chunk_by(|left, right| is_resumed_by(left, right)) {
                let mut cursor = None;
                for stream in connections {
                    let Some(start_txid) = self.find_start(stream) else { continue };
                    let cursor =
                        cursor.get_or_insert(Cursor { matches: &matches, txid: start_txid });
                    self.check_connection(stream, start_txid, cursor);
                }
            }
        }
    }

    /// Returns the txid after which `stream` started, unless it shows none.
    fn find_start(&mut self, stream: &Stream) -> Option<u64> {
        if stream.events.is_empty() && stream.call.outcome != crate::Outcome::Ok {
            return None;
        }
        if stream.after_txid.is_some() {
            return stream.after_txid;
        }
        let first = stream.events.first()?;
        let start_txid = first.txid.saturating_sub(first.change.is_some().into());
        if stream.kind == StreamKind::Watch {
            self.check_freshness(stream.call, start_txid);
        }
        Some(start_txid)
    }

    fn check_connection(&mut self, stream: &Stream, start_txid: u64, cursor: &mut Cursor<'_>) {
        let line = stream.call.line;
        self.advance_cursor(line, cursor, start_txid, "the connection resumed after");
        let mut token_txid = start_txid;
        let is_same_transaction = |left: &Event, right: &Event| {
            left.txid == right.txid && left.change.is_some() && right.change.is_some()
        };
        for events in stream.events.chunk_by(is_same_transaction) {
            let txid = events[0].txid;
            if !self.require_log_through(line, txid) {
                return;
            }
            if events[0].change.is_some() {
                self.check_transaction(stream, cursor, events);
            } else if txid < token_txid {
                let message = format!("progress_txid {txid} came after txid {token_txid}");
                self.add_violation(line, Rule::StreamOrder, message);
            } else {
                self.advance_cursor(line, cursor, txid, "progress was reported through");
            }
            token_txid = token_txid.max(txid);
        }
        if let Some(resume_txid) = stream.resume_txid {
            if let Some(entry) = cursor.find_match(resume_txid, token_txid) {
                let message = format!("resume_txid {resume_txid} repeats txid {}", entry.txid);
                self.add_violation(line, Rule::StreamOrder, message);
            }
            self.advance_cursor(line, cursor, resume_txid, "the resume token is");
        }
        if let Some(through_txid) = stream.through_txid.filter(|_| stream.is_complete) {
            self.require_log_through(line, through_txid);
            self.advance_cursor(line, cursor, through_txid, "the stream completed through");
        }
    }

    /// Moves `cursor` up to `txid` without a delivery, which must skip no match.
    fn advance_cursor(&mut self, line: u64, cursor: &mut Cursor<'_>, txid: u64, cause: &str) {
        if txid <= cursor.txid {
            return;
        }
        if let Some(entry) = cursor.find_match(cursor.txid, txid) {
            let message = format!(
                "{cause} txid {txid}, but {} at txid {} was not delivered",
                self.history.describe_changes(&[entry.change]),
                entry.txid
            );
            self.add_violation(line, Rule::StreamGap, message);
        }
        cursor.txid = txid;
    }

    /// Checks `events`, which are consecutive changes with one txid.
    fn check_transaction(&mut self, stream: &Stream, cursor: &mut Cursor<'_>, events: &[Event]) {
        let (line, txid) = (stream.call.line, events[0].txid);
        if txid <= cursor.txid {
            let message = format!("txid {txid} was delivered after txid {}", cursor.txid);
            return self.add_violation(line, Rule::StreamOrder, message);
        }
        self.advance_cursor(line, cursor, txid - 1, "the stream moved past");
        cursor.txid = txid;
        let matches = cursor.get_matches_after(txid - 1);
        let match_count = matches.iter().take_while(|entry| entry.txid == txid).count();
        let is_requested = stream.kind == StreamKind::Watch
            || stream.through_txid.is_none_or(|through_txid| txid <= through_txid);
        let expected = collect_changes(if is_requested { &matches[..match_count] } else { &[] });
        let mut delivered: Vec<_> = events.iter().filter_map(|event| event.change).collect();
        delivered.sort_unstable();
        if delivered == expected {
            return;
        }
        let rule = if delivered.iter().any(|change| expected.binary_search(change).is_err()) {
            Rule::WrongEvent
        } else if delivered.windows(2).any(|pair| pair[0] == pair[1]) {
            Rule::StreamOrder
        } else {
            Rule::PartialTransaction
        };
        let message = format!(
            "txid {txid} was delivered as {}; expected {}",
            self.history.describe_changes(&delivered),
            self.history.describe_changes(&expected)
        );
        self.add_violation(line, rule, message);
    }
}

/// Returns whether `next` must continue exactly where `previous` ended.
fn is_resumed_by(previous: &Stream, next: &Stream) -> bool {
    previous.subscription.is_some()
        && (previous.kind, previous.subscription) == (next.kind, next.subscription)
        && !previous.is_expired
        && !previous.is_complete
}
