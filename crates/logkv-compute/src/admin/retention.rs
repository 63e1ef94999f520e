//! The operator's calls that set a retention or delete a tenant.

use std::time::Duration;

use logkv_log::record::TENANT_DELETION_KEY;
use logkv_log::state::{SettingsChange, TenantChange};
use logkv_protocol::limits::MIN_RETENTION;
use logkv_protocol::{Error, Result, Tenant, v1};

use crate::Session;

/// Checks a change from the retention `current` to `retention`. `history` names what a shorter one destroys.
fn check_retention_change(
    (current, retention): (Duration, Duration),
    destroy_history: bool,
    history: &str,
) -> Result<()> {
    if retention < MIN_RETENTION {
        let message = format!("retention is {retention:?}; expected at least {MIN_RETENTION:?}");
        return Err(Error::invalid_argument(message));
    }
    if retention < current && !destroy_history {
        return Err(Error::invalid_argument(format!(
            "retention {retention:?} is shorter than the current {current:?}, and would \
             permanently delete {history}; confirm with destroy_history (--destroy-history)"
        )));
    }
    Ok(())
}

impl Session {
    /// Changes the store's retention. Shortening it needs `destroy_history`.
    pub async fn set_retention(
        &self,
        request: v1::SetRetentionRequest,
    ) -> Result<v1::Acknowledgement> {
        self.authorize_admin()?;
        let retention = Duration::from_millis(request.retention_ms);
        let change = (self.read_latest_settings().await?.retention, retention);
        check_retention_change(change, request.destroy_history, "all tenants' older history")?;
        self.change_settings(SettingsChange::SetRetention(retention)).await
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
        let tenant = Tenant::parse(&request.tenant)?;
        let retention = request.retention_ms.map(Duration::from_millis);
        if let Some(retention) = retention {
            let settings = self.read_latest_settings().await?;
            if retention > settings.retention {
                return Err(Error::invalid_argument(format!(
                    "retention is {retention:?}; expected at most the store's, {:?}",
                    settings.retention
                )));
            }
            let change = (settings.get_tenant_retention(tenant), retention);
            let history = format!("the older history of tenant {tenant}");
            check_retention_change(change, request.destroy_history, &history)?;
        }
        let change = TenantChange::SetRetention(retention);
        self.change_settings(SettingsChange::ChangeTenant(request.tenant, change)).await
    }

    /// Destroys a tenant's keys, history, settings and tokens.
    pub async fn delete_tenant(
        &self,
        v1::DeleteTenantRequest { tenant, destroy_history, request_id }: v1::DeleteTenantRequest,
    ) -> Result<v1::DeleteTenantResponse> {
        self.authorize_admin()?;
        Tenant::parse(&tenant)?;
        if !destroy_history {
            return Err(Error::invalid_argument(format!(
                "deleting tenant {tenant} permanently destroys its keys, history and tokens; \
                 confirm with destroy_history (--destroy-history)"
            )));
        }
        // The view then has the stored name that the previous deletion has left.
        self.read_latest_settings().await?;
        let mutations = vec![v1::Mutation::delete(TENANT_DELETION_KEY)];
        let request = v1::TransactRequest { tenant, request_id, mutations, conditions: Vec::new() };
        let response = self.run_write(self.authorize_write(request)?).await?;
        // The acknowledgement may arrive before the view that refuses the tenant's older txids. The
        // deletion is committed, so a failure of this wait is not its outcome.
        drop(self.read_latest_settings().await);
        Ok(v1::DeleteTenantResponse {
            txid: response.txid,
            commit_time_us: response.commit_time_us,
        })
    }
}
