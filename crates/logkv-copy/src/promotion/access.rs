//! Decides which failures of the source a forced promotion tolerates.
//!
//! A step is never limited in time, since its duration depends on the size of the store. It fails when one of its
//! requests to the source has made no progress for a timeout, whether that request fails or stalls. The failure of
//! one step does not exclude the later ones: a source that refuses the fence may still serve its log.
//!
//! After one timeout, the steps that only save time get a short one. A step whose failure costs writes never does.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_storage::{
    AbsenceDetectingBucket, BucketClient, BucketError, OutagePolicy, PROBE_PREFIX,
};

use crate::CopyError;

/// For a source that has not answered yet, or has already exceeded a timeout.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(3);
/// A source that has answered no read for this long gets a PUT too.
const WRITE_PROBE_DELAY: Duration = Duration::from_millis(500);
/// An outage of 10 s, and the 5 s after which an attempt that stalled at its end is repeated.
pub(super) const OUTAGE_TIMEOUT: Duration = Duration::from_secs(16);

pub(super) struct SourceAccess {
    /// `None` if the source has answered neither a read nor a write, or is not the copy's.
    bucket: Option<BucketClient>,
    /// `None` unless the run is forced.
    policy: Option<Arc<OutagePolicy>>,
    /// Whether the bucket is known to be the copy's original, and so has had each segment of the copy.
    pub is_original: bool,
    /// Whether the GETs of the descriptor and of a claim have both failed. The steps that save time are then omitted.
    pub has_failing_gets: bool,
    /// The first failure that a forced run has tolerated.
    pub error: Option<CopyError>,
}

impl SourceAccess {
    pub fn new(
        bucket: Result<BucketClient, CopyError>,
        is_forced: bool,
    ) -> Result<Self, CopyError> {
        let policy = is_forced.then(|| OutagePolicy::new(CONTACT_TIMEOUT, OUTAGE_TIMEOUT).into());
        let mut access = Self {
            bucket: None,
            policy: policy.clone(),
            is_original: false,
            has_failing_gets: false,
            error: None,
        };
        match (bucket, policy) {
            (Ok(bucket), Some(policy)) => {
                // The source's sequencers have run that test, and the fence must not depend on its prefix.
                bucket.get_bucket().skip_checksum_test();
                let bucket =
                    bucket.wrap_buckets(|each| Arc::new(AbsenceDetectingBucket::new(each)));
                access.bucket = Some(bucket.with_outage_policy(policy));
            }
            (Ok(bucket), None) => access.bucket = Some(bucket),
            (Err(error), _) => access.tolerate_failure(error)?,
        }
        Ok(access)
    }

    /// Returns the source for an operation that also uses the destination, and so must handle its own errors.
    pub fn get_bucket(&self) -> Option<&BucketClient> {
        self.bucket.as_ref()
    }

    /// Like [`Self::get_bucket`], but each request of a forced run gets [`OUTAGE_TIMEOUT`], whatever has failed before.
    pub fn get_required_bucket(&self) -> Option<BucketClient> {
        let bucket = self.bucket.clone()?;
        Some(match self.policy {
            Some(_) => {
                bucket.with_outage_policy(OutagePolicy::new(OUTAGE_TIMEOUT, OUTAGE_TIMEOUT).into())
            }
            None => bucket,
        })
    }

    /// Runs `step`, which sends requests only to the source. Returns `None` if a forced run gives up on it.
    /// [`CopyError::Refused`] means that the bucket is not the copy's source, and ends all access.
    pub async fn run_step<T>(
        &mut self,
        step: impl AsyncFnOnce(&BucketClient) -> Result<T, CopyError>,
    ) -> Result<Option<T>, CopyError> {
        self.run_step_as(false, step).await
    }

    /// Like [`Self::run_step`], for the first step. A source that fails every read may still accept the fence.
    pub async fn run_first_step<T>(
        &mut self,
        step: impl AsyncFnOnce(&BucketClient) -> Result<T, CopyError>,
    ) -> Result<Option<T>, CopyError> {
        let Some(policy) = self.policy.clone() else { return self.run_step(step).await };
        let run_with_probe = async |bucket: &BucketClient| {
            let send_probe = async {
                bucket.get_environment().sleep(WRITE_PROBE_DELAY).await;
                if !policy.has_answer() {
                    bucket.try_create(&format!("{PROBE_PREFIX}promotion"), Bytes::new()).await.ok();
                }
            };
            let mut step = pin!(step(bucket));
            tokio::select! {
                biased;
                outcome = &mut step => outcome,
                () = send_probe => step.await,
            }
        };
        self.run_step(run_with_probe).await
    }

    /// Like [`Self::run_step`], for a step that the fence or the log depends on.
    pub async fn run_required_step<T>(
        &mut self,
        step: impl AsyncFnOnce(&BucketClient) -> Result<T, CopyError>,
    ) -> Result<Option<T>, CopyError> {
        self.run_step_as(true, step).await
    }

    /// Runs `step` as [`Self::run_required_step`] does if `is_required`, and otherwise as [`Self::run_step`] does.
    pub async fn run_step_as<T>(
        &mut self,
        is_required: bool,
        step: impl AsyncFnOnce(&BucketClient) -> Result<T, CopyError>,
    ) -> Result<Option<T>, CopyError> {
        let bucket = if is_required { self.get_required_bucket() } else { self.bucket.clone() };
        let Some(bucket) = bucket else { return Ok(None) };
        match step(&bucket).await {
            Ok(output) => Ok(Some(output)),
            Err(error) => self.tolerate_failure(error).map(|()| None),
        }
    }

    fn tolerate_failure(&mut self, error: CopyError) -> Result<(), CopyError> {
        match (&error, &self.policy) {
            // Another release can read the source.
            (CopyError::Bucket(BucketError::NewerFormat { .. }), _) => Err(error),
            (_, Some(policy)) => {
                self.bucket
                    .take_if(|_| !policy.has_answer() || matches!(error, CopyError::Refused(_)));
                self.error.get_or_insert(error);
                Ok(())
            }
            (_, None) => Err(CopyError::Refused(format!(
                "{error}; repeat the command, or add --force to proceed without the source and \
                 lose the writes that the copy lacks"
            ))),
        }
    }
}
