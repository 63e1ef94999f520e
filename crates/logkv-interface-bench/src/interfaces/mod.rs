//! The interfaces, each used as an ordinary program would use it.

mod cli;
mod grpc;
mod http;
mod json;
mod python;

use std::sync::Arc;

use anyhow::Result;
use clap::ValueEnum;
use futures::FutureExt;
use futures::future::BoxFuture;

pub use self::grpc::fetch_topology;
use crate::Arguments;
use crate::cases::{Case, Count, Request};
use crate::cluster::Target;
use crate::measurement::{Run, Timing};

/// The rows in each page of a complete scan or diff.
const PAGE_ROWS: u32 = 1000;
const MAX_PROCESS_COUNT: usize = 4;

pub trait Interface: Send + Sync + 'static {
    fn execute_request(&self, request: &Request) -> impl Future<Output = Result<Count>> + Send;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum InterfaceKind {
    /// The Rust client
    Pipeline,
    /// The generated gRPC client, on one connection
    Unary,
    /// HTTP/1, with one connection per caller
    Http,
    /// The blocking Python client for one caller, and the asyncio client for more
    Python,
    /// One process per request
    Cli,
}

impl InterfaceKind {
    pub fn supports(self, case: &Case) -> bool {
        match case.requests[0].0 {
            Request::Empty => matches!(self, Self::Unary | Self::Http),
            Request::Import { .. } | Request::Export { .. } => self == Self::Cli,
            _ => true,
        }
    }

    pub fn get_max_caller_count(self, case: &Case) -> usize {
        if self == Self::Cli { MAX_PROCESS_COUNT } else { case.get_max_caller_count() }
    }

    /// Connects, and returns the future that times `run`.
    pub async fn prepare_run(
        self,
        arguments: &Arguments,
        target: Target,
        run: Arc<Run>,
    ) -> Result<BoxFuture<'static, Result<Timing>>> {
        Ok(match self {
            Self::Pipeline => run.time_calls(grpc::connect_pipeline(target).await?).boxed(),
            Self::Unary => run.time_calls(grpc::connect_unary(target).await?).boxed(),
            Self::Http => run.time_calls(http::Http::new(target)?).boxed(),
            Self::Python => python::start_process(&arguments.python, target, &run).await?.boxed(),
            Self::Cli => {
                let cli = cli::Cli::new(&arguments.binary, target, &run.get_request(0).0);
                run.time_calls(cli).boxed()
            }
        })
    }
}
