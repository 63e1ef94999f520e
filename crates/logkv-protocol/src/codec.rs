//! The protobuf codec of the generated services.
//!
//! An empty list item is 2 bytes on the wire and over 100 once decoded, so the limit on a
//! message's length does not bound its memory. This codec counts the fields before it decodes.

use std::marker::PhantomData;
use std::panic::AssertUnwindSafe;

use bytes::Buf;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_length_delimiter, skip_field};
use prost::{DecodeError, Message};
use tonic::Status;
use tonic::codec::{BufferSettings, Codec, DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

use crate::limits::MAX_MESSAGE_FIELDS;
use crate::{Error, contain_panic};

const MIN_FIELD_BYTES: usize = 2;

/// Encodes `T` and decodes `U`.
#[derive(Default)]
pub struct BoundedCodec<T, U>(PhantomData<(T, U)>);

impl<T: Message + 'static, U: Message + Default + 'static> Codec for BoundedCodec<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(BufferSettings::default())
    }

    fn decoder(&mut self) -> Self {
        Self(PhantomData)
    }
}

impl<T, U: Message + Default> Decoder for BoundedCodec<T, U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        decode_bounded_message(buffer).map(Some)
    }
}

/// Decodes a message as [`BoundedCodec`] does. `buffer` must be contiguous.
pub fn decode_bounded_message<T: Message + Default>(buffer: impl Buf) -> Result<T, Status> {
    let decode = || {
        check_field_count(buffer.chunk(), &[]).map_err(convert_decode_error)??;
        T::decode(buffer).map_err(convert_decode_error)
    };
    // The buffer belongs to one call, which an error ends.
    contain_panic("message", AssertUnwindSafe(|| Ok(decode())))?
}

/// The status has no [`Error`]: for a client, an undecodable response leaves the outcome unknown.
fn convert_decode_error(error: DecodeError) -> Status {
    Status::internal(error.to_string())
}

/// Refuses a well-formed message in which [`count_fields`] finds too many.
pub(crate) fn check_field_count(
    encoded: &[u8],
    path: &[&[u32]],
) -> Result<crate::Result<()>, DecodeError> {
    if encoded.len() > MAX_MESSAGE_FIELDS * MIN_FIELD_BYTES
        && let field_count = count_fields(encoded, path)?
        && field_count > MAX_MESSAGE_FIELDS
    {
        return Ok(Err(Error::too_large(format!(
            "message has {field_count} fields and list items; the limit is {MAX_MESSAGE_FIELDS}"
        ))));
    }
    Ok(Ok(()))
}

/// Counts the fields of a message, and those of the messages along `path`, which has the field numbers
/// of each level.
fn count_fields(mut encoded: &[u8], path: &[&[u32]]) -> Result<usize, DecodeError> {
    let mut field_count = 0;
    while !encoded.is_empty() {
        let (number, wire_type) = decode_key(&mut encoded)?;
        let mut field = encoded;
        skip_field(wire_type, number, &mut encoded, DecodeContext::default())?;
        field_count += 1;
        if wire_type == WireType::LengthDelimited
            && path.first().is_some_and(|numbers| numbers.contains(&number))
        {
            let length = decode_length_delimiter(&mut field)?;
            field_count += count_fields(&field[..length], &path[1..])?;
        }
    }
    Ok(field_count)
}
