//! Decides which failures of the source a forced promotion tolerates.
//!
//! A step is never limited in time, since its duration depends on the size of the store. It ends when a request
//! keeps failing, or when the source answers none. The failure of one step does not exclude the later ones: a source
//! that refuses the fence may still serve its log.

use std::time::Duration;

use logkv_log::format::StoreDescriptor;
use logkv_storage::{BucketClient, BucketError};

use crate::maintenance::CopyError;

/// For how long a source may fail whose previous step has not succeeded.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(3);
/// The same after a success.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct SourceAccess {
    /// `None` if the source has never answered, or is not the copy's.
    bucket: Option<BucketClient>,
    is_forced: bool,
    has_answered: bool,
    timeout: Duration,
    /// The first failure that a forced run has tolerated.
    pub error: Option<CopyError>,
}

impl SourceAccess {
    pub fn new(
        bucket: Result<BucketClient, CopyError>,
        is_forced: bool,
    ) -> Result<Self, CopyError> {
        let (has_answered, timeout) = (false, CONTACT_TIMEOUT);
        let mut access = Self { bucket: None, is_forced, has_answered, timeout, error: None };
        match bucket {
            Ok(bucket) => access.bucket = Some(bucket),
            Err(error) => access.tolerate_failure(error)?,
        }
        Ok(access)
    }

    /// Runs `step`, which sends requests only to the source. Returns `None` if a forced run gives up on it.
    /// [`CopyError::Refused`] means that the bucket is not the copy's source, and ends all access.
    pub async fn run_step<T>(
        &mut self,
        mut step: impl AsyncFnMut(&BucketClient) -> Result<T, CopyError>,
    ) -> Result<Option<T>, CopyError> {
        let timeout = if self.is_forced { self.timeout } else { Duration::ZERO };
        let repeat_step = async |bucket: &BucketClient| {
            let (environment, mut deadline) = (bucket.get_environment(), None);
            loop {
                let (outcome, now) = (step(bucket).await, environment.get_instant());
                let is_transient =
                    matches!(outcome, Err(CopyError::Bucket(BucketError::Transient(_))));
                if !is_transient || now >= *deadline.get_or_insert(now + timeout) {
                    return outcome;
                }
                environment.sleep(RETRY_INTERVAL).await;
            }
        };
        match self.run_while_responsive(repeat_step).await {
            Some(Err(error)) => self.tolerate_failure(error).map(|()| None),
            outcome => outcome.transpose(),
        }
    }

    /// Runs `operation`, which may also use the destination, and so gets its errors back. Returns `None` if a
    /// forced run finds that the source answers no request.
    pub async fn run_while_responsive<T>(
        &mut self,
        operation: impl AsyncFnOnce(&BucketClient) -> Result<T, CopyError>,
    ) -> Option<Result<T, CopyError>> {
        let (bucket, timeout) = (self.bucket.as_ref()?, self.timeout);
        let outcome = tokio::select! {
            biased;
            outcome = operation(bucket) => Some(outcome),
            () = wait_for_silence(bucket, timeout), if self.is_forced => None,
        };
        self.has_answered |= outcome.is_some();
        self.timeout =
            if matches!(outcome, Some(Ok(_))) { OUTAGE_TIMEOUT } else { CONTACT_TIMEOUT };
        if outcome.is_none() {
            let message = format!("the source has not answered within {timeout:?}");
            self.error.get_or_insert(CopyError::Refused(message));
            self.bucket.take_if(|_| !self.has_answered);
        }
        outcome
    }

    fn tolerate_failure(&mut self, error: CopyError) -> Result<(), CopyError> {
        match error {
            // Another release can read the source.
            CopyError::Bucket(BucketError::NewerFormat { .. }) => Err(error),
            _ if self.is_forced => {
                self.bucket.take_if(|_| matches!(error, CopyError::Refused(_)));
                self.error.get_or_insert(error);
                Ok(())
            }
            _ => Err(CopyError::Refused(format!(
                "{error}; repeat the command, or add --force to proceed without the source and \
                 lose the writes that the copy lacks"
            ))),
        }
    }
}

/// Returns once `bucket` has answered no probe for `timeout`. A pause of this process counts as one interval.
async fn wait_for_silence(bucket: &BucketClient, timeout: Duration) {
    let environment = bucket.get_environment();
    loop {
        let probe = async {
            while bucket.has_object(StoreDescriptor::OBJECT_NAME).await.is_err() {
                environment.sleep(RETRY_INTERVAL).await;
            }
        };
        let wait_for_timeout = async {
            for _ in 0..timeout.as_millis() / RETRY_INTERVAL.as_millis() {
                environment.sleep(RETRY_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = probe => environment.sleep(PROBE_INTERVAL).await,
            () = wait_for_timeout => return,
        }
    }
}
