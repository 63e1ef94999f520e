//! Deletions of tenants, and changes of their retentions.

use std::sync::Arc;

use anyhow::ensure;
use logkv_check::Operation;
use logkv_client::{Client, Error, ErrorCode, Result, v1};

use super::Workload;

impl Workload {
    /// Deletes `tenant` through `client`, and returns the txid. With `repeat_delay_ms`, it sends the
    /// same request again after that time, which must delete nothing more.
    pub async fn delete_tenant(
        &self,
        client: &Client,
        tenant: &str,
        repeat_delay_ms: Option<u64>,
    ) -> Result<u64> {
        let (invocation, request_id) =
            (self.create_invocation(), client.create_request_id().to_bytes());
        let request = v1::DeleteTenantRequest {
            tenant: tenant.into(),
            destroy_history: true,
            request_id: request_id.clone(),
            ..Default::default()
        };
        let send_request = async || {
            let txid = client.delete_tenant(request.clone()).await?.txid;
            let request_id = request.request_id.clone();
            self.observe_txid(txid);
            self.defer_check(move |log| {
                let logged = log.find_request(&request_id).map(|transaction| transaction.txid);
                ensure!(logged == Some(txid), "a deletion got txid {txid}; the log has {logged:?}");
                Ok(())
            });
            Ok(txid)
        };
        let outcome: Result<u64> = send_request().await;
        // The repeat may be applied, so the log decides the outcome after any error.
        let error = outcome.is_err().then(|| Error::new(ErrorCode::OutcomeUnknown, ""));
        let operation = Operation::DeleteTenant { txid: outcome.clone().ok() };
        if error.is_some() {
            let mut history = self.history.lock();
            let index = history.records.len();
            history.unknown_writes.push((index, request_id));
        }
        self.add_record(tenant, invocation, operation, error.as_ref());
        if let Some(delay_ms) = repeat_delay_ms {
            self.world.sleep(std::time::Duration::from_millis(delay_ms)).await;
            if send_request().await.is_ok() && outcome.is_ok() {
                self.count_event("deduplicated tenant deletions");
            }
        }
        outcome
    }

    /// Sets the retention of `tenant`, or with `None` makes it follow the store's.
    pub async fn set_tenant_retention(
        &self,
        client: &Client,
        tenant: &str,
        retention_ms: Option<u64>,
    ) -> Result<()> {
        let request = v1::SetTenantRetentionRequest {
            tenant: tenant.into(),
            retention_ms,
            destroy_history: true,
            ..Default::default()
        };
        client.set_tenant_retention(request).await
    }

    /// The log shows the outcome of each change, so none is needed here.
    pub(super) async fn change_tenants(self: Arc<Self>) {
        let random = &self.random;
        let wait =
            || self.stop.run_until_cancelled(self.world.sleep(random.draw_duration(0..=4000)));
        while wait().await.is_some() {
            let (client, tenant) = (random.choose_item(&self.clients), self.choose_tenant());
            if random.draw_bool(0.5) {
                let repeat_delay_ms = random.choose_item(&[None, Some(10), Some(2000)]);
                drop(self.delete_tenant(&client, tenant, repeat_delay_ms).await);
            } else {
                let retention_ms = random.choose_item(&[None, Some(1000), Some(2500), Some(8000)]);
                drop(self.set_tenant_retention(&client, tenant, retention_ms).await);
            }
        }
    }
}
