//! Protobuf fields whose numbers are below 16, so that each has a key of one byte.

use prost::encoding::{WireType, decode_varint, encoded_len_varint};

/// A module for each message of the `.proto` files, with its field numbers below 16.
#[allow(missing_docs, reason = "generated")]
pub mod numbers {
    include!(concat!(env!("OUT_DIR"), "/field_numbers.rs"));
}

/// The start of a gRPC message: a compression flag, then the message's length in big-endian order.
pub const GRPC_HEADER_BYTES: usize = 5;

/// Fills in the header of `message`, which starts with [`GRPC_HEADER_BYTES`] zeros.
pub fn finish_grpc_message(message: &mut [u8]) {
    let length = (message.len() - GRPC_HEADER_BYTES) as u32;
    message[1..GRPC_HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
}

const fn create_key(number: u8, wire_type: WireType) -> u8 {
    number << 3 | wire_type as u8
}

/// Prost's encoder is generic over buffers, and is not inlined.
#[inline]
fn append_varint(mut value: u64, buffer: &mut Vec<u8>) {
    while value >= 0x80 {
        buffer.push(value as u8 | 0x80);
        value >>= 7;
    }
    buffer.push(value as u8);
}

/// Reads the fields of a message in order. It stops at a field that is unexpected or malformed.
#[derive(Clone, Copy)]
pub(crate) struct FieldReader<'a>(pub &'a [u8]);

impl<'a> FieldReader<'a> {
    /// Returns the varint of the next field and the bytes after it, if that field has `key`.
    #[inline]
    fn peek_varint(self, key: u8) -> Option<(u64, &'a [u8])> {
        let mut rest = self.0.strip_prefix(&[key])?;
        Some((decode_varint(&mut rest).ok()?, rest))
    }

    /// Returns 0 if the field is absent.
    #[inline]
    pub fn take_integer(&mut self, number: u8) -> u64 {
        let field = self.peek_varint(create_key(number, WireType::Varint));
        let value;
        (value, self.0) = field.unwrap_or((0, self.0));
        value
    }

    #[inline]
    pub fn take_bytes(&mut self, number: u8) -> Option<&'a [u8]> {
        let (length, rest) = self.peek_varint(create_key(number, WireType::LengthDelimited))?;
        let bytes;
        (bytes, self.0) = rest.split_at_checked(length.try_into().ok()?)?;
        Some(bytes)
    }

    /// Returns the empty string if the field is absent, and `None` if it is not UTF-8.
    #[inline]
    pub fn take_string(&mut self, number: u8) -> Option<&'a str> {
        str::from_utf8(self.take_bytes(number).unwrap_or_default()).ok()
    }

    /// Returns the consecutive fields with `number`.
    pub fn take_list(&mut self, number: u8) -> impl Iterator<Item = &'a [u8]> {
        std::iter::from_fn(move || self.take_bytes(number))
    }

    /// Returns `output` if every field has been read.
    #[inline]
    pub fn finish_with<T>(self, output: T) -> Option<T> {
        self.0.is_empty().then_some(output)
    }
}

/// Fields that are encoded without owning their contents. A tuple is its members in order.
pub trait Fields {
    /// Returns the encoded length.
    fn get_size(&self) -> usize;
    /// Appends the encoding to `buffer`.
    fn append_to(&self, buffer: &mut Vec<u8>);
}

/// A field's number and its value.
#[derive(Clone)]
pub struct Field<T>(pub u8, pub T);

impl Fields for Field<u64> {
    #[inline]
    fn get_size(&self) -> usize {
        1 + encoded_len_varint(self.1)
    }

    #[inline]
    fn append_to(&self, buffer: &mut Vec<u8>) {
        buffer.push(create_key(self.0, WireType::Varint));
        append_varint(self.1, buffer);
    }
}

/// Bytes, a string or a nested message.
impl<T: Fields> Fields for Field<T> {
    #[inline]
    fn get_size(&self) -> usize {
        let size_bytes = self.1.get_size();
        1 + encoded_len_varint(size_bytes as u64) + size_bytes
    }

    #[inline]
    fn append_to(&self, buffer: &mut Vec<u8>) {
        let size_bytes = self.1.get_size();
        // The buffer then grows at most once for a whole message.
        buffer.reserve(1 + encoded_len_varint(size_bytes as u64) + size_bytes);
        buffer.push(create_key(self.0, WireType::LengthDelimited));
        append_varint(size_bytes as u64, buffer);
        self.1.append_to(buffer);
    }
}

impl Fields for &[u8] {
    #[inline]
    fn get_size(&self) -> usize {
        self.len()
    }

    #[inline]
    fn append_to(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(self);
    }
}

/// The items of a list, or an optional field.
pub struct Repeated<I>(pub I);

impl<I: IntoIterator<Item: Fields> + Clone> Fields for Repeated<I> {
    #[inline]
    fn get_size(&self) -> usize {
        self.0.clone().into_iter().map(|item| item.get_size()).sum()
    }

    #[inline]
    fn append_to(&self, buffer: &mut Vec<u8>) {
        self.0.clone().into_iter().for_each(|item| item.append_to(buffer));
    }
}

macro_rules! implement_for_tuple {
    ($($member:ident $index:tt),*) => {
        impl<$($member: Fields),*> Fields for ($($member,)*) {
            #[inline]
            fn get_size(&self) -> usize {
                0 $(+ self.$index.get_size())*
            }

            #[inline]
            fn append_to(&self, buffer: &mut Vec<u8>) {
                $(self.$index.append_to(buffer);)*
            }
        }
    };
}

implement_for_tuple!(A 0, B 1);
implement_for_tuple!(A 0, B 1, C 2);
implement_for_tuple!(A 0, B 1, C 2, D 3);
