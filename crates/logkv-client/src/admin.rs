//! Operator calls, which need an admin token. They go to the first available configured endpoint.
//!
//! A change with a `request_id` field is applied at most once, and never over a later change. The client generates
//! the ID and reads `settings_version`, unless those are given.

use bytes::Bytes;
use logkv_protocol::limits::MAX_PAGE_ROWS;
use logkv_protocol::v1::admin_client::AdminClient;
use logkv_protocol::{Error, ErrorCode, RequestId, Result, v1};
use tonic::{Response, Status};

use crate::transport::Channel;
use crate::unary::Effect;
use crate::{Client, retry};

/// Returns a closure that calls `$method` on a client that its future owns.
macro_rules! bind_method {
    ($method:ident) => {
        |mut admin: AdminClient<Channel>, request| async move { admin.$method(request).await }
    };
}

/// Like [`Client::commit_change`], for a message with `request_id` and `settings_version`.
macro_rules! commit_change {
    ($client:ident, $method:ident, $request:ident) => {
        $client.commit_change(&$request.request_id, $request.settings_version, |admin, fields| {
            let mut attempt = $request.clone();
            (attempt.request_id, attempt.settings_version) = fields;
            async move { { admin }.$method(attempt).await }
        })
    };
}

impl Client {
    /// Describes the cluster and the node that answers.
    pub async fn get_status(&self) -> Result<v1::Status> {
        self.call_admin(Effect::None, v1::GetStatusRequest {}, bind_method!(get_status)).await
    }

    /// Lists the keys that verify digests, the one that signs first. Any token may call it.
    pub async fn list_public_keys(&self) -> Result<v1::ListPublicKeysResponse> {
        let request = v1::ListPublicKeysRequest {};
        self.call_admin(Effect::None, request, bind_method!(list_public_keys)).await
    }

    /// Makes a standby the active sequencer.
    pub async fn request_handoff(&self) -> Result<v1::Status> {
        let request = v1::HandoffRequest { epoch: Some(self.get_status().await?.epoch) };
        self.call_admin(Effect::Idempotent, request, bind_method!(handoff)).await
    }

    /// Starts to move every shard off a node. The status has the progress.
    pub async fn drain_node(&self, request: v1::DrainNodeRequest) -> Result<v1::DrainNodeResponse> {
        commit_change!(self, drain_node, request).await
    }

    /// Lets a drained node hold shards again.
    pub async fn undrain_node(
        &self,
        request: v1::DrainNodeRequest,
    ) -> Result<v1::DrainNodeResponse> {
        commit_change!(self, undrain_node, request).await
    }

    /// Tests three zonal buckets, and makes the store commit on them. docs/fast-log.md has its two limits.
    pub async fn enable_fast_log(&self, request: v1::EnableFastLogRequest) -> Result<()> {
        commit_change!(self, enable_fast_log, request).await.map(drop)
    }

    /// Returns once the store commits on its standard bucket, and needs no zonal one.
    pub async fn disable_fast_log(&self, request: v1::DisableFastLogRequest) -> Result<()> {
        commit_change!(self, disable_fast_log, request).await.map(drop)
    }

    /// Reads one page of the tenants and their usage.
    pub async fn list_tenants(
        &self,
        request: v1::ListTenantsRequest,
    ) -> Result<v1::ListTenantsResponse> {
        self.call_admin(Effect::None, request, bind_method!(list_tenants)).await
    }

    /// Reads one page of what the tenants have used in a period.
    pub async fn get_usage(&self, request: v1::GetUsageRequest) -> Result<v1::GetUsageResponse> {
        self.call_admin(Effect::None, request, bind_method!(get_usage)).await
    }

    /// Like [`Self::get_usage`], with the tenants of all pages. The other fields are those of the first.
    pub async fn collect_usage(
        &self,
        request: v1::GetUsageRequest,
    ) -> Result<v1::GetUsageResponse> {
        let request =
            v1::GetUsageRequest { limit: request.limit.or(Some(MAX_PAGE_ROWS)), ..request };
        let mut usage = self.get_usage(request.clone()).await?;
        while let Some(cursor) = usage.next_cursor {
            let page = self.get_usage(v1::GetUsageRequest { cursor, ..request.clone() }).await?;
            usage.tenants.extend(page.tenants);
            usage.next_cursor = page.next_cursor;
        }
        Ok(usage)
    }

    /// Reads a tenant's limits, also before its first write.
    pub async fn get_tenant_limits(
        &self,
        request: v1::GetTenantLimitsRequest,
    ) -> Result<v1::TenantLimits> {
        self.call_admin(Effect::None, request, bind_method!(get_tenant_limits)).await
    }

    /// Replaces a tenant's limits, or those in `limit_names`.
    pub async fn set_tenant_limits(&self, request: v1::SetTenantLimitsRequest) -> Result<()> {
        commit_change!(self, set_tenant_limits, request).await.map(drop)
    }

    /// Reads the retention that applies to `tenant`, and its floor.
    pub async fn get_tenant_retention(&self, tenant: impl Into<String>) -> Result<v1::Retention> {
        let request = v1::GetTenantRetentionRequest { tenant: tenant.into() };
        self.call_admin(Effect::None, request, bind_method!(get_tenant_retention)).await
    }

    /// Changes a tenant's retention. Shortening it needs `destroy_history`.
    pub async fn set_tenant_retention(&self, request: v1::SetTenantRetentionRequest) -> Result<()> {
        commit_change!(self, set_tenant_retention, request).await.map(drop)
    }

    /// Destroys a tenant's keys, history, settings and tokens.
    pub async fn delete_tenant(
        &self,
        request: v1::DeleteTenantRequest,
    ) -> Result<v1::DeleteTenantResponse> {
        let deletion = commit_change!(self, delete_tenant, request);
        // Unlike another change, a deletion with a new ID would have a second effect.
        let position = &self.get_router().connector.position;
        deletion.await.inspect(|response| position.record_txid(response.txid)).map_err(|error| {
            match (error.get_code(), RequestId::from_slice(error.request_id())) {
                (ErrorCode::OutcomeUnknown, Ok(id)) => Error::outcome_unknown(&error.message, id),
                _ => error,
            }
        })
    }

    /// Changes the store's retention. Shortening it needs `destroy_history`.
    pub async fn set_retention(&self, request: v1::SetRetentionRequest) -> Result<()> {
        commit_change!(self, set_retention, request).await.map(drop)
    }

    /// Makes the store write a newer format, which earlier releases cannot open.
    pub async fn upgrade_format(&self, request: v1::UpgradeFormatRequest) -> Result<()> {
        self.call_admin(Effect::Idempotent, request, bind_method!(upgrade_format)).await.map(drop)
    }

    /// Creates a token for one tenant, or a read token for all. All attempts have one `request_id`, so they
    /// create one token.
    pub async fn create_token(
        &self,
        mut request: v1::CreateTokenRequest,
    ) -> Result<v1::CreateTokenResponse> {
        if request.request_id.is_empty() {
            // The response has the cluster's time, which a new ID needs.
            self.fetch_topology().await?;
            request.request_id = self.create_request_id().to_bytes();
        }
        self.call_admin(Effect::Idempotent, request, bind_method!(create_token)).await
    }

    /// Reads one page of the operators' changes, oldest first.
    pub async fn list_admin_events(
        &self,
        request: v1::ListAdminEventsRequest,
    ) -> Result<v1::ListAdminEventsResponse> {
        let page = self.call_admin(Effect::None, request, bind_method!(list_admin_events)).await?;
        let position = &self.get_router().connector.position;
        page.events.iter().for_each(|event| position.record_txid(event.txid));
        Ok(page)
    }

    /// Revokes a token on every node.
    pub async fn revoke_token(&self, request: v1::RevokeTokenRequest) -> Result<()> {
        self.call_admin(Effect::Idempotent, request, bind_method!(revoke_token)).await.map(drop)
    }

    /// Revokes every token that `tenant` has so far.
    pub async fn revoke_tenant_tokens(&self, tenant: impl Into<String>) -> Result<()> {
        let request = v1::RevokeTenantTokensRequest { tenant: tenant.into(), ..Default::default() };
        commit_change!(self, revoke_tenant_tokens, request).await.map(drop)
    }

    /// Reads one page of the tokens' descriptions.
    pub async fn list_tokens(
        &self,
        request: v1::ListTokensRequest,
    ) -> Result<v1::ListTokensResponse> {
        self.call_admin(Effect::None, request, bind_method!(list_tokens)).await
    }

    /// Returns a `fence_version` once no transaction with an earlier one can commit under `prefix`. It
    /// needs only a token that may write `prefix`.
    pub async fn fence_bulk_writes(&self, tenant: &str, prefix: &str) -> Result<u64> {
        let request = v1::FenceBulkWritesRequest { tenant: tenant.into(), prefix: prefix.into() };
        let call = self.call_admin(Effect::None, request, bind_method!(fence_bulk_writes));
        match call.await {
            // A fence changes no key, so its caller need not know whether it was applied.
            Err(error) if error.get_code() == ErrorCode::OutcomeUnknown => {
                Err(Error::unavailable(&error.message))
            }
            outcome => Ok(outcome?.fence_version),
        }
    }

    /// Passes `call` the request ID and the `settings_version` of each attempt.
    async fn commit_change<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        given_id: &[u8],
        given_version: Option<u64>,
        call: impl Fn(AdminClient<Channel>, (Bytes, Option<u64>)) -> F,
    ) -> Result<T> {
        let (environment, is_id_given) = (&self.get_router().environment, !given_id.is_empty());
        let deadline = environment.get_instant() + self.get_router().config.timeout;
        loop {
            let mut request_id =
                is_id_given.then(|| RequestId::from_slice(given_id)).transpose()?;
            let attempt = async {
                // The response also has the cluster's time, which a new ID needs.
                let mut version = self.get_status().await?.settings_version;
                if let Some(given_id) = request_id {
                    // A version is a time. A later one could follow a change that the ID's first attempt precedes.
                    version = version.min(given_id.get_creation_time().0);
                }
                let id = request_id.get_or_insert_with(|| self.create_request_id());
                let fields = (id.to_bytes(), given_version.or(Some(version)));
                self.call_admin(Effect::Idempotent, fields, &call).await
            };
            let mut error = match attempt.await {
                Ok(response) => return Ok(response),
                Err(error) => error,
            };
            // The other change has overlapped this call, so either order is right.
            if error.get_code() == ErrorCode::ConditionFailed
                && !is_id_given
                && given_version.is_none()
                && environment.get_instant() < deadline
            {
                continue;
            }
            // The caller may be repeating an attempt whose outcome is unknown.
            if error.get_code() == ErrorCode::OutcomeUnknown
                || is_id_given && retry::is_transient(&error)
            {
                error.set_code(ErrorCode::OutcomeUnknown);
                error.request_id = request_id.map(RequestId::to_bytes);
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
