//! The standard health service, which reports the same state as `/readyz`.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use logkv_protocol::v1::{admin_server, key_value_server};
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::Health;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use crate::context::Context;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(super) struct HealthService(pub Arc<Context>);

impl HealthService {
    fn get_status(&self, service: &str) -> ServingStatus {
        match service {
            "" | key_value_server::SERVICE_NAME | admin_server::SERVICE_NAME => {
                if self.0.is_ready() { ServingStatus::Serving } else { ServingStatus::NotServing }
            }
            _ => ServingStatus::ServiceUnknown,
        }
    }

    /// Returns the first status other than `previous`, or `None` if the server shuts down first.
    async fn wait_for_change(
        &self,
        service: &str,
        previous: Option<ServingStatus>,
    ) -> Option<ServingStatus> {
        loop {
            let is_shutting_down = self.0.shutdown.is_cancelled();
            let status = Some(self.get_status(service)).filter(|status| Some(*status) != previous);
            if status.is_some() || is_shutting_down {
                return status;
            }
            self.0
                .shutdown
                .run_until_cancelled(self.0.get_environment().sleep(POLL_INTERVAL))
                .await;
        }
    }
}

#[async_trait]
impl Health for HealthService {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        let service = request.into_inner().service;
        match self.get_status(&service) {
            ServingStatus::ServiceUnknown => {
                Err(Status::not_found(format!("there is no service {service:?}")))
            }
            status => Ok(HealthCheckResponse { status: status.into() }.into()),
        }
    }

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        let state = (self.clone(), request.into_inner().service, None);
        let changes = stream::unfold(state, |(health, service, previous)| async move {
            let status = health.wait_for_change(&service, previous).await?;
            Some((
                Ok(HealthCheckResponse { status: status.into() }),
                (health, service, Some(status)),
            ))
        });
        Ok(changes.boxed().into())
    }
}
