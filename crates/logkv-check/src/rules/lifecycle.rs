//! A deletion empties its tenant atomically, and destroyed history is not read.
//!
//! A deletion is rewritten as a transaction that deletes every key. The other rules then check that no
//! read or condition sees an older value, and that no stream passes it.

use super::TenantCheck;
use crate::history::{Call, Event, Selector, Stream, StreamKind, TenantHistory, Write};
use crate::{Outcome, Rule};

/// A node without a sequencer learns of a floor from the bucket within this time.
const PROPAGATION_TIME_US: u64 = 20_000_000;

impl TenantHistory {
    pub fn add_deletion(&mut self, call: Call, txid: Option<u64>) -> Result<(), String> {
        match (call.outcome, txid) {
            (Outcome::Refused, _) => {}
            (Outcome::Ok, Some(txid @ 1..)) => self.deletions.push((call, txid)),
            _ => return Err("a delete_tenant needs a positive txid, unless it was refused".into()),
        }
        Ok(())
    }

    /// Adds each deletion to the writes and to the final replays.
    pub fn expand_deletions(&mut self) {
        if self.deletions.is_empty() {
            return;
        }
        let empty_text = self.intern_text(String::new());
        let keys = self.writes.iter().flat_map(|write| &write.mutations).map(|(key, _)| *key);
        let keys = keys.chain(self.writes.iter().flat_map(|write| &write.adds).map(|add| add.key));
        let mut changes: Vec<_> = keys.chain([empty_text]).map(|key| (key, None)).collect();
        changes.sort_unstable();
        changes.dedup();
        self.deletions.sort_by_key(|(_, txid)| *txid);
        for (call, txid) in self.deletions.clone() {
            self.writes.push(Write {
                call,
                mutations: changes.clone().into(),
                adds: Box::default(),
                ttls_us: Box::default(),
                conditions: Box::default(),
                prefix_conditions: Box::default(),
                txid: Some(txid),
                has_failed_condition: false,
            });
            let part = self.extend_final_replay(call, txid, Selector::Prefix(empty_text));
            let (mut events, at_us) =
                (std::mem::take(&mut part.events).into_vec(), call.complete_us);
            let index = events.partition_point(|event| event.txid < txid);
            let deletes = changes.iter().map(|change| Event { txid, change: Some(*change), at_us });
            events.splice(index..index, deletes);
            part.events = events.into();
        }
    }

    /// Returns the final replay that covers the deletion at `txid`. No client can read one, so it is
    /// usually added, without any write.
    fn extend_final_replay(&mut self, call: Call, txid: u64, selector: Selector) -> &mut Stream {
        let parts = self.streams.iter().enumerate().filter(|(_, part)| {
            part.kind == StreamKind::FinalReplay && part.is_complete && part.after_txid < Some(txid)
        });
        let last_part = parts.map(|(index, part)| (part.through_txid.unwrap_or(0), index)).max();
        let (after_txid, mut index) = last_part.unwrap_or_default();
        if after_txid < txid {
            index = self.streams.len();
            self.streams.push(Stream {
                call,
                kind: StreamKind::FinalReplay,
                selector,
                subscription: None,
                after_txid: Some(after_txid),
                events: Box::default(),
                resume_txid: None,
                through_txid: Some(txid),
                is_complete: true,
                is_expired: false,
            });
        }
        &mut self.streams[index]
    }
}

impl TenantCheck<'_> {
    pub(super) fn check_floors(&mut self) {
        let TenantHistory { deletions, floors, gets, scans, streams, .. } = self.history;
        let mut floors = [&deletions[..], floors].concat();
        floors.sort_by_key(|(call, _)| call.complete_us);
        floors.dedup_by(|later, highest| later.1 <= highest.1);
        let streams = streams
            .iter()
            .filter(|stream| stream.kind != StreamKind::FinalReplay && !stream.events.is_empty());
        let reads = (gets.iter().map(|get| (get.call, get.read_txid)))
            .chain(scans.iter().map(|scan| (scan.call, scan.read_txid)))
            .chain(streams.filter_map(|stream| Some((stream.call, stream.after_txid?))));
        for (call, txid) in reads {
            let known_count = floors.partition_point(|(floor_call, _)| {
                floor_call.complete_us.saturating_add(PROPAGATION_TIME_US) < call.invoke_us
            });
            if let Some((floor_call, floor_txid)) = floors[..known_count].last()
                && txid < *floor_txid
            {
                let message = format!(
                    "txid {txid} was read, but line {} showed the floor {floor_txid} {} µs earlier",
                    floor_call.line,
                    call.invoke_us - floor_call.complete_us
                );
                self.add_violation(call.line, Rule::ReadBelowFloor, message);
            }
        }
    }
}
