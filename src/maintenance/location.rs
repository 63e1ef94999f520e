//! Finds the bucket: from `--bucket-url`, from a running `logkv up`, or in a stopped one's directory.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use logkv_bucket::{BucketConfig, BucketServer, Profile};
use logkv_log::ClusterSecrets;
use logkv_log::copy::CopySource;
use logkv_protocol::cluster_file::{CLUSTER_FILE_NAME, ClusterFile};
use logkv_storage::{Bucket, CloudBucket, CloudSettings};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::roles::secrets::read_cluster_secrets;
use crate::roles::storage::{StripeArguments, open_cloud_bucket, parse_named_endpoints};
use crate::up::{DEFAULT_CLUSTER_PATH, LOG_BUCKET_NAMES, STAND_IN_NAME, is_cluster_stopped};

/// The location of a store.
#[derive(Args)]
pub struct LocationArguments {
    /// The store's location, as s3://BUCKET[/ROOT], gs://BUCKET[/ROOT] or az://CONTAINER[/ROOT], with its cloud's usual variables
    /// [default: the bucket of `logkv up`]
    #[arg(long, env = "LOGKV_BUCKET_URL", value_name = "URL")]
    bucket_url: Option<String>,

    #[command(flatten)]
    stripes: StripeArguments,

    /// The data directory of `logkv up`, which may be running or stopped [default: logkv-data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,

    /// The file of `logkv up`, instead of --data-dir
    #[arg(
        long,
        env = "LOGKV_CLUSTER",
        value_name = "FILE",
        default_value = DEFAULT_CLUSTER_PATH,
        hide_default_value = true
    )]
    cluster: PathBuf,
}

impl LocationArguments {
    /// Returns the bucket, and the lock that keeps a stopped cluster from starting meanwhile. It is
    /// shared, because other commands take an exclusive one for a running cluster.
    pub async fn open_bucket(&self) -> Result<(Arc<dyn Bucket>, Option<File>)> {
        if let (Some(url), None) = (&self.bucket_url, &self.data_dir) {
            require_endpoint_of_bucket(url, &CloudSettings::from_environment(url, None)?)?;
            return Ok((self.stripes.open_bucket(url, &Handle::current())?, None));
        }
        let path = self.get_cluster_path();
        if let Some(bucket) = connect_to_cluster(&path, &self.stripes)? {
            return Ok((bucket, None));
        }
        let path = std::path::absolute(&path)?;
        let directory = path.parent().unwrap_or(&path);
        ensure!(
            directory.join("bucket").is_dir(),
            "--bucket-url is not set, and {} is not a data directory of `logkv up`; pass --bucket-url or --data-dir",
            directory.display()
        );
        refuse_stripes(&self.stripes)?;
        let lock = logkv_bucket::lock_directory_shared(directory)?;
        Ok((start_stand_ins(directory).await?, Some(lock)))
    }

    /// Returns whether an option or a variable names the location.
    pub fn is_specified(&self) -> bool {
        self.bucket_url.is_some()
            || self.get_cluster_path() != Path::new(DEFAULT_CLUSTER_PATH)
            || self.data_dir.is_some()
    }

    /// Returns the location that [`Self::open_bucket`] opens.
    pub fn describe_source(&self) -> Result<CopySource> {
        let Some(url) = self.bucket_url.clone().filter(|_| self.data_dir.is_none()) else {
            let path = std::path::absolute(self.get_cluster_path())?;
            let data_directory = path.parent().map(|directory| directory.display().to_string());
            return Ok(CopySource { data_directory, ..CopySource::default() });
        };
        let settings = CloudSettings::from_environment(&url, None)?;
        Ok(CopySource {
            url,
            endpoint: settings.find_endpoint(),
            region: match &settings {
                CloudSettings::S3(builder) => builder.get_config_value(&AmazonS3ConfigKey::Region),
                CloudSettings::Google(_) | CloudSettings::Azure(_) => None,
            },
            stripes: self.stripes.bucket_stripes.clone(),
            data_directory: None,
        })
    }

    /// Returns the secrets with which to join the store's sequencer.
    pub fn load_cluster_secrets(&self) -> Result<ClusterSecrets> {
        if self.bucket_url.is_some() && self.data_dir.is_none() {
            return Ok(read_cluster_secrets()?);
        }
        let path = self.get_cluster_path();
        Ok(match read_cluster_file(&path)?.and_then(|file| file.cluster_secrets) {
            Some(text) => ClusterSecrets::parse(&path.display().to_string(), &text)?,
            // No cluster runs in this directory, so the command starts a sequencer of its own.
            None => ClusterSecrets::from_seed(rand::random()),
        })
    }

    fn get_cluster_path(&self) -> PathBuf {
        let directory = self.data_dir.as_ref();
        directory.map_or(self.cluster.clone(), |directory| directory.join(CLUSTER_FILE_NAME))
    }
}

/// Like [`LocationArguments::open_bucket`], for the result of [`LocationArguments::describe_source`].
pub async fn open_recorded_source(source: &CopySource) -> Result<(Arc<dyn Bucket>, Option<File>)> {
    let stripes = StripeArguments { bucket_stripes: source.stripes.clone() };
    if source.data_directory.is_some() || !stripes.is_empty() {
        let (bucket_url, data_dir) =
            (Some(source.url.clone()), source.data_directory.as_ref().map(PathBuf::from));
        let location = LocationArguments { bucket_url, stripes, data_dir, cluster: PathBuf::new() };
        return location.open_bucket().await;
    }
    let settings = match (CloudSettings::from_environment(&source.url, None)?, &source.region) {
        (CloudSettings::S3(builder), Some(region)) => builder.with_region(region).into(),
        (settings, _) => settings,
    };
    let settings =
        source.endpoint.iter().fold(settings, |settings, url| settings.with_endpoint(url));
    Ok((open_cloud_bucket(&source.url, settings, &Handle::current())?, None))
}

/// With virtual-hosted requests, a configured endpoint selects the bucket, and the one in `url` is ignored.
pub fn require_endpoint_of_bucket(url: &str, settings: &CloudSettings) -> Result<()> {
    let CloudSettings::S3(builder) = settings else { return Ok(()) };
    let get_value = |key| builder.get_config_value(&key).map(|value| value.to_ascii_lowercase());
    let is_virtual_hosted = get_value(AmazonS3ConfigKey::VirtualHostedStyleRequest)
        .is_some_and(|value| ["1", "true", "on", "yes", "y"].contains(&&*value));
    let endpoint = settings.find_endpoint().map(|endpoint| endpoint.to_ascii_lowercase());
    let Some(endpoint) = endpoint.filter(|_| is_virtual_hosted) else { return Ok(()) };
    let bucket_name = url.trim().split('/').nth(2).unwrap_or_default().to_ascii_lowercase();
    let location = endpoint.split_once("://").map_or(&*endpoint, |(_, location)| location);
    let names_bucket = match location.trim_end_matches('/').rsplit_once('/') {
        Some((_, last_segment)) => last_segment == bucket_name,
        None => location
            .strip_prefix(&bucket_name)
            .is_some_and(|rest| rest.is_empty() || rest.starts_with(['.', ':', '/'])),
    };
    let message = format!(
        "AWS_VIRTUAL_HOSTED_STYLE_REQUEST is set, so the endpoint {endpoint} selects the bucket, and it \
         is not that of {url}; use path-style requests, or give a copy its own LOGKV_DESTINATION_AWS_ENDPOINT_URL"
    );
    ensure!(names_bucket, logkv_protocol::Error::invalid_argument(message));
    Ok(())
}

fn read_cluster_file(path: &Path) -> Result<Option<ClusterFile>> {
    match ClusterFile::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Returns the bucket that the file at `path` names, unless there is no file or its stand-in is stopped.
fn connect_to_cluster(path: &Path, stripes: &StripeArguments) -> Result<Option<Arc<dyn Bucket>>> {
    let Some(file) = read_cluster_file(path)? else { return Ok(None) };
    let bucket = file.bucket.with_context(|| format!("{} has no bucket", path.display()))?;
    let url = &bucket.process.url;
    if url.is_empty() {
        require_endpoint_of_bucket(
            &bucket.store_url,
            &CloudSettings::from_environment(&bucket.store_url, None)?,
        )?;
        return Ok(Some(stripes.open_bucket(&bucket.store_url, &Handle::current())?));
    }
    refuse_stripes(stripes)?;
    if is_cluster_stopped(path) {
        return Ok(None);
    }
    let get_variable = |name: &str| {
        bucket.environment.get(name).with_context(|| format!("{} has no {name}", path.display()))
    };
    let credentials =
        (&**get_variable("AWS_ACCESS_KEY_ID")?, &**get_variable("AWS_SECRET_ACCESS_KEY")?);
    let endpoints = file.bucket_endpoints.as_deref().unwrap_or_default();
    connect_to_stand_in(&bucket.store_url, url, credentials, parse_named_endpoints(endpoints)?)
        .map(Some)
}

fn refuse_stripes(stripes: &StripeArguments) -> Result<()> {
    let message = "--bucket-stripes has no effect on the bucket of `logkv up`; pass --bucket-url";
    ensure!(stripes.is_empty(), logkv_protocol::Error::invalid_argument(message));
    Ok(())
}

fn connect_to_stand_in(
    store_url: &str,
    endpoint: &str,
    (key_id, secret): (&str, &str),
    named_endpoints: BTreeMap<String, String>,
) -> Result<Arc<dyn Bucket>> {
    let builder = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(true)
        // `HTTP_PROXY` applies unless a proxy is configured, so this one is configured and excluded.
        .with_proxy_url(endpoint)
        .with_proxy_excludes("127.0.0.1")
        .with_access_key_id(key_id)
        .with_secret_access_key(secret);
    let bucket = CloudBucket::new(store_url, builder, Handle::current())?;
    Ok(Arc::new(bucket.with_named_endpoints(named_endpoints)))
}

/// Serves the buckets of `data_directory` from this process, until it exits, and returns the standard one.
pub async fn start_stand_ins(data_directory: &Path) -> Result<Arc<dyn Bucket>> {
    let secret = format!("{:032x}", rand::random::<u128>());
    let log_buckets = LOG_BUCKET_NAMES.map(|name| (name, data_directory.join(name)));
    let log_buckets = log_buckets.into_iter().filter(|(_, directory)| directory.exists());
    let mut endpoints = BTreeMap::new();
    for (name, directory) in log_buckets.chain([(STAND_IN_NAME, data_directory.join("bucket"))]) {
        let server = BucketServer::open(BucketConfig {
            directory: directory.clone(),
            log_directory: None,
            bucket_name: name.into(),
            profile: Profile::Instant,
            access_key_id: STAND_IN_NAME.into(),
            secret_access_key: secret.clone(),
            admin_token: secret.clone(),
        });
        let server = server.with_context(|| format!("cannot open {}", directory.display()))?;
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        endpoints.insert(name.to_owned(), format!("http://{}", listener.local_addr()?));
        tokio::spawn(server.serve_connections(listener, CancellationToken::new()));
    }
    let (url, endpoint) = (format!("s3://{STAND_IN_NAME}"), endpoints[STAND_IN_NAME].clone());
    connect_to_stand_in(&url, &endpoint, (STAND_IN_NAME, &secret), endpoints)
}
