//! The encoding of stored metadata: `magic [4] | format_version u32 | length u32 | checksum u64 |
//! postcard body`, with little-endian integers and an XXH3 checksum of the body.

use bytes::{Buf, BufMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::BucketError;

/// The version of every stored format.
pub const FORMAT_VERSION: u32 = 1;

/// The bytes before the body.
pub const PREAMBLE_BYTES: usize = 20;

/// A value that is stored in an envelope.
pub trait Stored: Serialize + DeserializeOwned {
    /// Tells this type's objects from all others.
    const MAGIC: [u8; 4];

    /// Returns the envelope.
    fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("stored types must have a postcard encoding");
        let mut bytes = Vec::with_capacity(PREAMBLE_BYTES + body.len());
        bytes.put_slice(&Self::MAGIC);
        bytes.put_u32_le(FORMAT_VERSION);
        bytes.put_u32_le(body.len().try_into().expect("stored metadata must be below 4 GiB"));
        bytes.put_u64_le(xxh3_64(&body));
        bytes.put_slice(&body);
        bytes
    }

    /// Decodes the envelope at the start of `bytes`, which were read from the object `name`.
    fn decode(name: &str, bytes: &[u8]) -> Result<Self, BucketError> {
        let preamble = Preamble::parse::<Self>(name, bytes)?;
        let body = bytes.get(PREAMBLE_BYTES..preamble.size_bytes);
        let body = body.filter(|body| xxh3_64(body) == preamble.checksum);
        let body = body.ok_or_else(|| BucketError::corrupt(name, "checksum mismatch"))?;
        match postcard::take_from_bytes(body) {
            Ok((value, [])) => Ok(value),
            Ok((_, rest)) => {
                Err(BucketError::corrupt(name, format!("{} bytes are unused", rest.len())))
            }
            Err(error) => Err(BucketError::corrupt(name, error)),
        }
    }
}

/// The fixed-size start of an envelope.
#[derive(Clone, Copy, Debug)]
pub struct Preamble {
    /// The length of the whole envelope.
    pub size_bytes: usize,
    /// The checksum of the body.
    pub checksum: u64,
}

impl Preamble {
    /// Checks the magic and the format version at the start of `bytes`.
    pub fn parse<T: Stored>(name: &str, bytes: &[u8]) -> Result<Self, BucketError> {
        let fields = bytes.get(..PREAMBLE_BYTES).and_then(|bytes| bytes.strip_prefix(&T::MAGIC));
        let mut fields = fields.ok_or_else(|| {
            BucketError::corrupt(name, format!("expected magic {}", T::MAGIC.escape_ascii()))
        })?;
        let version = fields.get_u32_le();
        if version != FORMAT_VERSION {
            let cause = format!("format version is {version}; this release reads {FORMAT_VERSION}");
            return Err(BucketError::corrupt(name, cause));
        }
        let size_bytes = PREAMBLE_BYTES + fields.get_u32_le() as usize;
        Ok(Self { size_bytes, checksum: fields.get_u64_le() })
    }
}
