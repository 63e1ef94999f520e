//! Follows a scan's cursors, and checks its rows and the keys between them.

use logkv_check::Rule;
use logkv_client::v1::request::Operation;
use logkv_client::{KeySelector, v1};
use logkv_protocol::limits::MAX_PAGE_ROWS;

use super::state::{Call, Snapshot, ThreadState, Work};
use crate::plan::Scan;
use crate::verifier::{Observation, Version};

pub struct ScanProgress {
    /// The keys that the next page may return.
    keys: std::ops::Range<u32>,
    is_reverse: bool,
    page_row_count: u32,
    pub remaining_row_count: usize,
    snapshot: Snapshot,
    pub size_bytes: usize,
}

impl ThreadState {
    pub fn begin_scan(&mut self, call: Call, scan: Scan, snapshot: Snapshot) {
        let tenant = &self.tenants[call.tenant as usize];
        let first_keys = scan.get_first_keys();
        let Scan { selection, row_count, is_reverse, .. } = scan;
        let keys = match is_reverse {
            false => first_keys.start..selection.keys.end,
            true => selection.keys.start..first_keys.end,
        };
        let (has_start, has_end) =
            (keys.start > selection.keys.start, keys.end < selection.keys.end);
        let page_row_count = row_count.min(MAX_PAGE_ROWS);
        let (KeySelector::Prefix(prefix) | KeySelector::Key(prefix)) = selection.selector;
        let request = v1::ScanRequest {
            tenant: tenant.name.clone(),
            prefix,
            as_of: snapshot.get_point(),
            limit: Some(page_row_count),
            start_after: if has_start {
                tenant.keys.get_key(keys.start - 1)
            } else {
                String::new()
            },
            end_before: if has_end { tenant.keys.get_key(keys.end) } else { String::new() },
            reverse: is_reverse,
            ..Default::default()
        };
        let progress = ScanProgress {
            keys,
            is_reverse,
            page_row_count,
            remaining_row_count: row_count as usize,
            snapshot,
            size_bytes: 0,
        };
        self.queue_request(call, Work::Scan(Box::new(progress)), Operation::Scan(request));
    }

    /// Returns the request for the next page, if the scan needs one.
    pub fn check_page(
        &mut self,
        tenant: u32,
        scan: &mut ScanProgress,
        page: v1::ScanResponse,
    ) -> Option<Operation> {
        let v1::ScanResponse { read_txid, items, next_cursor, .. } = page;
        self.check_snapshot(tenant, scan.snapshot, read_txid);
        scan.snapshot = Snapshot::AsOf(read_txid);
        if items.len() > scan.page_row_count as usize {
            let message =
                format!("a page has {} rows; limit is {}", items.len(), scan.page_row_count);
            self.recorder.add_violation(Rule::WrongScan, tenant, &message);
        }
        for row in &items {
            self.check_row(tenant, scan, read_txid, row);
        }
        scan.remaining_row_count = scan.remaining_row_count.saturating_sub(items.len());
        if next_cursor.is_empty() {
            self.observe_read(
                tenant,
                Observation::Gap { tenant, keys: scan.keys.clone(), read_txid },
            );
        }
        (scan.remaining_row_count > 0 && !next_cursor.is_empty()).then(|| {
            Operation::Scan(v1::ScanRequest {
                tenant: self.tenants[tenant as usize].name.clone(),
                limit: Some(scan.page_row_count),
                cursor: next_cursor,
                ..Default::default()
            })
        })
    }

    fn check_row(&mut self, tenant: u32, scan: &mut ScanProgress, read_txid: u64, row: &v1::Entry) {
        let key = self.tenants[tenant as usize].keys.find_index(&row.key);
        let Some(key) = key.filter(|key| scan.keys.contains(key)) else {
            let message =
                format!("row {:?} is unknown, out of order or outside the prefix", row.key);
            return self.recorder.add_violation(Rule::WrongScan, tenant, &message);
        };
        let (below, above) = (scan.keys.start..key, key + 1..scan.keys.end);
        let (keys, remaining_keys) = if scan.is_reverse { (above, below) } else { (below, above) };
        if !keys.is_empty() {
            self.observe_read(tenant, Observation::Gap { tenant, keys, read_txid });
        }
        scan.keys = remaining_keys;
        scan.size_bytes += row.value.len();
        if let Some(value) = self.identify_value(tenant, key, Some(&row.value), Rule::WrongScan) {
            let version = Version { txid: row.txid, value };
            self.observe_read(tenant, Observation::Read { tenant, key, read_txid, version });
        }
    }
}
