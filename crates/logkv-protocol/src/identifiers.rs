//! Transaction IDs and request IDs.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use uuid::{Builder, Uuid, Version};

use crate::{Error, Result, Timestamp};

/// A transaction ID. Txids increase strictly in commit order; 0 is the empty log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Txid(pub u64);

impl Txid {
    /// The empty log.
    pub const ZERO: Self = Self(0);
    /// Above every txid.
    pub const MAX: Self = Self(u64::MAX);
}

impl fmt::Display for Txid {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The UUIDv7 that identifies a write across its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub [u8; 16]);

impl RequestId {
    /// Creates an ID from its creation time and random bits.
    pub fn new(time: Timestamp, random_bits: u128) -> Self {
        let [random_bytes @ .., _, _, _, _, _, _] = random_bits.to_le_bytes();
        let builder = Builder::from_unix_timestamp_millis(time.0 / 1000, &random_bytes);
        Self(builder.into_uuid().into_bytes())
    }

    /// Parses the 16 bytes of a UUIDv7.
    pub fn from_slice(bytes: &[u8]) -> Result<Self> {
        let uuid = Uuid::from_slice(bytes).map_err(|_| {
            Error::invalid_argument(format!("request_id has {} bytes; expected 16", bytes.len()))
        })?;
        Self::from_uuid(uuid)
    }

    fn from_uuid(uuid: Uuid) -> Result<Self> {
        if uuid.get_version() != Some(Version::SortRand) {
            return Err(Error::invalid_argument(format!("request_id {uuid} is not a UUIDv7")));
        }
        Ok(Self(uuid.into_bytes()))
    }

    /// Returns the creation time, which has millisecond resolution.
    pub fn get_creation_time(self) -> Timestamp {
        Timestamp((u128::from_be_bytes(self.0) >> 80) as u64 * 1000)
    }

    /// Returns the form that gRPC messages carry.
    pub fn to_bytes(self) -> Bytes {
        Bytes::copy_from_slice(&self.0)
    }
}

impl FromStr for RequestId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::from_uuid(Uuid::try_parse(text).map_err(|error| {
            Error::invalid_argument(format!("request_id {text:?} is not a UUID: {error}"))
        })?)
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from_bytes(self.0).fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_id_keeps_its_creation_time_through_text() {
        let id = RequestId::new(Timestamp(1_700_000_000_123_456), u128::MAX);
        let parsed: RequestId = id.to_string().to_uppercase().parse().unwrap();
        assert_eq!(parsed, id);
        assert_eq!(parsed.get_creation_time(), Timestamp(1_700_000_000_123_000));
    }

    #[test]
    fn request_id_of_another_version_is_refused() {
        let error = "550e8400-e29b-41d4-a716-446655440000".parse::<RequestId>().unwrap_err();
        assert!(error.message.contains("not a UUIDv7"), "{error}");
    }
}
