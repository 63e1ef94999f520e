//! The call with which a bulk command ends the transactions that interrupted ones have in flight.

use futures::FutureExt;
use logkv_log::state::BulkFence;
use logkv_protocol::v1::{self, Scope};
use logkv_protocol::validation::validate_key_part;
use logkv_protocol::{Error, Result, Tenant};

use crate::Session;

impl Session {
    /// Commits a fence. It needs a token that may write every key under the prefix.
    pub async fn fence_bulk_writes(
        &self,
        v1::FenceBulkWritesRequest { tenant, prefix }: v1::FenceBulkWritesRequest,
    ) -> Result<v1::FenceBulkWritesResponse> {
        self.check_token()?;
        validate_key_part("prefix", &prefix)?;
        let tenant = self.authorize_keys(&tenant, Scope::Write, [&*prefix])?;
        let state = self.get_state();
        state.admit_fence(tenant).await?;
        let permit = state.admission.bulk_fences.acquire_permits(tenant.hash, 1);
        let _permit = state.limit_wait(permit.map(Ok)).await?;
        self.check_token()?;
        let stored_name = self.find_stored_name(tenant)?;
        let tenant = Tenant { name: stored_name.as_deref().unwrap_or(tenant.name), ..tenant };
        let fence = BulkFence::new(tenant, prefix, self.get_writer());
        let version = state.log.commit_bulk_fence(fence).await?;
        // The caller's transactions would go to the name's next tenant, which has no such fence.
        if !self.read_latest_settings().await?.is_current_tenant(tenant) {
            self.check_token()?;
            return Err(Error::unavailable(format!("tenant {tenant} was deleted during the call")));
        }
        Ok(v1::FenceBulkWritesResponse { fence_version: version.0 })
    }
}
