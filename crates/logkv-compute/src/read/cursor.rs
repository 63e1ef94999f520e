//! The cursor of a scan, a diff or an aggregate: its parameters, its snapshots and the start of the next page.
//!
//! A cursor grants nothing. Its parameters are copied into the request, which is then validated and
//! authorized like any other.
//!
//! It has the history ID of its highest txid, since another store may have another state there. That is a suffix
//! of the last snapshot's `time`, and a cursor of an earlier release has none.

use std::borrow::Cow;
use std::fmt::Debug;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use logkv_protocol::v1::{AggregateRequest, DiffRequest, Point, ScanRequest, point};
use logkv_protocol::{Error, Result, Txid, contain_panic};
use logkv_storage::envelope::{Preamble, Stored};
use serde::{Deserialize, Serialize};

/// Five keys and a tenant, in Base64, are shorter.
const MAX_CURSOR_BYTES: usize = 8 << 10;
/// Precedes the history ID in [`PinnedPoint::time`]. No valid time contains it.
const ID_SEPARATOR: char = '\0';

/// A snapshot, and the time that named it in the first request.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PinnedPoint {
    txid: Txid,
    time: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct ScanCursor<'a> {
    tenant: Cow<'a, str>,
    prefix: Cow<'a, str>,
    start_after: Cow<'a, str>,
    delimiter: Cow<'a, str>,
    keys_only: bool,
    limit: Option<u32>,
    as_of: PinnedPoint,
    start: Vec<u8>,
}

/// The cursor of a scan with `end_before` or `reverse`.
#[derive(Serialize, Deserialize)]
struct RangeCursor<'a> {
    scan: ScanCursor<'a>,
    end_before: String,
    reverse: bool,
}

#[derive(Serialize, Deserialize)]
struct DiffCursor {
    tenant: String,
    prefix: String,
    limit: Option<u32>,
    from: PinnedPoint,
    to: PinnedPoint,
    start: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct AggregateCursor {
    tenant: String,
    prefix: String,
    sum: Option<String>,
    as_of: PinnedPoint,
    start: Vec<u8>,
}

impl Stored for AggregateCursor {
    const MAGIC: [u8; 4] = *b"LKAG";
}

impl Stored for ScanCursor<'_> {
    const MAGIC: [u8; 4] = *b"LKSC";
}

impl Stored for RangeCursor<'_> {
    const MAGIC: [u8; 4] = *b"LKRC";
}

impl Stored for DiffCursor {
    const MAGIC: [u8; 4] = *b"LKDC";
}

/// What a cursor holds beyond the parameters of its request.
#[derive(Debug, Default)]
pub(super) struct Continuation {
    /// See [`logkv_index::RangeQuery::start`].
    pub start: Vec<u8>,
    /// The times that named the snapshots in the first request.
    times: [Option<String>; 2],
    /// See [`logkv_feed::LogClient::get_history_id`].
    pub history_id: Option<u64>,
}

fn get_time(point: Option<&Point>) -> Option<&String> {
    match &point?.kind {
        Some(point::Kind::Time(time)) => Some(time),
        _ => None,
    }
}

impl Continuation {
    fn pin_point(&self, index: usize, point: Option<&Point>, txid: Txid) -> PinnedPoint {
        PinnedPoint { txid, time: get_time(point).or(self.times[index].as_ref()).cloned() }
    }
}

impl PinnedPoint {
    fn with_history_id(self, history_id: u64) -> Self {
        let time = format!("{}{ID_SEPARATOR}#{history_id}", self.time.unwrap_or_default());
        Self { txid: self.txid, time: Some(time) }
    }

    /// Reverts [`Self::with_history_id`], and drops any other suffix.
    fn take_history_id(&mut self) -> Option<u64> {
        let (time, suffix) = self.time.as_ref()?.split_once(ID_SEPARATOR)?;
        let history_id = suffix.strip_prefix('#').and_then(|digits| digits.parse().ok());
        self.time = (!time.is_empty()).then(|| time.into());
        history_id
    }

    /// Replaces `point` by the txid, if it is absent or names this snapshot.
    fn apply_to(self, name: &str, point: &mut Option<Point>) -> Result<Option<String>> {
        match point.replace(self.txid.into()).and_then(|point| point.kind) {
            Some(point::Kind::Txid(txid)) if txid != self.txid.0 => {
                Err(create_mismatch_error(name, &txid, &self.txid.0))
            }
            Some(point::Kind::Time(time)) if Some(&time) != self.time.as_ref() => {
                Err(create_mismatch_error(name, &time, &self.txid.0))
            }
            _ => Ok(self.time),
        }
    }
}

fn create_mismatch_error(name: &str, actual: &dyn Debug, expected: &dyn Debug) -> Error {
    Error::invalid_argument(format!("{name} is {actual:?}, but the cursor has {expected:?}"))
}

/// Sets `field` to the cursor's `value`, unless the request has another.
fn apply_field<T: Debug + Default + PartialEq>(name: &str, field: &mut T, value: T) -> Result<()> {
    if *field != T::default() && *field != value {
        return Err(create_mismatch_error(name, field, &value));
    }
    *field = value;
    Ok(())
}

fn decode_cursor<T: Stored>(text: &str, operation: &str) -> Result<T> {
    contain_panic("cursor", || decode_envelope(text, operation))
}

fn decode_envelope<T: Stored>(text: &str, operation: &str) -> Result<T> {
    let bytes = (text.len() <= MAX_CURSOR_BYTES).then(|| BASE64_URL_SAFE_NO_PAD.decode(text).ok());
    // An envelope may be followed by other bytes, but a cursor may not.
    let is_exact = |bytes: &Vec<u8>| {
        Preamble::parse::<T>("cursor", bytes)
            .is_ok_and(|preamble| preamble.size_bytes == bytes.len())
    };
    bytes.flatten().filter(is_exact).and_then(|bytes| T::decode("cursor", &bytes).ok()).ok_or_else(
        || {
            Error::invalid_argument(format!(
                "cursor is not a next_cursor that {operation} returned"
            ))
        },
    )
}

/// Copies the parameters that the cursor of `request` holds into `request`, which stays valid.
/// A caller needs this to know the `keys_only` and `delimiter` of a request that has only a cursor.
pub fn expand_scan_cursor(request: &mut ScanRequest) -> Result<()> {
    continue_scan(request).map(drop)
}

pub(super) fn continue_scan(request: &mut ScanRequest) -> Result<Option<Continuation>> {
    if request.cursor.is_empty() {
        return Ok(None);
    }
    let convert_cursor = |scan| RangeCursor { scan, end_before: String::new(), reverse: false };
    let RangeCursor { scan: mut cursor, end_before, reverse } =
        decode_cursor(&request.cursor, "a scan")
            .map(convert_cursor)
            .or_else(|_| decode_cursor(&request.cursor, "a scan"))?;
    apply_field("end_before", &mut request.end_before, end_before)?;
    apply_field("reverse", &mut request.reverse, reverse)?;
    apply_field("tenant", &mut request.tenant, cursor.tenant.into())?;
    apply_field("prefix", &mut request.prefix, cursor.prefix.into())?;
    apply_field("start_after", &mut request.start_after, cursor.start_after.into())?;
    apply_field("delimiter", &mut request.delimiter, cursor.delimiter.into())?;
    apply_field("keys_only", &mut request.keys_only, cursor.keys_only)?;
    request.limit = request.limit.or(cursor.limit);
    let history_id = cursor.as_of.take_history_id();
    let times = [cursor.as_of.apply_to("as_of", &mut request.as_of)?, None];
    Ok(Some(Continuation { start: cursor.start, times, history_id }))
}

pub(super) fn continue_diff(request: &mut DiffRequest) -> Result<Option<Continuation>> {
    if request.cursor.is_empty() {
        return Ok(None);
    }
    let mut cursor: DiffCursor = decode_cursor(&request.cursor, "a diff")?;
    apply_field("tenant", &mut request.tenant, cursor.tenant)?;
    apply_field("prefix", &mut request.prefix, cursor.prefix)?;
    request.limit = request.limit.or(cursor.limit);
    let history_id = cursor.to.take_history_id();
    let from_time = cursor.from.apply_to("from", &mut request.from)?;
    let times = [from_time, cursor.to.apply_to("to", &mut request.to)?];
    Ok(Some(Continuation { start: cursor.start, times, history_id }))
}

pub(super) fn continue_aggregate(request: &mut AggregateRequest) -> Result<Option<Continuation>> {
    if request.cursor.is_empty() {
        return Ok(None);
    }
    let mut cursor: AggregateCursor = decode_cursor(&request.cursor, "an aggregate")?;
    apply_field("tenant", &mut request.tenant, cursor.tenant)?;
    apply_field("prefix", &mut request.prefix, cursor.prefix)?;
    match (request.sum.take(), &cursor.sum) {
        (Some(sum), Some(expected)) if sum != *expected => {
            return Err(create_mismatch_error("sum", &sum, expected));
        }
        (Some(sum), None) => return Err(create_mismatch_error("sum", &sum, &format_args!("none"))),
        _ => request.sum = cursor.sum,
    }
    let history_id = cursor.as_of.take_history_id();
    let times = [cursor.as_of.apply_to("as_of", &mut request.as_of)?, None];
    Ok(Some(Continuation { start: cursor.start, times, history_id }))
}

/// Returns the cursor of the page at `start` that follows the page of `request` and `previous`.
pub(super) fn create_scan_cursor(
    history_id: u64,
    request: &ScanRequest,
    previous: &Continuation,
    txid: Txid,
    start: Vec<u8>,
) -> String {
    let ScanRequest { limit, keys_only, .. } = *request;
    let [tenant, prefix, start_after, delimiter] =
        [&request.tenant, &request.prefix, &request.start_after, &request.delimiter].map(Cow::from);
    let as_of = previous.pin_point(0, request.as_of.as_ref(), txid).with_history_id(history_id);
    let cursor =
        ScanCursor { tenant, prefix, start_after, delimiter, keys_only, limit, as_of, start };
    BASE64_URL_SAFE_NO_PAD.encode(match (request.end_before.clone(), request.reverse) {
        (end_before, false) if end_before.is_empty() => cursor.encode(),
        (end_before, reverse) => RangeCursor { scan: cursor, end_before, reverse }.encode(),
    })
}

/// Returns a cursor that continues the forward scan of `request` at `txid` after `key`, and holds no later key.
pub(crate) fn create_cursor_after(
    history_id: u64,
    mut request: ScanRequest,
    txid: Txid,
    key: &str,
) -> Result<String> {
    let previous = continue_scan(&mut request)?.unwrap_or_default();
    Ok(create_scan_cursor(history_id, &request, &previous, txid, [key.as_bytes(), &[0]].concat()))
}

/// Like [`create_scan_cursor`].
pub(super) fn create_diff_cursor(
    history_id: u64,
    request: &DiffRequest,
    previous: &Continuation,
    [from_txid, to_txid]: [Txid; 2],
    start: Vec<u8>,
) -> String {
    let DiffRequest { tenant, prefix, from, to, limit, .. } = request.clone();
    let from = previous.pin_point(0, from.as_ref(), from_txid);
    let to = previous.pin_point(1, to.as_ref(), to_txid).with_history_id(history_id);
    BASE64_URL_SAFE_NO_PAD.encode(DiffCursor { tenant, prefix, limit, from, to, start }.encode())
}

/// Like [`create_scan_cursor`].
pub(super) fn create_aggregate_cursor(
    history_id: u64,
    request: &AggregateRequest,
    previous: &Continuation,
    txid: Txid,
    start: Vec<u8>,
) -> String {
    let AggregateRequest { tenant, prefix, sum, as_of, .. } = request.clone();
    let as_of = previous.pin_point(0, as_of.as_ref(), txid).with_history_id(history_id);
    BASE64_URL_SAFE_NO_PAD.encode(AggregateCursor { tenant, prefix, sum, as_of, start }.encode())
}
