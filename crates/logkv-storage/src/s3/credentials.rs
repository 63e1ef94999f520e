//! Credentials that are refreshed in the background.
//!
//! In the last 5 minutes of temporary credentials, `object_store` makes every request wait for a refresh
//! and fail with it. A delay of half a second would end the read lease. So only a task asks its provider,
//! and requests use the last credentials that the task received. The bucket rejects them once they expire.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// The provider answers from its cache until a refresh is due.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct BackgroundCredentials {
    source: AwsCredentialProvider,
    /// Absent until the first request has fetched them.
    current: Mutex<Option<Arc<AwsCredential>>>,
}

impl BackgroundCredentials {
    /// Refreshes the credentials of `source` on `runtime`, until the result is dropped.
    pub(super) fn start(source: AwsCredentialProvider, runtime: &Handle) -> AwsCredentialProvider {
        let credentials = Arc::new(Self { source, current: Mutex::default() });
        runtime.spawn(refresh_credentials(Arc::downgrade(&credentials)));
        credentials
    }

    async fn fetch_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let credential = self.source.get_credential().await?;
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
            None => self.fetch_credential().await,
        }
    }
}

#[allow(clippy::disallowed_methods, reason = "the simulator does not run the S3 client")]
async fn refresh_credentials(credentials: Weak<BackgroundCredentials>) {
    let mut delay = REFRESH_INTERVAL;
    loop {
        tokio::time::sleep(delay).await;
        let Some(credentials) = credentials.upgrade() else { return };
        if credentials.current.lock().is_none() {
            continue;
        }
        let error =
            match tokio::time::timeout(REFRESH_TIMEOUT, credentials.fetch_credential()).await {
                Ok(Ok(_)) => {
                    delay = REFRESH_INTERVAL;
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
