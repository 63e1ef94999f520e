//! Opens the bucket that a sequencer or a compute node works on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use logkv_log::format::{StoreDescriptor, decode_store_id};
use logkv_runtime::{Environment, ThreadPool};
use logkv_storage::{Bucket, BucketClient, BucketError, CloudBucket, CloudSettings, StripedBucket};
use rustix::process::{Resource, getrlimit};
use tokio::runtime::Handle;

/// Connections to the bucket take at most a quarter of the limit on open files, and a node's idle ones for
/// history another eighth.
const DESCRIPTORS_PER_CONNECTION: u64 = 4;

/// Gives buckets their endpoints, as `NAME=URL,...`, so that a zonal bucket's address can change.
pub const ENDPOINTS_VARIABLE: &str = "LOGKV_BUCKET_ENDPOINTS";

/// Parses a value of [`ENDPOINTS_VARIABLE`].
pub fn parse_named_endpoints(text: &str) -> Result<BTreeMap<String, String>> {
    let entries = text.split(',').map(str::trim).filter(|entry| !entry.is_empty());
    let parse_entry = |entry: &str| {
        let (name, url) = entry
            .split_once('=')
            .filter(|(_, url)| url.contains("://"))
            .with_context(|| format!("{ENDPOINTS_VARIABLE} has {entry:?}; expected NAME=URL"))?;
        Ok((name.trim().to_owned(), url.trim().trim_end_matches('/').to_ascii_lowercase()))
    };
    entries.map(parse_entry).collect()
}

/// Opens the store at `url`, with the endpoints in this process's [`ENDPOINTS_VARIABLE`].
pub fn open_cloud_bucket(
    url: &str,
    settings: CloudSettings,
    runtime: &Handle,
) -> Result<Arc<dyn Bucket>> {
    let endpoints = parse_named_endpoints(&std::env::var(ENDPOINTS_VARIABLE).unwrap_or_default())?;
    Ok(Arc::new(CloudBucket::new(url, settings, runtime.clone())?.with_named_endpoints(endpoints)))
}

/// The location of a store.
#[derive(Args)]
pub struct StorageArguments {
    /// The store's location, as s3://BUCKET[/ROOT], gs://BUCKET[/ROOT] or az://CONTAINER[/ROOT]
    ///
    /// The endpoint and the credentials come from the host's identity, or from the usual variables. For S3 those are
    /// AWS_ENDPOINT_URL, AWS_ALLOW_HTTP, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY; for Google,
    /// GOOGLE_APPLICATION_CREDENTIALS; for Azure, AZURE_STORAGE_ACCOUNT and AZURE_STORAGE_KEY.
    #[arg(long, env = "LOGKV_BUCKET_URL", value_name = "URL")]
    bucket_url: String,

    #[command(flatten)]
    stripes: StripeArguments,
}

/// The endpoints of a store.
#[derive(Args)]
pub struct StripeArguments {
    /// Stripe the store over several `logkv bucket` processes, instead of using AWS_ENDPOINT_URL
    ///
    /// For benchmarks that one bucket machine would limit. The list and its order cannot change.
    // Off by default because S3 scales by itself; see journal/bucket-stand-in.md.
    #[arg(long, env = "LOGKV_BUCKET_STRIPES", value_name = "URL,...", value_delimiter = ',')]
    pub bucket_stripes: Vec<String>,
}

impl StripeArguments {
    /// Returns whether the store has a single endpoint.
    pub fn is_empty(&self) -> bool {
        self.bucket_stripes.is_empty()
    }

    /// Opens the store at `url` on the stripes or, without any, on the environment's endpoint.
    pub fn open_bucket(&self, url: &str, runtime: &Handle) -> Result<Arc<dyn Bucket>> {
        let open_endpoint = |settings| open_cloud_bucket(url, settings, runtime);
        let settings = CloudSettings::from_environment(url, None)?;
        if self.bucket_stripes.is_empty() {
            return open_endpoint(settings);
        }
        let endpoints = self.bucket_stripes.iter();
        let stripes =
            endpoints.map(|url| open_endpoint(settings.clone().with_endpoint(url.trim())));
        Ok(Arc::new(StripedBucket::new(stripes.collect::<Result<_>>()?, decode_store_id)))
    }
}

impl StorageArguments {
    /// Opens the bucket, with transfer threads in proportion to `worker_thread_count`.
    pub fn open_bucket(
        &self,
        environment: Environment,
        worker_thread_count: usize,
    ) -> Result<BucketClient> {
        let bucket =
            self.open_on_threads(ThreadPool::Stream, "transfer", worker_thread_count.div_ceil(2))?;
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let connection_count = (descriptor_count / DESCRIPTORS_PER_CONNECTION) as usize;
        Ok(BucketClient::new(environment, bucket).with_connection_limit(connection_count))
    }

    /// Opens the bucket with its own connections, on `thread_count` new threads called `name`.
    pub fn open_on_threads(
        &self,
        pool: ThreadPool,
        name: &str,
        thread_count: usize,
    ) -> Result<Arc<dyn Bucket>> {
        // Leaked because it serves until the process exits, and async code may not drop a runtime.
        let runtime = Box::leak(Box::new(pool.build_runtime(name, thread_count)?));
        let bucket = self.stripes.open_bucket(&self.bucket_url, runtime.handle());
        bucket.with_context(|| self.describe_failure())
    }

    /// Fails if the bucket does not exist, cannot be reached or refuses the credentials.
    pub async fn check_access(&self, bucket: &BucketClient) -> Result<()> {
        match StoreDescriptor::read(bucket).await {
            Ok(_) | Err(BucketError::NotFound(_)) => Ok(()),
            Err(BucketError::Transient(_)) if is_reachable(bucket).await => Ok(()),
            Err(error) => Err(error).context(self.describe_failure()),
        }
    }

    /// Returns the context of an error that concerns the bucket.
    pub fn describe_failure(&self) -> String {
        format!("cannot use --bucket-url {}", self.bucket_url)
    }
}

/// Sends a single attempt, since the client reports lasting throttling like an unreachable bucket.
async fn is_reachable(bucket: &BucketClient) -> bool {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let head = bucket.get_bucket().head(StoreDescriptor::OBJECT_NAME);
    let outcome = bucket.get_environment().timeout(TIMEOUT, head).await;
    matches!(outcome, Ok(Ok(_) | Err(BucketError::NotFound(_) | BucketError::SlowDown(_))))
}
