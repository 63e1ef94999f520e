//! Operator calls, which need an admin token. They go to the first available configured endpoint.
//!
//! A change with a `request_id` field is applied at most once, and never over a later change. The ID is
//! generated if the field is empty.

use bytes::Bytes;
use logkv_protocol::limits::CONCURRENT_CHANGE_WINDOW;
use logkv_protocol::v1::admin_client::AdminClient;
use logkv_protocol::{Error, ErrorCode, RequestId, Result, v1};
use tonic::{Response, Status};

use crate::transport::Channel;
use crate::unary::Effect;
use crate::{Client, retry};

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

    /// Replaces a tenant's limits, or those in `limit_names`.
    pub async fn set_tenant_limits(&self, request: v1::SetTenantLimitsRequest) -> Result<()> {
        let call = |mut admin: AdminClient<Channel>, request_id| {
            let request = v1::SetTenantLimitsRequest { request_id, ..request.clone() };
            async move { admin.set_tenant_limits(request).await }
        };
        self.commit_change(Some(&request.tenant), &request.request_id, call).await.map(drop)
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
        let call = |mut admin: AdminClient<Channel>, request_id| {
            let request = v1::SetTenantRetentionRequest { request_id, ..request.clone() };
            async move { admin.set_tenant_retention(request).await }
        };
        self.commit_change(Some(&request.tenant), &request.request_id, call).await.map(drop)
    }

    /// Destroys a tenant's keys, history, settings and tokens.
    pub async fn delete_tenant(
        &self,
        request: v1::DeleteTenantRequest,
    ) -> Result<v1::DeleteTenantResponse> {
        let call = |mut admin: AdminClient<Channel>, request_id| {
            let request = v1::DeleteTenantRequest { request_id, ..request.clone() };
            async move { admin.delete_tenant(request).await }
        };
        let deletion = self.commit_change(Some(&request.tenant), &request.request_id, call);
        // Unlike another change, a deletion with a new ID would have a second effect.
        deletion.await.map_err(|error| {
            match (error.get_code(), RequestId::from_slice(error.request_id())) {
                (ErrorCode::OutcomeUnknown, Ok(id)) => Error::outcome_unknown(&error.message, id),
                _ => error,
            }
        })
    }

    /// Changes the store's retention. Shortening it needs `destroy_history`.
    pub async fn set_retention(&self, request: v1::SetRetentionRequest) -> Result<()> {
        let call = |mut admin: AdminClient<Channel>, request_id| {
            let request = v1::SetRetentionRequest { request_id, ..request.clone() };
            async move { admin.set_retention(request).await }
        };
        self.commit_change(None, &request.request_id, call).await.map(drop)
    }

    /// Makes the store write a newer format, which earlier releases cannot open.
    pub async fn upgrade_format(&self, request: v1::UpgradeFormatRequest) -> Result<()> {
        self.call_admin(Effect::Idempotent, request, |mut admin, request| async move {
            admin.upgrade_format(request).await
        })
        .await
        .map(drop)
    }

    /// Creates a token for one tenant, or a read token for all. An attempt whose response is lost leaves a
    /// listed token that nobody has.
    pub async fn create_token(
        &self,
        request: v1::CreateTokenRequest,
    ) -> Result<v1::CreateTokenResponse> {
        self.call_admin(Effect::NonIdempotent, request, |mut admin, request| async move {
            admin.create_token(request).await
        })
        .await
    }

    /// Revokes a token on every node. The ID `earlier-releases` names all tokens of releases 0.1 to 0.3.
    pub async fn revoke_token(&self, request: v1::RevokeTokenRequest) -> Result<()> {
        self.call_admin(Effect::Idempotent, request, |mut admin, request| async move {
            admin.revoke_token(request).await
        })
        .await
        .map(drop)
    }

    /// Revokes every token that `tenant` has so far.
    pub async fn revoke_tenant_tokens(&self, tenant: impl Into<String>) -> Result<()> {
        let tenant = tenant.into();
        let call = |mut admin: AdminClient<Channel>, request_id| {
            let request = v1::RevokeTenantTokensRequest { tenant: tenant.clone(), request_id };
            async move { admin.revoke_tenant_tokens(request).await }
        };
        self.commit_change(Some(&tenant), &[], call).await.map(drop)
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

    /// Passes `call` the `given_id`, or else a new one. `tenant` is `None` for a setting of the store.
    async fn commit_change<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        tenant: Option<&str>,
        given_id: &[u8],
        call: impl Fn(AdminClient<Channel>, Bytes) -> F,
    ) -> Result<T> {
        let (environment, is_id_given) = (&self.get_router().environment, !given_id.is_empty());
        // The response has the cluster's time, which a new ID needs.
        let mut request_id = match tenant {
            _ if is_id_given => RequestId::from_slice(given_id)?,
            Some(name) => {
                let request = v1::GetTenantLimitsRequest { tenant: name.into() };
                self.get_tenant_limits(request).await.map(|_| self.create_request_id())?
            }
            None => self.get_status().await.map(|_| self.create_request_id())?,
        };
        let deadline = environment.get_instant() + self.get_router().config.timeout;
        loop {
            let start = environment.get_instant();
            let mut error =
                match self.call_admin(Effect::Idempotent, request_id.to_bytes(), &call).await {
                    Ok(response) => return Ok(response),
                    Err(error) => error,
                };
            let now = environment.get_instant();
            let is_concurrent = now - start < CONCURRENT_CHANGE_WINDOW && now < deadline;
            if let Some(new_id) =
                error.get_new_request_id().filter(|_| is_concurrent && !is_id_given)
            {
                request_id = new_id;
                continue;
            }
            // The caller may be repeating an attempt whose outcome is unknown.
            if error.get_code() == ErrorCode::OutcomeUnknown
                || is_id_given && retry::is_transient(&error)
            {
                error.set_code(ErrorCode::OutcomeUnknown);
                error.request_id = Some(request_id.to_bytes());
            }
            return Err(error);
        }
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
