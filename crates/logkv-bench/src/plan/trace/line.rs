//! One line of a trace file.

use anyhow::{Result, ensure};
use logkv_protocol::limits::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use serde::{Deserialize, Serialize};

use crate::clock::SECOND_US;

const MAX_OFFSET_US: u64 = 24 * 3600 * SECOND_US;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Load,
    Run,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Put,
    Delete,
    Get,
    Scan,
    Watch,
    Replay,
}

#[derive(Deserialize)]
pub struct Line {
    pub phase: Phase,
    pub at_us: u64,
    pub op: Kind,
    pub tenant: String,
    pub key: Option<String>,
    pub prefix: Option<String>,
    pub value_size: Option<u32>,
    pub limit: Option<u32>,
    pub age_ms: Option<u64>,
    pub consume_per_s: Option<f64>,
}

impl Line {
    pub fn validate_fields(&self) -> Result<()> {
        logkv_protocol::Tenant::parse(&self.tenant)?;
        let needs_key = matches!(self.op, Kind::Put | Kind::Delete | Kind::Get);
        ensure!(self.key.is_some() || !needs_key, "a put, a delete or a get needs key");
        ensure!(self.key.is_none() || self.op != Kind::Scan, "a scan takes prefix, not key");
        ensure!(self.key.is_none() || self.prefix.is_none(), "key and prefix are exclusive");
        let key_size = self.key.as_ref().map_or(1, String::len);
        let is_valid_key = (1..=MAX_KEY_BYTES).contains(&key_size);
        ensure!(is_valid_key, "key has {key_size} bytes; expected 1 to {MAX_KEY_BYTES}");
        let value_size = self.value_size.unwrap_or(0) as usize;
        ensure!(
            value_size <= MAX_VALUE_BYTES,
            "value_size {value_size} is above {MAX_VALUE_BYTES}"
        );
        ensure!(self.limit != Some(0), "limit is 0; expected at least 1");
        ensure!(self.at_us <= MAX_OFFSET_US, "at_us {} is above {MAX_OFFSET_US}", self.at_us);
        let rate = self.consume_per_s.unwrap_or(1.0);
        ensure!(rate >= 0.001, "consume_per_s is {rate}; expected at least 0.001");
        Ok(())
    }

    pub fn get_age_us(&self) -> Option<u64> {
        self.age_ms.map(|age_ms| age_ms.saturating_mul(1000))
    }
}
