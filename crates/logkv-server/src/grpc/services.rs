//! The service `Admin`. Each call gets an instance that holds its session.

use std::sync::Arc;

use async_trait::async_trait;
use logkv_compute::Session;
use logkv_protocol::v1;
use logkv_protocol::v1::admin_server::Admin;
use tonic::{Request, Response, Status};

use crate::memory::CallMemory;

type Reply<T> = Result<Response<T>, Status>;

pub(super) struct SessionService(pub Arc<Session>, pub CallMemory);

/// Implements each listed method by the method of [`Session`] with the same name.
macro_rules! implement_admin_service {
    ($($method:ident($request:ident) -> $response:ident;)*) => {
        #[async_trait]
        impl Admin for SessionService {
            $(async fn $method(&self, request: Request<v1::$request>) -> Reply<v1::$response> {
                Ok(self.0.$method(request.into_inner()).await?.into())
            })*

            async fn handoff(&self, request: Request<v1::HandoffRequest>) -> Reply<v1::Status> {
                Ok(self.0.request_handoff(request.into_inner()).await?.into())
            }
        }
    };
}

implement_admin_service! {
    get_status(GetStatusRequest) -> Status;
    list_tenants(ListTenantsRequest) -> ListTenantsResponse;
    get_tenant_limits(GetTenantLimitsRequest) -> TenantLimits;
    set_tenant_limits(SetTenantLimitsRequest) -> Acknowledgement;
    get_tenant_retention(GetTenantRetentionRequest) -> Retention;
    set_tenant_retention(SetTenantRetentionRequest) -> Acknowledgement;
    get_usage(GetUsageRequest) -> GetUsageResponse;
    get_tenant_metrics(GetTenantMetricsRequest) -> TenantMetrics;
    delete_tenant(DeleteTenantRequest) -> DeleteTenantResponse;
    create_token(CreateTokenRequest) -> CreateTokenResponse;
    revoke_token(RevokeTokenRequest) -> Acknowledgement;
    revoke_tenant_tokens(RevokeTenantTokensRequest) -> Acknowledgement;
    list_tokens(ListTokensRequest) -> ListTokensResponse;
    list_admin_events(ListAdminEventsRequest) -> ListAdminEventsResponse;
    list_public_keys(ListPublicKeysRequest) -> ListPublicKeysResponse;
    fence_bulk_writes(FenceBulkWritesRequest) -> FenceBulkWritesResponse;
    upgrade_format(UpgradeFormatRequest) -> Acknowledgement;
    get_retention(GetRetentionRequest) -> Retention;
    set_retention(SetRetentionRequest) -> Acknowledgement;
    drain_node(DrainNodeRequest) -> DrainNodeResponse;
    undrain_node(DrainNodeRequest) -> DrainNodeResponse;
    enable_fast_log(EnableFastLogRequest) -> Acknowledgement;
    disable_fast_log(DisableFastLogRequest) -> Acknowledgement;
}
