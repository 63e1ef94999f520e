//! The services of `logkv.v1`. Each call gets an instance that holds its session.

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use logkv_compute::Session;
use logkv_protocol::v1;
use logkv_protocol::v1::admin_server::Admin;
use logkv_protocol::v1::key_value_server::KeyValue;
use tonic::{Request, Response, Status, Streaming};

use super::convert_status;

type Reply<T> = Result<Response<T>, Status>;
type ReplyStream<T> = BoxStream<'static, Result<T, Status>>;
type SessionStream<T> = BoxStream<'static, logkv_protocol::Result<T>>;

pub(super) struct SessionService(pub Session);

fn receive_stream<T: 'static>(request: Request<Streaming<T>>) -> SessionStream<T> {
    request.into_inner().map_err(convert_status).boxed()
}

fn send_stream<T: Send + 'static>(stream: SessionStream<T>) -> Reply<ReplyStream<T>> {
    // A stream that always has a message would keep its thread until the connection's buffer is full.
    let messages = stream::unfold((stream, false), |(mut stream, has_sent)| async move {
        if has_sent {
            tokio::task::yield_now().await;
        }
        Some((stream.next().await?.map_err(Status::from), (stream, true)))
    });
    Ok(messages.fuse().boxed().into())
}

#[async_trait]
impl KeyValue for SessionService {
    type HistoryStream = ReplyStream<v1::ChangeBatch>;
    type WatchStream = ReplyStream<v1::ChangeBatch>;
    type PipelineStream = ReplyStream<v1::ResponseBatch>;
    type MultiplexWatchesStream = ReplyStream<v1::WatchUpdateBatch>;

    async fn get(&self, request: Request<v1::GetRequest>) -> Reply<v1::GetResponse> {
        Ok(self.0.get(request.into_inner()).await?.into())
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

    async fn scan(&self, request: Request<v1::ScanRequest>) -> Reply<v1::ScanResponse> {
        Ok(self.0.scan(request.into_inner()).await?.into())
    }

    async fn diff(&self, request: Request<v1::DiffRequest>) -> Reply<v1::DiffResponse> {
        Ok(self.0.diff(request.into_inner()).await?.into())
    }

    async fn history(&self, request: Request<v1::HistoryRequest>) -> Reply<Self::HistoryStream> {
        send_stream(self.0.history(request.into_inner()).await?)
    }

    async fn watch(&self, request: Request<v1::WatchRequest>) -> Reply<Self::WatchStream> {
        send_stream(self.0.watch(request.into_inner()).await?)
    }

    async fn pipeline(
        &self,
        _: Request<Streaming<v1::RequestBatch>>,
    ) -> Reply<Self::PipelineStream> {
        unreachable!("Services::call_service passes this call to serve_pipeline")
    }

    async fn multiplex_watches(
        &self,
        request: Request<Streaming<v1::WatchCommandBatch>>,
    ) -> Reply<Self::MultiplexWatchesStream> {
        send_stream(self.0.multiplex_watches(receive_stream(request)))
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
