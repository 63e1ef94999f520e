//! A buffer of billable events. Appending touches only its end, whereas a counter for each tenant would
//! miss the processor's cache.

use logkv_protocol::{HashRange, Txid};

use super::{SizeMeasurement, UsageRows};
use crate::format::Segment;
use crate::record::iterate_transactions;
use crate::timer::EXPIRY_WRITER;

/// What is counted.
#[derive(Clone, Copy, PartialEq)]
#[allow(missing_docs, reason = "the variants mirror UsageRow")]
pub enum UsageKind {
    Write,
    Expiry,
    TenantDeletion,
    Read,
    /// See [`super::UsageRow::tentative_read_count`].
    TentativeRead,
    WatchEvent,
}

/// Consecutive events of one tenant and one kind.
struct EventGroup {
    kind: UsageKind,
    name_length: u8,
    count: u64,
    size_bytes: u64,
}

/// Events in the order of their arrival.
#[derive(Default)]
pub struct UsageEvents {
    /// The stored tenant name of each group, concatenated.
    names: String,
    groups: Vec<EventGroup>,
    /// The highest txid in each group, if the events are writes.
    last_txids: Vec<Txid>,
}

impl UsageEvents {
    /// Returns the writes of `segment`, which is verified.
    pub fn from_segment(segment: &Segment) -> Self {
        let mut events = Self::default();
        for view in iterate_transactions(&segment.get_slice(HashRange::ALL)) {
            let view = view.expect("the segment must be verified");
            let kind = match view.get_writer() == EXPIRY_WRITER.as_bytes() {
                true => UsageKind::Expiry,
                false if view.is_tenant_deletion() => UsageKind::TenantDeletion,
                false => UsageKind::Write,
            };
            let (tenant, mut count, mut size_bytes) = (view.get_tenant(), 0, 0);
            for change in view.iterate_changes() {
                count += 1;
                size_bytes += change.key.len() + change.value.map_or(0, <[u8]>::len);
            }
            if !tenant.is_system() {
                events.add_events(tenant.name, kind, count, size_bytes);
                events.last_txids.resize(events.groups.len(), Txid::ZERO);
                let last_txid = events.last_txids.last_mut().expect("a group was added");
                *last_txid = view.get_txid().max(*last_txid);
            }
        }
        events
    }

    /// Adds `count` events with `size_bytes` in total, of the tenant with the stored `name`.
    #[inline]
    pub fn add_events(&mut self, name: &str, kind: UsageKind, count: usize, size_bytes: usize) {
        let (name_length, count, size_bytes) = (name.len() as u8, count as u64, size_bytes as u64);
        if let Some(last) = self.groups.last_mut()
            && (last.kind, last.name_length) == (kind, name_length)
            && self.names.ends_with(name)
        {
            last.count += count;
            last.size_bytes += size_bytes;
            return;
        }
        self.names.push_str(name);
        self.groups.push(EventGroup { kind, name_length, count, size_bytes });
    }

    /// Returns the bytes that it uses.
    #[inline]
    pub fn get_size(&self) -> usize {
        self.names.len() + size_of_val(&self.groups[..])
    }

    /// Returns the name, the kind, the count and the bytes of each run of events with one name and one kind.
    pub fn iterate_groups(&self) -> impl Iterator<Item = (&str, UsageKind, u64, u64)> {
        self.groups.iter().scan(self.names.as_str(), |names, group| {
            let name;
            (name, *names) = names.split_at(group.name_length.into());
            Some((name, group.kind, group.count, group.size_bytes))
        })
    }

    /// Removes the events, and keeps the capacity.
    pub fn clear_events(&mut self) {
        self.names.clear();
        self.groups.clear();
        self.last_txids.clear();
    }

    /// Moves the events to `rows`, and keeps the capacity.
    pub fn drain_into(&mut self, rows: &mut UsageRows) {
        let (mut names, mut last_txids) = (self.names.as_str(), self.last_txids.drain(..));
        for EventGroup { kind, name_length, count, size_bytes } in self.groups.drain(..) {
            let name;
            (name, names) = names.split_at(name_length.into());
            rows.update_row(name, |row| {
                row.last_txid = row.last_txid.max(last_txids.next());
                match kind {
                    UsageKind::Write => {
                        row.write_count += count;
                        row.written_bytes += size_bytes;
                    }
                    UsageKind::Expiry => row.expiry_count += count,
                    UsageKind::TenantDeletion => {
                        row.size = Some(SizeMeasurement { txid: Txid::MAX, ..Default::default() })
                    }
                    UsageKind::Read => {
                        row.read_count += count;
                        row.read_bytes += size_bytes;
                    }
                    UsageKind::TentativeRead => row.tentative_read_count += count,
                    UsageKind::WatchEvent => row.watch_event_count += count,
                }
            });
        }
        self.names.clear();
    }
}
