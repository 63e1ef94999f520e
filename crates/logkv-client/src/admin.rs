//! Operator calls, which need an admin token. They go to the first available configured endpoint.

use logkv_protocol::v1::admin_client::AdminClient;
use logkv_protocol::{Result, v1};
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

    /// Changes the retention. Shortening it needs `destroy_history`.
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

    /// Creates a token for one tenant. The cluster stores nothing for it.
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
