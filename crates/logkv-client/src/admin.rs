//! Operator calls, which need an admin token. They go to the first available configured endpoint.

use logkv_protocol::v1::admin_client::AdminClient;
use logkv_protocol::{Error, ErrorCode, RequestId, Result, v1};
use tonic::{Response, Status};

use crate::Client;
use crate::transport::Channel;
use crate::unary::Effect;

impl Client {
    /// Describes the cluster and the node that answers.
    pub async fn get_status(&self) -> Result<v1::Status> {
        self.call_admin(Effect::None, v1::GetStatusRequest {}, |mut admin, request| async move {
            admin.get_status(request).await
        })
        .await
    }

    /// Makes a standby the active sequencer.
    pub async fn request_handoff(&self) -> Result<v1::Status> {
        let request = v1::HandoffRequest { epoch: Some(self.get_status().await?.epoch) };
        self.call_admin(Effect::Idempotent, request, |mut admin, request| async move {
            admin.handoff(request).await
        })
        .await
    }

    /// Reads one page of the tenants and their usage.
    pub async fn list_tenants(
        &self,
        request: v1::ListTenantsRequest,
    ) -> Result<v1::ListTenantsResponse> {
        self.call_admin(Effect::None, request, |mut admin, request| async move {
            admin.list_tenants(request).await
        })
        .await
    }

    /// Reads a tenant's limits, also before its first write.
    pub async fn get_tenant_limits(
        &self,
        request: v1::GetTenantLimitsRequest,
    ) -> Result<v1::TenantLimits> {
        self.call_admin(Effect::None, request, |mut admin, request| async move {
            admin.get_tenant_limits(request).await
        })
        .await
    }

    /// Replaces a tenant's limits.
    pub async fn set_tenant_limits(&self, request: v1::SetTenantLimitsRequest) -> Result<()> {
        self.call_admin(Effect::Idempotent, request, |mut admin, request| async move {
            admin.set_tenant_limits(request).await
        })
        .await
        .map(drop)
    }

    /// Reads the retention that applies to `tenant`, and its floor.
    pub async fn get_tenant_retention(&self, tenant: impl Into<String>) -> Result<v1::Retention> {
        let request = v1::GetTenantRetentionRequest { tenant: tenant.into() };
        self.call_admin(Effect::None, request, |mut admin, request| async move {
            admin.get_tenant_retention(request).await
        })
        .await
    }

    /// Changes a tenant's retention. Shortening it needs `destroy_history`.
    pub async fn set_tenant_retention(&self, request: v1::SetTenantRetentionRequest) -> Result<()> {
        self.call_admin(Effect::Idempotent, request, |mut admin, request| async move {
            admin.set_tenant_retention(request).await
        })
        .await
        .map(drop)
    }

    /// Destroys a tenant's keys, history, settings and tokens. Like a write, it is applied at most once
    /// for its request ID, which is generated if it is empty.
    pub async fn delete_tenant(
        &self,
        mut request: v1::DeleteTenantRequest,
    ) -> Result<v1::DeleteTenantResponse> {
        if request.request_id.is_empty() {
            // The response has the cluster's time, which the ID needs.
            self.get_tenant_retention(&request.tenant).await?;
            request.request_id = self.create_request_id().to_bytes();
        }
        let request_id = RequestId::from_slice(&request.request_id)?;
        let deletion =
            self.call_admin(Effect::Idempotent, request, |mut admin, request| async move {
                admin.delete_tenant(request).await
            });
        deletion.await.map_err(|error| match error.get_code() {
            ErrorCode::OutcomeUnknown => Error::outcome_unknown(&error.message, request_id),
            _ => error,
        })
    }

    /// Changes the store's retention. Shortening it needs `destroy_history`.
    pub async fn set_retention(&self, request: v1::SetRetentionRequest) -> Result<()> {
        self.call_admin(Effect::Idempotent, request, |mut admin, request| async move {
            admin.set_retention(request).await
        })
        .await
        .map(drop)
    }

    /// Makes the store write a newer format, which earlier releases cannot open.
    pub async fn upgrade_format(&self, request: v1::UpgradeFormatRequest) -> Result<()> {
        self.call_admin(Effect::Idempotent, request, |mut admin, request| async move {
            admin.upgrade_format(request).await
        })
        .await
        .map(drop)
    }

    /// Creates a token for one tenant, or a read token for all.
    pub async fn create_token(
        &self,
        request: v1::CreateTokenRequest,
    ) -> Result<v1::CreateTokenResponse> {
        self.call_admin(Effect::None, request, |mut admin, request| async move {
            admin.create_token(request).await
        })
        .await
    }

    /// Revokes a token on every node.
    pub async fn revoke_token(&self, request: v1::RevokeTokenRequest) -> Result<()> {
        self.call_admin(Effect::Idempotent, request, |mut admin, request| async move {
            admin.revoke_token(request).await
        })
        .await
        .map(drop)
    }

    /// Revokes every token that `tenant` has so far.
    pub async fn revoke_tenant_tokens(&self, tenant: impl Into<String>) -> Result<()> {
        let request = v1::RevokeTenantTokensRequest { tenant: tenant.into() };
        self.call_admin(Effect::Idempotent, request, |mut admin, request| async move {
            admin.revoke_tenant_tokens(request).await
        })
        .await
        .map(drop)
    }

    /// Reads one page of the tokens' descriptions.
    pub async fn list_tokens(
        &self,
        request: v1::ListTokensRequest,
    ) -> Result<v1::ListTokensResponse> {
        self.call_admin(Effect::None, request, |mut admin, request| async move {
            admin.list_tokens(request).await
        })
        .await
    }

    async fn call_admin<R: Clone, T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        effect: Effect,
        request: R,
        call: impl Fn(AdminClient<Channel>, R) -> F,
    ) -> Result<T> {
        let call = |channel: Channel| call(channel.create_admin_client(), request.clone());
        self.get_router().call_unary(effect, None, call).await
    }
}
