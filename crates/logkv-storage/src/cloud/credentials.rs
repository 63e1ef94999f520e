//! Credentials that are refreshed in the background.
//!
//! In the last 5 minutes of temporary credentials, `object_store` makes every request wait for a refresh
//! and fail with it. A delay of half a second would end the read lease. So only a task asks its provider,
//! and requests use the last credentials that the task received. The bucket rejects them once they expire.
//!
//! A provider computes their lifetime from the wall clock. While that is behind the bucket's, the provider would
//! keep expired credentials, so the task asks a new provider each time.

use std::fmt::Debug;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::observations::BucketObservations;
use crate::BucketError;

/// The provider answers from its cache until a refresh is due.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// AWS offers new credentials at least 5 minutes before the old ones expire.
const UNCACHED_REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(30);

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

#[derive(Debug)]
pub(super) struct BackgroundCredentials<T> {
    source: Provider<T>,
    /// Absent until the first request has fetched them.
    current: Mutex<Option<Arc<T>>>,
}

impl<T: Debug + Send + Sync + 'static> BackgroundCredentials<T> {
    /// Refreshes the credentials of a provider from `create_source` on `runtime`, until the result is dropped.
    pub(super) fn start(
        create_source: impl Fn() -> Result<Provider<T>, BucketError> + Send + Sync + 'static,
        observations: Arc<BucketObservations>,
        runtime: &Handle,
    ) -> Result<Provider<T>, BucketError> {
        let credentials = Arc::new(Self { source: create_source()?, current: Mutex::default() });
        let create_uncached_source =
            move || observations.is_wall_clock_behind().then(&create_source)?.ok();
        runtime.spawn(refresh_credentials(Arc::downgrade(&credentials), create_uncached_source));
        Ok(credentials)
    }

    async fn fetch_credential(&self, source: &Provider<T>) -> object_store::Result<Arc<T>> {
        let credential = source.get_credential().await?;
        Ok(self.current.lock().insert(credential).clone())
    }
}

#[async_trait]
impl<T: Debug + Send + Sync + 'static> CredentialProvider for BackgroundCredentials<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let current = self.current.lock().clone();
        match current {
            Some(credential) => Ok(credential),
            None => self.fetch_credential(&self.source).await,
        }
    }
}

#[allow(clippy::disallowed_methods, reason = "the simulator does not run the cloud clients")]
async fn refresh_credentials<T: Debug + Send + Sync + 'static>(
    credentials: Weak<BackgroundCredentials<T>>,
    create_uncached_source: impl Fn() -> Option<Provider<T>>,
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
