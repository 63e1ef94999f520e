//! The encoding of stored metadata: `magic [4] | format_version u32 | length u32 | checksum u64 |
//! body`, with little-endian integers and an XXH3 checksum of the body.
//!
//! An envelope names the oldest format version whose readers may use it. So a kind of object that a new
//! version does not change keeps its bytes.
//!
//! Up to version 3 the body is in postcard, whose structs cannot change. From version 4 on it is in MessagePack:
//!
//! - A struct is an array. It gains a field at its end, with `#[serde(default)]`. A released struct also needs
//!   `skip_serializing_if`, and the field keeps its default until the store has enabled its version.
//! - A variant is stored by its name. An enum gains one anywhere, and none is ever renamed.
//! - A reader refuses a field or a variant that it does not know.

use bytes::{Buf, BufMut, Bytes};
use derive_more::Display;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{BucketClient, BucketError};

/// The bytes before the body.
pub const PREAMBLE_BYTES: usize = 20;
const LENGTH_OFFSET: usize = 8;

/// Why an intact object under a wrong name is corrupt.
pub const OTHER_OBJECT_CAUSE: &str = "it has the bytes of another object";

/// A version of the stored formats and of the messages between processes. A release reads the objects of
/// every version up to [`Self::NEWEST`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
pub struct FormatVersion(pub u32);

impl FormatVersion {
    /// The format of release 0.1.
    pub const V1: Self = Self(1);
    /// The format of release 0.2.
    pub const V2: Self = Self(2);
    /// The format of release 0.3.
    pub const V3: Self = Self(3);
    /// The format of release 0.4.
    pub const V4: Self = Self(4);
    /// The format of release 0.5.
    pub const V5: Self = Self(5);
    /// The format of release 0.6.
    pub const V6: Self = Self(6);
    /// The format of a new store.
    pub const NEWEST: Self = Self::V6;

    /// Returns the version of the envelopes that depend on this enabled version of a store.
    pub fn get_envelope_version(self) -> Self {
        self.clamp(Self::V4, Self::NEWEST)
    }

    /// Says why this release cannot read an intact object of this version.
    pub fn describe_refusal(self) -> String {
        match self > Self::NEWEST {
            true => {
                format!("its format version is {self}; this release reads 1 to {}", Self::NEWEST)
            }
            false => format!("it has a part of format {self} that this build lacks"),
        }
    }

    /// Returns the checksum of `body`. Its seed makes it cover the version.
    pub fn compute_checksum(self, body: &[u8]) -> u64 {
        xxh3_64_with_seed(body, u64::from(self.0 - Self::V1.0))
    }
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::V1
    }
}

/// The versions that a process can write and send, inclusive. Its layout is that of every handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display)]
#[display("{oldest} to {newest}")]
pub struct VersionRange {
    /// The process refuses a store that has enabled a higher one.
    pub newest: FormatVersion,
    /// A sequencer upgrades a store that has enabled a lower one.
    pub oldest: FormatVersion,
}

impl VersionRange {
    /// Those of this release. They must include the previous release's newest.
    pub const SUPPORTED: Self = Self { newest: FormatVersion::NEWEST, oldest: FormatVersion::V5 };

    /// Fails unless `peer_versions`, those of `peer`, share a version with `self`.
    pub fn require_overlap(self, peer: &str, peer_versions: Self) -> Result<(), String> {
        if self.oldest.max(peer_versions.oldest) <= self.newest.min(peer_versions.newest) {
            return Ok(());
        }
        let age = if peer_versions.newest < self.oldest { "an older" } else { "a newer" };
        Err(format!(
            "{peer} runs {age} release of logkv: its protocol version is {peer_versions}; expected \
             {self}. This process waits until that one has stopped. Upgrade half of the compute \
             nodes, the standby sequencers, the active sequencer, and then the other nodes"
        ))
    }
}

/// A scan encodes its cursor for every page, which then needs no reallocation.
const TYPICAL_BODY_BYTES: usize = 256;

/// Returns the MessagePack encoding of `value`.
pub fn encode_message_pack(value: &impl Serialize) -> Vec<u8> {
    rmp_serde::to_vec(value).expect("stored types must have a MessagePack encoding")
}

/// Decodes all of `body`, or returns the cause of the failure.
pub fn decode_message_pack<T: DeserializeOwned>(mut body: &[u8]) -> Result<T, String> {
    match rmp_serde::from_read(&mut body) {
        Ok(value) if body.is_empty() => Ok(value),
        Ok(_) => Err(format!("{} bytes are unused", body.len())),
        Err(error) => Err(error.to_string()),
    }
}

/// Decodes all of `body`, or returns the cause of the failure.
pub fn decode_postcard<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    match postcard::take_from_bytes(body) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => Err(format!("{} bytes are unused", rest.len())),
        Err(error) => Err(error.to_string()),
    }
}

/// A value that is stored in an envelope.
pub trait Stored: Serialize + DeserializeOwned {
    /// Tells this type's objects from all others.
    const MAGIC: [u8; 4];
    /// The version that last changed this type's layout, in which it is written.
    const FORMAT_VERSION: FormatVersion = FormatVersion::V1;

    /// Decodes a body of formats 1 to 3. A type that has changed since must override this.
    fn decode_postcard_body(_: FormatVersion, body: &[u8]) -> Result<Self, String> {
        decode_postcard(body)
    }

    /// Checks the invariants of a decoded value.
    fn check_invariants(&self) -> Result<(), String> {
        Ok(())
    }

    /// Decodes a body in the layout of `version`.
    fn decode_body(version: FormatVersion, body: &[u8]) -> Result<Self, String> {
        let value = if version < FormatVersion::V4 {
            Self::decode_postcard_body(version, body)?
        } else {
            decode_message_pack(body)?
        };
        value.check_invariants().map(|()| value)
    }

    /// Returns whether this value may be stored as `name`. It tells another object's bytes from its own.
    fn matches_name(&self, _name: &str) -> bool {
        true
    }

    /// Returns the oldest version whose readers may use this value. It has the layout of [`Self::FORMAT_VERSION`].
    fn get_format_version(&self) -> FormatVersion {
        Self::FORMAT_VERSION
    }

    /// Returns the envelope.
    fn encode(&self) -> Vec<u8> {
        let version = self.get_format_version();
        let body = if version < FormatVersion::V4 {
            postcard::to_extend(self, Vec::with_capacity(TYPICAL_BODY_BYTES))
                .expect("stored types must have a postcard encoding")
        } else {
            encode_message_pack(self)
        };
        let mut bytes = Vec::with_capacity(PREAMBLE_BYTES + body.len());
        bytes.put_slice(&Self::MAGIC);
        bytes.put_u32_le(version.0);
        bytes.put_u32_le(body.len().try_into().expect("stored metadata must be below 4 GiB"));
        bytes.put_u64_le(version.compute_checksum(&body));
        bytes.put_slice(&body);
        bytes
    }

    /// Decodes the envelope at the start of `bytes`, which were read from the object `name`.
    fn decode(name: &str, bytes: &[u8]) -> Result<Self, BucketError> {
        let Preamble { format_version, size_bytes, checksum } =
            Preamble::parse::<Self>(name, bytes)?;
        let body = bytes.get(PREAMBLE_BYTES..size_bytes);
        let body = body.filter(|body| format_version.compute_checksum(body) == checksum);
        let body = body.ok_or_else(|| BucketError::corrupt(name, "checksum mismatch"))?;
        let value = Self::decode_body(format_version, body).map_err(|cause| {
            // The body is intact, so a later build of this version has added to it. A repair must not delete it.
            match format_version == FormatVersion::NEWEST
                && decode_message_pack::<Self>(body).is_err()
            {
                true => BucketError::NewerFormat { name: name.to_owned(), format_version },
                false => BucketError::corrupt(name, cause),
            }
        })?;
        match value.matches_name(name) {
            true => Ok(value),
            false => Err(BucketError::corrupt(name, OTHER_OBJECT_CAUSE)),
        }
    }
}

/// The fixed-size start of an envelope.
#[derive(Clone, Copy, Debug)]
pub struct Preamble {
    /// Invariant: this release reads it.
    pub format_version: FormatVersion,
    /// The length of the whole envelope.
    pub size_bytes: usize,
    /// The checksum of the body.
    pub checksum: u64,
}

impl Preamble {
    /// Checks the magic and the format version at the start of `bytes`. Only with the whole envelope does it tell a
    /// damaged version from a newer one.
    pub fn parse<T: Stored>(name: &str, bytes: &[u8]) -> Result<Self, BucketError> {
        let fields = bytes.get(..PREAMBLE_BYTES).and_then(|bytes| bytes.strip_prefix(&T::MAGIC));
        let mut fields = fields.ok_or_else(|| {
            BucketError::corrupt(name, format!("expected magic {}", T::MAGIC.escape_ascii()))
        })?;
        let format_version = FormatVersion(fields.get_u32_le());
        if format_version < FormatVersion::V1 {
            return Err(BucketError::corrupt(name, "format version is 0"));
        }
        let size_bytes = PREAMBLE_BYTES + fields.get_u32_le() as usize;
        let checksum = fields.get_u64_le();
        if format_version <= FormatVersion::NEWEST {
            return Ok(Self { format_version, size_bytes, checksum });
        }
        // The checksum covers the version, so that of a newer release's object matches no known one.
        let body = bytes.get(PREAMBLE_BYTES..size_bytes);
        let mut known_versions = (FormatVersion::V1.0..=FormatVersion::NEWEST.0).map(FormatVersion);
        let is_original = |version: &FormatVersion| {
            body.is_some_and(|body| version.compute_checksum(body) == checksum)
        };
        Err(match known_versions.find(is_original) {
            Some(original) => BucketError::corrupt(
                name,
                format!(
                    "its format version is {format_version}, but its checksum is of version {original}"
                ),
            ),
            None => BucketError::NewerFormat { name: name.to_owned(), format_version },
        })
    }
}

/// Reads `initial_bytes` at `offset` of the object `name`, and again if the envelope of type `T` there is longer.
pub async fn read_envelope<T: Stored>(
    bucket: &BucketClient,
    name: &str,
    offset: u64,
    initial_bytes: u64,
) -> Result<Bytes, BucketError> {
    let bytes = bucket.get_range(name, offset..offset + initial_bytes).await?;
    let size_bytes = match Preamble::parse::<T>(name, &bytes) {
        Err(BucketError::NewerFormat { .. }) => {
            PREAMBLE_BYTES + (&bytes[LENGTH_OFFSET..]).get_u32_le() as usize
        }
        preamble => preamble?.size_bytes,
    };
    match size_bytes > bytes.len() {
        true => bucket.get_range(name, offset..offset + size_bytes as u64).await,
        false => Ok(bytes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum OldRecord {
        Assign { shard: u64 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum NewRecord {
        Drain,
        Assign {
            shard: u64,
            #[serde(default)]
            zone: u64,
        },
    }

    #[test]
    fn absent_field_gets_its_default_and_an_unknown_field_or_variant_is_refused() {
        let bytes = encode_message_pack(&OldRecord::Assign { shard: 7 });
        assert_eq!(decode_message_pack(&bytes), Ok(NewRecord::Assign { shard: 7, zone: 0 }));
        decode_message_pack::<OldRecord>(&[&bytes[..], &[0]].concat()).unwrap_err();
        for record in [NewRecord::Drain, NewRecord::Assign { shard: 7, zone: 1 }] {
            decode_message_pack::<OldRecord>(&encode_message_pack(&record)).unwrap_err();
        }
    }

    impl Stored for OldRecord {
        const MAGIC: [u8; 4] = *b"TEST";
    }

    impl Stored for NewRecord {
        const MAGIC: [u8; 4] = OldRecord::MAGIC;
        const FORMAT_VERSION: FormatVersion = FormatVersion::NEWEST;
    }

    #[test]
    fn addition_of_a_later_build_is_no_corruption() {
        for record in [NewRecord::Drain, NewRecord::Assign { shard: 7, zone: 1 }] {
            let mut bytes = record.encode();
            let message = OldRecord::decode("name", &bytes).unwrap_err().to_string();
            assert!(message.contains("needs a newer release") && message.contains("this build"));
            bytes[PREAMBLE_BYTES] ^= 1;
            assert!(matches!(OldRecord::decode("name", &bytes), Err(BucketError::Corrupt { .. })));
        }
    }

    #[test]
    fn skipped_last_field_leaves_the_earlier_encoding() {
        #[derive(Serialize)]
        enum LaterRecord {
            Assign {
                shard: u64,
                #[serde(skip_serializing_if = "Option::is_none")]
                zone: Option<u64>,
            },
        }
        let bytes = encode_message_pack(&LaterRecord::Assign { shard: 7, zone: None });
        assert_eq!(bytes, encode_message_pack(&OldRecord::Assign { shard: 7 }));
    }
}
