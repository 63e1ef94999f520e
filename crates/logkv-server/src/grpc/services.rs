//! The services of `logkv.v1`. Each call gets an instance that holds its session.

use async_trait::async_trait;
use futures::stream::BoxStream;
use logkv_compute::Session;
use logkv_protocol::v1;
use logkv_protocol::v1::admin_server::Admin;
use logkv_protocol::v1::key_value_server::KeyValue;
use prost::Message;
use tonic::{Request, Response, Status, Streaming};

use crate::memory::CallMemory;

type Reply<T> = Result<Response<T>, Status>;
type ReplyStream<T> = BoxStream<'static, Result<T, Status>>;

const STREAMING_CALL: &str = "Services::call_service passes streaming calls to serve_stream";

pub(super) struct SessionService(pub Session, pub CallMemory);

impl SessionService {
    fn admit_response<T: Message>(&self, response: T) -> Reply<T> {
        self.1.admit_response(response.encoded_len())?;
        Ok(response.into())
    }
}

#[async_trait]
impl KeyValue for SessionService {
    type HistoryStream = ReplyStream<v1::ChangeBatch>;
    type WatchStream = ReplyStream<v1::ChangeBatch>;
    type PipelineStream = ReplyStream<v1::ResponseBatch>;
    type MultiplexWatchesStream = ReplyStream<v1::WatchUpdateBatch>;

    async fn get(&self, request: Request<v1::GetRequest>) -> Reply<v1::GetResponse> {
        self.admit_response(self.0.get(request.into_inner()).await?)
    }

    async fn put(&self, request: Request<v1::PutRequest>) -> Reply<v1::WriteResponse> {
        Ok(self.0.transact(request.into_inner().into()).await?.into())
    }

    async fn delete(&self, request: Request<v1::DeleteRequest>) -> Reply<v1::WriteResponse> {
        Ok(self.0.transact(request.into_inner().into()).await?.into())
    }

    async fn transact(&self, request: Request<v1::TransactRequest>) -> Reply<v1::WriteResponse> {
        Ok(self.0.transact(request.into_inner()).await?.into())
    }

    async fn batch_get(
        &self,
        request: Request<v1::BatchGetRequest>,
    ) -> Reply<v1::BatchGetResponse> {
        self.admit_response(self.0.batch_get(request.into_inner()).await?)
    }

    async fn scan(&self, request: Request<v1::ScanRequest>) -> Reply<v1::ScanResponse> {
        self.admit_response(self.0.scan(request.into_inner()).await?)
    }

    async fn diff(&self, request: Request<v1::DiffRequest>) -> Reply<v1::DiffResponse> {
        self.admit_response(self.0.diff(request.into_inner()).await?)
    }

    async fn history(&self, _: Request<v1::HistoryRequest>) -> Reply<Self::HistoryStream> {
        unreachable!("{STREAMING_CALL}")
    }

    async fn watch(&self, _: Request<v1::WatchRequest>) -> Reply<Self::WatchStream> {
        unreachable!("{STREAMING_CALL}")
    }

    async fn pipeline(
        &self,
        _: Request<Streaming<v1::RequestBatch>>,
    ) -> Reply<Self::PipelineStream> {
        unreachable!("{STREAMING_CALL}")
    }

    async fn multiplex_watches(
        &self,
        _: Request<Streaming<v1::WatchCommandBatch>>,
    ) -> Reply<Self::MultiplexWatchesStream> {
        unreachable!("{STREAMING_CALL}")
    }

    async fn get_topology(&self, _: Request<v1::GetTopologyRequest>) -> Reply<v1::Topology> {
        Ok(self.0.get_topology()?.into())
    }
}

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
    get_tenant_metrics(GetTenantMetricsRequest) -> TenantMetrics;
    delete_tenant(DeleteTenantRequest) -> DeleteTenantResponse;
    create_token(CreateTokenRequest) -> CreateTokenResponse;
    revoke_token(RevokeTokenRequest) -> Acknowledgement;
    revoke_tenant_tokens(RevokeTenantTokensRequest) -> Acknowledgement;
    list_tokens(ListTokensRequest) -> ListTokensResponse;
    list_admin_events(ListAdminEventsRequest) -> ListAdminEventsResponse;
    fence_bulk_writes(FenceBulkWritesRequest) -> FenceBulkWritesResponse;
    upgrade_format(UpgradeFormatRequest) -> Acknowledgement;
    get_retention(GetRetentionRequest) -> Retention;
    set_retention(SetRetentionRequest) -> Acknowledgement;
    drain_node(DrainNodeRequest) -> DrainNodeResponse;
    undrain_node(DrainNodeRequest) -> DrainNodeResponse;
}
