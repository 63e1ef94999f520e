//! Lets generators agree on a start time through the store, however long their load phases take.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use humantime::{format_rfc3339_micros, parse_rfc3339};
use logkv_client::{Client, v1};

const POLL_PERIOD: Duration = Duration::from_millis(100);

pub struct Rendezvous {
    pub client: Client,
    /// Has a key for each generator that is ready, whose value is the time at which it was.
    pub tenant: String,
}

impl Rendezvous {
    /// Records that generator `index` is ready, and returns when the last of `count` was.
    pub async fn wait_for_generators(&self, index: u16, count: u16) -> Result<SystemTime> {
        let value = format_rfc3339_micros(SystemTime::now()).to_string();
        let write = self.client.put(&self.tenant, index.to_string(), value);
        write.await.with_context(|| format!("cannot write to --rendezvous {}", self.tenant))?;
        let mut last_time = SystemTime::UNIX_EPOCH;
        for other_index in 0..count {
            last_time = loop {
                match self.read_time(other_index).await? {
                    Some(time) => break last_time.max(time),
                    None => tokio::time::sleep(POLL_PERIOD).await,
                }
            };
        }
        Ok(last_time)
    }

    /// Returns when generator `index` was ready.
    pub async fn read_time(&self, index: u16) -> Result<Option<SystemTime>> {
        let request =
            v1::GetRequest { tenant: self.tenant.clone(), key: index.to_string(), as_of: None };
        let read = async {
            let Some(value) = self.client.get(request).await?.value else { return Ok(None) };
            anyhow::Ok(Some(parse_rfc3339(str::from_utf8(&value)?)?))
        };
        read.await
            .with_context(|| format!("cannot read key {index} of --rendezvous {}", self.tenant))
    }
}
