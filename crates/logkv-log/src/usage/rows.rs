//! The counters of each tenant.

use bytes::Bytes;
use logkv_protocol::Txid;
use logkv_runtime::{Environment, HashMap};
use logkv_storage::envelope::{decode_message_pack, encode_message_pack};
use serde::{Deserialize, Serialize};

/// The live keys and values of a tenant. A later measurement is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SizeMeasurement {
    /// The snapshot, or [`Txid::MAX`] after the tenant's deletion.
    pub txid: Txid,
    /// A value that [`UsageRow::get_change_total`] had at or before `txid`.
    pub change_total: u64,
    /// The bytes of the keys and values.
    pub size_bytes: u64,
}

/// The usage of one incarnation of a tenant. The counters are those of `v1::TenantUsage`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields mirror TenantUsage")]
pub struct UsageRow {
    pub write_count: u64,
    pub written_bytes: u64,
    pub read_count: u64,
    pub read_bytes: u64,
    pub watch_event_count: u64,
    /// Expired keys, which are not billed.
    pub expiry_count: u64,
    /// The last measurement, which is an estimate if release 0.4 took it.
    pub size: Option<SizeMeasurement>,
    /// The last one that is not.
    pub exact_size: Option<SizeMeasurement>,
    /// The last transaction, which the index forgets if it is a delete. It is not stored before format 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_txid: Option<Txid>,
    /// A node's reads that count only if the tenant exists. It is never stored.
    #[serde(skip)]
    pub tentative_read_count: u64,
}

impl UsageRow {
    /// Adds the counters of `other`, and keeps the later sizes.
    pub fn add_row(&mut self, other: &Self) {
        self.write_count += other.write_count;
        self.written_bytes += other.written_bytes;
        self.read_count += other.read_count;
        self.read_bytes += other.read_bytes;
        self.watch_event_count += other.watch_event_count;
        self.expiry_count += other.expiry_count;
        self.last_txid = self.last_txid.max(other.last_txid);
        self.size = self.size.max(other.size);
        self.exact_size = self.exact_size.max(other.exact_size);
    }

    /// Removes the mark of [`UsageRows::mark_tentative_rows`] from a row of a report, and returns whether it had it.
    pub fn take_tentative_mark(&mut self) -> bool {
        self.size.take().is_some()
    }

    /// Returns the last measurement, and the exact one of two at the same txid.
    pub fn get_last_size(&self) -> Option<SizeMeasurement> {
        let is_last =
            |exact: &SizeMeasurement| self.size.is_none_or(|size| size.txid <= exact.txid);
        self.exact_size.filter(is_last).or(self.size)
    }

    /// Returns whether the last measurement is exact, and no counted change may have followed it.
    pub fn has_current_size(&self) -> bool {
        // A size from a compaction has an earlier `change_total`, so only its txid can prove it current.
        let is_current = |size: SizeMeasurement| match self.last_txid {
            Some(last_txid) => size.txid >= last_txid,
            None => size.change_total >= self.get_change_total(),
        };
        self.get_last_size() == self.exact_size && self.exact_size.is_some_and(is_current)
    }

    /// Removes the measurements whose `change_total` exceeds `max_change_total`.
    pub(super) fn remove_sizes_above(&mut self, max_change_total: u64) {
        for size in [&mut self.size, &mut self.exact_size] {
            size.take_if(|size| size.change_total > max_change_total);
        }
    }

    /// Returns a sum that grows with every change of a key, by at least as much as the tenant's size.
    pub fn get_change_total(&self) -> u64 {
        self.written_bytes + self.expiry_count
    }
}

pub(super) const LAST_TXID_PREFIX: &str = "_last_txid/";

/// Returns the name of the row in which release 0.5 has stored the `last_txid` of the stored `name` in format 4, as
/// the txid of an empty size.
pub fn format_last_txid_name(name: &str) -> String {
    format!("{LAST_TXID_PREFIX}{name}")
}

/// Rows that are being added up, by stored tenant name.
pub struct UsageRows(HashMap<String, UsageRow>);

impl UsageRows {
    /// Creates an empty table.
    pub fn new(environment: &Environment) -> Self {
        Self(HashMap::with_hasher(environment.create_hasher()))
    }

    /// Returns whether it has no row.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the row of `name`.
    pub fn find_row(&self, name: &str) -> Option<&UsageRow> {
        self.0.get(name)
    }

    /// Adds each row of `other` to the row with its name.
    pub fn add_table(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, row)| self.update_row(name, |sum| sum.add_row(row)));
    }

    /// Calls `update` with the row of `name`, which starts at 0.
    #[inline]
    pub fn update_row(&mut self, name: &str, update: impl FnOnce(&mut UsageRow)) {
        match self.0.get_mut(name) {
            Some(row) => update(row),
            None => update(self.0.entry(name.into()).or_default()),
        }
    }

    /// Adds each of `rows` to the row with its name.
    pub fn add_rows(&mut self, rows: impl IntoIterator<Item = (String, UsageRow)>) {
        rows.into_iter().for_each(|(name, row)| self.0.entry(name).or_default().add_row(&row));
    }

    /// Adds the tentative reads to `read_count`, and marks the rows that have no others. The mark is a size at
    /// txid 0, which a report has no other use for.
    pub fn mark_tentative_rows(&mut self) {
        for row in self.0.values_mut() {
            let read_count = std::mem::take(&mut row.tentative_read_count);
            row.size = (*row == UsageRow::default()).then(SizeMeasurement::default);
            row.read_count += read_count;
        }
    }

    /// Returns the rows as they are sent and logged.
    pub fn encode_rows(&self) -> EncodedRows {
        EncodedRows(encode_message_pack(&Vec::from_iter(&self.0)).into())
    }
}

/// A list of names and rows in MessagePack, so that a reader of a header or a message need not decode them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EncodedRows(pub Bytes);

impl EncodedRows {
    /// Returns the rows, or why they are malformed.
    pub fn decode_rows(&self) -> Result<Vec<(String, UsageRow)>, String> {
        decode_message_pack(&self.0)
    }
}
