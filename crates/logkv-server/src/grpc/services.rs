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

#[async_trait]
impl Admin for SessionService {
    async fn get_status(&self, request: Request<v1::GetStatusRequest>) -> Reply<v1::Status> {
        Ok(self.0.get_status(request.into_inner()).await?.into())
    }

    async fn list_tenants(
        &self,
        request: Request<v1::ListTenantsRequest>,
    ) -> Reply<v1::ListTenantsResponse> {
        Ok(self.0.list_tenants(request.into_inner()).await?.into())
    }

    async fn get_tenant_limits(
        &self,
        request: Request<v1::GetTenantLimitsRequest>,
    ) -> Reply<v1::TenantLimits> {
        Ok(self.0.get_tenant_limits(request.into_inner()).await?.into())
    }

    async fn set_tenant_limits(
        &self,
        request: Request<v1::SetTenantLimitsRequest>,
    ) -> Reply<v1::Acknowledgement> {
        Ok(self.0.set_tenant_limits(request.into_inner()).await?.into())
    }

    async fn get_tenant_retention(
        &self,
        request: Request<v1::GetTenantRetentionRequest>,
    ) -> Reply<v1::Retention> {
        Ok(self.0.get_tenant_retention(request.into_inner()).await?.into())
    }

    async fn set_tenant_retention(
        &self,
        request: Request<v1::SetTenantRetentionRequest>,
    ) -> Reply<v1::Acknowledgement> {
        Ok(self.0.set_tenant_retention(request.into_inner()).await?.into())
    }

    async fn delete_tenant(
        &self,
        request: Request<v1::DeleteTenantRequest>,
    ) -> Reply<v1::DeleteTenantResponse> {
        Ok(self.0.delete_tenant(request.into_inner()).await?.into())
    }

    async fn create_token(
        &self,
        request: Request<v1::CreateTokenRequest>,
    ) -> Reply<v1::CreateTokenResponse> {
        Ok(self.0.create_token(request.into_inner()).await?.into())
    }

    async fn revoke_token(
        &self,
        request: Request<v1::RevokeTokenRequest>,
    ) -> Reply<v1::Acknowledgement> {
        Ok(self.0.revoke_token(request.into_inner()).await?.into())
    }

    async fn revoke_tenant_tokens(
        &self,
        request: Request<v1::RevokeTenantTokensRequest>,
    ) -> Reply<v1::Acknowledgement> {
        Ok(self.0.revoke_tenant_tokens(request.into_inner()).await?.into())
    }

    async fn fence_bulk_writes(
        &self,
        request: Request<v1::FenceBulkWritesRequest>,
    ) -> Reply<v1::FenceBulkWritesResponse> {
        Ok(self.0.fence_bulk_writes(request.into_inner()).await?.into())
    }

    async fn list_tokens(
        &self,
        request: Request<v1::ListTokensRequest>,
    ) -> Reply<v1::ListTokensResponse> {
        Ok(self.0.list_tokens(request.into_inner()).await?.into())
    }

    async fn upgrade_format(
        &self,
        request: Request<v1::UpgradeFormatRequest>,
    ) -> Reply<v1::Acknowledgement> {
        Ok(self.0.upgrade_format(request.into_inner()).await?.into())
    }

    async fn get_tenant_metrics(
        &self,
        _: Request<v1::GetTenantMetricsRequest>,
    ) -> Reply<v1::TenantMetrics> {
        Ok(v1::TenantMetrics { tenants: self.0.list_active_tenants().await? }.into())
    }

    async fn get_retention(&self, _: Request<v1::GetRetentionRequest>) -> Reply<v1::Retention> {
        let v1::Status { retention_ms, retention_floor_txid, .. } =
            self.0.get_status(v1::GetStatusRequest {}).await?;
        Ok(v1::Retention { retention_ms, retention_floor_txid }.into())
    }

    async fn set_retention(
        &self,
        request: Request<v1::SetRetentionRequest>,
    ) -> Reply<v1::Acknowledgement> {
        Ok(self.0.set_retention(request.into_inner()).await?.into())
    }

    async fn handoff(&self, request: Request<v1::HandoffRequest>) -> Reply<v1::Status> {
        Ok(self.0.request_handoff(request.into_inner()).await?.into())
    }
}
