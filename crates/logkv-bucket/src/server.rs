//! The HTTP server.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use http::header::DATE;
use http::{Request, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use s3s::Body;
use s3s::auth::SimpleAuth;
use s3s::service::{S3Service, S3ServiceBuilder};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

use crate::google::GoogleService;
use crate::injector::{DROPPED_RESPONSE_STATUS, Injector};
use crate::operations::Operations;
use crate::store::Store;
use crate::{Profile, control};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The settings of a [`BucketServer`]. It has no `Debug`, to keep its secrets out of logs.
#[derive(Clone)]
pub struct BucketConfig {
    /// Holds the objects. One process at a time can use it.
    pub directory: PathBuf,
    /// Holds the objects under `log/` instead. On tmpfs, their uploads wait for no disk.
    pub log_directory: Option<PathBuf>,
    /// The name of the only bucket.
    pub bucket_name: String,
    /// The latency, the request limits and the failure rate.
    pub profile: Profile,
    /// The access key that S3 requests name.
    pub access_key_id: String,
    /// The key that S3 requests are signed with, or the bearer token of Google's.
    pub secret_access_key: String,
    /// The bearer token of the control endpoint.
    pub admin_token: String,
}

/// A bucket that is ready to serve.
pub struct BucketServer {
    service: S3Service,
    /// Replaces `service` in [`Profile::Google`].
    google_service: Option<GoogleService>,
    operations: Operations,
    admin_token: String,
}

impl BucketServer {
    /// Locks the directory and loads its keys.
    pub fn open(config: BucketConfig) -> io::Result<Self> {
        let operations = Operations {
            bucket_name: config.bucket_name,
            store: Arc::new(Store::open(
                &config.directory,
                config.log_directory.as_deref(),
                config.profile == Profile::Versioned,
            )?),
            injector: Arc::new(Injector::new(config.profile, rand::random())),
        };
        let mut builder = S3ServiceBuilder::new(operations.clone());
        let google_service = (config.profile == Profile::Google)
            .then(|| GoogleService::new(operations.clone(), &config.secret_access_key));
        builder.set_auth(SimpleAuth::from_single(config.access_key_id, config.secret_access_key));
        Ok(Self {
            service: builder.build(),
            google_service,
            operations,
            admin_token: config.admin_token,
        })
    }

    /// Serves until `shutdown` is cancelled, which closes every connection. Requests in flight then
    /// have an unknown outcome, as after a crash.
    pub async fn serve_connections(self, listener: TcpListener, shutdown: CancellationToken) {
        let server = Arc::new(self);
        while let Some(result) = shutdown.run_until_cancelled(listener.accept()).await {
            match result {
                Ok((stream, _)) => {
                    let connection = server.clone().serve_connection(stream);
                    tokio::spawn(shutdown.clone().run_until_cancelled_owned(connection));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_connection(self: Arc<Self>, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let service = service_fn(|request| {
            // hyper drops this future when the client disconnects, but the task continues.
            let task = tokio::spawn(self.clone().handle_request(request));
            async { task.await? }
        });
        let connection = http1::Builder::new().serve_connection(TokioIo::new(stream), service);
        connection.await.map_err(io::Error::other)
    }

    /// An error closes the connection without a response.
    async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> io::Result<Response<Body>> {
        if request.uri().path().starts_with(control::PATH_PREFIX) {
            return Ok(control::handle_request(&self.operations, &self.admin_token, request).await);
        }
        let response = match &self.google_service {
            Some(service) => service.handle_request(request.map(Body::from)).await,
            None => self.service.call(request.map(Body::from)).await,
        };
        match response {
            Ok(mut response) if response.status() != DROPPED_RESPONSE_STATUS => {
                // hyper's own `Date` does not follow a backward step of the clock, and clients sign with it.
                let date = httpdate::fmt_http_date(SystemTime::now());
                response.headers_mut().insert(DATE, date.try_into().map_err(io::Error::other)?);
                Ok(response)
            }
            _ => Err(io::ErrorKind::ConnectionAborted.into()),
        }
    }
}
