//! The operator's calls that set a retention or delete a tenant.

use std::time::Duration;

use logkv_feed::{Precondition, SettingsRequest};
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_log::wire::AdminWrite;
use logkv_protocol::limits::MIN_RETENTION;
use logkv_protocol::{Error, RequestId, Result, Tenant, v1};

use crate::Session;

fn parse_retention(retention_ms: u64) -> Result<Duration> {
    let retention = Duration::from_millis(retention_ms);
    if retention < MIN_RETENTION {
        let message = format!("retention is {retention:?}; expected at least {MIN_RETENTION:?}");
        return Err(Error::invalid_argument(message));
    }
    Ok(retention)
}

impl Session {
    /// Reads the store's retention and its floor.
    pub async fn get_retention(&self, _: v1::GetRetentionRequest) -> Result<v1::Retention> {
        let v1::Status { retention_ms, retention_floor_txid, .. } =
            self.get_status(v1::GetStatusRequest {}).await?;
        Ok(v1::Retention { retention_ms, retention_floor_txid })
    }

    /// Changes the store's retention. Shortening it needs `destroy_history`.
    pub async fn set_retention(
        &self,
        request: v1::SetRetentionRequest,
    ) -> Result<v1::Acknowledgement> {
        self.authorize_admin()?;
        let (retention, destroy_history) =
            (parse_retention(request.retention_ms)?, request.destroy_history);
        let change = SettingsRequest::SetRetention { retention, destroy_history };
        self.commit_settings_request(request.request_id, request.settings_version, change).await
    }

    /// Reads the retention that applies to a tenant, and its floor.
    pub async fn get_tenant_retention(
        &self,
        request: v1::GetTenantRetentionRequest,
    ) -> Result<v1::Retention> {
        self.authorize_admin()?;
        let tenant = Tenant::parse(&request.tenant)?;
        let retention = self.read_latest_settings().await?.get_tenant_retention(tenant);
        Ok(v1::Retention {
            retention_ms: retention.as_millis() as u64,
            retention_floor_txid: self.get_state().get_floor_txid(tenant).0,
        })
    }

    /// Changes a tenant's retention. Shortening it needs `destroy_history`.
    pub async fn set_tenant_retention(
        &self,
        request: v1::SetTenantRetentionRequest,
    ) -> Result<v1::Acknowledgement> {
        self.authorize_admin()?;
        let v1::SetTenantRetentionRequest { tenant, retention_ms, destroy_history, .. } = request;
        Tenant::parse(&tenant)?;
        let retention = retention_ms.map(parse_retention).transpose()?;
        let change = SettingsRequest::SetTenantRetention { tenant, retention, destroy_history };
        self.commit_settings_request(request.request_id, request.settings_version, change).await
    }

    /// Destroys a tenant's keys, history, settings and tokens.
    pub async fn delete_tenant(
        &self,
        v1::DeleteTenantRequest { tenant, destroy_history, request_id, settings_version }: v1::DeleteTenantRequest,
    ) -> Result<v1::DeleteTenantResponse> {
        self.authorize_admin()?;
        Tenant::parse(&tenant)?;
        if !destroy_history {
            return Err(Error::invalid_argument(format!(
                "deleting tenant {tenant} permanently destroys its keys, history and tokens; \
                 confirm with destroy_history (--destroy-history)"
            )));
        }
        let commit = |id, precondition| self.commit_deletion(&tenant, id, precondition);
        let response = self.run_change(request_id, settings_version, commit).await?;
        // The acknowledgement may arrive before the view that refuses the tenant's older txids. The
        // deletion is committed, so a failure of this wait is not its outcome.
        drop(self.read_latest_settings().await);
        Ok(v1::DeleteTenantResponse {
            txid: response.txid,
            commit_time_us: response.commit_time_us,
        })
    }

    async fn commit_deletion(
        &self,
        tenant: &str,
        id: RequestId,
        precondition: Precondition,
    ) -> Result<v1::WriteResponse> {
        // The view then has the stored name that the previous deletion has left.
        self.read_latest_settings().await?;
        let mut write = self.authorize_write(v1::TransactRequest {
            tenant: tenant.to_owned(),
            request_id: id.to_bytes(),
            mutations: vec![v1::Mutation::delete(TENANT_DELETION_KEY)],
            ..Default::default()
        })?;
        write.precondition = Some(precondition);
        write.admin_write =
            Some(Box::new(AdminWrite { operator: self.get_operator(), change: None }));
        self.run_write(write).await
    }
}
