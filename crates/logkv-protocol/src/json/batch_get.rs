//! The body of a batch get.

use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::limits::MAX_BATCH_GET_KEYS;
use crate::validation::validate_batch_length;
use crate::{Error, Result, Txid, v1};

/// Keys, and the snapshot at which to read them.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchGetRequest {
    keys: KeyList,
    as_of: Option<u64>,
    as_of_time: Option<String>,
}

impl BatchGetRequest {
    /// Returns the gRPC message for `tenant`.
    pub fn into_message(self, tenant: String) -> Result<v1::BatchGetRequest> {
        validate_batch_length(self.keys.key_count)?;
        let as_of = match (self.as_of, self.as_of_time) {
            (Some(txid), None) => Some(Txid(txid).into()),
            (None, time) => time.map(v1::Point::from_time),
            (Some(_), Some(_)) => {
                return Err(Error::invalid_argument(
                    "body has both as_of and as_of_time; expected one",
                ));
            }
        };
        Ok(v1::BatchGetRequest { tenant, keys: self.keys.first_keys, as_of })
    }
}

/// Keeps no key beyond the limit, since a short string takes many times its JSON in memory.
#[derive(Debug, Default)]
struct KeyList {
    first_keys: Vec<String>,
    key_count: usize,
}

impl<'de> Deserialize<'de> for KeyList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for KeyList {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of strings")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut keys: A) -> Result<Self, A::Error> {
        while let Some(key) = keys.next_element::<String>()? {
            self.key_count += 1;
            self.first_keys.extend((self.key_count <= MAX_BATCH_GET_KEYS).then_some(key));
        }
        Ok(self)
    }
}
