//! One app: a tenant with its own token and connection.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use logkv_protocol::v1;

use crate::connection::{GrpcConnection, HttpConnection, read_data};

const READ_KEY: &str = "key";
const WRITTEN_KEY: &str = "event";
const VALUE_SIZE_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Interface {
    Http,
    Grpc,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Operation {
    /// No request
    Idle,
    /// `/livez`, or the gRPC health check
    Empty,
    Get,
    Put,
    /// One watch, which receives no write
    Watch,
}

enum Connection {
    Http(HttpConnection),
    Grpc(GrpcConnection),
}

pub struct App {
    connection: Connection,
    tenant: String,
    value: Bytes,
}

impl App {
    /// Connects to `address`, and writes the value that the app reads.
    pub async fn start(
        interface: Interface,
        address: &str,
        tenant: &str,
        token: &str,
    ) -> Result<Self> {
        let connection = match interface {
            Interface::Http => Connection::Http(HttpConnection::connect(address, token).await?),
            Interface::Grpc => Connection::Grpc(GrpcConnection::connect(address, token).await?),
        };
        let value = Bytes::from_iter(rand::random_iter().take(VALUE_SIZE_BYTES));
        let mut app = Self { connection, tenant: tenant.into(), value };
        app.put_value(READ_KEY).await?;
        Ok(app)
    }

    /// A watch returns only when it fails.
    pub async fn run_operation(&mut self, operation: Operation) -> Result<()> {
        match (operation, &mut self.connection) {
            (Operation::Idle, _) => std::future::pending().await,
            (Operation::Empty, Connection::Http(http)) => {
                http.fetch_body("GET", "/livez", &[]).await.map(drop)
            }
            (Operation::Empty, Connection::Grpc(grpc)) => {
                grpc.call_method("grpc.health.v1.Health/Check", ()).await
            }
            (Operation::Get, _) => self.check_value().await,
            (Operation::Put, _) => self.put_value(WRITTEN_KEY).await,
            (Operation::Watch, _) => self.follow_watch().await,
        }
    }

    async fn check_value(&mut self) -> Result<()> {
        let tenant = self.tenant.clone();
        let value = match &mut self.connection {
            Connection::Http(http) => {
                http.fetch_body("GET", &format!("/v1/tenants/{tenant}/keys/{READ_KEY}"), &[])
                    .await?
            }
            Connection::Grpc(grpc) => {
                let request = v1::GetRequest { tenant, key: READ_KEY.into(), as_of: None };
                let response: v1::GetResponse =
                    grpc.call_method("logkv.v1.KeyValue/Get", request).await?;
                response.value.unwrap_or_default()
            }
        };
        ensure!(value == self.value, "a get returned a wrong value");
        Ok(())
    }

    async fn put_value(&mut self, key: &str) -> Result<()> {
        let (tenant, value) = (self.tenant.clone(), self.value.clone());
        match &mut self.connection {
            Connection::Http(http) => {
                let path = format!("/v1/tenants/{tenant}/keys/{key}");
                http.fetch_body("PUT", &path, &value).await.map(drop)
            }
            Connection::Grpc(grpc) => {
                let request = v1::PutRequest { tenant, key: key.into(), value, ..<_>::default() };
                grpc.call_method("logkv.v1.KeyValue/Put", request).await
            }
        }
    }

    async fn follow_watch(&mut self) -> Result<()> {
        let tenant = self.tenant.clone();
        match &mut self.connection {
            Connection::Http(http) => {
                http.send_request("GET", &format!("/v1/tenants/{tenant}/watch"), &[]).await?;
                http.read_head().await?;
                http.discard_events().await
            }
            Connection::Grpc(grpc) => {
                let request = v1::WatchRequest { tenant, ..Default::default() };
                let mut body = grpc.start_call("logkv.v1.KeyValue/Watch", request).await?;
                while read_data(&mut body).await?.is_some() {}
                bail!("the watch ended")
            }
        }
    }
}
