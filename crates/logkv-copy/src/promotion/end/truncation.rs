//! The part of a segment that `--through` keeps.
//!
//! A control record has no txid. But the records are in the order of their proposal, and an operator's change is
//! proposed together with its event, which is a transaction. So the kept events select a prefix of the records.

use std::collections::BTreeMap;

use logkv_log::admin_event::{describes_change, find_event, follows_own_write};
use logkv_log::format::{PendingTransaction, Position, Segment};
use logkv_log::record::iterate_transactions;
use logkv_log::state::{ControlRecord, SettingsChange, TenantChange, VersionRecord};
use logkv_protocol::{HashRange, Txid, v1};

use super::{SegmentContents, create_header};

/// Returns the contents of a segment at `position` with what `original` has up to `txid`. If that is a deletion or a token's
/// creation, it includes that write's event, since a change and its event are committed together.
pub(super) fn truncate_segment(
    original: &Segment,
    position: Position,
    txid: Txid,
) -> SegmentContents {
    let body = original.get_slice(HashRange::ALL);
    let entries = original.header.iterate_entries(HashRange::ALL);
    let mut views = BTreeMap::new();
    for (entry, view) in entries.zip(iterate_transactions(&body)) {
        views.insert(original.header.get_txid(&entry), (entry, view.expect("it is verified")));
    }
    let next_txid = Txid(txid.0 + 1);
    let records = &original.header.control_records;
    let next_event = views.get(&next_txid).and_then(|(_, view)| find_event(*view));
    let last_txid =
        if next_event.as_ref().is_some_and(follows_own_write) { next_txid } else { txid };
    views.retain(|view_txid, _| *view_txid <= last_txid);
    let events = Vec::from_iter(views.values().filter_map(|(_, view)| find_event(*view)));
    let transactions = Vec::from_iter(views.values().map(|(entry, view)| PendingTransaction {
        record: body.slice_ref(view.as_bytes()),
        tenant_hash: entry.tenant_hash,
        request: entry.request,
    }));
    let source = &original.header;
    let mut header = create_header(source.store_id, position, source.previous, source.commit_time);
    header.control_records = select_records(records, &events, last_txid);
    let base_txid = header.get_base_txid();
    assert_eq!(base_txid.0 + transactions.len() as u64, last_txid.0, "it must end at last_txid");
    (header, transactions)
}

/// Returns the txid of the deletion that `record` is.
fn get_deletion_txid(record: &ControlRecord) -> Option<Txid> {
    match record {
        ControlRecord::ChangeSettings(SettingsChange::ChangeTenant(
            _,
            TenantChange::Delete(txid),
        )) => Some(*txid),
        _ => None,
    }
}

fn is_record_of(event: &v1::AdminEvent, record: &ControlRecord) -> bool {
    matches!(record, ControlRecord::ChangeSettings(change) if describes_change(event, change))
}

/// Returns the records that belong to the transactions up to `txid`, among which are `events`.
fn select_records(
    records: &[ControlRecord],
    events: &[v1::AdminEvent],
    txid: Txid,
) -> Vec<ControlRecord> {
    let mut prefix_length = 0;
    for event in events {
        let is_described = |record| is_record_of(event, record);
        // The creation of a token and a handoff have no record.
        if let Some(offset) = records[prefix_length..].iter().position(is_described) {
            prefix_length = find_change_end(records, prefix_length + offset);
        }
    }
    // Before format 4, a deletion has no event.
    let is_kept_deletion = |record| get_deletion_txid(record).is_some_and(|other| other <= txid);
    if let Some(index) = records.iter().rposition(is_kept_deletion) {
        prefix_length = prefix_length.max(find_change_end(records, index));
    }
    let (prefix, rest) = records.split_at(prefix_length);
    let rest = rest.iter().filter(|record| is_needed_after_prefix(record, txid));
    prefix.iter().chain(rest).cloned().collect()
}

/// Returns the index after the last record of the change at `index`. A deletion is followed by the revocation of its
/// tenant's tokens, and the change of a request by its version.
fn find_change_end(records: &[ControlRecord], index: usize) -> usize {
    let has_second_record = match records.get(index + 1) {
        Some(ControlRecord::RecordVersion(VersionRecord { request, .. })) => request.is_some(),
        Some(ControlRecord::ChangeSettings(SettingsChange::ChangeTenant(
            _,
            TenantChange::RevokeTokens(_),
        ))) => get_deletion_txid(&records[index]).is_some(),
        _ => false,
    };
    index + 1 + usize::from(has_second_record)
}

/// Returns whether the store at `txid` needs `record`, which follows the last change with a kept event. It has no
/// default case, so that a new kind of record needs a decision.
fn is_needed_after_prefix(record: &ControlRecord, txid: Txid) -> bool {
    use ControlRecord::*;
    use SettingsChange::*;
    match record {
        // They start the epoch, or describe the segment's transactions.
        CreateStore { .. }
        | OpenCopy(_)
        | RecordClock(_)
        | ChangeSettings(UpgradeFormat(_) | SkipTxids(_) | RecordFirstTimer) => true,
        // It counts only earlier segments, and reads that no node reports again.
        RecordUsage(_) => true,
        // A kept transaction may rely on the refusal of a delayed write.
        FenceBulkWrites(..) => true,
        RefuseRequest(_, read) => read.txid <= txid,
        // An operator's later changes.
        RecordVersion(_)
        | ChangeSettings(
            SetRetention(_)
            | SetTenantLimits { .. }
            | RevokeToken { .. }
            | ChangeTenant(..)
            | SetNodeDrain { .. }
            | SetFastLog(_),
        ) => false,
        // They may result from a discarded setting, and the next sequencer derives them again.
        AdvanceFloor(_) | RecordExcessSize(..) | ChangeSettings(AdvanceClassFloors(_)) => false,
        // The copy has its own index and archives.
        AssignIndexer(..) | CommitManifest(_) | SplitShard(..) | ArchiveTimes(_)
        | ArchiveUsage(_) | StartFastLog(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use logkv_log::admin_event::{ADMIN_HISTORY_TENANT, AdminChange, Operator};
    use logkv_log::format::{Epoch, RequestIdentity, SegmentHeader, SegmentLink};
    use logkv_log::record::{TENANT_DELETION_KEY, encode_transaction};
    use logkv_log::state::{ControlState, Setting, SettingVersion};
    use logkv_protocol::{RequestId, Tenant, Timestamp};

    use super::*;

    const COMMIT_TIME: Timestamp = Timestamp(1 << 40);

    /// Builds a segment as a sequencer does, and remembers the control state after each call.
    #[derive(Default)]
    struct SegmentBuilder {
        records: Vec<ControlRecord>,
        transactions: Vec<PendingTransaction>,
        control: ControlState,
        /// For each txid from 1 on, the last txid of its call and the state after that call.
        expected: Vec<(Txid, ControlState)>,
    }

    impl SegmentBuilder {
        fn get_next_txid(&self) -> Txid {
            Txid(self.transactions.len() as u64 + 1)
        }

        fn add_record(&mut self, record: ControlRecord) {
            self.control.apply_record(&record, COMMIT_TIME, Txid::MAX).unwrap();
            self.records.push(record);
        }

        fn add_transaction(&mut self, tenant: &str, puts: &[v1::Mutation]) {
            let (tenant, mut record) = (Tenant::from_stored_name(tenant), Vec::new());
            let request_id = RequestId::new(COMMIT_TIME, u128::from(self.get_next_txid().0) << 24);
            encode_transaction(&mut record, tenant, request_id, "", puts);
            let request = RequestIdentity::new(tenant.hash, request_id, 0);
            let (record, tenant_hash) = (record.into(), tenant.hash);
            self.transactions.push(PendingTransaction { record, tenant_hash, request });
        }

        fn add_version(&mut self, setting: Setting, request: Option<(RequestId, u64)>) {
            let version = Timestamp(self.control.setting_versions.last_version.0 + 1);
            let version = SettingVersion { version, min_request_time: version };
            self.add_record(ControlRecord::RecordVersion(VersionRecord {
                setting,
                version,
                request,
            }));
        }

        fn add_change(&mut self, change: SettingsChange) {
            let description = AdminChange::from_settings_change(&change, &self.control.settings);
            self.add_record(ControlRecord::ChangeSettings(change));
            let operator = Operator { writer: "admin".into(), label: String::new() };
            let puts =
                description.unwrap().create_puts(operator, self.get_next_txid(), COMMIT_TIME);
            self.add_transaction(ADMIN_HISTORY_TENANT, &puts);
        }

        fn end_call(&mut self) {
            let last_txid = Txid(self.transactions.len() as u64);
            self.expected.resize(self.transactions.len(), (last_txid, self.control.clone()));
        }

        fn add_call(&mut self, kind: usize) {
            let serial = self.get_next_txid().0;
            let change_tenant = |change| SettingsChange::ChangeTenant("acme".into(), change);
            let (retention, tenant) = (Duration::from_secs(serial % 2 + 1), "acme".to_owned());
            let limits = v1::TenantLimits { writes_per_s: Some(serial), ..<_>::default() };
            let requests = [
                SettingsChange::SetRetention(retention),
                SettingsChange::SetTenantLimits { tenant, limits },
                SettingsChange::SetNodeDrain { url: "http://node".into(), is_drained: true },
                change_tenant(TenantChange::SetRetention(Some(retention))),
                change_tenant(TenantChange::RevokeTokens(serial << 8)),
            ];
            match kind {
                0 => self.add_transaction("acme", &[v1::Mutation::put("key", "value")]),
                1 => self.add_change(SettingsChange::RevokeToken {
                    token_id: serial.to_string(),
                    expiry_time: Timestamp(u64::MAX),
                }),
                2 => {
                    self.add_version(Setting::TenantIncarnation("acme".into()), None);
                    self.add_transaction("acme", &[v1::Mutation::put(TENANT_DELETION_KEY, "")]);
                    self.add_change(change_tenant(TenantChange::Delete(Txid(serial))));
                    let revocation = change_tenant(TenantChange::RevokeTokens(serial << 8));
                    self.add_record(ControlRecord::ChangeSettings(revocation));
                }
                _ => {
                    self.add_change(requests[kind - 3].clone());
                    let request = (RequestId::new(COMMIT_TIME, u128::from(serial) << 24), 0);
                    self.add_version(Setting::Retention, Some(request));
                }
            }
            self.end_call();
        }

        fn truncate_at(&self, txid: Txid) -> Segment {
            let (position, link) = (Epoch(1).get_position(0), SegmentLink::default());
            let mut header = SegmentHeader::new(1, position, link, COMMIT_TIME);
            header.control_records = self.records.clone();
            let original = Segment::build(header, &self.transactions);
            let (header, transactions) =
                truncate_segment(&original, Epoch(2).get_position(0), txid);
            Segment::build(header, &transactions)
        }
    }

    #[test]
    fn truncated_segment_has_the_control_state_of_its_last_txid() {
        for kinds in 0..8 * 8 * 8 {
            let mut builder = SegmentBuilder::default();
            [kinds % 8, kinds / 8 % 8, kinds / 64]
                .into_iter()
                .for_each(|kind| builder.add_call(kind));
            for (index, expected) in builder.expected.iter().enumerate() {
                let header = builder.truncate_at(Txid(index as u64 + 1)).header;
                let mut control = ControlState::default();
                for record in &header.control_records {
                    control.apply_record(record, COMMIT_TIME, Txid::MAX).unwrap();
                }
                let actual = (header.get_link().last_txid, control);
                assert_eq!(actual, *expected, "txid {} of the calls {kinds:03o}", index + 1);
            }
        }
    }

    #[test]
    fn first_timer_is_kept_and_the_floor_of_a_discarded_retention_is_not() {
        let mut builder = SegmentBuilder::default();
        builder.add_call(0);
        builder.add_call(6);
        let floors = SettingsChange::AdvanceClassFloors(vec![(Duration::from_secs(1), Txid(1))]);
        let first_timer = ControlRecord::ChangeSettings(SettingsChange::RecordFirstTimer);
        builder.add_record(ControlRecord::ChangeSettings(floors));
        builder.add_record(first_timer.clone());
        assert_eq!(builder.truncate_at(Txid(1)).header.control_records, [first_timer]);
    }
}
