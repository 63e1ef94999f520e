//! Tells a file in a newer format from a corrupt one.

use logkv_storage::envelope::{PREAMBLE_BYTES, Preamble, Stored, read_envelope};
use logkv_storage::{BucketClient, BucketError};

/// Returns the cause of `error`, with which the read of the footer at `offset` of the object `name`
/// failed. The cache reports every range that does not decode as corrupt.
pub(super) async fn diagnose_footer<T: Stored, U>(
    bucket: &BucketClient,
    name: &str,
    offset: u64,
    error: BucketError,
) -> Result<U, BucketError> {
    if let BucketError::Corrupt { .. } = error
        && let Ok(bytes) =
            Box::pin(read_envelope::<T>(bucket, name, offset, PREAMBLE_BYTES as u64)).await
        && let Err(refusal @ BucketError::NewerFormat { .. }) = Preamble::parse::<T>(name, &bytes)
    {
        return Err(refusal);
    }
    Err(error)
}
