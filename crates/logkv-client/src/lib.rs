//! The Rust client of logkv.
//!
//! A [`Client`] sends each request to a replica of its tenant, pipelines all requests for one node
//! on one stream, and fails over when a node closes its connection or stops answering. A write
//! keeps its request ID across attempts, so it is applied at most once.
//!
//! ```no_run
//! use logkv_client::{Client, ClientConfig, Environment, v1};
//!
//! # async fn run(endpoint: String, token: String) -> logkv_client::Result<()> {
//! let config = ClientConfig::new(vec![endpoint], token);
//! let client = Client::connect(Environment::from_system(), config)?;
//! let write = client.put("acme", "greeting", "hello").await?;
//! let request = v1::GetRequest { tenant: "acme".into(), key: "greeting".into(), as_of: None };
//! assert!(client.get(request).await?.read_txid >= write.txid);
//! # Ok(())
//! # }
//! ```

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod admin;
mod changes;
mod client;
mod config;
mod pages;
mod pipeline;
mod retry;
mod routing;
mod ticks;
mod transport;
mod unary;

pub use changes::WatchSink;
pub use client::Client;
pub use config::ClientConfig;
pub use logkv_protocol::{Error, ErrorCode, KeySelector, RequestId, Result, Txid, v1};
pub use logkv_runtime::Environment;
pub use pages::FollowEvent;
pub use pipeline::ResponseSink;
