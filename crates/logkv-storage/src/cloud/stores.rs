//! Builds the clients of `object_store`.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3ConfigKey, Checksum, S3ConditionalPut};
use object_store::azure::AzureConfigKey;
use object_store::gcp::GoogleConfigKey;
use object_store::list::PaginatedListStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use tokio::runtime::Handle;

use super::CloudSettings;
use super::azure::AzureSigner;
use super::connector::{BucketConnector, CredentialsConnector, Signer};
use super::credentials::BackgroundCredentials;
use super::observations::BucketObservations;
use super::s3::S3Signer;
use crate::BucketError;
use crate::client::LIST_TIMEOUT;

pub(super) trait Store: ObjectStore + PaginatedListStore {}

impl<T: ObjectStore + PaginatedListStore> Store for T {}

pub(super) struct Stores {
    pub pooled: Arc<dyn Store>,
    /// Opens a connection for each request, because the pool would return the one that has just failed.
    pub unpooled: Arc<dyn Store>,
}

impl Stores {
    pub(super) fn open(
        settings: CloudSettings,
        bucket_name: &str,
        observations: &Arc<BucketObservations>,
        runtime: &Handle,
    ) -> Result<Self, BucketError> {
        let refuse = |error: object_store::Error| BucketError::Refused(error.to_string());
        // `BucketClient` retries and applies timeouts, because it must know every attempt's outcome.
        let retry = RetryConfig { max_retries: 0, retry_timeout: Duration::ZERO, ..<_>::default() };
        let timeout = humantime::format_duration(LIST_TIMEOUT).to_string();
        // The three builders have the same methods, but no trait.
        macro_rules! build_stores {
            ($builder:expr, $wrap_key:path, $create_signer:expr) => {{
                let builder = $builder
                    .with_retry(retry)
                    .with_config($wrap_key(ClientConfigKey::Timeout), timeout);
                let source = builder.clone().with_http_connector(CredentialsConnector);
                let create_source =
                    move || Ok(source.clone().build().map_err(refuse)?.credentials().clone());
                let credentials =
                    BackgroundCredentials::start(create_source, observations.clone(), runtime)?;
                let signer = $create_signer(credentials.clone());
                let connector = BucketConnector { signer, observations: observations.clone() };
                let builder = builder.with_http_connector(connector).with_credentials(credentials);
                let pool_size_key = $wrap_key(ClientConfigKey::PoolMaxIdlePerHost);
                let unpooled = builder.clone().with_config(pool_size_key, "0");
                Ok(Self {
                    pooled: Arc::new(builder.build().map_err(refuse)?),
                    unpooled: Arc::new(unpooled.build().map_err(refuse)?),
                })
            }};
        }
        match settings {
            CloudSettings::S3(builder) => {
                // Without a checksum, S3 would acknowledge a segment that was damaged in transit.
                let builder = match builder.get_config_value(&AmazonS3ConfigKey::Checksum) {
                    Some(_) => builder,
                    None => builder.with_checksum_algorithm(Checksum::CRC64NVME),
                };
                let builder = builder
                    .with_bucket_name(bucket_name)
                    .with_conditional_put(S3ConditionalPut::ETagMatch)
                    // The signature covers the checksum, and SHA-256 would cost a core per 2 GB/s.
                    .with_unsigned_payload(true);
                let create_signer = |credentials| Signer::S3(S3Signer::new(credentials));
                build_stores!(builder, AmazonS3ConfigKey::Client, create_signer)
            }
            CloudSettings::Google(builder) => {
                let builder = builder.with_bucket_name(bucket_name);
                build_stores!(builder, GoogleConfigKey::Client, |_| Signer::None)
            }
            CloudSettings::Azure(builder) => {
                let account = builder.get_config_value(&AzureConfigKey::AccountName);
                let account = account.unwrap_or_default();
                let create_signer =
                    |credentials| Signer::Azure(AzureSigner { credentials, account });
                let builder = builder.with_container_name(bucket_name);
                build_stores!(builder, AzureConfigKey::Client, create_signer)
            }
        }
    }
}
