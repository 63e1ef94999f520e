//! Tenants that are written, given a short retention and deleted, over and over, beside the load.
//!
//! Only the history checker judges their answers. No client can read a deleted tenant's log, so each
//! deletion waits for the writes and the final replay. Gets and a watch overlap it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use logkv_check::{Operation, Outcome, Record, Stream};
use logkv_client::v1::request;
use logkv_client::{Client, ErrorCode, Txid, v1};

use super::HistorySender;
use super::records::{append_batch, begin_record, complete_record, create_record, end_stream};
use crate::clock::Clock;

const KEY_COUNT: u64 = 8;
/// With the client's timeout for each attempt, these span the lifetime of a request ID.
const RETRY_COUNT: usize = 3;
const RETENTION_MS: u64 = 1000;
/// Long enough for the floor to reach the last write in most cycles.
const EXPIRY_DELAY: Duration = Duration::from_secs(3);
const WATCH_END_TIMEOUT: Duration = Duration::from_secs(180);

pub struct DeletedTenant {
    pub name: String,
    pub client: Client,
    pub clock: Clock,
    pub history: HistorySender,
}

/// Repeats a call whose own retries have timed out.
async fn repeat_call<T>(call: impl AsyncFn() -> logkv_client::Result<T>) -> Result<T> {
    for _ in 0..RETRY_COUNT {
        if let Ok(output) = call().await {
            return Ok(output);
        }
    }
    Ok(call().await?)
}

impl DeletedTenant {
    /// Starts cycles until `end_us`.
    pub async fn run_cycles(self, end_us: u64) -> Result<()> {
        // The store's floor may be above 0, where the tenant's log starts.
        let mut txids = (0, self.client.get_status().await?.committed_txid);
        while self.clock.get_time_us() < end_us {
            let cycle =
                futures::future::try_join(self.run_cycle(txids), self.watch_tenant(txids.1));
            let (txid, ()) = cycle.await.with_context(|| format!("tenant {}", self.name))?;
            txids = (txid, txid);
        }
        repeat_call(async || self.replay_log(txids).await).await
    }

    /// Returns the txid of the deletion.
    async fn run_cycle(&self, txids: (u64, u64)) -> Result<u64> {
        let (tenant, mut old_txid) = (self.name.clone(), txids.1);
        for index in 0..KEY_COUNT / 2 {
            let key = rand::random_range(0..KEY_COUNT).to_string();
            let value = format!("{}-{index}", txids.1).into();
            let request_id = self.client.create_request_id().to_bytes();
            let put = v1::PutRequest { tenant: tenant.clone(), key, value, request_id };
            let mut record =
                begin_record(&request::Operation::Put(put.clone()), 0, self.clock.get_time_us());
            let response =
                repeat_call(async || self.client.transact(put.clone().into()).await).await?;
            old_txid = response.txid - 1;
            let outcome = Ok(v1::response::Outcome::Write(response));
            complete_record(&mut record, &outcome, self.clock.get_time_us());
            self.history.send_records(vec![record]);
        }
        repeat_call(async || self.replay_log(txids).await).await?;
        self.expire_history().await?;
        self.read_keys(Some(old_txid)).await;
        let (invoke_us, request_id) =
            (self.clock.get_time_us(), self.client.create_request_id().to_bytes());
        let request = v1::DeleteTenantRequest {
            tenant,
            destroy_history: true,
            request_id,
            ..Default::default()
        };
        let deletion = repeat_call(async || self.client.delete_tenant(request.clone()).await);
        let txid = futures::join!(deletion, self.read_keys(None)).0?.txid;
        self.record_success(Operation::DeleteTenant { txid: Some(txid) }, invoke_us);
        futures::join!(self.read_keys(None), self.read_keys(Some(txid)));
        Ok(txid)
    }

    async fn expire_history(&self) -> Result<()> {
        let (invoke_us, retention_ms) = (self.clock.get_time_us(), Some(RETENTION_MS));
        let request = v1::SetTenantRetentionRequest {
            tenant: self.name.clone(),
            retention_ms,
            destroy_history: true,
            ..Default::default()
        };
        repeat_call(async || self.client.set_tenant_retention(request.clone()).await).await?;
        tokio::time::sleep(EXPIRY_DELAY).await;
        let retention =
            repeat_call(async || self.client.get_tenant_retention(&self.name).await).await?;
        let floor_txid = Some(retention.retention_floor_txid);
        self.record_success(Operation::Retention { retention_ms, floor_txid }, invoke_us);
        Ok(())
    }

    async fn read_keys(&self, txid: Option<u64>) {
        for key in 0..KEY_COUNT {
            let (tenant, as_of) = (self.name.clone(), txid.map(|txid| Txid(txid).into()));
            let get =
                request::Operation::Get(v1::GetRequest { tenant, key: key.to_string(), as_of });
            let mut record = begin_record(&get, 1, self.clock.get_time_us());
            complete_record(&mut record, &self.client.execute(get).await, self.clock.get_time_us());
            self.history.send_records(vec![record]);
        }
    }

    /// Records the log after the first txid, of which nothing precedes the second.
    async fn replay_log(&self, (after_txid, start_txid): (u64, u64)) -> logkv_client::Result<()> {
        let stream = Stream { after_txid: Some(after_txid), ..Stream::default() };
        let mut record =
            create_record(&self.name, Operation::FinalReplay(stream), self.clock.get_time_us());
        let (tenant, after) = (self.name.clone(), Some(Txid(start_txid).into()));
        let mut batches =
            self.client.history(v1::HistoryRequest { tenant, after, ..Default::default() });
        while let Some(batch) = batches.try_next().await? {
            append_batch(&mut record, &batch, 0);
        }
        end_stream(&mut record, None);
        self.send_record(record);
        Ok(())
    }

    /// Follows the tenant until its deletion ends the watch.
    async fn watch_tenant(&self, after_txid: u64) -> Result<()> {
        let stream = Stream { after_txid: Some(after_txid), ..Stream::default() };
        let mut record =
            create_record(&self.name, Operation::Watch(stream), self.clock.get_time_us());
        let (tenant, after) = (self.name.clone(), Some(Txid(after_txid).into()));
        let batches = self.client.watch(v1::WatchRequest { tenant, after, selector: None });
        let watch = batches.try_for_each(|batch| {
            append_batch(&mut record, &batch, self.clock.get_time_us());
            std::future::ready(Ok(()))
        });
        let outcome = tokio::time::timeout(WATCH_END_TIMEOUT, watch).await;
        let error = outcome.ok().and_then(Result::err).context("its watch has not ended")?;
        ensure!(error.get_code() == ErrorCode::HistoryExpired, "its watch ended with {error}");
        end_stream(&mut record, Some(&error));
        self.send_record(record);
        Ok(())
    }

    fn record_success(&self, operation: Operation, invoke_us: u64) {
        self.send_record(Record {
            outcome: Outcome::Ok,
            ..create_record(&self.name, operation, invoke_us)
        });
    }

    fn send_record(&self, record: Record) {
        let complete_us = Some(self.clock.get_time_us());
        self.history.send_records(vec![Record { complete_us, ..record }]);
    }
}
