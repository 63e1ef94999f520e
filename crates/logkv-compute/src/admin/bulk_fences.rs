//! The call with which a bulk command ends the transactions that interrupted ones have in flight.

use futures::FutureExt;
use logkv_log::state::BulkFence;
use logkv_protocol::Result;
use logkv_protocol::v1::{self, Scope};
use logkv_protocol::validation::validate_key_part;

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
        let (state, writer) = (self.get_state(), self.get_writer().to_owned());
        let tenant_hash = tenant.hash;
        state.admit_fence(tenant).await?;
        let permit = state.admission.bulk_fences.acquire_permits(tenant_hash, 1);
        let _permit = state.limit_wait(permit.map(Ok)).await?;
        let version =
            state.log.commit_bulk_fence(BulkFence { tenant_hash, prefix, writer }).await?;
        Ok(v1::FenceBulkWritesResponse { fence_version: version.0 })
    }
}
