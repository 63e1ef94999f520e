//! `#[serde(with = "extensible")]` encodes a message's field as stored records are, in MessagePack.
//!
//! A struct within it can then gain a last field with `#[serde(default)]`, and an enum any variant. A decoder
//! refuses what it does not know, so those are sent only once the store has enabled their version. The message
//! itself stays postcard, which keeps barriers and heartbeats small, and gains variants only at its end.
//!
//! No such type may nest an `Option` directly in another: `Some(None)` would be decoded as `None`.

use logkv_storage::envelope::{decode_message_pack, encode_message_pack};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A whole message in this encoding.
#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = "T: Serialize", deserialize = "T: DeserializeOwned"))]
pub struct Extensible<T>(#[serde(with = "self")] pub T);

/// Decodes a value at the very end of a message. An earlier release ignores those bytes and sends none, which
/// gives the default.
pub struct Trailing<T>(pub T);

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for Trailing<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).unwrap_or_default()))
    }
}

pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode_message_pack(value))
}

pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<T, D::Error> {
    decode_message_pack(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
}

/// `#[serde(with = "extensible::protobuf")]` is for a message of the public interface. That gains fields at any
/// index and in any release, and a decoder skips those that it does not know.
pub mod protobuf {
    use prost::Message;

    use super::*;

    pub fn serialize<S: Serializer>(
        value: &impl Message,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&value.encode_to_vec())
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: Message + Default>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        T::decode(bytes::Bytes::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::{Txid, v1};
    use serde::de::IgnoredAny;

    use super::*;
    use crate::wire::{Call, NodeMessage, extensible};

    fn count_fields<T: Default + Serialize>() -> usize {
        decode_message_pack::<Vec<IgnoredAny>>(&encode_message_pack(&T::default())).unwrap().len()
    }

    /// These are also sent or stored as arrays, so a new field of one needs `serde(skip)` in the protocol's `build.rs`.
    #[test]
    fn public_messages_have_the_fields_that_release_0_5_decodes() {
        assert_eq!(count_fields::<v1::Error>(), 15);
        assert_eq!(count_fields::<v1::TenantLimits>(), 4);
        assert_eq!(count_fields::<v1::TenantActivity>(), 6);
        assert_eq!(count_fields::<v1::NodeLoss>(), 5);
    }

    #[test]
    fn later_release_decodes_a_call_whose_type_has_gained_a_variant() {
        #[derive(Debug, PartialEq, Deserialize)]
        enum LaterCall {
            DrainNode(String),
            FindCommitTime(Txid),
        }
        #[derive(Debug, PartialEq, Deserialize)]
        enum LaterMessage {
            Heartbeat,
            Barrier,
            Report,
            Call(u64, #[serde(with = "extensible")] LaterCall),
        }
        let bytes = postcard::to_stdvec(&NodeMessage::Call(1, Call::FindCommitTime(Txid(7))));
        let expected = LaterMessage::Call(1, LaterCall::FindCommitTime(Txid(7)));
        assert_eq!(postcard::from_bytes(&bytes.unwrap()), Ok(expected));
    }
}
