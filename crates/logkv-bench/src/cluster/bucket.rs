//! The control endpoint of the bucket stand-in.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct BucketCounters {
    pub request_count: u64,
    pub throttled_count: u64,
    pub put_count: u64,
    pub list_count: u64,
    pub get_count: u64,
    pub head_count: u64,
    /// Excludes the duplicates of hedged uploads.
    pub written_bytes: u64,
    pub read_bytes: u64,
    /// The current size. The other fields count from the bucket's start.
    pub stored_bytes: u64,
}

impl BucketCounters {
    /// Adds what was counted between `previous` and `current`, and takes the current size.
    fn add_difference(&mut self, previous: Self, current: Self) {
        // A restarted bucket counts from zero.
        let previous =
            if current.request_count < previous.request_count { Self::default() } else { previous };
        let add = |total: &mut u64, get: fn(Self) -> u64| {
            *total += get(current).saturating_sub(get(previous))
        };
        add(&mut self.request_count, |counters| counters.request_count);
        add(&mut self.throttled_count, |counters| counters.throttled_count);
        add(&mut self.put_count, |counters| counters.put_count);
        add(&mut self.list_count, |counters| counters.list_count);
        add(&mut self.get_count, |counters| counters.get_count);
        add(&mut self.head_count, |counters| counters.head_count);
        add(&mut self.written_bytes, |counters| counters.written_bytes);
        add(&mut self.read_bytes, |counters| counters.read_bytes);
        self.stored_bytes = current.stored_bytes;
    }

    pub fn count_reads(&self) -> u64 {
        self.get_count + self.head_count + self.list_count
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BucketStatistics {
    #[serde(flatten)]
    pub total: BucketCounters,
    pub prefixes: BTreeMap<String, BucketCounters>,
}

impl BucketStatistics {
    pub fn add_difference(&mut self, previous: &Self, current: &Self) {
        self.total.add_difference(previous.total, current.total);
        for (prefix, &counters) in &current.prefixes {
            let previous = previous.prefixes.get(prefix).copied().unwrap_or_default();
            self.prefixes.entry(prefix.clone()).or_default().add_difference(previous, counters);
        }
    }
}

#[derive(Clone)]
pub struct BucketControl {
    client: reqwest::Client,
    url: reqwest::Url,
    token: String,
}

impl BucketControl {
    pub fn new(url: &str, token: &str) -> Result<Self> {
        let client = reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT).build()?;
        Ok(Self { client, url: url.parse()?, token: token.into() })
    }

    pub async fn get_statistics(&self) -> Result<BucketStatistics> {
        let request = self.client.get(self.url.join("/_control/stats")?).bearer_auth(&self.token);
        Ok(request.send().await?.error_for_status()?.json().await?)
    }

    pub async fn set_faults(&self, faults: &[serde_json::Value]) -> Result<()> {
        let request = self.client.put(self.url.join("/_control/faults")?).bearer_auth(&self.token);
        let response = request.json(faults).send().await?;
        let status = response.status();
        ensure!(status.is_success(), "the bucket answered {status}: {}", response.text().await?);
        Ok(())
    }
}
