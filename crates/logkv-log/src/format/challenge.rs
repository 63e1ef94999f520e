//! The objects through which a standby that cannot reach the holder of an epoch asks whether it is alive.
//!
//! The holder answers a challenge by deleting it. If that fails, it creates an *answer* instead, and the
//! next challenge has the next index.

use bytes::{Buf, BufMut, Bytes};
use logkv_storage::{BucketClient, BucketError};

use super::Epoch;

/// The contents of a challenge. Every release reads the fields before `address`.
#[derive(Default)]
pub struct Challenge {
    /// The nodes that wait at the standby.
    pub node_count: u64,
    /// Random, so that no two challenges have the same bytes.
    pub nonce: u64,
    /// Whether clients reach those nodes.
    pub has_clients: bool,
    /// Where a node that has no view reaches the standby.
    pub address: String,
}

impl Challenge {
    /// Returns the bytes of the object.
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        bytes.put_u64_le(self.node_count);
        bytes.put_u64_le(self.nonce);
        bytes.put_u8(self.has_clients.into());
        bytes.put_slice(self.address.as_bytes());
        bytes.into()
    }

    /// A malformed challenge counts as one of a standby without nodes.
    pub fn decode(mut bytes: &[u8]) -> Self {
        Self {
            node_count: bytes.try_get_u64_le().unwrap_or(0),
            nonce: bytes.try_get_u64_le().unwrap_or(0),
            has_clients: bytes.try_get_u8() == Ok(1),
            address: String::from_utf8_lossy(bytes).into(),
        }
    }

    /// Returns the start of the names of all challenges and answers of `epoch`.
    pub fn get_prefix(epoch: Epoch) -> String {
        format!("checkpoints/probes/challenge-{:010}", epoch.0)
    }

    /// Returns the name of challenge `index` of `epoch`.
    pub fn get_object_name(epoch: Epoch, index: u64) -> String {
        match index {
            0 => Self::get_prefix(epoch),
            _ => format!("{}-{index}", Self::get_prefix(epoch)),
        }
    }

    /// Returns a name that sorts before those of earlier answers.
    pub fn get_answer_name(epoch: Epoch, index: u64) -> String {
        format!("{}-answer-{:016x}", Self::get_prefix(epoch), !index)
    }

    /// Returns the index that follows the newest answer.
    pub async fn find_index(bucket: &BucketClient, epoch: Epoch) -> Result<u64, BucketError> {
        let prefix = format!("{}-answer-", Self::get_prefix(epoch));
        let parse_index = |name: &str| u64::from_str_radix(name.rsplit_once('-')?.1, 16).ok();
        let newest = bucket.find_first(&prefix, "", |_| true).await?;
        Ok(newest.and_then(|object| parse_index(&object.name)).map_or(0, u64::wrapping_neg))
    }

    /// Returns the address of a standby whose challenge to the holder of `epoch` exists now.
    pub async fn find_standby(
        bucket: &BucketClient,
        epoch: Epoch,
    ) -> Result<Option<String>, BucketError> {
        let name = Self::get_object_name(epoch, Self::find_index(bucket, epoch).await?);
        let bytes = logkv_storage::allow_absence(bucket.get(&name, 0).await)?;
        Ok(bytes.map(|bytes| Self::decode(&bytes).address).filter(|text| !text.is_empty()))
    }
}
