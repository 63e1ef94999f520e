//! Credentials that are refreshed in the background.
//!
//! In the last 5 minutes of temporary credentials, `object_store` makes every request wait for a refresh
//! and fail with it. A delay of half a second would end the read lease. So only a task asks its provider,
//! and requests use the last credentials that the task received. The bucket rejects them once they expire.
//!
//! A provider computes their lifetime from the wall clock. While that is behind the bucket's, the provider would
//! keep expired credentials, so the task asks a new provider each time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::signing::BucketClock;
use crate::BucketError;

/// The provider answers from its cache until a refresh is due.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// AWS offers new credentials at least 5 minutes before the old ones expire.
const UNCACHED_REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct BackgroundCredentials {
    source: AwsCredentialProvider,
    /// Absent until the first request has fetched them.
    current: Mutex<Option<Arc<AwsCredential>>>,
}

impl BackgroundCredentials {
    /// Refreshes the credentials of a provider from `create_source` on `runtime`, until the result is dropped.
    pub(super) fn start(
        create_source: impl Fn() -> Result<AwsCredentialProvider, BucketError> + Send + Sync + 'static,
        clock: Arc<BucketClock>,
        runtime: &Handle,
    ) -> Result<AwsCredentialProvider, BucketError> {
        let credentials = Arc::new(Self { source: create_source()?, current: Mutex::default() });
        let create_uncached_source =
            move || clock.is_wall_clock_behind().then(&create_source)?.ok();
        runtime.spawn(refresh_credentials(Arc::downgrade(&credentials), create_uncached_source));
        Ok(credentials)
    }

    async fn fetch_credential(
        &self,
        source: &AwsCredentialProvider,
    ) -> object_store::Result<Arc<AwsCredential>> {
        let credential = source.get_credential().await?;
        Ok(self.current.lock().insert(credential).clone())
    }
}

#[async_trait]
impl CredentialProvider for BackgroundCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let current = self.current.lock().clone();
        match current {
            Some(credential) => Ok(credential),
            None => self.fetch_credential(&self.source).await,
        }
    }
}

#[allow(clippy::disallowed_methods, reason = "the simulator does not run the S3 client")]
async fn refresh_credentials(
    credentials: Weak<BackgroundCredentials>,
    create_uncached_source: impl Fn() -> Option<AwsCredentialProvider>,
) {
    let mut delay = REFRESH_INTERVAL;
    loop {
        tokio::time::sleep(delay).await;
        let Some(credentials) = credentials.upgrade() else { return };
        if credentials.current.lock().is_none() {
            continue;
        }
        let (source, interval) = match create_uncached_source() {
            Some(source) => (source, UNCACHED_REFRESH_INTERVAL),
            None => (credentials.source.clone(), REFRESH_INTERVAL),
        };
        let error = match tokio::time::timeout(
            REFRESH_TIMEOUT,
            credentials.fetch_credential(&source),
        )
        .await
        {
            Ok(Ok(_)) => {
                delay = interval;
                continue;
            }
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
        tracing::warn!(error, "cannot refresh the bucket's credentials; keeping the previous ones");
        metrics::counter!("logkv_bucket_credential_failures_total").increment(1);
        delay = MAX_RETRY_DELAY.min(delay * 2);
    }
}
