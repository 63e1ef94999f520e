//! Decodes the log's objects of formats 1 to 3, whose postcard bodies have neither field counts nor names.
//!
//! The types here are the released layouts, and never change. None contains a live struct or enum. A value is
//! converted by encoding it as format 4 and decoding that as the live type, so a field that was appended since
//! gets its default, and a variant is found by its name. `skip_serializing` drops a field that was removed.

mod checkpoint;
mod records;
mod txid_gaps;

use std::time::Duration;

use bytes::Bytes;
use logkv_protocol::{Timestamp, Txid};
use logkv_storage::envelope::{decode_message_pack, decode_postcard, encode_message_pack};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::checkpoint::decode_checkpoint;
use self::records::ControlRecord;
pub use self::txid_gaps::find_dropped_gaps;
use super::{EpochClaim, SegmentHeader};
use crate::state::TimeChunk;

/// `epoch` and `slot`.
type Position = (u64, u64);
/// `end`, `last_txid`, `commit_time` and `checksum`.
type SegmentLink = (Position, Txid, Timestamp, u64);
/// `position`, `commit_time` and `last_txid`.
type TimeEntry = (Position, Timestamp, Txid);

fn convert_value<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, String> {
    decode_message_pack(&encode_message_pack(value))
}

pub(super) fn decode_header(body: &[u8]) -> Result<SegmentHeader, String> {
    type Header = (u128, Position, SegmentLink, Position, Timestamp, Vec<ControlRecord>, Bytes);
    let (store_id, position, previous, committed_end, commit_time, records, directory): Header =
        decode_postcard(body)?;
    let records: Vec<_> = records.into_iter().map(ControlRecord::extract_embedded).collect();
    convert_value(&(store_id, position, previous, committed_end, commit_time, records, directory))
}

pub(super) fn decode_claim(body: &[u8]) -> Result<EpochClaim, String> {
    /// `epoch`, `claimant_id`, `address` and `max_lease`.
    type Claim = (u64, u128, String, Duration);
    convert_value(&decode_postcard::<Claim>(body)?)
}

pub(crate) fn decode_time_chunk(body: &[u8]) -> Result<TimeChunk, String> {
    convert_value(&decode_postcard::<(Vec<TimeEntry>,)>(body)?)
}
